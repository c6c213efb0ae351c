//! Names for nodes, sessions, shards, replicas, inodes and chunks.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($($(#[$doc:meta])* $name:ident $body:tt)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name $body
    )*};
}

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// A machine. Its certificate carries this number, and it is never reused.
    NodeId(u32);
    /// A part of the namespace with its own Raft group.
    ShardId(u32);
    /// A group of three stores that hold the same chunks.
    TrioId(u32);
    /// An inode number. It names its shard and is never reused.
    Ino(u64);
    /// The inodes that share a quota. Those of project 0 have none.
    ProjectId(u32);
    /// How many times the council has been founded anew from its survivors.
    Life(u32);
}

id! {
    /// Where a message goes.
    Address { pub node: NodeId, pub role: Role }

    /// One life of a mount. Incarnations count from 1.
    SessionId { pub node: NodeId, pub incarnation: u32 }

    /// One life of a member of a Raft group. The council draws `serial` from one counter that
    /// starts at 1, so a replica that lost its disk can never be mistaken for its successor (I8).
    ReplicaId { pub node: NodeId, pub serial: u32 }

    /// One attempt to store some bytes. `seq` rises with time within the session, and shows which
    /// map the attempt began with: see [`ChunkId::first_seq`].
    ChunkId { pub session: SessionId, pub seq: u64, pub ino: Ino }
}

impl ChunkId {
    /// How many low bits of `seq` count attempts.
    pub const COUNT_BITS: u32 = 36;

    /// The part of `seq` that rises by one with each attempt, whatever happens to the map.
    pub fn count(self) -> u64 {
        self.seq % (1 << Self::COUNT_BITS)
    }

    /// An attempt has a `seq` of at least this if it began with this
    /// [version of the map](crate::map::ClusterMap::placement_version), or a later one.
    /// Versions too large to fit all count as the same, and leave room to count on.
    pub fn first_seq(map_version: u64) -> u64 {
        map_version.min(u64::MAX >> (Self::COUNT_BITS + 1)) << Self::COUNT_BITS
    }
}

/// The parts of a node. Each runs on its own thread and has its own connections, so bulk data
/// never queues in front of a lease or a commit.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Role {
    /// The node's agent, and its council replica if it has one.
    #[default]
    Council,
    Shard,
    Store,
    Mount,
    /// A command run by an operator. It only calls, and is answered on its own connection.
    Admin,
    /// It asks for its node's users. It counts as `Admin` for [a few calls](crate::limits::ONLOOKERS_METHODS),
    /// and may make no other.
    Onlooker,
}

impl Role {
    /// Whether a workstation's certificate allows it. Such a sender may be lying.
    pub fn is_for_workstations(self) -> bool {
        matches!(self, Self::Mount | Self::Onlooker)
    }

    /// It does not listen, and is answered on its own connection.
    pub fn only_calls(self) -> bool {
        matches!(self, Self::Admin | Self::Onlooker)
    }
}

impl Ino {
    pub const ROOT: Self = Self(1);
    const SERIAL_BITS: u32 = 44;

    /// Each entry of a shard's log has two numbers. This one is for the inode that it makes.
    /// Indexes count from 1, so both are above the root's.
    pub fn made_at(shard: ShardId, index: u64) -> Self {
        Self(u64::from(shard.0) << Self::SERIAL_BITS | index << 1)
    }

    /// The other is reserved for one later file of the session that made this entry's file.
    pub fn reserved_at(shard: ShardId, index: u64) -> Self {
        Self(Self::made_at(shard, index).0 | 1)
    }

    /// The entry that the number comes from. Its inode was made there or later.
    pub fn index(self) -> u64 {
        (self.0 & ((1 << Self::SERIAL_BITS) - 1)) >> 1
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> Self::SERIAL_BITS) as u32)
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node, self.incarnation)
    }
}
