//! Keeping the kernel's pages, and its idea of each open file's size, in step with the attributes.
//!
//! Two rules make a cached read right. A newer version is told only after the older pages are
//! gone, because the kernel's own invalidation lets a second reader through while it runs. And a
//! read that ends early is answered only once the kernel's size is no larger, because the kernel
//! pads the page with zeros and would take them for data.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::{Errno, Ino, fs::Attr, timing::PATIENCE};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{Caches, Inode, Need, Tick};

/// A closed file up to this size is purged on the spot, in under a millisecond.
const INLINE_PURGE_MAX: u64 = 4 << 20;
/// How long a knock may take before another is tried beside it. This doubles each time.
const KNOCK_PATIENCE: Duration = Duration::from_millis(1);

/// The right to bring one inode up to date.
pub struct Turn<'a>(&'a Caches, Ino);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.with_inode(self.1, Inode::settled);
        self.0.progress.notify();
    }
}

impl Caches {
    /// Records the attributes as told, unless they need [`Self::settle`] first.
    pub fn try_tell(&self, attr: &Attr, since: Tick, need: Need) -> bool {
        let told = self.with_inode(attr.ino, |inode| {
            inode.admits(attr, since, need).then(|| inode.tell(attr, since)).is_some()
        });
        told.unwrap_or(true)
    }

    pub async fn turn(&self, ino: Ino) -> Turn<'_> {
        let take = |inode: &mut Inode| !std::mem::replace(&mut inode.settling, true);
        self.progress.until(|| self.with_inode(ino, take).unwrap_or(true)).await;
        Turn(self, ino)
    }

    /// Makes it safe to tell these attributes. False if newer ones must be fetched instead.
    pub async fn settle(
        self: &Rc<Self>,
        _: &Turn<'_>,
        attr: &Attr,
        since: Tick,
        need: Need,
    ) -> bool {
        let ino = attr.ino;
        let superseded = || self.with_inode(ino, |i| i.supersedes(attr, since)) == Some(true);
        if superseded() {
            return false;
        }
        let has_old_pages = self.with_inode(ino, |inode| {
            inode.expect(attr);
            inode.has_pages_older_than(attr)
        });
        if has_old_pages == Some(true) {
            self.start_purge(ino);
        }
        self.purged(ino).await;
        if superseded() {
            return false;
        }
        self.with_inode(ino, |inode| inode.tell(attr, since));
        // The door is out of reach only if the mount has been moved, covered or detached.
        if need == Need::Size && !self.push_size(ino, attr.size).await {
            tracing::debug!(%ino, "the kernel's size for an open file could not be confirmed");
        }
        !superseded()
    }

    /// A read has ended early, and the file has these attributes.
    pub async fn shrink(&self, attr: &Attr) -> Result<(), Errno> {
        let now = self.tick();
        self.with_inode(attr.ino, |inode| inode.cut(attr, now));
        if self.push_size(attr.ino, attr.size).await {
            return Ok(());
        }
        tracing::error!(ino = %attr.ino, "EIO: the kernel would not take a file's smaller size");
        Err(Errno::IO)
    }

    /// Knocks until the kernel shows the size that it should have.
    ///
    /// A knock that changes the size then waits for the file's reads, one of which may be waiting
    /// for us. A second knock changes nothing, and so returns.
    async fn push_size(&self, ino: Ino, size: u64) -> bool {
        let give_up = self.host.now() + PATIENCE;
        let (mut knocks, mut patience, mut voided) =
            (FuturesUnordered::new(), KNOCK_PATIENCE, None);
        while self.host.now() < give_up {
            let unsure = self.with_inode(ino, |i| (!i.reaches(size)).then(|| i.size_check()));
            let Some(check) = unsure.flatten() else { return true };
            if voided.replace(check.resizes) != Some(check.resizes) {
                // No reply with an earlier size can land after this.
                self.device.drop_attr(ino.into());
            }
            let knock = self.door.knock(ino);
            knocks.push(async move { (check, knock.await) });
            match race(knocks.next(), self.host.sleep(patience)).await {
                Either::Left(Some((check, Some(seen)))) => {
                    self.with_inode(ino, |inode| inode.confirm_size(check, seen));
                }
                Either::Left(_) => break,
                Either::Right(()) => patience *= 2,
            }
        }
        false
    }

    /// Starts dropping all of a file's pages, if it has any.
    pub(super) fn start_purge(self: &Rc<Self>, ino: Ino) {
        let begun = self.with_inode(ino, |inode| {
            let has_pages = inode.take_pages();
            inode.purging += u32::from(has_pages);
            has_pages
        });
        if begun != Some(true) {
            return;
        }
        let purge = self.page_threads.run(move |device| device.drop_pages(ino, 0, 0));
        let caches = self.clone();
        self.host.spawn(async move {
            purge.await;
            caches.with_inode(ino, |inode| inode.purging = inode.purging.saturating_sub(1));
            caches.progress.notify();
        });
    }

    pub(super) async fn purged(&self, ino: Ino) {
        let is_purging = || self.with_inode(ino, |inode| inode.purging > 0) == Some(true);
        self.progress.until(|| !is_purging()).await;
    }

    /// Drops the pages that a write past the page cache has made wrong. `len` 0 means all the rest.
    pub async fn purge_written(&self, ino: Ino, offset: u64, len: u64) {
        self.purge_if_closed(ino, |_| true);
        if self.with_inode(ino, |inode| inode.has_pages()) == Some(true) {
            self.page_threads.run(move |device| device.drop_pages(ino, offset, len)).await;
        }
    }

    /// With no reader, no page is locked by a request, so this cannot wait for us.
    fn purge_if_closed(&self, ino: Ino, wanted: impl FnOnce(&Inode) -> bool) {
        self.with_inode(ino, |inode| {
            let is_quick = inode.readers == 0 && inode.largest_size() <= INLINE_PURGE_MAX;
            if is_quick && wanted(inode) && inode.take_pages() {
                self.device.drop_pages(ino, 0, 0);
            }
        });
    }

    /// Counts a handle that can reach the file's pages. Settle the attributes before using it.
    pub fn add_reader(&self, attr: &Attr) {
        self.purge_if_closed(attr.ino, |inode| inode.has_pages_older_than(attr));
        self.with_inode(attr.ino, |inode| {
            inode.readers += 1;
            inode.watch_slot = inode.watch_slot.or_else(|| self.watch.borrow_mut().add(attr.ino));
        });
    }

    pub fn remove_reader(&self, ino: Ino) {
        self.with_inode(ino, |inode| {
            inode.readers = inode.readers.saturating_sub(1);
            if let Some(slot) = inode.watch_slot.take_if(|_| inode.readers == 0) {
                self.watch.borrow_mut().remove(slot);
            }
        });
    }
}
