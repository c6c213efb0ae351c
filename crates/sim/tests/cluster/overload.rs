//! A leader that is given more than it can do does no less, and nobody is blamed (docs/overload.md).

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::Gate;
use baton_sim::{Mount, Plan, name, run};
use baton_wire::{
    Call, Cast, Ino, NodeId, Role,
    council::{BeginRevoke, Revoke},
    fs::{Kind, SetAttr},
    shard::{Detour, Doubt},
    timing::QUEUED_MAX,
};
use baton_world::Verdict;
use futures::future::join_all;

use crate::script::*;

const MOUNTS: u32 = 200;
/// With all of them busy, a request waits for longer than a leader keeps it.
const THREADS: u64 = 48;
const FILES: u64 = 4000;
const PACKET_COST: Duration = Duration::from_micros(40);
const STEP_COST: Duration = Duration::from_micros(200);
/// About the calls a second that a leader can serve at those costs.
const CAPACITY: u32 = 800;

/// Mounts that change and look at the files of one shard at random, and so recall each other's tokens.
struct Farm {
    files: Vec<Ino>,
    mounts: Vec<NodeId>,
    /// The calls that arrive in a second. One that finds all of its mount's threads busy is left out.
    rate: Cell<u32>,
    done: Cell<u32>,
    failed: Cell<u32>,
}

impl Farm {
    async fn start(stage: &Stage) -> Rc<Self> {
        let dir = stage.far_directory().await;
        let mut files = Vec::new();
        for number in 0..FILES {
            let file = name(&format!("frame{number}"));
            files.push(stage.c.make(dir, &file, Kind::File, 0).await.unwrap());
        }
        let mounts = Vec::from_iter((0..MOUNTS).map(|_| stage.add(None)));
        stage.world.sleep(12 * SECOND).await;
        for node in (0..5).map(NodeId) {
            stage.world.set_packet_cost(node, Role::Shard, PACKET_COST);
            stage.world.set_step_cost(node, Role::Shard, STEP_COST);
        }
        let (done, failed) = Default::default();
        let farm = Rc::new(Self { files, mounts, rate: Cell::new(CAPACITY / 2), done, failed });
        for mount in farm.mounts.iter().map(|node| stage.mount(*node)) {
            mount.host().spawn(farm.clone().make_calls(mount.clone()));
        }
        stage.world.sleep(2 * SECOND).await;
        stage.world.reset_counters();
        farm
    }

    async fn make_calls(self: Rc<Self>, mount: Mount) {
        let (host, threads) = (mount.host(), Gate::new(THREADS));
        while let Some(gap) = (2 * SECOND * MOUNTS).checked_div(self.rate.get()) {
            host.sleep(Duration::from_nanos(host.random_below(gap.as_nanos() as u64))).await;
            let Some(thread) = threads.try_enter(1) else { continue };
            let (farm, client) = (self.clone(), mount.client().clone());
            let file = self.files[host.random_below(FILES) as usize];
            let set = SetAttr { mode: Some(0o600), ..SetAttr::default() };
            let changes = host.random_below(2) == 0;
            host.spawn(async move {
                let is_ok = match changes {
                    true => client.set_attr(file, set).await.is_ok(),
                    false => client.stat(file).await.is_ok(),
                };
                if is_ok { &farm.done } else { &farm.failed }.update(|count| count + 1);
                drop(thread);
            });
        }
    }

    /// The calls that succeed in a second, once the load has been so many times the capacity for that long.
    async fn goodput(&self, stage: &Stage, times: u32, after: Duration) -> u32 {
        const SECONDS: u32 = 6;
        self.rate.set(CAPACITY * times);
        stage.world.sleep(after).await;
        self.done.set(0);
        stage.world.sleep(SECONDS * SECOND).await;
        self.done.get() / SECONDS
    }

    async fn term(&self, stage: &Stage) -> u64 {
        stage.map().await.shards[&self.files[0].shard()].term
    }

    async fn stop(&self, stage: &Stage) {
        self.rate.set(0);
        stage.world.sleep(20 * SECOND).await;
        println!("requests by method: {:?}", stage.world.counters().requests);
        assert_eq!(self.failed.get(), 0);
    }
}

fn sent(stage: &Stage, methods: &[u16]) -> u64 {
    let requests = stage.world.counters().requests;
    methods.iter().filter_map(|method| requests.get(method)).sum()
}

fn assert_all_near_the_best(rates: &[u32]) {
    let best = *rates.iter().max().unwrap();
    assert!(best > CAPACITY * 3 / 4 && best < CAPACITY * 2, "the load misses its aim: {rates:?}");
    assert!(rates.iter().all(|rate| rate * 10 >= best * 9), "{rates:?}");
}

#[test]
fn sixteen_times_a_leaders_capacity_costs_no_work_and_accuses_nobody() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        let term = farm.term(stage).await;
        let mut rates = Vec::new();
        for times in [1, 2, 4, 16] {
            rates.push(farm.goodput(stage, times, 4 * SECOND).await);
        }
        println!("{rates:?}, {} terms", farm.term(stage).await - term);
        farm.stop(stage).await;
        assert!(rates[0] * 10 >= CAPACITY * 9, "{rates:?}");
        assert_all_near_the_best(&rates[1..]);
        assert_eq!(farm.term(stage).await, term);
        let accusations = [Revoke::METHOD, BeginRevoke::METHOD, Doubt::METHOD, Detour::METHOD];
        assert_eq!(sent(stage, &accusations), 0);
    });
}

#[test]
fn a_swamped_leaders_pause_costs_one_term_and_no_work_ten_seconds_later() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        let before = farm.goodput(stage, 4, 4 * SECOND).await;
        let (leader, term) = (stage.leader_of(farm.files[0]).await, farm.term(stage).await);
        stage.world.pause(leader);
        stage.world.sleep(2 * SECOND).await;
        stage.world.resume(leader);
        let after = farm.goodput(stage, 4, 10 * SECOND).await;
        println!("{before} and {after}, {} terms", farm.term(stage).await - term);
        farm.stop(stage).await;
        assert!(before > CAPACITY * 3 / 4 && after * 10 >= before * 9, "{before} and {after}");
        // The shard also goes back to the node that the council prefers.
        assert!((term + 1..=term + 2).contains(&farm.term(stage).await));
        assert_eq!(sent(stage, &[Revoke::METHOD, BeginRevoke::METHOD]), 0);
    });
}

#[test]
fn work_that_is_deferred_gives_no_wrong_answer() {
    for seed in (0..16).map(|seed| seed + 16 * seed_offset()) {
        let plan = Plan { step_cost: MILLI, ..Plan::new(seed) };
        assert_eq!(run(&plan).violations, [], "seed {seed}");
    }
}

#[test]
fn a_mount_that_is_cut_off_from_a_swamped_leader_goes_round() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        farm.goodput(stage, 4, Duration::ZERO).await;
        let (leader, node) = (stage.leader_of(farm.files[0]).await, farm.mounts[0]);
        stage.intercept(Verdict::Drop, move |it| {
            [(node, leader), (leader, node)].contains(&(it.from.node, it.to.node))
                && [it.from.role, it.to.role].contains(&Role::Shard)
        });
        let mount = stage.mount(node);
        let set = SetAttr { mode: Some(0o640), ..SetAttr::default() };
        let calls = farm.files[..4].iter().map(|file| mount.set_attr(*file, set));
        assert!(
            stage.within(QUEUED_MAX + 6 * SECOND, join_all(calls)).await.iter().all(Result::is_ok)
        );
        farm.stop(stage).await;
    });
}
