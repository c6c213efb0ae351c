//! Having a file's dirty pages written back together, when a purge is sending them one by one.
//!
//! A purge waits for each page's write-back. Once a mapping has outlived a descriptor, that waits for its
//! commit, so a large mapping would take minutes. Nothing but speed depends on this.

use std::{
    cell::Cell,
    os::fd::{AsRawFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
};

use baton_fuse_proto::request::{Op, Request, UNKNOWN_THREAD};
use baton_fuse_sys::gate::Gate;
use baton_wire::Ino;
use rustix::fs::{Mode, OFlags};

use super::Filesystem;

/// It takes an `open`, which `inotify` shows and which breaks a write lease. So short purges go without.
const WRITE_BACKS_ALONE: u32 = 16;

pub(super) struct Flusher {
    /// How many write-backs in a row have come during a purge.
    write_backs: Cell<u32>,
    turn: baton_host::Gate,
    /// The thread that is at it, or else 0.
    thread: Arc<AtomicU32>,
}

impl Default for Flusher {
    fn default() -> Self {
        Self { write_backs: Cell::new(0), turn: baton_host::Gate::new(1), thread: Arc::default() }
    }
}

impl Filesystem {
    /// Call it for each write-back that is to wait for its commit.
    pub(super) fn hasten_purge(&self, ino: Ino) {
        let Flusher { write_backs, turn, thread } = &self.flusher;
        write_backs.update(|count| if self.caches.is_purging() { count + 1 } else { 0 });
        let is_long = write_backs.get() >= WRITE_BACKS_ALONE;
        let Some(turn) = turn.try_enter(1).filter(|_| is_long) else { return };
        write_backs.set(0);
        let (caches, thread) = (self.caches.clone(), thread.clone());
        self.host().spawn(async move {
            let flush = caches.door.lend_file(ino, move |file| {
                thread.store(rustix::thread::gettid().as_raw_nonzero().get() as u32, SeqCst);
                start_write_back(file);
                thread.store(0, SeqCst);
            });
            flush.await;
            drop(turn);
        });
    }

    /// Serves that `open`. It makes no handle, like the one that takes a call from the gate.
    pub fn answer_flusher(&self, request: &Request, op: &Op) -> bool {
        if request.pid == UNKNOWN_THREAD || request.pid != self.flusher.thread.load(SeqCst) {
            return false;
        }
        if let Op::Open(_) = op {
            Gate::answer_open(&self.caches.device, request.unique);
            return true;
        }
        self.answer_own_permission_check(request, op)
    }
}

fn start_write_back(file: BorrowedFd) {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    if let Ok(file) = rustix::fs::open(path, flags, Mode::empty()) {
        // SAFETY: it takes only numbers.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
}
