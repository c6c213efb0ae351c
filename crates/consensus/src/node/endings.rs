//! Why a leader's term has ended, for its log.

use std::time::Duration;

use baton_host::Time;

use super::{Node, leading::HAND_OVER_GAP_TICKS};

/// A stall that is over for longer has cost no term.
const RECENT: Duration = Duration::from_secs(2);

/// The times between a replica's ticks.
pub struct Gaps {
    ticked_at: Time,
    /// The longest recent one, and when it ended.
    longest: (Duration, Time),
}

impl Gaps {
    pub fn new(now: Time) -> Self {
        Self { ticked_at: now, longest: (Duration::ZERO, now) }
    }

    pub fn note_tick(&mut self, now: Time) {
        (self.longest, self.ticked_at) = (self.longest(now), now);
    }

    fn longest(&self, now: Time) -> (Duration, Time) {
        let latest = (now - self.ticked_at, now);
        if now - self.longest.1 < RECENT { self.longest.max(latest) } else { latest }
    }
}

impl Node {
    /// The most that a recent tick has been late by.
    pub fn recent_stall(&self) -> Duration {
        let stall = self.gaps.longest(self.host.now()).0.saturating_sub(self.store.config.tick);
        Duration::from_millis(stall.as_millis() as u64)
    }

    pub fn why_term_ended(&self, term: u64) -> &'static str {
        let has_offered =
            self.hand_over_began > 0 && self.ticks < self.hand_over_began + HAND_OVER_GAP_TICKS;
        match self.term() > term {
            _ if !self.raw.raft.promotable() => "it is no longer a voter",
            true if has_offered && self.is_held_up_by_disk() => {
                "it has handed over, since its disk held changes up"
            }
            true if has_offered => "it has handed over",
            true => "the others had not heard from it, and have begun a later term",
            false => "a majority has not answered it",
        }
    }
}
