//! What the disk cache holds, where, and what should go next.
//!
//! It takes about 90 bytes for each chunk, however many pieces that came in.

use std::{collections::VecDeque, hash::BuildHasher};

use baton_host::Map;
use baton_wire::{block::Blocks, fs::ChunkRef};

use super::segment::{Slot, TABLE_LEN};
use crate::block_set::BlockSet;

struct Entry {
    slot: Slot,
    /// It has been read since eviction last passed it.
    is_reused: bool,
}

#[derive(Default)]
pub struct Index {
    /// Each one's entries are in the order of their slots.
    segments: Map<u32, Vec<Entry>>,
    /// The order in which eviction looks at them.
    clock: VecDeque<u32>,
    /// Segment and slot, by a hash of the chunk. Of two chunks with one hash, the older is a miss.
    places: Map<u64, (u32, u8)>,
    /// The segment that takes new chunks.
    newest: u32,
    bytes: u64,
}

impl Index {
    /// Adds a segment of an earlier life. They come oldest first.
    pub fn load(&mut self, segment: u32, slots: Vec<Slot>) {
        self.segments.insert(segment, Vec::with_capacity(slots.len()));
        self.clock.push_back(segment);
        slots.into_iter().for_each(|slot| self.push(segment, slot));
        self.newest = segment.wrapping_add(1);
    }

    /// The chunk's segment and slot. It is given one if need be, in a segment of about `size`.
    pub fn reserve(&mut self, chunk: ChunkRef, size: u32) -> (u32, Slot) {
        if let Some((segment, entry)) = self.entry(chunk) {
            return (segment, entry.slot);
        }
        let (number, offset) = loop {
            let entries = self.segments.entry(self.newest).or_insert_with(|| {
                self.clock.push_back(self.newest);
                Vec::new()
            });
            match entries.last().map(|last| (last.slot.number, last.slot.room().end)) {
                None => break (1, TABLE_LEN),
                Some((number, end)) if number < u8::MAX && end < size => break (number + 1, end),
                Some(_) => entries.shrink_to_fit(),
            }
            self.close(self.newest);
        };
        let slot = Slot { number, chunk, offset, blocks: BlockSet::default() };
        self.push(self.newest, slot);
        (self.newest, slot)
    }

    /// Changes which of the chunk's blocks are on the disk.
    pub fn edit(&mut self, chunk: ChunkRef, change: impl FnOnce(&mut BlockSet)) {
        let Some((_, Entry { slot, .. })) = self.entry(chunk) else { return };
        let before = slot.bytes();
        change(&mut slot.blocks);
        let after = slot.bytes();
        self.bytes = self.bytes + after - before;
    }

    pub fn has(&mut self, blocks: Blocks) -> bool {
        self.entry(blocks.chunk).is_some_and(|(_, entry)| entry.slot.blocks.contains(blocks))
    }

    /// The blocks' segment and their position in it, if all are here. This counts as a use.
    pub fn locate(&mut self, blocks: Blocks) -> Option<(u32, u64)> {
        let (segment, entry) = self.entry(blocks.chunk)?;
        entry.slot.blocks.contains(blocks).then(|| {
            entry.is_reused = true;
            (segment, entry.slot.position(blocks))
        })
    }

    /// Takes the chunks that have not been reused out of the first segment that has any. The
    /// others get another round.
    pub fn evict(&mut self) -> Option<(u32, Vec<Slot>)> {
        loop {
            let segment = *self.clock.front()?;
            self.clock.rotate_left(1);
            let evicted = self.take(segment, |entry| !std::mem::take(&mut entry.is_reused));
            if !evicted.is_empty() || self.is_empty(segment) {
                return Some((segment, evicted));
            }
        }
    }

    pub fn remove(&mut self, segment: u32) {
        self.take(segment, |_| true);
        self.segments.remove(&segment);
        self.clock.retain(|other| *other != segment);
    }

    pub fn is_empty(&self, segment: u32) -> bool {
        self.segments.get(&segment).is_none_or(Vec::is_empty)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn chunk_count(&self) -> usize {
        self.places.len()
    }

    pub fn segments(&self) -> Vec<u32> {
        self.clock.iter().copied().collect()
    }

    /// Up to `count` of the segment's chunks, evenly spread.
    pub fn sample(&self, segment: u32, count: usize) -> Vec<ChunkRef> {
        let entries = self.segments.get(&segment).map_or(&[][..], Vec::as_slice);
        let step = entries.len().div_ceil(count.max(1)).max(1);
        entries.iter().step_by(step).take(count).map(|entry| entry.slot.chunk).collect()
    }

    fn entry(&mut self, chunk: ChunkRef) -> Option<(u32, &mut Entry)> {
        let (segment, number) = *self.places.get(&self.key(chunk))?;
        let entries = self.segments.get_mut(&segment)?;
        let at = entries.binary_search_by_key(&number, |entry| entry.slot.number).ok()?;
        (entries[at].slot.chunk == chunk).then(|| (segment, &mut entries[at]))
    }

    fn key(&self, chunk: ChunkRef) -> u64 {
        self.places.hasher().hash_one(chunk)
    }

    fn push(&mut self, segment: u32, slot: Slot) {
        self.bytes += slot.bytes();
        self.places.insert(self.key(slot.chunk), (segment, slot.number));
        self.segments.entry(segment).or_default().push(Entry { slot, is_reused: false });
    }

    fn take(&mut self, segment: u32, goes: impl FnMut(&mut Entry) -> bool) -> Vec<Slot> {
        self.close(segment);
        let Some(entries) = self.segments.get_mut(&segment) else { return Vec::new() };
        let taken: Vec<_> = entries.extract_if(.., goes).map(|entry| entry.slot).collect();
        entries.shrink_to_fit();
        for slot in &taken {
            self.bytes -= slot.bytes();
            let key = self.key(slot.chunk);
            if self.places.get(&key) == Some(&(segment, slot.number)) {
                self.places.remove(&key);
            }
        }
        taken
    }

    /// The segment gets no more slots.
    fn close(&mut self, segment: u32) {
        if segment == self.newest {
            self.newest = segment.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::{ChunkId, TrioId, fs::CHUNK_MAX};

    use super::{super::segment::SIZE_MAX, *};

    #[test]
    fn the_index_of_a_terabyte_takes_under_thirty_megabytes() {
        let mut index = Index::default();
        for seq in 0..(1 << 40) / CHUNK_MAX as u64 {
            let id = ChunkId { seq, ..ChunkId::default() };
            let chunk = ChunkRef { id, trio: TrioId(0), len: CHUNK_MAX as u32 };
            index.reserve(chunk, SIZE_MAX);
            index.edit(chunk, |blocks| blocks.insert(Blocks::all(chunk)));
        }
        assert!(index.bytes() >= 1 << 40);
        let entries: usize = index.segments.values().map(Vec::capacity).sum();
        let places = index.places.capacity() * size_of::<(u64, (u32, u8))>() * 5 / 4;
        assert!(entries * size_of::<Entry>() + places < 30_000_000);
    }
}
