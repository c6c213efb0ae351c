//! Every chunk that a file or a snapshot names. It is the one thing that a survey must hold in full, so it is packed.

use baton_wire::{ChunkId, Ino, fs::ChunkRef};

/// In place of the file, for a chunk that only snapshots name. No inode has this number.
pub const SNAPSHOTS: Ino = Ino(0);

#[derive(Default)]
pub struct Catalogue {
    /// In the order of their names, each with a file that has it.
    chunks: Vec<(ChunkRef, Ino)>,
    /// Their other files, in the same order. A restored file shares its chunks.
    sharers: Vec<(ChunkId, Ino)>,
}

impl Catalogue {
    pub fn new(mut chunks: Vec<(ChunkRef, Ino)>) -> Self {
        chunks.sort_unstable_by_key(|(chunk, file)| (chunk.id, *file == SNAPSHOTS, *file));
        chunks.dedup_by_key(|(chunk, file)| (chunk.id, *file));
        let shares = |it: &&[(ChunkRef, Ino)]| it[0].0.id == it[1].0.id && it[1].1 != SNAPSHOTS;
        let sharers = chunks.windows(2).filter(shares).map(|it| (it[1].0.id, it[1].1)).collect();
        chunks.dedup_by_key(|(chunk, _)| chunk.id);
        Self { chunks, sharers }
    }

    pub fn all(&self) -> &[(ChunkRef, Ino)] {
        &self.chunks
    }

    pub fn place_of(&self, id: ChunkId) -> Option<usize> {
        self.chunks.binary_search_by_key(&id, |(chunk, _)| chunk.id).ok()
    }

    pub fn get(&self, id: ChunkId) -> Option<(ChunkRef, Ino)> {
        self.place_of(id).map(|place| self.chunks[place])
    }

    /// The chunk, once with each file that has it.
    pub fn uses(&self, id: ChunkId) -> impl Iterator<Item = (ChunkRef, Ino)> {
        let (first, start) = (self.get(id), self.sharers.partition_point(|it| it.0 < id));
        let others = self.sharers[start..].iter().take_while(move |it| it.0 == id);
        first.into_iter().chain(others.filter_map(move |it| Some((first?.0, it.1))))
    }
}
