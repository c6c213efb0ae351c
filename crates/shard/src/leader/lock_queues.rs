//! Passing a contended lock on quickly. This affects speed, never answers.
//!
//! Each holder in turn reads, writes and unlocks, and everyone else waits for that. So the file's
//! read token travels with the lock, and those who only join the queue stay out of the log's way.

use std::{rc::Rc, time::Duration};

use baton_host::race;
use baton_wire::{
    Errno, Ino, SessionId,
    fs::LockMode,
    shard::{Answer, Change, Detail},
    token::Token,
};

use super::{Leader, facts::Report};
use crate::state::change::Order;

/// How long a request that can only join a queue waits to share a sync.
const COMPANY_WITHIN: Duration = Duration::from_millis(2);

impl Leader {
    /// Whether the order will only queue behind other waiters.
    pub(super) fn only_queues(&self, order: &Order, outcome: &Result<Detail, Errno>) -> bool {
        matches!(outcome, Ok(Detail::Queued { .. }))
            && matches!(order.change, Change::Lock { ino, .. } if self.records().has_queue(ino))
    }

    /// Waits until something else is proposed. A log syncs once at a time, so an entry that went
    /// alone would hold up the holder's next one.
    pub(super) async fn await_company(&self) {
        race(self.proposing.wait(), self.host().sleep(COMPANY_WITHIN)).await;
    }

    /// If the order passes a lock on, recalls its sender's token while it commits.
    pub(super) fn recall_with_unlock(self: &Rc<Self>, order: &Order) {
        if let Change::Lock { ino, lock, .. } = order.change
            && lock.mode == LockMode::Unlock
            && self.heat.borrow().has_rivals(ino, self.host().now())
            && self.tokens.borrow().holds(&Token::Inode(ino), order.session)
        {
            self.recall(vec![(order.session, Token::Inode(ino))]);
        }
    }

    /// Tells a waiter that it has the lock. If nobody else has one, it gets the file's token too,
    /// however contended that is.
    pub(super) fn grant_with_lock(&self, session: SessionId, ino: Ino, may_grant: bool) -> Answer {
        let mut report = Report::new(self, session, may_grant);
        if self.records().locks(ino).held.iter().all(|held| held.session == session) {
            report.heeds_heat = false;
            report.view_if_granted(ino);
        }
        report.finish(Ok(Detail::Done))
    }
}
