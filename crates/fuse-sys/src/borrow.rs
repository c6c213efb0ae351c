//! Having the kernel write a file's dirty pages back and keep them, through a copy of a program's descriptor.
//!
//! A purge would drop them, and with them whatever direct I/O is putting into them. An `open` of our own would
//! break the program's lease (`F_SETLEASE`), and show to `inotify` and `fanotify` as somebody's use of the file.

use std::{
    os::fd::{AsRawFd, OwnedFd},
    sync::mpsc,
    thread,
};

use crate::processes::{Descriptor, forget_descriptors};

const ALL_AND_WAIT: u32 = libc::SYNC_FILE_RANGE_WAIT_BEFORE
    | libc::SYNC_FILE_RANGE_WRITE
    | libc::SYNC_FILE_RANGE_WAIT_AFTER;

/// Calls `saved` unless the descriptor is out of reach. Only then does it wait for the copy to be closed,
/// which can need a lock that the program has in the kernel.
pub fn write_back(descriptor: Descriptor, saved: impl FnOnce()) {
    // SAFETY: that uses none of our descriptors.
    unsafe { write_back_through(move || descriptor.duplicate().ok()?, saved) }
}

/// The same through whatever descriptor `open` gives.
///
/// # Safety
///
/// `open` must not use or drop any descriptor that is open already.
pub unsafe fn write_back_through(
    open: impl FnOnce() -> Option<OwnedFd> + Send + 'static,
    saved: impl FnOnce(),
) {
    let (sender, outcome) = mpsc::channel();
    // Closing the copy waits for the mount. So no child of ours may inherit it, and a dying daemon's thread
    // must not keep the connection open as it does.
    let borrower = thread::Builder::new().spawn(move || {
        // SAFETY: the thread has used no descriptor.
        let copy = unsafe { forget_descriptors() }.then(open)??;
        // SAFETY: it takes only numbers.
        let is_saved = unsafe { libc::sync_file_range(copy.as_raw_fd(), 0, 0, ALL_AND_WAIT) } == 0;
        sender.send(is_saved).ok()
    });
    match outcome.recv() {
        Ok(true) => saved(),
        _ => drop(saved),
    }
    let _nothing_is_left_to_do = borrower.map(thread::JoinHandle::join);
}
