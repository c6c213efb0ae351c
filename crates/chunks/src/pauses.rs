//! Fetching what `warming` has chosen, without getting in any program's way.

use std::time::Duration;

use baton_wire::block::Blocks;
use futures::future::join;

use crate::Parts;

/// Programs count as pausing once they have made no call for this long.
const PAUSE: Duration = Duration::from_millis(20);
/// Warming fetches this many blocks at a time (256 KiB), which is all that a program coming out of
/// its pause can find in its way.
const WARM_BLOCKS: u32 = 8;
/// A timer cannot keep a shorter rest, and a fetch as quick as that was in nobody's way.
const REST_MIN: Duration = Duration::from_millis(1);

impl Parts {
    /// Two pieces are in flight, to cover the round trip.
    pub(crate) async fn keep_warming(&self) {
        join(self.warm(), self.warm()).await;
    }

    async fn warm(&self) {
        loop {
            self.missed.until(|| self.warming.borrow().has_work()).await;
            self.await_pause().await;
            let next = self.warming.borrow_mut().next(self.host.now());
            if let Some(chunk) = next {
                self.warm_chunk(Blocks::all(chunk)).await;
            }
        }
    }

    /// Fetches the blocks that neither cache has, for as long as that is paid for.
    async fn warm_chunk(&self, mut rest: Blocks) {
        while rest.is_valid() && self.warming.borrow().has_savings() {
            self.await_pause().await;
            self.spill.await_room().await;
            let lacks = |first| {
                let block = Blocks { first, end: first + 1, ..rest };
                !self.cache.has(block.chunk.id, first) && !self.spill.has(block)
            };
            let Some(first) = (rest.first..rest.end).find(|block| lacks(*block)) else { return };
            let limit = rest.end.min(first + WARM_BLOCKS);
            rest.first = (first..limit).find(|block| !lacks(*block)).unwrap_or(limit);
            let run = self.cache.begin(Blocks { first, end: rest.first, ..rest });
            self.warming.borrow_mut().pay(run.blocks.span().len());
            let asked = self.host.now();
            self.fill(run.clone(), true).await;
            if run.ready().is_none() {
                return;
            }
            if !self.fetcher.is_local(rest.chunk) {
                let now = self.host.now();
                let idle = self.warming.borrow_mut().fetched(now - asked, now);
                if idle > REST_MIN {
                    self.host.sleep(idle).await;
                }
            }
        }
    }

    async fn await_pause(&self) {
        while self.host.now() < self.used_at.get() + PAUSE {
            self.host.sleep_until(self.used_at.get() + PAUSE).await;
        }
    }
}
