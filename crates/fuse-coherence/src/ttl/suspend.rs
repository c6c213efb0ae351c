//! Outwaiting the lifetimes that a suspend has stretched.
//!
//! The kernel counts a name's lifetime only while the machine is awake, and we count all time. So after
//! a resume it still uses names that we take to be over, and that other nodes may have changed. Every
//! walk asks for a directory's permissions before it uses a name there, and those replies are held back
//! until the machine has been awake for a whole window. A walk that was answered earlier began before the
//! suspend, when its names were right.
//!
//! That takes attributes with no lifetime. So they get one only while the [brake](power) *rules out* a suspend
//! before its end.

use std::{
    cell::Cell,
    io,
    rc::Rc,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use baton_fuse_sys::power::{self, Brake};
use baton_wire::timing::WINDOW;
use futures::channel::oneshot;

use crate::{Caches, WAKE_MARGIN};

/// How soon, and at last how often, a brake that has failed is started again.
const RESTART_FIRST: Duration = Duration::from_millis(250);
const RESTART_EVERY: Duration = Duration::from_secs(600);
const NEVER: u64 = u64::MAX;

pub struct Suspends {
    /// The machine had slept for no longer than this when we last looked.
    slept_at_most: Cell<Duration>,
    /// By the clock that stands still in a suspend.
    stretched_until: Cell<Duration>,
    /// That clock cannot stop before so many nanoseconds.
    earliest: Arc<AtomicU64>,
}

impl Suspends {
    pub fn new() -> Self {
        let awake = read(libc::CLOCK_MONOTONIC);
        let slept_at_most = read(libc::CLOCK_BOOTTIME).saturating_sub(awake).into();
        let (stretched_until, earliest) = Default::default();
        Self { slept_at_most, stretched_until, earliest }
    }

    /// Whether a lifetime that is given now would be over before any suspend.
    pub(crate) fn is_ruled_out(&self) -> bool {
        let earliest = self.earliest.load(Relaxed);
        earliest == NEVER
            || read(libc::CLOCK_MONOTONIC) + WINDOW + WAKE_MARGIN < Duration::from_nanos(earliest)
    }

    /// How much longer a lifetime from before a suspend may run. Call it regularly, or one from long
    /// ago will be waited for.
    pub fn stretch(&self) -> Option<Duration> {
        // Between two readings of the other clock, so that a delay here cannot pass for a suspend.
        let [before, all, after] =
            [libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME, libc::CLOCK_MONOTONIC].map(read);
        let (at_least, at_most) = (all.saturating_sub(after), all.saturating_sub(before));
        let has_slept = at_least > self.slept_at_most.get();
        if has_slept {
            self.stretched_until.set(after + WINDOW);
        }
        self.slept_at_most.update(|known| if has_slept { at_most } else { known.min(at_most) });
        self.stretched_until.get().checked_sub(after)
    }
}

impl Caches {
    /// Keeps a brake running, if the machine needs one.
    pub async fn put_off_suspends(self: Rc<Self>) {
        let (mut pause, mut last_error) = (RESTART_FIRST, String::new());
        while let Err(error) = self.run_brake().await {
            if last_error != error.to_string() {
                tracing::warn!(%error, "a suspend could not be delayed, so the kernel caches no attributes for now");
            }
            self.host.sleep(pause).await;
            (pause, last_error) = (RESTART_EVERY.min(pause * 2), error.to_string());
        }
    }

    async fn run_brake(&self) -> io::Result<()> {
        let can_suspend = self.survey_threads.run(|_| power::can_suspend()).await;
        if !can_suspend.unwrap_or(Ok(true))? {
            self.suspends.earliest.store(NEVER, Relaxed);
            return Ok(());
        }
        let ((end, ended), earliest) =
            (oneshot::channel(), Arc::downgrade(&self.suspends.earliest));
        // Not in a pool, since a reload waits for those to be idle.
        let listener = thread::Builder::new().name("fuse-brake".into());
        listener.spawn(move || end.send(listen_to_brake(&earliest)))?;
        ended.await.map_err(io::Error::other)?
    }
}

fn listen_to_brake(earliest: &Weak<AtomicU64>) -> io::Result<()> {
    let mut brake = Brake::start()?;
    while let (bound, Some(earliest)) = (brake.next_bound()?, earliest.upgrade()) {
        earliest.store(bound.as_nanos() as u64, Relaxed);
    }
    Ok(())
}

/// Through the C library, where a test can step in.
fn read(clock: libc::clockid_t) -> Duration {
    // SAFETY: the structure is valid when zeroed, and the call writes only to it.
    let time = unsafe {
        let mut time: libc::timespec = std::mem::zeroed();
        libc::clock_gettime(clock, &mut time);
        time
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
