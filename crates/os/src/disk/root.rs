//! The one directory that a node has opened, through which it reaches all its files.
//!
//! A path can come to name another directory, as when a disk is mounted late. A node that went by
//! path would then have its identity on one disk, and its replicas on another.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Dir, Mode, OFlags, open, openat},
    io::Errno,
};

pub(super) struct Root {
    pub(super) dir: File,
    /// What it was opened by.
    pub(super) path: PathBuf,
}

impl AsFd for Root {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.dir.as_fd()
    }
}

impl Root {
    pub(super) fn at(path: &Path) -> io::Result<Self> {
        let dir = open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { dir: dir.into(), path: path.into() })
    }

    /// `""` is the directory itself. A new file is its owner's alone.
    pub(super) fn open(&self, path: &str, flags: OFlags) -> Result<File, Errno> {
        let path = if path.is_empty() { "." } else { path };
        openat(self, path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR).map(File::from)
    }

    pub(super) fn names_in(&self, dir: &str) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in Dir::new(self.open(dir, OFlags::DIRECTORY)?)? {
            match entry?.file_name().to_bytes() {
                b"." | b".." => {}
                name => names.push(OsStr::from_bytes(name).into()),
            }
        }
        Ok(names)
    }

    pub(super) fn check_place(&self) -> io::Result<()> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        match fs::metadata(&self.path).map(identity) {
            Ok(there) if there == identity(self.dir.metadata()?) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(
                "that is no longer the directory that the node started on. If its disk was mounted \
                 late, just restart the node",
            )),
        }
    }
}
