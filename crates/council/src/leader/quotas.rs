//! Sets and removes quotas, and adds up what the shards have counted. The sums are never logged.

use std::{collections::BTreeMap, rc::Rc};

use baton_consensus::NotLeader;
use baton_wire::{
    NodeId, ProjectId, ShardId,
    quota::{Accounts, Rejected, RemoveQuota, SetQuota, ShareAccounts, Shared},
};

use super::{Answer, Leader};
use crate::state::Command;

#[derive(Default)]
pub struct Books {
    /// What each shard last told this leader, and at which index of its log.
    reports: BTreeMap<ShardId, (u64, Accounts)>,
    sum: Accounts,
}

impl Leader {
    pub async fn set_quota(
        self: Rc<Self>,
        _: NodeId,
        SetQuota { was, quota }: SetQuota,
    ) -> Answer<Result<(), Rejected>> {
        self.confirm().await?;
        let answer = || {
            let state = self.council.state();
            match state.map().quota_on(quota.top) {
                Some((_, found)) if found == quota => Some(Ok(())),
                _ => state.may_set(was, quota).err().map(Err),
            }
        };
        if answer().is_none() {
            tracing::info!(top = %quota.top, quota.bytes, quota.files, "an operator is setting a quota");
            self.commit(Command::SetQuota { was, quota }).await?;
        }
        answer().ok_or(NotLeader)
    }

    pub async fn remove_quota(self: Rc<Self>, _: NodeId, asked: RemoveQuota) -> Answer<()> {
        self.confirm().await?;
        self.end_project(asked.0, "an operator has asked for that").await
    }

    pub async fn share_accounts(
        self: Rc<Self>,
        _: NodeId,
        ShareAccounts { shard, index, accounts, gone }: ShareAccounts,
    ) -> Answer<Shared> {
        for project in gone {
            self.end_project(project, "its directory is gone").await?;
        }
        let (state, Books { reports, sum }) = (self.council.state(), &mut *self.books.borrow_mut());
        let map = state.map();
        if map.shards.contains_key(&shard) && reports.get(&shard).is_none_or(|it| it.0 <= index) {
            sum.merge(&accounts);
            reports.insert(shard, (index, accounts)).inspect(|(_, old)| sum.deduct(old));
            sum.outer.retain(|project, _| map.quotas.contains_key(project));
            sum.is_counting = reports.values().any(|(_, it)| it.is_counting);
        }
        let mut others = sum.clone();
        reports.get(&shard).inspect(|(_, own)| others.deduct(own));
        Ok(Shared { others, is_whole: reports.len() == map.shards.len() })
    }

    async fn end_project(&self, project: ProjectId, why: &str) -> Answer<()> {
        let Some(quota) = self.council.state().map().quotas.get(&project).copied() else {
            return Ok(());
        };
        tracing::info!(top = %quota.top, why, "removing a quota");
        self.commit(Command::RemoveQuota(project)).await
    }
}
