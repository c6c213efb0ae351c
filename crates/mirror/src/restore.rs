//! Brings files back from a mirror, through a mount.
//!
//! Each file and directory gets its name only once it has its owner and rights, and a file its bytes. Nothing is
//! overwritten or deleted. So it can be cut short and run again.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use baton_wire::fs::{Kind, Name};
use bytes::Bytes;
use rayon::prelude::*;
use rustix::fs::{self, FileType, OFlags, RenameFlags};

use crate::{
    dir::{self, Dir, below, shown, type_of},
    link::{Broken, Link},
    protocol::{Faults, Opened, Request, Source},
    record::{self, Id, Listing, Record, find},
};

const THREADS: usize = 32;
/// A thread that waits for a part of its job takes up other jobs meanwhile.
const STACK_LEN: usize = 64 << 20;
const READ_LEN: usize = 4 << 20;
const DRAFT_PREFIX: &str = ".baton-mirror-";
const ASIDE_PREFIX: &str = "damaged.";
/// In the repair's record. It lists the paths that have been restored.
const DONE: &[u8] = b"done";
/// In the destination, while it lacks some of the mirror.
pub const UNFINISHED: &[u8] = b".baton-mirror-unfinished";

type Way = Vec<Name>;

#[derive(Debug, Default)]
pub struct Restored {
    pub names: AtomicU64,
    pub bytes: AtomicU64,
    pub faults: Mutex<Faults>,
    /// The paths that the mirror lacks.
    pub missed: Mutex<BTreeSet<String>>,
    /// Where the damaged files are.
    pub aside: Mutex<Option<String>>,
}

pub struct Restore<'a> {
    link: &'a Link,
    root: Dir,
    /// From `root` to the directory that the mirror is of.
    way: Way,
    top: Id,
    time: String,
    done: &'a Restored,
    pool: rayon::ThreadPool,
}

impl<'a> Restore<'a> {
    /// With a source, it refuses any other's mirror.
    pub fn new(
        link: &'a Link,
        (root, way): (&Path, &[Name]),
        source: Option<&Source>,
        done: &'a Restored,
    ) -> Result<Self> {
        ensure!(rustix::process::geteuid().is_root(), "only root can give files their owners");
        if let Some((found, source)) = link.source.as_ref().zip(source) {
            let whose = if found.cluster == source.cluster { "this" } else { "another" };
            ensure!(found == source, "it is the mirror of {} in {whose} cluster", found.path);
        }
        let Opened { state, .. } = link.call_and_wait(&Request::Open(None))?;
        let (_, tops): (Option<Record>, Listing) =
            link.call_and_wait(&Request::Describe(Id::TOP))?;
        let (base, (_, top)) =
            state.base.zip(tops.into_iter().next()).context("no pass has been finished there")?;
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(THREADS).stack_size(STACK_LEN).build()?;
        let root = Dir::open(root).with_context(|| format!("cannot open {root:?}"))?;
        Ok(Self { link, root, way: way.to_vec(), top, time: base.time, done, pool })
    }

    /// When the snapshot that the mirror has was taken.
    pub fn time(&self) -> &str {
        &self.time
    }

    /// Into an empty directory, or one that an earlier call has left unfinished.
    pub fn all(&self) -> Result<()> {
        let dir = self.root.make_all(&self.way)?;
        ensure!(
            dir.stat(UNFINISHED)?.is_some() || dir.names()?.iter().all(|it| it.0 == "lost+found"),
            "the directory to restore into is not empty"
        );
        // It holds off passes, so it must not be gone for a moment.
        if dir.stat(UNFINISHED)?.is_none_or(|it| it.st_uid != 0) {
            dir.create(UNFINISHED)?;
        }
        let (record, _) = self.describe(self.top)?;
        self.dress(&dir.0, Kind::Dir, &record)?;
        self.fill(vec![(self.way.clone(), self.top)], true)?;
        // The files are synced, but not their names.
        let sync = || fs::syncfs(&dir.0).context("cannot sync what has been restored");
        sync()?;
        if self.done.faults.lock().unwrap().count == 0 {
            dir.remove(UNFINISHED)?;
        }
        dir::set_times(&dir.0, &record.attributes)?;
        sync()
    }

    /// Brings back the names that repairs have removed, which these records list. Each is restored once, since
    /// what had survived below it may then be moved back in its place.
    pub fn removed(&self, records: &[Way], paths: &[Way]) -> Result<()> {
        let Some(record) = records.first() else { return Ok(()) };
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::APPEND;
        let mut list = self.root.descend(record)?.file(DONE, flags)?;
        let listed = io::read_to_string(&list)?;
        let (listed, mut wanted, mut lines) =
            (BTreeSet::from_iter(listed.lines()), Vec::new(), String::new());
        for path in paths {
            let way = if self.way.starts_with(path) { &self.way } else { path };
            let line = format!("./{}", shown(way));
            let Some(id) = self.id_at(way)?.filter(|_| !listed.contains(&*line)) else { continue };
            if *way == self.way {
                let (dir, (record, _)) = (self.root.make_all(way)?, self.describe(id)?);
                self.dress(&dir.0, Kind::Dir, &record)?;
            }
            wanted.push((way.clone(), id));
            lines += &(line + "\n");
        }
        self.fill(wanted, false)?;
        if self.done.faults.lock().unwrap().count == 0 {
            list.write_all(lines.as_bytes())?;
        }
        for path in paths {
            let Some((name, way)) = path.split_last() else { continue };
            if !self
                .root
                .descend(way)
                .is_ok_and(|dir| dir.stat(&name.0).is_ok_and(|it| it.is_some()))
            {
                self.miss(path);
            }
        }
        Ok(list.sync_all()?)
    }

    /// Replaces these files, which are given by their inodes and paths, and puts the damaged ones aside.
    pub fn damaged(&self, files: &[(u64, Way)]) -> Result<()> {
        let mut names = BTreeMap::<u64, Vec<&Way>>::new();
        for (ino, path) in files {
            let (name, way) = path.split_last().context("it has no name")?;
            if self.is_aside(&path[0])? {
                continue;
            }
            if self.is_draft(way, name)? {
                // A run was cut short just after it had replaced this one.
                self.put_aside(&self.root.descend(way)?, name, path)?;
            } else {
                names.entry(*ino).or_default().push(path);
            }
        }
        // One at a time, so that a quota needs room for only one more.
        for (ino, paths) in names {
            // Its number finds it wherever it has been moved, and its path finds an earlier file of that name.
            let mut ids = vec![Id::new(ino, Kind::File)];
            for path in &paths {
                ids.extend(self.id_at(path)?.filter(|it| it.kind() == Kind::File));
            }
            let known = self.link.call_and_wait::<Vec<u64>>(&Request::Known(vec![ino]))?;
            match ids.get(usize::from(known.is_empty())) {
                Some(id) => self.name_all(*id, &paths, Some(ino))?,
                None => paths.iter().for_each(|path| self.miss(path)),
            }
        }
        Ok(())
    }

    /// Whether `put_aside` has made this entry of the root. Users may choose any name, but not this owner.
    fn is_aside(&self, name: &Name) -> Result<bool> {
        let number = name.0.strip_prefix(ASIDE_PREFIX.as_bytes());
        let is_ours = |it: fs::Stat| {
            type_of(&it) == FileType::Directory && it.st_uid == 0 && it.st_mode & 0o077 == 0
        };
        Ok(number.is_some_and(|it| it.len() == 8 && it.iter().all(u8::is_ascii_hexdigit))
            && self.root.stat(&name.0)?.is_some_and(is_ours))
    }

    fn is_draft(&self, way: &[Name], name: &Name) -> Result<bool> {
        Ok(name.0.starts_with(DRAFT_PREFIX.as_bytes())
            && self.root.descend(way)?.names()?.iter().any(|it| draft_of(it) == *name))
    }

    fn miss(&self, path: &[Name]) {
        self.done.missed.lock().unwrap().insert(format!("./{}", shown(path)));
    }

    fn describe(&self, id: Id) -> Result<(Record, Listing)> {
        let (record, listing): (Option<Record>, Listing) =
            self.link.call_and_wait(&Request::Describe(id))?;
        ensure!(listing.iter().all(|it| it.0.check().is_ok()), "the mirror's index is damaged");
        Ok((record.context("the mirror has no such file")?, listing))
    }

    fn id_at(&self, path: &[Name]) -> Result<Option<Id>> {
        let Some(within) = path.strip_prefix(&self.way[..]) else { return Ok(None) };
        let mut found = Some(self.top);
        for name in within {
            let Some(dir) = found else { break };
            found = find(&self.describe(dir)?.1, name);
        }
        Ok(found)
    }

    /// Makes whichever of these paths are missing, and all that is missing below them.
    fn fill(&self, mut level: Vec<(Way, Id)>, owns_all: bool) -> Result<()> {
        let (mut files, times) = (BTreeMap::<Id, Vec<Way>>::new(), Mutex::new(Vec::new()));
        while !level.is_empty() {
            let dirs = Vec::from_iter(level.extract_if(.., |it| it.1.is_dir()));
            level.drain(..).for_each(|(path, id)| files.entry(id).or_default().push(path));
            let make = |(path, id): &(Way, Id)| {
                let made = self.describe(*id).and_then(|(record, listing)| {
                    if self.make_dir(path, &record)? || owns_all {
                        times.lock().unwrap().push((path.clone(), record.attributes));
                    }
                    // A file with several names waits until all their directories are there.
                    let linked: BTreeSet<Id> = self.link.call_and_wait(&Request::Linked(*id))?;
                    let entries = listing.iter().map(|(name, id)| (below(path, name), *id));
                    let (later, now): (Vec<_>, Vec<_>) =
                        entries.partition(|(_, id)| id.is_dir() || linked.contains(id));
                    now.par_iter().try_for_each(|(path, id)| self.name_all(*id, &[path], None))?;
                    Ok(later)
                });
                Ok(self.judge(made, path)?.unwrap_or_default())
            };
            level = self
                .pool
                .install(|| dirs.par_iter().map(make).collect::<Result<Vec<_>>>())?
                .concat();
        }
        let name = |(id, paths): (&Id, &Vec<Way>)| self.name_all(*id, &Vec::from_iter(paths), None);
        self.pool.install(|| files.par_iter().try_for_each(name))?;
        let set = |(path, it): &(Way, _)| dir::set_times(&self.root.descend(path)?.0, it);
        Ok(self.pool.install(|| times.lock().unwrap().par_iter().try_for_each(set))?)
    }

    /// Says whether it was missing.
    fn make_dir(&self, path: &[Name], record: &Record) -> Result<bool> {
        let Some((name, way)) = path.split_last() else { return Ok(false) };
        let dir = self.root.descend(way)?;
        if let Some(found) = dir.stat(&name.0)? {
            ensure!(type_of(&found) == FileType::Directory, "something else has its name now");
            return Ok(false);
        }
        let draft = draft_of(name);
        self.dress(&dir.make(&draft.0)?.0, Kind::Dir, record)?;
        fs::renameat_with(&dir.0, &draft.0[..], &dir.0, &name.0[..], RenameFlags::NOREPLACE)?;
        self.done.names.fetch_add(1, Ordering::Relaxed);
        Ok(true)
    }

    /// Gives a file those of these names that are missing, or that mean the damaged inode.
    fn name_all(&self, id: Id, paths: &[&Way], damaged: Option<u64>) -> Result<()> {
        let Some((record, _)) = self.judge(self.describe(id), paths[0])? else { return Ok(()) };
        let mut first = None;
        for path in paths {
            self.judge(self.name(id, &record, path, damaged, &mut first), path)?;
        }
        Ok(())
    }

    fn name(
        &self,
        id: Id,
        record: &Record,
        path: &[Name],
        damaged: Option<u64>,
        first: &mut Option<(Dir, Name)>,
    ) -> Result<()> {
        let (name, way) = path.split_last().context("it has no name")?;
        let (dir, draft) = (self.root.descend(way)?, draft_of(name));
        let found = dir.stat(&name.0)?;
        if found.map(|it| it.st_ino) != damaged {
            // An earlier run may have made it.
            let is_same = |it: fs::Stat| {
                let (wanted, mtime) = (&record.attributes, record.attributes.mtime);
                (it.st_mtime, it.st_mtime_nsec as u32, it.st_uid)
                    == (mtime.secs, mtime.nanos, wanted.uid)
                    && (id.kind() != Kind::File || it.st_size as u64 == record.size)
            };
            if first.is_none() && damaged.is_none() && found.is_some_and(is_same) {
                *first = Some((dir, name.clone()));
            }
            return Ok(());
        }
        let linked = first.as_ref().map(|(other, name)| {
            dir.remove(&draft.0).and_then(|()| other.link(&name.0, &dir, &draft.0))
        });
        match linked {
            Some(Ok(())) => {}
            Some(Err(error)) if error.kind() != ErrorKind::CrossesDevices => {
                return Err(error.into());
            }
            // A link cannot cross a quota's edge.
            _ => self
                .make_file(&dir, &draft, id, record)
                .inspect_err(|_| drop(dir.remove(&draft.0)))?,
        }
        let how = if damaged.is_some() { RenameFlags::EXCHANGE } else { RenameFlags::NOREPLACE };
        fs::renameat_with(&dir.0, &draft.0[..], &dir.0, &name.0[..], how)?;
        if damaged.is_some() {
            self.put_aside(&dir, &draft, path)?;
        }
        *first = Some((dir, name.clone()));
        self.done.names.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn make_file(&self, dir: &Dir, name: &Name, id: Id, record: &Record) -> Result<()> {
        if id.kind() != Kind::File {
            return self.dress(&dir.create_special(&name.0, id.kind(), record)?, id.kind(), record);
        }
        let file = dir.create(&name.0)?;
        let pieces = Vec::from_iter(record::pieces(&record.data(), READ_LEN));
        let copy = |piece: &std::ops::Range<u64>| {
            let (offset, len) = (piece.start, (piece.end - piece.start) as u32);
            let bytes: Bytes = self.link.call_and_wait(&Request::Read { id, offset, len })?;
            file.write_all_at(&bytes, offset)?;
            self.done.bytes.fetch_add(len.into(), Ordering::Relaxed);
            anyhow::Ok(())
        };
        self.pool.install(|| pieces.par_iter().try_for_each(copy))?;
        if pieces.last().map_or(0, |it| it.end) != record.size {
            file.set_len(record.size)?;
        }
        self.dress(&file, Kind::File, record)?;
        Ok(file.sync_all()?)
    }

    fn dress(&self, inode: &impl std::os::fd::AsFd, kind: Kind, record: &Record) -> Result<()> {
        let is_whole = dir::dress(inode, kind, &record.attributes)?;
        ensure!(is_whole, "it cannot be given its owner or its extended attributes");
        Ok(())
    }

    /// What is left of a damaged file may be newer than the mirror's.
    fn put_aside(&self, dir: &Dir, name: &Name, path: &[Name]) -> Result<()> {
        let mut aside = self.done.aside.lock().unwrap();
        let aside = aside.get_or_insert_with(|| format!("{ASIDE_PREFIX}{:08x}", fastrand::u32(..)));
        let (last, way) = path.split_last().context("it has no name")?;
        Ok(dir.rename(&name.0, &self.root.make(aside.as_bytes())?.make_all(way)?, &last.0)?)
    }

    /// Trouble with one name holds up no other.
    fn judge<T>(&self, done: Result<T>, path: &[Name]) -> Result<Option<T>> {
        match done {
            Err(error) if !error.is::<Broken>() => {
                self.done.faults.lock().unwrap().note(format!("./{}: {error:#}", shown(path)));
                Ok(None)
            }
            done => done.map(Some),
        }
    }
}

/// The same in each run, so that the next one clears up.
fn draft_of(name: &Name) -> Name {
    Name(format!("{DRAFT_PREFIX}{:016x}", name.cookie()).into())
}
