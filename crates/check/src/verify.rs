//! Judges a history: one checker for each promise, kept apart from the programs that provoke it.
//!
//! A call that failed or never returned may have taken effect, or not. Every checker allows for both.

mod appends;
mod attributes;
mod availability;
mod crowds;
mod debts;
mod durability;
mod fencing;
mod freshness;
mod listings;
mod locks;
mod names;

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::path::PathBuf;
use std::thread;

use serde::Serialize;

use crate::episode::Episode;
use crate::history::{Call, History};
use crate::linearize::{self, Model, Timed};
pub use availability::Measurement;
pub use listings::PROMISE as LISTINGS;

/// How many breaches of one promise are kept as evidence, and how many of those may be alike.
const EXAMPLES: usize = 10;
const EXAMPLES_ALIKE: usize = 3;
/// How many situations one linearizability search may visit.
const SEARCH_BUDGET: usize = 3_000_000;

#[derive(clap::Args, Debug)]
#[group(id = "verify")]
pub struct Args {
    /// History files, or directories that hold them.
    #[arg(required = true)]
    pub histories: Vec<PathBuf>,
    /// A fault that was injected by other means, as FAULT:NODE,NODE:FROM[:LIFTED]:UNTIL. FAULT is
    /// kill, power-cut, isolate, deafen, mute, sever, split, flap, pause, blink, slow-disk or
    /// clock-jump. The times are Unix seconds, from just before it until the nodes served again.
    #[arg(long = "episode")]
    pub episodes: Vec<Episode>,
    // This lets a history be judged at all if its faults were not timed; there is no gain to
    // measure. It is off because it hides every failed or late call, and so promise 5. Turn it on
    // only where `--episode` cannot be given. See journal/decisions/testing/black-box-checker.md.
    /// Judge answers only, because the times of the faults are not known.
    #[arg(long)]
    pub no_availability: bool,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<bool> {
    let mut history = History::load(&args.histories)?;
    history.episodes.extend_from_slice(&args.episodes);
    let mut verdict = judge(&history);
    verdict
        .findings
        .retain(|finding| !(args.no_availability && finding.promise == availability::PROMISE));
    if args.json {
        println!("{}", serde_json::to_string(&verdict)?);
    } else {
        print!("{verdict}");
    }
    Ok(verdict.kept())
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub findings: Vec<Finding>,
    pub measurements: Vec<Measurement>,
}

/// How one promise fared.
#[derive(Debug, Serialize)]
pub struct Finding {
    pub promise: &'static str,
    /// How many answers were tested. None at all proves nothing, and counts as a failure.
    pub checked: usize,
    pub breaches: usize,
    pub evidence: Vec<String>,
}

pub fn judge(history: &History) -> Verdict {
    let checkers = [
        names::check,
        listings::check,
        crowds::check,
        locks::check,
        freshness::check,
        attributes::check,
        appends::check,
        durability::check,
        availability::check,
    ];
    let mut findings: Vec<_> = thread::scope(|scope| {
        let running = checkers.map(|check| scope.spawn(move || check(history)));
        running.map(|thread| thread.join().expect("a bug in a checker")).into()
    });
    findings.extend(fencing::check(history));
    Verdict { findings, measurements: availability::measure(history) }
}

impl Verdict {
    pub fn kept(&self) -> bool {
        self.findings.iter().all(|finding| finding.breaches == 0 && finding.checked > 0)
    }
}

impl Finding {
    pub fn new(promise: &'static str) -> Self {
        Self { promise, checked: 0, breaches: 0, evidence: Vec::new() }
    }

    /// The first of `calls` is the one at fault, and the others show why.
    fn breach<'a>(
        &mut self,
        history: &History,
        what: &str,
        calls: impl IntoIterator<Item = &'a Call>,
    ) {
        self.breaches += 1;
        let alike = self.evidence.iter().filter(|text| text.starts_with(what)).count();
        if self.evidence.len() < EXAMPLES && alike < EXAMPLES_ALIKE {
            let calls: String =
                calls.into_iter().map(|call| format!("\n  {}", history.describe(call))).collect();
            self.evidence.push(format!("{what}{calls}"));
        }
    }

    /// Runs a linearizability search over `calls`, where `timed[i]` stands for `calls[i]`.
    fn search<M: Model<State: Debug + Default>>(
        &mut self,
        history: &History,
        model: &M,
        calls: &[&Call],
        timed: &[Timed<M::Op>],
    ) {
        self.checked += calls.len();
        match linearize::search(model, M::State::default(), timed, SEARCH_BUDGET) {
            linearize::Verdict::Linearizable => {}
            linearize::Verdict::Undecided => {
                self.breach(
                    history,
                    "the search gave up on the calls from",
                    calls.first().copied(),
                );
            }
            linearize::Verdict::Violation { recent, state, stuck, concurrent } => {
                let what = format!(
                    "no order explains the first call. The next {} led to {state:?}, and the rest were running",
                    recent.len()
                );
                self.breach(
                    history,
                    &what,
                    [stuck].into_iter().chain(recent).chain(concurrent).map(|i| calls[i]),
                );
            }
        }
    }
}

/// The calls that have a key, grouped by it, still in order of their starts.
fn grouped<K: Ord>(history: &History, key: impl Fn(&Call) -> Option<K>) -> BTreeMap<K, Vec<&Call>> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    for call in &history.calls {
        if let Some(key) = key(call) {
            groups.entry(key).or_default().push(call);
        }
    }
    groups
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for Finding { promise, checked, breaches, evidence } in &self.findings {
            match (checked, breaches) {
                (0, 0) => writeln!(f, "UNTESTED  {promise}")?,
                (_, 0) => writeln!(f, "kept      {promise} ({checked} checked)")?,
                _ => writeln!(f, "BROKEN    {promise} ({breaches} of {checked})")?,
            }
            evidence
                .iter()
                .flat_map(|text| text.lines())
                .try_for_each(|line| writeln!(f, "    {line}"))?;
        }
        self.measurements.iter().try_for_each(|measurement| write!(f, "{measurement}"))
    }
}
