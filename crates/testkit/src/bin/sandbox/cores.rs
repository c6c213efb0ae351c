//! Gives a test cores that no other test of the run is on.
//!
//! nextest counts the cores in use, so some are nearly always free. This decides which.

use std::{fs::File, io, path::Path, thread, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const RETRY_EVERY: Duration = Duration::from_millis(50);

/// Each is a locked file, so they are free again when the process ends, however it does.
pub struct Cores(Vec<(usize, File)>);

impl Cores {
    /// Waits for this many of those that the process may use, or for all if there are fewer, and
    /// confines it to them.
    pub fn take(dir: &Path, count: usize) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        let cores = Self::lock(dir, &allowed, count)?;
        let mut set = CpuSet::new();
        cores.numbers().into_iter().for_each(|core| set.set(core));
        sched_setaffinity(None, &set)?;
        Ok(cores)
    }

    fn lock(dir: &Path, allowed: &[usize], count: usize) -> io::Result<Self> {
        // One at a time, or two tests could each hold half of what the other waits for.
        let turn = File::open(dir)?;
        turn.lock()?;
        let mut held = Vec::new();
        loop {
            for core in allowed {
                let file = File::create(dir.join(core.to_string()))?;
                if file.try_lock().is_ok() {
                    held.push((*core, file));
                }
                if held.len() == count.min(allowed.len()) {
                    return Ok(Self(held));
                }
            }
            thread::sleep(RETRY_EVERY);
        }
    }

    pub fn numbers(&self) -> Vec<usize> {
        self.0.iter().map(|(core, _)| *core).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tests_never_share_a_core_and_a_small_machine_gives_all_that_it_has() {
        let dir = tempfile::tempdir().unwrap();
        let lock = |count| Cores::lock(dir.path(), &[1, 2, 5], count).unwrap();
        let (first, second) = (lock(2), lock(1));
        assert_eq!((first.numbers(), second.numbers()), (vec![1, 2], vec![5]));
        drop(first);
        thread::scope(|scope| {
            let large = scope.spawn(|| lock(8).numbers().len());
            thread::sleep(4 * RETRY_EVERY);
            assert!(!large.is_finished());
            drop(second);
            assert_eq!(large.join().unwrap(), 3);
        });
    }
}
