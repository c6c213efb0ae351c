//! Lets a thread other than the role's send a small packet on an open connection.

use std::{
    sync::{Arc, MutexGuard, Weak},
    task::{Context, Waker},
};

use baton_host::Packet;

use super::{lane::Lane, link::SendQueue, stream::Stream};

#[derive(Clone)]
pub(super) struct Shortcut {
    /// A packet that waits for a stalled disk must not keep its socket open.
    pub lane: Weak<Lane>,
    pub queue: Arc<SendQueue>,
    pub pump: Waker,
}

impl Shortcut {
    /// It never waits, and gives the packet back unless the connection is open and has nothing else to send.
    pub(super) fn send(&self, packet: Packet) -> Result<(), Packet> {
        let lane = self.lane.upgrade();
        let stream = lane.as_deref().and_then(Lane::try_stream);
        let Some(stream) = stream.filter(|it| !it.is_closing && it.queued() == 0) else {
            return Err(packet);
        };
        self.send_on(stream, packet);
        Ok(())
    }

    /// Sends it with all that the role has queued. It is lost if the connection is closing, or has no room.
    pub(super) fn send_behind(&self, packet: Packet) {
        let Some(lane) = self.lane.upgrade() else { return };
        let stream = lane.stream();
        if !stream.is_closing && stream.is_flushed() {
            self.send_on(stream, packet);
        }
    }

    fn send_on(&self, mut stream: MutexGuard<'_, Stream>, packet: Packet) {
        self.queue.push(packet);
        // If the socket is full, it is the pump that is woken when there is room.
        let needs_pump = stream.poll_send(&mut Context::from_waker(&self.pump)).is_ready();
        drop(stream);
        if needs_pump {
            self.pump.wake_by_ref();
        }
    }
}
