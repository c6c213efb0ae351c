//! `fcntl` and `flock` locks. The shard's log holds them; the mount remembers only enough to write
//! through inside them and to drop them at close.

use std::{collections::BTreeMap, rc::Rc};

use baton_host::{Either, race};
use baton_wire::{
    Errno, Ino, SessionId,
    fs::{Lock, LockFamily, LockMode},
    shard::{Change, Detail, Query},
};

use crate::{Client, Handle, Result, files::File, request::unexpected};

type Owner = (LockFamily, u64);

/// The locks that this mount holds on one file, or may hold.
#[derive(Default)]
pub(crate) struct HeldLocks(BTreeMap<Owner, Held>);

struct Held {
    /// The handle through which the owner last locked.
    handle: Handle,
    /// Inclusive.
    ranges: Vec<(u64, u64)>,
}

impl HeldLocks {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a byte-range lock overlaps `from..to`.
    pub(crate) fn covers_any(&self, from: u64, to: u64) -> bool {
        let held = self.0.iter().filter(|((family, _), _)| *family == LockFamily::Range);
        held.flat_map(|(_, held)| &held.ranges).any(|(start, end)| *start < to && *end >= from)
    }

    fn record(&mut self, handle: Handle, lock: &Lock) {
        let owner = (lock.family, lock.owner);
        let old = self.0.remove(&owner);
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
            self.0.insert(owner, Held { handle, ranges });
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
        let open = self.handle(handle)?;
        let file = &open.file;
        // Whoever gets the range next must find what was written before, even if we die.
        self.drain(file).await?;
        let session = self.session().await?;
        open.check()?;
        let outcome = match self.submit_lock(session, file.ino, lock, wait).await {
            Ok(Some(ticket)) => self.await_lock(session, file.ino, ticket, interrupted).await,
            outcome => outcome.map(drop),
        };
        if !self.session_is(session) {
            return Err(Errno::IO);
        }
        // After `EIO` the lock may be ours all the same, so a close must try to release it.
        if outcome.is_ok() || (outcome == Err(Errno::IO) && lock.mode != LockMode::Unlock) {
            file.locks.borrow_mut().record(handle, &lock);
        }
        outcome
    }

    /// A lock that would stand in the way of this one.
    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<Lock>> {
        let ino = self.handle(handle)?.file.ino;
        let answer = self.ask(ino.shard(), Query::TestLock { ino, lock }).await?;
        match answer.outcome {
            Ok(Detail::Conflict(conflict)) => Ok(conflict),
            _ => Err(unexpected(&answer)),
        }
    }

    /// Gives a ticket if the lock was queued.
    async fn submit_lock(
        &self,
        session: SessionId,
        ino: Ino,
        lock: Lock,
        wait: bool,
    ) -> Result<Option<u64>> {
        let pending = self.begin(session, ino.shard(), Vec::new());
        match self.finish(pending, Change::Lock { ino, lock, wait }).await?.outcome? {
            Detail::Queued { ticket } => Ok(Some(ticket)),
            _ => Ok(None),
        }
    }

    async fn await_lock(
        &self,
        session: SessionId,
        ino: Ino,
        ticket: u64,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let cancel = Change::CancelLock { ino, ticket };
        match race(self.ask(ino.shard(), Query::AwaitLock { ino, ticket }), interrupted).await {
            Either::Left(Ok(_)) => return Ok(()),
            Either::Left(Err(_)) => {}
            Either::Right(()) => {
                let pending = self.begin(session, ino.shard(), Vec::new());
                if let Ok(answer) = self.finish(pending, cancel.clone()).await {
                    return match answer.outcome? {
                        Detail::Cancelled => Err(Errno::INTR),
                        _ => Ok(()),
                    };
                }
            }
        }
        // A waiter that nobody is behind must not stay in the queue.
        self.spawn(|client| async move { client.insist(session, ino, cancel).await });
        Err(Errno::IO)
    }

    /// Closing any descriptor of a file drops the process's range locks on it.
    pub(crate) async fn unlock_at_close(&self, file: &Rc<File>, owner: u64) -> Result<()> {
        self.unlock_all(file, (LockFamily::Range, owner)).await
    }

    /// Open-file-description locks and `flock` locks end with the handle that took them.
    pub(crate) async fn unlock_at_release(&self, file: &Rc<File>, handle: Handle) {
        let next = || {
            let locks = file.locks.borrow();
            locks.0.iter().find(|(_, held)| held.handle == handle).map(|(owner, _)| *owner)
        };
        // A failure has already waited, and the end of the session empties the list.
        while let Some(owner) = next() {
            let _ = self.unlock_all(file, owner).await;
        }
    }

    async fn unlock_all(&self, file: &Rc<File>, (family, owner): Owner) -> Result<()> {
        if !file.locks.borrow().0.contains_key(&(family, owner)) {
            return Ok(());
        }
        self.drain(file).await?;
        let session = self.session().await?;
        let lock = Lock { family, owner, pid: 0, mode: LockMode::Unlock, start: 0, end: u64::MAX };
        let pending = self.begin(session, file.ino.shard(), Vec::new());
        // Any outcome will do: if the file has gone, so have its locks.
        self.finish(pending, Change::Lock { ino: file.ino, lock, wait: false }).await?;
        file.locks.borrow_mut().0.remove(&(family, owner));
        Ok(())
    }
}
