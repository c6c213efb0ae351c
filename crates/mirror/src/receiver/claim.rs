//! Decides whether a directory is this tree's mirror or may become it, and locks it.

use std::{
    ffi::OsString,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::{ffi::OsStringExt, fs::DirBuilderExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_wire::{fs::Name, printable};
use rustix::{fs::OFlags, process::Resource};
use serde::{Deserialize, Serialize};

use crate::{dir::Dir, protocol::Source};

const OWN: &[u8] = b".baton-mirror";
const MARKER: &[u8] = b"mirror.json";
/// Of the marker, the index and all that that names.
const FORMAT: u32 = 1;
/// What an empty file system may show.
const FURNITURE: [&[u8]; 4] = [OWN, b"lost+found", b".zfs", b".snapshot"];
/// For a receiver whose sender has been killed, and which is saving what it has.
const LOCK_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct Marker {
    format: u32,
    id: u32,
    pub source: Source,
}

pub struct Claim {
    pub top: Dir,
    pub own: Dir,
    pub id: u32,
    _lock: File,
}

/// Only its last name may be missing.
pub fn resolve(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    check_mounted(&path)?;
    let real = match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name)))
            if error.kind() == ErrorKind::NotFound && !path.is_symlink() =>
        {
            parent.canonicalize().map(|it| it.join(name))
        }
        (real, _) => real,
    };
    let real = real.with_context(|| format!("cannot find {path:?}; is its disk mounted?"))?;
    check_mounted(&real).map(|()| real)
}

fn check_mounted(path: &Path) -> Result<()> {
    let [wanted, mounted] = ["/etc/fstab", "/proc/self/mounts"].map(fs::read);
    let Ok(mounted) = mounted else { bail!("the receiving end needs /proc") };
    match unmounted(path, &wanted.unwrap_or_default(), &mounted) {
        Some(place) => bail!("/etc/fstab has a disk for {place:?}, which is not mounted"),
        None => Ok(()),
    }
}

fn unmounted(path: &Path, fstab: &[u8], mounts: &[u8]) -> Option<PathBuf> {
    let places = |table: &[u8]| {
        let lines = table.split(|it| *it == b'\n').map(<[u8]>::trim_ascii);
        Vec::from_iter(lines.filter(|it| !it.starts_with(b"#")).filter_map(|line| {
            let field = line.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty()).nth(1)?;
            let field = String::from_utf8_lossy(field).replace(r"\040", " ");
            let place = PathBuf::from(OsString::from_vec(field.into()));
            Some(place).filter(|it| it.has_root())
        }))
    };
    let mounted = places(mounts);
    let mut wanted = places(fstab).into_iter().filter(|it| path.starts_with(it));
    wanted.find(|it| !mounted.contains(&it.canonicalize().unwrap_or(it.clone())))
}

/// None if it is empty or missing. It is an error if it has anything but a mirror.
pub fn look(path: &Path) -> Result<Option<Marker>> {
    match Dir::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        top => look_in(&top.with_context(|| format!("cannot open {path:?}"))?),
    }
}

fn look_in(top: &Dir) -> Result<Option<Marker>> {
    let read =
        own_of(top)?.map(|own| own.file(MARKER, OFlags::RDONLY).and_then(io::read_to_string));
    let text = match read {
        Some(Err(error)) if error.kind() == ErrorKind::NotFound => None,
        text => text.transpose()?,
    };
    let Some(text) = text else {
        return match top.names()?.iter().find(|it| !FURNITURE.contains(&&it.0[..])) {
            Some(name) => bail!(
                "it is not empty, and is no mirror: it has \"{}\". Name an empty directory",
                printable(&name.0)
            ),
            None => Ok(None),
        };
    };
    let marker: Marker = serde_json::from_str(&text).context("its mirror.json is damaged")?;
    ensure!(marker.format == FORMAT, "a later release of baton has made it; install that there");
    Ok(Some(marker))
}

/// Whoever can write to it decides what is deleted and restored.
fn own_of(top: &Dir) -> Result<Option<Dir>> {
    let own = match top.enter(OWN) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        own => own.context("cannot open its .baton-mirror")?,
    };
    let (owner, user) = (rustix::fs::fstat(&own.0)?.st_uid, rustix::process::geteuid().as_raw());
    ensure!(owner == user, "its .baton-mirror belongs to user {owner}, and this is user {user}");
    Ok(Some(own))
}

impl Claim {
    /// With no source, it takes any mirror, and makes none.
    pub fn take(path: &Path, source: Option<&Source>) -> Result<Self> {
        let check = |marker: &Option<Marker>| match (marker, source) {
            (None, None) => bail!("there is no mirror there; is its disk mounted?"),
            (Some(Marker { source: found, .. }), Some(source)) if found != source => {
                let whose = if found.cluster == source.cluster { "this" } else { "another" };
                bail!("it is the mirror of {} in {whose} cluster", found.path)
            }
            _ => Ok(()),
        };
        check(&look(path)?)?;
        if !path.exists() {
            let made = fs::DirBuilder::new().mode(0o700).create(path);
            made.with_context(|| format!("cannot make {path:?}"))?;
        }
        let top = Dir::open(path)?;
        top.make(OWN).with_context(|| format!("cannot write in {path:?}"))?;
        let own = own_of(&top)?.context("it has been removed")?;
        let lock = lock(&own)?;
        let marker = look_in(&top)?;
        check(&marker)?;
        let id = match (marker, source) {
            (None, Some(source)) => mark(&own, source)?,
            (marker, _) => marker.context("it has been removed")?.id,
        };
        Ok(Self { top, own, id, _lock: lock })
    }

    pub fn landmark(&self) -> Result<(u64, Name)> {
        let name = Name(format!("id-{:08x}", self.id).into());
        self.own.file(&name.0, OFlags::CREATE)?;
        Ok((rustix::fs::fstat(&self.own.0)?.st_ino, name))
    }

    /// The greatest length that a file can have here.
    pub fn size_max(&self) -> Result<u64> {
        let limit = rustix::process::getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        let probe = self.own.file(MARKER, OFlags::RDONLY)?;
        // Linux refuses to seek beyond what the file system allows. That takes no room, as `ftruncate` may.
        let fits = |len| {
            len <= limit && rustix::fs::seek(&probe, rustix::fs::SeekFrom::Start(len)).is_ok()
        };
        Ok((0..63)
            .rev()
            .fold(0, |len, bit| if fits(len | 1 << bit) { len | 1 << bit } else { len }))
    }
}

fn lock(own: &Dir) -> Result<File> {
    let file = own.file(b"lock", OFlags::RDWR | OFlags::CREATE)?;
    once_free(|| match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => locked.map(Some).context("cannot lock it"),
    })?;
    Ok(file)
}

/// The attempt gives none while another process has what it locks.
pub fn once_free<T>(mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        if let Some(locked) = attempt()? {
            return Ok(locked);
        }
        ensure!(Instant::now() < deadline, "another `baton mirror` is using it");
        thread::sleep(Duration::from_millis(50));
    }
}

fn mark(own: &Dir, source: &Source) -> Result<u32> {
    let marker = Marker { format: FORMAT, id: fastrand::u32(..), source: source.clone() };
    let mut draft = own.create(b"draft")?;
    draft.write_all(format!("{:#}\n", serde_json::to_value(&marker)?).as_bytes())?;
    draft.sync_all()?;
    own.link(b"draft", own, MARKER).context("its file system must have hard links")?;
    own.remove(b"draft")?;
    Ok(marker.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_of_fstab_must_be_mounted() {
        let fstab =
            b"# /dev/c /old ext4\n/dev/a / ext4\n/dev/s none swap\r\n /dev/b\t/my\\040vault/ xfs";
        let find = |path: &str, mounts: &str| unmounted(path.as_ref(), fstab, mounts.as_bytes());
        assert_eq!(find("/my vault/farm", "a / ext4"), Some("/my vault".into()));
        assert_eq!(find("/my vault/farm", "a / ext4\nb /my\\040vault xfs"), None);
        assert_eq!(find("/my vaults", "a / ext4").or(find("/old", "a / ext4")), None);
    }
}
