//! How much prefetch may fetch.
//!
//! A set that fits the caches crosses the network once, so readers' waits soon pay for all of it. Any other would be
//! fetched over and over, so guesses get only a share of the bytes that are read.
//! See journal/decisions/speed/prefetch-by-the-size-of-the-set.md.

use std::time::Duration;

use baton_host::Time;

const EARNED_PER_BYTE_MISSED: usize = 4;
/// A reader's wait is worth what 10 Gbit/s carry in that time, up to a limit. So a set that fits takes no more of a
/// link's time than it would have taken of programs'.
const EARNED_PER_SECOND_WAITED: f64 = 1.25e9;
const EARNED_PER_WAIT_MAX: usize = 4 << 20;
/// It lets a few nodes take a new job's files at once. Hundreds start a job together, and get next to nothing from it.
const ADVANCE_FOR_ALL: u64 = 16 << 30;
const ADVANCE_MAX: u64 = 4 << 30;
/// The most earnings that are saved up.
const SAVED_MAX: i64 = 1 << 30;
/// After this long with no miss, the last job is over or has all that it reads, and its debt is forgiven.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// How far a [`Share`] remembers a surplus or a debt.
const SHARE_MAX: i64 = 32 << 20;

/// The bytes that this wait earns, whether a reader has had it or been spared it.
pub fn worth_of(wait: Duration) -> usize {
    EARNED_PER_WAIT_MAX.min((wait.as_secs_f64() * EARNED_PER_SECOND_WAITED) as usize)
}

/// For a set that fits.
#[derive(Default)]
pub struct Credit {
    /// Below zero, the advance is being used.
    balance: i64,
    missed_at: Time,
}

impl Credit {
    /// A reader has had to wait for these bytes. They earn nothing if it had been given them before.
    pub fn missed(&mut self, bytes: usize, wait: Duration, were_lost: bool, now: Time) {
        if now - std::mem::replace(&mut self.missed_at, now) >= FORGIVEN_AFTER {
            self.balance = self.balance.max(0);
        }
        if !were_lost {
            self.earn(worth_of(wait).max(bytes * EARNED_PER_BYTE_MISSED));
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

/// For any set: guesses may go on while under three bytes have lately been fetched, for any reason, for each two read.
#[derive(Default)]
pub struct Share {
    balance: i64,
    /// What has been read since a file was last opened, and the running mean of that where it was anything.
    since_open: usize,
    per_open: usize,
}

impl Share {
    pub fn read(&mut self, bytes: usize) {
        self.since_open = self.since_open.saturating_add(bytes);
        self.earn(bytes);
    }

    /// A file is being opened, of which the kernel has so many bytes on a guess. Hits there cannot be seen, so the
    /// reader is taken to read as much as others have.
    pub fn opened(&mut self, guessed: usize) {
        let latest = std::mem::take(&mut self.since_open);
        if latest > 0 {
            self.per_open = self.per_open - self.per_open / 8 + latest / 8;
        }
        self.earn(guessed.min(self.per_open));
    }

    pub fn fetched(&mut self, bytes: usize) {
        self.balance = (self.balance - bytes as i64).max(-SHARE_MAX);
    }

    pub fn is_left(&self) -> bool {
        self.balance > 0
    }

    fn earn(&mut self, read: usize) {
        self.balance = SHARE_MAX.min(self.balance + read as i64 * 3 / 2);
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
            credit.missed(MIB, Duration::from_millis(3), were_lost, now);
            assert_eq!(drain(&mut credit, 512), if were_lost { 0 } else { 4 });
        }
    }

    #[test]
    fn the_next_job_gets_the_advance_again() {
        let mut credit = Credit::default();
        drain(&mut credit, 512);
        credit.missed(MIB, Duration::from_millis(3), false, Time(0) + FORGIVEN_AFTER);
        assert_eq!(drain(&mut credit, 512), 32 + 4);
    }

    #[test]
    fn a_right_guess_earns_a_share_of_what_readers_take_from_a_file() {
        for (read, earned) in [(MIB / 16, 0..MIB / 8), (MIB, MIB..2 * MIB)] {
            let mut share = Share::default();
            for _ in 0..32 {
                share.read(read);
                share.opened(0);
            }
            share.balance = 0;
            share.opened(MIB);
            assert!(earned.contains(&(share.balance as usize)), "{}", share.balance);
        }
    }
}
