//! Looking up, making, removing and renaming names.

use std::time::Duration;

use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name, NewInode, RenameMode},
};
use bytes::Bytes;
use zerocopy::IntoBytes;

use super::{Filesystem, Result};
use crate::{
    cache::{Door, Lifetimes, Need},
    kernel::{
        abi, convert,
        request::{Op, Request},
    },
};

/// The door never changes, and nothing behind it has a lifetime.
const DOOR_TTL: Duration = Duration::from_secs(u32::MAX as u64);

/// Why a name is being told to the kernel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    Found,
    /// The kernel keeps the attributes in this reply even if a recall has overtaken them.
    Made,
}

impl Filesystem {
    pub(super) async fn lookup(&self, request: &Request, name: &Name) -> Result {
        if self.caches.door.is_named(request.ino, name) {
            let door = convert::attr(&Door::attr());
            return self.answer(request, &convert::entry_out(door, DOOR_TTL, DOOR_TTL));
        }
        let since = self.caches.now();
        let attr = match self.client.lookup(request.ino, name).await? {
            Some(attr) => Some(self.tellable(attr, since, Need::Reply).await?),
            None => None,
        };
        self.answer_entry(request, name, attr.as_ref(), Occasion::Found, &[])
    }

    pub(super) fn at_the_door(&self, request: &Request, op: Op) -> Result {
        match op {
            Op::GetAttr(_) => {
                self.answer(request, &convert::attr_out(convert::attr(&Door::attr()), DOOR_TTL))
            }
            Op::Lookup(name) => {
                let told = |ino| self.caches.with_inode(ino, |inode| *inode.told());
                let attr = Door::file_named(&name).and_then(told);
                let attr = attr.filter(|attr| attr.kind == Kind::File).ok_or(Errno::NOENT)?;
                self.caches.looked_up(&attr);
                let attr = convert::attr(&attr);
                self.answer(request, &convert::entry_out(attr, Duration::ZERO, Duration::ZERO))
            }
            _ => Err(Errno::ACCES),
        }
    }

    /// Counts the reference that the kernel is about to get, and gives what lifetimes it can.
    pub(super) fn entry(
        &self,
        lifetimes: &Lifetimes,
        (dir, name): (Ino, &Name),
        attr: Option<&Attr>,
        occasion: Occasion,
    ) -> abi::EntryOut {
        attr.inspect(|attr| self.caches.looked_up(attr));
        let trusted = self.client.trust_name(dir, name, attr.map(|attr| attr.ino));
        let name_ttl = lifetimes.of_name((dir, name), attr.map(|attr| attr.kind), trusted);
        let can_revoke = occasion == Occasion::Found && self.caches.features.safe_lookup_attrs;
        let attr_ttl = attr
            .filter(|_| can_revoke)
            .map_or(Duration::ZERO, |attr| lifetimes.of_attr(attr, self.client.trust_attr(attr)));
        convert::entry_out(attr.map(convert::attr).unwrap_or_default(), name_ttl, attr_ttl)
    }

    pub(super) fn answer_entry(
        &self,
        request: &Request,
        name: &Name,
        attr: Option<&Attr>,
        occasion: Occasion,
        trailer: &[u8],
    ) -> Result {
        let lifetimes = self.caches.lifetimes();
        let entry = self.entry(&lifetimes, (request.ino, name), attr, occasion);
        lifetimes.send(request.unique, &[entry.as_bytes(), trailer].concat(), || {
            [convert::entry_out(entry.attr, Duration::ZERO, Duration::ZERO).as_bytes(), trailer]
                .concat()
        });
        Ok(())
    }

    pub(super) async fn symlink(&self, request: &Request, name: &Name, target: Bytes) -> Result {
        let inode = NewInode { target, ..new_inode(request, libc::S_IFLNK | 0o777, 0)? };
        self.make(request, name, inode).await
    }

    pub(super) async fn mknod(
        &self,
        request: &Request,
        args: &abi::MknodIn,
        name: &Name,
    ) -> Result {
        let inode = NewInode { rdev: args.rdev, ..new_inode(request, args.mode, args.umask)? };
        self.make(request, name, inode).await
    }

    async fn make(&self, request: &Request, name: &Name, inode: NewInode) -> Result {
        let attr = self.client.make(request.ino, name, inode).await?;
        self.answer_entry(request, name, Some(&attr), Occasion::Made, &[])
    }

    pub(super) async fn link(&self, request: &Request, ino: Ino, name: &Name) -> Result {
        let since = self.caches.now();
        let attr = self.client.link(ino, request.ino, name).await?;
        let attr = self.tellable(attr, since, Need::Reply).await?;
        self.answer_entry(request, name, Some(&attr), Occasion::Made, &[])
    }

    pub(super) async fn remove(&self, request: &Request, name: &Name, directory: bool) -> Result {
        self.client.remove(request.ino, name, directory, request.caller).await?;
        self.done(request)
    }

    /// The kernel moves whichever inode it believed to have the old name. If another node has just
    /// changed that name, the belief has no lifetime left, or `Caches::renamed` revokes it.
    pub(super) async fn rename(
        &self,
        request: &Request,
        args: &abi::Rename2In,
        name: &Name,
        to_name: &Name,
    ) -> Result {
        let mode = match args.flags {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return Err(Errno::INVAL),
        };
        let (from, to) = ((request.ino, name), (Ino(args.to_dir), to_name));
        let (moved, other) = self.client.rename(from, to, mode, request.caller).await?;
        self.caches.renamed(from, to, moved.kind);
        if let Some(other) = other.filter(|_| mode == RenameMode::Exchange) {
            self.caches.renamed(to, from, other.kind);
        }
        self.done(request)
    }
}

pub(super) fn new_inode(request: &Request, mode: u32, umask: u32) -> Result<NewInode> {
    Ok(NewInode {
        kind: convert::kind(mode)?,
        mode: convert::permissions(mode),
        umask: convert::permissions(umask),
        rdev: 0,
        target: Bytes::new(),
        caller: request.caller,
    })
}
