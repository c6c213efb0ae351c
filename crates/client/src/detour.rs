//! Reaching a shard's leader through another of its members, when the direct path fails.

use std::time::Duration;

use baton_host::Time;
use baton_rpc::CallError;
use baton_wire::{
    NodeId, ShardId,
    shard::{Answer, Ask, Detour, Header, Query, Refusal, Request, Submit},
};

use crate::Client;

/// How often the direct path is tried while a detour is in use.
const PROBE_EVERY: Duration = Duration::from_millis(500);

/// A way round to one leader.
#[derive(Clone, Copy)]
pub(crate) struct Bypass {
    leader: NodeId,
    through: NodeId,
    probe_at: Time,
}

/// What can be sent either way.
pub(crate) trait Routable:
    baton_wire::Call<Reply = Result<Answer, Refusal>> + Clone + Into<Request>
{
}
impl Routable for Ask {}
impl Routable for Submit {}

impl Client {
    /// Sends a request once. After silence, the next goes by the other kind of path.
    pub(crate) async fn send_to_leader(
        &self,
        shard: ShardId,
        leader: NodeId,
        request: &impl Routable,
        timeout: Duration,
    ) -> Result<Result<Answer, Refusal>, CallError> {
        let rpc = &self.0.rpc;
        let bypass = self.0.bypasses.borrow().get(&shard).copied();
        let Some(bypass) = bypass.filter(|bypass| bypass.leader == leader) else {
            let reply = rpc.call(leader, request, timeout).await;
            if reply.is_err() {
                self.choose_bypass(shard, leader);
            }
            return reply;
        };
        let detour = Detour { leader, request: request.clone().into() };
        self.probe(bypass, *detour.request.header());
        let reply = rpc.call(bypass.through, &detour, timeout).await;
        if !matches!(reply, Ok(Ok(_) | Err(Refusal::Working | Refusal::Advancing))) {
            self.0.bypasses.borrow_mut().remove(&shard);
        }
        reply
    }

    /// Ends the detour if the leader answers directly, as one that was only slow soon does.
    fn probe(&self, bypass: Bypass, header: Header) {
        let (now, shard) = (self.0.host.now(), header.shard);
        if now < bypass.probe_at {
            return;
        }
        self.0
            .bypasses
            .borrow_mut()
            .insert(shard, Bypass { probe_at: now + PROBE_EVERY, ..bypass });
        self.spawn(|client| async move {
            let ask = Ask { header, confirm: false, query: Query::Return { tokens: Vec::new() } };
            if client.0.rpc.call(bypass.leader, &ask, PROBE_EVERY).await.is_ok() {
                client.0.bypasses.borrow_mut().remove(&shard);
            }
        });
    }

    fn choose_bypass(&self, shard: ShardId, leader: NodeId) {
        let (map, host) = (self.0.map.get(), &self.0.host);
        let members = map.shards.get(&shard).into_iter().flat_map(|info| &info.seats.members);
        let is_fit = |node: &NodeId| {
            ![leader, host.node()].contains(node) && map.nodes.get(node).is_some_and(|n| !n.silent)
        };
        let fit: Vec<_> = members.map(|member| member.node).filter(is_fit).collect();
        if let Some(&through) = fit.get(host.random_below(fit.len() as u64) as usize) {
            let bypass = Bypass { leader, through, probe_at: Time::default() };
            self.0.bypasses.borrow_mut().insert(shard, bypass);
        }
    }
}
