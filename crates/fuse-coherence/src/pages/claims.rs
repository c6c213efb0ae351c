//! The pages that programs may store into, which this mount *owns* (I10).
//!
//! No other node can change such a page's bytes before it has been yielded, and it is filled only once the
//! kernel's size covers them. So it is never old, and nothing but a yield has cause to purge it.
//!
//! `baton-models` checks who may wait for whom in all this. Try a new wait there first.

use std::{ops::Range, os::fd::AsFd, rc::Rc, time::Duration};

use baton_client::Cut;
use baton_wire::{Errno, Ino, fs::Attr};

use crate::{Caches, Inode};

/// Keep it until the knock has returned.
pub(crate) struct KnockClaim(Rc<Caches>, Ino, Option<Cut>);

impl Drop for KnockClaim {
    fn drop(&mut self) {
        let is_needless = self.0.with_inode(self.1, |inode| {
            inode.claimed_knocks = inode.claimed_knocks.saturating_sub(1);
            inode.claimed_knocks == 0 && !inode.is_paged
        });
        // Most such files are never mapped, and other nodes could not buffer their writes.
        if is_needless == Some(true) {
            self.0.client.disown(self.1);
        }
    }
}

impl Caches {
    /// Whether every page of the file has been read under a claim.
    pub fn owns_pages(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.owns_pages()) == Some(true)
    }

    /// Whether a `munmap` that waits for nothing may be the last call on some stores.
    pub fn hides_stores(&self, ino: Ino) -> bool {
        !self.features.waits_for_write_backs()
            && self.with_inode(ino, |inode| inode.has_closed_storer) == Some(true)
    }

    /// Whether the file has no mapping that could store. We look only where claims can be exclusive.
    pub async fn is_surely_unmapped(&self, ino: Ino) -> bool {
        let Some(write_backs) = self.write_backs.get() else { return false };
        let Some(seen) = self.door.peek(ino).await else { return false };
        write_backs.has_shared_mapping(seen.file.as_fd()).is_ok_and(|has| !has)
    }

    /// Has the kernel save and drop the pages with these bytes, but for those of reads that are yet to
    /// be answered.
    pub async fn yield_pages(self: Rc<Self>, ino: Ino, bytes: Range<u64>) {
        if !self.needs_twins(ino) {
            return;
        }
        // If the change undid a truncation here, that would leave the pages beyond its cut.
        let bytes = if self.is_frozen(ino) { 0..u64::MAX } else { bytes };
        let page = rustix::param::page_size() as u64;
        let (pages, began) = (bytes.start - bytes.start % page..bytes.end, self.tick());
        self.purge_around_reads(ino, pages.clone(), Duration::MAX).await;
        self.forget_twins(ino, pages, began).await;
    }

    /// Saves and drops every owned page, as the session or the daemon ends.
    pub fn yield_all(self: Rc<Self>) -> impl Future<Output = ()> {
        let owned = self.purge_open_files(|_, inode| inode.owns_pages());
        async move {
            for ino in owned {
                self.purged(ino).await;
            }
        }
    }

    /// Saves and drops the file's pages that can be stored into, while no read of it is being answered. It touches no
    /// others, and none of a held read, so only a fault on one that the kernel has evicted can be in its way.
    pub async fn yield_filled(&self, ino: Ino) {
        let (page, began) = (rustix::param::page_size() as u64, self.tick());
        let mut pages = self.storable_pages(ino);
        pages.retain(|&at| !self.has_held_read(ino, at..at + page));
        let runs = pages.chunk_by(|at, next| at + page == *next);
        let runs = runs.map(|run| (run[0], run.len() as u64 * page)).collect();
        if self.purge_stretches(ino, runs).1.await.is_some() {
            self.forget_twins(ino, 0..u64::MAX, began).await;
        }
    }

    /// Drops the pages that were read with no claim, and so may be old. None of them is dirty, and the
    /// reads under way start again, so this waits for no other node.
    pub async fn purge_unowned(self: Rc<Self>, ino: Ino) {
        if !self.owns_pages(ino) {
            let had_storers = self.needs_twins(ino);
            self.purge_around_reads(ino, 0..u64::MAX, Duration::MAX).await;
            self.with_inode(ino, |inode| inode.has_unclaimed_pages &= !had_storers);
        }
    }

    /// Call it before a knock. One that changes the size clears the page from there on, once that page's read
    /// has been answered. Had another node lengthened the file by then, that would wipe stores out, and show
    /// zeros for its bytes. So the size is fetched under a claim, which lasts until the knock has returned.
    /// It is needed even if no page has been read yet, since the first fault may have locked one already.
    pub(crate) async fn claim_for_knock(
        self: &Rc<Self>,
        ino: Ino,
    ) -> Result<Option<KnockClaim>, Errno> {
        let may_cut =
            |it: &mut Inode| it.storers > 0 && (it.is_paged || it.has_unconfirmed_resize());
        if self.with_inode(ino, may_cut) != Some(true) {
            return Ok(None);
        }
        self.with_inode(ino, |inode| inode.claimed_knocks += 1);
        let mut claim = KnockClaim(self.clone(), ino, None);
        claim.2 = self.client.claim_for_cut(ino).await?;
        self.tell_if_owned(ino).await?;
        Ok(Some(claim))
    }

    /// A lookup's reply would be a knock with no claim, so the kernel is made to discard it. Once a page has
    /// been read, no reply but a knock's brings another size.
    pub(crate) fn withhold_size(&self, ino: Ino) {
        if self.with_inode(ino, |it| it.storers > 0 && it.has_unconfirmed_resize()) == Some(true) {
            self.device.drop_attr(ino.into());
        }
    }

    /// Call it before a handle that can store is counted, and await nothing in between. Until there is one,
    /// knocks take no claim, and the reads for which they wait need none.
    pub async fn outwait_unclaimed_knocks(&self, ino: Ino) {
        let is_out = || self.with_inode(ino, |it| it.storers == 0 && it.has_knocks()) == Some(true);
        self.progress.until(|| !is_out()).await;
    }

    /// Fetches the attributes, and records them as told if that needs no purge.
    pub async fn tell_if_owned(&self, ino: Ino) -> Result<Attr, Errno> {
        let since = self.now();
        let attr = self.client.stat(ino).await?;
        if self.with_inode(ino, |it| it.owns_pages() && !it.supersedes(&attr, since)) == Some(true)
        {
            self.with_inode(ino, |inode| inode.tell(&attr, since));
            self.show(&attr);
        }
        Ok(attr)
    }
}
