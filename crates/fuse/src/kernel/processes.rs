//! Who has a mount's files open or mapped, as `/proc` shows it.
//!
//! Any of this can wait for a process that is in turn waiting for us, so it is for helper threads.

use std::{
    fs, io,
    os::fd::{AsFd, OwnedFd, RawFd},
    path::Path,
};

use baton_wire::Ino;
use rustix::{
    fs::{AtFlags, CWD, FileType, StatxFlags},
    io::Errno as OsError,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use super::{caller::IS_OUR_PROC, request::UNKNOWN_THREAD};

/// How often a walk to the first process starts again because one on the way has ended.
const WALK_TRIES: usize = 16;
const ANCESTORS_MAX: usize = 4096;
/// How the kernel packs a device's number.
const MINOR_BITS: u32 = 20;
/// `KCMP_FILES`.
const SAME_TABLE: libc::c_int = 2;
/// `STATX_MNT_ID_UNIQUE`, since Linux 6.8.
const UNIQUE_MOUNT_ID: u32 = 0x4000;

/// A regular file, and the mount that it is on. A connection has the number of its mount's device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileId {
    pub connection: u32,
    pub ino: Ino,
}

pub struct Descriptor {
    thread: u32,
    fd: RawFd,
    pub file: FileId,
}

impl Descriptor {
    pub fn mount_id(&self) -> Option<u64> {
        mount_id(format!("/proc/{0}/task/{0}/fd/{1}", self.thread, self.fd))
    }

    /// Gives the calling thread the same open file. `None` if it has been closed meanwhile.
    pub fn duplicate(&self) -> io::Result<Option<OwnedFd>> {
        let thread = Pid::from_raw(self.thread as i32).ok_or(OsError::INVAL)?;
        // Before Linux 6.9 there is no such flag, and only a process's first thread can be named.
        let owner = pidfd_open(thread, PidfdFlags::from_bits_retain(libc::O_EXCL as u32))
            .or_else(|_| pidfd_open(thread, PidfdFlags::empty()));
        match owner.and_then(|owner| pidfd_getfd(owner, self.fd, PidfdGetfdFlags::empty())) {
            Ok(copy) => Ok((identify(&copy, "")? == Some(self.file)).then_some(copy)),
            Err(OsError::BADF | OsError::SRCH) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// Gives the calling thread an empty table of descriptors, which no other thread or child shares.
///
/// # Safety
///
/// The thread must not use or drop any descriptor that is open already.
pub unsafe fn forget_descriptors() -> bool {
    // SAFETY: it closes only this thread's own copies.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0 }
}

/// Unlike a device's number, this is never given to another mount. No file system is asked for it.
pub fn mount_id(path: impl AsRef<Path>) -> Option<u64> {
    let wanted = StatxFlags::from_bits_retain(UNIQUE_MOUNT_ID);
    let status = rustix::fs::statx(CWD, path.as_ref(), AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    (status.stx_mask & UNIQUE_MOUNT_ID != 0).then_some(status.stx_mnt_id)
}

pub fn all() -> io::Result<Vec<u32>> {
    numbers_in("/proc")
}

/// The thread's process, and then its ancestors.
pub fn lineage(thread: u32) -> io::Result<Vec<u32>> {
    if thread == UNKNOWN_THREAD || !*IS_OUR_PROC {
        return Err(io::Error::other("the caller is outside this node's pid namespace"));
    }
    let walk = || {
        let mut line = vec![status_number(thread, "Tgid:")?];
        while line.len() < ANCESTORS_MAX {
            match status_number(line[line.len() - 1], "PPid:")? {
                0 => return Ok(line),
                parent => line.push(parent),
            }
        }
        Err(io::Error::other("the caller has too many ancestors"))
    };
    (1..WALK_TRIES).fold(walk(), |walked, _| walked.or_else(|_| walk()))
}

/// The thread's process, if we may not see its descriptors. The thread must be waiting for us.
pub fn hidden_process(thread: u32) -> Option<u32> {
    let refusal = fs::read_link(format!("/proc/{thread}/cwd")).err()?;
    is_refusal(&refusal).then(|| status_number(thread, "Tgid:").ok())?
}

pub fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}

/// The regular files that any thread of the process has open. It has none once it has ended.
pub fn descriptors(process: u32) -> io::Result<Vec<Descriptor>> {
    let (mut found, mut seen) = (Vec::new(), Vec::new());
    for thread in unless_gone(numbers_in(&format!("/proc/{process}/task")))?.unwrap_or_default() {
        if seen.iter().any(|other| share_descriptors(thread, *other)) {
            continue;
        }
        seen.push(thread);
        let table = format!("/proc/{process}/task/{thread}/fd");
        for fd in unless_gone(numbers_in(&table))?.unwrap_or_default() {
            let file = unless_gone(identify(CWD, &format!("{table}/{fd}")))?.flatten();
            found.extend(file.map(|file| Descriptor { thread, fd: fd as RawFd, file }));
        }
    }
    Ok(found)
}

/// Whether the process has mapped any file of this connection, through the mount with this id if
/// one is given.
pub fn maps_from(process: u32, connection: u32, id: Option<u64>) -> bool {
    let device = format!("{:02x}:{:02x}", connection >> MINOR_BITS, connection % (1 << MINOR_BITS));
    let threads = numbers_in(&format!("/proc/{process}/task")).unwrap_or_default();
    // A first thread that has ended shows nothing.
    let list = |it| Some((it, fs::read(format!("/proc/{process}/task/{it}/maps")).ok()?));
    let found = threads.into_iter().filter_map(list).find(|(_, list)| !list.is_empty());
    let Some((thread, list)) = found else { return false };
    let id_of = |line: &str| {
        let (from, to) = line.split(' ').next()?.split_once('-')?;
        // These names have no leading zeros.
        let [from, to] = [from, to].map(|address| u64::from_str_radix(address, 16).ok());
        mount_id(format!("/proc/{thread}/map_files/{:x}-{:x}", from?, to?))
    };
    (String::from_utf8_lossy(&list).lines())
        .any(|line| line.split(' ').nth(3) == Some(&device) && (id.is_none() || id_of(line) == id))
}

/// It asks for nothing, so no file system is asked either, and another user's is no error.
fn identify(dir: impl AsFd, path: &str) -> io::Result<Option<FileId>> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let status = rustix::fs::statx(dir, path, flags, StatxFlags::empty())?;
    let connection = status.stx_dev_major << MINOR_BITS | status.stx_dev_minor;
    let is_file = FileType::from_raw_mode(status.stx_mode.into()) == FileType::RegularFile;
    Ok(is_file.then_some(FileId { connection, ino: Ino(status.stx_ino) }))
}

fn share_descriptors(thread: u32, other: u32) -> bool {
    // SAFETY: the call only compares two of the kernel's pointers.
    unsafe { libc::syscall(libc::SYS_kcmp, thread, other, SAME_TABLE, 0, 0) == 0 }
}

fn status_number(thread: u32, label: &str) -> io::Result<u32> {
    let status = fs::read(format!("/proc/{thread}/status"))?;
    let status = String::from_utf8_lossy(&status);
    let number = status.lines().find_map(|line| line.strip_prefix(label)?.trim().parse().ok());
    number.ok_or(io::ErrorKind::InvalidData.into())
}

fn numbers_in(dir: &str) -> io::Result<Vec<u32>> {
    let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name()));
    let names: Vec<_> = names.collect::<io::Result<_>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
