//! Rot, lost and full disks, garbage, and faults in the middle of a repair.
//! Each story ends with `fsck`.

use std::time::Duration;

use baton_fsck::Problem;
use baton_sim::{Cluster, Mount, Tuning, name};
use baton_wire::{
    Call, Errno, Ino, NodeId,
    admin::{Denied, Safety, SetStanding},
    fs::Kind,
    map::Standing,
    store::DeleteChunks,
};
use baton_world::DiskFaults;
use bytes::Bytes;
use futures::future::{Either, select};

use crate::script::{MILLI, MINUTE, ROOT, SECOND};

/// A cluster with some files in it, and a workstation that no fault touches.
struct Farm {
    cluster: Cluster,
    mount: Mount,
    files: Vec<Ino>,
}

fn content(number: usize) -> Bytes {
    vec![number as u8 | 1; 20_000 + number].into()
}

fn tell(racks: &[u32], files: usize, story: impl AsyncFnOnce(&Farm)) {
    let racks = racks.iter().map(|rack| format!("rack-{rack}")).collect();
    let cluster = Cluster::found(files as u64, racks, Tuning::Shipped);
    let (world, mount) = (cluster.world.clone(), cluster.mount(cluster.add(None)));
    let mut farm = Farm { cluster, mount, files: Vec::new() };
    world.block_on(async {
        for number in 0..files {
            let dir =
                farm.mount.make(ROOT, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
            farm.files.push(farm.mount.put(dir, &name("f"), 0, content(number)).await.unwrap());
        }
        story(&farm).await;
        farm.cluster.heal_and_check(3 * MINUTE).await.unwrap();
        farm.read_all().await;
    });
    world.shutdown();
}

impl Farm {
    /// Through a new mount, which has nothing cached.
    async fn read_all(&self) {
        let fresh = self.cluster.mount(self.cluster.add(None));
        for (number, ino) in self.files.iter().enumerate() {
            assert!(fresh.get(*ino).await.unwrap() == content(number), "file {number}");
        }
    }

    /// Writes and reads back files, none of which may fail, for as long as `work` takes.
    async fn under_load(&self, work: impl Future<Output = ()>) {
        let load = async {
            loop {
                let file = name(&format!("{:?}", self.cluster.world.now()));
                let ino = self.mount.put(ROOT, &file, 0, content(7)).await.unwrap();
                assert!(self.mount.get(ino).await.unwrap() == content(7));
                self.cluster.world.sleep(500 * MILLI).await;
            }
        };
        let work = self.cluster.world.timeout(10 * MINUTE, work);
        match select(Box::pin(work), Box::pin(load)).await {
            Either::Left((Some(()), _)) => {}
            Either::Left((None, _)) => panic!("it never finished: {:?}", self.cluster.map().await),
            Either::Right(_) => unreachable!("the load never ends"),
        }
    }

    async fn until_safe(&self) {
        self.cluster.world.sleep(5 * SECOND).await;
        self.cluster.until(|status| status.safety == Safety::Safe && status.steady).await;
    }

    async fn set(&self, node: u32, standing: Standing) -> Result<(), Denied> {
        self.cluster.ask(SetStanding { node: NodeId(node), standing }).await
    }

    async fn epochs(&self) -> Vec<u64> {
        self.cluster.map().await.trios.values().map(|trio| trio.epoch).collect()
    }

    async fn stored(&self) -> u64 {
        self.cluster.status().await.nodes.iter().map(|node| node.stored).sum()
    }
}

#[test]
fn a_rebuild_survives_a_second_death_and_a_new_council_leader() {
    tell(&[0, 1, 2, 3, 4, 5, 6], 100, async |farm| {
        let (cluster, world) = (&farm.cluster, &farm.cluster.world);
        let slow = DiskFaults { latency: 5 * MILLI..30 * MILLI, ..DiskFaults::default() };
        (0..7).for_each(|node| world.set_disk_faults(NodeId(node), slow.clone()));
        farm.under_load(async {
            let before = farm.epochs().await;
            world.power_cut(NodeId(3));
            while farm.epochs().await == before {
                world.sleep(10 * MILLI).await;
            }
            world.power_cut(cluster.status().await.council_leader);
            farm.until_safe().await;
        })
        .await;
    });
}

#[test]
fn a_node_that_is_back_within_a_minute_costs_no_copying() {
    tell(&[0, 1, 2, 3, 4, 5], 20, async |farm| {
        let before = farm.epochs().await;
        farm.cluster.world.power_cut(NodeId(1));
        farm.under_load(farm.cluster.world.sleep(50 * SECOND)).await;
        farm.cluster.start(NodeId(1));
        farm.until_safe().await;
        assert_eq!(farm.epochs().await, before);
    });
}

#[test]
fn a_cluster_grows_from_five_to_forty_under_load() {
    tell(&[0, 1, 2, 3, 4], 50, async |farm| {
        (5..40).for_each(|node| _ = farm.cluster.add(Some(format!("rack-{node}"))));
        farm.under_load(farm.cluster.until(|status| {
            let stores = status.nodes.iter().filter(|node| node.info.stores);
            status.steady
                && stores.filter(|node| node.trios > 0 && node.shards_led > 0).count() == 40
        }))
        .await;
    });
}

#[test]
fn a_node_is_drained_and_removed_but_never_the_fifth() {
    tell(&[0, 1, 2, 3, 4, 5], 40, async |farm| {
        assert_eq!(farm.set(0, Standing::Removed).await, Err(Denied::NotDrained));
        farm.set(0, Standing::Draining).await.unwrap();
        farm.under_load(farm.cluster.until(|status| status.nodes[0].holds_nothing())).await;
        farm.set(0, Standing::Removed).await.unwrap();
        farm.cluster.world.wipe(NodeId(0));
        assert_eq!(farm.set(1, Standing::Draining).await, Err(Denied::TooFewNodes));
    });
}

#[test]
fn the_scrub_mends_rot_that_nobody_reads() {
    tell(&[0, 1, 2, 3, 4], 30, async |farm| {
        let world = &farm.cluster.world;
        // Every copy on three nodes rots in turn, so some chunks live only if each was mended.
        for node in (0..3).map(NodeId) {
            for (path, size) in world.files(node).into_iter().filter(|f| f.0.starts_with("store/"))
            {
                let is_large = |_: &u64| size > 20_000;
                (9000..size)
                    .step_by(15_000)
                    .filter(is_large)
                    .for_each(|at| _ = world.flip_byte(node, &path, at));
            }
            world.sleep(7 * MINUTE).await;
        }
        farm.read_all().await;
    });
}

#[test]
fn a_node_whose_files_were_cut_short_or_deleted_is_rebuilt() {
    for (prefix, delete) in
        ["store/", "shard/", "council/"].into_iter().flat_map(|p| [(p, false), (p, true)])
    {
        println!("{prefix} deleted: {delete}");
        tell(&[0, 1, 2, 3, 4], 20, async |farm| {
            let (cluster, node) = (&farm.cluster, NodeId(1));
            cluster.world.sleep(5 * SECOND).await;
            cluster.world.kill(node);
            let disk = cluster.world.disk(node);
            for (path, size) in cluster.world.files(node).iter().filter(|f| f.0.starts_with(prefix))
            {
                match delete {
                    true => disk.remove(path).unwrap(),
                    false => disk.open(path, false).unwrap().set_size(size / 200).unwrap(),
                }
            }
            cluster.start(node);
            farm.under_load(cluster.world.sleep(10 * SECOND)).await;
            if cluster.has_stopped(node) {
                cluster.world.wipe(node);
                cluster.start(node);
            }
        });
    }
}

#[test]
fn data_that_was_on_three_lost_disks_gives_errors_and_never_zeros() {
    let cluster = Cluster::new(0, 12);
    let (world, mount) = (&cluster.world, cluster.mount(cluster.add(None)));
    world.block_on(async {
        let mut files = Vec::new();
        for number in 0..300 {
            files.push(
                mount.put(ROOT, &name(&number.to_string()), 0, content(number)).await.unwrap(),
            );
        }
        let map = cluster.map().await;
        let seats = |seats: &baton_wire::map::Seats, trio: &[NodeId]| {
            seats.members.iter().filter(|seat| trio.contains(&seat.node)).count()
        };
        let mut trios =
            map.trios.values().map(|trio| Vec::from_iter(trio.members.iter().map(|m| m.node)));
        let groups = [&map.council, &map.shards[&ROOT.shard()].seats];
        for node in trios.find(|trio| groups.iter().all(|group| seats(group, trio) < 3)).unwrap() {
            world.wipe(node);
            cluster.start(node);
        }
        cluster.until(|status| status.safety == Safety::Lost).await;
        let (fresh, mut lost) = (cluster.mount(cluster.add(None)), 0);
        for (number, ino) in files.into_iter().enumerate() {
            match fresh.get(ino).await {
                Err(Errno::IO) => lost += 1,
                read => assert!(read.unwrap() == content(number)),
            }
        }
        assert!((1..30).contains(&lost), "{lost} files were lost");
    });
    world.shutdown();
}

#[test]
fn space_comes_back_from_deleted_files_and_from_a_fenced_writer() {
    tell(&[0, 1, 2, 3, 4], 0, async |farm| {
        let (cluster, world) = (&farm.cluster, &farm.cluster.world);
        let doomed = cluster.add(None);
        let (writer, file) = (cluster.mount(doomed), name("f"));
        let (ino, handle) = writer.create(ROOT, &file, 0).await.unwrap();
        for _ in 0..5 {
            writer.write(ino, handle, 0, content(1)).await.and(writer.sync(handle).await).unwrap();
        }
        world.set_filter(move |packet| {
            match packet.from.node == doomed && packet.method() == 201 {
                true => baton_world::Verdict::Drop,
                false => baton_world::Verdict::Pass,
            }
        });
        writer.write(ino, handle, 0, content(2)).await.unwrap();
        world.sleep(5 * SECOND).await;
        world.kill(doomed);
        assert!(farm.stored().await > 0);
        farm.mount.remove(ROOT, &file, false).await.unwrap();
        world.sleep(13 * MINUTE).await;
        assert_eq!(farm.stored().await, 0);
    });
}

#[test]
fn a_full_cluster_says_so_and_recovers_when_files_are_deleted() {
    tell(&[0, 1, 2, 3, 4], 10, async |farm| {
        let (mount, world) = (&farm.mount, &farm.cluster.world);
        let small = DiskFaults { capacity: 64 << 20, ..DiskFaults::default() };
        (0..5).for_each(|node| world.set_disk_faults(NodeId(node), small.clone()));
        world.sleep(5 * SECOND).await;
        let put = async |n: usize| {
            mount.put(ROOT, &name(&format!("big-{n}")), 0, vec![9; 1 << 20].into()).await
        };
        let mut count = 0;
        let error = loop {
            match put(count).await {
                Ok(_) => count += 1,
                Err(error) => break error,
            }
        };
        assert_eq!(
            (error, farm.cluster.stops()),
            (Errno::NOSPC, Vec::new()),
            "after {count} files"
        );
        farm.read_all().await;
        for number in 0..count {
            mount.remove(ROOT, &name(&format!("big-{number}")), false).await.unwrap();
        }
        world.sleep(11 * MINUTE).await;
        put(0).await.unwrap();
    });
}

/// Small files never reach a store, so the shards must refuse them before their logs fill the disk.
#[test]
fn small_files_cannot_fill_the_disks_under_the_shards() {
    tell(&[0, 1, 2, 3, 4], 10, async |farm| {
        let (mount, world) = (&farm.mount, &farm.cluster.world);
        let small = DiskFaults { capacity: 512 << 20, ..DiskFaults::default() };
        (0..5).for_each(|node| world.set_disk_faults(NodeId(node), small.clone()));
        for node in (0..5).map(NodeId) {
            let ballast = world.disk(node).open("ballast", true).unwrap();
            let free = world.disk(node).space().unwrap().free;
            ballast.write_at(&vec![1; (free - (20 << 20)) as usize], 0).unwrap();
        }
        let mut count = 0;
        let error = loop {
            world.sleep(Duration::from_millis(20)).await;
            match mount.put(ROOT, &name(&format!("small-{count}")), 0, vec![9; 16_000].into()).await
            {
                Ok(_) => count += 1,
                Err(error) => break error,
            }
        };
        for number in 0..count {
            mount.remove(ROOT, &name(&format!("small-{number}")), false).await.unwrap();
        }
        world.sleep(2 * MINUTE).await;
        assert_eq!(
            (error, farm.cluster.stops()),
            (Errno::NOSPC, Vec::new()),
            "after {count} files"
        );
        farm.read_all().await;
        (0..5).for_each(|node| world.disk(NodeId(node)).remove("ballast").unwrap());
        world.sleep(10 * SECOND).await;
        mount.put(ROOT, &name("after"), 0, vec![9; 16_000].into()).await.unwrap();
    });
}

/// Runs the story again and again, with the power going a little later each time.
fn sweep(
    nodes: u32,
    times: impl Iterator<Item = Duration>,
    begin: impl AsyncFn(&Cluster),
    wiped: &[u32],
) {
    for delay in times {
        println!("after {delay:?}");
        tell(&Vec::from_iter(0..nodes), 6, async |Farm { cluster, .. }| {
            begin(cluster).await;
            cluster.world.sleep(delay).await;
            cluster.nodes().into_iter().for_each(|node| cluster.world.power_cut(node));
            wiped.iter().for_each(|node| cluster.world.wipe(NodeId(*node)));
            cluster.nodes().into_iter().for_each(|node| cluster.start(node));
        });
    }
}

#[test]
fn a_power_cut_and_two_lost_disks_at_any_moment_of_a_drain_lose_nothing() {
    let drain = async |cluster: &Cluster| {
        cluster.ask(SetStanding { node: NodeId(0), standing: Standing::Draining }).await.unwrap();
    };
    sweep(6, (0..20).map(|step| step * 100 * MILLI), drain, &[2, 3]);
}

#[test]
fn a_council_learner_does_not_keep_the_other_seats_from_voting() {
    tell(&[0, 1, 2, 3, 4], 6, async |Farm { cluster, .. }| {
        let (world, leader) = (&cluster.world, cluster.status().await.council_leader);
        let others = Vec::from_iter((0..5).map(NodeId).filter(|node| *node != leader));
        world.wipe(others[0]);
        cluster.start(others[0]);
        // It is a learner that knows its leader for a tick after it is first sent anything.
        let is_sent = std::rc::Rc::new(std::cell::Cell::new(false));
        let (flag, learner) = (is_sent.clone(), others[0]);
        world.set_filter(move |packet| {
            let is_raft = packet.from.role == baton_wire::Role::Council && packet.method() == 500;
            flag.set(flag.get() || is_raft && packet.from.node == learner);
            baton_world::Verdict::Pass
        });
        while !is_sent.get() {
            world.sleep(MILLI).await;
        }
        world.sleep(5 * MILLI).await;
        let rest = [leader, others[1], others[2], others[3]];
        rest.into_iter().for_each(|node| world.power_cut(node));
        rest.into_iter().for_each(|node| cluster.start(node));
    });
}

#[test]
fn a_council_leader_that_has_not_heard_of_a_shard_does_not_turn_it_away() {
    tell(&[0, 1, 2, 3, 4], 0, async |Farm { cluster, .. }| {
        let (world, old) = (&cluster.world, cluster.status().await.council_leader);
        let from = baton_wire::Address { node: NodeId(99), role: baton_wire::Role::Shard };
        let rpc = baton_rpc::Rpc::new(world.host(from.node, from.role));
        let announce =
            baton_wire::council::Announce { shard: baton_wire::ShardId(5), term: 2, index: 0 };
        assert!(rpc.call(old, &announce, SECOND).await.unwrap().is_err());
    });
}

#[test]
fn fsck_reports_chunks_that_nothing_names_until_they_are_swept() {
    tell(&[0, 1, 2, 3, 4], 1, async |Farm { cluster, mount, files }| {
        let world = &cluster.world;
        world.set_filter(|packet| match packet.method() == DeleteChunks::METHOD {
            true => baton_world::Verdict::Drop,
            false => baton_world::Verdict::Pass,
        });
        let handle = mount.open(files[0], true).await.unwrap();
        mount.write(files[0], handle, 0, content(0)).await.unwrap();
        mount.close(handle).await.unwrap();
        world.sleep(2 * MINUTE).await;
        let options = baton_fsck::Options { leak_after: MINUTE, quick: true };
        let problems = async || cluster.fsck(&options).await.unwrap().problems;
        assert!(matches!(problems().await[..], [Problem::Leak { .. }, _, _]));
        world.sleep(6 * MINUTE).await;
        assert!(problems().await.is_empty());
    });
}
