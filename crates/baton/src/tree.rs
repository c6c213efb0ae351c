//! Commands that go through a whole tree with many threads. They use only ordinary system calls.

mod copy;
mod foreign;
mod held;
pub mod import;
mod nfs4_acl;
pub mod warm;

use std::{
    fmt::Display,
    fs::{self, DirEntry},
    io,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use indicatif::{HumanBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use rayon::prelude::*;

/// The size of each read and write.
const BLOCK: usize = 1024 * 1024;
/// A waiting thread helps with other directories, on top of its own stack.
const STACK: usize = 64 * 1024 * 1024;
const BAR: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";

/// The progress of one pass over a tree. A failure is reported, and the pass goes on.
struct Pass {
    bar: ProgressBar,
    files: AtomicU64,
    failures: AtomicU64,
}

impl Pass {
    /// Runs the work on this many threads, while another adds up the tree's size for the bar.
    fn run(root: &Path, jobs: usize, work: impl FnOnce(&Self) + Send) -> Result<Self> {
        let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(BAR)?);
        let pass = Self { bar, files: 0.into(), failures: 0.into() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).stack_size(STACK).build()?;
        std::thread::scope(|scope| {
            if !pass.bar.is_hidden() {
                scope.spawn(|| pass.measure(root));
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
        println!(
            "{verb} {} files ({}) in {}, with {failures} failures.",
            HumanCount(files),
            HumanBytes(self.bar.position()),
            HumanDuration(self.bar.elapsed()),
        );
        if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}
