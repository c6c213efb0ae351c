//! A shard that is refounded on replicas which lag, as mounts and snapshots see it.

use baton_snapshot::Frozen;
use baton_wire::{
    Errno,
    feed::{Filter, Gap},
};

use super::*;
use crate::feed::catch_up;

/// Two replicas of the root's shard miss these changes, and the cluster is then recovered on them.
async fn undo<T>(cluster: &Cluster, changes: impl Future<Output = T>) -> T {
    cluster.world.sleep(SECOND).await;
    let nodes = nodes_of(&cluster.map().await.shards[&ROOT.shard()].seats);
    let behind = nodes[3..].to_vec();
    cluster.world.set_filter(move |it| {
        let is_missed = it.to.role == Role::Shard && behind.contains(&it.to.node);
        if is_missed { Verdict::Drop } else { Verdict::Pass }
    });
    let outcome = changes.await;
    cluster.world.sleep(SECOND).await;
    destroy(cluster, &nodes[..3]);
    cluster.world.sleep(SECOND).await;
    cluster.world.clear_filter();
    recover(cluster, &nodes[..3]).await;
    cluster.world.sleep(3 * SECOND).await;
    outcome
}

/// A mount takes a lower version for a late reply, and an equal one for what it has already.
#[test]
fn recovery_gives_no_version_of_an_inode_out_again() {
    tell(0, 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let file = mount.put(ROOT, &name("frame"), 0, "pixels".into()).await.unwrap();
        let look = async || [mount.stat(ROOT).await.unwrap(), mount.stat(file).await.unwrap()];
        for _ in 0..2 {
            let changes = async {
                for size in 0..5 {
                    mount.truncate(file, size).await.unwrap();
                    mount.make(ROOT, &name(&size.to_string()), Kind::File, 0).await.unwrap();
                }
                look().await
            };
            for (old, new) in undo(cluster, changes).await.into_iter().zip(look().await) {
                assert!(new.version > old.version, "{old:?} became {new:?}");
                assert!(new.content_version > old.content_version, "{old:?} became {new:?}");
            }
            assert_eq!(mount.get(file).await.unwrap(), b"pixels");
            cluster.heal_and_check(3 * MINUTE).await.unwrap();
        }
    });
}

#[test]
fn a_snapshot_that_a_refounded_shard_has_missed_gives_an_error_and_not_older_contents() {
    tell(0, 12, async |cluster| {
        let (mount, reader) = (cluster.mount(cluster.add(None)), cluster.snapshots().await);
        let changes = async {
            mount.put(ROOT, &name("final"), 0, "pixels".into()).await.unwrap();
            Frozen::root_of(reader.take("delivery").await.unwrap())
        };
        let root = undo(cluster, changes).await;
        assert_eq!(cluster.snapshots().await.children(root).await, Err(Errno::STALE));
        cluster.repair().await.unwrap();
        reader.take("later").await.unwrap();
        assert_eq!(cluster.snapshots().await.children(root).await, Err(Errno::STALE));
    });
}

#[test]
fn no_snapshot_is_taken_between_a_recovery_and_its_repair() {
    tell(0, 12, async |cluster| {
        undo(cluster, async {}).await;
        let mut schedule = cluster.map().await.schedule;
        schedule.every = MINUTE;
        cluster.ask(baton_wire::snapshot::SetSchedule(schedule)).await.unwrap();
        let reason = cluster.snapshots().await.take("early").await.unwrap_err().to_string();
        assert!(reason.contains("baton fsck --repair"), "{reason}");
        cluster.world.sleep(2 * MINUTE).await;
        assert_eq!(cluster.map().await.snapshots, BTreeMap::new());
        cluster.repair().await.unwrap();
        cluster.world.sleep(2 * MINUTE).await;
        assert_ne!(cluster.map().await.snapshots, BTreeMap::new());
    });
}

/// The root's shard is too large for its versions to be raised within one checkpoint.
#[test]
fn power_cuts_while_versions_are_being_raised_leave_none_behind() {
    for operations in [5, 40, 90, 160] {
        let racks = (0..8).map(|rack| format!("rack-{rack}")).collect();
        let cluster = &Cluster::found(operations, racks, baton_sim::Tuning::Cramped);
        cluster.world.block_on(async {
            let (mount, mut seen) = (cluster.mount(cluster.add(None)), Vec::new());
            for number in 0..1200 {
                let made = mount.make(ROOT, &name(&number.to_string()), Kind::File, 0).await;
                seen.push(mount.stat(made.unwrap()).await.unwrap());
            }
            let nodes = nodes_of(&cluster.map().await.shards[&ROOT.shard()].seats);
            let (lost, heirs) = nodes.split_at(3);
            cluster.world.sleep(SECOND).await;
            destroy(cluster, lost);
            let (world, doomed) = (cluster.world.clone(), Cell::new(heirs.to_vec()));
            cluster.world.set_filter(move |it| {
                if it.method() == REFOUND_SHARDS {
                    doomed.take().iter().for_each(|node| world.power_cut_after(*node, operations));
                }
                Verdict::Pass
            });
            let _cut_short = try_recover(cluster, lost).await;
            cluster.world.clear_filter();
            while heirs.iter().any(|node| cluster.world.is_running(*node)) {
                cluster.world.sleep(SECOND).await;
            }
            heirs.iter().for_each(|node| cluster.start(*node));
            cluster.world.sleep(10 * SECOND).await;
            recover(cluster, lost).await;
            assert_eq!(cluster.repair().await.unwrap(), []);
            cluster.heal_and_check(3 * MINUTE).await.unwrap();
            for old in seen {
                assert!(mount.stat(old.ino).await.unwrap().version > old.version);
            }
        });
        cluster.world.shutdown();
    }
}

#[test]
fn a_root_that_is_made_anew_has_a_later_version_than_the_lost_one() {
    tell(0, 12, async |cluster| {
        let (lost, _) = prepare(cluster, |map| nodes_of(&map.shards[&ROOT.shard()].seats)).await;
        let mount = cluster.mount(cluster.add(None));
        let old = mount.stat(ROOT).await.unwrap();
        destroy(cluster, &lost);
        recover(cluster, &lost).await;
        cluster.world.sleep(3 * SECOND).await;
        let new = mount.stat(ROOT).await.unwrap();
        assert!(new.version > old.version && new.content_version > old.content_version, "{new:?}");
    });
}

#[test]
fn a_reader_of_the_feed_is_told_that_a_recovery_may_have_undone_what_it_has_seen() {
    tell(0, 12, async |cluster| {
        let (mount, mut cursor) = (cluster.mount(cluster.add(None)), Default::default());
        let changes = async {
            mount.make(ROOT, &name("undone"), Kind::Fifo, 0).await.unwrap();
            catch_up(cluster, Filter::default(), &mut cursor).await
        };
        assert_eq!(undo(cluster, changes).await.0.len(), 1);
        mount.make(ROOT, &name("later"), Kind::Fifo, 0).await.unwrap();
        let (events, gaps) = catch_up(cluster, Filter::default(), &mut cursor).await;
        assert_eq!(Vec::from_iter(events.iter().map(|it| &it.path[0])), [&name("later")]);
        assert_eq!(gaps.first(), Some(&Gap::Recovered));
        assert_eq!(catch_up(cluster, Filter::default(), &mut cursor).await, (vec![], vec![]));
    });
}
