//! A cluster of the shipped roles in a simulated world.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeMap,
    fmt::Display,
    ops::Deref,
    rc::Rc,
    time::Duration,
};

use baton_council::{Founder, Succession, recover::Recovery};
use baton_host::{Either, Host, race};
use baton_rpc::{CouncilLink, Rpc, Seed};
use baton_snapshot::Reader;
use baton_usage::Accountant;
use baton_wire::{
    Call, NodeId, Role,
    admin::{Abandon, CarryOn, Denied, GetMap, GetStatus, Invite, Safety, Status},
    council::{Led, ResignCouncil},
    map::ClusterMap,
    shard::ResignShards,
    timing::RESIGN_DELAY_MAX,
    transient::Admit,
};
use baton_world::World;
use futures::{
    FutureExt, StreamExt,
    channel::mpsc,
    future::{join, join_all, ready},
};

use crate::{Mount, custody::Custody, history::History};

/// Where the operator's commands run.
const OPERATOR: NodeId = NodeId(1000);
/// Where those about snapshots do.
pub const DARKROOM: NodeId = NodeId(1001);
const START_LIMIT: Duration = Duration::from_secs(30);
const LAST_WORDS: Duration = Duration::from_millis(500);
const RESIGN_LIMIT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

/// Clones are the same cluster.
#[derive(Clone)]
pub struct Cluster(Rc<Parts>);

pub struct Parts {
    pub world: World,
    pub(crate) history: Rc<History>,
    pub(crate) custody: Rc<Custody>,
    /// What its disks name it by.
    name: u64,
    seeds: Vec<Seed>,
    nodes: RefCell<BTreeMap<NodeId, Node>>,
    tuning: Tuning,
    /// Each time that a role has given up, and why.
    stops: Rc<RefCell<Vec<(NodeId, String)>>>,
    operator: Rpc,
    council: CouncilLink,
    reader: OnceCell<Reader>,
    /// A council that has been refounded refuses a mount that it does not list.
    needs_invitations: Cell<bool>,
}

struct Node {
    /// `None` for a workstation.
    rack: Option<String>,
    mount: Option<Mount>,
    /// How many stops there had been when the node's current life began.
    stops_before: usize,
    is_retired: bool,
    succession: Succession,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tuning {
    Shipped,
    /// Tiny limits and short rests, so that a small run reaches the code for large ones.
    Cramped,
}

impl Deref for Cluster {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

fn endpoint(node: NodeId) -> String {
    format!("node-{node}:7000")
}

impl Cluster {
    /// Founds a cluster with each storage node in a rack of its own, and waits until it serves.
    pub fn new(seed: u64, storage: u32) -> Self {
        Self::found(
            seed,
            (0..storage).map(|node| format!("rack-{node}")).collect(),
            Tuning::Shipped,
        )
    }

    /// Node `i` is in `racks[i]`.
    pub fn found(seed: u64, racks: Vec<String>, tuning: Tuning) -> Self {
        Self::found_in(World::new(seed), seed, racks, tuning)
    }

    /// The same in a world that has been prepared, such as with older releases.
    pub fn found_in(world: World, seed: u64, racks: Vec<String>, tuning: Tuning) -> Self {
        let founder = |(node, rack)| Founder { node, endpoint: endpoint(node), rack };
        let founders: Vec<_> = (0..).map(NodeId).zip(racks.clone()).map(founder).collect();
        for Founder { node, .. } in &founders {
            baton_council::found(&*world.disk(*node), seed, &founders).expect("a fresh disk");
        }
        let cluster = Self::resume(world, seed, racks, tuning);
        let ready = cluster.world.timeout(START_LIMIT, cluster.until(|status| status.ready));
        cluster.world.block_on(ready).expect("a new cluster becomes ready");
        cluster
    }

    /// Starts the nodes on the disks that they have in this world, which are of the cluster `name`.
    pub fn resume(world: World, name: u64, racks: Vec<String>, tuning: Tuning) -> Self {
        let seeds: Vec<_> =
            (0..racks.len() as u32).map(NodeId).map(|it| (it, endpoint(it))).collect();
        let operator = Rpc::new(world.host(OPERATOR, Role::Admin));
        let council = CouncilLink::new(operator.clone(), &seeds);
        let (history, nodes, stops) = Default::default();
        let cluster = Self(Rc::new(Parts {
            world,
            history,
            custody: Rc::default(),
            name,
            seeds,
            nodes,
            tuning,
            stops,
            operator,
            council,
            reader: OnceCell::new(),
            needs_invitations: Cell::new(false),
        }));
        for rack in racks {
            cluster.add(Some(rack));
        }
        cluster
    }

    /// Starts a new storage node in this rack, or with `None` a workstation.
    pub fn add(&self, rack: Option<String>) -> NodeId {
        let lasting = self.nodes.borrow().keys().filter(|node| !node.is_transient()).count();
        let skipped = if lasting as u32 >= OPERATOR.0 { DARKROOM.0 + 1 - OPERATOR.0 } else { 0 };
        let node = NodeId(lasting as u32 + skipped);
        if self.needs_invitations.get() {
            let (council, invite) =
                (self.council.clone(), Invite { node, endpoint: endpoint(node) });
            self.operator.host().spawn(async move { council.call(&invite).await });
        }
        self.add_as(node, rack)
    }

    /// Starts a transient mount, under the number that the council gives it.
    pub async fn admit(&self) -> NodeId {
        let admit = Admit {
            endpoint: String::new(),
            limits: Default::default(),
            nonce: self.operator.host().random(),
        };
        self.add_as(self.ask(admit).await.expect("the cluster takes transient mounts"), None)
    }

    fn add_as(&self, node: NodeId, rack: Option<String>) -> NodeId {
        self.nodes.borrow_mut().insert(
            node,
            Node {
                rack,
                mount: None,
                stops_before: 0,
                is_retired: false,
                succession: Succession::default(),
            },
        );
        self.start(node);
        node
    }

    /// Starts the next life of a node that is not running.
    pub fn start(&self, node: NodeId) {
        let config = self.start_storage(node, Succession::default());
        let mut nodes = self.nodes.borrow_mut();
        let mount = &mut nodes.get_mut(&node).expect("a node of this cluster").mount;
        let life = mount.as_ref().map_or(0, |mount| mount.actor().life + 1);
        *mount = Some(Mount::start(&self.world, node, life, config, self.history.clone()));
    }

    /// Replaces the node's process, with this long between the two. Its mount lives on, unless the
    /// node is started afresh meanwhile.
    pub async fn reload(&self, node: NodeId, gap: Duration) {
        self.resign(node).await;
        let mount = self.mount(node);
        let succession = self.nodes.borrow()[&node].succession.clone();
        let Some((handover, proofs, _parking)) = mount.hand_over(succession).await else { return };
        self.world.sleep(gap).await;
        if !self.world.is_running(node) {
            mount.take_over(self.start_storage(node, Succession::inherit(proofs)), handover);
        }
    }

    /// Has a node that is about to stop hand over what it leads.
    pub async fn resign(&self, node: NodeId) {
        if self.stores(node) && self.world.is_running(node) {
            let rpc = Rpc::new(self.world.host(node, Role::Admin));
            let resigning = self.world.run_on(&rpc.host().clone(), async move {
                let shards = rpc.call(node, &ResignShards, RESIGN_LIMIT);
                join(shards, rpc.call(node, &ResignCouncil, RESIGN_DELAY_MAX + RESIGN_LIMIT)).await
            });
            resigning.await;
        }
    }

    /// Gives the settings for the mount.
    fn start_storage(&self, node: NodeId, succession: Succession) -> baton_client::Config {
        assert!(!self.world.is_running(node), "node {node} is still running");
        let mut nodes = self.nodes.borrow_mut();
        let entry = nodes.get_mut(&node).expect("a node of this cluster");
        let (seeds, endpoint) = (self.seeds.clone(), endpoint(node));
        entry.stops_before = self.stops.borrow().len();
        entry.succession = succession.clone();
        if let Some(rack) = entry.rack.clone() {
            let config = baton_council::Config {
                cluster: self.name,
                seeds: seeds.clone(),
                endpoint: endpoint.clone(),
                rack,
                succession,
            };
            self.world.host(node, Role::Admin).spawn(self.clone().store_data(node, config));
        }
        self.tuning.client(baton_client::Config::new(seeds, endpoint))
    }

    pub fn restart(&self, node: NodeId) {
        self.world.kill(node);
        self.start(node);
    }

    /// Without the transient ones.
    pub fn nodes(&self) -> Vec<NodeId> {
        let nodes = self.nodes.borrow();
        nodes.iter().filter(|it| !it.1.is_retired && !it.0.is_transient()).map(|it| *it.0).collect()
    }

    /// Leaves a node that has stopped for good out of [`Self::nodes`].
    pub fn retire(&self, node: NodeId) {
        self.nodes.borrow_mut().entry(node).and_modify(|node| node.is_retired = true);
    }

    pub fn stores(&self, node: NodeId) -> bool {
        self.nodes.borrow().get(&node).is_some_and(|node| node.rack.is_some())
    }

    /// The mount of the node's latest life.
    pub fn mount(&self, node: NodeId) -> Mount {
        self.nodes.borrow()[&node].mount.clone().expect("every node has been started")
    }

    /// Each time that a role has given up, and why.
    pub fn stops(&self) -> Vec<(NodeId, String)> {
        self.stops.borrow().clone()
    }

    /// Whether a role has given up in the node's latest life.
    pub fn has_stopped(&self, node: NodeId) -> bool {
        let since = self.nodes.borrow()[&node].stops_before;
        self.stops.borrow()[since..].iter().any(|(stopped, _)| *stopped == node)
    }

    pub(crate) fn describe_trouble(&self) -> String {
        let calls = self.history.calls.borrow();
        let waiting = calls.iter().filter(|call| call.end == Duration::MAX);
        let waiting: Vec<_> =
            waiting.map(|c| format!("{} {} at {:.3?}", c.actor, c.call, c.start)).collect();
        format!("stopped {:?}; still waiting {waiting:?}", self.stops())
    }

    /// The operator's end of the network.
    pub fn operator(&self) -> &Rpc {
        &self.operator
    }

    pub fn council(&self) -> &CouncilLink {
        &self.council
    }

    /// Asks the council as the operator, for however long it takes.
    pub async fn ask<C: Call<Reply = Led<T>>, T>(&self, request: C) -> T {
        self.council.call(&request).await
    }

    /// Does what `baton carry-on` does, until the council has agreed.
    pub async fn carry_on(&self, without: &[NodeId]) {
        self.try_carry_on(without).await.expect("silent");
    }

    pub async fn try_carry_on(&self, without: &[NodeId]) -> Result<(), Denied> {
        let order = CarryOn { without: without.into() };
        let tell_seats = async {
            loop {
                let nodes = self.nodes().into_iter().filter(|node| self.stores(*node));
                join_all(nodes.map(|node| self.operator.call(node, &order, POLL))).await;
                self.world.sleep(10 * POLL).await;
            }
        };
        match race(self.ask(Abandon { nodes: without.into() }), tell_seats).await {
            Either::Left(answer) | Either::Right(answer) => answer,
        }
    }

    /// What `baton recover` runs.
    pub fn recovery<'a>(&'a self, lost: &'a [NodeId]) -> Recovery<'a> {
        self.needs_invitations.set(true);
        Recovery { rpc: &self.operator, council: &self.council, seeds: &self.seeds, lost }
    }

    /// Does what `baton fsck --repair` does before its check, and gives what that lists.
    pub async fn repair(&self) -> Result<Vec<baton_fsck::Problem>, baton_fsck::Error> {
        let mut affected = Vec::new();
        baton_fsck::repair(&self.operator, &self.council, &|_| {}, &mut |it| affected.push(it))
            .await?;
        Ok(affected)
    }

    pub async fn map(&self) -> ClusterMap {
        let map = *self.ask(GetMap).await;
        self.council.observe(&map);
        map
    }

    /// What `baton snapshot` uses, but with nothing cached.
    pub async fn snapshots(&self) -> Reader {
        let map =
            if self.reader.get().is_none() { self.map().await } else { ClusterMap::default() };
        let start = || {
            let rpc = Rpc::new(self.world.host(DARKROOM, Role::Admin));
            Reader::for_command(rpc.clone(), CouncilLink::new(rpc, &self.seeds), &map, 0)
        };
        self.reader.get_or_init(start).afresh()
    }

    pub fn accountant(&self) -> Accountant {
        Accountant::new(self.operator().clone(), self.council.clone())
    }

    pub async fn has_any_session_expired(&self) -> bool {
        self.map().await.sessions.values().any(|info| info.expiry > 0)
    }

    pub async fn status(&self) -> Status {
        self.ask(GetStatus).await
    }

    /// What `baton status` shows.
    pub async fn confirmed_status(&self) -> Status {
        let mut status = self.status().await;
        baton_council::confirm_safety(&self.operator, &mut status).await;
        status
    }

    /// Waits until all data is back on three nodes and nothing is moving, and then runs `fsck`
    /// until it is clean. The error says what was still wrong when the time ran out.
    pub async fn heal_and_check(&self, limit: Duration) -> Result<baton_fsck::Report, String> {
        let (options, mut complaint) = (baton_fsck::Options::default(), "no council".to_owned());
        let attempts = async {
            loop {
                let status = self.status().await;
                complaint = match status.safety == Safety::Safe && status.steady && status.ready {
                    false => format!("{status:?}"),
                    true => match self.fsck(&options).await {
                        Ok(report) if report.is_clean() => return report,
                        outcome => format!("{outcome:?}"),
                    },
                };
                self.world.sleep(5 * POLL).await;
            }
        };
        let report = self.world.timeout(limit, attempts).await;
        report.ok_or(complaint)
    }

    pub async fn fsck(
        &self,
        options: &baton_fsck::Options,
    ) -> Result<baton_fsck::Report, baton_fsck::Error> {
        baton_fsck::check(&self.operator, &self.council, options, &|_| {}).await
    }

    pub async fn until(&self, condition: impl Fn(&Status) -> bool) {
        while !condition(&self.status().await) {
            self.world.sleep(POLL).await;
        }
    }

    /// Runs the storage roles as `baton node` does. When one gives up it ends the other two and
    /// keeps the mount, and after damage it starts them again.
    async fn store_data(self, node: NodeId, config: baton_council::Config) {
        if baton_council::check_owner(&*self.world.disk(node), config.cluster, node).is_err() {
            let host = self.world.host(node, Role::Council);
            return host.spawn(baton_council::stand_aside(host.clone(), config).map(drop));
        }
        loop {
            let (stops, mut stopped) = mpsc::unbounded();
            let council = |host| baton_council::run(host, config.clone());
            let shard = |host| baton_shard::run(host, self.tuning.shard(&config.succession));
            let (world, custody) = (self.world.clone(), self.custody.clone());
            let judge = move |removal| custody.judge(&world, node, removal);
            let store = |host| baton_store::run_observed(host, self.tuning.store(), judge);
            self.play(node, Role::Council, council, baton_council::Error::is_damage, &stops);
            self.play(node, Role::Shard, shard, baton_shard::Error::is_damage, &stops);
            self.play(node, Role::Store, store, |_| false, &stops);
            drop(stops);
            let is_damage = stopped.next().await;
            self.world.sleep(LAST_WORDS).await;
            for role in [Role::Council, Role::Shard, Role::Store] {
                self.world.kill_role(node, role);
            }
            let is_damage = is_damage == Some(true) || stopped.any(ready).await;
            let salvage =
                || baton_council::salvage(self.world.host(node, Role::Council), config.clone());
            if !is_damage || salvage().await.is_err() {
                return;
            }
            self.world.kill_role(node, Role::Council);
            let stops = self.stops.borrow().len();
            self.nodes.borrow_mut().entry(node).and_modify(|node| node.stops_before = stops);
        }
    }

    /// Starts a role. When it gives up, `stopped` is told whether that was for damage.
    fn play<F, E: Display + 'static>(
        &self,
        node: NodeId,
        role: Role,
        run: impl FnOnce(Host) -> F,
        is_damage: fn(&E) -> bool,
        stopped: &mpsc::UnboundedSender<bool>,
    ) where
        F: Future<Output = Result<(), E>> + 'static,
    {
        let (stops, stopped, host) =
            (self.stops.clone(), stopped.clone(), self.world.host(node, role));
        let work = run(host.clone());
        host.spawn(async move {
            let error = work.await.err();
            let cause = error.as_ref().map_or("it returned".into(), E::to_string);
            tracing::warn!(cause, "the role has stopped");
            stops.borrow_mut().push((node, format!("{role:?}: {cause}")));
            let _ = stopped.unbounded_send(error.as_ref().is_some_and(is_damage));
        });
    }
}

impl Tuning {
    fn shard(self, succession: &Succession) -> baton_shard::Config {
        let mut config = baton_shard::Config::default();
        config.consensus.succession = succession.clone();
        if self == Self::Cramped {
            (config.tokens, config.cut_max) = (40, 1);
            let log = &mut config.consensus;
            (log.checkpoint_bytes, log.catch_up_bytes, log.piece_bytes) = (100_000, 20_000, 4000);
            (log.checkpoint_every, log.row_cache_bytes) = (Duration::from_secs(4), 200_000);
        }
        config
    }

    fn store(self) -> baton_store::Config {
        let (shipped, soon) = (baton_store::Config::default(), Duration::from_secs(3));
        match self {
            Self::Shipped => shipped,
            Self::Cramped => {
                baton_store::Config { orphan_grace: soon, scrub_rest: soon, ..shipped }
            }
        }
    }

    fn client(self, mut config: baton_client::Config) -> baton_client::Config {
        if self == Self::Cramped {
            (config.dirty_bytes, config.tokens, config.chunks.memory_bytes) =
                (100_000, 12, 100_000);
        }
        config
    }
}
