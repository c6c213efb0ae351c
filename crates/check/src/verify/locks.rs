//! Promises 2 and 4: reads and writes in a locked range are linearizable, even if the holder dies.
//!
//! Each range is a register. A program writes only under the exclusive lock under which it has just
//! read, so a write is a compare-and-swap that cannot fail. That is how two holders at once, and a
//! fenced holder's late write, both show up as a history with no valid order.

use super::{Finding, grouped};
use crate::content::Version;
use crate::history::{Call, History};
use crate::linearize::{Model, Timed};
use crate::op::{Answer, Op, RANGE};

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("locked ranges are linearizable");
    let ranges = grouped(history, |call| match call.op {
        Op::ReadRange(range) | Op::WriteRange { range, .. } => Some(range),
        _ => None,
    });
    for range in ranges.values() {
        let (calls, timed): (Vec<_>, Vec<_>) =
            range.iter().filter_map(|&call| Some((call, timed(history, call)?))).unzip();
        finding.search(history, &Register, &calls, &timed);
    }
    finding
}

enum Access {
    /// `None` is a torn or corrupt value, which no state can explain.
    Read(Option<Version>),
    Swap {
        old: Version,
        new: Version,
    },
}

fn timed(history: &History, call: &Call) -> Option<Timed<Access>> {
    let op = match (&call.op, call.answer()) {
        (&Op::WriteRange { old, new, .. }, _) => Access::Swap { old, new },
        (_, Some(Answer::Data(seen))) => {
            let whole = seen.len == RANGE as u64 || history.was_cut_short_by_a_fault(call);
            let blank = seen.versions.is_empty() && !seen.garbage;
            Access::Read(if blank && (whole || seen.len == 0) {
                Some(0)
            } else {
                seen.only().filter(|_| whole)
            })
        }
        _ => return None,
    };
    Some(Timed { start: call.start, end: call.answer().map(|_| call.end), op })
}

struct Register;

impl Model for Register {
    type State = Version;
    type Op = Access;

    fn step(&self, &value: &Version, access: &Access) -> Vec<Version> {
        match *access {
            Access::Read(seen) if seen == Some(value) => vec![value],
            Access::Swap { old, new } if old == value => vec![new],
            _ => Vec::new(),
        }
    }

    fn only_observes(&self, access: &Access) -> bool {
        matches!(access, Access::Read(_))
    }
}
