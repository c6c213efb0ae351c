//! Transient mounts in the log.

use baton_wire::{
    NodeId,
    limits::Limits,
    map::{MapChange, NodeInfo},
    transient::{LEVEL, NUMBERS, NotAdmitted},
};

use super::{State, Writer};

impl State {
    /// The answer to a request for a number, unless it is yet to be logged.
    pub fn answer_admit(&self, nonce: u64) -> Option<Result<NodeId, NotAdmitted>> {
        let map = self.map();
        if let Some((node, _)) = self.nonces.range(NUMBERS).find(|(_, it)| **it == nonce) {
            Some(Ok(*node))
        } else if map.level < LEVEL {
            Some(Err(NotAdmitted::OldLevel))
        } else {
            (!map.next_transient_number().is_transient()).then_some(Err(NotAdmitted::NoNumber))
        }
    }

    /// Whether it is a transient mount that can hold nothing any more, not even in its kernel.
    pub fn may_forget(&self, node: NodeId) -> bool {
        let map = self.map();
        node.is_transient()
            && map.nodes.get(&node).is_some_and(|info| info.is_transient && !info.stores)
            && map.sessions.get(&node).is_none_or(|info| {
                info.incarnation <= info.expired_through && info.expiry <= map.expiry_settled
            })
    }
}

impl Writer<'_> {
    pub(super) fn admit(&mut self, endpoint: String, limits: Limits, nonce: u64) {
        if self.answer_admit(nonce).is_none() {
            let (node, level) = (self.map().next_transient_number(), self.map().level);
            let info =
                NodeInfo { endpoint, limits, level, is_transient: true, ..NodeInfo::default() };
            self.change(MapChange::Node(node, info));
            self.set_nonce(node, nonce);
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        if self.may_forget(node) {
            self.keep_mark_of(node);
            self.erase(node);
        }
    }

    /// Forgets this many of the numbers that are next, since a lost log may have given them out.
    pub(super) fn skip_transient_numbers(&mut self, count: u32) {
        if self.map().level >= LEVEL {
            let last = self.map().next_transient_number().0.saturating_add(count);
            self.erase(NodeId(last).min(NUMBERS.end));
        }
    }
}
