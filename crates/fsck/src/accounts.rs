//! Checks each shard's counts for quotas against its inodes.

use std::collections::BTreeMap;

use baton_wire::{
    Ino, ProjectId, ShardId,
    map::ClusterMap,
    quota::{AuditAccounts, add_to},
};

use crate::{Checker, Error, NODES_PER_SCAN, Problem, Report};

impl Checker<'_> {
    pub async fn audit_accounts(&self, report: &mut Report) -> Result<(), Error> {
        let map = self.map().await?;
        if !map.quotas.is_empty() {
            let audits = map.shards.keys().map(|shard| self.audit_shard(&map, *shard));
            for found in
                self.stage("adding up quotas", map.nodes.len() / NODES_PER_SCAN, audits).await
            {
                report.problems.extend(found?);
            }
        }
        Ok(())
    }

    /// Only a count that has stood still from the first page to the last can be compared.
    async fn audit_shard(&self, map: &ClusterMap, shard: ShardId) -> Result<Vec<Problem>, Error> {
        let (mut leader, mut next) = (map.shards[&shard].leader, Some(Ino(0)));
        let (mut found, mut first, mut last) = (BTreeMap::new(), None, BTreeMap::new());
        while let Some(after) = next {
            let page = self.ask_leader(shard, &AuditAccounts { shard, after }, &mut leader).await?;
            page.found.into_iter().for_each(|(project, it)| add_to(&mut found, project, it));
            first.get_or_insert_with(|| page.recorded.clone());
            (last, next) = (page.recorded, page.next);
        }
        let first = first.unwrap_or_default();
        let still = map.quotas.iter().filter(|(project, _)| {
            let [first, last] =
                [&first, &last].map(|it| it.get(*project).or(it.get(&ProjectId::NONE)));
            first == last
        });
        let wrong = still.filter_map(|(project, quota)| {
            let recorded = last.get(project).map(|it| it.0).unwrap_or_default();
            let counted = found.get(project).copied().unwrap_or_default();
            (recorded != counted).then_some(Problem::Miscounted {
                ino: quota.top,
                shard,
                recorded,
                counted,
            })
        });
        Ok(wrong.collect())
    }
}
