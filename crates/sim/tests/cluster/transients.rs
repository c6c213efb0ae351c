//! Mounts that come and go. The seeds of `TURNOVERS` try them among faults.

use std::collections::VecDeque;

use baton_host::race;
use baton_sim::name;
use baton_wire::{
    Call, Errno, Level, NodeId, Role, admin::SetStanding, audit::Digest, council::WatchMap,
    fs::LockMode, map::Standing, timing::LEASE, transient::FORGET_AFTER,
};
use baton_world::Verdict;

use crate::script::{MILLI, MINUTE, ROOT, SECOND, Stage, play, play_once, text, whole_file};

impl Stage {
    async fn until_forgotten(&self, node: NodeId) {
        while !self.map().await.has_forgotten(node) {
            self.world.sleep(100 * MILLI).await;
        }
    }

    async fn entries_of_an_idle_shard(&self) -> u64 {
        let (shard, info) = self.map().await.shards.pop_last().unwrap();
        let digest = Digest { shard };
        self.operator().call(info.leader.unwrap(), &digest, SECOND).await.unwrap().unwrap().0
    }
}

#[test]
fn a_transient_mount_that_leaves_each_second_delays_nobody_and_leaves_the_map_no_larger() {
    const VISITS: u64 = 200;
    play_once(0, async |stage| {
        let scene = stage.quiet_file("scene", text("old")).await;
        let (mut present, mut maps) = (VecDeque::new(), Vec::new());
        for _ in 0..5 {
            present.push_back(stage.admit().await);
        }
        let entries_before = stage.entries_of_an_idle_shard().await;
        for _ in 0..VISITS {
            present.push_back(stage.admit().await);
            let leaver = stage.mount(present.pop_front().unwrap());
            let (lock, held) =
                (whole_file(1, LockMode::Exclusive), leaver.open(scene, true).await.unwrap());
            leaver.lock(held, lock, SECOND).await.unwrap();
            leaver.get(scene).await.unwrap();
            leaver.stop().await;
            let take_over = async {
                let handle = stage.a.open(scene, true).await.unwrap();
                stage.a.lock(handle, lock, SECOND).await.unwrap();
                stage.a.write(scene, handle, 0, text("new")).await.unwrap();
                stage.a.lock(handle, whole_file(1, LockMode::Unlock), SECOND).await.unwrap();
                stage.a.close(handle).await.unwrap();
            };
            stage.within(200 * MILLI, take_over).await;
            stage.world.sleep(SECOND).await;
            let map = stage.map().await;
            maps.push((Level::NEWEST.encode(&map).len(), map.placement_version()));
            assert!(map.transient_nodes().count() <= present.len() + 1);
        }
        let entries = stage.entries_of_an_idle_shard().await - entries_before;
        let (early, last) = (maps[20], maps[maps.len() - 1]);
        println!("{entries} entries; bytes and placement version went from {early:?} to {last:?}");
        assert!(entries <= 20, "{entries}");
        assert!(last.0 < early.0 + 100 && last.1 == early.1);
    });
}

#[test]
fn a_forgotten_mount_that_wakes_writes_nothing_even_where_no_shard_saw_it_expire() {
    play(async |stage| {
        let file = stage.quiet_file("frame", text("old")).await;
        let guard = stage.quiet_file("lock", text("")).await;
        let [stayer, sleeper] = [stage.admit().await, stage.admit().await];
        let (mount, lock) = (stage.mount(sleeper), whole_file(1, LockMode::Exclusive));
        mount.lock(mount.open(guard, true).await.unwrap(), lock, SECOND).await.unwrap();
        let handle = mount.open(file, true).await.unwrap();
        mount.write(file, handle, 0, vec![b'z'; 100_000].into()).await.unwrap();
        stage.world.pause(sleeper);

        stage.intercept(Verdict::Drop, |it| {
            it.method() == WatchMap::METHOD && it.to.role == Role::Shard
        });
        stage.ask(SetStanding { node: sleeper, standing: Standing::Removed }).await.unwrap();
        stage.within(5 * SECOND, stage.until_forgotten(sleeper)).await;
        stage.release();

        let heir = stage.mount(stayer);
        heir.lock(heir.open(guard, true).await.unwrap(), lock, 3 * SECOND).await.unwrap();
        let heirs_handle = heir.open(file, true).await.unwrap();
        heir.write(file, heirs_handle, 0, text("new")).await.unwrap();
        heir.close(heirs_handle).await.unwrap();

        stage.world.resume(sleeper);
        assert_eq!(mount.sync(handle).await, Err(Errno::IO));
        assert_eq!(stage.within(SECOND, mount.truncate(file, 0)).await, Err(Errno::IO));
        stage.restart(sleeper);
        assert_eq!(stage.mount(sleeper).truncate(file, 0).await, Err(Errno::IO));
        assert_eq!(stage.b.get(file).await.unwrap(), b"new");
    });
}

#[test]
fn a_transient_mount_that_is_silent_can_come_back_for_ten_minutes_and_is_then_forgotten() {
    play_once(0, async |stage| {
        let [returner, dead] = [stage.admit().await, stage.admit().await];
        stage.world.sleep(SECOND).await;
        let unborn = stage.admit().await;
        stage.world.kill(unborn);
        stage.world.kill(dead);
        stage.world.pause(returner);
        stage.world.sleep(FORGET_AFTER - SECOND).await;
        stage.world.resume(returner);
        stage.world.sleep(2 * LEASE).await;
        stage.mount(returner).put(ROOT, &name("back"), 0, text("again")).await.unwrap();
        assert_eq!(Vec::from_iter(stage.map().await.transient_nodes()), [returner]);

        // The floor and the expiry number must outlast the rows that they came from.
        stage.mount(returner).stop().await;
        stage.until_forgotten(returner).await;
        stage.world.sleep(2 * MINUTE).await;
        let before = stage.map().await;
        for node in (0..5).map(NodeId) {
            stage.reload(node, MILLI).await;
            stage.world.sleep(3 * SECOND).await;
        }
        let after = stage.map().await;
        assert_eq!((after.expiry, after.turnover), (before.expiry, before.turnover));
        assert_eq!(stage.admit().await, NodeId(unborn.0 + 1));
    });
}

#[test]
fn mounts_that_keep_dying_do_not_keep_a_new_store_from_getting_its_share() {
    play_once(0, async |stage| {
        let keep_dying = async {
            loop {
                let node = stage.admit().await;
                stage.world.sleep(3 * SECOND).await;
                stage.world.kill(node);
            }
        };
        let grow = async {
            stage.world.sleep(LEASE).await;
            let new = stage.add(Some("new".into()));
            stage
                .until(|it| {
                    it.nodes.iter().any(|row| row.node == new && row.shard_replicas > 2)
                        && it.steady
                })
                .await;
        };
        stage.within(2 * MINUTE, race(keep_dying, grow)).await;
    });
}
