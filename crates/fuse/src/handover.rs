//! What one daemon leaves to the next, so that the kernel never notices the change.
//!
//! The kernel goes on using the ids and handles that it was given. Lifetimes need not be passed on,
//! because the old daemon has taken them all back.

use std::io;

use baton_wire::{WIRE_VERSION, decode, encode};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{cache, kernel::init::Features, ops};

/// Raise it with any change to a type that is part of [`Handover`].
pub const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// `INIT` comes only once.
    pub features: Features,
    pub caches: cache::Handover,
    pub handles: ops::Handover,
    pub client: baton_client::Handover,
    /// Requests that were read and not answered, as the kernel wrote them, in order.
    pub requests: Vec<Bytes>,
    pub is_after_crash: bool,
}

impl Handover {
    pub fn encode(&self) -> Vec<u8> {
        encode(&(FORMAT, WIRE_VERSION, self))
    }

    /// A daemon of another wire version could not even renew the session.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (format, wire): (u32, u32) = decode(bytes).map_err(io::Error::other)?;
        if (format, wire) != (FORMAT, WIRE_VERSION) {
            return Err(io::Error::other(format!(
                "the last daemon left handover format {format} and wire version {wire}, but this \
                 release has {FORMAT} and {WIRE_VERSION}; unmount the tree to change over"
            )));
        }
        let (_, _, handover): (u32, u32, Self) = decode(bytes).map_err(io::Error::other)?;
        Ok(handover)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_format_is_refused_by_name() {
        let error = Handover::decode(&encode(&(FORMAT + 1, WIRE_VERSION, "anything")));
        let expected = format!("left handover format {}", FORMAT + 1);
        assert!(error.is_err_and(|error| error.to_string().contains(&expected)));
    }
}
