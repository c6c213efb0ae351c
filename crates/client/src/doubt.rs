//! Telling a shard's members that their leader has fallen silent, so that they look for themselves.

use std::{future::pending, time::Duration};

use baton_host::race;
use baton_wire::{Address, NodeId, Role, ShardId, shard::Doubt};

use crate::{Client, request::Channel};

/// How long a leader that has a request may say nothing at all to this mount.
const DOUBT_AFTER: Duration = Duration::from_millis(100);

impl Client {
    /// Waits for a reply. If it is late, and so are all others, the shard's members hear so once.
    pub(crate) async fn await_or_doubt<T>(
        &self,
        channel: &Channel,
        leader: NodeId,
        reply: impl Future<Output = T>,
    ) -> T {
        let (host, sent) = (&self.0.host, self.0.host.now());
        let doubt = async {
            host.sleep_until(sent + DOUBT_AFTER).await;
            while host.now() - channel.quiet_since.get() < DOUBT_AFTER {
                host.sleep_until(channel.quiet_since.get() + DOUBT_AFTER).await;
            }
            channel.quiet_since.set(host.now());
            self.doubt(channel.shard, leader);
            pending().await
        };
        let reply = race(reply, doubt).await.into_inner();
        channel.quiet_since.set(host.now());
        reply
    }

    fn doubt(&self, shard: ShardId, leader: NodeId) {
        let map = self.0.map.get();
        let members = map.shards.get(&shard).into_iter().flat_map(|info| &info.seats.members);
        for node in members.map(|member| member.node).filter(|node| *node != leader) {
            self.0.rpc.cast(Address { node, role: Role::Shard }, &Doubt { shard });
        }
    }
}
