//! A cluster of agents. Each node also has a mount that only renews, and a shard role that only
//! follows the map, and stands in for a sound store while a missing disk waits for one's word.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_council::{Config, Error, Founder};
use baton_host::{Signal, race};
use baton_rpc::{CouncilLink, MapWatch, Rpc, Seed};
use baton_wire::{
    Address, Call, Level, NodeId, Role, SessionId,
    admin::{GetMap, GetStatus, Safety, Status},
    council::{
        Copies, Forfeit, Join, Joined, Led, Nudge, OnProbation, Renew, Soundness, StoreLoad,
    },
    map::{ClusterMap, DiskState, NodeInfo},
    timing::{RENEW_EVERY, WINDOW},
};
use baton_world::World;

/// The node from which tests speak as an operator, a shard or a store.
pub const OUTSIDER: NodeId = NodeId(9000);

pub const CLUSTER: u64 = 1;

pub fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub struct Cluster {
    pub world: World,
    pub mounts: BTreeMap<NodeId, Rc<Mount>>,
    /// The map that each node's shard role has, once the agent has given it one.
    pub followers: Rc<RefCell<BTreeMap<NodeId, MapWatch>>>,
    pub exits: Rc<RefCell<BTreeMap<NodeId, Error>>>,
    shard_roles: Rc<RefCell<BTreeMap<NodeId, Rpc>>>,
    links: RefCell<BTreeMap<Role, CouncilLink>>,
}

#[derive(Default)]
pub struct Mount {
    pub rpc: RefCell<Option<Rpc>>,
    pub session: Cell<Option<SessionId>>,
    pub map: RefCell<ClusterMap>,
    /// In the world's time.
    pub window_end: Cell<Duration>,
    /// Stands for a kernel that is slow to purge.
    pub withholds_acknowledgement: Cell<bool>,
}

fn seeds() -> Vec<Seed> {
    (0..5).map(|node| (NodeId(node), format!("node{node}:1"))).collect()
}

impl Cluster {
    /// Founded, with every node running and mounted.
    pub fn start(seed: u64, nodes: u32) -> Self {
        let mut cluster = Self::found(seed, nodes);
        (0..nodes).for_each(|node| cluster.boot(NodeId(node)));
        cluster.wait_until("all nodes are up", 5.0, |it| {
            (0..nodes).all(|node| it.is_up(NodeId(node)))
        });
        cluster
    }

    pub fn found(seed: u64, nodes: u32) -> Self {
        let world = World::new(seed);
        let founder = |node| Founder {
            node: NodeId(node),
            endpoint: format!("node{node}:1"),
            rack: String::new(),
        };
        let founders: Vec<_> = (0..nodes).map(founder).collect();
        for founder in &founders {
            baton_council::found(&*world.disk(founder.node), CLUSTER, &founders).unwrap();
        }
        let (mounts, followers, exits, shard_roles, links) = Default::default();
        Self { world, mounts, followers, exits, shard_roles, links }
    }

    pub fn boot(&mut self, node: NodeId) {
        self.followers.borrow_mut().remove(&node);
        self.exits.borrow_mut().remove(&node);
        let (host, exits) = (self.world.host(node, Role::Council), self.exits.clone());
        let config = Config {
            cluster: CLUSTER,
            seeds: seeds(),
            endpoint: format!("node{node}:1"),
            rack: String::new(),
            succession: Default::default(),
        };
        host.clone().spawn(async move {
            let error = baton_council::run(host, config).await.unwrap_err();
            exits.borrow_mut().insert(node, error);
        });
        let (host, followers) = (self.world.host(node, Role::Shard), self.followers.clone());
        let shard_roles = self.shard_roles.clone();
        host.clone().spawn(async move {
            let rpc = Rpc::new(host);
            shard_roles.borrow_mut().insert(node, rpc.clone());
            let watch = MapWatch::follow_agent(rpc.clone()).await;
            followers.borrow_mut().insert(node, watch.clone());
            let is_missing = |info: &NodeInfo| info.disk == DiskState::Missing;
            loop {
                watch.changed().until(|| watch.get().nodes.values().any(is_missing)).await;
                let trios = watch.get().trios.keys().map(|it| (*it, Soundness::Vouched)).collect();
                let load = StoreLoad { copies: Copies { trios, known: 0 }, ..StoreLoad::default() };
                rpc.cast(Address { node, role: Role::Council }, &load);
                rpc.host().sleep(secs(1.0)).await;
            }
        });
        self.mount(node);
    }

    /// Has every node vouch for its copies and votes, as its store and shards would.
    pub fn vouch(&self) {
        for (&node, rpc) in self.shard_roles.borrow().iter() {
            let (rpc, agent) = (rpc.clone(), Address { node, role: Role::Council });
            rpc.host().clone().spawn(async move {
                loop {
                    rpc.cast(agent, &StoreLoad::default());
                    rpc.cast(agent, &OnProbation(Vec::new()));
                    rpc.host().sleep(secs(1.0)).await;
                }
            });
        }
        self.wait_until("all have vouched", 5.0, |it| {
            it.ask(Role::Admin, &GetStatus).safety == Safety::Safe
        });
    }

    pub fn mount(&mut self, node: NodeId) {
        let (host, mount) = (self.world.host(node, Role::Mount), Rc::new(Mount::default()));
        self.mounts.insert(node, mount.clone());
        host.spawn(mount.keep_session(Rpc::new(host.clone()), self.world.clone()));
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.followers.borrow().contains_key(&node) && self.has_window(node)
    }

    pub fn has_window(&self, node: NodeId) -> bool {
        self.mounts[&node].window_end.get() > self.world.now()
    }

    pub fn session(&self, node: NodeId) -> SessionId {
        self.mounts[&node].session.get().unwrap()
    }

    /// Gives the time that it took.
    #[track_caller]
    pub fn wait_until(
        &self,
        what: &str,
        seconds: f64,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let began = self.world.now();
        while !condition(self) {
            assert!(self.world.now() - began < secs(seconds), "not within {seconds} s: {what}");
            self.world.run_for(Duration::from_millis(20));
        }
        self.world.now() - began
    }

    pub fn link(&self, role: Role) -> CouncilLink {
        let new = || CouncilLink::new(Rpc::new(self.world.host(OUTSIDER, role)), &seeds());
        self.links.borrow_mut().entry(role).or_insert_with(new).clone()
    }

    pub fn ask<C: Call<Reply = Led<T>>, T>(&self, role: Role, request: &C) -> T {
        let link = self.link(role);
        let reply = self.world.block_on(self.world.timeout(secs(30.0), link.call(request)));
        reply.expect("the council did not answer")
    }

    pub fn map(&self) -> ClusterMap {
        *self.ask(Role::Admin, &GetMap)
    }

    pub fn status(&self) -> Status {
        self.ask(Role::Admin, &GetStatus)
    }

    pub fn leader(&self) -> NodeId {
        self.status().council_leader
    }

    /// The first five nodes, less the leader.
    pub fn other_seats(&self) -> Vec<NodeId> {
        let leader = self.leader();
        (0..5).map(NodeId).filter(|&node| node != leader).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.links.take();
        self.mounts.clear();
        self.followers.take();
        self.shard_roles.take();
        self.world.shutdown();
        assert!(
            std::thread::panicking() || self.world.leaks().is_empty(),
            "{:?}",
            self.world.leaks()
        );
    }
}

impl Mount {
    async fn keep_session(self: Rc<Self>, rpc: Rpc, world: World) {
        let (link, nudged) = (CouncilLink::new(rpc.clone(), &seeds()), Signal::default());
        self.rpc.replace(Some(rpc.clone()));
        let (hinted, woken) = (link.clone(), nudged.clone());
        rpc.listen(move |from, _: Nudge| {
            hinted.suggest(from.node);
            woken.notify();
        });
        let forfeited = Rc::new(Cell::new(None));
        let told = forfeited.clone();
        rpc.listen(move |_, Forfeit { session }| told.set(Some(session)));
        loop {
            let session = join(&link, &rpc).await;
            self.session.set(Some(session));
            let mut acknowledged = 0;
            while !self.map.borrow().has_expired(session) && forfeited.get() != Some(session) {
                let (have, sent, nudge) = (self.map.borrow().version, world.now(), nudged.wait());
                if !self.withholds_acknowledgement.get() {
                    acknowledged = have;
                }
                let Some(renewal) = link
                    .attempt(&Renew { session, have, acknowledged, lag: Default::default() })
                    .await
                else {
                    continue;
                };
                self.map.borrow_mut().update(renewal.update);
                link.observe(&self.map.borrow());
                if renewal.opens_window && !self.map.borrow().has_expired(session) {
                    self.window_end.set(sent + WINDOW);
                }
                if self.map.borrow().version == have {
                    race(nudge, rpc.host().sleep(RENEW_EVERY)).await;
                }
            }
        }
    }
}

async fn join(link: &CouncilLink, rpc: &Rpc) -> SessionId {
    let mut join = Join {
        after: 0,
        nonce: rpc.host().random(),
        endpoint: "workstation:1".into(),
        level: Level::NEWEST,
    };
    loop {
        match link.call(&join).await {
            Joined::Session(session) => return session,
            Joined::Behind(latest) => join.after = latest,
            Joined::Removed | Joined::Outdated(_) => std::future::pending().await,
        }
    }
}
