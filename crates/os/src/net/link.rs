//! The side of a connection that senders see.

use std::{
    cell::{Cell, OnceCell},
    mem,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Waker,
};

use baton_host::{Packet, Signal, Time};
use baton_wire::{Address, NodeId};

use super::{frame::Outbox, shortcut::Shortcut};

/// With this many bytes waiting for one peer, further packets are lost.
const OUTBOX_MAX: usize = 64 * 1024 * 1024;

pub(super) struct Link {
    pub peer: Address,
    /// Whose certificate the peer has.
    pub holder: NodeId,
    /// When this end began to dial, if it was this end.
    pub dialled: Option<Time>,
    pub queue: Arc<SendQueue>,
    /// The task that empties the queue.
    pub pump: Cell<Option<Waker>>,
    /// There once the connection is open.
    pub shortcut: OnceCell<Shortcut>,
    /// A packet has arrived, so the peer's role was running.
    pub answered: Cell<bool>,
    /// It is being closed, and takes no more packets.
    pub retired: Cell<bool>,
    /// The peer has opened too many newer ones.
    pub pushed_out: Signal,
}

impl Link {
    pub(super) fn new(peer: Address, holder: NodeId, dialled: Option<Time>) -> Self {
        let (queue, pump, shortcut, answered, retired, pushed_out) = Default::default();
        Self { peer, holder, dialled, queue, pump, shortcut, answered, retired, pushed_out }
    }

    /// The pump runs after the tasks that are ready now, so all that they send goes in one write.
    pub(super) fn push(&self, packet: Packet) {
        if self.queue.len() >= OUTBOX_MAX {
            return tracing::debug!(peer = ?self.peer, "dropped a packet for a slow peer");
        }
        self.queue.push(packet);
        if let Some(pump) = self.pump.take() {
            pump.wake();
        }
    }
}

/// Packets on their way from the role's thread to whichever thread encrypts them.
#[derive(Default)]
pub(super) struct SendQueue {
    outbox: Mutex<Outbox>,
    /// Includes bytes that have been taken and not released.
    len: AtomicUsize,
}

impl SendQueue {
    pub(super) fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    /// Moves all that waits into an empty outbox, and says whether there was any.
    pub(super) fn take_all(&self, empty: &mut Outbox) -> bool {
        let mut outbox = self.outbox();
        if outbox.len() > 0 {
            mem::swap(&mut *outbox, empty);
        }
        empty.len() > 0
    }

    pub(super) fn release(&self, bytes: usize) {
        self.len.fetch_sub(bytes, Relaxed);
    }

    pub(super) fn push(&self, packet: Packet) {
        let mut outbox = self.outbox();
        let before = outbox.len();
        outbox.push(packet);
        self.len.fetch_add(outbox.len() - before, Relaxed);
    }

    fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
