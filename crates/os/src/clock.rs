//! The machine's clocks.

use baton_host::Time;
use baton_wire::fs::Timestamp;
use futures::{FutureExt, future::LocalBoxFuture};
use rustix::time::{ClockId, clock_gettime};

pub(crate) fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

pub(crate) fn wall_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Realtime);
    Timestamp { secs: time.tv_sec, nanos: time.tv_nsec as u32 }
}

/// The runtime's timers stand still through a suspend, so this may be late but is never early.
/// For a time that has passed it lets the role's other tasks and sockets have one turn.
pub(crate) fn sleep_until(time: Time) -> LocalBoxFuture<'static, ()> {
    match time - now() {
        left if left.is_zero() => tokio::task::yield_now().boxed_local(),
        left => tokio::time::sleep(left).boxed_local(),
    }
}
