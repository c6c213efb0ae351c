//! Makes sure that a data directory is one process's alone: no other node's, and no other user's.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags, open},
    io::Errno,
    process::geteuid,
};

/// Whoever can open a file can lock it, so this is a private file and not the directory itself.
pub(super) const LOCK: &str = ".lock";

pub(super) struct Tenure {
    lock: File,
    /// The lock's file, if we made it. A directory that is looked at and let go is left as it was.
    made: Option<PathBuf>,
}

impl Tenure {
    pub(super) fn take(root: &Path) -> io::Result<Self> {
        if check(root)? {
            // A read-only disk refuses this, and nobody can plant anything there either.
            match fs::set_permissions(root, Permissions::from_mode(0o700)) {
                Err(error) if error.kind() != ErrorKind::ReadOnlyFilesystem => return Err(error),
                _ => check(root)?,
            };
        }
        let (path, busy) = (root.join(LOCK), || {
            io::Error::new(ErrorKind::ResourceBusy, "another node is using it")
        });
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let create = || open(&path, flags | OFlags::CREATE | OFlags::EXCL, Mode::RUSR | Mode::WUSR);
        let (lock, path, is_new) = match open(&path, flags, Mode::empty()) {
            Err(Errno::NOENT) => match create() {
                Err(Errno::EXIST) => return Err(busy()),
                // The node can still mount, and it cannot harm what is there.
                Err(Errno::ROFS) => (File::open(root)?, root.canonicalize()?, false),
                made => (made?.into(), path, true),
            },
            found => (found?.into(), path, false),
        };
        match lock.try_lock() {
            Err(TryLockError::Error(error)) => Err(error),
            // The last holder may have removed the file after we opened it.
            Ok(()) if is_at(&lock, &path) => Ok(Self { lock, made: is_new.then_some(path) }),
            _ => Err(busy()),
        }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        if let Some(path) = self.made.as_ref().filter(|path| is_at(&self.lock, path)) {
            let _ = fs::remove_file(path);
        }
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    let both = file.metadata().and_then(|file| Ok((file, fs::symlink_metadata(path)?)));
    both.is_ok_and(|(file, there)| identity(file) == identity(there))
}

/// Refuses a directory in which another user may have put files, to read them later. True if it is
/// empty and open to others. Only then may its mode be changed: it could be `/tmp`, by mistake.
pub(super) fn check(root: &Path) -> io::Result<bool> {
    let refuse = |why: String| Err(io::Error::new(ErrorKind::PermissionDenied, why));
    let (metadata, us) = (fs::metadata(root)?, geteuid().as_raw());
    if metadata.uid() != us {
        let user = metadata.uid();
        return refuse(format!(
            "it belongs to user {user}, and the node runs as user {us}; choose another, or \
             `chown` it if that user is trusted with every file"
        ));
    }
    let mut is_empty = true;
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        let name = entry.file_name();
        is_empty &= super::holds_no_data(&name);
        match entry.metadata().map(|it| it.uid()) {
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
        let root = root.display();
        return refuse(format!(
            "other users can write to it; if it is the right directory, run `chmod 700 {root}`"
        ));
    }
    Ok(is_empty && metadata.mode() & 0o077 != 0)
}
