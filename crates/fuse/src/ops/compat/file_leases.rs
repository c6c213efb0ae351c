//! Breaking the leases (`F_SETLEASE`) on a file that another node has changed.

use std::time::Duration;

use baton_fuse_proto::{
    convert,
    request::{Op, Request},
};
use baton_fuse_sys::file_leases::REFUSAL;
use baton_wire::{Errno, Ino};

use super::programs::Use;
use crate::ops::{Filesystem, Result};

/// How long a writer waits for a holder to give its lease up. Linux's own 45 s would fail that writer's `close`.
const BREAK_TIME: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Filesystem {
    /// Call it after a refresh. A holder that was told earlier could take a new lease, and fill its cache
    /// again from the old pages.
    pub(in crate::ops) async fn announce_changes(&self, ino: Ino) -> Result {
        self.caches.note_losses();
        let version = self.caches.refreshed_version(ino);
        if !self.caches.is_announced(ino, version) && Box::pin(self.break_read_leases(ino)).await? {
            Box::pin(self.await_lease_holders(ino)).await;
        }
        self.caches.note_announced(ino, version);
        Ok(())
    }

    /// Call it after the purge for another node's write-back, which is all that a `munmap` there waits for.
    /// A mapping has many write-backs, so none waits for a holder.
    pub async fn announce_stores(&self, ino: Ino) {
        // A failure has been logged, and the refresh that follows the commit tries again.
        let _ = self.break_read_leases(ino).await;
    }

    /// Gives whether some holder has yet to give its lease up.
    async fn break_read_leases(&self, ino: Ino) -> Result<bool> {
        if !self.caches.may_be_leased(ino) || !rustix::process::geteuid().is_root() {
            return Ok(false);
        }
        // Beside a writer there is no read lease. And the change may be that writer's own, with its answer
        // still on the way, which must not cost it a write lease.
        let bars_leases = |handle| {
            // Access mode 3 has both bits, and does not.
            let flags = self.files.borrow().get(&handle).map(|file| file.flags());
            flags.is_some_and(|it| it.has(libc::O_WRONLY) != it.has(libc::O_RDWR))
        };
        let has_writer = || self.uses.handles(ino, Use::Write).into_iter().any(bars_leases);
        if has_writer() {
            self.caches.door.pass_queue().await;
        }
        Ok(!has_writer() && self.caches.break_leases(ino).await?)
    }

    async fn await_lease_holders(&self, ino: Ino) {
        let give_up = self.host().now() + BREAK_TIME;
        // After a lapse the writer has gone on without us.
        while self.host().now() < give_up
            && !self.caches.may_be_behind(ino)
            && self.caches.has_broken_leases(ino).await
        {
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Serves the `open` that breaks leases. A refresh waits for that, so it must wait for nothing.
    pub fn answer_lease_breaker(&self, request: &Request, op: &Op) -> bool {
        if !matches!(op, Op::GetAttr(_) | Op::GetXattr { .. } | Op::Open(_))
            || !self.caches.is_lease_breaker(request.pid)
        {
            return false;
        }
        if !self.answer_own_permission_check(request, op) {
            self.caches.device.fail(request.unique, Errno(REFUSAL.raw_os_error()));
        }
        true
    }

    /// Serves what the kernel asks before an `open` by a thread of ours, and leaves no trace there.
    pub(in crate::ops) fn answer_own_permission_check(&self, request: &Request, op: &Op) -> bool {
        let (device, ino) = (&self.caches.device, self.caches.ino_of(request.node));
        match (op, self.caches.with_inode(ino, |inode| *inode.told())) {
            (Op::GetAttr(_), Some(attr)) => {
                // The kernel then discards the reply, as it does a peek's.
                device.drop_attr(request.node);
                let attr = convert::attr_out(convert::attr(&attr), Duration::ZERO);
                let _cannot_fail = self.answer(request, &attr);
            }
            // This is for the access control list. Root overrides the error, and the kernel does not cache it.
            (Op::GetXattr { .. }, _) => device.fail(request.unique, Errno(libc::EACCES)),
            _ => return false,
        }
        true
    }
}
