//! Room for writes that have returned, and are still in a mount's buffer.
//!
//! Their programs are past hearing of an error, so nobody may refuse them. A mount therefore buffers only
//! within the file's [`Allowance`], and within its share of the stores' [`overdraft`]. Any other write is
//! committed before it returns.

use serde::{Deserialize, Serialize};

use crate::{
    Level,
    map::{NodeInfo, Standing},
    store::COPIES,
};

/// Below this the council tells mounts of no spare room.
pub const LEVEL: Level = Level(8);

/// What the holder of a file's write token may have in its buffer, on top of what has been committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allowance {
    #[default]
    Unlimited,
    /// A quota covers the file. Stores into a mapping do not count.
    Bytes(u64),
    /// The shard's disks have room only for deleting things.
    Nothing,
}

/// What chunks leave free of a disk. The metadata needs room even when the cluster is full, or nothing
/// could be deleted.
pub fn reserve(capacity: u64) -> u64 {
    (capacity / 20).min(2 << 30)
}

/// The part of the reserve that buffered writes may take.
pub fn overdraft(capacity: u64) -> u64 {
    reserve(capacity) / 4
}

/// How much is sure to fit into these spaces, wherever its chunks are put. Too few of them for a trio may
/// be left unused, and the others each with a gap that is too small.
pub fn storable(mut spaces: Vec<u64>) -> u64 {
    spaces.sort_unstable();
    spaces.iter().rev().skip(COPIES - 1).fold(0_u64, |sum, it| sum.saturating_add(*it))
        / (COPIES as u64 + 1)
}

impl NodeInfo {
    /// A silent store counts: too few of them is an outage, which buffered writes wait out.
    pub fn has_room_for_chunks(&self) -> bool {
        self.takes_chunks() && !self.full
    }

    /// If only into its overdraft.
    pub fn takes_chunks(&self) -> bool {
        self.stores && matches!(self.standing, Standing::Active | Standing::Maintenance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_large_spaces_make_no_room_for_three_copies() {
        assert!((1..=30).contains(&storable(vec![900, 10, 900, 20])));
        assert_eq!(storable(vec![900, 900]), 0);
    }
}
