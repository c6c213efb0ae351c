//! Keeping Samba's clients out of the ranges that others have locked.
//!
//! For them locks are mandatory. But Samba only tests for one and then reads, holding none, and it truncates
//! a file with no test at all. No setting of its own changes that. So the mount knows its server by name, and
//! does the rest. A program that takes the name only makes its own calls stricter.

use std::{future::pending, time::Duration};

use baton_client::Handle;
use baton_fuse_proto::{abi, request::Request};
use baton_fuse_sys::caller;
use baton_wire::{
    Errno,
    fs::{Lock, LockFamily, LockMode},
    timing::PATIENCE,
};
use bytes::Bytes;

use super::{Filesystem, Result};

/// Samba tells its client that the file is in use.
const IN_USE: Errno = Errno(libc::ETXTBSY);
/// Our own locks have owners below this. The kernel's are addresses that it has scrambled over 64 bits.
const OUR_OWNERS: u64 = 1 << 24;
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl Filesystem {
    /// Only with `strict locking` does Samba test for locks. Other nodes are spared a look at each reader's name.
    pub(super) fn note_lock_test(&self, request: &Request) {
        self.serves_samba.update(|it| it || caller::is_samba(request.pid));
    }

    /// Whether what this request opens must be read past the page cache.
    pub(super) fn must_see_reads(&self, request: &Request) -> bool {
        caller::is_samba(request.pid)
    }

    /// Reads past the page cache. Samba gets only bytes that nobody was in the middle of changing under a lock.
    pub(super) async fn read_unless_locked(
        &self,
        request: &Request,
        args: &abi::IoIn,
    ) -> Result<Vec<Bytes>> {
        let read = || self.read_direct(request.ino, args);
        if !self.serves_samba.get() || args.size == 0 || !caller::is_samba(request.pid) {
            return read().await;
        }
        let (handle, last) = (Handle(args.handle), args.offset + u64::from(args.size) - 1);
        let lock = range(LockMode::Shared, args.offset, last);
        Box::pin(async {
            let before = self.client.stat_for_read(request.ino).await?.content_version;
            let parts = read().await?;
            self.check_unlocked(handle, lock).await?;
            // An update that the read came into has ended by now, so its rest would have made a new version.
            if self.client.stat_for_read(request.ino).await?.content_version == before {
                return Ok(parts);
            }
            self.under_lock(request, handle, lock, read()).await
        })
        .await
    }

    /// Samba opens a file that is to be replaced, and then truncates it through the descriptor.
    pub(super) async fn truncate_unless_locked<T>(
        &self,
        request: &Request,
        args: &abi::SetAttrIn,
        truncation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if args.valid & abi::set::HANDLE == 0
            || !caller::is_samba(request.pid)
            || self.client.stat_for_read(request.ino).await?.size <= args.size
        {
            return truncation.await;
        }
        let lock = range(LockMode::Exclusive, args.size, i64::MAX as u64);
        Box::pin(self.under_lock(request, Handle(args.handle), lock, truncation)).await
    }

    async fn under_lock<T>(
        &self,
        request: &Request,
        handle: Handle,
        lock: Lock,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // A client's own locks would be in the way of ours.
        if self.clients_owner(handle).is_some() {
            self.check_unlocked(handle, lock).await?;
            return work.await;
        }
        let lock = Lock { owner: (request.unique % OUR_OWNERS) | 1, pid: request.pid, ..lock };
        let give_up = self.host().now() + PATIENCE;
        loop {
            match self.client.lock(handle, lock, false, pending()).await {
                Err(Errno::AGAIN) if self.host().now() > give_up => return Err(IN_USE),
                Err(Errno::AGAIN) => self.check_unlocked(handle, lock).await?,
                locked => break locked?,
            }
        }
        let outcome = work.await;
        self.client.lock(handle, Lock { mode: LockMode::Unlock, ..lock }, false, pending()).await?;
        outcome
    }

    /// The owner of the locks that Samba has taken through the handle.
    fn clients_owner(&self, handle: Handle) -> Option<u64> {
        self.client.range_owners_through(handle).into_iter().find(|it| *it >= OUR_OWNERS)
    }

    /// A lock that stands in the way of this one. Those that mounts take for Samba are brief, and are waited out.
    pub(super) async fn programs_lock(&self, handle: Handle, lock: Lock) -> Result<Option<Lock>> {
        let give_up = self.host().now() + PATIENCE;
        loop {
            match self.client.test_lock(handle, lock).await? {
                Some(ours) if ours.owner < OUR_OWNERS && self.host().now() < give_up => {
                    self.host().sleep(LOOK_EVERY).await
                }
                conflict => return Ok(conflict),
            }
        }
    }

    async fn check_unlocked(&self, handle: Handle, lock: Lock) -> Result {
        let owner = self.clients_owner(handle).unwrap_or(0);
        self.programs_lock(handle, Lock { owner, ..lock }).await?.map_or(Ok(()), |_| Err(IN_USE))
    }
}

fn range(mode: LockMode, start: u64, end: u64) -> Lock {
    Lock { family: LockFamily::Range, owner: 0, pid: 0, mode, start, end }
}
