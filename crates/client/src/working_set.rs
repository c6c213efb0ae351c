//! Estimating the size of the files that programs are reading from, of which they have touched only a few so far.
//!
//! It is done by mark and recapture (Schnabel's method). A file's first read marks its directory. If a tenth of first
//! reads are in marked directories, those hold about a tenth of the set. A hundred reads tell 2 GB from 20.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::Ino;

/// A mark lasts for one or two of these, so the last job's files soon stop counting.
const GENERATION: Duration = Duration::from_secs(30);
const GENERATION_MAX: usize = 16 * 1024;
/// The estimate rests on about this many first reads.
const SAMPLES: f64 = 64.0;

/// Inodes and their bytes, in this generation and the last.
#[derive(Default)]
struct Marks {
    generations: [Map<Ino, u64>; 2],
    bytes: u64,
}

impl Marks {
    /// True if it was marked already.
    fn mark(&mut self, ino: Ino, bytes: impl FnOnce() -> u64) -> bool {
        let [newer, older] = &mut self.generations;
        let known = newer.get(&ino).copied().or_else(|| older.remove(&ino));
        let bytes = known.unwrap_or_else(bytes);
        newer.insert(ino, bytes);
        self.bytes += if known.is_none() { bytes } else { 0 };
        known.is_some()
    }

    fn age(&mut self) {
        self.generations.swap(0, 1);
        self.bytes -= std::mem::take(&mut self.generations[0]).values().sum::<u64>();
    }

    fn is_full(&self) -> bool {
        self.generations[0].len() >= GENERATION_MAX
    }
}

#[derive(Default)]
pub(crate) struct WorkingSet {
    directories: Marks,
    /// Files that tell nothing of their neighbours.
    files: Marks,
    /// Running sums over first reads: of the bytes that were marked, and of the reads that fell among them.
    marked: f64,
    recaptures: f64,
    began: Time,
}

impl WorkingSet {
    /// A file of this directory has had its first read.
    pub(crate) fn sample(&mut self, dir: Ino, bytes: impl FnOnce() -> u64, now: Time) {
        self.age(now);
        let (marked, kept) = (self.directories.bytes as f64, 1.0 - 1.0 / SAMPLES);
        self.marked = self.marked * kept + marked;
        self.recaptures = self.recaptures * kept + f64::from(self.directories.mark(dir, bytes));
    }

    /// This file counts for itself alone.
    pub(crate) fn add(&mut self, file: Ino, bytes: u32, now: Time) {
        self.age(now);
        self.files.mark(file, || bytes.into());
    }

    pub(crate) fn bytes(&self) -> u64 {
        let estimate = (self.marked / (self.recaptures + 1.0)) as u64;
        estimate.max(self.directories.bytes).saturating_add(self.files.bytes)
    }

    fn age(&mut self, now: Time) {
        let age = now - self.began;
        if age >= 2 * GENERATION {
            *self = Self { began: now, ..Self::default() };
        } else if age >= GENERATION || self.directories.is_full() || self.files.is_full() {
            self.directories.age();
            self.files.age();
            self.began = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: u64 = 8 << 20;

    /// The estimate, in directories, after so many first reads at random among some, 30 ms apart.
    fn estimate(set: &mut WorkingSet, dirs: std::ops::Range<u64>, reads: u32, seed: u64) -> u64 {
        let (mut rng, began) = (fastrand::Rng::with_seed(seed), set.began);
        for read in 0..reads {
            let now = began + Duration::from_millis(30) * read;
            set.sample(Ino(rng.u64(dirs.clone())), || DIRECTORY, now);
        }
        set.bytes() / DIRECTORY
    }

    #[test]
    fn a_few_reads_tell_a_small_set_from_a_large_one() {
        for seed in 0..50 {
            let after = |dirs| estimate(&mut WorkingSet::default(), 0..dirs, 130, seed);
            assert_eq!(after(1), 1);
            assert!((110..400).contains(&after(200)), "{}", after(200));
            assert!(after(4000) > 700, "{}", after(4000));
        }
    }

    #[test]
    fn the_last_job_stops_counting() {
        let mut set = WorkingSet::default();
        assert!(estimate(&mut set, 0..100_000, 2000, 1) > 10_000);
        assert!(estimate(&mut set, 200_000..200_200, 2500, 1) < 300);
    }
}
