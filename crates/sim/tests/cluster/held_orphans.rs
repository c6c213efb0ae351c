//! Files that are open but unlinked take room under their quota, until they are closed.

use baton_sim::name;
use baton_wire::{Errno, Ino};

use crate::{
    quotas::BIG,
    script::{A, ROOT, SECOND, Stage, big, play},
};

async fn room_for_three(stage: &Stage) -> Ino {
    let top = stage.mkdir(ROOT, "top").await;
    stage.limit(top, Some(3 * BIG + 1), None).await;
    top
}

#[test]
fn temporary_files_share_the_room_and_each_close_gives_its_part_back_at_once() {
    play(async |stage| {
        let (top, mut handles) = (room_for_three(stage).await, Vec::new());
        for expected in [Ok(()), Ok(()), Ok(()), Err(Errno::DQUOT)] {
            let (ino, handle) = stage.a.create(top, &name("temporary"), 0).await.unwrap();
            stage.a.remove(top, &name("temporary"), false).await.unwrap();
            assert_eq!(stage.a.write(ino, handle, 0, big(1)).await.map(drop), expected);
            handles.push(handle);
        }
        let far = stage.mkdir_elsewhere(top, "far").await;
        for (handle, label) in handles.into_iter().zip(["a", "b", "c"]) {
            stage.save(ROOT, label).await.unwrap();
            assert_eq!(stage.shift(ROOT, label, far).await, Err(Errno::DQUOT));
            stage.a.close(handle).await.unwrap();
            stage.shift(ROOT, label, far).await.unwrap();
        }
        stage.check_counts().await;
    });
}

#[test]
fn files_that_are_deleted_while_open_count_under_any_leader_until_their_node_dies() {
    play(async |stage| {
        let top = room_for_three(stage).await;
        for _ in 0..3 {
            stage.a.open(stage.save(top, "old").await.unwrap(), false).await.unwrap();
            stage.b.remove(top, &name("old"), false).await.unwrap();
        }
        let save = async |label: &str| stage.b.put(top, &name(label), 0, big(1)).await.map(drop);
        for victim in [stage.leader_of(top).await, A] {
            stage.world.sleep(30 * SECOND).await;
            assert_eq!(save(&victim.to_string()).await, Err(Errno::DQUOT));
            stage.world.kill(victim);
        }
        stage.world.sleep(30 * SECOND).await;
        save("new").await.unwrap();
    });
}

#[test]
fn an_open_file_stays_under_the_outer_quota_when_the_inner_ones_end() {
    for removes_directories in [true, false] {
        play(async |stage| {
            let top = room_for_three(stage).await;
            let shot = stage.mkdir_elsewhere(top, "shot").await;
            let job = stage.mkdir_elsewhere(shot, "job").await;
            for dir in [shot, job] {
                stage.limit(dir, Some(2 * BIG), None).await;
            }
            let (ino, handle) = stage.a.create(job, &name("log"), 0).await.unwrap();
            stage.a.remove(job, &name("log"), false).await.unwrap();
            for (parent, label, dir) in [(shot, "job", job), (top, "shot", shot)] {
                match removes_directories {
                    true => stage.b.remove(parent, &name(label), true).await.unwrap(),
                    false => stage.accountant().remove(dir).await.unwrap(),
                }
            }
            stage.world.sleep(3 * SECOND).await;
            let victims = [stage.leader_of(job).await, stage.status().await.council_leader];
            victims.into_iter().for_each(|it| stage.world.kill(it));
            stage.world.sleep(20 * SECOND).await;
            for (at, expected) in (0..).zip([Ok(()), Ok(()), Ok(()), Err(Errno::DQUOT)]) {
                assert_eq!(stage.a.write(ino, handle, at * BIG, big(1)).await.map(drop), expected);
            }
        });
    }
}

#[test]
fn a_silent_holder_does_not_hold_up_another_quota() {
    play(async |stage| {
        let (top, other) = (room_for_three(stage).await, stage.mkdir(ROOT, "other").await);
        stage.limit(other, Some(BIG + 1), None).await;
        for label in ["first", "second"] {
            stage.b.put(top, &name(label), 0, big(1)).await.unwrap();
        }
        let (ino, handle) = stage.a.create(top, &name("temporary"), 0).await.unwrap();
        stage.a.remove(top, &name("temporary"), false).await.unwrap();
        stage.a.write(ino, handle, 0, big(1)).await.unwrap();
        let desk = stage.mkdir(ROOT, "desk").await;
        for label in ["first", "second"] {
            stage.shift(top, label, desk).await.unwrap();
        }
        stage.world.pause(A);
        // The first takes the roll calls, and the second a poll of the orphan's shard.
        for (label, expected) in [("first", Ok(())), ("second", Err(Errno::DQUOT))] {
            assert_eq!(stage.within(SECOND, stage.shift(desk, label, other)).await, expected);
        }
    });
}

#[test]
fn a_close_gives_room_back_though_the_leader_cannot_reach_the_holder() {
    play(async |stage| {
        let (top, mut handles) = (room_for_three(stage).await, Vec::new());
        for _ in 0..3 {
            handles.push(stage.a.open(stage.save(top, "old").await.unwrap(), false).await.unwrap());
            stage.b.remove(top, &name("old"), false).await.unwrap();
        }
        stage.world.sleep(30 * SECOND).await;
        stage.world.partition(&[A], &[stage.leader_of(top).await]);
        for handle in handles {
            stage.a.close(handle).await.unwrap();
        }
        stage.b.put(top, &name("new"), 0, big(1)).await.unwrap();
    });
}
