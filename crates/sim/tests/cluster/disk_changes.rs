//! Nodes that start on an empty disk, or on somebody else's, while their own is intact.

use std::cell::Cell;

use baton_sim::{Cluster, name};
use baton_wire::{
    Call, Ino, NodeId,
    admin::{Safety, SetStanding, WriteOff, WriteOffDisks},
    council::ReportSeats,
    fs::Kind,
    map::{ClusterMap, Standing},
};
use baton_world::Verdict;

use crate::script::{MINUTE, ROOT, SECOND, big};

/// Each file has a directory of its own, so that every shard gets some.
pub async fn fill(cluster: &Cluster, count: u8) -> Vec<Ino> {
    let (mount, mut files) = (cluster.mount(NodeId(0)), Vec::new());
    for number in 0..count {
        let dir = mount.make(ROOT, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
        files.push(mount.put(dir, &name("frame"), 0, big(number)).await.unwrap());
    }
    cluster.world.sleep(5 * SECOND).await;
    files
}

pub async fn expect_all_well(cluster: &Cluster, files: &[Ino]) {
    cluster.heal_and_check(2 * MINUTE).await.unwrap();
    let fresh = cluster.mount(cluster.add(None));
    for (ino, number) in files.iter().zip(0..) {
        assert!(fresh.get(*ino).await.unwrap() == big(number), "file {number}");
    }
}

pub fn tell(seed: u64, nodes: u32, story: impl AsyncFnOnce(&Cluster)) {
    println!("seed {seed}");
    let cluster = Cluster::new(seed, nodes);
    let told = cluster.world.block_on(cluster.world.timeout(20 * MINUTE, story(&cluster)));
    told.expect("the story hangs");
    cluster.world.shutdown();
}

#[test]
fn three_nodes_that_boot_once_without_their_disks_lose_nothing() {
    for (seed, gap) in [(0, 0), (1, 0), (2, 300), (3, 1500)] {
        tell(seed, 8, async |cluster| {
            let (world, files) = (&cluster.world, fill(cluster, 40).await);
            let nodes = [5, 6, 7].map(NodeId);
            nodes.into_iter().for_each(|node| world.kill(node));
            let disks = nodes.map(|node| (node, world.snapshot(node)));
            for node in nodes {
                world.wipe(node);
                cluster.start(node);
                world.sleep(gap * SECOND / 1000).await;
            }
            world.sleep(10 * SECOND).await;
            assert!(!cluster.status().await.needed_disks.is_empty());
            for (node, disk) in &disks {
                world.roll_back(*node, disk);
                cluster.start(*node);
            }
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn an_operator_can_give_up_on_three_lost_disks() {
    tell(0, 20, async |cluster| {
        let map = cluster.map().await;
        let groups = || map.shards.values().map(|it| &it.seats).chain([&map.council]);
        let spares_groups = |trio: &Vec<NodeId>| {
            groups().all(|it| it.members.iter().filter(|it| trio.contains(&it.node)).count() < 3)
        };
        let trios = map.trios.values().map(|it| it.members.iter().map(|it| it.node).collect());
        let mut lost: Vec<_> = { trios }.find(spares_groups).unwrap();
        lost.sort();
        for node in &lost {
            cluster.world.wipe(*node);
            cluster.start(*node);
        }
        cluster.world.sleep(10 * SECOND).await;
        let nodes = cluster.status().await.needed_disks;
        assert_eq!(nodes, lost);
        cluster.ask(WriteOffDisks { nodes }).await;
        cluster.world.sleep(2 * SECOND).await;
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        expect_all_well(cluster, &[]).await;
    });
}

#[test]
fn the_replicas_on_an_older_disk_are_set_aside_and_not_erased() {
    tell(0, 5, async |cluster| {
        let (world, node, files) = (&cluster.world, NodeId(3), fill(cluster, 5).await);
        let copy = world.snapshot(node);
        world.sleep(10 * SECOND).await;
        world.roll_back(node, &copy);
        cluster.start(node);
        world.sleep(5 * SECOND).await;
        expect_all_well(cluster, &files).await;
        for file in ["/identity", "/shard/log", "/shard/state"] {
            let is_kept = |it: &(String, _)| it.0.starts_with("set-aside/") && it.0.ends_with(file);
            assert!(world.files(node).iter().any(is_kept), "{file}");
        }
    });
}

/// The same machines, so the same founders; and it has run for longer, so its stamps are higher.
#[test]
fn a_disk_from_an_earlier_founding_is_left_untouched() {
    let node = NodeId(4);
    let earlier = Cell::new(None);
    tell(100, 5, async |cluster| {
        fill(cluster, 30).await;
        cluster.world.sleep(2 * MINUTE).await;
        cluster.world.kill(node);
        earlier.set(Some(cluster.world.snapshot(node)));
    });
    let earlier = earlier.take().unwrap();
    for is_after_blackout in [false, true] {
        tell(0, 5, async |cluster| {
            let (world, files) = (&cluster.world, fill(cluster, 10).await);
            world.kill(node);
            let own = world.snapshot(node);
            world.roll_back(node, &earlier);
            let before = (world.files(node), world.syncs(node));
            cluster.start(node);
            for other in (0..4).map(NodeId).filter(|_| is_after_blackout) {
                world.power_cut(other);
                cluster.start(other);
            }
            world.sleep(20 * SECOND).await;
            let fresh = cluster.mount(cluster.add(None));
            assert!(fresh.get(files[3]).await.unwrap() == big(3));
            assert_eq!((world.files(node), world.syncs(node)), before);
            world.roll_back(node, &own);
            cluster.start(node);
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn two_disks_may_be_lost_as_soon_as_status_says_so() {
    for seed in 0..6 {
        tell(seed, 5, async |cluster| {
            let (world, files) = (&cluster.world, fill(cluster, 10).await);
            let replaced = NodeId(4);
            // Slow Raft messages make the swap last.
            world.set_filter(|packet| match packet.method() {
                500 if packet.from.role == baton_wire::Role::Shard => Verdict::Delay(SECOND / 10),
                _ => Verdict::Pass,
            });
            world.wipe(replaced);
            cluster.until(|status| status.safety != Safety::Safe).await;
            cluster.start(replaced);
            cluster.until(|status| status.safety == Safety::Safe).await;
            world.clear_filter();
            for node in [2, 3].map(NodeId) {
                world.wipe(node);
                cluster.start(node);
            }
            world.sleep(5 * SECOND).await;
            expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn damaged_files_are_kept_when_more_damage_follows() {
    tell(0, 5, async |cluster| {
        let (world, node, files) = (&cluster.world, NodeId(3), fill(cluster, 5).await);
        for _ in 0..2 {
            world.kill(node);
            world.disk(node).remove("shard/log").unwrap();
            cluster.start(node);
            world.sleep(20 * SECOND).await;
            expect_all_well(cluster, &files).await;
        }
        let kept = world.files(node).into_iter().filter(|it| it.0.ends_with("damaged/shard/state"));
        assert_eq!(kept.count(), 2);
    });
}

/// The council still believes in the former voters, of which three have their disks.
#[test]
fn unmounted_disks_lose_nothing_when_a_swap_of_voters_is_yet_to_be_reported() {
    tell(0, 16, async |cluster| {
        let (world, files) = (&cluster.world, fill(cluster, 40).await);
        world.set_filter(|packet| match packet.method() {
            ReportSeats::METHOD => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let node = NodeId(15);
        cluster.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        world.sleep(20 * SECOND).await;
        let nodes = majority_of_new_voters_only(&cluster.map().await).expect("such a group");
        nodes.into_iter().for_each(|node| world.kill(node));
        let disks = nodes.map(|node| (node, world.snapshot(node)));
        for node in nodes {
            world.wipe(node);
            cluster.start(node);
            world.sleep(5 * SECOND).await;
        }
        for (node, disk) in &disks {
            world.roll_back(*node, disk);
            cluster.start(*node);
        }
        world.clear_filter();
        cluster.ask(SetStanding { node, standing: Standing::Active }).await.unwrap();
        expect_all_well(cluster, &files).await;
    });
}

/// Two old voters of a group and then its new one, which three share no trio and no other majority.
fn majority_of_new_voters_only(map: &ClusterMap) -> Option<[NodeId; 3]> {
    let groups = || map.shards.values().map(|it| &it.seats).chain([&map.council]);
    let is_harmless = |nodes: &[NodeId; 3]| {
        let is_one = |node| nodes.contains(&node);
        groups().all(|it| it.members.iter().filter(|it| is_one(it.node)).count() < 3)
            && map.trios.values().all(|it| !it.members.iter().all(|it| is_one(it.node)))
    };
    groups().find_map(|seats| {
        let (old, new): (Vec<_>, Vec<_>) =
            seats.wanted.iter().copied().partition(|it| seats.members.contains(it));
        let new = new.first()?.node;
        old.windows(2).map(|pair| [pair[0].node, pair[1].node, new]).find(is_harmless)
    })
}
