//! The test bed. The test edits the map by hand; the council only passes it on, records members as
//! complete and makes the trios that writers ask for.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_chunks::{Chunks, Destination, ReadError};
use baton_rpc::{CallError, MapWatch, Rpc};
use baton_wire::{
    Call, ChunkId, Errno, Ino, NodeId, ReplicaId, Role, SessionId, ShardId, TrioId,
    council::{DiskFailed, NeedTrio, ReportComplete, WatchMap, Watched},
    fs::ChunkRef,
    map::{ClusterMap, MapUpdate, NodeInfo, ShardInfo, TrioInfo, TrioMember},
    shard::{Condemn, ListNamed, Named},
    store::{Condition, ListChunks, VerifyChunks},
};
use baton_world::World;
use bytes::Bytes;

pub const KIB: usize = 1024;
pub const MIB: usize = 1024 * KIB;
/// Where the first chunk's image starts in a segment, and a little more.
pub const FIRST_IMAGE: u64 = 16 * 1024 + 100;
/// It stores nothing and never fails. It leads the council and the one shard.
pub const HEAD: NodeId = NodeId(99);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A chunk and what it should hold.
pub type Written = (ChunkRef, Bytes);

#[derive(Default)]
pub struct Script {
    pub map: RefCell<ClusterMap>,
    /// Nodes that are given this map instead of the latest.
    pub stale: RefCell<BTreeMap<NodeId, ClusterMap>>,
    pub failed_disks: RefCell<BTreeSet<NodeId>>,
    /// The chunks that the shard condemns if it is asked.
    pub garbage: RefCell<BTreeSet<ChunkId>>,
    /// How many chunks the shard has been asked about.
    pub asked_about: Cell<usize>,
    pub makes_trios: Cell<bool>,
}

pub struct Farm {
    pub world: World,
    pub script: Rc<Script>,
    pub admin: Rpc,
    /// For the stores that are started from now on.
    pub config: RefCell<baton_store::Config>,
    incarnation: Cell<u32>,
}

#[derive(Clone)]
pub struct Mount {
    world: World,
    session: SessionId,
    pub chunks: Chunks,
    pub kernel: Rc<Kernel>,
}

/// Counts the prefetched blocks that it is given, if it takes any.
#[derive(Default)]
pub struct Kernel {
    pub has_large_files: Cell<bool>,
    pub unknown_levels: Cell<u32>,
    pub takes: Cell<bool>,
    pub blocks: Cell<u32>,
}

impl baton_chunks::Recipient for Kernel {
    fn destination(&self, _: ChunkRef) -> Option<Destination> {
        Some(match self.unknown_levels.get() {
            _ if self.has_large_files.get() => Destination::Disk,
            0 => Destination::Kernel,
            _ => Destination::KernelOnceIntroduced,
        })
    }

    fn introduce(&self, _: ChunkRef) {
        self.unknown_levels.update(|levels| levels.saturating_sub(1));
    }

    fn offer(&self, blocks: baton_wire::block::Blocks, image: &Bytes) -> bool {
        assert!(blocks.verify(image));
        self.blocks.update(|had| had + u32::from(self.takes.get()) * (blocks.end - blocks.first));
        self.takes.get()
    }
}

impl Farm {
    pub fn new(seed: u64, nodes: u32, trios: &[[u32; 3]]) -> Self {
        let (world, script) = (World::new(seed), Rc::<Script>::default());
        let admin = Rpc::new(world.host(HEAD, Role::Admin));
        let farm =
            Self { world, script, admin, config: RefCell::default(), incarnation: Cell::new(0) };
        farm.script.edit(|map| {
            let info = NodeInfo { stores: true, capacity: 1 << 40, ..NodeInfo::default() };
            map.nodes = (0..nodes).map(|node| (NodeId(node), info.clone())).collect();
            map.council.members = vec![ReplicaId { node: HEAD, serial: 1 }];
            map.shards.insert(ShardId(0), ShardInfo { leader: Some(HEAD), ..ShardInfo::default() });
            trios.iter().for_each(|members| add_trio(map, members.map(NodeId)));
        });
        farm.start_agent(HEAD);
        let script = farm.script.clone();
        let shard = Rpc::new(farm.world.host(HEAD, Role::Shard));
        // There are no files here.
        shard.serve(|_, _: ListNamed| async { Ok(Named::default()) });
        shard.serve(move |_, mut request: Condemn| {
            script.asked_about.update(|count| count + request.chunks.len());
            request.chunks.retain(|id| script.garbage.borrow().contains(id));
            async { Ok(request.chunks) }
        });
        (0..nodes).for_each(|node| farm.start(node));
        farm.world.run_for(ms(100));
        farm
    }

    pub fn start(&self, node: u32) {
        self.start_agent(NodeId(node));
        let host = self.world.host(NodeId(node), Role::Store);
        let store = baton_store::run(host.clone(), self.config.borrow().clone());
        host.spawn(async { drop(store.await) });
    }

    fn start_agent(&self, node: NodeId) {
        let host = self.world.host(node, Role::Council);
        let (rpc, script) = (Rpc::new(host.clone()), self.script.clone());
        rpc.serve(move |_, request: WatchMap| {
            let (host, script) = (host.clone(), script.clone());
            async move {
                host.sleep(ms(if request.have == 0 { 1 } else { 100 })).await;
                let stale = script.stale.borrow().get(&node).cloned();
                let map = stale.unwrap_or_else(|| script.map.borrow().clone());
                Some(Watched {
                    update: MapUpdate::whole(&map),
                    heard_ago: Duration::ZERO,
                    is_sick: false,
                    is_voting: true,
                    leader: None,
                    first_new_shard: ShardId(1),
                })
            }
        });
        let script = self.script.clone();
        rpc.serve(move |from, report| {
            script.complete(from.node, report);
            async { Ok(()) }
        });
        let script = self.script.clone();
        rpc.serve(move |_, request| std::future::ready(Ok(script.make_trio(request))));
        let script = self.script.clone();
        rpc.listen(move |_, _: DiskFailed| script.failed_disks.borrow_mut().extend([node]));
    }

    /// With no cache, every read goes to a store.
    pub fn mount(&self, node: NodeId) -> Mount {
        let config = baton_chunks::Config { memory_bytes: 0, disk_bytes: 0, ..Default::default() };
        self.mount_with(node, config)
    }

    pub fn mount_with(&self, node: NodeId, config: baton_chunks::Config) -> Mount {
        let rpc = Rpc::new(self.world.host(node, Role::Mount));
        let map = self.world.block_on(MapWatch::follow_agent(rpc.clone()));
        let session = SessionId { node, incarnation: self.incarnation.get() + 1 };
        self.incarnation.set(session.incarnation);

        let (chunks, kernel) = (Chunks::new(rpc.clone(), map, config), Rc::<Kernel>::default());
        let (warmer, recipient) = (chunks.clone(), kernel.clone());
        rpc.host().spawn(async move { warmer.keep_prefetching(&*recipient).await });
        Mount { world: self.world.clone(), session, chunks, kernel }
    }

    pub fn call<C: Call>(&self, node: u32, request: &C) -> C::Reply {
        self.try_call(node, request).unwrap()
    }

    pub fn try_call<C: Call>(&self, node: u32, request: &C) -> Result<C::Reply, CallError> {
        self.world.block_on(self.admin.call(NodeId(node), request, secs(10)))
    }

    pub fn set_silent(&self, node: u32, silent: bool) {
        self.script.edit(|map| map.nodes.get_mut(&NodeId(node)).unwrap().silent = silent);
    }

    /// Puts `new`, which may be the same node, in the place of `old` as an incomplete member.
    pub fn replace(&self, trio: TrioId, old: u32, new: u32) {
        self.script.edit(|map| {
            let info = map.trios.get_mut(&trio).unwrap();
            let member = info.members.iter_mut().find(|m| m.node == NodeId(old)).unwrap();
            *member = TrioMember { node: NodeId(new), complete: false };
            info.epoch += 1;
        });
    }

    pub fn is_whole(&self) -> bool {
        self.script.map.borrow().trios.values().flat_map(|t| &t.members).all(|m| m.complete)
    }

    /// Runs until every member is complete, and gives how long that took.
    pub fn await_whole(&self) -> Duration {
        let started = self.world.now();
        while !self.is_whole() {
            assert!(self.world.now() - started < secs(300), "{:?}", self.script.map.borrow().trios);
            self.world.run_for(ms(10));
        }
        self.world.now() - started
    }

    /// The chunks of the trio in the node's index. Unlike verifying, this sets off no repair.
    pub fn listed(&self, node: u32, trio: TrioId) -> Vec<ChunkRef> {
        let inventory = self.call(node, &ListChunks { trio, epoch: None, after: None }).unwrap();
        inventory.chunks.iter().map(|stored| stored.chunk).collect()
    }

    pub fn assert_three_copies(&self, written: &[Written]) {
        for (chunk, _) in written {
            let members = self.script.map.borrow().trios[&chunk.trio].members.clone();
            for TrioMember { node, .. } in members {
                let found = self.call(node.0, &VerifyChunks { chunks: vec![*chunk] });
                assert_eq!(found, [Condition::Good], "{chunk:?} on node {node}");
            }
        }
    }

    pub fn segments(&self, node: u32) -> Vec<String> {
        let paths = self.world.files(NodeId(node)).into_iter().map(|(path, _)| path);
        paths.filter(|path| path.starts_with("store/segments")).collect()
    }

    pub fn used(&self, node: u32) -> usize {
        let space = self.world.disk(NodeId(node)).space().unwrap();
        (space.total - space.free) as usize
    }
}

impl Drop for Farm {
    fn drop(&mut self) {
        self.world.shutdown();
    }
}

impl Script {
    pub fn edit(&self, change: impl FnOnce(&mut ClusterMap)) {
        let mut map = self.map.borrow_mut();
        change(&mut map);
        map.version += 1;
    }

    pub fn freeze(&self, node: NodeId) {
        self.stale.borrow_mut().insert(node, self.map.borrow().clone());
    }

    fn complete(&self, node: NodeId, report: ReportComplete) {
        self.edit(|map| {
            let info = map.trios.get_mut(&report.trio).unwrap();
            for member in &mut info.members {
                member.complete |= member.node == node && info.epoch == report.epoch;
            }
            if info.members.iter().all(|member| member.complete) {
                info.leaving.clear();
            }
        });
    }

    fn make_trio(&self, request: NeedTrio) -> MapUpdate {
        let is_fit = |node: &NodeId| !request.avoid.contains(node);
        let fit: Vec<_> = self.map.borrow().nodes.keys().copied().filter(is_fit).collect();
        let will_do = |info: &TrioInfo| info.members.iter().all(|member| is_fit(&member.node));
        let is_needed = self.makes_trios.get() && !self.map.borrow().trios.values().any(will_do);
        if let Some(members) = fit.first_chunk().filter(|_| is_needed) {
            self.edit(|map| add_trio(map, *members));
        }
        MapUpdate::whole(&self.map.borrow())
    }
}

pub fn add_trio(map: &mut ClusterMap, members: [NodeId; 3]) {
    let members = members.map(|node| TrioMember { node, complete: true }).to_vec();
    let info = TrioInfo { epoch: 1, members, ..TrioInfo::default() };
    map.trios.insert(TrioId(map.trios.len() as u32), info);
}

/// Every set of three out of that many nodes.
pub fn all_trios(nodes: u32) -> Vec<[u32; 3]> {
    let pairs = (0..nodes).flat_map(|c| (0..c).map(move |b| (b, c)));
    pairs.flat_map(|(b, c)| (0..b).map(move |a| [a, b, c])).collect()
}

impl Mount {
    /// Writes a chunk of random bytes.
    pub async fn put(&self, len: usize) -> Result<Written, Errno> {
        let mut rng = self.world.rng();
        let words: Vec<_> = (0..len.div_ceil(8)).map(|_| rng.draw().to_le_bytes()).collect();
        let data = Bytes::from(words.into_flattened()).slice(..len);
        let parts = vec![data.slice(..len / 3), data.slice(len / 3..)];
        Ok((self.chunks.put(self.session, Ino::ROOT, parts).await?, data))
    }

    /// Writes chunks one after another.
    pub fn write(&self, count: usize, len: usize) -> Vec<Written> {
        (0..count).map(|_| self.world.block_on(self.put(len)).unwrap()).collect()
    }

    pub fn read(&self, chunk: ChunkRef) -> Result<Vec<u8>, ReadError> {
        self.world.block_on(self.chunks.get(chunk, 0, chunk.len)).map(|pieces| pieces.concat())
    }

    pub fn assert_reads(&self, written: &[Written]) {
        for (chunk, data) in written {
            assert!(self.read(*chunk).unwrap() == *data, "wrong bytes in {chunk:?}");
        }
    }

    /// How long each of these runs of the work takes, slowest first.
    pub fn times(&self, count: usize, mut work: impl FnMut(usize)) -> Vec<Duration> {
        let time = |index| {
            let started = self.world.now();
            work(index);
            self.world.now() - started
        };
        let mut times: Vec<_> = (0..count).map(time).collect();
        times.sort_by(|a, b| b.cmp(a));
        times
    }
}
