//! A gateway's open files: their reads, writes and locks.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use baton_client::{Access, Handle, Piece};
use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::{
    abi::{self, flag},
    convert,
    request::Request,
};
use baton_fuse_sys::{caller, nfsd};
use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    fs::{LockMode, Name, SetAttr, Strip},
};
use bytes::Bytes;
use futures::{FutureExt, channel::oneshot};
use zerocopy::IntoBytes;

use super::{
    ledger::Open,
    server::{LATER, Server, later_or},
};
use crate::ops::{
    Intent, Result, check_other_nodes,
    holes::sought,
    intent,
    owner::loses_set_group,
    rights::{Act, Rights},
    use_of,
};

type Interrupt = oneshot::Sender<()>;

#[derive(Default)]
pub struct Files {
    /// Each file's handles.
    handles: RefCell<BTreeSet<(Ino, u64)>>,
    /// The lock requests that are under way, by their unique numbers.
    lockers: RefCell<Map<u64, (Ino, Option<Interrupt>)>>,
    /// How many have been granted, and wait for the keeper. A successor can make them again.
    pub granted_locks: Cell<usize>,
}

fn flags_of(open: &Open) -> OpenFlags {
    OpenFlags::new(open.flags, 0)
}

/// Each write is committed before it is answered.
fn access(flags: OpenFlags) -> Access {
    Access { sync: true, ..flags.access() }
}

impl Server {
    /// The client's handles have come too if the last daemon `has_handed_over`.
    pub(super) fn inherit_files(&self, has_handed_over: bool) {
        self.pages.inherit(self.ledger.handles.all().iter().map(|(_, it)| Ino(it.ino)));
        for (at, open) in self.ledger.handles.all() {
            self.files.handles.borrow_mut().insert((Ino(open.ino), at));
            if !has_handed_over {
                self.ledger.handles.update(at, |it| it.handle = 0);
            }
        }
    }

    pub(super) async fn open(&self, request: &Request, args: &abi::OpenIn) -> Result {
        let (ino, flags) = (request.ino, OpenFlags::new(args.flags, 0));
        let is_nfsd = self.admit_opener(request)?;
        // A handover can drop this request at any await, so it must have no handle of the client's by then.
        let attr = self.client.stat_for_read(ino).await?;
        self.refuse_removed(request, &attr).await?;
        check_other_nodes(&self.client, &attr, use_of(flags)).await?;
        self.pages.note_open(&attr);
        match !is_nfsd && flags.writes() {
            // An append takes its offset from the kernel's size.
            true => self.catch_up(request).await?,
            false => self.refresh(request, &attr).await?,
        }
        let (_, handle) = self.client.open(ino, access(flags)).await?;
        self.answer(request, &self.adopt(ino, handle, args.flags, is_nfsd).await?)
    }

    pub(super) async fn create(
        &self,
        request: &Request,
        args: &abi::CreateIn,
        name: &Name,
    ) -> Result {
        let (flags, is_nfsd) = (OpenFlags::new(args.flags, 0), self.admit_opener(request)?);
        let inode = convert::new_inode(request, args.mode, args.umask)?;
        let create = || self.client.create(request.ino, name, inode.clone(), access(flags));
        let (attr, handle) = match self
            .if_allowed(request, &[Act::AddName(request.ino)], create)
            .await
        {
            // The next try finds the file, and checks its permissions.
            Err(Errno::EXIST) if !flags.has(libc::O_EXCL) => Err(later_or(request, Errno::STALE)),
            outcome => outcome,
        }?;
        self.pages.note_open(&attr);
        let opened = self.adopt(attr.ino, handle, args.flags, is_nfsd).await?;
        self.answer(request, &[self.scope.entry(&attr).as_bytes(), opened.as_bytes()].concat()[..])
    }

    /// True for the NFS server, which grants a delegation only once it has the file open.
    fn admit_opener(&self, request: &Request) -> Result<bool> {
        let is_nfsd = nfsd::may_be_thread(request.pid);
        if is_nfsd {
            nfsd::forbid_delegations().map_err(|error| {
                tracing::error!(%error, "EIO: cannot set fs.leases-enable to 0, as NFS needs");
                Errno::IO
            })?;
        }
        Ok(is_nfsd)
    }

    async fn adopt(
        &self,
        ino: Ino,
        handle: Handle,
        flags: u32,
        is_nfsd: bool,
    ) -> Result<abi::OpenOut> {
        let is_guarded = self.may_be_locked(ino).into();
        let open =
            Open { ino: ino.0, handle: handle.0, flags, is_nfsds: is_nfsd.into(), is_guarded };
        let Ok(at) = self.ledger.handles.add(open) else {
            self.client.release(handle).await;
            return Err(Errno::NOMEM);
        };
        self.files.handles.borrow_mut().insert((ino, at));
        // A program on the gateway is owed more than close-to-open.
        let flags = flag::OPENED_KEEP_CACHE | if is_nfsd { 0 } else { flag::OPENED_DIRECT_IO };
        Ok(abi::OpenOut { handle: at, flags, padding: 0 })
    }

    fn has_failed(&self, open: &Open) -> bool {
        open.handle == 0 || self.client.fenced_handles(Ino(open.ino)).contains(&Handle(open.handle))
    }

    pub(super) fn has_lost_locks(&self, at: u64) -> bool {
        self.ledger.handles.get(at).is_some_and(|it| it.is_guarded == 1 && self.has_failed(&it))
    }

    /// A handle that has ended with a session has lost no writes. So it is replaced, unless its file was locked.
    pub(super) async fn client_handle(&self, at: u64) -> Result<Handle> {
        loop {
            let open = self.ledger.handles.get(at).ok_or(Errno::BADF)?;
            if !self.has_failed(&open) {
                return Ok(Handle(open.handle));
            }
            if open.is_guarded == 1 {
                tracing::warn!(ino = %Ino(open.ino), "EIO: this gateway has lost its locks on the file");
                return Err(Errno::IO);
            }
            let opening = self.client.open(Ino(open.ino), access(flags_of(&open)));
            let mut unused = Box::pin(opening).await?.1.0;
            let is_guarded = self.may_be_locked(Ino(open.ino)).into();
            self.ledger.handles.update(at, |it| {
                // Another request may have been quicker.
                if (it.ino, it.handle) == (open.ino, open.handle) {
                    (it.handle, it.is_guarded, unused) = (unused, is_guarded, it.handle);
                }
            });
            Box::pin(self.client.release(Handle(unused))).await;
        }
    }

    pub(super) async fn read(&self, request: &Request, io: &abi::IoIn) -> Result {
        let handle = self.client_handle(io.handle).await?;
        let parts = self.client.read(handle, io.offset, io.size).await?;
        let len = parts.iter().map(|it| it.len() as u64).sum::<u64>();
        // The kernel would fill the rest with zeros, and might keep its size. It gets the new one for the next try,
        // which it can only once it has unlocked the pages.
        if len < io.size.into()
            && self.pages.may_reach_beyond(request.ino, io.offset + len)
            && nfsd::may_be_thread(request.pid)
        {
            self.device.fail(request.unique, LATER);
            let _or_after_the_next_try = self.catch_up(request).await;
            return Ok(());
        }
        self.device.reply_in_parts(request.unique, &parts);
        Ok(())
    }

    pub(super) async fn write(&self, request: &Request, io: &abi::IoIn, data: Bytes) -> Result {
        let handle = self
            .handle_to_write(request, io.handle, io.io_flags & flag::WRITE_KILL_SUIDGID != 0)
            .await?;
        self.place(request, io, handle, data).await?;
        // The NFS server may not close the file for a long while.
        self.client.sync_own(handle).await?;
        self.pages.note_growth(request.ino, io.offset + u64::from(io.size));
        self.answer(request, &abi::SizeOut { size: io.size, padding: 0 })
    }

    /// A request has its descriptor's flags and not the call's, and an append has the kernel's size for its offset.
    async fn place(
        &self,
        request: &Request,
        io: &abi::IoIn,
        handle: Handle,
        data: Bytes,
    ) -> Result {
        let (ino, by_descriptor) = (request.ino, io.flags as i32 & libc::O_APPEND != 0);
        let intent = match self.is_nfsds(request, io.handle) {
            true if !by_descriptor => Intent::Offset,
            _ => intent(self.host(), &self.lookers, request, io.offset, by_descriptor).await.0,
        };
        let may_be_append = self.pages.may_end_at(ino, io.offset);
        match (intent, may_be_append) {
            (Intent::Offset, _) | (Intent::Either, false) => {
                return self.client.write(handle, io.offset, data).await;
            }
            (Intent::End, _) | (Intent::ProbablyEnd, true) => {
                return self.client.append(handle, data).await.map(drop);
            }
            // Only at the file's true end are both served.
            (Intent::Either, true) | (Intent::ProbablyEnd, false) => {}
        }
        let piece = Piece { at: Some(io.offset), is_last: true };
        if self.client.append_piece(handle, data, piece).await?.is_none() {
            tracing::warn!(%ino, "ESTALE: cannot tell whether a write is an append");
            return Err(Errno::STALE);
        }
        Ok(())
    }

    async fn handle_to_write(
        &self,
        request: &Request,
        at: u64,
        is_unprivileged: bool,
    ) -> Result<Handle> {
        let handle = self.client_handle(at).await?;
        // The commit clears the bits that make a program set-id, but knows nothing of the caller's groups.
        // Nor can we see an NFS client's.
        if is_unprivileged
            && !self.is_nfsds(request, at)
            && loses_set_group(request, &self.client.stat(request.ino).await?)
        {
            let set = SetAttr { drop_privileges: true, drop_set_group: true, ..Default::default() };
            self.client.set_attr(request.ino, set).await?;
        }
        let strip = if is_unprivileged { Strip::Privileges } else { Strip::Capabilities };
        self.client.strip_with_writes(handle, strip).map(|()| handle)
    }

    pub(super) async fn fallocate(&self, request: &Request, args: &abi::FallocateIn) -> Result {
        let (erases, grows) = convert::allocation(args)?;
        let handle =
            self.handle_to_write(request, args.handle, !caller::keeps_set_id(request)).await?;
        let end = args.offset.saturating_add(args.len);
        if erases {
            self.client.punch(handle, args.offset, end).await?;
        }
        if grows {
            self.client.grow(handle, args.offset, end).await?;
        }
        self.client.sync_own(handle).await?;
        if grows {
            self.pages.note_growth(request.ino, end);
        }
        self.answer(request, &())
    }

    pub(super) async fn seek(&self, request: &Request, args: &abi::SeekIn) -> Result {
        let handle = self.client_handle(args.handle).await?;
        self.answer(request, &self.client.seek(handle, args.offset, sought(args)?, false).await?)
    }

    pub(super) async fn fsync(&self, request: &Request, at: u64) -> Result {
        self.client.sync(self.client_handle(at).await?, false).await?;
        self.answer(request, &())
    }

    pub(super) async fn flush(&self, request: &Request, args: &abi::FlushIn) -> Result {
        let handle = self.client_handle(args.handle).await;
        // The owner's locks end with any handle's close, and it may have taken new ones through another.
        let working = self.handles_of(request.ino).into_iter().find(|(_, it)| !self.has_failed(it));
        if let Some(through) = handle.ok().or(working.map(|(_, it)| Handle(it.handle))) {
            let flushed = self.client.flush(through, args.lock_owner).await;
            self.review_guards(request.ino);
            flushed?;
        }
        handle.and_then(|_| self.answer(request, &()))
    }

    pub(super) async fn release(&self, request: &Request, at: u64) -> Result {
        if let Some(open) = self.ledger.handles.remove(at) {
            self.files.handles.borrow_mut().remove(&(request.ino, at));
            // The server locks and unlocks through any of a file's handles. It ends an owner's locks with a `FLUSH`.
            let is_heir =
                |it: &Open| open.is_nfsds == 1 && it.is_nfsds == 1 && !self.has_failed(it);
            if let Some((_, heir)) = self.handles_of(request.ino).iter().find(|it| is_heir(&it.1)) {
                self.client.move_locks(Handle(open.handle), Handle(heir.handle));
            }
            self.client.release(Handle(open.handle)).await;
            self.review_guards(request.ino);
        }
        self.answer(request, &())
    }

    pub(super) async fn test_lock(&self, request: &Request, args: &abi::LockIn) -> Result {
        let handle = self.client_handle(args.handle).await?;
        let conflict = self.client.test_lock(handle, convert::lock(args)?).await?;
        self.answer(request, &convert::lock_out(conflict))
    }

    pub(super) async fn lock(&self, request: &Request, args: &abi::LockIn, wait: bool) -> Result {
        let lock = convert::lock(args)?;
        if lock.mode != LockMode::Unlock && nfsd::may_be_thread(request.pid) {
            self.refuse_reclaims(request)?;
        }
        let (interrupt, interrupted) = oneshot::channel();
        self.files.lockers.borrow_mut().insert(request.unique, (request.ino, Some(interrupt)));
        let locking = async {
            let handle = self.client_handle(args.handle).await?;
            self.review_guards(request.ino);
            // What may fail for want of the cluster comes while the grant can be undone.
            let accept = async || match lock.mode {
                LockMode::Unlock => Ok(()),
                _ => self.client.stat_for_read(request.ino).await.map(drop),
            };
            self.client.lock_and(handle, lock, wait, interrupted.map(drop), accept).await
        };
        let outcome = locking.await;
        self.files.lockers.borrow_mut().remove(&request.unique);
        self.review_guards(request.ino);
        outcome?;
        if lock.mode != LockMode::Unlock {
            // The keeper makes requests of its own, which are not read during a handover.
            self.files.granted_locks.update(|it| it + 1);
            let caught_up = self.catch_up(request).await;
            self.files.granted_locks.update(|it| it - 1);
            caught_up?;
        }
        self.answer(request, &())
    }

    pub(super) fn interrupt(&self, unique: u64) -> Result {
        let interrupt = self.files.lockers.borrow_mut().get_mut(&unique).and_then(|it| it.1.take());
        interrupt.map(|it| it.send(()));
        Ok(())
    }

    fn may_be_locked(&self, ino: Ino) -> bool {
        self.client.has_locks(ino) || self.files.lockers.borrow().values().any(|it| it.0 == ino)
    }

    /// A handle that 0.4.0 has opened does not say.
    fn is_nfsds(&self, request: &Request, at: u64) -> bool {
        self.ledger.handles.get(at).is_some_and(|it| it.is_nfsds == 1)
            || nfsd::may_be_thread(request.pid)
    }

    pub(super) fn is_open_in_nfsd(&self, ino: Ino) -> bool {
        self.handles_of(ino).iter().any(|(_, it)| it.is_nfsds == 1)
    }

    fn handles_of(&self, ino: Ino) -> Vec<(u64, Open)> {
        let handles = self.files.handles.borrow();
        let places = handles.range((ino, 0)..=(ino, u64::MAX)).map(|(_, at)| *at);
        places.filter_map(|at| Some((at, self.ledger.handles.get(at)?))).collect()
    }

    /// A lock's holder may use any of the file's handles. What a failed one has lost stays as it is.
    fn review_guards(&self, ino: Ino) {
        let is_guarded = self.may_be_locked(ino).into();
        for (at, open) in self.handles_of(ino) {
            if open.is_guarded != is_guarded && !self.has_failed(&open) {
                self.ledger.handles.update(at, |it| it.is_guarded = is_guarded);
            }
        }
    }
}
