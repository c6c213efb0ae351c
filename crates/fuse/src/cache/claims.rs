//! The pages that programs may store into, which this mount *owns*.
//!
//! No other node can change such a page's bytes before it has been yielded, and it is filled only once the
//! kernel's size covers them. So it is never old, and nothing but a yield has cause to purge it.

use std::{ops::Range, pin::pin, rc::Rc, time::Duration};

use baton_wire::{Ino, timing::PATIENCE};
use futures::channel::oneshot;

use super::{Caches, Inode, inode::SizeCheck, pages::KNOCK_PATIENCE};
use crate::kernel::caller;

impl Caches {
    /// Whether every page of the file has been read under a claim.
    pub fn owns_pages(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.owns_pages()) == Some(true)
    }

    /// Has the kernel save and drop the pages with these bytes, but for those of reads that are yet to
    /// be answered.
    pub(super) async fn yield_pages(self: Rc<Self>, ino: Ino, bytes: Range<u64>) {
        if !self.needs_twins(ino) || bytes.is_empty() {
            return;
        }
        // If the change undid a truncation here, that would leave the pages beyond its cut.
        let bytes = if self.is_frozen(ino) { 0..u64::MAX } else { bytes };
        let page = rustix::param::page_size() as u64;
        let (pages, began) = (bytes.start - bytes.start % page..bytes.end, self.tick());
        // A purge would send them one by one.
        self.door.write_back(ino, pages.clone()).await;
        self.purge_around_reads(ino, pages.clone(), Duration::MAX).await;
        self.forget_twins(ino, pages, began).await;
    }

    /// Has the kernel write back whatever has been stored into mappings of the file.
    pub async fn save_stores(self: &Rc<Self>, ino: Ino) {
        if self.with_inode(ino, |inode| inode.spares_pages()) == Some(true)
            && (!self.features.waits_for_write_backs()
                || self.door.write_back(ino, 0..u64::MAX).await.is_none())
        {
            self.start_purge(ino);
        }
        if self.needs_twins(ino) {
            self.purged(ino).await;
        }
    }

    /// A rise must not land after the reply to a truncation.
    pub async fn outwait_rises(&self, ino: Ino) {
        self.progress.until(|| self.with_inode(ino, |it| it.has_rises()) != Some(true)).await;
    }

    /// Raises the kernel's size to the one that was told last. Unlike a knock this clears no bytes, drops no
    /// page and waits for none. No page may be left that is padded where the file has bytes.
    ///
    /// False if it has failed, or a reply that is on its way may set the size back.
    pub async fn raise_size(self: &Rc<Self>, ino: Ino) -> bool {
        self.with_inode(ino, |it| it.may_be_set_back()) == Some(false) && self.start_rise(ino).await
    }

    /// The same, even behind a knock or a truncation that has lowered the size and is waiting for a held read.
    /// That will then clear the page from there on and drop it, so the page counts as cropped until it has.
    pub async fn raise_size_past_cuts(self: &Rc<Self>, ino: Ino) -> bool {
        let late = self.with_inode(ino, |it| it.late().filter(|_| it.is_late_short())).flatten();
        if late.is_some_and(|late| caller::is_held_up(late.thread()) == Some(false)) {
            return false;
        }
        if let Some(size) = self.with_inode(ino, Inode::overtake_knocks).flatten() {
            let (caches, crop) = (self.clone(), self.crop_twin(ino, size));
            self.host.spawn(async move {
                let is_over = || caches.with_inode(ino, |it| it.has_knocks()) != Some(true);
                caches.progress.until(is_over).await;
                drop(crop);
            });
        }
        self.start_rise(ino).await
    }

    async fn start_rise(self: &Rc<Self>, ino: Ino) -> bool {
        let look = |it: &mut Inode| (it.told().size, it.size_check());
        let Some((size @ 1.., check)) = self.with_inode(ino, look) else { return false };
        self.with_inode(ino, |inode| inode.begin_rise(size));
        // It is counted until it has landed, whether or not anyone still waits for it.
        let (caches, (sender, has_risen)) = (self.clone(), oneshot::channel());
        self.host.spawn(async move { _ = sender.send(caches.rise(ino, size, check).await) });
        has_risen.await == Ok(true)
    }

    async fn rise(&self, ino: Ino, size: u64, check: SizeCheck) -> bool {
        let peek = async || self.door.peek(ino).await.map_or(0, |seen| seen.size);
        let (mut seen, give_up) = (peek().await, self.host.now() + PATIENCE);
        if seen < size {
            let mut raising = pin!(self.bypass_threads.run(move |it| it.raise_size(ino, size)));
            let mut has_ended = false;
            while seen < size && !has_ended && self.host.now() < give_up {
                // Once it has set the size, it waits for the last page.
                has_ended = self.host.timeout(KNOCK_PATIENCE, &mut raising).await.is_ok();
                seen = peek().await;
            }
        }
        self.with_inode(ino, |inode| inode.end_rise(check, seen));
        self.progress.notify();
        seen >= size
    }
}
