//! A replica whose disk has no room for its table gives the table up, and keeps its log and its vote.
//!
//! It is then *hollow*: it votes as before, but takes no entries and never stands for election, until
//! a snapshot has arrived. Without this, a disk that the table has outgrown could never catch up, however
//! much was deleted later, since both the log and a snapshot add before they take away.
//!
//! That is safe once an entry beyond its log has been committed. A majority acknowledged that entry,
//! and this replica was not among them. So a majority of *other* disks holds everything that it ever
//! helped to commit, in logs that are more up to date than its own. By the same rule, none of those gives
//! its table up until a further majority has passed it.

use baton_wire::ReplicaId;
use raft::{ProgressState, StateRole};

use super::Node;
use crate::{membership::raft_id, message::Body};

impl Node {
    /// Gives the table up, if that is safe.
    pub fn shed(&mut self) {
        let raft = &self.raw.raft;
        let is_passed = (1..self.leader_applied).contains(&raft.raft_log.last_index());
        if is_passed && raft.state == StateRole::Follower && !self.stored.is_hollow() {
            tracing::warn!(
                group = self.stored.group,
                "the disk has no room for a replica that has fallen behind; the others have all \
                 that it held, so it is dropped and will be fetched again"
            );
            self.store.shed(&self.stored);
        }
    }

    /// Asks for a snapshot. The leader would not think of one while its log reaches back far enough.
    pub fn plead(&mut self) {
        if let Some(leader) = self.leader().filter(|_| self.stored.is_hollow()) {
            let last = self.raw.raft.raft_log.last_index();
            self.unsent.push(self.envelope(leader, self.term(), Body::Plea { last }));
        }
    }

    pub fn hear_plea(&mut self, from: ReplicaId, term: u64, last: u64) {
        if !self.is_leader() || term != self.term() || last >= self.raw.raft.raft_log.last_index() {
            return;
        }
        // Being hollow proves that the next entry was committed, in this term or an earlier one. After
        // a power cut the leader may not know that, and may need this replica to commit anything more.
        // A snapshot that ended before that entry would be refused.
        self.raw.raft.raft_log.commit_to(last + 1);
        if let Some(peer) = self.raw.raft.mut_prs().get_mut(raft_id(from))
            // Otherwise the plea is older than the snapshot that answered it.
            && peer.matched <= last
            && peer.state != ProgressState::Snapshot
        {
            peer.become_probe();
            peer.pending_request_snapshot = last + 1;
        }
    }

    pub(super) fn may_lead(&self) -> bool {
        self.may_stand() && !self.stored.is_hollow()
    }
}
