//! How a file was opened, which decides what the kernel may cache of it.

use baton_client::Access;
use baton_fuse_proto::abi::flag;

use crate::handover::frozen;

/// The kernel's mark on the open that `execve` makes.
const FOR_EXEC: i32 = 0x20;
/// Where the opener is in the ledger's word. A thread's id has at most 22 bits.
const OPENER_SHIFT: u32 = 34;
const FENCED: u64 = 1 << 63;

#[derive(Clone, Copy)]
pub struct OpenFlags {
    flags: i32,
    /// Truncating must clear the set-id bits.
    pub unprivileged: bool,
}

impl OpenFlags {
    pub fn new(flags: u32, open_flags: u32) -> Self {
        Self { flags: flags as i32, unprivileged: open_flags & flag::OPEN_KILL_SUIDGID != 0 }
    }

    pub fn has(self, flag: i32) -> bool {
        self.flags & flag != 0
    }

    pub fn reads(self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn appends(self) -> bool {
        self.writes() && self.has(libc::O_APPEND)
    }

    pub fn writes(self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_RDONLY
    }

    pub fn runs(self) -> bool {
        self.has(FOR_EXEC)
    }

    /// A shared mapping can be written only through a handle that can also read.
    pub fn may_store(self) -> bool {
        self.reads() && self.writes()
    }

    /// Whether changes made through the handle need not show on other nodes before its `close`.
    pub fn settles_at_close(self) -> bool {
        self.writes() && !self.has(libc::O_DSYNC)
    }

    pub fn access(self) -> Access {
        Access { read: self.reads(), write: self.writes(), sync: self.has(libc::O_DSYNC) }
    }
}

#[derive(Clone, Copy)]
pub struct OpenFile {
    pub flags: OpenFlags,
    pub direct: bool,
    pub has_written: bool,
    /// A lock has been asked for through it.
    pub has_locked: bool,
    /// It is known to have failed for good. Only the ledger needs this, since a handover has it from the client.
    pub is_fenced: bool,
    /// The thread that opened it.
    pub opener: u32,
    /// The thread that wrote through it last, unless that was an `io_uring`'s worker.
    pub plain_writer: Option<u32>,
}

impl From<&OpenFile> for frozen::OpenFile {
    fn from(live: &OpenFile) -> Self {
        Self {
            direct: live.direct,
            has_written: live.has_written,
            has_locked: live.has_locked,
            opener: live.opener,
            flags: frozen::OpenFlags {
                flags: live.flags.flags,
                unprivileged: live.flags.unprivileged,
            },
        }
    }
}

impl From<frozen::OpenFile> for OpenFile {
    fn from(frozen: frozen::OpenFile) -> Self {
        Self {
            direct: frozen.direct,
            has_written: frozen.has_written,
            has_locked: frozen.has_locked,
            opener: frozen.opener,
            flags: OpenFlags { flags: frozen.flags.flags, unprivileged: frozen.flags.unprivileged },
            is_fenced: false,
            plain_writer: None,
        }
    }
}

impl OpenFile {
    pub fn flags(self) -> OpenFlags {
        self.flags
    }

    pub fn is_direct(self) -> bool {
        self.direct
    }

    /// For the ledger. What it leaves out mattered only at the open, or only spares some work.
    pub fn to_word(self) -> u64 {
        u64::from(self.opener) << OPENER_SHIFT
            | u64::from(self.flags.flags as u32) << 2
            | u64::from(self.has_locked) << 1
            | u64::from(self.direct)
            | if self.is_fenced { FENCED } else { 0 }
    }

    pub fn from_word(word: u64) -> Self {
        let flags = OpenFlags::new((word >> 2) as u32, 0);
        Self {
            flags,
            direct: word & 1 != 0,
            has_written: false,
            has_locked: word & 2 != 0,
            is_fenced: word & FENCED != 0,
            opener: ((word & !FENCED) >> OPENER_SHIFT) as u32,
            plain_writer: None,
        }
    }
}
