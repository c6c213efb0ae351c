//! How long a call waits before it fails with `EIO`.

use std::time::Duration;

use baton_host::{Signal, Time};
use baton_wire::{Errno, timing::PATIENCE};

use crate::{Client, Result};

/// The longest single wait that counts. Anything longer means that this process was itself
/// paused, which says nothing about the cluster.
const STEP_MAX: Duration = Duration::from_millis(1200);
const RECHECK: Duration = Duration::from_millis(100);
/// The wait once the council has been silent for all of [`PATIENCE`]. One system call can be
/// several requests, queued behind other threads' in the kernel, and they must not each wait anew.
const WHEN_CUT_OFF: Duration = Duration::from_millis(1200);
/// And once it has been silent for this long, when a dozen such waits in a row would be too many.
const LONG_CUT_OFF: Duration = PATIENCE.saturating_add(WHEN_CUT_OFF);
const WHEN_LONG_CUT_OFF: Duration = Duration::from_millis(100);

/// For so long after it has got its session, a mount may be waiting for the whole cluster to start.
const STARTING_MAX: Duration = Duration::from_secs(120);

/// Time passes this many times more slowly for a starved mount, whose waits are mostly for its own thread.
const STARVED_DIVISOR: u32 = 40;

impl Client {
    /// How long ago a shard got a leader, if the cluster may still be starting, and otherwise for ever.
    pub fn since_start_advanced(&self) -> Duration {
        let session = self.0.session.borrow();
        match session.saw_new_leader - session.began < STARTING_MAX {
            true => self.0.host.now() - session.saw_new_leader,
            false => Duration::MAX,
        }
    }

    /// How much of a wait counts against the cluster.
    pub(crate) fn clusters_part_of(&self, wait: Duration) -> Duration {
        Patience::countable(wait) / if self.is_starved() { STARVED_DIVISOR } else { 1 }
    }
}

pub(crate) struct Patience<'a> {
    client: &'a Client,
    checked: Option<Time>,
    waited: Duration,
}

impl<'a> Patience<'a> {
    pub(crate) fn new(client: &'a Client) -> Self {
        Self { client, checked: None, waited: Duration::ZERO }
    }

    pub(crate) fn countable(wait: Duration) -> Duration {
        wait.min(STEP_MAX)
    }

    /// There has been progress.
    pub(crate) fn restart(&mut self) {
        self.waited = Duration::ZERO;
    }

    /// For a shard that has never answered this mount. While other shards are getting leaders, the cluster is starting,
    /// and its turn is likely to come.
    pub(crate) fn allow_for_start(&mut self) {
        self.waited = self.waited.min(self.client.since_start_advanced());
    }

    /// Counts the time since the previous check, and fails if there has been too much.
    pub(crate) fn check(&mut self, waiting_for: impl std::fmt::Display) -> Result<()> {
        let now = self.client.0.host.now();
        self.waited += self.client.clusters_part_of(now - self.checked.replace(now).unwrap_or(now));
        let unanswered = self.client.0.session.borrow().unanswered;
        let cut_off = unanswered >= PATIENCE;
        let limit = match cut_off {
            true if unanswered >= LONG_CUT_OFF => WHEN_LONG_CUT_OFF,
            true => WHEN_CUT_OFF,
            false => PATIENCE,
        };
        if self.waited < limit {
            return Ok(());
        }
        tracing::warn!(waited = ?self.waited, cut_off, "EIO: gave up waiting for {waiting_for}");
        Err(Errno::IO)
    }

    /// Waits for the signal or a short while, so that the caller can look again.
    pub(crate) async fn wait(&mut self, signal: &Signal, waiting_for: &str) -> Result<()> {
        self.check(waiting_for)?;
        let _ = self.client.0.host.timeout(RECHECK, signal.wait()).await;
        Ok(())
    }
}
