//! Makes trios, and replaces their lost members.

use std::{cmp::Reverse, time::Duration};

use baton_wire::{
    NodeId, TrioId,
    map::{Loss, TrioInfo, VOTERS},
};

use super::{
    REPLACE_AFTER,
    layout::{At, Layout, Site, without},
};
use crate::{
    park,
    state::{LAST_RESORT_LEVEL, QUORUM, Step, holders},
};

pub(super) const PER_RACK: usize = 1;
/// How many trios each node is in, on average, and so how many disks share its rebuild. A large
/// cluster can afford more, since three deaths seldom share one. See `journal/decisions/design/trios-per-node.md`.
const TRIOS_PER_NODE_MIN: usize = 24;
const TRIOS_PER_NODE_MAX: usize = 40;
/// Between those, a node is in one trio for this many nodes.
const NODES_PER_TRIO: usize = 8;
/// A trio cannot be split, so even a small cluster has enough to share out when it grows.
const TRIOS_MIN: usize = 60;
/// Writers may ask for more trios until there are this many times the usual number.
const SPARE_FACTOR: usize = 4;
/// A trio with one copy left is repaired after this much silence: just enough for a restart.
const LAST_COPY_AFTER: Duration = Duration::from_secs(4);
/// A node that is copying this many trios is given no more, except to repair them.
const INCOMING_MAX: usize = 4;
/// At most one trio in this many is closed to writers for a move that could wait.
const CLOSED_SHARE: usize = 4;

impl Layout<'_> {
    pub(super) fn add_trios(&mut self) {
        while self.trio_count < usual_count(self.serving().count()) && self.add_trio(&[], false) {}
    }

    pub(super) fn add_spare_trio(&mut self, avoid: &[NodeId]) {
        // Trios that only went round slow disks must not use up those that a failure needs.
        let is_needed = !super::has_open_trio(self.state, &[], |info| !info.silent);
        if (is_needed || self.trio_count < usual_count(self.sites.len()) * SPARE_FACTOR)
            && !self.add_trio(avoid, false)
            && !super::has_open_trio(self.state, avoid, |info| !info.silent)
        {
            self.add_trio(avoid, true);
        }
    }

    pub(super) fn repair_trios(&mut self) {
        // When much of the cluster is silent, it is starting or partitioned rather than dead.
        let unparked = self.sites.iter().filter(|site| !site.is_parked());
        let silent = unparked.clone().filter(|site| site.info.silent && !site.is_dead()).count();
        let is_outage = silent > (VOTERS - QUORUM).max(unparked.count() / 3);
        let in_touch = |node: &NodeId| self.at(*node).is_some_and(|at| !self.sites[at].info.silent);
        let trios = self.state.map().trios.iter();
        let mut trios =
            Vec::from_iter(trios.map(|it| (holders(it.1).filter(in_touch).count(), it)));
        // Last copies get the idlest targets. Then come the largest, so that the small can even out the shares.
        trios.sort_by_cached_key(|(copies, (trio, _))| (*copies, Reverse(self.cost_of(**trio))));
        for (copies, (&trio, info)) in trios.into_iter().filter(|(copies, _)| *copies > 0) {
            self.repair_trio(trio, info, copies == 1 && !is_outage);
        }
    }

    fn repair_trio(&mut self, trio: TrioId, info: &TrioInfo, is_urgent: bool) {
        let mut members = self.members_of(trio);
        for (place, member) in info.members.iter().enumerate() {
            let Some(from) = self.at(member.node) else { return };
            let site = &self.sites[from];
            let patience =
                if is_urgent || site.is_draining() { LAST_COPY_AFTER } else { REPLACE_AFTER };
            // Maintenance excuses a node only for the copies that it has whole.
            let is_whole = member.complete && !site.depleted.contains(&trio);
            let is_lost = site.is_missing_for(patience)
                || !is_whole && site.is_off_for(patience)
                || site.info.full && !member.complete;
            let is_retiring = (site.is_draining()
                || park::must_give_up_copy(
                    site.info,
                    members.iter().map(|at| self.sites[*at].info),
                )
                || !site.info.silent && site.unmendable.contains(&trio))
                && self.may_close_another();
            if !is_lost && !is_retiring {
                continue;
            }
            let others = without(&members, from);
            let mut former = self.locate(info.leaving.iter().copied()).into_iter();
            let former = former.find(|at| self.sites[*at].is_serving() && !members.contains(at));
            let to = former.or_else(|| self.pick_member(&others, |at, _| at != from));
            let to = to.or_else(|| self.pick_last_resort(&members, &[]).filter(|_| is_lost));
            if let Some(to) = to.filter(|&to| is_lost || self.has_time_to_copy(to)) {
                self.move_copy(trio, from, to);
                members[place] = to;
            }
        }
    }

    pub(super) fn write_off(&mut self, trio: TrioId) {
        let mut members = self.members_of(trio);
        for place in 0..members.len() {
            let from = members[place];
            if self.sites[from].info.silent {
                let Some(to) = self.pick_member(&without(&members, from), |_, _| true) else {
                    return;
                };
                self.move_copy(trio, from, to);
                members[place] = to;
            }
        }
        self.steps.push(Step::WriteOff(trio));
    }

    /// A write-off below [`Loss::LEVEL`] did not ask the stores what it had cost.
    pub(super) fn suspect_earlier_losses(&mut self) {
        let state = self.state;
        let is_unasked = |trio: &&TrioId| {
            state.suspects_loss(**trio) && state.map().trios[trio].loss == Loss::Unsuspected
        };
        self.steps
            .extend(state.written_off.iter().filter(is_unasked).map(|it| Step::SuspectLoss(*it)));
    }

    fn add_trio(&mut self, avoid: &[NodeId], is_desperate: bool) -> bool {
        let mut members = Vec::new();
        while members.len() < 3 {
            let next = self.pick_member(&members, |_, site| !avoid.contains(&site.node));
            let last_resort = || self.pick_last_resort(&members, avoid).filter(|_| is_desperate);
            let Some(next) = next.or_else(last_resort) else {
                return false;
            };
            members.push(next);
        }
        let trio = TrioId(self.trio_count as u32);
        self.trio_count += 1;
        self.count_trio(trio, &members);
        self.steps.push(Step::AddTrio(trio, [0, 1, 2].map(|i| self.sites[members[i]].node)));
        true
    }

    /// A rebuild lasts as long as its busiest target's share, so the node with least to copy comes first.
    /// Then the node in the fewest trios for its size, and then the one that shares least with the
    /// others: the more partners a node has, the more disks take part in its rebuild.
    /// A node with strays is a last resort, since a member does not hand them over.
    pub(super) fn pick_member(
        &self,
        others: &[At],
        allow: impl Fn(At, &Site) -> bool,
    ) -> Option<At> {
        let mut shared = vec![0_usize; self.sites.len()];
        for &partner in others.iter().flat_map(|&at| &self.sites[at].partners) {
            shared[partner] += 1;
        }
        self.pick(others, PER_RACK, |at, site| {
            (site.takes_chunks() && allow(at, site)).then(|| {
                (site.has_strays, site.incoming_cost, site.trio_load().floor(), shared[at])
            })
        })
    }

    /// A copy on a node that may soon be stopped is better than none.
    fn pick_last_resort(&self, others: &[At], avoid: &[NodeId]) -> Option<At> {
        let is_fit = |at: &At| {
            let site = &self.sites[*at];
            site.is_last_resort() && !others.contains(at) && !avoid.contains(&site.node)
        };
        let best =
            (0..self.sites.len()).filter(is_fit).min_by_key(|at| self.sites[*at].trios.len());
        best.filter(|_| self.state.map().level >= LAST_RESORT_LEVEL)
    }

    pub(super) fn may_close_another(&self) -> bool {
        self.closed_trios < self.trio_count / CLOSED_SHARE
    }

    pub(super) fn has_time_to_copy(&self, at: At) -> bool {
        self.sites[at].incoming < INCOMING_MAX
    }

    pub(super) fn move_copy(&mut self, trio: TrioId, from: At, to: At) {
        let bytes = self.bytes_of(trio);
        let source = &mut self.sites[from];
        source.trios.retain(|&other| other != trio);
        source.bytes = source.bytes.saturating_sub(bytes);
        let target = &mut self.sites[to];
        target.trios.push(trio);
        target.bytes = target.bytes.saturating_add(bytes);
        self.count_incoming(trio, to);
        self.closed_trios += usize::from(self.moved_trios.insert(trio));
        let (from, to) = (self.sites[from].node, self.sites[to].node);
        self.steps.push(Step::MoveCopy { trio, from, to });
    }
}

fn usual_count(nodes: usize) -> usize {
    let per_node = (nodes / NODES_PER_TRIO).clamp(TRIOS_PER_NODE_MIN, TRIOS_PER_NODE_MAX);
    (nodes * per_node / 3).max(TRIOS_MIN)
}
