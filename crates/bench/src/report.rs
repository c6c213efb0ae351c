//! Turns the times of tasks into figures, as JSON or as a summary for people.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Args;
use crate::cpu::Spent;
use crate::driver::{Sample, Timings};
use crate::farm::{Farm, lock};
use crate::flaw::Tally;
use crate::phases::{Phases, Table};
use crate::probe::{Readings, Spread};
use crate::stalls::Stalls;
use crate::waits::{Figures, Outcome, Waits};

/// The summary's chart has at most this many rows.
const CHART_ROWS: usize = 30;
const CHART_WIDTH: f64 = 40.0;
/// The report names this many machines.
const SLOWEST_MACHINES: usize = 5;

/// What one machine saw, in a form that adds up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Results {
    seconds: f64,
    /// For each survivor, the tasks that ended within the measured time with no flaw.
    done: Vec<u64>,
    after_fault: Waits,
    /// By the second in which the tasks were due.
    timeline: Vec<Waits>,
    phases: Phases,
    background: Waits,
    wrong: Tally,
    errors: Tally,
    notes: BTreeMap<String, u64>,
    readings: Readings,
    stalls: Stalls,
    cpu: [Spent; 2],
}

impl Results {
    pub fn new(args: &Args, farm: &Farm, timings: Timings, notes: BTreeMap<&str, u64>) -> Self {
        let Timings { samples, background, probed: (readings, stalls), cpu, from, until } = timings;
        let seconds = (until - from).as_secs_f64();
        let mut timeline = vec![Waits::default(); (seconds.ceil() as usize).max(1)];
        let mut done: BTreeMap<_, _> = farm.local_survivors().map(|mount| (mount, 0)).collect();
        let mut after_fault = Waits::default();
        let mut phases = Phases::default();
        for Sample { mount, due, end, outcome, laps } in samples {
            if outcome == Outcome::Done {
                phases.add(end - due, &laps);
            }
            timeline[due.saturating_sub(from).as_secs() as usize].add(end - due, outcome);
            *done.entry(mount).or_default() += u64::from(outcome == Outcome::Done && end <= until);
            if end >= from + args.fault_at {
                after_fault.add(end - due, outcome);
            }
        }
        Self {
            seconds,
            done: done.into_values().collect(),
            after_fault,
            timeline,
            phases,
            background,
            wrong: lock(&farm.wrong).clone(),
            errors: lock(&farm.errors).clone(),
            notes: notes.into_iter().map(|(note, count)| (note.into(), count)).collect(),
            readings,
            stalls,
            cpu,
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.seconds = self.seconds.max(other.seconds);
        self.done.extend(other.done);
        self.after_fault.merge(&other.after_fault);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Waits::default());
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(ours, theirs)| ours.merge(theirs));
        self.background.merge(&other.background);
        self.cpu.iter_mut().zip(other.cpu).for_each(|(ours, theirs)| ours.add(theirs));
        self.stalls.merge(other.stalls);
        self.wrong.merge(other.wrong);
        self.errors.merge(other.errors);
        other.notes.into_iter().for_each(|(note, n)| *self.notes.entry(note).or_default() += n);
        for (name, values) in other.readings {
            self.readings.entry(name).or_default().extend(values);
        }
        self
    }

    fn figures_between(&self, from: Duration, until: Duration) -> Figures {
        let seconds = self.timeline.iter().take(until.as_secs_f64().ceil() as usize);
        let mut waits = Waits::default();
        seconds.skip(from.as_secs() as usize).for_each(|second| waits.merge(second));
        waits.figures()
    }
}

/// One machine's own figures, which may show why it was slow.
#[derive(Debug, Serialize)]
struct Machine {
    machine: usize,
    #[serde(flatten)]
    waits: Figures,
    probe: Readings,
}

/// The result of one run. Victims count only towards `wrong`.
#[derive(Debug, Serialize)]
pub struct Report {
    workload: String,
    machines: usize,
    mounts: usize,
    threads: u16,
    victims: Vec<usize>,
    fsync: bool,
    /// `None` if the tasks ran as the files' owner.
    pub user: Option<u32>,
    arrival_rate: Option<f64>,
    seconds: f64,
    /// Tasks a second that ended within the measured time with no flaw.
    pub rate: f64,
    /// How many of those the slowest mount had, as a share of the mean.
    slowest_share: f64,
    #[serde(flatten)]
    all: Figures,
    /// Each machine's own p99. A few slow machines can decide that of the whole run.
    p99_ms_by_machine: Spread,
    slowest_machines: Vec<Machine>,
    /// Of the tasks that had no flaw.
    phases: Table,
    after_fault: Option<Figures>,
    /// The minute from each `--mark`.
    after_marks: Vec<(u64, Figures)>,
    /// The publisher's or the listers' rounds.
    background: Figures,
    /// Calls that succeeded with a wrong answer, and acknowledged writes that were lost.
    pub wrong: u64,
    wrong_by_kind: Tally,
    /// Calls that failed.
    pub errors: u64,
    errors_by_kind: Tally,
    notes: BTreeMap<String, u64>,
    probe: BTreeMap<String, Spread>,
    longest_waits: Stalls,
    /// Of the processes in `--pid-dir`.
    pub cpu_ms_per_task: Option<f64>,
    pub warmup_cpu_ms_per_task: Option<f64>,
    /// The tasks that were due in each second.
    timeline: Vec<Figures>,
}

impl Report {
    pub(crate) fn new(args: &Args, farm: &Farm, machines: Vec<Results>) -> Self {
        let own = |(machine, own): (usize, &Results)| Machine {
            machine,
            waits: own.figures_between(Duration::ZERO, Duration::MAX),
            probe: own.readings.clone(),
        };
        let mut slowest_machines: Vec<_> = machines.iter().enumerate().map(own).collect();
        let p99_ms_by_machine =
            Spread::of(slowest_machines.iter().map(|it| it.waits.p99_ms).collect());
        slowest_machines.sort_by(|a, b| b.waits.p99_ms.total_cmp(&a.waits.p99_ms));
        slowest_machines.truncate(if machines.len() > 1 { SLOWEST_MACHINES } else { 0 });
        let phases = Table::of(&machines.iter().map(|own| &own.phases).collect::<Vec<_>>());
        let all = machines.into_iter().fold(Results::default(), Results::merge);
        let mut longest_waits = all.stalls.clone();
        if let Some(mount) =
            farm.local_survivors().next().filter(|_| args.machine == 0 && args.probe.is_some())
        {
            longest_waits.find_paths(&farm.path(mount, ""));
        }
        let done = all.done.iter().sum::<u64>() as f64;
        let slowest = all.done.iter().min().map_or(0, |fewest| fewest * all.done.len() as u64);
        let after_mark = |mark: &Duration| {
            (mark.as_secs(), all.figures_between(*mark, *mark + Duration::from_secs(60)))
        };
        let [warmup_cpu_ms_per_task, cpu_ms_per_task] =
            all.cpu.map(|it| it.ms_per_task().filter(|_| args.pid_dir.is_some()));
        Self {
            user: args.user,
            cpu_ms_per_task,
            warmup_cpu_ms_per_task,
            workload: format!("{:?}", args.workload).to_lowercase(),
            machines: args.machines,
            mounts: farm.mounts(),
            threads: args.threads,
            victims: (0..farm.mounts()).filter(|&mount| !farm.survives(mount)).collect(),
            fsync: args.fsync,
            arrival_rate: args.rate,
            seconds: all.seconds,
            rate: if done == 0.0 { 0.0 } else { done / all.seconds },
            slowest_share: slowest as f64 / done.max(1.0),
            all: all.figures_between(Duration::ZERO, Duration::MAX),
            p99_ms_by_machine,
            slowest_machines,
            phases,
            after_fault: args.fault.as_ref().map(|_| all.after_fault.figures()),
            after_marks: args.marks.iter().map(after_mark).collect(),
            background: all.background.figures(),
            wrong: all.wrong.total(),
            wrong_by_kind: all.wrong,
            errors: all.errors.total(),
            errors_by_kind: all.errors,
            notes: all.notes,
            probe: all.readings.into_iter().map(|(name, it)| (name, Spread::of(it))).collect(),
            longest_waits,
            timeline: all.timeline.iter().map(Waits::figures).collect(),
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

    fn waits(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "  a task's wait    {}", self.all)?;
        if self.machines > 1 {
            let Spread { median, p90, .. } = self.p99_ms_by_machine;
            writeln!(f, "  a machine's p99  median {median:.1} ms, p90 {p90:.1} ms")?;
        }
        for Machine { machine, waits, .. } in &self.slowest_machines {
            writeln!(f, "  {:<16} {waits}", format!("machine {machine}"))?;
        }
        if let Some(after) = &self.after_fault {
            writeln!(f, "  after the fault  {after}")?;
        }
        for (mark, minute) in &self.after_marks {
            writeln!(f, "  {:<16} {minute}", format!("minute from {mark}"))?;
        }
        if self.background.tasks > 0 {
            writeln!(f, "  in the background {}", self.background)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { workload, mounts, threads, seconds, victims, rate, slowest_share, .. } = self;
        let pace =
            self.arrival_rate.map_or("flat out".into(), |rate| format!("{rate} arrivals a second"));
        writeln!(
            f,
            "{workload} on {mounts} mounts with {threads} threads each, {pace}, for {seconds:.0} s"
        )?;
        match self.user {
            Some(user) => {
                writeln!(f, "  run by           user {user}, who owns none of the inputs")?
            }
            None => writeln!(f, "  run by           the files' owner")?,
        }
        if !victims.is_empty() {
            writeln!(
                f,
                "  victims          mounts {victims:?}; their waits and errors are left out"
            )?;
        }
        writeln!(
            f,
            "  tasks a second   {rate:.1} (slowest mount: {slowest_share:.2} of the mean)"
        )?;
        self.waits(f)?;
        if let Some(steady) = self.cpu_ms_per_task {
            let warmup =
                self.warmup_cpu_ms_per_task.map(|it| format!("; {it:.1} ms in the warm-up"));
            writeln!(f, "  CPU for a task   {steady:.1} ms{}", warmup.unwrap_or_default())?;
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
        for (name, Spread { nodes, sum, median, max, .. }) in &self.probe {
            writeln!(
                f,
                "  {name:<16} {sum:.1} on {nodes} nodes; median {median:.2}, most {max:.2}"
            )?;
        }
        write!(f, "{}{}", self.phases, self.longest_waits)?;
        if self.after_fault.is_some() || !victims.is_empty() {
            self.chart(f)?;
        }
        Ok(())
    }
}
