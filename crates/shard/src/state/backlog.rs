//! The waiters of a long lock queue that are stored under keys of their own.
//!
//! Whatever holds a waiter up also holds up a later one that wants just the same lock, unless that
//! one's owner has a lock on the file. So only the first need be in the file's record, which every
//! request reads and writes. The others come forward one at a time, and a turn costs the same however
//! many they are.

use std::collections::BTreeMap;

use baton_wire::{
    Ino,
    fs::{Lock, LockMode, LockShape},
};

use super::{
    draft::Draft,
    locks::{Claim, Waiter},
    records::{Key, Records, Space},
};

/// A place is a log index, which leaves room above it for a lock's family and mode.
const PLACE_BITS: u32 = 62;

impl Records<'_> {
    pub fn backlogged(self, ino: Ino, ticket: u64) -> Option<Waiter> {
        self.get(Space::Backlog.of(ino).and(ticket))
    }

    /// In no particular order.
    pub fn backlog(self, ino: Ino) -> impl Iterator<Item = Waiter> {
        self.under(Space::Backlog.of(ino), usize::MAX).into_iter().map(|(_, waiter)| waiter)
    }
}

/// One file's backlog, as a command changes it.
pub struct Backlog<'a> {
    pub records: Records<'a>,
    ino: Ino,
    /// By ticket.
    taken: BTreeMap<u64, Waiter>,
    /// For each shape of lock, a stretch of keys whose waiters have all been taken.
    searched: BTreeMap<LockShape, (Key, Key)>,
}

impl<'a> Backlog<'a> {
    pub fn of(records: Records<'a>, ino: Ino) -> Self {
        Self { records, ino, taken: BTreeMap::new(), searched: BTreeMap::new() }
    }

    pub fn take(&mut self, ticket: u64) -> Option<Waiter> {
        let waiter = self.records.backlogged(self.ino, ticket)?;
        self.taken.insert(ticket, waiter).is_none().then_some(waiter)
    }

    /// The place and ticket of the first that wants the same lock as this waiter, and is behind it.
    pub fn next_after(&mut self, waiter: &Waiter) -> Option<(u64, u64)> {
        let first = self.place_key(&waiter.claim.lock, waiter.place);
        let to = self.place_key(&waiter.claim.lock, (1 << PLACE_BITS) - 1);
        let searched = self.searched.entry(waiter.claim.lock.shape()).or_insert((first, first));
        if !(searched.0.as_slice()..=searched.1.as_slice()).contains(&first.as_slice()) {
            *searched = (first, first);
        }
        loop {
            let (key, place) = self.records.scan(searched.1, to, 1).pop()?;
            let ticket = key.number(4);
            if !self.taken.contains_key(&ticket) {
                return Some((place, ticket));
            }
            searched.1 = key.next();
        }
    }

    pub fn tickets_of_owner(&self, claim: &Claim) -> Vec<u64> {
        let keys = self.records.under(self.owner_key(claim), usize::MAX);
        keys.into_iter().map(|(key, ())| key.number(4)).collect()
    }

    /// Deletes those that were taken, and then stores these.
    pub fn save(self, draft: &mut Draft, added: Vec<Waiter>) {
        self.taken.values().flat_map(|waiter| self.keys(waiter)).for_each(|key| draft.delete(key));
        for waiter in &added {
            let [by_ticket, by_lock, by_owner] = self.keys(waiter);
            draft.put(by_ticket, waiter);
            draft.put(by_lock, &waiter.place);
            draft.put(by_owner, &());
        }
    }

    fn keys(&self, Waiter { ticket, claim, place, .. }: &Waiter) -> [Key; 3] {
        [Space::Backlog.of(self.ino), self.place_key(&claim.lock, *place), self.owner_key(claim)]
            .map(|key| key.and(*ticket))
    }

    fn place_key(&self, lock: &Lock, place: u64) -> Key {
        let kind = (lock.family as u64) << 1 | u64::from(lock.mode == LockMode::Exclusive);
        let range = Space::BacklogByLock.of(self.ino).and(lock.start).and(lock.end);
        range.and(kind << PLACE_BITS | place)
    }

    fn owner_key(&self, Claim { session, lock }: &Claim) -> Key {
        let session = Space::BacklogByOwner.of(self.ino).and_session(*session);
        session.and(lock.family as u64).and(lock.owner)
    }
}
