//! Copying and comparing one entry of any type, never following a symlink.

use std::{
    fs::{self, File, Metadata, OpenOptions},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, lchown, symlink},
    path::Path,
};

use indicatif::ProgressBar;
use rustix::{
    fs::{
        AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags, chmod, lgetxattr,
        llistxattr, lsetxattr, mknodat, utimensat,
    },
    io::Errno,
};

use super::BLOCK;

/// Linux's limit on one attribute, and on the list of their names.
const XATTR_MAX: usize = 64 * 1024;

/// Makes `to`, which must not exist. Only its owner can read it until it has its attributes.
pub fn contents(from: &Path, to: &Path, original: &Metadata, bar: &ProgressBar) -> io::Result<()> {
    if original.is_symlink() {
        return symlink(fs::read_link(from)?, to);
    }
    if !original.is_file() {
        let kind = FileType::from_raw_mode(original.mode());
        return Ok(mknodat(CWD, to, kind, Mode::RUSR, original.rdev())?);
    }
    let source = File::open(from)?;
    let copy = OpenOptions::new().write(true).create_new(true).mode(0o600).open(to)?;
    let (mut block, mut size, mut written_to) = (Vec::new(), 0, 0);
    while read_block(&source, &mut block)? {
        if block.iter().any(|byte| *byte != 0) {
            copy.write_all_at(&block, size)?;
            written_to = size + block.len() as u64;
        }
        size += block.len() as u64;
        bar.inc(block.len() as u64);
    }
    if written_to < size {
        copy.set_len(size)?;
    }
    copy.sync_data()
}

pub fn compare(from: &Path, to: &Path, original: &Metadata) -> io::Result<()> {
    let differs = || io::Error::other("its copy has other contents; did it change meanwhile?");
    if original.is_symlink() && fs::read_link(from)? != fs::read_link(to)? {
        return Err(differs());
    }
    if original.is_file() {
        let (source, copy) = (File::open(from)?, File::open(to)?);
        let (mut wanted, mut found) = (Vec::new(), Vec::new());
        while read_block(&source, &mut wanted)? | read_block(&copy, &mut found)? {
            if wanted != found {
                return Err(differs());
            }
        }
    }
    Ok(())
}

/// False at the end of the file.
fn read_block(file: &File, block: &mut Vec<u8>) -> io::Result<bool> {
    block.clear();
    Ok(file.take(BLOCK as u64).read_to_end(block)? > 0)
}

/// Only root can give files away.
pub fn keeps_owners() -> bool {
    rustix::process::geteuid().is_root()
}

/// A change of owner clears setuid bits and capabilities, so it goes first. The times go last.
pub fn attributes(from: &Path, to: &Path, original: &Metadata) -> io::Result<()> {
    if keeps_owners() {
        lchown(to, Some(original.uid()), Some(original.gid()))?;
    }
    extended_attributes(from, to)?;
    if !original.is_symlink() {
        chmod(to, Mode::from_raw_mode(original.mode()))?;
    }
    let times = Timestamps {
        last_access: Timespec { tv_sec: original.atime(), tv_nsec: original.atime_nsec() },
        last_modification: Timespec { tv_sec: original.mtime(), tv_nsec: original.mtime_nsec() },
    };
    Ok(utimensat(CWD, to, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

fn extended_attributes(from: &Path, to: &Path) -> io::Result<()> {
    let (mut names, mut value) = (vec![0; XATTR_MAX], vec![0; XATTR_MAX]);
    let len = match llistxattr(from, &mut names[..]) {
        Err(Errno::OPNOTSUPP) => 0,
        result => result?,
    };
    let is_kept = |name: &&[u8]| !name.is_empty() && *name != baton_fuse::SELINUX_LABEL;
    for name in names[..len].split(|byte| *byte == 0).filter(is_kept) {
        let len = lgetxattr(from, name, &mut value[..])?;
        lsetxattr(to, name, &value[..len], XattrFlags::empty()).map_err(|error| {
            io::Error::other(format!("cannot copy {}: {error}", String::from_utf8_lossy(name)))
        })?;
    }
    Ok(())
}
