//! Whether a replica that is in touch keeps up with its leader.
//!
//! A link that drops large packets passes heartbeats and no entries. Such a voter helps no commit, so
//! whoever counts votes must be told.

use std::time::Duration;

use baton_host::Time;

use super::Node;

/// Far longer than an election, or than a spare waits for its entries.
const LAG_MAX: Duration = Duration::from_secs(10);

pub struct Lag {
    /// What a leader had applied at `since`.
    goal: u64,
    since: Time,
}

impl Lag {
    pub fn new(now: Time) -> Self {
        Self { goal: 0, since: now }
    }
}

impl Node {
    /// At each tick. Under load the leader is always ahead, so the goal moves only once it has been reached.
    pub(super) fn measure_lag(&mut self) {
        let has_reached = self.raw.raft.raft_log.last_index() >= self.lag.goal;
        if self.is_leader() || self.leader().is_some() && has_reached {
            self.lag = Lag { goal: self.leader_applied, since: self.host.now() };
        }
    }

    /// Whether it has long heard no leader, or lacked entries that the leader had applied.
    pub fn is_lagging(&self) -> bool {
        self.host.now() - self.lag.since >= LAG_MAX
    }
}
