//! Where each chunk is, and which space is waiting to be given back.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Bound::{Excluded, Included, Unbounded},
};

use baton_host::{Map, Set, Time};
use baton_wire::{ChunkId, TrioId, fs::ChunkRef, store::Stored};

use super::segment::{Place, SegmentId};

/// How many deletions are remembered. They keep a late write, or a copy from a fellow member that
/// missed the deletion, from bringing garbage back. The sweep deals with any that are forgotten.
const BURIED_MAX: usize = 64 * 1024;

/// Whether a chunk has passed its checksums since the store started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    Pending,
    Passed,
    Failed,
}

pub struct Entry {
    pub place: Place,
    pub check: Check,
    len: u32,
    /// Seconds after [`Index::started`].
    arrived: u32,
}

pub struct Index {
    started: Time,
    chunks: BTreeMap<(TrioId, ChunkId), Entry>,
    /// Those that have failed their check.
    damaged: BTreeSet<(TrioId, ChunkId)>,
    bytes: BTreeMap<TrioId, u64>,
    /// For each segment, its chunks and vacancies, and one more while it is growing.
    holds: Map<SegmentId, u32>,
    freed: BTreeMap<SegmentId, Vec<Place>>,
    buried: Set<ChunkId>,
    burials: VecDeque<ChunkId>,
}

impl Index {
    pub fn new(started: Time) -> Self {
        let (chunks, damaged, bytes, holds, freed, buried, burials) = Default::default();
        Self { started, chunks, damaged, bytes, holds, freed, buried, burials }
    }

    pub fn get(&self, chunk: ChunkRef) -> Option<&Entry> {
        self.chunks.get(&(chunk.trio, chunk.id)).filter(|entry| entry.len == chunk.len)
    }

    /// Adds a chunk that has just been verified and synced.
    pub fn insert(&mut self, chunk: ChunkRef, place: Place, now: Time) {
        let entry =
            Entry { place, check: Check::Passed, len: chunk.len, arrived: self.seconds(now) };
        self.add(chunk, entry, self.is_buried(chunk.id));
    }

    /// Adds a chunk that an earlier life stored.
    pub fn recover(&mut self, chunk: ChunkRef, place: Place, check: Check, is_spare: bool) {
        self.add(chunk, Entry { place, check, len: chunk.len, arrived: 0 }, is_spare);
    }

    fn add(&mut self, chunk: ChunkRef, entry: Entry, is_spare: bool) {
        if is_spare {
            self.free(entry.place);
        } else {
            self.hold(entry.place.segment);
            self.remove(chunk.trio, chunk.id);
            self.damaged.extend((entry.check == Check::Failed).then_some((chunk.trio, chunk.id)));
            self.chunks.insert((chunk.trio, chunk.id), entry);
            *self.bytes.entry(chunk.trio).or_default() += u64::from(chunk.len);
        }
    }

    pub fn remove(&mut self, trio: TrioId, id: ChunkId) {
        if let Some(Entry { place, len, .. }) = self.chunks.remove(&(trio, id)) {
            self.damaged.remove(&(trio, id));
            let left = self.bytes.remove(&trio).unwrap_or(0) - u64::from(len);
            self.bytes.extend((left > 0).then_some((trio, left)));
            self.release(place.segment);
            self.free(place);
        }
    }

    pub fn free(&mut self, place: Place) {
        self.freed.entry(place.segment).or_default().push(place);
    }

    /// False if that is no news, or the chunk is no longer at that place.
    pub fn set_check(&mut self, chunk: ChunkRef, place: Place, check: Check) -> bool {
        let key = (chunk.trio, chunk.id);
        let entry = self.chunks.get_mut(&key).filter(|entry| entry.place == place);
        let Some(entry) = entry else { return false };
        match check {
            Check::Failed => self.damaged.insert(key),
            _ => self.damaged.remove(&key),
        };
        mem::replace(&mut entry.check, check) != check
    }

    /// The trio's chunks that have failed their check.
    pub fn damaged(&self, trio: TrioId) -> impl Iterator<Item = ChunkRef> {
        let keys = self.damaged.range((trio, ChunkId::default())..);
        let keys = keys.take_while(move |key| key.0 == trio);
        keys.map(move |key| ChunkRef { id: key.1, trio, len: self.chunks[key].len })
    }

    /// The segments that are in use, of which some may have yet to be made.
    pub fn segments(&self) -> BTreeSet<SegmentId> {
        self.holds.keys().copied().collect()
    }

    /// This goes through the whole index.
    pub fn chunks_in(&self, segments: &BTreeSet<SegmentId>) -> Vec<ChunkRef> {
        let found = self.chunks.iter().filter(|(_, entry)| segments.contains(&entry.place.segment));
        found.map(|(&(trio, id), entry)| ChunkRef { id, trio, len: entry.len }).collect()
    }

    pub fn list(
        &self,
        trio: TrioId,
        after: Option<ChunkId>,
        limit: usize,
        now: Time,
    ) -> Vec<Stored> {
        let from = after.map_or(Included((trio, ChunkId::default())), |id| Excluded((trio, id)));
        let entries = self.chunks.range((from, Unbounded)).take_while(|(key, _)| key.0 == trio);
        let stored = entries.take(limit).map(|((_, id), entry)| Stored {
            chunk: ChunkRef { id: *id, trio, len: entry.len },
            age: self.seconds(now) - entry.arrived,
            is_damaged: entry.check == Check::Failed,
        });
        stored.collect()
    }

    pub fn bytes_by_trio(&self) -> &BTreeMap<TrioId, u64> {
        &self.bytes
    }

    pub fn bury(&mut self, id: ChunkId) {
        if self.buried.insert(id) {
            self.burials.push_back(id);
        }
        if self.burials.len() > BURIED_MAX
            && let Some(oldest) = self.burials.pop_front()
        {
            self.buried.remove(&oldest);
        }
    }

    pub fn is_buried(&self, id: ChunkId) -> bool {
        self.buried.contains(&id)
    }

    /// Keeps the segment's file from being removed.
    pub fn hold(&mut self, segment: SegmentId) {
        *self.holds.entry(segment).or_default() += 1;
    }

    pub fn release(&mut self, segment: SegmentId) {
        let holds = self.holds.remove(&segment).unwrap_or(0);
        if holds > 1 {
            self.holds.insert(segment, holds - 1);
        } else {
            self.freed.entry(segment).or_default();
        }
    }

    pub fn has_segment(&self, segment: SegmentId) -> bool {
        self.holds.contains_key(&segment)
    }

    pub fn holds(&self, segment: SegmentId) -> usize {
        self.holds.get(&segment).map_or(0, |holds| *holds as usize)
    }

    /// The segment is being removed, and its freed places with it.
    pub fn forget(&mut self, segment: SegmentId) {
        self.freed.remove(&segment);
    }

    pub fn has_freed(&self) -> bool {
        !self.freed.is_empty()
    }

    /// The places that have been freed. A segment that is no longer held is there even with none.
    pub fn take_freed(&mut self) -> BTreeMap<SegmentId, Vec<Place>> {
        mem::take(&mut self.freed)
    }

    fn seconds(&self, now: Time) -> u32 {
        (now - self.started).as_secs() as u32
    }
}
