//! Keeping a call that has a directory's lock from queueing behind one that waits for a dead node with a file's.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use baton_fuse_proto::{
    abi,
    request::{Op, Request},
};
use baton_fuse_sys::{call::Call, processes};
use baton_host::Time;
use baton_wire::{Errno, Ino, fs::Kind};

use crate::ops::{Filesystem, Result, create::WRITER_LIMIT};

const STALLED_AFTER: Duration = Duration::from_millis(100);

/// The files of the requests that may have a file's lock and no token, by when each began and its number.
#[derive(Default)]
pub(in crate::ops) struct Lockers(RefCell<BTreeMap<(Time, u64), Ino>>);

pub(in crate::ops) struct Locker<'a>(&'a Lockers, (Time, u64));

impl Drop for Locker<'_> {
    fn drop(&mut self) {
        self.0.0.borrow_mut().remove(&self.1);
    }
}

impl Filesystem {
    /// Keep it until the request has been answered.
    pub(in crate::ops) fn note_locker(&self, request: &Request, op: &Op) -> Option<Locker<'_>> {
        let changes =
            matches!(op, Op::Write(..) | Op::SetAttr(_) | Op::Fallocate(_) | Op::Fsync { .. });
        let may_seek = matches!(op, Op::Seek(_))
            || matches!(op, Op::GetAttr(args) if args.flags & abi::flag::GETATTR_HANDLE != 0);
        if !(changes || may_seek) || self.client.excludes_writers(request.ino) {
            return None;
        }
        if changes {
            self.caches.expire_name_of(request.ino);
        }
        let key = (self.host().now(), request.unique);
        self.lockers.0.borrow_mut().insert(key, request.ino);
        Some(Locker(&self.lockers, key))
    }

    fn has_stalled(&self, such: impl Fn(Ino) -> bool) -> bool {
        let lockers = self.lockers.0.borrow();
        let mut old = lockers.iter().take_while(|it| self.host().now() - it.0.0 >= STALLED_AFTER);
        let is_file = |ino| self.caches.with_inode(ino, |it| it.told().kind) == Some(Kind::File);
        old.any(|(_, ino)| such(*ino) && is_file(*ino))
    }

    /// Whether a call that has the file's lock is waiting for another node, or a write may begin to.
    pub(in crate::ops) fn may_wait_for_writer(&self, ino: Ino) -> bool {
        self.client.may_wait_for_writer(ino) || self.has_stalled(|it| it == ino)
    }

    /// The stalled file that the caller is linking through a descriptor. Such a call looks no old name up.
    async fn stalled_source(&self, request: &Request) -> Option<Ino> {
        if !self.has_stalled(|_| true) || self.caches.door.is_thread(request.pid) {
            return None;
        }
        let fd = Box::pin(Call::of(self.host(), request.pid)).await?.linked_descriptor()?;
        let file = processes::file_at(request.pid, fd).ok()??;
        self.has_stalled(|it| it == file.ino).then_some(file.ino)
    }

    /// Wait for this before a lookup. Such a link's next check of the directory then comes to us.
    pub(in crate::ops) async fn expect_link(&self, request: &Request) {
        if self.caches.has_lifetime(request.ino) && self.stalled_source(request).await.is_some() {
            self.caches.end_lifetime(request.ino).await;
        }
    }

    /// Wait for this before telling the kernel a directory's attributes. Such a link waits in its walk, with no
    /// lock. If it is past that, it is sent back.
    pub(in crate::ops) async fn hold_link(&self, request: &Request) -> Result {
        let Some(file) = self.stalled_source(request).await else { return Ok(()) };
        let rivals_gone = Box::pin(self.client.await_rivals(file));
        if self.stack_of(request).await.is_some_and(|it| it.walks_without_locks()) {
            let _the_link_need_not_fail = rivals_gone.await;
        } else if !self.refusals.may_be_last_try(request.pid)
            && self.host().timeout(WRITER_LIMIT, rivals_gone).await.is_err()
        {
            return Err(Errno::STALE);
        }
        Ok(())
    }
}
