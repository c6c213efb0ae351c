//! What roles ask of the council, and of their own node's agent.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Level, NodeId, OtherFormat, ReplicaId, SessionId, ShardId, Since, TrioId, call, cast,
    map::MapUpdate, timing::SCRUB_OVERDUE,
};

/// The reply to every call that only the council's leader can answer.
pub type Led<T> = Result<T, Redirect>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redirect {
    /// Try that node at that endpoint, or else another. In a crowded cluster it may be any seat.
    NotLeader(Option<(NodeId, String)>),
    /// The leader has held the request for `timing::HOLD` and is still at it. Ask again at once.
    Working,
}

/// Starts a session for the sender, and expires its previous one.
///
/// It succeeds only if `after` is the node's latest incarnation, so that a stray copy cannot end a
/// later session, or if `nonce` is that of the latest, which makes it a retry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub after: u32,
    pub nonce: u64,
    /// Where the mount listens for recalls. It enrols a workstation that is not yet in the map.
    pub endpoint: String,
    /// The newest level that the sender's release speaks.
    pub level: Level,
}
call!(100, Council, Join => Led<Joined>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Joined {
    /// The session has no window until its first renewal.
    Session(SessionId),
    /// Ask again with this incarnation as `after`.
    Behind(u32),
    Removed,
    /// The cluster has gone on to a level that the sender does not speak.
    Outdated(OtherFormat),
}

/// Corrects the map's record of the sender's release. A session outlives a reload, so the new
/// release does not [`Join`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeclareLevel(pub Level);
call!(160, Council, DeclareLevel => Led<()>);

/// From level 8: the same for a workstation's address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclareEndpoint(pub String);
call!(162, Council, DeclareEndpoint => Led<()>);

/// Opens a new window. It is answered from a read-index taken after it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub session: SessionId,
    /// The version of the sender's map.
    pub have: u64,
    /// The sender has acted on every notice up to this version, in its kernel too.
    pub acknowledged: u64,
    #[serde(with = "Since::<9>")]
    pub lag: Lag,
}
call!(101, Council, Renew => Led<Renewal>);

/// From this level a seat gathers the renewals that it is asked to [`Relay`], and mounts use that to spare the leader.
pub const BATCHED_RENEWALS: Level = Level(9);

/// From this level every seat of a [crowded](crate::map::ClusterMap::is_crowded) cluster answers as if it led, by asking the
/// leader, and nudges its own callers. The leader sends callers to the others.
pub const CARRIED: Level = Level(10);
/// With no more nodes than this, each asks the leader.
pub const CROWD: usize = 512;

/// How promptly a mount's thread has lately been run. It decides only who is slowed, and never what is safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// How late its timers usually are.
    pub usual: Duration,
    /// The thread has had a good share of a CPU, so it is late only for its own work.
    pub is_busy: bool,
}

/// The same from a node that is [not to cache](crate::map::NodeInfo::may_cache) and needs a window all the same, since it has files open for
/// reading, and its kernel cannot serve those without keeping their pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewWithWindow(pub Renew);
call!(139, Council, RenewWithWindow => Led<Renewal>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    /// It leads to the council's latest map. If the session has expired in that, there is no
    /// new window.
    pub update: MapUpdate,
    /// False while the node is slow or in maintenance, unless it asked for a window. It keeps its lease but
    /// caches nothing, so that nobody has to wait for a window to end when it stops.
    pub opens_window: bool,
    pub usage: Usage,
    /// What all mounts together may [buffer](crate::room), besides the stores' overdraft.
    #[serde(with = "crate::Since::<8>")]
    pub spare: u64,
}

/// Bytes that programs can store, after replication.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub total: u64,
    pub free: u64,
}

/// The map has changed: renew or report now. It goes to mounts and agents, and to an agent also from its own
/// node's shard role, when that has met a session or an expiry that its map lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Nudge {
    pub version: u64,
}
cast!(102, Nudge);

/// Tells a mount that its session is being evicted. Its next [`Join`] shows that it has stopped using it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forfeit {
    pub session: SessionId,
}
cast!(317, Forfeit);

/// A shard has a new leader, the sender. The reply comes once the notice has settled, and is
/// `None` if a later term has been announced. Otherwise it is the latest expiry number, which
/// mounts may have known while they used the old tokens: the leader logs those fences first (I3).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce {
    pub shard: ShardId,
    pub term: u64,
    /// That of one of the term's first entries, which is committed.
    #[serde(with = "Since::<8>")]
    pub index: u64,
}
call!(103, Council, Announce => Led<Option<u64>>);

/// Goes with an [`Announce`]. The reply comes once that notice has settled for the sessions of
/// all nodes but one, and is `None` if a later term has been announced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindStraggler {
    pub shard: ShardId,
    pub term: u64,
}
call!(130, Council, FindStraggler => Led<Option<Straggler>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    pub node: NodeId,
    /// As in the reply to [`Announce`].
    pub expiry: u64,
}

/// A recall has not reached this session. The reply comes once every read token that it was
/// granted before the first request with this `nonce` was sent is void. It is the latest expiry
/// number, which the session may have known while it used them (I3).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    pub session: SessionId,
    pub nonce: u64,
}
call!(104, Council, Revoke => Led<u64>);

/// From level 8, the first half of a [`Revoke`]. The reply is the version of the map that has the notice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginRevoke(pub Revoke);
call!(170, Council, BeginRevoke => Led<u64>);

/// The second half. A new leader can answer it without another notice, and so without a new wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRevoke {
    pub revoke: Revoke,
    pub notice: u64,
    /// The asker's when it began.
    pub life: crate::Life,
}
call!(171, Council, AwaitRevoke => Led<u64>);

/// Whether this node's mount is certain to be out of touch, and not merely slow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsOutOfTouch(pub NodeId);
call!(161, Council, IsOutOfTouch => Led<bool>);

/// A shard's leader reports its group's committed voters and learners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSeats {
    pub shard: ShardId,
    pub term: u64,
    /// The log index at which the group got these members; it orders reports.
    pub index: u64,
    /// The latest generation of the wanted voters that the group has logged.
    pub generation: u64,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}
call!(105, Council, ReportSeats => Led<()>);

/// The sender has copied every chunk of the trio from a complete member sealed at this epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportComplete {
    pub trio: TrioId,
    pub epoch: u64,
}
call!(106, Council, ReportComplete => Led<()>);

/// From level 10: the sender has every chunk of the trio that a file or a snapshot names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportNoLoss {
    pub trio: TrioId,
    pub epoch: u64,
}
call!(135, Council, ReportNoLoss => Led<()>);

/// A writer finds no trio that works without these nodes. The reply leads to a map that has one,
/// if the cluster can make one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NeedTrio {
    pub avoid: Vec<NodeId>,
    pub have: u64,
}
call!(107, Council, NeedTrio => Led<MapUpdate>);

/// A shard or store asks its own node's agent for a map later than `have`. The agent answers when
/// it has one, or after `timing::HOLD`.
///
/// It answers `None` until the council has checked this disk, and from then on only with maps that
/// reflect the check. So a role that waits for its first map never acts on a lost past (I8).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchMap {
    pub have: u64,
}
call!(108, Council, WatchMap => Option<Watched>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    pub update: MapUpdate,
    /// The time since the agent sent the last report that the council answered.
    pub heard_ago: Duration,
    /// The node's disk has stalled, or its roles are waiting for the end of a shortage.
    pub is_sick: bool,
    /// All the node's replicas have started, and are past their probation.
    pub is_voting: bool,
    /// Who answered it. A role that seldom calls the council would otherwise try a dead one first.
    pub leader: Option<NodeId>,
    /// This and later shards were made after the node had started, so it has never run them before.
    pub first_new_shard: ShardId,
}

/// A role tells its own node's agent that a sync failed or a log is corrupt. The agent takes the
/// disk out of service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskFailed {
    pub cause: String,
}
cast!(109, DiskFailed);

/// A shard role or a store tells its own node's agent that its disk work is getting done. It does
/// so as it starts, and then every [`PULSE_EVERY`](crate::timing::PULSE_EVERY) while that is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulse;
cast!(114, Pulse);

/// A store tells its own node's agent what it holds, every second or two.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreLoad {
    /// The live bytes that it keeps for each trio.
    pub trios: Vec<(TrioId, u64)>,
    /// It refuses new chunks for lack of room.
    pub full: bool,
    pub copies: Copies,
    pub unverified: Option<Unverified>,
}
cast!(110, StoreLoad);

/// For how long one of a store's copies can have been rotten without its knowing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unverified {
    /// Every chunk has been written, or read back from the device, within this time.
    pub age: Duration,
    /// The store has no record of a whole scrub, so `age` is only how long its first has taken.
    pub may_be_older: bool,
}

impl Unverified {
    pub fn is_overdue(&self) -> bool {
        self.age > SCRUB_OVERDUE
    }
}

/// What a store says of the trios that its map gives it. It vouches for no others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub trios: Vec<(TrioId, Soundness)>,
    /// How many trios there are in its map. Those that are made later begin empty.
    pub known: u32,
}

/// What a store knows of its copy of a trio.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Soundness {
    /// It has every chunk, and knows of no damage. Only such a copy counts.
    Vouched,
    /// It is still copying, comparing lists or mending.
    Doubted,
    /// Its disk has lost files, and no other holder has yet shown what was in them. From an
    /// incomplete member: a file names a chunk that no holder in reach has listed.
    Depleted,
    /// A file names a chunk of which no holder in reach has a good copy.
    Ruined,
}

/// Asks a council seat to pass a call on to the leader, which the sender cannot reach.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    pub method: u16,
    pub request: Bytes,
}
// The encoded reply, if the leader gave one.
call!(111, Council, Relay => Option<Bytes>);

/// A role tells its own node's agent that this replica lacks entries that it had acknowledged: the
/// disk was rolled back since its last stamp. The agent registers the disk as a new one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskRolledBack {
    pub replica: ReplicaId,
}
cast!(112, DiskRolledBack);

/// From the shard role to its agent, again and again: the replicas that do not vote yet, each with
/// the nodes whose answers it is waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnProbation(pub Vec<(ShardId, Vec<NodeId>)>);
cast!(129, OnProbation);

/// From a shard's leader to its own node's agent, which passes it on to the council: no session that had expired by
/// this number can change anything on the shard any more, under this leader or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    pub shard: ShardId,
    pub expiry: u64,
}
cast!(127, Fenced);

impl Fenced {
    pub const LEVEL: Level = Level(10);
}

/// Expires the sender's own session, which it will never use again. The reply comes once that is
/// logged. A transient mount is removed too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leave {
    pub session: SessionId,
    /// Its kernel caches nothing, so no notice need wait for its window to end.
    pub is_purged: bool,
    /// It has no lock, write token or claim that anyone could be waiting for. Only time depends on this.
    #[serde(with = "Since::<9>")]
    pub holds_nothing: bool,
}
call!(118, Council, Leave => Led<()>);

/// From level 9, a supervisor's word that its daemon has died, and that the kernel can serve nothing of what it had.
/// The session expires, and no notice waits for its window. The reply comes once that is logged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportCrash {
    pub session: SessionId,
}
call!(176, Council, ReportCrash => Led<()>);

impl ReportCrash {
    pub const LEVEL: Level = Level(9);
}

/// A node that is about to stop tells its own agent to hand the council over, if it leads that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ResignCouncil;
call!(119, Council, ResignCouncil => ());
