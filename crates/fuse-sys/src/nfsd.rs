//! What a gateway must know of the kernel's NFS server, and change in it. That server takes itself for the only
//! way into the file system that it exports.

use std::{cell::Cell, fs, io, path::Path, time::SystemTime};

use baton_fuse_proto::request::UNKNOWN_THREAD;
use rustix::time::{ClockId, clock_gettime};

use crate::caller;

const MODULE: &str = "/sys/module/nfsd";
const CLIENTS: &str = "/proc/fs/nfsd/clients";
/// Version 4 takes reclaims during either.
const GRACE_PERIODS: [&str; 2] = ["/proc/fs/nfsd/v4_end_grace", "/proc/fs/lockd/nlm_end_grace"];
const LEASES: &str = "/proc/sys/fs/leases-enable";
const EXPORT_CACHES: [&str; 2] = ["/proc/net/rpc/nfsd.fh/flush", "/proc/net/rpc/nfsd.export/flush"];

/// Most machines have no such server, and every `open` asks. So the answer is kept for the rest of the second.
fn is_loaded() -> bool {
    thread_local!(static ABSENT_AT: Cell<Option<i64>> = const { Cell::new(None) });
    let now = clock_gettime(ClockId::MonotonicCoarse).tv_sec;
    if ABSENT_AT.get() != Some(now) {
        ABSENT_AT.set((!Path::new(MODULE).exists()).then_some(now));
    }
    ABSENT_AT.get().is_none()
}

/// Any program can take the name, but only the kernel's threads have the second process for a parent.
fn has_marks(thread: u32) -> bool {
    caller::name_begins_with(thread, "nfsd\0")
        && caller::read(thread, "status").is_some_and(|it| it.contains("\nPPid:\t2\n"))
}

/// It misses the first second after the server's module has been loaded.
pub fn is_thread(thread: u32) -> bool {
    is_loaded() && has_marks(thread)
}

/// It misses none, and so counts any thread that our pid namespace does not have.
pub fn may_be_thread(thread: u32) -> bool {
    if thread == UNKNOWN_THREAD { Path::new(MODULE).exists() } else { has_marks(thread) }
}

/// Whether clients may be reclaiming the locks that they had before the server's restart.
pub fn is_in_grace() -> bool {
    GRACE_PERIODS.iter().any(|it| fs::read(it).is_ok_and(|has_ended| has_ended.starts_with(b"N")))
}

/// A delegation is a lease, which only this machine's changes would break.
pub fn forbid_delegations() -> io::Result<()> {
    if fs::read(LEASES)? != b"0\n" {
        fs::write(LEASES, "0")?;
        tracing::info!("set fs.leases-enable to 0, so that NFS clients get no delegations");
    }
    Ok(())
}

/// As `exportfs -f`. The server would go on using a dead mount that a new one has replaced. This closes
/// files, so the mount must be served meanwhile.
pub fn forget_mounts() {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    for cache in EXPORT_CACHES {
        let _there_may_be_no_server = fs::write(cache, format!("{}\n", now + 1));
    }
}

/// The server keeps the locks of a client whose lease has run out, until it sees a rival. It sees none, since FUSE's
/// locks are not in the kernel. This waits for the unlocks, so the mount must be served meanwhile.
pub fn expire_absent_lock_holders() {
    for client in fs::read_dir(CLIENTS).into_iter().flatten().flatten().map(|it| it.path()) {
        let has = |file, text: &str| {
            fs::read(client.join(file)).is_ok_and(|it| String::from_utf8_lossy(&it).contains(text))
        };
        if has("info", "\nstatus: courtesy\n") && has("states", ": { type: lock, ") {
            let _it_may_have_gone = fs::write(client.join("ctl"), "expire\n");
        }
    }
}
