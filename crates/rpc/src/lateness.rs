//! How far a role is behind with its work, so that its own lateness accuses nobody (docs/overload.md).

use std::{cell::Cell, time::Duration};

use baton_host::{Host, Time};
use baton_wire::timing::HOLD;

/// A tick that is no later than this shows no stall.
const TICK_SLACK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Lateness {
    /// The longest recent wait for a turn, and when it ended. Work comes in waves, so the latest says little.
    longest: Cell<(Duration, Time)>,
    /// For how long the thread has been stalled, in all, up to its last tick.
    stalled: Cell<Duration>,
    tick_due: Cell<Option<Time>>,
}

/// Ends the wait for a tick, also when that is cancelled.
struct Ticking<'a>(&'a Lateness, &'a Host);

impl Drop for Ticking<'_> {
    fn drop(&mut self) {
        self.0.stalled.set(self.0.stalled(self.1.now()));
        self.0.tick_due.set(None);
    }
}

impl Lateness {
    pub fn note_wait(&self, since: Time, now: Time) {
        if now - since >= self.of_work(now) {
            self.longest.set((now - since, now));
        }
    }

    pub fn of_work(&self, now: Time) -> Duration {
        let (wait, at) = self.longest.get();
        if now - at < HOLD { wait } else { Duration::ZERO }
    }

    /// An overdue tick counts at once, since other timers may be run before it.
    pub fn stalled(&self, now: Time) -> Duration {
        let overdue = self.tick_due.get().map(|due| now - due).filter(|late| *late > TICK_SLACK);
        self.stalled.get() + overdue.unwrap_or_default()
    }

    pub async fn tick(&self, host: &Host, pause: Duration) {
        let (due, _ticking) = (host.now() + pause, Ticking(self, host));
        self.tick_due.set(Some(due));
        host.sleep_until(due).await;
    }
}
