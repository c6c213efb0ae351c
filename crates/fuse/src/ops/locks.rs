//! `fcntl` and `flock` locks, and the signals that end a wait for one.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use baton_client::{Handle, Stake};
use baton_fuse_coherence::Inode;
use baton_fuse_proto::{abi, convert, request::Request};
use baton_host::Signal;
use baton_wire::{
    Errno, Ino,
    fs::{Lock, LockFamily, LockMode},
    timing::PATIENCE,
};
use futures::{FutureExt, channel::oneshot};

use super::{Filesystem, Result};

pub(super) type Interrupt = oneshot::Sender<()>;

/// The reads into the page cache that are under way. The kernel holds a handle's release back until
/// its read-ahead has been answered, and with it the end of its locks.
#[derive(Default)]
pub(super) struct PageReads {
    /// Each one's handle and unique number.
    unanswered: RefCell<BTreeSet<(u64, u64)>>,
    answered: Signal,
}

impl PageReads {
    pub(super) fn begin(&self, handle: u64, request: &Request) -> impl Drop {
        struct Reading<'a>(&'a PageReads, (u64, u64));
        impl Drop for Reading<'_> {
            fn drop(&mut self) {
                self.0.unanswered.borrow_mut().remove(&self.1);
                self.0.answered.notify();
            }
        }
        self.unanswered.borrow_mut().insert((handle, request.unique));
        Reading(self, (handle, request.unique))
    }

    pub(super) fn count(&self) -> usize {
        self.unanswered.borrow().len()
    }

    /// Waits for the handle's reads that came before this request.
    pub(super) async fn await_earlier(&self, handle: u64, request: &Request) {
        self.await_below(handle, request.unique).await;
    }

    /// Waits for those that are under way now.
    pub(super) async fn await_present(&self, handle: u64) {
        let last = self.unanswered.borrow().range(..=(handle, u64::MAX)).next_back().copied();
        self.await_below(handle, last.map_or(0, |(_, unique)| unique + 1)).await;
    }

    async fn await_below(&self, handle: u64, unique: u64) {
        let earlier = (handle, 0)..(handle, unique);
        self.answered
            .until(|| self.unanswered.borrow().range(earlier.clone()).next().is_none())
            .await;
    }
}

impl Filesystem {
    pub(super) async fn lock(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::LockIn,
        wait: bool,
    ) -> Result {
        let lock = convert::lock(args)?;
        // The kernel sends an interrupt only for a request that we have read, and this line runs
        // before the next read. So an interrupt is kept even if the lock is not queued yet.
        let (interrupt, interrupted) = oneshot::channel();
        self.lock_waiters.borrow_mut().insert(request.unique, interrupt);
        let locking = async {
            let claim = match lock.mode {
                LockMode::Unlock => None,
                _ => Some(self.stake_claim(request, args.handle).await?),
            };
            let lock = self.range_for(request, lock).await?;
            // Whoever is let in by this must find what was stored under the lock.
            if lock.mode != LockMode::Exclusive && self.client.has_locks(request.ino) {
                self.save_stores(request).await;
                self.settle_orphans(request.ino).await;
            }
            let accept = async || {
                let Some(claim) = claim else { return Ok(()) };
                // A mapping asks for nothing, so this fetches what another node is buffering, as a read would.
                let is_unowned = |it: &mut Inode| it.is_paged && !it.owns_pages();
                if self.caches.with_inode(request.ino, is_unowned) == Some(true) {
                    self.client.stat_for_read(request.ino).await?;
                }
                // The lock's last holder need not have synced or closed the file.
                self.refresh(request.ino).await?;
                self.holders.note(claim)
            };
            let (handle, mut interrupted) = (Handle(args.handle), interrupted.map(drop).fuse());
            let give_up = self.host().now() + PATIENCE;
            loop {
                let outcome =
                    self.client.lock_and(handle, lock, wait, &mut interrupted, accept).await;
                // What refused it may be one of the brief locks that mounts take for Samba.
                if outcome != Err(Errno::AGAIN)
                    || lock.family != LockFamily::Range
                    || self.host().now() > give_up
                    || self.programs_lock(handle, lock).await?.is_some()
                {
                    return outcome;
                }
            }
        };
        let outcome = locking.await;
        self.lock_waiters.borrow_mut().remove(&request.unique);
        self.lock_ranges.borrow_mut().remove(&request.unique);
        // A request that has failed may have left a claim.
        self.client.review_later(request.ino);
        outcome?;
        if lock.mode != LockMode::Unlock {
            self.caches.raise_stake(request.ino, Stake::Locks);
            self.mark_locked(args.handle, true);
        }
        self.done(request)
    }

    /// Tells the ledger whether a crash would cost the handle a lock.
    fn mark_locked(&self, handle: u64, has_locked: bool) {
        if let Some(file) = self.files.borrow_mut().get_mut(&handle)
            && std::mem::replace(&mut file.has_locked, has_locked) != has_locked
            && let Some(ino) = self.client.ino_of(Handle(handle))
        {
            self.caches.enter_handle(handle, ino, *file, true);
        }
    }

    /// A process's locks move between its handles, so the new one is marked before the old is cleared.
    pub(super) fn review_locked_handles(&self, ino: Ino) {
        let is_locked = |handle: &Handle| {
            self.client.has_locked_through(*handle) || self.client.lost_locks().contains_key(handle)
        };
        let (locked, unlocked): (Vec<_>, Vec<_>) =
            self.client.handles_of(ino).into_iter().partition(is_locked);
        locked.into_iter().for_each(|handle| self.mark_locked(handle.0, true));
        unlocked.into_iter().for_each(|handle| self.mark_locked(handle.0, false));
    }

    /// A request that the last daemon had queued keeps the range that it was queued with.
    async fn range_for(self: &Rc<Self>, request: &Request, lock: Lock) -> Result<Lock> {
        if let Some(&(start, end)) = self.lock_ranges.borrow().get(&request.unique) {
            return Ok(Lock { start, end, ..lock });
        }
        let lock = self.as_meant(request, lock).await?;
        self.lock_ranges.borrow_mut().insert(request.unique, (lock.start, lock.end));
        Ok(lock)
    }

    pub(super) async fn test_lock(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::LockIn,
    ) -> Result {
        let lock = self.as_meant(request, convert::lock(args)?).await?;
        self.note_lock_test(request);
        let conflict = self.programs_lock(Handle(args.handle), lock).await?;
        self.answer(request, &convert::lock_out(conflict))
    }

    /// Every other request ends within a bounded time, and is left to finish.
    pub(super) fn interrupt(&self, unique: u64) -> Result {
        if let Some(interrupt) = self.lock_waiters.borrow_mut().remove(&unique) {
            let _ = interrupt.send(());
        }
        Ok(())
    }
}
