//! What a shard still takes when its disks have room only for their checkpoints (see [`crate::room`]).
//!
//! It is a list of what is allowed, so a new kind of change is refused until it is shown to be harmless.

use baton_wire::{fs::LockMode, shard::Change};

use super::Leader;
use crate::state::{change::Order, locks::Claim, steps::Step};

/// An unlink adds a record, and frees pages only once its orphan has gone. So it waits while this many
/// have yet to be asked about.
const UNASKED_MAX: usize = 512;

impl Leader {
    pub(super) async fn can_afford(&self, order: &Order) -> bool {
        let (records, session) = (self.records(), order.session);
        match order.change {
            Change::Remove { .. } => self.make_room_for_unlink().await,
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
            | Change::LoseStores { .. }
            | Change::CancelLock { .. } => true,
            _ => false,
        }
    }

    pub(super) fn can_afford_step(&self, step: &Step) -> bool {
        match step {
            Step::Bind { was, to, .. } => to.is_none() || to == was,
            Step::Unlink { .. } => !(self.map.get().awaits_repair() && self.lags_in_census()),
            Step::LockMoves | Step::Require(_) | Step::Tell(_) => true,
            _ => false,
        }
    }

    /// False only if nothing may be reclaimed until an operator has acted. If a mount never answers
    /// the census, the grace period ends the wait.
    pub(super) async fn make_room_for_unlink(&self) -> bool {
        while self.fitness.room.is_exhausted(self.shard) && self.lags_in_census() {
            if self.map.get().awaits_repair() {
                return false;
            }
            self.advanced_at.set(Some(self.host().now()));
            self.tick().await;
        }
        true
    }

    fn lags_in_census(&self) -> bool {
        let asked_through = self.suspects.pressed_through.get();
        self.records().orphans(asked_through, u64::MAX, UNASKED_MAX).len() == UNASKED_MAX
    }
}
