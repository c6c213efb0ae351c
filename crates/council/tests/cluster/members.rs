//! The council replaces its own seats, enrols nodes and refuses what would break the promises.

use baton_wire::{
    NodeId, Role, ShardId,
    admin::{Denied, SetRebuildCap, SetStanding},
    council::{NeedTrio, ReportSeats},
    map::{ClusterMap, Seats, Standing},
};

use crate::harness::{Cluster, secs};

fn set(cluster: &Cluster, node: NodeId, standing: Standing) -> Result<(), Denied> {
    cluster.ask(Role::Admin, &SetStanding { node, standing })
}

fn sits(map: &ClusterMap, node: NodeId) -> bool {
    map.council.members.iter().any(|seat| seat.node == node)
}

#[test]
fn dead_seats_are_replaced_after_a_minute_and_erased_when_they_return() {
    let mut cluster = Cluster::start(1, 7);
    let dead = [cluster.leader(), cluster.other_seats()[0]];
    dead.iter().for_each(|&node| cluster.world.power_cut(node));
    let took =
        cluster.wait_until("replaced", 70.0, |it| dead.iter().all(|&node| !sits(&it.map(), node)));
    assert!(took > secs(60.0));
    // The newcomers really vote: the council outlives two more of its founders.
    let founders: Vec<_> = (0..5).map(NodeId).filter(|node| !dead.contains(node)).collect();
    founders[..2].iter().for_each(|&node| cluster.world.power_cut(node));
    dead.iter().for_each(|&node| cluster.boot(node));
    cluster.wait_until("back", 10.0, |it| dead.iter().all(|&node| it.is_up(node)));
    assert!(dead.iter().all(|node| cluster.map().nodes[node].first_serial == 0));
    assert!(cluster.exits.borrow().is_empty());
}

#[test]
fn a_new_node_is_enrolled_and_given_a_shard_and_trios() {
    let mut cluster = Cluster::start(2, 8);
    let node = NodeId(20);
    cluster.boot(node);
    cluster.wait_until("it has a shard", 3.0, |it| it.map().shards.len() == 9);
    let map = cluster.map();
    assert!(map.nodes[&node].is_serving());
    assert_eq!(map.shards.values().last().unwrap().preferred, Some(node));
    assert!(map.trios.values().any(|trio| trio.members.iter().any(|it| it.node == node)));
}

#[test]
fn a_drained_or_resting_leader_hands_over() {
    let cluster = Cluster::start(3, 6);
    cluster.vouch();
    let first = cluster.leader();
    assert_eq!(set(&cluster, first, Standing::Maintenance), Ok(()));
    cluster.wait_until("handed over", 2.0, |it| it.leader() != first);
    assert_eq!(set(&cluster, first, Standing::Active), Ok(()));
    let second = cluster.leader();
    assert_eq!(set(&cluster, second, Standing::Draining), Ok(()));
    cluster.wait_until("unseated", 10.0, |it| !sits(&it.map(), second));
    assert_eq!(cluster.map().expiry, 0);
}

#[test]
fn what_would_break_the_promises_is_refused() {
    let cluster = Cluster::start(4, 5);
    cluster.vouch();
    assert_eq!(set(&cluster, NodeId(4), Standing::Draining), Err(Denied::TooFewNodes));
    assert_eq!(set(&cluster, NodeId(4), Standing::Removed), Err(Denied::NotDrained));
    assert_eq!(set(&cluster, NodeId(77), Standing::Draining), Err(Denied::Unknown));
    assert_eq!(set(&cluster, NodeId(4), Standing::Maintenance), Ok(()));
    assert_eq!(set(&cluster, NodeId(3), Standing::Maintenance), Ok(()));
    assert_eq!(set(&cluster, NodeId(2), Standing::Maintenance), Err(Denied::Needed));
}

#[test]
fn a_removed_workstation_cannot_come_back() {
    let mut cluster = Cluster::start(5, 5);
    let node = NodeId(30);
    cluster.mount(node);
    cluster.wait_until("mounted", 1.0, |it| it.has_window(node));
    assert_eq!(set(&cluster, node, Standing::Removed), Ok(()));
    assert_eq!(set(&cluster, node, Standing::Active), Err(Denied::Removed));
    cluster.world.kill(node);
    cluster.boot(node);
    cluster.world.run_for(secs(3.0));
    assert!(!cluster.has_window(node));
    assert!(matches!(cluster.exits.borrow()[&node], baton_council::Error::Removed));
}

#[test]
fn a_writer_gets_a_trio_without_the_nodes_that_it_avoids() {
    let cluster = Cluster::start(6, 30);
    let (before, avoid) = (cluster.map().trios.len(), (0..27).map(NodeId).collect::<Vec<_>>());
    for _ in 0..2 {
        let mut map = ClusterMap::default();
        map.update(cluster.ask(Role::Mount, &NeedTrio { avoid: avoid.clone(), have: 0 }));
        assert!(map.trios.values().any(|it| it.members.iter().all(|it| it.node >= NodeId(27))));
        assert!(map.trios.len() <= before + 1);
    }
}

#[test]
fn the_rebuild_cap_reaches_every_node() {
    let cluster = Cluster::start(7, 5);
    cluster.ask(Role::Admin, &SetRebuildCap { bytes_per_second: Some(1000) });
    cluster.wait_until("all know", 0.1, |it| {
        it.followers.borrow().values().all(|watch| watch.get().rebuild_cap == Some(1000))
    });
}

/// A replica that the map no longer names erases itself.
#[test]
fn a_replica_stays_named_for_as_long_as_a_leader_with_an_old_map_could_make_it_a_voter() {
    let (cluster, shard) = (Cluster::start(8, 7), ShardId(0));
    let seats = || cluster.map().shards[&shard].seats.clone();
    let replace = |node| {
        let before = seats();
        assert_eq!(set(&cluster, node, Standing::Draining), Ok(()));
        cluster.wait_until("a move", 3.0, |_| seats().wanted != before.wanted);
        seats().wanted.into_iter().find(|it| !before.wanted.contains(it)).unwrap()
    };
    let report = |index, Seats { generation, wanted: voters, .. }| {
        let learners = Vec::new();
        let report = ReportSeats { shard, term: 2, index, generation, voters, learners };
        cluster.ask(Role::Shard, &report);
    };
    let founding = seats();
    let newcomer = replace(founding.wanted[0].node);
    replace(newcomer.node);
    report(10, founding);
    assert!(seats().members.contains(&newcomer));
    report(11, seats());
    assert!(!seats().members.contains(&newcomer));
}
