//! Letting a mount's exclusive creates in one busy directory overlap.
//!
//! The kernel holds the directory's lock until `CREATE` is answered, which allows one create for
//! each commit. But before `open` returns it checks the new file's permissions, without that lock,
//! and sends `GETATTR` for them, since our reply gives them no lifetime. So `CREATE` can be answered
//! at once with a reserved number, and that `GETATTR` when the create has been committed, or with
//! its error. The program is told nothing sooner than before (I1).
//!
//! Nothing but the creator can reach the file meanwhile: its name has no lifetime either, and a
//! lookup of it waits. After a failure the kernel is left as if another node had replaced the file.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_client::Reservation;
use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::request::{Op, Request};
use baton_fuse_sys::caller;
use baton_host::{Map, Signal, Time};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name, NewInode},
    premise,
};
use futures::future::join;
use zerocopy::IntoBytes;

use super::{Filesystem, Result, names::Occasion};

/// Creates by different threads that follow each other this closely may be queueing for the lock.
const QUEUEING_WITHIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Births {
    /// From the answer to `CREATE` until the commit, or after a failure until the handle's release.
    /// Each has a thread that is in `open`, which bounds them.
    files: RefCell<Map<Ino, Birth>>,
    ended: Signal,
    last: Cell<Option<Made>>,
    /// This kernel has been seen to check a file that it had just created.
    is_checked: Cell<bool>,
}

struct Birth {
    dir: Ino,
    name: Name,
    handle: u64,
    failure: Option<Errno>,
}

/// A `CREATE` in a busy directory that has been answered.
#[derive(Clone, Copy)]
struct Made {
    dir: Ino,
    ino: Ino,
    thread: u32,
    at: Time,
}

impl Births {
    pub fn is_empty(&self) -> bool {
        self.files.borrow().is_empty()
    }

    pub fn has(&self, ino: Ino) -> bool {
        self.files.borrow().contains_key(&ino)
    }

    /// Every request for a file comes through here first.
    pub(super) async fn admit(&self, request: &Request, op: &Op) -> Result {
        let ino = request.ino;
        if matches!(op, Op::GetAttr(_)) && !self.is_checked.get() {
            self.note_check(request);
        }
        if !self.has(ino) || matches!(op, Op::Forget(_)) {
            return Ok(());
        }
        let failure = || self.files.borrow().get(&ino).and_then(|birth| birth.failure);
        self.ended.until(|| !self.has(ino) || failure().is_some()).await;
        if let Op::Release { handle } = op {
            self.files.borrow_mut().retain(|_, birth| birth.handle != *handle);
            return Ok(());
        }
        failure().map_or(Ok(()), Err)
    }

    /// A lookup that found nothing would make the kernel take the new file for unlinked.
    pub(super) async fn await_name(&self, dir: Ino, name: &Name) {
        let is_it = |it: &Birth| it.failure.is_none() && it.dir == dir && it.name == *name;
        self.ended.until(|| !self.files.borrow().values().any(is_it)).await;
    }

    fn note_check(&self, request: &Request) {
        let thread = request.pid;
        if self.last.get().is_some_and(|last| (last.ino, last.thread) == (request.ino, thread)) {
            self.last.take();
            self.is_checked
                .set(caller::checks_permission(thread) && caller::opens_exclusively(thread));
        }
    }

    fn end(&self, ino: Ino, failure: Option<Errno>) {
        let mut files = self.files.borrow_mut();
        match failure {
            None => drop(files.remove(&ino)),
            Some(_) => drop(files.entry(ino).and_modify(|birth| birth.failure = failure)),
        }
        self.ended.notify();
    }
}

impl Filesystem {
    /// Call it with the answer to a `CREATE` that makes a file.
    pub(super) fn note_made(&self, request: &Request, ino: Ino) {
        let (dir, thread) = (request.ino, request.pid);
        if self.caches.features.cheap_look_at_calls && self.client.cached_permissions(dir).is_some()
        {
            self.births.last.set(Some(Made { dir, ino, thread, at: self.host().now() }));
        }
    }

    /// What to answer this `CREATE` with, if it can be answered at once and that is of some use.
    ///
    /// Without `O_EXCL` a taken name must be opened instead, which it would then be too late for.
    /// Callers within the kernel may not check the file, so this one must be in `open`.
    pub(super) fn foresee(
        &self,
        request: &Request,
        new: &NewInode,
        flags: OpenFlags,
    ) -> Option<(Reservation, Attr)> {
        let (last, access) = (self.births.last.get()?, flags.access());
        let has_company = last.dir == request.ino
            && last.thread != request.pid
            && self.host().now() - last.at < QUEUEING_WITHIN;
        let is_plain = flags.has(libc::O_EXCL) && access.write && !access.sync;
        if !(has_company && is_plain && self.births.is_checked.get())
            || self.refusals.may_be_last_try(request.pid)
        {
            return None;
        }
        // A default access control list would decide the mode.
        let dir = self.client.cached_permissions(request.ino).filter(|dir| !dir.has_xattrs)?;
        if self.caches.is_spare(request.node) || !caller::opens_exclusively(request.pid) {
            return None;
        }
        let reservation = self.client.reserve_file(dir.ino)?;
        let inherits_group = u32::from(dir.mode) & libc::S_ISGID != 0;
        let attr = Attr {
            ino: reservation.ino(),
            parent: reservation.ino(),
            kind: Kind::File,
            mode: new.mode & !new.umask,
            uid: new.caller.uid,
            gid: if inherits_group { dir.gid } else { new.caller.gid },
            nlink: 1,
            size: 0,
            version: 1,
            content_version: 1,
            ..dir
        };
        Some((reservation, attr))
    }

    /// Answers `CREATE` with these attributes, and makes the file.
    pub(super) async fn bear(
        &self,
        request: &Request,
        (name, new, flags): (&Name, NewInode, OpenFlags),
        (reservation, attr): (Reservation, Attr),
    ) -> Result {
        let (dir, handle) = (request.ino, reservation.handle());
        let birth = Birth { dir, name: name.clone(), handle: handle.0, failure: None };
        self.births.files.borrow_mut().insert(attr.ino, birth);
        let create = self.client.create_reserved(reservation, dir, name, new, flags.access());
        // Second, so that the change has begun, and the client vouches for nothing that it touches.
        let answer = async {
            self.note_made(request, attr.ino);
            self.caches.looked_up(attr.ino.into(), &attr);
            let opened = self.adopt(request, &attr, handle, flags);
            let answered =
                self.answer_entry(request, name, Some(&attr), Occasion::Made, opened.as_bytes());
            self.caches.forgotten(attr.ino.into(), 1);
            answered
        };
        let (created, answered) = join(create, answer).await;
        // The kernel then tries again, and that try is not foreseen.
        let failure =
            created.err().map(|it| if it == premise::OUTDATED { Errno::STALE } else { it });
        self.births.end(attr.ino, failure);
        answered
    }
}
