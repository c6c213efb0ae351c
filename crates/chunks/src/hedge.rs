//! When a request is late enough to be repeated elsewhere.
//!
//! Two things keep hedging from adding load to a cluster that is merely busy. The delay follows
//! recent latencies, as TCP's retransmission timer does. And hedges are paid for from a budget that
//! only finished requests refill.

use std::{cell::Cell, time::Duration};

/// Latencies and hedges are counted per this many bytes, with one more for the round trip itself.
const UNIT: usize = 1 << 20;
/// In the long run, at most one unit in this many is hedged.
const PRICE: u32 = 10;
/// Enough for every write that is in flight to a store when it dies.
const BUDGET_MAX: u32 = 64 * PRICE;
/// A request this late is hedged whatever the budget.
pub const OVERDUE: Duration = Duration::from_secs(1);

pub struct Hedger {
    floor: Duration,
    mean: Cell<Duration>,
    deviation: Cell<Duration>,
    budget: Cell<u32>,
}

impl Hedger {
    /// `floor` is the shortest delay, however quick requests have been.
    pub fn new(floor: Duration) -> Self {
        let (mean, deviation) = (Cell::new(floor / 4), Cell::new(floor / 8));
        Self { floor, mean, deviation, budget: Cell::new(BUDGET_MAX) }
    }

    pub fn delay(&self, bytes: usize) -> Duration {
        let usual = 2 * self.mean.get() + 4 * self.deviation.get();
        (usual * units(bytes)).clamp(self.floor, OVERDUE)
    }

    /// Notes how long a request took that succeeded.
    pub fn record(&self, bytes: usize, took: Duration) {
        let (took, mean) = (took / units(bytes), self.mean.get());
        self.deviation.set((self.deviation.get() * 7 + took.abs_diff(mean)) / 8);
        self.mean.set((mean * 7 + took) / 8);
        self.budget.set(BUDGET_MAX.min(self.budget.get() + units(bytes)));
    }

    /// Whether a request that is this old, and past its delay, may be hedged.
    pub fn allows(&self, bytes: usize, age: Duration) -> bool {
        let left = self.budget.get().checked_sub(PRICE * units(bytes));
        left.inspect(|left| self.budget.set(*left)).is_some() || age >= OVERDUE
    }
}

fn units(bytes: usize) -> u32 {
    1 + (bytes / UNIT) as u32
}
