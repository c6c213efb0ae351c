//! Telling whether something has been happening often.

use std::{cell::Cell, time::Duration};

use baton_host::Time;

const PERIOD: Duration = Duration::from_millis(10);

/// It reads high from when a period has had `threshold` events until the end of the next.
pub(super) struct Meter {
    threshold: u32,
    /// The end of the period, and the events in it so far.
    period: Cell<(Time, u32)>,
    high_until: Cell<Time>,
}

impl Meter {
    pub(super) fn new(threshold: u32) -> Self {
        Self { threshold, period: Cell::default(), high_until: Cell::default() }
    }

    pub(super) fn count(&self, more: u32, now: Time) {
        let (end, events) = match self.period.get() {
            (end, events) if now < end => (end, events.saturating_add(more)),
            _ => (now + PERIOD, more),
        };
        self.period.set((end, events));
        if events >= self.threshold {
            self.high_until.set(end + PERIOD);
        }
    }

    pub(super) fn is_high(&self, now: Time) -> bool {
        now < self.high_until.get()
    }
}
