//! Only silence, or the node's own restart, ends a session.

use baton_wire::{
    Level, NodeId, Role,
    admin::Evict,
    council::{Join, Joined, Renew},
    timing::LEASE,
};
use baton_world::DiskFaults;

use crate::harness::{Cluster, OUTSIDER, secs};

#[test]
fn a_new_cluster_is_ready_within_a_second() {
    for seed in 0..10 {
        let cluster = Cluster::start(seed, 8);
        assert!(cluster.world.now() < secs(1.0), "seed {seed}: {:?}", cluster.world.now());
        assert_eq!(cluster.map().shards.len(), 8);
    }
}

#[test]
fn a_dead_node_is_marked_silent_then_expired_and_that_settles() {
    let cluster = Cluster::start(1, 7);
    let (node, session) = (NodeId(6), cluster.session(NodeId(6)));
    cluster.world.power_cut(node);
    let silent = cluster.wait_until("silent", 2.5, |it| it.map().nodes[&node].silent);
    let expired = cluster.wait_until("expired", 9.0, |it| it.map().has_expired(session));
    assert!(silent + expired > LEASE - secs(0.5));
    cluster.wait_until("settled", 0.2, |it| it.map().expiry_settled == 1);
}

#[test]
fn the_leaders_death_expires_it_alone_and_in_time() {
    for seed in 0..10 {
        let cluster = Cluster::start(seed, 6);
        let leader = cluster.leader();
        cluster.world.power_cut(leader);
        cluster.wait_until("settled", 12.0, |it| it.map().expiry_settled == 1);
        cluster.world.run_for(secs(15.0));
        assert!(cluster.map().has_expired(cluster.session(leader)));
        assert_eq!(cluster.map().expiry, 1);
    }
}

#[test]
fn a_council_that_was_paused_expires_nobody_on_that_account() {
    let cluster = Cluster::start(2, 7);
    // With every seat paused no election replaces the leader, and it wakes to a long silence.
    (0..5).for_each(|node| cluster.world.pause_role(NodeId(node), Role::Council));
    cluster.world.partition(&[NodeId(5), NodeId(6)], &(0..5).map(NodeId).collect::<Vec<_>>());
    cluster.world.run_for(secs(30.0));
    (0..5).for_each(|node| cluster.world.resume_role(NodeId(node), Role::Council));
    cluster.world.run_for(secs(1.0));
    cluster.world.heal();
    cluster.world.run_for(secs(15.0));
    assert_eq!(cluster.map().expiry, 0);
}

#[test]
fn a_node_that_reaches_one_seat_keeps_its_window() {
    for (seed, one_way) in (0..8).zip([false, true].into_iter().cycle()) {
        let cluster = Cluster::start(seed, 7);
        let (node, mut cut) = (NodeId(6), cluster.other_seats());
        cut[seed as usize / 2] = cluster.leader();
        cluster.world.partition_one_way(&[node], &cut);
        if !one_way {
            cluster.world.partition_one_way(&cut, &[node]);
        }
        cluster.world.run_for(secs(5.0));
        for _ in 0..300 {
            cluster.world.run_for(secs(0.1));
            assert!(cluster.has_window(node), "seed {seed} at {:?}", cluster.world.now());
        }
        assert_eq!(cluster.map().expiry, 0);
        assert!(!cluster.map().nodes[&node].silent);
    }
}

#[test]
fn a_flapping_link_expires_nobody() {
    for seed in 0..5 {
        let cluster = Cluster::start(seed, 7);
        let mut rng = cluster.world.rng();
        for _ in 0..30 {
            cluster.world.isolate(&[NodeId(seed as u32 + 2)]);
            cluster.world.run_for(rng.duration(secs(0.2)..secs(3.0)));
            cluster.world.heal();
            cluster.world.run_for(rng.duration(secs(0.7)..secs(1.5)));
        }
        assert_eq!(cluster.map().expiry, 0, "seed {seed}");
    }
}

#[test]
fn a_leader_with_a_very_slow_disk_cuts_nobody_off_and_hands_over() {
    let cluster = Cluster::start(3, 6);
    let slow = cluster.leader();
    cluster
        .world
        .set_disk_faults(slow, DiskFaults { latency: secs(2.0)..secs(4.0), ..Default::default() });
    for _ in 0..60 {
        cluster.world.run_for(secs(1.0));
        assert!(cluster.followers.borrow().values().all(|watch| !watch.is_cut_off()));
    }
    assert_eq!(cluster.map().expiry, 0);
    assert!((0..6).all(|node| cluster.has_window(NodeId(node))));
}

#[test]
fn a_restart_expires_the_old_session_which_settles_only_after_its_window() {
    let mut cluster = Cluster::start(4, 6);
    let (node, old) = (NodeId(5), cluster.mounts[&NodeId(5)].clone());
    cluster.world.kill(node);
    cluster.boot(node);
    cluster.wait_until("rejoined", 1.0, |it| it.is_up(node));
    assert!(cluster.map().has_expired(old.session.get().unwrap()));
    cluster.wait_until("settled", 2.5, |it| it.map().expiry_settled == 1);
    assert!(cluster.world.now() > old.window_end.get());
}

#[test]
fn a_stray_join_cannot_end_a_later_session() {
    let cluster = Cluster::start(5, 5);
    let join = |after, nonce| {
        cluster
            .ask(Role::Mount, &Join { after, nonce, endpoint: "w:1".into(), level: Level::NEWEST })
    };
    assert!(matches!(join(0, 10), Joined::Session(session) if session.incarnation == 1));
    assert!(matches!(join(0, 10), Joined::Session(session) if session.incarnation == 1));
    assert!(matches!(join(1, 11), Joined::Session(session) if session.incarnation == 2));
    assert!(matches!(join(0, 10), Joined::Behind(2)));
    assert!(!cluster.map().nodes[&OUTSIDER].stores);
}

#[test]
fn nobody_renews_anothers_session_or_administers_as_a_mount() {
    let cluster = Cluster::start(6, 5);
    let (link, session) = (cluster.link(Role::Mount), cluster.session(NodeId(1)));
    let renew = Renew { session, have: 0, acknowledged: u64::MAX, lag: Default::default() };
    assert!(cluster.world.block_on(cluster.world.timeout(secs(3.0), link.call(&renew))).is_none());
    let evict = Evict { session };
    assert!(cluster.world.block_on(cluster.world.timeout(secs(3.0), link.call(&evict))).is_none());
    assert_eq!(cluster.map().expiry, 0);
}

#[test]
fn an_evicted_node_is_fenced_at_once_and_rejoins() {
    let cluster = Cluster::start(7, 5);
    let (session, began) = (cluster.session(NodeId(3)), cluster.world.now());
    assert_eq!(cluster.ask(Role::Admin, &Evict { session }), Ok(()));
    assert!(cluster.world.now() - began < secs(2.5));
    assert_eq!(cluster.map().expiry_settled, 1);
    assert_eq!(cluster.session(NodeId(3)).incarnation, 2);
}

#[test]
fn a_lease_does_not_start_afresh_when_the_leader_dies_just_before_it_ends() {
    for seed in 0..10 {
        let cluster = Cluster::start(seed, 7);
        let (dead, paused) = (cluster.session(NodeId(5)), cluster.session(NodeId(6)));
        let (began, leader) = (cluster.world.now(), cluster.leader());
        cluster.world.power_cut(dead.node);
        cluster.world.run_for(secs(5.0));
        cluster.world.pause(paused.node);
        cluster.world.run_for(secs(4.5));
        cluster.world.power_cut(leader);
        cluster.world.run_for(secs(0.5));
        cluster.world.resume(paused.node);
        cluster.wait_until("it has settled", 15.0, |it| it.map().expiry_settled > 0);
        let took = cluster.world.now() - began;
        assert!(cluster.map().has_expired(dead) && took < secs(15.0), "{took:?}");
        cluster.world.run_for(secs(12.0));
        assert!(!cluster.map().has_expired(paused));
    }
}
