//! Keeps a node that crashes again and again from holding up the others.
//!
//! Each life of a mount may cache a file, and its death then costs the next writer a window. If the
//! next life has the file by then, every write does. So such a node must stay up for a while before
//! it gets a session. Only time depends on this, so none of it is logged, and a new leader starts afresh.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::{NodeId, SessionId, timing::WINDOW};

/// A session that is replaced sooner than this, without having left, has crashed early.
const EARLY: Duration = WINDOW.saturating_mul(2);
const EARLY_CRASHES_MAX: u32 = 3;
/// This leaves the others a window's time after the last has closed. It is well short of `CUT_OFF`,
/// so the node's own calls wait and do not fail.
const DELAY: Duration = WINDOW.saturating_mul(2);

#[derive(Default)]
pub struct CrashLoops(Map<NodeId, Record>);

#[derive(Default)]
struct Record {
    /// The latest session and its start, until the node asks for another.
    latest: Option<(SessionId, Time)>,
    /// In a row.
    early_crashes: u32,
    /// Some change has had to wait for the node since the first of those.
    has_held_up: bool,
    /// The nonce of the life that is asking, and since when.
    asking: Option<(u64, Time)>,
}

impl CrashLoops {
    pub fn note_start(&mut self, session: SessionId, now: Time) {
        self.0.entry(session.node).or_default().latest = Some((session, now));
    }

    pub fn forget(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        self.0.retain(|node, _| !is_gone(*node));
    }

    pub fn note_missed_recall(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|record| record.has_held_up = true);
    }

    /// When this life of the node may have a session, if it must wait for one.
    pub fn delay(
        &mut self,
        node: NodeId,
        nonce: u64,
        now: Time,
        is_live: impl Fn(SessionId) -> bool,
    ) -> Option<Time> {
        let record = self.0.entry(node).or_default();
        if record.asking.is_none_or(|(asker, _)| asker != nonce) {
            record.asking = Some((nonce, now));
            if let Some((session, began)) = record.latest.take() {
                let is_early = is_live(session) && now - began < EARLY;
                record.early_crashes = if is_early { record.early_crashes + 1 } else { 0 };
                record.has_held_up &= is_early;
            }
        }
        let (_, since) = record.asking?;
        let is_harmful = record.has_held_up && record.early_crashes >= EARLY_CRASHES_MAX;
        Some(since + DELAY).filter(|due| is_harmful && now < *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each life has a session for so many seconds, and then crashes or leaves. Gives which had to wait.
    fn delayed(lives: &[(u64, bool)], is_recalled: bool) -> Vec<usize> {
        let (mut loops, mut now, mut is_live) = (CrashLoops::default(), Time::default(), false);
        let has_waited = |life: &usize| {
            let due = loops.delay(NodeId(0), *life as u64, now, |_| is_live);
            now = due.unwrap_or(now);
            assert_eq!(loops.delay(NodeId(0), *life as u64, now, |_| is_live), None);
            loops.note_start(SessionId { node: NodeId(0), incarnation: *life as u32 + 1 }, now);
            (now, is_live) = (now + Duration::from_secs(lives[*life].0), lives[*life].1);
            if is_recalled {
                loops.note_missed_recall(NodeId(0));
            }
            due.is_some()
        };
        (0..lives.len()).filter(has_waited).collect()
    }

    #[test]
    fn a_session_is_delayed_only_after_three_early_crashes_in_a_row_that_hold_others_up() {
        let (crash, stop, long) = ((1, true), (1, false), (60, true));
        assert_eq!(delayed(&[crash, crash, crash, crash, long, crash, crash], true), [3, 4]);
        assert_eq!(delayed(&[crash, crash, stop, crash, stop, stop, stop, stop], true), []);
        assert_eq!(delayed(&[crash; 8], false), []);
    }
}
