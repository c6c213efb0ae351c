//! Waiting in a shard's queue for a lock.
//!
//! A waiter learns of its turn by asking, several times a second. Those that want just the same lock
//! are served in the order of their places, so only a mount's first few need ask. The exception is an
//! owner with other business on the file, which may ignore the queue.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use baton_host::{Either, Map, race};
use baton_wire::{
    Errno, Ino, SessionId,
    fs::{Lock, LockShape},
    shard::{Change, Detail, Query},
};
use futures::channel::oneshot;

use crate::{Client, Handle, Result, handoff::LockCall, handover::frozen};

/// How many of this mount's waiters for one lock ask at once.
const ASKERS_MAX: usize = 4;
/// How long a signal's handler may take, if the wait that it interrupted is to keep its place.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(5);

/// A lock that is in its shard's queue.
#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub(crate) handle: Handle,
    pub(crate) lock: Lock,
    pub(crate) session: SessionId,
    pub(crate) ticket: u64,
    pub(crate) place: Option<u64>,
}

impl From<Waiter> for frozen::Waiter {
    fn from(live: Waiter) -> Self {
        Self {
            handle: live.handle,
            lock: live.lock,
            session: live.session,
            ticket: live.ticket,
            place: live.place,
        }
    }
}

impl From<frozen::Waiter> for Waiter {
    fn from(frozen: frozen::Waiter) -> Self {
        Self {
            handle: frozen.handle,
            lock: frozen.lock,
            session: frozen.session,
            ticket: frozen.ticket,
            place: frozen.place,
        }
    }
}

/// Each waiter's place and ticket, and what tells it that it has come near the front.
type Line = BTreeMap<(Option<u64>, u64), Option<oneshot::Sender<()>>>;

#[derive(Default)]
pub(crate) struct Waiters {
    /// Those that a call is waiting for, by ticket.
    pub(crate) queued: Map<u64, Waiter>,
    /// The same, by what they want.
    lines: BTreeMap<(Ino, LockShape), Line>,
    /// Those whose calls are about to be made again.
    pub(crate) inherited: Vec<Waiter>,
    /// Those that a signal has just interrupted, by handle and owner. A call that the kernel restarts
    /// looks like a new one.
    interrupted: BTreeMap<(u64, u64, LockShape), Waiter>,
}

impl Waiters {
    pub(crate) fn has_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    pub(crate) fn take_kept_place(&mut self, handle: Handle, lock: &Lock) -> Option<u64> {
        self.interrupted.remove(&(handle.0, lock.owner, lock.shape()))?.place
    }

    fn claim(&mut self, handle: Handle, lock: &Lock) -> Option<Waiter> {
        let at = self.inherited.iter().position(|it| it.handle == handle && it.lock == *lock)?;
        Some(self.inherited.swap_remove(at))
    }

    /// The result is ready when the waiter should begin to ask, and cancelled if it should give up.
    fn join(&mut self, ino: Ino, waiter: Waiter) -> oneshot::Receiver<()> {
        self.queued.insert(waiter.ticket, waiter);
        let (call, called) = oneshot::channel();
        let line = self.lines.entry((ino, waiter.lock.shape())).or_default();
        line.extend(waiter.place.map(|_| ((waiter.place, waiter.ticket), Some(call))));
        call_forward(line);
        called
    }

    /// Those behind it have waited through the same outage, so they fail with it.
    fn leave(&mut self, ino: Ino, waiter: Waiter, has_failed: bool) {
        self.queued.remove(&waiter.ticket);
        let Entry::Occupied(mut line) = self.lines.entry((ino, waiter.lock.shape())) else {
            return;
        };
        line.get_mut().remove(&(waiter.place, waiter.ticket));
        if has_failed {
            line.get_mut().retain(|_, call| call.is_none());
        }
        call_forward(line.get_mut());
        if line.get().is_empty() {
            line.remove();
        }
    }
}

fn call_forward(line: &mut Line) {
    // Those that have come back can share a place, and then any of them may be first.
    let Some(&(last, _)) = line.keys().take(ASKERS_MAX).max() else { return };
    for call in line.range_mut(..=(last, u64::MAX)).filter_map(|(_, call)| call.take()) {
        let _may_be_asking_already = call.send(());
    }
}

impl Client {
    /// This call's place in the queue, if it had one before a restart and the session has lasted.
    pub(crate) async fn inherited_waiter(&self, handle: Handle, lock: &Lock) -> Option<Waiter> {
        let waiter = self.0.waiters.borrow_mut().claim(handle, lock)?;
        let _may_not_know_yet = self.session().await;
        self.session_is(waiter.session).then_some(waiter)
    }

    pub(crate) async fn await_lock(
        &self,
        call: &LockCall,
        waiter: Waiter,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let (file, Waiter { session, ticket, lock, place, .. }) = (&call.file, waiter);
        let ino = file.ino;
        let called = self.0.waiters.borrow_mut().join(ino, waiter);
        let granted = async {
            let may_doze = place.is_some() && !file.locks.borrow().has_owner(&lock);
            if may_doze && let Either::Left(Err(_)) = race(called, call.await_company()).await {
                return Err(Errno::IO);
            }
            self.ask(ino.shard(), Query::AwaitLock { ino, ticket }).await
        };
        let ending = race(granted, interrupted).await;
        self.0.waiters.borrow_mut().leave(ino, waiter, matches!(ending, Either::Left(Err(_))));
        if let Either::Left(answer) = ending {
            if answer.map_err(|_| Errno::IO)?.outcome == Ok(Detail::GrantedEarly) {
                file.locks.borrow_mut().early.push(ticket);
            }
            return Ok(());
        }
        let pending = self.begin(session, ino.shard(), Vec::new());
        if self.finish(pending, Change::CancelLock { ino, ticket }).await?.outcome?
            != Detail::Cancelled
        {
            return Ok(());
        }
        self.keep_place(waiter);
        Err(Errno::INTR)
    }

    fn keep_place(&self, waiter: Waiter) {
        let key = (waiter.handle.0, waiter.lock.owner, waiter.lock.shape());
        self.0.waiters.borrow_mut().interrupted.insert(key, waiter);
        self.spawn(|client| async move {
            client.0.host.sleep(PLACE_KEPT_FOR).await;
            let interrupted = &mut client.0.waiters.borrow_mut().interrupted;
            if interrupted.get(&key).is_some_and(|it| it.ticket == waiter.ticket) {
                interrupted.remove(&key);
            }
        });
    }
}
