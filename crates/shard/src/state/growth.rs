//! How much room it takes to change or delete what a snapshot has, although the entry that does so is small.
//!
//! These are estimates from above, for the leader. No entry's effect depends on them.

use baton_wire::{
    Ino,
    fs::{Extent, Piece},
};

use super::{
    extents::{Splice, extent_key},
    inode::Inode,
    records::{Key, Records, Space},
};

/// What an old extent takes beside its bytes: a version, a lifespan and a pin, on pages that are half empty.
const COST_PER_VERSION: u64 = 256;
/// Extents are read this many at a time, since each may carry inline bytes.
const BATCH: usize = 32;
/// Bounds the leader's time for one estimate, by what the extents that it reads would cost.
const LOOK_MAX: u64 = 8 << 20;

impl Inode {
    /// The room that its extents would take as old versions.
    pub fn cost_of_extents(&self) -> u64 {
        self.parts.saturating_mul(COST_PER_VERSION).saturating_add(self.inline)
    }
}

impl Records<'_> {
    /// The room that it takes to remove all of a file's extents.
    pub fn cost_of_clearing(self, ino: Ino) -> u64 {
        let Some((_, then)) = self.last_reached(ino, 0) else { return 0 };
        let now = self.inode(ino).map_or(u64::MAX, |it| it.cost_of_extents());
        now.min(then.cost_of_extents())
    }

    /// The same for its extended attributes.
    pub fn cost_of_xattrs(self, ino: Ino) -> u64 {
        let key = Space::Xattrs.of(ino);
        let is_kept = self.is_shared(key) && self.last_reached(ino, 0).is_some();
        if is_kept { self.size_of(key) } else { 0 }
    }

    /// The same for the extents that these pieces replace. After [`LOOK_MAX`] it takes all to go.
    pub fn cost_of_splice(self, splice: &Splice) -> u64 {
        let (ino, all) = (splice.ino, self.cost_of_clearing(splice.ino));
        let cost_of = |extent: &Extent| COST_PER_VERSION + extent.data.inline_size();
        let is_kept = |extent: &&Extent| self.is_shared(extent_key(ino, extent.offset));
        let (mut cost, mut seen) = (0, 0);
        for piece in &splice.pieces {
            let (mut from, to) = match piece {
                Piece::Hole(from, to) => (*from, *to),
                Piece::Data(extent) => (extent.offset, extent.end()),
            };
            from = self
                .extent_before(ino, from)
                .filter(|it| it.end() > from)
                .map_or(from, |it| it.offset);
            while let batch = self.extents(ino, from, to, BATCH)
                && let Some(last) = batch.last()
            {
                cost += batch.iter().filter(is_kept).map(cost_of).sum::<u64>();
                seen += batch.iter().map(cost_of).sum::<u64>();
                from = last.end();
                if seen > LOOK_MAX || cost >= all {
                    return all;
                }
            }
        }
        cost
    }

    /// The most that one entry of a restore copies of this inode.
    pub fn cost_of_cloning(self, snapshot: u64, ino: Ino) -> u64 {
        let then = self.at(snapshot);
        let extents = then.inode(ino).map_or(0, |it| it.cost_of_extents());
        extents.min(super::reading_past::INLINE_MAX) + then.size_of(Space::Xattrs.of(ino))
    }

    fn size_of(self, key: Key) -> u64 {
        self.value(key).map_or(0, |value| value.len() as u64)
    }
}
