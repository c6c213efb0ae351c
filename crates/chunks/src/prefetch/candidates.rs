//! The chunks that are worth prefetching, best first.

use std::{collections::BTreeSet, time::Duration};

use baton_host::{Map, Time};
use baton_wire::fs::ChunkRef;

const CANDIDATES_MAX: usize = 32 * 1024;
/// A chunk that nothing has pointed to for this long is given up, so prefetch ends soon after a job.
const RELEVANT_FOR: Duration = Duration::from_secs(60);

/// How near to a chunk a reader has missed. The number is how much that says for the chunk.
#[derive(Clone, Copy)]
pub enum Nearness {
    Tree = 1,
    Directory = 2,
    Chunk = 8,
}

#[derive(Default)]
pub struct Candidates {
    /// Each one's weight, and when that last grew.
    weights: Map<ChunkRef, (u32, Time)>,
    /// By the bytes to fetch for each miss that it is expected to save.
    order: BTreeSet<(u32, ChunkRef)>,
}

impl Candidates {
    pub fn add(&mut self, chunk: ChunkRef, nearness: Nearness, now: Time) {
        let (weight, at) = self.weights.entry(chunk).or_default();
        self.order.remove(&(chunk.len / (*weight).max(1), chunk));
        (*weight, *at) = (weight.saturating_add(nearness as u32), now);
        self.order.insert((chunk.len / *weight, chunk));
        if self.order.len() > CANDIDATES_MAX
            && let Some((_, worst)) = self.order.pop_last()
        {
            self.weights.remove(&worst);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn take_best(&mut self, now: Time) -> Option<ChunkRef> {
        loop {
            let (_, chunk) = self.order.pop_first()?;
            if self.weights.remove(&chunk).is_some_and(|(_, at)| now - at < RELEVANT_FOR) {
                return Some(chunk);
            }
        }
    }
}
