//! A machine's two clocks, as functions of the world's true time.

use baton_host::Time;
use baton_wire::{
    fs::Timestamp,
    timing::{DRIFT_MARGIN, WINDOW},
};

use crate::Rng;

const MILLION: i128 = 1_000_000;
const SECOND: i64 = 1_000_000_000;
/// The wall clock at the start of every world: 2027-01-01.
const EPOCH: i64 = 1_798_761_600 * SECOND;

/// The fastest or slowest that a clock may run, in parts per million. Two clocks at opposite
/// extremes use up four fifths of the drift margin.
pub const DRIFT_MAX_PPM: i64 = (DRIFT_MARGIN.as_millis() * 400_000 / WINDOW.as_millis()) as i64;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// The clock read `reading` at the true time `since`.
    since: u64,
    reading: u64,
    ppm: i64,
    wall_error: i64,
}

impl Clock {
    /// A machine that has been up for less than a day, with an ordinary crystal.
    pub fn new(now: u64, rng: &mut Rng) -> Self {
        let reading = rng.within(SECOND as u64..86_400 * SECOND as u64);
        Self { since: now, reading, ppm: rng.below(200) as i64 - 100, wall_error: 0 }
    }

    pub fn read(&self, now: u64) -> Time {
        let elapsed = i128::from(now - self.since) * self.rate() / MILLION;
        Time(self.reading + elapsed as u64)
    }

    /// The first true time at which the clock reads `time` or later.
    pub fn when(&self, time: Time) -> u64 {
        let ahead = i128::from(time.0.saturating_sub(self.reading));
        let elapsed = (ahead * MILLION + self.rate() - 1) / self.rate();
        self.since.saturating_add(elapsed.try_into().unwrap_or(u64::MAX))
    }

    pub fn wall(&self, now: u64) -> Timestamp {
        let nanos = EPOCH + now as i64 + self.wall_error;
        Timestamp { secs: nanos.div_euclid(SECOND), nanos: nanos.rem_euclid(SECOND) as u32 }
    }

    pub fn set_drift(&mut self, now: u64, ppm: i64) {
        *self = Self { since: now, reading: self.read(now).0, ppm, ..*self };
    }

    pub fn jump_wall(&mut self, seconds: i64) {
        self.wall_error += seconds * SECOND;
    }

    fn rate(&self) -> i128 {
        MILLION + i128::from(self.ppm)
    }
}
