//! The types in which the mount's own state is handed over.
//!
//! Their names, their fields' names and their order are [the format](super::format), so the only
//! change allowed is a new field with `Since`. Each has a live namesake, which says what the fields
//! mean and converts to and from it. The live one may be renamed and reshaped freely.

use baton_fuse_sys::init;
use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Entry, Name},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Features {
    map_direct_files: bool,
    expire_names: bool,
    drop_names: bool,
    cheap_look_at_calls: bool,
}

impl From<init::Features> for Features {
    fn from(live: init::Features) -> Self {
        let init::Features { map_direct_files, expire_names, drop_names, cheap_look_at_calls } =
            live;
        Self { map_direct_files, expire_names, drop_names, cheap_look_at_calls }
    }
}

impl From<Features> for init::Features {
    fn from(frozen: Features) -> Self {
        let Features { map_direct_files, expire_names, drop_names, cheap_look_at_calls } = frozen;
        Self { map_direct_files, expire_names, drop_names, cheap_look_at_calls }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Listings {
    pub last_handle: u64,
    pub pages: Map<u64, Page>,
    pub kept: Map<u32, usize>,
    pub lost_below: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub user: u32,
    pub after: u64,
    pub listing: Listing,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub entries: Vec<(Name, Entry)>,
    pub last: bool,
    pub parent: Ino,
}
