//! The mounts of one run, the calls that every workload makes on them, and the tally of flaws.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, ensure};

use crate::content::{Content, mix};
use crate::crew::Crew;
use crate::flaw::{Checked, During, Flaw, MISSING, Tally};
use crate::{Args, progress};

/// The size of one `write` call, unless a workload says otherwise.
const WRITE_SIZE: usize = 64 << 10;

/// Locks a mutex whose contents stay meaningful even if a holder panicked.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Mounts are numbered across all the machines, but each machine can use only its own.
pub struct Farm {
    pub crew: Crew,
    /// The number of each machine's first mount, and last of all the number of mounts.
    firsts: Vec<usize>,
    /// The run's own fresh directory, as each of this machine's mounts sees it.
    roots: Vec<PathBuf>,
    /// The same through `--set-up-through`, which stands in for them all while `setting_up`.
    set_up_root: Option<PathBuf>,
    setting_up: AtomicBool,
    survivors: Vec<usize>,
    threads: usize,
    seed: u64,
    fsync: bool,
    pub wrong: Mutex<Tally>,
    pub errors: Mutex<Tally>,
}

/// The run's directory, each machine's first mount, and the survivors.
type Roll = (String, Vec<usize>, Vec<usize>);

/// Each machine says which of its mounts survive.
fn call_the_roll(args: &Args, machines: Vec<Vec<bool>>) -> Vec<Roll> {
    let name = args.dir.clone().unwrap_or_else(|| format!("bench-{:08x}", fastrand::u32(..)));
    let mut firsts = vec![0];
    machines.iter().for_each(|mounts| firsts.push(firsts[firsts.len() - 1] + mounts.len()));
    let survivors = machines.iter().flatten().enumerate().filter(|(_, survives)| **survives);
    vec![(name, firsts, survivors.map(|(mount, _)| mount).collect()); machines.len()]
}

impl Farm {
    pub fn create(args: &Args) -> anyhow::Result<Self> {
        let mounts = args.mounts.len();
        ensure!(
            args.victims.iter().all(|&v| v < mounts),
            "--victim must be below {mounts}, the number of mounts"
        );
        let crew = Crew::meet(args)?;
        let survives = (0..mounts).map(|mount| !args.victims.contains(&mount)).collect();
        let (name, firsts, survivors) = crew.confer(survives, |all| call_the_roll(args, all))?;
        ensure!(
            survivors.first().is_some_and(|&first| first < firsts[1]),
            "at least one mount of the first machine must not be a victim"
        );
        let farm = Self {
            crew,
            firsts,
            roots: args.mounts.iter().map(|mount| mount.join(&name)).collect(),
            set_up_root: args.set_up_through.as_ref().map(|mount| mount.join(&name)),
            setting_up: true.into(),
            survivors,
            threads: args.threads.into(),
            seed: args.seed,
            fsync: args.fsync,
            wrong: Mutex::default(),
            errors: Mutex::default(),
        };
        let root = &farm.roots[0];
        farm.once(|| match fs::create_dir(root) {
            Err(_) if args.dir.is_some() && root.is_dir() => Ok(()),
            made => made.map_err(|error| Flaw::failed(&error.to_string(), root.display())),
        })
        .with_context(|| format!("creating {}", root.display()))?;
        for mount in args.mounts.iter().chain(&args.set_up_through) {
            fs::metadata(mount.join(&name)).with_context(|| {
                format!("{} does not show the first mount's tree", mount.display())
            })?;
        }
        Ok(farm)
    }

    pub fn end_set_up(&self) {
        self.setting_up.store(false, Relaxed);
    }

    pub fn mounts(&self) -> usize {
        self.firsts[self.firsts.len() - 1]
    }

    pub fn workers(&self) -> usize {
        self.mounts() * self.threads
    }

    pub fn local_mounts(&self) -> Range<usize> {
        self.firsts[self.crew.machine()]..self.firsts[self.crew.machine() + 1]
    }

    pub fn local_workers(&self) -> impl Iterator<Item = usize> {
        (0..self.workers()).filter(|worker| self.local_mounts().contains(&(worker % self.mounts())))
    }

    pub fn local_survivors(&self) -> impl Iterator<Item = usize> {
        self.local_mounts().filter(|&mount| self.survives(mount))
    }

    /// The mount must be one of this machine's.
    pub fn path(&self, mount: usize, relative: impl AsRef<Path>) -> PathBuf {
        let stand_in = self.set_up_root.as_ref().filter(|_| self.setting_up.load(Relaxed));
        stand_in.unwrap_or(&self.roots[mount - self.local_mounts().start]).join(relative)
    }

    pub fn survives(&self, mount: usize) -> bool {
        self.survivors.binary_search(&mount).is_ok()
    }

    /// It is on machine 0.
    pub fn first_survivor(&self) -> usize {
        self.survivors[0]
    }

    /// The mount from which `mount`'s writes are read back.
    pub fn next_survivor(&self, mount: usize) -> usize {
        self.survivors.iter().copied().find(|&other| other > mount).unwrap_or(self.survivors[0])
    }

    /// The contents of file number `index` of some family of files.
    pub fn content(&self, family: &str, index: u64) -> Content {
        let family = family.bytes().fold(self.seed, |hash, byte| mix(hash, byte.into()));
        Content(mix(family, index))
    }

    /// Counts a flaw. A victim may fail, but may not be wrong.
    pub fn note(&self, mount: usize, mut flaw: Flaw) {
        if flaw.kind == MISSING && !self.path(mount, "").exists() {
            // The answer came from the bare mount point, between an unmount and the next mount.
            flaw = Flaw::failed("not mounted", flaw.detail);
        }
        if flaw.wrong {
            lock(&self.wrong).add(flaw);
        } else if self.survives(mount) {
            lock(&self.errors).add(flaw);
        }
    }

    /// Counts a flaw that belongs to no victim.
    pub fn note_own(&self, flaw: Flaw) {
        lock(if flaw.wrong { &self.wrong } else { &self.errors }).add(flaw);
    }

    pub fn make_dir(&self, mount: usize, relative: impl AsRef<Path>) -> Checked {
        let path = self.path(mount, relative);
        fs::create_dir_all(&path).during("mkdir", &path)
    }

    /// Writes a new file and closes it.
    pub fn write_new(&self, path: &Path, bytes: &[u8]) -> Checked {
        self.write_and_close(File::create_new(path).during("create", path)?, path, bytes)
    }

    pub fn write_and_close(&self, mut file: File, path: &Path, bytes: &[u8]) -> Checked {
        for piece in bytes.chunks(WRITE_SIZE) {
            file.write_all(piece).during("write", path)?;
        }
        self.close(file, path)
    }

    /// Calls fsync, if the run asked for that.
    pub fn sync(&self, file: &File, path: &Path) -> Checked {
        if self.fsync { file.sync_all().during("fsync", path) } else { Ok(()) }
    }

    /// Closes a written file. Dropping it would throw away the answer that matters most.
    pub fn close(&self, file: File, path: &Path) -> Checked {
        self.sync(&file, path)?;
        // SAFETY: the descriptor is ours, and `into_raw_fd` keeps it from being closed twice.
        let closed = unsafe { libc::close(file.into_raw_fd()) } == 0;
        if closed { Ok(()) } else { Err(io::Error::last_os_error()).during("close", path) }
    }

    /// Does a job on machine 0, while the others wait.
    pub fn once(&self, job: impl FnOnce() -> Checked) -> Checked {
        if self.crew.machine() == 0 {
            job()?;
        }
        self.crew.wait_for_all()
    }

    /// Does `job(mount, index)` for each index below `count`, on mount `index % mounts`.
    pub fn spread(
        &self,
        phase: &str,
        count: usize,
        job: impl Fn(usize, usize) -> Checked + Sync,
    ) -> Checked {
        let workers: Vec<_> = self.local_workers().collect();
        let bar = progress::bar(phase, (count * workers.len()).div_ceil(self.workers()) as u64);
        in_parallel(workers.len(), |thread| {
            (workers[thread]..count).step_by(self.workers()).try_for_each(|index| {
                bar.inc(1);
                job(index % self.mounts(), index)
            })
        })?;
        self.crew.wait_for_all()
    }

    /// Takes things that threads have written, as `(worker, number)`, and has each checked from the
    /// survivor after its writer's mount, on whichever machine that is.
    pub fn check_elsewhere(
        &self,
        written: impl Iterator<Item = (usize, u64)>,
        check: impl Fn(usize, usize, u64) -> Checked,
    ) {
        let reader = |worker: usize| self.next_survivor(worker % self.mounts());
        let share_out = |machines: Vec<Vec<(usize, u64)>>| {
            let mut shares = vec![Vec::new(); machines.len()];
            for item in machines.into_iter().flatten() {
                shares[self.firsts.partition_point(|&first| first <= reader(item.0)) - 1]
                    .push(item);
            }
            shares
        };
        match self.crew.confer(written.collect(), share_out) {
            Ok(share) => share.into_iter().for_each(|(worker, number)| {
                check(reader(worker), worker, number).unwrap_or_else(|flaw| self.note_own(flaw));
            }),
            Err(flaw) => self.note_own(flaw),
        }
    }

    /// Removes the run's directory. The measurement stands even if that fails.
    pub fn tidy(&self) {
        let root = &self.roots[self.first_survivor()];
        if let Err(flaw) = self.remove_tree(root) {
            eprintln!("could not remove {}: {flaw}", root.display());
        }
    }

    fn remove_tree(&self, root: &Path) -> Checked {
        let files = files_below(root).during("readdir", root)?;
        let (bar, next) = (progress::bar("tidying", files.len() as u64), AtomicUsize::new(0));
        in_parallel(self.local_workers().count(), |_| {
            while let Some(file) = files.get(next.fetch_add(1, Relaxed)) {
                fs::remove_file(file).during("unlink", file)?;
                bar.inc(1);
            }
            Ok(())
        })?;
        fs::remove_dir_all(root).during("rmdir", root)
    }
}

/// Everything below `dir` that is not a directory.
pub fn files_below(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.append(&mut files_below(&entry.path())?);
        } else {
            files.push(entry.path());
        }
    }
    Ok(files)
}

pub fn in_parallel(threads: usize, job: impl Fn(usize) -> Checked + Sync) -> Checked {
    let job = &job;
    thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|index| scope.spawn(move || job(index))).collect();
        running.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|bug| std::panic::resume_unwind(bug))
        })
    })
}
