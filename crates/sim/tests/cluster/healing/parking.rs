//! Four nodes of sixteen are switched off together, under load.

use std::collections::BTreeSet;

use baton_council::{margin::Margin, park};
use baton_wire::{admin::Park, map::Parking};

use super::*;

impl Farm {
    async fn start_parking(&self, survives: u8) -> BTreeSet<NodeId> {
        // The council's leader is the hardest to spare, and a node of another rack shares trios with it.
        let (leader, parking) = (self.status().await.council_leader, Parking { survives });
        let nodes = vec![leader, NodeId((leader.0 + 1) % 15)];
        assert_eq!(self.ask(Park { nodes, parking }).await, Ok(()));
        let nodes = park::pick(&self.map().await, &Vec::from_iter((0..16).map(NodeId)), 4);
        assert_eq!(
            self.ask(Park { nodes: nodes.iter().copied().collect(), parking }).await,
            Ok(())
        );
        nodes
    }

    async fn stop_when_ready(&self, nodes: &BTreeSet<NodeId>) {
        while park::work_left(&self.map().await, nodes) > 0 {
            self.world.sleep(100 * MILLI).await;
        }
        nodes.iter().for_each(|node| self.world.power_cut(*node));
        self.world.sleep(5 * SECOND).await;
    }

    async fn bring_back(&self, nodes: &BTreeSet<NodeId>) {
        nodes.iter().for_each(|node| self.start(*node));
        let is_back = |status: &Status| status.nodes.iter().all(|row| !row.info.silent);
        self.expect("back", 20 * SECOND, is_back).await;
        for node in nodes {
            self.set(*node, Standing::Active).await;
        }
        self.expect("safe", MINUTE, |it| it.safety == Safety::Safe && it.steady).await;
    }

    async fn read_all(&self) {
        let (reader, files) = (self.mount(self.add(None)), self.files.borrow().clone());
        for (number, (ino, len)) in files.into_iter().enumerate() {
            assert!(reader.get(ino).await.unwrap() == content(number, len), "file {number}");
        }
    }

    /// The running members of a trio that has as many parked ones as any.
    async fn most_needed(&self, parked: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let trios = self.map().await.trios.into_values();
        let members = trios.map(|it| it.members.into_iter().map(|it| it.node));
        let running = members.map(|it| Vec::from_iter(it.filter(|node| !parked.contains(node))));
        running.min_by_key(Vec::len).unwrap()
    }
}

#[test]
fn parked_nodes_are_off_for_long_with_no_copying_and_come_back_through_a_blackout() {
    under_load(21, 16, async |farm| {
        let nodes = farm.start_parking(0).await;
        farm.stop_when_ready(&nodes).await;
        farm.world.sleep(90 * SECOND).await;
        let status = farm.status().await;
        assert_eq!(
            status.trios_by_copies,
            Margin::by_map(&farm.map().await, &nodes).trios_by_copies
        );
        assert_eq!((status.trios_by_copies[0], status.groups_by_voters[5]), (0, 17));
        farm.read_all().await;

        let running = Vec::from_iter((0..16).map(NodeId).filter(|it| !nodes.contains(it)));
        running.iter().for_each(|node| farm.world.power_cut(*node));
        running.iter().for_each(|node| farm.start(*node));
        farm.world.sleep(75 * SECOND).await;
        assert_eq!(park::parked(&farm.map().await), nodes);
        farm.read_all().await;

        let moved = farm.map().await.trios.into_values().filter(|trio| trio.epoch > 1);
        assert_eq!(Vec::from_iter(moved), []);
        farm.bring_back(&nodes).await;
    });
}

#[test]
fn all_files_stay_in_reach_through_the_failures_that_parking_was_to_survive() {
    for survives in [1, 2] {
        under_load(22, 16, async |farm| {
            let nodes = farm.start_parking(survives).await;
            farm.stop_when_ready(&nodes).await;
            let expected = if survives == 1 { Safety::Degraded } else { Safety::Safe };
            assert_eq!(farm.status().await.safety, expected);
            let victims =
                BTreeSet::from_iter(farm.most_needed(&nodes).await.drain(..usize::from(survives)));
            victims.iter().for_each(|node| farm.world.power_cut(*node));
            farm.read_all().await;
            let is_repaired = |status: &Status| status.safety == expected && status.steady;
            farm.world.sleep(70 * SECOND).await;
            farm.expect("repaired", MINUTE, is_repaired).await;
            farm.bring_back(&(&nodes | &victims)).await;
        });
    }
}

#[test]
fn parking_goes_on_when_a_node_dies_in_the_middle_of_it() {
    for is_parked in [true, false] {
        under_load(23, 16, async |farm| {
            farm.ask(SetRebuildCap { bytes_per_second: Some(100_000) }).await;
            let nodes = farm.start_parking(1).await;
            let [_, target] = farm.a_copy().await;
            let victim = if is_parked { *nodes.first().unwrap() } else { target };
            farm.world.power_cut(victim);
            farm.ask(SetRebuildCap { bytes_per_second: None }).await;
            farm.stop_when_ready(&nodes).await;
            farm.read_all().await;
            farm.bring_back(&(&nodes | &[victim].into())).await;
        });
    }
}
