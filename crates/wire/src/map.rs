//! The cluster map: everything that the council has decided, as every role sees it.
//!
//! The map is also the bulletin. A notice is a change to the map, and its number is the version
//! that it made. A mount acts on the difference between two maps, so it makes no difference
//! whether it got the changes one by one or a whole new map.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Ino, Level, Life, NodeId, ProjectId, ReplicaId, Role, SessionId, ShardId, Since,
    TrioId,
    acl::Acls,
    council::{CARRIED, CROWD},
    fs::{ChunkRef, Timestamp},
    limits::{HELD_METHODS, Limits},
    snapshot::Schedule,
};

/// The voters in each Raft group, and so the fewest storage nodes that can keep the promises.
pub const VOTERS: usize = 5;
/// See [`TrioInfo::keeper_of`].
const KEPT_ONCE_MIN: u32 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    pub sessions: BTreeMap<NodeId, SessionInfo>,
    pub council: Seats,
    pub shards: BTreeMap<ShardId, ShardInfo>,
    pub trios: BTreeMap<TrioId, TrioInfo>,
    /// How many sessions have expired so far, and how many snapshots have been taken.
    pub expiry: u64,
    /// The expiries up to this number have settled, and no shard takes their sessions' changes: their tokens and locks may pass on.
    pub expiry_settled: u64,
    /// The most bytes a second that each store may copy for repairs and moves.
    pub rebuild_cap: Option<u64>,
    /// Every node that may take part speaks this level.
    pub level: Level,
    pub life: Life,
    /// Each under an expiry number that expires nobody.
    pub snapshots: BTreeMap<u64, Snapshot>,
    #[serde(with = "Since::<7>")]
    pub schedule: Schedule,
    pub quotas: BTreeMap<ProjectId, Quota>,
    // This release keeps and passes on the rest, but neither sets them nor acts on them.
    /// In place of [`WINDOW`](crate::timing::WINDOW).
    pub window: Option<Duration>,
    /// The highest number of a node that has been forgotten. A [transient](crate::transient) one up to here
    /// that is not listed stays fenced.
    pub forgotten_through: Option<NodeId>,
    /// How many of the versions were only for transient mounts' comings and goings.
    #[serde(with = "Since::<7>")]
    pub turnover: u64,
    #[serde(with = "Since::<9>")]
    pub acls: Acls,
}

/// The tree as each shard had it just before it logged some expiry number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    pub taken: Timestamp,
    /// A schedule took it, and may drop it.
    pub is_scheduled: bool,
    /// A recovery may have moved its cut.
    pub is_suspect: bool,
    /// When a scheduled one was taken, in seconds of a clock that never jumps. That keeps the wall clock's time of day,
    /// and loses the days on which the cluster is off.
    #[serde(with = "Since::<10>")]
    pub steady: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub files: Option<u64>,
    /// Never set: each shard judges that for itself.
    pub is_exceeded: bool,
    /// The directory whose contents it limits.
    #[serde(with = "Since::<7>")]
    pub top: Ino,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// `host:port`.
    pub endpoint: String,
    /// Nodes with the same label may fail together.
    pub rack: String,
    /// False for a workstation, which only mounts, and for a node that has never started.
    pub stores: bool,
    pub standing: Standing,
    /// The council has not heard from the node's agent lately. A hint, never a proof.
    pub silent: bool,
    /// The node has no room for new chunks.
    pub full: bool,
    pub capacity: u64,
    /// The node's replicas with lower serials were on a disk that it has lost (I8).
    pub first_serial: u32,
    pub disk: DiskState,
    /// False until a storage node has first registered, before which it runs no shard's replica.
    pub has_started: bool,
    /// The newest level that its release speaks, as of its last start.
    #[serde(with = "Since::<6>")]
    pub level: Level,
    /// A mount that is to be forgotten once it has left. Its number says so too.
    #[serde(with = "Since::<6>")]
    pub is_transient: bool,
    /// They come from its invitation, and never change.
    #[serde(with = "Since::<7>")]
    pub limits: Limits,
    /// Its mount gets far less of a CPU than the others. So that few have to wait for it, it is granted
    /// no read token and the node leads nothing. A hint, never a proof.
    #[serde(with = "Since::<9>")]
    pub is_slow: bool,
    /// Read it through [`NodeInfo::parking`].
    #[serde(with = "Since::<9>")]
    pub parked: Option<Parking>,
}

/// A node in maintenance that is to be off for long, together with others. It holds no seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parking {
    /// Copies leave the parked nodes until so many more nodes may fail with all data still in reach.
    pub survives: u8,
}

/// Whether a node has the disk that the council has on record for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    /// As far as anyone knows.
    #[default]
    Present,
    /// The node has said that it has an empty, older, damaged or foreign one, or an operator
    /// has gone on without it. What it held is not void yet, and counts again if it comes back with
    /// the right disk.
    Missing,
    /// As `Missing`, but an operator has let the node start afresh even if its disk is needed.
    WrittenOff,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Active,
    /// Expected back: nothing is rebuilt on its account, and it leads nothing and caches little.
    Maintenance,
    Draining,
    Removed,
}

/// A node's latest session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionInfo {
    pub incarnation: u32,
    /// Rises each time the session is told to give up all its read tokens.
    pub revocations: u64,
    /// The node's sessions up to this incarnation have expired.
    pub expired_through: u32,
    /// The number of the latest of those expiries.
    pub expiry: u64,
    /// The mount asked for that expiry, so it is not merely out of touch.
    #[serde(with = "Since::<8>")]
    pub has_left: bool,
    /// The node's [mark](crate::acl). It outlasts an expiry, and passes to the next session.
    #[serde(with = "Since::<9>")]
    pub may_cache_no_acl: bool,
}

/// Who is in a Raft group, and who should be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// The first voters. They start from an empty log; all later replicas join as learners.
    pub founders: Vec<ReplicaId>,
    /// The voters and learners as last reported by a leader, and any that a leader with an older
    /// map may still add. A replica that is neither here nor in `wanted` may be erased.
    pub members: Vec<ReplicaId>,
    /// The voters that the group's leader steers towards, adding before it removes.
    pub wanted: Vec<ReplicaId>,
    /// Rises whenever `wanted` changes.
    pub generation: u64,
    /// Present if an operator has refounded the group. Its founders then start from here.
    #[serde(with = "Since::<6>")]
    pub origin: Option<Origin>,
}

/// Where a refounded group's log begins, far beyond the old one's end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub term: u64,
    pub index: u64,
    /// The old replicas whose tables the founders on their nodes take over, best first. With none, the
    /// group starts empty.
    pub survivors: Vec<ReplicaId>,
    /// `baton fsck --repair` has since found all names and link counts in order.
    pub is_repaired: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub seats: Seats,
    /// The latest term to be announced. Read tokens and answers from earlier terms are void.
    pub term: u64,
    pub leader: Option<NodeId>,
    /// Who should lead, to even out the load.
    pub preferred: Option<NodeId>,
    /// The last few times that it went on without hearing from a voter, oldest first.
    #[serde(with = "Since::<8>")]
    pub leaps: Vec<Leap>,
}

/// A committed entry, after which the log has none of an earlier term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrioInfo {
    /// Rises with every change of members. A write needs three acknowledgements of one epoch.
    pub epoch: u64,
    pub members: Vec<TrioMember>,
    /// Former members that still hold all the chunks, kept until the members are complete.
    pub leaving: Vec<NodeId>,
    /// Its stores refuse new chunks. That is so while anyone is leaving, which is why a former
    /// member stays complete, and also once no complete member is left.
    pub closed: bool,
    #[serde(with = "Since::<10>")]
    pub loss: Loss,
}

/// Whether files or snapshots name chunks of a trio that a write-off has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    #[default]
    Unsuspected,
    /// The trio's members are to compare what they have with what the shards name.
    Suspected,
    /// One of them has found all of that.
    RuledOut,
}

impl Loss {
    pub const LEVEL: Level = Level(10);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrioMember {
    pub node: NodeId,
    /// The council has logged that this member has every chunk of the trio.
    pub complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapChange {
    Node(NodeId, NodeInfo),
    Session(NodeId, SessionInfo),
    Council(Seats),
    Shard(ShardId, ShardInfo),
    Trio(TrioId, TrioInfo),
    ExpirySettled(u64),
    RebuildCap(Option<u64>),
    Level(Level),
    Life(Life),
    /// Takes the snapshot with this expiry number, or drops it.
    Snapshot(u64, Option<Snapshot>),
    Quota(ProjectId, Option<Quota>),
    Window(Option<Duration>),
    /// Drops a node whose last expiry has settled.
    Forget(NodeId),
    Schedule(Schedule),
    /// From level 9.
    Acls(Acls),
}

/// Brings a map up to date. Its parts travel encoded and marked, so that the council encodes each only once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapUpdate {
    /// For a copy that is far behind: the whole [`ClusterMap`] at version `after`.
    pub base: Option<Bytes>,
    pub after: u64,
    /// Each is a [`MapChange`], and raises the version by one.
    pub changes: Vec<Bytes>,
}

/// The part of an update that is new to some map.
#[derive(Default)]
pub struct News {
    pub base: Option<ClusterMap>,
    pub changes: Vec<MapChange>,
}

impl Seats {
    pub fn has_member(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| member.node == node)
    }

    /// The council was refounded on an old map. Until the group has been too, none of its replicas runs,
    /// and none is erased.
    pub fn are_unknown(&self) -> bool {
        self.wanted.is_empty()
    }
}

impl NodeInfo {
    /// Whether this replica of the node's is on the disk that the node has now.
    pub fn has(&self, replica: ReplicaId) -> bool {
        self.disk == DiskState::Present && replica.serial >= self.first_serial
    }

    /// Whether the cluster's level waits for this node's release. A workstation that is not mounted
    /// has nothing to lose, and may be away for months.
    pub fn counts_for_level(&self, is_mounted: bool) -> bool {
        self.standing != Standing::Removed && (self.stores || is_mounted)
    }

    pub fn is_storage_member(&self) -> bool {
        self.stores && self.standing != Standing::Removed
    }

    /// A storage node that is in touch, and that no operator has set aside.
    pub fn is_serving(&self) -> bool {
        self.stores && self.standing == Standing::Active && !self.silent
    }

    pub fn parking(&self) -> Option<Parking> {
        self.parked.filter(|_| self.standing == Standing::Maintenance)
    }

    pub fn may_lead(&self) -> bool {
        self.is_serving() && !self.is_slow
    }

    /// Otherwise its mount has windows only while it has files open.
    pub fn may_cache(&self) -> bool {
        self.standing != Standing::Maintenance && !self.is_slow
    }
}

impl TrioInfo {
    /// The one member that keeps a large chunk in memory after writing it, and that readers ask
    /// first. A small chunk has none: every member keeps it.
    pub fn keeper_of(&self, chunk: ChunkRef) -> Option<NodeId> {
        let place = chunk.id.count().checked_rem(self.members.len() as u64)?;
        (chunk.len >= KEPT_ONCE_MIN).then(|| self.members[place as usize].node)
    }
}

impl ClusterMap {
    /// The refounded shards that may have forgotten their halves of changes, each with its origin's index.
    pub fn unrepaired(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.shards.iter().filter_map(|(shard, info)| {
            Some((*shard, info.seats.origin.as_ref().filter(|it| !it.is_repaired)?.index))
        })
    }

    /// Whether an inode of any shard may have more names than its link count says.
    pub fn awaits_repair(&self) -> bool {
        self.unrepaired().next().is_some()
    }

    /// Whether some shard has yet to be refounded or repaired, so that saved files may have no name.
    pub fn is_recovering(&self) -> bool {
        self.awaits_repair() || self.shards.values().any(|info| info.seats.are_unknown())
    }

    /// Whether there are too many nodes for the council's leader to talk to each.
    pub fn is_crowded(&self) -> bool {
        self.level >= CARRIED && self.nodes.len() > CROWD
    }

    pub fn apply(&mut self, change: MapChange) {
        self.version += 1;
        self.turnover = self.turnover.saturating_add(self.is_turnover(&change).into());
        match change {
            MapChange::Node(id, info) => drop(self.nodes.insert(id, info)),
            MapChange::Session(node, info) => {
                self.expiry = self.expiry.max(info.expiry);
                self.sessions.insert(node, info);
            }
            MapChange::Council(seats) => self.council = seats,
            MapChange::Shard(id, info) => drop(self.shards.insert(id, info)),
            MapChange::Trio(id, info) => drop(self.trios.insert(id, info)),
            MapChange::ExpirySettled(number) => {
                // In a map that is read from its rows, the session of the latest expiry may have been forgotten.
                self.expiry = self.expiry.max(number);
                self.expiry_settled = number;
            }
            MapChange::RebuildCap(cap) => self.rebuild_cap = cap,
            MapChange::Level(level) => self.level = level,
            MapChange::Life(life) => self.life = life,
            MapChange::Snapshot(number, snapshot) => {
                self.expiry = self.expiry.max(number);
                set(&mut self.snapshots, number, snapshot);
            }
            MapChange::Schedule(schedule) => self.schedule = schedule,
            MapChange::Quota(project, quota) => set(&mut self.quotas, project, quota),
            MapChange::Acls(acls) => self.acls = acls,
            MapChange::Window(window) => self.window = window,
            MapChange::Forget(node) => {
                self.nodes.remove(&node);
                self.sessions.remove(&node);
                self.forgotten_through = self.forgotten_through.max(Some(node));
            }
        }
    }

    pub fn update(&mut self, update: MapUpdate) {
        self.take(update.news_since(self.version));
    }

    pub fn take(&mut self, News { base, changes }: News) {
        if let Some(base) = base {
            *self = base;
        }
        changes.into_iter().for_each(|change| self.apply(change));
    }

    /// A node is listed with its limits before it has a session, so any map that has the session has them.
    pub fn limits_of(&self, node: NodeId) -> Limits {
        self.nodes.get(&node).map(|info| info.limits).unwrap_or_default()
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|info| info.is_slow)
    }

    /// A refounded council refuses a mount that it does not list, since a lost map may have limited it.
    pub fn lets_mount(&self, node: NodeId) -> bool {
        !self.is_held(node) && (self.life == Life::default() || self.nodes.contains_key(&node))
    }

    /// A recovery leaves a workstation draining if a lost map may have removed it. It is refused until an
    /// operator cancels that.
    pub fn is_held(&self, node: NodeId) -> bool {
        self.life > Life::default()
            && self
                .nodes
                .get(&node)
                .is_some_and(|it| !it.stores && it.standing == Standing::Draining)
    }

    /// Whether the sender's limits let it send this. An onlooker has a list of its own.
    pub fn lets_send(&self, from: Address, method: u16) -> bool {
        if from.role.is_for_workstations() && self.is_held(from.node) {
            return HELD_METHODS.contains(&method);
        }
        from.role != Role::Mount || self.limits_of(from.node).allow_method(method)
    }

    pub fn snapshot_named(&self, name: &str) -> Option<u64> {
        self.snapshots.iter().find(|(_, it)| it.name == name).map(|(number, _)| *number)
    }

    pub fn has_expired(&self, session: SessionId) -> bool {
        match self.sessions.get(&session.node) {
            Some(info) => session.incarnation <= info.expired_through,
            None => self.has_forgotten(session.node),
        }
    }

    /// It goes by the node's latest expiry, so it may turn false again for an earlier session.
    pub fn has_settled_expiry(&self, session: SessionId) -> bool {
        let number = self.sessions.get(&session.node).map_or(0, |info| info.expiry);
        self.has_expired(session) && number <= self.expiry_settled
    }
}

fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

impl MapUpdate {
    pub fn whole(map: &ClusterMap) -> Self {
        Self {
            base: Some(map.level.written().encode(map).into()),
            after: map.version,
            changes: Vec::new(),
        }
    }

    /// The version of a map that has taken this update.
    pub fn version(&self) -> u64 {
        self.after.saturating_add(self.changes.len() as u64)
    }

    /// An update that is late, repeated or leaves a gap has no news, and so does no harm.
    pub fn news_since(&self, version: u64) -> News {
        let base = self.base.as_ref().filter(|_| version < self.after);
        let base = base.and_then(|base| Level::decode::<ClusterMap>(base).ok());
        let from = base.as_ref().map_or(version, |base| base.version);
        let Some(known) = from.checked_sub(self.after) else { return News::default() };
        let unknown = self.changes.iter().skip(known as usize);
        News { base, changes: unknown.map_while(|change| Level::decode(change).ok()).collect() }
    }
}

impl News {
    pub fn may_forget(&self) -> bool {
        self.base.is_some() || self.changes.iter().any(|it| matches!(it, MapChange::Forget(_)))
    }

    /// The nodes that it describes.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &NodeInfo)> {
        let changed = self.changes.iter().filter_map(|change| match change {
            MapChange::Node(node, info) => Some((node, info)),
            _ => None,
        });
        self.base
            .iter()
            .flat_map(|base| &base.nodes)
            .chain(changed)
            .map(|(node, info)| (*node, info))
    }
}
