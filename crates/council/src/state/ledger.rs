//! Keeps the state in memory, and each of its parts in a row of the replica's table.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use baton_consensus::Table;
use baton_wire::{
    DecodeError, Level, NodeId, ProjectId, ReplicaId, SessionId, ShardId, Since, TrioId,
    map::{ClusterMap, Loss, MapChange, Seats},
};
use serde::{Deserialize, Serialize};

use super::{GroupId, Seated};
use crate::{history::History, messages::Stamp};

/// Beyond about this many changes, it is cheaper to send the whole map.
fn history_depth(map: &ClusterMap) -> usize {
    (map.nodes.len() + map.sessions.len() + map.shards.len() + map.trios.len()).max(1024)
}

pub struct State {
    pub history: History,
    pub disks: BTreeMap<NodeId, Stamp>,
    /// The nonce that started each node's latest session.
    pub nonces: BTreeMap<NodeId, u64>,
    /// The version of the notice that last revoked each node's tokens.
    pub revoked_at: BTreeMap<NodeId, u64>,
    /// The version of the notice of each shard's term.
    pub announced_at: BTreeMap<ShardId, u64>,
    pub seated: BTreeMap<GroupId, Seated>,
    /// The trios whose members were once called complete without all their chunks. The mark stays,
    /// since a disk with the rest may turn up at any time.
    pub written_off: BTreeSet<TrioId>,
    pub last_serial: u32,
    /// Nodes have arrived, and the data has not been evened out since.
    pub has_grown: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Row {
    Counters {
        version: u64,
        last_serial: u32,
        #[serde(with = "Since::<7>")]
        turnover: u64,
    },
    Map(MapChange),
    Disk(NodeId, Stamp),
    Nonce(NodeId, u64),
    RevokedAt(NodeId, u64),
    AnnouncedAt(ShardId, u64),
    Seated(GroupId, Seated),
    WrittenOff(TrioId),
    Growth(bool),
}

impl Row {
    fn key(&self) -> Vec<u8> {
        let (kind, number) = match self {
            Self::Map(MapChange::Node(NodeId(node), _)) => (b'n', *node),
            Self::Map(MapChange::Session(NodeId(node), _)) => (b's', *node),
            Self::Map(MapChange::Council(_)) => (b'c', 0),
            Self::Map(MapChange::Shard(ShardId(shard), _)) => (b'h', *shard),
            Self::Map(MapChange::Trio(TrioId(trio), _)) => (b't', *trio),
            Self::Map(MapChange::ExpirySettled(_)) => (b'e', 0),
            Self::Map(MapChange::RebuildCap(_)) => (b'b', 0),
            Self::Map(MapChange::Level(_)) => (b'v', 0),
            Self::Map(MapChange::Life(_)) => (b'l', 0),
            Self::Map(MapChange::Snapshot(number, _)) => {
                return [&b"S"[..], &number.to_be_bytes()].concat();
            }
            Self::Map(MapChange::Quota(ProjectId(project), _)) => (b'Q', *project),
            Self::Map(MapChange::Schedule(_)) => (b'P', 0),
            Self::Map(MapChange::Acls(_)) => (b'A', 0),
            Self::Map(MapChange::Window(_)) => (b'W', 0),
            // Only the highest is kept.
            Self::Map(MapChange::Forget(_)) => (b'x', 0),
            Self::Disk(NodeId(node), _) => (b'd', *node),
            Self::Nonce(NodeId(node), _) => (b'j', *node),
            Self::RevokedAt(NodeId(node), _) => (b'r', *node),
            Self::AnnouncedAt(ShardId(shard), _) => (b'a', *shard),
            Self::Seated(GroupId::Council, _) => (b'g', 0),
            Self::Seated(GroupId::Shard(ShardId(shard)), _) => (b'm', *shard),
            Self::WrittenOff(TrioId(trio)) => (b'w', *trio),
            Self::Growth(_) => (b'G', 0),
            Self::Counters { .. } => (b'z', 0),
        };
        let [a, b, c, d] = number.to_be_bytes();
        vec![kind, a, b, c, d]
    }
}

impl Default for State {
    fn default() -> Self {
        let history = History::new(ClusterMap::default(), history_depth);
        let (disks, nonces, revoked_at, announced_at, seated, written_off) = Default::default();
        Self {
            history,
            disks,
            nonces,
            revoked_at,
            announced_at,
            seated,
            written_off,
            last_serial: 0,
            has_grown: false,
        }
    }
}

impl State {
    pub fn load(table: &Table) -> Result<Self, DecodeError> {
        let (mut state, mut map) = (Self::default(), ClusterMap::default());
        for (_, value) in table.range(b"", &[u8::MAX], usize::MAX) {
            match Level::decode(&value)? {
                // The history would encode it at the map's level, whose row may be yet to come.
                Row::Map(change) => map.apply(change),
                row => state.take(row),
            }
        }
        (map.version, map.turnover) = (state.map().version, state.map().turnover);
        state.history = History::new(map, history_depth);
        Ok(state)
    }

    fn take(&mut self, row: Row) {
        match row {
            Row::Counters { version, last_serial, turnover } => {
                let map = ClusterMap { version, turnover, ..self.map().clone() };
                self.history = History::new(map, history_depth);
                self.last_serial = last_serial;
            }
            Row::Map(change) => self.history.apply(change),
            Row::Disk(node, stamp) => drop(self.disks.insert(node, stamp)),
            Row::Nonce(node, nonce) => drop(self.nonces.insert(node, nonce)),
            Row::RevokedAt(node, version) => drop(self.revoked_at.insert(node, version)),
            Row::AnnouncedAt(shard, version) => drop(self.announced_at.insert(shard, version)),
            Row::Seated(group, seated) => drop(self.seated.insert(group, seated)),
            Row::WrittenOff(trio) => drop(self.written_off.insert(trio)),
            Row::Growth(has_grown) => self.has_grown = has_grown,
        }
    }

    pub fn map(&self) -> &ClusterMap {
        self.history.map()
    }

    pub fn is_live(&self, session: SessionId) -> bool {
        let latest = self.map().sessions.get(&session.node);
        latest.is_some_and(|info| info.incarnation == session.incarnation)
            && !self.map().has_expired(session)
    }

    pub fn has_started(&self, session: SessionId) -> bool {
        self.is_live(session) || self.map().has_expired(session)
    }

    pub fn seats(&self, group: GroupId) -> Option<&Seats> {
        match group {
            GroupId::Council => Some(&self.map().council),
            GroupId::Shard(shard) => self.map().shards.get(&shard).map(|info| &info.seats),
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &Seats)> {
        crate::margin::groups(self.map())
    }

    pub fn voters(&self, group: GroupId) -> &[ReplicaId] {
        self.seated.get(&group).map_or(&[], |seated| &seated.voters)
    }

    /// The voters whose disks are intact and whose nodes are in touch.
    pub fn working_voters(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let works = |voter: &&ReplicaId| {
            let info = self.map().nodes.get(&voter.node);
            info.is_some_and(|info| !info.silent && info.has(**voter))
        };
        self.voters(group).iter().filter(works).map(|voter| voter.node)
    }

    /// Whether files may name chunks of the trio that have been written off. Below [`Loss::LEVEL`] no store
    /// would ever say otherwise.
    pub fn suspects_loss(&self, trio: TrioId) -> bool {
        self.map().level >= Loss::LEVEL
            && self.written_off.contains(&trio)
            && self.map().trios.get(&trio).is_some_and(|info| info.loss != Loss::RuledOut)
    }

    /// Whether the group has exactly the voters that it should.
    pub fn is_steady(&self, group: GroupId, seats: &Seats) -> bool {
        seats.members.len() == seats.wanted.len()
            && seats.wanted.iter().all(|wanted| self.voters(group).contains(wanted))
    }
}

/// Changes the state and the table together, for the length of one command.
pub struct Writer<'a> {
    state: &'a mut State,
    table: &'a Table,
    version_before: u64,
}

impl Deref for Writer<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.state
    }
}

impl<'a> Writer<'a> {
    pub fn new(state: &'a mut State, table: &'a Table) -> Self {
        Self { version_before: state.map().version, state, table }
    }

    pub fn entry_level(&self) -> Level {
        self.table.level()
    }

    pub fn change(&mut self, change: MapChange) {
        self.write(Row::Map(change));
    }

    /// Their rows only keep their numbers from being used again, which a later snapshot does too.
    pub fn forget_dropped_snapshots(&mut self) {
        let [from, to] =
            [0, self.map().expiry].map(|it| Row::Map(MapChange::Snapshot(it, None)).key());
        for (key, value) in self.table.range(&from, &to, usize::MAX) {
            if matches!(Level::decode(&value), Ok(Row::Map(MapChange::Snapshot(_, None)))) {
                self.table.delete(&key);
            }
        }
    }

    /// Drops all that is kept of a mount, and raises the floor that stands for it.
    pub fn erase(&mut self, node: NodeId) {
        let rows = [
            Row::Map(MapChange::Node(node, Default::default())),
            Row::Map(MapChange::Session(node, Default::default())),
            Row::Nonce(node, 0),
            Row::RevokedAt(node, 0),
        ];
        rows.iter().for_each(|row| self.table.delete(&row.key()));
        self.state.nonces.remove(&node);
        self.state.revoked_at.remove(&node);
        match Some(node) > self.map().forgotten_through {
            true => self.change(MapChange::Forget(node)),
            false => self.state.history.apply(MapChange::Forget(node)),
        }
    }

    pub fn set_disk(&mut self, node: NodeId, stamp: Stamp) {
        self.write(Row::Disk(node, stamp));
    }

    pub fn set_nonce(&mut self, node: NodeId, nonce: u64) {
        self.write(Row::Nonce(node, nonce));
    }

    pub fn mark_revoked(&mut self, node: NodeId) {
        self.write(Row::RevokedAt(node, self.map().version));
    }

    pub fn mark_announced(&mut self, shard: ShardId) {
        self.write(Row::AnnouncedAt(shard, self.map().version));
    }

    pub fn set_seated(&mut self, group: GroupId, seated: Seated) {
        self.write(Row::Seated(group, seated));
    }

    pub fn mark_written_off(&mut self, trio: TrioId) {
        self.write(Row::WrittenOff(trio));
        self.set_loss(trio, Loss::Suspected);
    }

    pub fn set_growth(&mut self, has_grown: bool) {
        self.write(Row::Growth(has_grown));
    }

    pub fn set_counters(&mut self, version: u64, last_serial: u32, turnover: u64) {
        self.write(Row::Counters { version, last_serial, turnover });
    }

    /// The replica must go into the map within the same command.
    pub fn new_replica(&mut self, node: NodeId) -> ReplicaId {
        self.state.last_serial += 1;
        ReplicaId { node, serial: self.last_serial }
    }

    pub fn finish(self) {
        let ClusterMap { version, turnover, .. } = *self.map();
        if version != self.version_before {
            let row = Row::Counters { version, last_serial: self.last_serial, turnover };
            self.table.put(&row.key(), self.table.level().encode(&row));
        }
    }

    fn write(&mut self, row: Row) {
        self.table.put(&row.key(), self.table.level().encode(&row));
        self.state.take(row);
    }
}
