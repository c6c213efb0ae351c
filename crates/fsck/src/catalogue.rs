//! Every chunk that a file or a snapshot names. It is the one thing that a survey must hold in full, so it is packed.

use baton_wire::{ChunkId, Ino, fs::ChunkRef};

/// In place of the file, for a chunk that only snapshots name. No inode has this number.
pub const SNAPSHOTS: Ino = Ino(0);

/// In the order of their names, each with the file that has it.
#[derive(Default)]
pub struct Catalogue(Vec<(ChunkRef, Ino)>);

impl Catalogue {
    pub fn new(mut chunks: Vec<(ChunkRef, Ino)>) -> Self {
        chunks.sort_unstable_by_key(|(chunk, file)| (chunk.id, *file == SNAPSHOTS));
        chunks.dedup_by_key(|(chunk, _)| chunk.id);
        Self(chunks)
    }

    pub fn all(&self) -> &[(ChunkRef, Ino)] {
        &self.0
    }

    pub fn place_of(&self, id: ChunkId) -> Option<usize> {
        self.0.binary_search_by_key(&id, |(chunk, _)| chunk.id).ok()
    }

    pub fn get(&self, id: ChunkId) -> Option<(ChunkRef, Ino)> {
        self.place_of(id).map(|place| self.0[place])
    }
}
