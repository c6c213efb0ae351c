//! Choosing the trio for a new chunk.

use std::cell::RefCell;

use baton_host::Map;
use baton_wire::{
    NodeId, TrioId,
    map::{ClusterMap, Standing, TrioInfo},
    store::COPIES,
};

use crate::peers::Health;

/// A writer keeps a copy of each chunk itself until its disk is fuller than the others' by this
/// share of their fill, and by this share of its capacity. The first is less than the skew at which
/// the council moves data. The second lets a few large files go at full speed.
const SKEW_MAX: f64 = 0.05;
const SKEW_FREE: f64 = 0.005;

/// How many bytes each store last said that it holds.
#[derive(Default)]
pub struct Fills(RefCell<Map<NodeId, u64>>);

impl Fills {
    pub fn note(&self, node: NodeId, stored: u64) {
        self.0.borrow_mut().insert(node, stored);
    }

    /// Whether the node has more than its share. One that writes more than the rest would
    /// otherwise keep a third of all that it causes to be stored.
    pub fn is_ahead(&self, map: &ClusterMap, node: NodeId) -> bool {
        let fills = self.0.borrow();
        let capacity =
            |node| map.nodes.get(node).filter(|it| it.is_serving()).map(|it| it.capacity);
        let known = || fills.iter().filter_map(|(node, stored)| Some((*stored, capacity(node)?)));
        let fill = |(stored, capacity): (u64, u64)| stored as f64 / capacity.max(1) as f64;
        let add = |a: (u64, u64), b: (u64, u64)| (a.0.saturating_add(b.0), a.1.saturating_add(b.1));
        let mean = known().reduce(add).map_or(0.0, fill);
        let own = fills.get(&node).copied().zip(capacity(&node)).map_or(0.0, fill);
        own - mean > SKEW_FREE.max(mean * SKEW_MAX)
    }
}

/// A trio to write to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    pub trio: TrioId,
    pub epoch: u64,
    pub members: [NodeId; COPIES],
    /// That of its worst member.
    pub health: Health,
}

/// Picks among the best trios, in proportion to the capacity of their smallest member.
///
/// Best means healthy first, and then with `near` in it: the writer, so that one copy needs no
/// network. `health` gives `None` for a node that must not be used.
pub fn choose(
    map: &ClusterMap,
    near: Option<NodeId>,
    health: impl Fn(NodeId) -> Option<Health>,
    random: u64,
) -> Option<Target> {
    let usable = |local: bool| {
        let has_writer = move |info: &TrioInfo| info.members.iter().any(|m| Some(m.node) == near);
        let trios = map.trios.iter().filter(move |(_, info)| has_writer(info) == local);
        trios.filter_map(|(trio, info)| target(map, *trio, info, &health))
    };
    let mut targets: Vec<_> = usable(true).collect();
    // A large cluster has thousands of trios, so look at the others only when there is need.
    if targets.iter().all(|target| target.health != Health::Well) {
        targets.extend(usable(false));
    }
    let best = targets.iter().map(|target| target.health).min()?;
    targets.retain(|target| target.health == best);

    let weight = |target: &Target| {
        let capacities = target.members.iter().filter_map(|node| map.nodes.get(node));
        1 + (capacities.map(|info| info.capacity).min().unwrap_or(0) >> 20)
    };
    let mut point = random % targets.iter().map(weight).sum::<u64>();
    targets.into_iter().find(|target| {
        let is_here = point < weight(target);
        point = point.saturating_sub(weight(target));
        is_here
    })
}

fn target(
    map: &ClusterMap,
    trio: TrioId,
    info: &TrioInfo,
    health: impl Fn(NodeId) -> Option<Health>,
) -> Option<Target> {
    if info.closed || !info.leaving.is_empty() {
        return None;
    }
    let members = info.members.as_array::<COPIES>()?.map(|member| member.node);
    // While a trio is being rebuilt, its repair depends on fewer nodes than its new chunks would.
    let is_whole = info.members.iter().all(|member| member.complete);
    let mut worst = if is_whole { Health::Well } else { Health::Slow };
    for node in members {
        // A node that is about to go away is a last resort.
        let is_staying = map.nodes.get(&node)?.standing == Standing::Active;
        worst = worst.max(health(node)?).max(if is_staying { Health::Well } else { Health::Slow });
    }
    Some(Target { trio, epoch: info.epoch, members, health: worst })
}
