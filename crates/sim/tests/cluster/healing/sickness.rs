//! Nodes that go on reporting while their disks get nothing done.

use std::time::Duration;

use baton_sim::Cluster;
use baton_wire::{
    NodeId,
    admin::{Safety, Status},
};
use baton_world::DiskFaults;

use super::{Farm, under_load};
use crate::script::{MINUTE, SECOND};

/// Whatever is asked of the disk from now on takes this long.
fn slow_down(cluster: &Cluster, node: NodeId, latency: Duration) {
    let faults = DiskFaults { latency: latency..latency, ..DiskFaults::default() };
    cluster.world.set_disk_faults(node, faults);
}

/// The council's seats, its leader first.
fn seats(status: &Status) -> Vec<NodeId> {
    let seated = status.nodes.iter().filter(|row| row.on_council);
    let mut seats: Vec<_> = seated.map(|row| row.node).collect();
    seats.sort_by_key(|node| *node != status.council_leader);
    seats
}

async fn expect_counted_out(farm: &Farm, node: NodeId) {
    let is_out = |status: &Status| status.nodes[node.0 as usize].info.silent;
    farm.expect("counted as silent", 20 * SECOND, is_out).await;
    assert_ne!(farm.status().await.safety, Safety::Safe);
}

#[test]
fn a_node_whose_disk_hangs_is_replaced_before_two_more_may_fail() {
    under_load(1, 8, async |farm| {
        let seats = seats(&farm.status().await);
        slow_down(farm, seats[0], 60 * MINUTE);
        expect_counted_out(farm, seats[0]).await;
        farm.expect_rebuilt_without(2 * MINUTE, &seats[..1]).await;
        seats[1..3].iter().for_each(|&node| farm.world.kill(node));
        farm.expect_rebuilt_without(2 * MINUTE, &seats[..3]).await;
    });
}

#[test]
fn a_node_counts_again_once_its_disk_answers() {
    under_load(2, 5, async |farm| {
        let node = NodeId(3);
        slow_down(farm, node, 30 * SECOND);
        expect_counted_out(farm, node).await;
        farm.world.set_disk_faults(node, DiskFaults::default());
        farm.expect("safe", MINUTE, |status| status.safety == Safety::Safe).await;
    });
}

#[test]
fn a_disk_that_is_only_slow_still_counts() {
    under_load(3, 5, async |farm| {
        slow_down(farm, NodeId(3), 3 * SECOND);
        let doubted = farm.until(|status| status.nodes[3].info.silent);
        assert!(farm.world.timeout(MINUTE, doubted).await.is_none());
        farm.world.set_disk_faults(NodeId(3), DiskFaults::default());
    });
}

#[test]
fn a_council_that_cannot_commit_does_not_say_that_the_data_is_safe() {
    let cluster = Cluster::new(4, 5);
    cluster.world.block_on(async {
        let seats = seats(&cluster.status().await);
        seats[2..].iter().for_each(|&node| slow_down(&cluster, node, 60 * MINUTE));
        cluster.world.sleep(5 * SECOND).await;
        for _ in 0..30 {
            assert_eq!(cluster.status().await.safety, Safety::Unavailable);
            cluster.world.sleep(SECOND).await;
        }
    });
    cluster.world.shutdown();
}
