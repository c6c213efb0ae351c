//! The gate: a `fanotify` permission mark, at which every read of a mount's files can be made to wait.
//!
//! `sendfile` and `splice` compare their offset with the kernel's size, and ask us nothing if that is the
//! end. But they pass the gate first. It is one mark on the whole file system, which ignores its own event
//! while it is open. Two things must be kept in mind:
//!
//! - A file that was opened before the mark was made is never gated.
//! - Closing the gate's last descriptor lets every call go.
//!
//! The mark is named by the door. Linux checks that directory's permissions each
//! time, and only the door's can be checked without asking a daemon that may be stopped.

use std::{
    ffi::{CStr, CString},
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
    ptr,
};

use baton_fuse_proto::abi::{self, flag};
use baton_wire::{Errno, Ino};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{AtFlags, StatxFlags},
    io::Errno as OsError,
    process::{Resource, getrlimit},
};
use zerocopy::IntoBytes;

use crate::device::Device;

/// The handle of a file that was opened by [`Gate::take`]. The client's never get so high.
pub const HANDLE: u64 = u64::MAX;
/// A call that has been taken from the queue is known by a descriptor. A daemon has no more than this.
const DESCRIPTORS_MAX: u64 = 1 << 20;
const TAKEN_AT_ONCE: usize = 64;
/// Where an answer has its error, from Linux 6.14 on.
const ERROR_SHIFT: u32 = 24;
const IGNORE: u32 =
    libc::FAN_MARK_ADD | libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;

pub struct Gate(OwnedFd);

/// A call that has been taken from the queue, and waits for its answer. Keep it until then.
pub struct Waiter {
    pub ino: Ino,
    /// 0 if it is outside our pid namespace.
    pub thread: u32,
    file: OwnedFd,
}

impl Gate {
    /// A gate that is on no mount yet.
    pub fn new() -> io::Result<Self> {
        // A queue that is full would let calls go. Only the highest class may choose an error.
        let flags = libc::FAN_CLASS_PRE_CONTENT
            | libc::FAN_UNLIMITED_QUEUE
            | libc::FAN_UNLIMITED_MARKS
            | libc::FAN_REPORT_TID
            | libc::FAN_NONBLOCK
            | libc::FAN_CLOEXEC;
        // Taking a call opens its file. That must not wait for a lease whose holder is the caller.
        let opening = libc::O_RDONLY | libc::O_NONBLOCK | libc::O_CLOEXEC;
        // SAFETY: it takes only numbers.
        let fd = unsafe { libc::fanotify_init(flags, opening as u32) };
        if fd < 0 {
            return Err(explain(io::Error::last_os_error()));
        }
        // SAFETY: the descriptor is new.
        let gate = Self(unsafe { OwnedFd::from_raw_fd(fd) });
        // This names no file. A kernel that has permission events gets as far as finding that out.
        match gate.mark(libc::FAN_MARK_ADD, -1) {
            Err(error) if error.raw_os_error() != Some(libc::EBADF) => Err(explain(error)),
            _ => Ok(gate),
        }
    }

    pub fn of(fd: BorrowedFd) -> io::Result<Self> {
        fd.try_clone_to_owned().map(Self)
    }

    /// Puts it on the door's mount. It is shut at first.
    pub fn put_up(&self, door: BorrowedFd) -> io::Result<()> {
        self.mark(libc::FAN_MARK_ADD, door.as_raw_fd()).map_err(explain)
    }

    pub fn shut(&self, door: BorrowedFd) -> io::Result<()> {
        self.mark(libc::FAN_MARK_REMOVE | libc::FAN_MARK_IGNORED_MASK, door.as_raw_fd())
    }

    /// The calls that are waiting already must still be answered.
    pub fn open(&self, door: BorrowedFd) -> io::Result<()> {
        self.mark(IGNORE, door.as_raw_fd())
    }

    /// Opens it for one file, while the kernel keeps that inode. It needs Linux 5.19.
    pub fn exempt(&self, file: BorrowedFd) -> io::Result<()> {
        let path = CString::new(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        self.mark_at(IGNORE | libc::FAN_MARK_EVICTABLE, libc::AT_FDCWD, &path)
    }

    /// This looks no name up and lets go of no inode, so it waits for no daemon.
    pub fn end_exemptions(&self) {
        if let Err(error) = self.mark_at(libc::FAN_MARK_FLUSH, libc::AT_FDCWD, c"/") {
            tracing::error!(%error, "cannot shut the gate for every file");
        }
    }

    fn mark(&self, how: u32, dir: RawFd) -> io::Result<()> {
        self.mark_at(how | libc::FAN_MARK_FILESYSTEM, dir, c".")
    }

    fn mark_at(&self, how: u32, dir: RawFd, name: &CStr) -> io::Result<()> {
        let event = libc::FAN_ACCESS_PERM;
        // SAFETY: the name outlives the call.
        match unsafe { libc::fanotify_mark(self.as_raw_fd(), how, event, dir, name.as_ptr()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// How many calls can be in hand at once. The kernel refuses one for which it gets no descriptor.
    pub fn capacity() -> usize {
        (descriptors() / 4).max(1) as usize
    }

    /// Takes up to this many calls from the queue, and none only if it is empty.
    ///
    /// The kernel opens each call's file for us, so another thread must be ready to [answer](Self::answer_open)
    /// that. If it fails, as it does under a write lease, the kernel refuses the call by itself.
    pub fn take(&self, most: usize) -> Vec<Waiter> {
        const EVENT_LEN: usize = size_of::<libc::fanotify_event_metadata>();
        let mut buffer = [0; TAKEN_AT_ONCE * EVENT_LEN];
        let room = most.clamp(1, TAKEN_AT_ONCE) * EVENT_LEN;
        let len = loop {
            // The kernel would refuse each call for which it got no descriptor.
            drop(crate::shortage::duplicate(self));
            match rustix::io::read(&self.0, &mut buffer[..room]) {
                Ok(len @ 1..) => break len,
                // A lease gives the same error as an empty queue.
                Err(OsError::AGAIN) if !self.has_waiters() => return Vec::new(),
                // That call has been refused, and the next may fare better.
                _ => {}
            }
        };
        let waiter = |event: &[u8; EVENT_LEN]| {
            // SAFETY: the kernel has written an event there, and given us its descriptor.
            let (event, file) = unsafe {
                let event: libc::fanotify_event_metadata =
                    ptr::read_unaligned(event.as_ptr().cast());
                (event, OwnedFd::from_raw_fd(event.fd))
            };
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let status = rustix::fs::statx(&file, "", flags, StatxFlags::INO);
            let ino = status.map_or(Ino::default(), |status| Ino(status.stx_ino));
            Waiter { ino, thread: event.pid as u32, file }
        };
        buffer[..len].as_chunks().0.iter().map(waiter).collect()
    }

    pub fn has_waiters(&self) -> bool {
        poll(&mut [PollFd::new(self, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }

    /// Answers an `OPEN` that has come from [`Self::take`]. Nothing follows but a `RELEASE`, and before
    /// Linux 5.16 a `FLUSH`.
    pub fn answer_open(device: &Device, unique: u64) {
        let flags = flag::OPENED_KEEP_CACHE | flag::OPENED_DIRECT_IO | flag::OPENED_NO_FLUSH;
        device.reply(unique, abi::OpenOut { handle: HANDLE, flags, padding: 0 }.as_bytes());
    }

    /// Lets the call go on, or fails it. Before Linux 6.14 every error is `EPERM`.
    pub fn answer(&self, waiter: &Waiter, verdict: Result<(), Errno>) {
        self.answer_number(waiter.file.as_raw_fd(), verdict);
    }

    /// Fails the calls that a dead daemon had taken, which would otherwise wait for ever. Nobody knows their
    /// descriptors, so every one is tried, which takes some tenths of a second.
    pub fn fail_taken(&self) {
        (0..descriptors() as RawFd).for_each(|number| self.answer_number(number, Err(Errno::IO)));
    }

    /// A caller that has been killed is no longer there, which is no matter.
    fn answer_number(&self, number: RawFd, verdict: Result<(), Errno>) {
        let send = |response: u32| rustix::io::write(&self.0, [number as u32, response].as_bytes());
        let response = match verdict {
            Ok(()) => libc::FAN_ALLOW,
            Err(Errno(error)) => libc::FAN_DENY | (error as u32) << ERROR_SHIFT,
        };
        if send(response) == Err(OsError::INVAL) {
            let _ = send(libc::FAN_DENY);
        }
    }
}

impl AsFd for Gate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for Gate {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTORS_MAX)
}

fn explain(error: io::Error) -> io::Error {
    let cause = match error.raw_os_error() {
        Some(libc::ENOSYS | libc::EINVAL) => "the kernel needs CONFIG_FANOTIFY_ACCESS_PERMISSIONS",
        Some(libc::EMFILE) => "raise fs.fanotify.max_user_groups, or the limit on open files",
        _ => "it takes CAP_SYS_ADMIN, and no seccomp or SELinux rule against it",
    };
    io::Error::new(error.kind(), format!("cannot use fanotify permission events: {error}; {cause}"))
}
