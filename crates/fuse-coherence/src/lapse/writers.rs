//! Whether an append can have taken an old end for its offset, after a lapse.
//!
//! It is assumed that it can, from when the file's doubt falls due. Only two things clear it. One is that
//! a holder was seen at the file's lock in time and is still waiting, so that
//! whoever has the lock began earlier. The other is that the lock has been given up since the refresh.

use std::ops::RangeInclusive;

use baton_host::Time;
use baton_wire::Ino;

use crate::{Caches, shared::holders::Holder};

/// Kept for each file that is open for writing.
pub struct Writers {
    since: Time,
    /// One of them is known to append.
    pub append: bool,
    /// When the doubt falls due that no refresh has ended yet.
    due: Option<Time>,
    missed: Option<Missed>,
    /// That of the last daemon's supervisor.
    inherited: Option<Holder>,
}

/// A refresh has come late, and the call that has the lock may have taken its offset before.
struct Missed {
    due: Time,
    old_sizes: RangeInclusive<u64>,
    size: u64,
}

impl Writers {
    pub fn new(since: Time) -> Self {
        Self { since, append: false, due: None, missed: None, inherited: None }
    }

    /// An `open` that came later gives the kernel the size by itself.
    pub fn doubt(&mut self, due: Time) {
        if self.since < due {
            self.due.get_or_insert(due);
        }
    }

    pub fn refreshed(&mut self, (least, most): (u64, u64), size: u64, now: Time) {
        let Some(due) = self.due.take().filter(|due| *due <= now) else { return };
        let missed = self.missed.get_or_insert(Missed { due, old_sizes: least..=most, size });
        let (start, end) = missed.old_sizes.clone().into_inner();
        (missed.old_sizes, missed.size) = (start.min(least)..=end.max(most).max(size), size);
    }

    pub fn forget_doubt(&mut self) {
        (self.due, self.missed) = (None, None);
    }

    fn earliest_due(&self) -> Option<Time> {
        self.missed.as_ref().map(|missed| missed.due).or(self.due)
    }
}

impl Caches {
    /// Call it once the last daemon's files have their slots. Nobody knows what it had missed.
    pub fn inherit_writers(&self) {
        let holders = self.watch.borrow_mut().take_inherited_holders();
        for (ino, writers) in &mut self.doubts.borrow_mut().writers {
            (writers.since, writers.due) = (Time(0), Some(Time(0)));
            writers.inherited = holders.of(*ino);
            self.publish_due(*ino, writers);
        }
    }

    pub(super) fn publish_due(&self, ino: Ino, writers: &Writers) {
        if let Some(slot) = self.slot_of(ino) {
            self.watch.borrow().set_due(slot, writers.earliest_due());
        }
    }

    /// Whether an append that took the file's lock now could find an old end.
    pub fn end_may_be_old(&self, ino: Ino) -> bool {
        self.doubts.borrow().writers.get(&ino).is_some_and(|writers| {
            !self.is_in_touch() || writers.due.is_some_and(|due| due <= self.host.now())
        })
    }

    /// The call that had the file's lock has just been answered. Linux lets a new call take that ahead of a
    /// holder that is waiting.
    pub fn note_unlocked(&self, ino: Ino) {
        let is_early = self.end_may_be_old(ino);
        let mut doubts = self.doubts.borrow_mut();
        let Some(writers) = doubts.writers.get_mut(&ino) else { return };
        writers.inherited = None;
        if is_early && let Some(slot) = self.slot_of(ino) {
            self.watch.borrow().forget_holder(slot);
        }
        if writers.missed.take().is_some() {
            self.publish_due(ino, writers);
        }
    }

    /// Whether an append may have taken this for the file's end because a lapse did not hold it back.
    pub fn may_have_slipped_through(&self, ino: Ino, offset: u64) -> bool {
        let doubts = self.doubts.borrow();
        let Some(writers) = doubts.writers.get(&ino) else { return false };
        let was_old = |it: &Missed| offset != it.size && it.old_sizes.contains(&offset);
        let own = || self.watch.borrow().timely_holder(self.slot_of(ino)?);
        (self.end_may_be_old(ino) || writers.missed.as_ref().is_some_and(was_old))
            && !writers.inherited.into_iter().chain(own()).any(Holder::is_waiting)
    }

    fn slot_of(&self, ino: Ino) -> Option<u32> {
        self.inodes.borrow().get(&ino)?.watch_slot
    }
}
