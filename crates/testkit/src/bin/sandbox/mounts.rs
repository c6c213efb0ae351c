//! A test's mount namespace. Without root a test has none, and only the quick subset is run so.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use rustix::{
    mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount},
    process::geteuid,
    thread::{UnshareFlags, unshare_unsafe},
};

const FITHAW: libc::Ioctl = 0xc004_5878;
const POWER: &str = "/sys/power";
const LAZILY: UnmountFlags = UnmountFlags::DETACH.union(UnmountFlags::NOFOLLOW);

struct Mount {
    point: PathBuf,
    kind: String,
    source: String,
}

impl Mount {
    /// A mount of BatonFS, or the disk of a local cluster's node.
    fn is_of_a_cluster(&self) -> bool {
        let is_disk =
            |data: &Path| data.ends_with("data") && data.with_file_name("cluster.json").exists();
        self.kind == "fuse.baton" || self.point.parent().is_some_and(is_disk)
    }
}

/// Moves this process, which must have one thread, into a new namespace.
///
/// That starts with a copy of each mount, which would keep the original alive. Other tests' mounts
/// are in their own namespaces, but any other cluster on the machine has to be let go of.
pub fn isolate() -> io::Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS)? };
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    // No test's daemon, which may be stopped, is to hold up a suspend of the real machine.
    if Path::new(POWER).exists() {
        rustix::mount::mount("none", POWER, "tmpfs", rustix::mount::MountFlags::empty(), None)?;
    }
    let needed = [std::env::current_dir()?, std::env::current_exe()?, std::env::temp_dir()];
    for mount in table().iter().rev() {
        if !needed.iter().any(|path| path.starts_with(&mount.point)) && mount.is_of_a_cluster() {
            let _gone_already = unmount(&mount.point, LAZILY);
        }
    }
    Ok(())
}

/// Unmounts all that is below `dir`, and wakes whoever waits there for a daemon or a frozen disk.
pub fn release(dir: &Path) {
    let mut mounts = below(dir);
    // FUSE first, from the top down, since a path through a mount that hangs would hang too.
    mounts.sort_by_key(|it| (!it.kind.starts_with("fuse"), it.point.components().count()));
    for mount in mounts {
        if mount.source.starts_with("/dev/loop")
            && let Ok(disk) = File::open(&mount.point)
        {
            // SAFETY: the request takes no argument.
            unsafe { libc::ioctl(disk.as_raw_fd(), FITHAW, 0) };
        }
        let _gone_already = unmount(&mount.point, LAZILY | UnmountFlags::FORCE);
    }
}

pub fn are_any_below(dir: &Path) -> bool {
    !below(dir).is_empty()
}

/// The directories of the local clusters that have a mount. It looks into none of the mounts, which may hang.
pub fn clusters_below(dir: &Path) -> BTreeSet<PathBuf> {
    let cluster_of = |mount: Mount| {
        let mounts = mount.point.parent().filter(|it| it.ends_with("mnt"))?;
        mounts.parent().filter(|_| mount.kind == "fuse.baton").map(Path::to_owned)
    };
    below(dir).into_iter().filter_map(cluster_of).collect()
}

fn below(dir: &Path) -> Vec<Mount> {
    table().into_iter().filter(|mount| mount.point.starts_with(dir)).collect()
}

fn table() -> Vec<Mount> {
    let text = fs::read("/proc/self/mounts").unwrap_or_default();
    let parse = |line: &str| {
        let mut fields = line.split(' ').map(|it| it.replace(r"\040", " ").replace(r"\134", r"\"));
        Some(Mount { source: fields.next()?, point: fields.next()?.into(), kind: fields.next()? })
    };
    String::from_utf8_lossy(&text).lines().filter_map(parse).collect()
}
