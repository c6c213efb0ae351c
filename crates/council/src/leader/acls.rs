//! Answers shards, mounts and operators about [access control lists](baton_wire::acl).

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use baton_wire::{
    NodeId, ShardId,
    acl::{self, DeclareAcls, DroppedAcls, ReportAcls, Stage, SurveyAcls, Verdict, WantAcls},
};

use super::{Answer, Leader};
use crate::state::{AclCommand, Command, State};

/// An epoch, and the shards whose last report in it was of none.
#[derive(Default)]
pub struct Survey(RefCell<(u64, BTreeSet<ShardId>)>);

impl Leader {
    pub async fn want_acls(self: Rc<Self>, _: NodeId, _: WantAcls) -> Answer<Verdict> {
        self.confirm().await?;
        let mut has_declared = false;
        loop {
            let stage = self.council.state().map().acls.stage;
            // A refusal would have `mv` drop the list and go on.
            if self.council.state().map().has_absent_mark() {
                has_declared |= stage != Stage::Declared;
                self.end_absent_marks().await?;
            } else if matches!(stage, Stage::Barring | Stage::Absent) {
                self.commit_on_acls(AclCommand::Want).await?;
            }
            let verdict = self.await_marks().await;
            if verdict.is_allowed {
                // Only an operator's declaration is to outlast the tree's lists.
                if has_declared {
                    self.commit_on_acls(AclCommand::Survey).await?;
                }
                return Ok(verdict);
            }
        }
    }

    /// Once an expiry has settled, the session's last window is over, and its supervisor has dropped the answers.
    async fn end_absent_marks(&self) -> Answer<()> {
        let absent = |state: &State| {
            Vec::from_iter(state.map().marked().filter(|node| !state.map().is_mounted(*node)))
        };
        let have_settled = |state: &State| {
            let map = state.map();
            absent(state).iter().all(|node| map.sessions[node].expiry <= map.expiry_settled)
        };
        self.council.until(have_settled).await;
        let without = absent(&self.council.state());
        self.commit_on_acls(AclCommand::Declare { without, without_forgotten: true }).await
    }

    pub async fn dropped_acls(self: Rc<Self>, node: NodeId, said: DroppedAcls) -> Answer<()> {
        let is_news = |state: &State| {
            let acls = state.map().acls;
            acls.epoch == said.epoch && acls.stage != Stage::Absent && state.map().is_marked(node)
        };
        if is_news(&self.council.state()) {
            self.commit_on_acls(AclCommand::Dropped { node, epoch: said.epoch }).await?;
        }
        Ok(())
    }

    pub async fn report_acls(self: Rc<Self>, _: NodeId, report: ReportAcls) -> Answer<()> {
        let ReportAcls { shard, epoch, has_any } = report;
        let acls = self.council.state().map().acls;
        let shards = self.council.state().map().shards.len();
        if epoch != acls.epoch || shard.0 as usize >= shards {
            return Ok(());
        }
        let is_news = {
            let (surveyed, clean) = &mut *self.acl_survey.0.borrow_mut();
            if std::mem::replace(surveyed, epoch) != epoch {
                clean.clear();
            }
            let _ = if has_any { clean.remove(&shard) } else { clean.insert(shard) };
            if has_any { acls.stage != Stage::Present } else { clean.len() == shards }
        };
        if is_news {
            self.commit_on_acls(AclCommand::Surveyed { epoch, shards, has_any }).await?;
        }
        Ok(())
    }

    pub async fn declare_acls(self: Rc<Self>, _: NodeId, asked: DeclareAcls) -> Answer<bool> {
        let DeclareAcls { without, without_forgotten } = asked;
        self.confirm().await?;
        let is_done = |state: &State| {
            state.map().acls.stage == Stage::Declared && !state.map().has_absent_mark()
        };
        if !is_done(&self.council.state()) {
            if !without.is_empty() || without_forgotten {
                tracing::warn!(nodes = ?without, "an operator allows access control lists without absent mounts");
            }
            self.commit_on_acls(AclCommand::Declare { without, without_forgotten }).await?;
        }
        Ok(self.await_marks().await.is_allowed)
    }

    pub async fn survey_acls(self: Rc<Self>, _: NodeId, _: SurveyAcls) -> Answer<()> {
        self.commit_on_acls(AclCommand::Survey).await
    }

    async fn await_marks(&self) -> Verdict {
        self.council.until(|it| it.map().allows_acls() || it.map().has_absent_mark()).await;
        let state = self.council.state();
        Verdict { is_allowed: state.map().allows_acls(), version: state.map().version }
    }

    /// Below their level lists are always allowed.
    async fn commit_on_acls(&self, command: AclCommand) -> Answer<()> {
        let level = self.council.state().map().level;
        if level < acl::LEVEL {
            return Ok(());
        }
        // The entry is written at the host's level, which may be a moment behind the map's.
        self.host().level().learn(level);
        self.commit(Command::Acls(command)).await
    }
}
