//! Reading every shard's records from its leader.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_wire::{
    NodeId, ShardId,
    audit::{Scan, Scanned},
    timing::PATIENCE,
};
use bytes::Bytes;

use crate::{Checker, Error, namespace::Namespace};

const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

impl Checker<'_> {
    pub async fn scan(&self) -> Result<Namespace, Error> {
        let (map, namespace) = (self.map().await?, RefCell::new(Namespace::default()));
        // One shard that cannot be read spoils the survey, so the rest are not waited for.
        let failure = Cell::new(None);
        let scans = map.shards.iter().map(async |(shard, info)| {
            let (mut leader, mut next) = (info.leader, Some(Bytes::new()));
            while let Some(from) = next.take().filter(|_| failure.get().is_none()) {
                match self.page(*shard, from, &mut leader).await {
                    Ok(page) => {
                        page.records.into_iter().for_each(|it| namespace.borrow_mut().add(it));
                        next = page.next;
                    }
                    Err(error) => failure.set(Some(error)),
                }
            }
        });
        self.stage("reading shards", &map, scans).await;
        failure.get().map_or(Ok(namespace.into_inner()), Err)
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
