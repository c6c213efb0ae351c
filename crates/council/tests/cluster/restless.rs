//! A death is dealt with although the council keeps changing its leader.

use baton_wire::NodeId;

use crate::harness::{Cluster, secs};

const DEAD: NodeId = NodeId(6);

/// Restarts the leader with this period, until the condition holds.
fn unsettle(cluster: &mut Cluster, period: f64, limit: f64, is_done: impl Fn(&Cluster) -> bool) {
    let died = cluster.world.now();
    cluster.world.power_cut(DEAD);
    loop {
        cluster.world.run_for(secs(period));
        assert!(cluster.world.now() - died < secs(limit), "not within {limit} s");
        if is_done(cluster) {
            return;
        }
        let leader = cluster.leader();
        cluster.world.kill(leader);
        cluster.boot(leader);
    }
}

#[test]
fn a_dead_node_is_fenced_though_no_leader_lasts_for_three_seconds() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(seed, 7);
        let session = cluster.session(DEAD);
        unsettle(&mut cluster, 2.5, 30.0, |it| it.map().has_expired(session));
    }
}

#[test]
fn a_dead_node_is_replaced_though_no_leader_lasts_for_a_minute() {
    let mut cluster = Cluster::start(0, 7);
    unsettle(&mut cluster, 20.0, 90.0, |it| {
        it.map().trios.values().flat_map(|trio| &trio.members).all(|member| member.node != DEAD)
    });
}
