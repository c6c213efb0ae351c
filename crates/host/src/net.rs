//! What travels between roles.

use baton_wire::Address;
use bytes::Bytes;

/// The most bytes in one packet, head and bulk together.
pub const PACKET_MAX: usize = 16 * 1024 * 1024;

/// An encoded message, and bulk data that rides beside it so as not to be copied.
#[derive(Clone, Debug, Default)]
pub struct Packet {
    pub head: Bytes,
    pub bulk: Bytes,
}

#[derive(Debug)]
pub enum NetEvent {
    /// `from.node` is authenticated.
    Packet { from: Address, packet: Packet },
    /// A connection was refused or broke, so packets were probably lost. Only a hint: a peer that
    /// is cut off or paused causes no event at all.
    Unreachable(Address),
}
