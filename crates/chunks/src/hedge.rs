//! When a request is late enough to be repeated elsewhere.
//!
//! Two things keep hedging from adding load to a cluster that is merely busy. The delay follows
//! recent latencies, as TCP's retransmission timer does. And hedges are paid for from a budget that
//! only finished requests refill.

use std::{cell::Cell, time::Duration};

/// Latencies and hedges are counted per this many bytes, with one more for the round trip itself.
const UNIT: usize = 1 << 20;
/// The longest delay. A request this late is hedged whatever the budget, unless that is usual...
const OVERDUE: Duration = Duration::from_secs(1);
/// ...and one this late in any case.
const OVERDUE_MAX: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub struct Terms {
    /// The shortest delay, however quick requests have been.
    pub floor: Duration,
    /// In the long run, at most one unit in this many is hedged in vain.
    pub price: u32,
    /// How many units may be hedged at once.
    pub burst: u32,
}

pub struct Hedger {
    terms: Terms,
    mean: Cell<Duration>,
    deviation: Cell<Duration>,
    budget: Cell<u32>,
}

impl Hedger {
    pub fn new(terms: Terms) -> Self {
        let (mean, deviation) = (Cell::new(terms.floor / 4), Cell::new(terms.floor / 8));
        Self { terms, mean, deviation, budget: Cell::new(terms.burst * terms.price) }
    }

    pub fn delay(&self, bytes: usize) -> Duration {
        self.late(bytes).clamp(self.terms.floor, OVERDUE)
    }

    /// Notes how long a request took that succeeded.
    pub fn record(&self, bytes: usize, took: Duration) {
        let (took, mean) = (took / units(bytes), self.mean.get());
        self.deviation.set((self.deviation.get() * 7 + took.abs_diff(mean)) / 8);
        self.mean.set((mean * 7 + took) / 8);
        self.earn(units(bytes));
    }

    /// A hedge has overtaken the request that it repeated, and so costs nothing.
    pub fn refund(&self, bytes: usize) {
        self.earn(units(bytes) * self.terms.price);
    }

    /// Whether a request that is this old, and past its delay, may be hedged.
    pub fn allows(&self, bytes: usize, age: Duration) -> bool {
        let left = self.budget.get().checked_sub(self.terms.price * units(bytes));
        left.inspect(|left| self.budget.set(*left)).is_some()
            || age >= self.late(bytes).clamp(OVERDUE, OVERDUE_MAX)
    }

    fn late(&self, bytes: usize) -> Duration {
        (2 * self.mean.get() + 4 * self.deviation.get()) * units(bytes)
    }

    fn earn(&self, amount: u32) {
        self.budget.set((self.budget.get() + amount).min(self.terms.burst * self.terms.price));
    }
}

fn units(bytes: usize) -> u32 {
    1 + (bytes / UNIT) as u32
}
