//! The calls that a leader can send round a cut link.
//!
//! One list says both what may be sent that way and what every node passes on, so that the two cannot differ.

use std::time::Duration;

use baton_rpc::{MapWatch, Rpc, relay};
use baton_wire::{
    Address, Call, NodeId, Role, SessionId, ShardId,
    token::{
        Census, InUse, Purge, Push, Recall, RecallLockToken, RecallWrite, Refresh, SaveStores,
        StillOpen, YieldPages,
    },
};
use futures::future::join_all;

use crate::peer::{
    CensusOfAll, FindName, FindPlacement, Finish, Inherit, Propose, RecallAll, Resolve, Sight,
};

pub trait Relayable: Call + Clone {}

macro_rules! relayable {
    ($($call:ty),*) => {
        $(impl Relayable for $call {})*

        pub fn serve(rpc: &Rpc) {
            $(relay::serve::<$call>(rpc);)*
        }
    };
}

relayable! {
    Sight, Propose, Finish, Resolve, Inherit, FindPlacement, FindName,
    Recall, RecallWrite, Refresh, YieldPages, Push, Purge, InUse, SaveStores, Census, StillOpen,
    RecallLockToken
}

/// How long a relay waits for the slowest of its mounts. The leader asks that one again itself.
pub const GATHER_FOR: Duration = Duration::from_millis(100);

/// The same for a census, which nobody is waiting for. A relay may have to connect to its mounts first.
pub const COUNT_FOR: Duration = Duration::from_secs(1);

pub fn serve_crowds(rpc: &Rpc) {
    let relay = rpc.clone();
    rpc.serve(move |_, RecallAll(recalls)| {
        let relay = relay.clone();
        async move {
            let call = async |it: &Recall| relay.call(it.session.node, it, GATHER_FOR).await.ok();
            join_all(recalls.iter().map(call)).await
        }
    });
    rpc.restrict(RecallAll::METHOD, &[Role::Shard]);
    let relay = rpc.clone();
    rpc.serve(move |_, CensusOfAll { sessions, shard, inos }| {
        let relay = relay.clone();
        async move {
            let call = async |session: SessionId| {
                let census = Census { session, shard, inos: inos.clone() };
                relay.call(session.node, &census, COUNT_FOR).await.ok()?
            };
            join_all(sessions.into_iter().map(call)).await
        }
    });
    rpc.restrict(CensusOfAll::METHOD, &[Role::Shard]);
}

pub struct Routes(relay::Routes);

impl Routes {
    pub fn new(rpc: Rpc, map: MapWatch, shard: ShardId) -> Self {
        Self(relay::Routes::new(rpc, map, shard))
    }

    pub async fn call<C: Relayable>(&self, node: NodeId, request: &C) -> Option<C::Reply> {
        self.0.call(node, request).await
    }

    pub async fn call_within<C: Relayable>(
        &self,
        node: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Option<C::Reply> {
        self.0.call_within(node, request, timeout).await
    }

    pub async fn call_until<C: Relayable>(
        &self,
        node: NodeId,
        request: &C,
        patience: impl Future<Output = ()>,
    ) -> Option<C::Reply> {
        self.0.call_until(node, request, patience).await
    }

    pub fn expect_cut(&self, peer: Address) {
        self.0.expect_cut(peer);
    }

    pub fn forget(&self) {
        self.0.forget();
    }
}
