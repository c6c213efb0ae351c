//! Whether a node's directories are where it can rely on them.
//!
//! No check looks at or below the mount point, which may be a dead mount.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf, absolute},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{fs::lgetxattr, process::geteuid};

/// As in Linux.
const SYMLINKS_MAX: usize = 40;

pub fn check(data_dir: &Path, credentials: &Path, mount: Option<&Path>) -> Result<()> {
    let mount = mount.map(|mount| Walk::to(mount, None)).transpose()?.map(|walk| walk.end);
    let data = Walk::to(data_dir, mount.as_deref())?;
    let keys = Walk::to(credentials, mount.as_deref())?;
    if let Some(mount) = &mount {
        let name = mount.display();
        for (what, path, walk) in
            [("data directory", data_dir, &data), ("certificates' directory", credentials, &keys)]
        {
            ensure!(
                walk.end != *mount,
                "the mount at {name} would hide the {what} {}; choose places side by side",
                path.display()
            );
        }
        ensure!(
            !mount.starts_with(&data.end),
            "the mount point {name} is inside the data directory; choose places side by side"
        );
    }
    // Whoever controls the way to the node's keys is trusted with its data already.
    let steps = data.steps.iter().filter(|step| **step != data.end && !keys.steps.contains(step));
    for step in steps {
        let Ok(it) = fs::symlink_metadata(step) else { continue };
        // With an access control list, the group's bits are the most that any user in it may do.
        let has_list = lgetxattr(step, "system.posix_acl_access", &mut [0_u8; 0]).is_ok();
        let may_write =
            it.mode() & 0o002 != 0 || it.mode() & 0o020 != 0 && (it.gid() != 0 || has_list);
        let (step, data_dir) = (step.display(), data_dir.display());
        ensure!(
            it.uid() == 0 || it.uid() == geteuid().as_raw(),
            "{step} belongs to user {}, who could replace the data directory {data_dir}; choose \
             another place, or `chown` it",
            it.uid()
        );
        ensure!(
            !it.is_dir() || !may_write || it.mode() & libc::S_ISVTX != 0,
            "other users can rename things in {step}, and so replace the data directory \
             {data_dir}; choose another place, or run `chmod +t {step}`"
        );
    }
    Ok(())
}

pub fn check_snapshots(
    data_dir: &Path,
    credentials: &Path,
    mount: &Path,
    snapshots: &Path,
) -> Result<()> {
    let tree = Walk::to(mount, None)?.end;
    ensure!(
        !tree.starts_with(Walk::to(snapshots, Some(&tree))?.end),
        "one of the mounts at {} and {} would be inside the other; choose places side by side",
        mount.display(),
        snapshots.display()
    );
    check(data_dir, credentials, Some(snapshots))
}

/// Whether anything else is on this directory's file system. A no is no proof, since file systems can share a pool.
pub fn shares_file_system(dir: &Path) -> io::Result<bool> {
    let real = dir.canonicalize()?;
    let device = fs::metadata(&real)?.dev();
    let mut top = &*real;
    while let Some(parent) = top.parent()
        && fs::metadata(parent)?.dev() == device
    {
        for entry in fs::read_dir(parent)? {
            let other = entry?.path();
            if other != top && !other.ends_with("lost+found") {
                return Ok(true);
            }
        }
        top = parent;
    }
    crate::dev::mounts::is_partial(top)
}

/// Unlike `stat`, this asks no daemon about a mount point.
pub fn exists(path: &Path) -> bool {
    !fs::read_link(path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
}

pub fn make_directory(path: &Path) -> Result<()> {
    let made = if exists(path) { Ok(()) } else { fs::create_dir_all(path) };
    made.with_context(|| format!("cannot use {} as a mount point", path.display()))
}

/// Makes the directory if it is missing, and seals it.
pub fn make_mount_point(path: &Path) -> Result<()> {
    make_directory(path)?;
    baton_fuse::seal(path)
        .with_context(|| format!("cannot use {} as a mount point", path.display()))
}

/// A path, resolved as the kernel would. What does not exist yet is taken for a directory.
struct Walk {
    /// Each directory and symlink on the way.
    steps: Vec<PathBuf>,
    end: PathBuf,
}

impl Walk {
    /// It ends early if it comes to `stop`.
    fn to(path: &Path, stop: Option<&Path>) -> Result<Self> {
        let (mut rest, mut symlinks) = (absolute(path)?, 0);
        let mut walk = Self { steps: Vec::new(), end: PathBuf::new() };
        while Some(&*walk.end) != stop {
            let mut parts = rest.components();
            match parts.next() {
                None => break,
                Some(Component::CurDir) => {}
                Some(Component::ParentDir) => drop(walk.end.pop()),
                Some(part) => walk.end.push(part),
            }
            rest = parts.as_path().into();
            walk.steps.push(walk.end.clone());
            // Unlike `stat`, this asks no daemon about a mount point.
            if let Ok(target) = fs::read_link(&walk.end) {
                symlinks += 1;
                if symlinks > SYMLINKS_MAX {
                    bail!("{} leads through a loop of symlinks", path.display());
                }
                walk.end.pop();
                rest = target.join(rest);
            }
        }
        Ok(walk)
    }
}
