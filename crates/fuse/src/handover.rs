//! What one daemon leaves to the next, so that the kernel never notices the change.
//!
//! The kernel goes on using the ids and handles that it was given. Lifetimes need not be passed on,
//! because the old daemon has taken them all back.

use std::io;

use baton_wire::{WIRE_VERSION, decode, encode};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_reflection::{Tracer, TracerConfig};

use crate::{cache, kernel::init::Features, ops};

/// Raise it if a field of [`Handover`] comes to mean something else, in the same layout.
const MEANING: u32 = 1;

/// Names the handover's format. It follows from the types, so that nobody can change one and forget
/// to say so: a daemon would then misread what its predecessor left.
pub fn format() -> u32 {
    let mut tracer = Tracer::new(TracerConfig::default());
    tracer.trace_simple_type::<Handover>().expect("a test traces these same types");
    let layout = encode(&(MEANING, tracer.registry_unchecked()));
    xxhash_rust::xxh3::xxh3_64(&layout) as u32
}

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
        encode(&(format(), WIRE_VERSION, self))
    }

    /// A daemon of another wire version could not even renew the session.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (theirs, wire): (u32, u32) = decode(bytes).map_err(io::Error::other)?;
        let ours = format();
        if (theirs, wire) != (ours, WIRE_VERSION) {
            return Err(io::Error::other(format!(
                "the last daemon left handover format {theirs} and wire version {wire}, but this \
                 release has {ours} and {WIRE_VERSION}; stop the node to change over, and its \
                 stand-in too (`systemctl kill baton`)"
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
        let error = Handover::decode(&encode(&(!format(), WIRE_VERSION, "anything")));
        let expected = format!("left handover format {}", !format());
        assert!(error.is_err_and(|error| error.to_string().contains(&expected)));
    }
}
