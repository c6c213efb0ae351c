//! Deciding what to fetch while programs pause. This is bookkeeping alone, with no I/O.
//!
//! A program that reads tiles all over a set of textures waits for a round trip at each new one, and
//! no read-ahead can guess which is next. But it is likely to be in a chunk that has been missed
//! before, or in a file beside one. Those are fetched in the program's pauses, likeliest bytes first.
//! They go straight into the kernel's cache if it will have them, and into ours otherwise.
//!
//! Fetching is paid for from the time that readers have waited, so it can never cost much more than
//! the misses that it is to save. On a quick network that buys little, and on a distant one a lot.
//! So a quick one may also draw on a reserve, which warms one new working set and refills slowly.
//! It takes only capacity that is idle: once fetches begin to queue anywhere, the savings are gone.

use std::{collections::BTreeSet, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{ChunkId, block::Blocks, fs::ChunkRef};

/// Moving one MiB into a cache takes about 2 ms of one core. A task that waits holds up several.
const PRICE_PER_MIB: Duration = Duration::from_micros(500);
/// So no more than 512 MiB are fetched after the last miss.
const SAVINGS_MAX: Duration = Duration::from_millis(256);
/// The reserve buys 2 GiB, 6 MiB for each miss, and takes ten minutes to fill.
const RESERVE: Duration = Duration::from_millis(1024);
const RESERVE_PER_MISS: Duration = Duration::from_millis(3);
const RESERVE_REFILL: u32 = 600;
/// A network on which a fetch can be this quick has the capacity for it.
const QUICK: Duration = Duration::from_micros(400);
/// A miss in a chunk says this many times as much about it as a miss in its directory does.
const OWN_MISS: u32 = 8;
const CANDIDATES_MAX: usize = 16 * 1024;
/// How many chunks are remembered as having gone to the kernel.
const HANDED_MAX: usize = 64 * 1024;
/// A chunk that nothing has pointed to for this long is given up. It may well have been replaced.
const RELEVANT_FOR: Duration = Duration::from_secs(120);
/// No miss earns more than 2 MiB.
const EARNED_MAX: Duration = Duration::from_millis(1);
/// Fetches are queueing if they take this much longer than twice the quickest.
const QUEUEING: Duration = Duration::from_millis(2);
/// After this long the quickest fetch is forgotten, in case the network has changed.
const QUICKEST_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Warming {
    candidates: Map<ChunkId, Candidate>,
    /// The best first.
    order: BTreeSet<(u32, ChunkId)>,
    savings: Duration,
    /// When the reserve will be full again.
    reserve_full_at: Time,
    handed: Map<ChunkId, Handed>,
    /// Apart, because warming asks for larger pieces than readers do.
    readers: Gauge,
    own: Gauge,
}

/// What has become of a chunk that went to the kernel, whose cache we cannot see into.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Handed {
    /// It was given what it lacked before this block.
    Below(u32),
    /// A reader has missed there since. Memory is short, or the file is read past the page cache.
    InVain,
}

/// Tells distance from load, in the times that fetches take.
#[derive(Default)]
struct Gauge {
    quickest: Option<(Duration, Time)>,
    mean: Duration,
}

impl Gauge {
    fn quickest(&self) -> Duration {
        self.quickest.map_or(Duration::ZERO, |(took, _)| took)
    }

    fn limit(&self) -> Duration {
        self.quickest() * 2 + QUEUEING
    }

    fn record(&mut self, took: Duration, now: Time) {
        if self.quickest.is_none_or(|(least, at)| took < least || now - at > QUICKEST_FOR) {
            self.quickest = Some((took, now));
        }
        // One fetch that had to open a connection is no sign of load.
        self.mean = (self.mean * 7 + took.min(self.limit() * 2)) / 8;
    }

    fn is_quick(&self) -> bool {
        self.quickest.is_some_and(|(took, _)| took < QUICK) && !self.is_queueing()
    }

    fn is_queueing(&self) -> bool {
        self.mean > self.limit()
    }
}

#[derive(Clone, Copy)]
struct Candidate {
    chunk: ChunkRef,
    own_misses: u32,
    misses_nearby: u32,
    noted_at: Time,
}

impl Candidate {
    /// The bytes to fetch for each miss that it is expected to save.
    fn rank(&self) -> (u32, ChunkId) {
        let weight = self.own_misses.saturating_mul(OWN_MISS).saturating_add(self.misses_nearby);
        (self.chunk.len / weight.max(1), self.chunk.id)
    }
}

impl Warming {
    /// A reader has waited for a store.
    ///
    /// A wait counts only as far as distance explains it. The rest is load or a fault, and more
    /// fetching would make either worse.
    pub fn missed(&mut self, blocks: Blocks, waited: Duration, is_remote: bool, now: Time) {
        let chunk = blocks.chunk;
        if let Some(handed) = self.handed.get_mut(&chunk.id)
            && matches!(*handed, Handed::Below(end) if blocks.end <= end)
        {
            *handed = Handed::InVain;
        }
        if is_remote {
            self.readers.record(waited, now);
        }
        let earned = waited.min(self.readers.quickest() * 2).min(EARNED_MAX);
        self.savings = match self.readers.is_queueing() {
            true => Duration::ZERO,
            false => SAVINGS_MAX.min(self.savings + earned),
        };
        if self.readers.is_quick() {
            self.draw_on_reserve(now);
        }
        self.note(chunk, now, |candidate| candidate.own_misses += 1);
    }

    fn draw_on_reserve(&mut self, now: Time) {
        let drawn = RESERVE_PER_MISS.min(SAVINGS_MAX - self.savings);
        let full_at = self.reserve_full_at.max(now) + drawn * RESERVE_REFILL;
        if full_at - now <= RESERVE * RESERVE_REFILL {
            (self.savings, self.reserve_full_at) = (self.savings + drawn, full_at);
        }
    }

    /// Readers have missed this often in the directory of the chunk's file.
    pub fn suggest(&mut self, chunk: ChunkRef, misses: u32, now: Time) {
        self.note(chunk, now, |candidate| candidate.misses_nearby = misses);
    }

    pub fn has_work(&self) -> bool {
        self.has_savings() && !self.order.is_empty()
    }

    /// What to fetch next, if anything is left to pay with.
    pub fn next(&mut self, now: Time) -> Option<Blocks> {
        while self.has_work() {
            let (_, id) = self.order.pop_first()?;
            let candidate = self.candidates.remove(&id)?;
            if now - candidate.noted_at < RELEVANT_FOR {
                let first = match self.handed.get(&id) {
                    Some(Handed::Below(end)) => *end,
                    _ => 0,
                };
                return Some(Blocks { first, ..Blocks::all(candidate.chunk) });
            }
        }
        None
    }

    pub fn may_hand_on(&self, chunk: ChunkRef) -> bool {
        self.handed.get(&chunk.id) != Some(&Handed::InVain)
    }

    pub fn handed_on(&mut self, blocks: Blocks) {
        if self.handed.len() >= HANDED_MAX {
            self.handed.clear();
        }
        self.handed.insert(blocks.chunk.id, Handed::Below(blocks.end));
    }

    pub fn pay(&mut self, bytes: usize) {
        let price = PRICE_PER_MIB.mul_f64(bytes as f64 / f64::from(1 << 20));
        self.savings = self.savings.saturating_sub(price);
    }

    /// Notes how long one of our own pieces took to come from another node, and gives how long to
    /// rest. Whatever it took beyond a round trip it was using a link, and others get as long again.
    pub fn fetched(&mut self, took: Duration, now: Time) -> Duration {
        self.own.record(took, now);
        if self.own.is_queueing() {
            // The next savings buy a few pieces, which show whether it is still so.
            (self.savings, self.own.mean) = (Duration::ZERO, self.own.limit() * 3 / 4);
        }
        took.saturating_sub(self.readers.quickest())
    }

    pub fn has_savings(&self) -> bool {
        !self.savings.is_zero()
    }

    fn note(&mut self, chunk: ChunkRef, now: Time, change: impl FnOnce(&mut Candidate)) {
        let new = Candidate { chunk, own_misses: 0, misses_nearby: 0, noted_at: now };
        let candidate = self.candidates.entry(chunk.id).or_insert(new);
        self.order.remove(&candidate.rank());
        change(candidate);
        candidate.noted_at = now;
        self.order.insert(candidate.rank());
        if self.order.len() > CANDIDATES_MAX
            && let Some((_, worst)) = self.order.pop_last()
        {
            self.candidates.remove(&worst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_runs_out_and_fills_again_slowly() {
        let mut warming = Warming::default();
        let mut drain = |now| {
            let draws = (0..1000).map(|_| {
                warming.draw_on_reserve(now);
                std::mem::take(&mut warming.savings)
            });
            draws.sum::<Duration>().as_millis()
        };
        assert_eq!(drain(Time(0)), 1023);
        assert_eq!(drain(Time(0) + Duration::from_secs(60)), 99);
    }
}
