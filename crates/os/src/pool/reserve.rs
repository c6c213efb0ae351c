//! Threads that are started early and kept, for the times when the machine can start no more.
//!
//! They do the jobs of the threads that pools could not start, and keep trying to start those. Any
//! job may stick in the kernel, so the last free one takes no job and only tries.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use super::Pool;

const THREADS: usize = 3;
const RETRY_AFTER: Duration = Duration::from_millis(10);

static RESERVE: Mutex<Reserve> = Mutex::new(Reserve { owed: VecDeque::new(), threads: 0, busy: 0 });
static DEBT_ARRIVED: Condvar = Condvar::new();

struct Reserve {
    /// A pool is here once for each thread that it lacks.
    owed: VecDeque<Arc<Pool>>,
    threads: usize,
    busy: usize,
}

/// Brings the reserve up to strength, as far as the machine allows.
pub(super) fn muster() {
    let mut reserve = lock();
    while reserve.threads < THREADS
        && thread::Builder::new().name("reserve".into()).spawn(stand_by).is_ok()
    {
        reserve.threads += 1;
    }
}

pub(super) fn owe_thread(pool: Arc<Pool>) {
    lock().owed.push_back(pool);
    DEBT_ARRIVED.notify_one();
}

fn stand_by() {
    loop {
        let waited = DEBT_ARRIVED.wait_while(lock(), |reserve| reserve.owed.is_empty());
        let pool = waited.unwrap_or_else(PoisonError::into_inner).owed.pop_front();
        let Some(pool) = pool.filter(|pool| pool.start_thread().is_err()) else { continue };
        if !take_duty() {
            owe_thread(pool);
            thread::sleep(RETRY_AFTER);
            continue;
        }
        let mut state = pool.state();
        if let Some(job) = state.begin_job() {
            drop(state);
            pool.finish(job);
            owe_thread(pool);
        } else {
            state.threads -= 1;
            drop(state);
        }
        lock().busy -= 1;
    }
}

fn take_duty() -> bool {
    let mut reserve = lock();
    let can_be_spared = reserve.busy + 1 < reserve.threads;
    reserve.busy += usize::from(can_be_spared);
    can_be_spared
}

fn lock() -> MutexGuard<'static, Reserve> {
    RESERVE.lock().unwrap_or_else(PoisonError::into_inner)
}
