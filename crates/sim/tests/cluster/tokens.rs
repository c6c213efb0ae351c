//! Grants, recalls, changes of leader, and transactions.

use std::{cell::Cell, pin::pin};

use baton_sim::name;
use baton_wire::{
    Call, Errno, Role,
    fs::{Kind, RenameMode},
    shard::{Ask, Submit},
    token::{Recall, RecallWrite},
};
use baton_world::Verdict;
use futures::future::join;

use crate::script::*;

#[test]
fn a_recall_kills_a_grant_that_is_still_in_flight() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        s.intercept(Verdict::Hold, |packet| packet.to.node == A && packet.reply::<Ask>().is_some());
        let overtake = async {
            s.world.sleep(10 * MILLI).await;
            s.within(100 * MILLI, s.b.remove(ROOT, &file, false)).await.unwrap();
            s.release();
        };
        assert_eq!(join(s.a.lookup(ROOT, &file), overtake).await.0, Ok(Some(ino)));
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(None));
    });
}

#[test]
fn nothing_changes_and_nothing_is_granted_while_a_recall_runs() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
        s.intercept(Verdict::Hold, |packet| packet.request::<Recall>().is_some());
        let mut removal = pin!(s.b.remove(ROOT, &file, false));
        assert_eq!(s.world.timeout(100 * MILLI, &mut removal).await, None);

        let reader = s.mount(baton_wire::NodeId(0));
        assert_eq!(s.within(10 * MILLI, reader.lookup(ROOT, &file)).await, Ok(Some(ino)));
        s.release();
        removal.await.unwrap();
        assert_eq!(reader.lookup(ROOT, &file).await, Ok(None));
    });
}

#[test]
fn stat_rename_and_unlink_never_wait_for_a_dead_writer() {
    play(async |s| {
        let far = s.far_directory().await;
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, text("unsaved")).await.unwrap();
        s.world.power_cut(A);
        let tidy = async {
            assert_eq!(s.b.stat(ino).await?.size, 0);
            s.b.rename((ROOT, &name("f")), (far, &name("g")), RenameMode::Replace).await?;
            s.b.remove(far, &name("g"), false).await
        };
        s.within(4 * SECOND, tidy).await.unwrap();
        assert_eq!(s.world.counters().requests.get(&RecallWrite::METHOD), None);
    });
}

#[test]
fn a_holder_that_renews_but_cannot_flush_loses_that_token_alone() {
    play(async |s| {
        let (stuck, stuck_handle) = s.a.create(ROOT, &name("stuck"), 0).await.unwrap();
        let (other, other_handle) = s.a.create(ROOT, &name("other"), 0).await.unwrap();
        s.intercept(Verdict::Drop, |packet| packet.from.node == A && packet.to.role == Role::Store);
        s.a.write(stuck, stuck_handle, 0, big(1)).await.unwrap();
        assert_eq!(s.within(15 * SECOND, s.b.get(stuck)).await, Ok(Vec::new()));
        s.release();

        assert_eq!(s.a.close(stuck_handle).await, Err(Errno::IO));
        s.a.write(other, other_handle, 0, big(2)).await.unwrap();
        assert_eq!((s.a.close(other_handle).await, s.expiries().await), (Ok(()), 0));
        assert_eq!(s.b.get(stuck).await, Ok(Vec::new()));
    });
}

#[test]
fn a_leader_that_many_mounts_cannot_reach_hands_over() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        for node in s.nodes() {
            s.mount(node).get(ino).await.unwrap();
        }
        let leader = s.leader_of(ROOT).await;
        s.intercept(Verdict::Drop, move |packet| {
            let ends = [(packet.from, packet.to), (packet.to, packet.from)];
            ends.iter().any(|(shard, mount)| {
                (shard.node, shard.role, mount.role) == (leader, Role::Shard, Role::Mount)
                    && mount.node != leader
            })
        });
        s.mount(leader).truncate(ino, 0).await.unwrap();
        s.a.put(ROOT, &name("g"), 0, text("new")).await.unwrap();
    });
}

#[test]
fn a_new_leader_changes_nothing_that_an_old_token_may_cover() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        let leader = s.leader_of(ROOT).await;
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
        s.world.kill(leader);
        s.world.sleep(400 * MILLI).await;
        s.world.isolate(&[A]);
        s.b.remove(ROOT, &file, false).await.unwrap();
        assert_eq!(s.a.lookup(ROOT, &file).await, Err(Errno::IO));
    });
}

/// Stalls the transaction at each of its messages in turn, and there kills either leader.
#[test]
fn nobody_sees_a_rename_across_shards_half_done() {
    for step in 0..12 {
        play_once(step, async |s| {
            let far = s.far_directory().await;
            let (ino, file) = (s.quiet_file("f", text("moved")).await, name("f"));
            let victim = s.leader_of([ROOT, far][step as usize % 2]).await;
            assert_eq!(s.a.lookup(far, &file).await, Ok(None));
            assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
            let (passed, renamed) = (Cell::new(0), Cell::new(false));
            s.intercept(Verdict::Hold, move |packet| {
                (600..700).contains(&packet.method())
                    && passed.replace(passed.get() + 1) >= step / 2
            });
            let rename = async {
                s.b.rename((ROOT, &file), (far, &file), RenameMode::Replace).await.unwrap();
                renamed.set(true);
            };
            let kill = async {
                s.world.sleep(200 * MILLI).await;
                s.world.kill(victim);
                s.release();
            };
            let watch = async {
                while !renamed.get() {
                    let [new, old, again] = [
                        s.a.lookup(far, &file).await,
                        s.a.lookup(ROOT, &file).await,
                        s.a.lookup(far, &file).await,
                    ]
                    .map(|found| found.unwrap().is_some());
                    assert!(!(new && old) && (old || again), "saw {new} {old} {again}");
                    s.world.sleep(MILLI).await;
                }
            };
            futures::future::join3(rename, kill, watch).await;
            assert_eq!(s.a.lookup(far, &file).await, Ok(Some(ino)));
        });
    }
}

#[test]
fn two_directories_cannot_be_moved_into_each_other() {
    play(async |s| {
        let (x, y) = (name("x"), name("y"));
        let far = s.far_directory().await;
        let in_root = s.c.make(ROOT, &x, Kind::Dir, 0).await.unwrap();
        let in_far = s.c.make(far, &y, Kind::Dir, 0).await.unwrap();
        let (first, second) = join(
            s.a.rename((ROOT, &x), (in_far, &x), RenameMode::Replace),
            s.b.rename((far, &y), (in_root, &y), RenameMode::Replace),
        )
        .await;
        assert_eq!(Vec::from_iter(first.err().into_iter().chain(second.err())), [Errno::INVAL]);
    });
}

#[test]
fn an_unlinked_file_lives_as_long_as_it_is_open_and_no_longer() {
    play_once(0, async |s| {
        let ino = s.quiet_file("f", big(1)).await;
        let handle = s.a.open(ino, false).await.unwrap();
        s.b.remove(ROOT, &name("f"), false).await.unwrap();
        s.world.sleep(9 * MINUTE).await;
        s.restart(s.leader_of(ino).await);
        s.world.sleep(12 * MINUTE).await;
        assert_eq!(s.a.read(handle, 0, u32::MAX).await.unwrap(), big(1));
        s.a.close(handle).await.unwrap();
        s.world.sleep(12 * MINUTE).await;
        assert_eq!(s.b.stat(ino).await, Err(Errno::STALE));
    });
}

#[test]
fn a_mount_does_not_lay_its_buffer_over_what_another_wrote_after_its_token_ended() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, text("old and long")).await.unwrap();
        // The commit that gives the token back is applied, but `a` does not hear so.
        s.intercept(Verdict::Drop, |packet| {
            packet.to.node == A && packet.reply::<Submit>().is_some()
        });
        let other = s.b.open(ino, true).await.unwrap();
        s.b.truncate(ino, 0).await.unwrap();
        s.b.write(ino, other, 0, text("new")).await.and(s.b.close(other).await).unwrap();
        assert_eq!(s.a.read(handle, 0, 99).await.unwrap(), b"new");
        assert_eq!(s.a.stat(ino).await.unwrap().size, 3);
    });
}

/// farm-3. Each change outlasts the time after which the one before it would be reported.
#[test]
fn a_mount_reports_that_it_has_caught_up_once_for_a_run_of_slow_changes() {
    play(async |s| {
        s.world.sleep(5 * SECOND).await;
        s.a.stat(ROOT).await.unwrap();
        s.intercept(Verdict::Delay(200 * MILLI), |packet| {
            packet.request::<baton_wire::shard::Submit>().is_some()
        });
        let work = async {
            for number in 0..10 {
                s.a.make(ROOT, &name(&format!("{number}")), Kind::File, 0).await.unwrap();
            }
            s.world.sleep(SECOND).await;
        };
        let reports = s.requests_of(&s.a, work).await - 10;
        assert!((1..=2).contains(&reports), "{reports} reports");
    });
}
