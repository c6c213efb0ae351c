//! How many more failures the cluster survives. The status, the refusal of maintenance and all that
//! parking promises come from this one count.
//!
//! A copy counts only if the map calls it complete and its store vouches for it, and a voter only
//! while it is past its probation and keeps up with its leader.

use std::collections::BTreeSet;

use baton_wire::{
    NodeId, ReplicaId, TrioId,
    admin::{NodeStatus, Safety, Status},
    council::Soundness,
    map::{ClusterMap, DiskState, Seats, Standing, TrioInfo, VOTERS},
    store::COPIES,
};

use crate::{
    plan::may_have_strays,
    roster::Roster,
    state::{GroupId, QUORUM, State, holders},
};

pub type Nodes = BTreeSet<NodeId>;

#[derive(Debug, Default)]
pub struct Margin {
    /// How many groups are left with 0, 1, .. 5 voters.
    pub groups_by_voters: [usize; VOTERS + 1],
    /// How many trios are left with 0, 1, 2 or 3 copies in reach.
    pub trios_by_copies: [usize; COPIES + 1],
    /// The same, counting also the disks of nodes that have been let go for a while.
    trios_by_disks: [usize; COPIES + 1],
    /// The trios that are left with no copy in reach.
    pub unreachable: BTreeSet<TrioId>,
    /// Those of the stopping nodes without which a group or a trio may stop too.
    pub needed: Nodes,
    /// The nodes that are yet to copy, vouch, return or be replaced.
    pub awaited: Nodes,
}

/// What is known beyond the map.
trait Evidence {
    fn soundness(&self, node: NodeId, trio: TrioId, info: &TrioInfo) -> Soundness;

    /// The nodes in touch that may have chunks of the trio which its holders lack.
    fn handing_over(&self, trio: TrioId, info: &TrioInfo) -> Nodes;

    /// How many of the group's voters work, and are not stopping.
    fn voters(&self, group: GroupId, seats: &Seats, stopping: &Nodes) -> usize;
}

/// These nodes, and all that have been told that they may stop.
pub fn with_those_in_maintenance(map: &ClusterMap, nodes: &Nodes) -> Nodes {
    let let_go = map.nodes.iter().filter(|it| it.1.standing == Standing::Maintenance);
    let_go.map(|it| it.0).chain(nodes).copied().collect()
}

impl Margin {
    /// As the council's leader knows it.
    pub(crate) fn by_roster(state: &State, roster: &Roster, stopping: &Nodes) -> Self {
        Self::count(state.map(), &Reports { state, roster }, stopping)
    }

    /// As far as a status shows it, which is no more than the leader would say.
    pub fn by_status(map: &ClusterMap, status: &Status, stopping: &Nodes) -> Self {
        Self::count(map, &Summary::new(map, status), stopping)
    }

    /// As it would be if every copy and voter that the map names were sound.
    pub fn by_map(map: &ClusterMap, stopping: &Nodes) -> Self {
        Self::count(map, &Summary { map, rows: &[], unproven_votes: 0 }, stopping)
    }

    /// How many more nodes may fail with all data in reach. `None` if some is out of reach as it is.
    pub fn without_outage(&self) -> Option<usize> {
        let spare_voters = fewest(&self.groups_by_voters).checked_sub(QUORUM)?;
        Some(fewest(&self.trios_by_copies).checked_sub(1)?.min(spare_voters))
    }

    /// How many more nodes may fail with a whole copy of all file data left on some disk.
    pub fn without_loss(&self) -> Option<usize> {
        fewest(&self.trios_by_disks).checked_sub(1)
    }

    pub fn safety(&self) -> Safety {
        match self.without_outage() {
            None => Safety::Unavailable,
            Some(0) => Safety::AtRisk,
            Some(1) => Safety::Degraded,
            Some(_) => Safety::Safe,
        }
    }

    fn count(map: &ClusterMap, evidence: &impl Evidence, stopping: &Nodes) -> Self {
        let mut margin = Self::default();
        for (group, seats) in groups(map) {
            let voters = evidence.voters(group, seats, stopping).min(VOTERS);
            margin.groups_by_voters[voters] += 1;
            let seated = seats.members.iter().chain(&seats.wanted).map(|it| it.node);
            margin.awaited.extend(seated.clone().filter(|it| is_missing(map, *it)));
            if voters < QUORUM {
                margin.needed.extend(seated);
            }
        }
        for (&trio, info) in &map.trios {
            margin.count_trio(map, evidence, stopping, trio, info);
        }
        margin.needed.retain(|node| stopping.contains(node) && is_in_touch(map, *node));
        margin
    }

    fn count_trio(
        &mut self,
        map: &ClusterMap,
        evidence: &impl Evidence,
        stopping: &Nodes,
        trio: TrioId,
        info: &TrioInfo,
    ) {
        let stays = |node: NodeId| is_in_touch(map, node) && !stopping.contains(&node);
        let copies =
            Vec::from_iter(holders(info).map(|it| (it, evidence.soundness(it, trio, info))));
        let left = Vec::from_iter(copies.iter().filter(|it| stays(it.0)).map(|it| it.1));
        let incoming = || info.members.iter().filter(|it| !it.complete).map(|it| it.node);
        let handing_over = evidence.handing_over(trio, info);

        let mut most = if handing_over.is_empty() { COPIES } else { 1 };
        let is_kept = |(node, soundness): &&(NodeId, Soundness)| {
            *soundness == Soundness::Vouched
                && !is_missing(map, *node)
                && map.nodes.get(node).is_some_and(|it| it.disk == DiskState::Present)
        };
        self.trios_by_disks[copies.iter().filter(is_kept).count().min(most)] += 1;

        // The holders that are leaving go as soon as the last member is complete.
        if incoming().all(|node| is_in_touch(map, node)) {
            most = most.min(info.members.iter().filter(|it| stays(it.node)).count());
        }
        if !handing_over.iter().all(|node| stays(*node)) {
            most = 0;
        }
        let in_reach = count_in_reach(&left, left.len() < copies.len()).min(most);
        self.trios_by_copies[in_reach] += 1;
        self.unreachable.extend((in_reach == 0).then_some(trio));

        // A ruined copy lacks only what the others in reach lack too.
        let has_all = left.iter().any(|it| matches!(it, Soundness::Vouched | Soundness::Ruined));
        if !has_all || most == 0 {
            self.needed.extend(holders(info).chain(handing_over.iter().copied()));
            self.needed.extend(incoming().filter(|_| most == 0));
        }
        let uncounted = copies.iter().filter(|it| !is_kept(it)).map(|it| it.0);
        self.awaited.extend(uncounted.chain(incoming()).chain(handing_over));
    }
}

/// How many of these copies can be relied on. One that is merely in doubt can most likely be read, so
/// it is not reported as none at all.
fn count_in_reach(copies: &[Soundness], some_are_away: bool) -> usize {
    let is_depleted = some_are_away && copies.iter().all(|copy| *copy == Soundness::Depleted);
    if copies.is_empty() || is_depleted || copies.contains(&Soundness::Ruined) {
        return 0;
    }
    copies.iter().filter(|copy| **copy == Soundness::Vouched).count().max(1)
}

/// The lowest place with a count, or the highest if there is none.
fn fewest(counts: &[usize]) -> usize {
    counts.iter().position(|count| *count > 0).unwrap_or(counts.len() - 1)
}

pub(crate) fn groups(map: &ClusterMap) -> impl Iterator<Item = (GroupId, &Seats)> {
    let shards = map.shards.iter().map(|(&id, info)| (GroupId::Shard(id), &info.seats));
    [(GroupId::Council, &map.council)].into_iter().chain(shards)
}

fn is_in_touch(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|info| !info.silent)
}

/// Silent, though nobody has let it go.
pub(crate) fn is_missing(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|it| it.silent && it.standing != Standing::Maintenance)
}

struct Reports<'a> {
    state: &'a State,
    roster: &'a Roster,
}

impl Evidence for Reports<'_> {
    fn soundness(&self, node: NodeId, trio: TrioId, info: &TrioInfo) -> Soundness {
        self.roster.soundness(node, trio, info)
    }

    /// A store drops a stray only once three members have verified theirs. Until then it may be the only
    /// copy, whatever the members vouch for. So may a member's chunks be, until it has compared lists.
    fn handing_over(&self, trio: TrioId, info: &TrioInfo) -> Nodes {
        let Self { state, roster } = self;
        if !state.written_off.contains(&trio) {
            return Nodes::new();
        }
        let nodes = state.map().nodes.keys().copied();
        let with_strays = nodes.filter(|node| may_have_strays(state, roster, *node, trio));
        let members = info.members.iter().map(|it| it.node).chain(holders(info));
        let comparing = members.filter(|it| self.soundness(*it, trio, info) != Soundness::Vouched);
        with_strays.chain(comparing).filter(|node| is_in_touch(state.map(), *node)).collect()
    }

    /// The group's last report may be a swap behind, so the replicas that it is moving to must be as
    /// sound as those that it has reported.
    fn voters(&self, group: GroupId, seats: &Seats, stopping: &Nodes) -> usize {
        let proven = self
            .state
            .working_voters(group)
            .filter(|node| !stopping.contains(node) && self.roster.vouches_for_vote(*node, group));
        proven.count().min(count_wanted(self.state.map(), seats, stopping))
    }
}

fn count_wanted(map: &ClusterMap, seats: &Seats, stopping: &Nodes) -> usize {
    let works = |it: &&ReplicaId| {
        !stopping.contains(&it.node)
            && map.nodes.get(&it.node).is_some_and(|info| !info.silent && info.has(**it))
    };
    seats.wanted.iter().filter(works).count()
}

/// A status counts each node's doubts and all groups' votes, but does not say whose they are. So every trio
/// of the node is taken to be in doubt, and every group to lack all the votes.
struct Summary<'a> {
    map: &'a ClusterMap,
    /// In the order of their nodes.
    rows: &'a [NodeStatus],
    unproven_votes: usize,
}

impl<'a> Summary<'a> {
    fn new(map: &'a ClusterMap, status: &'a Status) -> Self {
        let wanted: usize = groups(map).map(|it| count_wanted(map, it.1, &Nodes::new())).sum();
        let proven = status.groups_by_voters.iter().enumerate().map(|(each, count)| each * count);
        Self { map, rows: &status.nodes, unproven_votes: wanted.saturating_sub(proven.sum()) }
    }
}

impl Evidence for Summary<'_> {
    /// A new leader knows nothing of a node that was off before its term.
    fn soundness(&self, node: NodeId, _: TrioId, _: &TrioInfo) -> Soundness {
        let row = self.rows.binary_search_by_key(&node, |row| row.node).map(|at| &self.rows[at]);
        match row.is_ok_and(|it| it.trios_in_doubt > 0 && (it.has_reported || !it.info.silent)) {
            true => Soundness::Doubted,
            false => Soundness::Vouched,
        }
    }

    fn handing_over(&self, _: TrioId, _: &TrioInfo) -> Nodes {
        let rows = self.rows.iter().filter(|row| row.may_have_last_copies && !row.info.silent);
        rows.map(|row| row.node).collect()
    }

    /// A replica that is on its way out may still vote in place of one that is wanted.
    fn voters(&self, _: GroupId, seats: &Seats, stopping: &Nodes) -> usize {
        let outgoing = seats.members.iter().filter(|it| !seats.wanted.contains(it));
        let in_doubt =
            self.unproven_votes + outgoing.filter(|it| stopping.contains(&it.node)).count();
        count_wanted(self.map, seats, stopping).saturating_sub(in_doubt)
    }
}
