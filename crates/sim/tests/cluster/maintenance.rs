//! Nodes that are in maintenance but still running, when too few others are left.

use baton_sim::{Cluster, Tuning, name};
use baton_wire::{NodeId, admin::SetStanding, map::Standing};

use crate::script::{MINUTE, ROOT, SECOND, big};

#[test]
fn nodes_in_maintenance_take_new_chunks_and_repairs_when_too_few_others_can() {
    for (set_aside, dead) in [(&[0, 1][..], &[4][..]), (&[4], &[0, 1])] {
        let cluster =
            Cluster::found(0, ["a", "a", "b", "b", "c"].map(String::from).into(), Tuning::Shipped);
        cluster.world.block_on(async {
            let mount = cluster.mount(cluster.add(None));
            mount.put(ROOT, &name("before"), 0, big(1)).await.unwrap();
            for node in set_aside.iter().copied().map(NodeId) {
                cluster.ask(SetStanding { node, standing: Standing::Maintenance }).await.unwrap();
            }
            cluster.world.sleep(10 * SECOND).await;
            dead.iter().for_each(|node| cluster.world.power_cut(NodeId(*node)));
            mount.put(ROOT, &name("after"), 0, big(2)).await.unwrap();
            cluster.world.sleep(2 * MINUTE).await;
            assert_eq!(cluster.status().await.trios_by_copies[..3], [0; 3]);
        });
        cluster.world.shutdown();
    }
}
