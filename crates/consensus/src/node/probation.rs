//! Keeps a replica that has just started from undoing what it promised in an earlier life (I8).
//!
//! An older copy of a disk looks intact to itself, however little it lacks. But whatever it helped
//! to commit is on two other disks as well. So a replica first asks the other voters where they
//! stand, and takes no part until it has their answers. It then moves to the latest term that they
//! know, without a vote in it, and takes the longest of their logs as its *floor*: until its own
//! log is as long, it neither stands for election nor backs a shorter one.
//!
//! A group must also come back with two voters gone for good, so the silent are waited for only so
//! long. That goes wrong only if the disk is old *and* both of the other holders of an entry are
//! away, which is a third failure, and which nobody who is present can tell from a plain restart.

use std::collections::BTreeMap;

use baton_wire::ReplicaId;

use super::Node;
use crate::{
    log::Point,
    membership::{Membership, Replicas},
    message::{Body, Position},
};

/// How long a voter is waited for if it alone is silent. Only with a second old disk could it matter.
const TICKS_FOR_ONE: u64 = 5;
/// How long the silent are waited for if there are more. The group has no quorum meanwhile.
const TICKS_FOR_MORE: u64 = 20;

#[derive(Default)]
pub struct Probation {
    /// `None` until the first round is over.
    floor: Option<Point>,
    /// The latest entry that anyone has called committed. The floor never drops below it.
    committed: Point,
    /// Rounds are repeated while there is no leader, since the longest log may have died, with a
    /// tail that nobody else will ever have.
    round: Option<Round>,
}

struct Round {
    /// Tells this round's answers from those that were meant for an earlier life.
    nonce: u64,
    /// The latest that anyone has applied. This replica's own may be long out of date.
    membership: Membership,
    /// Who has been asked since the last tick.
    asked: Replicas,
    /// Each with the term that it came in.
    answers: BTreeMap<ReplicaId, (u64, Position)>,
    /// The tick since which a majority has answered.
    majority_since: Option<u64>,
}

impl Round {
    fn learn(&mut self, membership: &Membership) {
        if membership.index > self.membership.index {
            self.membership = membership.clone();
        }
    }

    /// Whether all who may know more have answered, or have been waited for long enough.
    fn is_over(&mut self, me: ReplicaId, now: u64) -> bool {
        let (answers, membership) = (&self.answers, &self.membership);
        let is_present = |voter: &ReplicaId| *voter == me || answers.contains_key(voter);
        if !membership.is_quorum(is_present) {
            return false;
        }
        // A majority that has proved its disks holds every committed entry.
        if membership.is_quorum(|voter| answers.get(voter).is_some_and(|(_, it)| it.is_proven)) {
            return true;
        }
        let patience = match membership.all_voters().filter(|voter| !is_present(voter)).count() {
            0 => 0,
            1 => TICKS_FOR_ONE,
            _ => TICKS_FOR_MORE,
        };
        now >= *self.majority_since.get_or_insert(now) + patience
    }

    fn voters_answers(&self) -> impl Iterator<Item = &(u64, Position)> {
        self.membership.all_voters().filter_map(|voter| self.answers.get(voter))
    }
}

impl Node {
    /// Until its first round is over, a replica only asks and answers where everyone stands.
    pub fn is_mute(&self) -> bool {
        self.probation.as_ref().is_some_and(|probation| probation.floor.is_none())
    }

    /// Whether this replica may back a candidate, itself included, whose log ends there.
    pub(super) fn may_back(&self, last: Point) -> bool {
        self.probation.as_ref().is_none_or(|it| it.floor.is_some_and(|floor| last >= floor))
    }

    pub(super) fn may_stand(&self) -> bool {
        self.may_back(self.last_point())
    }

    pub fn answer_inquiry(&mut self, from: ReplicaId, nonce: u64) {
        let (index, term) = self.raw.raft.raft_log.commit_info();
        let committed = Point { index, term };
        let position = Position {
            nonce,
            committed,
            // Nobody must wait for a log to win that cannot stand.
            last: if self.raw.raft.promotable() { self.last_point() } else { committed },
            is_proven: self.may_stand(),
            membership: self.stored.log.borrow().applied.membership.clone(),
        };
        self.say(from, Body::Position(Box::new(position)));
        self.inquire_of(from);
    }

    pub fn note_position(&mut self, from: ReplicaId, term: u64, position: Position) {
        let Some(round) = self.round().filter(|round| round.nonce == position.nonce) else {
            return;
        };
        round.learn(&position.membership);
        round.answers.insert(from, (term, position));
        self.carry_on_round();
    }

    /// Asks a peer, unless that has just been done. A stranger may know of later members.
    pub(super) fn inquire_of(&mut self, peer: ReplicaId) {
        let is_other = peer != self.me;
        if let Some(round) = self.round().filter(|_| is_other)
            && round.asked.insert(peer)
        {
            let nonce = round.nonce;
            self.say(peer, Body::Inquiry { nonce });
        }
    }

    /// At the start, and at each tick.
    pub(super) fn serve_probation(&mut self) {
        if self.may_stand() {
            self.probation = None;
        }
        let has_leader = self.leader().is_some();
        let Some(probation) = &mut self.probation else { return };
        match &mut probation.round {
            _ if has_leader => probation.round = None,
            Some(round) => round.asked.clear(),
            None => {
                probation.round = Some(Round {
                    nonce: self.host.random(),
                    membership: Membership::default(),
                    asked: Replicas::new(),
                    answers: BTreeMap::new(),
                    majority_since: None,
                });
            }
        }
        self.carry_on_round();
    }

    fn carry_on_round(&mut self) {
        let (me, now, stored) = (self.me, self.ticks, self.stored.clone());
        let Some(round) = self.round() else { return };
        // It may have moved on since the round began, as the log was replayed.
        round.learn(&stored.log.borrow().applied.membership);
        if round.is_over(me, now) {
            return self.end_round();
        }
        let voters: Vec<_> = round.membership.all_voters().copied().collect();
        voters.into_iter().for_each(|voter| self.inquire_of(voter));
    }

    fn end_round(&mut self) {
        let was_mute = self.is_mute();
        let Some(probation) = &mut self.probation else { return };
        let Some(round) = probation.round.take() else { return };
        let positions = || round.voters_answers().map(|(_, position)| position);
        probation.committed =
            positions().map(|it| it.committed).fold(probation.committed, Ord::max);
        probation.floor = Some(positions().map(|it| it.last).fold(probation.committed, Ord::max));
        if was_mute {
            self.abstain_through(round.voters_answers().map(|(term, _)| *term).max().unwrap_or(0));
            self.stand_if_eager();
        }
    }

    /// This replica may have voted in any term that its peers know of.
    fn abstain_through(&mut self, term: u64) {
        let raft = &mut self.raw.raft;
        if term > raft.term {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
    }

    fn round(&mut self) -> Option<&mut Round> {
        self.probation.as_mut()?.round.as_mut()
    }

    fn last_point(&self) -> Point {
        let log = &self.raw.raft.raft_log;
        Point { index: log.last_index(), term: log.last_term() }
    }

    /// These messages promise nothing, so they wait for no sync. An empty log has no term yet.
    fn say(&mut self, to: ReplicaId, body: Body) {
        self.unsent.push(self.envelope(to, self.term().max(1), body));
    }
}
