//! Seats that move while nodes, disks and links fail. Set `COUNCIL_SEEDS` for a longer run.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use baton_wire::{NodeId, Role, ShardId, admin::SetStanding, council::Announce, map::Standing};
use baton_world::{DRIFT_MAX_PPM, Rng, Weather};

use crate::harness::{Cluster, secs};

const NODES: u32 = 8;

struct Run {
    cluster: Cluster,
    rng: Rng,
    /// The nodes whose disks have lost something: two at most.
    injured: BTreeSet<NodeId>,
    /// The latest term of shard 0 whose notice has settled.
    settled: Rc<Cell<u64>>,
}

#[test]
fn notices_hold_throughout_and_the_council_always_comes_back() {
    let seeds = std::env::var("COUNCIL_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let cluster = Cluster::start(seed, NODES);
        let (rng, injured, settled) = (cluster.world.rng(), BTreeSet::new(), Rc::default());
        let mut run = Run { cluster, rng, injured, settled };
        run.keep_announcing();
        for _ in 0..12 {
            run.strike();
            run.watch();
        }
        run.mend();
    }
}

impl Run {
    fn keep_announcing(&self) {
        let (link, settled) = (self.cluster.link(Role::Shard), self.settled.clone());
        let host = self.cluster.world.host(crate::harness::OUTSIDER, Role::Shard);
        host.clone().spawn(async move {
            for term in 1.. {
                link.call(&Announce { shard: ShardId(0), term, index: 0 }).await.unwrap();
                settled.set(term);
                host.sleep(secs(0.3)).await;
            }
        });
    }

    /// No mount, dead or alive, has a window without the settled notice (I4).
    fn watch(&mut self) {
        for _ in 0..self.rng.pick(&[1, 10, 50, 150]) {
            self.cluster.world.run_for(secs(0.02));
            for (node, mount) in &self.cluster.mounts {
                let term = mount.map.borrow().shards.get(&ShardId(0)).map_or(0, |it| it.term);
                assert!(term >= self.settled.get() || !self.cluster.has_window(*node), "{node}");
            }
        }
    }

    fn strike(&mut self) {
        let world = self.cluster.world.clone();
        let [a, b] = [(); 2].map(|()| NodeId(self.rng.below(NODES.into()) as u32));
        match self.rng.below(14) {
            0..3 => self.ask(a, Standing::Draining),
            3 => self.ask(a, Standing::Active),
            4 => world.power_cut(a),
            5 => world.pause(a),
            6 => world.isolate(&[a, b]),
            7 => world.partition_one_way(&[a], &[b]),
            8 => world.set_drift(a, self.rng.pick(&[-DRIFT_MAX_PPM, DRIFT_MAX_PPM])),
            9 => {
                let (loss, duplication, reordering, straggle) = (0.02, 0.2, 0.2, secs(5.0));
                world.set_weather(Weather {
                    loss,
                    duplication,
                    reordering,
                    straggle,
                    ..Weather::default()
                });
            }
            10 => self.wipe(a),
            11 => {
                (0..NODES).for_each(|node| world.power_cut(NodeId(node)));
                [a, b].into_iter().for_each(|node| self.wipe(node));
                self.revive();
            }
            _ => self.revive(),
        }
    }

    fn ask(&self, node: NodeId, standing: Standing) {
        let (link, world) = (self.cluster.link(Role::Admin), self.cluster.world.clone());
        self.cluster.world.spawn(async move {
            world.timeout(secs(2.0), link.call(&SetStanding { node, standing })).await;
        });
    }

    fn wipe(&mut self, node: NodeId) {
        if self.injured.len() < 2 || self.injured.contains(&node) {
            self.injured.insert(node);
            self.cluster.world.wipe(node);
        }
    }

    fn revive(&mut self) {
        self.cluster.world.heal();
        self.cluster.world.set_weather(Weather::default());
        for node in (0..NODES).map(NodeId) {
            self.cluster.world.resume(node);
            if !self.cluster.world.is_running(node) {
                self.cluster.boot(node);
            }
        }
    }

    fn mend(&mut self) {
        self.revive();
        let (cluster, before) = (&self.cluster, self.settled.get());
        cluster
            .wait_until("all are back", 15.0, |it| (0..NODES).all(|node| it.is_up(NodeId(node))));
        cluster.wait_until("notices settle", 5.0, |_| self.settled.get() > before);
        cluster.wait_until("the council is whole", 15.0, |it| {
            let council = it.map().council;
            council.members.len() == 5
                && council.wanted.iter().all(|it| council.members.contains(it))
        });
        let map = cluster.map();
        let mut renewed = map.nodes.iter().filter(|(_, info)| info.first_serial > 0);
        assert!(renewed.all(|(node, _)| self.injured.contains(node)));
        assert!(cluster.exits.borrow().is_empty());
    }
}
