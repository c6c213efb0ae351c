//! What this mount has lately seen of each store.
//!
//! A store that is late or fails is avoided, and pinged until it answers. So a dead store costs
//! one short delay, and finding out that it is back costs no program anything.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Map, Time};
use baton_rpc::Rpc;
use baton_wire::{NodeId, map::Standing, store::Ping};

use crate::atlas::Atlas;

const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PING_EVERY: Duration = Duration::from_millis(200);
/// A store that has not answered a ping for this long is taken to be down rather than slow.
const DOWN_AFTER: Duration = Duration::from_millis(300);
/// A store that was late is avoided for this long, and twice as long each time that it recurs.
const SHUN_MIN: Duration = Duration::from_millis(100);
const SHUN_MAX: Duration = Duration::from_secs(10);
/// How long a store's own word that it is full is believed.
const FULL_FOR: Duration = Duration::from_secs(2);
/// How long its word that it is working through a backlog is believed. A writer asks more often.
const BACKLOGGED_FOR: Duration = Duration::from_secs(4);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Well,
    Slow,
    Down,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    pinged_since: Option<Time>,
    shun: Duration,
    shunned_until: Time,
    full_until: Time,
    overdrawn_until: Time,
    backlogged_until: Time,
}

#[derive(Clone)]
pub struct Peers {
    rpc: Rpc,
    atlas: Atlas,
    peers: Rc<RefCell<Map<NodeId, Peer>>>,
}

impl Peers {
    pub fn new(rpc: Rpc, atlas: Atlas) -> Self {
        Self { rpc, atlas, peers: Rc::default() }
    }

    pub fn health(&self, node: NodeId, now: Time) -> Health {
        let peer = self.peers.borrow().get(&node).copied().unwrap_or_default();
        match peer.pinged_since {
            _ if self.is_silent(node) => Health::Down,
            Some(since) if now - since > DOWN_AFTER => Health::Down,
            Some(_) => Health::Slow,
            None if now < peer.shunned_until => Health::Slow,
            None if self.atlas.with(|map| map.is_slow(node)) => Health::Slow,
            None => Health::Well,
        }
    }

    /// Whether the council, too, has not heard from the node.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.atlas.with(|map| map.nodes.get(&node).is_none_or(|info| info.silent))
    }

    pub fn is_full(&self, node: NodeId, now: Time, may_overdraw: bool) -> bool {
        let peer = self.peers.borrow().get(&node).copied().unwrap_or_default();
        if may_overdraw {
            return now < peer.overdrawn_until;
        }
        now < peer.full_until
            || self.atlas.with(|map| map.nodes.get(&node).is_some_and(|info| info.full))
    }

    pub fn found_full(&self, node: NodeId, is_overdrawn: bool) {
        let mut peers = self.peers.borrow_mut();
        let peer = peers.entry(node).or_default();
        peer.full_until = self.rpc.host().now() + FULL_FOR;
        if is_overdrawn {
            peer.overdrawn_until = peer.full_until;
        }
    }

    /// Whether the store keeps writes waiting, though its disk is getting others done.
    pub fn is_backlogged(&self, node: NodeId) -> bool {
        let now = self.rpc.host().now();
        self.peers.borrow().get(&node).is_some_and(|peer| now < peer.backlogged_until)
    }

    pub fn backlogged(&self) -> Vec<NodeId> {
        self.peers.borrow().keys().copied().filter(|node| self.is_backlogged(*node)).collect()
    }

    pub fn found_backlogged(&self, node: NodeId) {
        let until = self.rpc.host().now() + BACKLOGGED_FOR;
        self.peers.borrow_mut().entry(node).or_default().backlogged_until = until;
    }

    /// Notes that the store failed, or is later than it should be.
    pub fn suspect(&self, node: NodeId) {
        let now = self.rpc.host().now();
        let mut peers = self.peers.borrow_mut();
        let peer = peers.entry(node).or_default();
        if peer.pinged_since.is_some() {
            return;
        }
        if now >= peer.shunned_until {
            let recurs = now - peer.shunned_until < peer.shun.max(PING_TIMEOUT);
            peer.shun = if recurs { (peer.shun * 2).clamp(SHUN_MIN, SHUN_MAX) } else { SHUN_MIN };
            peer.shunned_until = now + peer.shun;
        }
        peer.pinged_since = Some(now);
        self.rpc.host().spawn(self.clone().ping_until_answered(node));
    }

    async fn ping_until_answered(self, node: NodeId) {
        let is_removed = || {
            self.atlas
                .with(|map| map.nodes.get(&node).is_none_or(|n| n.standing == Standing::Removed))
        };
        while !is_removed() && self.rpc.call(node, &Ping, PING_TIMEOUT).await != Ok(true) {
            self.rpc.host().sleep(PING_EVERY).await;
        }
        self.peers.borrow_mut().entry(node).or_default().pinged_since = None;
    }
}
