//! Places the voters and leaders of Raft groups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_wire::{
    ReplicaId, ShardId,
    map::{Seats, VOTERS},
};

use super::layout::{At, Layout, without};
use crate::state::{GroupId, QUORUM, Step};

/// A node that is catching up with this many groups is given no more, except to repair them.
const LEARNERS_MAX: usize = 2;
/// Each round may hand over one leader, and one more for this many nodes.
const NODES_PER_HANDOVER: usize = 32;

impl Layout<'_> {
    /// One shard for each node. Its voters are those with the fewest replicas.
    pub(super) fn add_shards(&mut self) {
        for number in self.state.map().shards.len()..self.serving().count() {
            let shard = ShardId(number as u32);
            let leader = self
                .pick(&[], self.voters_per_rack, |_, site| Some((site.leads, site.shards.len())));
            let mut voters = Vec::from_iter(leader);
            // A node that leads nothing yet is going to get a replica that way.
            let load =
                |at: At| self.sites[at].shards.len() + usize::from(self.sites[at].leads == 0);
            while voters.len() < VOTERS {
                let Some(next) = self.pick(&voters, self.voters_per_rack, |at, _| Some(load(at)))
                else {
                    return;
                };
                voters.push(next);
            }
            self.sites[voters[0]].leads += 1;
            voters.iter().for_each(|&at| self.sites[at].shards.push(shard));
            let voters = voters.iter().map(|&at| self.sites[at].node).collect();
            self.steps.push(Step::AddShard(shard, voters));
        }
    }

    /// Replaces the replicas on dead, draining and parked nodes. With no node to spare, it waits.
    pub(super) fn repair_groups(&mut self) {
        let state = self.state;
        for (group, seats) in state.groups() {
            let mut wanted = self.wanted(seats);
            for place in 0..wanted.len() {
                let from = wanted[place];
                let site = &self.sites[from];
                if (site.is_dead() || site.is_draining() || site.is_parked())
                    && state.working_voters(group).count() >= QUORUM.min(seats.founders.len())
                    && let Some(to) = self.pick_voter(seats, &without(&wanted, from))
                {
                    self.move_seat(group, from, to);
                    wanted[place] = to;
                }
            }
        }
    }

    pub(super) fn spread_groups_over_racks(&mut self) {
        let state = self.state;
        for (group, seats) in state.groups() {
            if let Some((from, others)) = self.misplaced(&self.wanted(seats), self.voters_per_rack)
                && self.may_rearrange(group, seats)
                && let Some(to) = self.pick_voter(seats, &others)
                && self.crowding(to, &others, self.voters_per_rack)
                    < self.crowding(from, &others, self.voters_per_rack)
                && self.learners_on(to) < LEARNERS_MAX
            {
                self.move_seat(group, from, to);
            }
        }
    }

    pub(super) fn even_out_replicas(&mut self) {
        self.even_out(|site| site.shards.len() as f64, Self::shift_replica);
    }

    /// When a leader has died, whoever was elected stays: handing the shard back at the moment that
    /// the node returns would be a second stall. A leader that should not lead is replaced.
    pub(super) fn replace_unfit_leaders(&mut self) {
        for (&shard, info) in &self.state.map().shards {
            let fit = self.fit_to_lead(shard);
            let is_fit = |node| self.at(node).is_some_and(|at| fit.contains(&at));
            let leader = info.leader.and_then(|node| self.at(node));
            let Some(leader) = leader.filter(|&at| !self.sites[at].info.silent) else { continue };
            if !info.preferred.is_some_and(is_fit)
                && let Some(&to) =
                    fit.iter().min_by_key(|&&at| (at != leader, self.sites[at].leads))
            {
                self.prefer(shard, to);
            }
        }
    }

    pub(super) fn even_out_leaders(&mut self) {
        let mut budget = 1 + self.sites.len() / NODES_PER_HANDOVER;
        let mut order: Vec<_> = self.serving().collect();
        order.sort_by_key(|&at| self.sites[at].leads);
        let most = order.last().map_or(0, |&at| self.sites[at].leads);
        let mut dead_ends = BTreeSet::new();
        for to in order {
            if budget == 0 || self.sites[to].leads + 2 > most {
                break;
            }
            let chain = self.handovers_towards(to, &mut dead_ends);
            budget = budget.saturating_sub(chain.len());
            chain.into_iter().for_each(|(shard, to)| self.prefer(shard, to));
        }
    }

    /// The shortest chain of handovers that gives this node a shard at the expense of one that
    /// leads at least two more. It is empty if there is none.
    ///
    /// No chain for a node that leads as many or more passes through those that such a search has reached. So they
    /// join the `dead_ends`, or each node of a nearly even cluster would search all of it.
    fn handovers_towards(&self, start: At, dead_ends: &mut BTreeSet<At>) -> Vec<(ShardId, At)> {
        let mut gives = BTreeMap::<At, (ShardId, At)>::new();
        let mut queue = VecDeque::from([start]);
        while let Some(to) = queue.pop_front() {
            #[cfg(test)]
            super::tests::NODES_SEARCHED.with(|it| it.update(|count| count + 1));
            for &shard in &self.sites[to].shards {
                let Some(from) = self.leader_of(shard) else { continue };
                if from == start
                    || dead_ends.contains(&from)
                    || gives.contains_key(&from)
                    || self.moved_groups.contains(&GroupId::Shard(shard))
                    || !self.fit_to_lead(shard).contains(&to)
                {
                    continue;
                }
                gives.insert(from, (shard, to));
                if self.sites[from].leads >= self.sites[start].leads + 2 {
                    let next = |&(_, to): &(ShardId, At)| gives.get(&to).copied();
                    return std::iter::successors(Some((shard, to)), next).collect();
                }
                queue.push_back(from);
            }
        }
        dead_ends.extend(gives.into_keys().chain([start]));
        Vec::new()
    }

    fn shift_replica(&mut self, from: At, to: At) -> bool {
        if self.sites[from].shards.len() < self.sites[to].shards.len() + 2
            || self.learners_on(to) >= LEARNERS_MAX
            || self.sites[to].info.full
        {
            return false;
        }
        let can_move = |&&shard: &&ShardId| {
            let group = GroupId::Shard(shard);
            self.state.seats(group).is_some_and(|seats| {
                let others = without(&self.wanted(seats), from);
                self.may_rearrange(group, seats)
                    && !others.contains(&to)
                    && self.crowding(to, &others, self.voters_per_rack)
                        <= self.crowding(from, &others, self.voters_per_rack)
            })
        };
        let movable = self.sites[from].shards.iter().filter(can_move);
        let choice = movable.min_by_key(|&&shard| self.leader_of(shard) == Some(from)).copied();
        choice.inspect(|&shard| self.move_seat(GroupId::Shard(shard), from, to)).is_some()
    }

    fn wanted(&self, seats: &Seats) -> Vec<At> {
        self.locate(seats.wanted.iter().map(|replica| replica.node))
    }

    fn fit_to_lead(&self, shard: ShardId) -> Vec<At> {
        let group = GroupId::Shard(shard);
        let wanted = self.state.seats(group).into_iter().flat_map(|seats| &seats.wanted);
        let voters = wanted.filter(|replica| self.state.voters(group).contains(replica));
        let mut fit = self.locate(voters.map(|replica| replica.node));
        fit.retain(|&at| self.sites[at].is_serving() && self.sites[at].info.may_lead());
        fit
    }

    /// A group is changed for the sake of balance only when all is well with it.
    fn may_rearrange(&self, group: GroupId, seats: &Seats) -> bool {
        !self.moved_groups.contains(&group)
            && self.state.is_steady(group, seats)
            && self.wanted(seats).iter().all(|&at| self.sites[at].is_serving())
    }

    fn learners_on(&self, at: At) -> usize {
        let site = &self.sites[at];
        let votes =
            |shard| self.state.voters(GroupId::Shard(shard)).iter().any(|it| it.node == site.node);
        site.shards.iter().filter(|&&shard| !votes(shard)).count()
    }

    fn pick_voter(&self, seats: &Seats, others: &[At]) -> Option<At> {
        self.pick(others, self.voters_per_rack, |_, site| {
            let lacks = |replicas: &[ReplicaId]| replicas.iter().all(|it| it.node != site.node);
            // A member that was to make way for a node that has since died needs no catching up.
            let is_new = lacks(&seats.members);
            // A snapshot could use up a full disk, and so stop all the replicas that are on it.
            (lacks(&seats.wanted) && !(is_new && site.info.full))
                .then_some((is_new, site.shards.len()))
        })
    }

    fn move_seat(&mut self, group: GroupId, from: At, to: At) {
        if let GroupId::Shard(shard) = group {
            self.sites[from].shards.retain(|&other| other != shard);
            self.sites[to].shards.push(shard);
        }
        self.moved_groups.insert(group);
        let (from, to) = (self.sites[from].node, self.sites[to].node);
        self.steps.push(Step::MoveSeat { group, from, to });
    }

    fn prefer(&mut self, shard: ShardId, to: At) {
        if let Some(from) = self.leader_of(shard) {
            self.sites[from].leads -= 1;
        }
        self.sites[to].leads += 1;
        self.moved_groups.insert(GroupId::Shard(shard));
        self.steps.push(Step::Prefer(shard, self.sites[to].node));
    }
}
