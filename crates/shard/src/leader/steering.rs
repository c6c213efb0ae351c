//! Keeps the group's members, and its leader, where the council wants them.

use std::{rc::Rc, time::Duration};

use baton_host::race;
use baton_wire::{NodeId, council::ReportSeats, map::Standing};

use super::{Leader, Phase};

/// How often a leader that should hand over tries to.
const HAND_OVER_EVERY: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn steer(self: Rc<Self>) {
        loop {
            let changed = self.map.changed().wait();
            if let Some(info) = self.map.get().shards.get(&self.shard) {
                self.group.steer(&info.seats.wanted);
            }
            let Some(successor) = self.successor() else {
                race(changed, self.phase_changed.wait()).await;
                continue;
            };
            // Every new term voids the shard's tokens, so none is ended in haste.
            self.host().sleep(HAND_OVER_EVERY).await;
            if self.successor() == Some(successor) && self.check().is_ok() {
                self.group.transfer(Some(successor));
            }
        }
    }

    /// The node that should lead instead of this one, if any.
    fn successor(&self) -> Option<NodeId> {
        let (map, me) = (self.map.get(), self.host().node());
        let voters = self.group.members().voters;
        let can_lead = |node: &NodeId| {
            voters.iter().any(|voter| voter.node == *node)
                && map.nodes.get(node).is_some_and(|info| info.is_serving())
        };
        let is_set_aside = map.nodes.get(&me)?.standing != Standing::Active;
        match map.shards.get(&self.shard)?.preferred.filter(can_lead) {
            _ if self.phase.get() != Phase::Serving => None,
            Some(preferred) => (preferred != me).then_some(preferred),
            None if is_set_aside => voters.iter().map(|v| v.node).find(can_lead),
            None => None,
        }
    }

    pub(super) async fn report_seats(self: Rc<Self>) {
        let mut reported = None;
        loop {
            self.group.changed().until(|| Some(self.group.members().index) != reported).await;
            let members = self.group.members();
            reported = Some(members.index);
            let report = ReportSeats {
                shard: self.shard,
                term: self.term,
                index: members.index,
                voters: members.voters,
                learners: members.learners,
            };
            self.map.council().call(&report).await;
        }
    }
}
