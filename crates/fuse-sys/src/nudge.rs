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
    // SAFETY: the call takes no address.
    let policy = || unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread) } as libc::c_int;
    let (own, fair) = (policy(), [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE]);
    if fair.contains(&(own & !libc::SCHED_RESET_ON_FORK)) && set_policy(thread, LENT, 1) {
        thread::sleep(LOAN);
        if policy() == LENT {
            set_policy(thread, own, 0);
        }
    }
}
