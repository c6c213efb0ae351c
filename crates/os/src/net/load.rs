//! When a connection is worth lending to a [lane](super::lane).
//!
//! That costs two wake-ups, and takes the bytes to another core's cache. So it is done only while the
//! role's thread would be the limit, which a lone reader of tiles never makes it (journal/decisions/speed/data-lanes.md).

use std::{cell::Cell, time::Duration};

use baton_host::Time;
use baton_wire::{Address, Role};

use super::{meter::Meter, stream::TURN_BYTES};

/// Receiving a smaller packet costs less than handing the connection over.
const LARGE_PACKET: usize = 32 * 1024;
/// A connection that is served this soon after another was waiting for it.
const BACK_TO_BACK: Duration = Duration::from_micros(20);
/// The thresholds of the [`Meter`]s. A mount's thread has callers waiting for it, so it gives up
/// streams at 200 MB/s, and a store's only at 1 GB/s.
const WAITS: u32 = 8;
const MOUNT_TURNS: u32 = 8;
const STORE_TURNS: u32 = 40;

/// The chunks that one role has lately been moving.
pub(super) struct Load {
    is_mount: bool,
    /// Turns' worth of bytes, moved in large pieces.
    turns: Meter,
    /// Large packets that had to wait for another connection's.
    waits: Meter,
    last_served: Cell<Option<(Address, Time)>>,
}

impl Load {
    pub(super) fn new(role: Role) -> Self {
        let is_mount = role == Role::Mount;
        let turns = Meter::new(if is_mount { MOUNT_TURNS } else { STORE_TURNS });
        Self { is_mount, turns, waits: Meter::new(WAITS), last_served: Cell::default() }
    }

    pub(super) fn moved(&self, bytes: usize, now: Time) {
        self.turns.count(((bytes + TURN_BYTES / 2) / TURN_BYTES) as u32, now);
    }

    /// Notes that bytes have come, and says whether a worker should receive them.
    pub(super) fn arrived(&self, from: Address, expected_len: usize, now: Time) -> bool {
        match expected_len {
            TURN_BYTES.. => self.turns.is_high(now),
            LARGE_PACKET.. => {
                let held_it_up = |(peer, ended)| peer != from && now - ended < BACK_TO_BACK;
                self.waits.count(self.last_served.get().is_some_and(held_it_up).into(), now);
                self.waits.is_high(now)
            }
            _ => false,
        }
    }

    /// The role's thread is done with what had [arrived](Self::arrived).
    pub(super) fn served(&self, peer: Address, now: Time) {
        self.last_served.set(Some((peer, now)));
    }

    /// A mount sends a chunk to three stores, which even for one chunk is quicker side by side.
    pub(super) fn should_lend_to_send(&self, queued: usize, now: Time) -> bool {
        let is_bulk = queued >= 2 * TURN_BYTES;
        is_bulk && (self.is_mount || self.turns.is_high(now))
            || queued > 0 && self.waits.is_high(now)
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::NodeId;

    use super::*;

    /// How many of 100 packets from three stores a mount leaves to workers.
    fn lent(len: usize, gap: Duration) -> usize {
        let load = Load::new(Role::Mount);
        let is_lent = |packet: &u32| {
            let from = Address { node: NodeId(packet % 3), role: Role::Store };
            let now = Time::default() + gap * *packet;
            let is_lent = load.arrived(from, len, now);
            load.moved(len, now);
            load.served(from, now);
            is_lent
        };
        (0..100).filter(is_lent).count()
    }

    #[test]
    fn only_streams_and_tiles_that_queue_leave_the_mounts_thread() {
        assert_eq!(lent(64 << 10, Duration::from_micros(50)), 0);
        assert_eq!(lent(100, Duration::from_micros(5)), 0);
        assert_eq!(lent(1 << 20, Duration::from_millis(50)), 0);
        assert_eq!(lent(64 << 10, Duration::from_micros(5)), 92);
        assert_eq!(lent(1 << 20, Duration::from_millis(1)), 98);
    }
}
