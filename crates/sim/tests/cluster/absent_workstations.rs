//! A workstation that was off while the cluster changed.

use std::collections::BTreeSet;

use baton_council::park;
use baton_sim::name;
use baton_wire::{NodeId, admin::Park, map::Parking};

use crate::script::*;

#[test]
fn one_mounts_though_all_the_nodes_that_it_knew_have_been_parked() {
    play_once(0, async |s| {
        let frame = s.quiet_file("frame", text("saved")).await;
        (5..10).for_each(|rack| _ = s.add(Some(format!("rack-{rack}"))));
        s.a.stop().await;
        s.world.sleep(MINUTE).await;
        let (founders, parking) =
            (BTreeSet::from_iter((0..5).map(NodeId)), Parking { survives: 0 });
        s.ask(Park { nodes: founders.iter().copied().collect(), parking }).await.unwrap();
        let parked = async {
            while park::work_left(&s.map().await, &founders) > 0 {
                s.world.sleep(SECOND).await;
            }
        };
        s.within(10 * MINUTE, parked).await;
        s.world.sleep(5 * SECOND).await;
        founders.iter().for_each(|node| s.world.power_cut(*node));
        s.world.sleep(10 * SECOND).await;
        assert_eq!(s.b.get(frame).await.unwrap(), b"saved");

        s.start(A);
        let found = s.world.timeout(MINUTE, s.mount(A).lookup(ROOT, &name("frame"))).await;
        assert!(found == Some(Ok(Some(frame))), "the workstation has no tree: {found:?}");
    });
}
