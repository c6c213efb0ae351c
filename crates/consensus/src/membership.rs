//! Who is in a group, and the next step from there towards who should be.

use std::collections::BTreeSet;

use baton_wire::{NodeId, ReplicaId, map::VOTERS};
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

pub(crate) type Replicas = BTreeSet<ReplicaId>;

/// A group's replicas, as applied. In the middle of a swap both the old and the new voters count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Members {
    /// The log index at which the group got these members; 0 before a new replica has learnt any.
    pub index: u64,
    /// The latest generation of wanted voters that the group has taken up. It will never again add
    /// a replica that only earlier ones named.
    pub generation: u64,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    /// A swap is under way, so the group bears fewer failures than its number of voters suggests:
    /// it needs a majority of the former voters too, now or if it restarts.
    pub is_swapping: bool,
}

/// The voters to work towards.
#[derive(Default)]
pub(crate) struct Wanted {
    pub generation: u64,
    pub voters: Replicas,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub index: u64,
    pub generation: u64,
    pub voters: Replicas,
    /// The former voters, while a swap needs a majority of them as well (joint consensus).
    pub outgoing: Replicas,
    pub learners: Replicas,
    /// The voters that the last swap removed. That a swap's end was committed reaches the disks
    /// only with a later entry, and a group that restarts before then needs their votes again. So
    /// they count as members, and keep their logs, until one more change has been committed.
    pub retiring: Replicas,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Change(Membership),
    HandOver(ReplicaId),
}

/// The number by which raft-rs knows a replica. It reserves 0.
pub(crate) fn raft_id(replica: ReplicaId) -> u64 {
    (u64::from(replica.node.0) << 32 | u64::from(replica.serial)).wrapping_add(1)
}

pub(crate) fn replica_id(raft_id: u64) -> ReplicaId {
    let bits = raft_id.wrapping_sub(1);
    ReplicaId { node: NodeId((bits >> 32) as u32), serial: bits as u32 }
}

impl Membership {
    pub fn founding(founders: &[ReplicaId]) -> Self {
        Self { index: 1, voters: founders.iter().copied().collect(), ..Self::default() }
    }

    pub fn members(&self) -> Members {
        let voters = self.all_voters().copied().collect();
        let learners = self.learners.union(&self.retiring).copied().collect();
        let is_swapping = !self.outgoing.is_empty() || !self.retiring.is_empty();
        let is_swapping = is_swapping && !cfg!(sabotage = "swap-report");
        Members { index: self.index, generation: self.generation, voters, learners, is_swapping }
    }

    pub fn all_voters(&self) -> impl Iterator<Item = &ReplicaId> {
        self.voters.union(&self.outgoing)
    }

    /// Whether the voters that pass the test could commit an entry.
    pub fn is_quorum(&self, test: impl Fn(&ReplicaId) -> bool) -> bool {
        let is_majority = |set: &Replicas| set.iter().filter(|it| test(it)).count() * 2 > set.len();
        is_majority(&self.voters) && (self.outgoing.is_empty() || is_majority(&self.outgoing))
    }

    /// Whether raft-rs can take this. A lone voter would elect itself before its log was synced,
    /// which raft-rs asserts never happens.
    pub fn is_sound(&self) -> bool {
        let mut everyone = self.voters.iter().chain(&self.outgoing).chain(&self.learners);
        self.voters.len() > 1
            && self.learners.is_disjoint(&self.voters)
            && self.learners.is_disjoint(&self.outgoing)
            && everyone.all(|replica| raft_id(*replica) != raft::INVALID_ID)
    }

    pub fn to_raft(&self) -> ConfState {
        let ids = |replicas: &Replicas| replicas.iter().copied().map(raft_id).collect();
        ConfState {
            voters: ids(&self.voters),
            voters_outgoing: ids(&self.outgoing),
            learners: ids(&self.learners),
            ..ConfState::default()
        }
    }

    /// What takes raft-rs from here to `next`, if that is a change that [`Self::step`] can make.
    pub fn changes_to(&self, next: &Self) -> Option<Vec<ConfChangeV2>> {
        let each = |kind, replicas: Replicas| {
            replicas.into_iter().map(move |replica| ConfChangeSingle {
                change_type: kind,
                node_id: raft_id(replica),
                ..ConfChangeSingle::default()
            })
        };
        let change = |transition, changes: Vec<_>| ConfChangeV2 {
            transition,
            changes: changes.into(),
            ..ConfChangeV2::default()
        };
        let keeps_voters = next.voters == self.voters && next.outgoing.is_empty();
        if !next.is_sound() {
            None
        } else if !self.outgoing.is_empty() {
            (keeps_voters && next.learners == self.learners).then(|| vec![ConfChangeV2::default()])
        } else if keeps_voters {
            let added = each(ConfChangeType::AddLearnerNode, &next.learners - &self.learners);
            let removed = each(ConfChangeType::RemoveNode, &self.learners - &next.learners);
            let singly = |single| change(ConfChangeTransition::Auto, vec![single]);
            Some(added.chain(removed).map(singly).collect())
        } else {
            let added = each(ConfChangeType::AddNode, &next.voters - &self.voters);
            let removed = each(ConfChangeType::RemoveNode, &self.voters - &next.voters);
            (next.outgoing == self.voters && next.learners == &self.learners - &next.voters).then(
                || vec![change(ConfChangeTransition::Explicit, added.chain(removed).collect())],
            )
        }
    }

    /// What the leader should do next, given the replicas that answer and have kept up.
    ///
    /// It keeps no plan, so `wanted` may change at any time, and a new leader carries on.
    pub fn step(&self, leader: ReplicaId, wanted: &Wanted, healthy: &Replicas) -> Option<Step> {
        if !self.outgoing.is_empty() {
            if !self.voters.contains(&leader) {
                return self.voters.intersection(healthy).next().copied().map(Step::HandOver);
            }
            let (outgoing, retiring) = (Replicas::new(), &self.outgoing - &self.voters);
            return Some(Step::Change(Self { outgoing, retiring, ..self.clone() }));
        }
        if !self.retiring.is_empty() {
            return Some(Step::Change(Self { retiring: Replicas::new(), ..self.clone() }));
        }
        // A leader with an old map would bring back replicas that have been told to erase themselves.
        if wanted.voters.is_empty() || wanted.generation < self.generation {
            return None;
        }
        let (generation, learners) = (wanted.generation, &wanted.voters - &self.voters);
        if learners != self.learners || generation != self.generation {
            return Some(Step::Change(Self { generation, learners, ..self.clone() }));
        }
        self.swap(leader, &wanted.voters, healthy)
    }

    /// Promotes the learners that have caught up, and removes as many unwanted voters.
    fn swap(&self, leader: ReplicaId, wanted: &Replicas, healthy: &Replicas) -> Option<Step> {
        let promoted = &self.learners & healthy;
        let mut voters = &self.voters | &promoted;
        let mut unwanted: Vec<_> = self.voters.difference(wanted).copied().collect();
        // First a replica whose successor on the same node is promoted, so that one disk never
        // counts twice; then the dead; the leader last.
        unwanted.sort_by_key(|old| {
            let succeeded = promoted.iter().any(|new| new.node == old.node);
            (!succeeded, healthy.contains(old), *old == leader)
        });
        unwanted.truncate(voters.len().saturating_sub(wanted.len().max(VOTERS)));
        if unwanted.contains(&leader) {
            // raft-rs would go on leading a group that it had left.
            if let Some(heir) = (&self.voters & wanted).intersection(healthy).next() {
                return Some(Step::HandOver(*heir));
            }
        }
        voters.retain(|voter| *voter == leader || !unwanted.contains(voter));
        let can_commit = voters.intersection(healthy).count() * 2 > voters.len();
        (voters != self.voters && can_commit).then(|| {
            let (outgoing, learners) = (self.voters.clone(), &self.learners - &promoted);
            Step::Change(Self { voters, outgoing, learners, ..self.clone() })
        })
    }
}
