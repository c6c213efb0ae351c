//! Choosing the trio for a new chunk.

use baton_wire::{
    NodeId, TrioId,
    map::{ClusterMap, Standing, TrioInfo},
    store::COPIES,
};

use crate::peers::Health;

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
/// Best means healthy first, and then with the writer in it, so that one copy needs no network.
/// `health` gives `None` for a node that must not be used.
pub fn choose(
    map: &ClusterMap,
    writer: NodeId,
    health: impl Fn(NodeId) -> Option<Health>,
    random: u64,
) -> Option<Target> {
    let usable = |local: bool| {
        let has_writer = move |info: &TrioInfo| info.members.iter().any(|m| m.node == writer);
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
