//! The mount's part in passing a lock on before its unlock is logged.
//!
//! The leader tells the next waiter as soon as it has a *final* unlock, and may then die before the
//! entry is safe. The log would still name the old holder, so the two mounts keep the order
//! themselves. The old one repeats its unlock, and lets that owner ask for nothing else meanwhile.
//! The new one has its next request wait until the log shows its grant.

use std::{cell::RefMut, collections::BTreeMap, rc::Rc};

use baton_host::Signal;
use baton_wire::{
    Errno, SessionId,
    fs::{Lock, LockMode},
    shard::{Change, Detail, Handoff},
};

use crate::{Client, Result, files::File, locks::Owner, patience::Patience, request::Pending};

/// The lock calls that are under way on one file, by owner.
#[derive(Default)]
pub(crate) struct LockCalls(BTreeMap<Owner, Calls>);

#[derive(Default)]
struct Calls {
    count: usize,
    /// They are a final unlock or its repeat, and no other may begin.
    is_final: bool,
    /// How many are taking back a request that failed. No other may begin meanwhile.
    undoing: usize,
    /// How many have begun since there were none.
    ever: usize,
    begun: Signal,
}

impl Calls {
    fn bar_others(&self) -> bool {
        self.is_final || self.undoing > 0
    }
}

/// Counts as under way until it is dropped.
pub(crate) struct LockCall {
    pub(crate) file: Rc<File>,
    owner: Owner,
    is_undoing: bool,
}

impl LockCalls {
    pub(crate) fn count(&self) -> usize {
        self.0.values().map(|calls| calls.count).sum()
    }

    pub(crate) fn has_final(&self) -> bool {
        self.0.values().any(Calls::bar_others)
    }
}

impl LockCall {
    fn new(file: &Rc<File>, owner: Owner) -> Self {
        let call = Self { file: file.clone(), owner, is_undoing: false };
        let mut calls = call.owners_calls();
        (calls.count, calls.ever) = (calls.count + 1, calls.ever + 1);
        calls.begun.notify();
        drop(calls);
        call
    }

    pub(crate) fn undoing(file: &Rc<File>, owner: Owner) -> Self {
        let mut call = Self::new(file, owner);
        call.is_undoing = true;
        call.owners_calls().undoing += 1;
        call
    }

    fn owners_calls(&self) -> RefMut<'_, Calls> {
        RefMut::map(self.file.lock_calls.borrow_mut(), |all| all.0.entry(self.owner).or_default())
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.owners_calls().count == 1
    }

    /// Finishes once the owner has had another call under way.
    pub(crate) async fn await_company(&self) {
        let begun = self.owners_calls().begun.clone();
        begun.until(|| self.owners_calls().ever > 1).await;
    }

    /// False if the owner has another call under way.
    fn make_final(&self) -> bool {
        let mut calls = self.file.lock_calls.borrow_mut();
        let alone = calls.0.get_mut(&self.owner).filter(|calls| calls.count == 1);
        alone.map(|calls| calls.is_final = true).is_some()
    }
}

impl Drop for LockCall {
    fn drop(&mut self) {
        self.owners_calls().undoing -= usize::from(self.is_undoing);
        let mut all = self.file.lock_calls.borrow_mut();
        match all.0.get_mut(&self.owner) {
            Some(Calls { count: count @ 2.., .. }) => *count -= 1,
            _ => drop(all.0.remove(&self.owner)),
        }
        self.file.changed.notify();
    }
}

impl Client {
    pub(crate) async fn begin_lock_call(&self, file: &Rc<File>, owner: Owner) -> Result<LockCall> {
        self.await_final_unlock(file, owner).await?;
        Ok(LockCall::new(file, owner))
    }

    /// Afterwards the log names no owner on this mount for a lock that it had passed on before.
    pub(crate) async fn await_final_unlocks(&self, file: &File) -> Result<()> {
        let owners: Vec<_> = file.lock_calls.borrow().0.keys().copied().collect();
        for owner in owners {
            self.await_final_unlock(file, owner).await?;
        }
        Ok(())
    }

    async fn await_final_unlock(&self, file: &File, owner: Owner) -> Result<()> {
        let mut patience = Patience::new(self);
        while file.lock_calls.borrow().0.get(&owner).is_some_and(Calls::bar_others) {
            patience.wait(&file.changed, "an earlier unlock").await?;
        }
        Ok(())
    }

    /// The owner must have no stray waiter in the queue.
    pub(crate) async fn submit_lock(
        &self,
        session: SessionId,
        pending: Pending<'_>,
        call: &LockCall,
        lock: Lock,
        wait: bool,
        place: Option<u64>,
    ) -> Result<Detail> {
        let (file, ino) = (&call.file, call.file.ino);
        // An inherited waiter's call has yet to be made again, so it is not counted.
        let is_final = lock.mode == LockMode::Unlock
            && !self.0.waiters.borrow().has_inherited()
            && call.make_final();
        let final_in = is_final.then(|| self.0.cache.borrow_mut().shard(ino.shard()).term());
        let after = file.locks.borrow().early.clone();
        let change = Change::Lock {
            ino,
            lock,
            wait,
            handoff: Handoff { final_in, after: after.clone(), place },
        };
        let outcome =
            self.finish(pending, change.clone()).await.map_or(Err(Errno::IO), |it| it.outcome);
        if outcome != Err(Errno::IO) {
            file.locks.borrow_mut().early.retain(|ticket| !after.contains(ticket));
        } else if is_final {
            let repeating = LockCall::new(file, call.owner);
            self.spawn(|client| async move {
                client.insist(session, ino, change).await;
                drop(repeating);
            });
        }
        outcome
    }
}
