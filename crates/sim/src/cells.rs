//! File contents that say who wrote them.
//!
//! A file is a row of equal cells, and each write fills whole cells with a pattern made from its
//! own number. So a read can be told as the list of writes that it saw, and any other bytes show.

use bytes::Bytes;

/// A cell that no write has covered.
pub const HOLE: u32 = 0;
/// A cell that is neither a hole nor all of one write.
pub const GARBAGE: u32 = u32::MAX;

fn words(id: u32) -> impl Iterator<Item = [u8; 4]> {
    let step = if id == HOLE { 0 } else { 0x9e37_79b1_u32 };
    (0..).map(move |index: u32| (id ^ index.wrapping_mul(step)).to_le_bytes())
}

/// `count` cells of `unit` bytes, which is a multiple of four.
pub fn fill(id: u32, unit: usize, count: usize) -> Bytes {
    words(id).take(unit / 4).collect::<Vec<_>>().into_flattened().repeat(count).into()
}

pub fn parse(bytes: &[u8], unit: usize) -> Vec<u32> {
    let cell = |bytes: &[u8]| {
        let found = bytes.as_chunks().0;
        let id = found.first().map_or(GARBAGE, |word| u32::from_le_bytes(*word));
        let whole = bytes.len() == unit && found.iter().zip(words(id)).all(|(a, b)| *a == b);
        if whole { id } else { GARBAGE }
    };
    bytes.chunks(unit).map(cell).collect()
}
