//! Fetching what `warming` has chosen, without getting in any program's way.

use std::time::Duration;

use baton_wire::block::Blocks;
use bytes::Bytes;
use futures::future::join;

use crate::Parts;

/// Programs count as pausing once they have made no call for this long.
const PAUSE: Duration = Duration::from_millis(20);
/// Warming fetches this many blocks at a time (256 KiB), which is all that a program coming out of
/// its pause can find in its way.
const WARM_BLOCKS: u32 = 8;
/// A timer cannot keep a shorter rest, and a fetch as quick as that was in nobody's way.
const REST_MIN: Duration = Duration::from_millis(1);

/// A cache that is nearer to the programs than ours: the kernel's.
pub trait Recipient {
    /// Offers it these blocks' verified image. False if it has not taken them.
    fn offer(&self, blocks: Blocks, image: &Bytes) -> bool;
}

impl Parts {
    /// Two pieces are in flight, to cover the round trip.
    pub(crate) async fn keep_warming(&self, recipient: &dyn Recipient) {
        join(self.warm(recipient), self.warm(recipient)).await;
    }

    async fn warm(&self, recipient: &dyn Recipient) {
        loop {
            self.missed.until(|| self.warming.borrow().has_work()).await;
            self.await_pause().await;
            let next = self.warming.borrow_mut().next(self.host.now());
            if let Some(blocks) = next {
                self.warm_chunk(blocks, recipient).await;
            }
        }
    }

    /// Fetches the blocks that neither cache has, for as long as that is paid for.
    async fn warm_chunk(&self, mut rest: Blocks, recipient: &dyn Recipient) {
        while rest.is_valid() && self.warming.borrow().has_savings() {
            self.await_pause().await;
            self.spill.await_room().await;
            let lacks = |first| {
                let block = Blocks { first, end: first + 1, ..rest };
                !self.cache.has(block.chunk, first) && !self.spill.has(block)
            };
            let Some(first) = (rest.first..rest.end).find(|block| lacks(*block)) else { return };
            let limit = rest.end.min(first + WARM_BLOCKS);
            rest.first = (first..limit).find(|block| !lacks(*block)).unwrap_or(limit);
            match self.warm_piece(Blocks { first, end: rest.first, ..rest }, recipient).await {
                Some(idle) if idle > REST_MIN => self.host.sleep(idle).await,
                Some(_) => {}
                None => return,
            }
        }
    }

    /// Gives how long to rest, or `None` if the blocks could not be had.
    async fn warm_piece(&self, blocks: Blocks, recipient: &dyn Recipient) -> Option<Duration> {
        let (run, asked) = (self.cache.begin(blocks), self.host.now());
        self.warming.borrow_mut().pay(run.blocks.span().len());
        let fetched = self.fetcher.fetch(run.blocks).await;
        let (is_remote, now) = (!self.fetcher.is_local(blocks.chunk), self.host.now());
        let Ok(image) = fetched else {
            self.cache.fill(&run, fetched, true);
            return None;
        };
        let mut warming = self.warming.borrow_mut();
        if warming.may_hand_on(blocks.chunk) && recipient.offer(run.blocks, &image) {
            warming.handed_on(run.blocks);
            self.cache.pass_on(&run, image);
        } else {
            self.cache.fill(&run, Ok(image.clone()), true);
            if is_remote {
                self.spill.offer(run.blocks, image);
            }
        }
        Some(if is_remote { warming.fetched(now - asked, now) } else { Duration::ZERO })
    }

    async fn await_pause(&self) {
        while self.host.now() < self.used_at.get() + PAUSE {
            self.host.sleep_until(self.used_at.get() + PAUSE).await;
        }
    }
}
