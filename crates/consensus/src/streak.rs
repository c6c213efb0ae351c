//! Keeps a role's thread awake while its commits follow each other closely.
//!
//! A commit passes through seven threads, and waking each takes longer than its work. The few commits
//! that end a render task are no streak, so they cost no polling.

use std::{cell::Cell, time::Duration};

use baton_host::{Host, Time};

/// In a streak the mean gap is shorter than this, and so the thread polls for this long.
const GAP_MAX: Duration = Duration::from_millis(2);
/// A pause this long starts the mean afresh from here. It then takes a dozen commits to begin a streak.
const PAUSE: Duration = Duration::from_millis(10);
/// The mean is a moving average over about this many gaps.
const AVERAGE_OVER: u32 = 8;

pub(crate) struct Streak {
    last: Cell<Time>,
    mean_gap: Cell<Duration>,
}

impl Default for Streak {
    fn default() -> Self {
        Self { last: Cell::default(), mean_gap: Cell::new(PAUSE) }
    }
}

impl Streak {
    /// Call it as a sync of the log begins.
    pub fn note(&self, host: &Host) {
        if self.goes_on_at(host.now()) {
            host.stay_awake(GAP_MAX);
        }
    }

    fn goes_on_at(&self, now: Time) -> bool {
        let gap = now - self.last.replace(now);
        let moved = |mean| (mean * (AVERAGE_OVER - 1) + gap) / AVERAGE_OVER;
        self.mean_gap.update(|mean| if gap < PAUSE { moved(mean) } else { PAUSE });
        self.mean_gap.get() < GAP_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of these gaps, in microseconds, whether the commit after it is in a streak.
    fn verdicts(gaps: Vec<u64>) -> Vec<bool> {
        let (streak, mut now) = (Streak::default(), Time::default());
        let next = |gap| {
            now = now + Duration::from_micros(gap);
            streak.goes_on_at(now)
        };
        gaps.into_iter().map(next).collect()
    }

    #[test]
    fn neither_short_bursts_nor_slow_round_trips_are_a_streak() {
        assert!(!verdicts([250_000, 300, 300, 300, 300, 300].repeat(50)).contains(&true));
        assert!(!verdicts(vec![4_000; 300]).contains(&true));
    }

    #[test]
    fn a_streak_outlasts_a_slow_commit_and_ends_with_a_pause() {
        let gaps = [[600, 600, 600, 3_000].repeat(20), vec![250_000]].concat();
        assert_eq!(verdicts(gaps)[40..], [vec![true; 40], vec![false]].concat());
    }
}
