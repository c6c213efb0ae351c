//! Working in a directory by its descriptor, so that no path is too long and no link is followed.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    path::Path,
};

use baton_wire::{
    acl::DEFAULT_LIST,
    fs::{Kind, Name, Timestamp},
    premise::ACCESS_LIST,
    printable,
};
use rustix::{
    fs::{self, AtFlags, CWD, FileType, Gid, Mode, OFlags, Stat, Timespec, Timestamps, Uid},
    io::Errno,
};

use crate::record::{Attributes, Record};

const XATTR_LIST_MAX: usize = 64 << 10;
/// Mounts do not list these, and no other file system takes them.
const OWN_ATTRIBUTES: &[u8] = b"system.baton.";
const AS_DIRECTORY: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);
const AS_IT_IS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);

pub struct Dir(pub OwnedFd);

impl Dir {
    /// This one path is the operator's, so its links are followed.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(fs::open(path, AS_DIRECTORY, Mode::empty())?))
    }

    pub fn enter(&self, name: &[u8]) -> io::Result<Self> {
        Ok(Self(fs::openat(&self.0, name, AS_DIRECTORY | AS_IT_IS, Mode::empty())?))
    }

    pub fn descend(&self, way: &[Name]) -> io::Result<Self> {
        way.iter().try_fold(self.enter(b".")?, |dir, name| {
            name.check().map_err(io::Error::other)?;
            dir.enter(&name.0)
        })
    }

    /// Only its owner can enter it. It may exist.
    pub fn make(&self, name: &[u8]) -> io::Result<Self> {
        match fs::mkdirat(&self.0, name, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => self.enter(name),
            Err(error) => Err(error.into()),
        }
    }

    pub fn make_all(&self, way: &[Name]) -> io::Result<Self> {
        way.iter().try_fold(self.enter(b".")?, |dir, name| dir.make(&name.0))
    }

    pub fn stat(&self, name: &[u8]) -> io::Result<Option<Stat>> {
        match fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    pub fn names(&self) -> io::Result<Vec<Name>> {
        let entries = fs::Dir::read_from(&self.0)?.collect::<Result<Vec<_>, _>>()?;
        Ok(entries.iter().filter_map(|it| Name::new(it.file_name().to_bytes()).ok()).collect())
    }

    /// A regular file.
    pub fn file(&self, name: &[u8], flags: OFlags) -> io::Result<File> {
        let flags = flags | AS_IT_IS | OFlags::NONBLOCK | OFlags::NOCTTY;
        let file = File::from(fs::openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?);
        match flags.contains(OFlags::EXCL) || file.metadata()?.is_file() {
            true => Ok(file),
            false => Err(io::Error::other("it is not a regular file")),
        }
    }

    /// Replaces what an earlier attempt has left.
    pub fn create(&self, name: &[u8]) -> io::Result<File> {
        let create = || self.file(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL);
        match create() {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                self.remove(name).and_then(|()| create())
            }
            created => created,
        }
    }

    /// Makes what is neither a file nor a directory, and gives a descriptor that only names it.
    pub fn create_special(&self, name: &[u8], kind: Kind, record: &Record) -> io::Result<OwnedFd> {
        self.remove(name)?;
        let wanted = match kind {
            Kind::Symlink => FileType::Symlink,
            Kind::Socket => FileType::Socket,
            Kind::CharDevice => FileType::CharacterDevice,
            Kind::BlockDevice => FileType::BlockDevice,
            _ => FileType::Fifo,
        };
        match kind {
            Kind::Symlink => fs::symlinkat(&record.target[..], &self.0, name)?,
            _ => fs::mknodat(&self.0, name, wanted, Mode::RUSR, record.rdev.into())?,
        }
        let made = fs::openat(&self.0, name, OFlags::PATH | AS_IT_IS, Mode::empty())?;
        let found = fs::fstat(&made)?;
        match type_of(&found) == wanted && found.st_nlink == 1 {
            true => Ok(made),
            false => Err(io::Error::other("somebody replaced it as it was being made")),
        }
    }

    /// It need not exist.
    pub fn remove(&self, name: &[u8]) -> io::Result<()> {
        match fs::unlinkat(&self.0, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            done => Ok(done?),
        }
    }

    pub fn rename(&self, name: &[u8], to: &Self, new: &[u8]) -> io::Result<()> {
        Ok(fs::renameat(&self.0, name, &to.0, new)?)
    }

    pub fn link(&self, name: &[u8], to: &Self, new: &[u8]) -> io::Result<()> {
        Ok(fs::linkat(&self.0, name, &to.0, new, AtFlags::empty())?)
    }
}

pub fn type_of(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

pub fn is_same_inode(one: &Stat, other: &Stat) -> bool {
    (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino)
}

pub fn shown(way: &[Name]) -> String {
    printable(&Vec::from_iter(way.iter().map(|it| &it.0[..])).join(&b'/'))
}

pub fn below(way: &[Name], name: &Name) -> Vec<Name> {
    way.iter().chain([name]).cloned().collect()
}

/// It leads to the inode itself, even if that is a symbolic link. Most calls refuse a descriptor for one of those.
fn path_of(inode: &impl AsFd) -> String {
    format!("/proc/self/fd/{}", inode.as_fd().as_raw_fd())
}

/// Gives an inode its owner, extended attributes, mode and times, and says whether it took them all.
/// If it does not take its owner or its access control list, its mode could give somebody a right. So it stays private.
pub fn dress(inode: &impl AsFd, kind: Kind, attributes: &Attributes) -> io::Result<bool> {
    let (path, Attributes { mode, uid, gid, xattrs, .. }) = (path_of(inode), attributes);
    let mut has_rights = rustix::process::geteuid().is_root() && {
        let (uid, gid) = (Uid::from_raw_unchecked(*uid), Gid::from_raw_unchecked(*gid));
        fs::chownat(inode, "", Some(uid), Some(gid), AtFlags::EMPTY_PATH).is_ok()
    };
    let is_list = |name: &[u8]| name == ACCESS_LIST || name == DEFAULT_LIST;
    let mut present = Vec::with_capacity(XATTR_LIST_MAX);
    let _ = fs::listxattr(&path, rustix::buffer::spare_capacity(&mut present));
    for name in present.split(|it| *it == 0) {
        // The machine's own label stays.
        if !matches!(name, b"" | b"security.selinux") && !xattrs.iter().any(|it| it.0 == name) {
            has_rights &= fs::removexattr(&path, name).is_ok() || !is_list(name);
        }
    }
    let mut has_others = true;
    for (name, value) in xattrs {
        let is_set = (has_rights || !is_list(name))
            && fs::setxattr(&path, &name[..], value, fs::XattrFlags::empty()).is_ok();
        if !is_set {
            // An old value would pass for the tree's.
            let _ = fs::removexattr(&path, &name[..]);
        }
        match is_list(name) {
            true => has_rights = is_set,
            false => has_others &= is_set || name.starts_with(OWN_ATTRIBUTES),
        }
    }
    if kind != Kind::Symlink {
        let private = if kind == Kind::Dir { 0o700 } else { mode & 0o100 | 0o600 };
        fs::chmod(&path, Mode::from_raw_mode(if has_rights { *mode } else { private }.into()))?;
    }
    set_times(inode, attributes)?;
    Ok(has_rights && has_others)
}

pub fn set_times(inode: &impl AsFd, attributes: &Attributes) -> io::Result<()> {
    let time = |it: Timestamp| Timespec { tv_sec: it.secs, tv_nsec: it.nanos.into() };
    let times = Timestamps {
        last_access: time(attributes.atime),
        last_modification: time(attributes.mtime),
    };
    Ok(fs::utimensat(CWD, path_of(inode), &times, AtFlags::empty())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attribute_whose_new_value_is_refused_does_not_keep_the_old_one() {
        let file = tempfile::tempfile().unwrap();
        // No file system takes more than 64 KiB.
        for (len, is_there) in [(8, true), (70_000, false)] {
            let xattrs = vec![("user.state".into(), vec![b'x'; len].into())];
            dress(&file, Kind::File, &Attributes { mode: 0o600, xattrs, ..Attributes::default() })
                .unwrap();
            assert_eq!(fs::fgetxattr(&file, "user.state", &mut [0; 8][..]).is_ok(), is_there);
        }
    }
}
