//! Reaching a shard's leader through another of its members, when the direct path fails.

use std::{pin::pin, time::Duration};

use baton_host::Time;
use baton_rpc::CallError;
use baton_wire::{
    Call, NodeId, ShardId,
    shard::{Answer, Ask, Detour, Header, Query, Refusal, Request, Submit},
};

use crate::Client;

/// How often the direct path is tried while a detour is in use.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// The longest that a call waits behind earlier ones.
const QUEUED_MAX: Duration = Duration::from_secs(600);

/// A way round to one leader.
#[derive(Clone, Copy)]
pub(crate) struct Bypass {
    leader: NodeId,
    through: NodeId,
    probe_at: Time,
}

/// When a node's shards last answered, and when that request had been sent.
#[derive(Clone, Copy)]
pub(crate) struct LastReply {
    sent: Time,
    arrived: Time,
}

/// What can be sent either way.
pub(crate) trait Routable:
    Call<Reply = Result<Answer, Refusal>> + Clone + Into<Request>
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
        let bypass = self.0.bypasses.borrow().get(&shard).copied();
        let Some(bypass) = bypass.filter(|bypass| bypass.leader == leader) else {
            let reply = self.call_in_turn(leader, request, timeout).await;
            if reply.is_err() {
                self.choose_bypass(shard, leader);
            }
            return reply;
        };
        let detour = Detour { leader, request: request.clone().into() };
        self.probe(bypass, *detour.request.header());
        let reply = self.call_in_turn(bypass.through, &detour, timeout).await;
        if !matches!(reply, Ok(Ok(_) | Err(Refusal::Working | Refusal::Advancing))) {
            self.0.bypasses.borrow_mut().remove(&shard);
        }
        reply
    }

    /// Makes a call that does not time out while earlier ones are still being answered. On a slow link
    /// it is queued behind those, and repeating it would only lengthen the queue.
    async fn call_in_turn<C: Call>(
        &self,
        node: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        let (host, sent) = (&self.0.host, self.0.host.now());
        let (mut call, mut deadline) =
            (pin!(self.0.rpc.call(node, request, QUEUED_MAX)), sent + timeout);
        while host.now() < deadline {
            if let Ok(reply) = host.timeout(deadline - host.now(), &mut call).await {
                if reply.is_ok() {
                    let last = LastReply { sent, arrived: host.now() };
                    self.0.last_replies.borrow_mut().insert(node, last);
                }
                return reply;
            }
            // A server holds a request for less than half of the timeout, so that alone excuses nothing.
            if let Some(last) = self.0.last_replies.borrow().get(&node).filter(|it| it.sent <= sent)
            {
                deadline = last.arrived + timeout / 2;
            }
        }
        Err(CallError::TimedOut)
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
