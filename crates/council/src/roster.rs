//! What one council leader has heard from the agents. It is a pure state machine, and a new leader
//! starts it afresh, but for how long the silent nodes have been away.

use std::{collections::BTreeMap, time::Duration};

use baton_wire::{
    NodeId, TrioId,
    council::{Soundness, Usage},
    map::{ClusterMap, Standing, TrioInfo, TrioMember},
    room,
    timing::LEASE,
};

use crate::{
    messages::{Report, Stamp},
    plan::REPLACE_AFTER,
    state::{Condition, GroupId},
};

/// A node is marked silent after this long without a report, so that writers avoid it.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// When more nodes than this, and more than one in so many, are overdue together, the cluster is
/// starting or we are overloaded. Marks would only add to the work, so they wait for a whole lease.
/// While nodes are starting, the first number is enough.
const CROWD_MIN: usize = 32;
const CROWD_SHARE: usize = 4;
/// A capacity is logged again when it differs by more than one part in this many.
const CAPACITY_TOLERANCE: u64 = 50;
/// A node that a writer could not wait for is given no trios for this long, except to repair them.
const AVOIDED_FOR: Duration = Duration::from_secs(300);
/// A full store that has not vouched for a trio in this time is taken to have no room to mend it.
const MEND_PATIENCE: Duration = Duration::from_secs(30);
const COPIES: u64 = 3;

/// The nodes that are marked silent, each with its silence and its absence.
pub type Absences = Vec<(NodeId, Duration, Duration)>;

#[derive(Default)]
pub struct Roster {
    agents: BTreeMap<NodeId, Heard>,
    /// How many reports there have been.
    reports: u64,
    /// For each storage node, a version of the map that lists it.
    listed: BTreeMap<NodeId, u64>,
    /// A version that every node in touch has acknowledged.
    witnessed: u64,
    /// For how much longer nodes count as starting, since one has registered.
    starting_for: Duration,
}

#[derive(Default)]
struct Heard {
    silence: Duration,
    /// The part of the silence since the node was last in maintenance.
    absence: Duration,
    avoided_for_another: Duration,
    /// For how long its disk has been full, with a trio that it does not vouch for.
    full_and_in_doubt_for: Duration,
    last: Option<Report>,
    /// Which report that was, counting all nodes' from 1.
    last_number: u64,
    /// How many reports there had been when the node first asked to have its disk replaced.
    asked_after: Option<u64>,
    trios: Option<Vec<(TrioId, u64)>>,
}

impl Heard {
    fn doubted(&self) -> impl Iterator<Item = TrioId> {
        self.trios_that_are(Soundness::Doubted)
    }

    fn trios_that_are(&self, soundness: Soundness) -> impl Iterator<Item = TrioId> {
        let trios = self.last.iter().flat_map(|it| &it.copies).flat_map(|it| &it.trios);
        trios.filter(move |it| it.1 == soundness).map(|it| it.0)
    }
}

impl Roster {
    pub fn hear(&mut self, node: NodeId, mut report: Report) {
        let heard = self.agents.entry(node).or_default();
        if !report.is_sick {
            self.reports += 1;
            heard.last_number = self.reports;
            (heard.silence, heard.absence) = (Duration::ZERO, Duration::ZERO);
        }
        if let Some(trios) = report.trios.take() {
            heard.trios = Some(trios);
        }
        if let Some(last) = heard.last.as_ref().filter(|last| last.stamp.continues(report.stamp)) {
            report.stamp = last.stamp;
        }
        heard.last = Some(report);
    }

    /// The node has started again, so what it reported before may no longer be so.
    pub fn forget(&mut self, node: NodeId) {
        self.starting_for = SILENT_AFTER;
        self.agents.remove(&node);
    }

    /// The node lacks its disk, so what it reported before is no longer so. It is still absent.
    pub fn discount(&mut self, node: NodeId) {
        let Heard { silence, absence, .. } = self.agents.remove(&node).unwrap_or_default();
        self.agents.insert(node, Heard { silence, absence, ..Heard::default() });
    }

    /// Counts the node as absent for long enough to be replaced, unless it is in maintenance. Its next report
    /// undoes that.
    pub fn presume_dead(&mut self, node: NodeId) {
        let heard = self.agents.entry(node).or_default();
        heard.silence = heard.silence.max(SILENT_AFTER);
        heard.absence = heard.absence.max(REPLACE_AFTER);
    }

    /// Whether the node has said that its replica of the group votes.
    pub fn vouches_for_vote(&self, node: NodeId, group: GroupId) -> bool {
        let on_probation = self.last_report(node).and_then(|it| it.on_probation.as_ref());
        on_probation.is_some_and(|groups| groups.iter().all(|it| it.0 != group))
    }

    /// The nodes whose answers the node's replica of the group is waiting for.
    pub fn awaited(&self, node: NodeId, group: GroupId) -> &[NodeId] {
        let on_probation = self.last_report(node).and_then(|it| it.on_probation.as_ref());
        on_probation.into_iter().flatten().find(|it| it.0 == group).map_or(&[], |it| &it.1)
    }

    /// A writer has been given a trio without the node, although that is in service and has room.
    pub fn note_avoided(&mut self, node: NodeId) {
        self.agents.entry(node).or_default().avoided_for_another = AVOIDED_FOR;
    }

    /// The trios that the node has no room to mend.
    pub fn unmendable(&self, node: NodeId) -> Vec<TrioId> {
        let heard = self.agents.get(&node).filter(|it| it.full_and_in_doubt_for >= MEND_PATIENCE);
        heard.into_iter().flat_map(Heard::doubted).collect()
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.agents.get(&node).is_some_and(|heard| !heard.avoided_for_another.is_zero())
    }

    /// The node asks to have its disk replaced. Only the first time counts.
    pub fn note_asking(&mut self, node: NodeId) {
        self.agents.entry(node).or_default().asked_after.get_or_insert(self.reports);
    }

    /// Whether `other` has reported since `node` first asked. The mark `silent` is no substitute:
    /// it comes seconds late, so nodes that lost their disks together would vouch for each other.
    pub fn has_heard_since_asking(&self, node: NodeId, other: NodeId) -> bool {
        let asked_after = self.agents.get(&node).and_then(|heard| heard.asked_after);
        let last_number = self.agents.get(&other).map_or(0, |heard| heard.last_number);
        asked_after.is_some_and(|asked_after| last_number > asked_after)
    }

    /// Brings [`Self::lacks_witnesses`] up to date.
    pub fn call_roll(&mut self, map: &ClusterMap) {
        let mut witnessed = map.version;
        for (&node, info) in map.nodes.iter().filter(|(_, info)| info.stores) {
            self.listed.entry(node).or_insert(map.version);
            if !info.silent && info.standing != Standing::Removed {
                witnessed = witnessed.min(self.acknowledged(node));
            }
        }
        self.witnessed = self.witnessed.max(witnessed);
    }

    /// Whether the node's own disk, or that of another in touch, may not count it yet. After the loss of the
    /// council's log, those counts are all that makes a recovery wait for it.
    pub fn lacks_witnesses(&self, node: NodeId) -> bool {
        self.listed.get(&node).is_some_and(|it| *it > self.witnessed.min(self.acknowledged(node)))
    }

    /// Whether most storage nodes have acknowledged this version, or all that are in touch.
    pub fn is_widely_stored(&self, map: &ClusterMap, version: u64) -> bool {
        let members = map.nodes.iter().filter(|(_, info)| info.is_storage_member());
        let mut behind = members.clone().filter(|(node, _)| self.acknowledged(**node) < version);
        2 * behind.clone().count() < members.count() || behind.all(|(_, info)| info.silent)
    }

    fn acknowledged(&self, node: NodeId) -> u64 {
        self.last_report(node).map_or(0, |report| report.have)
    }

    pub fn absences(&self, map: &ClusterMap) -> Absences {
        let silent = self.agents.iter().filter(|(node, _)| is_silent(map, node));
        silent.map(|(&node, heard)| (node, heard.silence, heard.absence)).collect()
    }

    /// Goes on counting where the last leader left off, for the nodes that are still marked silent.
    pub fn inherit(&mut self, map: &ClusterMap, absences: &Absences) {
        for &(node, silence, absence) in absences.iter().filter(|it| is_silent(map, &it.0)) {
            self.agents.insert(node, Heard { silence, absence, ..Heard::default() });
        }
    }

    /// Counts time spent listening.
    pub fn tick(&mut self, map: &ClusterMap, listened: Duration) {
        self.call_roll(map);
        self.starting_for = self.starting_for.saturating_sub(listened);
        for (&node, info) in &map.nodes {
            if info.standing == Standing::Removed {
                self.agents.remove(&node);
            } else if info.stores {
                let heard = self.agents.entry(node).or_default();
                let is_excused = info.standing == Standing::Maintenance;
                heard.silence += listened;
                let is_stuck = info.full && heard.doubted().next().is_some();
                heard.full_and_in_doubt_for =
                    if is_stuck { heard.full_and_in_doubt_for + listened } else { Duration::ZERO };
                heard.avoided_for_another = heard.avoided_for_another.saturating_sub(listened);
                heard.absence = if is_excused { Duration::ZERO } else { heard.absence + listened };
            }
        }
    }

    /// The nodes that the map describes wrongly. One that is marked silent stays so until it is
    /// heard from.
    pub fn corrections(&self, map: &ClusterMap) -> Vec<(NodeId, Condition)> {
        let overdue =
            self.agents.values().filter(|heard| (SILENT_AFTER..LEASE).contains(&heard.silence));
        let share = if self.starting_for.is_zero() { self.agents.len() / CROWD_SHARE } else { 0 };
        let is_crowd = overdue.count() > CROWD_MIN.max(share);
        let (silent_after, mut stale) = (if is_crowd { LEASE } else { SILENT_AFTER }, Vec::new());
        for (&node, heard) in &self.agents {
            let Some(info) = map.nodes.get(&node) else { continue };
            let logged =
                Condition { silent: info.silent, full: info.full, capacity: info.capacity };
            let mut actual = logged;
            if let Some(report) = &heard.last {
                (actual.silent, actual.full) = (report.is_sick, report.full);
                if report.capacity.abs_diff(info.capacity) > info.capacity / CAPACITY_TOLERANCE {
                    actual.capacity = report.capacity;
                }
            }
            actual.silent |= heard.silence >= silent_after;
            if actual != logged {
                stale.push((node, actual));
            }
        }
        stale
    }

    pub fn silence(&self, node: NodeId) -> Duration {
        self.agents.get(&node).map_or(Duration::ZERO, |heard| heard.silence)
    }

    /// For how long the node has been silent when it should not have been.
    pub fn absence(&self, map: &ClusterMap, node: NodeId) -> Duration {
        let is_excused =
            map.nodes.get(&node).is_some_and(|it| it.standing == Standing::Maintenance);
        self.agents.get(&node).filter(|_| !is_excused).map_or(Duration::ZERO, |heard| heard.absence)
    }

    /// The trios of which the node last said that its disk had lost chunks.
    pub fn depleted(&self, node: NodeId) -> Vec<TrioId> {
        let heard = self.agents.get(&node);
        heard.into_iter().flat_map(|it| it.trios_that_are(Soundness::Depleted)).collect()
    }

    /// Whether the node said that it cannot use its disk, when it last reported.
    pub fn is_sick(&self, node: NodeId) -> bool {
        self.last_report(node).is_some_and(|report| report.is_sick)
    }

    pub fn last_report(&self, node: NodeId) -> Option<&Report> {
        self.agents.get(&node)?.last.as_ref()
    }

    /// What is known of a holder's copy of a trio. One whose disk is a moment old is merely in
    /// doubt by its own account. It is a new member that finds out, from the files.
    pub fn soundness(&self, node: NodeId, trio: TrioId, info: &TrioInfo) -> Soundness {
        let is_left_short = |it: &TrioMember| {
            !it.complete && self.claim(it.node, trio, info) == Soundness::Depleted
        };
        match self.claim(node, trio, info) {
            Soundness::Doubted if info.members.iter().any(is_left_short) => Soundness::Depleted,
            claim => claim,
        }
    }

    /// Whether the node's store is reporting, but was still at work on the trio when it last did.
    pub fn has_yet_to_vouch(&self, node: NodeId, trio: TrioId, info: &TrioInfo) -> bool {
        self.last_report(node).is_some_and(|report| report.copies.is_some())
            && self.claim(node, trio, info) == Soundness::Doubted
    }

    /// What the node's store last said of a trio that the map gives it.
    fn claim(&self, node: NodeId, trio: TrioId, info: &TrioInfo) -> Soundness {
        let Some(copies) = self.last_report(node).and_then(|it| it.copies.as_ref()) else {
            return Soundness::Doubted;
        };
        let is_new = trio.0 >= copies.known && info.epoch == 1;
        let unlisted = if is_new { Soundness::Vouched } else { Soundness::Doubted };
        copies.trios.iter().find(|it| it.0 == trio).map_or(unlisted, |it| it.1)
    }

    pub fn stamps(&self) -> impl Iterator<Item = (NodeId, Stamp)> {
        self.agents.iter().filter_map(|(&node, heard)| Some((node, heard.last.as_ref()?.stamp)))
    }

    /// The bytes that the node holds for each trio, if it has said.
    pub fn trios(&self, node: NodeId) -> Option<&[(TrioId, u64)]> {
        self.agents.get(&node)?.trios.as_deref()
    }

    /// The size of each trio, going by its fullest copy.
    pub fn trio_bytes(&self) -> BTreeMap<TrioId, u64> {
        let mut sizes = BTreeMap::<TrioId, u64>::new();
        for &(trio, bytes) in
            self.agents.values().filter_map(|heard| heard.trios.as_ref()).flatten()
        {
            let size = sizes.entry(trio).or_default();
            *size = bytes.max(*size);
        }
        sizes
    }

    /// What can still be stored by the time that the mounts hear of it.
    pub fn spare(&self, map: &ClusterMap) -> u64 {
        /// More than a store keeps in reserve, and takes in meanwhile.
        const UNSURE: u64 = 16 << 30;
        let stores = map.nodes.iter().filter(|(_, info)| info.has_room_for_chunks());
        let reports = stores.filter_map(|(node, _)| self.last_report(*node));
        room::storable(reports.map(|it| it.free.saturating_sub(UNSURE)).collect())
    }

    /// Counts the nodes that are staying. One that has yet to report to this leader is taken to
    /// be as full as the rest.
    pub fn usage(&self, map: &ClusterMap) -> Usage {
        let (mut total, mut reported, mut free) = (0_u128, 0_u128, 0_u128);
        for (&node, info) in &map.nodes {
            if matches!(info.standing, Standing::Active | Standing::Maintenance) {
                total += u128::from(info.capacity);
                if let Some(report) = self.last_report(node) {
                    reported += u128::from(report.capacity);
                    free += u128::from(if report.full { 0 } else { report.free });
                }
            }
        }
        let free = free.saturating_mul(total).checked_div(reported).unwrap_or(total);
        let usable = |bytes: u128| u64::try_from(bytes / u128::from(COPIES)).unwrap_or(u64::MAX);
        Usage { total: usable(total), free: usable(free.min(total)) }
    }
}

fn is_silent(map: &ClusterMap, node: &NodeId) -> bool {
    map.nodes.get(node).is_some_and(|info| info.silent)
}
