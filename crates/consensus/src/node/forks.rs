//! Notices that a replica and its leader have committed different entries.
//!
//! That takes more failures than the group can survive, or an operator who has had it go on without
//! a voter: see `probation`. It cannot be mended, but it must not go unseen. The replica that
//! notices stops. Its files may be the only copy of the entries that its leader lacks, so its node
//! sets them aside before it starts afresh.

use super::Node;
use crate::{
    Error,
    log::{Entry, Point},
    message::Fingerprint,
};

impl Node {
    pub(super) fn fingerprint(&self) -> Fingerprint {
        let applied = &self.stored.log.borrow().applied;
        Fingerprint { index: applied.last.index, checksum: applied.checksum }
    }

    /// Takes what a leader's heartbeat says. Terms alone would not do, since a replica that has
    /// forgotten a term can lead it a second time.
    pub(super) fn look_for_fork(&mut self, commit: Point, applied: Fingerprint) {
        self.contradicts(commit);
        self.expected.get_or_insert(applied);
        self.compare_fingerprints();
    }

    /// Whether a leader sends other entries than those that are committed here. raft-rs would
    /// acknowledge them without looking.
    pub(super) fn is_forked_append(&self, after: Point, entries: &[Entry]) -> bool {
        let overlap = after.index.saturating_add(1)..=self.raw.raft.raft_log.committed;
        let last = overlap.zip(entries).last();
        self.contradicts(last.map_or(after, |(index, entry)| Point { index, term: entry.term }))
    }

    /// Reports a fork, if another entry is committed here in that place.
    fn contradicts(&self, leaders: Point) -> bool {
        // Not the stored log, which still has the entries that this turn's appends have replaced.
        let log = &self.raw.raft.raft_log;
        let is_fork = leaders.index <= log.committed
            && leaders.term != 0
            && log.term(leaders.index).is_ok_and(|it| it != 0 && it != leaders.term);
        if is_fork {
            self.report_fork(leaders.index);
        }
        is_fork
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
