//! The cache on the local disk, for blocks that had to come over the network.
//!
//! One task takes what was fetched and appends it to a sequence of files, of which the oldest goes
//! first. It works at most a small share of the time and skips what it cannot keep up with, so no
//! reader waits for it unless `baton warm` has asked for that. It uses only space that nothing else is about to need.

mod file;
mod index;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    io,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_host::{File, Host, Signal, Time};
use baton_wire::block::Blocks;
use bytes::Bytes;

use self::index::Index;
use crate::fetch::Fetcher;

/// The cache is kept in at least this many files, so that little is lost when one goes.
const FILES_MIN: u64 = 16;
const FILE_SIZE_MAX: u64 = 64 << 20;
/// It bounds the index to a few hundred megabytes.
const RUNS_MAX: usize = 2 << 20;
/// The cache shrinks while less than this share of the disk is free. Stores go on to half of that.
const FREE_SHARE: u64 = 10;
/// This much is room enough on any disk. A thinly provisioned one may never have its share free.
const FREE_ENOUGH: u64 = 16 << 30;
const BATCH_GOAL: usize = 1 << 20;
/// The most bytes that wait to be written. What is offered beyond that is not kept.
const QUEUE_MAX: usize = 16 << 20;
/// The same while all is to be kept. It leaves room for the fetches that are under way.
const THOROUGH_QUEUE_MAX: usize = 128 << 20;
/// After a batch, the writer rests this many times as long as that took.
const REST_FACTOR: u32 = 7;
/// How often the writer looks for a part of a batch to write, and at the free space.
const TICK: Duration = Duration::from_secs(1);
/// A disk that takes longer than this is no quicker than the network.
const READ_TIMEOUT: Duration = Duration::from_millis(50);
/// How many of the newest files stay open. Only theirs are likely to be in the kernel's page cache.
const OPEN_MAX: usize = 64;
/// How many of a file's chunks are looked for in the stores, and the rests after one file and all.
const SAMPLE: usize = 8;
const WEED_FILE_REST: Duration = Duration::from_millis(200);
const WEED_REST: Duration = Duration::from_secs(60);

pub struct Spill {
    host: Host,
    capacity: u64,
    index: RefCell<Index>,
    queue: RefCell<VecDeque<(Blocks, Bytes)>>,
    queued_bytes: Cell<usize>,
    /// Notified when a batch is ready, and when one has been taken.
    queued: Signal,
    open: RefCell<BTreeMap<u64, Arc<dyn File>>>,
    /// The file that is being appended to.
    newest: Cell<u64>,
    /// Reads that have timed out and are still with the disk.
    stuck: Rc<Cell<usize>>,
    /// Until then the writer does not rest, and readers wait for it.
    thorough_until: Cell<Time>,
}

impl Spill {
    pub fn new(host: Host, capacity: u64) -> Self {
        let (index, queue, queued_bytes, queued, open, newest, stuck, thorough_until) =
            Default::default();
        Self {
            host,
            capacity,
            index,
            queue,
            queued_bytes,
            queued,
            open,
            newest,
            stuck,
            thorough_until,
        }
    }

    pub fn takes_blocks(&self) -> bool {
        self.capacity > 0
    }

    pub fn has(&self, blocks: Blocks) -> bool {
        self.index.borrow().locate(blocks).is_some()
    }

    /// Like [`Self::read`], if that needs no wait for the disk.
    pub fn read_cached(&self, blocks: Blocks) -> Option<Bytes> {
        let pieces = self.index.borrow().locate(blocks)?;
        let (open, mut image) = (self.open.borrow(), vec![0; blocks.span().len()]);
        let mut rest = &mut image[..];
        for piece in pieces {
            let buffer = rest.split_off_mut(..piece.len)?;
            open.get(&piece.file)?.read_cached_at(buffer, piece.offset).then_some(())?;
        }
        blocks.verify(&image).then(|| image.into())
    }

    /// The blocks' image, verified.
    pub async fn read(&self, blocks: Blocks) -> Option<Bytes> {
        let pieces = self.index.borrow().locate(blocks).filter(|_| self.stuck.get() == 0)?;
        let disk = self.host.disk();
        let mut read = Box::pin(self.host.blocking(move || {
            let mut image = vec![0; blocks.span().len()];
            let mut rest = &mut image[..];
            for piece in pieces {
                let file = disk.open(&file::path(piece.file), false).ok()?;
                file.read_at(rest.split_off_mut(..piece.len)?, piece.offset).ok()?;
            }
            blocks.verify(&image).then(|| image.into())
        }));
        self.host.timeout(READ_TIMEOUT, &mut read).await.unwrap_or_else(|_| {
            let stuck = self.stuck.clone();
            stuck.set(stuck.get() + 1);
            self.host.spawn(async move {
                read.await;
                stuck.set(stuck.get() - 1);
            });
            None
        })
    }

    pub fn offer(&self, blocks: Blocks, image: Bytes) {
        let bytes = self.queued_bytes.get() + image.len();
        let limit = if self.is_thorough() { THOROUGH_QUEUE_MAX } else { QUEUE_MAX };
        if self.capacity > 0 && bytes <= limit {
            self.queue.borrow_mut().push_back((blocks, image));
            self.queued_bytes.set(bytes);
            if bytes >= BATCH_GOAL {
                self.queued.notify();
            }
        }
    }

    pub fn be_thorough_for(&self, time: Duration) {
        self.thorough_until.set(self.host.now() + time);
    }

    pub fn is_thorough(&self) -> bool {
        self.host.now() < self.thorough_until.get()
    }

    /// Holds back those who can wait, for a while, if the writer is falling behind.
    pub async fn await_room(&self) {
        let has_room = self.queued.until(|| self.queued_bytes.get() <= QUEUE_MAX / 2);
        let _ = self.host.timeout(TICK, has_room).await;
    }

    /// Loads what an earlier life left, and then writes what is offered. Without a usable disk
    /// there is simply no cache.
    pub async fn keep(&self) {
        if let Err(error) = self.load().await {
            return tracing::debug!("there will be no disk cache: {error}");
        }
        loop {
            let (started, batch) = (self.host.now(), self.take_batch());

            if self.make_room().await && !batch.is_empty() {
                self.write(batch).await;
            }
            if !self.is_thorough() {
                self.host.sleep((self.host.now() - started) * REST_FACTOR).await;
            }
            let has_batch = self.queued.until(|| self.queued_bytes.get() >= BATCH_GOAL);
            let _ = self.host.timeout(TICK, has_batch).await;
        }
    }

    /// Removes the files whose chunks have mostly been deleted, so that their space comes back
    /// without waiting for the disk to fill.
    pub async fn weed(&self, fetcher: &Fetcher) {
        loop {
            self.host.sleep(WEED_REST).await;
            let files: Vec<_> = self.index.borrow().files().collect();
            for file in files {
                let (sample, mut gone) = (self.index.borrow().sample(file, SAMPLE), 0);
                for chunk in &sample {
                    gone += usize::from(fetcher.is_gone(*chunk).await);
                }
                if gone * 4 >= sample.len() * 3 {
                    self.remove(file).await;
                }
                self.host.sleep(WEED_FILE_REST).await;
            }
        }
    }

    async fn load(&self) -> io::Result<()> {
        let disk = self.host.disk();
        for number in self.host.blocking(move || file::numbers(&*disk)).await? {
            let disk = self.host.disk();
            let read = self.host.blocking(move || {
                let file = disk.open(&file::path(number), false)?;
                io::Result::Ok((file.size()?, file::contents(&*file)))
            });
            let (size, runs) = read.await.unwrap_or_default();
            self.index.borrow_mut().add(number, size, runs);
            self.newest.set(number.saturating_add(1));
        }
        Ok(())
    }

    fn take_batch(&self) -> Vec<(Blocks, Bytes)> {
        let (mut queue, mut batch, mut bytes) = (self.queue.borrow_mut(), Vec::new(), 0);
        while bytes < BATCH_GOAL
            && let Some((blocks, image)) = queue.pop_front()
        {
            bytes += image.len();
            batch.push((blocks, image));
        }
        self.queued_bytes.set(self.queued_bytes.get() - bytes);
        self.queued.notify();
        batch
    }

    /// Removes the oldest files while there are too many. False if there is still no room.
    async fn make_room(&self) -> bool {
        loop {
            let disk = self.host.disk();
            let space = self.host.blocking(move || disk.space()).await.unwrap_or_default();
            let (is_small, oldest) = {
                let index = self.index.borrow();
                (
                    index.bytes() < self.capacity && index.run_count() < RUNS_MAX,
                    index.files().next(),
                )
            };
            match oldest {
                _ if is_small && space.free > FREE_ENOUGH.min(space.total / FREE_SHARE) => {
                    return true;
                }
                Some(oldest) => self.remove(oldest).await,
                None => return false,
            }
        }
    }

    async fn write(&self, batch: Vec<(Blocks, Bytes)>) {
        let (disk, number) = (self.host.disk(), self.newest.get());
        let offset = self.index.borrow().size(number).unwrap_or(0);
        let written = self.host.blocking(move || {
            let file = disk.open(&file::path(number), true)?;
            io::Result::Ok((file::append(&*file, offset, &batch)?, file))
        });
        match written.await {
            Ok(((runs, size), file)) if self.newest.get() == number => {
                let mut open = self.open.borrow_mut();
                open.insert(number, file);
                if open.len() > OPEN_MAX {
                    open.pop_first();
                }
                self.index.borrow_mut().add(number, size, runs);
                if size >= FILE_SIZE_MAX.min(self.capacity / FILES_MIN) {
                    self.newest.set(number + 1);
                }
            }
            // The write failed, or the file was weeded under it.
            _ => self.remove(number).await,
        }
    }

    async fn remove(&self, number: u64) {
        self.index.borrow_mut().remove(number);
        self.open.borrow_mut().remove(&number);
        self.newest.set(self.newest.get().max(number.saturating_add(1)));
        let disk = self.host.disk();
        if let Err(error) = self.host.blocking(move || disk.remove(&file::path(number))).await {
            tracing::debug!(file = file::path(number), "could not remove a cache file: {error}");
        }
    }
}
