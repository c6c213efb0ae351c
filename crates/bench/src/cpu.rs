//! `--pid-dir`: the CPU time of the file system's processes. Caches fill during the warm-up, so that is kept apart.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// The field of `/proc/PID/stat` with the time in user mode, counting from the one after the command. The
/// kernel's follows it.
const USER_TIME_FIELD: usize = 11;
/// Linux shows times in hundredths of a second, whatever its own tick is.
const TICK_MS: u64 = 10;

/// Each process's clock ticks so far.
#[derive(Default)]
pub struct Reading(BTreeMap<u32, u64>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Spent {
    ms: u64,
    tasks: u64,
}

impl Reading {
    /// It leaves out processes that have ended.
    pub fn of(dir: Option<&Path>) -> anyhow::Result<Self> {
        let Some(dir) = dir else { return Ok(Self::default()) };
        let entries = fs::read_dir(dir).with_context(|| format!("reading {}", dir.display()))?;
        let paths = entries.flatten().map(|entry| entry.path());
        let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "pid"));
        let reading = Self(paths.filter_map(|path| ticks_of(&path)).collect());
        ensure!(!reading.0.is_empty(), "no {}/*.pid names a running process", dir.display());
        Ok(reading)
    }

    pub fn since(&self, earlier: &Self, tasks: usize) -> Spent {
        let spent =
            |(pid, now): (&u32, &u64)| now.saturating_sub(*earlier.0.get(pid).unwrap_or(&0));
        Spent { ms: self.0.iter().map(spent).sum::<u64>() * TICK_MS, tasks: tasks as u64 }
    }
}

impl Spent {
    pub fn add(&mut self, other: Self) {
        (self.ms, self.tasks) = (self.ms + other.ms, self.tasks + other.tasks);
    }

    pub fn ms_per_task(self) -> Option<f64> {
        (self.tasks > 0).then(|| self.ms as f64 / self.tasks as f64)
    }
}

fn ticks_of(pid_file: &Path) -> Option<(u32, u64)> {
    let pid = fs::read_to_string(pid_file).ok()?.split_whitespace().next()?.parse().ok()?;
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = status.rsplit(')').next()?.split_whitespace().skip(USER_TIME_FIELD).take(2);
    Some((pid, times.map(|it| it.parse::<u64>().ok()).sum::<Option<_>>()?))
}
