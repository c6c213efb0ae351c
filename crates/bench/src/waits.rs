//! A histogram of waits. Those of several machines add up, which their percentiles would not.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A wait is rounded up to this many binary digits, which adds under 1%.
const DIGITS: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Done,
    Failed,
    /// It arrived, but no thread had reached it when the run ended.
    Unserved,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// By microseconds.
    counts: BTreeMap<u64, u64>,
    longest: u64,
    failed: u64,
    unserved: u64,
}

/// Waits include tasks that failed, ended late or were never reached.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub tasks: u64,
    failed: u64,
    unserved: u64,
    p50_ms: f64,
    p90_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// In microseconds.
pub fn bucket(wait: Duration) -> u64 {
    let micros = wait.as_micros() as u64;
    micros.next_multiple_of(1 << (u64::BITS - micros.leading_zeros()).saturating_sub(DIGITS))
}

impl Waits {
    pub fn add(&mut self, wait: Duration, outcome: Outcome) {
        *self.counts.entry(bucket(wait)).or_default() += 1;
        self.longest = self.longest.max(wait.as_micros() as u64);
        self.failed += u64::from(outcome == Outcome::Failed);
        self.unserved += u64::from(outcome == Outcome::Unserved);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(wait, n)| *self.counts.entry(*wait).or_default() += n);
        self.longest = self.longest.max(other.longest);
        self.failed += other.failed;
        self.unserved += other.unserved;
    }

    fn tasks(&self) -> u64 {
        self.counts.values().sum()
    }

    /// In milliseconds.
    pub fn percentile(&self, percent: u64) -> f64 {
        let (rank, mut seen) = ((self.tasks() * percent).div_ceil(100), 0);
        let reached = self.counts.iter().find(|(_, count)| {
            seen += *count;
            seen >= rank
        });
        reached.map_or(0, |(wait, _)| self.longest.min(*wait)) as f64 / 1e3
    }

    pub fn figures(&self) -> Figures {
        Figures {
            tasks: self.tasks(),
            failed: self.failed,
            unserved: self.unserved,
            p50_ms: self.percentile(50),
            p90_ms: self.percentile(90),
            p99_ms: self.percentile(99),
            max_ms: self.percentile(100),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { tasks, failed, unserved, p50_ms, p99_ms, max_ms, .. } = self;
        write!(f, "median {p50_ms:.1} ms, p99 {p99_ms:.1} ms, longest {max_ms:.1} ms")?;
        write!(f, " ({tasks} tasks, {failed} failed")?;
        if *unserved > 0 {
            write!(f, ", {unserved} never started")?;
        }
        write!(f, ")")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_those_of_all_the_waits() {
        let (mut quick, mut slow) = (Waits::default(), Waits::default());
        (1..=900).for_each(|ms| quick.add(Duration::from_millis(ms), Outcome::Done));
        (901..=1000).for_each(|ms| slow.add(Duration::from_millis(ms), Outcome::Done));
        quick.merge(&slow);
        let Figures { tasks, p50_ms, p99_ms, max_ms, .. } = quick.figures();
        assert_eq!((tasks, max_ms), (1000, 1000.0));
        assert!((500.0..505.0).contains(&p50_ms) && (990.0..999.9).contains(&p99_ms));
    }
}
