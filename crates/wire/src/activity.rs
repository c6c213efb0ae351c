//! What a mount has been doing, for metrics and the web page.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call;

/// The time that the first bucket goes up to. Each later one goes twice as far, and the last has
/// no end.
const FIRST_BOUND: Duration = Duration::from_micros(8);
pub const BUCKETS: usize = 23;

/// Only an operator's command, or the node's own web server, is answered with `Some`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetActivity;
call!(710, Mount, GetActivity => Option<Activity>);

/// Totals since the mount was made. What the kernel answers from its own caches is not seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// The mount's last renewal is no older than a window, whether or not it opened one.
    pub is_renewing: bool,
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// Requests that failed with `EIO`.
    pub failures: u64,
    pub traffic: ShardTraffic,
    /// How many the kernel has cached.
    pub inodes: u64,
    /// Why the mount cannot see bytes vanish that direct I/O puts into a mapping, if it cannot.
    pub why_no_witness: Option<String>,
    /// Indexed by [`Work`].
    pub times: [Times; Work::ALL.len()],
}

impl Activity {
    pub fn requests(&self) -> u64 {
        self.times.iter().flat_map(|times| times.counts).sum()
    }
}

/// What the mount's caches did not spare the shards.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardTraffic {
    /// Each retry counts.
    pub requests: u64,
    pub recalls: u64,
}

/// Kinds of request whose times are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Lookups, attributes, listings and opens.
    Look,
    Read,
    Write,
    /// Changes to names and attributes.
    Change,
    /// `close` and `fsync`.
    Sync,
}

impl Work {
    pub const ALL: [Self; 5] = [Self::Look, Self::Read, Self::Write, Self::Change, Self::Sync];
}

/// A histogram.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Times {
    pub counts: [u64; BUCKETS],
    pub total: Duration,
}

impl Times {
    /// The time below which requests fall in this bucket or an earlier one.
    pub fn bound(bucket: usize) -> Duration {
        FIRST_BOUND * (1 << bucket)
    }

    pub fn record(&mut self, time: Duration) {
        let steps = time.as_nanos() as u64 / FIRST_BOUND.as_nanos() as u64;
        let bucket = steps.checked_ilog2().map_or(0, |log| log as usize + 1);
        self.counts[bucket.min(BUCKETS - 1)] += 1;
        self.total += time;
    }
}
