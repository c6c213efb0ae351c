//! Decides when tasks start, and times them.
//!
//! At a fixed rate, arrivals go to the mounts in turn and each is timed from when it was due. So a
//! stall shows in every task that queued behind it, and a dead mount cannot swallow the others' work.

use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::content::mix;
use crate::cpu::{Reading, Spent};
use crate::farm::{Farm, lock};
use crate::flaw::Flaw;
use crate::phases::{Laps, Stopwatch};
use crate::probe::{Probe, Readings};
use crate::stalls::Stalls;
use crate::trigger::Trigger;
use crate::user::become_user;
use crate::waits::{Outcome, Waits};
use crate::workload::{Worker, Workload};
use crate::{Args, progress};

const TICK: Duration = Duration::from_millis(20);
/// How long a survivor's last task may run on after the measured time before it counts as hung.
const GRACE: Duration = Duration::from_secs(120);
/// Keeps a dead mount's threads from spinning.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// After idling, the probe starts this early, so that it has ended before the first task.
const PROBE_LEAD: Duration = Duration::from_secs(1);

/// One task on a survivor. Times count from the start of the warm-up.
pub struct Sample {
    pub mount: usize,
    pub due: Duration,
    pub end: Duration,
    pub outcome: Outcome,
    pub laps: Laps,
}

pub struct Timings {
    /// The tasks that were due or running in the measured time.
    pub samples: Vec<Sample>,
    /// The background rounds that began in it.
    pub background: Waits,
    pub probed: (Readings, Stalls),
    /// In the warm-up, and in the measured time.
    pub cpu: [Spent; 2],
    pub from: Duration,
    pub until: Duration,
}

struct Run {
    farm: Arc<Farm>,
    workload: Arc<dyn Workload>,
    start: Instant,
    rate: Option<f64>,
    /// No task arrives in this time.
    idle: Range<Duration>,
    /// The survivors' threads that have tasks left, and when one of them last ran out.
    working: Mutex<(usize, Option<Duration>)>,
    /// Each mount's place in a round of arrivals.
    places: Vec<u64>,
    /// For each mount, how many of its arrivals have been started.
    started: Vec<AtomicU64>,
    /// For each mount, held by the thread that waits for its next arrival.
    turns: Vec<Mutex<()>>,
    over: AtomicBool,
    samples: Mutex<Vec<Sample>>,
    background: Mutex<Waits>,
}

pub fn drive(
    args: &Args,
    farm: &Arc<Farm>,
    workload: &Arc<dyn Workload>,
    trigger: Option<Trigger>,
    mut probe: Option<Probe>,
) -> anyhow::Result<Timings> {
    let from = args.measured_from();
    if from.is_zero() {
        probe.iter_mut().for_each(Probe::begin_and_wait);
    }
    let working = farm.local_survivors().count() * usize::from(args.threads);
    farm.crew.wait_for_all()?;
    let run = Arc::new(Run {
        farm: farm.clone(),
        workload: workload.clone(),
        start: Instant::now(),
        rate: args.rate,
        idle: args.warming()..from,
        working: Mutex::new((working, None)),
        places: places(args, farm.mounts()),
        started: (0..farm.mounts()).map(|_| AtomicU64::new(0)).collect(),
        turns: (0..farm.mounts()).map(|_| Mutex::new(())).collect(),
        over: AtomicBool::new(false),
        samples: Mutex::default(),
        background: Mutex::default(),
    });
    let threads = run.spawn(args);
    let supervised = run.supervise(args, trigger, probe);
    run.over.store(true, SeqCst);
    let (until, probed, cpu) = supervised?;
    run.await_threads(&threads);

    let mut samples = std::mem::take(&mut *lock(&run.samples));
    samples.extend(run.unserved(until));
    samples.retain(|sample| sample.end >= from && sample.due < until);
    let background = lock(&run.background).clone();
    Ok(Timings { samples, background, probed, cpu, from, until })
}

/// A machine's mounts have neighbouring numbers. In that order its tasks would all start together.
fn places(args: &Args, mounts: usize) -> Vec<u64> {
    let mut places: Vec<_> = (0..mounts as u64).collect();
    if args.machines > 1 {
        fastrand::Rng::with_seed(args.seed).shuffle(&mut places);
    }
    places
}

impl Run {
    /// Starts all threads and returns the survivors'. A victim's may never come back.
    fn spawn(self: &Arc<Self>, args: &Args) -> Vec<JoinHandle<()>> {
        let mut threads = Vec::new();
        for mount in self.workload.background_mounts(&self.farm) {
            let (run, from) = (self.clone(), args.measured_from());
            if self.farm.local_survivors().any(|local| local == mount) {
                threads.push(thread::spawn(move || run.background(mount, from)));
            }
        }
        for id in self.farm.local_workers() {
            let (run, mount) = (self.clone(), id % self.farm.mounts());
            let rng = fastrand::Rng::with_seed(mix(args.seed, id as u64));
            let user = args.user;
            let thread = thread::spawn(move || {
                user.map(become_user).transpose().expect("it was tried before the set-up");
                run.work(Worker { id, mount, task: 0, rng, stopwatch: Stopwatch::new() });
            });
            threads.extend(self.farm.survives(mount).then_some(thread));
        }
        threads
    }

    fn work(&self, mut worker: Worker) {
        while let Some(due) = self.next_arrival(worker.mount) {
            let result = self.workload.task(&self.farm, &mut worker);
            let outcome = if result.is_ok() { Outcome::Done } else { Outcome::Failed };
            let laps = worker.stopwatch.take();
            if self.farm.survives(worker.mount) {
                let sample =
                    Sample { mount: worker.mount, due, end: self.start.elapsed(), outcome, laps };
                lock(&self.samples).push(sample);
            }
            if let Err(flaw) = result {
                self.farm.note(worker.mount, flaw);
                thread::sleep(REST_AFTER_FAILURE);
            }
            worker.task += 1;
            if Some(worker.task) == self.workload.tasks_per_thread() {
                if self.farm.survives(worker.mount) {
                    let mut working = lock(&self.working);
                    *working = (working.0 - 1, Some(self.start.elapsed()));
                }
                return;
            }
        }
    }

    fn background(&self, mount: usize, measured_from: Duration) {
        let Some(period) = self.workload.background_period() else { return };
        let (mut round, mut due) = (0, period);
        while self.sleep_until(due) {
            let began = self.start.elapsed();
            let result = self.workload.background(&self.farm, mount, round);
            if began >= measured_from {
                let outcome = if result.is_ok() { Outcome::Done } else { Outcome::Failed };
                lock(&self.background).add(self.start.elapsed() - began, outcome);
            }
            result.unwrap_or_else(|flaw| self.farm.note(mount, flaw));
            (round, due) = (round + 1, (due + period).max(self.start.elapsed()));
        }
    }

    /// Waits for the mount's next task, and says when it was due.
    fn next_arrival(&self, mount: usize) -> Option<Duration> {
        let Some(rate) = self.rate else {
            while !self.workload.has_work(&self.farm, mount) && !self.over.load(SeqCst) {
                thread::sleep(TICK);
            }
            return (!self.over.load(SeqCst)).then(|| self.start.elapsed());
        };
        let _turn = lock(&self.turns[mount]);
        let due = self.due(rate, mount, self.started[mount].load(Relaxed));
        self.sleep_until(due).then(|| {
            self.started[mount].fetch_add(1, Relaxed);
            due
        })
    }

    fn due(&self, rate: f64, mount: usize, arrival: u64) -> Duration {
        let turn = arrival * self.farm.mounts() as u64 + self.places[mount];
        let due = Duration::from_secs_f64(turn as f64 / rate);
        due.checked_sub(self.idle.start).map_or(due, |later| self.idle.end + later)
    }

    /// When the last task of a workload of one pass ended, if it has.
    fn finished(&self) -> Option<Duration> {
        let (threads, last) = *lock(&self.working);
        last.filter(|_| threads == 0)
    }

    fn unserved(&self, until: Duration) -> Vec<Sample> {
        let (Some(rate), None) = (self.rate, self.finished()) else { return Vec::new() };
        let waiting = |mount: usize| {
            (self.started[mount].load(Relaxed)..)
                .map(move |arrival| self.due(rate, mount, arrival))
                .take_while(|&due| due < until)
                .map(move |due| Sample {
                    mount,
                    due,
                    end: until,
                    outcome: Outcome::Unserved,
                    laps: Laps::new(),
                })
        };
        self.farm.local_survivors().flat_map(waiting).collect()
    }

    /// False if the run ended first.
    fn sleep_until(&self, due: Duration) -> bool {
        while !self.over.load(SeqCst) {
            match due.checked_sub(self.start.elapsed()) {
                Some(left) => thread::sleep(left.min(TICK)),
                None => return true,
            }
        }
        false
    }

    /// Shows progress and fires the fault. Returns when the measured time ended.
    fn supervise(
        &self,
        args: &Args,
        mut trigger: Option<Trigger>,
        mut probe: Option<Probe>,
    ) -> anyhow::Result<(Duration, (Readings, Stalls), [Spent; 2])> {
        let (from, until) = (self.idle.end, self.idle.end + args.measured());
        // A fault may have ended every process, which is no reason to lose the other figures.
        let read_cpu = || {
            (Reading::of(args.pid_dir.as_deref()).unwrap_or_default(), lock(&self.samples).len())
        };
        let cold = read_cpu();
        self.watch("warming up", Duration::ZERO, self.idle.start, |_| Ok(true))?;
        let warm = read_cpu();
        self.watch("idle", self.idle.start, from - args.idle.min(PROBE_LEAD), |_| Ok(true))?;
        probe.iter_mut().for_each(Probe::begin);
        self.sleep_until(from);
        let first = read_cpu();
        if let Some(marker) = &args.while_exists {
            fs::write(marker, "").with_context(|| format!("creating {}", marker.display()))?;
        }
        let ended = self.watch("measuring", from, until, |now| {
            if let Some(trigger) = trigger.as_mut().filter(|_| now >= from + args.fault_at) {
                trigger.fire()?;
            }
            let wanted = args.while_exists.as_ref().is_none_or(|marker| marker.exists());
            Ok(wanted && self.finished().is_none())
        })?;
        let cpu = [(cold, warm), (first, read_cpu())].map(|(a, b)| b.0.since(&a.0, b.1 - a.1));
        let ended = self.finished().map_or(ended, |finished| finished.min(ended));
        ensure!(ended >= from, "the pass ended during the warm-up");
        self.over.store(true, SeqCst);
        let probed = probe.map(Probe::end).transpose().context("the --probe command")?;
        trigger.map(Trigger::finish).transpose().context("the --fault command")?;
        Ok((ended, probed.unwrap_or_default(), cpu))
    }

    fn watch(
        &self,
        phase: &str,
        from: Duration,
        until: Duration,
        mut go_on: impl FnMut(Duration) -> anyhow::Result<bool>,
    ) -> anyhow::Result<Duration> {
        let bar = progress::bar(phase, (until - from).as_millis() as u64);
        let before = lock(&self.samples).len();
        loop {
            let now = self.start.elapsed();
            if now >= until || !go_on(now)? {
                return Ok(now.min(until));
            }
            let tasks = lock(&self.samples).len() - before;
            let (wrong, errors) = (lock(&self.farm.wrong).total(), lock(&self.farm.errors).total());
            bar.set_position(now.saturating_sub(from).as_millis() as u64);
            bar.set_message(format!("{tasks} tasks, {wrong} wrong answers, {errors} errors"));
            thread::sleep(TICK.min(until - now));
        }
    }

    fn await_threads(&self, threads: &[JoinHandle<()>]) {
        let deadline = Instant::now() + GRACE;
        for thread in threads {
            while !thread.is_finished() && Instant::now() < deadline {
                thread::sleep(TICK);
            }
            if !thread.is_finished() {
                let flaw =
                    Flaw::failed("hung task", format!("still running {GRACE:?} after the end"));
                self.farm.note_own(flaw);
            }
        }
    }
}
