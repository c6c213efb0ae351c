//! Whether the node can use its disk.
//!
//! Reports and Raft's heartbeats need no disk, so they prove nothing about it. Each part that writes
//! must show progress instead. A node with a part that does not is *sick*: it goes on reporting, and
//! so keeps its map, but the council counts it as silent.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use baton_wire::{
    Role,
    timing::{PULSE_EVERY, STALL_MAX},
};

use super::{Agent, Forever};

/// A shortage is no slowness, so it counts as soon as it has lasted this long.
const SHORTAGE_MAX: Duration = Duration::from_secs(2);
/// A disk that gets one thing done and then stalls again has not recovered.
const CONVALESCENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Vitals {
    /// How long each role has left to show progress. It is counted in ticks, so that a pause of the
    /// process is not held against the disk.
    time_left: RefCell<BTreeMap<Role, Duration>>,
    sick_for_another: Cell<Duration>,
}

impl Vitals {
    /// The role has just got something done, or has just begun.
    pub fn expect_progress(&self, role: Role) {
        self.time_left.borrow_mut().insert(role, STALL_MAX);
    }

    pub fn expect_nothing(&self, role: Role) {
        self.time_left.borrow_mut().remove(&role);
    }

    pub fn is_sick(&self) -> bool {
        !self.sick_for_another.get().is_zero()
    }

    /// Counts a tick, and says whether any role is overdue.
    fn tick(&self) -> bool {
        let mut time_left = self.time_left.borrow_mut();
        time_left.values_mut().for_each(|left| *left = left.saturating_sub(PULSE_EVERY));
        time_left.values().any(Duration::is_zero)
    }
}

impl Agent {
    pub(super) async fn watch_vitals(&self) -> Forever {
        let (disk, vitals, mut short_for) = (self.host().disk(), &self.vitals, Duration::ZERO);
        loop {
            self.host().sleep(PULSE_EVERY).await;
            short_for = if disk.is_short() { short_for + PULSE_EVERY } else { Duration::ZERO };
            let seat_stalled_for = self.seat.borrow().as_ref().map(|seat| seat.group.stalled_for());
            let has_stalled = vitals.tick() || seat_stalled_for >= Some(STALL_MAX);
            let (was_sick, is_short) = (vitals.is_sick(), short_for >= SHORTAGE_MAX);
            vitals.sick_for_another.update(|time| match has_stalled || is_short {
                true => CONVALESCENCE,
                false => time.saturating_sub(PULSE_EVERY),
            });
            match (was_sick, vitals.is_sick()) {
                (false, true) => tracing::error!(
                    has_stalled,
                    is_short,
                    "this node cannot use its disk, and counts as silent until it can"
                ),
                (true, false) => tracing::info!("this node can use its disk again"),
                _ => {}
            }
        }
    }
}
