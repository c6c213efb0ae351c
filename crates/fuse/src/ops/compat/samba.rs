//! Keeping Samba's clients out of the ranges that others have locked.
//!
//! For them locks are mandatory. But Samba only tests for one and then reads, holding none, and it truncates
//! a file with no test at all. No setting of its own changes that. So the mount knows its server by name, and
//! does the rest. A program that takes the name only makes its own calls stricter.

use std::{future::pending, ops::Range, time::Duration};

use baton_client::Handle;
use baton_fuse_proto::{abi, request::Request};
use baton_fuse_sys::{call::Call, caller};
use baton_host::{Map, Set};
use baton_wire::{
    Errno,
    fs::{Lock, LockFamily, LockMode},
    timing::PATIENCE,
};
use bytes::Bytes;

use crate::ops::{Filesystem, Result};

/// Samba tells its client that the file is in use.
const IN_USE: Errno = Errno(libc::ETXTBSY);
/// Our own locks have owners below this. The kernel's are addresses that it has scrambled over 64 bits.
const OUR_OWNERS: u64 = 1 << 24;
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// How often a changing file is read again for a client whose own locks keep the mount from taking one.
const READ_TRIES: usize = 16;
/// No SMB message is larger.
const READ_MAX: u64 = 16 << 20;

/// The offset and the bytes that are left of each read that is under way, by handle and thread.
pub(in crate::ops) type Reads = Map<(u64, u32), (u64, Bytes)>;

impl Filesystem {
    /// Only with `strict locking` does Samba test for locks. Other nodes are spared a look at each reader's name.
    pub(in crate::ops) fn note_lock_test(&self, request: &Request) {
        self.serves_samba.update(|it| it || caller::is_samba(request.pid));
    }

    /// Its test may have gone to the last daemon.
    pub(in crate::ops) fn note_inherited_openers(&self) {
        let openers = Set::from_iter(self.files.borrow().values().map(|file| file.opener));
        self.serves_samba.set(openers.into_iter().any(caller::is_samba));
    }

    /// Whether what this request opens must be read past the page cache.
    pub(in crate::ops) fn must_see_reads(&self, request: &Request) -> bool {
        caller::is_samba(request.pid)
    }

    /// Reads past the page cache. Samba gets only bytes that nobody was in the middle of changing under a lock.
    pub(in crate::ops) async fn read_unless_locked(
        &self,
        request: &Request,
        args: &abi::IoIn,
    ) -> Result<Vec<Bytes>> {
        match self.serves_samba.get() && args.size > 0 && caller::is_samba(request.pid) {
            true => Box::pin(self.read_for_samba(request, args)).await,
            false => self.read_direct(request, args).await,
        }
    }

    /// The kernel splits a large call into requests. All of it is read at the first, and the rest kept.
    async fn read_for_samba(&self, request: &Request, args: &abi::IoIn) -> Result<Vec<Bytes>> {
        let reader = (args.handle, request.pid);
        let kept = self.samba_reads.borrow_mut().remove(&reader);
        let call = Call::of(self.host(), request.pid).await.and_then(Call::as_positioned_read);
        let (size, end) = (args.size as usize, args.offset + u64::from(args.size));
        let is_split = |call: &Range<u64>| {
            call.start <= args.offset
                && end <= call.end
                && (size as u64 + 1..=READ_MAX).contains(&(call.end - call.start))
        };
        let Some(call) = call.filter(is_split) else {
            return self.read_whole(request, args).await;
        };
        let mut rest = match kept {
            Some((offset, rest)) if offset == args.offset && call.start < offset => rest,
            _ => {
                let size = (call.end - args.offset) as u32;
                self.read_whole(request, &abi::IoIn { size, ..*args }).await?.concat().into()
            }
        };
        let part = rest.split_to(size.min(rest.len()));
        if part.len() == size && end < call.end {
            self.samba_reads.borrow_mut().insert(reader, (end, rest));
        }
        Ok(vec![part])
    }

    async fn read_whole(&self, request: &Request, args: &abi::IoIn) -> Result<Vec<Bytes>> {
        let read = || self.read_direct(request, args);
        let (handle, last) = (Handle(args.handle), args.offset + u64::from(args.size) - 1);
        let lock = range(LockMode::Shared, args.offset, last);
        for _ in 0..READ_TRIES {
            let before = self.client.stat_for_read(request.ino).await?.content_version;
            let parts = read().await?;
            self.check_unlocked(handle, lock).await?;
            // An update that the read came into has ended by now, so its rest would have made a new version.
            if self.client.stat_for_read(request.ino).await?.content_version == before {
                return Ok(parts);
            }
            if self.clients_owner(handle).is_none() {
                break;
            }
        }
        self.under_lock(request, handle, lock, read()).await
    }

    /// Samba opens a file that is to be replaced, and then truncates it through the descriptor.
    pub(in crate::ops) async fn truncate_unless_locked<T>(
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
    pub(in crate::ops) async fn programs_lock(
        &self,
        handle: Handle,
        lock: Lock,
    ) -> Result<Option<Lock>> {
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
