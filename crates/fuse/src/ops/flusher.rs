//! Having a file's dirty pages written back through an `open` of our own.
//!
//! That is for calls that have no descriptor of it here, and for a purge that is sending the pages one by one. Once a
//! mapping has outlived a descriptor, each of those waits for its commit, so a large mapping would take minutes.

use std::{
    cell::Cell,
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use baton_fuse_proto::request::{Op, Request};
use baton_fuse_sys::{borrow, gate::Gate};
use baton_wire::Ino;
use futures::channel::oneshot;
use rustix::fs::{Mode, OFlags};

use super::Filesystem;

/// It takes an `open`, which `inotify` shows and which breaks a write lease. So short purges go without.
const WRITE_BACKS_ALONE: u32 = 16;

pub(super) struct Flusher {
    /// How many write-backs in a row have come during a purge.
    write_backs: Cell<u32>,
    turn: baton_host::Gate,
    threads: Openers,
}

/// The threads that are in such an `open`.
#[derive(Clone, Default)]
struct Openers(Arc<Mutex<Vec<u32>>>);

impl Openers {
    fn lock(&self) -> MutexGuard<'_, Vec<u32>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `file` is open for its path only.
    fn open(&self, file: RawFd) -> Option<OwnedFd> {
        let thread = rustix::thread::gettid().as_raw_nonzero().get() as u32;
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        self.lock().push(thread);
        let opened = rustix::fs::open(format!("/proc/self/fd/{file}"), flags, Mode::empty());
        self.lock().retain(|it| *it != thread);
        opened.ok()
    }
}

impl Default for Flusher {
    fn default() -> Self {
        Self {
            write_backs: Cell::new(0),
            turn: baton_host::Gate::new(1),
            threads: Openers::default(),
        }
    }
}

impl Filesystem {
    /// Call it for each write-back that is to wait for its commit.
    pub(super) fn hasten_purge(&self, ino: Ino) {
        let Flusher { write_backs, turn, threads } = &self.flusher;
        write_backs.update(|count| if self.caches.is_purging() { count + 1 } else { 0 });
        let is_long = write_backs.get() >= WRITE_BACKS_ALONE;
        let Some(turn) = turn.try_enter(1).filter(|_| is_long) else { return };
        write_backs.set(0);
        let (caches, threads) = (self.caches.clone(), threads.clone());
        self.host().spawn(async move {
            let flush = caches.door.lend_file(ino, move |file| {
                threads.open(file.as_raw_fd()).inspect(start_write_back);
            });
            flush.await;
            drop(turn);
        });
    }

    /// Waits for the write-backs. False if they could not be started, or one has failed.
    pub(super) async fn write_back_by_opening(&self, ino: Ino) -> bool {
        let (threads, (sender, is_saved)) = (self.flusher.threads.clone(), oneshot::channel());
        let Some(seen) = self.caches.door.peek(ino).await else { return false };
        if self
            .barriers
            .flush_state
            .get()
            .is_some_and(|it| it.is_clean(seen.file.as_fd()).unwrap_or(false))
        {
            return true;
        }
        drop(self.caches.borrowers.run(move |_| {
            let fd = seen.file.as_raw_fd();
            // SAFETY: that only names the descriptor, in the process's table.
            unsafe { borrow::write_back_through(move || threads.open(fd), || _ = sender.send(())) }
        }));
        is_saved.await.is_ok()
    }

    /// Serves such an `open`. It makes no handle, like the one that takes a call from the gate.
    pub fn answer_flusher(&self, request: &Request, op: &Op) -> bool {
        if !self.flusher.threads.lock().contains(&request.pid) {
            return false;
        }
        if let Op::Open(_) = op {
            Gate::answer_open(&self.caches.device, request.unique);
            return true;
        }
        self.answer_own_permission_check(request, op)
    }
}

fn start_write_back(file: &OwnedFd) {
    // SAFETY: it takes only numbers.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}
