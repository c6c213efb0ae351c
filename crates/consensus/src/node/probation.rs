//! Keeps a replica that has just started from undoing what it promised in an earlier life (I8).
//!
//! An older copy of a disk looks intact to itself, however little it lacks. But whatever it helped
//! to commit is on two other disks as well. So a replica first asks the other voters where they
//! stand, and takes no part until it has their answers. It then moves to the latest term that they
//! know, without a vote in it, and takes the longest of their logs as its *floor*: until its own
//! log is as long, it neither stands for election nor backs a shorter one.
//!
//! No timer ends the wait for answers. Those who are present cannot tell an old disk whose fellows
//! are late from a sound one whose fellows have died, so only two things do: a majority that is past
//! its own probation has answered, or every voter has. A voter that is known to have nothing counts
//! as having answered. Only the role can know that, so it is asked: see `Group::excuse`.
//!
//! An excused voter may return with its log after all: its disk was only unmounted, or an operator
//! went on without it. If a disk that stayed was old, that log can end in a term which nobody else
//! remembers. So a replica that has excused a voter leaps far ahead in its terms. What the group
//! commits afterwards then outranks that log in every election, and no term is led twice.

use std::collections::BTreeMap;

use baton_wire::ReplicaId;

use super::Node;
use crate::{
    log::Point,
    membership::{Membership, Replicas},
    message::{Body, Position},
};

/// Says whether a voter is known to have nothing, or is on record as having nothing.
pub(crate) type Excuses = Box<dyn Fn(ReplicaId) -> bool>;

/// More terms than any disk can have forgotten: it is days of elections, one after another.
const TERM_LEAP: u64 = 1 << 20;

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
}

impl Round {
    fn learn(&mut self, membership: &Membership) {
        if membership.index > self.membership.index {
            self.membership = membership.clone();
        }
    }

    /// Whether all who may know more have answered.
    fn is_over(&self, me: ReplicaId, excuses: &Excuses) -> bool {
        let (answers, membership) = (&self.answers, &self.membership);
        // Without a majority there can be no election, and so no reason to stop asking.
        membership.is_quorum(|voter| *voter == me || answers.contains_key(voter))
            && (self.has_proven_majority()
                || self.awaited(me, excuses).next().is_none()
                || cfg!(sabotage = "probation"))
    }

    /// A majority that has proved its disks holds every committed entry.
    fn has_proven_majority(&self) -> bool {
        self.membership.is_quorum(|voter| self.answers.get(voter).is_some_and(|it| it.1.is_proven))
    }

    /// Whether a round that is over needed an excuse for that.
    fn rests_on_excuses(&self, me: ReplicaId) -> bool {
        let has_answered = |voter: &ReplicaId| *voter == me || self.answers.contains_key(voter);
        !self.has_proven_majority() && !self.membership.all_voters().all(has_answered)
    }

    fn awaited(&self, me: ReplicaId, excuses: &Excuses) -> impl Iterator<Item = ReplicaId> {
        let silent = self.membership.all_voters().filter(|it| !self.answers.contains_key(it));
        silent.copied().filter(move |voter| *voter != me && !excuses(*voter))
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

    /// `None` once the probation is over. Until then, the voters that have yet to answer.
    pub fn awaited(&self) -> Option<Vec<ReplicaId>> {
        let round = self.probation.as_ref().filter(|_| !self.may_stand())?.round.iter();
        Some(round.flat_map(|round| round.awaited(self.me, &self.excuses)).collect())
    }

    pub fn waive_probation(&mut self) {
        self.probation = None;
    }

    pub fn answer_inquiry(&mut self, from: ReplicaId, nonce: u64) {
        if (self.is_kept_waiting)(from) {
            return;
        }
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
                });
            }
        }
        self.carry_on_round();
    }

    fn carry_on_round(&mut self) {
        let Some(round) = self.probation.as_mut().and_then(|it| it.round.as_mut()) else { return };
        // It may have moved on since the round began, as the log was replayed.
        round.learn(&self.stored.log.borrow().applied.membership);
        if round.is_over(self.me, &self.excuses) {
            return self.end_round();
        }
        let voters: Vec<_> = round.membership.all_voters().copied().collect();
        voters.into_iter().for_each(|voter| self.inquire_of(voter));
    }

    fn end_round(&mut self) {
        let (was_mute, own_last) = (self.is_mute(), self.last_point());
        let Some(probation) = &mut self.probation else { return };
        let Some(round) = probation.round.take() else { return };
        let positions = || round.voters_answers().map(|(_, position)| position);
        probation.committed =
            positions().map(|it| it.committed).fold(probation.committed, Ord::max);
        let floor = positions().map(|it| it.last).fold(probation.committed, Ord::max);
        probation.floor = Some(floor);
        if was_mute {
            // It counts from the logs, so that replicas which leap in turn land on the same term.
            let leap =
                round.rests_on_excuses(self.me).then_some(floor.max(own_last).term + TERM_LEAP);
            let terms = round.voters_answers().map(|(term, _)| *term);
            self.abstain_through(terms.chain(leap).max().unwrap_or(0));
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
