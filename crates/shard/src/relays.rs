//! The calls that a leader can send round a cut link.
//!
//! One list says both what may be sent that way and what every node passes on, so that the two cannot differ.

use std::time::Duration;

use baton_rpc::{MapWatch, Rpc, relay};
use baton_wire::{
    Address, Call, NodeId, ShardId,
    token::{
        Census, InUse, Purge, Push, Recall, RecallWrite, Refresh, SaveStores, StillOpen, YieldPages,
    },
};

use crate::peer::{Finish, Inherit, Propose, Resolve, Sight};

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
    Sight, Propose, Finish, Resolve, Inherit,
    Recall, RecallWrite, Refresh, YieldPages, Push, Purge, InUse, SaveStores, Census, StillOpen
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

    pub fn expect_cut(&self, peer: Address) {
        self.0.expect_cut(peer);
    }

    pub fn forget(&self) {
        self.0.forget();
    }
}
