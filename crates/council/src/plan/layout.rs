//! What each node carries, kept up to date as one round adds its steps.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Set;
use baton_wire::{
    NodeId, ShardId, TrioId,
    map::{DiskState, NodeInfo, Standing, VOTERS},
};

use super::REPLACE_AFTER;
use crate::{
    roster::Roster,
    state::{GroupId, QUORUM, State, Step},
};

/// How many of the most loaded nodes are tried as donors for each underloaded one.
const DONORS_MAX: usize = 64;
/// To keep voters in racks of their own, a node may get this many times the mean number of replicas.
const OVERLOAD_MAX: usize = 2;
/// A small trio counts for this part of the mean, or one node would be given all of those.
const MEAN_OVER_LEAST_COST: u64 = 2;

pub struct Layout<'a> {
    pub state: &'a State,
    /// The storage nodes, in order.
    pub sites: Vec<Site<'a>>,
    pub steps: Vec<Step>,
    /// The racks that have a serving node.
    racks: Vec<usize>,
    /// How many of a group's voters a rack may have before it counts as crowded.
    pub voters_per_rack: usize,
    trio_bytes: BTreeMap<TrioId, u64>,
    least_cost: u64,
    /// The map no longer describes these, so later parts of the round leave them alone.
    pub moved_groups: Set<GroupId>,
    pub moved_trios: Set<TrioId>,
    pub trio_count: usize,
    /// The trios that take no writes because a member is moving.
    pub closed_trios: usize,
}

/// An index into [`Layout::sites`].
pub type At = usize;

pub struct Site<'a> {
    pub node: NodeId,
    pub info: &'a NodeInfo,
    absence: Duration,
    silence: Duration,
    /// The trios of which its disk has lost chunks.
    pub depleted: Vec<TrioId>,
    /// It has only just joined, and a recovery could overlook whatever it was given.
    is_unwitnessed: bool,
    /// Writers have lately needed a trio without it.
    pub is_avoided: bool,
    /// The trios that it has no room to mend.
    pub unmendable: Vec<TrioId>,
    rack: usize,
    /// Its capacity, relative to the mean.
    pub weight: f64,
    pub shards: Vec<ShardId>,
    pub leads: usize,
    pub trios: Vec<TrioId>,
    /// The other members of its trios, with repeats.
    pub partners: Vec<At>,
    pub bytes: u64,
    /// It has told this leader how much each of its trios holds.
    pub has_reported: bool,
    /// How many of its trios it is still copying.
    pub incoming: usize,
    /// What those amount to, by [`Layout::cost_of`].
    pub incoming_cost: u64,
    /// It may have chunks that were written off, and has yet to hand them over.
    pub has_strays: bool,
}

impl Site<'_> {
    pub fn is_serving(&self) -> bool {
        self.info.is_serving() && !self.is_unwitnessed
    }

    pub fn takes_chunks(&self) -> bool {
        self.is_serving() && !self.info.full
    }

    /// In maintenance, but running and with room.
    pub fn is_last_resort(&self) -> bool {
        let NodeInfo { standing, silent, full, .. } = *self.info;
        standing == Standing::Maintenance && !silent && !full && !self.is_unwitnessed
    }

    pub fn is_draining(&self) -> bool {
        self.info.standing == Standing::Draining
    }

    pub fn is_parked(&self) -> bool {
        self.info.parking().is_some()
    }

    /// Silent for this long, and not expected back.
    pub fn is_missing_for(&self, time: Duration) -> bool {
        self.info.silent && self.absence >= time || self.info.standing == Standing::Removed
    }

    /// Silent for this long, even if it is expected back.
    pub fn is_off_for(&self, time: Duration) -> bool {
        self.info.silent && self.silence >= time
    }

    pub fn is_dead(&self) -> bool {
        self.is_missing_for(REPLACE_AFTER)
    }

    pub fn trio_load(&self) -> f64 {
        self.trios.len() as f64 / self.weight
    }

    pub fn fill(&self) -> f64 {
        self.bytes as f64 / self.weight
    }
}

impl<'a> Layout<'a> {
    pub fn survey(state: &'a State, roster: &Roster) -> Self {
        let sites = empty_sites(state, roster);
        let mut racks: Vec<_> =
            sites.iter().filter(|it| it.is_serving()).map(|it| it.rack).collect();
        racks.sort_unstable();
        racks.dedup();
        let (map, trio_bytes) = (state.map(), roster.trio_bytes());
        let (steps, moved_groups, moved_trios) = Default::default();
        let trio_count = map.trios.len();
        let closed_trios = map.trios.values().filter(|trio| !trio.leaving.is_empty()).count();
        let total = trio_bytes.values().copied().fold(0, u64::saturating_add);
        let mut layout = Self {
            least_cost: (total / trio_count.max(1) as u64 / MEAN_OVER_LEAST_COST).max(1),
            state,
            voters_per_rack: voters_per_rack(&sites),
            sites,
            steps,
            racks,
            trio_bytes,
            moved_groups,
            moved_trios,
            trio_count,
            closed_trios,
        };
        for (&shard, info) in &map.shards {
            for at in layout.locate(info.seats.wanted.iter().map(|replica| replica.node)) {
                layout.sites[at].shards.push(shard);
            }
            if let Some(at) = layout.leader_of(shard) {
                layout.sites[at].leads += 1;
            }
        }
        for (&trio, info) in &map.trios {
            layout.count_trio(trio, &layout.members_of(trio));
            for at in layout.locate(info.members.iter().filter(|it| !it.complete).map(|it| it.node))
            {
                layout.count_incoming(trio, at);
            }
        }
        layout
    }

    pub fn count_trio(&mut self, trio: TrioId, members: &[At]) {
        let bytes = self.bytes_of(trio);
        for &at in members {
            let site = &mut self.sites[at];
            site.trios.push(trio);
            site.partners.extend(members.iter().filter(|&&other| other != at));
            site.bytes = site.bytes.saturating_add(bytes);
        }
    }

    pub fn count_incoming(&mut self, trio: TrioId, at: At) {
        let cost = self.cost_of(trio);
        let site = &mut self.sites[at];
        site.incoming += 1;
        site.incoming_cost = site.incoming_cost.saturating_add(cost);
    }

    /// What copying the trio counts for, in bytes.
    pub fn cost_of(&self, trio: TrioId) -> u64 {
        self.bytes_of(trio).max(self.least_cost)
    }

    pub fn at(&self, node: NodeId) -> Option<At> {
        self.sites.binary_search_by_key(&node, |site| site.node).ok()
    }

    pub fn locate(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<At> {
        nodes.into_iter().filter_map(|node| self.at(node)).collect()
    }

    pub fn members_of(&self, trio: TrioId) -> Vec<At> {
        let members = self.state.map().trios.get(&trio).into_iter().flat_map(|it| &it.members);
        self.locate(members.map(|member| member.node))
    }

    /// Who leads a shard, or is about to.
    pub fn leader_of(&self, shard: ShardId) -> Option<At> {
        let info = self.state.map().shards.get(&shard)?;
        let candidates = self.locate(info.preferred.into_iter().chain(info.leader));
        candidates.into_iter().find(|&at| self.sites[at].is_serving())
    }

    pub fn bytes_of(&self, trio: TrioId) -> u64 {
        self.trio_bytes.get(&trio).copied().unwrap_or(0)
    }

    pub fn serving(&self) -> impl Iterator<Item = At> {
        (0..self.sites.len()).filter(|&at| self.sites[at].is_serving())
    }

    /// By how many members a node would take its rack over the limit, if it joined these others.
    pub fn crowding(&self, at: At, others: &[At], per_rack: usize) -> usize {
        self.rack_crowding(self.sites[at].rack, others, per_rack)
    }

    /// A member that crowds its rack when another rack has more room, and the other members.
    pub fn misplaced(&self, members: &[At], per_rack: usize) -> Option<(At, Vec<At>)> {
        members.iter().rev().map(|&at| (at, without(members, at))).find(|(at, others)| {
            let now = self.crowding(*at, others, per_rack);
            now > 0
                && self.racks.iter().any(|&rack| self.rack_crowding(rack, others, per_rack) < now)
        })
    }

    /// The best serving node to join these others: by rack, then by `cost`, which may also rule a
    /// node out. Ties are broken by a hash, so that groups do not all share the same neighbours.
    pub fn pick<Cost: PartialOrd>(
        &self,
        others: &[At],
        per_rack: usize,
        cost: impl Fn(At, &Site) -> Option<Cost>,
    ) -> Option<At> {
        let salt = (self.steps.len() * VARIETY + others.len()) as u64 + self.state.map().version;
        let candidates = self.serving().filter(|at| !others.contains(at)).filter_map(|at| {
            let cost = cost(at, &self.sites[at])?;
            Some((self.crowding(at, others, per_rack), cost, scramble(salt << 32 | at as u64), at))
        });
        candidates.reduce(|best, next| if next < best { next } else { best }).map(|best| best.3)
    }

    /// Offers `shift` each serving node, least loaded first, with each of the most loaded in turn,
    /// for as long as it moves something.
    pub fn even_out(
        &mut self,
        load: impl Fn(&Site) -> f64,
        mut shift: impl FnMut(&mut Self, At, At) -> bool,
    ) {
        let mut order: Vec<_> = self.serving().collect();
        let sort = |order: &mut Vec<At>, sites: &[Site]| {
            order.sort_by(|&a, &b| load(&sites[a]).total_cmp(&load(&sites[b])));
        };
        sort(&mut order, &self.sites);
        for to in order.clone() {
            loop {
                let level = load(&self.sites[to]);
                let donors = order.iter().rev().take(DONORS_MAX).copied();
                let donors: Vec<_> =
                    donors.take_while(|&at| load(&self.sites[at]) > level).collect();
                if !donors.into_iter().any(|from| shift(self, from, to)) {
                    break;
                }
                sort(&mut order, &self.sites);
            }
        }
    }

    fn rack_crowding(&self, rack: usize, others: &[At], per_rack: usize) -> usize {
        let there = others.iter().filter(|&&other| self.sites[other].rack == rack).count();
        (there + 1).saturating_sub(per_rack)
    }
}

/// More than the members of any group, so that each pick of a round has a salt of its own.
const VARIETY: usize = 8;

pub fn without(members: &[At], at: At) -> Vec<At> {
    members.iter().copied().filter(|&other| other != at).collect()
}

/// One lets a group outlive any two racks. But a small rack would then be swamped if there are too few
/// others, since it would be in nearly every group. Two still let a group outlive any one.
fn voters_per_rack(sites: &[Site]) -> usize {
    let mut sizes = BTreeMap::<usize, usize>::new();
    // A node that is only away for a moment counts, or the answer would swing with it.
    for site in sites.iter().filter(|site| !site.is_dead() && !site.is_draining()) {
        *sizes.entry(site.rack).or_default() += 1;
    }
    // There is a shard for each node, and a rack can be in each once.
    let shards: usize = sizes.values().sum();
    let places: usize = sizes.values().map(|size| shards.min(size * VOTERS * OVERLOAD_MAX)).sum();
    if places >= shards * VOTERS { 1 } else { VOTERS - QUORUM }
}

fn empty_sites<'a>(state: &'a State, roster: &Roster) -> Vec<Site<'a>> {
    let nodes = state.map().nodes.iter();
    // A node that was declared lost is removed first, and replaced afterwards.
    let is_unreplaced =
        |node, info: &NodeInfo| info.disk == DiskState::WrittenOff && state.holds_anything(node);
    let nodes = nodes.filter(|(node, info)| {
        info.stores && (info.standing != Standing::Removed || is_unreplaced(**node, info))
    });
    let known = nodes.clone().map(|(_, info)| info.capacity as f64).filter(|&bytes| bytes > 0.0);
    let mean_capacity = known.clone().sum::<f64>() / known.count() as f64;
    let mut racks = BTreeMap::new();
    let site = |(at, (&node, info)): (At, (_, &'a NodeInfo))| Site {
        node,
        info,
        absence: roster.absence(state.map(), node),
        silence: roster.silence(node),
        depleted: roster.depleted(node),
        is_avoided: roster.is_avoided(node),
        unmendable: roster.unmendable(node),
        is_unwitnessed: roster.lacks_witnesses(node) && !state.holds_anything(node),
        // Release 0.1.0 stored labels as they were typed.
        rack: match crate::tidy_rack(&info.rack) {
            label if label.is_empty() => at,
            label => *racks.entry(label).or_insert(at),
        },
        weight: if info.capacity == 0 { 1.0 } else { info.capacity as f64 / mean_capacity },
        shards: Vec::new(),
        leads: 0,
        trios: Vec::new(),
        partners: Vec::new(),
        bytes: 0,
        has_reported: roster.trios(node).is_some(),
        incoming: 0,
        incoming_cost: 0,
        has_strays: state
            .written_off
            .iter()
            .any(|it| super::may_have_strays(state, roster, node, *it)),
    };
    nodes.enumerate().map(site).collect()
}

/// The finaliser of SplitMix64.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
