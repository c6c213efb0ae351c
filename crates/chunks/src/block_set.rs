//! A set of one chunk's blocks.

use baton_wire::{
    block::{BLOCK, Blocks},
    fs::CHUNK_MAX,
};

const _: () = assert!(CHUNK_MAX / BLOCK <= u128::BITS as usize);

/// A bit for each block. They are kept as bytes, since a `u128` would pad whatever holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockSet(pub [u8; 16]);

impl BlockSet {
    pub fn insert(&mut self, blocks: Blocks) {
        self.0 = (self.bits() | mask(blocks)).to_le_bytes();
    }

    pub fn remove(&mut self, blocks: Blocks) {
        self.0 = (self.bits() & !mask(blocks)).to_le_bytes();
    }

    pub fn count(self) -> u32 {
        self.bits().count_ones()
    }

    pub fn contains(self, blocks: Blocks) -> bool {
        mask(blocks) & !self.bits() == 0
    }

    fn bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }
}

fn mask(Blocks { first, end, .. }: Blocks) -> u128 {
    u128::MAX >> (u128::BITS - (end - first)) << first
}
