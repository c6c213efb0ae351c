//! The rules for a file's times. A mount shows the times of its buffered writes before a shard stores
//! them, and programs such as `git` take any difference for a change, so both reckon them here.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fs::{Attr, Timestamp};

pub const NANOS_PER_SECOND: u32 = 1_000_000_000;

/// The time to record for something that happens `now` and last happened at `old`.
///
/// Kernels and build tools detect changes by comparing times, so a coarse clock, or clocks that
/// differ a little between nodes, must not make one repeat. A time far in the future was set on
/// purpose, and is simply replaced.
pub fn advance(old: Timestamp, now: Timestamp) -> Timestamp {
    if now > old || old.secs.saturating_sub(now.secs) > 1 {
        now
    } else if old.nanos < NANOS_PER_SECOND - 1 {
        Timestamp { secs: old.secs, nanos: old.nanos + 1 }
    } else {
        Timestamp { secs: old.secs.saturating_add(1), nanos: 0 }
    }
}

pub fn later(time: Timestamp, by: Duration) -> Timestamp {
    let by = by.saturating_add(Duration::from_nanos(time.nanos.into()));
    Timestamp { secs: time.secs.saturating_add_unsigned(by.as_secs()), nanos: by.subsec_nanos() }
}

/// When the last of some buffered writes was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub mtime: Timestamp,
    /// Each write under one token has a later one than the last.
    pub ctime: Timestamp,
    /// The file's [`other_changes`] when that token was granted.
    pub other_changes: u64,
}

impl Written {
    /// The file's ctime once `attr` has had the `count` writes that it lacks.
    ///
    /// Every write, and every other change such as a `chmod`, adds at least a nanosecond, so each shows
    /// whatever the clocks say. And the result is the same however the writes are split into commits.
    pub fn ctime_after(&self, attr: &Attr, count: u64) -> Timestamp {
        let others = other_changes(attr).saturating_sub(self.other_changes);
        later(attr.ctime, Duration::from_nanos(count))
            .max(later(self.ctime, Duration::from_nanos(others)))
    }
}

/// How many changes have left the content as it was.
pub fn other_changes(attr: &Attr) -> u64 {
    attr.version.saturating_sub(attr.content_version)
}
