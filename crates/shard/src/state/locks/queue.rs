//! A file's locks and waiters while one entry changes them.
//!
//! The rule is to grant the first waiter that can be granted, until none can. One sweep does that: it looks at each
//! waiter in turn, notes what holds it up, and goes back to it only when that has gone.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::fs::{LockMode, LockShape};

use super::{
    Claim, Locks, Owner, Waiter,
    conflicts::{Byte, Obstacles, Ranges},
};
use crate::state::{backlog::Backlog, work};

/// A waiter's place, and its order among those that have the same.
type Turn = (u64, usize);

pub struct Queue<'a, 'b> {
    backlog: &'a mut Backlog<'b>,
    backlogged: usize,
    /// By owner and first byte, each with its order in the record.
    held: BTreeMap<(Owner, u64), (usize, Claim)>,
    waiting: BTreeMap<Turn, Waiter>,
    /// Only for a queue with a backlog.
    by_shape: BTreeSet<(LockShape, Turn)>,
    /// Those that have come or been freed since the sweep looked at them.
    unchecked: BTreeSet<Turn>,
    next_order: usize,
}

/// The waiters that a sweep has passed over.
struct Passed {
    obstacles: Obstacles,
    shared: Ranges<Turn>,
    exclusive: Ranges<Turn>,
    /// Those that a downgrade of this byte may free.
    behind_byte: BTreeSet<(Byte, Turn)>,
    /// Those that only the queue holds up: by the waiter in their way, and by their owner.
    behind_waiter: BTreeMap<Turn, Vec<Turn>>,
    of_owner: BTreeMap<Owner, Vec<Turn>>,
}

impl<'a, 'b> Queue<'a, 'b> {
    pub fn new(Locks { held, waiting, backlogged }: Locks, backlog: &'a mut Backlog<'b>) -> Self {
        let next_order = held.len().max(waiting.len());
        let held =
            held.into_iter().zip(0..).map(|(it, order)| (key_of(&it), (order, it))).collect();
        let waiting = waiting.into_iter().zip(0..).map(|(it, order)| ((it.place, order), it));
        let waiting = BTreeMap::from_iter(waiting);
        let shapes = waiting.iter().filter(|_| backlogged > 0);
        let by_shape = shapes.map(|(turn, it)| (it.claim.lock.shape(), *turn)).collect();
        let unchecked = waiting.keys().copied().collect();
        Self { backlog, backlogged, held, waiting, by_shape, unchecked, next_order }
    }

    pub fn into_locks(self) -> Locks {
        let mut held = Vec::from_iter(self.held.into_values());
        held.sort_unstable_by_key(|(order, it)| (*order, it.lock.start));
        Locks {
            held: held.into_iter().map(|(_, it)| it).collect(),
            waiting: self.waiting.into_values().collect(),
            backlogged: self.backlogged,
        }
    }

    pub fn insert(&mut self, waiter: Waiter) {
        let turn = (waiter.place, self.take_order());
        self.waiting.insert(turn, waiter);
        self.unchecked.insert(turn);
        if self.backlogged > 0 {
            self.by_shape.insert((waiter.claim.lock.shape(), turn));
        }
    }

    pub fn remove(&mut self, waiter: &Waiter) {
        if let Some(turn) = self.turn_of(waiter) {
            self.leave(turn);
        }
    }

    /// Grants a waiter's lock if no held one is in its way.
    pub fn overtake(&mut self, waiter: &Waiter) -> bool {
        let turn = self.turn_of(waiter);
        let is_free = || !self.held.values().any(|(_, held)| held.conflicts(&waiter.claim));
        turn.filter(|_| is_free()).map(|turn| self.grant(turn, None)).is_some()
    }

    pub fn give(&mut self, claim: Claim) {
        self.set(claim, None);
    }

    /// Grants all that can be granted.
    pub fn serve(&mut self, served: &mut Vec<u64>) {
        if self.waiting.is_empty() {
            return;
        }
        let mut passed = self.begin_sweep();
        while let Some(turn) = self.unchecked.pop_first() {
            let Some(&Waiter { ticket, claim, .. }) = self.waiting.get(&turn) else { continue };
            work::count();
            if let Some(held) = passed.obstacles.find(&claim) {
                if claim.lock.mode == LockMode::Shared {
                    passed.behind_byte.insert((held.first().max(claim.first()), turn));
                }
            } else if let Some(ahead) = self.waiter_in_the_way(&passed, turn, &claim) {
                passed.behind_waiter.entry(ahead).or_default().push(turn);
                passed.of_owner.entry(claim.owner()).or_default().push(turn);
            } else {
                served.push(ticket);
                self.grant(turn, Some(&mut passed));
                continue;
            }
            match claim.lock.mode {
                LockMode::Exclusive => passed.exclusive.add(claim, turn),
                _ => passed.shared.add(claim, turn),
            }
        }
    }

    fn begin_sweep(&self) -> Passed {
        let held = Vec::from_iter(self.held.values().map(|(_, it)| *it));
        let wanted = || self.waiting.values().map(|it| &it.claim);
        let ranges = |is_exclusive| {
            let has_mode = |it: &&Claim| (it.lock.mode == LockMode::Exclusive) == is_exclusive;
            Ranges::for_claims(wanted().filter(has_mode))
        };
        Passed {
            obstacles: Obstacles::new(&held, wanted()),
            shared: ranges(false),
            exclusive: ranges(true),
            behind_byte: BTreeSet::new(),
            behind_waiter: BTreeMap::new(),
            of_owner: BTreeMap::new(),
        }
    }

    /// An owner that holds a lock ignores the queue.
    fn waiter_in_the_way(&self, passed: &Passed, turn: Turn, claim: &Claim) -> Option<Turn> {
        if self.holds_any(claim.owner()) {
            return None;
        }
        let is_exclusive = claim.lock.mode == LockMode::Exclusive;
        let shared = || passed.shared.overlapping(claim).filter(|_| is_exclusive);
        let &(_, found) = passed.exclusive.overlapping(claim).or_else(shared)?;
        if found < turn && self.waiting.contains_key(&found) {
            return Some(found);
        }
        // The sweep has gone back, so some that it passed are behind this one, or have been granted.
        self.waiting.range(..turn).find(|(_, it)| it.claim.conflicts(claim)).map(|(turn, _)| *turn)
    }

    fn grant(&mut self, turn: Turn, mut passed: Option<&mut Passed>) {
        let Some(Waiter { claim, .. }) = self.leave(turn) else { return };
        if let Some(passed) = &mut passed {
            self.unchecked.extend(passed.behind_waiter.remove(&turn).into_iter().flatten());
        }
        // A fenced waiter may have been granted the lock early, so it keeps it as a holder would (I3).
        if !self.backlog.records.is_released(claim.session) {
            self.set(claim, passed);
        }
    }

    /// Sets a lock. From now on its owner's waiters ignore the queue, so none may be backlogged.
    fn set(&mut self, claim: Claim, passed: Option<&mut Passed>) {
        let owner = claim.owner();
        let has_backlog = self.backlogged > 0 && !self.holds_any(owner);
        let before = self.held.range((owner, 0)..=(owner, claim.lock.end.saturating_add(1)));
        let old = before.rev().map(|(_, it)| *it).take_while(|(_, it)| it.adjoins(&claim));
        let (old, mut new, mut merged) = (Vec::from_iter(old), Vec::new(), claim);
        for (order, held) in &old {
            self.held.remove(&key_of(held));
            new.extend(claim.replace(held, &mut merged).map(|rest| (*order, rest)));
        }
        if claim.lock.mode != LockMode::Unlock {
            new.push((self.take_order(), merged));
        }
        self.held.extend(new.iter().map(|it| (key_of(&it.1), *it)));
        if let Some(passed) = passed {
            let [old, new] = [&old, &new].map(|locks| locks.iter().map(|(_, it)| it));
            passed.obstacles.note_grant(claim, old, new);
            self.unchecked.extend(passed.of_owner.remove(&owner).into_iter().flatten());
            if claim.lock.mode == LockMode::Shared {
                let bytes = (claim.first(), (0, 0))..(claim.last() + 1, (0, 0));
                let freed = passed.behind_byte.extract_if(bytes, |_| true);
                self.unchecked.extend(freed.map(|(_, turn)| turn));
            }
        }
        if has_backlog {
            for ticket in self.backlog.tickets_of_owner(&claim) {
                self.bring_forward(ticket);
            }
        }
    }

    fn holds_any(&self, owner: Owner) -> bool {
        self.held.range((owner, 0)..).next().is_some_and(|((it, _), _)| *it == owner)
    }

    fn turn_of(&mut self, waiter: &Waiter) -> Option<Turn> {
        self.bring_forward(waiter.ticket);
        let mut at_place = self.waiting.range((waiter.place, 0)..=(waiter.place, usize::MAX));
        at_place.find(|(_, it)| it.ticket == waiter.ticket).map(|(turn, _)| *turn)
    }

    fn bring_forward(&mut self, ticket: u64) {
        if let Some(waiter) = self.backlog.take(ticket) {
            self.backlogged -= 1;
            self.insert(waiter);
        }
    }

    fn leave(&mut self, turn: Turn) -> Option<Waiter> {
        let waiter = self.waiting.remove(&turn)?;
        let shape = waiter.claim.lock.shape();
        self.by_shape.remove(&(shape, turn));
        if self.backlogged > 0
            && let Some((place, ticket)) = self.backlog.next_after(&waiter)
            && self.by_shape.range((shape, (0, 0))..(shape, (place, 0))).next().is_none()
        {
            self.bring_forward(ticket);
        }
        Some(waiter)
    }

    fn take_order(&mut self) -> usize {
        self.next_order += 1;
        self.next_order
    }
}

fn key_of(claim: &Claim) -> (Owner, u64) {
    (claim.owner(), claim.lock.start)
}
