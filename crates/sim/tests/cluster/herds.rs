//! Hundreds of mounts whose paths all go through one directory, and a leader that needs time for each packet.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Either, Signal, race};
use baton_sim::{Mount, name};
use baton_wire::{
    Errno, Ino, Level, NodeId, Role,
    fs::{Kind, SetAttr},
    shard::{Ask, Query},
    timing::{HOLD, PATIENCE},
};
use baton_world::{DiskFaults, Verdict};
use futures::future::{join, join_all};

use crate::script::*;

const MOUNTS: usize = 400;
/// With the stage's own, these make a limit of 9.
const FEW_MOUNTS: usize = 48;
const THREADS: u32 = 16;
const SHOWS: u64 = 8;
const FILES: u64 = 2000;
/// A leader answers 2,500 requests a second, as on a farm's small machines at their busiest.
const PACKET_COST: Duration = Duration::from_micros(200);
/// Each thread's mean time between calls that the cache cannot serve. That makes 500 a second in all.
const REST: Duration = Duration::from_millis(12_800);
/// Every thread walks through the top directory this often. Only walks that would miss are played.
const WALK_EVERY: Duration = Duration::from_millis(32);
const CHANGE_EVERY: u64 = 10;

/// A directory, with shows in it and files on its own shard.
struct Tree {
    top: Ino,
    files: Vec<Ino>,
}

#[derive(Debug, Default)]
struct Tally {
    done: u64,
    failed: u64,
    longest: Duration,
}

struct Farm {
    tree: Tree,
    tally: RefCell<Tally>,
    is_over: Cell<bool>,
}

fn chmod(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

impl Tree {
    async fn plant(stage: &Stage, files: u64) -> Self {
        let make =
            async |dir, text: String, kind| stage.c.make(dir, &name(&text), kind, 0).await.unwrap();
        let top = stage.far_directory().await;
        let mut shows = Vec::new();
        while shows.len() < SHOWS as usize
            || shows.last().map(|it: &Ino| it.shard()) != Some(top.shard())
        {
            shows.push(make(top, format!("show{}", shows.len()), Kind::Dir).await);
        }
        let dir = shows[shows.len() - 1];
        let mut made = Vec::new();
        for number in 0..files {
            made.push(make(dir, format!("frame{number}"), Kind::File).await);
        }
        Self { top, files: made }
    }

    async fn term(&self, stage: &Stage) -> u64 {
        stage.map().await.shards[&self.top.shard()].term
    }
}

impl Farm {
    async fn start(stage: &Stage) -> Rc<Self> {
        let tree = Tree::plant(stage, FILES).await;
        let farm = Rc::new(Self { tree, tally: RefCell::default(), is_over: Cell::new(false) });
        let mounts = Vec::from_iter((0..MOUNTS).map(|_| stage.mount(stage.add(None))));
        stage.world.sleep(12 * SECOND).await;
        for mount in mounts {
            mount.host().spawn(farm.clone().run_threads(mount.clone()));
        }
        stage.world.sleep(2 * SECOND).await;
        (0..5).for_each(|node| stage.world.set_packet_cost(NodeId(node), Role::Shard, PACKET_COST));
        stage.world.sleep(SECOND).await;
        farm.tally.take();
        farm
    }

    async fn run_threads(self: Rc<Self>, mount: Mount) {
        let would_miss = Signal::default();
        let watch_cache = async {
            while !self.is_over.get() {
                mount.host().sleep(WALK_EVERY / 3).await;
                if mount.client().cached_attr(self.tree.top).is_none() {
                    would_miss.notify();
                }
            }
        };
        join(watch_cache, join_all((0..THREADS).map(|_| self.run_thread(&mount, &would_miss))))
            .await;
    }

    async fn run_thread(&self, mount: &Mount, would_miss: &Signal) {
        let (host, client, Tree { top, files }) = (mount.host(), mount.client(), &self.tree);
        let below =
            |time: Duration| Duration::from_nanos(host.random_below(time.as_nanos() as u64));
        let mut due = host.now() + below(REST);
        while !self.is_over.get() {
            let is_due =
                matches!(race(host.sleep_until(due), would_miss.wait()).await, Either::Left(()));
            match is_due {
                true => due = host.now() + below(2 * REST),
                false => host.sleep(below(WALK_EVERY)).await,
            }
            let (began, file) = (host.now(), files[host.random_below(FILES) as usize]);
            let call = async {
                client.stat(*top).await?;
                let show = name(&format!("show{}", host.random_below(SHOWS)));
                assert!(client.lookup(*top, &show).await?.is_some());
                match is_due.then(|| host.random_below(CHANGE_EVERY)) {
                    Some(0) => client.set_attr(file, chmod(0o600)).await.map(drop),
                    Some(_) => client.stat(file).await.map(drop),
                    None => Ok(()),
                }
            };
            let has_failed = call.await.is_err();
            let mut tally = self.tally.borrow_mut();
            tally.done += 1;
            tally.failed += u64::from(has_failed);
            tally.longest = tally.longest.max(host.now() - began);
        }
    }

    /// Goes on until a call that had got stuck would have failed.
    async fn assert_no_call_takes(&self, stage: &Stage, limit: Duration) {
        stage.world.sleep(PATIENCE + 5 * SECOND).await;
        self.is_over.set(true);
        let tally = self.tally.take();
        println!("{tally:?}");
        assert!(tally.failed == 0 && tally.longest < limit && tally.done > 5000, "{tally:?}");
    }
}

async fn stall_the_leader_for_a_second(stage: &Stage) {
    let farm = Farm::start(stage).await;
    let (leader, term) = (stage.leader_of(farm.tree.top).await, farm.tree.term(stage).await);
    stage.world.pause_role(leader, Role::Shard);
    stage.world.sleep(SECOND).await;
    stage.world.resume_role(leader, Role::Shard);
    farm.assert_no_call_takes(stage, 5 * SECOND).await;
    assert!(farm.tree.term(stage).await > term);
}

fn slow_down_disk(stage: &Stage, node: NodeId, latency: Duration) {
    let latency = latency..latency + latency / 4;
    stage.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
}

/// Gives a mount that has just begun slowly, and has yet to ask the new leader anything.
async fn mount_after_a_new_term(stage: &Stage) -> (Tree, NodeId) {
    let tree = Tree::plant(stage, 100).await;
    let nodes = Vec::from_iter((0..FEW_MOUNTS).map(|_| stage.add(None)));
    stage.world.sleep(12 * SECOND).await;
    stage.mount(nodes[0]).stat(tree.top).await.unwrap();
    let term = tree.term(stage).await;
    stage.resign(stage.leader_of(tree.top).await).await;
    stage.world.sleep(SECOND).await;
    assert!(tree.term(stage).await > term);
    (tree, nodes[0])
}

async fn stat_all(stage: &Stage, node: NodeId, files: &[Ino]) -> Vec<Result<Ino, Errno>> {
    let mount = stage.mount(node);
    join_all(files.iter().map(async |file| mount.stat(*file).await.map(|attr| attr.ino))).await
}

#[test]
fn a_farm_does_not_swamp_the_successor_of_a_leader_that_has_stalled() {
    play_once(0, stall_the_leader_for_a_second);
}

#[test]
fn nor_does_it_while_the_cluster_is_still_at_level_8() {
    play_at(Level(8), stall_the_leader_for_a_second);
}

#[test]
fn a_farm_does_not_swamp_a_new_leader_that_may_not_show_the_top_directory_yet() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        stage.c.set_attr(farm.tree.top, chmod(0o775)).await.unwrap();
        stage.world.power_cut(stage.leader_of(farm.tree.top).await);
        farm.assert_no_call_takes(stage, 8 * SECOND).await;
    });
}

#[test]
fn a_leaders_slow_disk_holds_no_commit_up() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        let term = farm.tree.term(stage).await;
        slow_down_disk(stage, stage.leader_of(farm.tree.top).await, 500 * MILLI);
        farm.assert_no_call_takes(stage, 100 * MILLI).await;
        assert_eq!(farm.tree.term(stage).await, term);
    });
}

#[test]
fn slow_disks_everywhere_make_commits_share_syncs_and_move_no_shard() {
    play_once(0, async |stage| {
        let farm = Farm::start(stage).await;
        let term = farm.tree.term(stage).await;
        (0..5).for_each(|node| slow_down_disk(stage, NodeId(node), 200 * MILLI));
        farm.assert_no_call_takes(stage, 3 * SECOND).await;
        assert_eq!(farm.tree.term(stage).await, term);
    });
}

#[test]
fn calls_that_wait_for_a_turn_at_a_silent_shard_fail_in_the_usual_time() {
    play(async |stage| {
        let (tree, node) = mount_after_a_new_term(stage).await;
        stage.intercept(Verdict::Drop, move |it| it.from.node == node && it.to.role == Role::Shard);
        let calls = tree.files.chunks(1).map(async |file| {
            let began = stage.world.now();
            assert_eq!(stat_all(stage, node, file).await, [Err(Errno::IO)]);
            stage.world.now() - began
        });
        let times = join_all(calls).await;
        let usual = PATIENCE - SECOND..PATIENCE + 5 * SECOND;
        assert!(times.iter().all(|time| usual.contains(time)), "{times:?}");
    });
}

#[test]
fn queries_that_a_new_leader_holds_keep_no_others_out() {
    play(async |stage| {
        let (tree, node) = mount_after_a_new_term(stage).await;
        // Each of these shows the change of a mount whose caches have yet to catch up, and that has died.
        let (held, free) = tree.files.split_at(THREADS as usize);
        stat_all(stage, A, held).await;
        join_all(held.iter().map(async |it| stage.a.set_attr(*it, chmod(0o600)).await.unwrap()))
            .await;
        stage.world.power_cut(A);
        let began = stage.world.now();
        let time = async |files| {
            assert!(stat_all(stage, node, files).await.iter().all(Result::is_ok));
            stage.world.now() - began
        };
        let (held, free) = join(time(held), time(free)).await;
        assert!(held > SECOND && free < 2 * HOLD, "{held:?} and {free:?}");
    });
}

#[test]
fn the_limit_is_lifted_for_a_mount_whose_replies_are_never_prompt() {
    const ROUND_TRIP: Duration = Duration::from_millis(150);
    play(async |stage| {
        let (tree, node) = mount_after_a_new_term(stage).await;
        stage.intercept(Verdict::Delay(ROUND_TRIP), move |packet| {
            let is_stat = |ask: Ask| matches!(ask.query, Query::Stat { .. });
            packet.from.node == node && packet.request().is_some_and(is_stat)
        });
        let time = async |files| {
            let began = stage.world.now();
            assert!(stat_all(stage, node, files).await.iter().all(Result::is_ok));
            stage.world.now() - began
        };
        assert!(time(&tree.files[..30]).await > 2 * ROUND_TRIP);
        stage.world.sleep(4 * SECOND).await;
        time(&tree.files[30..60]).await;
        assert!(time(&tree.files[60..]).await < 2 * ROUND_TRIP);
    });
}
