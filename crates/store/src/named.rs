//! Asking the shards which chunks a trio should have, when its holders cannot say.
//!
//! A disk that is a moment old looks like any other after a restart. If the holders that could
//! correct it are silent, only the files themselves can tell the two apart. That takes a pass over
//! every shard's chunks, so it is the last resort.
//!
//! One pass serves all the trios that are asking. A shard that is down holds up no other, and what those have said
//! is kept. But the answer must wait for it, since it may name a chunk that only a silent holder has.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::{Rc, Weak},
    time::Duration,
};

use baton_host::{Gate, Signal};
use baton_wire::{ShardId, TrioId, fs::ChunkRef, shard::ListNamed};

use crate::Store;

const SHARDS_AT_ONCE: u64 = 8;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A pass begins after this long, so that trios whose copying ends together share it. Later ones share the next.
const GATHER: Duration = Duration::from_secs(1);

/// One trio's question to all the shards. Dropping it withdraws it.
pub struct Inquiry {
    trio: TrioId,
    map_version: u64,
    unread: RefCell<BTreeSet<ShardId>>,
    missing: RefCell<Vec<ChunkRef>>,
}

#[derive(Default)]
pub struct Inquiries {
    /// Those that wait for each shard's next pass.
    queues: RefCell<BTreeMap<ShardId, Vec<Weak<Inquiry>>>>,
    changed: Signal,
}

impl Store {
    pub fn inquire(&self, trio: TrioId) -> Rc<Inquiry> {
        let (map, mut queues) = (self.map.get(), self.inquiries.queues.borrow_mut());
        let inquiry = Rc::new(Inquiry {
            trio,
            map_version: map.placement_version(),
            unread: RefCell::new(map.shards.keys().copied().collect()),
            missing: RefCell::default(),
        });
        for shard in map.shards.keys() {
            let queue = queues.entry(*shard).or_default();
            queue.retain(|other| other.strong_count() > 0);
            queue.push(Rc::downgrade(&inquiry));
        }
        self.inquiries.changed.notify();
        inquiry
    }

    /// The chunks of the trio that files name, and that neither this store nor any holder in reach
    /// has. It waits for every shard, however long that takes, and loses nothing if it is dropped.
    pub async fn find_missing(&self, inquiry: &Inquiry) -> Vec<ChunkRef> {
        self.inquiries.changed.until(|| inquiry.unread.borrow().is_empty()).await;
        let mut missing = inquiry.missing.borrow().clone();
        // A holder may have been given some since it gave its list.
        for chunk in &missing {
            self.mend(*chunk, None, self.urgency(inquiry.trio)).await;
        }
        missing.retain(|chunk| self.lacks(*chunk));
        missing
    }

    /// Strikes those that have arrived since, or whose files have been deleted.
    pub async fn review_missing(&self, trio: TrioId, missing: &mut Vec<ChunkRef>) {
        self.delete_unnamed(trio, missing.iter().map(|chunk| chunk.id).collect()).await;
        missing.retain(|chunk| self.lacks(*chunk));
    }

    /// Keeps one task for each shard that has been asked anything.
    pub async fn answer_inquiries(self: Rc<Self>) {
        let (turns, mut readers) = (Gate::new(SHARDS_AT_ONCE), BTreeMap::new());
        loop {
            let queues = &self.inquiries.queues;
            self.inquiries.changed.until(|| queues.borrow().len() > readers.len()).await;
            for &shard in queues.borrow().keys() {
                let read = || self.clone().read_as_asked(shard, turns.clone());
                readers.entry(shard).or_insert_with(|| self.host().spawn_owned(read()));
            }
        }
    }

    async fn read_as_asked(self: Rc<Self>, shard: ShardId, turns: Gate) {
        let Inquiries { queues, changed } = &self.inquiries;
        loop {
            changed.until(|| !queues.borrow()[&shard].is_empty()).await;
            // Many stores may be doing this, and should not all begin at the same shard.
            let scatter = self.host().random_below(RETRY_AFTER.as_micros() as u64);
            self.host().sleep(GATHER + Duration::from_micros(scatter)).await;
            self.read_once(shard, &turns).await;
            changed.notify();
        }
    }

    /// It gives its turn up for as long as the shard does not answer.
    async fn read_once(&self, shard: ShardId, turns: &Gate) {
        let mut turn = Some(turns.enter(1).await);
        let batch = std::mem::take(self.inquiries.queues.borrow_mut().entry(shard).or_default());
        let (askers, mut after) = (|| batch.iter().filter_map(Weak::upgrade), None);
        while let Some(map_version) = askers().map(|it| it.map_version).max() {
            let trios = askers().map(|it| it.trio).collect();
            let request = ListNamed { shard, trios, map_version, after };
            let Some(page) = self.ask_shard(shard, &request).await else {
                turn = None;
                self.host().sleep(RETRY_AFTER).await;
                continue;
            };
            for asker in askers() {
                let named = page.chunks.iter().filter(|chunk| chunk.trio == asker.trio);
                asker.missing.borrow_mut().extend(named.filter(|chunk| self.lacks(**chunk)));
            }
            after = page.next;
            if after.is_none() {
                return askers().for_each(|it| _ = it.unread.borrow_mut().remove(&shard));
            }
            if turn.is_none() {
                turn = Some(turns.enter(1).await);
            }
        }
    }

    pub fn lacks(&self, chunk: ChunkRef) -> bool {
        !self.shelf.has(chunk) && !self.shelf.is_buried(chunk)
    }
}
