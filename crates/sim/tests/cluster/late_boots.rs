//! Blackouts after which some machines are late, or never return.

use baton_sim::{Cluster, name};
use baton_wire::{
    Call, NodeId, ShardId,
    admin::{GetAwaited, LOST_CHANGES, Safety, SetStanding},
    council::WatchMap,
    fs::Kind,
    map::Standing,
};
use baton_world::{Envelope, Verdict};
use futures::future::{join, join_all};

use crate::{
    disk_changes::{expect_all_well, fill, tell},
    script::{MILLI, MINUTE, ROOT, SECOND, big, text},
};

/// The method of the call with which a node that has started asks the council about its disk.
const CHECK_IN: u16 = 120;

fn start(cluster: &Cluster, nodes: impl IntoIterator<Item = u32>) {
    nodes.into_iter().for_each(|node| cluster.start(NodeId(node)));
}

fn cut_all_power(cluster: &Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.world.power_cut(node));
}

async fn expect_service(cluster: &Cluster) {
    let serving = cluster.until(|status| status.ready && status.safety <= Safety::AtRisk);
    cluster.world.timeout(30 * SECOND, serving).await.expect("the cluster does not serve");
}

#[test]
fn an_old_disk_does_not_outvote_two_nodes_however_late_they_are() {
    for seed in 0..3 {
        tell(seed, 5, async |cluster| {
            let world = &cluster.world;
            [3, 4].into_iter().for_each(|node| world.kill(NodeId(node)));
            world.sleep(4 * SECOND).await;
            let copy = world.snapshot(NodeId(0));
            let files = fill(cluster, 10).await;
            cut_all_power(cluster);
            world.roll_back(NodeId(0), &copy);
            start(cluster, [0, 3, 4]);
            world.sleep(5 * MINUTE).await;
            let awaited = cluster.operator().call(NodeId(3), &GetAwaited, SECOND).await.unwrap();
            assert_eq!(awaited.nodes, [1, 2].map(NodeId));
            start(cluster, [1, 2]);
            expect_all_well(cluster, &files).await;
        });
    }
}

/// Node 1 has a seat, so the council waits for it first, and the shards after that.
#[test]
fn forty_nodes_heal_unaided_within_three_minutes_of_a_blackout_that_one_does_not_return_from() {
    tell(0, 40, async |cluster| {
        let files = fill(cluster, 80).await;
        cut_all_power(cluster);
        start(cluster, (0..40).filter(|node| *node != 1));
        let is_healed = cluster.until(|it| it.ready && it.safety == Safety::Safe);
        cluster.world.timeout(3 * MINUTE, is_healed).await.expect("the cluster has not healed");
        expect_all_well(cluster, &files).await;
    });
}

/// Of the three nodes that have the files, only node 2 is left to say so.
#[test]
fn going_on_without_one_node_loses_nothing_though_another_has_an_old_disk() {
    for seed in 0..3 {
        tell(seed, 5, async |cluster| {
            let world = &cluster.world;
            [3, 4].into_iter().for_each(|node| world.kill(NodeId(node)));
            world.sleep(4 * SECOND).await;
            let mount = cluster.mount(NodeId(2));
            mount.put(ROOT, &name("first"), 0, big(0)).await.unwrap();
            let copy = world.snapshot(NodeId(0));
            let file = mount.put(ROOT, &name("last"), 0, big(1)).await.unwrap();
            cut_all_power(cluster);
            world.roll_back(NodeId(0), &copy);
            start(cluster, [0, 2, 3, 4]);
            world.sleep(2 * MINUTE).await;
            expect_service(cluster).await;
            assert!(cluster.mount(cluster.add(None)).get(file).await.unwrap() == big(1));
            start(cluster, [1]);
            cluster.heal_and_check(2 * MINUTE).await.unwrap();
            assert!(cluster.status().await.nodes.iter().all(|row| !row.lists_lost_changes));
        });
    }
}

/// Nodes 6 and 7 have no seat, so there is a council, and it knows which shards wait.
#[test]
fn status_names_whom_the_shards_wait_for_and_an_operator_can_go_on_without_them() {
    tell(0, 8, async |cluster| {
        let (files, gone) = (fill(cluster, 20).await, [6, 7].map(NodeId));
        cut_all_power(cluster);
        start(cluster, 0..6);
        cluster.world.sleep(3 * MINUTE).await;
        let status = cluster.status().await;
        assert_eq!((status.safety, status.ready), (Safety::Unavailable, false));
        assert_eq!(status.awaited, gone);
        cluster.carry_on(&gone).await;
        expect_service(cluster).await;
        start(cluster, 6..8);
        cluster.world.sleep(5 * SECOND).await;
        expect_all_well(cluster, &files).await;
        let map = cluster.map().await;
        assert!(gone.iter().all(|node| map.nodes[node].first_serial == 0));
    });
}

#[test]
fn nodes_that_were_given_up_on_are_not_waited_for_after_the_next_blackout() {
    tell(0, 5, async |cluster| {
        fill(cluster, 5).await;
        cut_all_power(cluster);
        start(cluster, 0..3);
        cluster.carry_on(&[3, 4].map(NodeId)).await;
        expect_service(cluster).await;
        cluster.world.sleep(5 * SECOND).await;
        cut_all_power(cluster);
        start(cluster, 0..3);
        expect_service(cluster).await;
    });
}

#[test]
fn a_blackout_with_two_damaged_disks_mends_itself() {
    for paths in [["council/log/state"; 2], ["shard/state"; 2], ["shard/state", "identity"]] {
        tell(0, 5, async |cluster| {
            let (world, files) = (&cluster.world, fill(cluster, 5).await);
            cut_all_power(cluster);
            for (node, path) in [1, 2].map(NodeId).into_iter().zip(paths) {
                let size = world.disk(node).open(path, false).unwrap().size().unwrap();
                (20..size).step_by(512).for_each(|at| _ = world.flip_byte(node, path, at));
            }
            start(cluster, 0..5);
            expect_service(cluster).await;
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn with_two_nodes_in_trouble_nothing_waits() {
    tell(0, 5, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        cluster.world.power_cut(NodeId(4));
        for node in 0..4 {
            cluster.restart(NodeId(node));
            cluster.world.sleep(5 * SECOND).await;
            assert_eq!(cluster.status().await.groups_by_voters, [0, 0, 0, 0, 6, 0]);
            mount.put(ROOT, &name(&node.to_string()), 0, big(1)).await.unwrap();
        }
    });
}

#[test]
fn reloads_at_once_stop_no_group_though_other_nodes_are_away() {
    for (away, reloaded) in [(4..5, 2..4), (4..5, 0..4), (3..5, 2..3), (3..5, 0..3)] {
        tell(0, 5, async |cluster| {
            let (mount, files) = (cluster.mount(cluster.add(None)), fill(cluster, 5).await);
            away.clone().for_each(|node| cluster.world.power_cut(NodeId(node)));
            cluster.world.sleep(15 * SECOND).await;
            for round in 0..3 {
                let reload = |node| cluster.reload(NodeId(node), 300 * MILLI);
                join_all(reloaded.clone().map(reload)).await;
                mount.put(ROOT, &name(&format!("after {round}")), 0, big(1)).await.unwrap();
                expect_service(cluster).await;
            }
            start(cluster, away);
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn a_reload_does_not_vouch_for_a_disk_that_is_old_before_it_or_goes_back_during_it() {
    for is_during in [false, true] {
        tell(0, 5, async |cluster| {
            let (world, old) = (&cluster.world, NodeId(0));
            [3, 4].into_iter().for_each(|node| world.kill(NodeId(node)));
            world.sleep(4 * SECOND).await;
            let copy = world.snapshot(old);
            let files = fill(cluster, 10).await;
            let swap = async {
                world.sleep(5 * SECOND).await;
                cut_all_power(cluster);
                world.roll_back(old, &copy);
                start(cluster, [3, 4]);
            };
            if is_during {
                join(cluster.reload(old, 6 * SECOND), swap).await;
            } else {
                swap.await;
                cluster.start(old);
                world.sleep(5 * SECOND).await;
                cluster.reload(old, MILLI).await;
            }
            world.sleep(2 * MINUTE).await;
            let awaited = cluster.operator().call(old, &GetAwaited, SECOND).await.unwrap();
            assert_eq!(awaited.nodes, [1, 2].map(NodeId));
            start(cluster, [1, 2]);
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn a_new_shard_does_not_wait_for_a_founder_that_has_died() {
    tell(0, 5, async |cluster| {
        let newcomer = cluster.add(Some("rack-5".into()));
        cluster.until(|status| status.nodes.iter().filter(|it| it.info.stores).count() == 6).await;
        // It is given nothing until it has recorded its own joining, so it must die only after that.
        let set = async |standing| cluster.ask(SetStanding { node: newcomer, standing }).await;
        set(Standing::Maintenance).await.unwrap();
        cluster.world.sleep(2 * SECOND).await;
        cluster.world.power_cut(newcomer);
        assert_eq!(cluster.status().await.shards, 5);
        set(Standing::Active).await.unwrap();
        cluster.until(|status| status.shards == 6).await;
        let (_, newest) = cluster.map().await.shards.pop_last().unwrap();
        assert!(newest.seats.founders.iter().any(|it| it.node == newcomer));
        expect_service(cluster).await;
    });
}

/// Node 5 has no seat, and node 2 has one.
#[test]
fn one_lost_disk_after_a_carry_on_loses_nothing() {
    for (nodes, lost) in [(6, NodeId(5)), (5, NodeId(2))] {
        for moment in ["before the return", "during the return"] {
            tell(0, nodes, async |cluster| {
                let (world, files) = (&cluster.world, fill(cluster, 20).await);
                cut_all_power(cluster);
                start(cluster, (0..3).chain(5..nodes));
                cluster.carry_on(&[3, 4].map(NodeId)).await;
                expect_service(cluster).await;
                if moment == "during the return" {
                    start(cluster, 3..5);
                    cluster.until(|status| !status.nodes[4].info.silent).await;
                }
                world.wipe(lost);
                start(cluster, (3..5).filter(|node| !world.is_running(NodeId(*node))));
                world.sleep(10 * SECOND).await;
                cluster.start(lost);
                expect_all_well(cluster, &files).await;
            });
        }
    }
}

/// The council never hears of the return, so only the seats' own disks can remember it.
#[test]
fn seats_that_may_have_voted_since_a_carry_on_are_waited_for_again() {
    tell(0, 5, async |cluster| {
        let world = &cluster.world;
        cut_all_power(cluster);
        start(cluster, 0..3);
        cluster.carry_on(&[3, 4].map(NodeId)).await;
        world.sleep(5 * SECOND).await;
        cut_all_power(cluster);
        let is_from_absentee = |it: &Envelope| (3..5).contains(&it.from.node.0);
        world.set_filter(move |it| match is_from_absentee(it) && it.method() == CHECK_IN {
            true => Verdict::Drop,
            false => Verdict::Pass,
        });
        start(cluster, 0..5);
        world.sleep(10 * SECOND).await;
        cut_all_power(cluster);
        start(cluster, 0..3);
        world.sleep(MINUTE).await;
        let awaited = cluster.operator().call(NodeId(0), &GetAwaited, SECOND).await.unwrap();
        assert_eq!(awaited.nodes, [3, 4].map(NodeId));
    });
}

#[test]
fn nodes_that_were_only_cut_off_during_a_carry_on_rejoin_by_themselves() {
    tell(0, 5, async |cluster| {
        let (files, gone) = (fill(cluster, 5).await, [3, 4].map(NodeId));
        cluster.world.isolate(&gone);
        cluster.until(|status| status.nodes[3..5].iter().all(|row| row.info.silent)).await;
        cluster.carry_on(&gone).await;
        cluster.world.heal();
        expect_all_well(cluster, &files).await;
    });
}

/// This is the loss that the command warns of. It must go no further.
#[test]
fn nodes_that_return_with_what_a_carry_on_gave_up_are_rebuilt() {
    tell(0, 5, async |cluster| {
        let world = &cluster.world;
        world.sleep(5 * SECOND).await;
        [3, 4].into_iter().for_each(|node| world.kill(NodeId(node)));
        world.sleep(4 * SECOND).await;
        let copy = world.snapshot(NodeId(0));
        fill(cluster, 10).await;
        cut_all_power(cluster);
        world.roll_back(NodeId(0), &copy);
        start(cluster, [0, 3, 4]);
        cluster.carry_on(&[1, 2].map(NodeId)).await;
        expect_service(cluster).await;
        let files = fill(cluster, 20).await;
        start(cluster, [1, 2]);
        expect_all_well(cluster, &files).await;
    });
}

/// Nodes 0 to 2 save a file. After a blackout the first `old` of them have forgotten it, and the
/// others are late. Gives its directory.
async fn go_on_with_old_disks(cluster: &Cluster, old: u32) -> baton_wire::Ino {
    let (world, mount) = (&cluster.world, cluster.mount(NodeId(2)));
    let dir = mount.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
    mount.put(dir, &name("kept"), 0, text("kept")).await.unwrap();
    world.sleep(5 * SECOND).await;
    [3, 4].into_iter().for_each(|node| world.kill(NodeId(node)));
    world.sleep(15 * SECOND).await;
    let copies = Vec::from_iter((0..old).map(|node| world.snapshot(NodeId(node))));
    mount.put(dir, &name("lost"), 0, text("lost")).await.unwrap();
    cut_all_power(cluster);
    (0..).zip(&copies).for_each(|(node, copy)| world.roll_back(NodeId(node), copy));
    start(cluster, (0..old).chain(3..5));
    if old == 1 {
        cluster.carry_on(&[1, 2].map(NodeId)).await;
    }
    world.sleep(3 * MINUTE).await;
    dir
}

fn expect_late_nodes_to_restore(old: u32) {
    tell(0, 5, async |cluster| {
        let dir = go_on_with_old_disks(cluster, old).await;
        start(cluster, old..3);
        cluster.world.sleep(MINUTE).await;
        assert!(cluster.mount(NodeId(2)).lookup(dir, &name("lost")).await.unwrap().is_some());
    });
}

#[test]
fn two_old_disks_and_a_late_node_lose_nothing() {
    expect_late_nodes_to_restore(2);
}

#[test]
fn carrying_on_with_an_old_disk_loses_nothing() {
    expect_late_nodes_to_restore(1);
}

/// With a sixth node, the late ones' seats have gone by the time that they return.
#[test]
fn a_late_node_lists_the_saved_files_that_the_cluster_went_on_without() {
    for (old, has_sixth) in [(2, false), (2, true), (1, false), (1, true)] {
        tell(0, 5, async |cluster| {
            let world = &cluster.world;
            go_on_with_old_disks(cluster, old).await;
            expect_service(cluster).await;
            if has_sixth {
                cluster.add(Some("rack-5".into()));
                world.sleep(2 * MINUTE).await;
            }
            start(cluster, old..3);
            world.sleep(MINUTE).await;

            assert!(cluster.status().await.nodes[2].lists_lost_changes);
            let mut lists = world.files(NodeId(2));
            lists.retain(|(path, _)| path.starts_with(LOST_CHANGES));
            let ([(path, size)], disk) = (&lists[..], world.disk(NodeId(2))) else {
                panic!("{lists:?}")
            };
            let mut list = vec![0; *size as usize];
            disk.read_device(path, &mut list, 0).unwrap();
            let list = String::from_utf8(list).unwrap();
            assert_eq!(Vec::from_iter(list.lines().skip(1)), ["./shot/", "./shot/lost"]);
            disk.remove(path).unwrap();
            world.sleep(30 * SECOND).await;
            assert!(!cluster.status().await.nodes[2].lists_lost_changes);
        });
    }
}

#[test]
fn a_new_shard_serves_though_two_nodes_die_before_the_newcomer_has_its_first_map() {
    tell(0, 5, async |cluster| {
        let (world, newcomer) = (&cluster.world, cluster.add(Some("rack-5".into())));
        world.set_filter(move |it| {
            match it.method() == WatchMap::METHOD && it.to.node == newcomer {
                true => Verdict::Drop,
                false => Verdict::Pass,
            }
        });
        world.sleep(1500 * MILLI).await;
        let map = cluster.map().await;
        let latest = &map.shards[&ShardId(5)].seats.founders;
        let victims = latest.iter().map(|it| it.node).filter(|node| *node != newcomer);
        victims.take(2).for_each(|node| world.power_cut(node));
        world.clear_filter();
        world.sleep(10 * SECOND).await;
        expect_service(cluster).await;
    });
}
