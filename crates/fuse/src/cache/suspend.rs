//! Outwaiting the lifetimes that a suspend has stretched.
//!
//! The kernel counts a name's lifetime only while the machine is awake, and we count all time. So after
//! a resume it still uses names that we take to be over, and that other nodes may have changed. Every
//! walk asks for a directory's permissions before it uses a name there, and those replies are held back
//! until the machine has been awake for a whole window. A walk that was answered earlier began before the
//! suspend, when its names were right.
//!
//! That takes attributes with no lifetime. So they get one only while a suspend is *ruled out*.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_host::Signal;
use baton_wire::timing::WINDOW;

pub struct Suspends {
    /// The machine had slept for no longer than this when we last looked.
    slept_at_most: Cell<Duration>,
    /// By the clock that stands still in a suspend.
    stretched_until: Cell<Duration>,
    /// No suspend can begin without our leave.
    is_ruled_out: Cell<bool>,
    openers: RefCell<Vec<u32>>,
    expected: Signal,
}

impl Suspends {
    pub fn new() -> Self {
        let awake = read(libc::CLOCK_MONOTONIC);
        let slept_at_most = read(libc::CLOCK_BOOTTIME).saturating_sub(awake).into();
        let (stretched_until, is_ruled_out, openers, expected) = Default::default();
        Self { slept_at_most, stretched_until, is_ruled_out, openers, expected }
    }

    pub(super) fn is_ruled_out(&self) -> bool {
        self.is_ruled_out.get()
    }

    /// This thread is about to open a file through which it can suspend the machine.
    pub fn expect(&self, thread: u32) {
        self.is_ruled_out.set(false);
        self.openers.borrow_mut().push(thread);
        self.expected.notify();
    }

    /// Gives the threads that have been expected since a suspend was last ruled out.
    pub async fn until_possible(&self) -> Vec<u32> {
        self.expected.until(|| !self.is_ruled_out()).await;
        self.openers.borrow().clone()
    }

    /// No such file was open after the first `count` of those threads had finished opening theirs.
    pub fn rule_out(&self, count: usize) {
        let mut openers = self.openers.borrow_mut();
        openers.drain(..count);
        self.is_ruled_out.set(openers.is_empty());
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
