//! `--probe`: the file system's own figures, taken as the measured time starts and as it ends.

use std::collections::BTreeMap;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use serde::Serialize;

use crate::stalls::{self, Stalls};
use crate::trigger::Trigger;

/// A figure with this ending is reported as it stands at the end, not by how much it grew.
const LEVEL: &str = "_now";

/// For each name, a figure from each node that has one.
pub type Readings = BTreeMap<String, Vec<f64>>;

pub struct Probe {
    first: Option<Trigger>,
    before: Option<JoinHandle<anyhow::Result<String>>>,
    last: Trigger,
    machine: usize,
    began: SystemTime,
}

impl Probe {
    pub fn arm(command: &str, machine: usize) -> anyhow::Result<Self> {
        let (first, last) = (Some(Trigger::arm(command)?), Trigger::arm(command)?);
        Ok(Self { first, before: None, last, machine, began: SystemTime::now() })
    }

    /// Starts the first reading, unless that has been done.
    pub fn begin(&mut self) {
        if let Some(first) = self.first.take() {
            self.began = SystemTime::now();
            self.before = Some(thread::spawn(|| first.run()));
        }
    }

    /// Takes the first reading, so that it misses nothing of what follows.
    pub fn begin_and_wait(&mut self) {
        self.begin();
        while self.before.as_ref().is_some_and(|reading| !reading.is_finished()) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// A line that only one of the two outputs has, such as a dead node's, is left out.
    pub fn end(self) -> anyhow::Result<(Readings, Stalls)> {
        let after = self.last.run()?;
        let before =
            self.before.and_then(|thread| thread.join().ok()).context("no first probe")??;
        let (before, mut readings) = (parse(&before), Readings::new());
        for ((node, name), value) in parse(&after) {
            if let Some(earlier) = before.get(&(node, name)) {
                let reading = if name.ends_with(LEVEL) { value } else { value - earlier };
                readings.entry(name.into()).or_default().push(reading);
            }
        }
        Ok((readings, Stalls::parse(&after, self.began, self.machine)))
    }
}

fn parse(output: &str) -> BTreeMap<(&str, &str), f64> {
    let lines = output.lines().filter_map(|line| {
        let mut words = line.split_whitespace();
        Some(((words.next()?, words.next()?), words.next()?.parse().ok()?))
    });
    lines.filter(|((_, name), _)| *name != stalls::NAME).collect()
}

/// One figure, over all the nodes.
#[derive(Debug, Serialize)]
pub struct Spread {
    pub nodes: usize,
    pub sum: f64,
    pub median: f64,
    pub p90: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let (nodes, at) = (values.len(), |index| values.get(index).copied().unwrap_or(0.0));
        let (median, p90, max) = (at(nodes / 2), at(nodes * 9 / 10), at(nodes.saturating_sub(1)));
        Self { nodes, sum: values.iter().sum(), median, p90, max }
    }
}
