//! Agreeing on features with the kernel.

use std::{io, time::Duration};

use baton_fuse_proto::{
    abi::{self, feature::*},
    request::Op,
};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::device::Device;

const MAJOR: u32 = 7;
/// The newest version whose layouts we know.
const MINOR: u32 = 38;
const MINOR_OF_LINUX_6_16: u32 = 44;

pub const MAX_WRITE: usize = 1024 * 1024;
pub const MAX_PAGES_PER_REQUEST: u16 = 256;
/// High, so that reads of a dead writer's files cannot use up the slots that other files need.
const MAX_BACKGROUND: u16 = 8192;

/// Without these, caches, locks or permissions would not hold between nodes. Linux 5.13 has them.
const REQUIRED: u64 = AUTO_INVAL_DATA | POSIX_LOCKS | FLOCK_LOCKS | POSIX_ACL | SETXATTR_EXT;
/// Not `ATOMIC_O_TRUNC`: the kernel checks only after that open whether the file is being executed.
/// Nor `READDIRPLUS_AUTO`: `ls -l` reads a whole directory before its first `stat`, too late for that.
const WANTED: u64 = REQUIRED
    | ASYNC_READ
    | BIG_WRITES
    | DONT_MASK
    | DO_READDIRPLUS
    | PARALLEL_DIROPS
    | MAX_PAGES
    | CACHE_SYMLINKS
    | HANDLE_KILLPRIV_V2
    | INIT_EXT
    | HAS_EXPIRE_ONLY
    | DIRECT_IO_ALLOW_MMAP
    | HAS_SYNCFS;

/// What this kernel can do, and older ones cannot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Features {
    /// A file that bypasses the page cache can still be mapped.
    pub map_direct_files: bool,
    /// A name's lifetime can be ended without dropping the name.
    pub expire_names: bool,
    /// Dropping a name works, and we can see when no reply will bring it back. See [`Device::pass_lock`](crate::device::Device).
    pub drop_names: bool,
    /// Asking `/proc` for a sleeping thread's system call does not wait for a clock tick.
    pub cheap_look_at_calls: bool,
}

impl Features {
    /// A page is under write-back until we have answered for it. That came with Linux 6.16 too.
    pub fn waits_for_write_backs(self) -> bool {
        self.cheap_look_at_calls
    }
}

/// Whether the kernel is known to keep a name when the lookup that is to confirm it gives `EIO`.
pub fn keeps_names_through_errors() -> bool {
    is_linux_at_least([7, 3])
}

/// Whether it is known to leave a page out of a retrieval until the page has been read. Others give what that memory last held.
pub fn retrieves_only_read_pages() -> bool {
    is_linux_at_least([7, 3])
}

fn is_linux_at_least(version: [u32; 2]) -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    release.split(['.', '-']).map_while(|it| it.parse::<u32>().ok()).ge(version)
}

/// Answers the first request, which the kernel has queued in making the file system, and declines these features.
pub fn answer(device: &Device, declined: u64) -> io::Result<Features> {
    let Some((request, Op::Init { offer, more_flags })) = device.receive(Duration::ZERO)? else {
        return Err(io::Error::other("the kernel did not begin with INIT"));
    };
    let (mut answer, features) = negotiate(&offer, more_flags)?;
    answer.flags &= !declined as u32;
    device.reply(request.unique, answer.as_bytes());
    Ok(features)
}

pub fn negotiate(offer: &abi::InitIn, more_flags: u32) -> io::Result<(abi::InitOut, Features)> {
    let mut offered = u64::from(offer.flags);
    if offered & INIT_EXT != 0 {
        offered |= u64::from(more_flags) << 32;
    }
    if offer.major != MAJOR || offered & REQUIRED != REQUIRED {
        let (major, minor) = (offer.major, offer.minor);
        return Err(io::Error::other(format!("this kernel's FUSE {major}.{minor} is too old")));
    }
    let agreed = offered & WANTED;
    let answer = abi::InitOut {
        major: MAJOR,
        minor: MINOR,
        max_readahead: offer.max_readahead,
        flags: agreed as u32,
        more_flags: (agreed >> 32) as u32,
        max_background: MAX_BACKGROUND,
        congestion_threshold: MAX_BACKGROUND,
        max_write: MAX_WRITE as u32,
        time_granularity: 1,
        max_pages: MAX_PAGES_PER_REQUEST,
        ..Default::default()
    };
    let features = Features {
        map_direct_files: agreed & DIRECT_IO_ALLOW_MMAP != 0,
        expire_names: agreed & HAS_EXPIRE_ONLY != 0,
        drop_names: false,
        cheap_look_at_calls: offer.minor >= MINOR_OF_LINUX_6_16,
    };
    Ok((answer, features))
}
