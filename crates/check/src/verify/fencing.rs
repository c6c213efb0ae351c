//! Promise 4, for the stalled holder: after its lease has run out, none of its data is applied, and
//! its programs are told so. (The freshness and lock checkers look for late writes everywhere else.)

use std::collections::HashSet;

use super::Finding;
use crate::episode::Fault;
use crate::history::History;
use crate::op::{Answer, File, Op};

/// `None` if the history has no stalled holder.
pub fn check(history: &History) -> Option<Finding> {
    let stall = history.episodes.iter().find(|episode| episode.fault == Fault::Pause)?;
    let mut finding = Finding::new("a stalled holder's data is refused, and its closes fail");
    let mut hoarded = HashSet::new();
    for call in &history.calls {
        let on_holder = stall.victims.contains(&call.node);
        let kept = match (&call.op, call.answer()) {
            (Op::Write { file: File::Hoarded(_), version, .. }, _) if on_holder => {
                hoarded.insert(version);
                continue;
            }
            (Op::Seal { file: File::Hoarded(_), .. }, _) if on_holder => {
                call.errno() == Some(libc::EIO)
            }
            (Op::Read(File::Hoarded(_)), Some(Answer::Data(seen))) => {
                !seen.versions.iter().any(|v| hoarded.contains(v))
            }
            _ => continue,
        };
        finding.checked += 1;
        if !kept {
            finding.breach(history, "the holder was not fenced", [call]);
        }
    }
    (!hoarded.is_empty()).then_some(finding)
}
