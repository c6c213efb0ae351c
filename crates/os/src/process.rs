//! What a node asks of the kernel for itself. It runs without either, only less well.

use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setpriority_process, setrlimit};

/// About nine times the share of a renderer's thread. A node needs little CPU, but needs it soon.
const NICENESS: i32 = -10;
const COUNCIL_NICENESS: i32 = -20;
/// The least that Linux allows. A thread with a shorter slice takes a busy core as soon as it wakes.
const SLICE_NANOS: u64 = 100_000;

/// Lets the calling thread, and those that it starts, run ahead of ordinary programs, so that
/// saturated cores never cost a lease.
pub fn raise_priority() {
    if let Err(error) = setpriority_process(None, NICENESS) {
        tracing::info!(%error, "running at normal priority; CAP_SYS_NICE would raise it");
    }
    shorten_slice();
}

/// It needs no privilege, since it gives no larger share. Kernels before 6.12 ignore it.
fn shorten_slice() {
    let size = size_of::<libc::sched_attr>() as u32;
    // SAFETY: the structure is valid when zeroed, outlives both calls, and has the size that they
    // are told.
    unsafe {
        let mut policy: libc::sched_attr = std::mem::zeroed();
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut policy, size, 0) == 0;
        if is_known && policy.sched_policy == libc::SCHED_OTHER as u32 {
            policy.sched_runtime = SLICE_NANOS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const policy, 0);
        }
    }
}

/// Puts the calling thread ahead of the node's other roles too. The council's leader serves the
/// whole cluster from one thread, and an election costs everyone.
pub fn raise_council_priority() {
    // If this is refused, so was the node's own request, which has said so.
    let _ = setpriority_process(None, COUNCIL_NICENESS);
}

/// Keeps the process going when a program uses up the memory. Later threads inherit it.
///
/// The kernel evicts code long before it kills that program, and a node that must read its own code
/// back for every step loses its lease. And a thread that reclaims memory may wait for pages to be
/// written back to our own mount, unless it is marked as one that does such writing.
pub fn withstand_memory_pressure() {
    if let Err(error) = lock_code() {
        tracing::info!(%error, "the code can be evicted from memory; CAP_IPC_LOCK would keep it");
    }
    if let Err(error) = rustix::process::configure_io_flusher_behavior(true) {
        tracing::info!(%error, "reclaim may wait for this process; CAP_SYS_RESOURCE would stop that");
    }
}

/// Locks the program's and its libraries' pages. `mlockall` would also fill the allocator's arenas.
fn lock_code() -> io::Result<()> {
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines() {
        let fields: Vec<_> = line.split_whitespace().collect();
        let [range, access, _offset, _device, inode, ..] = fields[..] else { continue };
        let address = |hex| usize::from_str_radix(hex, 16).ok();
        let range = range.split_once('-').and_then(|(start, end)| address(start).zip(address(end)));
        let Some((start, end)) = range.filter(|_| inode != "0" && access.starts_with('r')) else {
            continue;
        };
        // SAFETY: locking changes no byte.
        if unsafe { libc::mlock(start as *const _, end - start) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// A large cluster needs more connections than the usual soft limit of 1,024 files allows.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::info!(%error, "cannot raise the limit on open files");
    }
}
