//! Where a task's time goes: for each phase, how long its thread ran, waited for a core, or slept in a call.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::probe::Spread;
use crate::waits::{self, Outcome, Waits};

/// The phase from a task's arrival until a thread starts it.
const QUEUED: &str = "queued";

/// In milliseconds. For the rest of `wall`, the thread slept in a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Time {
    wall: f64,
    running: f64,
    runnable: f64,
}

impl Time {
    fn plus(self, times: f64, other: Self) -> Self {
        Self {
            wall: self.wall + times * other.wall,
            running: self.running + times * other.running,
            runnable: self.runnable + times * other.runnable,
        }
    }
}

/// One task's phases, in order.
pub type Laps = Vec<(&'static str, Time)>;

/// Times the phases of the thread that made it.
pub struct Stopwatch {
    /// A kernel may be built without it. A wait for a core then counts as sleep.
    schedstat: Option<File>,
    last: Time,
    laps: Laps,
}

impl Stopwatch {
    pub fn new() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Self { schedstat, last: Time::default(), laps: Laps::new() }
    }

    pub fn start(&mut self) {
        self.last = self.now();
    }

    /// Ends a phase, and starts the next.
    pub fn lap(&mut self, phase: &'static str) {
        let now = self.now();
        self.laps.push((phase, now.plus(-1.0, self.last)));
        self.last = now;
    }

    pub fn take(&mut self) -> Laps {
        std::mem::take(&mut self.laps)
    }

    fn now(&self) -> Time {
        let clock = |id| {
            let time = clock_gettime(id);
            time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
        };
        Time {
            wall: clock(ClockId::Monotonic),
            running: clock(ClockId::ThreadCPUTime),
            runnable: self.runnable_ns().unwrap_or(0.0) / 1e6,
        }
    }

    fn runnable_ns(&self) -> Option<f64> {
        let mut line = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split_whitespace().nth(1)?.parse().ok()
    }
}

/// The phases of many tasks, in a form that adds up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Phases(Vec<Phase>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Phase {
    name: String,
    waits: Waits,
    /// By the wait of the whole task: how many there were, and their time in this phase.
    by_task_wait: BTreeMap<u64, (u64, Time)>,
}

impl Phase {
    fn count(&mut self, task_wait: u64, tasks: u64, time: Time) {
        let sum = self.by_task_wait.entry(task_wait).or_default();
        *sum = (sum.0 + tasks, sum.1.plus(1.0, time));
    }
}

/// The mean of the first `percent` of the tasks.
fn mean_of_first<'a>(sums: impl Iterator<Item = &'a (u64, Time)> + Clone, percent: u64) -> Time {
    let wanted = (sums.clone().map(|sum| sum.0).sum::<u64>() * percent).div_ceil(100);
    let (mut left, mut mean) = (wanted, Time::default());
    for &(tasks, time) in sums {
        let taken = left.min(tasks);
        mean = mean.plus(taken as f64 / (tasks * wanted) as f64, time);
        left -= taken;
    }
    mean
}

impl Phases {
    pub fn add(&mut self, wait: Duration, laps: &Laps) {
        if laps.is_empty() {
            return;
        }
        let working: f64 = laps.iter().map(|lap| lap.1.wall).sum();
        let wall = (wait.as_secs_f64() * 1e3 - working).max(0.0);
        for &(name, time) in [(QUEUED, Time { wall, ..Time::default() })].iter().chain(laps) {
            let phase = self.named(name);
            phase.waits.add(Duration::from_secs_f64(time.wall / 1e3), Outcome::Done);
            phase.count(waits::bucket(wait), 1, time);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for theirs in &other.0 {
            let ours = self.named(&theirs.name);
            ours.waits.merge(&theirs.waits);
            for (&wait, &(tasks, time)) in &theirs.by_task_wait {
                ours.count(wait, tasks, time);
            }
        }
    }

    fn named(&mut self, name: &str) -> &mut Phase {
        let index = self.0.iter().position(|phase| phase.name == name).unwrap_or_else(|| {
            self.0.push(Phase { name: name.into(), ..Phase::default() });
            self.0.len() - 1
        });
        &mut self.0[index]
    }
}

#[derive(Debug, Serialize)]
pub struct PhaseFigures {
    phase: String,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    p50_ms_by_machine: Spread,
    /// The mean over the tasks that were quickest as a whole, and over those that were slowest.
    quickest_90_percent_ms: Time,
    slowest_1_percent_ms: Time,
}

#[derive(Debug, Serialize)]
pub struct Table(Vec<PhaseFigures>);

impl Table {
    pub fn of(machines: &[&Phases]) -> Self {
        let mut all = Phases::default();
        machines.iter().for_each(|own| all.merge(own));
        let figures = |Phase { name, waits, by_task_wait }| {
            let own = machines.iter().flat_map(|own| &own.0).filter(|phase| phase.name == name);
            PhaseFigures {
                p50_ms: waits.percentile(50),
                p90_ms: waits.percentile(90),
                p99_ms: waits.percentile(99),
                max_ms: waits.percentile(100),
                p50_ms_by_machine: Spread::of(own.map(|it| it.waits.percentile(50)).collect()),
                quickest_90_percent_ms: mean_of_first(by_task_wait.values(), 90),
                slowest_1_percent_ms: mean_of_first(by_task_wait.values().rev(), 1),
                phase: name,
            }
        };
        Self(all.0.into_iter().map(figures).collect())
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let (quick, slow) = ("the quickest 90% of tasks", "the slowest 1%");
        writeln!(f, "\n{:<44}{quick:>27}{slow:>27}", "Phases, in ms:")?;
        let states = "  running runnable   asleep";
        writeln!(f, "{:17}   median      p90      p99{states}{states}", "")?;
        for it in &self.0 {
            let states = [it.quickest_90_percent_ms, it.slowest_1_percent_ms].map(|time| {
                [time.running, time.runnable, (time.wall - time.running - time.runnable).max(0.0)]
            });
            write!(f, "  {:<15}", it.phase)?;
            let row = [[it.p50_ms, it.p90_ms, it.p99_ms], states[0], states[1]];
            row.as_flattened().iter().try_for_each(|ms| write!(f, "{ms:>9.1}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_tasks_show_which_phase_held_them_up() {
        let asleep = |wall| Time { wall, ..Time::default() };
        let (mut quick, mut slow) = (Phases::default(), Phases::default());
        for _ in 0..99 {
            quick
                .add(Duration::from_millis(8), &vec![("read", asleep(6.0)), ("save", asleep(2.0))]);
        }
        slow.add(Duration::from_millis(90), &vec![("read", asleep(4.0)), ("save", asleep(80.0))]);
        let Table(rows) = Table::of(&[&quick, &slow]);
        let means = |it: &PhaseFigures| {
            [it.quickest_90_percent_ms, it.slowest_1_percent_ms].map(|time| time.wall.round())
        };
        assert_eq!(rows.iter().map(|it| &it.phase).collect::<Vec<_>>(), [QUEUED, "read", "save"]);
        assert_eq!(rows.iter().map(means).collect::<Vec<_>>(), [[0., 6.], [6., 4.], [2., 80.]]);
        assert_eq!(rows[2].p50_ms_by_machine.max, 80.0);
    }
}
