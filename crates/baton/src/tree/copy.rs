//! Copying and comparing one inode of any type.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, chown, symlink},
    path::Path,
};

use indicatif::ProgressBar;
use rustix::{
    fs::{
        AtFlags, CWD, FileType, Mode, SeekFrom, Timespec, Timestamps, XattrFlags, chmod, mknodat,
        removexattr, seek, setxattr, utimensat,
    },
    io::Errno,
    process::geteuid,
};

use super::{BLOCK, foreign::ACCESS_ACL, held::Held};

/// Makes `to`, which must not exist.
pub fn contents(original: &Held, to: &Path, bar: &ProgressBar) -> io::Result<Held> {
    if !original.metadata.is_file() {
        match FileType::from_raw_mode(original.mode) {
            FileType::Symlink => symlink(original.target()?, to)?,
            kind => mknodat(CWD, to, kind, Mode::RUSR, original.metadata.rdev())?,
        }
        let copy = Held::at(to)?;
        if copy.metadata.nlink() == 0 {
            return Err(Errno::NOENT.into());
        }
        let is_ours = copy.metadata.uid() == geteuid().as_raw() && copy.metadata.nlink() == 1;
        return if is_ours { Ok(copy) } else { Err(io::Error::other("its copy was swapped")) };
    }
    let source = File::open(original.path())?;
    let copy =
        OpenOptions::new().write(true).create_new(true).mode(draft_mode(original)).open(to)?;
    bytes(&source, &copy, bar)?;
    Held::of(copy)
}

/// Others get only what the original gives everybody, and no right to write. For most files that is
/// their final mode, which saves a commit.
fn draft_mode(original: &Held) -> u32 {
    let mode = original.mode;
    let has_list = original.xattrs.contains_key(ACCESS_ACL);
    let everybodys = if has_list { 0 } else { mode >> 6 & mode >> 3 & mode & 0o5 };
    0o600 | (everybodys * 0o111)
}

/// Fills an empty file, and saves it. Blocks of zeros become holes.
pub fn bytes(source: &File, copy: &File, bar: &ProgressBar) -> io::Result<()> {
    let (mut block, mut size, mut written_to) = (Vec::new(), 0, 0);
    while read_block(source, &mut block)? {
        let mut end = size + block.len() as u64;
        if is_zeros(&block) {
            end = skip_hole(&[source], end)?;
        } else {
            copy.write_all_at(&block, size)?;
            written_to = end;
        }
        bar.inc(end - size);
        size = end;
    }
    if written_to < size {
        copy.set_len(size)?;
    }
    copy.sync_data()
}

pub fn compare_contents(original: &Held, copy: &Held) -> io::Result<()> {
    let differs = || io::Error::other("its copy has other contents; did it change meanwhile?");
    if shape(original) != shape(copy)
        || original.metadata.is_symlink() && original.target()? != copy.target()?
    {
        return Err(differs());
    }
    if original.metadata.is_file()
        && !are_equal(&File::open(original.path())?, &File::open(copy.path())?)?
    {
        return Err(differs());
    }
    Ok(())
}

pub fn are_equal(source: &File, copy: &File) -> io::Result<bool> {
    let (mut wanted, mut found, mut at) = (Vec::new(), Vec::new(), 0);
    while read_block(source, &mut wanted)? | read_block(copy, &mut found)? {
        if wanted != found {
            return Ok(false);
        }
        at += found.len() as u64;
        if is_zeros(&found) {
            at = skip_hole(&[source, copy], at)?;
        }
    }
    Ok(true)
}

fn is_zeros(block: &[u8]) -> bool {
    block.iter().all(|byte| *byte == 0)
}

/// Moves the files from `at` to where any of them next has data or ends, and gives that place.
fn skip_hole(files: &[&File], at: u64) -> io::Result<u64> {
    let mut next = u64::MAX;
    for file in files {
        // This comes first, or what is appended meanwhile would be skipped.
        let size = file.metadata()?.len();
        next = next.min(match seek(file, SeekFrom::Data(at)) {
            Ok(data) => data,
            Err(Errno::NXIO) => size,
            // It is read instead, which shows any real fault.
            Err(_) => at,
        });
    }
    next = next.max(at);
    for file in files {
        match seek(file, SeekFrom::Start(next)) {
            Ok(_) | Err(Errno::SPIPE) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(next)
}

/// False at the end of the file.
fn read_block(file: &File, block: &mut Vec<u8>) -> io::Result<bool> {
    block.clear();
    Ok(file.take(BLOCK as u64).read_to_end(block)? > 0)
}

/// The type, and a file's size or a device's number.
fn shape(Held { metadata, .. }: &Held) -> (FileType, u64) {
    let kind = FileType::from_raw_mode(metadata.mode());
    match kind {
        FileType::RegularFile => (kind, metadata.len()),
        FileType::BlockDevice | FileType::CharacterDevice => (kind, metadata.rdev()),
        _ => (kind, 0),
    }
}

/// Compares all that can be seen without reading the contents.
pub fn compare_attributes(original: &Held, copy: &Held) -> io::Result<()> {
    let mtime = |it: &Held| (it.metadata.mtime(), it.metadata.mtime_nsec());
    let difference = match access_difference(original, copy) {
        _ if shape(original) != shape(copy) => "type, size or device number",
        Some(difference) => difference,
        None if mtime(original) != mtime(copy) => "mtime",
        None => return Ok(()),
    };
    Err(io::Error::other(format!("its copy has another {difference}")))
}

/// Only root can give files away. Others' copies may have another owner or group, but not where
/// that gives anyone a right.
fn owner_difference(original: &Held, copy: &Held) -> Option<&'static str> {
    let (wanted, found, mode) = (&original.metadata, &copy.metadata, original.mode);
    let runs_as = |bit| wanted.is_file() && mode & bit != 0;
    let owner_counts = keeps_owners() || runs_as(libc::S_ISUID);
    let group_counts = keeps_owners()
        || runs_as(libc::S_ISGID)
        || mode >> 3 & 7 != mode & 7
        || original.xattrs.contains_key(ACCESS_ACL);
    let differences = [
        (owner_counts && wanted.uid() != found.uid(), "owner, which only root can set"),
        (group_counts && wanted.gid() != found.gid(), "group, which only root or a member can set"),
    ];
    differences.into_iter().find_map(|(differs, what)| differs.then_some(what))
}

fn access_difference(original: &Held, copy: &Held) -> Option<&'static str> {
    let differences = [
        (original.mode != copy.metadata.mode(), "mode"),
        (original.xattrs != copy.xattrs, "access control list or extended attribute"),
    ];
    let other = differences.into_iter().find_map(|(differs, what)| differs.then_some(what));
    owner_difference(original, copy).or(other)
}

fn keeps_owners() -> bool {
    geteuid().is_root()
}

/// Whether giving the copy its original's attributes would give it to another user.
pub fn changes_hands(original: &Held, copy: &Held) -> bool {
    keeps_owners() && original.metadata.uid() != copy.metadata.uid()
}

/// Whether that may let anyone into a directory's copy who is shut out of it now.
pub fn opens_up(original: &Held, copy: &Held) -> bool {
    let (wanted, found) = (&original.metadata, &copy.metadata);
    let same_groups = wanted.gid() == found.gid()
        && original.xattrs.get(ACCESS_ACL) == copy.xattrs.get(ACCESS_ACL);
    // What everyone else may do already is no gain for a group.
    let by_group = if same_groups { found.mode() & 0o070 } else { (found.mode() & 0o007) << 3 };
    let allowed = by_group | found.mode() & 0o007;
    changes_hands(original, copy) || keeps_owners() && original.mode & 0o077 & !allowed != 0
}

/// Shuts out of a directory's copy whoever the original shuts out, before anything is put there.
/// Its owner can write to it until it is given its [`attributes`].
pub fn narrow(original: &Held, copy: &Held) -> io::Result<()> {
    let (wanted, found) = (&original.metadata, &copy.metadata);
    let shuts_us_out =
        !keeps_owners() && found.uid() == geteuid().as_raw() && found.mode() & 0o700 != 0o700;
    if access_difference(original, copy).is_none() && !shuts_us_out {
        return Ok(());
    }
    if changes_hands(original, copy) && found.uid() != 0 {
        chown(copy.path(), Some(0), None)?;
    }
    // The group's bits are also the mask of an access control list.
    let same_groups = wanted.gid() == found.gid() && original.xattrs == copy.xattrs;
    let shared = original.mode & found.mode() & if same_groups { 0o077 } else { 0o007 };
    let mode = found.mode() & 0o7000 | 0o700 | shared;
    if mode != found.mode() & 0o7777 || found.uid() != geteuid().as_raw() {
        chmod(copy.path(), Mode::from_raw_mode(mode))?;
    }
    Ok(())
}

/// Makes the copy's attributes equal to the original's, and reads them back.
///
/// A change of owner clears setuid bits and capabilities, so it goes first. The times go last.
pub fn attributes(original: &Held, copy: Held) -> io::Result<Held> {
    let (wanted, to) = (&original.metadata, copy.path());
    // Each of these calls is a commit, even if it changes nothing.
    let mut copy = copy.look_again()?;
    if changes_hands(original, &copy) || wanted.gid() != copy.metadata.gid() {
        match chown(&to, keeps_owners().then(|| wanted.uid()), Some(wanted.gid())) {
            Err(error) if !keeps_owners() && error.kind() == io::ErrorKind::PermissionDenied => {}
            outcome => outcome?,
        }
        copy = copy.look_again()?;
    }
    let refusal = |what| io::Error::other(format!("its copy would have another {what}"));
    // The list and the mode would open the copy to the wrong group, if only for a moment.
    if let Some(what) = owner_difference(original, &copy) {
        return Err(refusal(what));
    }
    extended_attributes(original, &copy)?;
    if !wanted.is_symlink() && (original.mode != copy.mode || original.xattrs != copy.xattrs) {
        chmod(&to, Mode::from_raw_mode(original.mode))?;
    }
    times(original, &copy)?;
    let copy = copy.look_again()?;
    match access_difference(original, &copy) {
        Some(what) => Err(refusal(what)),
        None => Ok(copy),
    }
}

pub fn times(Held { metadata: wanted, .. }: &Held, copy: &Held) -> io::Result<()> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: wanted.atime(), tv_nsec: wanted.atime_nsec() },
        last_modification: Timespec { tv_sec: wanted.mtime(), tv_nsec: wanted.mtime_nsec() },
    };
    Ok(utimensat(CWD, copy.path(), &times, AtFlags::empty())?)
}

/// The copy may have some that the original has lost, or lists that came from its directory.
fn extended_attributes(original: &Held, copy: &Held) -> io::Result<()> {
    let (to, found) = (copy.path(), &copy.xattrs);
    let cannot = |verb, name, error| {
        // That is how the tree's first access control list is refused.
        let hint = if error == Errno::AGAIN { "; see `baton status`" } else { "" };
        io::Error::other(format!("cannot {verb} {}: {error}{hint}", baton_wire::printable(name)))
    };
    for name in found.keys().filter(|name| !original.xattrs.contains_key(*name)) {
        removexattr(&to, &name[..]).map_err(|error| cannot("remove", name, error))?;
    }
    // Backwards, `user.*` comes before the list that may take away our right to set it.
    for (name, value) in original.xattrs.iter().rev() {
        if found.get(name) != Some(value) {
            setxattr(&to, &name[..], value, XattrFlags::empty())
                .map_err(|error| cannot("copy", name, error))?;
        }
    }
    Ok(())
}
