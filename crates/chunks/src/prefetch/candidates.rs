//! The chunks that are worth prefetching, best first.

use std::{collections::BTreeSet, time::Duration};

use baton_host::{Map, Time};
use baton_wire::fs::ChunkRef;

pub const CANDIDATES_MAX: usize = 32 * 1024;
/// A chunk that nothing has pointed to for this long is given up, so prefetch ends soon after a job.
const RELEVANT_FOR: Duration = Duration::from_secs(60);

/// How near to a chunk a reader has missed. The number is how much that says for the chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nearness {
    Tree = 1,
    Directory = 2,
    Chunk = 8,
    /// It replaces one that readers keep coming back to. It goes before all others, and waits for no credit.
    Successor = 1 << 20,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub chunk: ChunkRef,
    weight: u32,
    /// When the weight last grew.
    noted_at: Time,
    /// How often it has been put off until the kernel knows its file.
    pub delays: u8,
}

impl Candidate {
    pub fn new(chunk: ChunkRef, nearness: Nearness, now: Time) -> Self {
        Self { chunk, weight: nearness as u32, noted_at: now, delays: 0 }
    }

    pub fn is_successor(&self) -> bool {
        self.weight >= Nearness::Successor as u32
    }

    /// The bytes to fetch for each miss that it is expected to save.
    fn rank(&self) -> (u32, ChunkRef) {
        (self.chunk.len / self.weight, self.chunk)
    }
}

#[derive(Default)]
pub struct Candidates {
    all: Map<ChunkRef, Candidate>,
    order: BTreeSet<(u32, ChunkRef)>,
}

impl Candidates {
    pub fn add(&mut self, mut new: Candidate) {
        if let Some(old) = self.all.get(&new.chunk) {
            self.order.remove(&old.rank());
            new.weight = new.weight.saturating_add(old.weight);
        }
        self.order.insert(new.rank());
        self.all.insert(new.chunk, new);
        if self.order.len() > CANDIDATES_MAX
            && let Some((_, worst)) = self.order.pop_last()
        {
            self.all.remove(&worst);
        }
    }

    pub fn has_successor(&self) -> bool {
        self.order.first().is_some_and(|(_, chunk)| self.all[chunk].is_successor())
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn take_best(&mut self, now: Time) -> Option<Candidate> {
        std::iter::from_fn(|| self.all.remove(&self.order.pop_first()?.1))
            .find(|it| now - it.noted_at < RELEVANT_FOR)
    }
}
