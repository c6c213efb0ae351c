//! Turns the times of tasks into figures, as JSON or as a summary for people.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::time::Duration;

use serde::Serialize;

use crate::Args;
use crate::driver::{Outcome, Sample, Timings};
use crate::farm::{Farm, lock};
use crate::flaw::Tally;

/// The summary's chart has at most this many rows.
const CHART_ROWS: usize = 30;
const CHART_WIDTH: f64 = 40.0;

/// The result of one run. Victims count only towards `wrong`.
#[derive(Debug, Serialize)]
pub struct Report {
    workload: String,
    mounts: usize,
    threads: u16,
    victims: Vec<usize>,
    fsync: bool,
    arrival_rate: Option<f64>,
    seconds: f64,
    /// Tasks a second that ended within the measured time with no flaw.
    pub rate: f64,
    #[serde(flatten)]
    all: Figures,
    after_fault: Option<Figures>,
    /// Calls that succeeded with a wrong answer, and acknowledged writes that were lost.
    pub wrong: u64,
    wrong_by_kind: Tally,
    /// Calls that failed.
    pub errors: u64,
    errors_by_kind: Tally,
    notes: BTreeMap<&'static str, u64>,
    /// The tasks that were due in each second.
    timeline: Vec<Figures>,
}

/// Waits include tasks that failed, ended late or were never reached.
#[derive(Debug, Serialize)]
struct Figures {
    tasks: usize,
    failed: usize,
    unserved: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Figures {
    fn of<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        let mut samples: Vec<_> = samples.into_iter().map(|s| (s.end - s.due, s.outcome)).collect();
        samples.sort_unstable_by_key(|&(wait, _)| wait);
        let count = |outcome| samples.iter().filter(|sample| sample.1 == outcome).count();
        let percentile = |percent: usize| {
            let rank = (samples.len() * percent).div_ceil(100).saturating_sub(1);
            samples.get(rank).map_or(0.0, |(wait, _)| wait.as_micros() as f64 / 1e3)
        };
        Self {
            tasks: samples.len(),
            failed: count(Outcome::Failed),
            unserved: count(Outcome::Unserved),
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms: percentile(100),
        }
    }
}

impl Report {
    pub(crate) fn new(
        args: &Args,
        farm: &Farm,
        timings: &Timings,
        notes: BTreeMap<&'static str, u64>,
    ) -> Self {
        let Timings { samples, from, until } = timings;
        let seconds = (*until - *from).as_secs_f64();
        let done = samples.iter().filter(|s| s.outcome == Outcome::Done && s.end <= *until).count();
        let ending_after =
            |moment: Duration| Figures::of(samples.iter().filter(|s| s.end >= moment));
        let mut by_second = vec![Vec::new(); (seconds.ceil() as usize).max(1)];
        for sample in samples {
            by_second[sample.due.saturating_sub(*from).as_secs() as usize].push(sample);
        }
        let (wrong, errors) = (lock(&farm.wrong).clone(), lock(&farm.errors).clone());
        Self {
            workload: format!("{:?}", args.workload).to_lowercase(),
            mounts: farm.mounts(),
            threads: args.threads,
            victims: args.victims.clone(),
            fsync: args.fsync,
            arrival_rate: args.rate,
            seconds,
            rate: if done == 0 { 0.0 } else { done as f64 / seconds },
            all: Figures::of(samples),
            after_fault: args.fault.as_ref().map(|_| ending_after(*from + args.fault_at)),
            wrong: wrong.total(),
            wrong_by_kind: wrong,
            errors: errors.total(),
            errors_by_kind: errors,
            notes,
            timeline: by_second.into_iter().map(Figures::of).collect(),
        }
    }

    pub(crate) fn exit_code(&self) -> ExitCode {
        match (self.wrong, self.errors) {
            (0, 0) => ExitCode::SUCCESS,
            (0, _) => ExitCode::from(3),
            _ => ExitCode::FAILURE,
        }
    }

    fn chart(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "\nLongest wait of the tasks due from each second:")?;
        let step = self.timeline.len().div_ceil(CHART_ROWS);
        for (row, seconds) in self.timeline.chunks(step).enumerate() {
            let longest = seconds.iter().map(|second| second.max_ms).fold(0.0, f64::max);
            let bar = "#".repeat((longest / self.all.max_ms * CHART_WIDTH).ceil() as usize);
            writeln!(f, "  {:>4} s {longest:>9.1} ms  {bar}", row * step)?;
        }
        Ok(())
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { tasks, failed, unserved, p50_ms, p99_ms, max_ms } = self;
        write!(
            f,
            "median {p50_ms:.1} ms, p99 {p99_ms:.1} ms, longest {max_ms:.1} ms ({tasks} tasks, {failed} failed"
        )?;
        if *unserved > 0 {
            write!(f, ", {unserved} never started")?;
        }
        write!(f, ")")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { workload, mounts, threads, seconds, .. } = self;
        let pace =
            self.arrival_rate.map_or("flat out".into(), |rate| format!("{rate} arrivals a second"));
        writeln!(
            f,
            "{workload} on {mounts} mounts with {threads} threads each, {pace}, for {seconds:.0} s"
        )?;
        if !self.victims.is_empty() {
            writeln!(
                f,
                "  victims          mounts {:?}, whose waits and errors are left out",
                self.victims
            )?;
        }
        writeln!(f, "  tasks a second   {:.1}", self.rate)?;
        writeln!(f, "  a task's wait    {}", self.all)?;
        if let Some(after) = &self.after_fault {
            writeln!(f, "  after the fault  {after}")?;
        }
        for (title, tally) in
            [("wrong answers", &self.wrong_by_kind), ("failed calls", &self.errors_by_kind)]
        {
            writeln!(f, "  {title:<16} {}", tally.total())?;
            for (kind, seen) in &tally.0 {
                writeln!(f, "    {} x {kind}, such as {}", seen.count, seen.example)?;
            }
        }
        for (note, count) in self.notes.iter().filter(|note| *note.1 > 0) {
            writeln!(f, "  {note:<16} {count}")?;
        }
        if self.after_fault.is_some() || !self.victims.is_empty() {
            self.chart(f)?;
        }
        Ok(())
    }
}
