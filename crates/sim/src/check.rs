//! One checker for each thing that is promised. They read only the history.

mod files;
mod frames;
mod liveness;
mod names;
mod search;
mod snapshots;

use std::fmt;

pub use liveness::{Expectation, PROMISED};

use crate::history::History;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub checker: &'static str,
    pub detail: String,
}

impl Violation {
    pub fn new(checker: &'static str, detail: impl fmt::Display) -> Self {
        Self { checker, detail: detail.to_string() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.checker, self.detail)
    }
}

pub fn check(history: &History, expectations: &[Expectation]) -> Vec<Violation> {
    snapshots::add_as_reads(history);
    let calls = history.calls.borrow();
    let verdicts = [
        ("snapshots", snapshots::are_whole_and_never_change(history)),
        ("diffs", snapshots::diffs_are_exact(history)),
        ("restores", snapshots::restores_stay_whole(history)),
        ("intact bytes", files::bytes_are_intact(history)),
        ("atomic names", names::are_linearizable(history)),
        ("coherent files", files::are_linearizable(history)),
        ("shared locks", files::stay_unchanged_under_shared_locks(history)),
        ("durable frames", frames::are_durable_and_whole(history)),
        ("open files", frames::stay_readable_while_open(history)),
        ("availability", liveness::calls_succeed_in_time(&calls, expectations)),
    ];
    let broken = |(checker, verdict): (_, Result<(), String>)| {
        verdict.err().map(|detail| Violation { checker, detail })
    };
    verdicts.into_iter().filter_map(broken).collect()
}
