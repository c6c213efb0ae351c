//! What only a leader does: appending, confirming reads, steering the membership, handing over.

use baton_wire::{NodeId, ReplicaId};
use raft::{ProgressState, SnapshotStatus};

use super::Node;
use crate::{
    log::{Content, Entry},
    membership::{Replicas, Step, raft_id, replica_id},
};

/// Proposals wait while this many entries are uncommitted.
const UNCOMMITTED_MAX: u64 = 8192;
/// Proposals wait during a hand-over, so one that takes longer is called off...
const HAND_OVER_TICKS: u64 = 3;
/// ...and the next begins no sooner than this after the last.
pub(super) const HAND_OVER_GAP_TICKS: u64 = 10;
/// A leader whose disk has held back its proposals for this long hands over.
const CONGESTED_TICKS: u64 = 5;

impl Node {
    /// How many more entries may be appended now.
    pub fn room(&self) -> u64 {
        let raft = &self.raw.raft;
        if !self.is_leader() || raft.lead_transferee.is_some() || self.store.is_congested() {
            return 0;
        }
        UNCOMMITTED_MAX.saturating_sub(raft.raft_log.last_index() - raft.raft_log.committed)
    }

    /// Appends entries for which there is [`room`](Self::room), and gives the first one's index.
    pub fn append(&mut self, contents: impl Iterator<Item = Content>) -> u64 {
        let raft = &mut self.raw.raft;
        let first = raft.raft_log.last_index() + 1;
        let entries = contents.map(|content| Entry { term: 0, content }.into_raft(0));
        let appended = raft.append_entry(&mut entries.collect::<Vec<_>>());
        assert!(appended, "raft-rs is given no limit of its own");
        raft.bcast_append();
        first
    }

    /// `number` must be new in this term: late replies to a repeated one would confirm it falsely.
    pub fn start_read(&mut self, number: u64) {
        self.idle_ticks = 0;
        self.raw.read_index(number.to_le_bytes().to_vec());
    }

    /// Hands the lead to a voter on that node, or else to the most up-to-date one.
    pub fn transfer(&mut self, to: Option<NodeId>) {
        let voters = self.stored.log.borrow().applied.membership.voters.clone();
        let heir = (voters.into_iter())
            .filter(|voter| *voter != self.me && to.is_none_or(|node| node == voter.node))
            .filter(|voter| self.answers(raft_id(*voter)))
            .max_by_key(|voter| self.raw.raft.prs().get(raft_id(*voter)).map(|peer| peer.matched));
        if let Some(heir) = heir {
            self.hand_over(heir);
        }
    }

    /// Takes the next step towards the wanted voters, unless the last is still under way.
    pub fn steer(&mut self) {
        if self.room() == 0 || self.raw.raft.has_pending_conf() {
            return;
        }
        let membership = self.stored.log.borrow().applied.membership.clone();
        if !self.raw.raft.apply_to_current_term()
            || (membership.outgoing.is_empty()
                && membership.learners.is_empty()
                && membership.retiring.is_empty()
                && membership.generation == self.wanted.generation
                && membership.voters == self.wanted.voters)
        {
            return;
        }
        match membership.step(self.me, &self.wanted, &self.healthy()) {
            Some(Step::Change(next)) => {
                let entry = self.stored.table.level().encode(&next);
                let index = self.append([Content::Membership(entry.into())].into_iter());
                self.raw.raft.pending_conf_index = index;
                self.spare_nobody();
            }
            Some(Step::HandOver(heir)) => self.hand_over(heir),
            None => {}
        }
    }

    pub fn is_shipping_to(&self, peer: ReplicaId, term: u64) -> bool {
        let progress = self.raw.raft.prs().get(raft_id(peer));
        self.is_leader()
            && self.term() == term
            && progress.is_some_and(|progress| progress.state == ProgressState::Snapshot)
    }

    pub fn shipped(&mut self, peer: ReplicaId, arrived: bool) {
        let status = if arrived { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
        self.raw.report_snapshot(raft_id(peer), status);
    }

    pub(super) fn tick_as_leader(&mut self, beat: u64) {
        if self.ticks >= self.hand_over_began + HAND_OVER_TICKS {
            self.raw.raft.abort_leader_transfer();
        }
        // If this node is needed, every commit waits for a disk like its own, whoever leads.
        let holds_up = self.store.is_congested() && !self.store.room.get().is_needed;
        self.congested_ticks = if holds_up { self.congested_ticks + 1 } else { 0 };
        if self.is_held_up_by_disk() {
            self.transfer(None);
        }
        self.steer();
        self.review_spares();
        self.keep_pace(beat);
        self.earlier_commit = self.raw.raft.raft_log.committed;
        let now = self.ticks;
        self.heard.retain(|_, until| now <= *until);
    }

    pub(super) fn is_held_up_by_disk(&self) -> bool {
        self.congested_ticks >= CONGESTED_TICKS
    }

    /// The index after which some follower needs entries.
    pub(super) fn slowest_follower(&self) -> u64 {
        let peers = self.raw.raft.prs().iter().filter(|_| self.is_leader());
        peers.map(|(_, peer)| peer.matched.max(peer.pending_snapshot)).min().unwrap_or(u64::MAX)
    }

    pub(super) fn keeps_up(&self, peer: u64) -> bool {
        let progress = self.raw.raft.prs().get(peer);
        self.answers(peer) && progress.is_some_and(|it| it.matched >= self.earlier_commit.max(1))
    }

    fn healthy(&self) -> Replicas {
        let peers = self.raw.raft.prs().iter().map(|(peer, _)| *peer);
        peers.filter(|peer| self.keeps_up(*peer)).map(replica_id).chain([self.me]).collect()
    }

    fn hand_over(&mut self, heir: ReplicaId) {
        let is_rested =
            self.hand_over_began == 0 || self.ticks >= self.hand_over_began + HAND_OVER_GAP_TICKS;
        if self.is_leader() && is_rested && self.keeps_up(raft_id(heir)) {
            self.hand_over_began = self.ticks.max(1);
            self.spare_nobody();
            self.raw.transfer_leader(raft_id(heir));
        }
    }
}
