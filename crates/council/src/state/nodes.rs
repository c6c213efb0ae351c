//! Storage nodes and their disks in the log.

use std::collections::BTreeSet;

use baton_wire::{
    Level, NodeId, OtherFormat, ReplicaId,
    admin::Denied,
    limits::Limits,
    map::{DiskState, MapChange, NodeInfo, Parking, Standing, VOTERS},
};

use super::{Condition, GroupId, QUORUM, Registration, State, Step, Writer, holders};
use crate::{
    Founder,
    founding::{first_seats, first_stamp},
    messages::{Stamp, Unwelcome},
};

impl State {
    /// Whether the node is welcome with this disk.
    pub fn admits(&self, node: NodeId, disk: u64) -> Result<(), Unwelcome> {
        if self.map().nodes.get(&node).is_some_and(|info| info.standing == Standing::Removed) {
            return Err(Unwelcome::Removed);
        }
        let is_recorded = self.disks.get(&node).is_some_and(|stamp| stamp.disk == disk);
        is_recorded.then_some(()).ok_or(Unwelcome::OtherDisk)
    }

    /// The cluster's level, if a release whose newest is this one does not speak it.
    pub fn outdates(&self, newest: Level) -> Option<OtherFormat> {
        let level = self.map().level;
        (newest < level).then_some(OtherFormat(level.0.into()))
    }

    /// The answer to a registration, unless it is yet to be logged.
    pub fn answer_register(
        &self,
        node: NodeId,
        asked: &Registration,
    ) -> Option<Result<(), Unwelcome>> {
        if let Some(format) = self.outdates(asked.level) {
            return Some(Err(Unwelcome::Outdated(format)));
        }
        let recorded = self.disks.get(&node);
        match self.admits(node, asked.stamp.disk) {
            Ok(()) if recorded.is_some_and(|stamp| stamp.count < asked.stamp.count) => None,
            Err(Unwelcome::OtherDisk) if recorded.map(|stamp| stamp.disk) == asked.recorded => {
                match self.disk_state(node) {
                    _ if recorded.is_none() => None,
                    DiskState::Present => Some(Err(Unwelcome::OtherDisk)),
                    _ => self.needs_disk(node, |_| true).then_some(Err(Unwelcome::Needed)),
                }
            }
            answer => Some(answer),
        }
    }

    /// Whether a replica is lost for good. Once so, always so, and so an old state may be asked.
    pub fn is_void(&self, replica: ReplicaId) -> bool {
        self.map().nodes.get(&replica.node).is_some_and(|info| replica.serial < info.first_serial)
            || self.disks.get(&replica.node).is_some_and(|stamp| stamp.disk == Stamp::ABANDONED)
    }

    pub fn disk_state(&self, node: NodeId) -> DiskState {
        self.map().nodes.get(&node).map_or(DiskState::Present, |info| info.disk)
    }

    /// Whether the node's word that it lacks the disk with this stamp is yet to be logged.
    pub fn takes_disclaimer(&self, node: NodeId, recorded: Stamp) -> bool {
        self.admits(node, recorded.disk).is_ok()
            && self.disks.get(&node).is_some_and(|logged| recorded.continues(*logged))
            && self.disk_state(node) == DiskState::Present
    }

    /// Whether the node's disk is missing, and voiding it might take a group's majority or a trio's
    /// last copy. Other nodes count only if they are in touch, have their disks, and pass the test.
    pub fn needs_disk(&self, node: NodeId, counts: impl Fn(NodeId) -> bool) -> bool {
        let has_copy = |other: NodeId| {
            let info = self.map().nodes.get(&other);
            info.is_some_and(|info| !info.silent && info.disk == DiskState::Present)
                && counts(other)
        };
        let is_last_copy =
            |trio| holders(trio).any(|it| it == node) && !holders(trio).any(has_copy);
        self.disk_state(node) == DiskState::Missing
            && !cfg!(sabotage = "needed-disk")
            && (self.needs_votes(node, &counts) || self.map().trios.values().any(is_last_copy))
    }

    /// Whether a group in which the node has a place may lack a majority of other working voters.
    /// Its last report may be a swap behind, so any replica that the map names may be a voter.
    fn needs_votes(&self, node: NodeId, counts: impl Fn(NodeId) -> bool) -> bool {
        let works = |replica: ReplicaId| {
            let info = self.map().nodes.get(&replica.node).filter(|_| replica.node != node);
            info.is_some_and(|info| !info.silent && info.has(replica)) && counts(replica.node)
        };
        self.groups().any(|(group, seats)| {
            let named = seats.members.iter().chain(&seats.wanted);
            let out: BTreeSet<_> = named.filter(|it| !works(**it)).map(|it| it.node).collect();
            let others = self.voters(group).iter().filter(|it| works(**it));
            out.contains(&node) && (others.count() < QUORUM || out.len() > VOTERS - QUORUM)
        })
    }

    pub fn holds_anything(&self, node: NodeId) -> bool {
        let mut replicas = self.groups().flat_map(|(_, it)| it.members.iter().chain(&it.wanted));
        replicas.any(|replica| replica.node == node)
            || self.map().trios.values().any(|trio| {
                trio.leaving.contains(&node) || trio.members.iter().any(|it| it.node == node)
            })
    }

    /// Whether some group or trio works now, but would not without this node and all the others
    /// that are in maintenance. Replicas must decide alike, so this goes by the log alone. The leader
    /// asks [`Margin`](crate::margin::Margin) first, which also knows whether the copies are sound.
    fn needs(&self, node: NodeId) -> bool {
        let stays = |other: &NodeId| {
            let info = self.map().nodes.get(other).filter(|_| *other != node);
            info.is_some_and(|info| !info.silent && info.standing != Standing::Maintenance)
        };
        let starves = |group: GroupId| {
            self.working_voters(group).any(|voter| voter == node)
                && self.working_voters(group).filter(stays).count() < QUORUM
        };
        self.groups().any(|(group, _)| starves(group))
            || self.map().trios.values().any(|trio| {
                holders(trio).any(|it| it == node) && !holders(trio).any(|it| stays(&it))
            })
    }
}

/// Refuses a standing that would break the promises.
pub fn may_take_standing(state: &State, node: NodeId, standing: Standing) -> Result<(), Denied> {
    let nodes = &state.map().nodes;
    let info = nodes.get(&node).ok_or(Denied::Unknown)?;
    let others = nodes.iter().filter(|(other, info)| **other != node && info.is_serving());
    match standing {
        _ if info.standing == standing => Ok(()),
        _ if info.standing == Standing::Removed => Err(Denied::Removed),
        Standing::Draining if info.stores && others.count() < VOTERS => Err(Denied::TooFewNodes),
        Standing::Maintenance if state.needs(node) => Err(Denied::Needed),
        Standing::Removed if state.holds_anything(node) => Err(Denied::NotDrained),
        _ => Ok(()),
    }
}

impl Writer<'_> {
    pub(super) fn found(&mut self, founders: Vec<Founder>, steps: Vec<Step>) {
        if self.map().version > 0 {
            return;
        }
        self.raise_level(self.entry_level());
        self.found_without_acls();
        let seats = first_seats(&founders).iter().map(|seat| seat.node).collect::<Vec<_>>();
        let stamp = first_stamp(&founders);
        for Founder { node, endpoint, rack } in founders {
            let info = NodeInfo { endpoint, rack, stores: true, ..NodeInfo::default() };
            self.change(MapChange::Node(node, info));
            self.set_disk(node, stamp);
        }
        // These are the first serials to be drawn, so they are the ones that the seats assumed.
        let seats = self.found_group(GroupId::Council, &seats);
        self.change(MapChange::Council(seats));
        steps.into_iter().for_each(|step| self.take_step(step));
    }

    pub(super) fn register(&mut self, node: NodeId, register: Registration) {
        if self.answer_register(node, &register).is_some() {
            return;
        }
        let Registration { stamp, endpoint, rack, capacity, level, .. } = register;
        let is_lost = self.disks.get(&node).is_some_and(|recorded| recorded.disk != stamp.disk);
        self.set_disk(node, stamp);
        let old = self.map().nodes.get(&node).cloned().unwrap_or_default();
        let first_serial = if is_lost { self.last_serial + 1 } else { old.first_serial };
        let (stores, has_started, silent, disk) = (true, true, false, DiskState::Present);
        self.set_node(
            node,
            NodeInfo {
                endpoint,
                rack,
                capacity,
                first_serial,
                stores,
                silent,
                disk,
                has_started,
                level,
                ..old
            },
        );
        if is_lost {
            self.void_holdings(node);
        }
    }

    /// The log orders this against the start of an older release, so one of the two is refused.
    pub(super) fn raise_level(&mut self, level: Level) {
        let lags = |(node, info): (&NodeId, &NodeInfo)| {
            let session = self.map().sessions.get(node);
            let is_mounted = session.is_some_and(|it| it.incarnation > it.expired_through);
            info.counts_for_level(is_mounted) && info.level < level
        };
        if level > self.map().level && !self.map().nodes.iter().any(lags) {
            self.change(MapChange::Level(level));
        }
    }

    pub(super) fn declare_level(&mut self, node: NodeId, level: Level) {
        if self.outdates(level).is_none()
            && let Some(info) = self.map().nodes.get(&node).cloned()
        {
            self.set_node(node, NodeInfo { level, ..info });
        }
    }

    pub(super) fn declare_endpoint(&mut self, node: NodeId, endpoint: String) {
        if let Some(info) = self.map().nodes.get(&node).filter(|it| !it.stores).cloned() {
            self.set_node(node, NodeInfo { endpoint, ..info });
        }
    }

    pub(super) fn invite(&mut self, node: NodeId, endpoint: String, limits: Limits) {
        if !self.map().nodes.contains_key(&node) && !self.map().has_forgotten(node) {
            self.set_node(node, NodeInfo { endpoint, limits, ..NodeInfo::default() });
        }
    }

    pub(super) fn disclaim(&mut self, node: NodeId, recorded: Stamp) {
        if self.takes_disclaimer(node, recorded)
            && let Some(info) = self.map().nodes.get(&node).cloned()
        {
            self.set_node(node, NodeInfo { disk: DiskState::Missing, silent: true, ..info });
        }
    }

    /// Forgets the disks of absent nodes, which a group may yet need. Nothing proposes this, but a
    /// replica that finds it in its log must do as those that have applied it did.
    pub(super) fn abandon(&mut self, nodes: &[NodeId]) {
        let records = nodes.iter().filter_map(|node| Some((*node, *self.disks.get(node)?)));
        let records: Vec<_> = records.collect();
        records.iter().for_each(|&(node, recorded)| self.disclaim(node, recorded));
        for (node, recorded) in records {
            if !self.needs_disk(node, |_| true) {
                self.set_disk(node, Stamp { disk: Stamp::ABANDONED, ..recorded });
            }
        }
    }

    pub(super) fn write_off_disk(&mut self, node: NodeId) {
        let info = self.map().nodes.get(&node).filter(|info| info.disk == DiskState::Missing);
        if let Some(info) = info.cloned() {
            self.set_node(node, NodeInfo { disk: DiskState::WrittenOff, ..info });
        }
    }

    pub(super) fn raise_stamp(&mut self, node: NodeId, stamp: Stamp) {
        if self.disks.get(&node).is_some_and(|recorded| stamp.continues(*recorded)) {
            self.set_disk(node, stamp);
        }
    }

    pub(super) fn set_condition(&mut self, node: NodeId, condition: Condition) {
        if let Some(info) = self.map().nodes.get(&node).cloned() {
            let Condition { silent, full, capacity } = condition;
            self.set_node(node, NodeInfo { silent, full, capacity, ..info });
        }
    }

    pub(super) fn mark_slow(&mut self, node: NodeId, is_slow: bool) {
        if let Some(info) = self.map().nodes.get(&node).cloned() {
            self.set_node(node, NodeInfo { is_slow, ..info });
        }
    }

    pub(super) fn set_standing(&mut self, node: NodeId, standing: Standing) -> Result<(), Denied> {
        may_take_standing(self, node, standing)?;
        let info = self.map().nodes.get(&node).cloned().ok_or(Denied::Unknown)?;
        let parked = info.parking().filter(|_| standing == Standing::Maintenance);
        self.set_node(node, NodeInfo { standing, parked, ..info });
        if standing == Standing::Removed {
            self.expire_latest(node);
        }
        Ok(())
    }

    /// Unlike maintenance, this may take nodes that a group needs, since their seats are about to move.
    pub(super) fn park(&mut self, nodes: &[NodeId], parking: Parking) -> Result<(), Denied> {
        let mut changed = Vec::new();
        for node in nodes {
            let info = self.map().nodes.get(node).filter(|it| it.stores).ok_or(Denied::Unknown)?;
            if info.standing == Standing::Removed {
                return Err(Denied::Removed);
            }
            let (standing, parked) = (Standing::Maintenance, Some(parking));
            changed.push((*node, NodeInfo { standing, parked, ..info.clone() }));
        }
        let others =
            self.map().nodes.iter().filter(|it| it.1.is_serving() && !nodes.contains(it.0));
        if others.count() < VOTERS {
            return Err(Denied::TooFewNodes);
        }
        changed.into_iter().for_each(|(node, info)| self.set_node(node, info));
        Ok(())
    }

    fn set_node(&mut self, node: NodeId, info: NodeInfo) {
        if self.map().nodes.get(&node) != Some(&info) {
            self.change(MapChange::Node(node, info));
        }
    }
}
