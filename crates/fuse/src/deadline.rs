//! When to give up on work that is finite, and may be very slow.

use std::time::Duration;

use baton_host::Time;
use sd_notify::NotifyState;

/// A longer gap between two looks means that this process had no CPU, which says nothing of the work.
const STEP_MAX: Duration = Duration::from_secs(1);
/// What the service manager is asked for while there is progress. It covers the steps that follow.
const EXTENSION: Duration = Duration::from_secs(90);
const EXTEND_EVERY: Duration = Duration::from_secs(5);

/// It passes once a count of the work done has stood still for so long.
pub struct Deadline {
    limit: Duration,
    left: Duration,
    done: u64,
    looked_at: Time,
    extended_at: Time,
}

impl Deadline {
    pub fn new(limit: Duration, now: Time, done: u64) -> Self {
        Self { limit, left: limit, done, looked_at: now, extended_at: now }
    }

    pub fn has_passed(&mut self, now: Time, done: u64) -> bool {
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(STEP_MAX);
        if std::mem::replace(&mut self.done, done) == done {
            self.left = self.left.saturating_sub(step);
            return self.left.is_zero();
        }
        self.left = self.limit;
        if now - self.extended_at > EXTEND_EVERY {
            self.extended_at = now;
            ask_for_time();
        }
        false
    }
}

/// Keeps the service manager from killing a node whose stop is getting on.
pub fn ask_for_time() {
    let extension = NotifyState::ExtendTimeoutUsec(EXTENSION.as_micros() as u32);
    let _there_may_be_none = sd_notify::notify(&[extension]);
}
