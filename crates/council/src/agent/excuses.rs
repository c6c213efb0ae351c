//! The seats that this node's council replica need not wait for when it starts.
//!
//! A shard learns that from a fresh map. The council has none until it has formed, so it goes by what
//! the other agents say, by an operator's order, and by what its disk remembers of the map.
//!
//! That memory lets a council that has gone on without some seats survive the next blackout. But such
//! a seat may return, and must be able to vote before any council can log that. So its return is
//! recorded here, and until that is on the disk the replica leaves its questions unanswered.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{NodeId, ReplicaId, map::DiskState};

use super::{Agent, Forever, Trust};

/// What this node has been told since it started.
#[derive(Default)]
pub struct Excused {
    /// The council replica that each witness last said it had.
    seats: BTreeMap<NodeId, Option<ReplicaId>>,
    by_operator: BTreeSet<NodeId>,
    /// The nodes that have spoken as seats, whatever the map says of their disks.
    returned: BTreeSet<NodeId>,
    /// As in the identity on the disk.
    pub on_disk: Vec<ReplicaId>,
}

impl Excused {
    pub fn covers(&self, voter: ReplicaId) -> bool {
        self.seats.get(&voter.node).is_some_and(|seat| *seat != Some(voter))
            || self.by_operator.contains(&voter.node)
            || self.on_disk.contains(&voter)
    }

    pub fn note_witness(&mut self, node: NodeId, seat: Option<ReplicaId>) {
        self.seats.insert(node, seat);
    }

    pub fn note_order(&mut self, without: Vec<NodeId>) {
        self.returned.retain(|node| !without.contains(node));
        self.by_operator.extend(without);
    }

    pub fn note_return(&mut self, node: NodeId) {
        self.by_operator.remove(&node);
        self.returned.insert(node);
    }
}

impl Agent {
    pub(super) async fn record_excuses(&self) -> Forever {
        let is_stale = || {
            self.trust.get() == Trust::Trusted
                && self.due_excuses() != self.identity.borrow().excused
        };
        loop {
            self.changed.until(is_stale).await;
            self.amend(|identity| identity.excused = self.due_excuses()).await?;
        }
    }

    /// What the map says, or until there is one, what the disk says.
    fn due_excuses(&self) -> Vec<ReplicaId> {
        let (history, identity) = (self.history.borrow(), self.identity.borrow());
        let map = history.map();
        let lacks_disk = |seat: &ReplicaId| {
            map.nodes.get(&seat.node).is_some_and(|info| info.disk != DiskState::Present)
        };
        let mut seats = match map.version {
            _ if identity.seat.is_none() => Vec::new(),
            0 => identity.excused.clone(),
            _ => map.council.members.iter().copied().filter(lacks_disk).collect(),
        };
        let returned = &self.excused.borrow().returned;
        seats.retain(|seat| seat.node != self.host().node() && !returned.contains(&seat.node));
        seats
    }
}
