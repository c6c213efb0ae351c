//! What a large cluster asks of the council. Set `COUNCIL_NODES` for another size.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use baton_wire::{Level, NodeId, Role};
use baton_world::Verdict;

use crate::harness::{Cluster, secs};

#[test]
fn hundreds_of_nodes_cost_a_few_packets_each_and_outlive_their_leader() {
    let nodes = std::env::var("COUNCIL_NODES").map_or(1000, |nodes| nodes.parse().unwrap());
    let cluster = Cluster::start(1, nodes);
    cluster.world.run_for(secs(1.0));
    cluster.world.reset_counters();
    cluster.world.run_for(secs(2.0));
    let counters = cluster.world.counters();
    let [packets, bytes] = [counters.packets, counters.bytes].map(|it| it / 2 / u64::from(nodes));
    assert!(packets < 11 && bytes < 500, "for each node and second: {packets}, {bytes} bytes");

    let leader = cluster.leader();
    cluster.world.power_cut(leader);
    cluster.world.run_for(secs(3.0));
    assert!((0..nodes).map(NodeId).all(|node| node == leader || cluster.has_window(node)));
    assert_eq!(cluster.map().nodes.values().filter(|info| info.silent).count(), 1);
}

/// The seats that do not lead hand out the map, so the leader's bytes do not grow with the square of the nodes.
#[test]
fn slow_seats_found_and_restart_a_crowd_under_one_leader_that_sends_each_node_little() {
    const NODES: u32 = 520;
    let mut cluster = Cluster::found(1, NODES);
    let sent = Rc::new(RefCell::new(BTreeMap::<NodeId, usize>::new()));
    let tally = sent.clone();
    cluster.world.set_filter(move |it| {
        if it.from.role == Role::Council && it.to.node != it.from.node {
            *tally.borrow_mut().entry(it.from.node).or_default() += it.packet.head.len();
        }
        Verdict::Pass
    });
    let nodes = || (0..NODES).map(NodeId);
    for is_restart in [false, true] {
        nodes().for_each(|node| cluster.boot(node));
        for seat in nodes().take(5) {
            cluster.world.set_packet_cost(seat, Role::Council, Duration::from_micros(200));
        }
        cluster.wait_until("all are up", 10.0, |it| nodes().all(|node| it.is_up(node)));
        let (sent, status) = (sent.take(), cluster.status());
        let each = sent[&status.council_leader] / NODES as usize;
        let map = Level::NEWEST.encode(&cluster.map()).len();
        assert!(each < map / 4, "{each} bytes for each node, and the map has {map}");
        assert!(is_restart || status.council_leader == NodeId(0));
        nodes().for_each(|node| cluster.world.power_cut(node));
    }
}
