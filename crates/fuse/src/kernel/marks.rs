//! A mark on a process that all its later descendants inherit, whatever becomes of their parents.
//!
//! Linux overwrites an orphan's parent, and after `setsid` no session leads back either. But resource
//! limits pass through `fork` and `execve`, anyone can read them, and they outlast this daemon.
//! `RLIMIT_LOCKS` has limited nothing since Linux 2.4, and is normally all ones. A job's mark clears a
//! few of its bits, so the marks of nested jobs add up. Chance can add up to a third job's mark too,
//! about once in 20,000 for two of them, which costs only a refusal.

use std::{fs, io, ptr};

use super::processes::unless_gone;

/// The bits above these stay set, which tells marks from a limit that somebody has chosen.
const BITS: u32 = 56;
const BITS_PER_MARK: u32 = 6;

/// Marks the process as part of the job. That takes the same user or `CAP_SYS_RESOURCE`, and a
/// process that has no limit of its own.
pub fn put(process: u32, job: u32) -> io::Result<()> {
    let call = |new: *const libc::rlimit64, old: *mut libc::rlimit64| {
        // SAFETY: each pointer is null, or to a structure that outlives the call.
        let status = unsafe { libc::prlimit64(process as i32, libc::RLIMIT_LOCKS, new, old) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    call(ptr::null(), &mut limit)?;
    if shows(limit.rlim_cur, job) {
        return Ok(());
    }
    limit.rlim_cur &= !mark_of(job);
    if !shows(limit.rlim_cur, job) {
        return Err(io::Error::other("it has a limit on file locks"));
    }
    call(&limit, ptr::null_mut())
}

/// `/proc` shows this even for a process whose descriptors it hides.
pub fn is_on(process: u32, job: u32) -> io::Result<bool> {
    let limits = unless_gone(fs::read_to_string(format!("/proc/{process}/limits")))?;
    let line = limits.iter().flat_map(|it| it.lines());
    let mut words =
        line.filter_map(|it| it.strip_prefix("Max file locks")?.split_whitespace().next());
    Ok(words.next().and_then(|it| it.parse().ok()).is_some_and(|limit| shows(limit, job)))
}

fn shows(limit: u64, job: u32) -> bool {
    limit.leading_ones() >= u64::BITS - BITS && limit & mark_of(job) == 0
}

fn mark_of(job: u32) -> u64 {
    let (mut mark, mut draw) = (0_u64, 0);
    while mark.count_ones() < BITS_PER_MARK {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&job.to_le_bytes(), draw);
        mark |= 1 << (hash % u64::from(BITS));
        draw += 1;
    }
    mark
}
