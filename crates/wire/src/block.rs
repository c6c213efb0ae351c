//! A chunk's *image*: its bytes in blocks, each followed by a checksum (I9).
//!
//! The writer makes the image, and from there it goes unchanged over the network, onto three disks
//! and back to the reader. Any run of blocks is one contiguous piece of it. A checksum also covers
//! the chunk's name and length and the block's place, so good bytes in the wrong place are bad.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    encode,
    fs::{CHUNK_MAX, ChunkRef},
};

/// The least that can be read and verified. Only a chunk's last block is shorter.
pub const BLOCK: usize = 32 * 1024;
const SUM: usize = size_of::<u64>();
const STRIDE: usize = BLOCK + SUM;

/// The blocks `first..end` of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub chunk: ChunkRef,
    pub first: u32,
    pub end: u32,
}

impl Blocks {
    pub fn all(chunk: ChunkRef) -> Self {
        Self { chunk, first: 0, end: chunk.len.div_ceil(BLOCK as u32) }
    }

    /// The fewest blocks that hold these bytes, if the chunk has them.
    pub fn covering(chunk: ChunkRef, offset: u32, len: u32) -> Option<Self> {
        let end = offset.checked_add(len).filter(|end| *end <= chunk.len)?;
        let blocks = Self { chunk, first: offset / BLOCK as u32, end: end.div_ceil(BLOCK as u32) };
        blocks.is_valid().then_some(blocks)
    }

    /// The other methods expect this, so check it on whatever comes from a peer or a disk.
    pub fn is_valid(&self) -> bool {
        self.chunk.len as usize <= CHUNK_MAX
            && self.first < self.end
            && self.end <= Self::all(self.chunk).end
    }

    /// Whether sending them takes longer than a round trip does: half a MiB or more.
    pub fn is_bulk(self) -> bool {
        self.span().len() >= 512 << 10
    }

    /// Where they lie in the chunk's image.
    pub fn span(&self) -> Range<usize> {
        let image_len = self.chunk.len as usize + Self::all(self.chunk).end as usize * SUM;
        self.first as usize * STRIDE..image_len.min(self.end as usize * STRIDE)
    }

    /// Whether this is exactly their part of the image.
    pub fn verify(&self, image: &[u8]) -> bool {
        let seed = seed(self.chunk);
        image.len() == self.span().len()
            && image.chunks(STRIDE).zip(self.first..).all(|(block, place)| {
                let split = block.split_last_chunk();
                split.is_some_and(|(bytes, sum)| checksum(seed, place, bytes) == *sum)
            })
    }

    /// Cuts the chunk's bytes within `wanted` out of these blocks' verified image, without copying.
    pub fn bytes(&self, image: &Bytes, wanted: Range<u32>) -> impl Iterator<Item = Bytes> {
        let (from, to) = (wanted.start as usize, wanted.end.min(self.chunk.len) as usize);
        let first = self.first as usize;
        (first.max(from / BLOCK)..to.div_ceil(BLOCK).min(self.end as usize)).map(move |place| {
            let (in_chunk, in_image) = (place * BLOCK, (place - first) * STRIDE);
            let (skip, end) = (from.saturating_sub(in_chunk), BLOCK.min(to - in_chunk));
            image.slice(in_image + skip..in_image + end)
        })
    }
}

/// Makes the image of a chunk whose bytes are these parts, one after another.
pub fn make_image(chunk: ChunkRef, parts: &[Bytes]) -> Bytes {
    let seed = seed(chunk);
    let mut image = Vec::with_capacity(Blocks::all(chunk).span().len());
    let close_block = |image: &mut Vec<u8>| {
        let place = image.len() / STRIDE;
        let sum = checksum(seed, place as u32, &image[place * STRIDE..]);
        image.extend_from_slice(&sum);
    };
    for mut part in parts.iter().map(|part| &part[..]) {
        while !part.is_empty() {
            let (now, later) = part.split_at(part.len().min(BLOCK - image.len() % STRIDE));
            image.extend_from_slice(now);
            part = later;
            if image.len() % STRIDE == BLOCK {
                close_block(&mut image);
            }
        }
    }
    if image.len() % STRIDE != 0 {
        close_block(&mut image);
    }
    image.into()
}

fn seed(chunk: ChunkRef) -> u64 {
    xxh3_64(&encode(&(chunk.id, chunk.len)))
}

/// Unlike `xxhash_rust`, this implementation chooses its vector instructions at run time.
fn checksum(seed: u64, place: u32, bytes: &[u8]) -> [u8; SUM] {
    XxHash3_64::oneshot_with_seed(seed.wrapping_add(place.into()), bytes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChunkId, TrioId};

    fn sample(len: usize) -> (ChunkRef, Vec<u8>, Bytes) {
        let chunk = ChunkRef { id: ChunkId::default(), trio: TrioId(0), len: len as u32 };
        let data: Vec<u8> = (0..len).map(|i| (i % 251) as u8).collect();
        let parts: Vec<_> = data.chunks(7001).map(Bytes::copy_from_slice).collect();
        (chunk, data, make_image(chunk, &parts))
    }

    #[test]
    fn any_range_comes_back_from_its_own_blocks() {
        for len in [1, BLOCK - 1, BLOCK, BLOCK + 1, 3 * BLOCK, 3 * BLOCK + 5] {
            let (chunk, data, image) = sample(len);
            let edges = [0, 1, BLOCK - 1, BLOCK, BLOCK + 1, 2 * BLOCK, len - 1, len];
            for (from, to) in edges.iter().flat_map(|from| edges.map(|to| (*from, to))) {
                if from < to && to <= len {
                    let blocks = Blocks::covering(chunk, from as u32, (to - from) as u32).unwrap();
                    let part = image.slice(blocks.span());
                    assert!(blocks.verify(&part));
                    let pieces: Vec<_> = blocks.bytes(&part, from as u32..to as u32).collect();
                    assert_eq!(pieces.concat(), &data[from..to]);
                }
            }
        }
    }

    #[test]
    fn checksums_are_those_that_earlier_releases_stored() {
        let (chunk, data, _) = sample(BLOCK);
        for len in (0..2100).chain([BLOCK - 1, BLOCK]) {
            for seed in [0, seed(chunk), u64::MAX] {
                let stored = xxhash_rust::xxh3::xxh3_64_with_seed(&data[..len], seed);
                assert_eq!(checksum(seed, 0, &data[..len]), stored.to_le_bytes(), "{len} bytes");
            }
        }
    }

    #[test]
    fn flipped_short_misplaced_and_misnamed_blocks_are_bad() {
        let (chunk, _, image) = sample(2 * BLOCK);
        let mut flipped = image.to_vec();
        flipped[BLOCK + 100] ^= 1;
        assert!(!Blocks::all(chunk).verify(&flipped));
        assert!(!Blocks::all(chunk).verify(&image[..STRIDE]));
        assert!(!Blocks { chunk, first: 1, end: 2 }.verify(&image[..STRIDE]));
        let other = ChunkRef { id: ChunkId { seq: 1, ..chunk.id }, ..chunk };
        assert!(!Blocks::all(other).verify(&image));
    }
}
