//! Moves sound trios, so that racks are honoured and disks fill evenly.
//!
//! Two things are evened out, both in proportion to capacity: the bytes that a node holds, and the
//! number of its trios, which decides its share of the bytes to come.

use baton_wire::{Level, TrioId};

use super::{
    layout::{At, Layout, Site, without},
    trios::PER_RACK,
};
use crate::state::Step;

/// Data is moved once some node is this far from the mean, and until all are within `CLOSE_ENOUGH`.
const TOO_FAR: f64 = 0.08;
const CLOSE_ENOUGH: f64 = 0.04;
/// Writers favour their own trios, so skew comes and goes. Unless a node has just arrived, it must
/// last this many rounds to be worth any copying.
const SKEW_ROUNDS: u32 = 120;
/// It must also be this share of the node's disk. Among hundreds of nearly empty nodes, files that come
/// and go always leave some far from the mean, and moves would never catch up with them.
const SKEW_OF_DISK_MIN: f64 = 0.005;
/// Less skew than that is evened out only after growth, and for at most this many rounds.
const GROWTH_ROUNDS: u32 = 300;
/// Fewer arrivals than one in so many nodes, such as two that return to a thousand, leave the rest close enough to the
/// mean. They are given trios, but are no reason to even out a skew that does not matter.
const GROWTH_SHARE_MIN: usize = 50;
/// With fewer bytes than this on the average node, there is nothing to even out.
const FILL_MIN: f64 = (1 << 20) as f64;
/// No node is given more trios than this for the sake of balance.
const TRIOS_MAX: usize = 64;

/// Remembers whether data is being evened out.
#[derive(Default)]
pub struct Evening {
    is_under_way: bool,
    skewed_rounds: u32,
    /// Since the cluster last grew, or its skew last mattered.
    trivial_rounds: u32,
    /// How many nodes were serving, or had left their data behind for a while.
    members: Option<usize>,
    /// Nodes have arrived, and the data has not been even since.
    has_grown: bool,
    rounds_since_growth: u32,
    /// For so many more rounds a skew that matters is evened out at once, since some node has arrived.
    prompt_rounds: u32,
}

impl Evening {
    /// Call it in every round, before any node is given a trio.
    pub fn look_for_growth(&mut self, layout: &Layout) {
        let count = |test: fn(&Site) -> bool| layout.sites.iter().filter(|it| test(it)).count();
        let members = count(|site| site.is_serving() || !site.trios.is_empty());
        let before = self.members.replace(members).unwrap_or_else(|| {
            // A new leader takes moves in progress as a sign that its predecessor was at it, though they may be repairs.
            let is_moving = layout.closed_trios > 0;
            self.has_grown =
                layout.state.has_grown || is_moving && layout.state.map().level < Level(9);
            self.prompt_rounds = if is_moving { GROWTH_ROUNDS } else { 0 };
            count(|site| !site.trios.is_empty())
        });
        if before < members {
            self.prompt_rounds = GROWTH_ROUNDS;
        }
        if before + members.div_ceil(GROWTH_SHARE_MIN).max(1) <= members {
            (self.has_grown, self.rounds_since_growth, self.trivial_rounds) = (true, 0, 0);
        }
    }

    /// Growth is a busy time, in which the council may well change its leader.
    pub fn record_growth(&self, layout: &mut Layout) {
        if layout.state.map().level >= Level(9) && layout.state.has_grown != self.has_grown {
            layout.steps.push(Step::Growth(self.has_grown));
        }
    }

    pub fn even_out_trios(&mut self, layout: &mut Layout) {
        let mean = layout.mean_fill();
        let is_off = |at: At| (layout.sites[at].fill() - mean).abs() > mean * TOO_FAR;
        let is_skewed = mean >= FILL_MIN && layout.serving().any(is_off);
        let is_far = |site: &Site| {
            (site.fill() - mean).abs() * site.weight >= site.info.capacity as f64 * SKEW_OF_DISK_MIN
        };
        let matters = layout.serving().any(|at| is_off(at) && is_far(&layout.sites[at]));
        self.skewed_rounds = if is_skewed && matters { self.skewed_rounds + 1 } else { 0 };
        self.trivial_rounds = if matters { 0 } else { self.trivial_rounds.saturating_add(1) };
        self.rounds_since_growth = self.rounds_since_growth.saturating_add(1);
        self.prompt_rounds = self.prompt_rounds.saturating_sub(1);
        let is_prompt = self.has_grown || matters && self.prompt_rounds > 0;
        if is_skewed && (is_prompt || self.skewed_rounds >= SKEW_ROUNDS) {
            (self.is_under_way, self.skewed_rounds) = (true, 0);
        }
        if self.is_under_way {
            layout.even_out(
                |site| site.fill(),
                |layout, from, to| layout.shift_bytes(from, to, mean),
            );
            if layout.closed_trios == 0 {
                layout.even_out(|site| site.fill(), |layout, from, to| layout.swap(from, to, mean));
            }
            self.is_under_way = layout.closed_trios > 0 && self.trivial_rounds < GROWTH_ROUNDS;
        }
        if !self.is_under_way {
            // A round may find no move only because the nodes that lack data cannot take it just now.
            let is_even = !is_skewed && layout.serving().all(|at| layout.sites[at].has_reported);
            self.has_grown &= !is_even && self.rounds_since_growth < GROWTH_ROUNDS;
            if is_even {
                self.prompt_rounds = 0;
            }
            layout.even_out(
                |site| site.trio_load(),
                |layout, from, to| layout.shift_trio(from, to, mean),
            );
        }
    }
}

impl Layout<'_> {
    pub(super) fn spread_trios_over_racks(&mut self) {
        for &trio in self.state.map().trios.keys() {
            if let Some((from, others)) = self.misplaced(&self.members_of(trio), PER_RACK)
                && self.may_close_another()
                && let Some(to) = self.pick_member(&others, |at, _| at != from)
                && self.crowding(to, &others, PER_RACK) < self.crowding(from, &others, PER_RACK)
                && self.may_receive(to)
                && self.can_move(trio, from, to)
            {
                self.move_copy(trio, from, to);
            }
        }
    }

    fn mean_fill(&self) -> f64 {
        let sum = |of: fn(&Site) -> f64| self.serving().map(|at| of(&self.sites[at])).sum::<f64>();
        sum(|site| site.bytes as f64) / sum(|site| site.weight).max(f64::MIN_POSITIVE)
    }

    /// Moves the trio that comes nearest to bringing one of the two nodes to the mean. Each move
    /// leaves the receiver emptier than the donor was, so the moves come to an end.
    fn shift_bytes(&mut self, from: At, to: At, mean: f64) -> bool {
        let (donor, receiver) = (&self.sites[from], &self.sites[to]);
        let (excess, deficit) = (donor.fill() - mean, mean - receiver.fill());
        if excess.max(deficit) <= mean * CLOSE_ENOUGH || !self.may_receive(to) {
            return false;
        }
        let ideal = (excess * donor.weight).min(deficit * receiver.weight).max(0.0) as u64;
        let gap = donor.fill() - receiver.fill() - mean * CLOSE_ENOUGH / 4.0;
        let helpful = 1..(gap * receiver.weight.min(donor.weight)).max(0.0) as u64;
        self.shift_best(from, to, |bytes| helpful.contains(&bytes).then(|| bytes.abs_diff(ideal)))
    }

    /// Exchanges a trio for a smaller one. That is twice the copying, but a cluster that has grown
    /// has its data in few trios, each too large for a plain move to help.
    fn swap(&mut self, from: At, to: At, mean: f64) -> bool {
        let (donor, receiver) = (&self.sites[from], &self.sites[to]);
        let is_off = (donor.fill() - mean).max(mean - receiver.fill()) > mean * TOO_FAR;
        if !is_off || !self.may_receive(to) || !self.may_receive(from) {
            return false;
        }
        let gap = (donor.fill() - receiver.fill()) * receiver.weight.min(donor.weight);
        let sized =
            |site: &Site| Vec::from_iter(site.trios.iter().map(|&it| (self.bytes_of(it), it)));
        let (given, taken) = (sized(donor), sized(receiver));
        let pairs = given.iter().flat_map(|a| taken.iter().map(move |b| (a, b)));
        // The middle half of the gap, so that every exchange is worth its copying.
        let helpful = pairs.filter_map(|(&(more, out), &(less, back))| {
            let miss = (more.checked_sub(less)? as f64 - gap / 2.0).abs();
            (miss < gap / 4.0).then_some((miss as u64, out, back))
        });
        let is_allowed =
            |(_, out, back): &_| self.can_move(*out, from, to) && self.can_move(*back, to, from);
        let Some((_, out, back)) = helpful.filter(is_allowed).min() else { return false };
        self.move_copy(out, from, to);
        self.move_copy(back, to, from);
        true
    }

    /// Moves the smallest trio, if that evens out the counts and leaves the bytes even.
    fn shift_trio(&mut self, from: At, to: At, mean: f64) -> bool {
        let (donor, receiver) = (&self.sites[from], &self.sites[to]);
        // The margin keeps rounding from passing a trio back and forth between equal nodes.
        let after = receiver.trio_load() + 1.25 / receiver.weight;
        if after >= donor.trio_load() || !self.may_receive(to) {
            return false;
        }
        let spare = (donor.fill() - mean * (1.0 - CLOSE_ENOUGH)) * donor.weight;
        let room = (mean * (1.0 + CLOSE_ENOUGH) - receiver.fill()) * receiver.weight;
        let limit = if mean < FILL_MIN { u64::MAX } else { spare.min(room).max(0.0) as u64 };
        self.shift_best(from, to, |bytes| (bytes <= limit).then_some(bytes))
    }

    fn shift_best(&mut self, from: At, to: At, cost: impl Fn(u64) -> Option<u64>) -> bool {
        let trios = self.sites[from].trios.iter();
        let costed = trios.filter_map(|&trio| Some((cost(self.bytes_of(trio))?, trio)));
        let best = costed.filter(|&(_, trio)| self.can_move(trio, from, to)).min();
        best.inspect(|&(_, trio)| self.move_copy(trio, from, to)).is_some()
    }

    fn may_receive(&self, at: At) -> bool {
        let site = &self.sites[at];
        site.takes_chunks()
            && !site.is_avoided
            && site.trios.len() < TRIOS_MAX
            && self.has_time_to_copy(at)
            && self.may_close_another()
    }

    /// A trio is moved for the sake of balance only when all is well with it.
    fn can_move(&self, trio: TrioId, from: At, to: At) -> bool {
        let Some(info) = self.state.map().trios.get(&trio) else { return false };
        let members = self.members_of(trio);
        let others = without(&members, from);
        !self.moved_trios.contains(&trio)
            && info.members.iter().all(|member| member.complete)
            && members.iter().all(|&at| at != to && self.sites[at].is_serving())
            && self.crowding(to, &others, PER_RACK) <= self.crowding(from, &others, PER_RACK)
    }
}
