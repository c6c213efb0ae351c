//! Threads for one role's disk work, started on demand and ended when idle.
//!
//! The thread that went idle last is woken first. Its caches are warm, and the others time out.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, Thread},
    time::{Duration, Instant},
};

const KEEP_IDLE: Duration = Duration::from_secs(10);

use baton_host::Job;

thread_local!(pub(crate) static BED: Arc<Mutex<u8>> = Arc::default());
pub(crate) fn park() { BED.with(|bed| *bed.lock().unwrap() = 1); }
pub(crate) fn unpark() {
    if BED.with(|bed| std::mem::take(&mut *bed.lock().unwrap())) == 2 {
        let _ = rustix::thread::sched_setaffinity(None, &rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).unwrap());
    }
}

pub(crate) struct Pool {
    name: String,
    max_threads: usize,
    is_log: bool,
    bed: Arc<Mutex<u8>>,
    role: rustix::thread::Pid,
    allowed: rustix::thread::CpuSet,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle: Vec<(Thread, rustix::thread::Pid)>,
    threads: usize,
}

impl Pool {
    pub(crate) fn new(name: String, max_threads: usize) -> Arc<Self> {
        Arc::new(Self { bed: BED.with(Arc::clone), is_log: name == "shard-disk", role: rustix::thread::gettid(), allowed: rustix::thread::sched_getaffinity(None).unwrap(), name, max_threads, state: Mutex::default() })
    }

    pub(crate) fn run(self: &Arc<Self>, job: Job) {
        let near = self.knob(4);
        if near == 3 {
            return job()();
        }
        let mut state = self.state();
        state.jobs.push_back(job);
        if let Some((worker, tid)) = state.idle.pop() {
            drop(state);
            if near > 0 && near != 5 {
                let mut here = rustix::thread::CpuSet::new();
                here.set(rustix::thread::sched_getcpu());
                let _ = rustix::thread::sched_setaffinity(Some(tid), &here);
                if near == 2 {
                    let _ = rustix::thread::sched_setaffinity(None, &here);
                }
            }
            worker.unpark();
        } else if state.threads < self.max_threads {
            let pool = self.clone();
            match thread::Builder::new().name(self.name.clone()).spawn(move || pool.work()) {
                Ok(_) => state.threads += 1,
                // The job waits for a running thread, or for the next attempt to start one.
                Err(error) => tracing::warn!(%error, "cannot start a thread for disk work"),
            }
        }
    }

    fn work(&self) {
        while let Some(job) = self.next_job() {
            if self.knob(4) >= 4 {
                let _ = rustix::thread::sched_setaffinity(None, &self.allowed);
            }
            let wake = job();
            if self.knob(4) >= 4 && self.state().jobs.is_empty() {
                let mut bed = self.bed.lock().unwrap();
                if *bed == 1 {
                    *bed = 2;
                    let mut here = rustix::thread::CpuSet::new();
                    here.set(rustix::thread::sched_getcpu());
                    let _ = rustix::thread::sched_setaffinity(Some(self.role), &here);
                }
            }
            wake();
            if self.knob(4) > 0 && self.knob(4) < 4 && rustix::thread::sched_getaffinity(None).unwrap() != self.allowed {
                let _ = rustix::thread::sched_setaffinity(None, &self.allowed);
                let _ = rustix::thread::sched_setaffinity(Some(self.role), &self.allowed);
            }
        }
    }

    fn knob(&self, index: usize) -> u64 {
        if self.is_log { crate::vigil::knob(index) } else if index == 4 && self.name == "store-disk" { crate::vigil::knob(5) } else { 0 }
    }

    fn next_job(&self) -> Option<Job> {
        let me = thread::current();
        let deadline = Instant::now() + KEEP_IDLE;
        let mut state = self.state();
        loop {
            if let Some(job) = state.jobs.pop_front() {
                return Some(job);
            }
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                state.threads -= 1;
                return None;
            };
            state.idle.push((me.clone(), rustix::thread::gettid()));
            drop(state);
            let began = Instant::now();
            let mut called = false;
            while !called && began.elapsed() < Duration::from_micros(self.knob(3)) {
                (0..20).for_each(|_| std::hint::spin_loop());
                called = self.state.try_lock().is_ok_and(|state| state.idle.iter().all(|it| it.0.id() != me.id()));
            }
            if !called {
                thread::park_timeout(left);
            }
            state = self.state();
            state.idle.retain(|worker| worker.0.id() != me.id());
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn jobs_overlap_up_to_the_limit_and_all_run() {
        let pool = Pool::new("test".into(), 4);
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
}
