//! The mounts of one run, the calls that every workload makes on them, and the tally of flaws.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, ensure};

use crate::content::{Content, mix};
use crate::flaw::{Checked, During, Flaw, MISSING, Tally};
use crate::{Args, progress};

/// The size of one `write` call, unless a workload says otherwise.
const WRITE_SIZE: usize = 64 << 10;

/// Locks a mutex whose contents stay meaningful even if a holder panicked.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct Farm {
    /// The run's own fresh directory, as each mount sees it.
    roots: Vec<PathBuf>,
    survivors: Vec<usize>,
    threads: usize,
    seed: u64,
    fsync: bool,
    pub wrong: Mutex<Tally>,
    pub errors: Mutex<Tally>,
}

impl Farm {
    pub fn create(args: &Args) -> anyhow::Result<Self> {
        let mounts = args.mounts.len();
        ensure!(
            args.victims.iter().all(|&v| v < mounts),
            "--victim must be below {mounts}, the number of mounts"
        );
        let survivors: Vec<_> = (0..mounts).filter(|mount| !args.victims.contains(mount)).collect();
        ensure!(!survivors.is_empty(), "at least one mount must not be a victim");

        let name = format!("bench-{:08x}", fastrand::u32(..));
        let roots: Vec<_> = args.mounts.iter().map(|mount| mount.join(&name)).collect();
        fs::create_dir(&roots[0]).with_context(|| format!("creating {}", roots[0].display()))?;
        for (root, mount) in roots.iter().zip(&args.mounts) {
            fs::metadata(root).with_context(|| {
                format!("{} does not show the first mount's tree", mount.display())
            })?;
        }
        Ok(Self {
            roots,
            survivors,
            threads: args.threads.into(),
            seed: args.seed,
            fsync: args.fsync,
            wrong: Mutex::default(),
            errors: Mutex::default(),
        })
    }

    pub fn mounts(&self) -> usize {
        self.roots.len()
    }

    pub fn workers(&self) -> usize {
        self.mounts() * self.threads
    }

    pub fn path(&self, mount: usize, relative: impl AsRef<Path>) -> PathBuf {
        self.roots[mount].join(relative)
    }

    pub fn survives(&self, mount: usize) -> bool {
        self.survivors.contains(&mount)
    }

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
        if flaw.kind == MISSING && !self.roots[mount].exists() {
            // The answer came from the bare mount point, between an unmount and the next mount.
            flaw = Flaw::failed("not mounted", flaw.detail);
        }
        if flaw.wrong {
            lock(&self.wrong).add(flaw);
        } else if self.survives(mount) {
            lock(&self.errors).add(flaw);
        }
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

    /// Does `job(mount, index)` for each index below `count`, on mount `index % mounts`.
    pub fn spread(
        &self,
        phase: &str,
        count: usize,
        job: impl Fn(usize, usize) -> Checked + Sync,
    ) -> Checked {
        let bar = progress::bar(phase, count as u64);
        in_parallel(self.workers(), |worker| {
            (worker..count).step_by(self.workers()).try_for_each(|index| {
                bar.inc(1);
                job(index % self.mounts(), index)
            })
        })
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
        in_parallel(self.workers(), |_| {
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

fn in_parallel(threads: usize, job: impl Fn(usize) -> Checked + Sync) -> Checked {
    let job = &job;
    thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|index| scope.spawn(move || job(index))).collect();
        running.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|bug| std::panic::resume_unwind(bug))
        })
    })
}
