//! The disk cache's work in the background: loading, writing, evicting and weeding.

use std::{io, time::Duration};

use baton_host::{Map, Set, Space};
use baton_wire::block::Blocks;
use bytes::Bytes;
use futures::{StreamExt, stream};

use super::{
    DiskCache,
    segment::{self, Addition},
};
use crate::fetch::Fetcher;

/// The cache is kept in at least this many segments, so that eviction takes little at a time.
const SEGMENTS_MIN: u64 = 16;
/// It bounds the index to about 200 MB, and is 8 TiB of whole chunks.
const CHUNKS_MAX: usize = 2 << 20;
/// The cache leaves this share of the disk free. Stores go on to half of that.
const FREE_SHARE: u64 = 10;
/// A small cache need leave only this much. A thinly provisioned disk may never have its share free.
const FREE_ENOUGH: u64 = 16 << 30;
/// Any cache leaves as much free as it takes, up to this share. Stores count a tenth as tight.
const AMPLE_SHARE: u64 = 8;
/// How much is sent to the device at a time, and how many such steps at once. That is all that a
/// sync of the log finds in its way.
pub const STEP: usize = 1 << 20;
const WRITERS: usize = 4;
/// But with another whole batch waiting, blocks are about to be skipped.
const HURRIED_WRITERS: usize = 12;
/// The free space is looked at again after this much.
const BATCH_MAX: usize = 32 << 20;
/// How often the writer looks for less than a step to write, and at the free space.
pub const TICK: Duration = Duration::from_secs(1);
/// How many tables are read at once at the start.
const LOADERS: usize = 8;
/// How many of a segment's chunks are looked for in the stores, and the rests after one and all.
const SAMPLE: usize = 8;
const WEED_SEGMENT_REST: Duration = Duration::from_millis(200);
const WEED_REST: Duration = Duration::from_secs(60);

/// How much of the disk a cache of this size must leave free.
fn headroom(space: Space, cached: u64) -> u64 {
    FREE_ENOUGH.min(space.total / FREE_SHARE).max(cached.min(space.total / AMPLE_SHARE))
}

impl DiskCache {
    /// Loads what an earlier life left, and then writes what is offered. Without a usable disk
    /// there is simply no cache.
    pub async fn keep(&self) {
        if let Err(error) = self.load().await {
            self.is_usable.set(false);
            self.queue.take();
            self.queued_bytes.take();
            return tracing::debug!("there will be no disk cache: {error}");
        }
        loop {
            let turn = self.turn.enter(1).await;
            let (space, batch) = (self.make_room().await, self.take_batch());
            self.is_usable.set(space.is_some());
            let cached = self.index.borrow().bytes();
            let room =
                |space: Space| (cached + space.free).saturating_sub(headroom(space, space.free));
            self.room.set(space.map_or(0, room).min(self.capacity));
            if let Some(space) = space {
                self.in_hand.replace(batch.iter().map(|(blocks, _)| *blocks).collect());
                self.write(batch, space).await;
                self.in_hand.take();
            }
            self.host.disk().set_reclaimable(self.index.borrow().bytes());
            drop(turn);
            let has_step = self.queued.until(|| self.queued_bytes.get() >= STEP);
            let _ = self.host.timeout(TICK, has_step).await;
        }
    }

    /// Removes the segments whose chunks have mostly been deleted, so that their space comes back
    /// without waiting for the disk to fill. It also forgets those that somebody else has removed.
    pub async fn weed(&self, fetcher: &Fetcher) {
        loop {
            self.host.sleep(WEED_REST).await;
            self.is_in_doubt.set(true);
            self.forget_removed().await;
            let turn = self.turn.enter(1).await;
            let segments = self.index.borrow().segments();
            drop(turn);
            for segment in segments {
                let (sample, mut gone) = (self.index.borrow().sample(segment, SAMPLE), 0);
                for chunk in &sample {
                    gone += usize::from(fetcher.is_gone(*chunk).await);
                }
                if gone * 4 >= sample.len() * 3 {
                    let _turn = self.turn.enter(1).await;
                    self.remove(segment).await;
                }
                self.host.sleep(WEED_SEGMENT_REST).await;
            }
        }
    }

    /// Anybody may delete the cache's files.
    pub(super) async fn forget_removed(&self) {
        if !self.is_in_doubt.get() {
            return;
        }
        let _turn = self.turn.enter(1).await;
        if self.is_in_doubt.get()
            && let Ok(present) = self.list().await.map(Set::from_iter)
        {
            let segments = self.index.borrow().segments();
            for segment in segments.into_iter().filter(|it| !present.contains(it)) {
                self.remove(segment).await;
            }
        }
        self.is_in_doubt.set(false);
    }

    async fn list(&self) -> io::Result<Vec<u32>> {
        let disk = self.host.disk();
        self.host.blocking(move || segment::numbers(&*disk)).await
    }

    async fn load(&self) -> io::Result<()> {
        let reads = self.list().await?.into_iter().map(|number| {
            let disk = self.host.disk();
            self.host.blocking(move || {
                let file = disk.open(&segment::path(number), false);
                (number, file.map(|file| segment::slots(&*file)).unwrap_or_default())
            })
        });
        let mut tables = stream::iter(reads).buffered(LOADERS);
        while let Some((number, slots)) = tables.next().await {
            if slots.is_empty() {
                self.remove(number).await;
            } else {
                self.index.borrow_mut().load(number, slots);
            }
        }
        Ok(())
    }

    fn take_batch(&self) -> Vec<(Blocks, Bytes)> {
        let (mut queue, mut batch, mut bytes) = (self.queue.borrow_mut(), Vec::new(), 0);
        while bytes <= BATCH_MAX.min((self.capacity / SEGMENTS_MIN) as usize)
            && let Some((blocks, image)) = queue.pop_front()
        {
            bytes += image.len();
            batch.push((blocks, image));
        }
        self.queued_bytes.set(self.queued_bytes.get() - bytes);
        self.queued.notify();
        batch
    }

    /// Evicts while the cache is too large. `None` if there is no room even for an empty one.
    async fn make_room(&self) -> Option<Space> {
        loop {
            let disk = self.host.disk();
            // A failure to measure is no reason to throw terabytes away.
            let space = self.host.blocking(move || disk.space()).await.ok()?;
            let (segment, evicted) = {
                let mut index = self.index.borrow_mut();
                let is_small = index.bytes() < self.capacity && index.chunk_count() < CHUNKS_MAX;
                if is_small && space.free > headroom(space, index.bytes()) {
                    return Some(space);
                }
                index.evict()?
            };
            let (disk, is_empty) = (self.host.disk(), self.index.borrow().is_empty(segment));
            let clear =
                move || segment::clear(&*disk.open(&segment::path(segment), false)?, &evicted);
            if is_empty || self.host.blocking(clear).await.is_err() {
                self.remove(segment).await;
            }
        }
    }

    /// It takes at most half of the headroom, which is all that stores can do without.
    async fn write(&self, mut batch: Vec<(Blocks, Bytes)>, space: Space) {
        let mut room = space.free - headroom(space, 0) / 2;
        batch.retain(|(_, image)| {
            room = room.saturating_sub(image.len() as u64);
            room > 0
        });
        let writers = if self.queued_bytes.get() < BATCH_MAX { WRITERS } else { HURRIED_WRITERS };
        let writes = self.plan(batch, space).into_iter().map(|(number, additions)| {
            let disk = self.host.disk();
            self.host.blocking(move || {
                let file = disk.open(&segment::path(number), true);
                let file = file.and_then(|file| segment::add(&*file, &additions).map(|()| file));
                (number, file, additions.iter().map(|it| it.blocks).collect::<Vec<_>>())
            })
        });
        let (mut writes, mut failed) = (stream::iter(writes).buffer_unordered(writers), Vec::new());
        while let Some((number, file, written)) = writes.next().await {
            let Ok(file) = file else {
                failed.push(number);
                continue;
            };
            self.keep_open(number, file);
            for blocks in written {
                self.index.borrow_mut().edit(blocks.chunk, |kept| kept.insert(blocks));
            }
        }
        for number in failed {
            self.remove(number).await;
        }
    }

    /// Gives each piece its place, and cuts the batch into steps that have one segment each.
    fn plan(&self, batch: Vec<(Blocks, Bytes)>, space: Space) -> Vec<(u32, Vec<Addition>)> {
        let size = (self.capacity.min(space.total) / SEGMENTS_MIN).min(segment::SIZE_MAX.into());
        let (mut index, mut places) = (self.index.borrow_mut(), Map::default());
        for (blocks, _) in &batch {
            let reserve = || index.reserve(blocks.chunk, size as u32);
            places.entry(blocks.chunk).or_insert_with(reserve).1.blocks.insert(*blocks);
        }
        let place = |(blocks, image): (Blocks, Bytes)| {
            let (segment, slot) = places[&blocks.chunk];
            (segment, Addition { slot, blocks, image })
        };
        let mut additions: Vec<_> = batch.into_iter().map(place).collect();
        additions.sort_by_key(|(segment, it)| (*segment, it.slot.position(it.blocks)));
        let (mut steps, mut bytes) = (Vec::<(u32, Vec<Addition>)>::new(), 0);
        for (segment, addition) in additions {
            let len = addition.image.len();
            match steps.last_mut().filter(|step| step.0 == segment && bytes < STEP) {
                Some(step) => step.1.push(addition),
                None => {
                    steps.push((segment, vec![addition]));
                    bytes = 0;
                }
            }
            bytes += len;
        }
        steps
    }

    async fn remove(&self, number: u32) {
        self.index.borrow_mut().remove(number);
        self.open.borrow_mut().retain(|open| open.0 != number);
        let disk = self.host.disk();
        if let Err(error) = self.host.blocking(move || disk.remove(&segment::path(number))).await {
            tracing::debug!(file = segment::path(number), "could not remove a cache file: {error}");
        }
    }
}
