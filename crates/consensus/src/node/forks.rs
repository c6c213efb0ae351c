//! Notices that a replica and its leader have committed different entries.
//!
//! That takes more failures than the group can survive, or an operator who has had it go on without
//! a voter: see `probation`. It cannot be mended, but
//! it must not go unseen. The replica that notices stops, and keeps what may be the only copy of
//! the entries that its leader lacks.

use super::Node;
use crate::{Error, log::Point, message::Fingerprint};

impl Node {
    pub(super) fn fingerprint(&self) -> Fingerprint {
        let applied = &self.stored.log.borrow().applied;
        Fingerprint { index: applied.last.index, checksum: applied.checksum }
    }

    /// Takes what a leader's heartbeat says. Terms alone would not do, since a replica that has
    /// forgotten a term can lead it a second time.
    pub(super) fn look_for_fork(&mut self, commit: Point, applied: Fingerprint) {
        let own_term = self.stored.log.borrow().term(commit.index);
        if commit.index <= self.raw.raft.raft_log.committed
            && commit.term != 0
            && own_term.is_some_and(|term| term != commit.term)
        {
            self.report_fork(commit.index);
        }
        self.expected.get_or_insert(applied);
        self.compare_fingerprints();
    }

    pub(super) fn compare_fingerprints(&mut self) {
        let own = self.fingerprint();
        let due = self.expected.take_if(|expected| expected.index <= own.index);
        if due.is_some_and(|expected| expected.index == own.index && expected != own) {
            self.report_fork(own.index);
        }
    }

    fn report_fork(&self, index: u64) {
        self.store.health.fail(Error::Forked { group: self.stored.group, index });
    }
}
