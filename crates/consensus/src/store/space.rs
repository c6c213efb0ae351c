//! Keeps the replicas from using up their disk.
//!
//! Deleting takes room too, since the state file is never changed in place. So entries and snapshots
//! are taken only while the disk can pay for them and still have its *floor* free. At the floor the
//! store is *starved*: its replicas fall behind, and then give their tables up (see `node::hollow`).
//!
//! How many pages an entry costs shows only once it has been applied. So applying waits for a
//! checkpoint too, and none is larger than the credit and one entry.
//!
//! A store can be *overdrawn*, with entries in its log that write more than the disk can save. It then goes on
//! from memory and its log, so that whatever makes room can be committed.

use std::{cell::Cell, time::Duration};

use super::{Store, checkpoint::BACKLOG_MAX};

/// An entry is stored in the log, and then in pages that may be half empty.
pub(super) const COST_PER_BYTE: u64 = 3;
/// On a tight disk it may wait through several checkpoints to be applied, and each saves a copy.
const TIGHT_COST_PER_BYTE: u64 = 9;
/// However small a change is, it may copy a page.
const COST_PER_KEY: u64 = 4096;
/// A large value gets a run of pages, whose size is a power of two.
const COST_PER_UNSAVED_BYTE: u64 = 2;
/// Only an entry of level 9 or below writes more than this beyond what it carries.
const ORDINARY_MAX: u64 = 4 << 20;
/// A store that is not starved may always owe this much, so that it keeps moving.
const CREDIT_MIN: u64 = 256 * 1024;
/// The disk's ballast is counted on for as much as the floor, up to this. It is twice that or more.
const BALLAST_CREDIT_MAX: u64 = 16 << 20;
/// A store that is needed may owe this share of what is left. The pages that one checkpoint replaces
/// are of no use to the next, and a key may cost a branch and a neighbour as well as its leaf.
const CREDIT_SHARE: u64 = 4;
/// With fewer than this many floors free, a disk is tight.
const TIGHT_BELOW: u64 = 8;
/// On a tight disk, a snapshot that is being sent may cost this share of the free space.
const VIEW_SHARE: u64 = 4;

/// What the role knows of its disk.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub free: u64,
    /// The free space that the replicas leave alone.
    pub floor: u64,
    /// How much of its ballast the disk still holds.
    pub ballast: u64,
    /// Some group cannot go on without this node, so entries may take the floor too.
    pub is_needed: bool,
    /// Checkpoints are then small and frequent, and the space of what has been deleted is given back.
    pub is_tight: bool,
}

impl Default for Room {
    fn default() -> Self {
        Self { free: u64::MAX, floor: 0, ballast: 0, is_needed: false, is_tight: false }
    }
}

impl Room {
    pub fn is_tight_at(free: u64, floor: u64) -> bool {
        free < floor * TIGHT_BELOW
    }

    /// What a node that is needed must have left, free or in its ballast, for checkpoints alone.
    pub fn working_space(&self) -> u64 {
        self.floor.min(BALLAST_CREDIT_MAX)
    }

    fn credit(&self, ahead: u64) -> u64 {
        // Once the ballast has gone, only what the state file has allocated ahead is left.
        let held = self.working_space().min(self.ballast.saturating_add(ahead));
        match self.is_needed {
            true => self.free.max(held) / CREDIT_SHARE,
            false => self.free.saturating_sub(self.floor),
        }
        .max(CREDIT_MIN)
    }
}

impl Store {
    pub fn is_starved(&self) -> bool {
        let Room { free, floor, is_needed, .. } = self.room.get();
        free < floor && !is_needed
    }

    pub fn starved_for(&self) -> Duration {
        self.config.tick * self.starved_ticks.get()
    }

    /// The most bytes of entries that a follower can pay for now.
    pub fn affordable_bytes(&self) -> u64 {
        match self.room.get().is_tight {
            true => self.credit().saturating_sub(self.debt()) / TIGHT_COST_PER_BYTE,
            false => u64::MAX,
        }
    }

    /// Whether a follower may take entries of this size. They count from now on.
    pub fn admit(&self, bytes: u64) -> bool {
        let has_room = !self.is_congested();
        self.admitted_bytes.update(|sum| if has_room { sum + bytes } else { sum });
        has_room
    }

    /// At most about this much of the disk will go to what has been taken and not yet saved.
    pub(super) fn debt(&self) -> u64 {
        if self.is_overdrawn() {
            return 0;
        }
        let cost = if self.room.get().is_tight { TIGHT_COST_PER_BYTE } else { COST_PER_BYTE };
        (self.backlog() + self.admitted_bytes.get()) * cost + self.debt_for_keys()
    }

    fn debt_for_keys(&self) -> u64 {
        self.groups.borrow().values().map(|it| it.table.unsaved_keys() * COST_PER_KEY).sum()
    }

    /// Whether committed commands must wait for a checkpoint. If so, one is due. A disk that is not yet tight
    /// counts too, since a replica that catches up can owe many times its free space before the role next measures.
    pub fn holds_commands_back(&self) -> bool {
        let bytes = self.unsaved_bytes();
        let fills_disk = self.debt_for_keys() + bytes * COST_PER_UNSAVED_BYTE > self.credit();
        let fills_memory = bytes > 2 * BACKLOG_MAX * self.config.checkpoint_bytes;
        (fills_disk || fills_memory) && !self.is_overdrawn()
    }

    /// Whether the next checkpoint is put off, since it would wait for room for ever. The log cannot be reused meanwhile.
    /// Once it has grown by much, the better hope is that the state file's own free pages will do.
    pub(super) fn is_overdrawn(&self) -> bool {
        let (bytes, Room { free, ballast, .. }) = (self.unsaved_bytes(), self.room.get());
        // A state file has free pages for an ordinary checkpoint, unless an earlier process has used up the disk.
        let ordinary = if self.began_short { CREDIT_MIN / 2 } else { ORDINARY_MAX };
        !self.is_checkpointing.get()
            && bytes > ordinary
            && bytes * COST_PER_UNSAVED_BYTE > free.saturating_add(ballast)
            && self.log_bytes.get() < bytes.max(self.config.allocated_ahead) / 2
    }

    fn unsaved_bytes(&self) -> u64 {
        self.groups.borrow().values().map(|it| it.table.unsaved_bytes()).sum()
    }

    /// Whether work may have to wait for checkpoints, which must then follow each other with no pause.
    pub fn is_short_of_credit(&self) -> bool {
        self.room.get().is_tight || self.holds_commands_back()
    }

    /// The most debt that the disk can bear.
    pub(super) fn credit(&self) -> u64 {
        self.room.get().credit(self.config.allocated_ahead)
    }

    /// Whether the ballast could soon not pay for the backlog, were the free space to go at once.
    /// Only on a small disk is that less than the usual checkpoint.
    pub(super) fn outgrows_ballast(&self) -> bool {
        let floor = self.room.get().floor;
        floor > 0 && self.backlog() * COST_PER_BYTE > floor
    }

    /// No page is used again while a view of a table is held, so each checkpoint takes new room, whatever its
    /// credit. Drop the view when this returns. Trims then give that room back, or each try would keep some.
    pub async fn until_a_view_costs_too_much(&self) {
        // What a trim has just given back shows only when the role next measures.
        let most = Cell::new(0);
        let is_too_much = |room: Room| {
            most.update(|most: u64| most.max(room.free));
            // A few checkpoints can use up a disk that was not tight when the role last measured.
            let is_tight = room.is_tight || Room::is_tight_at(room.free, room.floor);
            is_tight && room.free < most.get() - most.get() / VIEW_SHARE
        };
        self.checkpoint_finished.until(|| is_too_much(self.room.get())).await;
        // The pages are free only after the first.
        self.trims_owed.set(2);
    }

    /// The role measures only now and then, and a debt that has been paid must show at once. Space that
    /// has come back is left for the role to find, if it measures at all.
    pub(super) fn note_free(&self, free: Option<u64>) {
        let room = self.room.get();
        let free = free.filter(|free| *free < room.free || room.floor == 0);
        self.room.set(Room { free: free.unwrap_or(room.free), ..room });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_disk_with_no_ballast_owes_only_what_its_allocated_pages_can_pay_for() {
        let room = Room { free: 0, floor: 512 << 20, ballast: 0, is_needed: true, is_tight: true };
        assert!(room.credit(4 << 20) * CREDIT_SHARE <= 4 << 20);
        assert_eq!(
            Room { ballast: 32 << 20, ..room }.credit(4 << 20) * CREDIT_SHARE,
            BALLAST_CREDIT_MAX
        );
    }
}
