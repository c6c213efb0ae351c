//! Threads for calls that wait on the kernel, which may in turn be waiting on us, or that copy
//! a lot into it.

use std::sync::{Arc, OnceLock};

use futures::channel::oneshot;

use crate::{caller, device::Device, shortage, stack};

/// Each call that is stuck takes a thread. Beyond this many, calls queue.
const THREADS_MAX: usize = 64;

/// Starts threads as they are needed. The callers bound the queue: one job per inode, directory
/// or request.
pub struct Pool {
    threads: Arc<baton_os::Pool>,
    device: Arc<Device>,
}

/// Shows why a job has not ended.
pub struct Watched {
    thread: Arc<OnceLock<u32>>,
    threads: Arc<baton_os::Pool>,
}

impl Watched {
    pub fn needs_processor(&self) -> bool {
        self.thread.get().is_none_or(|it| caller::state(*it) == Some(caller::State::Runnable))
    }

    pub fn waits_to_look_up(&self) -> bool {
        self.thread.get().is_some_and(|it| stack::waits_to_look_up(*it))
    }

    /// Otherwise it needs only a processor, or an answer of ours.
    pub fn waits_for_lock(&self) -> bool {
        self.thread.get().map_or_else(|| self.threads.is_full(), |it| stack::waits_for_lock(*it))
    }
}

impl Pool {
    pub fn new(name: &'static str, device: Arc<Device>) -> Self {
        Self::at_most(THREADS_MAX, name, device)
    }

    pub fn at_most(threads_max: usize, name: &'static str, device: Arc<Device>) -> Self {
        Self { threads: baton_os::Pool::new(name.into(), threads_max), device }
    }

    pub fn for_short_jobs(threads_max: usize, name: &'static str, device: Arc<Device>) -> Self {
        Self { threads: baton_os::Pool::for_short_jobs(name.into(), threads_max), device }
    }

    /// Starts the job now, whether or not anyone waits for it. `None` if it panicked.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Device) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + 'static {
        let ((sender, receiver), device) = (oneshot::channel(), self.device.clone());
        self.threads.run(Box::new(move || {
            shortage::MAY_BLOCK.set(true);
            drop(sender.send(job(&device)))
        }));
        async move { receiver.await.ok() }
    }

    pub fn run_watched<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Device) -> T + Send + 'static,
    ) -> (Watched, impl Future<Output = Option<T>> + 'static) {
        let watched = Watched { thread: Arc::default(), threads: self.threads.clone() };
        let thread = watched.thread.clone();
        let outcome = self.run(move |device| {
            thread.get_or_init(|| rustix::thread::gettid().as_raw_nonzero().get() as u32);
            job(device)
        });
        (watched, outcome)
    }

    pub fn is_busy(&self) -> bool {
        self.threads.is_busy()
    }
}
