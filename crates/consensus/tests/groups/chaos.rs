//! Every kind of fault at random, under load. `SEEDS=a..b` runs other seeds.

use std::{cell::Cell, ops::Range, rc::Rc};

use baton_wire::{Cast, NodeId, council::DiskRolledBack};
use baton_world::{DiskFaults, Rng, Weather};

use crate::cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, ids};

const NODES: u32 = 8;
const GROUPS: u32 = 2;
const CLIENTS: u32 = 4;
const FAULTS: u32 = 40;
const LANES: usize = 4;

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return 0..40 };
    let (from, to) = range.split_once("..").expect("SEEDS is a range");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn faults_cost_time_but_never_an_answer() {
    std::thread::scope(|scope| {
        for lane in 0..LANES {
            scope.spawn(move || seeds().skip(lane).step_by(LANES).for_each(run_and_name));
        }
    });
}

#[test]
fn faults_cost_no_answer_while_disks_run_out_of_room() {
    let run = |seed| {
        let outcome = std::panic::catch_unwind(|| run_with(seed, Chaos::strike_or_starve));
        assert!(outcome.is_ok(), "seed {seed} failed");
    };
    std::thread::scope(|scope| {
        for lane in 0..LANES {
            scope.spawn(move || seeds().skip(lane).step_by(LANES * 3).for_each(run));
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1000..1004 {
        assert_eq!(run(seed), run(seed));
    }
}

fn run_and_name(seed: u64) {
    assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
}

fn run(seed: u64) -> u64 {
    run_with(seed, Chaos::strike)
}

fn run_with(seed: u64, strike: fn(&mut Chaos)) -> u64 {
    let cluster = Cluster::unstarted(seed, GROUPS, cramped());
    let (world, is_over) = (cluster.world.clone(), Rc::new(Cell::new(false)));
    for _ in 0..CLIENTS {
        world.spawn(client(cluster.clone(), is_over.clone()));
    }
    let (rng, wanted) = (world.rng(), FOUNDERS.to_vec());
    let mut chaos = Chaos { cluster: cluster.clone(), rng, wanted, lost_disks: 0 };
    (0..NODES).for_each(|node| cluster.start(node));
    for _ in 0..FAULTS {
        strike(&mut chaos);
        cluster.steer(&chaos.wanted);
        world.run_for(chaos.rng.duration(MS..SECOND));
        // No fault here damages what was synced, so no node has cause to give up.
        (0..NODES).for_each(|node| assert_eq!(cluster.failure(node), None, "node {node}"));
    }
    is_over.set(true);
    chaos.relent();
    world.run_for(5 * SECOND);
    // The second time, whatever was acknowledged has to come from the disks.
    for _ in 0..2 {
        (0..NODES).for_each(|node| world.power_cut(NodeId(node)));
        chaos.relent();
        cluster.settle(&chaos.wanted);
    }
    assert!(!world.counters().requests.contains_key(&DiskRolledBack::METHOD), "a false alarm");
    world.shutdown();
    assert_eq!(world.leaks(), []);
    world.trace()
}

/// It talks to anyone who claims to lead, deposed or not.
async fn client(cluster: Cluster, is_over: Rc<Cell<bool>>) {
    let mut rng = cluster.world.rng();
    while !is_over.get() {
        cluster.world.sleep(rng.duration(MS / 10..40 * MS)).await;
        let group = rng.below(GROUPS.into()) as u32;
        let claimants = cluster.claimants(group);
        if claimants.is_empty() {
            continue;
        }
        let (_, node) = rng.pick(&claimants);
        let (cluster, len) = (cluster.clone(), rng.pick(&[8, 8, 100, 100, 700, 5000]));
        // Unanswered calls stay open, so that a late wrong answer is caught too.
        match rng.chance(0.3) {
            true => {
                cluster.world.clone().spawn(async move { _ = cluster.try_read(node, group).await })
            }
            false => cluster
                .world
                .clone()
                .spawn(async move { _ = cluster.try_write(node, group, len).await }),
        }
    }
}

struct Chaos {
    cluster: Cluster,
    rng: Rng,
    wanted: Vec<u32>,
    lost_disks: u32,
}

impl Chaos {
    fn strike(&mut self) {
        let (cluster, world) = (self.cluster.clone(), self.cluster.world.clone());
        let leader = cluster.claimants(0).last().map(|(_, node)| *node);
        let node = leader.filter(|_| self.rng.chance(0.4)).unwrap_or(self.any_node());
        match self.rng.below(16) {
            0 => world.kill(NodeId(node)),
            1 => world.power_cut(NodeId(node)),
            2 | 3 => world.power_cut_after(NodeId(node), self.rng.below(150)),
            4 => world.pause(NodeId(node)),
            5 => {
                let (near, far) = self.split();
                match self.rng.chance(0.5) {
                    true => world.partition(&ids(&near), &ids(&far)),
                    false => world.partition_one_way(&ids(&near), &ids(&far)),
                }
            }
            6 => world.set_weather(Weather {
                loss: 0.05,
                duplication: 0.1,
                reordering: 0.2,
                straggle: self.rng.duration(MS..2 * SECOND),
                linger: 0.3,
                ..Weather::default()
            }),
            7 => {
                let latency = MS..self.rng.duration(2 * MS..SECOND);
                world
                    .set_disk_faults(NodeId(node), DiskFaults { latency, ..DiskFaults::default() });
            }
            8 | 9 => {
                let mut nodes: Vec<_> = (0..NODES).collect();
                self.rng.shuffle(&mut nodes);
                self.wanted = nodes[..5].to_vec();
            }
            10 => cluster.group(node, 0).iter().for_each(|group| group.transfer(None)),
            // Any two disks may be lost, however soon after each other.
            11 if self.lost_disks < 2 => {
                self.lost_disks += 1;
                cluster.replace_disk(node);
            }
            12 => self.restart_the_dead(),
            _ => self.relent(),
        }
    }

    /// Any number of nodes may be starved at once, and for long enough to give their tables up.
    fn strike_or_starve(&mut self) {
        if self.rng.chance(0.8) {
            return self.strike();
        }
        (0..NODES).for_each(|node| self.cluster.starve(node, self.rng.chance(0.3)));
        self.cluster.world.run_for(self.rng.duration(SECOND..15 * SECOND));
    }

    fn relent(&mut self) {
        let world = &self.cluster.world;
        world.heal();
        world.set_weather(Weather::default());
        for node in (0..NODES).map(NodeId) {
            world.resume(node);
            world.set_disk_faults(node, DiskFaults::default());
        }
        self.restart_the_dead();
    }

    fn restart_the_dead(&self) {
        let dead = (0..NODES).filter(|node| !self.cluster.world.is_running(NodeId(*node)));
        dead.for_each(|node| self.cluster.start(node));
    }

    fn any_node(&mut self) -> u32 {
        self.rng.below(NODES.into()) as u32
    }

    fn split(&mut self) -> (Vec<u32>, Vec<u32>) {
        (0..NODES).partition(|_| self.rng.chance(0.4))
    }
}
