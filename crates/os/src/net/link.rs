//! The side of a connection that senders see.

use std::{
    cell::{Cell, RefCell},
    task::Waker,
};

use baton_host::{Packet, Signal, Time};
use baton_wire::{Address, NodeId};

use super::frame::Outbox;

/// With this many bytes waiting for one peer, further packets are lost.
const OUTBOX_MAX: usize = 64 * 1024 * 1024;

pub(super) struct Link {
    pub peer: Address,
    /// Whose certificate the peer has.
    pub holder: NodeId,
    /// When this end began to dial, if it was this end.
    pub dialled: Option<Time>,
    pub outbox: RefCell<Outbox>,
    /// The task that empties the outbox.
    pub pump: Cell<Option<Waker>>,
    /// A packet has arrived, so the peer's role was running.
    pub answered: Cell<bool>,
    /// It is being closed, and takes no more packets.
    pub retired: Cell<bool>,
    /// The peer has opened too many newer ones.
    pub pushed_out: Signal,
}

impl Link {
    pub(super) fn new(peer: Address, holder: NodeId, dialled: Option<Time>) -> Self {
        let (outbox, pump, answered, retired, pushed_out) = Default::default();
        Self { peer, holder, dialled, outbox, pump, answered, retired, pushed_out }
    }

    /// The pump runs after the tasks that are ready now, so all that they send goes in one write.
    pub(super) fn push(&self, packet: Packet) {
        let mut outbox = self.outbox.borrow_mut();
        if outbox.len() >= OUTBOX_MAX {
            return tracing::debug!(peer = ?self.peer, "dropped a packet for a slow peer");
        }
        outbox.push(packet);
        if let Some(pump) = self.pump.take() {
            pump.wake();
        }
    }
}
