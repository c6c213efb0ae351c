//! Byte-range and whole-file locks, and the queue for them.
//!
//! Waiters are served in order, so a stream of shared locks cannot starve an exclusive one. But
//! POSIX knows no queue, and waiting behind another waiter could deadlock a correct program. So an
//! owner that already holds a lock on the file ignores the queue, and the leader lets anyone pass
//! whom nothing but the queue has held up for long: that covers cycles through other files.

use std::collections::BTreeMap;

use baton_wire::{
    Errno, Ino, SessionId,
    fs::{Lock, LockFamily, LockMode, Timestamp},
    shard::Detail,
};
use serde::{Deserialize, Serialize};

use super::{
    draft::{Draft, Halt},
    records::{Records, Space},
};

/// The most locks, held and wanted, on one file. They are stored as one record.
const LOCKS_MAX: usize = 16 * 1024;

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
}

/// The locks on one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Locks {
    pub held: Vec<Claim>,
    /// Oldest first.
    pub waiting: Vec<Waiter>,
}

impl Locks {
    /// A held lock that stands in the way.
    pub fn obstacle(&self, claim: &Claim) -> Option<&Claim> {
        self.held.iter().find(|held| held.conflicts(claim))
    }

    /// The owner's own lock in that range.
    pub fn own(&self, claim: &Claim) -> Option<&Claim> {
        self.held.iter().find(|held| held.same_owner(claim) && held.overlaps(claim))
    }

    pub fn waiter(&self, ticket: u64) -> Option<&Claim> {
        self.waiting.iter().find(|waiter| waiter.ticket == ticket).map(|waiter| &waiter.claim)
    }

    /// The ticket of the waiter that is certain to hold next what this unlock frees, however the
    /// holder loses it, provided that the holder asks for nothing else.
    ///
    /// An exclusive lock keeps everyone out until the entry that ends it, and that entry serves the
    /// first waiter for the range. It must want just the same lock, so that nobody else can tell
    /// which of the two holds it meanwhile.
    pub fn heir(&self, unlock: &Claim) -> Option<u64> {
        let shape = |Claim { lock, .. }: &Claim| (lock.start, lock.end, lock.mode);
        let held =
            self.held.iter().find(|held| held.same_owner(unlock) && held.overlaps(unlock))?;
        let Waiter { ticket, claim, .. } =
            self.waiting.iter().find(|it| it.claim.conflicts(held))?;
        let is_certain = held.lock.mode == LockMode::Exclusive
            && unlock.lock.start <= held.lock.start
            && held.lock.end <= unlock.lock.end
            && shape(claim) == shape(held)
            && !self.waiting.iter().any(|waiter| waiter.claim.same_owner(unlock))
            && !self.held.iter().any(|held| held.same_owner(claim));
        is_certain.then_some(*ticket)
    }

    /// Whether the claim can be granted with the first `ahead` waiters in front of it.
    fn admits(&self, claim: &Claim, ahead: usize) -> bool {
        self.obstacle(claim).is_none()
            && (self.held.iter().any(|held| held.same_owner(claim))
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

    /// Grants all that can be granted. A grant may be a downgrade, which frees an earlier waiter.
    fn serve(&mut self, records: Records, served: &mut Vec<u64>) {
        while let Some(next) =
            (0..self.waiting.len()).find(|&i| self.admits(&self.waiting[i].claim, i))
        {
            self.grant(records, next, served);
        }
    }

    fn grant(&mut self, records: Records, position: usize, served: &mut Vec<u64>) {
        let Waiter { ticket, claim, .. } = self.waiting.remove(position);
        served.push(ticket);
        // A fenced waiter may have been granted the lock early, so it keeps it as a holder would (I3).
        if !records.is_released(claim.session) {
            self.set(claim);
        }
    }
}

impl Records<'_> {
    pub fn has_queue(self, ino: Ino) -> bool {
        self.has(Space::Queue.of(ino))
    }

    /// Leaves out the locks of released sessions.
    pub fn locks(self, ino: Ino) -> Locks {
        let mut locks: Locks = self.get(Space::Locks.of(ino)).unwrap_or_default();
        let mut released = BTreeMap::new();
        locks.held.retain(|Claim { session, .. }| {
            !*released.entry(*session).or_insert_with(|| self.is_released(*session))
        });
        locks
    }
}

/// With a ticket, a lock that cannot be had at once joins the queue.
pub fn request(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    lock: Lock,
    ticket: Option<u64>,
) -> Result<Detail, Halt> {
    if lock.start > lock.end {
        return Err(Errno::INVAL.into());
    }
    let (claim, since) = (Claim { session, lock }, draft.now);
    if lock.mode == LockMode::Unlock {
        edit(draft, ino, |locks| locks.set(claim));
        return Ok(Detail::Done);
    }
    draft.load(ino)?;
    let outcome = edit(draft, ino, |locks| {
        if lock.family == LockFamily::Flock {
            locks.held.retain(|held| !held.same_owner(&claim) || held.lock.mode == lock.mode);
        }
        // A request that will not wait fails only for a lock that is held, as `F_GETLK` reports.
        let ahead = if ticket.is_some() { locks.waiting.len() } else { 0 };
        if locks.held.len() + locks.waiting.len() >= LOCKS_MAX {
            Err(Errno::NOLCK)
        } else if locks.admits(&claim, ahead) {
            locks.set(claim);
            Ok(Detail::Done)
        } else if let Some(ticket) = ticket {
            locks.waiting.push(Waiter { ticket, claim, since });
            Ok(Detail::Queued { ticket })
        } else {
            Err(Errno::AGAIN)
        }
    });
    Ok(outcome?)
}

pub fn cancel(draft: &mut Draft, session: SessionId, ino: Ino, ticket: u64) -> Detail {
    if draft.records.locks(ino).waiter(ticket).is_none_or(|waiter| waiter.session != session) {
        return Detail::Done;
    }
    draft.outcome.served.push(ticket);
    edit(draft, ino, |locks| locks.waiting.retain(|waiter| waiter.ticket != ticket));
    Detail::Cancelled
}

pub fn overtake(draft: &mut Draft, ino: Ino, ticket: u64) {
    let (records, mut served) = (draft.records, Vec::new());
    edit(draft, ino, |locks| {
        let can_pass = |w: &Waiter| w.ticket == ticket && locks.obstacle(&w.claim).is_none();
        if let Some(position) = locks.waiting.iter().position(can_pass) {
            locks.grant(records, position, &mut served);
        }
    });
    draft.outcome.served.append(&mut served);
}

/// Sessions have been released: serves whoever waited for them.
pub fn serve_all(draft: &mut Draft) {
    let records = draft.records;
    for (key, ()) in records.under(Space::Queue.key(), usize::MAX) {
        edit(draft, Ino(key.number(0)), |locks| {
            locks.waiting.retain(|waiter| !records.is_released(waiter.claim.session));
        });
    }
}

/// The file is gone.
pub fn clear(draft: &mut Draft, ino: Ino) {
    if let Some(locks) = draft.records.get::<Locks>(Space::Locks.of(ino)) {
        draft.outcome.served.extend(locks.waiting.iter().map(|waiter| waiter.ticket));
        draft.delete(Space::Locks.of(ino));
        draft.delete(Space::Queue.of(ino));
    }
}

fn edit<T>(draft: &mut Draft, ino: Ino, change: impl FnOnce(&mut Locks) -> T) -> T {
    let mut locks = draft.records.locks(ino);
    let had_queue = !locks.waiting.is_empty();
    let result = change(&mut locks);
    locks.serve(draft.records, &mut draft.outcome.served);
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
