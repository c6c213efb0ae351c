//! A large, busy directory lists each lasting name once, and its files are never seen as they were.
//!
//! One program takes each file through its stages, in order, and stops at its first failure. So a
//! look must find a stage from the last that was acknowledged before it to the last that had begun.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use super::{Finding, grouped};
use crate::content::Version;
use crate::history::{Call, History};
use crate::op::{Answer, Op, Stage};

/// The calls that advanced one file.
type Life<'a> = Vec<(Stage, &'a Call)>;

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("a large, busy directory shows each file once, as it is");
    let halls = grouped(history, |call| match call.op {
        Op::Advance(guest, _) | Op::Meet { guest, .. } => Some(guest.hall),
        Op::Census { hall } => Some(hall),
        _ => None,
    });
    for calls in halls.values() {
        let mut lives = HashMap::<Version, Life>::new();
        for &call in calls {
            if let Op::Advance(guest, stage) = call.op {
                lives.entry(guest.version).or_default().push((stage, call));
            }
        }
        for &look in calls {
            let flaw = match (&look.op, look.answer()) {
                (Op::Meet { guest, .. }, Some(&Answer::Stage(found))) => {
                    let life = lives.get(&guest.version).map_or(&[][..], Vec::as_slice);
                    (!allows(&possible(life, look), found))
                        .then_some(("a file was seen stale, early or damaged", guest.version))
                }
                (_, Some(Answer::Census(listed))) => census_flaw(&lives, look, listed),
                _ => continue,
            };
            finding.checked += 1;
            if let Some((what, version)) = flaw {
                let changes = lives.get(&version).into_iter().flatten().map(|(_, call)| *call);
                finding.breach(history, what, [look].into_iter().chain(changes));
            }
        }
    }
    finding
}

fn possible(life: &[(Stage, &Call)], look: &Call) -> RangeInclusive<Stage> {
    let last = |counts: &dyn Fn(&Call) -> bool| {
        let stages = life.iter().filter(|(_, call)| counts(call)).map(|(stage, _)| *stage);
        stages.max().unwrap_or(Stage::Unborn)
    };
    last(&|call| call.answer().is_some() && call.end < look.start)..=last(&|call| {
        call.start <= look.end
    })
}

/// A file that is not there yet looks like one that has gone.
fn allows(possible: &RangeInclusive<Stage>, found: Stage) -> bool {
    possible.contains(&found) || found == Stage::Gone && possible.contains(&Stage::Unborn)
}

fn census_flaw(
    lives: &HashMap<Version, Life>,
    look: &Call,
    listed: &[Version],
) -> Option<(&'static str, Version)> {
    let mut names = HashSet::new();
    for &version in listed {
        let possible = possible(lives.get(&version).map_or(&[], Vec::as_slice), look);
        if !names.insert(version) {
            return Some(("a name is listed twice", version));
        } else if ![Stage::Short, Stage::Long].iter().any(|stage| possible.contains(stage)) {
            return Some(("a name is listed that did not exist", version));
        }
    }
    let mut unlisted = lives.iter().filter(|(version, _)| !names.contains(version));
    let (&version, _) = unlisted.find(|(_, life)| !allows(&possible(life, look), Stage::Gone))?;
    Some(("a lasting name is not listed", version))
}
