//! Mounting and unmounting: with system calls as root, through `fusermount3` otherwise.
//!
//! Nothing here looks inside a mount, whose daemon may be dead, stopped, or this very thread.

use std::{
    ffi::CString,
    fs,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt, net::UnixStream},
    },
    path::{Path, PathBuf},
    process::Command,
};

use rustix::{
    fs::{CWD, Mode, OFlags},
    io::Errno as OsError,
    mount::{
        FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, MoveMountFlags, OpenTreeFlags,
        UnmountFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen,
        move_mount, open_tree,
    },
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags},
    process::geteuid,
};

use crate::{
    device::Device,
    init::{self, Features},
    restrictions::Restrictions,
    root,
    sleeve::Sleeve,
};

pub(crate) const TYPE: &str = "fuse.baton";
const SNAPSHOTS_TYPE: &str = "fuse.baton-snapshot";
const TABLE: &str = "/proc/self/mountinfo";
const HELPER: &str = "fusermount3";
const HELPER_OPTIONS: &str = "default_permissions,fsname=baton";
/// The most mounts of ours that are removed from one path.
const STACKED_MAX: usize = 16;

/// The path as the mount table shows it.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    // Unlike `canonicalize`, this asks nothing of what is mounted there.
    let place = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        .map_err(|error| explain(error, "find", path))?;
    fs::read_link(format!("/proc/self/fd/{}", place.as_raw_fd()))
}

/// Mounts in place of the dead mounts of ours that are there, but leaves one that `must_stay`, with
/// those below it, beneath the new mount. Only root can do that, and others
/// need a [`Sleeve`] to replace one at all.
pub fn mount(
    path: &Path,
    restrictions: Restrictions,
    must_stay: impl Fn(u32) -> bool,
) -> io::Result<(Device, Features)> {
    match Sleeve::of(path) {
        _ if geteuid().is_root() => mount_directly(path, restrictions, must_stay),
        Some(sleeve) => begin(sleeve.mount(|path| mount_by_helper(path, TYPE, restrictions))?),
        None => begin(mount_by_helper(path, TYPE, restrictions)?),
    }
}

/// Mounts read-only, in place of any snapshots that a process which has ended left at this resolved path.
pub fn mount_snapshots(path: &Path, restrictions: Restrictions) -> io::Result<Device> {
    // The dead mount stays until the new one is there, so no call finds the bare directory.
    let slip_beneath = || {
        let (device, mount) = mount_nowhere(SNAPSHOTS_TYPE, restrictions.and_read_only())?;
        attach(mount, path, MoveMountFlags::MOVE_MOUNT_BENEATH).map(|()| device)
    };
    if has_snapshots(path)?
        && let Ok(device) = slip_beneath()
    {
        return detach(path).and_then(|()| nonblocking(device));
    }
    unmount_snapshots(path)?;
    if fs::read_dir(path)?.next().is_some() {
        return Err(io::Error::other(format!("they would hide the files in {}", path.display())));
    }
    let mount = if geteuid().is_root() { mount_on_top } else { mount_by_helper };
    nonblocking(mount(path, SNAPSHOTS_TYPE, restrictions.and_read_only())?)
}

/// Mounts for the NFS server, in place of any mount of ours at this resolved path. Only root can.
pub fn mount_export(path: &Path, restrictions: Restrictions) -> io::Result<Device> {
    unmount(path)?;
    let device = nonblocking(mount_on_top(path, TYPE, restrictions)?)?;
    init::answer_for_export(&device).map(|()| device)
}

pub fn has_snapshots(path: &Path) -> io::Result<bool> {
    Ok(type_at(path)?.as_deref() == Some(SNAPSHOTS_TYPE))
}

/// It is no error if there are none.
pub fn unmount_snapshots(path: &Path) -> io::Result<()> {
    match type_at(path)?.as_deref() {
        Some(SNAPSHOTS_TYPE) if geteuid().is_root() => detach(path),
        Some(SNAPSHOTS_TYPE) => run(Command::new(HELPER).args(["-uz", "--"]).arg(path)),
        _ => Ok(()),
    }
}

fn nonblocking(device: OwnedFd) -> io::Result<Device> {
    rustix::fs::fcntl_setfl(&device, OFlags::NONBLOCK)?;
    Ok(Device::new(device))
}

fn begin(device: OwnedFd) -> io::Result<(Device, Features)> {
    let device = nonblocking(device)?;
    init::answer(&device, 0).map(|features| (device, features))
}

fn mount_directly(
    path: &Path,
    restrictions: Restrictions,
    must_stay: impl Fn(u32) -> bool,
) -> io::Result<(Device, Features)> {
    // The last dead mount stays until the new one is there, so no call finds the bare directory.
    let dead = connections_at(path)?;
    for (at, _) in dead.iter().enumerate().take_while(|(_, dead)| !must_stay(**dead)) {
        if at + 1 < dead.len() {
            detach(path)?;
        } else if let Ok(mounted) = mount_beneath(path, restrictions) {
            return detach(path).map(|()| mounted);
        }
    }
    mount_in_steps(path, restrictions, MoveMountFlags::empty()).or_else(|error| {
        if restrictions.is_read_only() {
            let cause = format!("cannot mount at {}: {error}", path.display());
            return Err(io::Error::new(error.kind(), cause));
        }
        // A seccomp filter may know only the old call.
        begin(mount_on_top(path, TYPE, restrictions)?)
    })
}

/// A descriptor serves for one attempt to mount, even if that fails.
fn open_device() -> io::Result<OwnedFd> {
    rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())
        .map_err(|error| explain(error, "open", Path::new("/dev/fuse")))
}

pub(crate) fn mount_on_top(
    path: &Path,
    kind: &str,
    restrictions: Restrictions,
) -> io::Result<OwnedFd> {
    let device = open_device()?;
    let options = CString::new(format!(
        "fd={},rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other",
        device.as_raw_fd()
    ))?;
    rustix::mount::mount("baton", path, kind, restrictions.flags(), options.as_c_str())
        .map_err(|error| explain(error, "mount at", path))?;
    Ok(device)
}

/// Slips a mount under the topmost one. Linux can do that since 6.5.
fn mount_beneath(path: &Path, restrictions: Restrictions) -> io::Result<(Device, Features)> {
    mount_in_steps(path, restrictions, MoveMountFlags::MOVE_MOUNT_BENEATH)
}

/// Unlike `mount`, this can make the mount read-only and not its file system, on which no lease could
/// then be [broken](crate::file_leases).
fn mount_in_steps(
    path: &Path,
    restrictions: Restrictions,
    place: MoveMountFlags,
) -> io::Result<(Device, Features)> {
    let (device, mount) = mount_nowhere(TYPE, restrictions)?;
    let (device, features) = begin(device)?;
    let mount = root::descend(&device, mount)?;
    attach(mount, path, place).map(|()| (device, features))
}

/// Makes a mount that is attached nowhere, and ends it once it has been looked at. Only root can.
pub fn try_out<T>(look: impl FnOnce(&Device, Features) -> T) -> io::Result<T> {
    let (device, _mount) = mount_nowhere(TYPE, Restrictions::default())?;
    // The device goes first, so that the unmount waits for no answer.
    begin(device).map(|(device, features)| look(&device, features))
}

/// Gives the device, and a mount that is in no place yet.
fn mount_nowhere(kind: &str, restrictions: Restrictions) -> io::Result<(OwnedFd, OwnedFd)> {
    let device = open_device()?;
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let fd = device.as_raw_fd().to_string();
    let names = [("source", "baton"), ("subtype", kind.trim_start_matches("fuse."))];
    let numbers = [("fd", &*fd), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")];
    for (key, value) in names.into_iter().chain(numbers) {
        fsconfig_set_string(&context, key, value)?;
    }
    fsconfig_set_flag(&context, "default_permissions")?;
    fsconfig_set_flag(&context, "allow_other")?;
    fsconfig_create(&context)?;
    let mount = fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, restrictions.attributes())?;
    Ok((device, mount))
}

fn attach(mount: OwnedFd, path: &Path, place: MoveMountFlags) -> io::Result<()> {
    Ok(move_mount(mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | place)?)
}

/// Adds restrictions to the topmost mount. It lifts none, since root may have added them by hand.
pub fn restrict(path: &Path, wanted: Restrictions) -> io::Result<()> {
    let table = fs::read(TABLE)?;
    let top = mounts_at(&table, path).next();
    let found = top.and_then(|it| it.get(5).copied().map(Restrictions::shown_by));
    let found = found.unwrap_or_default();
    if found.and(wanted) != found {
        rustix::mount::mount_remount(path, MountFlags::BIND | found.and(wanted).flags(), "")
            .map_err(|error| explain(error, &format!("apply {wanted} to"), path))?;
    } else if found != wanted {
        tracing::warn!("the tree stays mounted {found} until the node is stopped");
    }
    Ok(())
}

/// Aborts the topmost mount, and takes it out of the tree. Only root can.
pub(crate) fn detach(path: &Path) -> io::Result<()> {
    rustix::mount::unmount(path, UnmountFlags::FORCE | UnmountFlags::DETACH)
        .map_err(|error| explain(error, "unmount", path))
}

fn mount_by_helper(path: &Path, kind: &str, restrictions: Restrictions) -> io::Result<OwnedFd> {
    if connection_at(path)?.is_some() {
        return Err(io::Error::other(format!(
            "a dead mount is in the way. Stop the programs that use it, and run `{HELPER} -uz {}`",
            path.display()
        )));
    }
    let subtype = kind.trim_start_matches("fuse.");
    let options = format!("{restrictions},{HELPER_OPTIONS},subtype={subtype}");
    // Other users are let in only where /etc/fuse.conf allows it.
    ask_helper(path, &format!("{options},allow_other")).or_else(|_| ask_helper(path, &options))
}

fn ask_helper(path: &Path, options: &str) -> io::Result<OwnedFd> {
    let (ours, theirs) = UnixStream::pair()?;
    let mut helper = Command::new(HELPER);
    helper.args(["-o", options, "--"]).arg(path);
    run(helper.env("_FUSE_COMMFD", "0").stdin(OwnedFd::from(theirs)))?;

    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    rustix::net::recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let fd = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut fds) => fds.next(),
        _ => None,
    });
    fd.ok_or_else(|| io::Error::other(format!("{HELPER} sent no descriptor")))
}

/// Fails every call on the BatonFS mount at this path, and takes it out of the tree even if
/// programs still use it. It is no error if there is none.
pub fn unmount(path: &Path) -> io::Result<()> {
    let Ok(path) = resolve(path) else { return Ok(()) };
    // A daemon may have died in the middle of an exchange.
    Sleeve::of(&path).map_or(Ok(()), |sleeve| sleeve.remove_spare())?;
    for _ in 0..STACKED_MAX {
        let Some(connection) = connection_at(&path)? else { break };
        let removed = if geteuid().is_root() {
            detach(&path)
        } else {
            abort_by_number(connection);
            run(Command::new(HELPER).args(["-uz", "--"]).arg(&path))
        };
        // Somebody else may have got there first, such as its daemon as that stops.
        if removed.is_err() && connection_at(&path)? == Some(connection) {
            return removed;
        }
    }
    Ok(())
}

/// Fails every call on the BatonFS mount at this path, but leaves it in place, so that programs
/// get an error rather than the empty directory beneath. It is no error if there is none.
pub fn abort(path: &Path) -> io::Result<()> {
    let Ok(path) = resolve(path) else { return Ok(()) };
    connection_at(&path)?.map_or(Ok(()), |connection| abort_connection(&path, connection))
}

/// As [`abort`], but leaves alone a later mount that has taken this connection's place.
pub fn abort_connection(path: &Path, connection: u32) -> io::Result<()> {
    // A forced unmount aborts the connection first, and then fails because this keeps it busy.
    let _busy = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    if !geteuid().is_root() || connection_at(path)? != Some(connection) {
        abort_by_number(connection);
        return Ok(());
    }
    match rustix::mount::unmount(path, UnmountFlags::FORCE) {
        Ok(()) | Err(OsError::BUSY) => Ok(()),
        Err(error) => Err(explain(error, "abort the mount at", path)),
    }
}

/// Where the control file system is not mounted, only root can do this. False if it was not done.
pub fn abort_by_number(connection: u32) -> bool {
    let switch = format!("{connection}/abort");
    // This mount is attached nowhere, and ends with its descriptor.
    let by_own_mount = || {
        let control = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&control)?;
        let root = fsmount(control, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        let switch =
            rustix::fs::openat(root, &switch, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
        rustix::io::write(switch, b"1")
    };
    fs::write(Path::new("/sys/fs/fuse/connections").join(&switch), "1").is_ok()
        || by_own_mount().is_ok()
}

/// The number of the topmost mount at a resolved path, if that is one of ours.
pub fn connection_at(path: &Path) -> io::Result<Option<u32>> {
    Ok(connections_at(path)?.first().copied())
}

/// The same for all of ours that lie on top of each other there, from the top down.
pub fn connections_at(path: &Path) -> io::Result<Vec<u32>> {
    Ok(find_connections(&fs::read(TABLE)?, path))
}

/// Tells the file system that has this number now from all others that have had it since the machine
/// started. `None` once nothing uses it any more: no mount in any namespace, descriptor or mapping.
pub fn incarnation(connection: u32) -> Option<u64> {
    // Each FUSE superblock has this entry for as long as it lives, and sysfs counts its inodes up.
    Some(fs::metadata(format!("/sys/class/bdi/0:{connection}")).ok()?.ino())
}

/// Runs a job on a thread whose own namespace has neither this mount nor any below it. That takes root.
pub fn without<T: Send>(mountpoint: &Path, job: impl FnOnce() -> T + Send) -> Option<T> {
    use rustix::mount::{MountPropagationFlags as Sharing, UnmountFlags};
    let apart = || {
        // SAFETY: the call touches no memory, and the table of descriptors stays shared.
        (unsafe { libc::unshare(libc::CLONE_NEWNS) } == 0).then_some(())?;
        rustix::mount::mount_change("/", Sharing::PRIVATE | Sharing::REC).ok()?;
        rustix::mount::unmount(mountpoint, UnmountFlags::DETACH).ok()?;
        Some(job())
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, apart).ok()?.join().ok()?
    })
}

/// A handle on a mount's root, through a copy that is attached nowhere and so keeps nothing busy.
pub fn detached_copy(root: &OwnedFd) -> Option<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    open_tree(root, "", flags).ok()
}

/// Whether the file system with this device number is mounted anywhere that we can see.
pub fn is_attached(major: u32, minor: u32) -> bool {
    let device = format!("{major}:{minor}");
    let is_it = |line: &[u8]| line.split(|&byte| byte == b' ').nth(2) == Some(device.as_bytes());
    // A shortage of descriptors must not pass for an unmount.
    fs::read(TABLE).map_or(true, |table| table.split(|&byte| byte == b'\n').any(is_it))
}

/// The type of the topmost mount at a resolved path.
pub(crate) fn type_at(path: &Path) -> io::Result<Option<String>> {
    let table = fs::read(TABLE)?;
    let kind = mounts_at(&table, path).next().and_then(|fields| type_in(&fields));
    Ok(kind.map(|kind| String::from_utf8_lossy(kind).into()))
}

fn find_connections(table: &[u8], path: &Path) -> Vec<u32> {
    mounts_at(table, path).map_while(|fields| connection_in(&fields)).collect()
}

/// The fields of each, from the top down.
fn mounts_at<'a>(table: &'a [u8], path: &Path) -> impl Iterator<Item = Vec<&'a [u8]>> + use<'a> {
    let escape = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    let escaped: Vec<u8> = path.as_os_str().as_bytes().iter().flat_map(escape).collect();
    table
        .rsplit(|&byte| byte == b'\n')
        .map(|line| line.split(|&byte| byte == b' ').collect::<Vec<_>>())
        .filter(move |fields| fields.get(4) == Some(&&escaped[..]))
}

fn type_in<'a>(fields: &[&'a [u8]]) -> Option<&'a [u8]> {
    fields.iter().skip_while(|field| **field != b"-").nth(1).copied()
}

fn connection_in(fields: &[&[u8]]) -> Option<u32> {
    let (_, minor) = str::from_utf8(fields[2]).ok()?.split_once(':')?;
    minor.parse().ok().filter(|_| type_in(fields) == Some(TYPE.as_bytes()))
}

fn run(helper: &mut Command) -> io::Result<()> {
    let output = helper.output().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot run {HELPER} (from package fuse3): {error}"))
    })?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned()))
}

pub(crate) fn explain(error: OsError, action: &str, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_topmost_mount_counts_and_only_if_it_is_ours() {
        let table = b"30 1 0:41 / /mnt/a\\040b rw shared:1 - fuse.baton baton rw\n\
            31 30 0:42 / /mnt/a\\040b rw - fuse.baton baton rw\n\
            32 1 0:43 / /mnt/c rw - fuse.baton baton rw\n\
            33 32 0:44 / /mnt/c rw - tmpfs none rw\n";
        assert_eq!(find_connections(table, Path::new("/mnt/a b")), [42, 41]);
        assert_eq!(find_connections(table, Path::new("/mnt/c")), [0; 0]);
        assert_eq!(find_connections(table, Path::new("/mnt")), [0; 0]);
    }
}
