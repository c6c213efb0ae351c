//! The one interface through which a role reaches the clock, network, disk and randomness.
//!
//! A role is single-threaded async code that owns no thread, socket, file or clock of its own.
//! `baton-os` implements [`Platform`] on a real machine and `baton-world` in a seeded simulation,
//! so the shipped code runs unchanged in both. To keep a seed replayable, roles use [`Map`] and
//! [`Set`] rather than the randomly keyed ones of `std`, and [`race`] rather than a fair select.

mod disk;
mod host;
mod level;
mod net;
mod panic;
mod sync;
mod time;

pub use disk::{Disk, File, Space};
pub use host::{Elapsed, Host, Platform, Task};
pub use level::ClusterLevel;
pub use net::{BACKLOG_AFTER, KeepAlive, NetEvent, PACKET_MAX, Packet, Prepared};
pub use panic::{contain_panic, is_panic_contained};
pub use sync::{Either, Gate, Permit, Signal, race};
pub use time::Time;

/// A hash map whose order is the same in every run.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// A hash set whose order is the same in every run.
pub type Set<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// Starts to bring a value into the processor's cache.
pub fn preload<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64).chain([size_of::<T>().saturating_sub(1)]) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: it is only a hint, and reads nothing.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset))
        };
    }
    std::hint::black_box(value);
}
