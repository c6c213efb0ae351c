//! A change of mode or time on one node is seen on all before it returns, and so is a directory's new time.

use std::collections::{HashMap, HashSet};

use super::{Finding, grouped};
use crate::history::{Call, History};
use crate::linearize::{Model, Timed};
use crate::op::{Answer, Op};

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("modes and times are never stale");
    let attributes = grouped(history, |call| match call.op {
        Op::Set(attribute, _) | Op::Get(attribute) => Some(attribute),
        _ => None,
    });
    for attribute in attributes.values() {
        let seen: HashSet<_> = attribute.iter().filter_map(|call| value(call)).collect();
        let (calls, timed): (Vec<_>, Vec<_>) =
            attribute.iter().filter_map(|&call| Some((call, timed(call, &seen)?))).unzip();
        finding.search(history, &Register, &calls, &timed);
    }
    let dirs = grouped(history, |call| match call.op {
        Op::DirTime { node } => Some(node),
        Op::Save(saved) if call.answer().is_some() => Some(saved.node),
        _ => None,
    });
    dirs.values().for_each(|calls| check_dir_time(history, calls, &mut finding));
    finding
}

fn value(call: &Call) -> Option<u64> {
    if let Answer::Value(value) = call.answer()? { Some(*value) } else { None }
}

enum Access {
    Get(u64),
    Set(u64),
}

/// An unanswered change that nobody saw may as well not have happened.
fn timed(call: &Call, seen: &HashSet<u64>) -> Option<Timed<Access>> {
    let op = match call.op {
        Op::Set(_, value) if call.answer().is_some() || seen.contains(&value) => Access::Set(value),
        _ => Access::Get(value(call)?),
    };
    Some(Timed { start: call.start, end: call.answer().map(|_| call.end), op })
}

struct Register;

impl Model for Register {
    /// `None` until the first value has been seen or set.
    type State = Option<u64>;
    type Op = Access;

    fn step(&self, state: &Option<u64>, access: &Access) -> Vec<Option<u64>> {
        match *access {
            Access::Get(seen) if state.is_some_and(|value| value != seen) => Vec::new(),
            Access::Get(value) | Access::Set(value) => vec![Some(value)],
        }
    }

    fn only_observes(&self, access: &Access) -> bool {
        matches!(access, Access::Get(_))
    }

    fn overwrites(&self, access: &Access) -> Option<Option<u64>> {
        if let Access::Set(value) = *access { Some(Some(value)) } else { None }
    }
}

/// Two looks at a directory's time must differ if a file was created in it between them.
fn check_dir_time(history: &History, calls: &[&Call], finding: &mut Finding) {
    let saves: Vec<&Call> =
        calls.iter().copied().filter(|call| matches!(call.op, Op::Save(_))).collect();
    let mut first_looks = HashMap::new();
    for (look, time) in calls.iter().filter_map(|&call| Some((call, value(call)?))) {
        let first: &Call = first_looks.entry(time).or_insert(look);
        let next_save = saves.get(saves.partition_point(|save| save.start <= first.end));
        finding.checked += 1;
        if let Some(&save) = next_save.filter(|save| save.end < look.start) {
            finding.breach(
                history,
                "a directory's time did not change with a create",
                [look, first, save],
            );
        }
    }
}
