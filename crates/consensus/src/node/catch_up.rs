//! How much of its log a replica keeps in memory.
//!
//! A snapshot is wasted unless the leader keeps every entry after it until the follower has had them. Under a steady
//! load the next would be wasted too. So the leader keeps more for such a follower, and more again as the table proves
//! larger. If even that is about to run out, it slows proposals to the pace of the snapshot.
//!
//! A follower that is too slow for that is let go, and holds the group up only through the last part of its allowance.

use baton_host::Map;
use baton_wire::ReplicaId;

use super::Node;
use crate::membership::raft_id;

/// These are in units of `Config::catch_up_bytes`. This much is kept after any snapshot...
const KEPT: u64 = 8;
/// ...and proposals are slowed when only this much of it is left.
const SLOWED_WITHIN: u64 = 2;
/// A byte more is kept for so many that have been sent.
const SENT_PER_KEPT: u64 = 8;
/// However slow the follower is, proposals may use up a unit in this many ticks.
const TICKS_PER_UNIT: u64 = 128;

#[derive(Default)]
pub(super) struct CatchUps {
    followers: Map<ReplicaId, CatchUp>,
    /// The bytes that have been proposed since the last tick.
    proposed: u64,
}

/// From the start of a follower's snapshot until it keeps up.
struct CatchUp {
    term: u64,
    /// It needs the entries after this one.
    after: u64,
    sent: u64,
    /// Where the log ended when the snapshot had arrived. Beyond that the follower must keep pace by itself.
    goal: Option<u64>,
}

impl CatchUp {
    fn allowance(&self, unit: u64) -> u64 {
        KEPT * unit + self.sent / SENT_PER_KEPT
    }
}

impl Node {
    /// A snapshot as of this index sets out.
    pub fn begin_catch_up(&mut self, peer: ReplicaId, after: u64) {
        let catch_up = CatchUp { term: self.term(), after, sent: 0, goal: None };
        self.catch_ups.followers.insert(peer, catch_up);
    }

    pub fn note_piece_sent(&mut self, peer: ReplicaId, bytes: u64) {
        self.catch_ups.followers.entry(peer).and_modify(|it| it.sent += bytes);
    }

    pub fn end_of_snapshot(&mut self, peer: ReplicaId, arrived: bool) {
        let goal = Some(self.raw.raft.raft_log.last_index());
        match arrived {
            true => _ = self.catch_ups.followers.entry(peer).and_modify(|it| it.goal = goal),
            false => _ = self.catch_ups.followers.remove(&peer),
        }
    }

    /// How many of the commands, which have these sizes, may be proposed now. They count from now on.
    pub fn admit(&mut self, sizes: impl Iterator<Item = u64>) -> usize {
        let (unit, held) = (self.store.config.catch_up_bytes, self.stored.log.borrow().bytes());
        let slows = |(peer, it): &(&ReplicaId, &CatchUp)| {
            it.goal.is_none_or(|goal| it.after < goal) && self.answers(raft_id(**peer))
        };
        // The log reaches back only to the follower that is furthest behind.
        let slowest = self.catch_ups.followers.iter().min_by_key(|(_, it)| it.after).filter(slows);
        let mut left = slowest.map_or(u64::MAX, |(_, it)| {
            let unused = (it.allowance(unit) - SLOWED_WITHIN * unit).saturating_sub(held);
            unused.max(unit.div_ceil(TICKS_PER_UNIT).saturating_sub(self.catch_ups.proposed))
        });
        let mut count = 0;
        for size in sizes {
            if left == 0 {
                break;
            }
            (left, count) = (left.saturating_sub(size), count + 1);
            self.catch_ups.proposed += size;
        }
        count
    }

    /// At each tick. The store has its own copy of the entries until the next checkpoint.
    pub(super) fn trim(&mut self) {
        let unit = self.store.config.catch_up_bytes;
        let mut followers = std::mem::take(&mut self.catch_ups).followers;
        followers.retain(|peer, it| {
            let Some(progress) = self.raw.raft.prs().get(raft_id(*peer)) else { return false };
            it.after = it.after.max(progress.matched);
            self.is_leader()
                && it.term == self.term()
                && self.stored.log.borrow().term(it.after).is_some()
                && !(it.goal.is_some() && self.keeps_up(raft_id(*peer)))
        });
        let slowest = followers.values().min_by_key(|it| it.after);
        let mut log = self.stored.log.borrow_mut();
        // Every replica keeps a little, since it may be leading a slower one in a moment.
        log.trim(self.slowest_follower(), unit / 32);
        log.trim(slowest.map_or(u64::MAX, |it| it.after), unit);
        log.trim(u64::MAX, slowest.map_or(unit, |it| it.allowance(unit)));
        self.catch_ups.followers = followers;
    }
}
