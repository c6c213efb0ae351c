//! What the status, parking and maintenance promise is taken at its word: the nodes that would hurt most fail, and
//! every file is read back.

use std::collections::BTreeSet;

use baton_council::{
    margin::Nodes,
    park::{self, Readiness},
};
use baton_sim::{Cluster, name};
use baton_wire::{
    Address, Ino, NodeId, Role,
    admin::{Denied, Park, Safety, SetRebuildCap, SetStanding},
    map::{Parking, Standing},
};
use baton_world::Verdict;
use bytes::Bytes;

use crate::{
    copies::segments,
    script::{MILLI, MINUTE, ROOT, SECOND, seed_offset},
};

const NODES: u32 = 10;
const FILES: usize = 200;
/// A rebuild takes a minute or so.
const SLOW: u64 = 10_000;

struct Farm {
    cluster: Cluster,
    files: Vec<Ino>,
}

fn content(number: usize) -> Bytes {
    number.to_le_bytes().repeat(8000).into()
}

fn play(seed: u64, script: impl AsyncFnOnce(&Farm)) {
    let cluster = Cluster::new(seed + seed_offset(), NODES);
    let world = cluster.world.clone();
    let played = world.timeout(30 * MINUTE, async {
        let (mount, mut files) = (cluster.mount(cluster.add(None)), Vec::new());
        for number in 0..FILES {
            let file = name(&number.to_string());
            files.push(mount.put(ROOT, &file, 0, content(number)).await.unwrap());
        }
        cluster.until(|status| status.safety == Safety::Safe && status.steady).await;
        cluster.world.sleep(5 * SECOND).await;
        script(&Farm { cluster, files }).await;
    });
    world.block_on(played).expect("the script hangs");
    world.shutdown();
}

impl Farm {
    async fn cap(&self, bytes_per_second: Option<u64>) {
        self.cluster.ask(SetRebuildCap { bytes_per_second }).await;
    }

    async fn ask_to_spare(&self, node: NodeId) -> Result<(), Denied> {
        self.cluster.ask(SetStanding { node, standing: Standing::Maintenance }).await
    }

    /// Restarts the node without its chunks.
    fn deplete(&self, node: NodeId) {
        self.cluster.world.kill(node);
        for path in segments(&self.cluster, node) {
            self.cluster.world.disk(node).remove(&path).unwrap();
        }
        self.cluster.start(node);
    }

    /// As `baton park` does. Gives the failures that were promised, unless it refuses at the start.
    async fn park(&self, nodes: &Nodes, parking: Parking) -> Option<usize> {
        let look = async || {
            let (map, status) = (self.cluster.map().await, self.cluster.status().await);
            park::readiness(&map, &status, nodes, parking)
        };
        let (Readiness::Ready { survives: foreseen }
        | Readiness::Waiting { survives: foreseen, .. }) = look().await
        else {
            return None;
        };
        self.cluster.ask(Park { nodes: nodes.iter().copied().collect(), parking }).await.unwrap();
        loop {
            self.cluster.world.sleep(250 * MILLI).await;
            if let Readiness::Ready { survives } = look().await {
                assert!(survives.min(foreseen) >= parking.survives.into());
                return Some(survives);
            }
        }
    }

    /// The complete members, other than these, of the trio with data that has the fewest.
    async fn most_needed(&self, gone: &Nodes) -> Vec<NodeId> {
        let map = self.cluster.map().await;
        let trios = map.trios.values().map(|trio| {
            let complete = trio.members.iter().filter(|it| it.complete).map(|it| it.node);
            let holders = complete.chain(trio.leaving.iter().copied());
            Vec::from_iter(holders.filter(|node| !gone.contains(node)))
        });
        trios.min_by_key(Vec::len).unwrap()
    }

    async fn read_all(&self) {
        let reader = self.cluster.mount(self.cluster.add(None));
        for (number, ino) in self.files.iter().enumerate() {
            assert!(reader.get(*ino).await == Ok(content(number).to_vec()), "file {number}");
        }
    }

    async fn start_all(&self, nodes: &Nodes) {
        nodes.iter().for_each(|node| self.cluster.start(*node));
        self.cluster.world.sleep(20 * SECOND).await;
    }

    /// Parks two nodes just after these mishaps, and holds the cluster to what it says.
    async fn park_after(&self, mishaps: [bool; 3], survives: u8) {
        let (world, [dead, away, depleted]) = (&self.cluster.world, [0, 1, 2].map(NodeId));
        let (mut off, mut destroyed) = (Nodes::new(), Nodes::new());
        self.cap(Some(SLOW)).await;
        if mishaps[0] {
            world.wipe(dead);
            destroyed.insert(dead);
            world.sleep(63 * SECOND).await;
        }
        if mishaps[1] {
            self.ask_to_spare(away).await.unwrap();
            world.power_cut(away);
            off.insert(away);
        } else if mishaps[2] {
            self.deplete(depleted);
        }
        world.sleep(5 * SECOND).await;
        let nodes =
            park::pick(&self.cluster.map().await, &Vec::from_iter((2..NODES).map(NodeId)), 2);
        let promised = self.park(&nodes, Parking { survives }).await;
        // With one node away, no moving gives its trios three copies.
        assert_eq!(promised.is_none(), mishaps[1] && survives == 2);
        let Some(promised) = promised else { return };
        nodes.iter().for_each(|node| world.power_cut(*node));
        off.extend(nodes);
        self.cap(Some(1)).await;

        let victims = self.most_needed(&(&off | &destroyed)).await;
        assert!(victims.len() > promised, "{victims:?}");
        let victims = BTreeSet::from_iter(victims.into_iter().take(promised));
        victims.iter().for_each(|node| world.power_cut(*node));
        self.read_all().await;

        self.start_all(&(&victims | &off)).await;
        let victims = self.most_needed(&destroyed).await;
        assert!(victims.len() > 2, "{victims:?}");
        victims[..2].iter().for_each(|node| world.wipe(*node));
        self.read_all().await;
    }
}

#[test]
fn parking_during_a_rebuild_keeps_its_word() {
    for survives in 0..3 {
        play(survives.into(), async |farm| farm.park_after([true, false, false], survives).await);
    }
}

#[test]
fn parking_beside_a_node_in_maintenance_keeps_its_word() {
    for (is_rebuilding, survives) in [(false, 1), (false, 2), (true, 0), (true, 1)] {
        play(3, async |farm| farm.park_after([is_rebuilding, true, false], survives).await);
    }
}

#[test]
fn parking_while_a_disk_is_refilled_keeps_its_word() {
    for survives in 0..3 {
        play(4, async |farm| farm.park_after([false, false, true], survives).await);
    }
}

#[test]
fn the_only_whole_copy_is_not_let_go_even_if_it_was_before() {
    for was_let_go in [false, true] {
        play(5, async |farm| {
            let [first, second, last] = farm.most_needed(&Nodes::new()).await[..] else { panic!() };
            if was_let_go {
                farm.ask_to_spare(last).await.unwrap();
            }
            farm.cap(Some(1)).await;
            [first, second].into_iter().for_each(|node| farm.deplete(node));
            farm.cluster.world.sleep(10 * SECOND).await;
            assert_eq!(farm.ask_to_spare(last).await, Err(Denied::Needed));
            farm.cap(None).await;
            while farm.ask_to_spare(last).await.is_err() {
                farm.cluster.world.sleep(100 * MILLI).await;
            }
            farm.cap(Some(1)).await;
            farm.cluster.world.power_cut(last);
            farm.read_all().await;
        });
    }
}

#[test]
fn parking_is_given_up_when_too_few_nodes_are_left() {
    play(6, async |Farm { cluster, .. }| {
        let (nodes, parking) = (Nodes::from_iter((5..NODES).map(NodeId)), Parking { survives: 0 });
        cluster.world.power_cut(NodeId(0));
        cluster.ask(Park { nodes: nodes.iter().copied().collect(), parking }).await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        let (map, status) = (cluster.map().await, cluster.status().await);
        assert_eq!(park::readiness(&map, &status, &nodes, parking), Readiness::TooFewNodes);
    });
}

#[test]
fn a_voter_that_gets_no_large_packets_is_not_counted() {
    play(7, async |Farm { cluster, .. }| {
        let map = cluster.map().await;
        let shard = &map.shards[&ROOT.shard()];
        let mut voters = shard.seats.wanted.iter().map(|it| it.node);
        let deaf = voters.find(|it| Some(*it) != shard.leader).unwrap();
        cluster.world.set_filter(move |it| {
            let is_large = it.packet.head.len() + it.packet.bulk.len() > 1500;
            let is_shards = it.to == Address { node: deaf, role: Role::Shard };
            if is_large && is_shards { Verdict::Drop } else { Verdict::Pass }
        });
        let mount = cluster.mount(cluster.add(None));
        mount.put(ROOT, &name("inline"), 0, vec![1; 3000].into()).await.unwrap();
        cluster.world.sleep(15 * SECOND).await;
        for _ in 0..30 {
            let status = cluster.status().await;
            assert_eq!(status.safety, Safety::Degraded);
            let doubted = status.nodes.iter().filter(|it| it.votes_in_doubt > 0).map(|it| it.node);
            assert_eq!(Vec::from_iter(doubted), [deaf]);
            cluster.world.sleep(SECOND).await;
        }
        cluster.world.clear_filter();
        cluster.until(|status| status.safety == Safety::Safe).await;
    });
}
