//! The time in a history, which recorders on different machines must be able to compare.

use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Nanoseconds on a [`Clock`].
pub type Time = u64;
pub const SECOND: Time = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Clock {
    /// Every recorder is on one machine, and reads its monotonic clock.
    Shared,
    /// Each reads its own wall clock once, when it is within `error` of the true time, and counts
    /// on from there. So the clock may be set to anything while the recorder runs.
    Wall { error: Time },
}

impl Clock {
    pub fn now(self) -> Time {
        fn read(clock: ClockId) -> Time {
            let now = clock_gettime(clock);
            now.tv_sec as Time * SECOND + now.tv_nsec as Time
        }
        static BOOTED: LazyLock<Time> =
            LazyLock::new(|| read(ClockId::Realtime).saturating_sub(read(ClockId::Monotonic)));
        (if self == Self::Shared { 0 } else { *BOOTED }) + read(ClockId::Monotonic)
    }

    pub fn error(self) -> Time {
        if let Self::Wall { error } = self { error } else { 0 }
    }
}
