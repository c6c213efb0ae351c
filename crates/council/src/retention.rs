//! What the schedule calls its snapshots, and which of them it keeps.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_wire::{
    fs::Timestamp,
    map::Snapshot,
    snapshot::{SCHEDULED_PREFIX, Schedule},
};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;

/// The steady clock runs fast or slow by up to one part in this many, until it has the wall clock's time of day.
const SLEW: i64 = 4;

pub fn scheduled_at(taken: Timestamp, steady: Option<i64>) -> Snapshot {
    let time = jiff::Timestamp::from_second(taken.secs).unwrap_or_default();
    let name = format!("{SCHEDULED_PREFIX}{}", time.strftime("%Y-%m-%dT%H%M%SZ"));
    Snapshot { name, taken, is_scheduled: true, is_suspect: false, steady }
}

/// The steady clock's reading, when so much time has passed since the last snapshot. While the wall clock is right the
/// two agree on where hours and days begin, so that they keep the same snapshots.
pub fn steady_time(last: &Snapshot, passed: Duration, now: Timestamp) -> i64 {
    let passed = passed.as_secs() as i64;
    let (expected, most) = (steady(last) + passed, passed / SLEW + 1);
    let behind = (now.secs - expected + DAY / 2).rem_euclid(DAY) - DAY / 2;
    expected + behind.clamp(-most, most)
}

fn steady(snapshot: &Snapshot) -> i64 {
    snapshot.steady.unwrap_or(snapshot.taken.secs)
}

/// The scheduled snapshots that no rule keeps.
pub fn surplus(snapshots: &BTreeMap<u64, Snapshot>, schedule: &Schedule) -> Vec<u64> {
    let scheduled = snapshots.iter().filter(|(_, it)| it.is_scheduled);
    let numbers = scheduled.clone().map(|(number, _)| *number);
    let mut kept = BTreeSet::from_iter(numbers.clone().rev().take(schedule.recent.into()));
    for clock in [|it: &Snapshot| it.taken.secs, steady] {
        for (period, count) in [(HOUR, schedule.hourly), (DAY, schedule.daily)] {
            // A period that the clock comes back to counts once.
            let mut firsts = BTreeMap::new();
            for (number, snapshot) in scheduled.clone() {
                firsts.entry(clock(snapshot).div_euclid(period)).or_insert(*number);
            }
            let firsts = BTreeSet::from_iter(firsts.into_values());
            kept.extend(firsts.into_iter().rev().take(count.into()));
        }
    }
    numbers.filter(|it| !kept.contains(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes one every five minutes, at these times of the wall clock, beside a named one. Gives the times of those that are left.
    fn left_of(times: impl Iterator<Item = i64>) -> Vec<i64> {
        let named = Snapshot { is_scheduled: false, ..scheduled_at(Timestamp::default(), None) };
        let mut snapshots = BTreeMap::from([(0, named)]);
        for (secs, number) in times.zip(1..) {
            let (now, last) = (
                Timestamp { secs, nanos: 0 },
                snapshots.get(&(number - 1)).filter(|it| it.is_scheduled),
            );
            let steady = last.map(|it| steady_time(it, Duration::from_secs(300), now));
            snapshots.insert(number, scheduled_at(now, steady));
            for number in surplus(&snapshots, &Schedule::default()) {
                assert!(snapshots.remove(&number).unwrap().is_scheduled);
            }
        }
        snapshots.values().skip(1).map(|it| it.taken.secs).collect()
    }

    #[test]
    fn the_default_schedule_thins_snapshots_to_hours_and_then_days() {
        let end = 40 * DAY;
        let latest = |count, period| (1..=count).map(move |back| end - back * period);
        let expected = latest(24, 300).chain(latest(48, HOUR)).chain(latest(30, DAY));
        assert_eq!(left_of((0..end).step_by(300)), Vec::from_iter(BTreeSet::from_iter(expected)));
    }

    #[test]
    fn a_clock_that_jumps_a_year_costs_only_the_oldest_snapshot_of_each_kind() {
        let month = (0..31 * DAY).step_by(300);
        let (before, after) = (left_of(month.clone()), left_of(month.chain([400 * DAY])));
        assert!(before.iter().filter(|it| !after.contains(it)).count() <= 3);
    }

    #[test]
    fn half_a_day_of_random_dates_costs_at_most_one_daily_snapshot() {
        let month = (0..31 * DAY).step_by(300);
        let dates = (1..=144).map(|turn| turn * 7_654_321 % (3000 * DAY));
        let (before, after) = (left_of(month.clone()), left_of(month.chain(dates)));
        let dailies = before.iter().filter(|it| *it % DAY == 0);
        assert_eq!(dailies.filter(|it| after.contains(it)).count(), 29);
        assert!(after.len() <= 24 + 2 * (48 + 30));
    }

    #[test]
    fn some_time_after_an_outage_both_clocks_keep_the_same_snapshots() {
        let (restart, end) = (5 * DAY + 7 * HOUR, 45 * DAY);
        let times = (0..2 * DAY).step_by(300).chain((restart..end).step_by(300));
        assert_eq!(left_of(times), left_of((0..end).step_by(300)));
    }

    #[test]
    fn a_scheduled_snapshot_is_named_for_its_time_in_utc() {
        let taken = Timestamp { secs: 1_799_435_105, nanos: 7 };
        assert_eq!(scheduled_at(taken, None).name, "auto-2027-01-08T190505Z");
    }
}
