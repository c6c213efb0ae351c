//! Prefetching the directories that a walk may come to next. This affects speed, never answers.
//!
//! The kernel sends one component of a path at a time, so a cold tree costs a round trip for each
//! directory. But trees are wide and shallow. When a program first uses a directory, we ask for its
//! subdirectories together, and then for theirs. Only directories that programs use earn the credit
//! for that, which bounds the waste. See journal/decisions/speed/prefetching-directories.md.

use std::{collections::VecDeque, time::Duration};

use baton_host::{Map, Set, Signal, Time};
use baton_wire::{
    Ino,
    fs::{Entry, Kind},
    shard::Query,
};

use crate::{Client, cache::Inode, recall::EVICTION_DIVISOR};

/// How many prefetches each directory pays for, when a program first uses it.
const CREDIT_PER_USE: u32 = 4;
const CREDIT_MAX: u32 = 1024;
/// What a walk may spend before it has earned anything, and how soon each unit of that comes back.
const ALLOWANCE: u32 = 128;
const REFILL_EVERY: Duration = Duration::from_millis(500);
const QUEUE_MAX: usize = 4096;
/// A walk has ended when it has come to no new directory for this long.
const WALK_GAP: Duration = Duration::from_secs(2);
/// The bounds of how many prefetches are in flight at once.
const WIDTH_MIN: usize = 4;
const WIDTH_MAX: usize = 64;
/// An answer that takes this much longer than the walk's quickest has stood in a queue, and so may
/// have kept a program's request waiting.
const QUEUEING: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct WalkAhead {
    /// The likeliest first.
    queue: VecDeque<Ino>,
    /// What this walk has asked for lately, on demand too. Nothing is prefetched a second time.
    asked: Set<Ino>,
    /// Each signal is notified when its request ends.
    in_flight: Map<Ino, Signal>,
    width: usize,
    quickest: Option<Duration>,
    credit: u32,
    used_at: Option<Time>,
}

impl WalkAhead {
    /// A program has come to a directory that has these subdirectories.
    fn note_use(&mut self, subdirs: Vec<Ino>, now: Time) {
        let idle = self.used_at.replace(now).map_or(Duration::MAX, |at| now - at);
        if idle >= WALK_GAP {
            let refill = idle.div_duration_f32(REFILL_EVERY) as u32;
            self.credit += refill.min(ALLOWANCE.saturating_sub(self.credit));
            (self.queue, self.asked, self.quickest) = Default::default();
            self.width = WIDTH_MIN;
        }
        self.credit = CREDIT_MAX.min(self.credit + CREDIT_PER_USE);
        subdirs.into_iter().rev().for_each(|dir| self.queue.push_front(dir));
        self.queue.truncate(QUEUE_MAX);
    }

    /// True the first time.
    fn note_asked(&mut self, dir: Ino) -> bool {
        if self.asked.len() == QUEUE_MAX {
            self.asked.clear();
        }
        self.asked.insert(dir) && !self.in_flight.contains_key(&dir)
    }

    fn may_begin(&self) -> bool {
        self.credit > 0 && self.in_flight.len() < self.width && !self.queue.is_empty()
    }

    fn end(&mut self, dir: Ino, took: Duration, subdirs: Vec<Ino>) {
        if let Some(ended) = self.in_flight.remove(&dir) {
            ended.notify();
        }
        let quickest = *self.quickest.insert(self.quickest.unwrap_or(took).min(took));
        let width = if took < quickest + QUEUEING { self.width + 1 } else { self.width / 2 };
        self.width = width.clamp(WIDTH_MIN, WIDTH_MAX);
        self.queue.extend(subdirs);
        self.queue.truncate(QUEUE_MAX);
    }
}

fn subdirs(dir: &Inode) -> Option<Vec<Ino>> {
    let entries = dir.entries.as_ref()?.values();
    Some(entries.filter(|entry| entry.kind == Kind::Dir).map(|entry| entry.ino).collect())
}

impl Client {
    /// A program has listed this directory, or has looked up a name there and is about to fetch what it `found`.
    pub(crate) fn note_walk(&self, dir: Ino, found: Option<Entry>) {
        let is_first = |dir: &Inode| dir.entries.is_some() && !dir.is_walked.replace(true);
        if let Some(mut subdirs) = self.cached(dir, |dir| is_first(dir).then(|| subdirs(dir))?) {
            subdirs.retain(|dir| found.is_none_or(|found| found.ino != *dir));
            self.0.walk_ahead.borrow_mut().note_use(subdirs, self.0.host.now());
            self.walk_ahead();
        }
    }

    /// Waits for the directory's prefetch, if one is in flight. If not it gives false, and the caller is to ask.
    pub(crate) async fn join_prefetch(&self, dir: Ino) -> bool {
        self.0.walk_ahead.borrow_mut().note_asked(dir);
        let ended = self.0.walk_ahead.borrow().in_flight.get(&dir).map(Signal::wait);
        futures::future::OptionFuture::from(ended).await.is_some()
    }

    fn walk_ahead(&self) {
        let (mut ahead, tokens) = (self.0.walk_ahead.borrow_mut(), self.0.config.tokens);
        // A guess is to push nothing out of the cache.
        if !ahead.may_begin() || self.0.cache.borrow().weight() > tokens - tokens / EVICTION_DIVISOR
        {
            return;
        }
        while ahead.may_begin()
            && let Some(dir) = ahead.queue.pop_front()
        {
            if self.is_worth_prefetching(dir) && ahead.note_asked(dir) {
                ahead.credit -= 1;
                ahead.in_flight.insert(dir, Signal::default());
                self.spawn(|client| client.prefetch_directory(dir));
            }
        }
    }

    /// Its attributes may have come with its parent's page, but its own listing never does.
    fn is_worth_prefetching(&self, dir: Ino) -> bool {
        let answers = |node| self.0.map.get().nodes.get(&node).is_some_and(|info| !info.silent);
        self.window().is_some()
            && !self.has_entries(dir, usize::MAX)
            && self.leader(dir.shard()).is_some_and(answers)
    }

    async fn prefetch_directory(self, dir: Ino) {
        let sent = self.0.host.now();
        self.ask_once(dir.shard(), Query::Prefetch { dir }).await;
        let subdirs = self.cached(dir, subdirs).unwrap_or_default();
        self.0.walk_ahead.borrow_mut().end(dir, self.0.host.now() - sent, subdirs);
        self.walk_ahead();
    }
}
