//! Fetching what programs are likely to read, without getting in their way.
//!
//! A program that reads tiles all over a set of textures waits for a round trip at each new one, and
//! no read-ahead can guess which is next. But it is likely to be in a chunk that has been missed
//! before, or near one. Those are fetched best first, as far as the credit and the throttle allow, while
//! programs pause or wait for a distant store. A small file's go on into the kernel's page cache, where
//! reading them costs no request. The rest stay in our own caches.

mod candidates;
mod credit;
mod fit;
mod throttle;

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    ops::Range,
    rc::Rc,
    time::Duration,
};

use baton_host::{Gate, Host, Map, Permit, Signal, Time, race};
use baton_wire::{
    block::{BLOCK, Blocks},
    fs::ChunkRef,
};
use bytes::Bytes;
pub use candidates::Nearness;
use futures::future::join3;
pub use throttle::PIECE;

use self::{
    candidates::{CANDIDATES_MAX, Candidate, Candidates},
    credit::{Credit, Share, worth_of},
    fit::Fit,
    throttle::Throttle,
};
use crate::{Config, Parts, atlas::Atlas, block_set::BlockSet, cache::Run, links::Route};

/// Programs count as pausing once they have made no call for this long.
const PAUSE: Duration = Duration::from_millis(10);
/// A reader that waits this long for a store leaves the mount's thread with time to spare.
const DISTANT: Duration = Duration::from_millis(1);
const PIECE_BLOCKS: u32 = (PIECE / BLOCK) as u32;
/// The share of the memory cache's size that may be waiting for a pause.
const STAGED_DIVISOR: u64 = 8;
/// How many pieces or introductions the kernel is given before a break, in which requests get a turn.
const HANDED_IN_A_ROW: usize = 8;
const BREAK: Duration = Duration::from_micros(100);
/// How long the kernel gets to learn of one more level of a tree, and how often.
const DELAY: Duration = Duration::from_millis(50);
const DELAYS_MAX: u8 = 8;
/// A piece that a crowd wants is kept for a little longer than a store sends others to its reader, in this share of
/// the memory cache's size.
const LENT_FOR: Duration = Duration::from_secs(3);
const LENT_DIVISOR: u64 = 4;
/// For how many chunks it is remembered what the kernel was given.
const GIVEN_MAX: usize = 64 * 1024;

/// A cache that is nearer to the programs than ours: the kernel's.
pub trait Recipient {
    /// Where the chunk should go, or `None` if no file is known to have it any more.
    fn destination(&self, chunk: ChunkRef) -> Option<Destination>;
    /// Starts to acquaint the kernel with the chunk's file, or with the next directory on its path.
    fn introduce(&self, chunk: ChunkRef);
    /// Offers it these blocks' verified image. False if it has not taken them.
    fn offer(&self, blocks: Blocks, image: &Bytes) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    Kernel,
    /// The kernel takes no pages of a file that it has not looked up.
    KernelOnceIntroduced,
    Disk,
}

/// What the kernel was given of a chunk. We cannot see into its cache.
#[derive(Clone, Copy, Default)]
struct Given {
    blocks: BlockSet,
    /// A reader has missed some of them since. Memory is short, or the file is read past the page cache.
    was_lost: bool,
    /// They were fetched before any reader had come for the chunk, and none has come since.
    is_guess: bool,
    /// What that guess has earned, once a reader has come.
    earned: Option<usize>,
}

/// A piece for the kernel. Readers find it in the memory cache meanwhile.
struct Staged {
    run: Rc<Run>,
    /// Otherwise it came for a reader, and the memory cache has it to keep.
    is_ours: bool,
    /// A crowd wants it, so the store will send others here for it.
    has_crowd: bool,
    _room: Permit,
}

/// A chunk is on its way to the stores. Whoever waits for that makes no call, but is not pausing.
pub struct Saving<'a>(&'a Prefetch);

impl Drop for Saving<'_> {
    fn drop(&mut self) {
        self.0.saves.update(|saves| saves - 1);
        self.0.used_at.set(self.0.host.now());
        self.0.changed.notify();
    }
}

pub struct Prefetch {
    host: Host,
    is_on: bool,
    candidates: RefCell<Candidates>,
    delayed: RefCell<Vec<Candidate>>,
    pub throttle: RefCell<Throttle>,
    fit: RefCell<Fit>,
    credit: RefCell<Credit>,
    pub share: RefCell<Share>,
    atlas: Atlas,
    given: RefCell<Map<ChunkRef, Given>>,
    staged: RefCell<VecDeque<Staged>>,
    staging: Gate,
    lending: Gate,
    /// How many loads are under way for readers.
    demand: Cell<usize>,
    saves: Cell<usize>,
    pub used_at: Cell<Time>,
    changed: Signal,
}

impl Prefetch {
    pub fn new(host: Host, config: &Config, atlas: Atlas) -> Self {
        let (candidates, delayed, given, staged, demand, used_at, changed) = Default::default();
        Self {
            is_on: config.memory_bytes > 0 && config.prefetch_bytes_per_second > 0,
            throttle: Throttle::new(config.prefetch_bytes_per_second).into(),
            staging: Gate::new(config.memory_bytes.div_ceil(STAGED_DIVISOR)),
            lending: Gate::new(config.memory_bytes.div_ceil(LENT_DIVISOR)),
            fit: RefCell::default(),
            credit: RefCell::default(),
            share: RefCell::default(),
            host,
            atlas,
            candidates,
            delayed,
            given,
            staged,
            demand,
            saves: Cell::default(),
            used_at,
            changed,
        }
    }

    pub fn saving(&self) -> Saving<'_> {
        self.saves.update(|saves| saves + 1);
        Saving(self)
    }

    /// A load for a reader begins, which [`Self::end_demand`] must follow.
    pub fn begin_demand(&self) {
        self.demand.update(|loads| loads + 1);
    }

    pub fn end_demand(&self, now: Time) {
        self.demand.update(|loads| loads - 1);
        self.used_at.set(now);
        if self.demand.get() == 0 {
            self.changed.notify();
        }
    }

    /// A reader has asked for blocks that were not in memory.
    pub fn missed(&self, blocks: Blocks, now: Time) {
        let were_lost = self.given(blocks.chunk).blocks.contains(blocks);
        if let Some(given) = self.given.borrow_mut().get_mut(&blocks.chunk) {
            given.was_lost |= were_lost;
            given.is_guess = false;
            if were_lost {
                let earned = given.earned.take();
                self.fit.borrow_mut().lost(earned.is_some(), now);
                self.spend(earned.unwrap_or(0));
            }
        }
        if self.fits() {
            let wait = self.throttle.borrow().round_trip();
            self.credit.borrow_mut().missed(blocks.span().len(), wait, were_lost, now);
        }
        self.suggest(blocks.chunk, Nearness::Chunk, now);
    }

    /// A reader is opening the chunk's file, which is all that we see of a hit in the kernel's cache. True if it is the
    /// first, and the chunk was guessed. Should the kernel turn out to have lost it, the earnings are taken back.
    pub fn opened(&self, chunk: ChunkRef) -> bool {
        let mut all = self.given.borrow_mut();
        let guess = all.get_mut(&chunk).filter(|it| it.is_guess);
        self.share.borrow_mut().opened(guess.as_ref().map_or(0, |_| chunk.len as usize));
        let Some(given) = guess else { return false };
        let earned = if self.fits() { worth_of(self.throttle.borrow().round_trip()) } else { 0 };
        (given.is_guess, given.earned) = (false, Some(earned));
        self.credit.borrow_mut().earn(earned);
        self.fit.borrow_mut().opened_guess();
        self.changed.notify();
        true
    }

    pub fn note_working_set(&self, bytes: u64, kernel_room: u64, disk_room: u64) {
        let mut fit = self.fit.borrow_mut();
        (fit.set_bytes, fit.kernel_room, fit.disk_room) = (bytes, kernel_room, disk_room);
        self.changed.notify();
    }

    /// Whether the set can be kept whole, and fetched at once. A larger one would take longer to pay than a job lasts.
    fn fits(&self) -> bool {
        let fit = self.fit.borrow();
        fit.set_bytes <= self.throttle.borrow().burst_bytes()
            && (fit.fits_kernel(self.host.now()) || fit.fits_disk())
    }

    /// Whether a guess would probably be gone from the kernel before its reader came, or is surer to last on the disk.
    fn shuns_kernel(&self) -> bool {
        let (fit, now) = (self.fit.borrow(), self.host.now());
        fit.is_losing(now) || !fit.fits_kernel(now) && self.fits()
    }

    fn spend(&self, bytes: usize) {
        if self.fits() {
            self.credit.borrow_mut().spend(bytes);
        }
    }

    /// A reader is getting these bytes, which leaves the whole blocks among them with the kernel.
    pub fn served(&self, chunk: ChunkRef, bytes: &Range<u32>) {
        let (all, first) = (Blocks::all(chunk), bytes.start.div_ceil(BLOCK as u32));
        let end = if bytes.end == chunk.len { all.end } else { bytes.end / BLOCK as u32 };
        self.share.borrow_mut().read(bytes.len());
        if self.is_on && first < end {
            self.note_given(Blocks { chunk, first, end }, false);
        }
    }

    pub fn suggest(&self, chunk: ChunkRef, nearness: Nearness, now: Time) {
        let (all, given) = (Blocks::all(chunk), self.given(chunk));
        if self.is_on && all.is_valid() && (given.was_lost || !given.blocks.contains(all)) {
            if nearness == Nearness::Successor && self.fits() {
                self.credit.borrow_mut().earn(all.span().len());
            }
            self.candidates.borrow_mut().add(Candidate::new(chunk, nearness, now));
            self.changed.notify();
        }
    }

    pub fn has_given_start(&self, chunk: ChunkRef) -> bool {
        self.given(chunk).blocks.contains(Blocks { chunk, first: 0, end: 1 })
    }

    fn given(&self, chunk: ChunkRef) -> Given {
        self.given.borrow().get(&chunk).copied().unwrap_or_default()
    }

    fn note_given(&self, blocks: Blocks, is_unasked: bool) {
        let mut all = self.given.borrow_mut();
        if all.len() >= GIVEN_MAX {
            all.clear();
        }
        let new = Given { is_guess: is_unasked, ..Given::default() };
        all.entry(blocks.chunk).or_insert(new).blocks.insert(blocks);
    }

    fn mounts(&self) -> usize {
        self.atlas.with(|map| map.sessions.len())
    }

    /// When programs will have paused, unless they call again.
    fn pause_at(&self) -> Option<Time> {
        (self.demand.get() + self.saves.get() == 0).then(|| self.used_at.get() + PAUSE)
    }

    /// When the next chunk may be begun. One that has been is finished, or it would keep a successor waiting.
    fn next_chunk_at(&self) -> Option<Time> {
        let is_paid_for = match self.fits() {
            true => self.credit.borrow().is_left(self.mounts()),
            false => self.share.borrow().is_left(),
        };
        self.turn_at().filter(|_| is_paid_for || self.candidates.borrow().has_successor())
    }

    /// When the next piece may be asked for. Several readers at once can use the whole link themselves.
    fn turn_at(&self) -> Option<Time> {
        let throttle = self.throttle.borrow();
        match self.demand.get() == 1 && throttle.round_trip() >= DISTANT {
            true => throttle.opens_beside_reader_at(),
            false => Some(throttle.opens_at()?.max(self.pause_at()?)),
        }
    }
}

impl Parts {
    pub(crate) async fn keep_prefetching(self: &Rc<Self>, recipient: &dyn Recipient) {
        join3(
            self.fetch_candidates(recipient),
            self.introduce_delayed(recipient),
            self.hand_on_staged(recipient),
        )
        .await;
    }

    async fn fetch_candidates(self: &Rc<Self>, recipient: &dyn Recipient) {
        let Prefetch { candidates, delayed, changed, .. } = &self.prefetch;
        loop {
            changed.until(|| !candidates.borrow().is_empty()).await;
            self.await_time(Prefetch::next_chunk_at).await;
            let Some(best) = candidates.borrow_mut().take_best(self.host.now()) else { continue };
            let chunk = best.chunk;
            let shuns_kernel = self.prefetch.given(chunk).was_lost
                || self.disk_cache.is_thorough()
                || self.prefetch.shuns_kernel() && !best.is_successor();
            let may_wait = best.delays < DELAYS_MAX && delayed.borrow().len() < CANDIDATES_MAX;
            match recipient.destination(chunk) {
                Some(Destination::KernelOnceIntroduced) if may_wait && !shuns_kernel => {
                    delayed.borrow_mut().push(best);
                    changed.notify();
                }
                Some(Destination::Kernel) if !shuns_kernel => {
                    self.stage_cached(chunk).await;
                    self.fetch_chunk(chunk, Destination::Kernel).await
                }
                Some(_) if self.disk_cache.takes_blocks() && !self.fetcher.is_local(chunk) => {
                    self.fetch_chunk(chunk, Destination::Disk).await
                }
                _ => {}
            }
        }
    }

    async fn introduce_delayed(&self, recipient: &dyn Recipient) {
        let Prefetch { candidates, delayed, changed, .. } = &self.prefetch;
        loop {
            changed.until(|| !delayed.borrow().is_empty()).await;
            self.await_time(Prefetch::pause_at).await;
            let batch = delayed.take();
            for some in batch.chunks(HANDED_IN_A_ROW) {
                self.await_time(Prefetch::pause_at).await;
                some.iter().for_each(|candidate| recipient.introduce(candidate.chunk));
                self.host.sleep(BREAK).await;
            }
            self.host.sleep(DELAY).await;
            for mut candidate in batch {
                candidate.delays += 1;
                candidates.borrow_mut().add(candidate);
            }
            changed.notify();
        }
    }

    /// Read-ahead may have brought what no reader has come for yet.
    async fn stage_cached(&self, chunk: ChunkRef) {
        let Prefetch { staged, staging, changed, .. } = &self.prefetch;
        for first in 0..Blocks::all(chunk).end {
            let is_due = |run: &Rc<Run>| {
                run.blocks.first == first
                    && run.ready().is_some()
                    && !self.prefetch.given(chunk).blocks.contains(run.blocks)
                    && !staged.borrow().iter().any(|it| Rc::ptr_eq(&it.run, run))
            };
            if let Some(run) = self.cache.peek(chunk, first).filter(is_due) {
                let _room = staging.enter(run.blocks.span().len() as u64).await;
                staged.borrow_mut().push_back(Staged {
                    run,
                    is_ours: false,
                    has_crowd: false,
                    _room,
                });
                changed.notify();
            }
        }
    }

    /// Starts to fetch each piece that the destination lacks.
    async fn fetch_chunk(self: &Rc<Self>, chunk: ChunkRef, destination: Destination) {
        let lacks = |first| {
            let block = Blocks { chunk, first, end: first + 1 };
            self.cache.peek(chunk, first).is_none()
                && !match destination {
                    Destination::Disk => self.disk_cache.has(block),
                    _ => self.prefetch.given(chunk).blocks.contains(block),
                }
        };
        let mut rest = 0..Blocks::all(chunk).end;
        while rest.clone().any(lacks) {
            self.disk_cache.await_room().await;
            let room = self.prefetch.staging.enter(PIECE as u64).await;
            self.await_time(Prefetch::turn_at).await;
            let Some(first) = rest.find(|block| lacks(*block)) else { return };
            let limit = rest.end.min(first + PIECE_BLOCKS);
            rest.start = (first..limit).find(|block| !lacks(*block)).unwrap_or(limit);
            let run = self.cache.begin(Blocks { chunk, first, end: rest.start });
            self.prefetch.throttle.borrow_mut().begin(run.blocks.span().len(), self.host.now());
            self.prefetch.spend(run.blocks.span().len());
            self.prefetch.share.borrow_mut().fetched(run.blocks.span().len());
            self.host.spawn(self.clone().fetch_piece(run, destination, room));
        }
    }

    async fn fetch_piece(self: Rc<Self>, run: Rc<Run>, destination: Destination, room: Permit) {
        let (route, bytes) =
            (Route { is_guess: true, ..Route::default() }, run.blocks.span().len());
        let image = match self.disk_cache.read(run.blocks).await {
            Some(image) => Ok(image),
            None => self.fetch(run.blocks, &route).await,
        };
        let has_crowd = route.met_crowd.get();
        if image.is_ok() && destination == Destination::Kernel {
            run.finish(image);
            let staged = Staged { run, is_ours: true, has_crowd, _room: room };
            self.prefetch.staged.borrow_mut().push_back(staged);
        } else {
            self.keep(&run, image, true);
        }
        self.prefetch.throttle.borrow_mut().end(bytes);
        self.prefetch.changed.notify();
    }

    /// Copying into the kernel is the dearest step, and takes the mount's thread. So it waits for a pause.
    async fn hand_on_staged(self: &Rc<Self>, recipient: &dyn Recipient) {
        let Prefetch { staged, changed, .. } = &self.prefetch;
        loop {
            changed.until(|| !staged.borrow().is_empty()).await;
            self.await_time(Prefetch::pause_at).await;
            let pieces = std::iter::from_fn(|| staged.borrow_mut().pop_front());
            for Staged { run, is_ours, has_crowd, .. } in pieces.take(HANDED_IN_A_ROW) {
                let image = run.ready().expect("only pieces that have come are staged");
                let is_taken =
                    !self.disk_cache.is_thorough() && recipient.offer(run.blocks, &image);
                if is_taken {
                    self.prefetch.note_given(run.blocks, is_ours);
                }
                match (is_ours, is_taken) {
                    (true, true) if has_crowd => self.lend_for_a_while(run),
                    (true, true) => self.cache.forget(&run),
                    (true, false) => self.keep(&run, Ok(image), true),
                    (false, _) => {}
                }
            }
            if !staged.borrow().is_empty() {
                self.host.sleep(BREAK).await;
            }
        }
    }

    /// The kernel has the piece. Without it here, each reader that a store sends to us would have to go back.
    fn lend_for_a_while(self: &Rc<Self>, run: Rc<Run>) {
        let Some(room) = self.prefetch.lending.try_enter(run.blocks.span().len() as u64) else {
            return self.cache.forget(&run);
        };
        let parts = self.clone();
        self.host.spawn(async move {
            parts.host.sleep(LENT_FOR).await;
            parts.cache.forget(&run);
            drop(room);
        });
    }

    async fn await_time(&self, time: fn(&Prefetch) -> Option<Time>) {
        loop {
            let changed = self.prefetch.changed.wait();
            match time(&self.prefetch) {
                Some(time) if time <= self.host.now() => return,
                Some(time) => _ = race(changed, self.host.sleep_until(time)).await,
                None => changed.await,
            }
        }
    }
}
