//! A segment file: a table of slots, and then the images of up to 255 chunks. All of this blocks.
//!
//! ```text
//! | slot 0 .. slot 254 | closed mark | image | image | (hole) | image | ...
//! ```
//!
//! Images are only ever appended, each on a page boundary. A batch's images and slots share one
//! sync, so after a power cut a slot may describe a torn image. Such a chunk was never
//! acknowledged, and it can only be in the last batch of a segment without the closed mark, so only
//! those few are verified at start. Deleting clears the slot and punches a hole, so nothing is ever
//! compacted.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use baton_host::{Disk, File};
use baton_wire::{block::Blocks, fs::ChunkRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::record::{self, RECORD};

pub const DIR: &str = "store/segments";
const SUFFIX: &str = ".v1";
const PAGE: u32 = 4096;
/// The last slot holds the closed mark.
const MARK: u8 = u8::MAX;
const TABLE: u32 = 256 * RECORD as u32;
/// A segment takes no more batches once it is this long.
const SIZE_GOAL: u32 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub u32);

/// Where a chunk's image is, or where the next one will go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub segment: SegmentId,
    slot: u8,
    offset: u32,
}

#[derive(Serialize, Deserialize)]
enum Slot {
    /// The chunks in the slots below `synced` had been synced before this was written.
    Chunk { chunk: ChunkRef, offset: u32, synced: u8 },
    /// Every image that the table describes had been synced before this was written.
    Closed,
}

impl SegmentId {
    pub fn parse(name: &str) -> Option<Self> {
        u32::from_str_radix(name.strip_suffix(SUFFIX)?, 16).ok().map(Self)
    }

    pub fn path(self) -> String {
        format!("{DIR}/{:08x}{SUFFIX}", self.0)
    }

    fn pack(self, slot: u8, content: &Slot) -> [u8; RECORD] {
        record::pack(u64::from(self.0) << 8 | u64::from(slot), content)
    }

    fn unpack(self, slot: u8, bytes: &[u8]) -> Option<Slot> {
        record::unpack(u64::from(self.0) << 8 | u64::from(slot), bytes)
    }
}

impl Place {
    pub fn first_in(segment: SegmentId) -> Self {
        Self { segment, slot: 0, offset: TABLE }
    }

    pub fn is_first(self) -> bool {
        self.slot == 0
    }

    /// The place that follows this one, if it holds that chunk.
    pub fn after(self, chunk: ChunkRef) -> Self {
        Self { slot: self.slot + 1, offset: self.offset + footprint(chunk), ..self }
    }

    /// How many more chunks the segment takes, from this place on.
    pub fn room(self) -> usize {
        if self.offset < SIZE_GOAL { usize::from(MARK - self.slot) } else { 0 }
    }

    /// Where in the file these blocks of the chunk begin.
    pub fn position(self, blocks: Blocks) -> u64 {
        u64::from(self.offset) + blocks.span().start as u64
    }

    fn slot_position(self) -> u64 {
        u64::from(self.slot) * RECORD as u64
    }
}

fn footprint(chunk: ChunkRef) -> u32 {
    (Blocks::all(chunk).span().len() as u32).next_multiple_of(PAGE)
}

/// Writes the images from `first` on, and then their slots. The caller syncs.
pub fn append(file: &dyn File, first: Place, chunks: &[(ChunkRef, Bytes)]) -> io::Result<()> {
    let (mut place, mut slots) = (first, Vec::new());
    for (chunk, image) in chunks {
        file.write_at(image, place.offset.into())?;
        let slot = Slot::Chunk { chunk: *chunk, offset: place.offset, synced: first.slot };
        slots.extend(place.segment.pack(place.slot, &slot));
        place = place.after(*chunk);
    }
    file.write_at(&slots, first.slot_position())
}

/// Gives back the space of an append from `first` on that failed.
pub fn undo_append(file: &dyn File, first: Place) -> io::Result<()> {
    file.set_size(first.offset.into())
}

/// Call this only when all of the segment is synced. The mark itself need not be.
pub fn close(file: &dyn File, segment: SegmentId) -> io::Result<()> {
    file.write_at(&segment.pack(MARK, &Slot::Closed), u64::from(MARK) * RECORD as u64)
}

/// The blocks' image, if it can be read and is good.
pub fn read(file: &dyn File, place: Place, blocks: Blocks) -> io::Result<Bytes> {
    let mut image = vec![0; blocks.span().len()];
    file.read_at(&mut image, place.position(blocks))?;
    match blocks.verify(&image) {
        true => Ok(image.into()),
        false => Err(io::Error::new(ErrorKind::InvalidData, "bad checksum")),
    }
}

/// Checks all that a restart would need to find and serve the chunk: the file, the slot, the image.
pub fn verify(disk: &dyn Disk, place: Place, chunk: ChunkRef) -> io::Result<()> {
    let (file, mut slot) = (disk.open(&place.segment.path(), false)?, [0; RECORD]);
    file.read_at(&mut slot, place.slot_position())?;
    let slot = place.segment.unpack(place.slot, &slot);
    if !matches!(slot, Some(Slot::Chunk { chunk: c, offset, .. }) if (c, offset) == (chunk, place.offset))
    {
        return Err(io::Error::new(ErrorKind::InvalidData, "bad slot"));
    }
    read(&*file, place, Blocks::all(chunk)).map(drop)
}

/// Clears the chunks' slots. The caller syncs before it calls [`punch`], or a power cut could leave
/// a slot that promises a chunk which is no longer there.
pub fn clear(file: &dyn File, chunks: &[(ChunkRef, Place)]) -> io::Result<()> {
    chunks.iter().try_for_each(|(_, place)| file.write_at(&[0; RECORD], place.slot_position()))
}

/// Gives back the chunks' space, with one hole for each run of neighbours.
pub fn punch(file: &dyn File, chunks: &mut [(ChunkRef, Place)]) -> io::Result<()> {
    chunks.sort_by_key(|(_, place)| place.offset);
    chunks.chunk_by(|(chunk, place), (_, next)| place.after(*chunk) == *next).try_for_each(|run| {
        let len = run.iter().map(|(chunk, _)| u64::from(footprint(*chunk))).sum();
        file.punch(run[0].1.offset.into(), len)
    })
}

/// The chunks in a segment that an earlier life wrote. Afterwards it is synced and closed.
pub fn recover(disk: &dyn Disk, segment: SegmentId) -> io::Result<Vec<(ChunkRef, Place)>> {
    let file: Arc<dyn File> = disk.open(&segment.path(), false)?;
    let mut table = vec![0; file.size()?.min(TABLE.into()) as usize];
    file.read_at(&mut table, 0)?;

    let (mut chunks, mut synced_below, mut is_closed) = (Vec::new(), 0, false);
    for (bytes, slot) in table.chunks_exact(RECORD).zip(0..=MARK) {
        match segment.unpack(slot, bytes) {
            Some(Slot::Chunk { chunk, offset, synced }) if Blocks::all(chunk).is_valid() => {
                synced_below = synced_below.max(synced);
                chunks.push((chunk, Place { segment, slot, offset }));
            }
            Some(Slot::Closed) => is_closed = true,
            _ => {}
        }
    }
    if is_closed {
        return Ok(chunks);
    }
    // Rot in an earlier batch, or a device error, is no tear: that is left for a repair to mend.
    let is_tear = |error: io::Error| {
        matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
    };
    let (mut torn, whole): (Vec<_>, Vec<_>) = chunks.into_iter().partition(|(chunk, place)| {
        place.slot >= synced_below && read(&*file, *place, Blocks::all(*chunk)).is_err_and(is_tear)
    });
    clear(&*file, &torn)?;
    file.sync()?;
    punch(&*file, &mut torn)?;
    let end = whole.last().map_or(TABLE, |(chunk, place)| place.after(*chunk).offset);
    file.set_size(end.into())?;
    // Without the mark, which a full disk may refuse, the segment is merely verified again.
    let _ = close(&*file, segment);
    Ok(whole)
}
