//! Five nodes in three racks, so that one node is in every trio.

use baton_sim::{Cluster, Tuning, name};
use baton_wire::{NodeId, admin::Safety};
use baton_world::DiskFaults;

use crate::script::*;

#[test]
fn a_slow_disk_that_is_alone_in_its_rack_does_not_hold_saves_up() {
    const ALONE: NodeId = NodeId(2);
    let racks = (0..5).map(|node| (node % 3).to_string()).collect();
    let cluster = Cluster::found(0, racks, Tuning::Shipped);
    let (world, mount) = (&cluster.world, cluster.mount(cluster.add(None)));
    world.block_on(async {
        cluster.until(|status| status.safety == Safety::Safe).await;
        world.sleep(MINUTE).await;
        assert_ne!(cluster.map().await.shards[&ROOT.shard()].leader, Some(ALONE));
        let latency = 6 * SECOND..6 * SECOND + MILLI;
        world.set_disk_faults(ALONE, DiskFaults { latency, ..Default::default() });
        for number in 0..10 {
            let began = world.now();
            mount.put(ROOT, &name(&number.to_string()), 0, big(number)).await.unwrap();
            let took = world.now() - began;
            assert!(took < 4 * SECOND, "a save took {took:?}");
        }
        // The spare trio has two members in one rack, and yet is not moved back while it is needed.
        let trios = cluster.map().await.trios.len();
        for number in 10..70 {
            world.sleep(3 * SECOND).await;
            mount.put(ROOT, &name(&number.to_string()), 0, big(number)).await.unwrap();
        }
        assert_eq!(cluster.map().await.trios.len(), trios);
    });
    world.shutdown();
}
