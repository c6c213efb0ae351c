//! Reaching a shard's leader through another of its members, when the direct path fails or is in doubt.

use std::{pin::pin, time::Duration};

use baton_host::Time;
use baton_rpc::CallError;
use baton_wire::{
    Call, Level, NodeId, ShardId,
    shard::{Answer, Ask, Detour, Header, Query, Refusal, Request, Submit},
};

use crate::Client;

/// How often the direct path is tried while a detour is in use.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// A leader answers a probe at once, so after this long a packet has been lost...
const PROBE_WITHIN: Duration = Duration::from_millis(50);
/// ...unless it has never answered within this time.
const NEAR_WITHIN: Duration = Duration::from_millis(25);
/// The longest that a call waits behind earlier ones.
const QUEUED_MAX: Duration = Duration::from_secs(600);

/// A way round to one leader.
#[derive(Clone, Copy)]
pub(crate) struct Bypass {
    leader: NodeId,
    through: NodeId,
    since: Time,
    probe_at: Time,
}

/// When a node's shards last answered, and when that request had been sent.
#[derive(Clone, Copy)]
pub(crate) struct LastReply {
    sent: Time,
    arrived: Time,
    /// The least time that any has taken.
    quickest: Duration,
}

pub(crate) type Reply = Result<Result<Answer, Refusal>, CallError>;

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
    ) -> Reply {
        let Some(bypass) = self.bypass(shard, leader) else {
            let reply = self.call_in_turn(leader, request, timeout).await;
            if reply.is_err() {
                self.0
                    .bypasses
                    .borrow_mut()
                    .extend(self.new_bypass(shard, leader).map(|it| (shard, it)));
            }
            return reply;
        };
        let detour = Detour { leader, request: request.clone().into(), is_hedge: false };
        self.probe(bypass, *detour.request.header());
        let reply = self.call_in_turn(bypass.through, &detour, timeout).await;
        if !is_leaders(&reply) {
            self.0.bypasses.borrow_mut().remove(&shard);
        }
        reply
    }

    fn bypass(&self, shard: ShardId, leader: NodeId) -> Option<Bypass> {
        self.0.bypasses.borrow().get(&shard).copied().filter(|bypass| bypass.leader == leader)
    }

    /// Whether a request that was sent then has gone by a path that another has since found silent.
    pub(crate) fn is_bypassed_since(&self, shard: ShardId, leader: NodeId, sent: Time) -> bool {
        self.bypass(shard, leader).is_some_and(|bypass| bypass.since > sent)
    }

    /// Repeats a late request through another member, if it is the path that is silent and not the leader that is
    /// holding it. A change is still applied once (I6). If that is answered first, later requests go the same way.
    pub(crate) async fn hedge(
        &self,
        shard: ShardId,
        leader: NodeId,
        (request, sent): (&impl Routable, Time),
    ) -> Option<Reply> {
        let host = &self.0.host;
        // On a long or full link a copy would only lengthen the queue.
        let may_help = host.level().get() >= Level(9)
            && leader != host.node()
            && self
                .0
                .last_replies
                .borrow()
                .get(&leader)
                .is_none_or(|it| it.quickest <= NEAR_WITHIN)
            && host.backlogs().is_empty();
        let detour =
            may_help.then(|| Detour { leader, request: request.clone().into(), is_hedge: true })?;
        let bypass = match self.bypass(shard, leader) {
            Some(bypass) => (bypass.since > sent).then_some(bypass)?,
            None => {
                let probe = probe_with(*detour.request.header());
                self.0.rpc.call(leader, &probe, PROBE_WITHIN).await.err()?;
                self.new_bypass(shard, leader)?
            }
        };
        let reply =
            Some(self.0.rpc.call(bypass.through, &detour, QUEUED_MAX).await).filter(is_leaders)?;
        self.0.bypasses.borrow_mut().insert(shard, bypass);
        Some(reply)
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
                    let arrived = host.now();
                    let last = LastReply { sent, arrived, quickest: arrived - sent };
                    let mut replies = self.0.last_replies.borrow_mut();
                    let known = replies.entry(node).or_insert(last);
                    *known = LastReply { quickest: known.quickest.min(last.quickest), ..last };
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
            if client.0.rpc.call(bypass.leader, &probe_with(header), PROBE_EVERY).await.is_ok() {
                client.0.bypasses.borrow_mut().remove(&shard);
            }
        });
    }

    fn new_bypass(&self, shard: ShardId, leader: NodeId) -> Option<Bypass> {
        let (map, host) = (self.0.map.get(), &self.0.host);
        let members = map.shards.get(&shard).into_iter().flat_map(|info| &info.seats.members);
        let is_fit = |node: &NodeId| {
            ![leader, host.node()].contains(node)
                && map.nodes.get(node).is_some_and(|n| !n.silent && !n.is_slow)
        };
        let fit: Vec<_> = members.map(|member| member.node).filter(is_fit).collect();
        let through = *fit.get(host.random_below(fit.len() as u64) as usize)?;
        Some(Bypass { leader, through, since: host.now(), probe_at: Time::default() })
    }
}

fn probe_with(header: Header) -> Ask {
    Ask { header, confirm: false, query: Query::Return { tokens: Vec::new() } }
}

/// Whether a detour has reached a leader that is serving.
fn is_leaders(reply: &Reply) -> bool {
    matches!(reply, Ok(Ok(_) | Err(Refusal::Working | Refusal::Advancing)))
}
