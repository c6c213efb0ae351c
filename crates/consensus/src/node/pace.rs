//! How often a leader sends heartbeats, and has them answered.
//!
//! Waking up for these is nearly all that an idle node does, so they slow down with their group.

use baton_wire::NodeId;

use super::Node;
use crate::membership::replica_id;

/// After this many idle ticks a group dozes.
const DOZE_TICKS: u64 = 100;
/// A follower that misses an answer by more than this is neither promoted nor handed the lead.
const GRACE_TICKS: u64 = 1;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Pace {
    #[default]
    Busy,
    Idle,
    /// Every replica's clock runs at half its speed, so a silent death is noticed twice as late.
    Dozing,
}

impl Pace {
    /// In ticks.
    fn heartbeat_every(self) -> u64 {
        match self {
            Self::Busy => 1,
            Self::Idle => 2,
            Self::Dozing => 4,
        }
    }

    fn answer_every(self) -> u64 {
        if self == Self::Busy { 1 } else { 2 * self.heartbeat_every() }
    }
}

impl Node {
    /// A leader's heartbeat, if one is due at this beat.
    pub(super) fn keep_pace(&mut self, beat: u64) {
        self.idle_ticks = if self.is_idle() { self.idle_ticks + 1 } else { 0 };
        self.pace = match self.idle_ticks {
            0 => Pace::Busy,
            // It begins at a beat that is answered, so that no follower seems to fall silent.
            DOZE_TICKS..
                if self.pace == Pace::Dozing
                    || beat.is_multiple_of(Pace::Dozing.answer_every()) =>
            {
                Pace::Dozing
            }
            _ => Pace::Idle,
        };
        self.wants_answers = beat.is_multiple_of(self.pace.answer_every());
        // raft-rs has one period for a follower's loyalty and for a leader's check that it still
        // has a majority. The first sets the time of a failover; the second is better long, since
        // a false alarm costs an election. So a leader's clock runs at half speed or less.
        if beat.is_multiple_of(self.pace.heartbeat_every().max(2)) {
            self.raw.tick();
        } else if self.pace == Pace::Busy {
            self.raw.ping();
        }
    }

    /// A leader has heard from a follower.
    pub(super) fn note_answer(&mut self, peer: u64) {
        let next_answer = self.pace.answer_every().max(Pace::Idle.answer_every());
        self.heard.insert(peer, self.ticks + next_answer + GRACE_TICKS);
    }

    pub(super) fn answers(&self, peer: u64) -> bool {
        self.heard.get(&peer).is_some_and(|until| self.ticks <= *until)
    }

    pub fn is_answered_by(&self, node: NodeId) -> bool {
        self.heard.keys().any(|peer| replica_id(*peer).node == node && self.answers(*peer))
    }

    /// Whether nothing has happened for a tick, and every follower that answers is up to date.
    fn is_idle(&self) -> bool {
        let raft = &self.raw.raft;
        let last = raft.raft_log.last_index();
        last == self.earlier_commit
            && raft.pending_read_count() == 0
            && raft.prs().iter().all(|(id, peer)| peer.matched == last || !self.answers(*id))
    }
}
