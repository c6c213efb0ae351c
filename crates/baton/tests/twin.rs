//! Several mounts must behave like one local disk. Each random call is made on some mount and on a
//! twin tree in a local directory, and the two must answer alike.
//!
//! Calls come one at a time, so there is exactly one right answer. Descriptors stay open for long,
//! and every mount keeps looking at everything, so each change meets warm caches everywhere.
//! `BATON_TWIN_SEED` repeats a run, and `BATON_TWIN_SECONDS` lengthens it.

mod common;

use std::{
    collections::VecDeque,
    env,
    fs::{self, File, Metadata, Permissions},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, Write},
    os::unix::fs::{DirEntryExt, FileExt, MetadataExt, PermissionsExt, lchown, symlink},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use common::Cluster;
use fastrand::Rng;
use rustix::fs::{CWD, FallocateFlags, Mode, OFlags, RenameFlags, SeekFrom, XattrFlags};

const MOUNTS: usize = 3;
const SLOTS: usize = 8;
const DIRS: [&str; 5] = ["", "p/", "q/", "p/q/", "q/p/"];
const FILES: [&str; 3] = ["a", "b", "c"];
/// Past the first chunk's end.
const LARGEST: f64 = 5e6;
const CALLS_SHOWN: usize = 60;

#[derive(Debug)]
enum Call {
    Path(String, PathCall),
    Open { slot: usize, path: String, flags: OFlags },
    Descriptor(usize, DescriptorCall),
}

#[derive(Debug)]
enum PathCall {
    Look,
    Read,
    /// Reads with `sendfile`, which always goes through the page cache.
    Send,
    List,
    Mkdir,
    Rmdir,
    Unlink,
    Rename(String, RenameFlags),
    Link(String),
    Symlink(String),
    Chmod(u32),
    Chown(u32),
    SetXattr(u8),
    RemoveXattr,
}

#[derive(Debug)]
enum DescriptorCall {
    Stat,
    SeekEnd,
    Read { offset: u64, len: usize },
    Write { offset: u64, len: usize, seed: u64 },
    Resize(u64),
    Fallocate { flags: FallocateFlags, offset: u64, len: u64 },
}

fn some_size(rng: &mut Rng) -> u64 {
    let size = LARGEST.powf(rng.f64()) as u64;
    if rng.u8(..4) == 0 { size.next_multiple_of(4096) } else { size }
}

fn some_file(rng: &mut Rng) -> String {
    format!("{}{}", DIRS[rng.usize(..DIRS.len())], FILES[rng.usize(..FILES.len())])
}

fn some_dir(rng: &mut Rng) -> String {
    DIRS[rng.usize(1..DIRS.len())].trim_end_matches('/').into()
}

fn some_call(rng: &mut Rng) -> Call {
    use PathCall::*;
    let modes = [RenameFlags::empty(), RenameFlags::NOREPLACE, RenameFlags::EXCHANGE];
    let (slot, mode) = (rng.usize(..SLOTS), modes[rng.usize(..modes.len())]);
    let (file, dir) = (some_file(rng), some_dir(rng));
    let either = if rng.u8(..4) == 0 { dir.clone() } else { file.clone() };
    match rng.u8(..100) {
        0..20 => Call::Path(either, Look),
        20..27 => Call::Path(file, Read),
        27..30 => Call::Path(file, Send),
        30..36 => Call::Path(DIRS[rng.usize(..DIRS.len())].into(), List),
        36..39 => Call::Path(dir, Mkdir),
        39 => Call::Path(dir, Rmdir),
        40..43 => Call::Path(file, Unlink),
        43..47 => Call::Path(file, Rename(some_file(rng), mode)),
        47..49 => Call::Path(dir, Rename(some_dir(rng), mode)),
        49 => Call::Path(either, Rename(if rng.bool() { some_dir(rng) } else { file }, mode)),
        50..52 => Call::Path(file, Link(some_file(rng))),
        52 => Call::Path(file, Symlink(FILES[rng.usize(..FILES.len())].into())),
        53 => Call::Path(either, Chmod(rng.u32(0o700..=0o777))),
        54 => Call::Path(either, Chown(rng.u32(..3))),
        55 => Call::Path(either, SetXattr(rng.u8(..))),
        56 => Call::Path(either, RemoveXattr),
        57..63 => Call::Open { slot, path: file, flags: some_flags(rng) },
        _ => Call::Descriptor(slot, some_descriptor_call(rng)),
    }
}

fn some_flags(rng: &mut Rng) -> OFlags {
    let access = [OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR, OFlags::RDWR][rng.usize(..4)];
    let extras = [OFlags::TRUNC, OFlags::APPEND, OFlags::EXCL, OFlags::DSYNC];
    extras.into_iter().filter(|_| rng.u8(..5) == 0).fold(access | OFlags::CREATE, OFlags::union)
}

fn some_descriptor_call(rng: &mut Rng) -> DescriptorCall {
    let keep = FallocateFlags::KEEP_SIZE;
    let kinds = [FallocateFlags::empty(), FallocateFlags::PUNCH_HOLE | keep, keep];
    let (offset, len) = (some_size(rng) - 1, some_size(rng));
    match rng.u8(..20) {
        0..2 => DescriptorCall::Stat,
        2..4 => DescriptorCall::SeekEnd,
        4..11 => DescriptorCall::Read { offset, len: len as usize },
        11..16 => DescriptorCall::Write { offset, len: len as usize, seed: rng.u64(..) },
        16..19 => DescriptorCall::Resize(offset),
        _ => DescriptorCall::Fallocate { flags: kinds[rng.usize(..kinds.len())], offset, len },
    }
}

fn digest(bytes: &[u8]) -> String {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    format!("{} bytes, {:x}", bytes.len(), hasher.finish())
}

/// What POSIX fixes. A directory's size is each file system's own affair.
fn describe(meta: &Metadata) -> String {
    let size = if meta.is_dir() { 0 } else { meta.len() };
    format!("{:o} {}:{} {} links, {size} bytes", meta.mode(), meta.uid(), meta.gid(), meta.nlink())
}

fn look(path: &Path) -> io::Result<String> {
    let (meta, mut value) = (fs::symlink_metadata(path)?, [0; 8]);
    let xattr = rustix::fs::lgetxattr(path, "user.x", &mut value);
    Ok(format!("{} {:?} {xattr:?} {value:?}", describe(&meta), fs::read_link(path).ok()))
}

fn send(path: &Path) -> io::Result<String> {
    let (source, copy) = (File::open(path)?, tempfile::NamedTempFile::new_in("/dev/shm")?);
    if !source.metadata()?.is_dir() {
        while rustix::fs::sendfile(&copy, &source, None, 1 << 20)? > 0 {}
    }
    Ok(digest(&fs::read(&copy)?))
}

fn list(path: &Path) -> io::Result<String> {
    let mut lines = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let (name, kind, meta) = (entry.file_name(), entry.file_type()?, entry.metadata()?);
        let agrees = entry.ino() == meta.ino() && kind == meta.file_type();
        lines.push(format!("{name:?} {} {agrees}", describe(&meta)));
    }
    lines.sort();
    Ok(lines.join("; "))
}

/// One of the two trees.
#[derive(Default)]
struct Side {
    open: [Option<File>; SLOTS],
}

impl Side {
    fn make(&mut self, root: &Path, call: &Call) -> Result<String, Option<i32>> {
        let answer = match call {
            Call::Path(path, call) => on_path(root, &root.join(path), call),
            Call::Open { slot, path, flags } => {
                let opened = rustix::fs::open(root.join(path), *flags, Mode::from_raw_mode(0o644));
                opened
                    .map(|file| self.open[*slot] = Some(file.into()))
                    .map(|()| String::new())
                    .map_err(io::Error::from)
            }
            Call::Descriptor(slot, call) => self.open[*slot]
                .as_ref()
                .map_or(Ok(String::new()), |file| on_descriptor(file, call)),
        };
        answer.map_err(|error| error.raw_os_error())
    }
}

fn on_path(root: &Path, path: &Path, call: &PathCall) -> io::Result<String> {
    match call {
        PathCall::Look => return look(path),
        PathCall::Read => return Ok(digest(&fs::read(path)?)),
        PathCall::Send => return send(path),
        PathCall::List => return list(path),
        PathCall::Mkdir => fs::create_dir(path)?,
        PathCall::Rmdir => fs::remove_dir(path)?,
        PathCall::Unlink => fs::remove_file(path)?,
        PathCall::Rename(to, mode) => {
            rustix::fs::renameat_with(CWD, path, CWD, root.join(to), *mode)?
        }
        PathCall::Link(to) => fs::hard_link(path, root.join(to))?,
        PathCall::Symlink(target) => symlink(target, path)?,
        PathCall::Chmod(mode) => fs::set_permissions(path, Permissions::from_mode(*mode))?,
        PathCall::Chown(id) => lchown(path, Some(*id), Some(*id))?,
        PathCall::SetXattr(byte) => {
            rustix::fs::setxattr(path, "user.x", &[*byte], XattrFlags::empty())?
        }
        PathCall::RemoveXattr => rustix::fs::removexattr(path, "user.x")?,
    }
    Ok(String::new())
}

fn on_descriptor(mut file: &File, call: &DescriptorCall) -> io::Result<String> {
    match *call {
        DescriptorCall::Stat => return Ok(describe(&file.metadata()?)),
        DescriptorCall::SeekEnd => return Ok(rustix::fs::seek(file, SeekFrom::End(0))?.to_string()),
        DescriptorCall::Read { offset, len } => {
            let mut bytes = vec![0; len];
            let count = file.read_at(&mut bytes, offset)?;
            return Ok(digest(&bytes[..count]));
        }
        DescriptorCall::Write { offset, len, seed } => {
            let mut bytes = vec![0; len];
            Rng::with_seed(seed).fill(&mut bytes);
            match rustix::fs::fcntl_getfl(file)?.contains(OFlags::APPEND) {
                true => file.write_all(&bytes)?,
                false => file.write_all_at(&bytes, offset)?,
            }
            // Only then must `stat` on another node show it.
            file.sync_data()?;
        }
        DescriptorCall::Resize(size) => file.set_len(size)?,
        DescriptorCall::Fallocate { flags, offset, len } => {
            rustix::fs::fallocate(file, flags, offset, len)?;
        }
    }
    Ok(String::new())
}

fn setting(name: &str) -> Option<u64> {
    env::var(name).ok().map(|value| value.parse().expect("a number"))
}

#[test]
fn three_mounts_answer_as_one_local_disk_does() {
    let chosen = setting("BATON_TWIN_SEED").map(|seed| vec![seed]);
    chosen.unwrap_or_else(|| baton_testkit::seeds("twin")).into_iter().for_each(compare);
}

fn compare(seed: u64) {
    let length = Duration::from_secs(setting("BATON_TWIN_SECONDS").unwrap_or(10));
    let cluster = Cluster::empty_for(length + Duration::from_secs(600));
    cluster.dev("up", &[]);
    let local = tempfile::tempdir_in("/dev/shm").unwrap();
    let mounts: Vec<PathBuf> = (0..MOUNTS).map(|node| cluster.mount(node)).collect();
    let (mut ours, mut theirs) = (Side::default(), Side::default());
    let (mut rng, mut recent, start) = (Rng::with_seed(seed), VecDeque::new(), Instant::now());

    let mut calls = 0;
    while start.elapsed() < length {
        let (mount, call) = (rng.usize(..MOUNTS), some_call(&mut rng));
        let (got, wanted) = (ours.make(&mounts[mount], &call), theirs.make(local.path(), &call));
        calls += 1;
        recent.push_back(format!("\n{calls}: mount {mount}: {call:?} -> {got:?}"));
        recent.drain(..recent.len().saturating_sub(CALLS_SHOWN));
        assert_eq!(got, wanted, "seed {seed}:{}", recent.iter().cloned().collect::<String>());
    }
    println!("{calls} calls agreed");
    drop(ours);
    cluster.sh("baton fsck");
}
