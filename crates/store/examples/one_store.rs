//! Times one store on a real disk, with no network: `one_store EMPTY_DIRECTORY [CHUNKS]`.
//!
//! It is the measure behind `journal/decisions/design/chunk-layout.md`. Given a number, it instead stores that
//! many tiny chunks, and shows the memory that they take. Run again, it times a start with them.

use std::{
    cell::{Cell, RefCell},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use baton_host::Host;
use baton_os::{Authority, DataDir, Identity, Machine, Rights};
use baton_rpc::Rpc;
use baton_wire::{
    ChunkId, NodeId, Role, TrioId,
    block::{Blocks, make_image},
    council::{WatchMap, Watched},
    fs::ChunkRef,
    map::{ClusterMap, MapUpdate, TrioInfo, TrioMember},
    store::{DeleteChunks, Ping, Purpose, PutChunk, ReadBlocks},
};
use bytes::Bytes;
use futures::future::try_join_all;

const NODE: NodeId = NodeId(0);
const TRIOS: u64 = 24;
const TIMEOUT: Duration = Duration::from_secs(60);
/// KiB in a chunk, chunks, and writers.
const RUNS: [(u32, u64, usize); 6] =
    [(32, 500, 1), (32, 8000, 32), (256, 1000, 8), (1024, 150, 1), (1024, 400, 8), (4096, 100, 8)];

fn main() -> Result<()> {
    let dir = std::env::args().nth(1).context("usage: one_store EMPTY_DIRECTORY [CHUNKS]")?;
    let count = std::env::args().nth(2).map(|it| it.parse()).transpose()?;
    let identity = Identity { node: NODE, rights: Rights::Storage };
    let disk = Arc::new(DataDir::lock(Path::new(&dir))?);
    let machine = Machine::new(&Authority::generate()?.issue(identity)?, None, disk)?;
    let _agent = machine.spawn(Role::Council, agent)?;
    let _store = machine
        .spawn(Role::Store, async |host| baton_store::run(host, Default::default()).await)?;
    machine.run(Role::Mount, async |host| load(Rpc::new(host), count).await)?
}

/// Hands out a map that never changes.
async fn agent(host: Host) {
    let members = [0, 1, 2].map(|node| TrioMember { node: NodeId(node), complete: true }).to_vec();
    let info = TrioInfo { members, ..TrioInfo::default() };
    let trios = (0..TRIOS).map(|trio| (TrioId(trio as u32), info.clone())).collect();
    let map = ClusterMap { version: 1, trios, ..ClusterMap::default() };
    let watched = Watched {
        update: MapUpdate::whole(&map),
        heard_ago: Duration::ZERO,
        is_sick: false,
        is_voting: true,
        leader: None,
        first_new_shard: baton_wire::ShardId(0),
    };
    Rpc::new(host).serve(move |_, ask: WatchMap| {
        std::future::ready((ask.have == 0).then(|| watched.clone()))
    });
    std::future::pending().await
}

async fn load(rpc: Rpc, count: Option<u64>) -> Result<()> {
    let began = Instant::now();
    while rpc.call(NODE, &Ping, Duration::from_millis(50)).await.is_err() {
        rpc.host().sleep(Duration::from_millis(10)).await;
    }
    println!("opened in {:.2?}, with {}", began.elapsed(), memory()?);
    let (is_census, runs) = (count.is_some(), count.map_or(RUNS.to_vec(), |it| vec![(1, it, 256)]));
    for (run, (kib, count, writers)) in (0..).zip(runs) {
        let data = [Bytes::from(vec![7; kib as usize * 1024])];
        let chunk = |index: u64| {
            let id = ChunkId { seq: run << 32 | index, ..ChunkId::default() };
            ChunkRef { id, trio: TrioId((index % TRIOS) as u32), len: kib * 1024 }
        };
        let put = async |index| {
            let (request, image) = (
                PutChunk { chunk: chunk(index), epoch: 0, may_overdraw: false },
                make_image(chunk(index), &data),
            );
            Ok(rpc.call_with(NODE, &request, image, TIMEOUT).await?.0.map(drop)?)
        };
        time(&format!("write {kib} KiB x{writers}"), count, writers, put).await?;
        if is_census {
            println!("{}", memory()?);
            break;
        }
        let read = async |_| {
            let blocks = Blocks { chunk: chunk(rpc.host().random_below(count)), first: 0, end: 1 };
            let reply =
                rpc.call(NODE, &ReadBlocks { blocks, purpose: Purpose::Program }, TIMEOUT).await?;
            reply.map(drop).ok().context("a read was refused")
        };
        time("  read a block", 2000, 1, read).await?;
        let chunks = (0..count).map(chunk).map(|chunk| (chunk.trio, chunk.id)).collect();
        rpc.call(NODE, &DeleteChunks { chunks }, TIMEOUT).await?;
        rpc.host().sleep(Duration::from_millis(2500)).await;
    }
    Ok(())
}

fn memory() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    Ok(format!("{} of memory", line.context("no figure for memory")?.trim()))
}

async fn time(
    name: &str,
    count: u64,
    workers: usize,
    work: impl AsyncFn(u64) -> Result<()>,
) -> Result<()> {
    let (next, times, began) = (Cell::new(0), RefCell::new(Vec::new()), Instant::now());
    let worker = async |_| {
        while next.get() < count {
            let started = Instant::now();
            work(next.replace(next.get() + 1)).await?;
            times.borrow_mut().push(started.elapsed());
        }
        anyhow::Ok(())
    };
    try_join_all((0..workers).map(worker)).await?;
    let (rate, mut times) = (count as f64 / began.elapsed().as_secs_f64(), times.take());
    times.sort();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{name:22} {rate:8.0}/s   p50 {p50:9.2?}   p99 {p99:9.2?}");
    Ok(())
}
