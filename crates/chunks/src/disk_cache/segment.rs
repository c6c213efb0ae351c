//! A file of the disk cache: a table of slots, and then room for the whole image of each slot's
//! chunk. Only the blocks that were fetched are written, and the rest are holes. All of this blocks.
//!
//! Nothing here needs to survive a crash intact. Every block is verified when it is read, against
//! the name that the reader wants, so the worst that a torn or rotten file can cause is a miss.

use std::{io, ops::Range};

use baton_host::{Disk, File};
use baton_wire::{block::Blocks, decode, encode, fs::ChunkRef};
use bytes::Bytes;

use crate::block_set::BlockSet;

const DIR: &str = crate::DISK_CACHE_DIR;
/// Release 0.2.0 gives its files the same names. It takes the start of this for a length that is too
/// great, and so finds ours empty and deletes them. It would leave other names to fill its disk.
const SUFFIX: &str = ".v1";
const MAGIC: &[u8] = b"BatonFS cache 2\n";
/// It divides a sector, so no slot is ever torn. The magic has the first one's place.
const SLOT_LEN: usize = 64;
pub const TABLE_LEN: u32 = 256 * SLOT_LEN as u32;
/// No image starts beyond this.
pub const SIZE_MAX: u32 = 256 << 20;
/// Images share no page, so each can be punched out.
const PAGE: u32 = 4096;

/// A chunk's place in its segment.
#[derive(Clone, Copy)]
pub struct Slot {
    /// From 1.
    pub number: u8,
    pub chunk: ChunkRef,
    pub offset: u32,
    pub blocks: BlockSet,
}

impl Slot {
    pub fn position(&self, blocks: Blocks) -> u64 {
        u64::from(self.offset) + blocks.span().start as u64
    }

    pub fn room(&self) -> Range<u32> {
        self.offset
            ..self.offset + (Blocks::all(self.chunk).span().end as u32).next_multiple_of(PAGE)
    }

    /// About how much of the disk it takes.
    pub fn bytes(&self) -> u64 {
        let room = self.room().len() as u64;
        room * u64::from(self.blocks.count()) / u64::from(Blocks::all(self.chunk).end)
    }

    fn write(&self, file: &dyn File) -> io::Result<()> {
        let bytes = encode(&(self.chunk, self.offset, self.blocks.0));
        assert!(bytes.len() <= SLOT_LEN);
        file.write_at(&bytes, u64::from(self.number) * SLOT_LEN as u64)
    }

    fn parse(number: u8, bytes: &[u8]) -> Option<Self> {
        let (chunk, offset, blocks) = decode(bytes).ok()?;
        let (all, blocks) = (Blocks::all(chunk), BlockSet(blocks));
        let is_sane = all.is_valid() && (TABLE_LEN..=SIZE_MAX).contains(&offset);
        (is_sane && (1..=all.end).contains(&blocks.count())).then_some(Self {
            number,
            chunk,
            offset,
            blocks,
        })
    }
}

/// Blocks to write, and what their slot says once they and their batch are written.
pub struct Addition {
    pub slot: Slot,
    pub blocks: Blocks,
    pub image: Bytes,
}

pub fn path(number: u32) -> String {
    format!("{DIR}/{number:012x}{SUFFIX}")
}

/// The segments that there are, oldest first.
pub fn numbers(disk: &dyn Disk) -> io::Result<Vec<u32>> {
    let names = disk.list(DIR).or_else(|_| disk.create_dir(DIR).map(|()| Vec::new()))?;
    let number = |name: &String| u32::from_str_radix(name.strip_suffix(SUFFIX)?, 16).ok();
    Ok(names.iter().filter_map(number).collect())
}

/// What the file holds, as far as it makes sense. An older release's holds nothing.
pub fn slots(file: &dyn File) -> Vec<Slot> {
    let mut table = vec![0; TABLE_LEN as usize];
    if file.read_at(&mut table, 0).is_err() || !table.starts_with(MAGIC) {
        return Vec::new();
    }
    let slots = (0..=u8::MAX).zip(table.chunks(SLOT_LEN)).skip(1);
    slots.filter_map(|(number, bytes)| Slot::parse(number, bytes)).collect()
}

/// The additions are in order. Left to the kernel, their pages would go out by the hundred
/// megabytes, in front of some commit. The table's few are left to it.
pub fn add(file: &dyn File, additions: &[Addition]) -> io::Result<()> {
    for Addition { slot, blocks, image } in additions {
        file.write_at(image, slot.position(*blocks))?;
    }
    for alike in additions.chunk_by(|a, b| a.slot.number == b.slot.number) {
        alike[0].slot.write(file)?;
        if alike[0].slot.number == 1 {
            file.write_at(MAGIC, 0)?;
        }
    }
    if let Some((first, last)) = additions.first().zip(additions.last()) {
        let start = first.slot.position(first.blocks);
        file.write_back(start, last.slot.position(last.blocks) + last.image.len() as u64 - start)?;
    }
    // A stream would push everything else out of memory, and is read ahead from the device anyway.
    for Addition { slot, blocks, image } in additions.iter().filter(|it| it.blocks.is_bulk()) {
        file.drop_cached(slot.position(*blocks), image.len() as u64);
    }
    Ok(())
}

/// Gives the space of these slots back. They are in order.
pub fn clear(file: &dyn File, slots: &[Slot]) -> io::Result<()> {
    for slot in slots {
        Slot { blocks: BlockSet::default(), ..*slot }.write(file)?;
    }
    for row in slots.chunk_by(|a, b| a.room().end == b.offset) {
        file.punch(row[0].offset.into(), row.iter().map(|it| it.room().len() as u64).sum())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_wire::{ChunkId, Ino, NodeId, SessionId, TrioId, block::make_image};

    use super::*;

    fn new_file() -> Arc<dyn File> {
        baton_world::World::new(0).disk(NodeId(0)).open("file", true).unwrap()
    }

    /// A segment with one chunk, whose name is as long as any.
    fn example() -> Vec<u8> {
        let session = SessionId { node: NodeId(u32::MAX), incarnation: u32::MAX };
        let id = ChunkId { session, seq: u64::MAX, ino: Ino(u64::MAX) };
        let (file, chunk) = (new_file(), ChunkRef { id, trio: TrioId(u32::MAX), len: 5 });
        let mut slot = Slot { number: 1, chunk, offset: TABLE_LEN, blocks: BlockSet::default() };
        let (blocks, image) = (Blocks::all(chunk), make_image(chunk, &["hello".into()]));
        slot.blocks.insert(blocks);
        add(&*file, &[Addition { slot, blocks, image }]).unwrap();
        assert_eq!(slots(&*file).len(), 1);
        let mut start = vec![0; 2 * SLOT_LEN];
        file.read_at(&mut start, 0).unwrap();
        start
    }

    #[test]
    fn release_0_2_0_takes_a_segment_for_an_empty_file_of_its_own() {
        const ITS_LONGEST_LIST: u32 = 1 << 20;
        assert!(u32::from_le_bytes(*example().first_chunk().unwrap()) > ITS_LONGEST_LIST);
        assert_eq!(path(0x2a), "cache/00000000002a.v1");
    }

    #[test]
    fn fuzz_cache_files() {
        baton_fuzz::fuzz(&[example()], 2_000, |bytes| {
            let file = new_file();
            file.write_at(bytes, 0).unwrap();
            file.set_size(TABLE_LEN.into()).unwrap();
            for slot in slots(&*file) {
                assert!(Blocks::all(slot.chunk).is_valid());
                assert!(slot.bytes() <= slot.room().len() as u64);
            }
        });
    }
}
