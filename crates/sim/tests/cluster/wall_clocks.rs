//! A wall clock that is wrong deletes nothing.

use baton_sim::name;
use baton_wire::{
    NodeId,
    snapshot::{Schedule, SetSchedule},
    timing::ORPHAN_GRACE,
};

use crate::script::*;

const DAY: i64 = 24 * 3600;

fn jump(s: &Stage, seconds: i64) {
    (0..5).for_each(|node| s.world.jump_wall_clock(NodeId(node), seconds));
}

/// One leader logs the absence by a clock that is behind, and the next reads it by one that is ahead.
#[test]
fn a_sleeping_workstation_keeps_its_open_file_through_a_jump_and_a_change_of_leader() {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        let handle = s.a.open(ino, false).await.unwrap();
        s.world.sleep(5 * SECOND).await;
        s.world.isolate(&[A]);
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        s.world.sleep(MINUTE).await;
        jump(s, 4 * DAY);
        s.world.kill(s.leader_of(ino).await);
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        s.world.heal();
        s.world.sleep(15 * SECOND).await;
        assert_eq!(s.a.read(handle, 0, 3).await, Ok(vec![1; 3]));
    });
}

/// Gives the scheduled snapshots from before the jumps, and whether each is left after them.
async fn left_after(s: &Stage, days_before: usize, jumps: impl Iterator<Item = i64>) -> Vec<bool> {
    let schedule =
        Schedule { every: MINUTE, recent: 1, hourly: 0, daily: 5, ..Schedule::default() };
    s.ask(SetSchedule(schedule)).await.unwrap();
    s.world.sleep(MINUTE + 5 * SECOND).await;
    for _ in 0..days_before {
        jump(s, DAY);
        s.world.sleep(3 * SECOND).await;
    }
    let before = s.map().await.snapshots;
    for seconds in jumps {
        jump(s, seconds);
        s.world.sleep(3 * SECOND).await;
    }
    let after = s.map().await.snapshots;
    assert!(after.len() <= 11, "{after:?}");
    before.keys().map(|it| after.contains_key(it)).collect()
}

#[test]
fn a_clock_that_jumps_to_and_fro_drops_no_daily_snapshot() {
    play(async |s| {
        let jumps = [DAY, -DAY].into_iter().cycle().take(50);
        assert_eq!(left_after(s, 3, jumps).await, [true; 4]);
    });
}

#[test]
fn nor_does_one_that_keeps_jumping_ahead() {
    play(async |s| assert_eq!(left_after(s, 0, (0..50).map(|it| DAY + it * 4000)).await, [true]));
}

#[test]
fn one_wrong_date_does_not_stop_the_schedule_under_leaders_that_last_less_than_its_period() {
    play_once(0, async |s| {
        s.ask(SetSchedule(Schedule { every: 10 * MINUTE, ..Schedule::default() })).await.unwrap();
        s.world.sleep(11 * MINUTE).await;
        for seconds in [400 * DAY, -400 * DAY] {
            jump(s, seconds);
            s.world.sleep(3 * SECOND).await;
        }
        let before = s.map().await.snapshots.len();
        for _ in 0..7 {
            let leader = s.status().await.council_leader;
            s.world.kill(leader);
            s.world.sleep(5 * SECOND).await;
            s.restart(leader);
            s.world.sleep(4 * MINUTE).await;
        }
        assert!(s.map().await.snapshots.len() >= before + 2);
    });
}
