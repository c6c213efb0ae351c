//! Which storage nodes can be stopped together, and when they may be.
//!
//! Seats are small, so the planner moves them all off a parked node. Chunks are not, so the nodes are
//! chosen to share as few trios as they can, and copies move only as far as [`Parking`] asks.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{
    NodeId, ReplicaId,
    admin::Status,
    map::{ClusterMap, NodeInfo, Parking, Standing, TrioInfo, TrioMember, VOTERS},
    store::COPIES,
};

use crate::{
    margin::{Margin, Nodes, is_missing, with_those_in_maintenance},
    state::holders,
};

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

/// Whether this member of a trio is parked, and one too many. Those in plain maintenance count only while
/// it is running, so that a reboot at night rebuilds nothing.
pub(crate) fn must_give_up_copy<'a>(
    member: &NodeInfo,
    members: impl Iterator<Item = &'a NodeInfo> + Clone,
) -> bool {
    let is_away = |it: &&NodeInfo| {
        it.parking().is_some() || it.standing == Standing::Maintenance && !member.silent
    };
    let most = members.clone().filter_map(NodeInfo::parking).map(allowance).min();
    member.parking().is_some() && most.is_some_and(|most| members.filter(is_away).count() > most)
}

fn members<'a>(
    nodes: &'a BTreeMap<NodeId, NodeInfo>,
    trio: &'a TrioInfo,
) -> impl Iterator<Item = &'a NodeInfo> + Clone {
    trio.members.iter().filter_map(|it| nodes.get(&it.node))
}

/// What parking some nodes comes to, once all moves and repairs are over.
pub struct Forecast {
    /// How many copies of trios leave the parked nodes.
    pub copies_to_move: usize,
    /// How many more nodes may then fail with all data in reach.
    pub survives: Option<usize>,
}

pub fn forecast(map: &ClusterMap, nodes: &Nodes, parking: Parking) -> Forecast {
    let (mut after, mut copies_to_move) = (map.clone(), 0);
    for info in after.nodes.iter_mut().filter(|it| nodes.contains(it.0)).map(|it| it.1) {
        (info.standing, info.parked) = (Standing::Maintenance, Some(parking));
    }
    // It stands for whichever node the planner will choose.
    let Some((&successor, info)) = after.nodes.iter().find(|it| it.1.is_serving()) else {
        return Forecast { copies_to_move, survives: None };
    };
    let successors_seat = ReplicaId { node: successor, serial: info.first_serial };
    let groups = after.shards.values_mut().map(|it| &mut it.seats).chain([&mut after.council]);
    for seats in groups {
        let moves = |it: &&mut ReplicaId| nodes.contains(&it.node) || is_missing(map, it.node);
        seats.wanted.iter_mut().filter(moves).for_each(|seat| *seat = successors_seat);
        seats.members.clone_from(&seats.wanted);
    }
    let has_source = |trio: &&mut TrioInfo| holders(trio).any(|it| !map.nodes[&it].silent);
    for trio in after.trios.values_mut().filter(has_source) {
        for place in 0..trio.members.len() {
            let TrioMember { node, complete } = trio.members[place];
            let gives_up = must_give_up_copy(&after.nodes[&node], members(&after.nodes, trio));
            copies_to_move += usize::from(gives_up);
            let moves = gives_up || is_missing(map, node) || !complete && map.nodes[&node].silent;
            let node = if moves { successor } else { node };
            trio.members[place] = TrioMember { node, complete: true };
        }
        trio.leaving.clear();
    }
    let margin = Margin::by_map(&after, &with_those_in_maintenance(&after, nodes));
    Forecast { copies_to_move, survives: margin.without_outage() }
}

/// How many seats and trios have yet to be moved before these parked nodes may stop.
pub fn work_left(map: &ClusterMap, nodes: &Nodes) -> usize {
    let groups = map.shards.values().map(|shard| &shard.seats).chain([&map.council]);
    let is_moving = |trio: &&TrioInfo| {
        let members = members(&map.nodes, trio);
        trio.leaving.iter().any(|node| nodes.contains(node))
            || trio.members.iter().any(|it| !it.complete && nodes.contains(&it.node))
            || members.clone().any(|member| must_give_up_copy(member, members.clone()))
    };
    let groups =
        groups.filter(|it| it.members.iter().chain(&it.wanted).any(|it| nodes.contains(&it.node)));
    groups.count() + map.trios.values().filter(is_moving).count()
}

/// Whether some nodes may be stopped, if they are parked.
#[derive(Debug, PartialEq, Eq)]
pub enum Readiness {
    /// No two failures lose anything, and so many leave all data in reach.
    Ready {
        survives: usize,
    },
    /// That will be so once the moves are over, and these nodes have caught up or been replaced.
    Waiting {
        survives: usize,
        awaited: Nodes,
    },
    TooFewNodes,
    /// Only so many failures would be survived, if any, for want of these nodes.
    FallsShort {
        survives: Option<usize>,
        away: Nodes,
    },
}

pub fn readiness(map: &ClusterMap, status: &Status, nodes: &Nodes, parking: Parking) -> Readiness {
    if map.nodes.iter().filter(|it| it.1.is_serving() && !nodes.contains(it.0)).count() < VOTERS {
        return Readiness::TooFewNodes;
    }
    let stopping = with_those_in_maintenance(map, nodes);
    let margin = Margin::by_status(map, status, &stopping);
    // Nothing can be copied from a trio that has no good copy in reach.
    let survives =
        forecast(map, nodes, parking).survives.filter(|_| status.trios_by_copies[0] == 0);
    let Some(survives) = survives.filter(|it| *it >= parking.survives.into()) else {
        let is_away = |it: &&NodeId| !nodes.contains(it) || map.nodes[it].silent;
        let away = stopping.iter().filter(is_away).chain(&margin.awaited).copied().collect();
        return Readiness::FallsShort { survives, away };
    };
    let is_ready = work_left(map, nodes) == 0
        && margin.without_outage() >= Some(survives)
        && margin.without_loss() >= Some(COPIES - 1);
    match is_ready {
        true => Readiness::Ready { survives },
        false => Readiness::Waiting { survives, awaited: margin.awaited },
    }
}
