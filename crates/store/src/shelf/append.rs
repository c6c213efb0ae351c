//! Writing chunks, in a few lanes that each append to a segment of their own.
//!
//! While a lane is free, a chunk is written at once and waits for nobody else's bytes. When all are
//! busy, chunks queue up, and the next free lane writes a batch of them with one sync.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    sync::Arc,
};

use baton_host::{Disk, File, Space};
use baton_wire::{
    block::Blocks,
    fs::{CHUNK_MAX, ChunkRef},
    store::PutRefusal,
};
use bytes::Bytes;
use futures::channel::oneshot;

use super::{
    Shelf,
    segment::{self, Place, SegmentId},
};

const LANES: usize = 4;
/// A batch takes no more chunks once it has this many bytes.
const BATCH_GOAL: usize = 4 << 20;
/// Chunks leave a twentieth of the disk free, up to this much. The metadata needs room even when
/// the cluster is full, or nothing could be deleted.
const RESERVE_MAX: u64 = 2 << 30;
const RESERVE_SHARE: u64 = 20;

struct Waiting {
    chunk: ChunkRef,
    image: Bytes,
    done: oneshot::Sender<Result<(), PutRefusal>>,
}

pub struct Lanes {
    /// It is bounded by the callers, who hold permits for the bytes.
    queue: VecDeque<Waiting>,
    running: usize,
    /// Where each segment that is open but idle goes on.
    idle: Vec<Place>,
    unused: SegmentId,
}

impl Lanes {
    pub fn new(unused: SegmentId) -> Self {
        Self { queue: VecDeque::new(), running: 0, idle: Vec::new(), unused }
    }

    fn take_batch(&mut self, room: usize) -> Vec<Waiting> {
        let mut bytes = 0;
        let fitting = self.queue.iter().take(room).take_while(|waiting| {
            bytes += waiting.image.len();
            bytes - waiting.image.len() < BATCH_GOAL
        });
        let count = fitting.count();
        self.queue.drain(..count).collect()
    }
}

/// Why a batch was not written.
enum Setback {
    /// The disk is down to its reserve. The segment is untouched.
    Reserve,
    /// The disk filled up in the middle of the write.
    Full,
    /// Somebody has deleted the segment's file.
    Gone,
    Failed(io::Error),
}

impl Shelf {
    pub(super) async fn append(&self, chunk: ChunkRef, image: Bytes) -> Result<(), PutRefusal> {
        let (done, outcome) = oneshot::channel();
        self.0.lanes.borrow_mut().queue.push_back(Waiting { chunk, image, done });
        self.start_lane();
        outcome.await.unwrap_or(Err(PutRefusal::DiskFailed))
    }

    /// Sets a free lane, if there is one, to write what is at the head of the queue.
    fn start_lane(&self) {
        let mut lanes = self.0.lanes.borrow_mut();
        if self.has_failed() {
            lanes.queue.clear();
        }
        if lanes.running == LANES || lanes.queue.is_empty() {
            return;
        }
        lanes.running += 1;
        let first = lanes.idle.pop().unwrap_or_else(|| {
            let segment = lanes.unused;
            lanes.unused.0 += 1;
            self.0.index.borrow_mut().hold(segment);
            Place::first_in(segment)
        });
        let (batch, disk) = (lanes.take_batch(first.room()), self.0.host.disk());
        let written = self.0.host.blocking(move || {
            let batch = without_garbled(batch);
            (write(&*disk, first, &batch), batch)
        });
        let shelf = self.clone();
        self.0.host.spawn(async move {
            let (outcome, batch) = written.await;
            shelf.finish(first, batch, outcome);
            shelf.start_lane();
        });
    }

    fn finish(&self, first: Place, batch: Vec<Waiting>, outcome: Result<Arc<dyn File>, Setback>) {
        let (mut next, mut is_open) = (first, false);
        let answer = match outcome {
            Ok(file) => {
                for Waiting { chunk, .. } in &batch {
                    self.0.index.borrow_mut().insert(*chunk, next, self.0.host.now());
                    next = next.after(*chunk);
                }
                self.keep_open(first.segment, file);
                is_open = next.room() > 0;
                Ok(())
            }
            Err(Setback::Reserve) => {
                is_open = true;
                Err(PutRefusal::Full)
            }
            Err(Setback::Full) => Err(PutRefusal::Full),
            Err(Setback::Gone) => Err(PutRefusal::Busy),
            Err(Setback::Failed(error)) => {
                self.fail(&error);
                Err(PutRefusal::DiskFailed)
            }
        };
        let answer = if self.has_failed() { Err(PutRefusal::DiskFailed) } else { answer };
        for waiting in batch {
            let _ = waiting.done.send(answer);
        }

        let mut lanes = self.0.lanes.borrow_mut();
        lanes.running -= 1;
        if is_open {
            lanes.idle.push(next);
        } else {
            self.0.index.borrow_mut().release(first.segment);
        }
        self.reap_soon();
    }
}

fn reserve(space: Space) -> u64 {
    RESERVE_MAX.min(space.total / RESERVE_SHARE)
}

/// Whether writers should go elsewhere, a little before their chunks would be refused.
pub fn is_nearly_full(space: Space) -> bool {
    space.free < reserve(space) + reserve(space).min(CHUNK_MAX as u64)
}

fn without_garbled(batch: Vec<Waiting>) -> Vec<Waiting> {
    let is_good = |waiting: &Waiting| Blocks::all(waiting.chunk).verify(&waiting.image);
    let (good, garbled): (Vec<_>, Vec<_>) = batch.into_iter().partition(is_good);
    for waiting in garbled {
        let _ = waiting.done.send(Err(PutRefusal::Garbled));
    }
    good
}

/// Makes the batch durable.
///
/// The file is opened afresh each time. That notices if it has been deleted, and Linux reports a
/// write-back error once to each open file, so no other sync can swallow one that is ours.
fn write(disk: &dyn Disk, first: Place, batch: &[Waiting]) -> Result<Arc<dyn File>, Setback> {
    let chunks: Vec<_> =
        batch.iter().map(|waiting| (waiting.chunk, waiting.image.clone())).collect();
    let bytes: u64 = chunks.iter().map(|(_, image)| image.len() as u64).sum();
    let space = disk.space().map_err(Setback::Failed)?;
    if space.free < bytes + reserve(space) {
        return Err(Setback::Reserve);
    }
    let classify = |error: io::Error| match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Setback::Full,
        ErrorKind::NotFound => Setback::Gone,
        _ => Setback::Failed(error),
    };
    let file = disk.open(&first.segment.path(), first.is_first()).map_err(classify)?;
    if let Err(error) = segment::append(&*file, first, &chunks) {
        segment::undo_append(&*file, first).map_err(Setback::Failed)?;
        return Err(classify(error));
    }
    file.sync().map_err(Setback::Failed)?;
    if first.is_first() {
        disk.sync_dir(segment::DIR).map_err(Setback::Failed)?;
    }
    if chunks.iter().fold(first, |place, (chunk, _)| place.after(*chunk)).room() == 0 {
        // Without the mark, the segment is merely verified at the next start.
        let _ = segment::close(&*file, first.segment);
    }
    Ok(file)
}
