//! Refreshing a file while a call on this node has *frozen* it.
//!
//! Until a truncation or a lengthening `fallocate` is answered, the kernel takes no size from a reply.
//! Reads that end early stay held, and so no purge gets past their pages. Yet such a call may itself be
//! waiting for other nodes' refreshes, and one of those nodes may be frozen and waiting for ours.
//!
//! So while it waits, the call *stands in* for the refreshes here. It drops every page but those of
//! held reads, which have no bytes yet, and raises the kernel's size if that is too low. One that is too
//! high does no harm: whoever goes beyond the true end sends a read, and is held.

use std::{cell::Cell, ops::Range, pin::pin, rc::Rc, time::Duration};

use baton_fuse_sys::pool::Watched;
use baton_host::{Either, race};
use baton_wire::{
    Errno, Ino,
    fs::Attr,
    timing::{PATIENCE, WINDOW},
};

use crate::{Caches, Inode, Tick};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How long a size that cannot land goes without another look.
const THAW_PATIENCE: Duration = Duration::from_millis(10);
/// How long dirty pages may keep a call from standing in. It outlasts the wait for a silent watcher.
const DIRTY_PATIENCE: Duration = WINDOW.saturating_mul(2);
/// The same for the last page, which is no reason to fail.
const LAST_PAGE_PATIENCE: Duration = Duration::from_millis(20);

/// Thousands of files may be waiting for one lease.
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// What an inode records for all this.
#[derive(Clone, Debug, Default)]
pub struct Refreshes {
    /// When the latest refresh began, and when the latest did that has been done.
    wanted: Tick,
    done: Tick,
    /// The newest version of the content that one has brought.
    version: u64,
    is_frozen: bool,
    /// How many writes have yet to be answered.
    writes: u32,
    /// The newest attributes that the kernel has been given during this freeze.
    shown: Option<Box<Attr>>,
    /// The pages of each held read, and whether a purge has gone round them.
    held: Vec<(Range<u64>, Rc<Cell<bool>>)>,
}

/// Keep it until the call that has frozen the file is answered.
pub struct Freeze<'a>(&'a Rc<Caches>, Ino);

impl Drop for Freeze<'_> {
    fn drop(&mut self) {
        self.0.with_refreshes(self.1, |it| (it.is_frozen, it.shown) = (false, None));
        self.0.progress.notify();
    }
}

/// Keep it until the write is answered.
pub struct Writing<'a>(&'a Caches, Ino);

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.with_refreshes(self.1, |it| it.writes = it.writes.saturating_sub(1));
    }
}

/// A read that is waiting with its pages locked: it has ended early, or it needs a claim.
pub struct HeldRead<'a>(&'a Caches, Ino, Rc<Cell<bool>>);

impl HeldRead<'_> {
    /// If so, its bytes may be older than a refresh, and must be read again.
    pub fn was_spared(&self) -> bool {
        self.2.get()
    }
}

impl Drop for HeldRead<'_> {
    fn drop(&mut self) {
        self.0.with_refreshes(self.1, |it| it.held.retain(|(_, mark)| !Rc::ptr_eq(mark, &self.2)));
    }
}

impl Freeze<'_> {
    /// The attributes with which to answer a truncation. Its reply must not undo a refresh.
    pub fn newest(&self, own: Attr) -> Attr {
        let shown = self.0.with_refreshes(self.1, |it| it.shown.as_deref().copied()).flatten();
        shown.filter(|shown| shown.version > own.version).unwrap_or(own)
    }

    pub fn has_stood_in(&self) -> bool {
        self.0.with_refreshes(self.1, |it| it.shown.is_some()) == Some(true)
    }

    /// Waits for other nodes to be refreshed, and meanwhile stands in for the refreshes here.
    pub async fn settle(
        &self,
        others: impl Future<Output = Result<(), Errno>>,
        stat: impl AsyncFn() -> Result<Attr, Errno>,
    ) -> Result<(), Errno> {
        let (Self(caches, ino), mut others) = (self, pin!(others));
        loop {
            let cleared = async {
                caches.refreshes_changed.until(|| caches.is_refresh_due(*ino)).await;
                let began = caches.tick();
                self.clear(stat().await?).await.map(|cleared| (began, cleared))
            };
            let (began, (attr, size)) = match race(&mut others, cleared).await {
                Either::Left(settled) => return settled,
                Either::Right(cleared) => cleared?,
            };
            // This is never abandoned, or it could land after the reply.
            if let Some(size) = size {
                self.raise(size).await?;
                caches.show(&attr);
                // A page may have become dirty again, and only our reply lets that be written back. The
                // refresh is then not done, and purges the page itself.
                if caches.twins.borrow().cropped_below(*ino, size).is_some() {
                    match race(&mut others, self.purge_all()).await {
                        Either::Left(settled) => return settled,
                        Either::Right(purged) => purged?,
                    }
                }
            }
            caches.refreshed(&attr, began);
        }
    }

    /// Leaves no page that is older than these attributes. Gives them or newer ones, and the size to
    /// which the kernel's must be raised at once, if it is too low.
    async fn clear(&self, attr: Attr) -> Result<(Attr, Option<u64>), Errno> {
        let &Self(caches, ino) = self;
        let look = || caches.with_inode(ino, |it| (*it.told(), it.size_check().resizes));
        let now = caches.tick();
        caches.with_inode(ino, |inode| inode.tell(&attr, now));
        // Whoever opens the file from now on waits for its size.
        if caches.with_inode(ino, |inode| inode.readers > 0) != Some(true) {
            return Ok((attr, None));
        }
        let frozen = caches.door.peek(ino).await.ok_or(Errno::IO)?.size;
        loop {
            // While this size stays told, no page is padded below it.
            let (attr, resizes) = look().ok_or(Errno::IO)?;
            if !caches.owns_pages(ino) {
                self.purge_all().await?;
            }
            if attr.size <= frozen {
                return Ok((attr, None));
            }
            caches.may_grow(ino, attr.size).await;
            caches.outwait_readers(ino, attr.size).await;
            if look().is_some_and(|(_, now)| now == resizes) {
                return Ok((attr, Some(attr.size)));
            }
        }
    }

    /// On waking, a truncation's caller clears the rest of the new last page in place, under the eyes of
    /// any reader that is copying from it. Once dropped, the page keeps its bytes for such a reader, and a
    /// new read of it is held. A dirty one goes only after the reply, but the purge has its lock until then.
    pub async fn purge_last_page(&self, size: u64) {
        let is_cleared =
            self.0.with_inode(self.1, |inode| inode.may_reach_past(size)) == Some(true);
        if is_cleared && !size.is_multiple_of(rustix::param::page_size() as u64) {
            self.0.purge_around_reads(self.1, size..size + 1, LAST_PAGE_PATIENCE).await;
        }
        // The reply may just as well raise the size, over bytes that another node has written.
        self.0.outwait_readers(self.1, size).await;
    }

    /// Raises the kernel's size ahead of a truncation's reply, for which the kernel would drop every page.
    /// Only the last page has to go, in case something has been stored beyond the end.
    pub async fn lengthen(&self, from: u64) {
        let &Self(caches, ino) = self;
        if caches.owns_pages(ino)
            && (from.is_multiple_of(rustix::param::page_size() as u64)
                || caches.purge_around_reads(ino, from..from + 1, LAST_PAGE_PATIENCE).await)
        {
            caches.raise_size(ino).await;
        }
    }

    async fn purge_all(&self) -> Result<(), Errno> {
        if !self.0.purge_around_reads(self.1, 0..u64::MAX, DIRTY_PATIENCE).await {
            tracing::warn!(ino = %self.1, "EIO: two nodes with unsaved stores are truncating at once");
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Raises the kernel's size to one that has been told. No padded page may be left below that.
    pub async fn raise(&self, size: u64) -> Result<(), Errno> {
        let &Self(caches, ino) = self;
        caches.with_inode(ino, |inode| inode.is_rising = true);
        let has_risen = caches.store_size(ino, size).await >= size;
        caches.with_inode(ino, |inode| inode.risen(size));
        if !has_risen {
            tracing::error!(%ino, "EIO: cannot raise the kernel's size for a file");
        }
        has_risen.then_some(()).ok_or(Errno::IO)
    }
}

impl Refreshes {
    fn spare(&mut self) -> Vec<Range<u64>> {
        self.held.iter().for_each(|(_, mark)| mark.set(true));
        self.held.iter().map(|(pages, _)| pages.clone()).collect()
    }
}

impl Caches {
    pub fn freeze(self: &Rc<Self>, ino: Ino) -> Freeze<'_> {
        self.with_refreshes(ino, |it| it.is_frozen = true);
        Freeze(self, ino)
    }

    pub fn begin_write(&self, ino: Ino) -> Writing<'_> {
        self.with_refreshes(ino, |it| it.writes += 1);
        Writing(self, ino)
    }

    /// Whether readers may lack a change because its call is unanswered, or its caller has yet to wake.
    pub fn is_changing(&self, ino: Ino) -> bool {
        let is_changing = |it: &mut Inode| {
            let is_unanswered = it.refreshes.is_frozen || it.refreshes.writes > 0;
            it.readers > 0 && (is_unanswered || it.late().is_some() && it.is_short())
        };
        self.with_inode(ino, is_changing) == Some(true)
    }

    pub fn is_frozen(&self, ino: Ino) -> bool {
        self.with_refreshes(ino, |it| it.is_frozen) == Some(true)
    }

    /// Drops the pages that have these bytes, but for those of held reads. It starts again when
    /// it may have met another of those. False if a dirty page seems to be in the way.
    pub(crate) async fn purge_around_reads(
        self: &Rc<Self>,
        ino: Ino,
        bytes: Range<u64>,
        patience: Duration,
    ) -> bool {
        let is = |test: &dyn Fn(&Inode) -> bool| self.with_inode(ino, |i| test(i)) == Some(true);
        let mut busy_at = self.host.now();
        while is(&Inode::has_pages) {
            let spared = self.with_refreshes(ino, Refreshes::spare).unwrap_or_default();
            let page = rustix::param::page_size() as u64;
            let below = 0..bytes.start - bytes.start % page;
            let outside = std::iter::once(below).chain(spared.clone());
            let clip = |(from, len): (u64, u64)| {
                let to = if len == 0 { bytes.end } else { bytes.end.min(from + len) };
                (from < to).then(|| (from, if to == u64::MAX { 0 } else { to - from }))
            };
            let stretches = gaps(outside.collect()).into_iter().filter_map(clip).collect();
            let (purger, purge) = self.purge_stretches(ino, stretches);
            let mut purge = pin!(purge);
            while is(&|inode| inode.refreshes.held.iter().all(|(it, _)| spared.contains(it))) {
                if self.host.timeout(LOOK_EVERY, &mut purge).await.is_ok() {
                    return true;
                }
                // The kernel writes no page back during a truncation. Reads are no sign of progress: they
                // may be waiting for a yield, and that for the truncation.
                if is(&|inode| inode.storers == 0 || inode.write_backs > 0) {
                    busy_at = self.host.now();
                } else if let Some(overdue) = (self.host.now() - busy_at).checked_sub(patience)
                    && (!purger.needs_processor() || overdue > PATIENCE)
                {
                    return false;
                }
            }
        }
        true
    }

    /// Does a refresh's work without waiting for any read, or for any page that this mount owns. A size
    /// that is too high is left so.
    pub async fn refresh_around_reads(
        self: &Rc<Self>,
        attr: &Attr,
        since: Tick,
        is_overdue: bool,
    ) -> bool {
        let ino = attr.ino;
        let look = || self.with_inode(ino, |it| (it.size_check().resizes, it.is_short()));
        if self.with_inode(ino, |it| it.supersedes(attr, since)) != Some(false)
            || self.is_open_out_of_touch(ino)
        {
            return false;
        }
        self.with_inode(ino, |inode| inode.tell(attr, since));
        let Some((resizes, is_short)) = look() else { return false };
        self.clone().purge_unowned(ino).await;
        self.outwait_readers(ino, attr.size).await;
        if self.with_inode(ino, |inode| inode.is_late_short()) == Some(true) {
            self.await_set_back(ino).await;
        }
        // While this size stays told, no page is padded below it.
        look().is_some_and(|(now, _)| now == resizes)
            && (!is_short
                || self.raise_size(ino).await
                || is_overdue && self.owns_pages(ino) && self.raise_size_past_cuts(ino).await)
    }

    /// Whether a refresh may be waiting for something that is waiting for another node.
    pub fn may_hold_refresh_up(&self, ino: Ino) -> bool {
        self.owns_pages(ino)
            || self.with_refreshes(ino, |it| it.is_frozen || !it.held.is_empty()) == Some(true)
    }

    /// Whether a held read has the page of any of these bytes.
    pub(crate) fn has_held_read(&self, ino: Ino, bytes: Range<u64>) -> bool {
        let meets = |pages: &Range<u64>| pages.start.max(bytes.start) < pages.end.min(bytes.end);
        self.with_refreshes(ino, |it| it.held.iter().any(|(pages, _)| meets(pages))) == Some(true)
    }

    /// Where the highest of the held reads begins.
    pub(crate) fn last_held_read(&self, ino: Ino) -> Option<u64> {
        self.with_refreshes(ino, |it| it.held.iter().map(|(pages, _)| pages.start).max())?
    }

    /// Waits until none of the pages that are held now is held any more.
    pub(crate) async fn outwait_held_reads(&self, ino: Ino) {
        let mut pause = LOOK_EVERY;
        for (pages, _) in self.with_refreshes(ino, |it| it.held.clone()).unwrap_or_default() {
            while self.has_held_read(ino, pages.clone()) {
                self.host.sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
        }
    }

    pub fn hold_read(&self, ino: Ino, pages: Range<u64>) -> HeldRead<'_> {
        let mark = Rc::<Cell<bool>>::default();
        self.with_refreshes(ino, |it| it.held.push((pages, mark.clone())));
        HeldRead(self, ino, mark)
    }

    /// Whether a refresh has begun that has not been done.
    pub fn is_refresh_due(&self, ino: Ino) -> bool {
        self.with_refreshes(ino, |it| it.wanted > it.done) == Some(true)
    }

    /// A refresh begins. The future ends if a call stands in for it.
    pub fn want_refresh(&self, ino: Ino) -> (Tick, impl Future<Output = ()>) {
        let began = self.tick();
        self.with_refreshes(ino, |it| it.wanted = began);
        self.announce(ino);
        let is_done = move || self.with_refreshes(ino, |it| it.done >= began) == Some(true);
        (began, self.refreshes_changed.until(is_done))
    }

    /// The kernel can serve nothing older than these attributes, which were fetched after `began`.
    pub fn refreshed(&self, attr: &Attr, began: Tick) {
        self.with_refreshes(attr.ino, |it| {
            it.done = it.done.max(began);
            it.version = it.version.max(attr.content_version);
        });
        self.show(attr);
        self.announce(attr.ino);
    }

    pub fn refreshed_version(&self, ino: Ino) -> u64 {
        self.with_refreshes(ino, |it| it.version).unwrap_or(0)
    }

    /// Keeps the reply to a call that has frozen the file from taking these attributes back.
    pub fn show(&self, attr: &Attr) {
        self.with_refreshes(attr.ino, |it| {
            if it.is_frozen && it.shown.as_ref().is_none_or(|shown| shown.version < attr.version) {
                it.shown = Some(Box::new(*attr));
            }
        });
    }

    /// As [`Self::may_grow`]. No knock has set a size below the frozen one, so up to that there is
    /// nothing to wait for. Nor could the wait end: that knock's read is held until the thaw.
    pub async fn may_grow_frozen(self: &Rc<Self>, ino: Ino, end: u64) {
        if self.with_inode(ino, |inode| inode.may_grow_to(end)) == Some(false)
            && self.door.peek(ino).await.is_none_or(|seen| seen.size < end)
        {
            self.may_grow(ino, end).await;
        }
    }

    /// Pauses between the looks at a size that cannot land yet.
    pub(crate) async fn await_thaw(&self, ino: Ino, size: u64) {
        let must_wait =
            |it: &mut Inode| (it.refreshes.is_frozen || it.is_allocating) && !it.reaches(size);
        let may_go_on = || self.with_inode(ino, must_wait) != Some(true);
        if !may_go_on() {
            let _ = self.host.timeout(THAW_PATIENCE, self.progress.until(may_go_on)).await;
        }
    }

    fn announce(&self, ino: Ino) {
        if self.is_frozen(ino) {
            self.refreshes_changed.notify();
        }
    }

    pub(crate) fn purge_stretches(
        &self,
        ino: Ino,
        stretches: Vec<(u64, u64)>,
    ) -> (Watched, impl Future<Output = Option<()>> + 'static) {
        self.bypass_threads.run_watched(move |device| {
            stretches.into_iter().for_each(|(offset, len)| device.drop_pages(ino, offset, len))
        })
    }

    fn with_refreshes<T>(&self, ino: Ino, action: impl FnOnce(&mut Refreshes) -> T) -> Option<T> {
        self.with_inode(ino, |inode| action(&mut inode.refreshes))
    }
}

/// The offset and length of each stretch of pages outside these. The last has no end, and length 0.
fn gaps(mut ranges: Vec<Range<u64>>) -> Vec<(u64, u64)> {
    ranges.sort_by_key(|range| range.start);
    let (mut gaps, mut from) = (Vec::new(), 0);
    for range in ranges {
        gaps.extend((from < range.start).then(|| (from, range.start - from)));
        from = from.max(range.end.next_multiple_of(rustix::param::page_size() as u64));
    }
    gaps.push((from, 0));
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_covers_every_page_that_no_read_holds() {
        let page = rustix::param::page_size() as u64;
        assert_eq!(gaps(Vec::new()), [(0, 0)]);
        let held = vec![5 * page..6 * page - 1, 0..page, page..2 * page];
        assert_eq!(gaps(held), [(2 * page, 3 * page), (6 * page, 0)]);
    }
}
