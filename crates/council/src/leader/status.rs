//! Sums up the cluster for an operator.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use baton_host::Time;

use baton_wire::{
    NodeId, ReplicaId, SessionId, ShardId, TrioId,
    admin::{NodeStatus, Safety, Status},
    council::Soundness,
    map::{ClusterMap, DiskState, ShardInfo, Standing, TrioInfo},
    snapshot::Summary,
};

use crate::{
    margin::Margin,
    plan::{may_have_strays, may_hold_last_copy, stranded_trios},
    roster::Roster,
    state::{GroupId, QUORUM, State, holders},
};

/// The rate of copying is averaged over this many samples.
const SAMPLES: usize = 8;
/// A shard whose leader has been silent for this long is not merely between two leaders.
const SUCCESSION_MAX: Duration = Duration::from_secs(30);

/// Recent samples of how much is left to copy.
#[derive(Default)]
pub struct Progress(VecDeque<(Time, u64)>);

impl Progress {
    pub fn sample(&mut self, now: Time, map: &ClusterMap, roster: &Roster) {
        let left = bytes_to_copy(map, roster);
        if left == 0 {
            return self.0.clear();
        }
        self.0.truncate(SAMPLES - 1);
        self.0.push_front((now, left));
    }

    /// Rises are new work, and so are left out.
    fn rate(&self) -> u64 {
        let (Some(latest), Some(oldest)) = (self.0.front(), self.0.back()) else { return 0 };
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        let copied: f64 =
            pairs.map(|(after, before)| before.1.saturating_sub(after.1) as f64).sum();
        (copied / (latest.0 - oldest.0).as_secs_f64().max(1.0)) as u64
    }
}

fn bytes_to_copy(map: &ClusterMap, roster: &Roster) -> u64 {
    let mut left = 0_u64;
    for (&trio, info) in &map.trios {
        let on = |node| {
            let held = roster.trios(node).unwrap_or_default().iter().find(|it| it.0 == trio);
            held.map_or(0, |it| it.1)
        };
        for member in info.members.iter().filter(|member| !member.complete) {
            let size = holders(info).map(on).max().unwrap_or(0);
            left = left.saturating_add(size.saturating_sub(on(member.node)));
        }
    }
    left
}

pub fn status(
    state: &State,
    roster: &Roster,
    progress: &Progress,
    council_leader: NodeId,
    snapshots: Summary,
) -> Status {
    let map = state.map();
    let in_touch = |node: &NodeId| map.nodes.get(node).is_some_and(|info| !info.silent);
    let lacks_disk = |node| state.disk_state(node) != DiskState::Present;
    let is_needed = |node: &NodeId| {
        state.needs_disk(*node, |_| true) || may_hold_last_copy(state, roster, *node, |_| true)
    };

    let margin = Margin::by_roster(state, roster, &BTreeSet::new());
    let mut awaited = BTreeSet::new();
    for (group, _) in state.groups() {
        let waits = state.working_voters(group).flat_map(|node| roster.awaited(node, group));
        awaited.extend(waits.filter(|node| !in_touch(node)));
    }
    // The trios whose holders may lack chunks that a former holder still has.
    let short_trios = &state.written_off | &margin.unreachable;
    let is_lost = |(trio, info): &(&TrioId, &TrioInfo)| {
        let may_return = holders(info).any(|node| !in_touch(&node) && !lacks_disk(node));
        let is_ruined = |node| roster.soundness(node, **trio, info) == Soundness::Ruined;
        let running = || holders(info).filter(in_touch);
        state.suspects_loss(**trio)
            || !may_return && (running().next().is_none() || running().any(is_ruined))
    };
    let lost_trios = Vec::from_iter(map.trios.iter().filter(is_lost).map(|it| *it.0));
    let is_led = |(shard, info): &(&ShardId, &ShardInfo)| {
        let is_waiting = |node| !roster.awaited(node, GroupId::Shard(**shard)).is_empty();
        info.leader.is_some_and(|node| in_touch(&node) && !is_waiting(node))
    };
    let leaderless_shards = map.shards.len() - map.shards.iter().filter(is_led).count();
    let steady = state.groups().all(|(group, seats)| state.is_steady(group, seats))
        && map.trios.values().flat_map(|trio| &trio.members).all(|member| member.complete);
    let is_long_gone = |node| !in_touch(&node) && roster.silence(node) >= SUCCESSION_MAX;
    Status {
        safety: if !lost_trios.is_empty() {
            Safety::Lost
        } else if map.shards.values().filter_map(|info| info.leader).any(is_long_gone) {
            Safety::Unavailable
        } else {
            margin.safety()
        },
        level: state.map().level,
        ready: leaderless_shards == 0,
        steady,
        council_leader,
        map_version: map.version,
        usage: roster.usage(map),
        shards: map.shards.len(),
        leaderless_shards,
        groups_by_voters: margin.groups_by_voters,
        trios_by_copies: margin.trios_by_copies,
        lost_trios,
        stranded_trios: stranded_trios(state, roster),
        needed_disks: map.nodes.keys().copied().filter(is_needed).collect(),
        awaited: awaited.into_iter().collect(),
        bytes_to_copy: bytes_to_copy(map, roster),
        copy_rate: progress.rate(),
        awaits_repair: map.awaits_repair(),
        rebuild_cap: map.rebuild_cap,
        nodes: node_statuses(state, roster, &short_trios),
        snapshots,
        acls: baton_wire::acl::Summary { acls: map.acls, marked: map.marked().collect() },
    }
}

/// The voters that could not end their probation if they restarted now. That takes answers from three
/// others that are past theirs, or else from every voter that has anything.
fn unsparable_voters(state: &State, roster: &Roster, group: GroupId) -> Vec<NodeId> {
    let is_absent = |voter: &ReplicaId| {
        let info = state.map().nodes.get(&voter.node).filter(|info| info.has(*voter));
        info.is_some_and(|info| info.silent || roster.last_report(voter.node).is_none())
    };
    let proven = state.working_voters(group).filter(|node| roster.vouches_for_vote(*node, group));
    let proven = Vec::from_iter(proven);
    let has_none_to_spare = proven.len() <= QUORUM && state.voters(group).iter().any(is_absent);
    if has_none_to_spare { proven } else { Vec::new() }
}

fn node_statuses(
    state: &State,
    roster: &Roster,
    short_trios: &BTreeSet<TrioId>,
) -> Vec<NodeStatus> {
    let map = state.map();
    let mut rows = BTreeMap::new();
    for (&node, info) in map.nodes.iter().filter(|(_, info)| info.standing != Standing::Removed) {
        let session =
            map.sessions.get(&node).map(|it| SessionId { node, incarnation: it.incarnation });
        let stored = roster.trios(node).unwrap_or_default().iter().map(|it| it.1);
        let row = NodeStatus {
            node,
            info: info.clone(),
            silent_for: roster.silence(node),
            is_sick: roster.is_sick(node),
            session: session.filter(|&session| state.is_live(session)),
            on_council: false,
            shard_replicas: 0,
            shards_led: 0,
            trios: 0,
            trios_in_doubt: 0,
            votes_in_doubt: 0,
            has_reported: roster.trios(node).is_some()
                && roster.last_report(node).is_some_and(|report| report.copies.is_some()),
            may_have_last_copies: short_trios
                .iter()
                .any(|it| may_have_strays(state, roster, node, *it)),
            restart_would_wait: false,
            unverified: roster.last_report(node).and_then(|report| report.unverified),
            stored: stored.fold(0, u64::saturating_add),
            free: roster.last_report(node).map_or(0, |report| report.free),
            lists_lost_changes: roster.last_report(node).is_some_and(|it| it.lists_lost_changes),
        };
        rows.insert(node, row);
    }
    let mut count = |node: NodeId, add: fn(&mut NodeStatus)| rows.get_mut(&node).map_or((), add);
    for (group, seats) in state.groups() {
        for node in unsparable_voters(state, roster, group) {
            count(node, |row| row.restart_would_wait = true);
        }
        for node in state.working_voters(group).filter(|it| !roster.vouches_for_vote(*it, group)) {
            count(node, |row| row.votes_in_doubt += 1);
        }
        let arriving = seats.wanted.iter().filter(|replica| !seats.members.contains(replica));
        for replica in seats.members.iter().chain(arriving) {
            match group {
                GroupId::Council => count(replica.node, |row| row.on_council = true),
                GroupId::Shard(_) => count(replica.node, |row| row.shard_replicas += 1),
            }
        }
    }
    for leader in map.shards.values().filter_map(|shard| shard.leader) {
        count(leader, |row| row.shards_led += 1);
    }
    for (&id, trio) in &map.trios {
        for node in holders(trio).filter(|it| roster.soundness(*it, id, trio) != Soundness::Vouched)
        {
            count(node, |row| row.trios_in_doubt += 1);
        }
        for node in trio.members.iter().map(|it| it.node).chain(trio.leaving.iter().copied()) {
            count(node, |row| row.trios += 1);
        }
    }
    rows.into_values().collect()
}
