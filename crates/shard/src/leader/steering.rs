//! Keeps the group's members, and its leader, where the council wants them and mounts can get at
//! them.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Map, Time};
use baton_wire::{
    NodeId,
    council::ReportSeats,
    map::Standing,
    shard::{Answer, Detour, Refusal, Request},
    timing::HOLD,
};

use super::Leader;
use crate::peer::Offer;

/// How often a leader considers handing over. Every new term voids the shard's tokens, so none is
/// ended in haste.
const HAND_OVER_EVERY: Duration = Duration::from_secs(1);
/// A mount counts as out of reach for this long after a request of its came by a detour.
const DETOUR_COUNTS: Duration = Duration::from_secs(2);
/// A node is unfit to lead when one mount in this many, and at least two, are out of reach.
const UNFIT_SHARE: usize = 4;
const UNFIT_FOR: Duration = Duration::from_secs(60);

/// Which mounts cannot reach this node directly. All its shards share this.
#[derive(Default)]
pub struct Reach {
    /// When each was first and last seen to take a detour, in its current run of them.
    detours: RefCell<Map<NodeId, (Time, Time)>>,
    unfit_until: Cell<Time>,
}

impl Reach {
    /// Whether a request of this mount's that is being answered now may have come by a detour.
    pub fn detours(&self, mount: NodeId, now: Time) -> bool {
        self.detours.borrow().get(&mount).is_some_and(|(_, last)| now - *last < HOLD)
    }

    pub fn is_fit(&self, now: Time) -> bool {
        now >= self.unfit_until.get()
    }
}

impl Leader {
    pub async fn detour(self: Rc<Self>, detour: Detour) -> Result<Answer, Refusal> {
        self.note_detour(detour.request.header().session.node);
        match detour.request {
            Request::Ask(ask) => self.ask(ask).await,
            Request::Submit(submit) => self.submit(submit).await,
        }
    }

    fn note_detour(&self, mount: NodeId) {
        let (mut detours, now) = (self.reach.detours.borrow_mut(), self.host().now());
        detours.retain(|_, (_, last)| now - *last < DETOUR_COUNTS);
        detours.entry(mount).or_insert((now, now)).1 = now;
        let lasting = detours.values().filter(|(first, _)| now - *first >= DETOUR_COUNTS).count();
        if lasting >= (self.map.get().sessions.len() / UNFIT_SHARE).max(2) {
            if self.reach.is_fit(now) {
                tracing::warn!(mounts = lasting, "many mounts cannot reach this node's shards");
            }
            self.reach.unfit_until.set(now + UNFIT_FOR);
        }
    }

    pub(super) async fn steer(self: Rc<Self>) {
        loop {
            if let Some(info) = self.map.get().shards.get(&self.shard) {
                self.group.steer(&info.seats.wanted);
            }
            let _either_way = self.host().timeout(HAND_OVER_EVERY, self.map.changed().wait()).await;
        }
    }

    pub(super) async fn hand_over(self: Rc<Self>) {
        loop {
            self.host().sleep(HAND_OVER_EVERY).await;
            for node in self.successors() {
                if self.rpc.call(node, &Offer, HOLD).await == Ok(true) {
                    self.group.transfer(Some(node));
                    break;
                }
            }
        }
    }

    /// The nodes that should rather lead than this one, best first.
    fn successors(&self) -> Vec<NodeId> {
        let (map, me) = (self.map.get(), self.host().node());
        let preferred = map.shards.get(&self.shard).and_then(|info| info.preferred);
        let must_go = !self.reach.is_fit(self.host().now())
            || map.nodes.get(&me).is_some_and(|info| info.standing != Standing::Active);
        let mut nodes: Vec<_> = self.group.members().voters.iter().map(|seat| seat.node).collect();
        nodes.retain(|node| {
            *node != me
                && (must_go || Some(*node) == preferred)
                && map.nodes.get(node).is_some_and(|info| info.is_serving())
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
