//! Keeps a replica that has just started from undoing what it promised in an earlier life (I8).
//!
//! An older copy of a disk looks intact to itself, however little it lacks. But whatever it helped
//! to commit is on two other disks as well. So a replica first asks the other voters where they
//! stand, and takes no part until it has their answers. It then moves to the latest term that they
//! know, without a vote in it, and takes the longest of their logs as its *floor*: until its own
//! log is as long, it neither stands for election nor backs a shorter one. After a reload
//! there is no need to ask: see `succession`.
//!
//! Those who are present cannot tell an old disk whose fellows are late from a sound one whose
//! fellows have died. So they count answers, and one of three things ends the wait:
//!
//! - A majority that is past its own probation has answered, and so has its leader.
//! - Every voter has, or is known to have nothing. Only the role can know that: see `Group::excuse`.
//! - All but one of five have, from their logs. Two of them had each committed entry, so it is missed
//!   only if both disks are old. With the silent voter, that is three failures.
//!
//! A voter that was not heard may return with its log. If a disk that stayed was old, that voter can
//! be in a term which nobody else remembers. So a replica that goes on without one leaps far ahead in
//! its terms. What the group commits afterwards then outranks that log in every election, and no term
//! is led twice.
//!
//! One that is merely silent may even be leading still, and count an acknowledgement that the old disk
//! has forgotten. One more would let it commit. That is why a majority is not enough without its
//! leader: if that is silent, they can elect another unaided. And it is why all but one are enough only
//! once they have all leapt, which *fences* it. `baton_models::probation` checks these rules.

use std::{collections::BTreeMap, time::Duration};

use baton_wire::{ReplicaId, map::VOTERS};

use super::Node;
use crate::{
    log::Point,
    membership::{Membership, Replicas},
    message::{Body, Position},
};

/// Says whether a voter is known to have nothing, or is on record as having nothing.
pub(crate) type Excuses = Box<dyn Fn(ReplicaId) -> bool>;

/// More terms than any disk can have forgotten: it is days of elections, one after another.
pub const TERM_LEAP: u64 = 1 << 20;
/// How long the last voter is waited for. No promise rests on this, but a machine that only boots
/// slowly then saves the group from a third failure as well.
const LAST_VOTER_PATIENCE: Duration = Duration::from_secs(60);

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
    /// The latest term that a peer has been heard to lead, and that peer.
    leader: Option<(u64, ReplicaId)>,
    /// For how long just one voter's answer has been missing, counted in ticks.
    waited_for_last: Duration,
    /// Once that voter has been given up on: the term in which all the others must answer.
    fence: Option<u64>,
}

impl Round {
    fn learn(&mut self, membership: &Membership) {
        if membership.index > self.membership.index {
            self.membership = membership.clone();
        }
    }

    /// Whether all who may know more have answered.
    fn is_over(&self, me: ReplicaId, excuses: &Excuses, is_first: bool) -> bool {
        let (answers, membership) = (&self.answers, &self.membership);
        // Without a majority there can be no election, and so no reason to stop asking.
        membership.is_quorum(|voter| *voter == me || answers.contains_key(voter))
            && (self.has_proven_majority() && (!is_first || self.has_leaders_answer())
                || self.awaited(me, excuses).next().is_none()
                || self.lacks_just_one(me) && self.is_fenced()
                || cfg!(sabotage = "probation"))
    }

    /// A majority that has proved its disks holds every committed entry.
    fn has_proven_majority(&self) -> bool {
        self.membership.is_quorum(|voter| self.answers.get(voter).is_some_and(|it| it.1.is_proven))
    }

    fn has_leaders_answer(&self) -> bool {
        self.leader
            .is_some_and(|(term, it)| term >= self.latest_term() && self.answers.contains_key(&it))
    }

    /// Excuses do not count here: a voter that has nothing is one failure, and a silent one another.
    fn lacks_just_one(&self, me: ReplicaId) -> bool {
        self.membership.voters.len() >= VOTERS && self.silent(me).count() == 1
    }

    fn is_fenced(&self) -> bool {
        self.fence.is_some_and(|fence| self.voters_answers().all(|(term, _)| *term >= fence))
    }

    fn latest_term(&self) -> u64 {
        self.voters_answers().map(|(term, _)| *term).max().unwrap_or(0)
    }

    /// It counts from the logs, so that the leaps of several replicas do not add up.
    fn leap(&self, own_last: Point) -> u64 {
        self.voters_answers().map(|(_, it)| it.last).fold(own_last, Ord::max).term + TERM_LEAP
    }

    /// Whether a voter that was not heard may know of a later term than all who were.
    fn may_miss_a_term(&self, me: ReplicaId) -> bool {
        !self.has_proven_majority() && self.silent(me).next().is_some()
    }

    fn silent(&self, me: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        let voters = self.membership.all_voters().copied();
        voters.filter(move |voter| *voter != me && !self.answers.contains_key(voter))
    }

    fn awaited(&self, me: ReplicaId, excuses: &Excuses) -> impl Iterator<Item = ReplicaId> {
        self.silent(me).filter(|voter| !excuses(*voter))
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

    pub fn answer_inquiry(&mut self, from: ReplicaId, term: u64, nonce: u64) {
        if (self.is_kept_waiting)(from) {
            return;
        }
        // The asker has leapt, and may be waiting for this replica to follow.
        if term > self.term().max(TERM_LEAP) {
            self.raw.raft.become_follower(term, raft::INVALID_ID);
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
        // An answer does not say who leads, and an idle group's next heartbeat may be long in coming.
        self.reassure(from.node);
    }

    pub(super) fn note_leader_in_round(&mut self, from: ReplicaId, term: u64) {
        if let Some(round) = self.round().filter(|round| round.leader < Some((term, from))) {
            round.leader = Some((term, from));
            self.carry_on_round();
        }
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
            Some(round) => {
                round.asked.clear();
                if round.lacks_just_one(self.me) {
                    round.waited_for_last += self.store.config.tick;
                }
            }
            None => {
                probation.round = Some(Round {
                    nonce: self.host.random(),
                    membership: Membership::default(),
                    asked: Replicas::new(),
                    answers: BTreeMap::new(),
                    leader: None,
                    waited_for_last: Duration::ZERO,
                    fence: None,
                });
            }
        }
        self.carry_on_round();
    }

    fn carry_on_round(&mut self) {
        let (is_mute, own_last) = (self.is_mute(), self.last_point());
        let Some(round) = self.probation.as_mut().and_then(|it| it.round.as_mut()) else { return };
        // It may have moved on since the round began, as the log was replayed.
        round.learn(&self.stored.log.borrow().applied.membership);
        if round.is_over(self.me, &self.excuses, is_mute) {
            return self.end_round();
        }
        let voters: Vec<_> = round.membership.all_voters().copied().collect();
        if round.fence.is_none() && round.waited_for_last >= LAST_VOTER_PATIENCE {
            let (group, silent) =
                (self.stored.group, round.silent(self.me).next().map(|it| it.node.0));
            tracing::info!(group, silent, "going on without a voter that has not answered");
            // Later rounds only lower the floor, and have no earlier life to make up for.
            let fence = if is_mute { round.leap(own_last).max(round.latest_term() + 1) } else { 0 };
            round.fence = Some(fence);
            self.abstain_through(fence);
        }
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
            let must_leap = round.may_miss_a_term(self.me) && round.fence.is_none();
            let leap = if must_leap { round.leap(own_last) } else { 0 };
            self.abstain_through(round.latest_term().max(leap));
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
