//! What travels between roles.

use std::time::Duration;

use baton_wire::Address;
use bytes::Bytes;

/// The most bytes in one packet, head and bulk together.
pub const PACKET_MAX: usize = 16 * 1024 * 1024;

/// A connection that has been carrying packets for this long without a break is what holds them up.
pub const BACKLOG_AFTER: Duration = Duration::from_millis(200);

/// An encoded message, and bulk data that rides beside it so as not to be copied.
#[derive(Clone, Debug, Default)]
pub struct Packet {
    pub head: Bytes,
    pub bulk: Bytes,
}

/// A packet that any thread may send by calling this. If it is dropped instead, the packet is never sent.
pub type Prepared = Box<dyn FnOnce() + Send>;

#[derive(Debug)]
pub enum NetEvent {
    /// `from.node` is authenticated.
    Packet { from: Address, packet: Packet },
    /// A connection was refused or broke, so packets were probably lost. Only a hint: a peer that
    /// is cut off or paused causes no event at all.
    Unreachable(Address),
}

/// A sign of life for a role whose thread is late.
pub struct KeepAlive {
    pub to: Address,
    /// It is told how long ago the role left it, and how much CPU time the role's thread has had since.
    pub make: Box<dyn Fn(Duration, Duration) -> Packet + Send>,
}
