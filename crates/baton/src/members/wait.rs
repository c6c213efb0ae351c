//! Saying what a command is waiting for, and noticing that it does not come.

use std::time::Duration;

use baton_host::Time;
use indicatif::ProgressBar;

/// Most waits are over by then.
pub const SAY_AFTER: Duration = Duration::from_secs(10);
const SAY_EVERY: Duration = Duration::from_secs(30);
/// A silent node is replaced before a command gives up on it.
pub const STALL_PATIENCE: Duration = Duration::from_secs(120);
const _: () = assert!(STALL_PATIENCE.as_secs() >= 2 * baton_council::REPLACE_AFTER.as_secs());

pub struct Wait {
    work: u64,
    moved_at: Time,
    said: String,
    say_at: Time,
}

impl Wait {
    pub fn new(now: Time) -> Self {
        Self { work: 0, moved_at: now, said: String::new(), say_at: now + SAY_AFTER }
    }

    /// For how long the work that is left has not fallen.
    pub fn stalled_for(&mut self, now: Time, work: u64) -> Duration {
        if std::mem::replace(&mut self.work, work) > work {
            self.moved_at = now;
        }
        now - self.moved_at
    }

    pub fn say(&mut self, now: Time, what: &str, bar: &ProgressBar) {
        if now >= self.say_at && self.said != what {
            bar.suspend(|| eprintln!("baton: waiting for {what}."));
            (self.said, self.say_at) = (what.into(), now + SAY_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_only_grows_is_no_progress() {
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        let mut wait = Wait::new(at(0));
        let rounds = [(1, 9), (2, 8), (3, 8), (4, 20), (5, 19)];
        let stalls = rounds.map(|(now, work)| wait.stalled_for(at(now), work).as_secs());
        assert_eq!(stalls, [1, 0, 1, 2, 0]);
    }
}
