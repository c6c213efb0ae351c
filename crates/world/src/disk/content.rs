//! A file's bytes, and what a power cut may make of those that are not synced.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use crate::Rng;

pub const PAGE: usize = 4096;
pub const SECTOR: usize = 512;
/// How many of a page's unsynced states are remembered, any of which a sector may fall back to.
const STATES_MAX: usize = 3;
static ZEROS: [u8; PAGE] = [0; PAGE];

/// `None` is a page of zeros.
type Page = Option<Arc<[u8; PAGE]>>;

/// Bytes beyond the size are always zero.
#[derive(Clone, Default)]
pub struct Content {
    pages: BTreeMap<u64, Page>,
    size: u64,
    /// The earlier states of each unsynced page. The first is the synced one.
    earlier: BTreeMap<u64, Vec<Page>>,
    synced_size: u64,
    /// Bytes that have rotted on the device, while the kernel still has them as they were.
    hidden_rot: Vec<u64>,
    /// What the device has in place of pages that the kernel keeps, and takes to be clean.
    unwritten: BTreeMap<u64, Page>,
}

/// Splits a run of bytes into each page's number, its part, and where that lies in the run.
fn spans(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE as u64) as usize;
        let step = (PAGE - start).min(len - done);
        done += step;
        (step > 0).then(|| (at / PAGE as u64, start..start + step, done - step..done))
    })
}

fn bytes_of(page: Option<&Page>) -> &[u8; PAGE] {
    page.and_then(Option::as_deref).unwrap_or(&ZEROS)
}

impl Content {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn allocated(&self) -> u64 {
        (self.pages.len() * PAGE) as u64
    }

    /// The space that this write would newly take.
    pub fn growth(&self, offset: u64, len: usize) -> u64 {
        (spans(offset, len).filter(|span| !self.pages.contains_key(&span.0)).count() * PAGE) as u64
    }

    /// False if the range passes the end.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> bool {
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > self.size {
            return false;
        }
        for (number, within, part) in spans(offset, buffer.len()) {
            buffer[part].copy_from_slice(&bytes_of(self.pages.get(&number))[within]);
        }
        true
    }

    pub fn read_device(&self, buffer: &mut [u8], offset: u64) -> bool {
        let is_whole = self.read(buffer, offset);
        for (number, within, part) in spans(offset, buffer.len()) {
            if let Some(page) = self.unwritten.get(&number) {
                buffer[part].copy_from_slice(&bytes_of(Some(page))[within]);
            }
        }
        for at in self.hidden_rot.iter().filter_map(|at| at.checked_sub(offset)) {
            buffer.get_mut(at as usize).into_iter().for_each(|byte| *byte ^= 0xff);
        }
        is_whole
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) {
        self.hidden_rot.retain(|at| !(offset..offset + bytes.len() as u64).contains(at));
        for (number, within, part) in spans(offset, bytes.len()) {
            self.write_page(number, within, &bytes[part]);
        }
        if !bytes.is_empty() {
            self.size = self.size.max(offset + bytes.len() as u64);
        }
    }

    pub fn set_size(&mut self, size: u64) {
        self.punch(size, u64::MAX);
        self.size = size;
    }

    pub fn punch(&mut self, from: u64, to: u64) {
        let pages = self.pages.range(from / PAGE as u64..=to / PAGE as u64);
        for number in pages.map(|(number, _)| *number).collect::<Vec<_>>() {
            let clip = |at: u64| at.saturating_sub(number * PAGE as u64).min(PAGE as u64) as usize;
            let within = clip(from)..clip(to);
            self.write_page(number, within.clone(), &ZEROS[within.clone()]);
            if within.len() == PAGE {
                self.pages.remove(&number);
            }
        }
    }

    pub fn sync(&mut self) {
        self.earlier.clear();
        self.synced_size = self.size;
    }

    /// Each unsynced sector, and the size, reaches the device with the chance `keep`.
    pub fn lose_power(&mut self, keep: f64, rng: &mut Rng) {
        self.evict();
        self.tear(keep, rng);
        std::mem::take(&mut self.hidden_rot).into_iter().for_each(|at| _ = self.flip(at));
        let (old, new) = (self.synced_size, self.size);
        let between = rng.within(old.min(new)..old.max(new)) / SECTOR as u64 * SECTOR as u64;
        let size = match (rng.chance(keep), rng.chance(keep)) {
            (true, _) => new,
            (false, true) if new > old => between.max(old),
            (false, _) => old,
        };
        self.set_size(size);
        self.sync();
    }

    /// After a failed sync, Linux forgets the dirty pages, and the next sync succeeds without them.
    pub fn fail_sync(&mut self, rng: &mut Rng) {
        self.tear(0.5, rng);
        self.set_size(self.size);
        self.earlier.clear();
    }

    /// Each unsynced run of `grain` bytes reaches the device with the chance `keep`. The kernel keeps
    /// all of them, and takes them to be clean.
    pub fn sync_partly(&mut self, keep: f64, grain: usize, rng: &mut Rng) {
        for (number, states) in std::mem::take(&mut self.earlier) {
            let Some(cached) = self.pages.get(&number) else { continue };
            let mut stored = *bytes_of(Some(cached));
            for lost in (0..PAGE).step_by(grain).filter(|_| !rng.chance(keep)) {
                let lost = lost..lost + grain;
                stored[lost.clone()].copy_from_slice(&bytes_of(states.first())[lost]);
            }
            if stored != *bytes_of(Some(cached)) {
                self.unwritten.insert(number, Some(Arc::new(stored)));
            }
        }
    }

    /// The kernel forgets its clean pages.
    pub fn evict(&mut self) {
        if !self.unwritten.is_empty() {
            self.pages.append(&mut self.unwritten);
            self.punch(self.size, u64::MAX);
        }
    }

    pub fn flip(&mut self, offset: u64) -> bool {
        let page = self.pages.get_mut(&(offset / PAGE as u64)).filter(|_| offset < self.size);
        let Some(page) = page else { return false };
        Arc::make_mut(page.get_or_insert_with(|| Arc::new(ZEROS)))[offset as usize % PAGE] ^= 0xff;
        true
    }

    pub fn flip_under_cache(&mut self, offset: u64) {
        self.hidden_rot.push(offset);
    }

    fn tear(&mut self, keep: f64, rng: &mut Rng) {
        for (number, states) in std::mem::take(&mut self.earlier) {
            let mut torn = *bytes_of(self.pages.get(&number));
            for sector in (0..PAGE).step_by(SECTOR).map(|start| start..start + SECTOR) {
                if !rng.chance(keep) {
                    let state = if rng.chance(keep) { rng.below(states.len() as u64) } else { 0 };
                    let old = bytes_of(states.get(state as usize));
                    torn[sector.clone()].copy_from_slice(&old[sector]);
                }
            }
            self.pages.insert(number, Some(Arc::new(torn)));
        }
    }

    fn write_page(&mut self, number: u64, within: Range<usize>, bytes: &[u8]) {
        let page = self.pages.entry(number).or_default();
        let on_device = self.unwritten.remove(&number);
        if on_device.is_none() && bytes_of(Some(page))[within.clone()] == *bytes {
            return;
        }
        let states = self.earlier.entry(number).or_default();
        states.extend(on_device);
        if states.len() < STATES_MAX {
            states.push(page.clone());
        }
        match <[u8; PAGE]>::try_from(bytes) {
            Ok(whole) => *page = Some(Arc::new(whole)),
            Err(_) => Arc::make_mut(page.get_or_insert_with(|| Arc::new(ZEROS)))[within]
                .copy_from_slice(bytes),
        }
    }
}
