//! What an operator asks of the council.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Level, NodeId, SessionId, Since, TrioId, call,
    council::{Led, Unverified, Usage},
    limits::Limits,
    map::{ClusterMap, NodeInfo, Parking, Standing},
    snapshot,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStatus;
call!(700, Council, GetStatus => Led<Status>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub safety: Safety,
    /// Every shard has a leader that is in touch.
    pub ready: bool,
    /// Nothing is being copied or moved.
    pub steady: bool,
    pub council_leader: NodeId,
    pub map_version: u64,
    pub level: Level,
    pub usage: Usage,
    pub shards: usize,
    pub leaderless_shards: usize,
    /// How many Raft groups, the council included, have 0, 1, .. 5 voters in touch.
    pub groups_by_voters: [usize; 6],
    /// How many trios have 0, 1, 2 or 3 copies in touch that their stores vouch for. A trio that
    /// can be read has one at least.
    pub trios_by_copies: [usize; 4],
    /// The trios whose every complete copy was on a disk that has been lost, or has the same damage.
    /// From level 10, also those that have been written off, until no file names a chunk that they lack.
    pub lost_trios: Vec<TrioId>,
    /// The trios that only the return of a dead node or a lost disk could repair.
    pub stranded_trios: Vec<TrioId>,
    /// The nodes that have started without their disks, which a group or a trio cannot do without.
    pub needed_disks: Vec<NodeId>,
    /// The silent nodes without whose answers some restarted replicas will not vote.
    pub awaited: Vec<NodeId>,
    /// Shards have been refounded, and `baton fsck --repair` has yet to finish.
    pub awaits_repair: bool,
    pub bytes_to_copy: u64,
    /// The bytes a second at which that has been falling.
    pub copy_rate: u64,
    pub rebuild_cap: Option<u64>,
    pub nodes: Vec<NodeStatus>,
    #[serde(with = "Since::<7>")]
    pub snapshots: snapshot::Summary,
    #[serde(with = "Since::<9>")]
    pub acls: crate::acl::Summary,
}

/// The state of the worst-off data, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Safety {
    /// Any two nodes may fail.
    Safe,
    /// Any one more node may fail.
    Degraded,
    /// One more failure would make some data unavailable.
    AtRisk,
    /// Some data is only on nodes that are out of touch.
    Unavailable,
    /// Some data was only on disks that have been lost.
    Lost,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub info: NodeInfo,
    /// As far as this council leader knows. Zero for a workstation.
    pub silent_for: Duration,
    /// It counts as silent although it reports, because it cannot use its disk.
    pub is_sick: bool,
    /// Its mount's session, unless that has expired.
    pub session: Option<SessionId>,
    pub on_council: bool,
    pub shard_replicas: usize,
    pub shards_led: usize,
    /// The trios that it is a member of, or is leaving.
    pub trios: usize,
    /// Those that it is a complete holder of, but does not vouch for.
    pub trios_in_doubt: usize,
    /// Whether its store is running, and has told this council leader what it holds.
    pub has_reported: bool,
    /// It may have chunks that no other node in touch has, of a trio that it is no holder of.
    pub may_have_last_copies: bool,
    /// If it restarted now, one of its replicas would not vote until an absent node had returned.
    pub restart_would_wait: bool,
    /// As its store last said, if that has reported to this council leader.
    pub unverified: Option<Unverified>,
    pub stored: u64,
    pub free: u64,
    /// Its data directory has something in [`LOST_CHANGES`].
    #[serde(with = "Since::<8>")]
    pub lists_lost_changes: bool,
    /// Its voters that are not counted, since they are on probation or do not keep up with their leaders.
    #[serde(with = "Since::<10>")]
    pub votes_in_doubt: usize,
}

/// Where a node lists the changes that it held, and that the cluster has gone on without.
pub const LOST_CHANGES: &str = "lost-changes";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMap;
call!(701, Council, GetMap => Led<Box<ClusterMap>>);

/// Only a node that holds nothing can be `Removed`, so drain it first. Removal is final.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetStanding {
    pub node: NodeId,
    pub standing: Standing,
}
call!(702, Council, SetStanding => Led<Result<(), Denied>>);

/// From level 9: puts all these storage nodes into maintenance, or none. The planner then readies them to
/// be stopped together. Any other standing ends that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Park {
    pub nodes: Vec<NodeId>,
    pub parking: Parking,
}
call!(724, Council, Park => Led<Result<(), Denied>>);

impl Park {
    pub const LEVEL: Level = Level(9);
}

/// Expires a session without waiting for its lease. The reply comes once that has settled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Evict {
    pub session: SessionId,
}
call!(703, Council, Evict => Led<Result<(), Denied>>);

/// From level 9: an operator vouches that the machine is off. Its session expires now, and what it stores is rebuilt
/// now. It is denied while the node has lately been heard. The reply comes once the expiry has settled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeclareDead {
    pub node: NodeId,
}
call!(707, Council, DeclareDead => Led<Result<(), Denied>>);

impl DeclareDead {
    pub const LEVEL: Level = Level(9);
    /// A node that is running is heard more often than this.
    pub const SILENCE_MIN: Duration = Duration::from_secs(1);
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetRebuildCap {
    pub bytes_per_second: Option<u64>,
}
call!(704, Council, SetRebuildCap => Led<()>);

/// Gives up on the missing chunks of stranded trios, and gives those trios working members again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOff {
    /// Those that the operator has been shown, so that a stray copy cannot condemn others.
    pub trios: Vec<TrioId>,
}
call!(705, Council, WriteOff => Led<()>);

/// Lists a node that is about to be given a certificate, so that it can be removed even if it never
/// starts. It changes nothing for a node that is listed already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invite {
    pub node: NodeId,
    pub endpoint: String,
}
call!(709, Council, Invite => Led<()>);

/// The same for a workstation with limits. They are no field of [`Invite`], since a sender that had
/// yet to learn the cluster's level would leave that out.
///
/// The reply says whether the node is now listed with these very limits. It is not if it was listed
/// with others, or if the cluster is below [`limits::LEVEL`](crate::limits::LEVEL).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InviteLimited(pub Limits, pub Invite);
call!(711, Council, InviteLimited => Led<bool>);

/// Lets these nodes start afresh on the disks that they have, though their own are needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOffDisks {
    pub nodes: Vec<NodeId>,
}
call!(720, Council, WriteOffDisks => Led<()>);

/// Asks any storage node, with no need of a council, whom its seat is waiting for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetAwaited;
call!(721, Council, GetAwaited => Awaited);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Awaited {
    pub nodes: Vec<NodeId>,
    /// The council's seats as far as this node knows, and where they listen.
    pub seats: Vec<(NodeId, String)>,
}

/// Tells one seat to take these nodes for having nothing, so that a council can form without them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarryOn {
    pub without: Vec<NodeId>,
}
call!(722, Council, CarryOn => ());

/// Has every group take these silent nodes for having nothing, until they return.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub nodes: Vec<NodeId>,
}
call!(723, Council, Abandon => Led<Result<(), Denied>>);

/// Takes the cluster to this level, for good. The reply comes once that has settled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishUpgrade(pub Level);
call!(760, Council, FinishUpgrade => Led<Result<(), Denied>>);

/// Why the council will not do as the operator asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denied {
    #[error("the cluster has no such node or session")]
    Unknown,
    #[error("the node has been removed, and cannot come back")]
    Removed,
    #[error("fewer than five working storage nodes would be left; add a node first")]
    TooFewNodes,
    #[error("the other nodes lack the room for its data; add a node or delete files first")]
    TooLittleRoom,
    #[error(
        "some data is out of reach without this node; bring the silent nodes back, and let the others finish copying"
    )]
    Needed,
    #[error("the node still holds data or replicas; drain it first")]
    NotDrained,
    #[error("the node is in touch, so nobody is waiting for it")]
    InTouch,
    #[error("some node still runs a release that does not speak that level")]
    OldRelease,
}

impl Status {
    /// The worst of what the stores in touch say about their scrubs.
    pub fn unverified(&self) -> Option<Unverified> {
        let in_touch = self.nodes.iter().filter(|row| row.info.stores && !row.info.silent);
        let may_be_older =
            in_touch.clone().any(|row| row.unverified.is_none_or(|it| it.may_be_older));
        let age = in_touch.filter_map(|row| row.unverified).map(|it| it.age).max()?;
        Some(Unverified { age, may_be_older })
    }
}

impl NodeStatus {
    pub fn is_scrub_overdue(&self) -> bool {
        !self.info.silent && self.unverified.is_some_and(|it| it.is_overdue())
    }

    /// A store drops each copy only once the trio's new members have verified theirs.
    pub fn is_drained(&self) -> bool {
        self.holds_nothing()
            && (!self.info.stores || self.info.silent || (self.has_reported && self.stored == 0))
    }

    pub fn holds_nothing(&self) -> bool {
        !self.on_council && self.shard_replicas == 0 && self.trios == 0
    }
}
