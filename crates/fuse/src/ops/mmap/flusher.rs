//! Having a file's stores saved for a call that has no descriptor of it here, or for a purge that is sending the pages
//! one by one. Once a mapping has outlived a descriptor, each of those waits for its commit, so a large mapping would take minutes.
//!
//! An `open` of our own shows in `inotify`, and breaks a write lease. So it is the last resort, after borrowing the
//! descriptor of the program that has the mapping, and after retrieving the pages.

use std::{
    cell::{Cell, RefCell},
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use baton_fuse_proto::request::{Op, Request};
use baton_fuse_sys::{
    borrow,
    gate::Gate,
    processes::{self, FileId},
};
use baton_host::Map;
use baton_wire::Ino;
use futures::{StreamExt, channel::oneshot, stream};
use rustix::fs::{Mode, OFlags};

use crate::ops::Filesystem;

/// Short purges are not hastened.
const WRITE_BACKS_ALONE: u32 = 16;
/// A retrieval copies clean pages too, and leaves the dirty ones dirty. So it is repeated each time.
const RETRIEVED_MAX: u64 = 16 << 20;
/// How many files the last yield purges at once.
const YIELDS_MAX: usize = 16;

pub(in crate::ops) struct Flusher {
    /// How many write-backs in a row have come during a purge.
    write_backs: Cell<u32>,
    turn: baton_host::Gate,
    /// A wind-down is taking the last pages, and all calls wait for that.
    is_last_yield: Cell<bool>,
    threads: Openers,
    /// The thread that last had a page of each file read that it could store into.
    mappers: RefCell<Map<Ino, u32>>,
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
            is_last_yield: Cell::new(false),
            threads: Openers::default(),
            mappers: RefCell::default(),
        }
    }
}

impl Filesystem {
    /// Starts saving and dropping every page that can be stored into. Answer no read of such a page meanwhile.
    pub fn start_last_yield(self: &Rc<Self>) {
        let filesystem = self.clone();
        self.flusher.is_last_yield.set(true);
        self.host().spawn(async move {
            let caches = &filesystem.caches;
            let yields = stream::iter(caches.storable_files());
            yields.for_each_concurrent(YIELDS_MAX, |ino| caches.yield_filled(ino)).await;
            filesystem.flusher.is_last_yield.set(false);
        });
    }

    pub fn is_in_last_yield(&self) -> bool {
        self.flusher.is_last_yield.get()
    }

    /// Call it for each write-back that is to wait for its commit, or that the last yield has caused.
    pub(in crate::ops) fn hasten_purge(&self, ino: Ino) {
        let Flusher { write_backs, turn, .. } = &self.flusher;
        write_backs.update(|count| if self.caches.is_purging() { count + 1 } else { 0 });
        let is_long = write_backs.get() >= WRITE_BACKS_ALONE;
        let Some(turn) = turn.try_enter(1).filter(|_| is_long) else { return };
        write_backs.set(0);
        let (caches, threads) = (self.caches.clone(), self.flusher.threads.clone());
        let borrowed = self.write_back_by_borrowing(ino);
        self.host().spawn(async move {
            if !borrowed.await {
                let flush = caches.door.lend_file(ino, move |file| {
                    threads.open(file.as_raw_fd()).inspect(start_write_back);
                });
                flush.await;
            }
            drop(turn);
        });
    }

    pub(in crate::ops) fn note_mapper(&self, request: &Request) {
        self.flusher.mappers.borrow_mut().insert(request.ino, request.pid);
    }

    /// Call it regularly.
    pub(in crate::ops) fn forget_mappers(&self) {
        self.flusher.mappers.borrow_mut().retain(|ino, _| self.caches.needs_twins(*ino));
    }

    /// It keeps the pages. False if it could not be done, or a write-back has failed.
    pub(in crate::ops) async fn collect_stores(&self, ino: Ino) -> bool {
        let Some(seen) = self.caches.door.peek(ino).await else { return false };
        let state = self.barriers.flush_state.get();
        if state.is_some_and(|it| it.is_clean(seen.file.as_fd()).unwrap_or(false))
            || self.write_back_by_borrowing(ino).await
        {
            return true;
        }
        if self.held_pages.can_retrieve()
            && self.caches.owns_pages(ino)
            && self.caches.storable_bytes(ino) <= RETRIEVED_MAX
            && !self.barriers.is_throttled()
        {
            self.retrieve_pages(ino, self.caches.storable_pages(ino)).await;
            // A write-back that is under way has made the twins seem saved already.
            self.client.await_patches(ino).await;
            return true;
        }
        let (threads, (sender, is_saved)) = (self.flusher.threads.clone(), oneshot::channel());
        drop(self.caches.borrowers.run(move |_| {
            let fd = seen.file.as_raw_fd();
            // SAFETY: that only names the descriptor, in the process's table.
            unsafe { borrow::write_back_through(move || threads.open(fd), || _ = sender.send(())) }
        }));
        is_saved.await.is_ok()
    }

    /// False also if the mapper has gone, or has closed the file.
    fn write_back_by_borrowing(&self, ino: Ino) -> impl Future<Output = bool> + use<> {
        let file = FileId { connection: self.holders.connection, ino };
        let (sender, is_saved) = oneshot::channel();
        if let Some(&thread) = self.flusher.mappers.borrow().get(&ino) {
            drop(self.caches.borrowers.run(move |_| {
                let all = processes::process_of(thread).and_then(processes::descriptors);
                if let Some(descriptor) = all.into_iter().flatten().find(|it| it.file == file) {
                    borrow::write_back(descriptor, || _ = sender.send(()));
                }
            }));
        }
        async move { is_saved.await.is_ok() }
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
