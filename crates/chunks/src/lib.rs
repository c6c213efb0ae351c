//! The mount's side of the data path: writing chunks to trios, and reading them back.
//!
//! A chunk never changes, so any copy that passes its checksums is good and no cache needs to be
//! told anything. That also makes it safe to ask twice: a write that is slow is repeated on another
//! trio under another name, a read that is slow is repeated on another member, and the first to
//! finish wins.

mod atlas;
mod block_set;
mod cache;
mod disk_cache;
mod fetch;
mod hedge;
mod in_flight;
mod keepers;
mod links;
mod loans;
mod peers;
mod place;
mod prefetch;
mod write;

use std::{ops::Range, rc::Rc};

use baton_host::{Gate, Host, Permit};
use baton_rpc::{MapWatch, Rpc};
use baton_wire::{
    Errno, Ino, SessionId, block::Blocks, fs::ChunkRef, store::BorrowBlocks, timing::PATIENCE,
};
use bytes::Bytes;
use futures::future::join;
pub use prefetch::{Destination, Nearness, Recipient};

use crate::{
    atlas::Atlas,
    cache::{Cache, Run},
    disk_cache::DiskCache,
    fetch::Fetcher,
    links::Route,
    peers::Peers,
    prefetch::{PIECE, Prefetch},
    write::Writer,
};

/// Within the data directory.
pub const DISK_CACHE_DIR: &str = "cache";

/// The most bytes that are being read ahead at once.
const PREFETCH_MAX: u64 = 32 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// The most bytes of chunks to keep in memory.
    pub memory_bytes: u64,
    /// The most to keep on the local disk. The cache shrinks by itself as the disk fills.
    pub disk_bytes: u64,
    /// How much may be fetched unasked, in the long run. Read-ahead does not count.
    pub prefetch_bytes_per_second: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { memory_bytes: 256 << 20, disk_bytes: u64::MAX, prefetch_bytes_per_second: 8 << 20 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Usually the chunk has been replaced, and the caller's extent map is old.
    #[error("the stores answer, and none has the chunk")]
    Missing,
    #[error("no store gave a good copy of the chunk")]
    Unavailable,
}

/// Clones share their caches and what they know of the stores.
#[derive(Clone)]
pub struct Chunks(Rc<Parts>);

struct Parts {
    host: Host,
    writer: Writer,
    fetcher: Fetcher,
    cache: Cache,
    disk_cache: DiskCache,
    prefetching: Gate,
    prefetch: Prefetch,
}

impl Chunks {
    pub fn new(rpc: Rpc, map: MapWatch, config: Config) -> Self {
        let atlas = Atlas::new(rpc.clone(), map);
        let peers = Peers::new(rpc.clone(), atlas.clone());
        let parts = Rc::new(Parts {
            host: rpc.host().clone(),
            writer: Writer::new(rpc.clone(), atlas.clone(), peers.clone()),
            fetcher: Fetcher::new(rpc.clone(), atlas.clone(), peers),
            cache: Cache::new(config.memory_bytes),
            disk_cache: DiskCache::new(rpc.host().clone(), &config),
            prefetching: Gate::new(PREFETCH_MAX),
            prefetch: Prefetch::new(rpc.host().clone(), &config, atlas),
        });
        let keeper = parts.clone();
        rpc.host().spawn(async move {
            join(keeper.disk_cache.keep(), keeper.disk_cache.weed(&keeper.fetcher)).await;
        });
        let lender = parts.clone();
        rpc.serve_with(move |_, BorrowBlocks { blocks }, _| {
            let lender = lender.clone();
            async move { ((), lender.lend(blocks).await.unwrap_or_default()) }
        });
        Self(parts)
    }

    /// Stores the parts, which add up to between 1 and `CHUNK_MAX` bytes, as one chunk. It returns
    /// once three stores have synced it, or fails with `ENOSPC` or `EIO`.
    pub async fn put(
        &self,
        session: SessionId,
        ino: Ino,
        parts: Vec<Bytes>,
    ) -> Result<ChunkRef, Errno> {
        let _saving = self.0.prefetch.saving();
        self.0.writer.put(session, ino, &parts, false).await
    }

    /// The same for writes that have returned. If need be, they take of the stores' overdraft.
    pub async fn put_promised(
        &self,
        session: SessionId,
        ino: Ino,
        parts: Vec<Bytes>,
    ) -> Result<ChunkRef, Errno> {
        let _saving = self.0.prefetch.saving();
        match self.0.writer.put(session, ino, &parts, false).await {
            Err(Errno::NOSPC) => self.0.writer.put(session, ino, &parts, true).await,
            outcome => outcome,
        }
    }

    /// Whether the stores have been found full so lately that the map may not show it.
    pub fn has_run_out(&self) -> bool {
        self.0.writer.has_run_out()
    }

    /// Whether some trio has room, and is in touch with the council. It may still be out of this mount's reach.
    pub fn has_trio_for_others(&self) -> bool {
        self.0.writer.has_trio_for_others()
    }

    /// Whether chunks are on their way to the stores over a link that is slow, but moving.
    pub fn is_sending_slowly(&self) -> bool {
        self.0.writer.is_sending_slowly()
    }

    /// For this long, reading is slowed to the pace at which the disk cache can keep all of it.
    pub fn keep_all_for(&self, time: std::time::Duration) {
        self.0.disk_cache.be_thorough_for(time);
    }

    /// The number in the next chunk's name. A session's numbers must only rise.
    pub fn next_number(&self) -> u64 {
        self.0.writer.next_seq.get()
    }

    pub fn number_from(&self, next: u64) {
        self.0.writer.next_seq.set(next);
    }

    /// Gives exactly these bytes of the chunk, verified. It is ready at once if they are cached.
    pub async fn get(
        &self,
        chunk: ChunkRef,
        offset: u32,
        len: u32,
    ) -> Result<Vec<Bytes>, ReadError> {
        if len == 0 {
            return Ok(Vec::new());
        }
        let Some(blocks) = Blocks::covering(chunk, offset, len) else {
            tracing::error!(?chunk, offset, len, "an extent reaches beyond its chunk");
            return Err(ReadError::Unavailable);
        };
        self.note_use();
        let (give_up, wanted) = (self.0.host.now() + PATIENCE, offset..offset + len);
        let mut begun = 0;
        let runs = self.0.cache.cover(blocks, |run| {
            begun += 1;
            self.load(run, None)
        });
        self.0.prefetch.served(chunk, &wanted);
        let is_shared = begun < runs.len();
        match self.gather(runs, &wanted).await {
            // A fetch that we joined may have failed for an outage that was over before we came.
            Err(ReadError::Unavailable) if is_shared && self.0.host.now() < give_up => {
                let runs = self.0.cache.cover(blocks, |run| self.load(run, None));
                let again = Box::pin(self.gather(runs, &wanted));
                let left = give_up - self.0.host.now();
                self.0.host.timeout(left, again).await.unwrap_or(Err(ReadError::Unavailable))
            }
            outcome => outcome,
        }
    }

    async fn gather(
        &self,
        runs: Vec<Rc<Run>>,
        wanted: &Range<u32>,
    ) -> Result<Vec<Bytes>, ReadError> {
        let mut pieces = Vec::new();
        for run in runs {
            let image = run.image().await?;
            pieces.extend(run.blocks.bytes(&image, wanted.clone()));
            if self.0.disk_cache.is_thorough() && !self.0.fetcher.is_local(run.blocks.chunk) {
                Box::pin(self.0.disk_cache.ensure(run.blocks, image)).await;
            }
        }
        Ok(pieces)
    }

    /// Starts to bring these bytes into the cache. False if too much is on its way already.
    pub fn prefetch(&self, chunk: ChunkRef, offset: u32, len: u32) -> bool {
        let Some(blocks) = Blocks::covering(chunk, offset, len) else { return true };
        let Some(permit) = self.0.prefetching.try_enter(blocks.span().len() as u64) else {
            return false;
        };
        let permit = Rc::new(permit);
        self.0.cache.cover(blocks, |run| self.load(run, Some(permit.clone())));
        true
    }

    /// The same for all of a chunk that a reader is about to want parts of. It comes in short pieces, so that the
    /// reader waits only for the one that it needs.
    pub fn prefetch_in_pieces(&self, chunk: ChunkRef) {
        for offset in (0..chunk.len).step_by(PIECE) {
            self.prefetch(chunk, offset, (chunk.len - offset).min(PIECE as u32));
        }
    }

    /// Says that a reader has missed near the chunk, which makes it worth prefetching.
    pub fn suggest(&self, chunk: ChunkRef, nearness: Nearness) {
        self.0.prefetch.suggest(chunk, nearness, self.0.host.now());
    }

    /// A reader is opening the file that starts with this chunk. True if prefetch has spared it a first miss.
    pub fn note_open(&self, chunk: ChunkRef) -> bool {
        self.0.prefetch.opened(chunk)
    }

    /// About how large the files are that programs are reading from, and how much the kernel could keep.
    pub fn note_working_set(&self, bytes: u64, kernel_room: u64) {
        self.0.prefetch.note_working_set(bytes, kernel_room, self.0.disk_cache.room());
    }

    /// Whether the kernel has been given the chunk's start.
    pub fn has_given_start(&self, chunk: ChunkRef) -> bool {
        self.0.prefetch.has_given_start(chunk)
    }

    /// Fetches what programs are likely to read next. What `recipient` does not take is cached here.
    pub async fn keep_prefetching(&self, recipient: &dyn Recipient) {
        self.0.keep_prefetching(recipient).await;
    }

    /// A program is using the mount, so prefetch must keep out of its way.
    pub fn note_use(&self) {
        self.0.prefetch.used_at.set(self.0.host.now());
    }

    /// The fetch is a task of its own, because other readers may join it and outlast the first.
    fn load(&self, run: Rc<Run>, permit: Option<Rc<Permit>>) {
        if permit.is_none() {
            self.0.prefetch.missed(run.blocks, self.0.host.now());
        }
        if let Some(image) = self.0.disk_cache.read_cached(run.blocks) {
            return self.0.cache.fill(&run, Ok(image), permit.is_some());
        }
        let parts = self.0.clone();
        parts.prefetch.begin_demand();
        self.0.host.spawn(async move {
            parts.fill(run, permit.is_some()).await;
            parts.prefetch.end_demand(parts.host.now());
            drop(permit);
        });
    }
}

impl Parts {
    async fn fill(&self, run: Rc<Run>, ahead: bool) {
        if let Some(image) = self.disk_cache.read(run.blocks).await {
            return self.cache.fill(&run, Ok(image), ahead);
        }
        if self.disk_cache.is_thorough() {
            self.disk_cache.await_room().await;
        }
        self.prefetch.share.borrow_mut().fetched(run.blocks.span().len());
        let route = Route { is_guess: ahead && !run.blocks.is_bulk(), ..Route::default() };
        self.keep(&run, self.fetch(run.blocks, &route).await, ahead);
    }

    async fn fetch(&self, blocks: Blocks, route: &Route) -> Result<Bytes, ReadError> {
        let asked = self.host.now();
        let image = self.fetcher.fetch(blocks, route).await?;
        // A long piece's time says more about its length than about any queue.
        if !blocks.is_bulk() && !self.fetcher.is_local(blocks.chunk) {
            let was_warm = !route.was_cold.get() && !route.met_crowd.get();
            self.prefetch.throttle.borrow_mut().measured(asked, self.host.now(), was_warm);
        }
        Ok(image)
    }

    /// Caches what has come from a store.
    fn keep(&self, run: &Rc<Run>, image: Result<Bytes, ReadError>, ahead: bool) {
        self.cache.fill(run, image, ahead);
        if let Some(image) = run.ready().filter(|_| !self.fetcher.is_local(run.blocks.chunk)) {
            self.disk_cache.offer(run.blocks, image);
        }
    }

    /// The blocks' image for another mount, if one run in memory has them all or soon will.
    async fn lend(&self, blocks: Blocks) -> Option<Bytes> {
        let run = self.cache.find(blocks.chunk, blocks.first)?;
        let has_all = blocks.is_valid() && blocks.end <= run.blocks.end;
        has_all.then_some(())?;
        let image = self.host.timeout(loans::loan_time(blocks), run.image()).await.ok()?.ok()?;
        let skip = blocks.span().start - run.blocks.span().start;
        Some(image.slice(skip..skip + blocks.span().len()))
    }
}
