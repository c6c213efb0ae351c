//! Keeps track of the nodes' releases, and raises the cluster's level.

use std::rc::Rc;

use baton_wire::{
    Level, NodeId,
    admin::{Denied, FinishUpgrade},
    council::DeclareLevel,
};

use super::{Answer, Leader};
use crate::state::Command;

impl Leader {
    pub async fn declare_level(
        self: Rc<Self>,
        node: NodeId,
        DeclareLevel(level): DeclareLevel,
    ) -> Answer<()> {
        let recorded = self.council.state().map().nodes.get(&node).map(|info| info.level);
        if recorded == Some(level) {
            return Ok(());
        }
        self.commit(Command::DeclareLevel(node, level)).await
    }

    pub async fn finish_upgrade(
        self: Rc<Self>,
        _: NodeId,
        FinishUpgrade(level): FinishUpgrade,
    ) -> Answer<Result<(), Denied>> {
        // A seat can lead before the map has heard that its node has gone back.
        if level > Level::of_release() {
            return Ok(Err(Denied::OldRelease));
        }
        self.confirm().await?;
        let is_due = || self.council.state().map().level < level;
        if is_due() {
            self.commit(Command::RaiseLevel(level)).await?;
            if is_due() {
                return Ok(Err(Denied::OldRelease));
            }
            tracing::info!(%level, "an operator has finished an upgrade");
        }
        self.host().level().learn(level);
        // Each mounted machine then knows, and refuses to reload into an earlier release.
        let version = self.council.state().map().version;
        self.settle(version).await;
        Ok(Ok(()))
    }
}
