//! The council's replicated state, and the commands that change it.
//!
//! Applying a command is deterministic, and checks again whatever must be so for it to be safe:
//! the leader may have proposed it on the strength of an older map, or proposed it twice.

mod acls;
mod ledger;
mod nodes;
mod placement;
mod quotas;
mod recovery;
mod requests;
mod sessions;
mod snapshots;
#[cfg(test)]
mod tests;
mod transients;

use std::cell::{Ref, RefCell};

pub use acls::AclCommand;
use baton_consensus::{Machine, Table};
use baton_host::Signal;
use baton_wire::{
    Level, NodeId, ProjectId, ReplicaId, SessionId, ShardId, TrioId,
    admin::Denied,
    limits::Limits,
    map::{MapChange, Parking, Quota, Snapshot, Standing, VOTERS},
    snapshot::Schedule,
};
#[cfg(test)]
pub use ledger::Row;
pub use ledger::State;
use ledger::Writer;
pub use nodes::may_take_standing;
pub use placement::{LAST_RESORT_LEVEL, holders};
pub use recovery::{Charter, Estate, Horizon, Refounding};
pub use requests::{Announcement, Arrival, Completion, Registration};
use serde::{Deserialize, Serialize};

use crate::{Founder, messages::Stamp};

pub const QUORUM: usize = VOTERS / 2 + 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// With the first shards and trios, so that no map is ever without them.
    Found(Vec<Founder>, Vec<Step>),
    Register(NodeId, Registration),
    Stamps(Vec<(NodeId, Stamp)>),
    Conditions(Vec<(NodeId, Condition)>),
    SetStanding(NodeId, Standing),
    Join(NodeId, Arrival),
    Expire(Vec<SessionId>),
    SettleExpiry(u64),
    Revoke(SessionId),
    Announce(NodeId, Announcement),
    Seated(GroupId, Seated),
    Complete(NodeId, Completion),
    Plan(Vec<Step>),
    RebuildCap(Option<u64>),
    /// With the node's endpoint.
    Invite(NodeId, String),
    Disclaim(NodeId, Stamp),
    WriteOffDisks(Vec<NodeId>),
    /// Only in logs of format 5.
    Abandon(Vec<NodeId>),
    /// Takes the cluster to this level, if every node speaks it.
    RaiseLevel(Level),
    /// Disks that may have had the last copies of these trios' chunks are being given up.
    MarkWrittenOff(Vec<TrioId>),
    /// The node has gone over to a release whose newest level is this one.
    DeclareLevel(NodeId, Level),
    /// Removes these nodes, whatever they hold.
    GiveUp(Vec<NodeId>),
    RefoundShards(Vec<Refounding>),
    /// In place of `Found`, in a later life.
    Refound(Box<Charter>),
    /// Each shard comes with the index of the origin that the repair came after.
    Repaired(Vec<(ShardId, u64)>),
    TakeSnapshot(Snapshot),
    DropSnapshots(Vec<u64>),
    SetSchedule(Schedule),
    /// As `Invite`, from level 7.
    InviteLimited(NodeId, String, Limits),
    /// Lists a transient mount under the next number, unless one is listed with this nonce.
    Admit {
        endpoint: String,
        limits: Limits,
        nonce: u64,
    },
    /// Drops those of these transient mounts that have no session, and whose last expiry has settled.
    Forget(Vec<NodeId>),
    SetQuota {
        was: Option<Quota>,
        quota: Quota,
    },
    RemoveQuota(ProjectId),
    /// As `Expire`, at the mount's own wish, from level 8.
    Leave(SessionId),
    /// A workstation has been reloaded at another address, from level 8.
    DeclareEndpoint(NodeId, String),
    Acls(AclCommand),
    /// Whether the node is slow, from level 9.
    MarkSlow(NodeId, bool),
    /// From level 9.
    Park(Vec<NodeId>, Parking),
    /// From level 10.
    RuleOutLoss(NodeId, Completion),
}

/// One decision of the planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The first voter is to lead it.
    AddShard(ShardId, Vec<NodeId>),
    AddTrio(TrioId, [NodeId; 3]),
    MoveSeat {
        group: GroupId,
        from: NodeId,
        to: NodeId,
    },
    MoveCopy {
        trio: TrioId,
        from: NodeId,
        to: NodeId,
    },
    Prefer(ShardId, NodeId),
    /// Whatever the members have counts as all that there is.
    WriteOff(TrioId),
    /// Whether data is yet to be evened out because nodes have arrived, from level 9.
    Growth(bool),
    /// From level 10, for a trio that was written off before.
    SuspectLoss(TrioId),
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Council,
    Shard(ShardId),
}

/// A group's members, as its leader reported them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seated {
    /// The index in the group's own log, which orders reports.
    pub index: u64,
    /// The latest generation of the wanted voters that the group has logged.
    pub generation: u64,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub silent: bool,
    pub full: bool,
    pub capacity: u64,
}

/// The state machine of one council replica.
#[derive(Default)]
pub struct Council {
    state: RefCell<State>,
    applied: Signal,
}

impl Council {
    /// Do not hold this across an await.
    pub fn state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    /// Checks the condition now, and again after each command.
    pub async fn until(&self, mut condition: impl FnMut(&State) -> bool) {
        self.applied.until(|| condition(&self.state())).await;
    }
}

impl Machine for Council {
    type Command = Command;
    type Outcome = Result<(), Denied>;

    fn apply(&self, table: &Table, _index: u64, command: Command) -> Self::Outcome {
        let mut state = self.state.borrow_mut();
        let mut writer = Writer::new(&mut state, table);
        let outcome = writer.execute(command);
        writer.end_wait_for_marks();
        writer.finish();
        self.applied.notify();
        outcome
    }

    fn restored(&self, table: &Table) {
        match State::load(table) {
            Ok(state) => drop(self.state.replace(state)),
            Err(error) => table.reject("the council's state", error),
        }
    }
}

impl Writer<'_> {
    fn execute(&mut self, command: Command) -> Result<(), Denied> {
        match command {
            Command::Found(founders, steps) => self.found(founders, steps),
            Command::Register(node, register) => self.register(node, register),
            Command::Stamps(stamps) => {
                stamps.into_iter().for_each(|(node, stamp)| self.raise_stamp(node, stamp));
            }
            Command::Conditions(conditions) => {
                conditions.into_iter().for_each(|(node, now)| self.set_condition(node, now));
            }
            Command::SetStanding(node, standing) => return self.set_standing(node, standing),
            Command::Invite(node, endpoint) => self.invite(node, endpoint, Limits::default()),
            Command::InviteLimited(node, endpoint, limits) => self.invite(node, endpoint, limits),
            Command::Admit { endpoint, limits, nonce } => self.admit(endpoint, limits, nonce),
            Command::Forget(nodes) => nodes.into_iter().for_each(|node| self.forget(node)),
            Command::Join(node, join) => self.join(node, join),
            Command::Leave(session) => self.end_session(session, true),
            Command::Expire(sessions) => sessions.into_iter().for_each(|each| self.expire(each)),
            Command::SettleExpiry(number) => self.settle_expiry(number),
            Command::Revoke(session) => self.revoke(session),
            Command::Announce(leader, announce) => self.announce(leader, announce),
            Command::Seated(group, seated) => self.seat(group, seated),
            Command::Complete(node, report) => self.complete(node, report),
            Command::RuleOutLoss(node, report) => self.rule_out_loss(node, report),
            Command::Plan(steps) => steps.into_iter().for_each(|step| self.take_step(step)),
            Command::RebuildCap(cap) => self.change(MapChange::RebuildCap(cap)),
            Command::Disclaim(node, recorded) => self.disclaim(node, recorded),
            Command::RaiseLevel(level) => self.raise_level(level),
            Command::DeclareLevel(node, level) => self.declare_level(node, level),
            Command::DeclareEndpoint(node, endpoint) => self.declare_endpoint(node, endpoint),
            Command::Acls(command) => self.execute_on_acls(command),
            Command::MarkSlow(node, is_slow) => self.mark_slow(node, is_slow),
            Command::Park(nodes, parking) => return self.park(&nodes, parking),
            Command::GiveUp(nodes) => self.give_up(&nodes),
            Command::RefoundShards(orders) => self.refound_shards(orders),
            Command::Refound(charter) => self.refound(*charter),
            Command::Repaired(shards) => self.note_repair(&shards),
            Command::TakeSnapshot(snapshot) => self.take_snapshot(snapshot),
            Command::DropSnapshots(numbers) => self.drop_snapshots(&numbers),
            Command::SetSchedule(schedule) => self.change(MapChange::Schedule(schedule)),
            Command::SetQuota { was, quota } => self.set_quota(was, quota),
            Command::RemoveQuota(project) => self.remove_quota(project),
            Command::Abandon(nodes) => self.abandon(&nodes),
            Command::MarkWrittenOff(trios) => {
                trios.into_iter().for_each(|trio| self.mark_written_off(trio));
            }
            Command::WriteOffDisks(nodes) => {
                nodes.into_iter().for_each(|node| self.write_off_disk(node));
            }
        }
        Ok(())
    }
}
