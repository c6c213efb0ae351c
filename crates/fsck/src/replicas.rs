//! Replicas of a shard that have applied the same entries must hold the same state, on their disks too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    NodeId, ShardId,
    audit::{Digest, VerifyMetadata},
};
use futures::future::join_all;

use crate::{Checker, Error, NODES_PER_JOB, Options, Problem, Report, is_silent};

/// A replica hashes all that it holds.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Replicas of a busy shard are seldom all at the same entry, so they are asked a few times.
const ROUNDS: usize = 3;
const PAUSE: Duration = Duration::from_millis(200);

/// For each applied index, the replicas that were seen at it and their digests.
type Sightings = BTreeMap<u64, BTreeMap<NodeId, u64>>;

/// Makes only this check, and gives a shard that fails it.
pub async fn find_unequal_replicas(
    rpc: &Rpc,
    council: &CouncilLink,
) -> Result<Option<ShardId>, Error> {
    let (options, mut report) = (Options { quick: true, ..Options::default() }, Report::default());
    Checker { rpc, council, options: &options, progress: &|_| {} }
        .compare_replicas(&mut report)
        .await?;
    Ok(report.problems.iter().find_map(|problem| match problem {
        Problem::ReplicasDiffer { shard, .. } => Some(*shard),
        _ => None,
    }))
}

impl Checker<'_> {
    pub async fn compare_replicas(&self, report: &mut Report) -> Result<(), Error> {
        let map = self.map().await?;
        report.shards = map.shards.len() as u64;
        let comparisons = map.shards.iter().map(async |(&shard, info)| {
            let nodes = info.seats.members.iter().map(|replica| replica.node);
            let nodes: Vec<_> = nodes.filter(|node| !is_silent(&map, *node)).collect();
            (shard, self.digests(shard, &nodes).await)
        });
        let at_once = map.nodes.len() / NODES_PER_JOB;
        let mut answering = BTreeSet::new();
        for (shard, sightings) in self.stage("comparing replicas", at_once, comparisons).await {
            report.shards_compared += u64::from(sightings.values().any(|seen| seen.len() > 1));
            answering.extend(sightings.values().flat_map(BTreeMap::keys).copied());
            let differ = |seen: &BTreeMap<_, u64>| seen.values().min() != seen.values().max();
            if let Some((index, seen)) = sightings.into_iter().find(|(_, seen)| differ(seen)) {
                let nodes = seen.into_keys().collect();
                report.problems.push(Problem::ReplicasDiffer { shard, index, nodes });
            }
        }
        if !self.options.quick {
            // Their digests have had them read every page that is in use.
            let checks = answering.into_iter().map(|node| self.verify_metadata(node));
            let problems = self.stage("verifying metadata", map.nodes.len(), checks).await;
            report.problems.extend(problems.into_iter().flatten());
        }
        Ok(())
    }

    async fn verify_metadata(&self, node: NodeId) -> Option<Problem> {
        let mut from = 0;
        loop {
            match self.rpc.call(node, &VerifyMetadata { from }, DIGEST_TIMEOUT).await {
                Ok(Ok(next)) => from = next?,
                _ => return Some(Problem::MetadataUnverified { node }),
            }
        }
    }

    async fn digests(&self, shard: ShardId, nodes: &[NodeId]) -> Sightings {
        let (request, mut sightings) = (Digest { shard }, Sightings::new());
        for _ in 0..ROUNDS {
            let replies = nodes.iter().map(|node| self.rpc.call(*node, &request, DIGEST_TIMEOUT));
            for (node, reply) in nodes.iter().zip(join_all(replies).await) {
                if let Ok(Some((index, digest))) = reply {
                    sightings.entry(index).or_default().insert(*node, digest);
                }
            }
            if sightings.values().any(|seen| seen.len() == nodes.len()) {
                break;
            }
            self.rpc.host().sleep(PAUSE).await;
        }
        sightings
    }
}
