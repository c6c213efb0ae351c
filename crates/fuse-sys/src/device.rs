//! One connection to the kernel. Any thread may write to it.

use std::{
    io::{self, IoSlice},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd},
    sync::OnceLock,
    time::Duration,
};

use baton_fuse_proto::{
    abi::{self, flag, notify},
    request::{self, Node, Op, Request, TREE_ID},
};
use baton_wire::{Errno, Ino, fs::Name};
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    io::Errno as OsError,
};
use zerocopy::IntoBytes;

use crate::{aside, connection::BUFFER_LEN};

const HEADER_LEN: usize = size_of::<abi::OutHeader>();

pub struct Device {
    fd: OwnedFd,
    root_id: OnceLock<u64>,
}

impl Device {
    pub fn new(fd: OwnedFd) -> Self {
        Self { fd, root_id: OnceLock::new() }
    }

    /// The number by which the kernel knows a node. Only the [root]'s can differ from ours, and the kernel
    /// is asked about that, since another process may have made the mount.
    pub fn id_of(&self, node: Node) -> u64 {
        if node != Ino::ROOT.into() {
            return node.0;
        }
        *self.root_id.get_or_init(|| {
            let args = abi::InvalInode { node: TREE_ID, offset: -1, len: 0 };
            self.send(0, notify::INVAL_INODE, [args.as_bytes(), &[]]).map_or(node.0, |()| TREE_ID)
        })
    }

    /// Blocks until there is a request, or for this long. It is for a mount that has no session yet.
    pub fn receive(&self, patience: Duration) -> io::Result<Option<(Request, Op)>> {
        let patience = Timespec::try_from(patience).map_err(io::Error::other)?;
        let poll = || rustix::event::poll(&mut [PollFd::new(self, PollFlags::IN)], Some(&patience));
        if rustix::io::retry_on_intr(poll)? == 0 {
            return Ok(None);
        }
        let mut buffer = vec![0; BUFFER_LEN];
        let len = rustix::io::read(self, &mut buffer[..])?;
        Ok(request::decode(&buffer[..len]))
    }

    /// False once it has been unmounted or aborted.
    pub fn is_connected(&self) -> bool {
        let mut watched = [PollFd::new(self, PollFlags::empty())];
        rustix::event::poll(&mut watched, Some(&Timespec::default())).is_ok()
            && !watched[0].revents().contains(PollFlags::ERR)
    }

    pub fn reply(&self, unique: u64, body: &[u8]) {
        self.report(aside::for_reply(|| self.send(unique, 0, [body, &[]])));
    }

    pub fn fail(&self, unique: u64, error: Errno) {
        self.report(aside::for_reply(|| self.send(unique, -error.0, [&[], &[]])));
    }

    pub fn reply_in_parts(&self, unique: u64, parts: &[impl AsRef<[u8]>]) {
        if parts.len() >= libc::UIO_MAXIOV as usize {
            let parts: Vec<&[u8]> = parts.iter().map(AsRef::as_ref).collect();
            return self.reply(unique, &parts.concat());
        }
        let parts = parts.iter().map(AsRef::as_ref);
        self.report(aside::for_reply(|| self.send_in_parts(unique, 0, parts)));
    }

    /// Makes the kernel ask again for attributes, and discard the replies that are on their way.
    /// It never blocks. False if the kernel has no such inode, or has not built it yet.
    pub fn drop_attr(&self, node: Node) -> bool {
        let args = abi::InvalInode { node: self.id_of(node), offset: -1, len: 0 };
        self.notify(notify::INVAL_INODE, [args.as_bytes(), &[]])
    }

    /// As [`Self::drop_attr`], and also writes out, unmaps and drops the pages from `offset` on,
    /// for `len` bytes or, if that is 0, to the end. It waits for their reads to be answered.
    pub fn drop_pages(&self, ino: Ino, offset: u64, len: u64) {
        let clamp = |number: u64| number.min(i64::MAX as u64) as i64;
        let args = abi::InvalInode { node: ino.0, offset: clamp(offset), len: clamp(len) };
        self.notify(notify::INVAL_INODE, [args.as_bytes(), &[]]);
    }

    /// Puts bytes into the page cache. It waits for those pages' reads to be answered, and raises the
    /// kernel's size if they end beyond it. False if the kernel has no such inode, or no memory.
    pub fn store_pages(&self, ino: Ino, offset: u64, parts: &[impl AsRef<[u8]>]) -> bool {
        let size = parts.iter().map(|part| part.as_ref().len()).sum::<usize>() as u32;
        let args = abi::Store { node: ino.0, offset, size, padding: 0 };
        let body = std::iter::once(args.as_bytes()).chain(parts.iter().map(AsRef::as_ref));
        self.send_in_parts(0, notify::STORE, body).is_ok()
    }

    /// Has the kernel queue a request of this number with the bytes of a page, or with none if that is not cached.
    /// It never blocks.
    pub fn retrieve_page(&self, unique: u64, ino: Ino, offset: u64) -> Result<(), OsError> {
        let size = rustix::param::page_size() as u32;
        let args = abi::Retrieve { unique, node: ino.0, offset, size, padding: 0 };
        self.send(0, notify::RETRIEVE, [args.as_bytes(), &[]])
    }

    /// Raises the kernel's size to `size`, even during a truncation. It then waits for the read of the
    /// last page, if there is one.
    ///
    /// This is a store of the last byte from an address that cannot be read. The kernel sets the size
    /// before it copies, and leaves the page as it was when the copy fails.
    pub fn raise_size(&self, ino: Ino, size: u64) {
        let args = abi::Store { node: ino.0, offset: size - 1, size: 1, padding: 0 };
        let len = (HEADER_LEN + size_of_val(&args) + 1) as u32;
        let header = abi::OutHeader { len, error: notify::STORE, unique: 0 };
        let [header, args] = [header.as_bytes(), args.as_bytes()].map(|it| (it.as_ptr(), it.len()));
        let parts = [header, args, (std::ptr::null(), 1)]
            .map(|(start, iov_len)| libc::iovec { iov_base: start as *mut _, iov_len });
        // SAFETY: only the kernel reads through these pointers, and it checks them.
        unsafe { libc::writev(self.as_raw_fd(), parts.as_ptr(), parts.len() as i32) };
    }

    /// Makes every later read of a file ask, and so fail, once the connection has ended. `sendfile` asks
    /// nothing from the kernel's size on, so that is put beyond any end. Drop the file's pages first.
    pub fn poison(&self, ino: Ino) {
        // `FIONREAD` keeps only 32 bits of its count, which should not be negative.
        self.raise_size(ino, (1 << 62) + i32::MAX as u64);
    }

    /// Drops a name and all below it. It waits for whoever has the directory locked.
    pub fn drop_name(&self, dir: Node, name: &Name) {
        self.invalidate_entry(dir, name, 0);
    }

    /// Ends a name's lifetime, and keeps it if the next lookup confirms it. A reply that is on its
    /// way starts the lifetime again. It waits for whoever has the directory locked.
    pub fn expire_name(&self, dir: Node, name: &Name) {
        self.invalidate_entry(dir, name, flag::ENTRY_EXPIRE_ONLY);
    }

    /// Ends once every call that has the directory locked now has let go of it, and says whether the
    /// kernel does take that lock to drop a name.
    ///
    /// Linux 6.19 to an early 7.1 look for the name first. They miss absent names and those on their
    /// way, and give themselves away by refusing this one, which no directory has cached.
    pub fn pass_lock(&self, dir: Node) -> bool {
        let args = abi::InvalEntry { dir: self.id_of(dir), name_len: 1, flags: 0 };
        self.send(0, notify::INVAL_ENTRY, [args.as_bytes(), b".\0"]) != Err(OsError::ACCESS)
    }

    /// Lets go of those of these inodes that are not in use. False if the kernel cannot.
    pub fn prune(&self, nodes: &[Node]) -> bool {
        // A count, and three words of padding.
        let args = [nodes.len() as u32, 0, 0, 0];
        let ids: Vec<u64> = nodes.iter().map(|node| self.id_of(*node)).collect();
        self.send(0, notify::PRUNE, [args.as_bytes(), ids.as_bytes()]).is_ok()
    }

    /// Puts the requests that have been read and not answered back into the queue.
    pub fn resend(&self) -> Result<(), OsError> {
        self.send(0, notify::RESEND, [&[], &[]])
    }

    /// `ENOENT` means that the request or the inode has gone, and `ENODEV` that the mount has. Newer
    /// kernels give `EINVAL` for any notification once the connection has ended.
    pub fn report(&self, outcome: Result<(), OsError>) {
        match outcome {
            Ok(()) | Err(OsError::NOENT | OsError::NODEV) => {}
            Err(OsError::INVAL) if !self.is_connected() => {}
            Err(error) => tracing::warn!(%error, "the kernel refused a message"),
        }
    }

    fn invalidate_entry(&self, dir: Node, name: &Name, flags: u32) {
        let args = abi::InvalEntry { dir: self.id_of(dir), name_len: name.0.len() as u32, flags };
        self.notify(notify::INVAL_ENTRY, [args.as_bytes(), &[&name.0, &b"\0"[..]].concat()]);
    }

    fn notify(&self, code: i32, body: [&[u8]; 2]) -> bool {
        if cfg!(sabotage = "kernel-invalidation") {
            return true;
        }
        let outcome = self.send(0, code, body);
        self.report(outcome);
        outcome != Err(OsError::NOENT)
    }

    fn send(&self, unique: u64, error: i32, body: [&[u8]; 2]) -> Result<(), OsError> {
        let len = (HEADER_LEN + body[0].len() + body[1].len()) as u32;
        let header = abi::OutHeader { len, error, unique };
        rustix::io::writev(self, &[header.as_bytes(), body[0], body[1]].map(IoSlice::new)).map(drop)
    }

    fn send_in_parts<'a>(
        &self,
        unique: u64,
        error: i32,
        body: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Result<(), OsError> {
        let len = (HEADER_LEN + body.clone().map(<[u8]>::len).sum::<usize>()) as u32;
        let header = abi::OutHeader { len, error, unique };
        let mut slices = vec![IoSlice::new(header.as_bytes())];
        body.for_each(|part| slices.push(IoSlice::new(part)));
        rustix::io::writev(self, &slices).map(drop)
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl AsRawFd for Device {
    fn as_raw_fd(&self) -> RawFd {
        self.fd.as_raw_fd()
    }
}
