//! Reaching a shard's leader through another of its members, when the direct path fails or is in doubt.

use std::{pin::pin, time::Duration};

use baton_host::Time;
use baton_rpc::CallError;
use baton_wire::{
    Call, Level, NodeId, ShardId,
    shard::{Answer, Ask, Detour, Header, Probe, Refusal, Request, Submit},
    timing::{ASK_AGAIN_AFTER, HOLD, QUEUED_MAX},
};

use crate::Client;

/// Silence shows a lost packet only on a link that has ever answered within this time.
const NEAR_WITHIN: Duration = Duration::from_millis(25);
/// The longest that a call waits behind earlier ones.
const CALL_MAX: Duration = Duration::from_secs(600);

/// A way round to one leader.
#[derive(Clone, Copy)]
pub(crate) struct Bypass {
    leader: NodeId,
    through: NodeId,
    since: Time,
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
    fn header(&self) -> Header;
}

impl Routable for Ask {
    fn header(&self) -> Header {
        self.header
    }
}

impl Routable for Submit {
    fn header(&self) -> Header {
        self.header
    }
}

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
            let reply = self.call_leader(leader, request, timeout).await;
            if reply.is_err() {
                self.0
                    .bypasses
                    .borrow_mut()
                    .extend(self.new_bypass(shard, leader).map(|it| (shard, it)));
            }
            return reply;
        };
        let detour = Detour { leader, request: request.clone().into(), is_hedge: false };
        self.probe(leader, request.header());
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

    pub(crate) fn end_detour(&self, shard: ShardId, leader: NodeId) {
        if self.bypass(shard, leader).is_some() {
            self.0.bypasses.borrow_mut().remove(&shard);
        }
    }

    pub(crate) fn quickest_reply(&self, node: NodeId) -> Option<Duration> {
        self.0.last_replies.borrow().get(&node).map(|it| it.quickest)
    }

    /// Repeats a request to a silent leader through another member. A change is still applied once (I6). If that
    /// is answered first, later requests go the same way.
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
            && self.quickest_reply(leader).is_none_or(|it| it <= NEAR_WITHIN)
            && host.backlogs().is_empty();
        let detour =
            may_help.then(|| Detour { leader, request: request.clone().into(), is_hedge: true })?;
        let bypass = match self.bypass(shard, leader) {
            Some(bypass) => (bypass.since > sent).then_some(bypass)?,
            None => self.new_bypass(shard, leader)?,
        };
        let reply =
            Some(self.0.rpc.call(bypass.through, &detour, CALL_MAX).await).filter(is_leaders)?;
        if !self.is_late(shard, leader) {
            self.0.bypasses.borrow_mut().insert(shard, bypass);
        }
        Some(reply)
    }

    /// Makes a direct call. It does not time out while the leader says that it is late, since it is queued there.
    async fn call_leader(
        &self,
        leader: NodeId,
        request: &impl Routable,
        timeout: Duration,
    ) -> Reply {
        let (host, sent, header) = (&self.0.host, self.0.host.now(), request.header());
        let mut call = pin!(self.call_noted(leader, request));
        // Even a request that is held has been answered by then, unless the leader is late.
        let mut look_at = sent + timeout - HOLD;
        loop {
            if let Ok(reply) = host.timeout(look_at - host.now(), &mut call).await {
                return reply;
            }
            let (now, mut deadline) = (host.now(), self.deadline(leader, sent, timeout));
            let probes = self.probes(header.shard, leader);
            if host.level().get() >= Probe::LEVEL {
                self.probe(leader, header);
                deadline = deadline.max((probes.late_until + HOLD * 2).min(sent + ASK_AGAIN_AFTER));
            }
            if now >= deadline {
                // A leader that is there has dropped it for its age, even if it has caught up since.
                let is_there = now < probes.late_until.max(probes.answered_at + timeout);
                let was_dropped = is_there && now - sent >= QUEUED_MAX;
                return if was_dropped {
                    Ok(Err(Refusal::Working))
                } else {
                    Err(CallError::TimedOut)
                };
            }
            look_at = deadline.min(now + HOLD);
        }
    }

    async fn call_in_turn(&self, member: NodeId, detour: &Detour, timeout: Duration) -> Reply {
        let (host, sent) = (&self.0.host, self.0.host.now());
        let (mut call, mut deadline) = (pin!(self.call_noted(member, detour)), sent + timeout);
        while host.now() < deadline {
            if let Ok(reply) = host.timeout(deadline - host.now(), &mut call).await {
                return reply;
            }
            deadline = self.deadline(member, sent, timeout);
        }
        Err(CallError::TimedOut)
    }

    /// A call does not time out while earlier ones are still being answered. On a slow link it is queued behind
    /// those, and repeating it would only lengthen the queue.
    fn deadline(&self, node: NodeId, sent: Time, timeout: Duration) -> Time {
        let last = self.0.last_replies.borrow().get(&node).copied().filter(|it| it.sent <= sent);
        // A server holds a request for less than half of the timeout, so that alone excuses nothing.
        last.map_or(sent, |it| it.arrived + timeout / 2).max(sent + timeout)
    }

    async fn call_noted<C: Call>(&self, node: NodeId, request: &C) -> Result<C::Reply, CallError> {
        let sent = self.0.host.now();
        let reply = self.0.rpc.call(node, request, CALL_MAX).await?;
        let arrived = self.0.host.now();
        let last = LastReply { sent, arrived, quickest: arrived - sent };
        let mut replies = self.0.last_replies.borrow_mut();
        let known = replies.entry(node).or_insert(last);
        *known = LastReply { quickest: known.quickest.min(last.quickest), ..last };
        Ok(reply)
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
        Some(Bypass { leader, through, since: host.now() })
    }
}

/// Whether a detour has reached a leader that is serving.
fn is_leaders(reply: &Reply) -> bool {
    matches!(reply, Ok(Ok(_) | Err(Refusal::Working | Refusal::Advancing)))
}
