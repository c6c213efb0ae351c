//! Rebuilds, growth and retirement, while one workstation keeps writing and another reads back.

mod parking;
mod sickness;

use std::{
    cell::{Cell, RefCell},
    ops::Deref,
    time::Duration,
};

use baton_sim::{Cluster, Mount, Tuning, name};
use baton_wire::{
    Errno, Ino, NodeId,
    admin::{NodeStatus, Safety, SetRebuildCap, SetStanding, Status, WriteOff},
    fs::Kind,
    map::Standing,
};
use baton_world::DiskFaults;
use bytes::Bytes;
use futures::future::join;

use crate::script::{MILLI, MINUTE, ROOT, SECOND};

struct Farm {
    cluster: Cluster,
    writer: Mount,
    dirs: Vec<Ino>,
    /// Each file's bytes follow from its place here, and its length.
    files: RefCell<Vec<(Ino, usize)>>,
}

impl Deref for Farm {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

fn rack(node: usize) -> String {
    format!("rack-{}", node % 5)
}

fn content(number: usize, len: usize) -> Bytes {
    number.to_le_bytes().repeat(len / size_of::<usize>()).into()
}

/// Plays the script under load. No call may fail, and in the end every file and fsck must be right.
fn under_load(seed: u64, nodes: usize, script: impl AsyncFn(&Farm)) {
    let cluster = Cluster::found(seed, (0..nodes).map(rack).collect(), Tuning::Shipped);
    let (writer, world) = (cluster.mount(cluster.add(None)), cluster.world.clone());
    let mut farm = Farm { cluster, writer, dirs: Vec::new(), files: RefCell::default() };
    world.block_on(async {
        for number in 0..8 {
            let dir = farm.writer.make(ROOT, &name(&format!("d{number}")), Kind::Dir, 0).await;
            farm.dirs.push(dir.unwrap());
        }
        for _ in 0..600 {
            farm.write(64_000).await;
        }
        let is_over = Cell::new(false);
        let load = async {
            while !is_over.get() {
                farm.write(40_000).await;
                world.sleep(500 * MILLI).await;
            }
        };
        let events = async {
            world.timeout(6 * MINUTE, script(&farm)).await.expect("the script is stuck");
            is_over.set(true);
        };
        join(load, events).await;
        farm.verify().await;
    });
    world.shutdown();
}

impl Farm {
    async fn write(&self, len: usize) {
        let number = self.files.borrow().len();
        let (dir, file) = (self.dirs[number % self.dirs.len()], name(&number.to_string()));
        let ino = self.writer.put(dir, &file, 0, content(number, len)).await.unwrap();
        self.files.borrow_mut().push((ino, len));
    }

    async fn verify(&self) {
        let (reader, files) = (self.mount(self.add(None)), self.files.take());
        for (number, (ino, len)) in files.into_iter().enumerate() {
            assert!(reader.get(ino).await.unwrap() == content(number, len), "file {number}");
        }
        self.heal_and_check(MINUTE).await.unwrap();
    }

    async fn expect(&self, what: &str, limit: Duration, condition: impl Fn(&Status) -> bool) {
        if self.world.timeout(limit, self.until(condition)).await.is_none() {
            panic!("not within {limit:?}: {what}\n{:?}", self.status().await);
        }
    }

    async fn expect_rebuilt_without(&self, limit: Duration, gone: &[NodeId]) {
        let is_done = |status: &Status| {
            let mut rows = status.nodes.iter().filter(|row| gone.contains(&row.node));
            status.safety == Safety::Safe && status.steady && rows.all(|row| row.holds_nothing())
        };
        self.expect("rebuilt", limit, is_done).await;
    }

    async fn set(&self, node: NodeId, standing: Standing) {
        assert_eq!(self.ask(SetStanding { node, standing }).await, Ok(()));
    }

    /// The source and the target of some copy that is under way.
    async fn a_copy(&self) -> [NodeId; 2] {
        loop {
            for trio in self.map().await.trios.values() {
                let that_is = |complete| trio.members.iter().find(|it| it.complete == complete);
                if let (Some(source), Some(target)) = (that_is(true), that_is(false)) {
                    return [source.node, target.node];
                }
            }
            self.world.sleep(100 * MILLI).await;
        }
    }
}

fn is_even(status: &Status) -> bool {
    let stores = || status.nodes.iter().filter(|row| row.info.stores);
    let mean = stores().map(|row| row.stored).sum::<u64>() / stores().count() as u64;
    status.steady
        && stores().all(|row| {
            row.stored.abs_diff(mean) <= mean / 10 && row.shard_replicas == 5 && row.shards_led == 1
        })
}

#[test]
fn a_second_death_mid_rebuild_loses_nothing_be_it_source_target_or_council_leader() {
    for victim in 0..3 {
        under_load(victim as u64, 8, async |farm| {
            farm.ask(SetRebuildCap { bytes_per_second: Some(200_000) }).await;
            farm.world.power_cut(NodeId(7));
            let [source, target] = farm.a_copy().await;
            farm.world.sleep(2 * SECOND).await;
            let status = farm.status().await;
            assert!(status.bytes_to_copy > 0);
            let second = [source, target, status.council_leader][victim];
            farm.world.power_cut(second);
            farm.expect_rebuilt_without(3 * MINUTE, &[NodeId(7), second]).await;
        });
    }
}

#[test]
fn a_whole_rack_is_lost_and_then_another() {
    under_load(3, 15, async |farm| {
        for lost in 0..2 {
            let gone: Vec<_> = (lost..15).step_by(5).map(NodeId).collect();
            gone.iter().for_each(|&node| farm.world.power_cut(node));
            farm.expect_rebuilt_without(90 * SECOND, &gone).await;
        }
    });
}

#[test]
fn every_disk_is_replaced_two_at_a_time() {
    under_load(4, 5, async |farm| {
        for pair in [[0, 1], [2, 3], [4, 0]].map(|pair| pair.map(NodeId)) {
            for node in pair {
                farm.world.wipe(node);
                farm.start(node);
            }
            farm.expect("noticed", 10 * SECOND, |status| status.safety == Safety::AtRisk).await;
            farm.expect_rebuilt_without(30 * SECOND, &[]).await;
        }
    });
}

#[test]
fn the_founders_are_all_retired_in_favour_of_new_nodes() {
    under_load(5, 5, async |farm| {
        (0..5).for_each(|number| _ = farm.add(Some(rack(number))));
        farm.expect("enrolled", 5 * SECOND, |status| status.shards == 10).await;
        let founders: Vec<_> = (0..5).map(NodeId).collect();
        for &node in &founders {
            farm.set(node, Standing::Draining).await;
        }
        farm.expect_rebuilt_without(2 * MINUTE, &founders).await;
        // The first stays, empty, as the seed through which the last reader finds the cluster.
        for &node in &founders[1..] {
            farm.set(node, Standing::Removed).await;
            farm.world.kill(node);
        }
    });
}

#[test]
fn a_node_in_maintenance_reboots_slowly_with_no_copying() {
    under_load(6, 6, async |farm| {
        let node = farm.status().await.council_leader;
        farm.set(node, Standing::Maintenance).await;
        let leads_nothing = |status: &Status| {
            status.council_leader != node && status.nodes[node.0 as usize].shards_led == 0
        };
        farm.expect("handed over", 5 * SECOND, leads_nothing).await;
        // Its mount still works, and it holds nobody up when it goes.
        farm.world.sleep(3 * SECOND).await;
        let late = name("late");
        farm.mount(node).put(ROOT, &late, 0, content(0, 80)).await.unwrap();
        farm.mount(node).list(ROOT).await.unwrap();
        farm.world.kill(node);
        let removal = farm.writer.remove(ROOT, &late, false);
        assert_eq!(farm.world.timeout(200 * MILLI, removal).await, Some(Ok(())));
        farm.world.sleep(2 * MINUTE).await;
        farm.start(node);
        farm.set(node, Standing::Active).await;
        farm.expect("leading again", 20 * SECOND, |it| it.nodes[node.0 as usize].shards_led == 1)
            .await;
        assert!(farm.map().await.trios.values().all(|trio| trio.epoch == 1));
    });
}

#[test]
fn five_nodes_grow_to_twenty_and_even_out() {
    under_load(7, 5, async |farm| {
        for number in 5..20 {
            farm.add(Some(rack(number)));
            farm.world.sleep(SECOND).await;
        }
        farm.expect("even", 3 * MINUTE, is_even).await;
    });
}

#[test]
fn when_a_whole_trio_is_lost_only_its_files_fail_and_the_cluster_can_move_on() {
    let cluster = Cluster::new(8, 30);
    let (writer, world) = (cluster.mount(cluster.add(None)), cluster.world.clone());
    world.block_on(async {
        let map = cluster.map().await;
        let groups = || map.shards.values().map(|shard| &shard.seats).chain([&map.council]);
        let mut trios =
            map.trios.values().map(|it| it.members.iter().map(|it| it.node).collect::<Vec<_>>());
        let stops_a_group = |nodes: &Vec<_>| {
            groups().any(|it| it.members.iter().filter(|it| nodes.contains(&it.node)).count() == 3)
        };
        let doomed = trios.find(|nodes| !stops_a_group(nodes)).unwrap();
        let mut files = Vec::new();
        for number in 0..200 {
            let (mount, file) = (cluster.mount(doomed[number % 3]), name(&number.to_string()));
            files.push(mount.put(ROOT, &file, 0, content(number, 40_000)).await.unwrap());
        }
        doomed.iter().for_each(|&node| world.power_cut(node));
        world.sleep(10 * SECOND).await;
        let all = map.trios.keys().copied().collect::<Vec<_>>();
        cluster.ask(WriteOff { trios: all.clone() }).await;
        assert_eq!(cluster.status().await.safety, Safety::Unavailable, "it is too soon");
        world.sleep(MINUTE).await;
        cluster.ask(WriteOff { trios: all }).await;
        let status = cluster.status().await;
        assert!(doomed.iter().all(|it| status.nodes[it.0 as usize].holds_nothing()));
        // The new members count once they have compared lists and reported that.
        assert_eq!((status.trios_by_copies[0], status.trios_by_copies[1] > 0), (0, true));
        world.sleep(SECOND).await;
        assert!(crate::copies::has_three_copies(&cluster.status().await));
        world.sleep(10 * SECOND).await;
        assert_eq!(cluster.status().await.safety, Safety::Lost);
        let mut lost = 0;
        for (number, ino) in files.into_iter().enumerate() {
            match writer.get(ino).await {
                Ok(bytes) => assert!(bytes == content(number, 40_000)),
                Err(Errno::IO) => lost += 1,
                Err(other) => panic!("{other:?}"),
            }
        }
        assert!((1..30).contains(&lost), "{lost}");
    });
    world.shutdown();
}

#[test]
fn disks_of_different_sizes_fill_evenly() {
    under_load(9, 5, async |farm| {
        for node in (0..10).map(NodeId) {
            let capacity = if node.0 < 5 { 1 << 30 } else { 2 << 30 };
            let node = if node.0 < 5 { node } else { farm.add(Some(rack(node.0 as usize))) };
            farm.world.set_disk_faults(node, DiskFaults { capacity, ..DiskFaults::default() });
            farm.restart(node);
            farm.world.sleep(3 * SECOND).await;
        }
        let is_even = |status: &Status| {
            let stores = || status.nodes.iter().filter(|row| row.info.stores);
            let fill = |row: &NodeStatus| row.stored as f64 / row.info.capacity as f64;
            let mean = stores().map(|row| row.stored).sum::<u64>() as f64 / (15_u64 << 30) as f64;
            status.steady && stores().all(|row| (fill(row) - mean).abs() <= mean / 10.0)
        };
        farm.expect("even", 4 * MINUTE, is_even).await;
    });
}

#[test]
fn a_rebuild_over_a_slow_link_ends() {
    under_load(1, 5, async |farm| {
        for number in 0..30 {
            let file = name(&format!("large-{number}"));
            farm.writer.put(ROOT, &file, 0, content(number, 4 << 20)).await.unwrap();
        }
        let node = NodeId(3);
        farm.world.wipe(node);
        farm.world.throttle(node, 600_000);
        farm.start(node);
        farm.world.sleep(5 * SECOND).await;
        farm.expect_rebuilt_without(3 * MINUTE, &[]).await;
    });
}
