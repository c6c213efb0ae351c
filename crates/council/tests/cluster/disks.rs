//! A replica with an empty or rolled-back disk neither votes nor answers (I8).

use std::{cell::Cell, rc::Rc};

use baton_council::{Error, Founder};
use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    Address, NodeId, Role, ShardId,
    admin::{CarryOn, GetAwaited, SetStanding},
    council::{Announce, DiskFailed, DiskRolledBack, ReportComplete, ReportSeats},
    map::Standing,
};
use baton_world::{DiskFaults, Verdict, World};

use crate::harness::{CLUSTER, Cluster, secs};

const CONSENSUS_METHODS: std::ops::Range<u16> = 500..600;

fn nodes(count: u32) -> impl Iterator<Item = NodeId> {
    (0..count).map(NodeId)
}

/// The node's first map gives it nothing that its old disk held.
fn assert_starts_afresh(cluster: &Cluster, node: NodeId) {
    cluster.wait_until("it is back", 5.0, |it| it.followers.borrow().contains_key(&node));
    let map = cluster.followers.borrow()[&node].get().clone();
    let first_serial = map.nodes[&node].first_serial;
    let seats = || map.shards.values().map(|shard| &shard.seats).chain([&map.council]);
    assert!(seats().flat_map(|it| &it.founders).all(|replica| replica.serial < first_serial));
    let mut wanted = seats().flat_map(|it| &it.wanted).filter(|replica| replica.node == node);
    assert!(wanted.clone().count() > 0 && wanted.all(|replica| replica.serial >= first_serial));
    for trio in map.trios.values() {
        assert!(trio.members.iter().all(|it| it.node != node || !it.complete && trio.epoch > 1));
    }
}

fn await_whole_council(cluster: &Cluster) {
    cluster.wait_until("the council has its five voters", 10.0, |it| {
        let council = it.map().council;
        council.members.len() == 5 && council.wanted.iter().all(|it| council.members.contains(it))
    });
}

/// Speaks for the shards and the node's store. Until they have, no third disk can be spared.
fn report_rebuilt(cluster: &Cluster, node: NodeId) {
    let map = cluster.map();
    for (&shard, info) in &map.shards {
        let (generation, voters) = (info.seats.generation, info.seats.wanted.clone());
        let (index, learners) = (map.version, Vec::new());
        cluster
            .ask(Role::Shard, &ReportSeats { shard, term: 1, index, generation, voters, learners });
    }
    let store = Rpc::new(cluster.world.host(node, Role::Store));
    let link = CouncilLink::new(store, &[(cluster.leader(), String::new())]);
    for (&trio, info) in &map.trios {
        cluster.world.block_on(link.call(&ReportComplete { trio, epoch: info.epoch }));
    }
}

/// Checks that the seats which can vote wait for just these nodes, and tells them not to.
fn carry_on(cluster: &Cluster, without: &[NodeId]) {
    let (world, order) = (&cluster.world, CarryOn { without: without.into() });
    let operator = Rpc::new(world.host(NodeId(9001), Role::Admin));
    for node in nodes(5).filter(|node| !without.contains(node)) {
        let awaited = world.block_on(operator.call(node, &GetAwaited, secs(1.0))).unwrap();
        assert!(awaited.nodes.is_empty() || awaited.nodes == without, "{awaited:?}");
        world.block_on(operator.call(node, &order, secs(1.0))).unwrap();
    }
}

fn count_votes_of(cluster: &Cluster, node: NodeId) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    cluster.world.set_filter(move |sent| {
        let is_raft = sent.from.node == node && CONSENSUS_METHODS.contains(&sent.method());
        counter.set(counter.get() + u32::from(is_raft));
        Verdict::Pass
    });
    count
}

#[test]
fn fewer_than_five_cannot_found_a_cluster_and_no_disk_is_founded_twice() {
    let disk = World::new(0).disk(NodeId(0));
    let founder = |node| Founder { node, endpoint: String::new(), rack: String::new() };
    let founders: Vec<_> = nodes(5).map(founder).collect();
    let refusal = baton_council::found(&*disk, CLUSTER, &founders[..4]).unwrap_err();
    assert!(refusal.to_string().contains("at least 5 storage nodes"));
    baton_council::found(&*disk, CLUSTER, &founders).unwrap();
    assert!(baton_council::found(&*disk, CLUSTER, &founders).is_err());
}

#[test]
fn each_seat_in_turn_is_wiped_and_rejoins_as_a_new_replica() {
    let mut cluster = Cluster::start(1, 5);
    for node in nodes(5) {
        cluster.world.wipe(node);
        cluster.boot(node);
        assert_starts_afresh(&cluster, node);
        await_whole_council(&cluster);
        report_rebuilt(&cluster, node);
    }
    assert!(cluster.map().council.members.iter().all(|replica| replica.serial > 5));
}

#[test]
fn a_copy_taken_before_the_last_start_is_caught_at_once() {
    let mut cluster = Cluster::start(2, 6);
    let node = NodeId(5);
    cluster.world.kill(node);
    let copy = cluster.world.snapshot(node);
    cluster.boot(node);
    cluster.wait_until("it is back", 2.0, |it| it.followers.borrow().contains_key(&node));
    cluster.world.roll_back(node, &copy);
    cluster.boot(node);
    assert_starts_afresh(&cluster, node);
}

#[test]
fn restarting_an_old_copy_again_and_again_does_not_make_it_current() {
    let mut cluster = Cluster::start(3, 6);
    let (node, copy) = (cluster.other_seats()[0], cluster.world.snapshot(cluster.other_seats()[0]));
    cluster.world.run_for(secs(6.0));
    cluster.world.roll_back(node, &copy);
    cluster.world.isolate(&[node]);
    let votes = count_votes_of(&cluster, node);
    for _ in 0..10 {
        cluster.boot(node);
        cluster.world.run_for(secs(3.0));
        assert!(!cluster.followers.borrow().contains_key(&node));
        cluster.world.kill(node);
    }
    assert_eq!(votes.get(), 0);
    cluster.world.heal();
    cluster.boot(node);
    assert_starts_afresh(&cluster, node);
    await_whole_council(&cluster);
}

#[test]
fn after_a_power_cut_of_all_the_cluster_returns_unaided_or_with_seats_dead_when_told_to() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(seed, 6);
        cluster.world.run_for(cluster.world.rng().duration(secs(0.0)..secs(5.0)));
        assert!(
            cluster.ask(Role::Shard, &Announce { shard: ShardId(1), term: 7, index: 0 }).is_some()
        );
        nodes(6).for_each(|node| cluster.world.power_cut(node));
        let returning = || nodes(6).skip(seed as usize % 3);
        returning().for_each(|node| cluster.boot(node));
        let dead: Vec<_> = nodes(seed as u32 % 3).collect();
        if !dead.is_empty() {
            cluster.world.run_for(secs(60.0));
            assert!(returning().all(|node| !cluster.is_up(node)), "seed {seed}");
            carry_on(&cluster, &dead);
        }
        cluster.wait_until("all are back", 7.0, |it| returning().all(|node| it.is_up(node)));
        let map = cluster.map();
        assert_eq!(map.shards[&ShardId(1)].term, 7);
        assert!(map.nodes.values().all(|info| info.first_serial == 0), "seed {seed}");
    }
}

#[test]
fn a_rolled_back_seat_does_not_vote_even_after_a_power_cut_of_all() {
    let mut cluster = Cluster::start(4, 5);
    let (node, copy) = (NodeId(0), cluster.world.snapshot(NodeId(0)));
    cluster.world.run_for(secs(6.0));
    nodes(5).for_each(|node| cluster.world.power_cut(node));
    cluster.world.roll_back(node, &copy);
    let votes = count_votes_of(&cluster, node);
    nodes(3).for_each(|node| cluster.boot(node));
    cluster.world.run_for(secs(20.0));
    assert_eq!(votes.get(), 0);
    assert!(nodes(3).all(|node| !cluster.followers.borrow().contains_key(&node)));
    cluster.boot(NodeId(3));
    cluster.world.run_for(secs(20.0));
    assert!(votes.get() == 0 && !cluster.is_up(NodeId(3)));
    carry_on(&cluster, &[NodeId(4)]);
    cluster.wait_until("a council forms", 8.0, |it| it.is_up(NodeId(3)));
    assert_starts_afresh(&cluster, node);
}

#[test]
fn a_seat_whose_log_alone_is_gone_starts_afresh() {
    let mut cluster = Cluster::start(5, 5);
    let node = NodeId(2);
    cluster.world.run_for(secs(3.0));
    cluster.world.kill(node);
    for (path, _) in cluster.world.files(node).iter().filter(|it| it.0.starts_with("council/log")) {
        cluster.world.disk(node).remove(path).unwrap();
    }
    cluster.boot(node);
    assert_starts_afresh(&cluster, node);
    await_whole_council(&cluster);
}

#[test]
fn a_power_cut_at_any_write_of_a_start_does_not_condemn_the_disk() {
    let mut cluster = Cluster::start(6, 6);
    for node in [cluster.other_seats()[0], NodeId(5)] {
        for writes in 0..25 {
            cluster.world.power_cut(node);
            cluster.world.power_cut_after(node, writes);
            cluster.boot(node);
            cluster.world.run_for(secs(1.5));
        }
        cluster.world.power_cut(node);
        cluster.boot(node);
        cluster.wait_until("it is back", 3.0, |it| it.is_up(node));
        assert_eq!(cluster.map().nodes[&node].first_serial, 0);
    }
}

#[test]
fn a_failed_disk_takes_its_node_out_and_the_cluster_goes_on() {
    let cluster = Cluster::start(7, 6);
    let (told, failing) = (NodeId(5), cluster.leader());
    let agent = Address { node: told, role: Role::Council };
    Rpc::new(cluster.world.host(told, Role::Store))
        .cast(agent, &DiskFailed { cause: "sync: EIO".into() });
    cluster.world.set_disk_faults(failing, DiskFaults { sync_errors: 1.0, ..Default::default() });
    cluster.wait_until("both stop", 5.0, |it| it.exits.borrow().len() == 2);
    assert!(cluster.exits.borrow().values().all(|exit| matches!(exit, Error::Disk(_))));
    assert_ne!(cluster.leader(), failing);
}

#[test]
fn another_nodes_disk_is_refused() {
    let mut cluster = Cluster::start(8, 7);
    cluster.world.roll_back(NodeId(6), &cluster.world.snapshot(NodeId(5)));
    cluster.boot(NodeId(6));
    cluster.wait_until("it stops", 1.0, |it| !it.exits.borrow().is_empty());
    assert!(matches!(cluster.exits.borrow()[&NodeId(6)], Error::ForeignDisk(NodeId(5))));
}

#[test]
fn a_rollback_that_a_replica_notices_later_renews_the_disk_once() {
    let cluster = Cluster::start(9, 5);
    let node = cluster.other_seats()[0];
    let replica = *cluster.map().council.members.iter().find(|it| it.node == node).unwrap();
    let store = Rpc::new(cluster.world.host(node, Role::Store));
    for _ in 0..20 {
        store.cast(Address { node, role: Role::Council }, &DiskRolledBack { replica });
        cluster.world.run_for(secs(0.1));
    }
    assert_starts_afresh(&cluster, node);
    await_whole_council(&cluster);
    assert!(cluster.map().trios.values().all(|trio| trio.epoch <= 2));
    assert!(cluster.exits.borrow().is_empty());
}

#[test]
fn a_disk_whose_store_alone_is_gone_starts_afresh() {
    let mut cluster = Cluster::start(10, 6);
    let (node, disk) = (NodeId(5), cluster.world.disk(NodeId(5)));
    // Any entry of that name will do, and the simulated disk can remove only files.
    disk.open("store", true).unwrap();
    cluster.world.run_for(secs(3.0));
    cluster.world.kill(node);
    disk.remove("store").unwrap();
    cluster.boot(node);
    assert_starts_afresh(&cluster, node);
}

#[test]
fn a_seat_that_missed_a_change_of_seats_is_vouched_for_by_the_newcomer() {
    for boots_late in [false, true] {
        let mut cluster = Cluster::start(11, 6);
        let [absent, leaving, wiped, kept] = cluster.other_seats()[..] else { panic!() };
        let (leader, newcomer) = (cluster.leader(), NodeId(5));
        cluster.world.run_for(secs(1.0));
        let drain = SetStanding { node: leaving, standing: Standing::Draining };
        assert_eq!(cluster.ask(Role::Admin, &drain), Ok(()));
        cluster.world.power_cut(absent);
        cluster.world.run_for(secs(6.0));
        assert!(cluster.map().council.members.iter().all(|seat| seat.node != leaving));
        nodes(6).for_each(|node| cluster.world.power_cut(node));
        [leader, wiped].into_iter().for_each(|node| cluster.world.wipe(node));
        nodes(6).filter(|&node| node != absent).for_each(|node| cluster.boot(node));
        cluster.world.run_for(secs(if boots_late { 10.0 } else { 0.0 }));
        cluster.boot(absent);
        cluster.wait_until("a council forms", 10.0, |it| it.is_up(kept) && it.is_up(newcomer));
    }
}

#[test]
fn a_leader_that_nobody_has_on_disk_is_found_after_a_power_cut() {
    for seed in 0..40 {
        let mut cluster = Cluster::start(seed, 7);
        for node in cluster.other_seats().into_iter().take(2) {
            let drain = SetStanding { node, standing: Standing::Draining };
            assert_eq!(cluster.ask(Role::Admin, &drain), Ok(()));
        }
        cluster.wait_until("seats move", 3.0, |it| it.map().council.members.len() > 5);
        cluster.world.run_for(cluster.world.rng().duration(secs(0.0)..secs(0.6)));
        nodes(7).for_each(|node| cluster.world.power_cut(node));
        nodes(7).for_each(|node| cluster.boot(node));
        cluster.wait_until("all are back", 8.0, |it| nodes(7).all(|node| it.is_up(node)));
    }
}

#[test]
fn a_seat_that_missed_a_change_of_seats_is_vouched_for_by_a_newcomer_that_never_stopped() {
    let mut cluster = Cluster::start(12, 6);
    let [absent, leaving, a, b] = cluster.other_seats()[..] else { panic!() };
    cluster.world.run_for(secs(1.0));
    cluster.world.power_cut(absent);
    let drain = SetStanding { node: leaving, standing: Standing::Draining };
    assert_eq!(cluster.ask(Role::Admin, &drain), Ok(()));
    cluster.world.run_for(secs(6.0));
    assert!(cluster.map().council.members.iter().all(|seat| seat.node != leaving));
    [a, b].into_iter().for_each(|node| cluster.world.wipe(node));
    [a, b, absent].into_iter().for_each(|node| cluster.boot(node));
    cluster.wait_until("all are back", 10.0, |it| nodes(6).all(|node| it.is_up(node)));
}
