//! `fcntl` and `flock` locks, and the signals that end a wait for one.

use baton_client::{Handle, Stake};
use baton_wire::fs::LockMode;
use futures::{FutureExt, channel::oneshot};

use super::{Filesystem, Result};
use crate::kernel::{abi, convert, request::Request};

pub(super) type Interrupt = oneshot::Sender<()>;

impl Filesystem {
    pub(super) async fn lock(&self, request: &Request, args: &abi::LockIn, wait: bool) -> Result {
        let lock = convert::lock(args)?;
        // The kernel sends an interrupt only for a request that we have read, and this line runs
        // before the next read. So an interrupt is kept even if the lock is not queued yet.
        let (interrupt, interrupted) = oneshot::channel();
        self.lock_waiters.borrow_mut().insert(request.unique, interrupt);
        let outcome =
            self.client.lock(Handle(args.handle), lock, wait, interrupted.map(drop)).await;
        self.lock_waiters.borrow_mut().remove(&request.unique);
        outcome?;
        if lock.mode != LockMode::Unlock {
            self.caches.raise_stake(request.ino, Stake::Locks);
        }
        // A mapping must show what the lock's last holder wrote.
        if lock.mode != LockMode::Unlock && self.has_reachable_pages(request.ino) {
            self.revalidate(request.ino).await?;
        }
        self.done(request)
    }

    pub(super) async fn test_lock(&self, request: &Request, args: &abi::LockIn) -> Result {
        let conflict = self.client.test_lock(Handle(args.handle), convert::lock(args)?).await?;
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
