//! A limit on the bytes in flight that follows the rate at which they get through.
//!
//! It is the product of that rate and a delay. So it grows while transfers take less than the delay,
//! and shrinks once more bytes only lengthen a queue (journal/decisions/speed/data-lanes.md).

use std::{cell::Cell, ops::RangeInclusive, time::Duration};

use baton_host::{Gate, Time};

const DELAY: Duration = Duration::from_millis(50);

pub struct InFlight {
    pub gate: Gate,
    limits: RangeInclusive<u64>,
    /// When the present measurement began, and the bytes that have got through since.
    measured: Cell<(Time, u64)>,
}

impl InFlight {
    pub fn new(limits: RangeInclusive<u64>) -> Self {
        Self { gate: Gate::new(*limits.start()), limits, measured: Cell::default() }
    }

    pub fn got_through(&self, bytes: u64, now: Time) {
        let (since, earlier) = self.measured.get();
        let (bytes, time) = (earlier + bytes, now - since);
        if time < DELAY {
            return self.measured.set((since, bytes));
        }
        let limit = (bytes as f64 * DELAY.div_duration_f64(time)) as u64;
        self.gate.resize(limit.clamp(*self.limits.start(), *self.limits.end()));
        self.measured.set((now, 0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_rate_within_its_bounds() {
        let (in_flight, mut now) = (InFlight::new(100..=400), Time::default());
        for (bytes_per_ms, limit) in [(4, 200), (1000, 400), (6, 300), (1, 100)] {
            for _ in 0..100 {
                now = now + Duration::from_millis(1);
                in_flight.got_through(bytes_per_ms, now);
            }
            let _all = in_flight.gate.try_enter(u64::MAX);
            assert_eq!(in_flight.gate.taken(), limit);
        }
    }
}
