//! Threads for work that blocks or takes long, started on demand and ended when idle.
//!
//! The thread that went idle last is woken first. Its caches are warm, and the others time out.
//! While the role's thread [polls](crate::vigil), so does one of these, which then needs no waking.

mod reserve;

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use baton_host::Time;
use rustix::{
    process::getpid,
    thread::{sched_getaffinity, sched_setaffinity},
};

use crate::{clock, vigil::Backoff};

const KEEP_IDLE: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

pub struct Pool {
    name: String,
    max_threads: usize,
    /// While one thread is on its way to the queue, it is left to that one to wake the next.
    wakes_in_chain: bool,
    state: Mutex<State>,
    /// A thread is polling, and no job counts on it yet. It changes only under the lock.
    has_free_poller: AtomicBool,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle: Vec<Thread>,
    /// Includes those that could not be started yet, which the [`reserve`] owes.
    threads: usize,
    running: usize,
    /// Taken off the idle list, and not yet at the queue.
    waking: usize,
    polls_until: Time,
    /// Away while a thread polls.
    backoff: Option<Backoff>,
}

impl State {
    fn begin_job(&mut self) -> Option<Job> {
        self.jobs.pop_front().inspect(|_| self.running += 1)
    }
}

impl Pool {
    /// The process's first pool also starts the threads that stand in when no more can be started.
    pub fn new(name: String, max_threads: usize) -> Arc<Self> {
        Self::build(name, max_threads, false)
    }

    /// For a stream of jobs that cost little more than waking a thread does. The threads wake one
    /// another, which spares the caller most of that.
    pub fn for_short_jobs(name: String, max_threads: usize) -> Arc<Self> {
        Self::build(name, max_threads, true)
    }

    fn build(name: String, max_threads: usize, wakes_in_chain: bool) -> Arc<Self> {
        reserve::muster();
        let state = Mutex::new(State { backoff: Some(Backoff::default()), ..State::default() });
        let has_free_poller = AtomicBool::new(false);
        Arc::new(Self { name, max_threads, wakes_in_chain, state, has_free_poller })
    }

    /// Until then, a thread that runs out of jobs polls for the next.
    pub(crate) fn poll_until(&self, time: Time) {
        self.state().polls_until = time;
    }

    pub fn run(self: &Arc<Self>, job: Job) {
        let mut state = self.state();
        state.jobs.push_back(job);
        self.summon(state);
    }

    /// Sees to it that a thread will come for the first job in the queue.
    fn summon(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if self.wakes_in_chain && state.waking > 0 || self.has_free_poller.swap(false, Relaxed) {
            return;
        }
        if let Some(worker) = state.idle.pop() {
            state.waking += 1;
            drop(state);
            worker.unpark();
        } else if state.threads < self.max_threads {
            state.threads += 1;
            drop(state);
            if let Err(error) = self.start_thread() {
                reserve::owe_thread(self.clone());
                tracing::warn!(%error, self.name, "cannot start a thread");
            }
        }
    }

    /// Whether any job is waiting or running.
    pub fn is_busy(&self) -> bool {
        let state = self.state();
        !state.jobs.is_empty() || state.running > 0
    }

    /// Whether a job must wait for another to end.
    pub fn is_full(&self) -> bool {
        self.state().running >= self.max_threads
    }

    fn start_thread(self: &Arc<Self>) -> io::Result<()> {
        leave_idle_class();
        let pool = self.clone();
        thread::Builder::new().name(self.name.clone()).spawn(move || pool.work()).map(drop)
    }

    fn work(self: &Arc<Self>) {
        // The role's thread may have been following a program onto one CPU when it started this one.
        if let Ok(cpus) = sched_getaffinity(Some(getpid())) {
            let _stays_where_it_is = sched_setaffinity(None, &cpus);
        }
        while let Some(job) = self.next_job() {
            self.finish(job);
        }
    }

    fn finish(&self, job: Job) {
        job();
        self.state().running -= 1;
    }

    fn next_job(self: &Arc<Self>) -> Option<Job> {
        let me = thread::current();
        let deadline = Instant::now() + KEEP_IDLE;
        let mut state = self.poll_for_job();
        loop {
            if let Some(job) = state.begin_job() {
                if self.wakes_in_chain && !state.jobs.is_empty() {
                    self.summon(state);
                }
                return Some(job);
            }
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                state.threads -= 1;
                return None;
            };
            state.idle.push(me.clone());
            drop(state);
            thread::park_timeout(left);
            state = self.state();
            match state.idle.iter().position(|worker| worker.id() == me.id()) {
                Some(place) => drop(state.idle.remove(place)),
                None => state.waking -= 1,
            }
        }
    }

    /// The caller must look for a job before it lets go of the lock, since one may count on it.
    fn poll_for_job(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state(), clock::now());
        let (until, is_idle) = (state.polls_until, state.jobs.is_empty());
        let backoff = state.backoff.take_if(|it| is_idle && now < until && it.may_poll(now));
        let Some(mut backoff) = backoff else { return state };
        self.has_free_poller.store(true, Relaxed);
        drop(state);
        while self.has_free_poller.load(Relaxed) && clock::now() < until && backoff.yield_cpu() {
            std::hint::spin_loop();
        }
        state = self.state();
        self.has_free_poller.store(false, Relaxed);
        state.backoff = Some(backoff);
        state
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A mount's thread may be standing aside for a program. A thread that it started so would starve, and
/// might never get to change that. The main thread's class is the operator's choice.
fn leave_idle_class() {
    let [idle, usual] = [libc::SCHED_IDLE, libc::SCHED_OTHER].map(libc::c_long::from);
    // SAFETY: the calls only read the priority, which is all that the kernel's structure holds.
    unsafe {
        let class_of = |thread: u32| libc::syscall(libc::SYS_sched_getscheduler, thread);
        if class_of(0) == idle && class_of(std::process::id()) == usual {
            libc::syscall(libc::SYS_sched_setscheduler, 0, usual, &0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn jobs_overlap_up_to_the_limit_and_all_run() {
        overlap(&Pool::new("test".into(), 4));
    }

    #[test]
    fn threads_that_wake_one_another_leave_no_job_waiting() {
        let pool = Pool::for_short_jobs("test".into(), 4);
        (0..20).for_each(|_| overlap(&pool));
    }

    fn overlap(pool: &Arc<Pool>) {
        let together = Arc::new(Barrier::new(4));
        let (done, results) = mpsc::channel();
        for _ in 0..400 {
            let (together, done) = (together.clone(), done.clone());
            pool.run(Box::new(move || {
                together.wait();
                done.send(()).unwrap();
            }));
        }
        assert_eq!(results.iter().take(400).count(), 400);
        assert_eq!(pool.state().threads, 4);
    }

    #[test]
    fn jobs_still_overlap_and_all_run_while_a_thread_polls() {
        let pool = Pool::new("test".into(), 2);
        let together = Arc::new(Barrier::new(3));
        for round in 0..400 {
            pool.poll_until(clock::now() + Duration::from_micros(round));
            for together in [together.clone(), together.clone()] {
                pool.run(Box::new(move || _ = together.wait()));
            }
            together.wait();
        }
        assert_eq!(pool.state().threads, 2);
    }
}
