//! Disks that go back in time with no leader left to notice it (I8).

use baton_consensus::{Config, Error};
use baton_wire::NodeId;
use baton_world::Verdict;

use crate::cluster::{Cluster, FOUNDERS, MS, SECOND, ids, others};

/// A quiet group, its leader, and its followers.
fn settled(seed: u64) -> (Cluster, u32, [u32; 4]) {
    let cluster = Cluster::new(seed, 1, Config::default());
    cluster.settle(&FOUNDERS);
    let (_, leader) = cluster.await_leader(0);
    (cluster, leader, others(leader).try_into().unwrap())
}

fn cut_all_power(cluster: &Cluster) {
    ids(&FOUNDERS).into_iter().for_each(|node| cluster.world.power_cut(node));
    cluster.world.heal();
}

#[test]
fn a_write_survives_on_its_last_good_disk_though_that_starts_last() {
    for seed in 0..20 {
        let (cluster, leader, [old, good, c, d]) = settled(seed);
        let copies = [leader, old].map(|node| cluster.world.snapshot(NodeId(node)));
        cluster.world.isolate(&ids(&[c, d]));
        cluster.write(0, 3);
        cut_all_power(&cluster);
        cluster.world.roll_back(NodeId(old), &copies[1]);
        let is_wiped = seed % 2 == 0;
        match is_wiped {
            true => cluster.replace_disk(leader),
            false => cluster.world.roll_back(NodeId(leader), &copies[0]),
        }
        others(good).into_iter().for_each(|node| cluster.start(node));
        cluster.world.run_for(if is_wiped { 1500 * MS } else { 300 * MS });
        cluster.start(good);
        cluster.settle(&FOUNDERS);
    }
}

#[test]
fn an_old_disk_waits_for_the_other_holders_of_a_write_however_late_they_are() {
    let (cluster, leader, [old, good, c, d]) = settled(0);
    let copy = cluster.world.snapshot(NodeId(old));
    cluster.world.isolate(&ids(&[c, d]));
    cluster.write(0, 3);
    cut_all_power(&cluster);
    cluster.world.roll_back(NodeId(old), &copy);
    [old, c, d].into_iter().for_each(|node| cluster.start(node));
    cluster.world.run_for(600 * SECOND);
    assert_eq!(cluster.group(old, 0).unwrap().on_probation().map(|it| it.len()), Some(2));
    [leader, good].into_iter().for_each(|node| cluster.start(node));
    cluster.settle(&FOUNDERS);
}

#[test]
fn four_voters_go_on_a_minute_after_the_last_of_them_started_and_lose_nothing_to_an_old_disk() {
    for seed in 0..10 {
        let (cluster, absent, [old, good, c, d]) = settled(seed);
        let copy = cluster.world.snapshot(NodeId(old));
        cluster.world.isolate(&ids(&[c, d]));
        cluster.write(0, 3);
        cut_all_power(&cluster);
        cluster.world.roll_back(NodeId(old), &copy);
        [old, c, d].into_iter().for_each(|node| cluster.start(node));
        cluster.world.run_for(90 * SECOND);
        cluster.start(good);
        cluster.world.run_for(59 * SECOND);
        assert_eq!(cluster.claimants(0), []);
        assert!(cluster.write(0, 1) < 10 * SECOND);
        cluster.start(absent);
        cluster.settle(&FOUNDERS);
    }
}

/// The leader sleeps with the old disk's acknowledgement, and wakes within reach of one follower.
fn expect_no_commit_with_a_forgotten_acknowledgement(others_restarted: usize) {
    let cluster = Cluster::new(0, 1, Config { has_spares: false, ..Config::default() });
    cluster.settle(&FOUNDERS);
    let (world, (term, leader)) = (&cluster.world, cluster.await_leader(0));
    let [old, b, c, loyal] = others(leader).try_into().unwrap();
    let copy = world.snapshot(NodeId(old));
    world.isolate(&ids(&[leader, old]));
    let mut writing = Box::pin(cluster.try_write(leader, 0, 8));
    assert_eq!(world.block_on(world.timeout(50 * MS, &mut writing)), None);
    world.pause(NodeId(leader));
    world.roll_back(NodeId(old), &copy);
    world.heal_between(&ids(&[old]), &ids(&[b, c, loyal]));
    cluster.start(old);
    for node in [b, c].into_iter().take(others_restarted) {
        world.power_cut(NodeId(node));
        cluster.start(node);
    }
    if others_restarted > 0 {
        world.run_for(30 * SECOND);
    }
    let votes = |node| cluster.group(node, 0).is_some_and(|it| it.on_probation().is_none());
    cluster.await_that("the end of the wait", || [old, b, c].into_iter().all(votes));

    world.isolate(&ids(&[loyal]));
    cluster.await_that("a successor", || cluster.claimants(0).iter().any(|it| it.0 > term));
    world.isolate(&ids(&[leader]));
    world.heal_between(&ids(&[leader]), &ids(&[loyal]));
    world.resume(NodeId(leader));
    assert!(!world.block_on(writing));
}

#[test]
fn a_leader_that_four_voters_went_on_without_cannot_commit_with_a_forgotten_acknowledgement() {
    expect_no_commit_with_a_forgotten_acknowledgement(2);
}

#[test]
fn a_leader_that_slept_through_one_restart_cannot_commit_with_a_forgotten_acknowledgement() {
    expect_no_commit_with_a_forgotten_acknowledgement(0);
}

/// The candidate sleeps with the old disk's vote. Its request reaches a third voter only after the
/// leader has committed more with that disk.
#[test]
fn a_candidate_cannot_win_with_a_vote_that_a_disk_has_forgotten() {
    let (cluster, leader, [candidate, old, late, _]) = settled(0);
    let (world, copy) = (&cluster.world, cluster.world.snapshot(NodeId(old)));
    let filter = move |is_old_heard: bool| {
        world.set_filter(move |packet| match (packet.from.node.0, packet.to.node.0) {
            link if link == (candidate, late) => Verdict::Hold,
            link if link == (candidate, old) => Verdict::Pass,
            link if link.0 == candidate || link == (leader, late) => Verdict::Drop,
            link if link == (old, leader) && !is_old_heard => Verdict::Drop,
            _ => Verdict::Pass,
        });
    };
    filter(false);
    cluster.group(leader, 0).unwrap().transfer(Some(NodeId(candidate)));
    cluster.await_that("the candidacy", || !world.held().is_empty());
    world.run_for(30 * MS);
    world.pause(NodeId(candidate));
    world.roll_back(NodeId(old), &copy);
    filter(true);
    cluster.start(old);
    assert!(world.block_on(cluster.try_write(leader, 0, 8)));

    world.release_held();
    world.resume(NodeId(candidate));
    world.run_for(30 * MS);
    world.clear_filter();
    world.release_held();
    world.run_for(SECOND);
    assert_eq!(
        FOUNDERS.map(|node| cluster.failure(node).map(|it| it.to_string())),
        [const { None }; 5]
    );
    cluster.settle(&FOUNDERS);
}

#[test]
fn an_empty_disk_is_not_one_of_the_four_voters_that_may_go_on() {
    let (cluster, late, [old, wiped, c, d]) = settled(0);
    let copy = cluster.world.snapshot(NodeId(old));
    cluster.world.isolate(&ids(&[c, d]));
    cluster.write(0, 3);
    cut_all_power(&cluster);
    cluster.world.roll_back(NodeId(old), &copy);
    cluster.replace_disk(wiped);
    others(late).into_iter().for_each(|node| cluster.start(node));
    cluster.world.run_for(600 * SECOND);
    assert_eq!(cluster.group(c, 0).unwrap().on_probation(), Some(ids(&[late])));
    cluster.start(late);
    cluster.settle(&FOUNDERS);
}

#[test]
fn a_replica_that_has_forgotten_a_term_does_not_follow_the_leader_before_it() {
    let (cluster, deposed, [a, b, c, loyal]) = settled(1);
    let copies = [a, b, c].map(|node| (node, cluster.world.snapshot(NodeId(node))));
    cluster.world.isolate(&ids(&[deposed, loyal]));
    cluster.world.pause(NodeId(deposed));
    cluster.await_that("a successor", || cluster.claimants(0).len() == 2);
    let (_, successor) = cluster.claimants(0)[1];
    assert!(cluster.world.block_on(cluster.try_write(successor, 0, 8)));

    cluster.world.kill(NodeId(successor));
    let (old, copy) = copies.iter().find(|(node, _)| *node != successor).unwrap();
    cluster.world.roll_back(NodeId(*old), copy);
    cluster.start(*old);
    cluster.world.heal_between(&ids(&[*old]), &ids(&[deposed, loyal]));
    cluster.world.resume(NodeId(deposed));
    assert!(!cluster.world.block_on(cluster.try_write(deposed, 0, 8)));
}

#[test]
fn a_longer_log_that_has_died_is_waited_for_until_it_is_given_up_on() {
    let (cluster, leader, followers) = settled(2);
    cluster.world.isolate(&ids(&[leader]));
    assert!(!cluster.world.block_on(async {
        let writing = cluster.world.timeout(50 * MS, cluster.try_write(leader, 0, 8));
        writing.await.unwrap_or(false)
    }));
    cut_all_power(&cluster);
    FOUNDERS.into_iter().for_each(|node| cluster.start(node));
    cluster.world.run_for(200 * MS);
    [leader, followers[0]].into_iter().for_each(|node| cluster.world.power_cut(NodeId(node)));
    cluster.world.run_for(60 * SECOND);
    assert_eq!(cluster.claimants(0), []);
    cluster.carry_on_without(&[leader, followers[0]]);
    assert!(cluster.await_that("a leader", || !cluster.claimants(0).is_empty()) < 5 * SECOND);
}

/// An old disk votes without the only two that have the entries. In one case it leads the same term
/// twice, so no term tells.
#[test]
fn replicas_that_have_come_to_differ_stop_and_say_so() {
    for forgets_a_term in [false, true] {
        let (cluster, leader, [old, good, c, d]) = settled(3);
        let copy = cluster.world.snapshot(NodeId(old));
        cluster.world.isolate(&ids(&[c, d]));
        if forgets_a_term {
            cluster.group(leader, 0).unwrap().transfer(Some(NodeId(old)));
            cluster.await_that("the hand-over", || cluster.claimants(0) == [(3, old)]);
        }
        cluster.write(0, 3);
        cluster.world.run_for(SECOND);

        cluster.world.heal();
        cluster.world.isolate(&ids(&[leader, good]));
        cluster.world.roll_back(NodeId(old), &copy);
        cluster.start(old);
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.claimants(0), []);
        cluster.group(old, 0).unwrap().waive_probation();
        cluster.forget_promises();
        cluster.world.run_for(5 * SECOND);
        assert_eq!(cluster.await_leader(0).0, 3);
        cluster.write(0, 3);
        cluster.world.heal();
        let has_stopped = |node| matches!(cluster.failure(node), Some(Error::Forked { .. }));
        cluster.await_that("the alarm", || has_stopped(leader) && has_stopped(good));
    }
}

/// The absent two have been through elections that the old disk has forgotten.
#[test]
fn what_is_written_after_going_on_without_two_outranks_the_logs_that_they_bring_back() {
    let (cluster, leader, [old, good, c, d]) = settled(3);
    let copy = cluster.world.snapshot(NodeId(old));
    cluster.world.isolate(&ids(&[c, d]));
    for (from, to) in [(leader, good), (good, leader), (leader, good)] {
        cluster.group(from, 0).unwrap().transfer(Some(NodeId(to)));
        cluster.await_that(
            "the hand-over",
            || matches!(cluster.claimants(0)[..], [(_, it)] if it == to),
        );
        cluster.write(0, 1);
        cluster.world.run_for(SECOND);
    }
    cluster.world.heal();
    cluster.world.isolate(&ids(&[leader, good]));
    cluster.world.roll_back(NodeId(old), &copy);
    cluster.start(old);
    cluster.carry_on_without(&[leader, good]);
    cluster.forget_promises();
    cluster.write(0, 3);

    cluster.world.heal();
    let has_stopped = |node| matches!(cluster.failure(node), Some(Error::Forked { .. }));
    cluster.await_that("the alarm", || has_stopped(leader) && has_stopped(good));
    assert!(![old, c, d].into_iter().any(has_stopped));
    cluster.write(0, 3);
}
