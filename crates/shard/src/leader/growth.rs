//! Keeps small entries from filling the disks with the old versions that they leave for snapshots.
//!
//! Every replica applies the same entry, and no checkpoint can save half of one. So an entry writes one *step* at most,
//! and longer work is weighed before it begins. A change that cannot fit is refused, and an orphan that cannot fit
//! is left where it is.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
};

use baton_host::{Gate, Map, race};
use baton_wire::{Ino, fs::INLINE_MAX};

use super::Leader;
use crate::state::{
    draft::Draft,
    extents::{BYTES_PER_EXTENT, WEIGHED_LEVEL},
};

/// The room that has been promised, and that no measure of the disk shows yet.
pub struct Growth {
    proposed: Cell<u64>,
    cuts: RefCell<Map<Ino, u64>>,
    /// Each entry that is applied lets one waiter try again.
    queue: Gate,
}

impl Default for Growth {
    fn default() -> Self {
        Self { proposed: Cell::new(0), cuts: RefCell::default(), queue: Gate::new(1) }
    }
}

/// Keep it until the entry has been applied.
pub struct Booking<'a> {
    leader: &'a Leader,
    bytes: u64,
    file: Option<Ino>,
}

pub enum Lack {
    /// Until other work has ended.
    ForNow,
    ForGood,
}

impl Drop for Booking<'_> {
    fn drop(&mut self) {
        let Leader { growth, may_have_cuts, .. } = self.leader;
        growth.proposed.update(|sum| sum - self.bytes);
        let has_cut = |ino: &Ino| self.leader.records().inode(*ino).is_some_and(|it| it.has_cut);
        if let Some(ino) = self.file.filter(|ino| may_have_cuts.get() && has_cut(ino)) {
            growth.cuts.borrow_mut().insert(ino, self.bytes);
        }
    }
}

impl Leader {
    /// How many of this file's extents one entry may remove.
    pub(super) fn cut_limit(&self, file: Option<Ino>) -> usize {
        let (step, records) = (self.step_bytes(), self.records());
        let is_unweighed = |ino| {
            self.host().level().get() < WEIGHED_LEVEL
                && records.keeping().latest > 0
                && records.inode(ino).is_some_and(|it| it.inline > step)
        };
        let each =
            if file.is_some_and(is_unweighed) { INLINE_MAX as u64 } else { BYTES_PER_EXTENT };
        self.cut_max.min((step / each).max(1) as usize)
    }

    /// Finds room for a rehearsed change. One that `is_promised` lacks it only for now.
    pub(super) fn book_change(
        &self,
        draft: &Draft,
        is_promised: bool,
    ) -> Result<Option<Booking<'_>>, Lack> {
        let records = self.records();
        if records.keeping().latest == 0 {
            return Ok(None);
        }
        let (xattrs, splice) = (draft.cost_of_xattrs(), draft.spliced());
        let file = splice.map(|it| it.ino);
        let most = file.and_then(|ino| records.inode(ino)).map_or(0, |it| it.cost_of_extents());
        if let Some(booking) = self.try_book(xattrs + most, file) {
            return Ok(Some(booking));
        }
        let extents = splice.map_or(0, |it| records.cost_of_splice(it));
        if extents > self.spare_bytes() && !is_promised {
            return Err(Lack::ForGood);
        }
        let is_unavoidable = is_promised || extents <= self.step_bytes();
        let booking = match is_unavoidable {
            true => self.book_in_turn(xattrs + extents, file),
            false => self.try_book((xattrs + extents).min(self.spare_bytes()), file),
        };
        booking.map(Some).ok_or(Lack::ForNow)
    }

    /// It may overdraw, but the next then waits, and sees whether the shard may still grow.
    pub(super) fn book_in_turn(&self, bytes: u64, file: Option<Ino>) -> Option<Booking<'_>> {
        (bytes == 0 || self.growth.proposed.get() < self.spare_bytes())
            .then(|| self.book(bytes, file))
    }

    pub(super) async fn await_bookings(&self) {
        let _turn = self.growth.queue.enter(1).await;
        race(self.has_applied.wait(), self.tick()).await;
        self.advanced_at.set(Some(self.host().now()));
    }

    /// Buffered writes cannot be refused, so they must not be able to replace more than there is room for.
    pub(super) fn is_dear_to_rewrite(&self, ino: Ino) -> bool {
        self.records().cost_of_clearing(ino) > self.spare_bytes()
    }

    /// Takes a cut one step further only if there is room for that.
    pub(super) fn may_go_on_cutting(&self, ino: Ino) -> bool {
        self.fitness.room.may_go_on(self.shard) || self.records().cost_of_clearing(ino) == 0
    }

    pub(super) fn forget_ended_cut(&self, ino: Ino) {
        if self.records().inode(ino).is_none_or(|it| !it.has_cut) {
            self.growth.cuts.borrow_mut().remove(&ino);
        }
    }

    /// Takes as many orphans from the queue as one entry may remove, and drops those that there is no room to.
    pub(super) fn next_step<T>(
        &self,
        queue: &mut VecDeque<T>,
        usual: usize,
        cost: impl Fn(&T) -> u64,
    ) -> Vec<T> {
        let room = &self.fitness.room;
        let spare = if room.may_grow(self.shard) { self.spare_bytes() } else { 0 };
        let (count, mut left) = (room.batch(self.shard, usual), self.step_bytes());
        let mut step = Vec::new();
        while step.len() < count
            && let Some(bytes) = queue.front().map(&cost)
        {
            if bytes > spare {
                queue.pop_front();
            } else if bytes <= left || step.is_empty() {
                left = left.saturating_sub(bytes);
                step.extend(queue.pop_front());
            } else {
                break;
            }
        }
        step
    }

    fn try_book(&self, bytes: u64, file: Option<Ino>) -> Option<Booking<'_>> {
        let promised =
            || self.growth.proposed.get() + self.growth.cuts.borrow().values().sum::<u64>();
        (bytes == 0 || promised() + bytes <= self.spare_bytes()).then(|| self.book(bytes, file))
    }

    fn book(&self, bytes: u64, file: Option<Ino>) -> Booking<'_> {
        self.growth.proposed.update(|sum| sum + bytes);
        Booking { leader: self, bytes, file }
    }

    fn step_bytes(&self) -> u64 {
        self.fitness.room.step(self.shard)
    }

    fn spare_bytes(&self) -> u64 {
        self.fitness.room.spare().max(self.step_bytes())
    }
}
