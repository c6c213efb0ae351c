//! How much prefetch may fetch: what readers' misses and its own right guesses have earned, and an advance that all mounts share.
//!
//! A farm starts a job on all its nodes at once, so whatever each may fetch unearned is multiplied by their
//! number. See journal/decisions/speed/prefetch-earns-its-bytes.md.

use std::time::Duration;

use baton_host::Time;

const EARNED_PER_BYTE_MISSED: usize = 4;
/// A wait that a reader has been spared is worth what 10 Gbit/s carry in that time, up to a limit. So guessing goes on
/// while it saves more of programs' time than it takes of a link's.
const EARNED_PER_SECOND_SAVED: f64 = 1.25e9;
const EARNED_PER_WAIT_MAX: usize = 4 << 20;
/// It lets a few nodes take a new job's files at once. Hundreds get next to nothing from it.
const ADVANCE_FOR_ALL: u64 = 16 << 30;
const ADVANCE_MAX: u64 = 4 << 30;
/// The most earnings that are saved up.
const SAVED_MAX: i64 = 1 << 30;
/// After this long with no miss, the last job is over or has all that it reads, and its debt is forgiven.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);

/// The bytes that it earns to spare a reader this wait.
pub fn worth_of(wait: Duration) -> usize {
    EARNED_PER_WAIT_MAX.min((wait.as_secs_f64() * EARNED_PER_SECOND_SAVED) as usize)
}

#[derive(Default)]
pub struct Credit {
    /// Below zero, the advance is being used.
    balance: i64,
    missed_at: Time,
}

impl Credit {
    /// A reader has had to wait for these bytes. They earn nothing if it had been given them before: the set does
    /// not fit, and more guesses would only push others out.
    pub fn missed(&mut self, bytes: usize, were_lost: bool, now: Time) {
        if now - std::mem::replace(&mut self.missed_at, now) >= FORGIVEN_AFTER {
            self.balance = self.balance.max(0);
        }
        if !were_lost {
            self.earn(bytes * EARNED_PER_BYTE_MISSED);
        }
    }

    pub fn earn(&mut self, bytes: usize) {
        self.balance = SAVED_MAX.min(self.balance.saturating_add_unsigned(bytes as u64));
    }

    pub fn spend(&mut self, bytes: usize) {
        self.balance = self.balance.saturating_sub_unsigned(bytes as u64);
    }

    pub fn is_left(&self, mounts: usize) -> bool {
        self.balance
            .saturating_add_unsigned(ADVANCE_MAX.min(ADVANCE_FOR_ALL / mounts.max(1) as u64))
            > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// How many MiB can be spent.
    fn drain(credit: &mut Credit, mounts: usize) -> usize {
        std::iter::from_fn(|| credit.is_left(mounts).then(|| credit.spend(MIB))).count()
    }

    #[test]
    fn the_advance_is_shared_by_all_mounts() {
        let advances = [0, 1, 8, 512].map(|mounts| drain(&mut Credit::default(), mounts));
        assert_eq!(advances, [4096, 4096, 2048, 32]);
    }

    #[test]
    fn a_job_that_goes_on_missing_gets_only_what_first_misses_earn() {
        let mut credit = Credit::default();
        drain(&mut credit, 512);
        for second in 1..600 {
            let (were_lost, now) = (second % 2 == 0, Time(0) + Duration::from_secs(second));
            credit.missed(MIB, were_lost, now);
            assert_eq!(drain(&mut credit, 512), if were_lost { 0 } else { 4 });
        }
    }

    #[test]
    fn the_next_job_gets_the_advance_again() {
        let mut credit = Credit::default();
        drain(&mut credit, 512);
        credit.missed(MIB, false, Time(0) + FORGIVEN_AFTER);
        assert_eq!(drain(&mut credit, 512), 32 + 4);
    }
}
