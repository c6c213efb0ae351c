//! Tells mounts and agents to fetch the map now, if someone may be waiting for them.
//!
//! Most of what transient mounts change needs no haste. Everyone gets it with the next renewal or report, and a shard
//! that needs it sooner asks. Only time depends on any of this.

use std::{cell::Cell, time::Duration};

use baton_host::{Signal, race};
use baton_wire::{
    Address, Role,
    council::Nudge,
    map::{ClusterMap, Standing},
    transient::QUIET_LEVEL,
};

use super::Leader;
use crate::leases::live_sessions;

/// The least time between rounds, for each node. Each round makes everyone call.
const GAP_PER_NODE: Duration = Duration::from_micros(400);
/// In a crowded cluster the gap doubles so many times while changes keep coming. Each renewal then brings some anyway.
const DOUBLINGS_MAX: u32 = 3;

#[derive(Default)]
pub struct Haste {
    /// Everyone is to have this version soon.
    version: Cell<u64>,
    raised: Signal,
}

/// What the last round announced.
#[derive(Default)]
struct Round {
    version: u64,
    placement_version: u64,
    expiry_settled: u64,
    /// The latest expiry that was urgent. It is just as urgent that it has settled.
    expiry: u64,
}

impl Leader {
    /// Has everyone fetch and acknowledge the present map at once.
    pub(super) fn hurry(&self) {
        self.haste.version.set(self.council.state().map().version);
        self.haste.raised.notify();
    }

    /// The first round also tells everyone who leads.
    pub(super) async fn nudge(&self) {
        let (mut last, mut doublings) = (Round::default(), 0);
        loop {
            let is_urgent = |map: &ClusterMap| {
                map.placement_version() > last.placement_version
                    || self.haste.version.get() > last.version
                    || map.level < QUIET_LEVEL && map.version > last.version
            };
            let is_due = |map: &ClusterMap| {
                is_urgent(map) || map.expiry_settled.min(last.expiry) > last.expiry_settled
            };
            let hurried = self.haste.raised.until(|| is_due(self.council.state().map()));
            let began = self.host().now();
            race(self.council.until(|state| is_due(state.map())), hurried).await;
            let is_steady = self.host().now() - began < self.per_node(GAP_PER_NODE)
                && self.council.state().map().is_crowded();
            doublings = if is_steady { DOUBLINGS_MAX.min(doublings + 1) } else { 0 };
            last = {
                let state = self.council.state();
                let map = state.map();
                self.nudge_everyone(map);
                Round {
                    version: map.version,
                    placement_version: map.placement_version(),
                    expiry_settled: map.expiry_settled,
                    expiry: if is_urgent(map) { map.expiry } else { last.expiry },
                }
            };
            self.host().sleep(self.per_node(GAP_PER_NODE * (1 << doublings))).await;
        }
    }

    fn nudge_everyone(&self, map: &ClusterMap) {
        // Each seat passes it on to its own callers, as this one does.
        if map.is_crowded() {
            let seats = map
                .council
                .members
                .iter()
                .map(|seat| Address { node: seat.node, role: Role::Council });
            return seats.for_each(|seat| self.rpc.cast(seat, &Nudge { version: map.version }));
        }
        let mounts =
            live_sessions(map).map(|session| Address { node: session.node, role: Role::Mount });
        let agents = map.nodes.iter().filter(|(_, info)| info.stores && !info.silent);
        let agents = agents.filter(|(_, info)| info.standing != Standing::Removed);
        for to in mounts.chain(agents.map(|(&node, _)| Address { node, role: Role::Council })) {
            self.rpc.cast(to, &Nudge { version: map.version });
        }
    }
}
