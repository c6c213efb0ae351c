//! What a gateway must know of the kernel's NFS server, and change in it. That server takes itself for the only
//! way into the file system that it exports.

use std::{
    cell::Cell,
    fs, io,
    path::Path,
    process::{Child, Command, Stdio},
    time::SystemTime,
};

use baton_fuse_proto::request::UNKNOWN_THREAD;
use rustix::time::{ClockId, clock_gettime};

use crate::{caller, stack, threads};

const MODULE: &str = "/sys/module/nfsd";
const THREADS: &str = "/proc/fs/nfsd/threads";
const CLIENTS: &str = "/proc/fs/nfsd/clients";
const LOCKD_GRACE: &str = "/proc/fs/lockd/nlm_end_grace";
/// Version 4 takes reclaims during either.
const GRACE_PERIODS: [&str; 2] = ["/proc/fs/nfsd/v4_end_grace", LOCKD_GRACE];
/// `statd` has a file for each version 3 peer in `sm`, or in `statd/sm` on Enterprise Linux.
const STATE: &str = "/var/lib/nfs";
const LEASES: &str = "/proc/sys/fs/leases-enable";
const EXPORT_CACHES: [&str; 2] = ["/proc/net/rpc/nfsd.fh/flush", "/proc/net/rpc/nfsd.export/flush"];
const PF_KTHREAD: u32 = 0x20_0000;
/// `$1` is [`THREADS`]. The server forgets its addresses and ports as it stops, and `rpc.nfsd` takes them from `/etc/nfs.conf`.
///
/// `$2` is [`LOCKD_GRACE`]. If `lockd` has restarted too, version 3 clients of other exports must be told to reclaim
/// their locks. If the machine's own NFS mounts have kept it running, their servers would take that notice for a reboot.
/// `$3` is [`STATE`]. Newer kernels have those clients' files removed as they stop, so a copy is put back.
///
/// `$4` is the mount. Its locks cannot be reclaimed, so the grace period is usually short. But an idle version 4 client
/// hears of the restart only as it renews its lease. So if anything else is exported, the period lasts for a whole lease.
const RESTART: &str = r#"
    PATH=$PATH:/usr/sbin:/sbin
    threads=$(cat "$1") || exit
    [ "$threads" != 0 ] || exit 0
    command -v rpc.nfsd >/dev/null || { echo 'there is no rpc.nfsd' >&2; exit 1; }
    peers=$3/sm; [ -d "$peers" ] || peers=$3/statd/sm
    copy=$(mktemp -d) && trap 'rm -r "$copy"' EXIT && [ -d "$peers" ] && cp -a "$peers" "$copy"
    grace=
    while read -r export _; do
        case $export in "$4" | "$4"/*) continue ;; esac
        grace=$(cat "${1%/*}/nfsv4leasetime" "${1%/*}/nfsv4gracetime" | sort -n | tail -n 1)
        break
    done <"$3/etab"
    echo 0 >"$1" || exit
    for try in 1 2 3 4 5 6 7 8 9 10; do
        if rpc.nfsd ${grace:+--grace-time "$grace"} "$threads"; then
            grep -qs N "$2" || exit 0
            [ ! -d "$copy/sm" ] || cp -a "$copy/sm/." "$peers"
            sm-notify -f || echo 'cannot tell version 3 clients to reclaim their locks' >&2
            exit 0
        fi
        sleep 1
    done
    exit 1
"#;

/// Most machines have no such server, and every `open` asks. So the answer is kept for the rest of the second.
fn is_loaded() -> bool {
    thread_local!(static ABSENT_AT: Cell<Option<i64>> = const { Cell::new(None) });
    let now = clock_gettime(ClockId::MonotonicCoarse).tv_sec;
    if ABSENT_AT.get() != Some(now) {
        ABSENT_AT.set((!Path::new(MODULE).exists()).then_some(now));
    }
    ABSENT_AT.get().is_none()
}

fn is_kernel_thread(thread: u32) -> bool {
    match threads::flags(thread) {
        Some(flags) => flags & PF_KTHREAD != 0,
        None => caller::read(thread, "status").is_some_and(|it| it.contains("\nPPid:\t2\n")),
    }
}

/// Any program can take the name. It misses the first second after the server's module has been loaded.
pub fn is_thread(thread: u32) -> bool {
    is_loaded() && caller::name_begins_with(thread, "nfsd\0") && is_kernel_thread(thread)
}

/// It misses none. So it counts every thread of the kernel's, since the server starts others for copies, and any
/// that our pid namespace does not have.
pub fn may_be_thread(thread: u32) -> bool {
    (thread == UNKNOWN_THREAD || is_kernel_thread(thread)) && may_exist()
}

pub fn may_exist() -> bool {
    Path::new(MODULE).exists()
}

/// Whether its control files are there. Whoever starts the server mounts them.
pub fn is_within_reach() -> bool {
    Path::new(THREADS).exists()
}

/// If the server is running, stops it and starts it again. The stop waits for its threads and copies to end, closes its
/// connections and files, and forgets its clients. So the mount must be served meanwhile.
///
/// It takes a process: a thread that waited for the mount would keep a killed daemon from ending, and a server that
/// has been stopped must be started whatever becomes of the daemon.
pub fn restart(mountpoint: &Path) -> io::Result<Child> {
    Command::new("/bin/sh")
        .args(["-c", RESTART, "restart-nfsd", THREADS, LOCKD_GRACE, STATE])
        .arg(mountpoint)
        .stdin(Stdio::null())
        .spawn()
}

/// The kernel's threads whose names begin so.
pub fn kernel_threads(name: &str) -> Vec<u32> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let ids = processes.filter_map(|it| it.file_name().to_str()?.parse().ok());
    ids.filter(|it| caller::name_begins_with(*it, name) && is_kernel_thread(*it)).collect()
}

/// Whether the thread has ended, or is seen asleep in no function that has one of these in its name.
pub fn is_outside(thread: u32, functions: &[&str]) -> bool {
    // One that has run meanwhile shows nothing, or only a part.
    let look = || {
        let seen = caller::read(thread, "stack").filter(|it| !it.is_empty())?;
        let is_sure = stack::state(thread)? != 'R' && caller::read(thread, "stack")? == seen;
        Some(is_sure && !functions.iter().any(|it| seen.contains(it)))
    };
    look().unwrap_or_else(|| stack::has_ended(thread))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the script on stand-ins for the server's files and programs, and gives the calls of those.
    fn calls_of_a_restart(has_grace_ended: &str, exports: &str) -> String {
        let script = format!(
            r#"dir=$(mktemp -d); trap 'rm -r "$dir"' EXIT; cd "$dir" || exit
               echo 'rm sm/client; echo rpc.nfsd $*' >rpc.nfsd
               echo 'echo sm-notify $* to $(ls sm)' >sm-notify
               chmod +x rpc.nfsd sm-notify; mkdir sm; touch sm/client
               echo 8 >threads; echo {has_grace_ended} >grace
               echo 90 >nfsv4leasetime; echo 15 >nfsv4gracetime
               for it in {exports}; do printf '%s\t*(rw)\n' $it >>etab; done
               PATH=$dir:$PATH sh -c "$0" restart-nfsd ./threads grace . /srv/farm"#
        );
        let output = Command::new("/bin/sh").args(["-c", &script, RESTART]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[test]
    fn version_3_clients_are_told_only_if_lockd_has_restarted() {
        assert_eq!(calls_of_a_restart("N", "/srv/farm"), "rpc.nfsd 8\nsm-notify -f to client\n");
        assert_eq!(calls_of_a_restart("Y", ""), "rpc.nfsd 8\n");
    }

    #[test]
    fn the_grace_period_lasts_for_a_lease_only_if_something_else_is_exported() {
        assert_eq!(calls_of_a_restart("Y", "/srv/farm /srv/farm/show"), "rpc.nfsd 8\n");
        for exports in ["/srv/farm /srv/home", "/srv/farmyard /srv/farm"] {
            assert_eq!(calls_of_a_restart("Y", exports), "rpc.nfsd --grace-time 90 8\n");
        }
    }
}
