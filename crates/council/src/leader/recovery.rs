//! Answers `baton recover`.

use std::rc::Rc;

use baton_wire::{NodeId, admin::Denied, map::Standing, recovery::Repaired};

use super::{Answer, Leader};
use crate::{
    recover::messages::{GiveUp, RefoundShards},
    state::Command,
};

impl Leader {
    pub async fn give_up(
        self: Rc<Self>,
        _: NodeId,
        GiveUp { nodes }: GiveUp,
    ) -> Answer<Result<(), Denied>> {
        self.confirm().await?;
        // The operator's machine may be the only one that cannot reach it.
        let is_in_touch = |node| {
            let state = self.council.state();
            let info = state.map().nodes.get(node);
            info.is_some_and(|it| it.stores && !it.silent && it.standing != Standing::Removed)
        };
        if nodes.iter().any(is_in_touch) {
            return Ok(Err(Denied::InTouch));
        }
        tracing::warn!(?nodes, "an operator has declared these nodes lost");
        self.log(Command::GiveUp(nodes)).await
    }

    pub async fn refound_shards(
        self: Rc<Self>,
        _: NodeId,
        RefoundShards(orders): RefoundShards,
    ) -> Answer<()> {
        for order in &orders {
            tracing::warn!(shard = %order.shard, on = ?order.origin.survivors, "an operator is refounding a shard");
        }
        self.commit(Command::RefoundShards(orders)).await
    }

    pub async fn note_repair(self: Rc<Self>, _: NodeId, Repaired(shards): Repaired) -> Answer<()> {
        self.commit(Command::Repaired(shards)).await
    }
}
