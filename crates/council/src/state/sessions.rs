//! Sessions and notices in the log.

use baton_consensus::TERM_LEAP;
use baton_wire::{
    NodeId, SessionId,
    acl::Stage,
    council::Joined,
    map::{Leap, MapChange, NodeInfo, SessionInfo, ShardInfo, Standing},
};

use super::{Announcement, Arrival, State, Writer};

const LEAPS_MAX: usize = 8;

impl State {
    /// The answer to a request to join, unless it is yet to be logged.
    pub fn answer_join(&self, node: NodeId, join: &Arrival) -> Option<Joined> {
        let incarnation = self.session_info(node).incarnation;
        if self.map().nodes.get(&node).is_some_and(|info| info.standing == Standing::Removed)
            || self.map().has_forgotten(node)
        {
            Some(Joined::Removed)
        } else if let Some(format) = self.outdates(join.level) {
            Some(Joined::Outdated(format))
        } else if self.nonces.get(&node) == Some(&join.nonce) {
            Some(Joined::Session(SessionId { node, incarnation }))
        } else {
            (join.after != incarnation).then_some(Joined::Behind(incarnation))
        }
    }

    fn session_info(&self, node: NodeId) -> SessionInfo {
        self.map().sessions.get(&node).copied().unwrap_or_default()
    }
}

impl Writer<'_> {
    pub(super) fn join(&mut self, node: NodeId, join: Arrival) {
        if self.answer_join(node, &join).is_some() {
            return;
        }
        let (known, Arrival { endpoint, level, .. }) = (self.map().nodes.get(&node), join.clone());
        let differs = |info: &NodeInfo| info.endpoint != endpoint || info.level != level;
        if known.is_none_or(|info| !info.stores && differs(info)) {
            let info = NodeInfo { endpoint, level, ..known.cloned().unwrap_or_default() };
            self.change(MapChange::Node(node, info));
        }
        self.expire_latest(node);
        let info = self.session_info(node);
        let incarnation = info.incarnation + 1;
        let may_cache_no_acl = info.may_cache_no_acl || self.map().acls.stage == Stage::Absent;
        self.change(MapChange::Session(
            node,
            SessionInfo { incarnation, may_cache_no_acl, ..info },
        ));
        self.set_nonce(node, join.nonce);
    }

    pub(super) fn expire_latest(&mut self, node: NodeId) {
        self.expire(SessionId { node, incarnation: self.session_info(node).incarnation });
    }

    pub(super) fn expire(&mut self, session: SessionId) {
        self.end_session(session, false);
    }

    pub(super) fn end_session(&mut self, session: SessionId, has_left: bool) {
        if self.is_live(session) {
            let (expired_through, expiry) = (session.incarnation, self.map().expiry + 1);
            let old = self.session_info(session.node);
            // A mount says that it leaves only once it has ended.
            let may_cache_no_acl = old.may_cache_no_acl && !has_left;
            let info = SessionInfo { expired_through, expiry, has_left, may_cache_no_acl, ..old };
            self.change(MapChange::Session(session.node, info));
        }
    }

    pub(super) fn settle_expiry(&mut self, number: u64) {
        if number > self.map().expiry_settled {
            self.change(MapChange::ExpirySettled(number));
        }
    }

    pub(super) fn revoke(&mut self, session: SessionId) {
        if self.is_live(session) {
            let mut info = self.session_info(session.node);
            info.revocations += 1;
            self.change(MapChange::Session(session.node, info));
            self.mark_revoked(session.node);
        }
    }

    pub(super) fn announce(&mut self, leader: NodeId, announcement: Announcement) {
        let Announcement { shard, term, index } = announcement;
        if let Some(old) = self.map().shards.get(&shard).filter(|info| info.term < term) {
            let mut info = ShardInfo { term, leader: Some(leader), ..old.clone() };
            // Below level 8 there is no index.
            if term / TERM_LEAP > old.term / TERM_LEAP && index > 0 {
                info.leaps.drain(..info.leaps.len().saturating_sub(LEAPS_MAX - 1));
                info.leaps.push(Leap { term, index });
            }
            self.change(MapChange::Shard(shard, info));
            self.mark_announced(shard);
        }
    }
}
