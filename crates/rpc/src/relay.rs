//! A way round a cut link: another node's shard role makes the call for it.
//!
//! Once a peer has been silent or late, each call goes to it both directly and through a relay, until the
//! direct one is answered first. Any call may arrive twice in any case.
//!
//! A peer's silence counts only while the caller [is listening](Rpc::listen_for).

use std::{cell::RefCell, future::pending, pin::pin, time::Duration};

use baton_host::{Either, Map, race};
use baton_wire::{Address, Call, NodeId, Role, ShardId, shard::VIA, timing::HOLD};
use serde::{Deserialize, Serialize};

use crate::{MapWatch, Rpc};

/// Whoever is called answers within [`HOLD`], so silence for this long means that it is not there.
pub const ATTEMPT: Duration = HOLD.saturating_mul(2);

/// A call that is this late is repeated through a relay, while it is still waited for.
const HEDGE_AFTER: Duration = HOLD.saturating_add(Duration::from_millis(20));

/// For a call whose caller keeps the time.
const UNLIMITED: Duration = Duration::from_secs(3600);

/// Asks a shard role to make this call, and to pass back the reply if one comes.
#[derive(Serialize, Deserialize)]
struct Via<C> {
    node: NodeId,
    request: C,
}

impl<C: Call> Call for Via<C> {
    const METHOD: u16 = VIA + C::METHOD;
    const TO: Role = Role::Shard;
    type Reply = Option<C::Reply>;
}

/// Makes calls of this type for other shard roles.
pub fn serve<C: Call>(rpc: &Rpc) {
    serve_for::<C>(rpc, &[Role::Shard]);
}

/// The peer sees only the relay, so `senders` must all have the right to make the call themselves.
pub fn serve_for<C: Call>(rpc: &Rpc, senders: &'static [Role]) {
    let relay = rpc.clone();
    rpc.serve(move |_, Via::<C> { node, request }| {
        let relay = relay.clone();
        async move { relay.call(node, &request, ATTEMPT).await.ok() }
    });
    rpc.restrict(Via::<C>::METHOD, senders);
}

/// The routes of one shard's leader, or of one who asks it.
pub struct Routes {
    rpc: Rpc,
    map: MapWatch,
    shard: ShardId,
    /// The relay for each peer that has not answered directly.
    relays: RefCell<Map<Address, NodeId>>,
}

impl Routes {
    pub fn new(rpc: Rpc, map: MapWatch, shard: ShardId) -> Self {
        Self { rpc, map, shard, relays: RefCell::default() }
    }

    /// Makes one attempt. After a failure, the next goes through another relay.
    pub async fn call<C: Call + Clone>(&self, node: NodeId, request: &C) -> Option<C::Reply> {
        self.call_within(node, request, ATTEMPT).await
    }

    /// The same, with this long for the direct call.
    pub async fn call_within<C: Call + Clone>(
        &self,
        node: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Option<C::Reply> {
        self.call_until(node, request, self.rpc.listen_for(timeout)).await
    }

    /// The same, but the direct call is given up when `patience` ends.
    pub async fn call_until<C: Call + Clone>(
        &self,
        node: NodeId,
        request: &C,
        patience: impl Future<Output = ()>,
    ) -> Option<C::Reply> {
        let peer = Address { node, role: C::TO };
        let direct = async {
            let Either::Left(Ok(reply)) =
                race(self.rpc.call(node, request, UNLIMITED), patience).await
            else {
                return None;
            };
            self.relays.borrow_mut().remove(&peer);
            Some(reply)
        };
        let relayed = async || {
            let relay = *self.relays.borrow().get(&peer)?;
            self.rpc.call(relay, &Via { node, request: request.clone() }, ATTEMPT).await.ok()?
        };
        let is_relayed = self.relays.borrow().contains_key(&peer);
        let hedge = async {
            if !is_relayed {
                self.rpc.listen_for(HEDGE_AFTER).await;
                if !self.map.get().is_slow(node) {
                    self.expect_cut(peer);
                    if let Some(reply) = Box::pin(relayed()).await {
                        return Some(reply);
                    }
                }
            }
            pending().await
        };
        let direct = async { race(direct, hedge).await.into_inner() };
        let relayed = async { if is_relayed { relayed().await } else { None } };
        let (mut direct, mut relayed) = (pin!(direct), pin!(relayed));
        let reply = match race(&mut direct, &mut relayed).await {
            Either::Left(None) => relayed.await,
            Either::Right(None) => direct.await,
            Either::Left(reply) | Either::Right(reply) => reply,
        };
        if reply.is_none() {
            self.choose_relay(peer);
        }
        reply
    }

    /// Drops the ways round to nodes that have been forgotten.
    pub fn forget(&self) {
        self.relays.borrow_mut().retain(|peer, _| !self.map.get().has_forgotten(peer.node));
    }

    /// Spares the next call its silent attempt.
    pub fn expect_cut(&self, peer: Address) {
        if !self.relays.borrow().contains_key(&peer) {
            self.choose_relay(peer);
        }
    }

    /// Takes the shard's own members in turn, since a leader is in touch with most of them.
    fn choose_relay(&self, peer: Address) {
        let (map, mut relays) = (self.map.get(), self.relays.borrow_mut());
        let ends = [peer.node, self.rpc.host().node()];
        let members = map.shards.get(&self.shard).into_iter().flat_map(|info| &info.seats.members);
        let fit = members.map(|member| member.node).filter(|node| {
            !ends.contains(node) && map.nodes.get(node).is_some_and(|info| !info.silent)
        });
        let failed = relays.remove(&peer);
        relays
            .extend(fit.min_by_key(|node| (Some(*node) <= failed, *node)).map(|next| (peer, next)));
    }
}
