//! `cold`: lookups all over a tree of small files that is too large to cache, and some changes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

use super::{Worker, Workload};
use crate::Args;
use crate::content::{Content, mix};
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const FILES: usize = 1_000_000;
/// One thread writes this many files in a row. If the last is there, an earlier run wrote them all.
const BATCH: usize = 100;
const SIZES: std::ops::Range<usize> = 64..512;
const CHANGE_EVERY: u64 = 10;
/// How many files each thread reads back afterwards.
const READ_BACK_PER_THREAD: usize = 8;

pub struct Cold {
    tree: Tree,
    is_owner: bool,
    /// The files that this machine wrote while setting up, and how long that took on machine 0.
    written: u64,
    writing: Duration,
}

#[derive(Clone, Copy)]
struct Tree {
    files: usize,
    per_dir: usize,
}

fn size_of(file: usize) -> usize {
    SIZES.start + mix(file as u64, 0) as usize % SIZES.len()
}

/// It does not follow from the seed, so that another seed makes fresh choices in the same tree.
fn content_of(file: usize) -> Content {
    Content(mix(file as u64, 2))
}

impl Tree {
    /// Ten layers to a shot, twenty shots to a sequence, and twenty sequences to a show.
    fn dir(self, file: usize) -> PathBuf {
        let dir = file / self.per_dir;
        format!("show{}/seq{}/shot{}/layer{}", dir / 4000, dir / 200 % 20, dir / 10 % 20, dir % 10)
            .into()
    }

    fn path(self, farm: &Farm, mount: usize, file: usize) -> PathBuf {
        farm.path(mount, self.dir(file).join(format!("frame.{file:08}.json")))
    }

    /// Gives the number of files that it wrote.
    fn write_batch(self, farm: &Farm, mount: usize, batch: usize) -> Checked<u64> {
        let files = batch * BATCH..self.files.min((batch + 1) * BATCH);
        let last = self.path(farm, mount, files.end - 1);
        if fs::metadata(last).is_ok_and(|found| found.len() > 0) {
            return Ok(0);
        }
        for file in files.clone() {
            if file == files.start || file.is_multiple_of(self.per_dir) {
                farm.make_dir(mount, self.dir(file))?;
            }
            let path = self.path(farm, mount, file);
            let bytes = content_of(file).bytes(0, size_of(file));
            farm.write_and_close(File::create(&path).during("create", &path)?, &path, &bytes)?;
        }
        Ok(files.len() as u64)
    }
}

impl Cold {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let tree = Tree { files: args.scaled(FILES), per_dir: args.per_dir.get() };
        let (written, began) = (AtomicU64::new(0), Instant::now());
        // Neighbouring threads start far apart, as the jobs of a farm would.
        let (batches, batches_per_dir) = (tree.files.div_ceil(BATCH), tree.per_dir.div_ceil(BATCH));
        let dirs = batches.div_ceil(batches_per_dir);
        farm.spread("writing files", dirs * batches_per_dir, |mount, turn| {
            let batch = turn % dirs * batches_per_dir + turn / dirs;
            if batch < batches {
                written.fetch_add(tree.write_batch(farm, mount, batch)?, Relaxed);
            }
            Ok(())
        })?;
        let writing = if farm.crew.machine() == 0 { began.elapsed() } else { Duration::ZERO };
        Ok(Self { tree, is_owner: args.user.is_none(), written: written.into_inner(), writing })
    }

    fn read_back(&self, farm: &Farm, mount: usize, file: usize) -> Checked {
        let path = self.tree.path(farm, mount, file);
        let data = fs::read(&path).during("read", &path)?;
        require(data.len() == size_of(file), "wrong size", &path)?;
        content_of(file).check(&path, 0, &data)
    }
}

/// Every change gives a file the same time, so that one thread's cannot upset another's check.
fn touch(path: &Path, file: usize) -> Checked {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(file as u64);
    let opened = File::open(path).during("open", path)?;
    opened.set_modified(time).during("futimens", path)?;
    let seen = opened.metadata().and_then(|found| found.modified()).during("fstat", path)?;
    require(seen == time, "stale time", path)
}

/// Only an owner may choose the time.
fn touch_as_stranger(path: &Path) -> Checked {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let opened = File::open(path).during("open", path)?;
    let time = || opened.metadata().and_then(|found| found.modified()).during("fstat", path);
    let before = time()?;
    let touched = futimens(&opened, &Timestamps { last_access: now, last_modification: now });
    touched.map_err(io::Error::from).during("futimens", path)?;
    require(time()? >= before, "stale time", path)
}

impl Workload for Cold {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let file = worker.rng.usize(..self.tree.files);
        let path = self.tree.path(farm, worker.mount, file);
        if worker.rng.u64(..CHANGE_EVERY) == 0 {
            return if self.is_owner { touch(&path, file) } else { touch_as_stranger(&path) };
        }
        let size = fs::metadata(&path).during("stat", &path)?.len();
        require(size == size_of(file) as u64, "wrong size", &path)
    }

    fn audit(&self, farm: &Farm) {
        let count = farm.workers() * READ_BACK_PER_THREAD;
        let audited = farm.spread("reading back", count, |mount, turn| {
            let file = mix(turn as u64, 1) as usize % self.tree.files;
            self.read_back(farm, mount, file).unwrap_or_else(|flaw| farm.note(mount, flaw));
            Ok(())
        });
        audited.unwrap_or_else(|flaw| farm.note_own(flaw));
    }

    fn notes(&self) -> BTreeMap<&'static str, u64> {
        [("files_written", self.written), ("writing_ms", self.writing.as_millis() as u64)].into()
    }
}
