//! Waiting out a lack of descriptors, so that a failed `open` does not pass for a thread or a name that has gone.
//!
//! The mount's own thread renews the lease, so it waits only as a task. The threads of a [pool](crate::pool) block.

use std::{
    cell::Cell,
    io,
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};

use baton_host::Host;
use baton_wire::timing::PATIENCE;
use rustix::io::{Errno, fcntl_dupfd_cloexec};

const RETRY_AFTER: Duration = Duration::from_millis(50);
const RETRIES_MAX: u128 = PATIENCE.as_millis() / RETRY_AFTER.as_millis();

thread_local! {
    pub(crate) static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

/// Not `ENOMEM`, with which the mount refuses some of its own lookups.
pub fn is_cause_of<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|it| matches!(it.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)))
}

/// A thread that may not block makes one attempt.
pub fn outwait<T, E: Into<io::Error>>(mut attempt: impl FnMut() -> Result<T, E>) -> io::Result<T> {
    let mut retries = 0..if MAY_BLOCK.get() { RETRIES_MAX } else { 0 };
    loop {
        let outcome = attempt().map_err(Into::into);
        if !is_cause_of(&outcome) || retries.next().is_none() {
            return outcome;
        }
        std::thread::sleep(RETRY_AFTER);
    }
}

pub fn duplicate(fd: impl AsFd) -> io::Result<OwnedFd> {
    // That is the error if the limit leaves no number at all.
    let as_shortage = |error| if error == Errno::INVAL { Errno::MFILE } else { error };
    outwait(|| fcntl_dupfd_cloexec(&fd, libc::STDERR_FILENO + 1).map_err(as_shortage))
}

pub async fn outwait_as_task<T>(
    host: &Host,
    mut attempt: impl AsyncFnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut retries = 0..RETRIES_MAX;
    loop {
        let outcome = attempt().await;
        if !is_cause_of(&outcome) || retries.next().is_none() {
            return outcome;
        }
        host.sleep(RETRY_AFTER).await;
    }
}
