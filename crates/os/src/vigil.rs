//! Keeps a role's thread polling for a moment, on a CPU that would otherwise be idle.
//!
//! Waking a thread on an idle CPU costs more than most messages do. But a thread that polls loses
//! the precedence that a sleeper has over busy programs, so it stops when its CPU is wanted.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    thread,
    time::Duration,
};

use baton_host::Time;

use crate::clock;

/// A yield that takes longer has let another thread run.
const BARE_YIELD: Duration = Duration::from_micros(20);
/// Other threads may have one part in this many of a poller's time, and this much beyond that.
const SHARE: u32 = 3;
const EXCESS_MAX: Duration = Duration::from_micros(700);
/// How long there is no polling once they have had more.
const REST: Duration = Duration::from_millis(250);

/// Tells whether the CPU that a thread polls on is wanted by others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    excess: Duration,
    yielded_at: Time,
    rests_until: Time,
}

impl Backoff {
    pub(crate) fn may_poll(&self, now: Time) -> bool {
        now >= self.rests_until
    }

    /// Offers the CPU to other threads. False if polling must stop.
    pub(crate) fn yield_cpu(&mut self) -> bool {
        let offered = clock::now();
        thread::yield_now();
        self.note_yield(offered, clock::now())
    }

    fn note_yield(&mut self, offered: Time, now: Time) -> bool {
        let allowed = (now - self.yielded_at.max(offered - EXCESS_MAX)) / SHARE;
        let taken = (now - offered).saturating_sub(BARE_YIELD);
        (self.excess, self.yielded_at) = ((self.excess + taken).saturating_sub(allowed), now);
        if self.excess >= EXCESS_MAX {
            (self.excess, self.rests_until) = (Duration::ZERO, now + REST);
        }
        self.may_poll(now)
    }
}

#[derive(Default)]
pub(crate) struct Vigil {
    /// There while the task runs.
    until: Cell<Option<Time>>,
    backoff: RefCell<Backoff>,
}

impl Vigil {
    pub(crate) fn extend(self: &Rc<Self>, time: Duration) {
        let now = clock::now();
        if self.backoff.borrow().may_poll(now) && self.until.replace(Some(now + time)).is_none() {
            tokio::task::spawn_local(self.clone().keep());
        }
    }

    pub(crate) fn until(&self) -> Option<Time> {
        self.until.get()
    }

    async fn keep(self: Rc<Self>) {
        loop {
            // The role's other tasks and its sockets have their turn, and then other threads.
            tokio::task::yield_now().await;
            if self.until.get() <= Some(clock::now()) || !self.backoff.borrow_mut().yield_cpu() {
                return self.until.set(None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a thread is still polling after 100 ms, in which it polls and yields for these times in turn.
    fn goes_on_polling(polls: u64, yields: u64) -> bool {
        let (mut backoff, at) = (Backoff::default(), |micros| Time(1_000_000_000 + micros * 1000));
        let mut starts = (0..100_000).step_by((polls + yields) as usize);
        starts.all(|start| backoff.note_yield(at(start + polls), at(start + polls + yields)))
    }

    #[test]
    fn polling_stops_for_a_long_rival_or_many_short_ones_and_not_for_a_few() {
        assert!(!goes_on_polling(50_000, 1_500));
        assert!(!goes_on_polling(5, 100));
        assert!(goes_on_polling(400, 100));
        assert!(goes_on_polling(2, 5));
    }

    #[test]
    fn polling_lets_timers_run_and_ends_by_itself() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::LocalSet::new().block_on(&runtime, async {
            let vigil = Rc::new(Vigil::default());
            vigil.extend(Duration::from_millis(2));
            vigil.extend(Duration::from_millis(2));
            assert_eq!(Rc::strong_count(&vigil), 2, "one task polls");
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            assert_eq!((Rc::strong_count(&vigil), vigil.until.get()), (1, None));
        });
    }
}
