//! A thread that sends signs of life for a role that is late with its own.
//!
//! A role's tasks run in turn, so on a starved or swamped thread a renewal can wait for longer than a lease.
//! This thread has nothing else to do. It vouches only for a thread that is running or waiting for a CPU, and has not
//! gone round in circles. One that is blocked or stopped gets no help.

use std::{
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use baton_host::{KeepAlive, Packet, Time};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};

use crate::clock;

const PERIOD: Duration = Duration::from_millis(if cfg!(test) { 20 } else { 1000 });
/// A thread that has had this much CPU time without coming round to its task is stuck.
const WORK_MAX: Duration = PERIOD.saturating_mul(5);

/// States in `/proc`. A thread whose control group has used up its quota is runnable too.
const RUNNABLE: u8 = b'R';
const ON_DISK: u8 = b'D';

pub(super) type Sender = Arc<dyn Fn(Packet) + Send + Sync>;

pub(super) struct Keeper(Arc<Shared>);

struct Shared {
    /// It is set back before it rings, so while all is well the thread never wakes.
    alarm: OwnedFd,
    watched: Watched,
    state: Mutex<State>,
}

enum State {
    Idle,
    Keeping(Duty),
    Ended,
}

struct Duty {
    send: Sender,
    keep_alive: KeepAlive,
    since: Time,
    /// The role's CPU time then, and at the last look.
    used_before: Duration,
    used_at_look: Duration,
}

/// The role's thread.
struct Watched {
    stat: File,
    clock: libc::clockid_t,
}

impl Keeper {
    /// Call it on the role's thread.
    pub(super) fn start(name: String) -> io::Result<Self> {
        let alarm = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let (watched, state) = (Watched::this_thread()?, Mutex::new(State::Idle));
        let shared = Arc::new(Shared { alarm, watched, state });
        let theirs = shared.clone();
        thread::Builder::new().name(name).spawn(move || theirs.keep())?;
        Ok(Self(shared))
    }

    pub(super) fn set(&self, duty: Option<(Sender, KeepAlive)>) {
        let Some((send, keep_alive)) = duty else {
            return self.0.enter(State::Idle, Duration::ZERO);
        };
        let used = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let duty =
            Duty { send, keep_alive, since: clock::now(), used_before: used, used_at_look: used };
        self.0.enter(State::Keeping(duty), PERIOD);
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.0.enter(State::Ended, Duration::from_nanos(1));
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// With a period of zero the alarm is off.
    fn enter(&self, state: State, period: Duration) {
        *self.state() = state;
        let period = period.try_into().expect("it is a second at most");
        let setting = Itimerspec { it_interval: period, it_value: period };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &setting)
            .expect("it fails only for a bad descriptor or time");
    }

    fn keep(&self) {
        while rustix::io::retry_on_intr(|| rustix::io::read(&self.alarm, &mut [0; 8])).is_ok() {
            let (now, doing) = (self.watched.cpu_time(), self.watched.state());
            let mut state = self.state();
            let duty = match &mut *state {
                State::Idle => continue,
                State::Keeping(duty) => duty,
                State::Ended => return,
            };
            let has_run = std::mem::replace(&mut duty.used_at_look, now) < now;
            let used = now.saturating_sub(duty.used_before);
            // One that is being swapped in is seldom seen to be runnable.
            if (doing == Some(RUNNABLE) || doing == Some(ON_DISK) && has_run) && used < WORK_MAX {
                let packet = (duty.keep_alive.make)(clock::now() - duty.since, used);
                let send = duty.send.clone();
                drop(state);
                send(packet);
            }
        }
    }
}

impl Watched {
    fn this_thread() -> io::Result<Self> {
        let mut clock = 0;
        // SAFETY: the thread is the caller, and the call only writes the clock's number.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
            0 => Ok(Self { stat: File::open("/proc/thread-self/stat")?, clock }),
            error => Err(io::Error::from_raw_os_error(error)),
        }
    }

    /// Zero once it has ended.
    fn cpu_time(&self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call only writes the time.
        unsafe { libc::clock_gettime(self.clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn state(&self) -> Option<u8> {
        // It follows the number and the name, which is in brackets and has 15 bytes at most.
        let mut start = [0; 40];
        self.stat.read_at(&mut start, 0).ok()?;
        start.rsplit(|byte| *byte == b')').next()?.get(1).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use baton_wire::{Address, NodeId, Role};

    use super::*;

    /// Gives the count of signs of life.
    fn give_duty(keeper: &Keeper) -> Arc<AtomicU32> {
        let count = Arc::new(AtomicU32::new(0));
        let (theirs, to) = (count.clone(), Address { node: NodeId(0), role: Role::Council });
        let send = Arc::new(move |_| _ = theirs.fetch_add(1, SeqCst));
        keeper.set(Some((send, KeepAlive { to, make: Box::new(|_, _| Packet::default()) })));
        count
    }

    #[test]
    fn it_vouches_for_a_thread_that_is_at_work() {
        let (keeper, began) = (Keeper::start("keeper".into()).unwrap(), clock::now());
        let is_vouched_for = || {
            let (count, until) = (give_duty(&keeper), keeper.0.watched.cpu_time() + WORK_MAX);
            while keeper.0.watched.cpu_time() < until {}
            count.load(SeqCst) > 0
        };
        while !is_vouched_for() {
            assert!(clock::now() - began < Duration::from_secs(60));
        }
    }

    #[test]
    fn it_does_not_vouch_for_a_thread_that_is_blocked_or_spins() {
        let keeper = Keeper::start("keeper".into()).unwrap();
        let (watched, count) = (&keeper.0.watched, give_duty(&keeper));
        // The watched thread is not woken between the two readings.
        let rise = || {
            while watched.state() != Some(b'S') {
                thread::sleep(PERIOD);
            }
            let before = count.load(SeqCst);
            thread::sleep(PERIOD * 25);
            count.load(SeqCst) - before
        };
        // One may have been decided on just before.
        assert!(thread::scope(|scope| scope.spawn(rise).join().unwrap()) <= 1);
        let spin = |time| {
            let until = watched.cpu_time() + time;
            while watched.cpu_time() < until {}
            count.load(SeqCst)
        };
        assert!(spin(WORK_MAX) + 1 >= spin(WORK_MAX * 4));
    }
}
