//! File leases (`F_SETLEASE`), which Linux grants without asking us.

use std::{
    fs, io,
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
};

use baton_wire::Ino;
use rustix::{
    fs::{Mode, OFlags},
    io::Errno as OsError,
};

use crate::bpf::{Assembler, Btf, Map, MapKind, Program, Register::*, Test::*};

/// What the `OPEN` of [`break_leases`] must be answered with. An `open` that fails is not shown to `inotify`.
pub const REFUSAL: OsError = OsError::CANCELED;

/// Counts the attempts to take a lease on a mount, so that one with none does no work for them.
pub struct Attempts {
    count: Map<u32, u64>,
    _link: OwnedFd,
}

impl Attempts {
    /// `device` is the mount's minor number. This may wait for a grace period of the kernel's.
    pub fn watch(device: u32) -> io::Result<Self> {
        const KEY: i16 = -16;
        let (btf, count) = (Btf::of_kernel_with("fuse")?, Map::create(MapKind::Array, 1)?);
        let (mut code, inode) = (Assembler::default(), R6);
        let [end] = code.labels();
        code.load(inode, (R1, 0), size_of::<usize>());
        code.fetch(R0, inode, &[btf.field("inode.i_sb")?, btf.field("super_block.s_dev")?]);
        code.jump_if(R0, IsNot, device as i32, end);
        code.set(R0, 0).store((Stack, KEY), R0, size_of::<u32>());
        code.look_up(&count, KEY).jump_if(R0, Is, 0, end);
        code.set(R1, 1).add_atomically(R0, R1).here(end).exit(0);
        Ok(Self { count, _link: Program::tracing(code)?.attach(c"generic_add_lease")? })
    }

    /// An attempt is counted before its lease is granted.
    pub fn has_any(&self) -> bool {
        self.count.get(&0) != Some(0)
    }
}

/// Signals the holders of the file's leases, and waits for none of them. Gives whether any still has one.
///
/// Access mode 3 breaks leases as a writer does, but does not count as one. So it fails no `execve`, and
/// no new lease.
pub fn break_leases(file: BorrowedFd) -> Result<bool, OsError> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let flags = OFlags::WRONLY | OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let opened = crate::shortage::outwait(|| rustix::fs::open(&path, flags, Mode::empty()));
    match opened.map_err(|error| OsError::from_io_error(&error).unwrap_or(OsError::IO)) {
        Err(OsError::WOULDBLOCK) => Ok(true),
        Ok(_) | Err(REFUSAL) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Whether a holder may have yet to give up a lease that has been broken. Breaking again would tell too,
/// but would also hit the new lease of one that has.
pub fn has_broken_leases(device: u32, ino: Ino) -> bool {
    let file = format!(" 00:{device:02x}:{} ", ino.0);
    let Ok(locks) = fs::read_to_string("/proc/locks") else { return true };
    locks.lines().any(|lock| lock.contains(" BREAKING ") && lock.contains(&file))
}
