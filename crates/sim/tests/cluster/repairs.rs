//! What it costs the shards when new members must ask them which chunks their trios should have.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use baton_sim::Cluster;
use baton_wire::{Call, NodeId, ShardId, admin::Safety, shard::ListNamed, store::ListChunks};
use baton_world::Verdict;

use crate::{
    disk_changes::tell,
    script::{MINUTE, SECOND},
};

/// For each store and shard, how many trios each pass was for.
type Passes = Rc<RefCell<BTreeMap<(NodeId, ShardId), Vec<usize>>>>;

/// All restart, and one dies before any have compared their lists.
async fn lose_a_node_after_a_restart(cluster: &Cluster) {
    let world = &cluster.world;
    world.set_filter(
        |it| if it.method() == ListChunks::METHOD { Verdict::Drop } else { Verdict::Pass },
    );
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    world.sleep(15 * SECOND).await;
    world.kill(NodeId(0));
}

fn count_passes(cluster: &Cluster, is_down: fn(ShardId) -> bool) -> Passes {
    let passes = Passes::default();
    let noted = passes.clone();
    cluster.world.set_filter(move |packet| match packet.request::<ListNamed>() {
        Some(ask) if is_down(ask.shard) => Verdict::Drop,
        Some(ListNamed { shard, trios, after: None, .. }) => {
            noted.borrow_mut().entry((packet.from.node, shard)).or_default().push(trios.len());
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    passes
}

#[test]
fn a_store_reads_each_shard_once_for_all_the_trios_that_it_repairs() {
    tell(0, 6, async |cluster| {
        lose_a_node_after_a_restart(cluster).await;
        let passes = count_passes(cluster, |_| false);
        cluster.world.sleep(2 * MINUTE).await;
        assert_eq!(cluster.status().await.safety, Safety::Safe);
        let passes = passes.take();
        let (count, trios) =
            (passes.values().flatten().count(), passes.values().flatten().sum::<usize>());
        println!("{count} passes by {} pairs of store and shard, for {trios} trios", passes.len());
        assert!(count == passes.len() && trios > 4 * count);
    });
}

#[test]
fn a_repair_reads_the_shards_that_answer_and_then_waits_only_for_those_that_are_down() {
    const UP: ShardId = ShardId(1);
    tell(0, 16, async |cluster| {
        lose_a_node_after_a_restart(cluster).await;
        let before = count_passes(cluster, |shard| shard != UP);
        cluster.world.sleep(2 * MINUTE).await;
        // They may name a chunk that only the dead node has.
        assert_ne!(cluster.status().await.safety, Safety::Safe);

        let after = count_passes(cluster, |_| false);
        cluster.world.sleep(20 * SECOND).await;
        assert_eq!(cluster.status().await.safety, Safety::Safe);
        assert!(!before.borrow().is_empty());
        assert_eq!(after.borrow().keys().filter(|(_, shard)| *shard == UP).count(), 0);
    });
}
