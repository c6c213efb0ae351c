//! Nodes that host replicas of a few groups, and a client that knows what it was promised.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_consensus::{Config, Error, Group, Groups, Room};
use baton_rpc::Rpc;
use baton_wire::{NodeId, ReplicaId, Role};
use baton_world::{DiskFaults, World};

use crate::ledger::{Checked, Ledger, Write, count};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const FOUNDERS: [u32; 5] = [0, 1, 2, 3, 4];

/// Clones are the same cluster.
#[derive(Clone)]
pub struct Cluster {
    pub world: World,
    pub groups: u32,
    config: Config,
    shared: Rc<Shared>,
}

#[derive(Default)]
struct Shared {
    ledger: Ledger,
    running: RefCell<BTreeMap<u32, Vec<Group<Checked>>>>,
    stores: RefCell<BTreeMap<u32, Groups<Checked>>>,
    /// How many disks each node has lost.
    lost_disks: RefCell<BTreeMap<u32, u32>>,
    /// The serial with which each node last started.
    serials: Rc<RefCell<BTreeMap<NodeId, u32>>>,
    failures: RefCell<BTreeMap<u32, Error>>,
    /// The highest count acknowledged in each group.
    promised: RefCell<BTreeMap<u32, u64>>,
    writes: Cell<u64>,
}

/// Takes a node's handles away when its task dies, as the end of a process would.
struct Listed(Rc<Shared>, u32);

impl Drop for Listed {
    fn drop(&mut self) {
        let handles = self.0.running.borrow_mut().remove(&self.1);
        let store = self.0.stores.borrow_mut().remove(&self.1);
        drop((handles, store));
    }
}

/// Limits so low that a few dozen writes lead to checkpoints and snapshots of many pieces.
pub fn cramped() -> Config {
    Config {
        cache_bytes: 64 * 1024,
        row_cache_bytes: 256 * 1024,
        checkpoint_bytes: 32 * 1024,
        catch_up_bytes: 8 * 1024,
        piece_bytes: 8 * 1024,
        ..Config::default()
    }
}

impl Cluster {
    /// Five founders, once each group has a leader.
    pub fn new(seed: u64, groups: u32, config: Config) -> Self {
        let cluster = Self::unstarted(seed, groups, config);
        FOUNDERS.into_iter().for_each(|node| cluster.start(node));
        (0..groups).for_each(|group| _ = cluster.await_leader(group));
        cluster
    }

    pub fn unstarted(seed: u64, groups: u32, config: Config) -> Self {
        Self { world: World::new(seed), groups, config, shared: Rc::default() }
    }

    pub fn replica(&self, node: u32) -> ReplicaId {
        let lost = self.shared.lost_disks.borrow().get(&node).copied().unwrap_or(0);
        ReplicaId { node: NodeId(node), serial: 1 + lost }
    }

    /// Starts a node, which hosts a replica of every group.
    pub fn start(&self, node: u32) {
        let host = self.world.host(NodeId(node), Role::Shard);
        let (rpc, config, shared) =
            (Rpc::new(host.clone()), self.config.clone(), self.shared.clone());
        let (me, count) = (self.replica(node), self.groups);
        let founders = FOUNDERS.map(|node| ReplicaId { node: NodeId(node), serial: 1 });
        shared.failures.borrow_mut().remove(&node);
        shared.serials.borrow_mut().insert(me.node, me.serial);
        host.spawn(async move {
            let failure = match Groups::open(rpc, "groups", config).await {
                Err(error) => error,
                Ok(groups) => {
                    let start = |group| {
                        let machine = Checked { group, ledger: shared.ledger.clone() };
                        let group = groups.start(group, me, &founders, Rc::new(machine));
                        // As the map would, once the node has come back on its new disk.
                        let serials = shared.serials.clone();
                        group.excuse(move |voter| {
                            serials.borrow().get(&voter.node).is_some_and(|it| voter.serial < *it)
                        });
                        group
                    };
                    shared.running.borrow_mut().insert(node, (0..count).map(start).collect());
                    shared.stores.borrow_mut().insert(node, groups.clone());
                    let _listed = Listed(shared.clone(), node);
                    groups.failed().await
                }
            };
            shared.failures.borrow_mut().insert(node, failure);
        });
    }

    /// Empties a node's disk, after which its replicas have new ids.
    pub fn replace_disk(&self, node: u32) {
        self.world.wipe(NodeId(node));
        *self.shared.lost_disks.borrow_mut().entry(node).or_default() += 1;
    }

    /// Tells a node that its disk is down to its floor, or is not. A restart ends that too.
    pub fn starve(&self, node: u32, is_starved: bool) {
        let free = DiskFaults::default().capacity;
        let room = Room { free, floor: u64::from(is_starved) * free * 2, ..Room::default() };
        self.set_room(node, room);
    }

    pub fn set_room(&self, node: u32, room: Room) {
        self.shared.stores.borrow().get(&node).inspect(|groups| groups.set_room(room));
    }

    /// As an operator would: nobody waits for these nodes any more, until they start again.
    pub fn carry_on_without(&self, nodes: &[u32]) {
        self.shared.serials.borrow_mut().extend(ids(nodes).into_iter().map(|it| (it, u32::MAX)));
    }

    pub fn failure(&self, node: u32) -> Option<Error> {
        self.shared.failures.borrow().get(&node).cloned()
    }

    pub fn group(&self, node: u32, group: u32) -> Option<Group<Checked>> {
        self.shared.running.borrow().get(&node).map(|groups| groups[group as usize].clone())
    }

    /// Every node that believes that it leads, with its term; the latest last.
    pub fn claimants(&self, group: u32) -> Vec<(u64, u32)> {
        let running = self.shared.running.borrow();
        let claims = running.iter().filter_map(|(node, groups)| {
            groups[group as usize].leading().map(|term| (term, *node))
        });
        let mut claims: Vec<_> = claims.collect();
        claims.sort();
        assert!(claims.windows(2).all(|pair| pair[0].0 < pair[1].0), "two leaders of one term");
        claims
    }

    /// The term and the node.
    pub fn await_leader(&self, group: u32) -> (u64, u32) {
        self.await_that("a leader", || self.claimants(group).len() == 1);
        self.claimants(group)[0]
    }

    /// Says how long it took.
    pub fn await_that(&self, what: &str, condition: impl Fn() -> bool) -> Duration {
        let began = self.world.now();
        while !condition() {
            assert!(self.world.now() < began + 60 * SECOND, "waited in vain for {what}");
            self.world.run_for(5 * MS);
        }
        self.world.now() - began
    }

    /// Proposes on a node that believes that it leads, and says whether that was acknowledged.
    pub async fn try_write(&self, node: u32, group: u32, len: usize) -> bool {
        let id = self.shared.writes.replace(self.shared.writes.get() + 1);
        let write = Write { id, padding: vec![0; len] };
        let proposing = self.as_leader(node, group, async move |handle, term| {
            handle.propose(term, &write).await.ok()
        });
        let (promised, Some(count)) = (self.promised(group), proposing.await) else { return false };
        assert!(count > promised, "an acknowledged write was lost");
        let highest = count.max(self.promised(group));
        self.shared.promised.borrow_mut().insert(group, highest);
        true
    }

    /// Reads on a node that believes that it leads, and says whether that gave an answer.
    pub async fn try_read(&self, node: u32, group: u32) -> bool {
        let promised = self.promised(group);
        let reading = self.as_leader(node, group, async |handle, term| {
            handle.confirm(term).await.ok()?;
            Some(count(handle.table())).filter(|_| !handle.table().is_poisoned())
        });
        reading.await.inspect(|count| assert!(*count >= promised, "a stale read")).is_some()
    }

    /// Writes one after another, and says how long the slowest took.
    pub fn write(&self, group: u32, times: usize) -> Duration {
        let timed = |_| {
            let began = self.world.now();
            while !self.world.block_on(self.try_write(self.await_leader(group).1, group, 200)) {}
            self.world.now() - began
        };
        (0..times).map(timed).max().unwrap_or_default()
    }

    pub fn steer(&self, nodes: &[u32]) {
        self.steer_as_of(0, nodes);
    }

    pub fn steer_as_of(&self, generation: u64, nodes: &[u32]) {
        let wanted: Vec<_> = nodes.iter().map(|node| self.replica(*node)).collect();
        let running = self.shared.running.borrow();
        running.values().flatten().for_each(|group| group.steer(generation, &wanted));
    }

    /// Waits until these nodes are each group's only members, and checks that they agree and have
    /// everything that was acknowledged.
    pub fn settle(&self, nodes: &[u32]) {
        let mut wanted: Vec<_> = nodes.iter().map(|node| self.replica(*node)).collect();
        wanted.sort();
        for group in 0..self.groups {
            let handles = || nodes.iter().filter_map(|node| self.group(*node, group));
            self.await_that("the wanted members", || {
                self.steer(nodes);
                let members = handles().map(|handle| handle.members());
                members.filter(|it| it.voters == wanted && it.learners.is_empty()).count()
                    == nodes.len()
            });
            self.write(group, 1);
            let promised = self.promised(group);
            self.await_that("agreement", || handles().all(|it| count(it.table()) == promised));
            let digests: Vec<_> = handles().map(|it| self.world.block_on(it.digest()).1).collect();
            assert!(digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
        }
    }

    /// For a test that goes beyond the failures that a group can survive.
    pub fn forget_promises(&self) {
        self.shared.ledger.take();
        self.shared.promised.take();
    }

    fn promised(&self, group: u32) -> u64 {
        self.shared.promised.borrow().get(&group).copied().unwrap_or(0)
    }

    pub async fn as_leader<T: 'static>(
        &self,
        node: u32,
        group: u32,
        work: impl AsyncFnOnce(Group<Checked>, u64) -> Option<T> + 'static,
    ) -> Option<T> {
        let handle = self.group(node, group)?;
        let term = handle.leading()?;
        let host = self.world.host(NodeId(node), Role::Shard);
        let working = self.world.run_on(&host, async move { work(handle, term).await });
        drop(host);
        working.await?
    }
}

/// The founders other than this one.
pub fn others(node: u32) -> Vec<u32> {
    FOUNDERS.into_iter().filter(|other| *other != node).collect()
}

pub fn ids(nodes: &[u32]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}
