//! Making sure that the supervisor runs when a window ends.
//!
//! It has real-time priority, and the kernel's own timers wake it with `SIGCONT`, which also ends a stop.
//! They count the time of a suspend, so after one they are due before any program has been thawed.

use std::{io, mem, ptr, sync::atomic::Ordering::SeqCst, time::Duration};

use baton_fuse_coherence::shared::table::Table;
use baton_fuse_sys::aside::set_policy;
use baton_host::Time;
use rustix::process::Signal;

/// A stop discards a `SIGCONT` that has not been taken, and a timer that repeats would never fire again.
/// So each of several fires once, this many milliseconds late. The supervisor sets them anew as it wakes.
const DELAYS: [u64; 8] = [0, 5, 15, 30, 60, 120, 500, 2000];
/// The lowest. It is ahead of every ordinary thread.
const REAL_TIME_PRIORITY: libc::c_int = 1;

pub struct Alarm {
    timers: Vec<(libc::timer_t, Duration)>,
    signals: libc::sigset_t,
    is_orphan: bool,
    /// The daemon, and its mount thread.
    parent: [libc::pid_t; 2],
}

impl Alarm {
    /// Call it before starting any thread, since those must inherit the mask and the priority.
    pub fn new(table: &Table) -> io::Result<Self> {
        // SAFETY: a signal set is valid when zeroed, and the calls only touch it.
        let signals = unsafe {
            let mut signals = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGUSR1);
            libc::sigaddset(&mut signals, libc::SIGCONT);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
            signals
        };
        rustix::process::set_parent_process_death_signal(Some(Signal::USR1))?;
        let parent = [&table.daemon, &table.mount_thread].map(|it| it.load(SeqCst) as libc::pid_t);
        let is_orphan = std::os::unix::process::parent_id() != parent[0] as u32;
        if !set_policy(0, libc::SCHED_FIFO, REAL_TIME_PRIORITY) {
            let error = io::Error::last_os_error();
            tracing::debug!(%error, "the supervisor keeps the daemon's priority");
        }
        let timers = DELAYS.iter().map(|delay| Ok((new_timer()?, Duration::from_millis(*delay))));
        Ok(Self { timers: timers.collect::<io::Result<_>>()?, signals, is_orphan, parent })
    }

    pub fn set(&self, due: Time) {
        for (timer, delay) in &self.timers {
            let at = Duration::from_nanos(due.0) + *delay;
            // SAFETY: the structure is valid when zeroed, and the call only reads it.
            unsafe {
                let mut once: libc::itimerspec = mem::zeroed();
                (once.it_value.tv_sec, once.it_value.tv_nsec) =
                    (at.as_secs() as _, at.subsec_nanos().into());
                libc::timer_settime(*timer, libc::TIMER_ABSTIME, &once, ptr::null_mut());
            }
        }
    }

    /// Waits for the time that was set, or a `SIGCONT` from the daemon. False if its mount thread has ended
    /// instead. That thread exits even when others, stuck in the kernel behind requests that it will never
    /// answer, keep the process and its descriptors alive.
    pub fn wait(&self) -> bool {
        // SAFETY: the set outlives the call.
        !self.is_orphan
            && !self.has_mount_thread_gone()
            && unsafe { libc::sigwaitinfo(&self.signals, ptr::null_mut()) } != libc::SIGUSR1
    }

    /// If it went before we had asked for its signal, one of those others has become our parent, and may never send it.
    fn has_mount_thread_gone(&self) -> bool {
        let [daemon, thread] = self.parent;
        // SAFETY: it touches no memory, and signal 0 is not sent.
        let has_failed = unsafe { libc::syscall(libc::SYS_tgkill, daemon, thread, 0) } != 0;
        has_failed && io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH)
    }

    /// Returns the calling thread to ordinary priority, which a process that it starts would inherit.
    pub fn relax(&self) {
        set_policy(0, libc::SCHED_OTHER, 0);
    }
}

fn new_timer() -> io::Result<libc::timer_t> {
    // SAFETY: both structures are valid when zeroed, and outlive the call.
    unsafe {
        let (mut event, mut timer): (libc::sigevent, _) = (mem::zeroed(), mem::zeroed());
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGCONT);
        match libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) {
            0 => Ok(timer),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_fuse_coherence::shared::table::Shared;

    use super::*;

    /// The test's parent plays a daemon that lingers, and that has no such thread.
    #[test]
    fn a_mount_thread_that_went_before_the_alarm_was_made_is_missed() {
        let shared = Shared::create().unwrap();
        let table = shared.table();
        table.daemon.store(std::os::unix::process::parent_id().into(), SeqCst);
        table.mount_thread.store(std::process::id().into(), SeqCst);
        let alarm = Alarm::new(table).unwrap();
        alarm.relax();
        // SAFETY: the signal is blocked, and only this thread gets it.
        unsafe { libc::raise(libc::SIGCONT) };
        assert!(!alarm.wait());
    }
}
