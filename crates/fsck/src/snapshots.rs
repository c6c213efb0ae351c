//! Finds the snapshots that keep lost chunks in use.

use std::collections::BTreeSet;

use baton_wire::{
    ChunkId, Ino,
    fs::{Data, Extent},
    snapshot::{Part, ReadPast},
};

use crate::{Error, shards::Shards};

impl Shards<'_> {
    /// It looks in the files that wrote the chunks, so it misses one that has only a restored copy.
    pub async fn snapshots_with(
        &mut self,
        chunks: &BTreeSet<ChunkId>,
    ) -> Result<Vec<String>, Error> {
        let (files, mut names) = (BTreeSet::from_iter(chunks.iter().map(|it| it.ino)), Vec::new());
        for (snapshot, info) in self.map.snapshots.clone() {
            for &ino in &files {
                if self.names_any(snapshot, ino, chunks).await? {
                    names.push(info.name);
                    break;
                }
            }
        }
        Ok(names)
    }

    async fn names_any(
        &mut self,
        snapshot: u64,
        ino: Ino,
        chunks: &BTreeSet<ChunkId>,
    ) -> Result<bool, Error> {
        let is_one = |it: &Extent| matches!(it.data, Data::Chunk { chunk, .. } if chunks.contains(&chunk.id));
        let mut next = Some(0);
        while let Some(part) = next.map(Part::Content)
            && let Ok(page) = self.ask(ino.shard(), &ReadPast { snapshot, ino, part }).await?
        {
            if page.extents.iter().any(is_one) {
                return Ok(true);
            }
            next = page.next;
        }
        Ok(false)
    }
}
