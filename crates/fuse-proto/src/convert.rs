//! Our types as the kernel lays them out, and back.

use std::time::Duration;

use baton_wire::{
    Errno,
    fs::{
        Attr, Caller, Kind, Lock, LockFamily, LockMode, NewInode, RenameMode, SetAttr, SetTime,
        Timestamp,
    },
};
use bytes::Bytes;
use zerocopy::IntoBytes;

use crate::{
    abi::{self, flag, set},
    request::Request,
};

/// Programs size their buffers by this, and a call may cost a request.
const FILE_BLOCK_SIZE: u32 = 128 * 1024;
const OTHER_BLOCK_SIZE: u32 = 4096;

const KINDS: [(Kind, u32); 7] = [
    (Kind::File, libc::S_IFREG),
    (Kind::Dir, libc::S_IFDIR),
    (Kind::Symlink, libc::S_IFLNK),
    (Kind::Fifo, libc::S_IFIFO),
    (Kind::Socket, libc::S_IFSOCK),
    (Kind::CharDevice, libc::S_IFCHR),
    (Kind::BlockDevice, libc::S_IFBLK),
];

pub fn type_bits(kind: Kind) -> u32 {
    KINDS.iter().find(|(known, _)| *known == kind).map_or(0, |(_, bits)| *bits)
}

pub fn kind(mode: u32) -> Result<Kind, Errno> {
    let found = KINDS.iter().find(|(_, bits)| *bits == mode & libc::S_IFMT);
    found.map(|(kind, _)| *kind).ok_or(Errno::INVAL)
}

pub fn permissions(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

pub fn attr(attr: &Attr) -> abi::Attr {
    abi::Attr {
        ino: attr.ino.0,
        size: attr.size,
        blocks: attr.allocated.div_ceil(512),
        atime: attr.atime.secs,
        mtime: attr.mtime.secs,
        ctime: attr.ctime.secs,
        atime_nanos: attr.atime.nanos,
        mtime_nanos: attr.mtime.nanos,
        ctime_nanos: attr.ctime.nanos,
        mode: type_bits(attr.kind) | u32::from(attr.mode),
        nlink: attr.nlink,
        uid: attr.uid,
        gid: attr.gid,
        rdev: attr.rdev,
        block_size: if attr.kind == Kind::File { FILE_BLOCK_SIZE } else { OTHER_BLOCK_SIZE },
        flags: 0,
    }
}

pub fn attr_out(attr: abi::Attr, ttl: Duration) -> abi::AttrOut {
    abi::AttrOut { secs: ttl.as_secs(), nanos: ttl.subsec_nanos(), padding: 0, attr }
}

/// Node 0 says that the name is absent.
pub fn entry_out(
    node: u64,
    attr: abi::Attr,
    name_ttl: Duration,
    attr_ttl: Duration,
) -> abi::EntryOut {
    abi::EntryOut {
        node,
        generation: 0,
        name_secs: name_ttl.as_secs(),
        attr_secs: attr_ttl.as_secs(),
        name_nanos: name_ttl.subsec_nanos(),
        attr_nanos: attr_ttl.subsec_nanos(),
        attr,
    }
}

pub fn without_lifetimes(entry: &abi::EntryOut) -> abi::EntryOut {
    entry_out(entry.node, entry.attr, Duration::ZERO, Duration::ZERO)
}

/// The room that a name takes in a listing, with `plus` for its attributes too.
pub fn dirent_len(name_len: usize, plus: bool) -> usize {
    let attrs = if plus { size_of::<abi::EntryOut>() } else { 0 };
    (attrs + size_of::<abi::Dirent>() + name_len).next_multiple_of(8)
}

pub fn push_dirent(listing: &mut Vec<u8>, name: &[u8], ino: u64, kind: Kind, next: u64) {
    let dirent =
        abi::Dirent { ino, next, name_len: name.len() as u32, kind: type_bits(kind) >> 12 };
    listing.extend_from_slice(dirent.as_bytes());
    listing.extend_from_slice(name);
    listing.resize(listing.len().next_multiple_of(8), 0);
}

/// Where `baton import` notes what a file was copied from. No list has it, so a copy shows only its
/// original's attributes, and no tool takes the note along to another file.
pub const ORIGIN: &[u8] = b"system.baton.origin";

/// Those that the caller may know of.
pub fn xattr_names(xattrs: &[(Bytes, Bytes)], caller: Caller) -> Vec<u8> {
    let shown = xattrs.iter().filter(|(name, _)| caller.uid == 0 || !name.starts_with(b"trusted."));
    let shown = shown.filter(|(name, _)| name != ORIGIN);
    shown.flat_map(|(name, _)| name.iter().copied().chain([0])).collect()
}

pub fn xattr(xattrs: &[(Bytes, Bytes)], name: &[u8], room: u32) -> Result<Vec<u8>, Errno> {
    within(xattrs.iter().find(|(known, _)| known == name).ok_or(Errno::NODATA)?.1.to_vec(), room)
}

/// A caller with no room is asking how much it needs.
pub fn within(bytes: Vec<u8>, room: u32) -> Result<Vec<u8>, Errno> {
    match room as usize {
        0 => Ok(abi::SizeOut { size: bytes.len() as u32, padding: 0 }.as_bytes().into()),
        room if room < bytes.len() => Err(Errno::RANGE),
        _ => Ok(bytes),
    }
}

pub fn new_inode(request: &Request, mode: u32, umask: u32) -> Result<NewInode, Errno> {
    Ok(NewInode {
        kind: kind(mode)?,
        mode: permissions(mode),
        umask: permissions(umask),
        rdev: 0,
        target: Bytes::new(),
        caller: request.caller,
    })
}

pub fn new_symlink(request: &Request, target: Bytes) -> Result<NewInode, Errno> {
    Ok(NewInode { target, ..new_inode(request, libc::S_IFLNK | 0o777, 0)? })
}

pub fn new_node(request: &Request, args: &abi::MknodIn) -> Result<NewInode, Errno> {
    Ok(NewInode { rdev: args.rdev, ..new_inode(request, args.mode, args.umask)? })
}

pub fn rename_mode(args: &abi::Rename2In) -> Result<RenameMode, Errno> {
    match args.flags {
        0 => Ok(RenameMode::Replace),
        libc::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        libc::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ => Err(Errno::INVAL),
    }
}

/// Whether an `fallocate` erases its range, and whether it grows the file.
pub fn allocation(args: &abi::FallocateIn) -> Result<(bool, bool), Errno> {
    let erases = match args.mode as i32 & !libc::FALLOC_FL_KEEP_SIZE {
        0 => false,
        libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE => true,
        _ => return Err(Errno::NOTSUP),
    };
    Ok((erases, args.mode as i32 & libc::FALLOC_FL_KEEP_SIZE == 0))
}

pub fn set_attr(args: &abi::SetAttrIn) -> SetAttr {
    let has = |field| args.valid & field != 0;
    let time = |field, now, secs, nanos| {
        has(field)
            .then(|| if has(now) { SetTime::Now } else { SetTime::To(Timestamp { secs, nanos }) })
    };
    SetAttr {
        mode: has(set::MODE).then(|| permissions(args.mode)),
        uid: has(set::UID).then_some(args.uid),
        gid: has(set::GID).then_some(args.gid),
        size: has(set::SIZE).then_some(args.size),
        atime: time(set::ATIME, set::ATIME_NOW, args.atime, args.atime_nanos),
        mtime: time(set::MTIME, set::MTIME_NOW, args.mtime, args.mtime_nanos),
        drop_privileges: has(set::KILL_SUIDGID),
        drop_set_group: false,
        owner: None,
    }
}

pub fn lock(args: &abi::LockIn) -> Result<Lock, Errno> {
    let mode = match args.lock.kind as i32 {
        libc::F_RDLCK => LockMode::Shared,
        libc::F_WRLCK => LockMode::Exclusive,
        libc::F_UNLCK => LockMode::Unlock,
        _ => return Err(Errno::INVAL),
    };
    let is_flock = args.flags & flag::LOCK_FLOCK != 0;
    let family = if is_flock { LockFamily::Flock } else { LockFamily::Range };
    let abi::FileLock { start, end, pid, .. } = args.lock;
    Ok(Lock { family, owner: args.owner, pid, mode, start, end })
}

pub fn lock_out(conflict: Option<Lock>) -> abi::FileLock {
    let Some(lock) = conflict else {
        return abi::FileLock { kind: libc::F_UNLCK as u32, ..Default::default() };
    };
    let kind = if lock.mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
    let end = lock.end.min(i64::MAX as u64);
    abi::FileLock { start: lock.start, end, kind: kind as u32, pid: lock.pid }
}
