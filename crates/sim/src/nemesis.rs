//! Breaks things, and says what the cluster must manage all the same.
//!
//! A fault at a random moment rarely meets an operation in flight. So before each, the nemesis
//! makes the programs rush, waits for a packet of some kind, and strikes its sender or receiver.

mod absence;
mod attrition;
mod chaos;
mod churn;
mod disaster;
mod disks;
mod mishaps;
mod operators;
mod releases;
mod starvation;
mod strain;
mod syncs;
mod turnover;
mod upgrade;
mod upheaval;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ops::{Deref, Range, RangeInclusive},
    rc::Rc,
    time::Duration,
};

use baton_host::Signal;
use baton_wire::{NodeId, council::WatchMap};
use baton_world::{DRIFT_MAX_PPM, DiskFaults, Envelope, Rng, Verdict, World};

use crate::{
    Cluster, Trouble, Violation,
    check::{Expectation, PROMISED},
    workload::{Pace, Workload},
};

/// Blocks of method numbers: renewals, the council, shards, recalls, stores, Raft, transactions.
const AIMS: [RangeInclusive<u16>; 8] =
    [101..=101, 100..=107, 200..=201, 201..=201, 300..=301, 400..=419, 500..=599, 600..=699];
const AIM_PATIENCE: Duration = Duration::from_millis(300);

fn millis(range: Range<u64>) -> Range<Duration> {
    Duration::from_millis(range.start)..Duration::from_millis(range.end)
}

/// Clones are the same nemesis.
#[derive(Clone)]
pub struct Nemesis(Rc<Schemes>);

pub struct Schemes {
    cluster: Cluster,
    world: World,
    pace: Rc<Pace>,
    rng: RefCell<Rng>,
    lookout: Rc<Lookout>,
    faults: Cell<usize>,
    /// Nodes that a fault has killed or paused, and that only that fault will bring back.
    seized: RefCell<BTreeSet<NodeId>>,
    /// Nodes whose disks have lost or spoiled something.
    injured: RefCell<BTreeSet<NodeId>>,
    /// Nodes that went back to the old release while an upgrade was being finished.
    outdated: RefCell<BTreeSet<NodeId>>,
    /// How many reloads and stops are under way. They cannot be cut short.
    restarts: Cell<usize>,
    /// Once set, every fault is undone at once.
    over: Cell<bool>,
    ended: Signal,
}

/// Watches the packets go by.
#[derive(Default)]
struct Lookout {
    /// The methods to look for, and how many such packets to let pass first.
    wanted: RefCell<Option<(RangeInclusive<u16>, u64)>>,
    sighted: Cell<Option<[NodeId; 2]>>,
    /// The nodes whose disks the council has checked since they were last taken out of here.
    checked: RefCell<BTreeSet<NodeId>>,
    snares: RefCell<Vec<Snare>>,
    news: Signal,
}

/// Holds up or loses one kind of packet, to or from one node.
#[derive(Clone, Debug, PartialEq)]
struct Snare {
    node: NodeId,
    methods: RangeInclusive<u16>,
    replies: bool,
    verdict: Verdict,
}

impl Lookout {
    fn judge(&self, envelope: &Envelope) -> Verdict {
        self.see(envelope);
        let catches = |snare: &&Snare| {
            [envelope.from.node, envelope.to.node].contains(&snare.node)
                && snare.methods.contains(&envelope.method())
                && snare.replies == envelope.is_reply()
        };
        self.snares.borrow().iter().find(catches).map_or(Verdict::Pass, |snare| snare.verdict)
    }

    fn see(&self, envelope: &Envelope) {
        let node = envelope.from.node;
        if !self.checked.borrow().contains(&node)
            && matches!(envelope.reply::<WatchMap>(), Some(Some(_)))
        {
            self.checked.borrow_mut().insert(node);
            self.news.notify();
        }
        if let Some((methods, skip)) = &mut *self.wanted.borrow_mut()
            && methods.contains(&envelope.method())
        {
            *skip = skip.saturating_sub(1);
            if *skip == 0 {
                self.sighted.set(Some([node, envelope.to.node]));
                self.news.notify();
            }
        }
    }
}

impl Deref for Nemesis {
    type Target = Schemes;

    fn deref(&self) -> &Schemes {
        &self.0
    }
}

impl Nemesis {
    pub fn new(cluster: &Cluster, pace: &Rc<Pace>) -> Self {
        let (world, lookout) = (cluster.world.clone(), Rc::<Lookout>::default());
        let watcher = lookout.clone();
        world.set_filter(move |envelope| watcher.judge(envelope));
        let (cluster, pace, rng) = (cluster.clone(), pace.clone(), RefCell::new(world.rng()));
        let (faults, seized, injured, restarts, over, ended) = Default::default();
        Self(Rc::new(Schemes {
            cluster,
            world,
            pace,
            rng,
            lookout,
            faults,
            seized,
            injured,
            outdated: RefCell::default(),
            restarts,
            over,
            ended,
        }))
    }

    pub fn faults(&self) -> usize {
        self.faults.get()
    }

    /// Returns once every fault has been undone.
    pub async fn cause(
        &self,
        trouble: Trouble,
        workloads: &[Rc<dyn Workload>],
    ) -> Result<Vec<Expectation>, Violation> {
        if self.chance(0.5) {
            for node in self.cluster.nodes() {
                self.world.set_drift(node, self.pick(&[-DRIFT_MAX_PPM, 0, DRIFT_MAX_PPM]));
            }
        }
        self.wait(100..2500).await;
        let expectation = match trouble {
            Trouble::Calm => Some(self.calm().await),
            Trouble::Failures => Some(self.failures().await),
            Trouble::Nuisance => Some(self.nuisance().await?),
            Trouble::Churn => Some(self.churn().await),
            Trouble::Strain => Some(self.strain().await),
            Trouble::Chaos => {
                self.chaos().await;
                None
            }
            Trouble::Starvation => {
                self.starvation().await;
                None
            }
            Trouble::Upheaval | Trouble::Turmoil => {
                self.upheaval(if trouble == Trouble::Turmoil { 3 } else { 0 }).await;
                None
            }
            Trouble::Attrition => {
                self.attrition().await?;
                None
            }
            Trouble::Absence => {
                self.absence().await?;
                None
            }
            Trouble::BadSyncs => {
                self.bad_syncs().await?;
                None
            }
            Trouble::Operation => {
                self.operation().await?;
                None
            }
            Trouble::Blackout => {
                self.blackouts_with_an_absentee().await?;
                None
            }
            Trouble::Mishap => {
                self.mishap().await?;
                None
            }
            Trouble::Disaster => {
                self.disaster().await?;
                None
            }
            Trouble::Turnover => {
                self.turnover(workloads).await?;
                None
            }
            Trouble::NewRelease => self.new_release().await?,
            Trouble::Upgrade if self.chance(0.3) => Some(self.rolling_upgrade().await?),
            Trouble::Upgrade => {
                self.troubled_upgrade().await;
                None
            }
        };
        Ok(expectation.into_iter().collect())
    }

    /// A role may give up only on a disk that has failed it.
    pub fn account_for_stopped_roles(&self) -> Result<(), Violation> {
        let mut stops = self.cluster.stops();
        stops.retain(|(node, cause)| !self.is_refusal(*node, cause));
        let unprovoked = stops.iter().find(|(node, _)| !self.injured.borrow().contains(node));
        unprovoked.map_or(Ok(()), |stop| Err(Violation::new("staying up", format!("{stop:?}"))))
    }

    /// Plays the operator, for rot that comes to light late. It never finishes.
    pub async fn replace_failed_disks(&self) {
        loop {
            self.wait(1000..1000).await;
            self.cluster.nodes().into_iter().for_each(|node| self.revive(node));
        }
    }

    async fn calm(&self) -> Expectation {
        for _ in 0..20 {
            self.pace.rush();
            self.wait(0..400).await;
        }
        Expectation::new(Vec::new(), Duration::from_secs(4), Duration::from_secs(4))
    }

    async fn failures(&self) -> Expectation {
        let (first, second) = self.aim().await;
        let victims = self.pick(&[vec![first], vec![first, second]]);
        victims.iter().for_each(|node| self.fell(*node));
        for _ in 0..4 {
            self.wait(3000..5000).await;
            self.pace.rush();
        }
        self.mend_everything();
        self.wait(0..2000).await;
        let [names, files] = if victims.len() == 1 { [4, 13] } else { [20, 20] };
        Expectation::new(victims, Duration::from_secs(names), Duration::from_secs(files))
    }

    /// Takes the node away, in one of the ways that look alike from outside.
    fn fell(&self, node: NodeId) {
        match self.below(4) {
            0 => self.note("kill", node).kill(node),
            1 => self.note("power cut", node).power_cut(node),
            2 => self.note("pause", node).pause(node),
            _ => self.note("isolate", node).isolate(&[node]),
        }
    }

    async fn nuisance(&self) -> Result<Expectation, Violation> {
        let (a, b) = self.aim().await;
        let (long, mut except) = (Duration::from_secs(14), vec![a, b]);
        match self.below(6) {
            0 => self.note("one-way cut", (a, b)).partition_one_way(&[a], &[b]),
            1 => self.note("cut link", (a, b)).partition(&[a], &[b]),
            2 => self.flap(a, b, long),
            3 => {
                let latency = millis(200..3000);
                self.note("very slow disk", a)
                    .set_disk_faults(a, DiskFaults { latency, ..DiskFaults::default() });
                except.clear();
            }
            4 => {
                self.note("wall clock jump", a).jump_wall_clock(a, self.pick(&[-86_400, 86_400]));
                except.clear();
            }
            _ => {
                self.note("pause for 5 s", a).pause(a);
                self.after(Duration::from_secs(5), move |this| this.world.resume(a));
                except.clear();
            }
        }
        self.world.sleep(long).await;
        self.mend_everything();
        match self.cluster.has_any_session_expired().await {
            false => Ok(Expectation::new(except, PROMISED, PROMISED)),
            true => Err(Violation::new("healthy leases", "a healthy node's session expired")),
        }
    }

    fn flap(&self, a: NodeId, b: NodeId, lasting: Duration) {
        let (this, end) = (self.clone(), self.note("flapping link", (a, b)).now() + lasting);
        let period = self.pick(&[20, 300, 2000]);
        self.world.spawn(async move {
            while this.world.now() < end && !this.over.get() {
                this.world.partition(&[a], &[b]);
                this.wait(0..period).await;
                this.world.heal_between(&[a], &[b]);
                this.wait(0..period).await;
            }
        });
    }

    /// Undoes every fault, and replaces the disks that have been taken out of service.
    fn mend_everything(&self) {
        tracing::info!("nemesis: mending everything");
        self.over.set(true);
        self.ended.notify();
        self.world.heal();
        self.lookout.snares.take();
        self.world.set_weather(Default::default());
        for node in self.cluster.nodes() {
            self.world.set_disk_faults(node, DiskFaults::default());
            self.world.power_cut_after(node, u64::MAX);
            self.world.resume(node);
            self.revive(node);
        }
    }

    fn revive(&self, node: NodeId) {
        if self.cluster.has_stopped(node) && self.injured.borrow().contains(&node) {
            self.note("replace the failed disk", node).wipe(node);
        }
        if !self.world.is_running(node) {
            tracing::info!("nemesis: start {node}");
            self.cluster.start(node);
        }
    }

    /// Waits for a telling moment, and gives two different nodes, the first of them involved in it.
    async fn aim(&self) -> (NodeId, NodeId) {
        self.pace.rush();
        let lookout = &self.lookout;
        lookout.sighted.take();
        lookout.wanted.replace(Some((self.pick(&AIMS), 1 + self.below(12))));
        let sighting = lookout.news.until(|| lookout.sighted.get().is_some());
        self.world.timeout(AIM_PATIENCE, sighting).await;
        lookout.wanted.take();
        // The programs go on rushing through what follows.
        self.pace.rush();
        let (mut nodes, mut sighted) =
            (self.cluster.nodes(), lookout.sighted.get().map_or(Vec::new(), Vec::from));
        self.rng.borrow_mut().shuffle(&mut nodes);
        self.rng.borrow_mut().shuffle(&mut sighted);
        sighted.truncate(self.pick(&[1, 2]));
        nodes.sort_by_key(|node| !sighted.contains(node));
        (nodes[0], nodes[1])
    }

    /// Logs and counts a fault, and gives the world to do it to.
    fn note(&self, fault: &str, target: impl std::fmt::Debug) -> &World {
        tracing::info!("nemesis: {fault} {target:?}");
        self.faults.set(self.faults.get() + 1);
        &self.world
    }

    /// Does it later, unless everything has been mended by then.
    fn after(&self, delay: Duration, undo: impl FnOnce(&Self) + 'static) {
        let this = self.clone();
        self.world.spawn(async move {
            this.world.timeout(delay, this.ended.until(|| this.over.get())).await;
            if !this.over.get() {
                this.pace.rush();
                undo(&this);
            }
        });
    }

    async fn wait(&self, range: Range<u64>) {
        self.world.sleep(self.duration(range)).await;
    }

    fn duration(&self, range: Range<u64>) -> Duration {
        self.rng.borrow_mut().duration(millis(range))
    }

    fn below(&self, bound: u64) -> u64 {
        self.rng.borrow_mut().below(bound)
    }

    fn chance(&self, probability: f64) -> bool {
        self.rng.borrow_mut().chance(probability)
    }

    fn pick<T: Clone>(&self, items: &[T]) -> T {
        self.rng.borrow_mut().pick(items)
    }
}
