//! Seats and trios in the log.

use baton_wire::{
    Level, NodeId, ReplicaId, ShardId, TrioId,
    map::{Loss, MapChange, Seats, ShardInfo, Standing, TrioInfo, TrioMember},
};

use super::{Completion, GroupId, Seated, Step, Writer};

/// From this level, a trio may take a node that is in maintenance.
pub const LAST_RESORT_LEVEL: Level = Level(8);

/// The nodes that have every chunk of a trio.
pub fn holders(trio: &TrioInfo) -> impl Iterator<Item = NodeId> {
    let complete = trio.members.iter().filter(|member| member.complete);
    complete.map(|member| member.node).chain(trio.leaving.iter().copied())
}

fn include(replicas: &mut Vec<ReplicaId>, replica: ReplicaId) {
    if !replicas.contains(&replica) {
        replicas.push(replica);
    }
}

impl Writer<'_> {
    pub(super) fn take_step(&mut self, step: Step) {
        match step {
            Step::AddShard(shard, voters) => self.add_shard(shard, &voters),
            Step::AddTrio(trio, nodes) => self.add_trio(trio, nodes),
            Step::MoveSeat { group, from, to } => self.move_seat(group, from, to),
            Step::MoveCopy { trio, from, to } => self.move_copy(trio, from, to),
            Step::WriteOff(trio) => self.write_off(trio),
            Step::SuspectLoss(trio) => self.set_loss(trio, Loss::Suspected),
            Step::Growth(has_grown) => self.set_growth(has_grown),
            Step::Prefer(shard, node) => {
                let preferred = Some(node);
                if let Some(info) = self.map().shards.get(&shard) {
                    self.change(MapChange::Shard(shard, ShardInfo { preferred, ..info.clone() }));
                }
            }
        }
    }

    pub(super) fn found_group(&mut self, group: GroupId, nodes: &[NodeId]) -> Seats {
        let voters: Vec<_> = nodes.iter().map(|&node| self.new_replica(node)).collect();
        self.set_seated(group, Seated { voters: voters.clone(), ..Seated::default() });
        Seats {
            founders: voters.clone(),
            members: voters.clone(),
            wanted: voters,
            ..Seats::default()
        }
    }

    /// A replica that leaves the map is erased. So none leaves until the group has logged the
    /// latest generation, after which no leader can add it, however old its map.
    pub(super) fn seat(&mut self, group: GroupId, mut seated: Seated) {
        let is_news = self.seated.get(&group).is_some_and(|known| known.index < seated.index);
        if let Some(seats) = self.seats(group).filter(|_| is_news) {
            let is_named = |it: &ReplicaId| seats.members.contains(it) || seats.wanted.contains(it);
            seated.voters.retain(is_named);
            seated.learners.retain(is_named);
            let mut members = [seated.voters.as_slice(), &seated.learners].concat();
            if seated.generation < seats.generation {
                seats.members.iter().for_each(|member| include(&mut members, *member));
            }
            self.set_seats(group, Seats { members, ..seats.clone() });
            self.set_seated(group, seated);
        }
    }

    pub(super) fn complete(&mut self, node: NodeId, report: Completion) {
        let current = self.map().trios.get(&report.trio).filter(|it| it.epoch == report.epoch);
        if let Some(mut info) = current.cloned()
            && let Some(member) = info.members.iter_mut().find(|it| it.node == node && !it.complete)
        {
            member.complete = true;
            self.set_trio(report.trio, info);
        }
    }

    /// The node has lost its past. It keeps its places, but as a newcomer to each (I8).
    pub(super) fn void_holdings(&mut self, node: NodeId) {
        let groups =
            self.groups().filter(|(_, seats)| seats.wanted.iter().any(|it| it.node == node));
        for (group, mut seats) in groups.map(|(id, seats)| (id, seats.clone())).collect::<Vec<_>>()
        {
            seats.wanted.retain(|replica| replica.node != node);
            seats.wanted.push(self.new_replica(node));
            seats.generation += 1;
            self.set_seats(group, seats);
        }
        self.void_copies(node);
    }

    pub(super) fn void_copies(&mut self, node: NodeId) {
        let trios = self.map().trios.iter().filter(|(_, info)| {
            info.leaving.contains(&node) || info.members.iter().any(|it| it.node == node)
        });
        for (trio, mut info) in trios.map(|(id, info)| (*id, info.clone())).collect::<Vec<_>>() {
            // The new epoch also voids any report of completion that is still on its way.
            info.epoch += 1;
            info.leaving.retain(|former| *former != node);
            info.members.iter_mut().for_each(|member| member.complete &= member.node != node);
            self.set_trio(trio, info);
        }
    }

    fn add_shard(&mut self, shard: ShardId, voters: &[NodeId]) {
        if shard.0 as usize == self.map().shards.len() && self.all_accept(voters) {
            let seats = self.found_group(GroupId::Shard(shard), voters);
            let info =
                ShardInfo { seats, preferred: voters.first().copied(), ..Default::default() };
            self.change(MapChange::Shard(shard, info));
        }
    }

    fn add_trio(&mut self, trio: TrioId, nodes: [NodeId; 3]) {
        if trio.0 as usize == self.map().trios.len() && self.all_accept_chunks(&nodes) {
            let members = nodes.map(|node| TrioMember { node, complete: true }).to_vec();
            self.set_trio(trio, TrioInfo { epoch: 1, members, ..TrioInfo::default() });
        }
    }

    fn move_seat(&mut self, group: GroupId, from: NodeId, to: NodeId) {
        if let Some(mut seats) = self.seats(group).cloned()
            && let Some(place) = seats.wanted.iter().position(|replica| replica.node == from)
            && seats.wanted.iter().all(|replica| replica.node != to)
            && self.all_accept(&[to])
        {
            // A member that was on its way out stays. The map has named it all along, so it has
            // not been erased.
            let first_serial = self.map().nodes.get(&to).map_or(0, |info| info.first_serial);
            let member = seats.members.iter().find(|it| it.node == to && it.serial >= first_serial);
            let successor = member.copied().unwrap_or_else(|| self.new_replica(to));
            // It may have become a voter since the last report.
            include(&mut seats.members, std::mem::replace(&mut seats.wanted[place], successor));
            seats.generation += 1;
            self.set_seats(group, seats);
        }
    }

    /// A complete member stays on as `leaving` even if it seems dead, so a move never lowers the
    /// number of copies. It misses nothing meanwhile, since the trio is closed, and so it can be
    /// taken back as complete.
    fn move_copy(&mut self, trio: TrioId, from: NodeId, to: NodeId) {
        if let Some(mut info) = self.map().trios.get(&trio).cloned()
            && let Some(place) = info.members.iter().position(|member| member.node == from)
            && info.members.iter().all(|member| member.node != to)
            && self.all_accept_chunks(&[to])
        {
            let complete = info.leaving.contains(&to);
            info.leaving.retain(|former| *former != to);
            info.leaving.extend(info.members[place].complete.then_some(from));
            info.members[place] = TrioMember { node: to, complete };
            info.epoch += 1;
            self.set_trio(trio, info);
        }
    }

    /// The members do not vouch for the trio until they have compared lists, and a holder that
    /// returns after all hands its chunks over to them.
    fn write_off(&mut self, trio: TrioId) {
        let is_silent = |node| self.map().nodes.get(&node).is_none_or(|info| info.silent);
        if let Some(mut info) = self.map().trios.get(&trio).cloned()
            && (holders(&info).any(is_silent) || holders(&info).next().is_none())
            && !info.members.iter().any(|member| is_silent(member.node))
        {
            info.members.iter_mut().for_each(|member| member.complete = true);
            info.epoch += 1;
            self.set_trio(trio, info);
            self.mark_written_off(trio);
        }
    }

    /// A later write-off raises the epoch, or else is of a disk whose node is silent.
    pub(super) fn rule_out_loss(&mut self, node: NodeId, report: Completion) {
        let is_current = |it: &TrioInfo| {
            (it.epoch, it.loss) == (report.epoch, Loss::Suspected)
                && holders(it).any(|it| it == node)
        };
        if self.map().trios.get(&report.trio).is_some_and(is_current)
            && self.map().nodes.get(&node).is_some_and(|info| !info.silent)
        {
            self.set_loss(report.trio, Loss::RuledOut);
        }
    }

    pub(super) fn set_loss(&mut self, trio: TrioId, loss: Loss) {
        if self.entry_level() >= Loss::LEVEL
            && let Some(info) = self.map().trios.get(&trio).filter(|info| info.loss != loss)
        {
            self.change(MapChange::Trio(trio, TrioInfo { loss, ..info.clone() }));
        }
    }

    fn all_accept(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| {
            let info = self.map().nodes.get(node);
            info.is_some_and(|info| info.stores && info.standing == Standing::Active)
        })
    }

    fn all_accept_chunks(&self, nodes: &[NodeId]) -> bool {
        let is_last_resort = |node| {
            self.entry_level() >= LAST_RESORT_LEVEL
                && self
                    .map()
                    .nodes
                    .get(node)
                    .is_some_and(|it| it.stores && it.standing == Standing::Maintenance)
        };
        nodes.iter().all(|node| self.all_accept(&[*node]) || is_last_resort(node))
    }

    fn set_seats(&mut self, group: GroupId, seats: Seats) {
        match group {
            GroupId::Council => self.change(MapChange::Council(seats)),
            GroupId::Shard(shard) => {
                if let Some(info) = self.map().shards.get(&shard) {
                    self.change(MapChange::Shard(shard, ShardInfo { seats, ..info.clone() }));
                }
            }
        }
    }

    fn set_trio(&mut self, trio: TrioId, mut info: TrioInfo) {
        if info.members.iter().all(|member| member.complete) {
            info.leaving.clear();
        }
        info.closed = !info.leaving.is_empty() || holders(&info).next().is_none();
        self.change(MapChange::Trio(trio, info));
    }
}
