//! What a shard's outage and its recovery leave of the snapshots.

use baton_snapshot::Frozen;
use baton_wire::{
    Errno,
    snapshot::{Schedule, SetSchedule},
};

use super::{leftovers::make_far, *};

async fn names_in(cluster: &Cluster, snapshot: u64, ino: Ino) -> Result<Vec<Name>, Errno> {
    let dir = Frozen { snapshot, ino };
    Ok(cluster.snapshots().await.children(dir).await?.iter().map(|it| it.name.clone()).collect())
}

/// The old leader hears of the snapshot before it knows that it is deposed, and appends it to its own log.
#[test]
fn a_snapshot_that_only_a_deposed_leader_has_logged_gives_an_error_and_not_older_contents() {
    tell(seed_offset(), 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let (far, ..) = make_far(cluster, &mount).await;
        cluster.world.sleep(5 * SECOND).await;
        let info = cluster.map().await.shards[&far.shard()].clone();
        let mut nodes = nodes_of(&info.seats);
        nodes.sort_by_key(|it| Some(*it) != info.leader);
        let (behind, lost) = nodes.split_at(2);
        behind.iter().for_each(|node| cluster.world.pause_role(*node, Role::Shard));
        let deaf = behind.to_vec();
        cluster.world.set_filter(move |it| {
            let is_missed = it.from.node != it.to.node
                && it.to.role == Role::Shard
                && deaf.contains(&it.to.node);
            if is_missed { Verdict::Drop } else { Verdict::Pass }
        });
        mount.put(far, &name("final"), 0, "pixels".into()).await.unwrap();
        let snapshot = cluster.snapshots().await.take("delivery").await.unwrap();
        assert_eq!(names_in(cluster, snapshot, far).await, Ok(vec![name("final")]));
        destroy(cluster, lost);
        cluster.world.sleep(SECOND).await;
        cluster.world.clear_filter();
        behind.iter().for_each(|node| cluster.world.resume_role(*node, Role::Shard));
        cluster.world.sleep(3 * SECOND).await;

        recover(cluster, lost).await;
        assert_eq!(names_in(cluster, snapshot, far).await, Err(Errno::STALE));
        cluster.repair().await.unwrap();
        assert_eq!(names_in(cluster, snapshot, far).await, Err(Errno::STALE));
    });
}

#[test]
fn the_schedule_keeps_its_snapshots_while_a_shard_is_down() {
    tell(seed_offset(), 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let (far, lost, _) = make_far(cluster, &mount).await;
        mount.put(far, &name("scene"), 0, "good".into()).await.unwrap();
        let schedule = Schedule { every: 20 * SECOND, recent: 2, hourly: 0, daily: 0, is_on: true };
        cluster.ask(SetSchedule(schedule)).await.unwrap();
        cluster.until(|status| status.snapshots.scheduled == 2).await;
        cluster.world.sleep(5 * SECOND).await;
        let numbers = async || Vec::from_iter(cluster.map().await.snapshots.into_keys());
        let before = numbers().await;
        destroy(cluster, &lost);
        cluster.world.sleep(2 * MINUTE).await;
        assert_eq!(numbers().await, before);

        recover(cluster, &lost).await;
        for &snapshot in &before {
            assert_eq!(names_in(cluster, snapshot, far).await, Ok(vec![name("scene")]));
        }
        cluster.repair().await.unwrap();
        cluster.world.sleep(MINUTE).await;
        assert!(numbers().await.first() > before.last(), "the schedule has not gone on");
    });
}
