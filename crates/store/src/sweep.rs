//! Giving back the space of chunks that nobody deleted by name.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_wire::{
    Call, ChunkId, NodeId, ShardId, TrioId,
    fs::ChunkRef,
    shard::{Condemn, Refusal},
    store::{DeleteChunks, Stored},
};

use crate::Store;

/// The most chunks in one question to a shard.
const CONDEMN_MAX: usize = 1024;
const ASK_ATTEMPTS: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(2);
/// The rest after asking about a chunk. It bounds the load that each store puts on the shards.
const REST_PER_CHUNK: Duration = Duration::from_micros(500);
/// Passes over the young chunks start this many times per grace period.
const PASSES_PER_GRACE: u32 = 4;
/// Ages are counted in whole seconds.
const AGE_ERROR: Duration = Duration::from_secs(2);
/// The rest after a pass over everything is at least this many times as long as the pass.
const REST_FACTOR: u32 = 4;
/// A chunk younger than this, in seconds, may simply be on its way to a store, or to its shard.
pub const ARRIVED_BY: u32 = 30;
/// Copying waits this long to hear which chunks are garbage, and then takes the rest for named.
const SKIP_PATIENCE: Duration = Duration::from_secs(3);

impl Store {
    /// Finds what fenced, crashed and hedging writers left, by asking about each chunk as its grace
    /// period ends. A pass over all of a full disk would take hours to get to them.
    ///
    /// Only a shard can say that a chunk is garbage (I7). The grace period is not for safety: it
    /// keeps the shard from having to refuse a write that was about to be committed.
    pub async fn sweep_orphans(self: Rc<Self>) {
        let (grace, mut last_began) = (self.config.orphan_grace, self.host().now());
        loop {
            self.host().sleep(grace / PASSES_PER_GRACE).await;
            let began = self.host().now();
            self.sweep(grace + (began - last_began) + AGE_ERROR).await;
            last_began = began;
        }
    }

    /// Finds the deletions that this store missed, and the orphans that no shard could be asked about.
    pub async fn sweep_everything(self: Rc<Self>) {
        let mut took = Duration::ZERO;
        loop {
            self.host().sleep(self.config.orphan_grace.max(took * REST_FACTOR)).await;
            let began = self.host().now();
            self.sweep(Duration::MAX).await;
            took = self.host().now() - began;
        }
    }

    /// Asks about the chunks that are past their grace, and were no older than this at the call.
    async fn sweep(&self, age_max: Duration) {
        let began = self.host().now();
        for trio in self.shelf.trios() {
            for mut page in self.pages(trio) {
                let age_max = age_max.saturating_add(self.host().now() - began).as_secs();
                let ages = self.config.orphan_grace.as_secs() + 1..=age_max;
                page.retain(|stored| ages.contains(&stored.age.into()));
                self.delete_unnamed(trio, page.iter().map(|it| it.chunk.id).collect()).await;
                self.host().sleep(Duration::ZERO).await;
            }
        }
    }

    /// Whether a chunk has had time to be committed, but its store may not have asked about it yet.
    pub fn awaits_sweep(&self, stored: &Stored) -> bool {
        (ARRIVED_BY.into()..2 * self.config.orphan_grace.as_secs()).contains(&stored.age.into())
    }

    /// Of the chunks that another store has and this one lacks, buries those that nothing names, so
    /// that they are not copied. A store that has been away has missed deletions, more than its
    /// fellows remember. A writer whose chunk is condemned too soon stores it again.
    pub async fn skip_garbage(&self, trio: TrioId, chunks: impl Iterator<Item = ChunkRef>) {
        let can_ask = |chunk: &ChunkRef| {
            let leader = self.map.get().shards.get(&chunk.id.ino.shard()).and_then(|it| it.leader);
            leader.is_some_and(|node| !self.map.get().nodes.get(&node).is_some_and(|it| it.silent))
        };
        let doubtful =
            Vec::from_iter(chunks.filter(|it| self.lacks(*it) && can_ask(it)).map(|it| it.id));
        if !doubtful.is_empty() {
            let _ = self.host().timeout(SKIP_PATIENCE, self.delete_unnamed(trio, doubtful)).await;
        }
    }

    /// Deletes those of these chunks that nothing names. False if a shard could not say.
    pub async fn delete_unnamed(&self, trio: TrioId, chunks: Vec<ChunkId>) -> bool {
        let mut by_shard: BTreeMap<ShardId, Vec<ChunkId>> = BTreeMap::new();
        for id in chunks {
            by_shard.entry(id.ino.shard()).or_default().push(id);
        }
        let mut is_answered = true;
        for (shard, old) in by_shard {
            for chunks in old.chunks(CONDEMN_MAX) {
                let garbage =
                    self.ask_shard(shard, &Condemn { shard, chunks: chunks.to_vec() }).await;
                is_answered &= garbage.is_some();
                self.delete_everywhere(trio, garbage.unwrap_or_default()).await;
                self.host().sleep(REST_PER_CHUNK * chunks.len() as u32).await;
            }
        }
        is_answered
    }

    /// `None` if the shard cannot say now.
    pub async fn ask_shard<C, T>(&self, shard: ShardId, request: &C) -> Option<T>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        let mut leader: NodeId = self.map.get().shards.get(&shard)?.leader?;
        for _ in 0..ASK_ATTEMPTS {
            match self.rpc.call(leader, request, TIMEOUT).await.ok()? {
                Ok(answer) => return Some(answer),
                Err(Refusal::NotLeader(hint)) => leader = hint?,
                Err(Refusal::Working | Refusal::Advancing) => {}
                Err(Refusal::Unavailable | Refusal::Fenced) => return None,
            }
        }
        None
    }

    /// The fellows are told too, or this store would later copy the garbage back from them.
    async fn delete_everywhere(&self, trio: TrioId, garbage: Vec<ChunkId>) {
        if garbage.is_empty() {
            return;
        }
        garbage.iter().for_each(|id| self.shelf.delete(trio, *id));
        let request = DeleteChunks { chunks: garbage.into_iter().map(|id| (trio, id)).collect() };
        for fellow in self.fellows(trio) {
            let _ = self.rpc.call(fellow, &request, TIMEOUT).await;
        }
    }
}
