//! What can go wrong in a task: a call fails, or it succeeds with a wrong answer.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

pub const MISSING: &str = "missing file";

pub type Checked<T = ()> = Result<T, Flaw>;

#[derive(Debug)]
pub struct Flaw {
    /// A wrong answer, as opposed to a failed call.
    pub wrong: bool,
    pub kind: String,
    pub detail: String,
}

impl Flaw {
    pub fn wrong(kind: &str, detail: impl fmt::Display) -> Self {
        Self { wrong: true, kind: kind.into(), detail: detail.to_string() }
    }

    pub fn failed(kind: &str, detail: impl fmt::Display) -> Self {
        Self { wrong: false, kind: kind.into(), detail: detail.to_string() }
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({})", self.kind, self.detail)
    }
}

impl std::error::Error for Flaw {}

/// A wrong answer about `path`, unless `right`.
pub fn require(right: bool, kind: &str, path: &Path) -> Checked {
    if right { Ok(()) } else { Err(Flaw::wrong(kind, path.display())) }
}

pub trait During<T> {
    /// Names the call that failed. Tasks only use names that must exist, and only read bytes that
    /// must be there, so "not found" and an early end are wrong answers rather than failures.
    fn during(self, call: &str, path: &Path) -> Checked<T>;
}

impl<T> During<T> for io::Result<T> {
    fn during(self, call: &str, path: &Path) -> Checked<T> {
        self.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Flaw::wrong(MISSING, format!("{call} {}", path.display())),
            io::ErrorKind::UnexpectedEof => Flaw::wrong("short file", path.display()),
            _ => Flaw::failed(&format!("{call}: {error}"), path.display()),
        })
    }
}

/// Flaws counted by kind, with the first of each as an example.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally(pub BTreeMap<String, Count>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    pub count: u64,
    pub example: String,
}

impl Tally {
    pub fn add(&mut self, flaw: Flaw) {
        self.0.entry(flaw.kind).or_insert(Count { count: 0, example: flaw.detail }).count += 1;
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, Count { count, example }) in other.0 {
            self.0.entry(kind).or_insert(Count { count: 0, example }).count += count;
        }
    }

    pub fn total(&self) -> u64 {
        self.0.values().map(|kind| kind.count).sum()
    }
}
