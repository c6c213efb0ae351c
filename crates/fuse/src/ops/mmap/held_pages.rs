//! Pages that were written back while direct I/O held them, and so are clean as it fills them.
//!
//! A disk's read leaves it to a worker to dirty those again, after its call has returned. An `msync` or `close`
//! at that moment finds nothing to write back. So we *retrieve* them from the kernel, and serve that as a write-back.
//!
//! A twin outlasts its page's eviction, so a retrieval can find the page on its way back in, with no bytes yet. Some
//! kernels send its memory all the same. So we look at the page just after asking. From then on the retrieval keeps
//! it from being evicted, and one that a purge has put in its place cannot be read before we have answered.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeSet,
    io,
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use baton_fuse_proto::{
    abi::IoIn,
    request::{Op, Request},
};
use baton_fuse_sys::witness::PageCache;
use baton_host::{Map, Signal};
use baton_wire::{Errno, Ino, timing::PATIENCE};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::param::page_size;

use crate::ops::{Filesystem, Result, compat::programs::Use};

/// The kernel's own requests never get numbers this high. Odd ones are for interrupts.
const FIRST_UNIQUE: u64 = 1 << 62;
const RETRIEVALS_MAX: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(in crate::ops) struct HeldPages {
    /// Their offsets. Each stays until it is next written back, or purged.
    files: RefCell<Map<Ino, BTreeSet<u64>>>,
    /// By their unique numbers.
    retrievals: RefCell<Map<u64, Stage>>,
    issued: Cell<u64>,
    changed: Signal,
    page_cache: OnceCell<PageCache>,
}

impl HeldPages {
    /// Not before Linux 6.16: there an earlier copy of a page could follow its retrieval, and undo a store.
    pub(super) fn start(&self) -> io::Result<()> {
        PageCache::load().map(|it| _ = self.page_cache.set(it))
    }

    pub(super) fn can_retrieve(&self) -> bool {
        self.page_cache.get().is_some()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asked,
    /// Its page is not cached, or has yet to be read. So that has no stores, whatever the kernel sends.
    Void,
    /// It has met a truncation, and must be made again.
    Spoilt,
    /// It has been written back, or recorded as lost.
    Served,
}

/// Keep it until the request has been served.
pub(in crate::ops) struct Retrieval<'a>(&'a HeldPages, u64, Stage);

impl Drop for Retrieval<'_> {
    fn drop(&mut self) {
        self.0.retrievals.borrow_mut().entry(self.1).and_modify(|stage| *stage = self.2);
        self.0.changed.notify();
    }
}

impl Filesystem {
    /// Call it with each write-back.
    pub(in crate::ops) fn note_held_pages(&self, request: &Request, args: &IoIn) {
        if self.is_retrieval(request) || !self.held_pages.can_retrieve() {
            return;
        }
        let (bytes, held) =
            (args.offset..args.offset + u64::from(args.size), self.held_pages_of(request));
        let mut files = self.held_pages.files.borrow_mut();
        let pages = files.entry(request.ino).or_default();
        pages.extract_if(bytes.clone(), |_| true).for_each(drop);
        match held {
            Some(places) => {
                pages.extend(places.iter().map(|it| args.offset + it * page_size() as u64))
            }
            None => pages.extend(bytes.step_by(page_size())),
        }
    }

    /// Call it regularly.
    pub(in crate::ops) fn forget_held_pages(&self) {
        self.held_pages.files.borrow_mut().retain(|ino, pages| {
            pages.retain(|&offset| self.caches.may_have_stores(*ino, offset..offset + 1));
            !pages.is_empty()
        });
    }

    /// Call it once the kernel has written the file's dirty pages back.
    pub(in crate::ops) async fn save_held_pages(&self, ino: Ino) {
        let Some(pages) = self.held_pages.files.borrow().get(&ino).cloned() else { return };
        self.retrieve_pages(ino, pages).await;
    }

    pub(in crate::ops) async fn retrieve_pages(
        &self,
        ino: Ino,
        pages: impl IntoIterator<Item = u64>,
    ) {
        let saved = async {
            let Some(seen) = self.caches.door.peek(ino).await else {
                tracing::warn!(%ino, "EIO: cannot look at the pages that may have stores");
                return Err(Errno::IO);
            };
            let saves =
                stream::iter(pages).map(|at| self.save_held_page(ino, seen.file.as_fd(), at));
            saves.buffer_unordered(RETRIEVALS_MAX).try_collect::<()>().await
        };
        if let Err(cause) = Box::pin(saved).await {
            Box::pin(self.lose_stores(ino, cause)).await;
        }
    }

    async fn save_held_page(&self, ino: Ino, file: BorrowedFd<'_>, offset: u64) -> Result {
        let HeldPages { retrievals, issued, changed, page_cache, .. } = &self.held_pages;
        let page_cache = page_cache.get().ok_or(Errno::IO)?;
        let failed = |error: io::Error| {
            tracing::warn!(%ino, %error, "EIO: cannot fetch a page that may have stores");
            Errno::IO
        };
        let give_up = self.host().now() + PATIENCE;
        // One that has been purged is the witness's business.
        while self.caches.may_have_stores(ino, offset..offset + 1) {
            let unique = FIRST_UNIQUE + 2 * issued.replace(issued.get() + 1);
            self.caches
                .device
                .retrieve_page(unique, ino, offset)
                .map_err(|it| failed(it.into()))?;
            let is_read = page_cache.has_read(file, offset).map_err(failed);
            let stage = if is_read == Ok(true) { Stage::Asked } else { Stage::Void };
            retrievals.borrow_mut().insert(unique, stage);
            changed.until(|| retrievals.borrow().get(&unique) != Some(&stage)).await;
            if retrievals.borrow_mut().remove(&unique) == Some(Stage::Served) {
                return is_read.map(drop);
            }
            if self.host().now() > give_up {
                tracing::warn!(%ino, "EIO: truncations keep us from a page that direct I/O may have filled");
                return Err(Errno::IO);
            }
            self.host().sleep(LOOK_EVERY).await;
            self.caches.await_caller(ino).await;
        }
        Ok(())
    }

    pub fn is_retrieval(&self, request: &Request) -> bool {
        self.held_pages.retrievals.borrow().contains_key(&request.unique)
    }

    /// Gives a retrieved page a handle to be written through. Any other request is left as it is.
    pub(in crate::ops) fn admit_retrieval(
        &self,
        request: &Request,
        op: Op,
    ) -> (Op, Option<Retrieval<'_>>) {
        let (io, data) = match op {
            Op::Write(io, data) if self.is_retrieval(request) => (io, data),
            op => return (op, None),
        };
        let (ino, ends) =
            (request.ino, |stage| Some(Retrieval(&self.held_pages, request.unique, stage)));
        if self.held_pages.retrievals.borrow().get(&request.unique) == Some(&Stage::Void) {
            return (Op::Nothing, ends(Stage::Served));
        }
        // A truncation clears bytes in place, which would pass for stores. The kernel holds its own write-backs back.
        let late = self.caches.with_inode(ino, |inode| inode.late()).flatten();
        if self.caches.is_frozen(ino) || late.is_some_and(|it| it.is_truncation()) {
            return (Op::Nothing, ends(Stage::Spoilt));
        }
        match self.storer_of(ino).filter(|_| !data.is_empty()) {
            Some(handle) => (Op::Write(IoIn { handle, ..io }, data), ends(Stage::Served)),
            None => (Op::Nothing, ends(Stage::Served)),
        }
    }

    /// The newest, which is the least likely to have failed.
    fn storer_of(&self, ino: Ino) -> Option<u64> {
        let may_store =
            |it: &u64| self.files.borrow().get(it).is_some_and(|it| it.flags().may_store());
        self.uses.handles(ino, Use::Write).into_iter().filter(may_store).max()
    }
}
