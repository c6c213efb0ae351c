//! An operator's recovery in the log: nodes that are lost, and groups that are founded anew.

use std::collections::{BTreeMap, BTreeSet};

use baton_consensus::{Machine, Table};
use baton_wire::{
    Level, Life, NodeId, ReplicaId, ShardId, Since, TrioId, encode,
    map::{
        ClusterMap, DiskState, MapChange, NodeInfo, Origin, Seats, SessionInfo, ShardInfo,
        Standing, TrioInfo, TrioMember,
    },
    store::COPIES,
};
use serde::{Deserialize, Serialize};

use super::{Command, Council, GroupId, QUORUM, Seated, State, Writer};
use crate::messages::Stamp;

/// How far each life moves the map's counters on: further than the lost seats can have got beyond what
/// every survivor knows. It is no more since a chunk's name has only 27 bits for the map's version.
const LEAP: u32 = 1 << 16;
/// More shards or trios than any cluster has.
const PARTS_MAX: u32 = 1 << 18;

/// What a council leaves to its successor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Estate {
    pub map: ClusterMap,
    pub disks: BTreeMap<NodeId, Stamp>,
    pub written_off: BTreeSet<TrioId>,
}

/// How far some map had got. Every disk remembers that, which shows up a seat whose log is old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub version: u64,
    /// Storage nodes, removed ones included.
    pub nodes: u32,
    shards: u32,
    trios: u32,
    /// A checksum of those nodes' numbers, so that no other node can make up the count.
    #[serde(with = "Since::<7>")]
    roll: Option<u32>,
}

/// The first command of a council that is founded anew.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Charter {
    pub life: Life,
    estate: Estate,
    horizon: Horizon,
    lost: Vec<NodeId>,
    /// Those on nodes that are gone only keep a place for machines that are yet to be added.
    seats: Vec<ReplicaId>,
}

/// The order to found a shard anew.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refounding {
    pub shard: ShardId,
    /// Of the seats that were found wanting. A stray copy of the order finds a later one.
    pub generation: u64,
    pub nodes: Vec<NodeId>,
    pub origin: Origin,
}

impl Horizon {
    pub fn of(map: &ClusterMap) -> Self {
        let nodes = storage_nodes(map);
        Self {
            version: map.version,
            nodes: nodes.len() as u32,
            roll: (map.level >= Level(7)).then(|| checksum(&nodes)),
            shards: map.shards.len() as u32,
            trios: map.trios.len() as u32,
        }
    }

    /// Whether the map has a node, a shard or a trio that is beyond it, and so could be forgotten with its files.
    pub fn lacks_parts_of(self, map: &ClusterMap) -> bool {
        self.lacks_nodes_of(map)
            || map.shards.len() > self.shards as usize
            || map.trios.len() > self.trios as usize
    }

    pub fn lacks_nodes_of(self, map: &ClusterMap) -> bool {
        map.version > self.version
            && map.nodes.values().filter(|info| info.stores).count() > self.nodes as usize
    }

    /// How many of its storage nodes, at least, are neither in the map nor among `others`.
    pub fn unlisted(self, map: &ClusterMap, others: &[NodeId]) -> u32 {
        let mut nodes = storage_nodes(map);
        nodes.extend(others);
        let differ = self.roll.is_some_and(|roll| roll != checksum(&nodes));
        self.nodes.saturating_sub(nodes.len() as u32).max(differ.into())
    }

    pub fn join(self, other: Self) -> Self {
        let rank = |it: Self| (it.nodes, it.version, it.roll);
        let (nodes, _, roll) = rank(self).max(rank(other));
        Self {
            version: self.version.max(other.version),
            nodes,
            roll,
            shards: self.shards.max(other.shards),
            trios: self.trios.max(other.trios),
        }
    }
}

fn storage_nodes(map: &ClusterMap) -> BTreeSet<NodeId> {
    map.nodes.iter().filter(|(_, info)| info.stores).map(|(node, _)| *node).collect()
}

fn checksum(nodes: &BTreeSet<NodeId>) -> u32 {
    crc32c::crc32c(&encode(nodes))
}

impl State {
    pub fn estate(&self) -> Estate {
        Estate {
            map: self.map().clone(),
            disks: self.disks.clone(),
            written_off: self.written_off.clone(),
        }
    }
}

impl Charter {
    pub fn new(
        estate: Estate,
        horizon: Horizon,
        life: Life,
        lost: Vec<NodeId>,
        nodes: &[NodeId],
    ) -> Self {
        let mut charter = Self { life, estate, horizon, lost, seats: Vec::new() };
        let map = &charter.estate.map;
        let groups = map.shards.values().map(|info| &info.seats).chain([&map.council]);
        let serials = groups.flat_map(|it| it.members.iter().chain(&it.wanted)).map(|it| it.serial);
        let first = serials.fold(0, u32::max) + charter.leap();
        charter.seats =
            nodes.iter().zip(first..).map(|(&node, serial)| ReplicaId { node, serial }).collect();
        charter
    }

    /// The first voters. If only two nodes are left they vote alone, or no machine could ever be added.
    pub fn founders(&self) -> Vec<ReplicaId> {
        let present =
            Vec::from_iter(self.seats.iter().copied().filter(|it| !self.is_gone(it.node)));
        if present.len() < QUORUM { present } else { self.seats.clone() }
    }

    pub fn is_gone(&self, node: NodeId) -> bool {
        self.lost.contains(&node)
            || self.estate.map.nodes.get(&node).is_some_and(|it| it.standing == Standing::Removed)
    }

    /// The state that it leads to.
    pub fn outcome(&self) -> Estate {
        let draft = Council::default();
        let _ = draft.apply(&Table::in_memory(), 0, Command::Refound(Box::new(self.clone())));
        draft.state().estate()
    }

    /// Each life in between may have had a council of its own, and each change that the map is known to lack
    /// may have raised any counter.
    fn leap(&self) -> u32 {
        let map = &self.estate.map;
        let behind =
            u32::try_from(self.horizon.version.saturating_sub(map.version)).unwrap_or(u32::MAX);
        LEAP.saturating_mul(self.life.0.saturating_sub(map.life.0)).saturating_add(behind)
    }
}

impl Writer<'_> {
    /// Removes nodes that still hold things. The planner then replaces them without a wait.
    pub(super) fn give_up(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            let info = self.map().nodes.get(&node).cloned().unwrap_or_default();
            if info.standing == Standing::Removed {
                continue;
            }
            let (standing, disk) = (Standing::Removed, DiskState::WrittenOff);
            let info = NodeInfo {
                standing,
                disk,
                stores: true,
                silent: true,
                first_serial: u32::MAX,
                ..info
            };
            self.change(MapChange::Node(node, info));
            self.expire_latest(node);
            self.void_copies(node);
        }
    }

    pub(super) fn refound_shards(&mut self, mut orders: Vec<Refounding>) {
        let generation = |shard| self.seats(GroupId::Shard(shard)).map(|seats| seats.generation);
        orders.retain(|order| generation(order.shard) == Some(order.generation));
        if orders.is_empty() {
            return;
        }
        for Refounding { shard, generation, nodes, origin } in orders {
            let (group, index) = (GroupId::Shard(shard), origin.index);
            let founded = self.found_group(group, &nodes);
            let seats = Seats { generation: generation + 1, origin: Some(origin), ..founded };
            // Whatever the old group's leaders report has a lower index.
            self.set_seated(
                group,
                Seated { index, voters: seats.founders.clone(), ..Seated::default() },
            );
            let (term, preferred) = (self.map().shards[&shard].term, nodes.first().copied());
            self.change(MapChange::Shard(
                shard,
                ShardInfo { seats, term, leader: None, preferred, leaps: Vec::new() },
            ));
        }
        self.suspect_snapshots();
        self.doubt_acls();
        // The shards may have forgotten any session's locks, tokens, receipts and condemned chunks.
        for node in Vec::from_iter(self.map().sessions.keys().copied()) {
            self.expire_latest(node);
        }
    }

    pub(super) fn note_repair(&mut self, shards: &[(ShardId, u64)]) {
        let awaited_repair = self.map().awaits_repair();
        for &(shard, index) in shards {
            if let Some(mut info) = self.map().shards.get(&shard).cloned()
                && let Some(origin) = info.seats.origin.as_mut().filter(|it| it.index == index)
            {
                origin.is_repaired = true;
                self.change(MapChange::Shard(shard, info));
            }
        }
        // A shard that has forgotten a step of a recount leaves no flaw for the repair to find.
        if awaited_repair && !self.map().awaits_repair() && self.entry_level() >= Level(10) {
            self.recount_quotas();
        }
    }

    pub(super) fn refound(&mut self, charter: Charter) {
        if self.map().version > 0 {
            return;
        }
        let (leap, founders) = (charter.leap(), charter.founders());
        let Charter { life, estate: Estate { map, disks, written_off }, horizon, lost, seats } =
            charter;
        let last_serial = seats.iter().map(|it| it.serial).fold(0, u32::max);
        self.set_counters(map.version.saturating_add(leap.into()), last_serial, map.turnover);
        settings(&map).for_each(|change| self.change(change));
        self.change(MapChange::Life(life));
        if horizon.version > map.version {
            self.suspect_snapshots();
        }
        disks.into_iter().for_each(|(node, stamp)| self.set_disk(node, stamp));
        written_off.into_iter().for_each(|trio| self.mark_written_off(trio));

        // Shards may hold requests of sessions, and fences for expiries, that this map lacks.
        let expiry = map.expiry.saturating_add(leap.into());
        for (&node, info) in &map.nodes {
            self.change(MapChange::Node(node, info.clone()));
            let old = map.sessions.get(&node).copied().unwrap_or_default();
            let incarnation = old.incarnation.saturating_add(leap);
            let ended = SessionInfo { incarnation, expired_through: incarnation, expiry, ..old };
            self.change(MapChange::Session(node, ended));
        }
        self.inherit_acls(&map, leap);
        self.skip_transient_numbers(leap);
        self.inherit_shards(&map, horizon, leap);
        self.inherit_trios(&map, horizon, leap, &seats);

        self.set_seated(GroupId::Council, Seated { voters: founders.clone(), ..Seated::default() });
        let members = founders.clone();
        self.change(MapChange::Council(Seats {
            founders,
            members,
            wanted: seats,
            ..Seats::default()
        }));
        self.give_up(&lost);
    }

    fn inherit_shards(&mut self, map: &ClusterMap, horizon: Horizon, leap: u32) {
        for shard in (0..horizon.shards.min(PARTS_MAX)).map(ShardId) {
            let mut info = map.shards.get(&shard).cloned().unwrap_or_default();
            // A new generation also has each leader report its members afresh.
            info.seats.generation = info.seats.generation.saturating_add(leap.into());
            if horizon.version > map.version {
                // Replicas may have moved since, and this map would have them erased.
                (info.seats.members, info.seats.wanted) = Default::default();
            }
            let voters = info.seats.members.clone();
            self.set_seated(GroupId::Shard(shard), Seated { voters, ..Seated::default() });
            self.change(MapChange::Shard(shard, info));
            self.mark_announced(shard);
        }
    }

    /// If the map is old, chunks are on other stores than it says. Those hand them over, as after a
    /// write-off, even to the members that a trio which the map lacks is given here.
    fn inherit_trios(
        &mut self,
        map: &ClusterMap,
        horizon: Horizon,
        leap: u32,
        seats: &[ReplicaId],
    ) {
        let members =
            seats.iter().take(COPIES).map(|it| TrioMember { node: it.node, complete: true });
        let unknown = TrioInfo { members: members.collect(), ..TrioInfo::default() };
        for trio in (0..horizon.trios.min(PARTS_MAX)).map(TrioId) {
            let info = map.trios.get(&trio).unwrap_or(&unknown).clone();
            // A store may be sealed at an epoch that this map lacks.
            let epoch = info.epoch.saturating_add(leap.into());
            self.change(MapChange::Trio(trio, TrioInfo { epoch, ..info }));
            if horizon.version > map.version {
                self.mark_written_off(trio);
            }
        }
    }
}

/// The parts of a map that a new life takes as they are.
fn settings(map: &ClusterMap) -> impl Iterator<Item = MapChange> {
    let snapshots = map.snapshots.iter().map(|(at, it)| MapChange::Snapshot(*at, Some(it.clone())));
    let quotas = map.quotas.iter().map(|(project, it)| MapChange::Quota(*project, Some(*it)));
    let single = [
        MapChange::ExpirySettled(map.expiry_settled),
        MapChange::RebuildCap(map.rebuild_cap),
        MapChange::Level(map.level),
        MapChange::Window(map.window),
    ];
    single
        .into_iter()
        .chain(snapshots)
        .chain((map.schedule != Default::default()).then_some(MapChange::Schedule(map.schedule)))
        .chain(quotas)
        .chain(map.forgotten_through.map(MapChange::Forget))
}
