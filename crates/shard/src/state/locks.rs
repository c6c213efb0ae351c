//! Byte-range and whole-file locks, and the queue for them.
//!
//! Waiters are served in order, so a stream of shared locks cannot starve an exclusive one. But
//! POSIX knows no queue, and waiting behind another waiter could deadlock a correct program. So an
//! owner that already holds a lock on the file ignores the queue, and the leader lets anyone pass
//! whom nothing but the queue has held up for long: that covers cycles through other files.

mod conflicts;
mod queue;

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{
    Errno, Ino, SessionId, Since,
    fs::{Lock, LockFamily, LockMode, Timestamp},
    shard::Detail,
};
use serde::{Deserialize, Serialize};

pub use self::conflicts::Obstacles;
use self::queue::Queue;
use super::{
    backlog::Backlog,
    draft::{Draft, Halt},
    records::{Records, Space},
    work,
};

/// The most locks, held and wanted, on one file.
const LOCKS_MAX: usize = 16 * 1024;
/// Unlocks that split ranges go beyond that, since a program must be able to give bytes up however many locks others
/// have. This only keeps one that does so without end from making a record that no packet could carry.
const PIECES_MAX: usize = 8 * LOCKS_MAX;
/// A queue has no backlog until it is longer than this.
const SHORT_QUEUE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub session: SessionId,
    pub lock: Lock,
}

type Owner = (SessionId, LockFamily, u64);

impl Claim {
    fn owner(&self) -> Owner {
        (self.session, self.lock.family, self.lock.owner)
    }

    fn same_owner(&self, other: &Self) -> bool {
        work::count();
        self.owner() == other.owner()
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.lock.start <= other.lock.end && other.lock.start <= self.lock.end
    }

    fn adjoins(&self, other: &Self) -> bool {
        self.lock.start <= other.lock.end.saturating_add(1)
            && other.lock.start <= self.lock.end.saturating_add(1)
    }

    fn conflicts(&self, other: &Self) -> bool {
        self.lock.family == other.lock.family
            && !self.same_owner(other)
            && self.overlaps(other)
            && (self.lock.mode == LockMode::Exclusive || other.lock.mode == LockMode::Exclusive)
    }

    /// Gives what is left of an adjoining lock of the same owner, splitting and merging as POSIX says.
    fn replace(&self, held: &Self, merged: &mut Self) -> impl Iterator<Item = Self> + use<> {
        let (new, old, merges) = (self.lock, held.lock, self.lock.mode == held.lock.mode);
        if merges {
            *merged = merged.over(merged.lock.start.min(old.start), merged.lock.end.max(old.end));
        }
        let head = (old.start < new.start).then(|| held.over(old.start, new.start - 1));
        let tail = (old.end > new.end).then(|| held.over(new.end + 1, old.end));
        head.into_iter().chain(tail).filter(move |_| !merges)
    }

    fn over(mut self, start: u64, end: u64) -> Self {
        (self.lock.start, self.lock.end) = (start, end);
        self
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub ticket: u64,
    pub claim: Claim,
    /// Only shown to operators.
    pub since: Timestamp,
    /// The log index at which it first joined the queue.
    #[serde(with = "Since::<8>")]
    pub place: u64,
}

/// The locks on one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Locks {
    pub held: Vec<Claim>,
    /// Oldest first. It has the first waiter for each shape of lock, and all whose owners hold any.
    pub waiting: Vec<Waiter>,
    /// How many more are in the [`Backlog`].
    #[serde(with = "Since::<8>")]
    backlogged: usize,
}

impl Locks {
    /// A held lock that stands in the way.
    pub fn obstacle(&self, claim: &Claim) -> Option<&Claim> {
        self.held.iter().find(|held| held.conflicts(claim))
    }

    /// The same, but never a lock token. Those may stand for no lock at all.
    pub fn sure_obstacle(&self, claim: &Claim) -> Option<&Claim> {
        self.held.iter().find(|held| held.conflicts(claim) && !held.lock.is_token())
    }

    /// Whether it takes a recall of lock tokens to tell if any lock stands in the way.
    pub fn is_in_doubt(&self, claim: &Claim) -> bool {
        self.obstacle(claim).is_some() && self.sure_obstacle(claim).is_none()
    }

    pub fn tokens(&self) -> impl Iterator<Item = &Claim> {
        self.held.iter().filter(|held| held.lock.is_token())
    }

    /// The owner's own lock in that range.
    pub fn own(&self, claim: &Claim) -> Option<&Claim> {
        self.held.iter().find(|held| held.same_owner(claim) && held.overlaps(claim))
    }

    /// Leaves out the backlog.
    pub fn waiter(&self, ticket: u64) -> Option<&Waiter> {
        self.waiting.iter().find(|waiter| waiter.ticket == ticket)
    }

    fn count(&self) -> usize {
        self.held.len() + self.waiting.len() + self.backlogged
    }

    fn owner_holds_any(&self, claim: &Claim) -> bool {
        self.held.iter().any(|held| held.same_owner(claim))
    }

    /// The ticket of the waiter that is certain to hold next what this unlock frees, however the
    /// holder loses it, provided that the holder asks for nothing else.
    ///
    /// An exclusive lock keeps everyone out until the entry that ends it, and that entry serves the
    /// first waiter for the range. It must want just the same lock, so that nobody else can tell
    /// which of the two holds it meanwhile.
    pub fn heir(&self, unlock: &Claim) -> Option<u64> {
        let held =
            self.held.iter().find(|held| held.same_owner(unlock) && held.overlaps(unlock))?;
        let Waiter { ticket, claim, .. } =
            self.waiting.iter().find(|it| it.claim.conflicts(held))?;
        let is_certain = held.lock.mode == LockMode::Exclusive
            && unlock.lock.start <= held.lock.start
            && held.lock.end <= unlock.lock.end
            && claim.lock.shape() == held.lock.shape()
            && !self.waiting.iter().any(|waiter| waiter.claim.same_owner(unlock))
            && !self.owner_holds_any(claim);
        is_certain.then_some(*ticket)
    }

    /// Whether the claim can be granted from the back of the queue.
    pub fn admits_newcomer(&self, claim: &Claim) -> bool {
        self.admits(claim, self.waiting.len())
    }

    /// Whether the claim can be granted with the first `ahead` waiters in front of it.
    fn admits(&self, claim: &Claim, ahead: usize) -> bool {
        self.obstacle(claim).is_none()
            && (self.owner_holds_any(claim)
                || !self.waiting[..ahead].iter().any(|waiter| waiter.claim.conflicts(claim)))
    }

    /// Whether setting it would take the file beyond its limit. Splitting a range adds two at most.
    fn would_overflow(&self, claim: Claim) -> bool {
        if self.count() + 2 <= LOCKS_MAX {
            return false;
        }
        // What the holder of a lock token logs, it has granted already.
        let is_owed = claim.lock.mode == LockMode::Unlock
            || self.tokens().any(|token| token.session == claim.session);
        let limit = if is_owed { PIECES_MAX } else { LOCKS_MAX };
        self.count() + 2 > limit && {
            let mut merged = claim;
            let old = self.held.iter().filter(|it| it.same_owner(&claim) && it.adjoins(&claim));
            let rests = old.clone().map(|held| claim.replace(held, &mut merged).count());
            let new = rests.sum::<usize>() + usize::from(claim.lock.mode != LockMode::Unlock);
            self.count() + new - old.count() > self.count().max(limit)
        }
    }

    /// Takes out the waiters that belong in the backlog. With no places, none does.
    pub(super) fn shed(&mut self) -> Vec<Waiter> {
        let (mut firsts, mut shed) = (BTreeMap::new(), Vec::new());
        if self.waiting.len() <= SHORT_QUEUE {
            return shed;
        }
        let holders = BTreeSet::from_iter(self.held.iter().map(Claim::owner));
        for waiter in std::mem::take(&mut self.waiting) {
            let first = *firsts.entry(waiter.claim.lock.shape()).or_insert(waiter.place);
            let is_far_back = self.waiting.len() >= SHORT_QUEUE && first < waiter.place;
            match is_far_back && !holders.contains(&waiter.claim.owner()) {
                true => shed.push(waiter),
                false => self.waiting.push(waiter),
            }
        }
        self.backlogged += shed.len();
        shed
    }
}

impl Records<'_> {
    pub fn has_queue(self, ino: Ino) -> bool {
        self.has(Space::Queue.of(ino))
    }

    /// Oldest first.
    pub fn waiters(self, ino: Ino) -> Vec<Waiter> {
        let mut waiters = self.locks(ino).waiting;
        waiters.extend(self.backlog(ino));
        waiters.sort_by_key(|waiter| waiter.place);
        waiters
    }

    /// Leaves out the locks of released sessions.
    pub fn locks(self, ino: Ino) -> Locks {
        let mut locks: Locks = self.get_often(Space::Locks.of(ino)).unwrap_or_default();
        let mut released = BTreeMap::new();
        locks.held.retain(|Claim { session, .. }| {
            !*released.entry(*session).or_insert_with(|| self.is_released(*session))
        });
        locks
    }
}

/// With a ticket, a lock that cannot be had at once joins the queue: at the back, or at its old place.
pub fn request(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    lock: Lock,
    ticket: Option<u64>,
    old_place: Option<u64>,
) -> Result<Detail, Halt> {
    if lock.start > lock.end {
        return Err(Errno::INVAL.into());
    }
    let (claim, since) = (Claim { session, lock }, draft.now);
    let is_unlock = lock.mode == LockMode::Unlock;
    if !is_unlock {
        draft.load(ino)?;
    }
    let has_places = draft.records.table.level() >= Lock::PLACES_LEVEL;
    let place = has_places.then(|| old_place.unwrap_or(u64::MAX).min(draft.index));
    let has_tokens = draft.records.table.level() >= Lock::TOKENS_LEVEL;
    let mut locks = draft.records.locks(ino);
    let mut decide = || -> Result<Option<Waiter>, Errno> {
        if has_tokens && lock.is_token() && !locks.waiting.is_empty() {
            return Err(Errno::AGAIN);
        }
        // The sender may give up after this, so it comes before an `flock` loses its old mode.
        if has_tokens && ticket.is_none() && !is_unlock && locks.is_in_doubt(&claim) {
            return Err(Errno::BUSY);
        }
        if lock.family == LockFamily::Flock && !is_unlock {
            locks.held.retain(|held| !held.same_owner(&claim) || held.lock.mode == lock.mode);
        }
        // A request that will not wait fails only for a lock that is held, as `F_GETLK` reports.
        let is_ahead =
            |it: &Waiter| ticket.is_some() && place.is_none_or(|place| it.place <= place);
        let is_full = locks.count() >= LOCKS_MAX;
        if is_full && !is_unlock && !has_places {
            return Err(Errno::NOLCK);
        }
        if is_unlock || locks.admits(&claim, locks.waiting.partition_point(is_ahead)) {
            if has_places && locks.would_overflow(claim) {
                return Err(Errno::NOLCK);
            }
            return Ok(None);
        }
        let ticket = ticket.ok_or(Errno::AGAIN)?;
        if is_full {
            return Err(Errno::NOLCK);
        }
        Ok(Some(Waiter { ticket, claim, since, place: place.unwrap_or(0) }))
    };
    let waits = decide();
    edit(draft, ino, locks, |queue| {
        Ok(match waits? {
            Some(waiter) => {
                queue.insert(waiter);
                Detail::Queued { ticket: waiter.ticket, place }
            }
            None => {
                queue.give(claim);
                Detail::Done
            }
        })
    })
}

pub fn cancel(draft: &mut Draft, session: SessionId, ino: Ino, ticket: u64) -> Detail {
    let (locks, waiter) = with_waiter(draft.records, ino, ticket);
    let Some(waiter) = waiter.filter(|it| it.claim.session == session) else { return Detail::Done };
    draft.outcome.served.push(ticket);
    edit(draft, ino, locks, |queue| queue.remove(&waiter));
    Detail::Cancelled
}

pub fn overtake(draft: &mut Draft, ino: Ino, ticket: u64) {
    let (locks, waiter) = with_waiter(draft.records, ino, ticket);
    if edit(draft, ino, locks, |queue| waiter.is_some_and(|it| queue.overtake(&it))) {
        draft.outcome.served.push(ticket);
    }
}

fn with_waiter(records: Records, ino: Ino, ticket: u64) -> (Locks, Option<Waiter>) {
    let locks = records.locks(ino);
    let waiter = records.backlogged(ino, ticket).or_else(|| locks.waiter(ticket).copied());
    (locks, waiter)
}

/// Sessions have been released: serves whoever waited for them.
pub fn serve_all(draft: &mut Draft) {
    let records = draft.records;
    for (key, ()) in records.under(Space::Queue.key(), usize::MAX) {
        let ino = Ino(key.number(0));
        let mut gone = records.waiters(ino);
        gone.retain(|waiter| records.is_released(waiter.claim.session));
        edit(draft, ino, records.locks(ino), |queue| gone.iter().for_each(|it| queue.remove(it)));
    }
}

/// The file is gone.
pub fn clear(draft: &mut Draft, ino: Ino) {
    if draft.records.has(Space::Locks.of(ino)) {
        let mut backlog = Backlog::of(draft.records, ino);
        for Waiter { ticket, .. } in draft.records.waiters(ino) {
            backlog.take(ticket);
            draft.outcome.served.push(ticket);
        }
        backlog.save(draft, Vec::new());
        draft.delete(Space::Locks.of(ino));
        draft.delete(Space::Queue.of(ino));
    }
}

fn edit<T>(draft: &mut Draft, ino: Ino, locks: Locks, change: impl FnOnce(&mut Queue) -> T) -> T {
    let (had_queue, mut backlog) = (!locks.waiting.is_empty(), Backlog::of(draft.records, ino));
    let mut queue = Queue::new(locks, &mut backlog);
    let result = change(&mut queue);
    queue.serve(&mut draft.outcome.served);
    let mut locks = queue.into_locks();
    backlog.save(draft, locks.shed());
    match (had_queue, !locks.waiting.is_empty()) {
        (false, true) => draft.put(Space::Queue.of(ino), &()),
        (true, false) => draft.delete(Space::Queue.of(ino)),
        _ => {}
    }
    match locks.held.is_empty() && locks.waiting.is_empty() {
        true => draft.delete(Space::Locks.of(ino)),
        false => draft.put(Space::Locks.of(ino), &locks),
    }
    result
}
