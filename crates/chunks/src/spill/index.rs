//! What the disk cache holds, and in which file.

use std::collections::BTreeMap;

use baton_wire::{ChunkId, block::Blocks, fs::ChunkRef};

use super::file::Placed;

/// A stretch of a cache file.
pub struct Piece {
    pub file: u64,
    pub offset: u64,
    pub len: usize,
}

#[derive(Default)]
struct Contents {
    size: u64,
    runs: Vec<Placed>,
}

#[derive(Default)]
pub struct Index {
    /// By number, which is to say oldest first.
    files: BTreeMap<u64, Contents>,
    /// By chunk and first block: the file, and the place among its runs.
    runs: BTreeMap<(ChunkId, u32), (u64, usize)>,
    bytes: u64,
}

impl Index {
    /// Notes that the file has grown to `size` by these runs.
    pub fn add(&mut self, file: u64, size: u64, runs: Vec<Placed>) {
        let contents = self.files.entry(file).or_default();
        self.bytes += size.saturating_sub(contents.size);
        contents.size = contents.size.max(size);
        for (blocks, offset) in runs {
            self.runs.insert((blocks.chunk.id, blocks.first), (file, contents.runs.len()));
            contents.runs.push((blocks, offset));
        }
    }

    pub fn remove(&mut self, file: u64) {
        let contents = self.files.remove(&file).unwrap_or_default();
        self.bytes -= contents.size;
        for key in contents.runs.iter().map(|(blocks, _)| (blocks.chunk.id, blocks.first)) {
            if self.runs.get(&key).is_some_and(|(holder, _)| *holder == file) {
                self.runs.remove(&key);
            }
        }
    }

    /// The pieces that make up the blocks' image, if all are here.
    pub fn locate(&self, blocks: Blocks) -> Option<Vec<Piece>> {
        let (id, mut first, mut pieces) = (blocks.chunk.id, blocks.first, Vec::new());
        while first < blocks.end {
            let mut earlier = self.runs.range((id, 0)..=(id, first)).rev().map(|(_, at)| *at);
            let (file, (run, offset)) = earlier.find_map(|(file, place)| {
                let placed = *self.files.get(&file)?.runs.get(place)?;
                (placed.0.chunk == blocks.chunk && first < placed.0.end).then_some((file, placed))
            })?;
            let part = Blocks { first, end: run.end.min(blocks.end), ..blocks };
            let offset = offset + (part.span().start - run.span().start) as u64;
            pieces.push(Piece { file, offset, len: part.span().len() });
            first = part.end;
        }
        Some(pieces)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn files(&self) -> impl Iterator<Item = u64> {
        self.files.keys().copied()
    }

    pub fn size(&self, file: u64) -> Option<u64> {
        self.files.get(&file).map(|contents| contents.size)
    }

    /// The chunks of up to `count` of the file's runs, evenly spread.
    pub fn sample(&self, file: u64, count: usize) -> Vec<ChunkRef> {
        let runs = self.files.get(&file).map_or(&[][..], |contents| &contents.runs);
        let step = runs.len().div_ceil(count).max(1);
        runs.iter().step_by(step).map(|(blocks, _)| blocks.chunk).collect()
    }
}
