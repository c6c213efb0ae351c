//! Sets and removes quotas, takes the shards' reports, and reserves room for them.

use std::rc::Rc;

use baton_consensus::NotLeader;
use baton_wire::{
    Address, NodeId, ProjectId, Role,
    quota::{
        Rejected, RemoveQuota, Reserve, SetQuota, ShareAccounts, Shared, WantAccounts, report_gap,
    },
};

use super::{Answer, Leader};
use crate::state::Command;

/// How often a reservation that waits is looked at again, between two reports of a shard.
const LOOKS_PER_GAP: u32 = 4;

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
        report: ShareAccounts,
    ) -> Answer<Shared> {
        for project in &report.gone {
            self.end_project(*project, "its directory is gone").await?;
        }
        let (state, shard) = (self.council.state(), report.shard);
        self.books.borrow_mut().enter(state.map(), report);
        self.send_polls();
        Ok(self.books.borrow().share_with(state.map(), shard))
    }

    pub async fn reserve(
        self: Rc<Self>,
        _: NodeId,
        Reserve { report, ticket, growths, is_move }: Reserve,
    ) -> Answer<Vec<ProjectId>> {
        let key = (report.shard, ticket);
        self.books.borrow_mut().enter(self.council.state().map(), report);
        let pause = report_gap(self.council.state().map().shards.len()) / LOOKS_PER_GAP;
        loop {
            let lacking = self.books.borrow_mut().reserve(
                self.council.state().map(),
                key,
                &growths,
                is_move,
                self.host().now(),
            );
            self.send_polls();
            match lacking {
                None => self.host().sleep(pause).await,
                // A later leader may have raised the quota, or given the room away.
                Some(lacking) => return self.confirm().await.map(|()| lacking),
            }
        }
    }

    fn send_polls(&self) {
        let state = self.council.state();
        for (shard, poll) in self.books.borrow_mut().to_nudge.drain(..) {
            if let Some(node) = state.map().shards.get(&shard).and_then(|it| it.leader) {
                self.rpc.cast(Address { node, role: Role::Shard }, &WantAccounts { shard, poll });
            }
        }
    }

    async fn end_project(&self, project: ProjectId, why: &str) -> Answer<()> {
        let Some(quota) = self.council.state().map().quotas.get(&project).copied() else {
            return Ok(());
        };
        tracing::info!(top = %quota.top, why, "removing a quota");
        self.commit(Command::RemoveQuota(project)).await
    }
}
