//! An inode that is held by a descriptor, so that nobody can put another in its place.
//!
//! Root imports trees in which users rename things meanwhile. So a name is looked up only once, in
//! a directory that is held, and never through a symlink. All else is done to the descriptor.

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    fs::{self, File, Metadata},
    io,
    os::{
        fd::AsRawFd,
        unix::{ffi::OsStringExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use baton_fuse::stores_xattr;
use rustix::{
    fs::{Mode, OFlags, getxattr, listxattr, open},
    io::Errno,
};

use super::foreign::{self, LeftBehind};

/// Linux's limit on one attribute, and on the list of their names.
const XATTR_MAX: usize = 64 * 1024;

pub type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;
/// A device and an inode number.
pub type Identity = (u64, u64);

pub struct Held {
    file: File,
    /// The rest is as it was when it was last looked at.
    pub metadata: Metadata,
    /// These two are what a copy of it should have.
    pub mode: u32,
    pub xattrs: Xattrs,
    pub left_behind: LeftBehind,
}

impl Held {
    /// The path's last part is not followed. A device or a pipe is not really opened.
    pub fn at(path: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Self::of(open(path, flags, Mode::empty())?.into())
    }

    pub fn of(file: File) -> io::Result<Self> {
        let (metadata, (xattrs, left_behind)) = (file.metadata()?, Default::default());
        let mut held = Self { mode: metadata.mode(), metadata, file, xattrs, left_behind };
        held.xattrs = held.read_xattrs()?;
        held.left_behind = foreign::leave_behind(&mut held.mode, &mut held.xattrs);
        Ok(held)
    }

    pub fn look_again(self) -> io::Result<Self> {
        Self::of(self.file)
    }

    /// A path that leads to this very inode and no further, even if it is a symlink.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn identity(&self) -> Identity {
        (self.metadata.dev(), self.metadata.ino())
    }

    pub fn child(&self, name: &OsStr) -> io::Result<Self> {
        if !self.metadata.is_dir() {
            return Err(Errno::NOTDIR.into());
        }
        Self::at(&self.path().join(name))
    }

    pub fn child_if_any(&self, name: &OsStr) -> io::Result<Option<Self>> {
        match self.child(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    pub fn names(&self) -> io::Result<Vec<OsString>> {
        fs::read_dir(self.path())?.map(|entry| Ok(entry?.file_name())).collect()
    }

    pub fn target(&self) -> io::Result<PathBuf> {
        let target = rustix::fs::readlinkat(&self.file, c"", Vec::new())?;
        Ok(OsString::from_vec(target.into_bytes()).into())
    }

    /// One that is neither kept nor a list is not read, and has an empty value here.
    fn read_xattrs(&self) -> io::Result<Xattrs> {
        let (path, mut names, mut xattrs) = (self.path(), vec![0; XATTR_MAX], Xattrs::new());
        let len = match listxattr(&path, &mut names[..]) {
            Err(Errno::OPNOTSUPP) => 0,
            result => result?,
        };
        for name in names[..len].split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
            let mut value = Vec::new();
            if stores_xattr(name) || foreign::is_list(name) {
                let mut buffer = vec![0; XATTR_MAX];
                match getxattr(&path, name, &mut buffer[..]) {
                    // NFS lists what the server supports, whether or not this inode has it.
                    Err(Errno::NODATA | Errno::OPNOTSUPP) => continue,
                    len => value.extend(&buffer[..len?]),
                }
            }
            xattrs.insert(name.to_vec(), value);
        }
        Ok(xattrs)
    }
}
