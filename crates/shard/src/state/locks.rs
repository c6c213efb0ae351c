//! Byte-range and whole-file locks, and the queue for them.
//!
//! Waiters are served in order, so a stream of shared locks cannot starve an exclusive one. But
//! POSIX knows no queue, and waiting behind another waiter could deadlock a correct program. So an
//! owner that already holds a lock on the file ignores the queue, and the leader lets anyone pass
//! whom nothing but the queue has held up for long: that covers cycles through other files.

use std::collections::BTreeMap;

use baton_wire::{
    Errno, Ino, SessionId, Since,
    fs::{Lock, LockFamily, LockMode, Timestamp},
    shard::Detail,
};
use serde::{Deserialize, Serialize};

use super::{
    backlog::Backlog,
    draft::{Draft, Halt},
    records::{Records, Space},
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

impl Claim {
    fn same_owner(&self, other: &Self) -> bool {
        (self.session, self.lock.family, self.lock.owner)
            == (other.session, other.lock.family, other.lock.owner)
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

    /// Replaces what the owner has in the claim's range, splitting and merging as POSIX says.
    fn set(&mut self, claim: Claim) {
        let (mut start, mut end) = (claim.lock.start, claim.lock.end);
        for held in std::mem::take(&mut self.held) {
            if !held.same_owner(&claim) || !held.adjoins(&claim) {
                self.held.push(held);
            } else if held.lock.mode == claim.lock.mode {
                (start, end) = (start.min(held.lock.start), end.max(held.lock.end));
            } else {
                if held.lock.start < claim.lock.start {
                    self.held.push(held.over(held.lock.start, claim.lock.start - 1));
                }
                if held.lock.end > claim.lock.end {
                    self.held.push(held.over(claim.lock.end + 1, held.lock.end));
                }
            }
        }
        if claim.lock.mode != LockMode::Unlock {
            self.held.push(claim.over(start, end));
        }
    }

    /// Sets a lock. From now on its owner's waiters ignore the queue, so none may be backlogged.
    fn give(&mut self, claim: Claim, backlog: &mut Backlog) {
        let has_backlog = self.backlogged > 0 && !self.owner_holds_any(&claim);
        self.set(claim);
        if has_backlog {
            for ticket in backlog.tickets_of_owner(&claim) {
                self.bring_forward(ticket, backlog);
            }
        }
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
            let mut after = self.clone();
            after.set(claim);
            after.count() > self.count().max(limit)
        }
    }

    /// Grants all that can be granted. A grant may be a downgrade, which frees an earlier waiter.
    fn serve(&mut self, backlog: &mut Backlog, served: &mut Vec<u64>) {
        while let Some(next) =
            (0..self.waiting.len()).find(|&i| self.admits(&self.waiting[i].claim, i))
        {
            self.grant(backlog, next, served);
        }
    }

    fn grant(&mut self, backlog: &mut Backlog, position: usize, served: &mut Vec<u64>) {
        let Waiter { ticket, claim, .. } = self.leave(position, backlog);
        served.push(ticket);
        // A fenced waiter may have been granted the lock early, so it keeps it as a holder would (I3).
        if !backlog.records.is_released(claim.session) {
            self.give(claim, backlog);
        }
    }

    fn has_alike_before(&self, lock: &Lock, place: u64) -> bool {
        self.waiting.iter().any(|it| it.place < place && it.claim.lock.shape() == lock.shape())
    }

    /// Takes out the waiters that belong in the backlog. With no places, none does.
    fn shed(&mut self) -> Vec<Waiter> {
        let (mut firsts, mut shed) = (BTreeMap::new(), Vec::new());
        for waiter in std::mem::take(&mut self.waiting) {
            let first = *firsts.entry(waiter.claim.lock.shape()).or_insert(waiter.place);
            let is_far_back = self.waiting.len() >= SHORT_QUEUE && first < waiter.place;
            match is_far_back && !self.owner_holds_any(&waiter.claim) {
                true => shed.push(waiter),
                false => self.waiting.push(waiter),
            }
        }
        self.backlogged += shed.len();
        shed
    }

    fn remove(&mut self, ticket: u64, backlog: &mut Backlog) {
        if let Some(position) = self.bring_forward(ticket, backlog) {
            self.leave(position, backlog);
        }
    }

    fn insert(&mut self, waiter: Waiter) {
        self.waiting.insert(self.waiting.partition_point(|it| it.place <= waiter.place), waiter);
    }

    /// Gives the waiter's position.
    fn bring_forward(&mut self, ticket: u64, backlog: &mut Backlog) -> Option<usize> {
        if let Some(waiter) = backlog.take(ticket) {
            self.backlogged -= 1;
            self.insert(waiter);
        }
        self.waiting.iter().position(|waiter| waiter.ticket == ticket)
    }

    fn leave(&mut self, position: usize, backlog: &mut Backlog) -> Waiter {
        let waiter = self.waiting.remove(position);
        if self.backlogged > 0
            && let Some((place, ticket)) = backlog.next_after(&waiter)
            && !self.has_alike_before(&waiter.claim.lock, place)
        {
            self.bring_forward(ticket, backlog);
        }
        waiter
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
    edit(draft, ino, |locks, backlog| {
        if has_tokens && lock.is_token() && !locks.waiting.is_empty() {
            return Err(Errno::AGAIN.into());
        }
        // The sender may give up after this, so it comes before an `flock` loses its old mode.
        if has_tokens && ticket.is_none() && !is_unlock && locks.is_in_doubt(&claim) {
            return Err(Errno::BUSY.into());
        }
        if lock.family == LockFamily::Flock && !is_unlock {
            locks.held.retain(|held| !held.same_owner(&claim) || held.lock.mode == lock.mode);
        }
        // A request that will not wait fails only for a lock that is held, as `F_GETLK` reports.
        let is_ahead =
            |it: &Waiter| ticket.is_some() && place.is_none_or(|place| it.place <= place);
        let is_full = locks.count() >= LOCKS_MAX;
        if is_full && !is_unlock && !has_places {
            return Err(Errno::NOLCK.into());
        }
        if is_unlock || locks.admits(&claim, locks.waiting.partition_point(is_ahead)) {
            if has_places && locks.would_overflow(claim) {
                return Err(Errno::NOLCK.into());
            }
            locks.give(claim, backlog);
            return Ok(Detail::Done);
        }
        let ticket = ticket.ok_or(Errno::AGAIN)?;
        if is_full {
            return Err(Errno::NOLCK.into());
        }
        locks.insert(Waiter { ticket, claim, since, place: place.unwrap_or(0) });
        Ok(Detail::Queued { ticket, place })
    })
}

pub fn cancel(draft: &mut Draft, session: SessionId, ino: Ino, ticket: u64) -> Detail {
    let records = draft.records;
    let waiter =
        records.backlogged(ino, ticket).or_else(|| records.locks(ino).waiter(ticket).copied());
    if waiter.is_none_or(|waiter| waiter.claim.session != session) {
        return Detail::Done;
    }
    draft.outcome.served.push(ticket);
    edit(draft, ino, |locks, backlog| locks.remove(ticket, backlog));
    Detail::Cancelled
}

pub fn overtake(draft: &mut Draft, ino: Ino, ticket: u64) {
    let mut served = Vec::new();
    edit(draft, ino, |locks, backlog| {
        if let Some(position) = locks.bring_forward(ticket, backlog)
            && locks.obstacle(&locks.waiting[position].claim).is_none()
        {
            locks.grant(backlog, position, &mut served);
        }
    });
    draft.outcome.served.append(&mut served);
}

/// Sessions have been released: serves whoever waited for them.
pub fn serve_all(draft: &mut Draft) {
    let records = draft.records;
    for (key, ()) in records.under(Space::Queue.key(), usize::MAX) {
        let ino = Ino(key.number(0));
        let mut gone = records.waiters(ino);
        gone.retain(|waiter| records.is_released(waiter.claim.session));
        edit(draft, ino, |locks, backlog| {
            gone.iter().for_each(|it| locks.remove(it.ticket, backlog))
        });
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

fn edit<T>(draft: &mut Draft, ino: Ino, change: impl FnOnce(&mut Locks, &mut Backlog) -> T) -> T {
    let (mut locks, mut backlog) = (draft.records.locks(ino), Backlog::of(draft.records, ino));
    let had_queue = !locks.waiting.is_empty();
    let result = change(&mut locks, &mut backlog);
    locks.serve(&mut backlog, &mut draft.outcome.served);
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
