//! What the schedule calls its snapshots, and which of them it keeps.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{
    fs::Timestamp,
    map::Snapshot,
    snapshot::{SCHEDULED_PREFIX, Schedule},
};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;

pub fn scheduled_at(taken: Timestamp) -> Snapshot {
    let time = jiff::Timestamp::from_second(taken.secs).unwrap_or_default();
    let name = format!("{SCHEDULED_PREFIX}{}", time.strftime("%Y-%m-%dT%H%M%SZ"));
    Snapshot { name, taken, is_scheduled: true, is_suspect: false }
}

/// The scheduled snapshots that no rule keeps.
pub fn surplus(snapshots: &BTreeMap<u64, Snapshot>, schedule: &Schedule) -> Vec<u64> {
    let scheduled = snapshots.iter().filter(|(_, it)| it.is_scheduled);
    let scheduled = Vec::from_iter(scheduled.map(|(number, it)| (*number, it.taken.secs)));
    let mut kept = BTreeSet::from_iter(scheduled.iter().rev().take(schedule.recent.into()));
    for (period, count) in [(HOUR, schedule.hourly), (DAY, schedule.daily)] {
        let periods = scheduled.chunk_by(|a, b| a.1.div_euclid(period) == b.1.div_euclid(period));
        kept.extend(periods.rev().take(count.into()).map(|within| &within[0]));
    }
    scheduled.iter().filter(|it| !kept.contains(it)).map(|(number, _)| *number).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes one at each of these times, beside a named one. Gives the times of those that are left.
    fn left_of(times: impl Iterator<Item = i64>) -> Vec<i64> {
        let named = Snapshot { is_scheduled: false, ..scheduled_at(Timestamp::default()) };
        let mut snapshots = BTreeMap::from([(0, named)]);
        for (secs, number) in times.zip(1..) {
            snapshots.insert(number, scheduled_at(Timestamp { secs, nanos: 0 }));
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
    fn a_scheduled_snapshot_is_named_for_its_time_in_utc() {
        let taken = Timestamp { secs: 1_799_435_105, nanos: 7 };
        assert_eq!(scheduled_at(taken).name, "auto-2027-01-08T190505Z");
    }
}
