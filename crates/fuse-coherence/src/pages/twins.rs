//! A *twin* of each cached page that a mapping may store into: the bytes that were last read into
//! the page or written from it.
//!
//! The kernel writes a page back whole, with whatever old bytes it holds. Only those that differ
//! from the twin were stored. It does not say which files are mapped, so every file that is open
//! for reading and writing has twins of all its pages. Nor does it say when it evicts a page, so a
//! twin goes only once we have purged its page.
//!
//! The kernel also clears a page in place from its own size on, which the file may have outgrown.
//! Those zeros were not stored. So a twin with bytes beyond the least size that the kernel may have
//! is *cropped* there, and further zeros do not count. A real store of zeros would not count either.
//! So no write returns, on any node, while its bytes lie in the cropped part of a page here: the
//! kernel gets the larger size, and the page is purged. A store before that has raced the write.

use std::{collections::BTreeMap, ops::Range, os::fd::AsFd, rc::Rc};

use baton_fuse_sys::caller;
use baton_host::Map;
use baton_wire::{Errno, Ino, timing::PATIENCE};
use bytes::Bytes;

use super::{KNOCK_PATIENCE, size_refused};
use crate::{Caches, Inode, Tick, WAKE_MARGIN, handover::frozen, inode::Late};

/// Beyond this many bytes, the pages that were read longest ago are purged.
const BUDGET: usize = 256 << 20;
/// They are purged until this share of the twins is left.
const KEPT_QUARTERS: usize = 3;
/// What a twin costs besides its bytes.
const OVERHEAD: usize = 96;

#[derive(Clone, Default)]
pub struct Twins {
    /// By the offsets of the pages.
    files: Map<Ino, BTreeMap<u64, Twin>>,
    weight: usize,
    is_shedding: bool,
    /// The kernel's sizes that calls are about to raise. See [`Crop`].
    crops: Vec<(Ino, u64)>,
    /// Where cached pages may be cropped, and how many crops there had been before each.
    cropped: Map<Ino, BTreeMap<u64, u64>>,
    crop_count: u64,
}

#[derive(Clone)]
struct Twin {
    /// The rest of the page is zeros.
    bytes: Bytes,
    /// The kernel's size may end here, or have done so. So it may clear what follows.
    cropped_at: Option<usize>,
    filled: Tick,
}

impl From<&Twins> for frozen::Twins {
    fn from(live: &Twins) -> Self {
        let freeze = |(offset, twin): (&u64, &Twin)| {
            (*offset, frozen::Twin { bytes: twin.bytes.clone(), cropped_at: twin.cropped_at })
        };
        let files =
            live.files.iter().map(|(ino, twins)| (*ino, twins.iter().map(freeze).collect()));
        Self { files: files.collect(), weight: live.weight }
    }
}

impl From<frozen::Twins> for Twins {
    fn from(frozen: frozen::Twins) -> Self {
        let thaw = |(offset, frozen::Twin { bytes, cropped_at })| {
            (offset, Twin { bytes, cropped_at, filled: Tick::default() })
        };
        let files = frozen
            .files
            .into_iter()
            .map(|(ino, twins)| (ino, twins.into_iter().map(thaw).collect()));
        Self { files: files.collect(), weight: frozen.weight, ..Self::default() }
    }
}

impl Twin {
    fn new(page: &[u8], filled: Tick) -> Self {
        let len = page.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        Self { bytes: Bytes::copy_from_slice(&page[..len]), cropped_at: None, filled }
    }

    fn page(&self) -> Vec<u8> {
        let mut page = self.bytes.to_vec();
        page.resize(page_len(), 0);
        page
    }

    /// The kernel may clear this page, which is at `offset`, from `size` on.
    fn crop(&mut self, offset: u64, size: u64) {
        let at = size.saturating_sub(offset);
        if at < self.bytes.len() as u64 {
            let at = at as usize;
            self.cropped_at = Some(self.cropped_at.map_or(at, |known| known.min(at)));
        }
    }

    fn weight(&self) -> usize {
        self.bytes.len() + OVERHEAD
    }
}

impl Twins {
    /// These pages are being filled with `bytes`, and then with zeros. The kernel's size is at least `size`.
    fn fill(&mut self, ino: Ino, pages: Range<u64>, bytes: &[u8], size: u64, now: Tick) {
        let mut contents = bytes.chunks(page_len());
        for offset in pages.step_by(page_len()) {
            let mut twin = Twin::new(contents.next().unwrap_or_default(), now);
            twin.crop(offset, size);
            self.put(ino, offset, twin);
        }
    }

    /// The pages now hold `bytes`. Gives what they held, unless one of them had no twin.
    fn exchange(
        &mut self,
        ino: Ino,
        (offset, bytes): (u64, &[u8]),
        is_write_back: bool,
        now: Tick,
    ) -> Option<Vec<u8>> {
        let (mut former, mut at) = (Some(Vec::with_capacity(bytes.len())), 0);
        while at < bytes.len() {
            let skip = ((offset + at as u64) % page_len() as u64) as usize;
            let (start, len) = (offset + at as u64 - skip as u64, page_len() - skip);
            let new = &bytes[at..bytes.len().min(at + len)];
            match self.files.get(&ino).and_then(|twins| twins.get(&start)) {
                Some(twin) => {
                    let (mut page, place) = (twin.page(), skip..skip + new.len());
                    for at in twin.cropped_at.unwrap_or(place.end).max(skip)..place.end {
                        page[at] = if new[at - skip] == 0 { 0 } else { page[at] };
                    }
                    former.iter_mut().for_each(|it| it.extend(&page[place.clone()]));
                    page[place.clone()].copy_from_slice(new);
                    // A write through the page cache may have brought a whole page back.
                    let filled = if new.len() == page_len() { now } else { twin.filled };
                    // A write-back ends at the kernel's size, and a write takes that to its own end.
                    let size = match is_write_back {
                        true => Some(place.end),
                        false => {
                            twin.cropped_at.map(|at| if at < skip { at } else { at.max(place.end) })
                        }
                    };
                    let mut twin = Twin::new(&page, filled);
                    size.inspect(|size| twin.crop(0, *size as u64));
                    self.put(ino, start, twin);
                }
                None => {
                    former = None;
                    if new.len() == page_len() {
                        self.put(ino, start, Twin::new(new, now));
                    }
                }
            }
            at += new.len();
        }
        former
    }

    fn put(&mut self, ino: Ino, offset: u64, mut twin: Twin) {
        for (_, size) in self.crops.iter().filter(|(file, _)| *file == ino) {
            twin.crop(offset, *size);
        }
        if let Some(at) = twin.cropped_at {
            self.cropped.entry(ino).or_default().insert(offset + at as u64, self.crop_count);
            self.crop_count += 1;
        }
        self.weight += twin.weight();
        let replaced = self.files.entry(ino).or_default().insert(offset, twin);
        self.weight -= replaced.map_or(0, |twin| twin.weight());
    }

    /// The kernel may clear the page in which this size ends.
    pub fn crop(&mut self, ino: Ino, size: u64) {
        let offset = size - size % page_len() as u64;
        if let Some(mut twin) = self.files.get(&ino).and_then(|it| it.get(&offset)).cloned() {
            twin.crop(offset, size);
            self.put(ino, offset, twin);
        }
    }

    /// The lowest offset at which a page may be cropped, if that is below `end`.
    pub fn cropped_below(&self, ino: Ino, end: u64) -> Option<u64> {
        self.cropped.get(&ino)?.keys().next().copied().filter(|at| *at < end)
    }

    pub fn take_over(&mut self) {
        for (ino, twins) in &self.files {
            let crops = twins.iter().filter_map(|(at, it)| Some((at + it.cropped_at? as u64, 0)));
            self.cropped.insert(*ino, crops.collect());
        }
        self.crop_count = 1;
    }

    /// A purge of these pages has ended that began at this time.
    fn purged(&mut self, ino: Ino, pages: Range<u64>, began: Tick) {
        let Some(twins) = self.files.get_mut(&ino) else { return };
        let gone = twins.extract_if(pages, |_, twin| twin.filled < began);
        self.weight -= gone.map(|(_, twin)| twin.weight()).sum::<usize>();
    }

    pub fn remove(&mut self, ino: Ino) {
        self.cropped.remove(&ino);
        let twins = self.files.remove(&ino).unwrap_or_default();
        self.weight -= twins.values().map(Twin::weight).sum::<usize>();
    }

    /// The runs of pages that were used longest ago.
    fn oldest(&self) -> Vec<(Ino, Range<u64>)> {
        let all = || self.files.iter().flat_map(|(ino, it)| it.iter().map(move |it| (*ino, it)));
        let mut times: Vec<_> = all().map(|(_, (_, twin))| twin.filled).collect();
        let place = times.len() - times.len() * KEPT_QUARTERS / 4 - 1;
        let (_, &mut limit, _) = times.select_nth_unstable(place);
        let mut runs = Vec::<(Ino, Range<u64>)>::new();
        for (ino, (&offset, _)) in all().filter(|(_, (_, twin))| twin.filled <= limit) {
            let end = offset + page_len() as u64;
            match runs.last_mut() {
                Some((last, run)) if *last == ino && run.end == offset => run.end = end,
                _ => runs.push((ino, offset..end)),
            }
        }
        runs
    }
}

/// A truncation is raising the kernel's size from here, and only *then* clears the rest of that page.
/// Keep this until the caller has woken: the page can be read again, or written back, at any time before.
pub struct Crop(Rc<Caches>, (Ino, u64));

impl Drop for Crop {
    fn drop(&mut self) {
        let crops = &mut self.0.twins.borrow_mut().crops;
        if let Some(place) = crops.iter().position(|crop| *crop == self.1) {
            crops.swap_remove(place);
        }
        self.0.progress.notify();
    }
}

impl Caches {
    /// Whether programs could dirty more than this many bytes of pages without our hearing of it.
    pub fn may_dirty_over(&self, bytes: usize) -> bool {
        self.all_storable_bytes() > bytes
    }

    pub fn all_storable_bytes(&self) -> usize {
        self.twins.borrow().files.values().map(BTreeMap::len).sum::<usize>() * page_len()
    }

    /// The size of the file's pages that may hold unsaved stores. We cannot tell which of them do.
    pub fn storable_bytes(&self, ino: Ino) -> u64 {
        (self.twins.borrow().files.get(&ino).map_or(0, BTreeMap::len) * page_len()) as u64
    }

    /// The files that have any.
    pub fn storable_files(&self) -> Vec<Ino> {
        let files = &self.twins.borrow().files;
        files.iter().filter(|(_, twins)| !twins.is_empty()).map(|(ino, _)| *ino).collect()
    }

    /// Their offsets.
    pub fn storable_pages(&self, ino: Ino) -> Vec<u64> {
        self.twins.borrow().files.get(&ino).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    /// Whether any page with these bytes is one of those.
    pub fn may_have_stores(&self, ino: Ino, bytes: Range<u64>) -> bool {
        let pages = bytes.start - bytes.start % page_len() as u64..bytes.end;
        self.twins.borrow().files.get(&ino).is_some_and(|twins| twins.range(pages).next().is_some())
    }

    pub fn needs_twins(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.storers > 0) == Some(true)
    }

    /// The kernel's size, if a call that has frozen it is to raise it to `end`, and twins are at stake.
    pub async fn size_below(&self, ino: Ino, end: u64) -> Option<u64> {
        if end == 0 || !self.needs_twins(ino) {
            return None;
        }
        Some(self.door.peek(ino).await?.size).filter(|size| *size < end)
    }

    /// Call it before that call is answered.
    pub fn crop_twin(self: &Rc<Self>, ino: Ino, size: u64) -> Crop {
        let mut twins = self.twins.borrow_mut();
        twins.crop(ino, size);
        twins.crops.push((ino, size));
        Crop(self.clone(), (ino, size))
    }

    /// The kernel has shown that its size is no longer below `end`, so bytes before that may be this
    /// node's own. A crop that went on would take a store of zeros over them for the kernel's.
    pub fn end_crops(&self, ino: Ino, end: u64) {
        self.twins.borrow_mut().crops.retain(|&(file, size)| file != ino || end <= size);
    }

    /// The kernel is being given this size, from which it clears the page.
    pub fn knocking_with(&self, ino: Ino, size: u64) {
        self.twins.borrow_mut().crop(ino, size);
    }

    /// Purges the pages that are cropped below `end`. The kernel's size must be known to reach that far.
    pub(crate) async fn purge_cropped(self: &Rc<Self>, ino: Ino, end: u64) {
        let crops = || self.twins.borrow().crops.iter().any(|it| it.0 == ino && it.1 < end);
        self.progress.until(|| !crops()).await;
        let Some(from) = self.twins.borrow().cropped_below(ino, end) else { return };
        let count = self.twins.borrow().crop_count;
        self.purge_written(ino, from, 0).await;
        if let Some(cropped) = self.twins.borrow_mut().cropped.get_mut(&ino) {
            cropped.retain(|at, before| *at < from || *before >= count);
        }
    }

    /// Finds out how far the kernel's size reaches into a read that ends at `end`, so that no more is
    /// cropped than must be. A writer that has been answered gets to raise the size first, unless it
    /// is waiting to drop these pages. Gives that writer.
    pub async fn measure_for_twins(&self, ino: Ino, end: u64) -> Result<Option<Late>, Errno> {
        let began = self.host.now();
        while self.host.now() - began < PATIENCE {
            let unsure = |it: &mut Inode| (it.least_size() < end).then(|| it.size_check());
            let Some(check) = self.with_inode(ino, unsure).flatten() else { return Ok(None) };
            // This comes before the peek, or it could show what the writer has gone on to.
            let held_up = self.writer_below(ino, end).filter(|late| {
                caller::is_held_up(late.thread()).unwrap_or(self.host.now() - began > WAKE_MARGIN)
            });
            // No reply with an earlier size can land after this.
            self.device.drop_attr(ino.into());
            let Some(seen) = self.door.peek(ino).await else { break };
            if self.with_inode(ino, |inode| inode.raise_floor(check, seen.size)) == Some(false) {
                continue;
            }
            if self.writer_below(ino, end).is_none_or(|late| Some(late) == held_up) {
                return Ok(held_up);
            }
            self.host.sleep(KNOCK_PATIENCE).await;
        }
        Err(size_refused(ino))
    }

    /// A write that has been answered, and whose bytes a read that ends at `end` would crop.
    pub fn writer_below(&self, ino: Ino, end: u64) -> Option<Late> {
        self.with_inode(ino, |inode| inode.writer_below(end))?.filter(|_| self.needs_twins(ino))
    }

    /// Call it before a read of these pages is answered.
    pub fn filling_pages(self: &Rc<Self>, ino: Ino, pages: Range<u64>, parts: &[Bytes]) {
        if self.needs_twins(ino) {
            let size = self.with_inode(ino, |inode| inode.least_size()).unwrap_or(0);
            self.twins.borrow_mut().fill(ino, pages, &parts.concat(), size, self.tick());
            self.shed_twins_if_due();
        }
    }

    /// The kernel is writing these bytes from its pages. Gives what the pages held before.
    pub fn writing_pages(
        self: &Rc<Self>,
        ino: Ino,
        (offset, bytes): (u64, &[u8]),
        is_write_back: bool,
    ) -> Option<Vec<u8>> {
        if !self.needs_twins(ino) {
            return None;
        }
        self.end_crops(ino, offset + bytes.len() as u64);
        let now = self.tick();
        let former = self.twins.borrow_mut().exchange(ino, (offset, bytes), is_write_back, now);
        self.shed_twins_if_due();
        former
    }

    /// Before Linux 6.16 a purge can end before the write-backs of its pages have reached us.
    pub async fn outwait_write_backs(&self, ino: Ino) {
        if let Some(write_backs) = self.write_backs.get()
            && let Some(seen) = self.door.peek(ino).await
        {
            let are_out = || write_backs.are_out(seen.file.as_fd()).unwrap_or(true);
            // The notification takes the inode's spinlock.
            while are_out() || self.device.drop_attr(ino.into()) && are_out() {
                self.host.sleep(KNOCK_PATIENCE).await;
            }
        } else {
            self.door.pass_queue().await;
        }
    }

    /// Call it when a purge has ended.
    pub(crate) async fn forget_twins(&self, ino: Ino, pages: Range<u64>, began: Tick) {
        if self.twins.borrow().files.contains_key(&ino) {
            self.outwait_write_backs(ino).await;
            self.twins.borrow_mut().purged(ino, pages, began);
        }
    }

    fn shed_twins_if_due(self: &Rc<Self>) {
        let mut twins = self.twins.borrow_mut();
        if twins.weight > BUDGET && !std::mem::replace(&mut twins.is_shedding, true) {
            self.host.spawn(self.clone().shed_twins(twins.oldest()));
        }
    }

    async fn shed_twins(self: Rc<Self>, runs: Vec<(Ino, Range<u64>)>) {
        let (began, doomed) = (self.tick(), runs.clone());
        let purge = self.page_threads.run(move |device| {
            doomed.iter().for_each(|(ino, it)| device.drop_pages(*ino, it.start, it.end - it.start))
        });
        purge.await;
        for file in runs.chunk_by(|one, next| one.0 == next.0) {
            self.outwait_write_backs(file[0].0).await;
        }
        let mut twins = self.twins.borrow_mut();
        runs.into_iter().for_each(|(ino, pages)| twins.purged(ino, pages, began));
        twins.is_shedding = false;
    }
}

fn page_len() -> usize {
    rustix::param::page_size()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Ino = Ino(7);

    fn pages(count: u64) -> Range<u64> {
        0..count * page_len() as u64
    }

    #[test]
    fn a_write_back_gives_what_the_pages_last_held() {
        let (mut twins, now) = (Twins::default(), Tick::default());
        twins.fill(FILE, pages(1), b"read", u64::MAX, now);
        assert_eq!(twins.exchange(FILE, (0, b"stored"), true, now).unwrap(), b"read\0\0");
        assert_eq!(twins.exchange(FILE, (0, b"again!!"), true, now).unwrap(), b"stored\0");
        assert_eq!(twins.exchange(FILE, (pages(1).end, b"no twin"), true, now), None);
    }

    #[test]
    fn zeros_beyond_the_kernels_former_size_were_not_stored() {
        let (mut twins, now) = (Twins::default(), Tick::default());
        twins.fill(FILE, pages(1), b"old and more", u64::MAX, now);
        twins.exchange(FILE, (0, b"new"), true, now);
        assert_eq!(twins.exchange(FILE, (0, b"new\0!\0"), true, now).unwrap(), b"new\0a\0");
    }

    #[test]
    fn zeros_beyond_the_kernels_size_when_the_page_was_read_were_not_stored() {
        let (mut twins, now) = (Twins::default(), Tick::default());
        twins.fill(FILE, pages(1), b"old and more", 3, now);
        assert_eq!([3, 4].map(|end| twins.cropped_below(FILE, end)), [None, Some(3)]);
        assert_eq!(twins.exchange(FILE, (0, b"\0ld\0\0"), true, now).unwrap(), b"old\0\0");
    }

    #[test]
    fn a_page_that_was_read_again_during_a_purge_keeps_its_twin() {
        let (mut twins, before) = (Twins::default(), Tick::default());
        twins.fill(FILE, pages(2), b"old", u64::MAX, before);
        twins.fill(FILE, pages(1), b"new", u64::MAX, before.next().next());
        assert_eq!(twins.oldest(), [(FILE, pages(1).end..pages(2).end)]);
        twins.purged(FILE, pages(2), before.next());
        assert_eq!(twins.weight, b"new".len() + OVERHEAD);
    }
}
