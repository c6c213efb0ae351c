//! A role's longer sleeps, which all share one of the kernel's timers.
//!
//! Tokio's wheel wakes its thread once more for each level that a timer descends, so twice for a tick of 100 ms.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, btree_map::Entry},
    io, mem,
    os::fd::OwnedFd,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::LocalBoxFuture};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// Shorter sleeps are mostly cancelled, which costs no system call in the wheel.
pub(crate) const LONG: Duration = Duration::from_millis(64);
/// Timers that follow within this time of the first are waited for, as they are in the wheel.
const GRAIN: Duration = Duration::from_millis(1);

/// When a sleep ends, and a number that sets it apart.
type Key = (Instant, u64);

pub(crate) struct Timers {
    alarm: AsyncFd<OwnedFd>,
    /// It stays set when its sleeper leaves, since most sleeps are time limits that are never reached.
    rings_at: Cell<Option<Instant>>,
    sleepers: RefCell<BTreeMap<Key, Waker>>,
    count: Cell<u64>,
}

struct Sleep {
    timers: Rc<Timers>,
    key: Key,
    has_begun: bool,
}

impl Timers {
    /// It runs on the caller's `LocalSet`.
    pub(crate) fn start() -> io::Result<Rc<Self>> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let alarm = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: it owns the descriptor, and never replaces it.
        let alarm = unsafe { AsyncFd::register_with_interest(alarm, Interest::READABLE) }?;
        let (rings_at, sleepers, count) = Default::default();
        let timers = Rc::new(Self { alarm, rings_at, sleepers, count });
        tokio::task::spawn_local(timers.clone().wake_sleepers());
        Ok(timers)
    }

    pub(crate) fn sleep(self: &Rc<Self>, time: Duration) -> LocalBoxFuture<'static, ()> {
        let key = (Instant::now() + time, self.count.replace(self.count.get() + 1));
        Sleep { timers: self.clone(), key, has_begun: false }.boxed_local()
    }

    async fn wake_sleepers(self: Rc<Self>) {
        // Setting the timer clears it, so it is never read.
        while let Ok(mut ring) = self.alarm.readable().await {
            ring.clear_ready();
            self.rings_at.set(None);
            let mut sleepers = self.sleepers.borrow_mut();
            let due = sleepers.extract_if(..(Instant::now(), u64::MAX), |_, _| true);
            due.for_each(|(_, waker)| waker.wake());
            sleepers.first_key_value().inspect(|((end, _), _)| self.ring_for(*end));
        }
    }

    fn ring_for(&self, end: Instant) {
        let time = end + GRAIN;
        if self.rings_at.get().is_some_and(|set| set <= time) {
            return;
        }
        self.rings_at.set(Some(time));
        // Zero would switch it off.
        let left = time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = left.try_into().expect("an instant is within the kernel's range");
        let setting = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &setting)
            .expect("it fails only for a bad descriptor or time");
    }
}

impl Future for Sleep {
    type Output = ();

    /// It does not look at the clock. After a pause of the process, replies that have come meanwhile must be
    /// read before any time limit runs out.
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let has_begun = mem::replace(&mut self.has_begun, true);
        match self.timers.sleepers.borrow_mut().entry(self.key) {
            Entry::Occupied(mut sleeper) => sleeper.get_mut().clone_from(context.waker()),
            Entry::Vacant(_) if has_begun => return Poll::Ready(()),
            Entry::Vacant(place) => _ = place.insert(context.waker().clone()),
        }
        self.timers.ring_for(self.key.0);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let sleeper = self.timers.sleepers.borrow_mut().remove(&self.key);
        drop(sleeper);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use futures::future::join_all;
    use tokio::{runtime::Builder, task::LocalSet};

    use super::*;

    /// Gives the number of times that the thread went to sleep.
    fn count_parks(work: impl AsyncFnOnce(Rc<Timers>)) -> usize {
        let parks = Arc::new(AtomicUsize::new(0));
        let counter = parks.clone();
        let mut builder = Builder::new_current_thread();
        builder.enable_all().on_thread_park(move || _ = counter.fetch_add(1, Relaxed));
        let work = async { work(Timers::start().unwrap()).await };
        LocalSet::new().block_on(&builder.build().unwrap(), work);
        parks.load(Relaxed)
    }

    #[test]
    fn a_tick_wakes_its_thread_once() {
        let parks = count_parks(async |timers| {
            for _ in 0..6 {
                timers.sleep(Duration::from_millis(100)).await;
            }
        });
        assert!(parks <= 6, "{parks}");
    }

    #[test]
    fn every_sleep_ends_and_none_early_whichever_are_cancelled() {
        count_parks(async |timers| {
            let mut distant = timers.sleep(Duration::from_nanos(u64::MAX));
            assert!((&mut distant).now_or_never().is_none());
            assert!(timers.sleep(LONG).now_or_never().is_none());
            join_all([1000, 990, 300, 70, 70, 1020, 200].map(async |millis| {
                let (began, time) = (Instant::now(), Duration::from_millis(millis));
                timers.sleep(time).await;
                assert!(began.elapsed() >= time);
            }))
            .await;
            assert_eq!(timers.sleepers.borrow().len(), 1);
        });
    }
}
