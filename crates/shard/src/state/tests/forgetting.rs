//! The floor under forgotten nodes, against the map that it follows.

use baton_wire::{
    map::{ClusterMap, MapChange},
    transient::NUMBERS,
};

use super::*;

impl Shard {
    fn fence_for(&self, map: &ClusterMap) -> Command {
        Command::Fence {
            through: map.version,
            sessions: Vec::new(),
            snapshots: Vec::new(),
            forgotten_through: map.forgotten_through,
            outstayers: self.records().outstayers_in(map),
        }
    }

    /// A change that is taken leaves a receipt and floors.
    fn takes_change_from(&mut self, node: NodeId) -> bool {
        let (session, order) = (first_session(node), self.rehearse(unlink("absent", ROOT_USER)));
        let order = Order { session, done_below: 1, ..*order };
        self.apply(Command::Change(Box::new(order))).receipt.is_some()
    }

    fn rows(&self) -> usize {
        self.table.range(b"", &[u8::MAX], usize::MAX).len()
    }
}

fn first_session(node: NodeId) -> SessionId {
    SessionId { node, incarnation: 1 }
}

proptest! {
    #[test]
    fn a_shard_fences_just_the_forgotten_and_keeps_nothing_of_them_whichever_maps_it_missed(
        steps in prop::collection::vec((0..7, any::<prop::sample::Index>()), 1..80),
    ) {
        let (mut shard, mut map, mut late) = (Shard::new(), ClusterMap::default(), Vec::new());
        let rows_at_first = shard.rows();
        for (step, index) in steps {
            let listed = Vec::from_iter(map.transient_nodes());
            let chosen = (!listed.is_empty()).then(|| *index.get(&listed));
            match (step, chosen) {
                (0, Some(node)) => map.apply(MapChange::Forget(node)),
                (1, _) => late.push(shard.fence_for(&map)),
                (2, _) => late.pop().into_iter().for_each(|entry| drop(shard.apply(entry))),
                (3, _) => {
                    shard.apply(shard.fence_for(&map));
                    for node in (NUMBERS.start.0..=map.next_transient_number().0).map(NodeId) {
                        let is_released = shard.records().is_released(first_session(node));
                        prop_assert_eq!(is_released, map.has_forgotten(node));
                        prop_assert!(!is_released || !shard.takes_change_from(node));
                    }
                }
                _ => map.apply(MapChange::Node(map.next_transient_number(), Default::default())),
            }
            prop_assert!(map.transient_nodes().all(|node| shard.takes_change_from(node)));
        }
        for node in Vec::from_iter(map.transient_nodes()) {
            shard.apply(Command::fence(1, vec![Expired { session: first_session(node), number: 1 }], Vec::new()));
            map.apply(MapChange::Forget(node));
        }
        shard.apply(shard.fence_for(&map));
        late.into_iter().for_each(|entry| drop(shard.apply(entry)));
        prop_assert!(shard.rows() <= rows_at_first + 2, "more than the floor and the expiry number");
        prop_assert!(shard.takes_change_from(SESSION.node));
    }
}
