//! The chunks on this node's disk, each in a file of its own.
//!
//! A chunk is written under a temporary name, synced, and renamed, so a name is never torn.

use std::{
    cell::{OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Bound::{Excluded, Included, Unbounded},
    rc::Rc,
    sync::Arc,
};

use baton_host::{Disk, File, Host, Signal, Time};
use baton_wire::{
    ChunkId, TrioId,
    block::Blocks,
    council::StoreLoad,
    decode, encode,
    fs::ChunkRef,
    store::{Condition, PutRefusal, Stored},
};
use bytes::Bytes;

const DIRS: u64 = 256;
const OPEN_FILES_MAX: usize = 256;
const BURIED_MAX: usize = 64 * 1024;

struct Entry {
    len: u32,
    arrived: Time,
    is_verified: bool,
}

/// Clones are the same shelf.
#[derive(Clone)]
pub struct Shelf(Rc<State>);

struct State {
    host: Host,
    index: RefCell<BTreeMap<(TrioId, ChunkId), Entry>>,
    bytes: RefCell<BTreeMap<TrioId, u64>>,
    buried: RefCell<BTreeSet<ChunkId>>,
    files: RefCell<BTreeMap<ChunkId, Arc<dyn File>>>,
    failure: OnceCell<String>,
    failed: Signal,
}

fn dir(number: u64) -> String {
    format!("store/chunks/{:02x}", number % DIRS)
}

fn path(chunk: ChunkRef) -> String {
    let name: String = encode(&chunk).iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{}/{name}", dir(chunk.id.seq))
}

fn parse(name: &str) -> Option<ChunkRef> {
    let byte = |at| u8::from_str_radix(name.get(at..at + 2)?, 16).ok();
    decode(&(0..name.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?).ok()
}

fn is_full(disk: &dyn Disk) -> bool {
    disk.space().is_ok_and(|space| space.free < (space.total / 20).min(2 << 30))
}

fn recover(disk: &dyn Disk) -> io::Result<Vec<ChunkRef>> {
    let mut chunks = Vec::new();
    for dir in (0..DIRS).map(dir) {
        disk.create_dir(&dir)?;
        for name in disk.list(&dir)? {
            match parse(&name) {
                Some(chunk) => chunks.push(chunk),
                None => disk.remove(&format!("{dir}/{name}"))?,
            }
        }
    }
    Ok(chunks)
}

fn write(disk: &dyn Disk, chunk: ChunkRef, image: &[u8], nonce: u64) -> io::Result<()> {
    let temporary = format!("{}.{nonce}", path(chunk));
    let file = disk.open(&temporary, true)?;
    file.write_at(image, 0)?;
    file.sync()?;
    disk.rename(&temporary, &path(chunk))?;
    disk.sync_dir(&dir(chunk.id.seq))
}

impl Shelf {
    pub async fn open(host: Host) -> io::Result<Self> {
        let disk = host.disk();
        let chunks = host.blocking(move || recover(&*disk)).await?;
        let (index, bytes, buried, files, failure, failed) = Default::default();
        let shelf = Self(Rc::new(State { host, index, bytes, buried, files, failure, failed }));
        chunks.into_iter().for_each(|chunk| shelf.insert(chunk, false));
        Ok(shelf)
    }

    pub async fn put(&self, chunk: ChunkRef, image: Bytes) -> Result<(), PutRefusal> {
        let (disk, nonce) = (self.0.host.disk(), self.0.host.random());
        let written = self.0.host.blocking(move || match Blocks::all(chunk).verify(&image) {
            false => Err(PutRefusal::Garbled),
            true if is_full(&*disk) => Err(PutRefusal::Full),
            true => Ok(write(&*disk, chunk, &image, nonce)),
        });
        written.await?.map_err(|error| match error.kind() {
            ErrorKind::StorageFull => PutRefusal::Full,
            _ => {
                self.fail(&error);
                PutRefusal::DiskFailed
            }
        })?;
        self.0.files.borrow_mut().remove(&chunk.id);
        self.insert(chunk, true);
        Ok(())
    }

    fn insert(&self, chunk: ChunkRef, is_verified: bool) {
        let entry = Entry { len: chunk.len, arrived: self.0.host.now(), is_verified };
        if self.0.index.borrow_mut().insert((chunk.trio, chunk.id), entry).is_none() {
            *self.0.bytes.borrow_mut().entry(chunk.trio).or_default() += u64::from(chunk.len);
        }
    }

    pub fn has_verified(&self, chunk: ChunkRef) -> bool {
        self.0.index.borrow().get(&(chunk.trio, chunk.id)).is_some_and(|entry| entry.is_verified)
    }

    pub fn has(&self, chunk: ChunkRef) -> bool {
        self.0.index.borrow().contains_key(&(chunk.trio, chunk.id))
    }

    pub fn is_buried(&self, chunk: ChunkRef) -> bool {
        self.0.buried.borrow().contains(&chunk.id)
    }

    pub fn read_cached(&self, blocks: Blocks) -> Option<Bytes> {
        let file = self.0.files.borrow().get(&blocks.chunk.id)?.clone();
        let mut image = vec![0; blocks.span().len()];
        let is_read = file.read_cached_at(&mut image, blocks.span().start as u64);
        (is_read && blocks.verify(&image)).then(|| image.into())
    }

    pub async fn read(&self, blocks: Blocks) -> Result<Bytes, Condition> {
        let (disk, chunk) = (self.0.host.disk(), blocks.chunk);
        let read = self.0.host.blocking(move || {
            let (file, mut image) =
                (disk.open(&path(chunk), false).ok()?, vec![0; blocks.span().len()]);
            file.read_at(&mut image, blocks.span().start as u64).ok()?;
            blocks.verify(&image).then_some((file, image))
        });
        let read = read.await;
        let mut index = self.0.index.borrow_mut();
        let entry = index.get_mut(&(chunk.trio, chunk.id)).ok_or(Condition::Absent)?;
        entry.is_verified = read.is_some() && (entry.is_verified || blocks == Blocks::all(chunk));
        let (file, image) = read.ok_or(Condition::Damaged)?;
        let mut files = self.0.files.borrow_mut();
        if files.len() >= OPEN_FILES_MAX {
            files.pop_first();
        }
        files.insert(chunk.id, file);
        Ok(image.into())
    }

    pub async fn verify(&self, chunk: ChunkRef) -> Condition {
        self.read(Blocks::all(chunk)).await.err().unwrap_or(Condition::Good)
    }

    pub fn list(&self, trio: TrioId, after: Option<ChunkId>, limit: usize) -> Vec<Stored> {
        let from = after.map_or(Included((trio, ChunkId::default())), |id| Excluded((trio, id)));
        let (index, now) = (self.0.index.borrow(), self.0.host.now());
        let entries = index.range((from, Unbounded)).take_while(|(key, _)| key.0 == trio);
        let stored = entries.take(limit).map(|((_, id), entry)| Stored {
            chunk: ChunkRef { id: *id, trio, len: entry.len },
            age: (now - entry.arrived).as_secs() as u32,
        });
        stored.collect()
    }

    pub fn trios(&self) -> Vec<TrioId> {
        self.0.bytes.borrow().keys().copied().collect()
    }

    pub async fn load(&self) -> StoreLoad {
        let disk = self.0.host.disk();
        let full = self.0.host.blocking(move || is_full(&*disk)).await;
        StoreLoad { trios: self.0.bytes.borrow().clone().into_iter().collect(), full }
    }

    pub fn delete(&self, trio: TrioId, id: ChunkId) {
        let mut buried = self.0.buried.borrow_mut();
        if buried.len() >= BURIED_MAX {
            buried.pop_first();
        }
        buried.insert(id);
        self.evict(trio, id);
    }

    pub fn evict(&self, trio: TrioId, id: ChunkId) {
        let Some(Entry { len, .. }) = self.0.index.borrow_mut().remove(&(trio, id)) else { return };
        *self.0.bytes.borrow_mut().entry(trio).or_default() -= u64::from(len);
        self.0.files.borrow_mut().remove(&id);
        let disk = self.0.host.disk();
        self.0
            .host
            .run_blocking(Box::new(move || drop(disk.remove(&path(ChunkRef { id, trio, len })))));
    }

    pub fn fail(&self, cause: &io::Error) {
        self.0.failure.get_or_init(|| cause.to_string());
        self.0.failed.notify();
    }

    pub fn has_failed(&self) -> bool {
        self.0.failure.get().is_some()
    }

    pub async fn failed(&self) -> String {
        self.0.failed.until(|| self.has_failed()).await;
        self.0.failure.get().cloned().unwrap_or_default()
    }
}
