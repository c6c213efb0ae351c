//! What a large cluster asks of the council. Set `COUNCIL_NODES` for another size.

use baton_wire::NodeId;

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
