//! Whether this node is fit to lead shards: mounts can reach it, and its disk has room.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Map, Time};
use baton_wire::NodeId;

use crate::room::Room;

/// A mount counts as out of reach once it has taken detours for this long, with no longer gap.
const DETOUR_COUNTS: Duration = Duration::from_secs(2);
/// Counting at each detour would cost the square of the mounts.
const COUNT_EVERY: Duration = Duration::from_millis(100);
/// A node is unfit when one mount in this many, and at least two, are out of reach.
const UNFIT_SHARE: usize = 4;
const UNFIT_FOR: Duration = Duration::from_secs(60);
/// A node that has not stopped by then may have thought better of it.
const RESIGNED_FOR: Duration = Duration::from_secs(20);
/// A leader's death stalls its shards until its mount's window has ended. So a node that may be about
/// to die again is given none until it has run for this long, unless their leader is no better.
const PROVEN_AFTER: Duration = Duration::from_secs(10);

pub struct Fitness {
    started_at: Time,
    /// When each mount was first and last seen to take a detour, in its current run of them.
    detours: RefCell<Map<NodeId, (Time, Time)>>,
    count_at: Cell<Time>,
    unreachable_until: Cell<Time>,
    resigned_until: Cell<Time>,
    pub room: Rc<Room>,
}

impl Fitness {
    pub fn new(room: Rc<Room>, started_at: Time) -> Self {
        let (detours, count_at, unreachable_until, resigned_until) = Default::default();
        Self { started_at, detours, count_at, unreachable_until, resigned_until, room }
    }

    pub fn is_fit(&self, now: Time) -> bool {
        self.flaw(now).is_none()
    }

    /// Why it is unfit, if it is.
    pub fn flaw(&self, now: Time) -> Option<&'static str> {
        if now < self.resigned_until.get() {
            Some("this node is about to stop")
        } else if now < self.unreachable_until.get() {
            Some("many mounts cannot reach this node")
        } else {
            self.room.is_cramped().then_some("this node's disk is nearly full")
        }
    }

    pub fn is_fit_but_for_room(&self, now: Time) -> bool {
        now >= self.unreachable_until.get().max(self.resigned_until.get())
    }

    pub fn has_lasted(&self, now: Time) -> bool {
        now - self.started_at >= PROVEN_AFTER
    }

    /// The node is about to stop.
    pub fn resign(&self, now: Time) {
        self.resigned_until.set(now + RESIGNED_FOR);
    }

    /// One of so many `mounts` has sent a request through another node.
    pub fn note_detour(&self, mount: NodeId, mounts: usize, now: Time) {
        let mut detours = self.detours.borrow_mut();
        let (first, last) = detours.entry(mount).or_insert((now, now));
        (*first, *last) = (if now - *last < DETOUR_COUNTS { *first } else { now }, now);
        if now < self.count_at.get() {
            return;
        }
        self.count_at.set(now + COUNT_EVERY);
        detours.retain(|_, (_, last)| now - *last < DETOUR_COUNTS);
        let lasting = detours.values().filter(|(first, _)| now - *first >= DETOUR_COUNTS).count();
        if lasting >= (mounts / UNFIT_SHARE).max(2)
            && self.unreachable_until.replace(now + UNFIT_FOR) <= now
        {
            tracing::warn!(mounts = lasting, "many mounts cannot reach this node's shards");
        }
    }
}
