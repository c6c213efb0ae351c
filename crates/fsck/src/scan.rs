//! Reading every shard's records from its leader.

use std::time::Duration;

use baton_wire::{
    NodeId, ShardId,
    audit::{Scan, Scanned},
    timing::PATIENCE,
};
use bytes::Bytes;

use crate::{Checker, Error, Progress, namespace::Namespace};

const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

impl Checker<'_> {
    pub async fn scan(&self) -> Result<Namespace, Error> {
        let (map, mut namespace) = (self.map().await?, Namespace::default());
        for ((shard, info), done) in map.shards.iter().zip(0..) {
            (self.progress)(Progress {
                stage: "reading shards",
                done,
                total: map.shards.len() as u64,
            });
            let (mut leader, mut next) = (info.leader, Some(Bytes::new()));
            while let Some(from) = next {
                let page = self.page(*shard, from, &mut leader).await?;
                page.records.into_iter().for_each(|record| namespace.add(record));
                next = page.next;
            }
        }
        Ok(namespace)
    }

    async fn page(
        &self,
        shard: ShardId,
        from: Bytes,
        leader: &mut Option<NodeId>,
    ) -> Result<Scanned, Error> {
        let (host, request) = (self.rpc.host(), Scan { shard, from });
        let deadline = host.now() + PATIENCE;
        while host.now() < deadline {
            if let Some(node) = *leader
                && let Ok(Ok(page)) = self.rpc.call(node, &request, PAGE_TIMEOUT).await
            {
                return Ok(page);
            }
            host.sleep(PAUSE).await;
            *leader = self.map().await?.shards.get(&shard).and_then(|info| info.leader);
        }
        Err(Error::NoLeader(shard))
    }
}
