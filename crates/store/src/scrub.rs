//! Finding damage that no program has run into yet.
//!
//! Re-reading finds rot, and files that were truncated or deleted while the store ran. A chunk that
//! was lost without a trace while it was stopped is not in its index at all, so it also compares
//! lists with the other members.

use std::{rc::Rc, time::Duration};

use baton_wire::{
    NodeId, TrioId,
    store::{Condition, Stored},
};

use crate::{Store, inventory::Listing};

/// The wait before the first pass, which leaves a node that has just started in peace.
const SETTLE: Duration = Duration::from_secs(45);
/// A chunk younger than this, in seconds, may simply be on its way here.
const ARRIVED_BY: u32 = 30;
/// What verifying a chunk counts for at least, in bytes.
const CHUNK_COST_MIN: u64 = 64 << 10;
/// The rest after comparing one page of a list.
const PAGE_REST: Duration = Duration::from_millis(200);

impl Store {
    pub async fn scrub(self: Rc<Self>) {
        self.host().sleep(SETTLE.min(self.config.scrub_rest)).await;
        loop {
            // A pass can take days. Starting anywhere, a node that often restarts still covers all.
            let mut trios = self.shelf.trios();
            trios.sort_by_cached_key(|_| self.host().random());
            for trio in trios {
                self.scrub_trio(trio).await;
            }
            self.host().sleep(self.config.scrub_rest).await;
        }
    }

    async fn scrub_trio(&self, trio: TrioId) {
        for Stored { chunk, .. } in self.pages(trio).flatten() {
            if self.shelf.verify(chunk).await == Condition::Damaged {
                self.mend(chunk, None, self.urgency(trio)).await;
            }
            let cost = u64::from(chunk.len).max(CHUNK_COST_MIN) * 1_000_000_000;
            let rest = cost / self.config.scrub_bytes_per_second.max(1);
            self.host().sleep(Duration::from_nanos(rest)).await;
        }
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
        while let Some(page) = listing.next_page(self).await {
            for Stored { chunk, age, .. } in page {
                if age >= ARRIVED_BY && !self.shelf.has(chunk) && self.is_complete(trio) {
                    self.owe(chunk, fellow);
                }
            }
            self.host().sleep(PAGE_REST).await;
        }
    }
}
