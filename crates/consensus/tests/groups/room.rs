//! Replicas whose disks have no room for their tables.

use std::{cell::Cell, rc::Rc};

use baton_consensus::{Config, Group, Room, give_back_room};
use baton_wire::{NodeId, Role};
use baton_world::DiskFaults;

use crate::{
    cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, ids, others},
    disks::{STATE, contents},
    ledger::{ADD_BULK, BULK_BYTES, DELETE_BULK, Write},
};

fn is_hollow(cluster: &Cluster, node: u32) -> bool {
    cluster.group(node, 0).is_some_and(|group| group.is_hollow())
}

/// Gives the two followers that have dropped their tables, and the three nodes that have gone on.
fn with_two_hollow(seed: u64) -> (Cluster, Vec<u32>, Vec<u32>) {
    let cluster = Cluster::new(seed, 1, cramped());
    let hollow = others(cluster.await_leader(0).1)[..2].to_vec();
    cluster.write(0, 200);
    hollow.iter().for_each(|node| cluster.starve(*node, true));
    cluster.write(0, 1);
    cluster.await_that("hollow replicas", || hollow.iter().all(|it| is_hollow(&cluster, *it)));
    let whole = FOUNDERS.into_iter().filter(|node| !hollow.contains(node)).collect();
    (cluster, hollow, whole)
}

#[test]
fn a_replica_keeps_its_table_until_the_group_has_gone_on_without_it() {
    let cluster = Cluster::new(1, 1, cramped());
    cluster.write(0, 50);
    cluster.settle(&FOUNDERS);
    FOUNDERS.into_iter().for_each(|node| cluster.starve(node, true));
    cluster.world.run_for(30 * SECOND);
    assert!(FOUNDERS.into_iter().all(|node| !is_hollow(&cluster, node)));
}

#[test]
fn a_hollow_replica_asks_for_a_snapshot_although_it_has_missed_little() {
    let (cluster, hollow, _) = with_two_hollow(2);
    assert_eq!(cluster.group(hollow[0], 0).unwrap().on_probation(), Some(vec![]));
    hollow.iter().for_each(|node| cluster.starve(*node, false));
    cluster.settle(&FOUNDERS);
}

#[test]
fn hollow_replicas_elect_the_last_whole_one_after_a_power_cut() {
    for seed in 0..6 {
        let (cluster, hollow, whole) = with_two_hollow(seed);
        cluster.world.run_for(SECOND);
        FOUNDERS.into_iter().for_each(|node| cluster.world.power_cut(NodeId(node)));
        hollow.iter().for_each(|node| cluster.start(*node));
        cluster.world.run_for(5 * SECOND);
        assert!(hollow.iter().all(|node| is_hollow(&cluster, *node)));

        whole[1..].iter().for_each(|node| cluster.replace_disk(*node));
        whole.iter().for_each(|node| cluster.start(*node));
        assert_eq!(cluster.await_leader(0).1, whole[0]);
        cluster.settle(&FOUNDERS);
    }
}

/// The nodes take a moment to learn that they are needed. Checkpoints must then be small, since only
/// the ballast pays for them.
#[test]
fn a_group_goes_on_when_another_program_takes_every_disks_last_byte() {
    for is_needed_at_once in [true, false] {
        let cluster = Cluster::new(3, 1, Config::default());
        let fill = |is_needed| {
            let room = Room { free: 0, floor: 1 << 20, ballast: 0, is_needed, is_tight: false };
            FOUNDERS.into_iter().for_each(|node| cluster.set_room(node, room));
        };
        cluster.write(0, 1);
        fill(is_needed_at_once);
        cluster.world.run_for(3 * SECOND);
        fill(true);
        let before = FOUNDERS.map(|node| contents(&cluster, node, STATE));
        assert!(cluster.write(0, 200) < SECOND);
        cluster.world.run_for(SECOND);
        for (node, before) in FOUNDERS.into_iter().zip(before) {
            assert!(contents(&cluster, node, STATE) != before, "the debt was left to grow");
        }
        cluster.world.run_for(30 * SECOND);
        assert!(FOUNDERS.into_iter().all(|node| !is_hollow(&cluster, node)));
        cluster.settle(&FOUNDERS);
    }
}

/// A replica that has just started hears heartbeats without taking their term. If it went by them, it
/// would later plead with a leader that they have deposed, which would commit an entry of its own.
#[test]
fn a_plea_never_makes_a_deposed_leader_commit() {
    let cluster = Cluster::new(3, 1, cramped());
    let world = &cluster.world;
    cluster.settle(&FOUNDERS);
    let old = cluster.await_leader(0).1;
    let (starved, rest) = (others(old)[0], others(old)[1..].to_vec());

    // Two answers are not enough to end its probation, and it gets no more for now.
    world.kill(NodeId(starved));
    world.partition(&ids(&[starved]), &ids(&[old, rest[0]]));
    cluster.start(starved);
    world.run_for(SECOND);
    world.partition_one_way(&ids(&[starved]), &ids(&rest));

    world.isolate(&ids(&[old]));
    let (writer, is_acknowledged) = (cluster.clone(), Rc::new(Cell::new(false)));
    let outcome = is_acknowledged.clone();
    world.spawn(async move { outcome.set(writer.try_write(old, 0, 200).await) });
    world.run_for(20 * MS);
    world.pause(NodeId(old));

    world.heal_between(&ids(&[starved]), &ids(&rest));
    world.partition_one_way(&ids(&[starved]), &ids(&rest));
    cluster.starve(starved, true);
    world.run_for(15 * SECOND);
    cluster.starve(starved, false);

    world.partition(&ids(&[starved]), &ids(&rest));
    world.heal_between(&ids(&[starved]), &ids(&[old]));
    world.resume(NodeId(old));
    world.run_for(5 * SECOND);
    assert!(!is_acknowledged.get(), "a write was acknowledged that only one disk has");
    world.heal();
    cluster.settle(&FOUNDERS);
}

#[test]
fn a_replica_that_has_used_its_disks_last_byte_drops_its_table_too() {
    let cluster = Cluster::new(1, 1, cramped());
    let follower = others(cluster.await_leader(0).1)[0];
    cluster.write(0, 200);
    cluster.set_room(
        follower,
        Room { free: 0, floor: 1 << 20, ballast: 0, is_needed: false, is_tight: true },
    );
    cluster.write(0, 1);
    cluster.await_that("a hollow replica", || is_hollow(&cluster, follower));
}

fn propose(cluster: &Cluster, id: u64) {
    let write = async move |group: Group<_>, term| {
        group.propose(term, &Write { id, padding: Vec::new() }).await.ok()
    };
    cluster.world.block_on(cluster.as_leader(cluster.await_leader(0).1, 0, write)).unwrap();
}

fn leave_free(cluster: &Cluster, node: u32, free: u64) {
    let space = cluster.world.disk(NodeId(node)).space().unwrap();
    let capacity = space.total - space.free + free;
    cluster.world.set_disk_faults(NodeId(node), DiskFaults { capacity, ..Default::default() });
}

#[test]
fn a_node_that_starts_on_a_full_disk_gives_its_free_pages_back() {
    let cluster = Cluster::new(1, 1, Config::default());
    let (world, node) = (&cluster.world, NodeId(0));
    leave_free(&cluster, 0, BULK_BYTES as u64 / 2);
    propose(&cluster, ADD_BULK);
    cluster.await_that("a checkpoint that fails", || cluster.failure(0).is_some());
    world.kill(node);
    // redb may still owe a few pages of its own.
    leave_free(&cluster, 0, 64 << 10);
    let host = world.host(node, Role::Shard);
    let own = host.clone();
    let giving = async move { give_back_room(&own, "groups", &Config::default()).await };
    world.block_on(world.run_on(&host, giving)).unwrap();
    assert!(world.disk(node).space().unwrap().free > BULK_BYTES as u64 / 4);
    world.kill(node);
    world.set_disk_faults(node, DiskFaults::default());
    cluster.start(0);
    cluster.settle(&FOUNDERS);
}

/// Release 0.4.0 logged such entries.
#[test]
fn a_group_outlasts_an_entry_that_no_disk_can_save_until_another_undoes_it() {
    let cluster = Cluster::new(1, 1, Config::default());
    let (world, free) = (&cluster.world, BULK_BYTES as u64 / 2);
    for node in FOUNDERS {
        leave_free(&cluster, node, free);
        cluster.set_room(node, Room { free, floor: 1 << 20, is_needed: true, ..Room::default() });
    }
    propose(&cluster, ADD_BULK);
    world.run_for(5 * SECOND);
    FOUNDERS.into_iter().for_each(|node| world.kill(NodeId(node)));
    FOUNDERS.into_iter().for_each(|node| cluster.start(node));
    world.run_for(120 * SECOND);
    assert!(FOUNDERS.into_iter().all(|node| cluster.failure(node).is_none()));
    cluster.write(0, 20);

    let before = FOUNDERS.map(|node| contents(&cluster, node, STATE));
    propose(&cluster, DELETE_BULK);
    world.run_for(120 * SECOND);
    assert!((0..5).all(|node| contents(&cluster, node as u32, STATE) != before[node]));
    cluster.settle(&FOUNDERS);
}
