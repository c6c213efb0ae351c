//! Writes through the page cache, which a descriptor that can be mapped makes before Linux 6.6.
//!
//! The kernel copies such a write into the pages, and lets programs at them, before we hear of it. A whole
//! page needs no read, and so has had no claim. Three rules keep I10 all the same:
//!
//! 1. A write that fills a page is placed only once the file has been claimed. From then on that page is
//!    either owned or yielded.
//! 2. A store into the write's bytes comes after it. Until the write is placed, such a store becomes part of
//!    it, since a yield may be waiting for the write-back, and the claim for that yield.
//! 3. A page that is dropped before the write is placed can be read again without its bytes, so it is purged
//!    afterwards. Only the witness knows of those that were dropped before the request came.

use std::{cell::RefCell, ops::Range};

use baton_fuse_coherence::{HeldRead, Inode};
use baton_fuse_proto::{
    abi::{IoIn, flag},
    request::Request,
};
use baton_fuse_sys::witness::Unseen;
use baton_host::{Map, Signal};
use baton_wire::{Errno, Ino};
use bytes::Bytes;
use rustix::param::page_size;

use crate::ops::{Filesystem, Result};

/// The writer has its file's lock, so each file has one at most.
#[derive(Default)]
pub(in crate::ops) struct CachedWrites {
    unplaced: RefCell<Map<Ino, Unplaced>>,
    placed: Signal,
}

struct Unplaced {
    bytes: Range<u64>,
    /// `None` once the client has it.
    data: Option<Bytes>,
    /// One of its pages has been written back, so that may have been stored into, or pinned.
    was_dirty: bool,
}

/// Takes the write off the list, however it ends.
struct Listed<'a>(&'a CachedWrites, Ino);

impl Listed<'_> {
    fn with<T>(&self, action: impl FnOnce(&mut Unplaced) -> T) -> Option<T> {
        self.0.unplaced.borrow_mut().get_mut(&self.1).map(action)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.unplaced.borrow_mut().remove(&self.1);
        self.0.placed.notify();
    }
}

impl Filesystem {
    /// Serves a write through a handle that uses the page cache. `place` gives where an append has landed.
    /// Keep `locked_page` until the write is answered.
    pub(in crate::ops) async fn write_cached<'a>(
        &'a self,
        request: &Request,
        args: &IoIn,
        data: Bytes,
        locked_page: &mut Option<HeldRead<'a>>,
        place: impl AsyncFnOnce(Bytes) -> Result<Option<u64>>,
    ) -> Result<Option<u64>> {
        let (ino, bytes, page) = (request.ino, bytes_of(args), page_size() as u64);
        // With `O_DIRECT` the kernel drops the pages instead, before and after.
        if args.io_flags & flag::WRITE_LOCK_OWNER != 0 {
            self.client.await_contact().await?;
            return place(data).await;
        }
        let _is_in_the_pages_anyway = self.clear_for_later_bytes(ino).await;
        let first = bytes.start / page;
        let places = 0..bytes.end.div_ceil(page) - first;
        let page_at = |place: u64| (first + place) * page..(first + place + 1) * page;
        let unseen = || {
            self.unseen_pages_of(request).unwrap_or_else(|| Unseen {
                dropped: Vec::new(),
                locked: places.clone().next_back().filter(|_| bytes.end % page != 0),
            })
        };

        self.caches.with_inode(ino, Inode::read_pages);
        let Unseen { dropped, locked } = unseen();
        for place in places.clone().filter(|it| !dropped.contains(it)) {
            let part = overlap(&page_at(place), &bytes);
            let written =
                &data[(part.start - bytes.start) as usize..(part.end - bytes.start) as usize];
            self.caches.writing_pages(ino, (part.start, written), false);
        }
        // Like the page of an unanswered read, it shows nothing, and a yield must not wait for it.
        *locked_page = locked.map(|place| self.caches.hold_read(ino, page_at(place)));
        let unplaced = Unplaced { bytes: bytes.clone(), data: Some(data), was_dirty: false };
        self.cached_writes.unplaced.borrow_mut().insert(ino, unplaced);
        let (listed, was_unwatched) = (Listed(&self.cached_writes, ino), self.is_unwatched(ino));

        let placing = async {
            if bytes.start.next_multiple_of(page) + page <= bytes.end {
                self.watch_file(ino).await?;
                self.claim_pages(ino, &(0..0), 0).await?;
            }
            // The kernel has filled the pages already, so the supervisor finds them as this contact ends.
            self.caches.transfer(ino, self.client.await_contact()).await?;
            place(listed.with(|it| it.data.take()).flatten().ok_or(Errno::IO)?).await
        };
        let placed = placing.await;
        let was_dirty = listed.with(|it| it.was_dirty) == Some(true);
        drop(listed);

        let dropped = unseen().dropped;
        if was_dirty && (placed.is_err() || was_unwatched && !dropped.is_empty()) {
            self.lose_stores(ino, Errno::IO).await;
        }
        for run in dropped.chunk_by(|before, place| before + 1 == *place) {
            self.caches.purge_written(ino, page_at(run[0]).start, run.len() as u64 * page).await;
        }
        // The pages have bytes that the file lacks there. One may be locked, so this cannot be awaited.
        if !placed.is_ok_and(|landed| landed.is_none_or(|offset| offset == args.offset)) {
            self.caches.start_purge(ino);
        }
        placed
    }

    /// Call it before a read or write that goes past the page cache. These kernels leave its pages dirty, so a
    /// read would miss their stores, and a write be undone by them.
    pub(in crate::ops) async fn save_earlier_stores(&self, ino: Ino, args: &IoIn) {
        if !self.caches.features.map_direct_files
            && self.caches.may_have_stores(ino, bytes_of(args))
        {
            Box::pin(self.caches.clone().yield_pages(ino, bytes_of(args))).await;
        }
    }

    /// Keeps a write-back from overtaking a write to the same bytes that the client has already.
    pub(in crate::ops) async fn await_cached_write(&self, ino: Ino, args: &IoIn) {
        let CachedWrites { unplaced, placed } = &self.cached_writes;
        let is_ahead =
            |it: &Unplaced| it.data.is_none() && !overlap(&it.bytes, &bytes_of(args)).is_empty();
        placed.until(|| !unplaced.borrow().get(&ino).is_some_and(is_ahead)).await
    }

    /// Moves the stores that a write-back has in the bytes of an unplaced write into that write.
    pub(in crate::ops) fn amend_cached_write(
        &self,
        ino: Ino,
        offset: u64,
        twins: &mut [u8],
        pages: &[u8],
    ) {
        let mut unplaced = self.cached_writes.unplaced.borrow_mut();
        let Some(Unplaced { bytes, data: Some(data), was_dirty }) = unplaced.get_mut(&ino) else {
            return;
        };
        let shared = overlap(bytes, &(offset..offset + pages.len() as u64));
        if shared.is_empty() {
            return;
        }
        let mut amended = Vec::from(std::mem::take(data));
        for at in shared {
            let (here, there) = ((at - offset) as usize, (at - bytes.start) as usize);
            if twins[here] != pages[here] {
                (twins[here], amended[there]) = (pages[here], pages[here]);
            }
        }
        (*data, *was_dirty) = (amended.into(), true);
    }
}

fn bytes_of(args: &IoIn) -> Range<u64> {
    args.offset..args.offset + u64::from(args.size)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
