//! The one check that stands between a request and a change to the tree.
//!
//! The shards refuse whatever a session sends after its lease has ended. But the mount then begins
//! another, and its programs live on. So each change is checked here once a session is known to be
//! good, and is then made in that session or not at all. Its handle must not be fenced, and its
//! caller must not have lost a lock (see `holders`).

use std::{pin::pin, rc::Rc};

use baton_client::{Handle, Stake};
use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::{
    abi::{SizeOut, flag, set},
    request::{Op, Request},
};
use baton_wire::{Errno, Ino, SessionId};

use super::{Filesystem, Result, attrs::is_foreign};

/// On whose behalf a request would change the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Author {
    /// The calling thread, with no handle.
    Caller,
    /// The calling thread, through this handle.
    Handle(Handle),
    /// Whoever has stored into a mapping of the file. The kernel picks any handle that maps it.
    Mapping(Handle),
}

/// `None` if the request changes nothing. Every kind is named, so that a new one must be placed.
fn author(op: &Op) -> Option<Author> {
    match op {
        Op::Write(io, _) if io.io_flags & flag::WRITE_CACHE != 0 => {
            Some(Author::Mapping(Handle(io.handle)))
        }
        Op::Write(io, _) => Some(Author::Handle(Handle(io.handle))),
        Op::Fallocate(args) => Some(Author::Handle(Handle(args.handle))),
        Op::SetAttr(args) if args.valid & set::HANDLE != 0 => {
            Some(Author::Handle(Handle(args.handle)))
        }
        // This is the last that we hear of the caller before it stores into a mapping.
        Op::Open(args) => OpenFlags::new(args.flags, 0).writes().then_some(Author::Caller),
        // Our own threads ask to be refused these, and must not wait for a session.
        Op::SetXattr { name, .. } => (!is_foreign(name)).then_some(Author::Caller),
        Op::SetAttr(_)
        | Op::Symlink { .. }
        | Op::Mknod(..)
        | Op::Link(..)
        | Op::Remove { .. }
        | Op::Rename(..)
        | Op::Create(..) => Some(Author::Caller),
        // These save only writes that have passed here or on another mount, and that end with their session.
        Op::Fsync { .. } | Op::SyncAll | Op::Flush(_) | Op::Release { .. } => None,
        Op::Init { .. }
        | Op::Lookup(_)
        | Op::Forget(_)
        | Op::GetAttr(_)
        | Op::ReadLink
        | Op::Read(_)
        | Op::Seek(_)
        | Op::OpenDir
        | Op::ReadDir { .. }
        | Op::ReleaseDir { .. }
        | Op::GetXattr { .. }
        | Op::ListXattr { .. }
        | Op::TestLock(_)
        | Op::Lock { .. }
        | Op::Interrupt { .. }
        | Op::Statfs
        | Op::Nothing
        | Op::Refused(_) => None,
    }
}

impl Filesystem {
    /// Every request is served through this.
    pub(super) async fn within_fence(self: &Rc<Self>, request: &Request, op: Op) -> Result {
        if let Some(answered) = self.answer_inspection(request, &op) {
            return answered;
        }
        if let Some(answered) = self.answer_borrower(request, &op) {
            return answered;
        }
        if self.is_for_kernel_alone(request, &op) {
            return Box::pin(self.serve_exchange(request, op)).await;
        }
        let size = if let Op::Write(io, _) = &op { io.size } else { 0 };
        let author = author(&op);
        let serving = pin!(self.dispatch(request, op));
        let Some(author) = author else { return serving.await };
        let outcome = match self.admit(request, author).await {
            Ok(session) => {
                // The kernel names nobody in a write-back.
                let user = (!matches!(author, Author::Mapping(_))).then_some(request.caller.uid);
                self.client.only_in(session, pin!(self.client.on_behalf_of(user, serving))).await
            }
            Err(error) => Err(error),
        };
        if let (Author::Mapping(_), Err(cause)) = (author, outcome) {
            // The kernel would give an error to the file's next `close`, which may be anyone's, and then
            // send no `FLUSH`. So we report the loss ourselves, as for buffered writes.
            Box::pin(self.lose_stores(request.ino, cause)).await;
            return self.answer(request, &SizeOut { size, padding: 0 });
        }
        outcome
    }

    /// The same for a change that is made while a request is served that is none itself.
    pub(super) async fn as_callers_change<T>(
        &self,
        request: &Request,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let change = pin!(change);
        let change = pin!(self.client.on_behalf_of(Some(request.caller.uid), change));
        self.client.only_in(self.admit(request, Author::Caller).await?, change).await
    }

    /// For a read-only node. Handles are let through: one that can write is older than that setting, and
    /// may have stores to save.
    pub fn refuse_change(&self, request: &Request, op: &Op) -> bool {
        let is_change = author(op) == Some(Author::Caller);
        if is_change {
            self.caches.device.fail(request.unique, Errno(libc::EROFS));
        }
        is_change
    }

    /// From now on the file's writers fail. The loss is recorded before anything is awaited.
    pub(super) async fn lose_stores(&self, ino: Ino, cause: Errno) {
        self.client.lose_writes(ino, cause);
        self.caches.raise_stake(ino, Stake::Writes);
        self.note_debt(ino);
        tracing::warn!(%ino, %cause, "stores into a mapping have been lost");
        self.barriers.tell_loss().await;
    }

    /// Gives the session in which the change may be made.
    async fn admit(&self, request: &Request, author: Author) -> Result<SessionId> {
        let check = || match author {
            Author::Caller => Ok(()),
            Author::Handle(handle) => self.client.check(handle),
            Author::Mapping(handle) => {
                self.client.check(handle).and_then(|()| self.check_pages(request.ino))
            }
        };
        // The first check only spares the wait. A mount that has been away learns its fate in it.
        check()?;
        let session = match author {
            Author::Mapping(_) => Box::pin(self.client.session_for_stores(request.ino)).await?,
            _ => self.client.session().await?,
        };
        check()?;
        match author {
            Author::Caller => self.check_caller(request, None).await?,
            Author::Handle(handle) => self.check_caller(request, Some(handle)).await?,
            // Only a fenced handle, or one that was opened with leave, can have been mapped.
            Author::Mapping(_) => {}
        }
        Ok(session)
    }

    /// Pages belong to the file, not to a handle. A fenced one could read those that another has
    /// filled, and store into those that another would save. So while it is open there are none.
    pub(super) fn has_fenced_pages(&self, ino: Ino) -> bool {
        let files = self.files.borrow();
        let reads = |handle: &Handle| files.get(&handle.0).is_none_or(|file| file.flags().reads());
        self.client.fenced_handles(ino).iter().any(reads)
    }

    /// Tells the ledger, so that a crash revives none. It must know before any program does.
    pub fn mark_fenced_handles(&self, ino: Ino) {
        for Handle(handle) in self.client.fenced_handles(ino) {
            if let Some(file) = self.files.borrow_mut().get_mut(&handle)
                && !std::mem::replace(&mut file.is_fenced, true)
            {
                self.caches.enter_handle(handle, ino, *file, true);
            }
        }
    }

    pub(super) fn check_unfenced(&self, ino: Ino, handle: u64) -> Result {
        let handle = Handle(handle);
        if self.client.fenced_handles(ino).contains(&handle) {
            self.client.check(handle)
        } else {
            Ok(())
        }
    }

    pub(super) fn check_pages(&self, ino: Ino) -> Result {
        if self.has_fenced_pages(ino) {
            tracing::warn!(%ino, "EIO: a program that lost its lease still has the file's pages");
            return Err(Errno::IO);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use baton_fuse_proto::{
        abi::{self, opcode::*},
        request::decode,
    };
    use zerocopy::IntoBytes;

    use super::*;

    /// A request whose every word of arguments has this value.
    fn op(opcode: u32, byte: u8) -> Op {
        let header = abi::InHeader { opcode, ..Default::default() };
        let body = [[byte, 0, 0, 0].repeat(40), b"name\0".repeat(4)].concat();
        let names = match opcode {
            LOOKUP | SYMLINK | UNLINK | RMDIR | REMOVEXATTR => 0,
            MKDIR | LINK | RENAME | GETXATTR => 8,
            MKNOD | RENAME2 | CREATE | SETXATTR => 16,
            _ => 160,
        };
        decode(&[header.as_bytes(), &body[..names], &body[160..]].concat()).unwrap().1
    }

    #[test]
    fn every_operation_that_is_served_is_fenced_or_known_to_change_nothing() {
        let changes = [
            SETATTR,
            SYMLINK,
            MKNOD,
            MKDIR,
            UNLINK,
            RMDIR,
            RENAME,
            RENAME2,
            LINK,
            OPEN,
            CREATE,
            WRITE,
            NOTIFY_REPLY,
            FALLOCATE,
            SETXATTR,
            REMOVEXATTR,
        ];
        for opcode in 0..=u32::from(u16::MAX) {
            // As an open's flags, 2 is `O_RDWR`.
            let op = op(opcode, 2);
            assert!(!matches!(op, Op::Refused(error) if error != Errno::NOSYS), "{opcode}: {op:?}");
            assert_eq!(author(&op).is_some(), changes.contains(&opcode), "{opcode}: {op:?}");
        }
    }

    #[test]
    fn a_change_through_a_handle_names_it() {
        assert!(matches!(author(&op(SETATTR, set::HANDLE as u8)), Some(Author::Handle(_))));
        assert!(matches!(author(&op(WRITE, 2)), Some(Author::Handle(_))));
        assert!(matches!(author(&op(WRITE, flag::WRITE_CACHE as u8)), Some(Author::Mapping(_))));
        assert_eq!(author(&op(OPEN, libc::O_RDONLY as u8)), None);
    }
}
