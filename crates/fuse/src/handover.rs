//! What one daemon leaves to the next, so that the kernel never notices the change.
//!
//! The kernel goes on using the ids and handles that it was given. Lifetimes need not be passed on,
//! because the old daemon has taken them all back.
//!
//! No live struct is serialized. Each crate's part has [frozen] types of its own.

pub mod frozen;

use std::io;

use baton_fuse_proto::request::Node;
use baton_wire::{Level, Unserved, WIRE_VERSION, decode, encode, fs::Name};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_reflection::{
    ContainerFormat, Format, FormatHolder, Named, Tracer, TracerConfig, VariantFormat,
};

use crate::ops;

/// Raise it if a field of [`Handover`] comes to mean something else, in the same layout.
const MEANING: u32 = 1;

/// Names the handover's format. It follows from the types, so that nobody can change one and forget
/// to say so: a daemon would then misread what its predecessor left.
///
/// The fields of later levels do not count, so a release that adds some can still change places with
/// the one before it.
pub fn format(level: Level) -> u32 {
    layout::<Handover>(level)
}

pub fn layout<T: DeserializeOwned>(level: Level) -> u32 {
    let mut tracer = Tracer::new(TracerConfig::default());
    level.scope(|| tracer.trace_simple_type::<T>()).expect("a test traces these same types");
    let mut registry = tracer.registry_unchecked();
    for container in registry.values_mut() {
        match container {
            ContainerFormat::Struct(fields) => drop_unread(fields),
            ContainerFormat::Enum(variants) => {
                variants.values_mut().for_each(|it| drop_unread_in(&mut it.value));
            }
            _ => {}
        }
        container.normalize().expect("all that is left has been read");
    }
    xxhash_rust::xxh3::xxh3_64(&encode(&(MEANING, registry))) as u32
}

fn drop_unread(fields: &mut Vec<Named<Format>>) {
    fields.retain(|it| !it.value.is_unknown());
}

fn drop_unread_in(variant: &mut VariantFormat) {
    match variant {
        VariantFormat::Struct(fields) => drop_unread(fields),
        VariantFormat::Variable(inner) => inner.borrow_mut().iter_mut().for_each(drop_unread_in),
        _ => {}
    }
}

#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// `INIT` comes only once.
    pub features: frozen::Features,
    pub caches: baton_fuse_coherence::Handover,
    pub handles: ops::Handover,
    pub client: baton_client::Handover,
    /// Requests that were read and not answered, as the kernel wrote them, in order.
    pub requests: Vec<Bytes>,
    pub is_after_crash: bool,
    /// All this is written at that. The cluster's is the same, or after a crash perhaps higher.
    pub level: Level,
    /// The threads that are yet to act on a crashed daemon's reply, and the directories of its names.
    pub late_callers: Vec<(u32, Node)>,
    /// The negative dentries with no end to their lifetime that a crashed daemon has left in the kernel.
    pub absences: Vec<(Node, Name)>,
    pub snapshots: Option<crate::snapshots::Handover>,
}

impl Handover {
    pub fn encode(&self) -> Vec<u8> {
        self.level.encode_onto(encode(&(format(self.level), WIRE_VERSION)), self)
    }

    /// A daemon of another wire version could not even renew the session.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (theirs, wire): (u32, u32) = decode(bytes).map_err(io::Error::other)?;
        let body = bytes.get(encode(&(theirs, wire)).len()..).unwrap_or_default();
        let (level, _) = Level::split(body)
            .map_err(|it| io::Error::other(format!("the last daemon left a handover in {it}")))?;
        if level < Level::SERVED {
            // A crashed daemon's supervisor of release 0.3.1 writes the lowest level that will do.
            return Err(io::Error::other(format!(
                "the last daemon left a handover in format {level}. If it has crashed, start the \
                 node again once the old release is standing in. Otherwise {}",
                Unserved(level)
            )));
        }
        let ours = format(level);
        if (theirs, wire) != (ours, WIRE_VERSION) {
            return Err(io::Error::other(format!(
                "the last daemon left handover format {theirs} and wire version {wire}, but this \
                 release has {ours} and {WIRE_VERSION}; stop the node to change over, and its \
                 stand-in too (`systemctl kill baton`)"
            )));
        }
        Level::decode(body).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_format_is_refused_by_name() {
        let other = !format(Level::NEWEST);
        for (level, expected) in [
            (Level::NEWEST, format!("left handover format {other}")),
            (Level(7), "the cluster is at format level 7".into()),
        ] {
            let error =
                Handover::decode(&level.encode_onto(encode(&(other, WIRE_VERSION)), "anything"));
            assert!(error.is_err_and(|error| error.to_string().contains(&expected)));
        }
    }

    #[test]
    fn the_handover_format_of_a_released_level_never_changes() {
        let why = "no mount could be reloaded from or to that release; see docs/formats.md";
        assert_eq!(format(Level(8)), 3_782_697_715, "{why}");
        assert_eq!(format(Level(9)), 2_055_318_415, "{why}");
    }

    #[test]
    fn a_later_field_changes_the_handover_format_only_at_its_level() {
        macro_rules! formats {
            ($($field:tt)*) => {{
                #[derive(Serialize, Deserialize)]
                struct Outer { $($field)* inner: Vec<Inner> }
                #[derive(Serialize, Deserialize)]
                enum Inner { Only { $($field)* old: Option<u8> } }
                [Level(6), Level(7)].map(layout::<Outer>)
            }};
        }
        let before = formats!();
        let after = formats!(#[serde(with = "baton_wire::Since::<7>")] new: u64,);
        assert_eq!(before[0], after[0]);
        assert_ne!(before[1], after[1]);
    }
}
