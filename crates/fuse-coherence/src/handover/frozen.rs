//! The types in which the caches are handed over.
//!
//! Their names, their fields' names and their order are [the format](crate::Handover), so the only
//! change allowed is a new field with `Since`. Each has a live namesake, which says what the fields
//! mean and converts to and from it. The live one may be renamed and reshaped freely.

use std::collections::BTreeMap;

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Attr, Name, Timestamp},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Inode {
    pub lookups: u64,
    pub own_lookups: u64,
    pub has_new_permissions: bool,
    pub handles: u32,
    pub readers: u32,
    pub storers: u32,
    pub has_closed_storer: bool,
    pub has_stray_appends: bool,
    pub announced_version: u64,
    pub told: Attr,
    pub floor: u64,
    pub ceiling: u64,
    pub ends: Ends,
    pub resizes: u64,
    pub confirmed_resizes: u64,
    pub landing: Option<(u32, u64)>,
    pub late: Option<Late>,
    pub is_paged: bool,
    pub padded_from: Option<u64>,
    pub newest: Content,
    pub pages: Option<Content>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Content(pub u64, pub Timestamp, pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct Late {
    pub thread: u32,
    pub sizes: (u64, u64),
    pub drops_from: u64,
    pub is_truncation: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ends {
    pub current: Sizes,
    pub former: Option<Sizes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sizes {
    pub low: u64,
    pub high: u64,
    pub is_range: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Nodes {
    pub issued: u64,
    pub fresh: Map<Node, (Ino, u64)>,
    pub homes: Map<Ino, Home>,
    pub residents: Map<(Node, Name), Vec<Ino>>,
    pub lodgings: Map<Node, Node>,
    pub seekers: Map<u32, Seeker>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Home {
    pub node: Node,
    pub place: Option<(Node, Name)>,
    pub lost_place: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Seeker {
    pub found: [Option<(Ino, u64)>; 2],
    pub given: [Option<(u64, Node)>; 2],
    pub sent_back: Option<(Ino, u8)>,
    pub blind_for: u8,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Twins {
    pub files: Map<Ino, BTreeMap<u64, Twin>>,
    pub weight: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Twin {
    pub bytes: Bytes,
    pub cropped_at: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Victims {
    pub believed: Map<u64, Ino>,
    pub sought: Map<u32, (u64, Ino)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Retries(pub Map<u32, Retry>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Retry {
    pub names: Vec<(u64, bool)>,
    pub doomed: Option<(u64, bool)>,
    pub stand_ins: u8,
    pub spellings: Vec<u64>,
    pub source_lookups: u8,
}

#[derive(Serialize, Deserialize)]
pub struct OpenFile {
    pub(crate) flags: OpenFlags,
    pub(crate) direct: bool,
    pub(crate) has_written: bool,
    pub(crate) has_locked: bool,
    pub(crate) opener: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenFlags {
    pub flags: i32,
    pub unprivileged: bool,
}
