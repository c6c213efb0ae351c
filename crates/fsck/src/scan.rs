//! Reading every shard's records from its leader.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use baton_host::Set;
use baton_wire::{
    Call, ChunkId, Ino, NodeId, ShardId,
    audit::{Record, Scan},
    block::Blocks,
    fs::ChunkRef,
    shard::Refusal,
    timing::PATIENCE,
};
use bytes::Bytes;

use crate::{
    Checker, Error, NODES_PER_SCAN,
    catalogue::SNAPSHOTS,
    namespace::Namespace,
    sieve::{Roll, Sieve},
};

const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

/// What is kept of the records.
#[derive(Default)]
pub struct Reading {
    pub namespace: Namespace,
    pub sieve: Sieve,
    pub chunks: Vec<(ChunkRef, Ino)>,
    pub used: Used,
}

/// The blocks that the watched files name. The rest of a chunk was overwritten or cut off.
pub type Used = BTreeMap<(ChunkId, Ino), Vec<Blocks>>;

impl Reading {
    pub fn watching(files: Set<Ino>) -> Self {
        Self { namespace: Namespace::watching(files), ..Self::default() }
    }

    pub fn add(&mut self, records: Vec<Record>, roll: &mut Roll) {
        for record in records {
            self.sieve.add(&record, roll, &self.namespace);
            if let Record::Chunk { ino, chunk, skip, len }
            | Record::Pinned { ino, chunk, skip, len } = record
            {
                let is_present = matches!(record, Record::Chunk { .. });
                let (user, file) = if is_present { (ino, ino) } else { (SNAPSHOTS, chunk.id.ino) };
                self.chunks.push((chunk, user));
                if self.namespace.watches(file) {
                    let used = self.used.entry((chunk.id, user)).or_default();
                    used.extend(Blocks::covering(chunk, skip, len));
                }
            }
            self.namespace.add(record);
        }
    }
}

impl Checker<'_> {
    pub async fn scan(&self, watched: Set<Ino>) -> Result<Reading, Error> {
        let (map, reading) = (self.map().await?, RefCell::new(Reading::watching(watched)));
        // One shard that cannot be read spoils the survey, so the rest are not waited for.
        let failure = Cell::new(None);
        let scans = map.shards.iter().map(async |(shard, info)| {
            let (mut leader, mut next, mut roll) =
                (info.leader, Some(Bytes::new()), Roll::default());
            while let Some(from) = next.take().filter(|_| failure.get().is_none()) {
                match self.ask_leader(*shard, &Scan { shard: *shard, from }, &mut leader).await {
                    Ok(page) => {
                        reading.borrow_mut().add(page.records, &mut roll);
                        next = page.next;
                    }
                    Err(error) => failure.set(Some(error)),
                }
            }
            reading.borrow_mut().sieve.end_shard(roll);
        });
        self.stage("reading shards", map.nodes.len() / NODES_PER_SCAN, scans).await;
        failure.get().map_or(Ok(reading.into_inner()), Err)
    }

    pub async fn ask_leader<C: Call<Reply = Result<T, Refusal>>, T>(
        &self,
        shard: ShardId,
        request: &C,
        leader: &mut Option<NodeId>,
    ) -> Result<T, Error> {
        let host = self.rpc.host();
        let deadline = host.now() + PATIENCE;
        while host.now() < deadline {
            if let Some(node) = *leader
                && let Ok(Ok(reply)) = self.rpc.call(node, request, PAGE_TIMEOUT).await
            {
                return Ok(reply);
            }
            host.sleep(PAUSE).await;
            *leader = self.map().await?.shards.get(&shard).and_then(|info| info.leader);
        }
        Err(Error::NoLeader(shard))
    }
}
