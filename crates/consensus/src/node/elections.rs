//! When a follower stands for election.
//!
//! None of this bears on safety. And since an election begins with a trial that changes no term,
//! it takes a majority that has lost the leader to unseat it: one follower's mistake costs nothing.

use std::{ops::Range, time::Duration};

use baton_wire::NodeId;
use raft::StateRole;

use super::{Node, pace::Pace};
use crate::{membership::replica_id, message::Body};

/// For this many ticks after hearing from a leader, a follower votes for no one else.
pub const LOYAL_TICKS: usize = 5;
/// A follower stands for election after a number of silent ticks drawn from this range. They are
/// counted, not read from a clock, so a process that was paused or starved does not wake up
/// believing that its leader has gone.
pub const ELECTION_TICKS: Range<usize> = 7..11;
/// A leader that has also left a call unanswered is given up on after this many.
const MISSED_TICKS: u64 = 2;
/// When a leader's process dies, its followers all hear of it at once. They stand in turn, so as
/// not to split the vote: the first when the others have had time to hear, the rest at intervals.
const FIRST_TURN: Duration = Duration::from_millis(5);
const TURN: Duration = Duration::from_millis(15);
/// The wait for a round's votes doubles up to this many times.
const DOUBLINGS_MAX: u32 = 4;

/// The rounds of voting since this replica last knew a leader. A candidate and each of its voters must
/// sync in turn, so on slow disks a round outlasts the usual timeout.
#[derive(Default)]
pub struct Rounds {
    term: u64,
    count: u32,
    /// It does not time out before this tick.
    patient_until: u64,
}

impl Node {
    /// Stands now, and keeps at it for a moment in case the other replicas are not ready.
    pub fn campaign(&mut self) {
        self.eager_until = self.ticks + LOYAL_TICKS as u64;
        self.stand();
    }

    /// A connection to that node has broken. If it was the leader, this replica is free to vote,
    /// and says when to call [`Self::take_turn`]. The leader may be alive and not have noticed, and
    /// a spare hears from it only at the next tick, so it is hailed at once.
    pub fn lose_contact(&mut self, node: NodeId) -> Option<Duration> {
        let leader = self.leader().filter(|leader| leader.node == node && !self.is_leader())?;
        self.unsent.push(self.envelope(leader, self.term(), Body::Hail));
        self.raw.raft.leader_id = raft::INVALID_ID;
        let log = self.stored.log.borrow();
        let heirs = || log.applied.membership.voters.iter().filter(|voter| voter.node != node);
        // The order depends on the group, so that one node does not inherit them all.
        let place = heirs().position(|voter| *voter == self.me)? + self.stored.group as usize;
        self.awaits_turn = true;
        Some(FIRST_TURN + TURN * (place % heirs().count()) as u32)
    }

    /// A leader's connection to that node has broken. If the follower is alive it is now free to
    /// vote, so it is called back before others can join it. True if there is anything to send.
    pub fn call_back(&mut self, node: NodeId) -> bool {
        let heard = self.heard.len();
        // Only one that has answered since the last break, or a dead one would be called without end.
        self.heard.retain(|peer, _| replica_id(*peer).node != node);
        let is_due = self.heard.len() < heard && self.is_leader();
        if is_due {
            self.reassure(node);
        }
        is_due
    }

    /// The follower on that node has lost touch. The sooner it is back, the fewer can be lost at once.
    /// The others get no heartbeat: on a bad network each could break a connection, and ask for more.
    pub fn reassure(&mut self, node: NodeId) {
        if self.is_leader() {
            self.wants_answers = true;
            let earlier = self.raw.raft.msgs.len();
            self.raw.ping();
            let mut pings = self.raw.raft.msgs.split_off(earlier);
            pings.retain(|ping| replica_id(ping.to).node == node);
            self.raw.raft.msgs.extend(pings);
        }
    }

    /// Whether a busy leader would have been heard from by now.
    pub fn misses_leader(&self) -> bool {
        self.ticks >= self.led_at + MISSED_TICKS
    }

    pub(super) fn note_leader(&mut self, pace: Pace) {
        (self.pace, self.led_at) = (pace, self.ticks);
        self.end_rounds();
    }

    pub(super) fn end_rounds(&mut self) {
        self.rounds = Rounds { term: self.term(), ..Rounds::default() };
    }

    /// It goes by this replica's own disk, and by `backoff` for the others'.
    fn allow_for_syncs(&mut self, backoff: u64) {
        if let least @ 1.. = backoff.max(3 * self.store.sync_ticks()) {
            let until = self.ticks + least + self.host.random_below(least);
            self.rounds.patient_until = self.rounds.patient_until.max(until);
        }
    }

    pub fn take_turn(&mut self) {
        if std::mem::take(&mut self.awaits_turn) && self.leader().is_none() {
            self.campaign();
        }
    }

    /// This replica has backed another, and should not spoil its chances.
    pub(super) fn give_way(&mut self) {
        (self.awaits_turn, self.eager_until) = (false, 0);
        // Only once a round, or a candidate that cannot win would keep this one from ever standing.
        if self.rounds.patient_until == 0 {
            self.allow_for_syncs(0);
        }
    }

    pub(super) fn tick_as_follower(&mut self) {
        if self.pace == Pace::Dozing && self.leader().is_some() && self.ticks.is_multiple_of(2) {
            return;
        }
        if self.term() > self.rounds.term && self.leader().is_none() && self.may_lead() {
            let doublings = self.rounds.count.min(DOUBLINGS_MAX);
            (self.rounds.term, self.rounds.count) = (self.term(), self.rounds.count + 1);
            self.allow_for_syncs(LOYAL_TICKS as u64 * ((1 << doublings) - 1));
        }
        self.stand_if_eager();
        if self.raw.raft.election_elapsed == 0 {
            let extra = self.host.random_below(ELECTION_TICKS.len() as u64);
            self.election_ticks = ELECTION_TICKS.start + extra as usize;
        }
        // raft-rs draws from a generator of its own, which would keep a seed from replaying.
        self.raw.raft.set_randomized_election_timeout(self.election_ticks);
        if self.may_lead() && self.ticks >= self.rounds.patient_until {
            self.raw.tick();
        } else {
            self.raw.raft.election_elapsed += 1;
        }
    }

    pub(super) fn stand_if_eager(&mut self) {
        if self.ticks < self.eager_until && self.raw.raft.state != StateRole::Candidate {
            self.stand();
        }
    }

    fn stand(&mut self) {
        if self.leader().is_none() && self.raw.raft.promotable() && self.may_lead() {
            let _ = self.raw.campaign();
        }
    }
}
