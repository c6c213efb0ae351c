//! What each operation costs in round trips and syncs. A count that rises is a regression that no
//! benchmark on a noisy machine would show; one that falls should be lowered here.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_sim::{Mount, name};
use baton_wire::{
    Ino, NodeId, Role,
    fs::{Kind, LockMode, RenameMode, SetAttr, SetTime, Timestamp},
    shard::PAGE_ENTRIES,
    shard::{Ask, Change, Query, Submit},
    token::Recall,
};
use baton_world::{DiskFaults, Envelope, Verdict, Weather};

use crate::script::*;

const HOP: Duration = Duration::from_millis(1);
const DISK: Duration = Duration::from_micros(10);
/// The method of Raft's messages, and how often each node's replicas tick, in nanoseconds.
const RAFT: u16 = 500;
const TICK: u64 = 100_000_000;

/// For each operation: the network round trips that its caller waits through, the requests that
/// mounts and shard leaders send for it, and the syncs on all disks together.
const BUDGET: &[(&str, [u64; 3])] = &[
    ("first lookup", [1, 1, 0]),
    ("first walk through a directory", [1, 1, 0]),
    ("cached absence", [0, 0, 0]),
    ("cached stat", [0, 0, 0]),
    ("cached read", [0, 0, 0]),
    ("first read, inline", [1, 1, 0]),
    ("first read, chunk", [2, 2, 0]),
    ("create", [2, 1, 3]),
    ("buffered write", [0, 0, 0]),
    ("create, write inline, close", [4, 2, 6]),
    ("create, write a chunk, close", [5, 5, 9]),
    ("set the mtime of buffered writes", [2, 1, 3]),
    ("append", [2, 1, 3]),
    ("truncate what another caches", [3, 2, 3]),
    ("lock", [2, 1, 3]),
    ("unlock", [2, 1, 3]),
    ("unlink", [2, 1, 3]),
    ("rename", [2, 1, 3]),
    ("rename across shards", [6, 4, 9]),
];

struct Meter<'a> {
    stage: &'a Stage,
    requests: Rc<RefCell<u64>>,
    /// When, within the time between ticks, the shards' replicas have sent something.
    beats: Rc<RefCell<BTreeSet<u64>>>,
    costs: RefCell<BTreeMap<&'static str, [u64; 3]>>,
}

impl<'a> Meter<'a> {
    fn new(stage: &'a Stage) -> Self {
        let requests = Rc::new(RefCell::new(0));
        let (world, counter) = (&stage.world, requests.clone());
        world.set_weather(Weather { delay: HOP..HOP, ..Weather::default() });
        for node in (0..5).map(NodeId) {
            world
                .set_disk_faults(node, DiskFaults { latency: DISK..DISK, ..DiskFaults::default() });
        }
        let beats = Rc::<RefCell<BTreeSet<_>>>::default();
        let (clock, heard) = (world.clone(), beats.clone());
        world.set_filter(move |packet| {
            if packet.to.role == Role::Shard && packet.method() == RAFT {
                heard.borrow_mut().insert(clock.now().as_nanos() as u64 % TICK);
            }
            let is_routine =
                packet.to.role == Role::Council || [102, RAFT].contains(&packet.method());
            *counter.borrow_mut() += u64::from(!packet.is_reply() && !is_routine);
            Verdict::Pass
        });
        Self { stage, requests, beats, costs: RefCell::default() }
    }

    /// Rests, and then waits for the longest lull between ticks. At a tick the spare replicas sync
    /// what they have been spared, which no caller waits for.
    async fn await_lull(&self) {
        let world = &self.stage.world;
        self.beats.take();
        world.sleep(1300 * MILLI).await;
        let beats = self.beats.take();
        let following = beats.iter().copied().skip(1).chain(beats.first().map(|at| at + TICK));
        let (lull, _) = beats.iter().zip(following).max_by_key(|(at, next)| next - *at).unwrap();
        let now = world.now().as_nanos() as u64 % TICK;
        world.sleep(Duration::from_nanos((lull + TICK - now) % TICK) + 2 * HOP).await;
    }

    /// Keeps the least cost of all tries, since some meet the cluster's own housekeeping.
    async fn measure<T>(&self, operation: &'static str, work: impl Future<Output = T>) -> T {
        let world = &self.stage.world;
        self.await_lull().await;
        world.reset_counters();
        self.requests.take();
        let start = world.now();
        let outcome = work.await;
        let round_trips = (world.now() - start).div_duration_f64(2 * HOP).round() as u64;
        world.sleep(6 * HOP).await;
        let cost = [round_trips, self.requests.take(), world.counters().syncs];
        let mut costs = self.costs.borrow_mut();
        let least = costs.entry(operation).or_insert(cost);
        *least = std::array::from_fn(|index| least[index].min(cost[index]));
        outcome
    }

    async fn measure_all(&self, round: usize) -> Result<(), baton_wire::Errno> {
        let Stage { a, b, c, .. } = self.stage;
        let (f, g, replace) = (name("f"), name("g"), RenameMode::Replace);
        let dir = c.make(ROOT, &name(&format!("round-{round}")), Kind::Dir, 0).await?;
        self.measure("first lookup", a.lookup(dir, &f)).await?;
        self.measure("cached absence", a.lookup(dir, &g)).await?;
        let (ino, handle) = self.measure("create", a.create(dir, &f, 0)).await?;
        self.measure("buffered write", a.write(ino, handle, 0, text("x"))).await?;
        let set = SetAttr { mtime: Some(SetTime::To(Timestamp::default())), ..SetAttr::default() };
        self.measure("set the mtime of buffered writes", a.set_attr(ino, set)).await?;
        let attr = b.stat(ino).await?;
        assert_eq!((attr.size, attr.mtime), (1, Timestamp::default()));
        a.close(handle).await?;
        let small = self
            .measure("create, write inline, close", a.put(dir, &name("s"), 0, text("x")))
            .await?;
        let large =
            self.measure("create, write a chunk, close", a.put(dir, &name("l"), 0, big(1))).await?;
        self.measure("rename", a.rename((dir, &f), (dir, &g), replace)).await?;
        self.measure("first read, inline", b.get(small)).await?;
        self.measure("first read, chunk", b.get(large)).await?;
        self.measure("cached read", b.get(large)).await?;
        self.measure("cached stat", b.stat(large)).await?;
        self.measure("truncate what another caches", a.truncate(large, 1)).await?;
        let handle = a.open(ino, true).await?;
        self.measure("append", a.append(ino, handle, text("x"))).await?;
        self.measure("lock", a.lock(handle, whole_file(1, LockMode::Exclusive), SECOND)).await?;
        self.measure("unlock", a.lock(handle, whole_file(1, LockMode::Unlock), SECOND)).await?;
        a.close(handle).await?;
        self.measure("unlink", a.remove(dir, &g, false)).await?;
        let mut far = dir;
        while far.shard() == dir.shard() {
            far =
                c.make(ROOT, &name(&format!("{:?}", self.stage.world.now())), Kind::Dir, 0).await?;
        }
        a.put(dir, &f, 0, text("x")).await?;
        self.measure("rename across shards", a.rename((dir, &f), (far, &g), replace)).await?;
        let inner = c.make(far, &f, Kind::Dir, 0).await?;
        c.put(inner, &g, 0, text("x")).await?;
        self.stage.world.sleep(SECOND).await;
        b.lookup(far, &g).await?;
        let walk = async { b.lookup(far, &f).await.and(b.lookup(inner, &g).await) };
        self.measure("first walk through a directory", walk).await?;
        Ok(())
    }
}

#[test]
fn no_operation_costs_more_than_it_did() {
    play_once(0, async |stage| {
        // A store's first chunk costs it one more sync, for the name of a new segment.
        for file in 0..20 {
            let file = name(&format!("warm-{file}"));
            stage.c.put(ROOT, &file, 0, vec![1; 100_000].into()).await.unwrap();
        }
        let meter = Meter::new(stage);
        for round in 0..3 {
            meter.measure_all(round).await.unwrap();
        }
        let costs = meter.costs.take();
        costs.iter().for_each(|cost| println!("{cost:?},"));
        assert_eq!(costs.len(), BUDGET.len());
        for (operation, budget) in BUDGET {
            let cost = costs[operation];
            let is_within = cost.iter().zip(budget).all(|(cost, budget)| cost <= budget);
            assert!(is_within, "{operation}: {cost:?} is over {budget:?}");
        }
    });
}

#[test]
fn a_contended_lock_brings_the_file_with_it_and_only_the_write_under_it_costs_a_sync() {
    const ROUNDS: u64 = 20;
    play_once(0, async |s| {
        let ino = s.quiet_file("counter", vec![0].into()).await;
        let count = async |mount: &Mount| {
            let handle = mount.open(ino, true).await?;
            for _ in 0..ROUNDS {
                mount.lock(handle, whole_file(1, LockMode::Exclusive), MINUTE).await?;
                let value = mount.read(handle, 0, 1).await?[0];
                mount.write(ino, handle, 0, vec![value + 1].into()).await?;
                mount.lock(handle, whole_file(1, LockMode::Unlock), MINUTE).await?;
            }
            Ok::<_, baton_wire::Errno>(())
        };
        let reads = Rc::new(RefCell::new(0));
        let counter = reads.clone();
        s.world.set_filter(move |packet| {
            let query = packet.request::<Ask>().map(|ask| ask.query);
            *counter.borrow_mut() += u64::from(matches!(query, Some(Query::Read { .. })));
            Verdict::Pass
        });
        s.world.reset_counters();
        futures::future::try_join_all([&s.a, &s.b, &s.c].map(count)).await.unwrap();
        let (increments, syncs) = (3 * ROUNDS, s.world.counters().syncs);
        assert!(*reads.borrow() < increments / 4, "{reads:?} reads");
        assert!(syncs < increments * 5, "{syncs} syncs, where one commit takes three");
        assert_eq!(s.a.get(ino).await.unwrap(), [increments as u8]);
    });
}

#[test]
fn a_walk_through_a_busy_directory_asks_nobody() {
    play_once(0, async |stage| {
        let dir = busy_directory(stage).await;
        let meter = Meter::new(stage);
        stage.a.permissions(dir).await.unwrap();
        assert_eq!(meter.requests.take(), 0);
    });
}

#[test]
fn listing_a_large_directory_brings_its_attributes_to_every_mount_the_leaders_too() {
    play_once(0, async |stage| {
        let (dir, count) = (stage.far_directory().await, 2 * PAGE_ENTRIES);
        for (number, mount) in [&stage.a, &stage.b].into_iter().cycle().take(count).enumerate() {
            mount.make(dir, &name(&number.to_string()), Kind::File, 0).await.unwrap();
        }
        let meter = Meter::new(stage);
        for mount in (0..5).map(|node| stage.mount(NodeId(node))) {
            let entries = mount.list(dir).await.unwrap();
            meter.requests.take();
            for (name, _) in entries {
                mount.lookup(dir, &name).await.unwrap();
            }
            let requests = meter.requests.take();
            assert!(requests < 10, "{requests} requests");
        }
    });
}

#[test]
fn a_large_directory_is_listed_again_by_names_alone_and_still_shows_every_change() {
    play_once(0, async |stage| {
        let (dir, count) = (stage.far_directory().await, 3 * PAGE_ENTRIES);
        let names: Vec<_> = (0..count).map(|number| name(&number.to_string())).collect();
        let made = names.iter().map(|name| stage.a.make(dir, name, Kind::File, 0));
        futures::future::try_join_all(made).await.unwrap();
        stage.b.list(dir).await.unwrap();
        let bare_pages = Rc::new(RefCell::new(0));
        let counter = bare_pages.clone();
        stage.world.set_filter(move |packet| {
            let query = packet.request::<Ask>().map(|ask| ask.query);
            let is_bare = matches!(query, Some(Query::List { names_only: true, .. }));
            *counter.borrow_mut() += u64::from(is_bare);
            Verdict::Pass
        });
        for old in names.iter().step_by(100) {
            stage.a.put(dir, &name("new"), 0, text("x")).await.unwrap();
            stage.a.rename((dir, &name("new")), (dir, old), RenameMode::Replace).await.unwrap();
        }
        let entries = stage.b.list(dir).await.unwrap();
        assert_eq!(bare_pages.take(), 2);
        assert_eq!(entries, stage.c.list(dir).await.unwrap());
    });
}

#[test]
fn closing_a_file_whose_times_were_set_after_its_last_write_sends_nothing() {
    play_once(0, async |stage| {
        let (ino, handle) = stage.a.create(ROOT, &name("unpacked"), 0).await.unwrap();
        stage.a.write(ino, handle, 0, text("x")).await.unwrap();
        let set = SetAttr { mtime: Some(SetTime::To(Timestamp::default())), ..SetAttr::default() };
        stage.a.set_attr(ino, set).await.unwrap();
        let meter = Meter::new(stage);
        stage.a.close(handle).await.unwrap();
        stage.world.sleep(50 * MILLI).await;
        assert_eq!(meter.requests.take(), 0);
    });
}

#[test]
fn a_directorys_listing_outlasts_the_mounts_own_rename_in_it() {
    play_once(0, async |stage| {
        let (dir, old, new) = (stage.far_directory().await, name("old"), name("new"));
        stage.a.make(dir, &old, Kind::File, 0).await.unwrap();
        stage.a.list(dir).await.unwrap();
        stage.a.rename((dir, &old), (dir, &new), RenameMode::Replace).await.unwrap();
        let meter = Meter::new(stage);
        assert!(stage.a.lookup(dir, &name("next")).await.unwrap().is_none());
        assert_eq!(meter.requests.take(), 0);
        assert_eq!(stage.a.list(dir).await.unwrap(), stage.b.list(dir).await.unwrap());
    });
}

/// From now on, notes the requests for which `describe` has a word.
fn record(
    stage: &Stage,
    describe: impl Fn(&Envelope) -> Option<&'static str> + 'static,
) -> Rc<RefCell<Vec<&'static str>>> {
    let requests = Rc::<RefCell<Vec<_>>>::default();
    let notes = requests.clone();
    stage.world.set_filter(move |packet| {
        notes.borrow_mut().extend(describe(packet));
        Verdict::Pass
    });
    requests
}

fn commit_in(packet: &Envelope) -> Option<&'static str> {
    Some(match packet.request::<Submit>()?.change {
        Change::Flush { release: true, .. } => "last flush",
        Change::Flush { .. } => "flush",
        Change::Acquire { .. } => "acquire",
        _ => "other",
    })
}

#[test]
fn syncing_and_closing_a_new_file_is_one_commit() {
    play_once(0, async |stage| {
        let (ino, handle) = stage.a.create(ROOT, &name("frame"), 0).await.unwrap();
        let commits = record(stage, commit_in);
        stage.a.write(ino, handle, 0, text("x")).await.unwrap();
        stage.a.sync(handle).await.unwrap();
        stage.a.close(handle).await.unwrap();
        stage.world.sleep(SECOND).await;
        assert_eq!(stage.b.get(ino).await.unwrap(), b"x");
        assert_eq!(commits.take(), ["last flush"]);
    });
}

#[test]
fn a_new_log_that_is_synced_often_gets_its_token_again_only_once() {
    play_once(0, async |stage| {
        let (ino, handle) = stage.a.create(ROOT, &name("log"), 0).await.unwrap();
        let commits = record(stage, commit_in);
        for _ in 0..3 {
            stage.a.append(ino, handle, text("a")).await.unwrap();
            stage.a.append(ino, handle, text("b")).await.unwrap();
            stage.a.sync(handle).await.unwrap();
        }
        assert_eq!(commits.take(), ["last flush", "acquire", "flush", "flush"]);
        assert_eq!(stage.b.get(ino).await.unwrap(), b"ababab");
    });
}

async fn busy_directory(stage: &Stage) -> Ino {
    let dir = stage.far_directory().await;
    for (number, mount) in [&stage.a, &stage.b].repeat(3).into_iter().enumerate() {
        mount.put(dir, &name(&number.to_string()), 0, text("x")).await.unwrap();
    }
    dir
}

/// Writes a file under a name that it has looked up, renames it and removes it.
async fn pass_a_file_through(mount: &Mount, dir: Ino, stem: String) {
    let (temporary, lasting) = (name(&format!("{stem}.tmp")), name(&stem));
    assert!(mount.lookup(dir, &temporary).await.unwrap().is_none());
    mount.put(dir, &temporary, 0, text("x")).await.unwrap();
    mount.rename((dir, &temporary), (dir, &lasting), RenameMode::Replace).await.unwrap();
    mount.remove(dir, &lasting, false).await.unwrap();
}

#[test]
fn mounts_that_keep_to_their_own_names_in_a_busy_directory_recall_nothing_from_each_other() {
    play(async |stage| {
        let dir = busy_directory(stage).await;
        let recalls = record(stage, |packet| packet.request::<Recall>().map(|_| "recall"));
        for (number, mount) in [&stage.a, &stage.b].repeat(5).into_iter().enumerate() {
            pass_a_file_through(mount, dir, format!("frame-{number}")).await;
        }
        assert_eq!(recalls.take().len(), 0);
        stage.c.stat(dir).await.unwrap();
        assert!(!recalls.take().is_empty(), "the directory's times show their changes");
    });
}

#[test]
fn a_stat_of_a_directory_is_not_starved_by_a_stream_of_renames_in_it() {
    stat_beside_renames(3 * HOP / 2);
}

#[test]
fn a_stat_of_a_directory_is_not_starved_by_renames_that_come_in_step() {
    stat_beside_renames(Duration::ZERO);
}

fn stat_beside_renames(stagger: Duration) {
    play(async |stage| {
        let dir = busy_directory(stage).await;
        let mounts = Vec::from_iter((0..24).map(|_| stage.mount(stage.add(None))));
        stage.world.sleep(SECOND).await;
        stage.world.set_weather(Weather { delay: HOP..2 * HOP, ..Weather::default() });
        let churn = async |(place, mount)| {
            stage.world.sleep(place as u32 * stagger).await;
            for number in 0.. {
                pass_a_file_through(mount, dir, format!("{place}-{number}")).await;
            }
        };
        let stats = async {
            for _ in 0..3 {
                stage.world.sleep(100 * MILLI).await;
                stage.within(200 * MILLI, stage.c.stat(dir)).await.unwrap();
            }
        };
        baton_host::race(futures::future::join_all(mounts.iter().enumerate().map(churn)), stats)
            .await;
    });
}
