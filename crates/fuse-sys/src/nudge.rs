//! Lending a processor to a starved thread that others are waiting for, by priority inheritance.
//!
//! The thread has only a step in the kernel left to take. A real-time helper waits for a futex that names it as the
//! owner. Its own policy and niceness stay as they are, its children inherit nothing, and the loan ends with the daemon.

use std::{
    sync::{Arc, LazyLock, atomic::AtomicU32, mpsc},
    thread,
    time::{Duration, SystemTime},
};

use futures::channel::oneshot;
use rustix::thread::{futex, gettid};

use crate::{
    aside::set_policy,
    caller::{self, State},
};

const LOAN: Duration = Duration::from_micros(300);

static HELPER: LazyLock<Arc<baton_os::Pool>> =
    LazyLock::new(|| baton_os::Pool::new("fuse-nudge".into(), 1));

pub async fn nudge(threads: Vec<u32>) {
    let (done, is_done) = oneshot::channel();
    HELPER.run(Box::new(move || {
        if set_policy(0, libc::SCHED_FIFO, 2) {
            let starved =
                threads.into_iter().filter(|it| caller::state(*it) == Some(State::Runnable));
            starved.for_each(lend);
        }
        let _nobody_waits = done.send(());
    }));
    let _either_way = is_done.await;
}

/// The lender could not take a shared processor back from its equal. So the caller, which outranks both, demotes it.
fn lend(borrower: u32) {
    let ((ready, is_ready), (demoted, is_demoted)) = (mpsc::channel(), mpsc::channel::<()>());
    let _or_no_loan = thread::Builder::new().spawn(move || {
        if set_policy(0, libc::SCHED_FIFO, 1) && ready.send(gettid()).is_ok() {
            wait_for(borrower);
            // Until then its id must not pass to another thread.
            let _ = is_demoted.recv();
        }
    });
    if let Ok(lender) = is_ready.recv() {
        thread::sleep(LOAN);
        set_policy(lender.as_raw_nonzero().get(), libc::SCHED_OTHER, 0);
    }
    drop(demoted);
}

fn wait_for(owner: u32) {
    let end = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + LOAN;
    if let Ok(end) = end.try_into() {
        let _times_out = futex::lock_pi(&AtomicU32::new(owner), futex::Flags::empty(), Some(&end));
    }
}
