//! Drops all the pages of some files that can be dropped.
//!
//! The kernel goes through a range in order, and sticks at a page that is being read or written
//! back. It does not say where. So a range that has not returned is left to its thread, and all of it
//! but the first page is purged again in parts: its upper half, the upper half of the rest, and so
//! on. That parks about one thread for each locked page.

use std::{
    collections::BinaryHeap,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    thread,
    time::Duration,
};

use baton_fuse_coherence::shared::now;
use baton_fuse_sys::{device::Device, pool::Pool};
use baton_host::{Set, Time};
use baton_wire::Ino;

/// How long a range may take before it is split. Splitting one that is merely slow does no harm.
const STUCK_AFTER: Duration = Duration::from_millis(2);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How many threads that are not stuck share the work, at least.
const WORKERS_MIN: usize = 8;
const THREADS_MAX: usize = 4096;
const WHOLE_FILE: u64 = 1 << 63;

#[derive(Clone)]
pub struct Purger(Arc<(Pool, Mutex<State>)>);

/// Its length is a power of two, and the longest go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Range {
    len: u64,
    ino: Ino,
    offset: u64,
}

impl Range {
    fn parts(self) -> impl Iterator<Item = Self> {
        let lens = std::iter::successors(Some(self.len / 2), |len| Some(len / 2));
        let lens = lens.take_while(|len| *len >= rustix::param::page_size() as u64);
        lens.map(move |len| Self { len, offset: self.offset + len, ..self })
    }
}

#[derive(Default)]
struct State {
    waiting: BinaryHeap<Range>,
    /// The ranges that are in the kernel, and since when unless they have been split. A worker lets
    /// go of its range without the lock, so that waiting for that does not make it seem stuck.
    begun: Vec<(Weak<Range>, Option<Time>)>,
    workers: usize,
    has_foreman: bool,
}

impl Purger {
    pub fn new(device: Arc<Device>) -> Self {
        Self(Arc::new((Pool::at_most(THREADS_MAX + 1, "purge", device), Mutex::default())))
    }

    pub fn purge(&self, files: impl Iterator<Item = Ino>) {
        let mut state = self.state();
        state.waiting.extend(files.map(|ino| Range { len: WHOLE_FILE, ino, offset: 0 }));
        // The first workers start at once, and ahead of the foreman in case threads are short.
        self.hire(&mut state, 0);
        if !state.waiting.is_empty() && !std::mem::replace(&mut state.has_foreman, true) {
            let purger = self.clone();
            drop(self.0.0.run(move |_| purger.oversee()));
        }
    }

    /// The same, but for the files whose last purge has not ended.
    pub fn purge_again(&self, files: impl Iterator<Item = Ino>) {
        let state = self.state();
        let begun = state.begun.iter().filter_map(|(range, _)| Some(range.upgrade()?.ino));
        let busy: Set<_> = begun.chain(state.waiting.iter().map(|range| range.ino)).collect();
        drop(state);
        self.purge(files.filter(|ino| !busy.contains(ino)));
    }

    /// True if every purge has finished.
    pub fn wait(&self, limit: Duration) -> bool {
        let end = now() + limit;
        while self.state().workers > 0 && now() < end {
            thread::sleep(LOOK_EVERY);
        }
        self.state().workers == 0
    }

    fn oversee(&self) {
        loop {
            thread::sleep(LOOK_EVERY);
            let (mut state, now) = (self.state(), now());
            let State { waiting, begun, .. } = &mut *state;
            begun.retain_mut(|(range, since)| {
                let Some(range) = range.upgrade() else { return false };
                if since.take_if(|since| now - *since >= STUCK_AFTER).is_some() {
                    waiting.extend(range.parts());
                }
                true
            });
            let stuck = begun.iter().filter(|(_, since)| since.is_none()).count();
            if waiting.is_empty() && stuck == begun.len() {
                state.has_foreman = false;
                return;
            }
            self.hire(&mut state, stuck);
        }
    }

    /// The more threads have stuck, the more of the next will.
    fn hire(&self, state: &mut State, stuck: usize) {
        let wanted = stuck + stuck.max(WORKERS_MIN).min(state.waiting.len());
        while state.workers < wanted.min(THREADS_MAX) {
            state.workers += 1;
            let purger = self.clone();
            drop(self.0.0.run(move |device| purger.work(device)));
        }
    }

    fn work(&self, device: &Device) {
        let mut state = self.state();
        while let Some(range) = state.waiting.pop().map(Arc::new) {
            state.begun.push((Arc::downgrade(&range), Some(now())));
            drop(state);
            device.drop_pages(range.ino, range.offset, range.len);
            drop(range);
            state = self.state();
        }
        state.workers -= 1;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.1.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
