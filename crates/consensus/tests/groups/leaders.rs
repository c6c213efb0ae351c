//! Elections, commits and reads.

use std::{cell::Cell, time::Duration};

use baton_consensus::{Config, NotLeader};
use baton_wire::NodeId;
use baton_world::{DiskFaults, Verdict, Weather};
use futures::future::join_all;

use crate::{
    cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, ids, others},
    ledger::{Write, count},
};

fn slow_disk(cluster: &Cluster, node: u32, latency: Duration) {
    let faults = DiskFaults { latency: latency..latency + MS, ..DiskFaults::default() };
    cluster.world.set_disk_faults(NodeId(node), faults);
}

#[test]
fn a_dead_leader_is_replaced_within_about_a_second() {
    let mut times: Vec<_> = (0..100)
        .map(|seed| {
            let cluster = Cluster::new(seed, 1, Config::default());
            cluster.write(0, 3);
            cluster.world.power_cut(NodeId(cluster.await_leader(0).1));
            let time = cluster.write(0, 1);
            cluster.world.shutdown();
            time
        })
        .collect();
    times.sort();
    println!("failover: least {:?}, median {:?}, most {:?}", times[0], times[50], times[99]);
    assert!(times[50] < 800 * MS && times[94] < SECOND && times[99] < 2 * SECOND, "{times:?}");
}

#[test]
fn a_group_that_has_long_been_idle_is_quieter_and_still_fails_over() {
    for seed in 0..30 {
        let cluster = Cluster::new(seed, 1, Config::default());
        let (world, before) = (&cluster.world, cluster.await_leader(0));
        world.run_for(12 * SECOND);
        world.reset_counters();
        world.run_for(20 * SECOND);
        assert!(world.counters().packets <= (51 + 26) * 4, "{:?}", world.counters());
        assert_eq!(cluster.await_leader(0), before);
        world.power_cut(NodeId(before.1));
        let time = cluster.write(0, 1);
        assert!(time < 2100 * MS, "seed {seed}: {time:?}");
        world.shutdown();
    }
}

#[test]
fn a_leader_whose_process_dies_is_replaced_at_once() {
    for seed in 0..100 {
        let cluster = Cluster::new(seed, 1, Config::default());
        cluster.world.run_for(SECOND);
        cluster.write(0, 3);
        cluster.world.kill(NodeId(cluster.await_leader(0).1));
        let time = cluster.write(0, 1);
        assert!(time < 70 * MS, "seed {seed}: {time:?}");
        cluster.world.shutdown();
    }
}

#[test]
fn broken_connections_to_a_live_leader_cause_no_election() {
    for seed in 0..60 {
        let cluster = Cluster::new(seed, 1, Config::default());
        let before = cluster.await_leader(0);
        cluster.world.set_weather(Weather { loss: 0.02, reset: 1.0, ..Weather::default() });
        cluster.write(0, 2000);
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.await_leader(0), before, "seed {seed}");
        cluster.world.shutdown();
    }
}

#[test]
fn connections_that_keep_breaking_cause_no_storm() {
    const GROUPS: u32 = 5;
    let cluster = Cluster::new(0, GROUPS, Config::default());
    (0..GROUPS).for_each(|group| _ = cluster.await_leader(group));
    let packets = Cell::new(0);
    cluster.world.set_filter(move |_| {
        packets.update(|count| count + 1);
        assert!(packets.get() < 10_000);
        Verdict::Pass
    });
    let weather = Weather { loss: 0.2, reset: 1.0, duplication: 0.5, ..Weather::default() };
    cluster.world.set_weather(weather);
    cluster.world.run_for(10 * SECOND);
}

#[test]
fn a_commit_waits_for_the_third_disk_and_no_other() {
    let cluster = Cluster::new(1, 1, Config::default());
    let (_, leader) = cluster.await_leader(0);
    slow_disk(&cluster, leader, 5 * SECOND);
    slow_disk(&cluster, others(leader)[0], 5 * SECOND);
    assert!(cluster.write(0, 50) < 5 * MS);

    slow_disk(&cluster, others(leader)[1], 3 * SECOND);
    cluster.world.run_for(10 * MS);
    assert!(cluster.write(0, 1) >= 3 * SECOND);
}

#[test]
fn the_death_of_any_two_followers_delays_one_commit_by_milliseconds() {
    for (first, second) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        let cluster = Cluster::new(9, 1, Config::default());
        let followers = others(cluster.await_leader(0).1);
        cluster.write(0, 300);
        [first, second].into_iter().for_each(|at| cluster.world.power_cut(NodeId(followers[at])));
        assert!(cluster.write(0, 1000) < 7 * MS);
    }
}

#[test]
fn a_leader_whose_disk_is_stuck_hands_over_before_its_memory_fills() {
    let cluster = Cluster::new(1, 1, cramped());
    let (_, leader) = cluster.await_leader(0);
    slow_disk(&cluster, leader, 1000 * SECOND);
    assert!(cluster.write(0, 3000) < SECOND);
    assert_ne!(cluster.await_leader(0).1, leader);
}

#[test]
fn slow_disks_pauses_and_returning_followers_cause_no_election() {
    let cluster = Cluster::new(2, 1, Config::default());
    let (world, before) = (&cluster.world, cluster.await_leader(0));
    let follower = others(before.1)[0];

    world.pause(NodeId(follower));
    world.run_for(10 * SECOND);
    world.resume(NodeId(follower));

    world.isolate(&ids(&[follower]));
    world.run_for(10 * SECOND);
    world.heal();

    ids(&FOUNDERS).into_iter().for_each(|node| world.pause(node));
    world.run_for(10 * SECOND);
    ids(&FOUNDERS).into_iter().for_each(|node| world.resume(node));

    FOUNDERS.into_iter().for_each(|node| slow_disk(&cluster, node, 3 * SECOND));
    cluster.write(0, 3);
    assert_eq!(cluster.await_leader(0), before);
}

#[test]
fn a_deposed_leader_neither_confirms_nor_commits() {
    let cluster = Cluster::new(3, 1, Config::default());
    let (world, (term, old)) = (&cluster.world, cluster.await_leader(0));
    world.pause(NodeId(old));
    world.isolate(&ids(&[old]));
    cluster.await_that("a second leader", || cluster.claimants(0).len() == 2);
    assert!(world.block_on(cluster.try_write(cluster.claimants(0)[1].1, 0, 8)));
    world.resume(NodeId(old));

    let group = cluster.group(old, 0).unwrap();
    assert_eq!(group.leading(), Some(term));
    let proposal = group.propose(term, &Write { id: u64::MAX, padding: vec![] });
    assert_eq!(world.block_on(group.confirm(term)), Err(NotLeader));
    assert_eq!(world.block_on(proposal), Err(NotLeader));
}

#[test]
fn a_hand_over_that_fails_only_delays_proposals() {
    let cluster = Cluster::new(4, 1, Config::default());
    let (term, leader) = cluster.await_leader(0);
    let (group, heir) = (cluster.group(leader, 0).unwrap(), NodeId(others(leader)[0]));
    cluster.world.run_for(SECOND);
    cluster.world.power_cut(heir);
    group.transfer(Some(heir));
    let proposals = (0..3).map(|id| group.propose(term, &Write { id, padding: vec![] }));
    assert_eq!(cluster.world.block_on(join_all(proposals)), [Ok(1), Ok(2), Ok(3)]);
}

#[test]
fn a_hand_over_takes_milliseconds() {
    let cluster = Cluster::new(5, 1, Config::default());
    let (_, leader) = cluster.await_leader(0);
    let heir = others(leader)[2];
    cluster.world.run_for(SECOND);
    cluster.group(leader, 0).unwrap().transfer(Some(NodeId(heir)));
    assert!(cluster.write(0, 1) < 20 * MS);
    assert_eq!(cluster.await_leader(0).1, heir);
}

#[test]
fn groups_share_syncs_and_packets() {
    let cluster = Cluster::new(6, 20, Config::default());
    let world = &cluster.world;
    world.run_for(SECOND);
    world.reset_counters();
    world.run_for(10 * SECOND);
    let idle = world.counters();
    assert_eq!(idle.syncs, 0);
    // Between each ordered pair of nodes, a heartbeat every second tick and an answer every fourth.
    assert!(idle.packets <= (51 + 26) * 20, "{idle:?}");

    world.reset_counters();
    let write =
        |number: u32| cluster.try_write(cluster.claimants(number % 20)[0].1, number % 20, 8);
    assert!(world.block_on(join_all((0..200).map(write))).into_iter().all(|done| done));
    assert!(world.counters().syncs <= 5 * 4, "{:?}", world.counters());
}

#[test]
fn a_commit_takes_two_messages_two_answers_and_three_syncs() {
    let cluster = Cluster::new(7, 1, Config::default());
    cluster.world.run_for(SECOND);
    cluster.world.reset_counters();
    let began = cluster.world.now();
    cluster.write(0, 50);
    let ticks = (cluster.world.now() - began).as_millis() as u64 / 100 + 1;
    let counters = cluster.world.counters();
    assert!(
        counters.syncs <= 50 * 3 + ticks * 4 && counters.packets <= 50 * 4 + ticks * 16,
        "{counters:?}"
    );
}

#[test]
fn an_urgent_command_is_answered_before_the_rest_of_its_batch_is_applied() {
    for (urgent, applied_by_each_answer) in [(None, [3, 3, 3]), (Some(1), [2, 2, 3])] {
        let cluster = Cluster::new(0, 1, Config::default());
        let (node, world) = (cluster.await_leader(0).1, cluster.world.clone());
        let answers = cluster.as_leader(node, 0, async move |group, term| {
            let began = world.now();
            let propose = async |id| {
                let write = Write { id, padding: Vec::new() };
                group.propose_with(term, &write, urgent == Some(id)).await.unwrap();
                (count(group.table()), world.now() - began)
            };
            Some(join_all([0, 1, 2].map(propose)).await)
        });
        let (applied, waits): (Vec<_>, Vec<_>) =
            cluster.world.block_on(answers).unwrap().into_iter().unzip();
        assert_eq!(applied, applied_by_each_answer);
        assert!(waits[2] - waits[0] < MS / 10, "the last waited for a tick: {waits:?}");
    }
}
