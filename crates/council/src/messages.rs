//! What agents say to the council and to each other. No other role sends these.

use baton_rpc::Seed;
use baton_wire::{
    Address, Level, Life, NodeId, OtherFormat, ReplicaId, ShardId, TrioId, call,
    council::{Copies, Fenced, Led, Relay, Renew, Unverified, Usage},
    map::MapUpdate,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{leases::Overdue, roster::Absences, state::GroupId};

/// Which disk, and how far through its life. A count is synced before it is reported, so a disk
/// that shows less than the council has heard is an older copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Drawn afresh whenever the node has lost its past.
    pub disk: u64,
    /// It only rises, even from one of a node's disks to the next.
    pub count: u64,
}

impl Stamp {
    /// On record, from format 5, for a node that an operator gave up on. No disk has it: one that is
    /// drawn is odd, and the founders' has 32 bits.
    pub const ABANDONED: u64 = 1 << 32;

    pub fn continues(self, recorded: Self) -> bool {
        self.disk == recorded.disk && self.count >= recorded.count
    }
}

/// Asks what the council knows of the sender's disk. It changes nothing, so that a stray copy
/// from an earlier start cannot condemn a good disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIn {
    /// The latest that the sender knows of. A council of an earlier one does not answer.
    pub life: Life,
    pub endpoint: String,
}
call!(120, Council, CheckIn => Led<CheckedIn>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckedIn {
    pub recorded: Option<Stamp>,
    /// The number of the next shard to be made. The answer comes from a read-index, so no earlier
    /// life of the sender can have known of that one.
    pub next_shard: ShardId,
}

/// Says that the sender does not have the disk that [`CheckIn`] named. It voids nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disclaim {
    /// A node that has registered since has a later stamp, so a stray copy does no harm.
    pub recorded: Stamp,
}
call!(125, Council, Disclaim => Led<()>);

/// Records the sender's disk. A disk other than the recorded one voids all that the node held, so
/// it is taken only after a [`Disclaim`], and only if the cluster can do without the recorded one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// The disk that [`CheckIn`] named. Only that one can be replaced.
    pub recorded: Option<u64>,
    pub stamp: Stamp,
    pub endpoint: String,
    pub rack: String,
    pub capacity: u64,
    /// The newest level that the sender's release speaks.
    pub level: Level,
}
call!(121, Council, Register => Led<Result<(), Unwelcome>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unwelcome {
    Removed,
    OtherDisk,
    /// A group or a trio needs the recorded disk.
    Needed,
    /// The cluster has gone on to a level that the sender does not speak.
    Outdated(OtherFormat),
}

/// An agent's sign of life. It is answered from a read-index taken after it arrived.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// As in [`CheckIn`].
    pub life: Life,
    pub stamp: Stamp,
    /// The version of the map that the sender acknowledges.
    pub have: u64,
    pub capacity: u64,
    pub free: u64,
    pub full: bool,
    /// The sender cannot use its disk, so this is no sign of life.
    pub is_sick: bool,
    /// The bytes stored for each trio, if this leader may not know them.
    pub trios: Option<Vec<(TrioId, u64)>>,
    /// `None` unless the node's store has spoken lately.
    pub copies: Option<Copies>,
    /// Likewise.
    pub unverified: Option<Unverified>,
    /// The replicas that do not vote yet or do not keep up, each with the nodes whose answers it is waiting for.
    /// `None` while the shard role has not spoken, and so vouches for none of its votes.
    pub on_probation: Option<Vec<(GroupId, Vec<NodeId>)>>,
    #[serde(with = "baton_wire::Since::<8>")]
    pub lists_lost_changes: bool,
    /// What the node's shard leaders have said of expiries that have yet to settle.
    #[serde(with = "baton_wire::Since::<10>")]
    pub fenced: Vec<Fenced>,
    /// The version of the sender's map, which it may have yet to store.
    #[serde(with = "baton_wire::Since::<10>")]
    pub seen: u64,
}
call!(122, Council, Report => Led<Result<Briefing, Unwelcome>>);

impl Report {
    /// The answer leads on from here.
    pub fn version(&self) -> u64 {
        self.have.max(self.seen)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    pub leader: NodeId,
    pub update: MapUpdate,
    pub wants_trios: bool,
    /// For a seat: the other seats' stamp counts, so that it can answer [`Vouch`].
    pub seat_counts: Vec<(NodeId, u64)>,
    /// For a seat, in case it leads next.
    pub overdue: Overdue,
    pub absences: Absences,
}

/// A seat that finds no council asks another whether it may help to elect one unchecked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch {
    pub count: u64,
    pub endpoint: String,
}
call!(123, Council, Vouch => Witness);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Witness {
    /// The latest that it knows of.
    pub life: Life,
    pub testimony: Testimony,
    /// The council replica that it has. Of any other it says "I have nothing".
    pub seat: Option<ReplicaId>,
    /// The seats that it knows of. A blank node calls nobody, so only so can it be found and asked.
    pub seats: Vec<Seed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    NoObjection,
    /// The witness has no seat, so its silence on the matter proves nothing.
    NotSeated,
    /// There is a leader, which can check the disk properly.
    CouncilSits,
    /// The witness has heard of a later stamp.
    RolledBack,
}

/// A seat passes a [`Relay`] on to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub from: Address,
    pub relay: Relay,
}
call!(124, Council, Forward => Option<Bytes>);

/// From level 9: the same for many renewals. One that the leader cannot answer at once gets `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardAll(pub Vec<Forward>);
call!(126, Council, ForwardAll => Vec<Option<Bytes>>);

/// From level 10, in a crowded cluster: the renewals and reports that a seat has gathered from its callers. All are
/// answered from one read-index, taken after this arrived, and with one version of the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// The version of the seat's replica, from which it supplies the map itself.
    pub have: u64,
    pub calls: Vec<(NodeId, Regular)>,
}
call!(128, Council, Round => Led<RoundAnswer>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Regular {
    Renew { renew: Renew, needs_window: bool },
    Report(Box<Report>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundAnswer {
    /// Each caller is to be brought to exactly its version.
    pub update: MapUpdate,
    pub usage: Usage,
    pub spare: u64,
    /// One for each call.
    pub verdicts: Vec<Verdict>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Renewed {
        opens_window: bool,
    },
    Briefed {
        wants_trios: bool,
    },
    /// It has to wait, is refused, or gets more than the others. The seat passes it on by itself.
    Apart,
}
