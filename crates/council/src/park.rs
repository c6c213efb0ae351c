//! Which storage nodes can be stopped together, and what that leaves. All of it is read from the map.
//!
//! Seats are small, so the planner moves them all off a parked node. Chunks are not, so the nodes are
//! chosen to share as few trios as they can, and copies move only as far as [`Parking`] asks.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{
    NodeId,
    map::{ClusterMap, NodeInfo, Parking, Standing, TrioInfo},
    store::COPIES,
};

use crate::state::holders;

/// What it costs to park a trio's first, second and third member. Each outweighs any number of the last.
const COSTS: [u64; COPIES] = [1, 1 << 20, 1 << 40];

pub fn parked(map: &ClusterMap) -> BTreeSet<NodeId> {
    map.nodes.iter().filter(|it| it.1.parking().is_some()).map(|it| *it.0).collect()
}

/// Those that are parked, with as many of the candidates as make them `count`, if there are enough.
///
/// The best set is hard to find. So this builds one greedily from each candidate, and keeps the cheapest.
pub fn pick(map: &ClusterMap, candidates: &[NodeId], count: usize) -> BTreeSet<NodeId> {
    let mut trios_of = BTreeMap::<NodeId, Vec<&TrioInfo>>::new();
    for trio in map.trios.values() {
        trio.members.iter().for_each(|it| trios_of.entry(it.node).or_default().push(trio));
    }
    let mut start = Choice::default();
    for (node, trios) in &trios_of {
        start.costs.insert(*node, trios.len() as u64 * COSTS[0]);
    }
    let add =
        |choice: &mut Choice, node| choice.add(node, trios_of.get(&node).map_or(&[], |it| it));
    // Whoever is away for another reason leaves its trios as short.
    let away = map.nodes.iter().filter(|(_, info)| info.stores && !stays(info));
    away.for_each(|(node, _)| add(&mut start, *node));
    let rack = |node| map.nodes.get(node).map(|info| &info.rack);
    let attempt = |first: usize| {
        let (mut choice, mut picked) = (start.clone(), parked(map));
        // The nodes of one rack share no trio, so those come first among equals.
        let mut left = Vec::from_iter(candidates[first..].iter().chain(&candidates[..first]));
        left.sort_by_key(|node| rack(*node) != rack(&candidates[first]));
        left.retain(|node| !start.away.contains(node));
        while picked.len() < count
            && let Some(best) = (0..left.len()).min_by_key(|at| choice.cost_of(*left[*at]))
        {
            let node = *left.remove(best);
            add(&mut choice, node);
            picked.insert(node);
        }
        (choice.total, picked)
    };
    (0..candidates.len()).map(attempt).min().map_or_else(|| parked(map), |best| best.1)
}

#[derive(Clone, Default)]
struct Choice {
    away: BTreeSet<NodeId>,
    /// What each other node would add to the total.
    costs: BTreeMap<NodeId, u64>,
    total: u64,
}

impl Choice {
    fn cost_of(&self, node: NodeId) -> u64 {
        self.costs.get(&node).copied().unwrap_or(0)
    }

    fn add(&mut self, node: NodeId, trios: &[&TrioInfo]) {
        self.total += self.cost_of(node);
        self.away.insert(node);
        for trio in trios {
            let (away, others): (Vec<_>, Vec<_>) =
                trio.members.iter().map(|it| it.node).partition(|it| self.away.contains(it));
            for other in others {
                *self.costs.entry(other).or_default() += COSTS[away.len()] - COSTS[away.len() - 1];
            }
        }
    }
}

fn stays(info: &NodeInfo) -> bool {
    !info.silent && info.standing != Standing::Maintenance
}

/// How many of a trio's members may be parked.
fn allowance(parking: Parking) -> usize {
    (COPIES - 1).saturating_sub(parking.survives.into())
}

/// Whether one of the parked members of a trio must give up its copy.
pub(crate) fn has_too_many<'a>(members: impl Iterator<Item = &'a NodeInfo> + Clone) -> bool {
    let parked = members.filter_map(NodeInfo::parking);
    parked.clone().map(allowance).min().is_some_and(|most| parked.count() > most)
}

/// How many copies of trios would move, if these nodes were parked so.
pub fn copies_to_move(map: &ClusterMap, nodes: &BTreeSet<NodeId>, parking: Parking) -> usize {
    let members =
        |trio: &TrioInfo| trio.members.iter().filter(|it| nodes.contains(&it.node)).count();
    map.trios.values().map(|trio| members(trio).saturating_sub(allowance(parking))).sum()
}

/// How many seats and trios have yet to be moved before these parked nodes may stop.
pub fn work_left(map: &ClusterMap, nodes: &BTreeSet<NodeId>) -> usize {
    let groups = map.shards.values().map(|shard| &shard.seats).chain([&map.council]);
    let is_moving = |trio: &&TrioInfo| {
        trio.leaving.iter().any(|node| nodes.contains(node))
            || has_too_many(trio.members.iter().filter_map(|it| map.nodes.get(&it.node)))
    };
    let groups =
        groups.filter(|it| it.members.iter().chain(&it.wanted).any(|it| nodes.contains(&it.node)));
    groups.count() + map.trios.values().filter(is_moving).count()
}

/// How many trios would have 0, 1, 2 and 3 copies in reach without these nodes and those in maintenance.
pub fn trios_by_copies(map: &ClusterMap, nodes: &BTreeSet<NodeId>) -> [usize; COPIES + 1] {
    let is_left = |node: &NodeId| !nodes.contains(node) && map.nodes.get(node).is_some_and(stays);
    let mut counts = [0; COPIES + 1];
    map.trios.values().for_each(|it| counts[holders(it).filter(is_left).count().min(COPIES)] += 1);
    counts
}
