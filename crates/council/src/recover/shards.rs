//! Finds the shards that cannot go on, and says what each is to be refounded on.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use baton_wire::{
    Ino, NodeId, ShardId,
    map::{ClusterMap, DiskState, Origin, Standing, VOTERS},
    recovery::{INDEX_LEAP, ListRemains, Remains},
};

use super::{Recovery, Refused, can_go_on, fill_seats, removed_nodes};
use crate::state::{QUORUM, Refounding};

/// More terms than a survivor can have missed, leaps after blackouts included.
const TERM_LEAP: u64 = 1 << 32;

/// Each with the replicas that have a table, best first.
type Stricken = BTreeMap<ShardId, Vec<Remains>>;

impl Recovery<'_> {
    /// It goes by the replicas' own logs, since the map may be a swap behind.
    pub(super) async fn stricken_shards(&self) -> Result<(ClusterMap, Stricken), Refused> {
        let map = self.map().await?;
        let survivors = BTreeSet::from_iter(self.survivors(&map));
        let asked = survivors.iter().copied().filter(|it| map.nodes[it].disk == DiskState::Present);
        let mut answers = self.ask_each(asked, &ListRemains { map_version: map.version }).await;
        answers.retain(|_, list| list.is_some());
        let mut found = Stricken::new();
        for (shard, remains) in answers.values().flatten().flatten() {
            found.entry(*shard).or_default().push(remains.clone());
        }

        let (mut stricken, mut absent) = (Stricken::new(), BTreeSet::new());
        for (shard, info) in &map.shards {
            let (mut left, seats) = (found.remove(shard).unwrap_or_default(), &info.seats);
            if can_go_on(&left) && !seats.are_unknown() {
                continue;
            }
            let may_have_more = |node: &&NodeId| {
                let mut named = seats.members.iter().chain(&seats.wanted);
                let first_serial = map.nodes[node].first_serial;
                !answers.contains_key(node)
                    && (seats.are_unknown()
                        || named.any(|it| it.node == **node && it.serial >= first_serial))
            };
            absent.extend(survivors.iter().filter(may_have_more));
            left.retain(|it| !it.is_hollow);
            left.sort_by_key(|it| Reverse(it.last));
            left.truncate(VOTERS);
            stricken.insert(*shard, left);
        }
        if absent.is_empty() {
            Ok((map, stricken))
        } else {
            Err(Refused::Absent(Vec::from_iter(absent)))
        }
    }

    /// Where an earlier run has left the seats unknown, any survivor may have a replica.
    pub(super) fn stricken_by_map(&self, map: &ClusterMap) -> BTreeMap<ShardId, usize> {
        let survivors = BTreeSet::from_iter(self.survivors(map));
        let counts = map.shards.iter().map(|(shard, info)| {
            if info.seats.are_unknown() {
                return (*shard, survivors.len().min(QUORUM - 1));
            }
            let left = info.seats.members.iter().filter(|it| survivors.contains(&it.node));
            (*shard, left.filter(|it| map.nodes[&it.node].has(**it)).count())
        });
        counts.filter(|(_, left)| *left < QUORUM).collect()
    }
}

/// The lost nodes must have been removed in this map.
pub(super) fn orders(map: &ClusterMap, stricken: &Stricken) -> Result<Vec<Refounding>, Refused> {
    let staying = map.nodes.iter().filter(|(_, info)| {
        info.stores && info.standing != Standing::Removed && info.disk == DiskState::Present
    });
    let mut spare = Vec::from_iter(staying.map(|(node, _)| *node));
    if spare.len() < QUORUM {
        return Err(Refused::TooFewNodes);
    }
    let mut load = BTreeMap::<NodeId, usize>::new();
    for replica in map.shards.values().flat_map(|info| &info.seats.wanted) {
        *load.entry(replica.node).or_default() += 1;
    }
    let (mut orders, gone) = (Vec::new(), removed_nodes(map));
    for (&shard, left) in stricken {
        spare.sort_by_key(|it| {
            (!map.nodes[it].is_serving(), map.nodes[it].full, load.get(it).copied())
        });
        let nodes = fill_seats(map, left.iter().map(|it| it.replica.node).collect(), &spare, &gone);
        nodes[left.len()..].iter().for_each(|node| *load.entry(*node).or_default() += 1);

        let info = &map.shards[&shard];
        let earlier = info.seats.origin.as_ref().map(|it| (it.term, it.index));
        let known = || left.iter().map(|it| it.last).chain(earlier);
        let term = known().map(|it| it.0).fold(info.term, u64::max) + TERM_LEAP;
        let index = known().map(|it| it.1).fold(0, u64::max) + INDEX_LEAP;
        if Ino::made_at(shard, index + INDEX_LEAP / 2).index() != index + INDEX_LEAP / 2 {
            return Err(Refused::Exhausted(shard));
        }
        let survivors = left.iter().map(|it| it.replica).collect();
        let origin = Origin { term, index, survivors, is_repaired: false };
        orders.push(Refounding { shard, generation: info.seats.generation, nodes, origin });
    }
    Ok(orders)
}
