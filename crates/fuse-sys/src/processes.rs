//! Who has a mount's files open or mapped, as `/proc` shows it.
//!
//! Any of this can wait for a process that is in turn waiting for us, so it is for helper threads.

use std::{
    collections::BTreeSet,
    fs, io,
    os::fd::{AsFd, OwnedFd, RawFd},
};

use baton_fuse_proto::request::UNKNOWN_THREAD;
use baton_wire::Ino;
use rustix::{
    fs::{AtFlags, CWD, FileType, StatxFlags},
    io::Errno as OsError,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use crate::caller::IS_OUR_PROC;

/// How often a walk to the first process starts again because one on the way has ended.
const WALK_TRIES: usize = 16;
const ANCESTORS_MAX: usize = 4096;
/// How the kernel packs a device's number.
const MINOR_BITS: u32 = 20;
/// `KCMP_FILES`.
const SAME_TABLE: libc::c_int = 2;
/// Counting from the field after the command's name in `/proc/PID/stat`.
const PARENT_FIELD: usize = 1;
const START_TIME_FIELD: usize = 19;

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
    pub fn new(thread: u32, fd: RawFd, file: FileId) -> Self {
        Self { thread, fd, file }
    }

    /// Gives the calling thread the same open file. `None` if it has been closed meanwhile.
    pub fn duplicate(&self) -> io::Result<Option<OwnedFd>> {
        match duplicate(self.thread, self.fd) {
            Ok(copy) => Ok((identify(&copy, "")? == Some(self.file)).then_some(copy)),
            Err(OsError::BADF | OsError::SRCH) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// Opens what another thread has open. It takes the right to trace that thread.
pub fn duplicate(thread: u32, fd: RawFd) -> Result<OwnedFd, OsError> {
    let thread = Pid::from_raw(thread as i32).ok_or(OsError::INVAL)?;
    // Before Linux 6.9 there is no such flag, and only a process's first thread can be named.
    let owner = pidfd_open(thread, PidfdFlags::from_bits_retain(libc::O_EXCL as u32))
        .or_else(|_| pidfd_open(thread, PidfdFlags::empty()))?;
    pidfd_getfd(owner, fd, PidfdGetfdFlags::empty())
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

/// One process, even after its number has passed to another.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub pid: u32,
    /// In hundredths of a second since the machine started.
    pub start: u64,
}

impl Process {
    /// This waits for nobody if one of its threads is waiting for our answer to a lock. An `execve`
    /// lets that thread end before it bars readers.
    pub fn find(pid: u32) -> io::Result<Self> {
        Ok(Self::and_parent(pid)?.0)
    }

    /// The parent is 0 if it is outside our pid namespace.
    pub fn and_parent(pid: u32) -> io::Result<(Self, u32)> {
        let stat = fs::read(format!("/proc/{pid}/task/{pid}/stat"))?;
        let stat = String::from_utf8_lossy(&stat);
        let field = |at| stat.rsplit_once(") ")?.1.split(' ').nth(at)?.parse::<u64>().ok();
        let (start, parent) =
            field(START_TIME_FIELD).zip(field(PARENT_FIELD)).ok_or(io::ErrorKind::InvalidData)?;
        Ok((Self { pid, start }, parent as u32))
    }

    /// False also if that cannot be told.
    pub fn is_alive(self) -> bool {
        Self::find(self.pid).is_ok_and(|it| it == self)
    }
}

/// Whether it is the first process of a pid namespace.
pub fn is_first(process: u32) -> io::Result<bool> {
    let numbers = unless_gone(status_numbers(process, "NSpid:"))?;
    Ok(numbers.is_some_and(|it| it.last() == Some(&1)))
}

pub fn user_of(process: u32) -> io::Result<u32> {
    status_number(process, "Uid:")
}

/// This waits for nobody.
pub fn parent_of(process: u32) -> io::Result<u32> {
    status_number(process, "PPid:")
}

/// What tells a thread from a later one with its number. It can change needlessly, but waits for nobody.
pub fn identity_of(thread: u32) -> Option<u64> {
    rustix::fs::stat(format!("/proc/{thread}")).ok().map(|status| status.st_ino)
}

pub fn all() -> io::Result<Vec<u32>> {
    numbers_in("/proc")
}

/// The thread's process, and then its ancestors.
pub fn lineage(thread: u32) -> io::Result<Vec<u32>> {
    let walk = || {
        let mut line = vec![process_of(thread)?];
        while line.len() < ANCESTORS_MAX {
            match parent_of(line[line.len() - 1])? {
                0 => return Ok(line),
                parent => line.push(parent),
            }
        }
        Err(io::Error::other("the caller has too many ancestors"))
    };
    (1..WALK_TRIES).fold(walk(), |walked, _| walked.or_else(|_| walk()))
}

/// Whether `/proc` has a request's caller under that number.
pub fn is_visible(thread: u32) -> bool {
    thread != UNKNOWN_THREAD && *IS_OUR_PROC
}

/// This waits for nobody if the thread is waiting for us.
pub fn process_of(thread: u32) -> io::Result<u32> {
    if !is_visible(thread) {
        return Err(io::Error::other("the caller is outside this node's pid namespace"));
    }
    status_number(thread, "Tgid:")
}

/// This waits for nobody.
pub fn has_thread(process: u32, thread: u32) -> bool {
    fs::exists(format!("/proc/{process}/task/{thread}")).unwrap_or(false)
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

/// Those on this connection's mount, of every thread that we can see.
pub fn working_directories(connection: u32) -> io::Result<Vec<Ino>> {
    let of = |thread| {
        let (path, flags) = (format!("/proc/{thread}/cwd"), AtFlags::STATX_DONT_SYNC);
        let status = rustix::fs::statx(CWD, path, flags, StatxFlags::empty()).ok()?;
        let is_ours = status.stx_dev_major << MINOR_BITS | status.stx_dev_minor == connection;
        is_ours.then_some(Ino(status.stx_ino))
    };
    let mut found = Vec::new();
    with_newcomers("/proc", |process| {
        let visit = |thread| {
            found.extend(of(thread));
            Ok(())
        };
        match unless_gone(with_newcomers(&format!("/proc/{process}/task"), visit)) {
            Err(error) if !is_refusal(&error) => Err(error),
            _ => Ok(()),
        }
    })?;
    Ok(found)
}

/// Also visits those that are born meanwhile, since a parent may hand its directory down and leave it.
fn with_newcomers(dir: &str, mut visit: impl FnMut(u32) -> io::Result<()>) -> io::Result<()> {
    let mut seen = BTreeSet::new();
    for _ in 0..WALK_TRIES {
        let before = seen.len();
        numbers_in(dir)?.into_iter().filter(|it| seen.insert(*it)).try_for_each(&mut visit)?;
        if seen.len() == before {
            break;
        }
    }
    Ok(())
}

/// The files that the process has mapped. It seems to have none if it is hidden.
pub fn mapped_files(process: u32) -> Vec<FileId> {
    let threads = numbers_in(&format!("/proc/{process}/task")).unwrap_or_default();
    // A first thread that has ended shows nothing.
    let list = |thread| fs::read(format!("/proc/{process}/task/{thread}/maps")).ok();
    let list = threads.into_iter().filter_map(list).find(|it| !it.is_empty()).unwrap_or_default();
    let file = |line: &str| {
        let mut words = line.split(' ').skip(3);
        let (major, minor) = words.next()?.split_once(':')?;
        let number = |text| u32::from_str_radix(text, 16).ok();
        let connection = number(major)? << MINOR_BITS | number(minor)?;
        Some(FileId { connection, ino: Ino(words.next()?.parse().ok()?) })
    };
    String::from_utf8_lossy(&list).lines().filter_map(file).collect()
}

/// The regular file that the thread has open under this number.
pub fn file_at(thread: u32, fd: RawFd) -> io::Result<Option<FileId>> {
    identify(CWD, &format!("/proc/{thread}/task/{thread}/fd/{fd}"))
}

/// It asks for nothing, so no file system is asked either, and another user's is no error.
pub(crate) fn identify(dir: impl AsFd, path: &str) -> io::Result<Option<FileId>> {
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
    status_numbers(thread, label)?.first().copied().ok_or(io::ErrorKind::InvalidData.into())
}

fn status_numbers(thread: u32, label: &str) -> io::Result<Vec<u32>> {
    let status = fs::read(format!("/proc/{thread}/status"))?;
    let status = String::from_utf8_lossy(&status);
    let line = status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default();
    Ok(line.split_whitespace().flat_map(str::parse).collect())
}

pub fn numbers_in(dir: &str) -> io::Result<Vec<u32>> {
    let names = crate::shortage::outwait(|| fs::read_dir(dir))?.map(|entry| Ok(entry?.file_name()));
    let names: Vec<_> = names.collect::<io::Result<_>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

pub fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
