//! Keeping `sendfile` from reporting an old end of file once other nodes have stopped waiting for us.
//!
//! It compares its offset with the kernel's size, and asks nothing if that is the end. So the supervisor
//! *inflates* that size to far beyond any end. The kernel must then send a read, which waits until the
//! daemon knows the true size again.
//!
//! The daemon pads the last page with zeros, and those must never come to lie within the size, wherever
//! either process is stopped. So each open file has a [`Latch`]. The daemon touches it before each step of
//! a request for the file, and so learns of an inflation. The supervisor drops the last page, and inflates
//! only if the latch has not been touched since. A read that was seen before has that page locked, so the
//! supervisor waits for its reply, and drops that too. If the latch says that no such page has been filled,
//! there is nothing to drop or wait for: the daemon takes that back, and touches it again, before it fills one.
//!
//! A seek to the end returns whatever size the kernel has when its thread wakes, however late that is. So
//! the latch names the file's last [`Seeker`], and nothing is inflated until that has left its call.
//!
//! An inflation sets the size and then locks the new last page. The clock takes that page beyond all earlier
//! sizes, where no read can have it, but not when it has just started again, nor in a file that is really so
//! large. That read waits for the latch, so an inflation that is seen to wait for its page counts as done.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use baton_host::{Map, Time};
use baton_wire::{Ino, timing::WINDOW};

use super::{REPEAT_EVERY, now, table::Table};
use crate::kernel::{
    device::Device,
    pool::Pool,
    stack::{self, OwnThread},
};

/// An inflated size is this plus a [`STRIDE`] for each [`STEP`] since the machine started. It is far
/// from any round number, so no program goes there of its own accord.
const FAR: u64 = 0x4BA7 << 48;
/// The low 32 bits are the old size's. `FIONREAD` asks nothing, and keeps only those of its count.
const STRIDE: u64 = 1 << 33;
/// It is shorter than [`QUIET`], so two inflations of a file are not in the same page.
const STEP: Duration = Duration::from_millis(32);
/// The count of strides starts again at this, after 18 hours, so that few offsets have to be refused.
const STRIDES: u64 = 1 << 21;
/// How far from a file's end a program may reckon.
const REACH: u64 = 1 << 44;

/// How long a file must have had no request, and no sign of its seeker. One look would miss a thread
/// that has just been put on a processor.
const QUIET: Duration = Duration::from_millis(40);
/// How long before its time a quiet file is inflated. The kernel's lifetimes have ended by then.
const LEAD: Duration = Duration::from_millis(40);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A worker sticks if the last page is being read. So while files are left, each look adds this many.
const HIRED_AT_ONCE: usize = 4;
const WORKERS_MAX: usize = 256;

const WITH_DAEMON: u64 = 1;
const WITH_SUPERVISOR: u64 = 2;
const IS_INFLATED: u64 = 4;
/// The rest of the state counts the daemon's uses.
const USE: u64 = 8;

/// Whether this offset may have been reckoned from an inflated size.
pub fn is_inflated(offset: u64) -> bool {
    inflated_offsets(steps()).contains(&offset)
}

fn inflated_offsets(steps: u64) -> RangeInclusive<u64> {
    FAR - REACH..=FAR + steps.min(STRIDES) * STRIDE + REACH
}

fn inflated_size(old: u64) -> u64 {
    FAR + steps() % STRIDES * STRIDE + u64::from(old as u32)
}

fn steps() -> u64 {
    now().0 / STEP.as_nanos() as u64
}

/// The caller of a seek to the end. It has the file's lock throughout, so only the last can be under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seeker {
    Thread(u32),
    /// `/proc` does not show it, nor whether it seeks at all. The daemon says when it has finished.
    Hidden,
}

const HIDDEN: u64 = u64::MAX;

#[repr(C)]
pub struct Latch {
    state: AtomicU64,
    /// One more than the lowest size that the kernel may have, or 0 if the slot is free.
    floor: AtomicU64,
    /// Not 0 if no page that reaches beyond that size has been filled.
    is_bare: AtomicU64,
    /// A thread, [`HIDDEN`] or 0.
    seeker: AtomicU64,
    /// When it must be inflated although the daemon is in touch, or 0.
    due: AtomicU64,
}

impl Latch {
    /// Voids any inflation that has not begun. Gives whether there has been one since the last time, or
    /// `None` during one.
    pub fn touch(&self) -> Option<bool> {
        let touched =
            |state| (state & WITH_SUPERVISOR == 0).then_some((state & !IS_INFLATED) + USE);
        Some(self.state.fetch_update(SeqCst, SeqCst, touched).ok()? & IS_INFLATED != 0)
    }

    /// No inflation begins while it is kept.
    pub fn keep(&self, is_kept: bool) {
        match is_kept {
            true => self.state.fetch_or(WITH_DAEMON, SeqCst),
            false => self.state.fetch_and(!WITH_DAEMON, SeqCst),
        };
    }

    /// Sets the terms of any inflation that has not begun.
    pub fn set_floor(&self, floor: Option<u64>) {
        self.floor.store(floor.map_or(0, |floor| floor + 1), SeqCst);
        self.state.fetch_add(USE, SeqCst);
    }

    /// Call it before [`Self::set_floor`].
    pub fn set_bare(&self, is_bare: bool) {
        self.is_bare.store(is_bare.into(), SeqCst);
    }

    /// Call it while the latch is kept, or before [`Self::set_floor`].
    pub fn set_seeker(&self, seeker: Option<Seeker>) {
        let word = seeker.map_or(0, |seeker| match seeker {
            Seeker::Thread(thread) => thread.into(),
            Seeker::Hidden => HIDDEN,
        });
        self.seeker.store(word, SeqCst);
    }

    /// Call it after reading the state. `seen` spares a second look at one thread.
    fn may_have_seeker(&self, seen: &mut Map<u64, bool>) -> bool {
        match self.seeker.load(SeqCst) {
            0 => false,
            HIDDEN => true,
            word => *seen.entry(word).or_insert_with(|| stack::may_be_ending_seek(word as u32)),
        }
    }

    /// An earlier time stands.
    pub fn set_due(&self, due: Time) {
        let _ = self.due.compare_exchange(0, due.0.max(1), SeqCst, SeqCst);
    }

    pub fn clear_due(&self) {
        self.due.store(0, SeqCst);
    }

    pub fn is_inflated(&self) -> bool {
        self.state.load(SeqCst) & IS_INFLATED != 0
    }

    /// Ends the supervisor's turn, if it has one. The daemon does that for a supervisor that has died.
    pub(super) fn end_inflation(&self) {
        let ended =
            |state| (state & WITH_SUPERVISOR != 0).then_some(state ^ WITH_SUPERVISOR | IS_INFLATED);
        let _ = self.state.fetch_update(SeqCst, SeqCst, ended);
    }
}

/// An inflation, which holds if the latch is still in this state.
struct Job {
    slot: usize,
    state: u64,
    ino: Ino,
    floor: u64,
    is_bare: bool,
    /// Keeps another job for the slot from starting.
    _running: Arc<()>,
}

/// What has been seen of a latch whose time is near.
#[derive(Default)]
struct Sighting {
    state: u64,
    since: Time,
    /// When it may be inflated again, after the daemon has touched it.
    again_at: Time,
    running: Arc<()>,
}

#[derive(Default)]
struct Turns {
    /// The latches that are with the supervisor, by slot, and the workers that have taken them.
    taken: Map<usize, OwnThread>,
    is_stopped: bool,
}

pub struct Inflater {
    table: &'static Table,
    workers: Pool,
    jobs: Mutex<Vec<Job>>,
    turns: Mutex<Turns>,
}

impl Inflater {
    pub fn start(table: &'static Table, device: Arc<Device>) -> std::io::Result<Arc<Self>> {
        let (jobs, turns) = Default::default();
        let workers = Pool::at_most(WORKERS_MAX, "inflate", device);
        let inflater = Arc::new(Self { table, workers, jobs, turns });
        let overseer = inflater.clone();
        thread::Builder::new().name("inflate".into()).spawn(move || overseer.oversee())?;
        Ok(inflater)
    }

    /// The daemon has gone, and will send no further reply.
    pub fn free_latches(&self) {
        self.table.latches.iter().take(self.table.slots_used()).for_each(|latch| latch.keep(false));
    }

    /// No size is inflated after this has returned.
    pub fn stop(&self) {
        self.turns().is_stopped = true;
        while !self.turns().taken.is_empty() {
            thread::sleep(Duration::from_millis(1));
            self.end_waiting_turns();
        }
    }

    /// Inflates every size now, since no daemon will set one again.
    pub fn finish(self: &Arc<Self>) {
        let mut seekers = Map::default();
        let jobs = (0..self.table.slots_used())
            .filter(|slot| !self.table.latches[*slot].may_have_seeker(&mut seekers))
            .filter_map(|slot| self.job(slot, Arc::default()));
        self.jobs.lock().unwrap_or_else(PoisonError::into_inner).extend(jobs);
        self.hire();
    }

    pub fn is_busy(&self) -> bool {
        self.workers.is_busy()
    }

    fn oversee(self: Arc<Self>) {
        let mut sightings = Map::<usize, Sighting>::default();
        loop {
            // No time that is set later is earlier than this.
            let (now, heard_until) = (now(), Time(self.table.heard_until.load(SeqCst)));
            let (mut soonest, mut jobs, mut seekers) = (heard_until, Vec::new(), Map::default());
            for slot in 0..self.table.slots_used() {
                let own = self.table.latches[slot].due.load(SeqCst);
                let due = if own == 0 { heard_until } else { heard_until.min(Time(own)) };
                soonest = soonest.min(due);
                if due - now > QUIET + LEAD {
                    sightings.remove(&slot);
                    continue;
                }
                let seen = sightings.entry(slot).or_default();
                let state = self.table.latches[slot].state.load(SeqCst);
                if std::mem::replace(&mut seen.state, state) != state
                    || state & IS_INFLATED == 0
                        && self.table.latches[slot].may_have_seeker(&mut seekers)
                {
                    seen.since = now;
                }
                if state & IS_INFLATED != 0 && now >= due {
                    seen.again_at = now + REPEAT_EVERY;
                }
                if now - seen.since >= QUIET
                    && now >= seen.again_at
                    && Arc::strong_count(&seen.running) == 1
                {
                    jobs.extend(
                        self.job(slot, seen.running.clone()).filter(|it| it.state == state),
                    );
                }
            }
            self.jobs.lock().unwrap_or_else(PoisonError::into_inner).extend(jobs);
            self.end_waiting_turns();
            self.hire();
            thread::sleep((soonest - now).saturating_sub(QUIET + LEAD).clamp(LOOK_EVERY, WINDOW));
        }
    }

    fn job(&self, slot: usize, _running: Arc<()>) -> Option<Job> {
        // The state is read first, so a change to anything else voids the job.
        let state = self.table.latches[slot].state.load(SeqCst);
        let floor = self.table.latches[slot].floor.load(SeqCst).checked_sub(1)?;
        let ino = Ino(self.table.slots[slot].load(SeqCst));
        let is_bare = self.table.latches[slot].is_bare.load(SeqCst) != 0;
        state.is_multiple_of(USE).then_some(Job { slot, state, ino, floor, is_bare, _running })
    }

    fn hire(self: &Arc<Self>) {
        let left = self.jobs.lock().unwrap_or_else(PoisonError::into_inner).len();
        for _ in 0..left.min(HIRED_AT_ONCE) {
            let inflater = self.clone();
            drop(self.workers.run(move |device| {
                let next = || inflater.jobs.lock().unwrap_or_else(PoisonError::into_inner).pop();
                let worker = OwnThread::current();
                std::iter::from_fn(next).for_each(|job| inflater.inflate(device, &worker, job));
            }));
        }
    }

    fn inflate(&self, device: &Device, worker: &OwnThread, job: Job) {
        if !job.is_bare {
            device.drop_pages(job.ino, job.floor, 0);
        }
        let mut turns = self.turns();
        let (latch, taken) = (&self.table.latches[job.slot], job.state | WITH_SUPERVISOR);
        if turns.is_stopped
            || latch.state.compare_exchange(job.state, taken, SeqCst, SeqCst).is_err()
        {
            return;
        }
        turns.taken.insert(job.slot, worker.clone());
        drop(turns);
        device.raise_size(job.ino, inflated_size(job.floor));
        let mut turns = self.turns();
        if turns.taken.get(&job.slot) == Some(worker) {
            self.end_turn(&mut turns, job.slot);
        }
    }

    /// A worker cannot begin another job while we look, so what it waits for is this turn's page.
    fn end_waiting_turns(&self) {
        let mut turns = self.turns();
        let waiting = turns.taken.iter().filter(|(_, worker)| worker.stores_into_locked_page());
        for slot in Vec::from_iter(waiting.map(|(slot, _)| *slot)) {
            self.end_turn(&mut turns, slot);
        }
    }

    fn end_turn(&self, turns: &mut Turns, slot: usize) {
        turns.taken.remove(&slot);
        self.table.latches[slot].end_inflation();
        self.table.has_inflated.store(true.into(), SeqCst);
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.turns.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Programs lock bytes at round offsets, and at hashes of keys.
    #[test]
    fn few_offsets_are_refused_however_long_the_machine_has_been_up() {
        let refused = inflated_offsets(u64::MAX);
        assert!((0..128).all(|top| !refused.contains(&(top << 56))));
        assert!(refused.end() - refused.start() < (1 << 63) / 500);
    }
}
