//! Keeps the group's members, and its leader, where the council wants them and mounts can get at
//! them.

use std::rc::Rc;

use baton_wire::{
    Address, NodeId, Role,
    council::ReportSeats,
    shard::{Answer, Detour, Refusal, Request},
    timing::HOLD,
};

use super::Leader;
use crate::peer::Offer;

/// How often a leader considers handing over. Every new term voids the shard's tokens, so none is
/// ended in haste.
const HAND_OVER_TICKS: u32 = 2;

impl Leader {
    pub async fn detour(self: Rc<Self>, detour: Detour) -> Result<Answer, Refusal> {
        let (mount, mounts) = (detour.request.header().session.node, self.map.get().sessions.len());
        // A late leader's mounts may have taken its silence for a cut link.
        if !detour.is_hedge && !self.rpc.is_late() {
            self.fitness.note_detour(mount, mounts, self.host().now());
        }
        self.routes.expect_cut(Address { node: mount, role: Role::Mount });
        match detour.request {
            Request::Ask(ask) => self.ask(ask).await,
            Request::Submit(submit) => self.submit(submit).await,
        }
    }

    pub(super) async fn steer(self: Rc<Self>) {
        loop {
            if let Some(info) = self.map.get().shards.get(&self.shard) {
                self.group.steer(info.seats.generation, &info.seats.wanted);
            }
            self.map.changed().wait().await;
        }
    }

    pub(super) async fn hand_over(self: Rc<Self>) {
        loop {
            for _ in 0..HAND_OVER_TICKS {
                self.tick().await;
            }
            self.offer_lead().await;
        }
    }

    /// Hands over now, if anyone will take the shard, and waits a little for that.
    pub async fn resign(self: Rc<Self>) {
        if self.offer_lead().await {
            let is_over = || self.group.leading().is_none() && self.group.leader().is_some();
            let _ = self.host().timeout(HOLD, self.group.changed().until(is_over)).await;
        }
    }

    async fn offer_lead(&self) -> bool {
        let must_go = self.must_go();
        let is_urgent = must_go || !self.fitness.has_lasted(self.host().now());
        for node in self.successors(must_go) {
            if self.rpc.call(node, &Offer { is_urgent }, HOLD).await == Ok(true) {
                let why = match self.fitness.flaw(self.host().now()) {
                    Some(flaw) => flaw,
                    None if must_go => "the council lets this node lead nothing",
                    None => "the council prefers that node",
                };
                tracing::info!(shard = %self.shard, to = %node, "handing the lead over: {why}");
                self.group.transfer(Some(node));
                return true;
            }
        }
        false
    }

    fn must_go(&self) -> bool {
        !self.fitness.is_fit(self.host().now())
            || self.map.get().nodes.get(&self.host().node()).is_some_and(|info| !info.may_lead())
    }

    /// The nodes that should rather lead than this one, best first.
    fn successors(&self, must_go: bool) -> Vec<NodeId> {
        let (map, me) = (self.map.get(), self.host().node());
        let preferred = map.shards.get(&self.shard).and_then(|info| info.preferred);
        let mut nodes: Vec<_> = self.group.members().voters.iter().map(|seat| seat.node).collect();
        nodes.retain(|node| {
            *node != me
                && (must_go || Some(*node) == preferred)
                && map.nodes.get(node).is_some_and(|info| info.may_lead())
        });
        nodes.sort_by_cached_key(|node| (Some(*node) != preferred, self.host().random()));
        nodes
    }

    pub(super) async fn report_seats(self: Rc<Self>) {
        let mut reported = None;
        loop {
            self.group.changed().until(|| Some(self.group.members().index) != reported).await;
            let members = self.group.members();
            reported = Some(members.index);
            // The council counts the failures that the group can bear from this report.
            if members.is_swapping {
                continue;
            }
            let report = ReportSeats {
                shard: self.shard,
                term: self.term,
                index: members.index,
                generation: members.generation,
                voters: members.voters,
                learners: members.learners,
            };
            self.map.council().call(&report).await;
        }
    }
}
