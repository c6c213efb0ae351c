//! The types in which the client's state is handed over.
//!
//! Their names, their fields' names and their order are [the format](super::Handover), so the only
//! change allowed is a new field with `Since`. Each has a live namesake, which says what the fields
//! mean and converts to and from it. The live one may be renamed and reshaped freely.

use std::collections::BTreeMap;

use baton_wire::{
    Ino, SessionId, Since,
    fs::{Lock, LockFamily},
};
use serde::{Deserialize, Serialize};

use crate::Handle;

#[derive(Serialize, Deserialize)]
pub struct OpenHandle {
    pub handle: Handle,
    pub ino: Ino,
    pub access: Access,
    pub has_failed: bool,
    pub has_lost_lock: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Access {
    pub read: bool,
    pub write: bool,
    pub sync: bool,
}

#[derive(Serialize, Deserialize)]
pub struct HeldLocks {
    pub by_owner: BTreeMap<(LockFamily, u64), Held>,
    pub strays: Vec<u64>,
    pub early: Vec<u64>,
    pub grants: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub handle: Handle,
    pub ranges: Vec<(u64, u64)>,
    pub grant: u64,
    pub shared: Vec<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct Waiter {
    pub handle: Handle,
    pub lock: Lock,
    pub session: SessionId,
    pub ticket: u64,
    pub place: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub session: SessionId,
    pub number: u64,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct SeenForfeits {
    pub count: Option<u32>,
    pub rises: u32,
    pub has_written: bool,
    #[serde(with = "Since::<9>")]
    pub owed_to_writers: u32,
    #[serde(with = "Since::<9>")]
    pub is_heeded: bool,
}
