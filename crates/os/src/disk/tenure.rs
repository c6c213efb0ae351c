//! Makes sure that a data directory is one process's alone: no other node's, and no other user's.

use std::{
    fs::{File, Permissions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    sync::Arc,
};

use rustix::{
    fs::{AtFlags, OFlags, Stat, fstat, statat, unlinkat},
    io::Errno,
    process::geteuid,
};

use super::Root;

/// Whoever can open a file can lock it, so this is a private file and not the directory itself.
pub(super) const LOCK: &str = ".lock";

pub(super) struct Tenure {
    lock: File,
    /// Where the lock's file is, if we made it. A directory that is looked at and let go is left as it was.
    made_in: Option<Arc<Root>>,
}

impl Tenure {
    pub(super) fn take(root: &Arc<Root>) -> io::Result<Self> {
        if check(root)? {
            // A read-only disk refuses this, and nobody can plant anything there either.
            match root.dir.set_permissions(Permissions::from_mode(0o700)) {
                Err(error) if error.kind() != ErrorKind::ReadOnlyFilesystem => return Err(error),
                _ => check(root)?,
            };
        }
        let busy = || io::Error::new(ErrorKind::ResourceBusy, "another node is using it");
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW;
        let (lock, name, is_new) = match root.open(LOCK, flags) {
            Err(Errno::NOENT) => match root.open(LOCK, flags | OFlags::CREATE | OFlags::EXCL) {
                Err(Errno::EXIST) => return Err(busy()),
                // The node can still mount, and it cannot harm what is there.
                Err(Errno::ROFS) => (root.open(".", flags)?, ".", false),
                made => (made?, LOCK, true),
            },
            found => (found?, LOCK, false),
        };
        match lock.try_lock() {
            Err(TryLockError::Error(error)) => Err(error),
            // The last holder may have removed the file after we opened it.
            Ok(()) if is_at(&lock, root, name) => {
                Ok(Self { lock, made_in: is_new.then(|| root.clone()) })
            }
            _ => Err(busy()),
        }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        if let Some(root) = self.made_in.as_ref().filter(|root| is_at(&self.lock, root, LOCK)) {
            let _ = unlinkat(root, LOCK, AtFlags::empty());
        }
    }
}

fn is_at(file: &File, root: &Root, name: &str) -> bool {
    let identity = |it: Stat| (it.st_dev, it.st_ino);
    let there = statat(root, name, AtFlags::SYMLINK_NOFOLLOW).map(identity);
    there.is_ok() && there == fstat(file).map(identity)
}

/// Refuses a directory in which another user may have put files, to read them later. True if it is
/// empty and open to others. Only then may its mode be changed: it could be `/tmp`, by mistake.
pub(super) fn check(root: &Root) -> io::Result<bool> {
    let refuse = |why: String| Err(io::Error::new(ErrorKind::PermissionDenied, why));
    let (metadata, us) = (root.dir.metadata()?, geteuid().as_raw());
    if metadata.uid() != us {
        let user = metadata.uid();
        return refuse(format!(
            "it belongs to user {user}, and the node runs as user {us}; choose another, or \
             `chown` it if that user is trusted with every file"
        ));
    }
    let mut is_empty = true;
    for name in root.names_in("")? {
        is_empty &= super::holds_no_data(&name);
        match statat(root, &name, AtFlags::SYMLINK_NOFOLLOW).map(|it| it.st_uid) {
            Ok(user) if user != us && user != 0 => {
                return refuse(format!(
                    "{name:?} in it belongs to user {user}; choose another directory, or move that away"
                ));
            }
            // What cannot be looked at is for the role that needs it to report.
            _ => {}
        }
    }
    if !is_empty && metadata.mode() & 0o022 != 0 {
        let root = root.path.display();
        return refuse(format!(
            "other users can write to it; if it is the right directory, run `chmod 700 {root}`"
        ));
    }
    Ok(is_empty && metadata.mode() & 0o077 != 0)
}
