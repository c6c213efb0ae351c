//! Keeps programs from writing to the directory beneath the mount, where their files would be hidden
//! from every node.
//!
//! The directory is made immutable. That binds root too, and lasts through crashes and reboots with
//! nothing of ours running. It does not reach what is already inside, and some file systems lack it.
//! In those cases the directory is also *covered*, until the next boot, with a FUSE mount that has
//! no daemon and so fails every call.

use std::{
    fs, io,
    os::fd::{AsFd, OwnedFd},
    path::Path,
};

use rustix::{
    fs::{CWD, IFlags, Mode, OFlags, ioctl_getflags, ioctl_setflags},
    mount::{OpenTreeFlags, open_tree},
    process::geteuid,
};

use crate::{
    mount::{self, TYPE},
    restrictions::Restrictions,
};

const COVER: &str = "fuse.baton-unmounted";
const DIRECTORY: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Seals a mount point, whether or not the tree is mounted there. Only root can; for another user
/// this does nothing.
pub fn seal(path: &Path) -> io::Result<()> {
    let path = &mount::resolve(path)?;
    if !geteuid().is_root() {
        return Ok(());
    }
    match mount::type_at(path)?.as_deref() {
        // Nothing can be made in an automounter's trigger.
        Some(COVER | "autofs") => return Ok(()),
        Some(TYPE) => {
            // An earlier release may have mounted it. Our own mounts lie on a cover if this fails.
            let _ = beneath(path).and_then(|it| set_immutable(it, true));
            return Ok(());
        }
        _ => {}
    }
    let bare = rustix::fs::open(path, DIRECTORY, Mode::empty())
        .map_err(|error| mount::explain(error, "mount at", path))?;
    let is_immutable = set_immutable(bare, true).is_ok();
    // In this order, nothing can be put there unseen.
    let is_empty = fs::read_dir(path)?.next().is_none();
    if !is_empty {
        tracing::warn!(
            "{} has files on the local disk, which the tree hides; see `Files beneath the mount` \
             in the runbook",
            path.display()
        );
    }
    if !is_immutable || !is_empty {
        let _no_daemon = mount::mount_on_top(path, COVER, Restrictions::default())?;
    }
    Ok(())
}

/// Undoes [`seal`], unless the tree is mounted there.
pub fn unseal(path: &Path) -> io::Result<()> {
    let Ok(path) = &mount::resolve(path) else { return Ok(()) };
    if mount::type_at(path)?.as_deref() == Some(COVER) {
        mount::detach(path)?;
    }
    if mount::connection_at(path)?.is_none() {
        let bare = rustix::fs::open(path, DIRECTORY, Mode::empty());
        let _it_may_never_have_been = bare.and_then(|it| set_immutable(it, false));
    }
    Ok(())
}

/// The directory under all that is mounted at this path. A copy of its parent's mount has no mounts on it.
fn beneath(path: &Path) -> rustix::io::Result<OwnedFd> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(rustix::io::Errno::INVAL)?;
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    rustix::fs::openat(open_tree(CWD, parent, flags)?, name, DIRECTORY, Mode::empty())
}

fn set_immutable(dir: impl AsFd, is_immutable: bool) -> rustix::io::Result<()> {
    let mut flags = ioctl_getflags(&dir)?;
    if flags.contains(IFlags::IMMUTABLE) == is_immutable {
        return Ok(());
    }
    flags.set(IFlags::IMMUTABLE, is_immutable);
    ioctl_setflags(&dir, flags)?;
    // It is most needed after a power cut.
    rustix::fs::fsync(dir)
}
