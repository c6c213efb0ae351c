//! Sizes and timings.

use std::time::Duration;

use crate::Succession;

const MIB: u64 = 1024 * 1024;

#[derive(Clone, Debug)]
pub struct Config {
    /// The state file's page cache.
    pub cache_bytes: u64,
    /// The rows that have been read lately, for all groups together.
    pub row_cache_bytes: u64,
    /// The time between a busy group's heartbeats. A follower stands for election after seven to ten
    /// silent ticks (twice that in a group that has long been idle), or at once if its connection to
    /// the leader breaks.
    pub tick: Duration,
    /// A checkpoint starts when the log, or the tables' recent writes, have grown by about this
    /// much. At eight times this, new entries wait for it.
    pub checkpoint_bytes: u64,
    /// A checkpoint also starts about this long after the last, if anything has changed.
    pub checkpoint_every: Duration,
    /// How much of a group's log its leader keeps in memory for a follower that has fallen behind.
    /// One that is further behind gets a snapshot, and several times as much is kept for it after that.
    pub catch_up_bytes: u64,
    /// The most that the log and the state file each keep allocated beyond what they have written.
    pub allocated_ahead: u64,
    /// Snapshots travel in pieces of about this size.
    pub piece_bytes: u64,
    /// Entries go at once only to as many followers as a commit needs, and to the rest a tick later.
    pub has_spares: bool,
    pub succession: Succession,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_bytes: 64 * MIB,
            row_cache_bytes: 64 * MIB,
            tick: Duration::from_millis(100),
            checkpoint_bytes: 8 * MIB,
            checkpoint_every: Duration::from_secs(60),
            catch_up_bytes: 32 * MIB,
            allocated_ahead: 4 * MIB,
            piece_bytes: MIB,
            has_spares: true,
            succession: Succession::default(),
        }
    }
}
