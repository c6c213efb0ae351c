//! Standard error, for a process that must go on when that is full or stuck.
//!
//! A thread of its own does the writing. Whoever logs waits for it, so that a line is out before
//! what follows from it, but not for long, and not at all once it is known to be stuck.

use std::{
    io::{self, Write, stderr},
    mem, ptr,
    sync::{Condvar, Mutex, MutexGuard, Once, PoisonError},
    thread,
    time::Duration,
};

/// Well below the time after which a node is missed.
const PATIENCE: Duration = Duration::from_millis(500);
/// Lines are dropped while this many bytes are waiting.
const BACKLOG_MAX: usize = 1 << 20;

static BACKLOG: Mutex<Option<Backlog>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();

#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    queued: u64,
    written: u64,
    is_stuck: bool,
}

/// Each write must be a whole message.
pub struct Outlet;

impl Outlet {
    /// Starts the thread. Without it, each message is written by whoever has it.
    pub fn detach() {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| {
            let mut backlog = lock();
            let start = || thread::Builder::new().name("log".into()).spawn(write_backlog);
            *backlog = without_signals(start).ok().map(|_| Backlog::default());
        });
    }
}

impl Write for Outlet {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let mut guard = lock();
        let Some(backlog) = guard.as_mut() else { return stderr().write(message) };
        if backlog.bytes.len() < BACKLOG_MAX {
            backlog.bytes.extend(message);
            backlog.queued += 1;
            CHANGED.notify_all();
        }
        let ours = backlog.queued;
        let waits = |it: &mut Option<Backlog>| {
            it.as_ref().is_some_and(|backlog| backlog.written < ours && !backlog.is_stuck)
        };
        let waited = CHANGED.wait_timeout_while(guard, PATIENCE, waits);
        let (mut guard, wait) = waited.unwrap_or_else(PoisonError::into_inner);
        guard.iter_mut().for_each(|backlog| backlog.is_stuck |= wait.timed_out());
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_backlog() {
    // The most urgent thread of the node may be waiting for this one.
    baton_os::raise_council_priority();
    let mut guard = lock();
    while let Some(backlog) = guard.as_mut() {
        if backlog.bytes.is_empty() {
            backlog.is_stuck = false;
            guard = CHANGED.wait(guard).unwrap_or_else(PoisonError::into_inner);
            continue;
        }
        let (bytes, through) = (mem::take(&mut backlog.bytes), backlog.queued);
        drop(guard);
        let _nowhere_to_say_so = stderr().write_all(&bytes);
        guard = lock();
        guard.iter_mut().for_each(|backlog| backlog.written = through);
        CHANGED.notify_all();
    }
}

/// A thread that is started in here never takes a signal that another means to wait for.
fn without_signals<T>(start: impl FnOnce() -> T) -> T {
    // SAFETY: signal sets are valid when zeroed, and outlive the calls.
    unsafe {
        let (mut all, mut before) = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, &mut before);
        let started = start();
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
        started
    }
}

fn lock() -> MutexGuard<'static, Option<Backlog>> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}
