//! Asking the shards which chunks a trio should have, when its holders cannot say.
//!
//! A disk that is a moment old looks like any other after a restart. If the holders that could
//! correct it are silent, only the files themselves can tell the two apart. That takes a pass over
//! every shard's chunks, so it is the last resort.

use std::time::Duration;

use baton_wire::{ShardId, TrioId, fs::ChunkRef, shard::ListNamed};
use futures::{StreamExt, stream};

use crate::Store;

const SHARDS_AT_ONCE: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(250);

impl Store {
    /// The chunks of the trio that files name, and that neither this store nor any holder in reach
    /// has. It waits for every shard, however long that takes.
    pub async fn find_missing(&self, trio: TrioId) -> Vec<ChunkRef> {
        let map_version = self.map.get().placement_version();
        let mut shards = Vec::from_iter(self.map.get().shards.keys().copied());
        // Many stores may be doing this, and should not all begin at the same shard.
        shards.sort_by_cached_key(|_| self.host().random());
        let lists = stream::iter(shards).map(|shard| self.missing_from(shard, trio, map_version));
        let mut missing = lists.buffer_unordered(SHARDS_AT_ONCE).concat().await;
        // A holder may have been given some since it gave its list.
        for chunk in &missing {
            self.mend(*chunk, None, self.urgency(trio)).await;
        }
        missing.retain(|chunk| self.lacks(*chunk));
        missing
    }

    /// Strikes those that have arrived since, or whose files have been deleted.
    pub async fn review_missing(&self, trio: TrioId, missing: &mut Vec<ChunkRef>) {
        self.delete_unnamed(trio, missing.iter().map(|chunk| chunk.id).collect()).await;
        missing.retain(|chunk| self.lacks(*chunk));
    }

    async fn missing_from(&self, shard: ShardId, trio: TrioId, map_version: u64) -> Vec<ChunkRef> {
        let mut request = ListNamed { shard, trios: vec![trio], map_version, after: None };
        let mut missing = Vec::new();
        loop {
            let Some(page) = self.ask_shard(shard, &request).await else {
                self.host().sleep(RETRY_AFTER).await;
                continue;
            };
            missing.extend(page.chunks.into_iter().filter(|chunk| self.lacks(*chunk)));
            request.after = page.next;
            if page.next.is_none() {
                return missing;
            }
        }
    }

    pub fn lacks(&self, chunk: ChunkRef) -> bool {
        !self.shelf.has(chunk) && !self.shelf.is_buried(chunk)
    }
}
