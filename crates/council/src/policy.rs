//! The parts of a map that operators have decided, and that no recovery could work out again.
//!
//! Every storage node stores its map whenever they change, and an operator's command returns once most
//! have. So they outlast the council's log.

use std::collections::BTreeMap;

use baton_wire::{
    Level, Life, NodeId, ProjectId,
    limits::Limits,
    map::{ClusterMap, Parking, Quota, Standing},
    snapshot::Schedule,
};

#[derive(PartialEq, Eq)]
pub struct Policy {
    life: Life,
    level: Level,
    /// Without the transient ones, which come and go too often. Each with whether it stores.
    nodes: Vec<(NodeId, bool, Standing, Limits)>,
    parked: Vec<(NodeId, Parking)>,
    snapshots: Vec<u64>,
    schedule: Schedule,
    quotas: BTreeMap<ProjectId, Quota>,
    rebuild_cap: Option<u64>,
    declares_acls: bool,
}

impl Policy {
    pub fn of(map: &ClusterMap) -> Self {
        let lasting = map.nodes.iter().filter(|(_, info)| !info.is_transient);
        Self {
            life: map.life,
            level: map.level,
            nodes: lasting.map(|(node, it)| (*node, it.stores, it.standing, it.limits)).collect(),
            parked: map
                .nodes
                .iter()
                .filter_map(|(node, it)| Some((*node, it.parking()?)))
                .collect(),
            snapshots: map.snapshots.keys().copied().collect(),
            schedule: map.schedule,
            quotas: map.quotas.clone(),
            rebuild_cap: map.rebuild_cap,
            declares_acls: map.acls.stage == baton_wire::acl::Stage::Declared,
        }
    }
}
