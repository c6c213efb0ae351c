//! Verified blocks in memory, and those on their way there.
//!
//! The unit is a *run*: the blocks that one request fetched. They share one buffer, so evicting a
//! run frees exactly what was counted. A run enters the cache before its bytes do, which is how
//! concurrent readers of a block come to share one request.
//!
//! What a reader asks for mostly ends up in the kernel's page cache, and is never asked for again.
//! So such a run is only on trial: it stays if it is wanted a second time, and otherwise soon makes
//! way for the next, which reuses its memory.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use baton_host::{Set, Signal};
use baton_wire::{block::Blocks, fs::ChunkRef};
use bytes::Bytes;

use crate::ReadError;

/// The most blocks in a run (1 MiB). Longer reads become several requests, which overlap.
const RUN_BLOCKS_MAX: u32 = 32;
/// What a run costs beyond its image.
const RUN_OVERHEAD: u64 = 256;

/// The share of the cache that runs on trial may take.
const TRIAL_DIVISOR: u64 = 32;
/// How many runs that failed their trial are remembered, at most.
const DISMISSED_MAX: usize = 1 << 14;

pub struct Run {
    pub blocks: Blocks,
    image: OnceCell<Result<Bytes, ReadError>>,
    filled: Signal,
    /// It was wanted again since eviction last passed it.
    wanted: Cell<bool>,
}

impl Run {
    pub async fn image(&self) -> Result<Bytes, ReadError> {
        loop {
            match self.image.get() {
                Some(image) => return image.clone(),
                None => self.filled.wait().await,
            }
        }
    }

    pub fn ready(&self) -> Option<Bytes> {
        self.image.get()?.clone().ok()
    }

    /// Wakes its readers. Only the first image counts.
    pub fn finish(&self, image: Result<Bytes, ReadError>) {
        self.image.get_or_init(|| image);
        self.filled.notify();
    }

    fn key(&self) -> (ChunkRef, u32) {
        (self.blocks.chunk, self.blocks.first)
    }

    fn cost(&self) -> u64 {
        self.blocks.span().len() as u64 + RUN_OVERHEAD
    }
}

pub struct Cache {
    capacity: u64,
    used: Cell<u64>,
    /// By chunk and first block. Runs never overlap. The key has the chunk's length in it, since
    /// an image is cut by that, and a peer can give one name two lengths.
    runs: RefCell<BTreeMap<(ChunkRef, u32), Rc<Run>>>,
    /// The filled runs, oldest first. One that was wanted again gets a second round.
    clock: RefCell<VecDeque<Rc<Run>>>,
    /// Filled runs that are not yet in the clock, oldest first, and what they cost.
    on_trial: RefCell<VecDeque<Rc<Run>>>,
    trial_used: Cell<u64>,
    /// A run that comes back after failing its trial needs no second one.
    dismissed: RefCell<Set<(ChunkRef, u32)>>,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        let (used, runs, clock, on_trial, trial_used, dismissed) = Default::default();
        Self { capacity, used, runs, clock, on_trial, trial_used, dismissed }
    }

    /// The runs that hold these blocks, in order. `load` gets each new one, and must see to it that
    /// it is filled later.
    pub fn cover(&self, blocks: Blocks, mut load: impl FnMut(Rc<Run>)) -> Vec<Rc<Run>> {
        let mut cover = Vec::new();
        let mut first = blocks.first;
        while first < blocks.end {
            let run = self.find(blocks.chunk, first).unwrap_or_else(|| {
                let run = self.begin(Blocks { first, ..blocks });
                load(run.clone());
                run
            });
            first = run.blocks.end;
            cover.push(run);
        }
        cover
    }

    /// Wakes the run's readers. A failure is not remembered, so the next reader tries again.
    /// A run that was fetched `ahead` of its reader has yet to be used, and is not put on trial.
    pub fn fill(&self, run: &Rc<Run>, image: Result<Bytes, ReadError>, ahead: bool) {
        if image.is_ok() {
            self.used.set(self.used.get() + run.cost());
            if ahead || self.dismissed.borrow_mut().remove(&run.key()) {
                self.clock.borrow_mut().push_back(run.clone());
            } else {
                self.put_on_trial(run);
            }
            self.evict();
        } else {
            self.runs.borrow_mut().remove(&run.key());
        }
        run.finish(image);
    }

    /// Lets go of a run that was finished, and never filled.
    pub fn forget(&self, run: &Run) {
        self.runs.borrow_mut().remove(&run.key());
    }

    /// The run that holds this block, or will.
    pub fn find(&self, chunk: ChunkRef, block: u32) -> Option<Rc<Run>> {
        self.peek(chunk, block).inspect(|run| run.wanted.set(true))
    }

    /// Unlike [`Self::find`], this does not count as wanting the block.
    pub fn peek(&self, chunk: ChunkRef, block: u32) -> Option<Rc<Run>> {
        let runs = self.runs.borrow();
        let (_, run) = runs.range((chunk, 0)..=(chunk, block)).next_back()?;
        (block < run.blocks.end).then(|| run.clone())
    }

    /// Adds an empty run for as many of the blocks as come before the next run. No run may hold the
    /// first of them yet.
    pub fn begin(&self, blocks: Blocks) -> Rc<Run> {
        let mut runs = self.runs.borrow_mut();
        let (chunk, limit) = (blocks.chunk, blocks.end.min(blocks.first + RUN_BLOCKS_MAX));
        let next = runs.range((chunk, blocks.first)..(chunk, limit)).next();
        let end = next.map_or(limit, |(_, run)| run.blocks.first);
        let (image, filled, wanted) = Default::default();
        let run = Rc::new(Run { blocks: Blocks { end, ..blocks }, image, filled, wanted });
        runs.insert(run.key(), run.clone());
        run
    }

    fn put_on_trial(&self, run: &Rc<Run>) {
        let (mut on_trial, mut dismissed) =
            (self.on_trial.borrow_mut(), self.dismissed.borrow_mut());
        on_trial.push_back(run.clone());
        self.trial_used.update(|used| used + run.cost());
        while self.trial_used.get() > self.capacity / TRIAL_DIVISOR
            && let Some(run) = on_trial.pop_front()
        {
            self.trial_used.update(|used| used - run.cost());
            if run.wanted.replace(false) {
                self.clock.borrow_mut().push_back(run);
                continue;
            }
            if dismissed.len() >= DISMISSED_MAX {
                dismissed.clear();
            }
            dismissed.insert(run.key());
            self.remove(&run);
        }
    }

    fn remove(&self, run: &Run) {
        self.used.set(self.used.get() - run.cost());
        self.runs.borrow_mut().remove(&run.key());
    }

    fn evict(&self) {
        let mut clock = self.clock.borrow_mut();
        while self.used.get() > self.capacity
            && let Some(run) = clock.pop_front()
        {
            if run.wanted.replace(false) {
                clock.push_back(run);
            } else {
                self.remove(&run);
            }
        }
    }
}
