//! Making appends wait while the kernel's size of their file may be old.
//!
//! An append takes that size for its offset without asking, and passes no gate. Its bytes would land at
//! the true end all the same, but no reply can correct the descriptor's position. It takes the file's lock
//! first, though. So a thread of ours takes that lock with a call which the daemon answers only once it
//! has refreshed the file. That is done for every file that is open for writing, since `RWF_APPEND` makes an
//! append of any write.

use std::{
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use baton_host::Map;
use baton_wire::Ino;
use rustix::thread::UnshareFlags;

use super::now;
use crate::kernel::processes;

/// The call is the removal of this attribute, which no file has.
pub const HOLD_APPENDS: &str = "system.baton.hold-appends";
/// Each file takes a thread. An append to any other can leave its position too low (X12).
const FILES_MAX: usize = 1024;
const STACK: usize = 64 * 1024;
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Appenders(Map<Ino, JoinHandle<()>>);

impl Appenders {
    pub fn hold(&mut self, door: BorrowedFd, mut files: impl Iterator<Item = Ino>) {
        self.0.retain(|_, holder| !holder.is_finished());
        let (entered, have_entered) = mpsc::channel::<()>();
        let start = |ino| {
            let (door, entered) = (door.as_raw_fd(), entered.clone());
            let holder = thread::Builder::new().name("hold-appends".into()).stack_size(STACK);
            holder.spawn(move || {
                // SAFETY: the door is borrowed until `entered` has been dropped.
                let is_inside = enter(unsafe { BorrowedFd::borrow_raw(door) });
                drop(entered);
                is_inside.and_then(|()| take_lock(ino));
            })
        };
        let _has_all = files.all(|ino| {
            self.0.contains_key(&ino)
                || self.0.len() < FILES_MAX && start(ino).map(|it| self.0.insert(ino, it)).is_ok()
        });
        drop(entered);
        let _all_have_been_dropped = have_entered.recv();
    }

    /// A call that no daemon has read would end with this process, and let its file's appends go.
    pub fn outwait(&self, limit: Duration) {
        let give_up = now() + limit;
        while self.0.values().any(|holder| !holder.is_finished()) && now() < give_up {
            thread::sleep(LOOK_EVERY);
        }
    }
}

/// Makes the door this thread's working directory, and leaves it no descriptor. If it had the connection,
/// and the daemon died with its call in hand, each would keep the other for ever.
fn enter(door: BorrowedFd) -> Option<()> {
    // SAFETY: no descriptor is unshared here, and the thread uses none of the process's afterwards.
    unsafe {
        rustix::thread::unshare_unsafe(UnshareFlags::FS).ok()?;
        rustix::process::fchdir(door).ok()?;
        processes::forget_descriptors().then_some(())
    }
}

fn take_lock(ino: Ino) -> Option<()> {
    /// Linux's `FILEID_INO64_GEN`: an id in two halves, and a generation.
    const KIND: u32 = 0x81;
    let handle = [12, KIND, (ino.0 >> 32) as u32, ino.0 as u32, 0];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // The kernel has the inode, so this asks the daemon nothing.
    // SAFETY: the handle begins with the length of its rest, and outlives the call.
    let file = unsafe {
        let fd = libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, &handle, flags);
        (fd >= 0).then(|| OwnedFd::from_raw_fd(fd as i32))?
    };
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    rustix::fs::removexattr(path, HOLD_APPENDS).ok()
}
