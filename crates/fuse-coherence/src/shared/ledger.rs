//! The ledger's layout in shared memory, and the daemon's pen.
//!
//! An entry is written before the reply that makes it true, and erased after the request that ends
//! it. So wherever the daemon stops, the ledger may overstate what the kernel has, and never
//! understates it. Each word is written whole, and an entry's tag last.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Release},
};

use baton_client::Stake;
use baton_fuse_proto::request::Node;
use baton_fuse_sys::init::Features;
use baton_host::Map;
use baton_wire::{Ino, decode, encode, fs::Kind};

use super::absences;
use crate::OpenFile;

/// Slots that were never used take no memory.
const SLOTS: usize = 1 << 23;

const FREE: u64 = 0;
const REFERENCES: u64 = 1;
const HOME: u64 = 2;
const HANDLE: u64 = 3;
const WRITES: u64 = 4;
const ANNOUNCED: u64 = 5;
const IN_HAND: u64 = 6;
const LOCKS: u64 = 7;
const FENCE: u64 = 16;
const SENT_BACK: u64 = 20;
const FORFEITS: u64 = 27;
/// A tag's upper part holds an inode's kind, or a request's number.
const KIND_SHIFT: u32 = 8;

#[derive(Clone, Copy)]
pub enum Entry {
    References {
        node: Node,
        ino: Ino,
        kind: Kind,
        count: u64,
    },
    /// A directory's own id, and the hash of the name under which the kernel has that, or 0.
    Home {
        ino: Ino,
        node: Node,
        place: u64,
    },
    Handle {
        handle: u64,
        ino: Ino,
        file: OpenFile,
        /// The request that opened it, or 0. The kernel has the handle only once that is answered.
        opened_by: u64,
    },
    Stake {
        ino: Ino,
        stake: Stake,
    },
    /// No change of an open file's content up to this version has a lease left to break.
    Announced {
        ino: Ino,
        version: u64,
    },
    /// No handle of an open file is owed an error for so many of its forfeits. With no entry it is 0.
    Forfeits {
        ino: Ino,
        told: u32,
    },
    /// The thread has been given `ESTALE`, and the kernel may not hide another from it.
    SentBack {
        thread: u32,
    },
    /// The thread may be yet to act on a reply that gives lifetimes to names in this directory.
    InHand {
        thread: u32,
        dir: Node,
    },
}

impl Entry {
    /// The tag, the key, and two values.
    fn to_words(self) -> [u64; 4] {
        match self {
            Self::References { node, ino, kind, count } => {
                [REFERENCES | (kind as u64) << KIND_SHIFT, node.0, ino.0, count]
            }
            Self::Home { ino, node, place } => [HOME, ino.0, node.0, place],
            Self::Handle { handle, ino, file, opened_by } => {
                [HANDLE | opened_by << KIND_SHIFT, handle, ino.0, file.to_word()]
            }
            Self::Stake { ino, stake: Stake::Writes } => [WRITES, ino.0, 0, 0],
            Self::Stake { ino, stake: Stake::Locks } => [LOCKS, ino.0, 0, 0],
            Self::Stake { ino, stake: Stake::Fence } => [FENCE, ino.0, 0, 0],
            Self::Announced { ino, version } => [ANNOUNCED, ino.0, version, 0],
            Self::Forfeits { ino, told } => [FORFEITS, ino.0, told.into(), 0],
            Self::SentBack { thread } => [SENT_BACK, thread.into(), 0, 0],
            Self::InHand { thread, dir } => [IN_HAND, thread.into(), dir.0, 0],
        }
    }

    fn from_words([tag, key, first, second]: [u64; 4]) -> Option<Self> {
        Some(match u64::from(tag as u8) {
            REFERENCES => {
                let kind = decode(&encode(&(tag >> KIND_SHIFT))).ok()?;
                Self::References { node: Node(key), ino: Ino(first), kind, count: second }
            }
            HOME => Self::Home { ino: Ino(key), node: Node(first), place: second },
            HANDLE => Self::Handle {
                handle: key,
                ino: Ino(first),
                file: OpenFile::from_word(second),
                opened_by: tag >> KIND_SHIFT,
            },
            WRITES => Self::Stake { ino: Ino(key), stake: Stake::Writes },
            LOCKS => Self::Stake { ino: Ino(key), stake: Stake::Locks },
            FENCE => Self::Stake { ino: Ino(key), stake: Stake::Fence },
            ANNOUNCED => Self::Announced { ino: Ino(key), version: first },
            FORFEITS => Self::Forfeits { ino: Ino(key), told: first as u32 },
            SENT_BACK => Self::SentBack { thread: key as u32 },
            IN_HAND => Self::InHand { thread: key as u32, dir: Node(first) },
            _ => return None,
        })
    }
}

#[repr(C)]
pub struct Pages {
    /// Not 0 once the ledger may be used.
    is_valid: AtomicU64,
    features: AtomicU64,
    door: AtomicU64,
    used: AtomicU64,
    slots: [[AtomicU64; 4]; SLOTS],
    pub absences: absences::Logs,
}

impl Pages {
    /// The kernel's features and the door's number, if the ledger may be used.
    pub fn heading(&self) -> Option<(Features, u64)> {
        let features = decode(&self.features.load(Acquire).to_le_bytes()).ok()?;
        (self.is_valid.load(Acquire) != 0).then(|| (features, self.door.load(Acquire)))
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let used = self.slots.iter().take(self.used.load(Acquire) as usize);
        used.filter_map(|slot| Entry::from_words(slot.each_ref().map(|word| word.load(Acquire))))
    }
}

/// Where each entry is.
#[derive(Default)]
pub struct Ledger {
    slots: Map<(u64, u64), usize>,
    free: Vec<usize>,
    has_overflowed: bool,
    pub absences: absences::Writer,
}

impl Ledger {
    /// From now on a crash can be survived.
    pub fn validate(&self, pages: &Pages, features: Features, door: u64) {
        let mut word = [0; 8];
        word.iter_mut().zip(encode(&features)).for_each(|(to, from)| *to = from);
        pages.features.store(u64::from_le_bytes(word), Release);
        pages.door.store(door, Release);
        pages.is_valid.store((!self.has_overflowed).into(), Release);
    }

    pub fn put(&mut self, pages: &Pages, entry: Entry) {
        let words = entry.to_words();
        let next = || self.free.pop().unwrap_or_else(|| pages.used.fetch_add(1, Release) as usize);
        let slot = *self.slots.entry((u64::from(words[0] as u8), words[1])).or_insert_with(next);
        match pages.slots.get(slot) {
            Some(slot) => {
                slot.iter().zip(words).rev().for_each(|(to, word)| to.store(word, Release))
            }
            None if !self.has_overflowed => {
                tracing::warn!(
                    "the kernel has so many files that the mount would not survive a crash"
                );
                self.has_overflowed = true;
                pages.is_valid.store(0, Release);
            }
            None => {}
        }
    }

    /// How many references the kernel has to an id.
    pub fn references(&self, pages: &Pages, node: Node) -> u64 {
        let slot = self.slots.get(&(REFERENCES, node.0)).and_then(|slot| pages.slots.get(*slot));
        slot.map_or(0, |[.., count]| count.load(Acquire))
    }

    /// Erases the entry of this kind and key, whatever its values.
    pub fn erase(&mut self, pages: &Pages, entry: Entry) {
        let [tag, key, ..] = entry.to_words();
        if let Some(slot) = self.slots.remove(&(u64::from(tag as u8), key)) {
            pages.slots.get(slot).inspect(|[tag, ..]| tag.store(FREE, Release));
            self.free.push(slot);
        }
    }
}
