//! `fcntl` and `flock` locks. The shard's log holds them; the mount remembers only enough to write
//! through inside them and to drop them at close.

use std::{collections::BTreeMap, future::pending, pin::pin, rc::Rc};

use baton_host::{Either, race};
use baton_wire::{
    Errno, Ino, SessionId,
    fs::{Lock, LockFamily, LockMode},
    shard::{Change, Detail, Query, ticket},
    timing::HOLD,
    token::AwaitReleases,
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::{
    Client, Handle, Result, files::File, handover::Waiter, patience::Patience, request::unexpected,
};

pub(crate) type Owner = (LockFamily, u64);

/// The locks that this mount holds on one file, or may hold.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldLocks {
    by_owner: BTreeMap<Owner, Held>,
    /// The tickets of waiters whose callers have given up. They may be in the queue still.
    strays: Vec<u64>,
    /// The tickets that were granted early, and that the log may not show as granted yet.
    pub(crate) early: Vec<u64>,
    /// How many locks have been granted so far.
    grants: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Held {
    /// The handle through which the owner last locked.
    handle: Handle,
    /// Inclusive.
    ranges: Vec<(u64, u64)>,
    /// The number of the owner's latest grant.
    grant: u64,
}

impl HeldLocks {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    pub(crate) fn has_any_through(&self, handle: Handle) -> bool {
        self.by_owner.values().any(|held| held.handle == handle)
    }

    /// Whether a lock overlaps `from..to`. An `flock` covers the whole file.
    pub(crate) fn covers_any(&self, from: u64, to: u64) -> bool {
        let mut ranges = self.by_owner.values().flat_map(|held| &held.ranges);
        ranges.any(|(start, end)| *start < to && *end >= from)
    }

    /// Whether one lock covers every byte that the file can have.
    pub(crate) fn covers_all(&self) -> bool {
        let mut ranges = self.by_owner.values().flat_map(|held| &held.ranges);
        ranges.any(|(start, end)| *start == 0 && *end >= i64::MAX as u64)
    }

    /// The owner is locking through this handle, so no other handle's release may unlock it.
    fn move_to(&mut self, owner: Owner, handle: Handle) {
        self.by_owner.entry(owner).and_modify(|held| held.handle = handle);
    }

    /// `grants_before` is their count when the request was sent. An unlock that another thread's
    /// grant overlapped may have come first, so the record stays: at worst it is unlocked twice.
    fn record(&mut self, handle: Handle, lock: &Lock, grants_before: u64) {
        let owner = (lock.family, lock.owner);
        let mut grant = self.by_owner.get(&owner).map_or(0, |held| held.grant);
        if lock.mode != LockMode::Unlock {
            self.grants += 1;
            grant = self.grants;
        } else if grant > grants_before {
            return;
        }
        let old = self.by_owner.remove(&owner);
        let mut ranges = Vec::new();
        for &(start, end) in old.iter().flat_map(|held| &held.ranges) {
            if start < lock.start {
                ranges.push((start, end.min(lock.start - 1)));
            }
            if end > lock.end {
                ranges.push((start.max(lock.end + 1), end));
            }
        }
        if lock.mode != LockMode::Unlock {
            ranges.push((lock.start, lock.end));
        }
        if !ranges.is_empty() {
            self.by_owner.insert(owner, Held { handle, ranges, grant });
        }
    }
}

impl Client {
    /// Takes, converts or releases a lock. With `wait`, a conflict is waited out in a fair queue,
    /// until `interrupted` finishes.
    pub async fn lock(
        &self,
        handle: Handle,
        lock: Lock,
        wait: bool,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let file = self.0.files.borrow().file_of(handle).ok_or(Errno::BADF)?;
        let mut interrupted = pin!(interrupted.fuse());
        let outcome = loop {
            let late_unlocks = file.late_unlocks.get();
            let outcome = self.request_lock(handle, lock, wait, &mut interrupted).await;
            // Another thread's `close` has left an unlock behind, which may undo this grant. The
            // next request waits for it.
            if outcome.is_err() || file.late_unlocks.get() == late_unlocks {
                break outcome;
            }
        };
        if outcome != Err(Errno::AGAIN) || self.test_lock(handle, lock).await?.is_some() {
            return outcome;
        }
        // The way is clear now. A lock that is in it next was granted during this call, so a
        // second refusal is not on account of a handle that had been closed before.
        self.request_lock(handle, lock, false, pending()).await
    }

    async fn request_lock(
        &self,
        handle: Handle,
        lock: Lock,
        wait: bool,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let file = &self.0.files.borrow().file_of(handle).ok_or(Errno::BADF)?;
        let call = self.begin_lock_call(file, (lock.family, lock.owner)).await?;
        if let Some(waiter) = self.inherited_waiter(handle, &lock).await {
            let outcome = self.await_lock(file, waiter, interrupted).await;
            return self.note_outcome(file, waiter, true, 0, outcome);
        }
        let open = self.0.files.borrow().even_if_failed(handle)?;
        // A handle that has only lost writes still has its locks, so an unlock reports that afterwards.
        let is_unlock = lock.mode == LockMode::Unlock;
        let check = || if is_unlock && !open.fenced.get() { Ok(()) } else { open.check() };
        check()?;
        self.await_releases(file).await?;
        // A closed handle's release may be later still, and this one may have its owner number.
        file.locks.borrow_mut().move_to((lock.family, lock.owner), handle);
        // Whoever gets the range next must find what was written before, even if we die.
        self.drain(file).await?;
        let session = self.session().await?;
        check()?;
        self.cancel_strays(session, file).await?;
        let pending = self.begin(session, file.ino.shard(), Vec::new());
        let (ticket, grants) = (ticket(session, pending.seq), file.locks.borrow().grants);
        let waiter = Waiter { handle, lock, session, ticket };
        let outcome = match self.submit_lock(session, pending, &call, lock, wait).await {
            Ok(Detail::Queued { .. }) => self.await_lock(file, waiter, interrupted).await,
            outcome => outcome.map(drop),
        };
        self.note_outcome(file, waiter, wait, grants, outcome)?;
        if is_unlock { open.check() } else { Ok(()) }
    }

    /// This call's place in the queue, if it had one before a restart and the session has lasted.
    async fn inherited_waiter(&self, handle: Handle, lock: &Lock) -> Option<Waiter> {
        let waiter = self.0.waiters.borrow_mut().claim(handle, lock)?;
        let _may_not_know_yet = self.session().await;
        self.session_is(waiter.session).then_some(waiter)
    }

    pub(crate) fn inherit_locks(&self, session: SessionId, ino: Ino, locks: HeldLocks) {
        locks.strays.iter().for_each(|ticket| self.cancel_later(session, ino, *ticket));
        self.file(ino).locks.replace(locks);
    }

    fn cancel_later(&self, session: SessionId, ino: Ino, ticket: u64) {
        let cancel = Change::CancelLock { ino, ticket };
        self.spawn(|client| async move { client.insist(session, ino, cancel).await });
    }

    fn note_outcome(
        &self,
        file: &File,
        Waiter { handle, lock, session, ticket }: Waiter,
        wait: bool,
        grants: u64,
        outcome: Result<()>,
    ) -> Result<()> {
        if !self.session_is(session) {
            return Err(Errno::IO);
        }
        if wait && outcome == Err(Errno::IO) {
            file.locks.borrow_mut().strays.push(ticket);
            self.cancel_later(session, file.ino, ticket);
        }
        // After `EIO` the lock may be ours all the same, so a close must try to release it.
        if outcome.is_ok() || (outcome == Err(Errno::IO) && lock.mode != LockMode::Unlock) {
            file.locks.borrow_mut().record(handle, &lock, grants);
        }
        outcome
    }

    pub fn has_locks(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| !file.locks.borrow().is_empty())
    }

    /// Whether the handle's release will drop a lock.
    pub fn has_locked_through(&self, handle: Handle) -> bool {
        let file = self.0.files.borrow().file_of(handle);
        file.is_some_and(|it| it.locks.borrow().has_any_through(handle))
    }

    pub fn range_owners_through(&self, handle: Handle) -> Vec<u64> {
        let Some(file) = self.0.files.borrow().file_of(handle) else { return Vec::new() };
        let locks = file.locks.borrow();
        let owners = locks.by_owner.iter().filter(|(_, held)| held.handle == handle);
        owners
            .filter_map(|(&(family, owner), _)| (family == LockFamily::Range).then_some(owner))
            .collect()
    }

    /// A lock that would stand in the way of this one.
    ///
    /// Its holder may have closed the file already, with the unlock still on its way. So a lock is
    /// believed only if it is there after its mount has been asked to finish such unlocks.
    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<Lock>> {
        let open = self.handle(handle)?;
        self.await_releases(&open.file).await?;
        self.await_final_unlocks(&open.file).await?;
        let (ino, mut asked) = (open.file.ino, vec![self.0.host.node()]);
        loop {
            let after = open.file.locks.borrow().early.clone();
            let answer = self.ask(ino.shard(), Query::TestLock { ino, lock, after }).await?;
            let Ok(Detail::Conflict(conflict)) = answer.outcome else {
                return Err(unexpected(&answer));
            };
            let Some((holder, held)) = conflict else { return Ok(None) };
            if asked.contains(&holder.node) {
                return Ok(Some(held));
            }
            asked.push(holder.node);
            // A mount that does not answer may be dead, and then its locks last until its fence.
            // That its node counts as silent proves nothing: only its disk may be at fault.
            if !self.0.map.get().has_expired(holder) {
                let _ = self.0.rpc.call(holder.node, &AwaitReleases { ino }, HOLD).await;
            }
        }
    }

    pub(crate) async fn on_await_releases(self, AwaitReleases { ino }: AwaitReleases) {
        let Some(file) = self.file_if_open(ino) else { return };
        let released = async {
            self.0.kernel.caught_up().await;
            file.changed.until(|| file.releasing.get() == 0).await;
        };
        let _ = self.0.host.timeout(HOLD, released).await;
    }

    /// `close` returns before the release that drops its `flock` and open-file-description locks,
    /// and the next open may get the same owner number. That unlock must not undo a later lock.
    /// A release never gives up, so whoever waits for one must.
    async fn await_releases(&self, file: &File) -> Result<()> {
        let mut patience = Patience::new(self);
        while file.releasing.get() > 0 {
            patience.wait(&file.changed, "a closed file's locks to be dropped").await?;
        }
        Ok(())
    }

    /// It must come before an unlock, or a stray could be granted afterwards and held for ever.
    async fn cancel_strays(&self, session: SessionId, file: &File) -> Result<()> {
        let (ino, strays) = (file.ino, file.locks.borrow().strays.clone());
        for ticket in strays {
            let pending = self.begin(session, ino.shard(), Vec::new());
            self.finish(pending, Change::CancelLock { ino, ticket }).await?.outcome?;
            file.locks.borrow_mut().strays.retain(|stray| *stray != ticket);
        }
        Ok(())
    }

    async fn await_lock(
        &self,
        file: &File,
        waiter: Waiter,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let (ino, Waiter { session, ticket, .. }) = (file.ino, waiter);
        self.0.waiters.borrow_mut().queued.insert(ticket, waiter);
        let granted = self.ask(ino.shard(), Query::AwaitLock { ino, ticket });
        let ending = race(granted, interrupted).await;
        self.0.waiters.borrow_mut().queued.remove(&ticket);
        if let Either::Left(answer) = ending {
            if answer.map_err(|_| Errno::IO)?.outcome == Ok(Detail::GrantedEarly) {
                file.locks.borrow_mut().early.push(ticket);
            }
            return Ok(());
        }
        let pending = self.begin(session, ino.shard(), Vec::new());
        match self.finish(pending, Change::CancelLock { ino, ticket }).await?.outcome? {
            Detail::Cancelled => Err(Errno::INTR),
            _ => Ok(()),
        }
    }

    /// Closing any descriptor of a file drops the process's range locks on it. The descriptor is
    /// gone even if `close` fails, and the process may be, so then the unlock goes on without it.
    pub(crate) async fn unlock_at_close(
        &self,
        file: &Rc<File>,
        owner: u64,
        saved: Result<()>,
    ) -> Result<()> {
        let (file, owner) = (file.clone(), (LockFamily::Range, owner));
        let outcome = if saved.is_ok() { self.unlock_all(&file, owner).await } else { saved };
        let held = move |locks: &HeldLocks| locks.by_owner.contains_key(&owner).then_some(owner);
        if outcome.is_err() && held(&file.locks.borrow()).is_some() {
            file.releasing.update(|releasing| releasing + 1);
            file.late_unlocks.update(|late_unlocks| late_unlocks + 1);
            self.spawn(|client| async move { client.finish_releasing(&file, held).await });
        }
        outcome
    }

    /// Open-file-description locks and `flock` locks end with the handle that took them.
    pub(crate) async fn unlock_at_release(&self, file: &Rc<File>, handle: Handle) {
        let next = |locks: &HeldLocks| {
            locks.by_owner.iter().find(|(_, held)| held.handle == handle).map(|(owner, _)| *owner)
        };
        if next(&file.locks.borrow()).is_some() {
            file.releasing.update(|releasing| releasing + 1);
            self.finish_releasing(file, next).await;
        }
    }

    /// Unlocks each owner that `next` finds. The caller has counted this in `releasing`.
    async fn finish_releasing(&self, file: &Rc<File>, next: impl Fn(&HeldLocks) -> Option<Owner>) {
        let next = || next(&file.locks.borrow());
        // A failure has already waited, and the end of the session empties the list.
        while let Some(owner) = next() {
            let _ = self.unlock_all(file, owner).await;
        }
        file.releasing.update(|releasing| releasing - 1);
        file.changed.notify();
    }

    async fn unlock_all(&self, file: &Rc<File>, (family, owner): Owner) -> Result<()> {
        let held = file.locks.borrow().by_owner.get(&(family, owner)).map(|held| held.handle);
        let Some(handle) = held else { return Ok(()) };
        let call = self.begin_lock_call(file, (family, owner)).await?;
        self.drain(file).await?;
        let session = self.session().await?;
        self.cancel_strays(session, file).await?;
        let lock = Lock { family, owner, pid: 0, mode: LockMode::Unlock, start: 0, end: u64::MAX };
        let pending = self.begin(session, file.ino.shard(), Vec::new());
        let grants = file.locks.borrow().grants;
        self.submit_lock(session, pending, &call, lock, false).await?;
        file.locks.borrow_mut().record(handle, &lock, grants);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unlock_that_a_grant_overlapped_leaves_the_record() {
        let lock =
            |mode| Lock { family: LockFamily::Range, owner: 1, pid: 1, mode, start: 0, end: 9 };
        let mut held = HeldLocks::default();
        held.record(Handle(1), &lock(LockMode::Exclusive), 0);
        let when_unlock_was_sent = held.grants;
        held.record(Handle(2), &lock(LockMode::Exclusive), held.grants);
        held.record(Handle(1), &lock(LockMode::Unlock), when_unlock_was_sent);
        assert!(held.covers_any(0, 1));
        held.record(Handle(2), &lock(LockMode::Unlock), held.grants);
        assert!(held.is_empty());
    }
}
