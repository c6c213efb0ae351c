//! An open directory, through which its entries are reached by one name each. So a walk never
//! follows a link that somebody has put in the place of a directory.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File, Metadata},
    io,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::ffi::OsStrExt,
    },
    path::Path,
};

use rustix::fs::{
    AtFlags, CWD, Dir, FileType, Mode, OFlags, StatxAttributes, StatxFlags, openat, statat, statx,
};

/// No path that a system call takes is deeper.
const DEPTH_MAX: usize = 2048;

pub struct Directory(File);

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Directory {
    /// For a path that the user gave, whose links are followed.
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::open(CWD, path.as_os_str(), OFlags::empty())
    }

    pub fn child(&self, name: &OsStr) -> io::Result<Self> {
        Self::open(self.as_fd(), name, OFlags::NOFOLLOW)
    }

    fn open(from: BorrowedFd, path: &OsStr, more: OFlags) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC | more;
        Ok(Self(openat(from, path, flags, Mode::empty())?.into()))
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.0.metadata()
    }

    /// A device number would miss a bind mount.
    pub fn is_mount_point(&self) -> io::Result<bool> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let attributes = statx(self, "", flags, StatxFlags::empty())?.stx_attributes;
        Ok(attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    pub fn kind_of(&self, name: &OsStr) -> io::Result<FileType> {
        Ok(FileType::from_raw_mode(statat(self, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode))
    }

    /// Only this takes the right to read it.
    pub fn reopen(&self) -> io::Result<File> {
        Ok(openat(self, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    pub fn entries(&self) -> io::Result<Vec<(OsString, FileType)>> {
        let mut entries = Vec::new();
        for entry in Dir::new(self.reopen()?)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            match entry.file_type() {
                _ if name == "." || name == ".." => {}
                FileType::Unknown => entries.push((name.into(), self.kind_of(name)?)),
                kind => entries.push((name.into(), kind)),
            }
        }
        Ok(entries)
    }
}

/// A path's directory and its last name, as they were typed. [`Path::file_name`] would take `a/.` for `a`.
pub fn split(path: &Path) -> (&Path, &OsStr) {
    let mut bytes = path.as_os_str().as_bytes();
    while let Some(shorter @ [_, ..]) = bytes.strip_suffix(b"/") {
        bytes = shorter;
    }
    let start = bytes.iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1);
    let (dir, name): (&[u8], &[u8]) = match bytes.split_at(start) {
        (b"", name) => (b".", name),
        (root, b"") => (root, b"."),
        both => both,
    };
    (OsStr::from_bytes(dir).as_ref(), OsStr::from_bytes(name))
}

pub fn has_slash(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(b"/")
}

/// Descriptors know no limit on depth, but the stack does.
pub fn limit_depth(path: &Path) -> io::Result<()> {
    match path.iter().count() <= DEPTH_MAX {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "it is over {DEPTH_MAX} directories deep; move it nearer to the top"
        ))),
    }
}

/// As [`fs::symlink_metadata`], for a path of any length.
pub fn metadata_at(path: &Path) -> io::Result<Metadata> {
    if path.as_os_str().len() < libc::PATH_MAX as usize {
        return fs::symlink_metadata(path);
    }
    let ((dir, name), here) = (split(path), Directory::at(".".as_ref())?);
    let enter = |dir: Directory, step| Directory::open(dir.as_fd(), step, OFlags::empty());
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    File::from(openat(dir.iter().try_fold(here, enter)?, name, flags, Mode::empty())?).metadata()
}
