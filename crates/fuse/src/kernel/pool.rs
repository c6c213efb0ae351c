//! Threads for calls that wait on the kernel, which may in turn be waiting on us, or that copy
//! a lot into it.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use futures::channel::oneshot;

use super::device::Device;

/// Each call that is stuck takes a thread. Beyond this many, calls queue.
const THREADS_MAX: usize = 64;
const IDLE_LIMIT: Duration = Duration::from_secs(30);

type Job = Box<dyn FnOnce(&Device) + Send>;

/// Starts threads as they are needed. The callers bound the queue: one job per inode, directory
/// or request.
pub struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    threads_max: usize,
    device: Arc<Device>,
    state: Mutex<State>,
    arrived: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
}

impl Pool {
    pub fn new(name: &'static str, device: Arc<Device>) -> Self {
        Self::at_most(THREADS_MAX, name, device)
    }

    pub fn at_most(threads_max: usize, name: &'static str, device: Arc<Device>) -> Self {
        let (state, arrived) = Default::default();
        Self(Arc::new(Shared { name, threads_max, device, state, arrived }))
    }

    /// Starts the job now, whether or not anyone waits for it. `None` if it panicked.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Device) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + 'static {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.lock();
        state.jobs.push_back(Box::new(move |device| drop(sender.send(job(device)))));
        if state.jobs.len() > state.idle && state.threads < self.0.threads_max {
            let shared = self.0.clone();
            match thread::Builder::new().name(self.0.name.into()).spawn(move || shared.work()) {
                Ok(_) => state.threads += 1,
                Err(error) => tracing::warn!(%error, pool = self.0.name, "cannot start a thread"),
            }
        }
        drop(state);
        self.0.arrived.notify_one();
        async move { receiver.await.ok() }
    }

    pub fn is_busy(&self) -> bool {
        let state = self.0.lock();
        !state.jobs.is_empty() || state.idle < state.threads
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn work(&self) {
        crate::follow::run_anywhere();
        while let Some(job) = self.next() {
            job(&self.device);
        }
    }

    fn next(&self) -> Option<Job> {
        let mut state = self.lock();
        state.idle += 1;
        let waited = self.arrived.wait_timeout_while(state, IDLE_LIMIT, |s| s.jobs.is_empty());
        let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        state.idle -= 1;
        let job = state.jobs.pop_front();
        state.threads -= usize::from(job.is_none());
        job
    }
}
