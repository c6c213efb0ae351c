//! Takes each council call to the leader: by answering it, pointing the way, or relaying it.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, Map, race};
use baton_rpc::{Rank, Ration, Seed};
use baton_wire::{
    Address, Call, Cast, Level, NodeId, Role,
    admin::{GetMap, GetStatus},
    council::{Join, Leave, Led, Nudge, Redirect, Relay, Renew, RenewWithWindow, ResignCouncil},
    map::{ClusterMap, Standing},
    timing::{HOLD, RESIGN_DELAY_MAX},
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{LocalBoxFuture, join_all},
};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    Agent,
    batches::{ANSWER_WITHIN, ANSWERS_BYTES_MAX},
};
use crate::{
    LABEL_MAX,
    leader::{Answer, Leader},
    messages::{CheckIn, Disclaim, Forward, ForwardAll, Register, Report, Round, RoundAnswer},
    recover::messages::GetLife,
};

/// How long a call is held in the hope of an election's end, so that callers do not spin.
const ELECTION_WAIT: Duration = Duration::from_millis(100);
/// Longer than the leader holds a call, and shorter than the caller waits for us.
pub(super) const FORWARD_WAIT: Duration = HOLD.saturating_add(Duration::from_millis(150));
/// A caller that has no map yet waits up to this long for a seat.
const ENTRY_AWAITED: Duration = HOLD.saturating_mul(8);
/// A node with no seat points to the leader that answered it within this time.
const HINT_AGE_MAX: Duration = Duration::from_secs(1);

/// An honest mount has a few small requests in hand. Any more could queue in front of renewals.
const RATION: Ration = Ration { requests: 32, bytes: 64 * 1024, largest: 16 * 1024 };
/// The calls whose answers tell a node that it was removed. It may make no others.
const FOR_THE_REMOVED: [u16; 9] = [
    GetLife::METHOD,
    Nudge::METHOD,
    Join::METHOD,
    Renew::METHOD,
    Leave::METHOD,
    CheckIn::METHOD,
    Disclaim::METHOD,
    Register::METHOD,
    Report::METHOD,
];

const ANYONE: &[Role] = &[Role::Council, Role::Shard, Role::Store, Role::Mount, Role::Admin];

/// Those who have joined come first, and then those who lack only the map. So a crowd is let in as fast as it can be served.
fn rank(method: u16, is_first: bool) -> Rank {
    match method {
        Join::METHOD | CheckIn::METHOD | Register::METHOD => Rank::InTurn(ENTRY_AWAITED),
        // Every node that is stopped or reloaded asks for one of these, and they are large.
        GetMap::METHOD | GetStatus::METHOD => Rank::InTurn(ENTRY_AWAITED),
        _ if is_first => Rank::First,
        _ => Rank::AtOnce,
    }
}

type Carry<C, T> = fn(Rc<Agent>, Address, C) -> LocalBoxFuture<'static, Led<T>>;

/// What a seat must know of one kind of call.
struct Handling<C, T> {
    endpoint: fn(&C) -> Option<&String>,
    /// Its sender is a mount or an agent that has only just begun, and so loses no window by being sent to another seat.
    is_first: fn(&C) -> bool,
    /// How a seat that does not lead answers it in a crowded cluster.
    carry: Carry<C, T>,
}

impl<C, T> Handling<C, T> {
    fn regular(is_first: fn(&C) -> bool, carry: Carry<C, T>) -> Self {
        Self { endpoint: |_| None, is_first, carry }
    }
}

/// How a call has come to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Direct,
    /// Its sender has failed to reach the node that it was sent to.
    Relayed,
    /// From another seat, so it goes no further.
    Forwarded,
}

/// Answers an encoded request with an encoded reply.
type Route = Box<dyn Fn(Address, &[u8], Way) -> Option<LocalBoxFuture<'static, Bytes>>>;

struct Routes {
    agent: Rc<Agent>,
    by_method: Map<u16, Route>,
}

impl Agent {
    pub(super) fn serve_council_calls(self: &Rc<Self>) {
        let mut routes = Routes { agent: self.clone(), by_method: Map::default() };
        routes.add_with(&[Role::Mount], Leader::join, |join: &Join| Some(&join.endpoint));
        routes.add(&[Role::Mount], Leader::declare_level);
        routes.add_with(&[Role::Mount], Leader::declare_endpoint, |it| Some(&it.0));
        routes.add_handled(
            &[Role::Mount],
            Leader::renew,
            Handling::regular(
                |it: &Renew| it.have == 0,
                |agent, from, renew| agent.carry_renewal(from, renew, false).boxed_local(),
            ),
        );
        routes.add_handled(
            &[Role::Mount],
            Leader::renew_with_window,
            Handling::regular(
                |_| false,
                |agent, from, RenewWithWindow(renew)| {
                    agent.carry_renewal(from, renew, true).boxed_local()
                },
            ),
        );
        routes.add(&[Role::Mount], Leader::leave);
        routes.add(&[Role::Mount], Leader::report_crash);
        routes.add(ANYONE, Leader::need_trio);
        routes.add(&[Role::Shard], Leader::announce);
        routes.add(&[Role::Shard], Leader::find_straggler);
        routes.add(&[Role::Shard], Leader::revoke);
        routes.add(&[Role::Shard], Leader::begin_revoke);
        routes.add(&[Role::Shard], Leader::await_revoke);
        routes.add(&[Role::Shard], Leader::is_out_of_touch);
        routes.add(&[Role::Shard], Leader::report_seats);
        routes.add(&[Role::Store], Leader::report_complete);
        routes.add(&[Role::Store], Leader::report_no_loss);
        routes.add_with(&[Role::Council], Leader::check_in, |it: &CheckIn| Some(&it.endpoint));
        routes.add_with(&[Role::Council], Leader::register, |it| Some(&it.endpoint));
        routes.add(&[Role::Council], Leader::disclaim);
        routes.add_handled(
            &[Role::Council],
            Leader::report,
            Handling::regular(
                |it: &Report| it.version() == 0,
                |agent, from, report| agent.carry_report(from, report).boxed_local(),
            ),
        );
        routes.add(&[Role::Admin, Role::Council], Leader::get_status);
        routes.add(&[Role::Admin], Leader::get_map);
        routes.add_policy(Leader::finish_upgrade);
        routes.add_policy(Leader::set_standing);
        routes.add_policy(Leader::park);
        routes.add_policy(Leader::invite);
        routes.add_policy(Leader::invite_limited);
        routes.add(&[Role::Admin], Leader::admit);
        routes.add(&[Role::Admin], Leader::evict);
        routes.add(&[Role::Admin], Leader::declare_dead);
        routes.add(&[Role::Admin], Leader::write_off);
        routes.add(&[Role::Admin], Leader::write_off_disks);
        routes.add(&[Role::Admin], Leader::abandon);
        routes.add(&[Role::Admin], Leader::give_up);
        routes.add(&[Role::Admin], Leader::refound_shards);
        routes.add(&[Role::Admin], Leader::note_repair);
        routes.add_policy(Leader::set_rebuild_cap);
        routes.add_policy(Leader::take_snapshot);
        routes.add_policy(Leader::drop_snapshot);
        routes.add_policy(Leader::set_schedule);
        routes.add(&[Role::Shard], Leader::report_pinned);
        routes.add(&[Role::Shard], Leader::want_acls);
        routes.add(&[Role::Shard], Leader::report_acls);
        routes.add(&[Role::Mount], Leader::dropped_acls);
        routes.add_policy_of(&[Role::Admin, Role::Council], Leader::declare_acls);
        routes.add_policy(Leader::survey_acls);
        routes.add_policy(Leader::set_quota);
        routes.add_policy(Leader::remove_quota);
        routes.add(&[Role::Shard], Leader::share_accounts);
        routes.add(&[Role::Shard], Leader::reserve);

        let routes = Rc::new(routes);
        let relayer = routes.clone();
        self.rpc.serve_ranked(
            |_, relay: &Relay| rank(relay.method, false),
            move |from, relay: Relay| relayer.clone().relay(from, relay),
        );
        let unpacker = routes.clone();
        self.rpc.serve(move |seat, round: Round| unpacker.clone().take_round(seat, round));
        let unpacker = routes.clone();
        self.rpc.serve(move |seat, all: ForwardAll| unpacker.clone().take_batch(seat, all));
        self.rpc.serve_ranked(
            |_, it: &Forward| rank(it.relay.method, false),
            move |seat, forward: Forward| routes.clone().take_forward(seat, forward),
        );
        let agent = self.clone();
        self.rpc.serve(move |from, ResignCouncil| agent.clone().resign(from));

        let agent = self.clone();
        self.rpc.screen(move |from, method| {
            (FOR_THE_REMOVED.contains(&method) || !agent.has_removed(from.node))
                && agent.is_within_limits(from, method)
        });
        self.rpc.ration(RATION);
    }

    pub(super) fn has_removed(&self, node: NodeId) -> bool {
        let history = self.history.borrow();
        history.map().nodes.get(&node).is_some_and(|info| info.standing == Standing::Removed)
            || history.map().has_forgotten(node)
    }

    fn is_within_limits(&self, from: Address, method: u16) -> bool {
        self.history.borrow().map().lets_send(from, method)
    }

    async fn resign(self: Rc<Self>, from: Address) {
        let group = self.seat.borrow().as_ref().map(|seat| seat.group.clone());
        if from == (Address { node: self.host().node(), role: Role::Admin })
            && let Some(group) = group.filter(|group| group.leading().is_some())
        {
            if let Some(leader) = self.leader() {
                let _ = self.host().timeout(RESIGN_DELAY_MAX, leader.await_lull()).await;
            }
            group.transfer(None);
            let is_over = || group.leading().is_none() && group.leader().is_some();
            let _ = self.host().timeout(HOLD, group.changed().until(is_over)).await;
        }
    }

    /// An operator's calls are few, and may be long, so they go to the leader. So do those that come to a node with no seat.
    fn serves_crowd(&self, from: Address) -> bool {
        from.role != Role::Admin && self.identity.borrow().seat.is_some() && self.is_crowded()
    }

    async fn answer<T, F>(&self, work: impl FnOnce(Rc<Leader>) -> F) -> Led<T>
    where
        F: Future<Output = Answer<T>>,
    {
        let deadline = self.host().now() + HOLD;
        let is_decided = || self.leader().is_some() || self.hint().is_some();
        let patience = if !is_decided() && self.is_crowded() { HOLD } else { ELECTION_WAIT };
        let _ = self.host().timeout(patience, self.changed.until(is_decided)).await;
        let Some(leader) = self.leader() else {
            let stays = self.is_taking_office() && self.is_crowded();
            return Err(if stays { Redirect::Working } else { Redirect::NotLeader(self.hint()) });
        };
        match self.host().timeout(deadline - self.host().now(), work(leader)).await {
            Ok(answer) => answer.map_err(|_| Redirect::NotLeader(self.hint())),
            Err(_) => Err(Redirect::Working),
        }
    }

    pub(super) fn leader(&self) -> Option<Rc<Leader>> {
        let seat = self.seat.borrow();
        seat.as_ref().filter(|it| it.council.state().map().life >= self.life())?.leader.clone()
    }

    /// Whether this seat has been elected, and has yet to commit an entry, or to found the cluster.
    pub(super) fn is_taking_office(&self) -> bool {
        self.raft_leader() == Some(self.host().node())
            && self.seat.borrow().as_ref().is_some_and(|seat| seat.leader.is_none())
    }

    /// The leader according to this node's own replica.
    pub(super) fn raft_leader(&self) -> Option<NodeId> {
        self.seat.borrow().as_ref()?.group.leader()
    }

    /// Another node that seems to lead.
    pub(super) fn hint(&self) -> Option<Seed> {
        let heard = self.heard.get().filter(|(_, sent)| self.host().now() - *sent < HINT_AGE_MAX);
        let node = self.raft_leader().or(heard.map(|(leader, _)| leader))?;
        let in_map = |map: &ClusterMap| map.nodes.get(&node).map(|info| info.endpoint.clone());
        // Until the disk has been checked, only the replica may know of a recent seat.
        let in_log = || in_map(self.seat.borrow().as_ref()?.council.state().map());
        let saved =
            || self.identity.borrow().peers.iter().find(|it| it.0 == node).map(|it| it.1.clone());
        let endpoint = in_map(self.history.borrow().map()).or_else(saved).or_else(in_log)?;
        (node != self.host().node()).then_some((node, endpoint))
    }
}

impl Routes {
    fn add<C, T, F>(&mut self, roles: &'static [Role], handler: fn(Rc<Leader>, NodeId, C) -> F)
    where
        C: Call<Reply = Led<T>>,
        T: Serialize + DeserializeOwned + 'static,
        F: Future<Output = Answer<T>> + 'static,
    {
        self.add_with(roles, handler, |_| None);
    }

    /// For an operator's change of the [policy](crate::policy).
    fn add_policy<C, T, F>(&mut self, handler: fn(Rc<Leader>, NodeId, C) -> F)
    where
        C: Call<Reply = Led<T>>,
        T: Serialize + DeserializeOwned + 'static,
        F: Future<Output = Answer<T>> + 'static,
    {
        self.add_policy_of(&[Role::Admin], handler);
    }

    fn add_policy_of<C, T, F>(
        &mut self,
        roles: &'static [Role],
        handler: fn(Rc<Leader>, NodeId, C) -> F,
    ) where
        C: Call<Reply = Led<T>>,
        T: Serialize + DeserializeOwned + 'static,
        F: Future<Output = Answer<T>> + 'static,
    {
        let decide = move |leader: Rc<Leader>, node, request| async move {
            let answer = handler(leader.clone(), node, request).await?;
            leader.await_policy_stored().await;
            Ok(answer)
        };
        self.add_with(roles, decide, |_| None);
    }

    /// For a request from a node that may not be in the map, and so says where it listens.
    fn add_with<C, T, F>(
        &mut self,
        roles: &'static [Role],
        handler: impl Fn(Rc<Leader>, NodeId, C) -> F + Copy + 'static,
        endpoint: fn(&C) -> Option<&String>,
    ) where
        C: Call<Reply = Led<T>>,
        T: Serialize + DeserializeOwned + 'static,
        F: Future<Output = Answer<T>> + 'static,
    {
        let handling = Handling {
            endpoint,
            is_first: |_| [Join::METHOD, CheckIn::METHOD].contains(&C::METHOD),
            carry: |agent, from, request| {
                async move { agent.carry(from, &request).await }.boxed_local()
            },
        };
        self.add_handled(roles, handler, handling);
    }

    fn add_handled<C, T, F>(
        &mut self,
        roles: &'static [Role],
        handler: impl Fn(Rc<Leader>, NodeId, C) -> F + Copy + 'static,
        Handling { endpoint, is_first, carry }: Handling<C, T>,
    ) where
        C: Call<Reply = Led<T>>,
        T: Serialize + DeserializeOwned + 'static,
        F: Future<Output = Answer<T>> + 'static,
    {
        let agent = self.agent.clone();
        let serve = move |from: Address, request: C, way: Way| {
            let agent = agent.clone();
            async move {
                let endpoint = endpoint(&request);
                if !roles.contains(&from.role) || endpoint.is_some_and(|it| it.len() > LABEL_MAX) {
                    tracing::warn!(?from, method = C::METHOD, "refused a call that is not allowed");
                    return Err(Redirect::NotLeader(None));
                }
                endpoint.into_iter().for_each(|it| agent.host().introduce(from.node, it));
                if let Some(endpoint) = endpoint.filter(|_| from.role == Role::Council) {
                    agent.seekers.borrow_mut().insert(from.node, endpoint.clone());
                }
                if way != Way::Forwarded && agent.serves_crowd(from) {
                    if way == Way::Direct
                        && let Some(seat) = agent.send_on(from, is_first(&request))
                    {
                        return Err(Redirect::NotLeader(Some(seat)));
                    }
                    if agent.leader().is_none() {
                        return carry(agent, from, request).await;
                    }
                }
                agent.answer(|leader| handler(leader, from.node, request)).await
            }
        };
        let direct = serve.clone();
        let rank = move |_, request: &C| rank(C::METHOD, is_first(request));
        self.agent.rpc.serve_ranked(rank, move |from, request| direct(from, request, Way::Direct));
        let level = self.agent.host().level().clone();
        let route = move |from, request: &[u8], way| {
            let reply = serve(from, Level::decode(request).ok()?, way);
            let level = level.clone();
            Some(reply.map(move |reply| level.get().encode(&reply).into()).boxed_local())
        };
        self.by_method.insert(C::METHOD, Box::new(route));
    }

    async fn relay(self: Rc<Self>, from: Address, relay: Relay) -> Option<Bytes> {
        let agent = &self.agent;
        let leader = agent.raft_leader()?;
        if leader == agent.host().node() || agent.serves_crowd(from) {
            return self.dispatch(from, &relay, Way::Relayed).await;
        }
        let forward = Forward { from, relay };
        if agent.may_batch(&forward.relay) {
            return agent.forward_in_batch(forward).await;
        }
        // At level 9 a crowd's renewals come this way.
        let is_bounded = rank(forward.relay.method, false) != Rank::AtOnce;
        let _place = match is_bounded {
            true => Some(agent.await_place(forward.relay.method).await?),
            false => None,
        };
        let deposed = agent.changed.until(|| agent.raft_leader() != Some(leader));
        match race(agent.rpc.call(leader, &forward, FORWARD_WAIT), deposed).await {
            Either::Left(reply) => reply.ok()?,
            Either::Right(()) => None,
        }
    }

    /// Only a seat is believed about whom it speaks for.
    fn is_seat(&self, peer: Address) -> bool {
        peer.role == Role::Council
            && self.agent.seat.borrow().as_ref().is_some_and(|seat| {
                let members = seat.group.members();
                members.voters.iter().chain(&members.learners).any(|it| it.node == peer.node)
            })
    }

    async fn take_forward(self: Rc<Self>, seat: Address, forward: Forward) -> Option<Bytes> {
        self.is_seat(seat).then_some(())?;
        self.dispatch(forward.from, &forward.relay, Way::Forwarded).await
    }

    async fn take_round(self: Rc<Self>, seat: Address, round: Round) -> Led<RoundAnswer> {
        if !self.is_seat(seat) {
            return Err(Redirect::NotLeader(None));
        }
        self.agent.answer(|leader| leader.answer_round(round)).await
    }

    async fn take_batch(self: Rc<Self>, seat: Address, all: ForwardAll) -> Vec<Option<Bytes>> {
        if !self.is_seat(seat) {
            return Vec::new();
        }
        let answer = async |Forward { from, relay }: &Forward| {
            self.agent
                .host()
                .timeout(ANSWER_WITHIN, self.dispatch(*from, relay, Way::Forwarded))
                .await
                .ok()?
        };
        let mut bytes = 0;
        let mut fits = |answer: &Bytes| {
            bytes += answer.len();
            bytes <= ANSWERS_BYTES_MAX
        };
        join_all(all.0.iter().map(answer))
            .await
            .into_iter()
            .map(|it| it.filter(&mut fits))
            .collect()
    }

    async fn dispatch(&self, from: Address, relay: &Relay, way: Way) -> Option<Bytes> {
        self.agent.is_within_limits(from, relay.method).then_some(())?;
        Some(self.by_method.get(&relay.method)?(from, &relay.request, way)?.await)
    }
}
