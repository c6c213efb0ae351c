//! What `baton recover` and `baton fsck --repair` ask of shards, after more failures than a group can bear.

use serde::{Deserialize, Serialize};

use crate::{
    Ino, ReplicaId, ShardId, call,
    council::Led,
    fs::{Entry, Name},
    shard::Refusal,
};

/// How far a refounding moves a shard's log on.
///
/// Inode numbers come from the index, and other shards may still name the lost ones. This is eight months
/// at 50,000 entries a second, since nothing tells how old a survivor's disk is, or how far a shard with
/// none had got. It leaves room for seven refoundings of one shard.
pub const INDEX_LEAP: u64 = 1 << 40;

/// Asks a node what is on its disk of each shard. The reply is `None` until it has acted on this
/// version of the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRemains {
    pub map_version: u64,
}
call!(440, Shard, ListRemains => Option<Vec<(ShardId, Remains)>>);

/// One replica of a Raft group, running or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remains {
    pub replica: ReplicaId,
    /// The term and the index of its last entry. The greater is the more up to date.
    pub last: (u64, u64),
    /// A hollow replica can vote, but has nothing to found a group on.
    pub is_hollow: bool,
    /// Each set of voters of which a leader with this log would need a majority.
    pub electorates: Vec<Vec<ReplicaId>>,
}

/// Part of level 8, but no longer sent or answered: a mount's own word cannot show that it was not drained.
/// The `recover` of 0.3.1 shuts out a mount that does not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasStayedMounted;
call!(747, Mount, HasStayedMounted => bool);

/// Asks a mount which workstations its map shows as removed. That may be later than any survivor's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRemovals;
call!(759, Mount, GetRemovals => Vec<crate::NodeId>);

/// Has a shard's leader log a fix. The reply is the directory of a [`Fix::MakeShelter`], unless
/// something else has that name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mend(pub Fix);
call!(441, Shard, Mend => Result<Option<Ino>, Refusal>);

/// Says that a survey which began after these [refoundings](crate::map::ClusterMap::unrepaired) found
/// nothing to mend.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repaired(pub Vec<(ShardId, u64)>);
call!(745, Council, Repaired => Led<()>);

/// One shard's half of a change whose other half was lost. It does nothing unless what it describes is
/// still so, and may therefore be repeated. A shard logs it as it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fix {
    /// Changes what a name means, and leaves both inodes alone.
    Bind { dir: Ino, name: Name, was: Option<Entry>, to: Option<Entry> },
    /// Sets an inode's link count, and the directory and cookie at which it is named.
    Recount { ino: Ino, version: u64, nlink: u32, place: (Ino, u64) },
    /// Makes a directory in the root that only root can enter, for inodes that have no name.
    MakeShelter { name: Name },
}

impl Fix {
    pub fn shard(&self) -> ShardId {
        match self {
            Self::Bind { dir: ino, .. } | Self::Recount { ino, .. } => ino.shard(),
            Self::MakeShelter { .. } => Ino::ROOT.shard(),
        }
    }
}
