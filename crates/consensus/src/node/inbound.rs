//! Messages from peers, and the checks that raft-rs leaves to its caller.

use baton_wire::ReplicaId;
use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};

use super::{Node, pace::Pace};
use crate::{
    log::{Applied, Entry, Point},
    membership::{raft_id, replica_id},
    message::Raft,
};

/// The index of an entry that this replica acknowledged, and does not have.
pub(crate) struct LostEntry(pub u64);

impl Node {
    /// Takes a message whose envelope is sound.
    pub fn receive(
        &mut self,
        from: ReplicaId,
        term: u64,
        mut message: Raft,
    ) -> Result<(), LostEntry> {
        if let Raft::Heartbeat { commit, applied, .. } = message
            && term >= self.term()
        {
            if self.has_lost(commit) {
                return Err(LostEntry(commit.index));
            }
            self.look_for_fork(commit, applied);
            // A mute replica does not take the leader's term. Were it to give its table up on this
            // word, it might later plead with an earlier leader, which lacks the committed entry.
            if !self.is_mute() {
                self.leader_applied = self.leader_applied.max(applied.index);
            }
        }
        self.inquire_of(from);
        if matches!(message, Raft::Heartbeat { .. } | Raft::Append { .. }) {
            self.note_leader_in_round(from, term);
        }
        let from = raft_id(from);
        if let Raft::Append { entries, .. } = &mut message {
            // To the leader it is as if the rest had been in a message that was lost.
            let left = entries.iter().scan(self.store.affordable_bytes(), |left, entry| {
                left.checked_sub(entry.size()).map(|rest| *left = rest)
            });
            entries.truncate(left.count().max(1));
        }
        if !self.admits(from, term, &message) {
            return Ok(());
        }
        if self.is_leader() && term == self.term() && self.raw.raft.prs().get(from).is_some() {
            self.note_answer(from);
        }
        if matches!(message, Raft::Campaign { .. }) {
            self.reassure(replica_id(from).node);
        }
        match message {
            _ if term < self.term() => {}
            Raft::Ballot { trial: false, granted: true, .. } => {
                self.note_backer(replica_id(from), term);
                return Ok(());
            }
            Raft::Heartbeat { dozing: true, .. } => self.note_leader(Pace::Dozing),
            Raft::Heartbeat { .. } | Raft::Append { .. } => self.note_leader(Pace::Busy),
            _ => {}
        }
        let wants_no_answer = matches!(message, Raft::Heartbeat { answer: false, .. });
        // The only errors are for replies from replicas that have been removed.
        let _ = self.raw.step(message.into_raft(from, raft_id(self.me), term));
        self.raw
            .raft
            .msgs
            .pop_if(|it| wants_no_answer && it.msg_type == MessageType::MsgHeartbeatResponse);
        Ok(())
    }

    /// Offers a snapshot that has arrived whole. If it is taken, the caller must restore it in the
    /// store before the next [`advance`](Self::advance).
    pub fn accepts_snapshot(&mut self, from: ReplicaId, term: u64, applied: &Applied) -> bool {
        let (from, to) = (raft_id(from), raft_id(self.me));
        let mut message = Message { from, to, term, ..Message::default() };
        message.msg_type = MessageType::MsgSnapshot;
        message.set_snapshot(applied.to_raft());
        let _ = self.raw.step(message);
        let is_taken = self.raw.snap().is_some();
        if is_taken {
            self.raw.raft.raft_log.applied = applied.last.index;
        }
        is_taken
    }

    /// Whether an entry that this replica acknowledged is missing, or is an older one (I8).
    fn has_lost(&self, acknowledged: Point) -> bool {
        let log = &self.raw.raft.raft_log;
        let Point { index, term } = acknowledged;
        index > log.last_index()
            || (index > log.committed && term != 0 && !log.match_term(index, term))
    }

    fn admits(&self, from: u64, term: u64, message: &Raft) -> bool {
        let raft = &self.raw.raft;
        let last_index = raft.raft_log.last_index();
        let is_our_term = self.is_leader() && term == self.term();
        match message {
            _ if self.is_mute() => false,
            Raft::Append { after, entries, .. }
                if term >= self.term() && self.is_forked_append(*after, entries) =>
            {
                false
            }
            // The leader will send them again.
            Raft::Append { entries, .. } if !entries.is_empty() => {
                !self.stored.is_hollow() && self.store.admit(entries.iter().map(Entry::size).sum())
            }
            // Only a replica that has caught up is made a voter, so one that is asked to vote with
            // an empty log has lost its disk (I8).
            Raft::Campaign { last, .. } => last_index > 0 && self.may_back(*last),
            Raft::TakeOver => self.may_lead(),
            // Nobody can have heard of a candidacy that is not durable yet.
            Raft::Ballot { trial: false, granted: true, .. }
                if raft.state == StateRole::Candidate =>
            {
                self.unsynced.is_empty() && self.stored.log.borrow().hard.term == raft.term
            }
            Raft::Appended { index } if is_our_term => *index <= last_index,
            // A late refusal would make raft-rs 0.7 go back over what the follower has (its #557).
            Raft::Refused { index, hint } if is_our_term => {
                raft.prs().get(from).is_some_and(|peer| {
                    (peer.matched + 1..=last_index).contains(index)
                        && (peer.matched..=*index).contains(&hint.index)
                })
            }
            _ => true,
        }
    }
}
