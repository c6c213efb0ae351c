//! Promise 5: while no more than two nodes are gone, no call on the others fails or waits over 30 s.
//!
//! That limit is the promise, and fails the check. The shorter times are targets: they depend on the
//! machine, so they are measured and reported.

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;

use super::Finding;
use super::debts::Debts;
use crate::clock::{SECOND, Time};
use crate::episode::{Episode, Fault, TOLERATED};
use crate::history::{Call, History};
use crate::op::{Holder, Op, Saved};

pub const PROMISE: &str = "no call on a healthy node fails, or waits over 30 s";
const LIMIT: Time = 30 * SECOND;

/// Targets in seconds, for one victim and for two.
const HELD_TARGET: [f64; 2] = [13.0, 20.0];
const OTHER_TARGET: [f64; 2] = [4.0, 20.0];
const MINORITY_TARGET: f64 = 20.0;

fn failed(call: &Call) -> bool {
    match (&call.op, call.errno()) {
        (Op::Name(_, op), Some(errno)) => op.refusal(errno).is_none(),
        (Op::Succeed(_), Some(libc::ENOENT)) => false,
        (_, errno) => errno.is_some() || call.outcome.is_none(),
    }
}

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new(PROMISE);
    let mut debts = Debts::of(history);
    for call in &history.calls {
        // A fault excuses no call that was already late when it began.
        let until = call.end.min(call.start + LIMIT);
        let episodes =
            |since| history.episodes.iter().filter(move |episode| episode.overlaps(since, until));
        let excuse = if call.op == Op::Sentry { Episode::may_expire } else { Episode::excuses };
        let excused = |since| episodes(since).any(|episode| excuse(episode, call.node));
        // A descriptor from before a fault may stay broken after it, but may not hang.
        let since = if call.errno().is_some() { call.since } else { call.start };
        // Until its programs have closed their dead descriptors, a victim refuses some calls.
        let was_letting_go = |episode: &Episode| {
            episode.may_expire(call.node) && episode.until <= call.end && since <= episode.let_go
        };
        let is_refusal = matches!(call.errno(), Some(libc::EIO | libc::EFAULT))
            && call.end - call.start <= LIMIT;
        if excused(since)
            || is_refusal
                && (history.episodes.iter().any(was_letting_go) || debts.are_paid_by(call))
        {
            continue;
        }
        finding.checked += 1;
        if failed(call) {
            let what = match call.errno() {
                None => "a call hung".into(),
                Some(_) if call.op == Op::Sentry => "a healthy node lost its lease".into(),
                // Only a few breaches of a kind are shown, and these must not stand for other calls.
                Some(libc::EINTR) if matches!(call.op, Op::Append { .. }) => {
                    "an append was interrupted".into()
                }
                Some(errno) => format!("errno {errno}"),
            };
            finding.breach(history, &what, [call]);
        } else if call.end - call.start > LIMIT {
            finding.breach(history, "a call waited too long", [call]);
        }
    }
    finding
}

/// What one fault cost. Each wait is the longest of any call, counted from the fault at the earliest.
#[derive(Debug, Serialize)]
pub struct Measurement {
    pub episode: Episode,
    /// On the other nodes, for files that a victim may have been writing or had locked.
    pub held: Option<Wait>,
    /// On the other nodes, for everything else.
    pub other: Option<Wait>,
    /// On nodes that were cut off, until the call failed.
    pub minority: Option<Wait>,
    /// On victims that were still healthy, and so were allowed no error.
    pub hindered: Option<Wait>,
    /// From when the fault was lifted until every victim had saved a file.
    pub rejoin_s: f64,
}

#[derive(Debug, Serialize)]
pub struct Wait {
    pub seconds: f64,
    pub target_s: f64,
    pub call: String,
}

fn seconds(span: Time) -> f64 {
    span as f64 / SECOND as f64
}

pub fn measure(history: &History) -> Vec<Measurement> {
    let saved_at = |call: &Call| match call.op {
        Op::Save(saved) if call.answer().is_some() => Some((saved, call.end)),
        _ => None,
    };
    let saves: HashMap<_, _> = history.calls.iter().filter_map(saved_at).collect();
    history.episodes.iter().map(|episode| measure_one(history, episode, &saves)).collect()
}

fn measure_one(history: &History, episode: &Episode, saves: &HashMap<Saved, Time>) -> Measurement {
    let waited = |call: &Call| call.end - call.start.max(episode.from);
    let longest = |target_s: f64, wanted: &dyn Fn(&Call) -> bool| {
        let during = history
            .calls
            .iter()
            .filter(|call| call.outcome.is_some() && episode.overlaps(call.start, call.end));
        let call = during.filter(|call| wanted(call)).max_by_key(|call| waited(call))?;
        Some(Wait { seconds: seconds(waited(call)), target_s, call: history.describe(call) })
    };
    let together =
        history.episodes.iter().filter(|other| other.overlaps(episode.from, episode.until));
    let victims: Vec<u32> = together.flat_map(|other| &other.victims).copied().collect();
    let severity = usize::from(victims.len() > 1);
    let on_victim = |call: &Call| episode.victims.contains(&call.node);
    let on_survivor = |call: &Call| !victims.contains(&call.node) && victims.len() <= TOLERATED;
    // The victims' files were still theirs if they had them open, even after a successful `fsync`.
    let held = |call: &Call| match (&call.op, call.op.holder()) {
        (Op::Load(saved), _) if saves.get(saved).is_some_and(|&at| at + SECOND < episode.from) => {
            false
        }
        (_, Holder::Node(node)) => victims.contains(&node),
        (_, holder) => holder == Holder::Anyone,
    };

    Measurement {
        episode: episode.clone(),
        held: longest(HELD_TARGET[severity], &|call| on_survivor(call) && held(call)),
        other: longest(OTHER_TARGET[severity], &|call| on_survivor(call) && !held(call)),
        minority: longest(MINORITY_TARGET, &|call| {
            on_victim(call) && matches!(episode.fault, Fault::Isolate | Fault::Deafen | Fault::Mute)
        }),
        hindered: longest(seconds(LIMIT), &|call| on_victim(call) && !episode.fault.disables()),
        rejoin_s: seconds(episode.until - episode.lifted),
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}: serving again {:.1} s later", self.episode, self.rejoin_s)?;
        for (whose, wait) in [
            ("the victims' files", &self.held),
            ("other files", &self.other),
            ("the minority", &self.minority),
            ("the victims' own calls", &self.hindered),
        ] {
            let Some(Wait { seconds, target_s, call }) = wait else { continue };
            write!(f, "    longest wait for {whose}: {seconds:.1} s")?;
            if seconds > target_s {
                write!(f, ", MISSES the target of {target_s} s: {call}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
