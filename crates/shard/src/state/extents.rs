//! A file's extents: reading a part of the map, and laying new data or holes over it.
//!
//! Extents never overlap and never reach beyond the file's size, unless it has a cut. Each chunk
//! has a count of the extents that name it, and joins the garbage when that falls to zero.

use std::collections::BTreeMap;

use baton_wire::{
    ChunkId, Ino, TrioId,
    fs::{CHUNK_MAX, Data, Extent, Layout},
};

use super::{
    inode::Inode,
    reclaim,
    records::{Key, Records, Space},
};

/// Adjacent inline extents are merged up to this size. Each merge rewrites the whole record, so a
/// larger one would make small appends dearer.
const MERGED_MAX: usize = 2048;
/// Extents are fetched this many at a time, since each may carry inline bytes.
const BATCH: usize = 32;

/// A layout stops at this many extents or inline bytes, even short of what was asked.
const LAYOUT_MAX: Weight = Weight { extents: 4096, inline: 1024 * 1024 };
/// Up to these totals, a layout goes on beyond what was asked.
const LAYOUT_AHEAD: Weight = Weight { extents: 256, inline: 64 * 1024 };

#[derive(Clone, Copy, Default)]
struct Weight {
    extents: usize,
    inline: u64,
}

pub enum Piece {
    Data(Extent),
    Hole(u64, u64),
}

/// Pieces to lay over a file, in order. A hole must be the last.
pub struct Splice {
    pub ino: Ino,
    /// The file's size beforehand.
    pub size: u64,
    pub pieces: Vec<Piece>,
}

impl Records<'_> {
    pub fn is_named(self, chunk: ChunkId) -> bool {
        self.has(count_key(chunk))
    }

    /// The extents from `from` on: those within `len` bytes, and some more, within bounds.
    pub fn layout(self, inode: &Inode, from: u64, len: u64) -> Layout {
        let ino = inode.attr.ino;
        let mut layout = Layout { from, to: u64::MAX, extents: Vec::new() };
        if inode.parts == 0 || from >= inode.attr.size {
            return layout;
        }
        let mut weight = Weight::default();
        let mut next = self.extent_before(ino, from).map_or(from, |extent| extent.offset);
        loop {
            let batch = self.extents(ino, next, u64::MAX, BATCH);
            for extent in batch.iter().filter_map(|extent| extent.clip(from, u64::MAX)) {
                let bound = if extent.offset - from < len { LAYOUT_MAX } else { LAYOUT_AHEAD };
                if weight.extents >= bound.extents || weight.inline >= bound.inline {
                    layout.to = extent.offset;
                    return layout;
                }
                weight.extents += 1;
                weight.inline += inline_size(&extent.data);
                layout.extents.push(extent);
            }
            match batch.last() {
                Some(last) if batch.len() == BATCH => next = last.end(),
                _ => return layout,
            }
        }
    }

    /// The first `limit` extents that start within `from..to`.
    pub fn extents(self, ino: Ino, from: u64, to: u64, limit: usize) -> Vec<Extent> {
        let records = self.scan(extent_key(ino, from), extent_key(ino, to), limit);
        records.into_iter().map(to_extent).collect()
    }

    /// The last extent that starts before `offset`, if that is near enough to reach it.
    fn extent_before(self, ino: Ino, offset: u64) -> Option<Extent> {
        let nearest = extent_key(ino, offset.saturating_sub(CHUNK_MAX as u64));
        (offset > 0).then(|| self.last(nearest, extent_key(ino, offset)))?.map(to_extent)
    }
}

/// Gives the rest of a hole that covers more than `cut_max` extents.
pub fn splice(
    records: Records,
    index: u64,
    inode: &mut Inode,
    splice: Splice,
    cut_max: usize,
) -> Option<(u64, u64)> {
    let (mut editor, mut rest) = (Editor::new(records, splice.ino, splice.size), None);
    for piece in splice.pieces {
        match piece {
            Piece::Hole(from, to) => rest = editor.cut(from, to, cut_max).map(|next| (next, to)),
            Piece::Data(extent) => {
                editor.cut(extent.offset, extent.end(), usize::MAX);
                editor.insert_merging(extent);
            }
        }
    }
    inode.parts = inode.parts.saturating_add_signed(editor.parts);
    inode.inline = inode.inline.saturating_add_signed(editor.inline);
    inode.attr.allocated = inode.attr.allocated.saturating_add_signed(editor.allocated);
    editor.settle_counts(index);
    rest
}

/// Removes up to `limit` extents of a file that nobody can read any more. Gives how many.
pub fn shed(records: Records, index: u64, ino: Ino, limit: usize) -> usize {
    let extents = records.extents(ino, 0, u64::MAX, limit);
    let mut editor = Editor::new(records, ino, 0);
    extents.iter().for_each(|extent| editor.remove(extent));
    editor.settle_counts(index);
    extents.len()
}

struct Editor<'a> {
    records: Records<'a>,
    ino: Ino,
    /// No extent reaches beyond this.
    end: u64,
    /// How the inode's totals have changed.
    parts: i64,
    inline: i64,
    allocated: i64,
    /// How each chunk's count has changed. It may pass through zero on the way.
    counts: BTreeMap<ChunkId, (TrioId, i64)>,
}

impl<'a> Editor<'a> {
    fn new(records: Records<'a>, ino: Ino, end: u64) -> Self {
        Self { records, ino, end, parts: 0, inline: 0, allocated: 0, counts: BTreeMap::new() }
    }

    /// Clears `from..to`, or stops after `limit` extents that start there and says where the next is.
    fn cut(&mut self, from: u64, to: u64, mut limit: usize) -> Option<u64> {
        if from >= to.min(self.end) {
            return None;
        }
        let ino = self.ino;
        if let Some(extent) = self.records.extent_before(ino, from).filter(|e| e.end() > from) {
            self.trim(&extent, from, to);
        }
        // A scan steps over each key that was recently deleted, so it must not start again.
        let mut next = from;
        loop {
            let batch = self.records.extents(ino, next, to, BATCH);
            batch.iter().take(limit).for_each(|extent| self.trim(extent, from, to));
            if let Some(kept) = batch.get(limit) {
                return Some(kept.offset);
            }
            next = batch.last().filter(|_| batch.len() == BATCH)?.end();
            limit -= BATCH;
        }
    }

    /// Keeps only what the extent has outside `from..to`.
    fn trim(&mut self, extent: &Extent, from: u64, to: u64) {
        self.remove(extent);
        for rest in [extent.clip(0, from), extent.clip(to, u64::MAX)].into_iter().flatten() {
            self.insert(&rest);
        }
    }

    fn insert_merging(&mut self, mut extent: Extent) {
        let ino = self.ino;
        if matches!(&extent.data, Data::Inline(bytes) if bytes.len() < MERGED_MAX) {
            if let Some(before) = self.records.extent_before(ino, extent.offset)
                && let Some(merged) = merge(&before, &extent)
            {
                self.remove(&before);
                extent = merged;
            }
            let offset = extent.end();
            if offset < self.end
                && let Some(data) = self.records.get(extent_key(ino, offset))
                && let after = (Extent { offset, data })
                && let Some(merged) = merge(&extent, &after)
            {
                self.remove(&after);
                extent = merged;
            }
        }
        self.end = self.end.max(extent.end());
        self.insert(&extent);
    }

    fn insert(&mut self, extent: &Extent) {
        self.records.put(extent_key(self.ino, extent.offset), &extent.data);
        self.tally(&extent.data, 1);
    }

    fn remove(&mut self, extent: &Extent) {
        self.records.delete(extent_key(self.ino, extent.offset));
        self.tally(&extent.data, -1);
    }

    fn tally(&mut self, data: &Data, sign: i64) {
        self.parts += sign;
        self.inline += sign * inline_size(data) as i64;
        self.allocated += sign * data.size() as i64;
        if let Data::Chunk { chunk, .. } = data {
            self.counts.entry(chunk.id).or_insert((chunk.trio, 0)).1 += sign;
        }
    }

    fn settle_counts(self, index: u64) {
        for (chunk, (trio, change)) in self.counts {
            let key = count_key(chunk);
            match self.records.get::<u64>(key).unwrap_or(0).saturating_add_signed(change) {
                0 => {
                    self.records.delete(key);
                    reclaim::enqueue_garbage(self.records, index, chunk, trio);
                }
                count => self.records.put(key, &count),
            }
        }
    }
}

fn merge(first: &Extent, second: &Extent) -> Option<Extent> {
    let (Data::Inline(head), Data::Inline(tail)) = (&first.data, &second.data) else { return None };
    (first.end() == second.offset && head.len() + tail.len() <= MERGED_MAX).then(|| Extent {
        offset: first.offset,
        data: Data::Inline([&head[..], &tail[..]].concat().into()),
    })
}

fn inline_size(data: &Data) -> u64 {
    if matches!(data, Data::Inline(_)) { data.size() } else { 0 }
}

fn to_extent((key, data): (Key, Data)) -> Extent {
    Extent { offset: key.number(1), data }
}

fn extent_key(ino: Ino, offset: u64) -> Key {
    Space::Extent.of(ino).and(offset)
}

fn count_key(chunk: ChunkId) -> Key {
    Space::Chunk.of(chunk.ino).and_session(chunk.session).and(chunk.seq)
}
