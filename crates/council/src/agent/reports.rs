//! Reports to the council, and passes its map on to the node's shard and store.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::{Signal, Time, race};
use baton_rpc::introduce;
use baton_wire::{
    Address, NodeId, Role, TrioId,
    council::{
        DiskFailed, DiskRolledBack, Fenced, Nudge, OnProbation, Pulse, StoreLoad, WatchMap, Watched,
    },
    timing::HOLD,
};

use super::{Agent, Forever};
use crate::{
    messages::{Briefing, Report},
    state::GroupId,
};

const REPORT_EVERY: Duration = Duration::from_millis(500);
const BRIEFING_WITHIN: Duration = Duration::from_millis(100);
/// A store reports every second. One that has not for this long is hung, or has stopped.
const VOUCHES_LAST: Duration = Duration::from_secs(3);

/// What the council's nudges have said.
#[derive(Default)]
pub struct Nudges {
    version: Cell<u64>,
    /// The node has something to report that should not wait.
    has_news: Cell<bool>,
    /// It has a fence to report. That waits for the next report unless the council is in a hurry, so that transient
    /// mounts come and go without a message more.
    has_fence: Cell<bool>,
    hurried_until: Cell<Time>,
    arrived: Signal,
}

impl Nudges {
    pub fn report_soon(&self) {
        self.has_news.set(true);
        self.arrived.notify();
    }

    pub fn note_fence(&self) {
        self.has_fence.set(true);
        self.arrived.notify();
    }

    fn is_report_due(&self, have: u64, now: Time) -> bool {
        self.version.get() > have
            || self.has_news.get()
            || self.has_fence.get() && now < self.hurried_until.get()
    }
}

impl Agent {
    pub(super) fn serve_own_roles(self: &Rc<Self>) {
        let agent = self.clone();
        self.rpc.serve(move |from, watch: WatchMap| agent.clone().watch_map(from, watch));
        let agent = self.clone();
        self.rpc.listen(move |from, failed: DiskFailed| {
            if from.node == agent.host().node() {
                agent.note_disk_failure(failed);
            }
        });
        let agent = self.clone();
        self.rpc.listen(move |from, DiskRolledBack { replica }| {
            if from.node == agent.host().node() {
                agent
                    .rolled_back_serial
                    .set(agent.rolled_back_serial.get().max(Some(replica.serial)));
                agent.changed.notify();
            }
        });
        let agent = self.clone();
        self.rpc.listen(move |from, load: StoreLoad| {
            if from.node == agent.host().node() {
                agent.load.replace(Some((load, agent.host().now())));
            }
        });
        let agent = self.clone();
        self.rpc.listen(move |from, Pulse| {
            if from.node == agent.host().node() && matches!(from.role, Role::Shard | Role::Store) {
                agent.vitals.expect_progress(from.role);
            }
        });
    }

    /// A mount is refused: the council must know of every map that a mount has been shown.
    async fn watch_map(self: Rc<Self>, from: Address, watch: WatchMap) -> Option<Watched> {
        let is_own_role = from.node == self.host().node() && from.role != Role::Mount;
        if !is_own_role && from.role != Role::Admin {
            return None;
        }
        // A role has little to learn between briefings, and an answer with one needs no wake-up of its own.
        let patience = if watch.have == 0 { HOLD } else { REPORT_EVERY + BRIEFING_WITHIN };
        let news = race(self.changed.until(|| self.version() > watch.have), self.briefed.wait());
        let _ = self.host().timeout(patience, news).await;
        let (_, sent) = self.heard.get()?;
        Some(Watched {
            update: self.history.borrow().since(watch.have),
            heard_ago: self.host().now() - sent,
            is_sick: self.vitals.is_sick(),
            is_voting: self.replicas_on_probation().is_some_and(|replicas| replicas.is_empty()),
            leader: self.link.last_leader(),
            first_new_shard: *self.first_new_shard.get()?,
        })
    }

    pub(super) async fn report(&self, nudges: &Nudges) -> Forever {
        let mut known_trios = None;
        loop {
            let sent = self.host().now();
            let was_registering = self.is_registering.get();
            nudges.has_news.set(false);
            nudges.has_fence.set(false);
            let report = self.compose_report(known_trios.as_deref());
            let Some(briefing) = self.link.attempt(&report).await else { continue };
            if report.life < self.life() {
                continue;
            }
            let is_outdated = was_registering
                || self.is_registering.get()
                || report.stamp.disk != self.identity.borrow().stamp.disk;
            if is_outdated && briefing.is_err() {
                self.host().sleep(HOLD).await;
                continue;
            }
            let briefing = briefing?;
            known_trios = report.trios.or(known_trios).filter(|_| !briefing.wants_trios);
            self.heard.set(Some((briefing.leader, sent)));
            self.take_briefing(briefing);
            self.briefed.notify();
            let behind =
                nudges.arrived.until(|| nudges.is_report_due(self.version(), self.host().now()));
            race(behind, self.host().sleep_until(sent + REPORT_EVERY)).await;
            nudges.version.set(0);
        }
    }

    pub(super) fn listen_for_nudges(self: &Rc<Self>) -> Rc<Nudges> {
        let nudges = Rc::new(Nudges::default());
        let (heard, agent) = (nudges.clone(), self.clone());
        self.rpc.listen(move |from, Nudge { version }| {
            if from != (Address { node: agent.host().node(), role: Role::Shard }) {
                if agent.has_removed(from.node) {
                    return agent.dismiss(from);
                } else if from.role != Role::Council {
                    return;
                }
                if agent.raft_leader() == Some(from.node) && agent.is_crowded() {
                    agent.pass_nudge_on(Nudge { version });
                }
                agent.link.suggest(from.node);
                heard.hurried_until.set(agent.host().now() + REPORT_EVERY);
            }
            heard.version.set(heard.version.get().max(version));
            heard.arrived.notify();
        });
        nudges
    }

    pub(super) fn listen_for_probation(self: &Rc<Self>, nudges: &Rc<Nudges>) {
        let (agent, nudges) = (self.clone(), nudges.clone());
        self.rpc.listen(move |from, word: OnProbation| {
            if from == (Address { node: agent.host().node(), role: Role::Shard }) {
                let is_clear = word.0.is_empty();
                let before = agent.on_probation.replace(Some(word));
                if is_clear != before.is_some_and(|before| before.0.is_empty()) {
                    nudges.report_soon();
                }
            }
        });
    }

    pub(super) fn listen_for_fences(self: &Rc<Self>, nudges: &Rc<Nudges>) {
        let (agent, nudges) = (self.clone(), nudges.clone());
        self.rpc.listen(move |from, Fenced { shard, expiry }| {
            if from == (Address { node: agent.host().node(), role: Role::Shard })
                && agent.fenced.borrow_mut().insert(shard, expiry) != Some(expiry)
            {
                nudges.note_fence();
            }
        });
    }

    fn unsettled_fences(&self) -> Vec<Fenced> {
        let (mut fenced, settled) =
            (self.fenced.borrow_mut(), self.history.borrow().map().expiry_settled);
        fenced.retain(|_, expiry| *expiry > settled);
        fenced.iter().map(|(&shard, &expiry)| Fenced { shard, expiry }).collect()
    }

    fn replicas_on_probation(&self) -> Option<Vec<(GroupId, Vec<NodeId>)>> {
        let shards = self.on_probation.borrow().clone()?.0.into_iter();
        let seat = self.seat.borrow().as_ref().and_then(|seat| seat.group.lacks_vote());
        let shards = shards.map(|(shard, awaited)| (GroupId::Shard(shard), awaited));
        Some(shards.chain(seat.map(|awaited| (GroupId::Council, awaited))).collect())
    }

    fn compose_report(&self, known_trios: Option<&[(TrioId, u64)]>) -> Report {
        let (load, space) = (self.load.borrow(), self.space.get());
        let fresh = load.as_ref().filter(|(_, at)| self.host().now() - *at < VOUCHES_LAST);
        let load = load.as_ref().map(|(load, _)| load);
        let trios = load.map(|load| load.trios.as_slice());
        Report {
            life: self.life(),
            stamp: self.identity.borrow().stamp,
            have: self.witnessed_version().min(self.stored_through.get()),
            capacity: space.total,
            free: space.free,
            full: load.is_some_and(|load| load.full),
            is_sick: self.vitals.is_sick(),
            trios: trios.filter(|_| trios != known_trios).map(<[_]>::to_vec),
            copies: fresh.map(|(load, _)| load.copies.clone()),
            unverified: fresh.and_then(|(load, _)| load.unverified),
            on_probation: self.replicas_on_probation(),
            lists_lost_changes: self.lists_lost_changes.get()
                && self.host().level().get() >= baton_wire::Level(8),
            fenced: self.unsettled_fences(),
            seen: if self.host().level().get() >= baton_wire::Level(10) {
                self.version()
            } else {
                0
            },
        }
    }

    /// A map is acknowledged only once the disk counts its storage nodes, since the council gives a new
    /// node nothing until then. The roles have it meanwhile, so no failover waits for that write.
    fn witnessed_version(&self) -> u64 {
        let horizon = self.identity.borrow().horizon;
        match horizon.lacks_nodes_of(self.history.borrow().map()) {
            true => horizon.version,
            false => self.version(),
        }
    }

    fn take_briefing(&self, briefing: Briefing) {
        self.seat_counts.replace(briefing.seat_counts);
        self.overdue.replace(briefing.overdue);
        self.absences.replace(briefing.absences);
        if briefing.update.version() > self.version() {
            let news = briefing.update.news_since(self.version());
            introduce(self.host(), &news);
            let may_forget = news.may_forget();
            self.history.borrow_mut().take(news);
            if may_forget {
                self.host().forget(self.history.borrow().map().forgotten());
            }
            self.host().level().learn(self.history.borrow().map().level);
            self.link.observe(self.history.borrow().map());
            self.changed.notify();
        }
    }
}
