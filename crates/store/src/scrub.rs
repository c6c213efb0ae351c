//! Finding damage that no program has run into yet.
//!
//! Re-reading finds rot, and files that were truncated or deleted while the store ran. A chunk that
//! was lost without a trace while it was stopped is not in its index at all, so it also compares
//! lists with the other members.

use std::{rc::Rc, time::Duration};

use baton_wire::{
    NodeId, TrioId,
    fs::ChunkRef,
    store::{Condition, Stored},
    timing::SCRUB_PASS_MAX,
};

use crate::{Store, inventory::Listing, sweep::ARRIVED_BY};

/// The wait before the first pass, which leaves a node that has just started in peace.
const SETTLE: Duration = Duration::from_secs(45);
/// What verifying a chunk counts for at least, in bytes.
const CHUNK_COST_MIN: u64 = 64 << 10;
/// While programs are using the store, the scrub reads this many times more slowly, unless it would be late.
const IN_USE_SLOWDOWN: u64 = 16;
/// The rest after comparing one page of a list.
const PAGE_REST: Duration = Duration::from_millis(200);
/// How much work a restart may cost.
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// The wait before another try, if the machine was short of what it takes to read.
const SHORTAGE_REST: Duration = Duration::from_secs(1);

impl Store {
    pub async fn scrub(self: Rc<Self>) {
        self.bookmark.save().await;
        self.host().sleep(SETTLE.min(self.config.scrub_rest)).await;
        loop {
            self.scrub_to_the_end().await;
            self.bookmark.end_pass();
            self.bookmark.save().await;
            self.host().sleep(self.config.scrub_rest).await;
        }
    }

    /// Begins a pass, or goes on with the one that an earlier life left unfinished.
    async fn scrub_to_the_end(&self) {
        let (first, mut after) = self.bookmark.resume_pass();
        let (least_rate, mut saved_at) = (self.least_scrub_rate().await, self.host().now());
        for trio in self.shelf.trios().into_iter().filter(|trio| *trio >= first) {
            for Stored { chunk, .. } in
                self.pages_after(trio, after.take().filter(|_| trio == first)).flatten()
            {
                self.scrub_chunk(chunk).await;
                self.bookmark.advance(chunk);
                if self.host().now() - saved_at >= SAVE_EVERY {
                    self.bookmark.save().await;
                    saved_at = self.host().now();
                }
                let slowdown = if self.pacer.is_in_use() { IN_USE_SLOWDOWN } else { 1 };
                let rate = least_rate.max(self.config.scrub_bytes_per_second / slowdown);
                self.host().sleep(Duration::from_nanos(cost(chunk) * 1_000_000_000 / rate)).await;
            }
        }
    }

    async fn scrub_chunk(&self, chunk: ChunkRef) {
        loop {
            match self.shelf.verify(chunk).await {
                Condition::Good | Condition::Absent => return,
                Condition::Damaged => {
                    self.mend(chunk, None, self.urgency(chunk.trio)).await;
                    return;
                }
                Condition::Unknown => self.host().sleep(SHORTAGE_REST).await,
            }
        }
    }

    /// In bytes a second. With less, a large store's scrub would always be overdue.
    async fn least_scrub_rate(&self) -> u64 {
        let mut total = 0;
        for page in self.shelf.trios().into_iter().flat_map(|trio| self.pages(trio)) {
            total += page.iter().map(|stored| cost(stored.chunk)).sum::<u64>();
            self.host().sleep(Duration::ZERO).await;
        }
        (total / SCRUB_PASS_MAX.as_secs()).max(1)
    }

    pub async fn compare_with_fellows(self: Rc<Self>) {
        self.host().sleep(SETTLE).await;
        loop {
            let mut trios: Vec<_> = self.map.get().trios.keys().copied().collect();
            trios.retain(|trio| self.is_member(*trio));
            for trio in trios {
                for fellow in self.fellows(trio) {
                    self.compare_with(fellow, trio).await;
                }
            }
            self.host().sleep(self.config.scrub_rest).await;
        }
    }

    async fn compare_with(&self, fellow: NodeId, trio: TrioId) {
        let mut listing = Listing::new(fellow, trio, None);
        while let Some(mut page) = listing.next_page(self).await {
            page.retain(|it| it.age >= ARRIVED_BY && self.is_complete(trio));
            self.skip_garbage(trio, page.iter().map(|it| it.chunk)).await;
            for Stored { chunk, .. } in page {
                if !self.shelf.has(chunk) && self.is_complete(trio) {
                    self.owe(chunk, fellow);
                }
            }
            self.host().sleep(PAGE_REST).await;
        }
    }
}

fn cost(chunk: ChunkRef) -> u64 {
    u64::from(chunk.len).max(CHUNK_COST_MIN)
}
