//! Making sure that the supervisor runs when a window ends.
//!
//! It has real-time priority, and the kernel's own timers wake it with `SIGCONT`, which also ends a stop.
//! They count the time of a suspend, so after one they are due before any program has been thawed.

use std::{io, mem, ptr, time::Duration};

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
}

impl Alarm {
    /// Call it before starting any thread, since those must inherit the mask and the priority.
    pub fn new(daemon: u64) -> io::Result<Self> {
        // SAFETY: a signal set is valid when zeroed, and the calls only touch it.
        let signals = unsafe {
            let mut signals = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGUSR1);
            libc::sigaddset(&mut signals, libc::SIGCONT);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
            signals
        };
        rustix::process::set_parent_process_death_signal(Some(Signal::USR1))?;
        let is_orphan = u64::from(std::os::unix::process::parent_id()) != daemon;
        if !set_policy(0, libc::SCHED_FIFO, REAL_TIME_PRIORITY) {
            let error = io::Error::last_os_error();
            tracing::debug!(%error, "the supervisor keeps the daemon's priority");
        }
        let timers = DELAYS.iter().map(|delay| Ok((new_timer()?, Duration::from_millis(*delay))));
        Ok(Self { timers: timers.collect::<io::Result<_>>()?, signals, is_orphan })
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
            && unsafe { libc::sigwaitinfo(&self.signals, ptr::null_mut()) } != libc::SIGUSR1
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
