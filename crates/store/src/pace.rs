//! How fast chunks are copied for a repair.
//!
//! With nobody else about, many at once. While programs are using this store or a source, in short
//! bursts, with a rest after each that is a multiple of the time it took. A burst takes longer when
//! the disk, the network or the processors are busy, so the rest grows just when it should, and
//! there is nothing to tune. Last copies go first and never rest. An operator's cap holds for all.
//!
//! A program's reads go to every store, so the chance that one meets a burst is the share of the
//! stores that are copying, times the share of the time that each does. The multiple keeps that
//! product level: the larger the cluster, the shorter the rest.
//!
//! But a rebuild that only ever gives way leaves data short of copies for as long as the cluster is
//! busy. So it has a least rate, and while it is behind that it copies as if nobody else were about.
//! That rate rises with the size of the trios, as far as the same product allows.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use baton_host::{Gate, Host, Permit, Signal, Time, race};
use baton_rpc::MapWatch;

/// The bytes being copied at once at full speed, and the least that one chunk counts for.
const IN_FLIGHT_MAX: u64 = 32 << 20;
const CHUNK_COST_MIN: u64 = 64 << 10;
/// In use, a burst takes no more chunks once it has this many bytes.
const BURST_GOAL: u64 = 1 << 20;
/// A store counts as in use for this long after a program's request.
const IN_USE_FOR: Duration = Duration::from_secs(3);
/// In use, the share of all the stores' time that goes on copying.
const CLUSTER_SHARE: f64 = 0.15;
/// The most that one store takes of its own, for the sake of the programs on its node.
const OWN_SHARE_MAX: f64 = 0.5;
/// The bytes a second to which a store is entitled, however busy it is. None gets more than would make
/// this the mean of all the stores.
const RATE_MIN: u64 = 32 << 20;
/// No more than this much lost time is made up for.
const LAG_MAX: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(1);
/// Timers are coarser than a small chunk's share of the time, so up to this much is made up for.
const SLACK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Routine,
    LastCopy,
}

pub struct Pacer {
    host: Host,
    map: MapWatch,
    used_until: Cell<Time>,
    source_used_until: Cell<Time>,
    in_flight: Gate,
    /// Routine copies queue here first, so at most one of them is ever ahead of an urgent one.
    routine: Gate,
    urgent: Cell<usize>,
    /// The share of the stores that are a source or a target.
    copiers: Cell<f64>,
    least_rate: Cell<u64>,
    /// When the copies in flight began, and the bytes let in since then.
    burst: Cell<(Time, u64)>,
    rested_at: Cell<Time>,
    /// When the chunks let in so far would have been copied at the least rate.
    due_at: Cell<Time>,
    last_finished: Cell<Time>,
    within_cap_at: Cell<Time>,
    ended: Signal,
}

/// Leave to copy one chunk.
pub struct Turn<'a> {
    pacer: &'a Pacer,
    urgency: Urgency,
    permit: Option<Permit>,
}

impl Pacer {
    pub fn new(host: Host, map: MapWatch) -> Self {
        Self {
            host,
            map,
            used_until: Cell::default(),
            source_used_until: Cell::default(),
            in_flight: Gate::new(IN_FLIGHT_MAX),
            routine: Gate::new(1),
            urgent: Cell::new(0),
            copiers: Cell::new(1.0),
            least_rate: Cell::new(RATE_MIN),
            burst: Cell::default(),
            rested_at: Cell::default(),
            due_at: Cell::default(),
            last_finished: Cell::default(),
            within_cap_at: Cell::default(),
            ended: Signal::default(),
        }
    }

    /// Call it when the map has changed, if there is anything to copy. At `goal_rate`, a trio is copied in time.
    pub fn count_copiers(&self, goal_rate: u64) {
        let map = self.map.get();
        let trios = map.trios.values().filter(|trio| trio.members.iter().any(|it| !it.complete));
        let members = trios.flat_map(|trio| &trio.members);
        let copiers = BTreeSet::from_iter(members.clone().map(|it| it.node));
        let targets = BTreeSet::from_iter(members.filter(|it| !it.complete).map(|it| it.node));
        let stores = map.nodes.values().filter(|node| node.is_serving()).count();
        self.copiers.set(copiers.len().max(1) as f64 / stores.max(copiers.len()).max(1) as f64);
        let allowed = RATE_MIN * stores as u64 / targets.len().max(1) as u64;
        self.least_rate.set(goal_rate.min(allowed).max(RATE_MIN));
    }

    pub fn note_use(&self) {
        self.used_until.set(self.host.now() + IN_USE_FOR);
    }

    pub fn note_source_in_use(&self) {
        self.source_used_until.set(self.host.now() + IN_USE_FOR);
    }

    pub fn is_in_use(&self) -> bool {
        self.host.now() < self.used_until.get()
    }

    pub async fn turn(&self, urgency: Urgency, bytes: u64) -> Turn<'_> {
        let mut turn = Turn { pacer: self, urgency, permit: None };
        let _first_in_line = match urgency {
            Urgency::Routine => Some(self.await_routine_turn().await),
            Urgency::LastCopy => {
                self.urgent.set(self.urgent.get() + 1);
                None
            }
        };
        self.obey_cap(bytes).await;
        let cost = bytes.max(CHUNK_COST_MIN);
        turn.permit = Some(self.in_flight.enter(cost).await);
        let due_at = self.due_at.get().clamp(self.host.now() - LAG_MAX, self.host.now() + REST_MAX);
        self.due_at
            .set(due_at + Duration::from_nanos(cost * 1_000_000_000 / self.least_rate.get()));
        let (began, so_far) = self.burst.get();
        self.burst.set((if so_far == 0 { self.host.now() } else { began }, so_far + cost));
        turn
    }

    async fn await_routine_turn(&self) -> Permit {
        let first_in_line = self.routine.enter(1).await;
        // Time in which there was nothing to copy is not lost time.
        if self.in_flight.taken() == 0 && self.host.now() - self.last_finished.get() > LAG_MAX {
            self.due_at.set(self.host.now());
        }
        loop {
            let gives_way = self.should_yield() && self.host.now() < self.due_at.get();
            if self.urgent.get() > 0 {
                self.ended.wait().await;
            } else if gives_way && self.burst.get().1 >= BURST_GOAL {
                race(self.ended.wait(), self.host.sleep_until(self.due_at.get())).await;
            } else if gives_way && self.host.now() < self.rested_at.get() {
                self.host.sleep_until(self.rested_at.get().min(self.due_at.get())).await;
            } else {
                return first_in_line;
            }
        }
    }

    fn should_yield(&self) -> bool {
        self.is_in_use() || self.host.now() < self.source_used_until.get()
    }

    async fn obey_cap(&self, bytes: u64) {
        loop {
            let (now, cap) = (self.host.now(), self.map.get().rebuild_cap);
            let Some(nanos) = cap.map(|cap| bytes * 1_000_000_000 / cap.max(1)) else { return };
            let wait = self.within_cap_at.get() - now;
            if wait.is_zero() {
                let from = self.within_cap_at.get().max(now - SLACK);
                return self.within_cap_at.set(from + Duration::from_nanos(nanos));
            }
            // Wake now and then, in case the operator changes the cap.
            self.host.sleep(wait.min(REST_MAX)).await;
            if self.map.get().rebuild_cap != cap {
                self.within_cap_at.set(now);
            }
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let pacer = self.pacer;
        if self.permit.take().is_some() && pacer.in_flight.taken() == 0 {
            let (now, (began, _)) = (pacer.host.now(), pacer.burst.take());
            pacer.last_finished.set(now);
            let share = OWN_SHARE_MAX.min(CLUSTER_SHARE / pacer.copiers.get());
            pacer.rested_at.set(now + REST_MAX.min((now - began).mul_f64(1.0 / share - 1.0)));
        }
        if self.urgency == Urgency::LastCopy {
            pacer.urgent.set(pacer.urgent.get() - 1);
        }
        pacer.ended.notify();
    }
}
