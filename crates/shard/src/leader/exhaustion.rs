//! What a shard still takes when its disks have room only for their checkpoints (see [`crate::room`]).
//!
//! It is a list of what is allowed, so a new kind of change is refused until it is shown to be harmless.

use baton_wire::{Ino, fs::LockMode, shard::Change};

use super::Leader;
use crate::state::{change::Order, locks::Claim, steps::Step};

/// An unlink adds a record, and frees pages only once its orphan has gone. So beside this many orphans
/// it is slowed down. It cannot wait for them: a mount answers a census only after its own changes.
const ORPHANS_SLOW: usize = 512;
/// Beside this many it is refused.
const ORPHANS_MAX: usize = 2048;

impl Leader {
    pub(super) async fn can_afford(&self, order: &Order) -> bool {
        let (records, session) = (self.records(), order.session);
        match order.change {
            Change::Remove { .. } => self.pace_unlink().await,
            Change::SetAttr { ino, ref set } => {
                set.size.zip(records.inode(ino)).is_some_and(|(size, it)| size < it.attr.size)
            }
            Change::SetXattr { ref value, .. } => value.is_none(),
            Change::Lock { ino, lock, .. } => {
                let splits =
                    |held: &Claim| held.lock.start < lock.start && lock.end < held.lock.end;
                lock.mode == LockMode::Unlock
                    && !records.locks(ino).own(&Claim { session, lock }).is_some_and(splits)
            }
            // These writes were promised their room, and no more are buffered.
            Change::Flush { .. } => true,
            Change::Acquire { .. }
            | Change::Demand { .. }
            | Change::Release { .. }
            | Change::CancelLock { .. } => true,
            _ => false,
        }
    }

    pub(super) fn can_afford_step(&self, step: &Step) -> bool {
        match step {
            Step::Bind { was, to, .. } => to.is_none() || to == was,
            Step::Unlink { .. } => !self.has_orphans(ORPHANS_MAX),
            Step::LockMoves | Step::Require(_) => true,
            _ => false,
        }
    }

    async fn pace_unlink(&self) -> bool {
        if self.has_orphans(ORPHANS_SLOW) {
            self.tick().await;
        }
        !self.has_orphans(ORPHANS_MAX)
    }

    fn has_orphans(&self, count: usize) -> bool {
        self.records().orphans((0, Ino(0)), u64::MAX, count).len() == count
    }
}
