//! Lending a processor to a starved thread that others are waiting for, as priority inheritance would.
//!
//! The thread has only a step in the kernel left to take. So it is made real-time for a moment, by a helper of a
//! higher priority still, which nothing but the daemon's death can keep from putting the old policy back.

use std::{
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use futures::channel::oneshot;
use rustix::process::{Pid, getpriority_process};

use crate::{
    aside::set_policy,
    caller::{self, State},
};

const LOAN: Duration = Duration::from_micros(100);
/// A child that is born meanwhile must not stay real-time.
const LENT: libc::c_int = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;

static HELPER: LazyLock<Arc<baton_os::Pool>> =
    LazyLock::new(|| baton_os::Pool::new("fuse-nudge".into(), 1));

pub async fn nudge(threads: Vec<u32>) {
    let (done, is_done) = oneshot::channel();
    HELPER.run(Box::new(move || {
        if set_policy(0, libc::SCHED_FIFO, 2) {
            let starved =
                threads.into_iter().filter(|it| caller::state(*it) == Some(State::Runnable));
            starved.for_each(|thread| lend(thread as libc::pid_t));
        }
        let _nobody_waits = done.send(());
    }));
    let _either_way = is_done.await;
}

fn lend(thread: libc::pid_t) {
    if is_ordinary(thread) && set_policy(thread, LENT, 1) {
        thread::sleep(LOAN);
        if policy(thread) == LENT {
            set_policy(thread, libc::SCHED_OTHER, 0);
        }
    }
}

/// A child that is born during a loan gets the ordinary policy and niceness, so its parent must have no others.
fn is_ordinary(thread: libc::pid_t) -> bool {
    policy(thread) == libc::SCHED_OTHER && getpriority_process(Pid::from_raw(thread)) == Ok(0)
}

fn policy(thread: libc::pid_t) -> libc::c_int {
    // SAFETY: the call takes no address.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread) as libc::c_int }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_whose_children_would_lose_its_priority_gets_no_loan() {
        let ways: [fn() -> bool; 2] = [
            || set_policy(0, libc::SCHED_IDLE, 0),
            || rustix::process::setpriority_process(None, 19).is_ok(),
        ];
        for lower in ways {
            assert!(thread::spawn(move || lower() && !is_ordinary(0)).join().unwrap());
        }
    }
}
