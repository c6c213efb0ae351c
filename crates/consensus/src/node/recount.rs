//! Keeps a candidate from winning with a vote that its disk has forgotten (I8).
//!
//! A vote is known only to its voter and the candidate. If the voter's disk loses it while the
//! candidate is silent, no probation can find it, and the voter goes on in an earlier term.
//!
//! So a candidate that has a majority asks its voters again, and counts only their second answers. One
//! that forgot before it was asked gives none. One that forgets afterwards restarts when a majority is
//! already in the term, and so learns of it in its probation.

use baton_wire::ReplicaId;
use raft::StateRole;

use super::Node;
use crate::{
    log::Point,
    membership::{Replicas, raft_id},
    message::{Body, Raft},
};

/// Who has voted for this replica, itself included, in the last term in which anyone did.
#[derive(Default)]
pub struct Backers {
    term: u64,
    voters: Replicas,
}

impl Node {
    /// Takes a vote, which raft-rs must not see yet.
    pub(super) fn note_backer(&mut self, from: ReplicaId, term: u64) {
        if !self.stands_in(term) {
            return;
        }
        if self.backers.term != term {
            self.backers = Backers { term, voters: [self.me].into() };
        }
        if self.backers.voters.insert(from) && self.is_recounting(term) {
            let others = self.backers.voters.iter().filter(|voter| **voter != self.me);
            let questions =
                Vec::from_iter(others.map(|it| self.envelope(*it, term, Body::Recount)));
            self.unsent.extend(questions);
        }
    }

    pub fn answer_recount(&mut self, from: ReplicaId, term: u64) {
        let hard = self.stored.log.borrow().hard;
        let is_durable = self.vote_record <= self.store.synced();
        if !self.is_mute() && is_durable && (hard.term, hard.vote) == (term, raft_id(from)) {
            self.unsent.push(self.envelope(from, term, Body::VoteStands));
        }
    }

    pub fn count_vote(&mut self, from: ReplicaId, term: u64) {
        if self.is_recounting(term) {
            let ballot = Raft::Ballot { trial: false, granted: true, commit: Point::default() };
            // The only error is for a replica that has been removed.
            let _ = self.raw.step(ballot.into_raft(raft_id(from), raft_id(self.me), term));
        }
    }

    fn stands_in(&self, term: u64) -> bool {
        self.raw.raft.state == StateRole::Candidate && term == self.term()
    }

    fn is_recounting(&self, term: u64) -> bool {
        let membership = &self.stored.log.borrow().applied.membership;
        self.stands_in(term)
            && self.backers.term == term
            && membership.is_quorum(|voter| self.backers.voters.contains(voter))
    }
}
