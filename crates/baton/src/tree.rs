//! Commands that go through a whole tree with many threads. They use only ordinary system calls.

mod copy;
pub mod cp;
mod directory;
mod foreign;
mod held;
pub mod import;
mod nfs4_acl;
mod provenance;
pub mod restore;
pub mod rm;
pub mod warm;

use std::{
    fmt::Display,
    fs::{self, DirEntry},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::Result;
use indicatif::{HumanBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use rayon::prelude::*;

use crate::dev::mounts;

/// The size of each read and write.
const BLOCK: usize = 1024 * 1024;
/// A waiting thread helps with other directories, on top of its own stack.
const STACK: usize = 64 * 1024 * 1024;
const BYTES_BAR: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
const NAMES_BAR: &str = "{wide_bar} {human_pos} of the {human_len} files found so far";

/// What a pass's bar counts.
#[derive(Clone, Copy)]
enum Progress<'a> {
    /// Those of these trees.
    Bytes(&'a [PathBuf]),
    Names,
}

/// The progress of one pass over a tree. A failure is reported, and the pass goes on.
struct Pass {
    bar: ProgressBar,
    counts_bytes: bool,
    files: AtomicU64,
    failures: AtomicU64,
}

impl Pass {
    /// Runs the work on this many threads, while another adds up the tree's size for the bar.
    fn run(progress: Progress, jobs: usize, work: impl FnOnce(&Self) + Send) -> Result<Self> {
        let (roots, template) = match progress {
            Progress::Bytes(roots) => (roots, BYTES_BAR),
            Progress::Names => (&[][..], NAMES_BAR),
        };
        let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
        let counts_bytes = matches!(progress, Progress::Bytes(_));
        let pass = Self { bar, counts_bytes, files: 0.into(), failures: 0.into() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).stack_size(STACK).build()?;
        std::thread::scope(|scope| {
            if !pass.bar.is_hidden() {
                scope.spawn(|| roots.iter().for_each(|root| pass.measure(root)));
            }
            pool.install(|| work(&pass));
            pass.bar.abandon();
        });
        // Finishing would set the position to the length, which a hidden bar never learns.
        pass.bar.set_length(pass.bar.position());
        pass.bar.finish_and_clear();
        Ok(pass)
    }

    fn measure(&self, path: &Path) {
        match fs::symlink_metadata(path) {
            _ if self.bar.is_finished() => {}
            Ok(metadata) if metadata.is_file() => self.bar.inc_length(metadata.len()),
            Ok(metadata) if metadata.is_dir() => {
                let entries = fs::read_dir(path).into_iter().flatten().flatten();
                entries.for_each(|entry| self.measure(&entry.path()));
            }
            _ => {}
        }
    }

    fn each_entry(
        &self,
        dir: &Path,
        visit: impl Fn(&DirEntry) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let entries = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
        self.each(&entries, DirEntry::path, visit);
        Ok(())
    }

    fn each<T: Sync>(
        &self,
        items: &[T],
        path: impl Fn(&T) -> PathBuf + Sync,
        visit: impl Fn(&T) -> io::Result<()> + Sync,
    ) {
        items.par_iter().with_max_len(1).for_each(|item| self.note(&path(item), visit(item)));
    }

    fn note(&self, path: &Path, result: io::Result<()>) {
        if let Err(error) = result {
            self.failures.fetch_add(1, Relaxed);
            self.tell(path, error);
        }
    }

    fn tell(&self, path: &Path, news: impl Display) {
        let path = baton_wire::printable(path.as_os_str().as_encoded_bytes());
        self.bar.suspend(|| eprintln!("{path}: {news}"));
    }

    fn count_file(&self) {
        self.files.fetch_add(1, Relaxed);
    }

    fn summarize(&self, verb: &str) -> ExitCode {
        let (files, failures) = (self.files.load(Relaxed), self.failures.load(Relaxed));
        let bytes = self.counts_bytes.then(|| format!(" ({})", HumanBytes(self.bar.position())));
        println!(
            "{verb} {} files{} in {}, with {failures} failures.",
            HumanCount(files),
            bytes.unwrap_or_default(),
            HumanDuration(self.bar.elapsed()),
        );
        if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// If two daemons serve an inode, it has two device numbers. Its change time then tells it from a
/// stranger with its number. Its likeness in a snapshot has both, but is another file.
fn is_same(one: &fs::Metadata, other: &fs::Metadata) -> bool {
    let changed = |it: &fs::Metadata| (it.ctime(), it.ctime_nsec());
    let is_live = |it: &fs::Metadata| !mounts::is_snapshot(it.dev()).unwrap_or(false);
    let is_twin = || changed(one) == changed(other) && is_live(one) && is_live(other);
    one.ino() == other.ino() && (one.dev() == other.dev() || is_twin())
}

/// Paths cannot tell, since one directory can be mounted in two places.
fn is_within(inner: &Path, outer: &Path) -> bool {
    fs::metadata(outer)
        .is_ok_and(|outer| inner.ancestors().flat_map(fs::metadata).any(|it| is_same(&it, &outer)))
}
