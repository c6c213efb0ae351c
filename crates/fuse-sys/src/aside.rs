//! Standing aside while a reply wakes its caller, so that the two of us stay on one CPU.
//!
//! Linux wakes a thread on an idle CPU if it can find one, and the caller's own is not idle while we
//! are on it. But a CPU that runs only `SCHED_IDLE` threads counts as idle, so the reply is written
//! in that class. The caller then takes the CPU at once, and gives it back with its next request.
//!
//! Changing class twice costs more than most requests do, so we stay in it from one reply to the next.
//!
//! If the caller makes no request, or someone else takes the CPU, we would starve, and the session's renewals
//! with us. After [`ABSENCE_MAX`] a watchdog therefore gives us our priority back, and our other CPUs.

use std::{
    cell::{Cell, OnceCell},
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use libc::{SCHED_IDLE, SCHED_OTHER};
use rustix::{
    process::{Pid, getpid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
    time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    },
};

/// The longest that we stay aside. The timer is set anew when half of it has passed.
const ABSENCE_MAX: Duration = Duration::from_millis(2);

thread_local! {
    /// `None` if the watchdog could not be started.
    static ASIDE: OnceCell<Option<Aside>> = const { OnceCell::new() };
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
}

struct Aside {
    watched: Arc<Watched>,
    timer_set_at: Cell<Option<Instant>>,
    rescued_at: Cell<Option<Instant>>,
}

struct Watched {
    thread: libc::pid_t,
    timer: OwnedFd,
    is_aside: AtomicBool,
    was_rescued: AtomicBool,
    /// The watchdog has found that it can rescue the thread.
    is_watching: AtomicBool,
    has_ended: AtomicBool,
}

/// Whether this thread is to stand aside for its replies. Call it first before the thread is pinned.
pub fn want(is_wanted: bool) {
    ASIDE.with(|aside| {
        let aside = aside.get_or_init(|| Aside::start().ok()).as_ref();
        IS_WANTED.set(is_wanted && aside.is_some_and(|it| it.watched.is_watching.load(SeqCst)));
    });
    if !is_wanted {
        with_aside(Aside::come_back);
    }
}

/// When this thread got back to work, if the watchdog has had to step in since the last call.
pub fn take_rescue() -> Option<Instant> {
    with_aside(|aside| {
        aside.notice_rescue();
        aside.rescued_at.take()
    })?
}

pub fn for_reply<T>(write: impl FnOnce() -> T) -> T {
    if !IS_WANTED.get() {
        return write();
    }
    with_aside(Aside::leave);
    let outcome = write();
    with_aside(Aside::notice_rescue);
    outcome
}

/// Runs `start`, whose new process must inherit neither the idle class nor a pin.
pub fn for_spawn<T>(start: impl FnOnce() -> T) -> T {
    with_aside(Aside::come_back);
    let cpus = sched_getaffinity(None);
    run_anywhere(0);
    let outcome = start();
    let _stays_where_it_is = cpus.and_then(|cpus| sched_setaffinity(None, &cpus));
    outcome
}

/// The main thread is never pinned, so its CPUs are the process's.
pub fn allowed_cpus() -> Option<CpuSet> {
    sched_getaffinity(Some(getpid())).ok()
}

/// Frees a thread from a pin. Thread 0 is the calling one.
pub fn run_anywhere(thread: libc::pid_t) {
    if let Some(allowed) = allowed_cpus() {
        let _stays_where_it_is = sched_setaffinity(Pid::from_raw(thread), &allowed);
    }
}

fn with_aside<T>(action: impl FnOnce(&Aside) -> T) -> Option<T> {
    ASIDE.with(|aside| aside.get()?.as_ref().map(action))
}

impl Aside {
    fn start() -> io::Result<Self> {
        let (is_aside, was_rescued, is_watching, has_ended) = Default::default();
        let watched = Arc::new(Watched {
            thread: rustix::thread::gettid().as_raw_nonzero().get(),
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            is_aside,
            was_rescued,
            is_watching,
            has_ended,
        });
        let watchdog = watched.clone();
        thread::Builder::new().name("fuse-watchdog".into()).spawn(move || watchdog.watch())?;
        Ok(Self { watched, timer_set_at: Cell::new(None), rescued_at: Cell::new(None) })
    }

    /// The flag goes up first. So either the timer has yet to fire, and the watchdog will see the
    /// flag, or we see here that it is due, and set it again.
    fn leave(&self) {
        let was_aside = self.watched.is_aside.swap(true, SeqCst);
        let now = Instant::now();
        if self.timer_set_at.get().is_none_or(|set_at| now - set_at >= ABSENCE_MAX / 2) {
            self.timer_set_at.set(self.watched.set_timer().then_some(now));
        }
        if self.timer_set_at.get().is_none() {
            self.come_back();
        } else if !was_aside {
            set_policy(0, SCHED_IDLE, 0);
        }
    }

    fn notice_rescue(&self) {
        if self.watched.was_rescued.swap(false, SeqCst) {
            self.rescued_at.set(Some(Instant::now()));
            IS_WANTED.set(false);
            self.come_back();
        }
    }

    fn come_back(&self) {
        if self.watched.is_aside.load(SeqCst) {
            set_policy(0, SCHED_OTHER, 0);
            self.watched.is_aside.store(false, SeqCst);
        }
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.watched.has_ended.store(true, SeqCst);
        self.watched.set_timer();
    }
}

impl Watched {
    fn set_timer(&self) -> bool {
        let it_value = Timespec { tv_sec: 0, tv_nsec: ABSENCE_MAX.subsec_nanos().into() };
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).is_ok()
    }

    fn watch(&self) {
        // An operator's choice of policy stands. And the way back takes a privilege, so try it here.
        if !(has_usual_policy() && set_policy(0, SCHED_IDLE, 0) && set_policy(0, SCHED_OTHER, 0)) {
            return;
        }
        self.is_watching.store(true, SeqCst);
        while !self.has_ended.load(SeqCst) {
            let _fired_or_interrupted = rustix::io::read(&self.timer, &mut [0; 8]);
            if self.is_aside.load(SeqCst) {
                self.was_rescued.store(true, SeqCst);
                set_policy(self.thread, SCHED_OTHER, 0);
                run_anywhere(self.thread);
                // The thread may have been stopped just before it lowered its priority.
                self.set_timer();
            }
        }
    }
}

fn has_usual_policy() -> bool {
    // SAFETY: the call touches no memory.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, 0) == libc::c_long::from(SCHED_OTHER) }
}

/// Thread 0 is the calling one. Its niceness and its slice are kept.
pub fn set_policy(thread: libc::pid_t, policy: libc::c_int, priority: libc::c_int) -> bool {
    // SAFETY: the call only reads the priority, which is all that the kernel's structure holds.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn soon(is_so: impl Fn() -> bool) -> bool {
        (0..10_000).any(|_| {
            thread::sleep(Duration::from_millis(1));
            is_so()
        })
    }

    /// False if this process may not stand aside.
    fn start() -> bool {
        let can_return =
            || has_usual_policy() && set_policy(0, SCHED_IDLE, 0) && set_policy(0, SCHED_OTHER, 0);
        let can_return = thread::spawn(can_return).join().unwrap();
        assert!(soon(|| {
            want(true);
            IS_WANTED.get() == can_return
        }));
        can_return
    }

    #[test]
    fn a_thread_stays_aside_after_a_reply_but_starts_no_other_so() {
        let stays = || {
            want(false);
            want(true);
            for_reply(|| ());
            !has_usual_policy()
        };
        if start() {
            assert!(soon(stays) && for_spawn(has_usual_policy));
            let (pool, (sender, is_usual)) =
                (baton_os::Pool::new("test".into(), 1), std::sync::mpsc::channel());
            assert!(soon(stays));
            pool.run(Box::new(move || sender.send(has_usual_policy()).unwrap()));
            assert!(is_usual.recv().unwrap());
        }
    }

    #[test]
    fn a_thread_that_does_not_come_back_from_a_reply_is_given_its_priority_again() {
        if !start() {
            return;
        }
        // A preemption during any try brings a rescue, after which standing aside must be asked for again.
        let want_again = || take_rescue().into_iter().for_each(|_| want(true));
        assert!(soon(|| {
            want_again();
            !for_reply(has_usual_policy)
        }));
        want(false);
        assert!(has_usual_policy());
        want(true);
        want_again();
        assert!(for_reply(|| soon(has_usual_policy)) && take_rescue().is_some());
    }
}
