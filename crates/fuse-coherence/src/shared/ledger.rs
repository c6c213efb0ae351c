//! The ledger's layout in shared memory, and the daemon's pen.
//!
//! An entry is written before the reply that makes it true, and erased after the request that ends
//! it. So wherever the daemon stops, the ledger may overstate what the kernel has, and never
//! understates it. Each word is written whole, and an entry's tag last.

use std::{
    collections::BTreeMap,
    sync::atomic::{
        AtomicU64,
        Ordering::{Acquire, Release},
    },
};

use baton_client::Stake;
use baton_fuse_proto::request::Node;
use baton_fuse_sys::init::Features;
use baton_host::Map;
use baton_wire::{
    Ino, decode, encode,
    fs::{Kind, Name},
};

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
const ABSENCE: u64 = 28;
/// A tag's upper part holds an inode's kind, a request's number, or some of a name.
const KIND_SHIFT: u32 = 8;
/// So much of a name fits in one entry. The lowest bits of its key say which part it is.
const PART_LEN: usize = 15;
const PART_BITS: u32 = 5;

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
    /// A part of a name whose absence the kernel may keep until it is evicted, padded with zeros.
    Absence {
        key: u64,
        dir: Node,
        part: [u8; PART_LEN],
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
            Self::Absence { key, dir, part } => {
                let mut bytes = [ABSENCE as u8; 16];
                bytes[1..].copy_from_slice(&part);
                let both = u128::from_le_bytes(bytes);
                [both as u64, key, dir.0, (both >> 64) as u64]
            }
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
            ABSENCE => {
                let [_, part @ ..] = (u128::from(second) << 64 | u128::from(tag)).to_le_bytes();
                Self::Absence { key, dir: Node(first), part }
            }
            _ => return None,
        })
    }

    fn of_absence(number: u64, dir: Node, name: &Name) -> Vec<Self> {
        let entry = |(key, bytes): (u64, &[u8])| {
            let mut part = [0; PART_LEN];
            part[..bytes.len()].copy_from_slice(bytes);
            Self::Absence { key, dir, part }
        };
        (number << PART_BITS..).zip(name.0.chunks(PART_LEN)).map(entry).collect()
    }
}

/// The absences among these entries. One that was being entered or erased is cut short, and the kernel does not have it.
pub fn absences_in(entries: &[Entry]) -> Vec<(Node, Name)> {
    let part = |entry: &Entry| match *entry {
        Entry::Absence { key, dir, part } => Some((key, (dir, part))),
        _ => None,
    };
    let mut names = BTreeMap::<u64, (Node, Vec<u8>)>::new();
    for (key, (dir, part)) in BTreeMap::from_iter(entries.iter().filter_map(part)) {
        let (_, name) = names.entry(key >> PART_BITS).or_insert((dir, Vec::new()));
        name.extend(part.iter().take_while(|byte| **byte != 0));
    }
    names.into_values().filter_map(|(dir, name)| Some((dir, Name::new(&name).ok()?))).collect()
}

#[repr(C)]
pub struct Pages {
    /// Not 0 once the ledger may be used.
    is_valid: AtomicU64,
    features: AtomicU64,
    door: AtomicU64,
    used: AtomicU64,
    slots: [[AtomicU64; 4]; SLOTS],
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
    /// The number of each absence, and the last that was given.
    absences: Map<Node, Map<Name, u64>>,
    last_absence: u64,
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

    pub fn put_absence(&mut self, pages: &Pages, dir: Node, name: &Name) {
        let names = self.absences.entry(dir).or_default();
        if !names.contains_key(name) {
            self.last_absence += 1;
            names.insert(name.clone(), self.last_absence);
            let parts = Entry::of_absence(self.last_absence, dir, name);
            parts.into_iter().for_each(|part| self.put(pages, part));
        }
    }

    /// `take_dropped` is to take out of each directory's absences those that the kernel no longer has.
    pub fn erase_absences(
        &mut self,
        pages: &Pages,
        take_dropped: impl Fn(Node, &mut Map<Name, u64>) -> Vec<(Name, u64)>,
    ) {
        let mut parts = Vec::new();
        self.absences.retain(|dir, names| {
            for (name, number) in take_dropped(*dir, names) {
                parts.extend(Entry::of_absence(number, *dir, &name));
            }
            !names.is_empty()
        });
        parts.into_iter().rev().for_each(|part| self.erase(pages, part));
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

#[cfg(test)]
mod tests {
    use super::{super::table::Shared, *};

    #[test]
    fn absences_of_every_length_are_read_back_until_they_are_erased() {
        let (shared, mut ledger) = (Shared::create().unwrap(), Ledger::default());
        let pages = &shared.table().ledger;
        let read = || absences_in(&Vec::from_iter(pages.entries()));
        let absence = |len: u8| {
            let bytes = Vec::from_iter((0..len).map(|at| len.wrapping_add(at) | 0x80));
            (Node(u64::from(len % 2)), Name::new(&bytes).unwrap())
        };
        let all = Vec::from_iter((1..=255).map(absence));
        // The second round reuses slots, so a name's parts are no longer in order.
        for _ in 0..2 {
            all.iter().chain(&all).for_each(|(dir, name)| ledger.put_absence(pages, *dir, name));
            assert_eq!(read(), all);
            ledger.erase_absences(pages, |dir, it| it.extract_if(|_, _| dir == Node(0)).collect());
            assert!(read().iter().eq(all.iter().step_by(2)));
            ledger.erase_absences(pages, |_, names| names.drain().collect());
            assert_eq!(pages.entries().count(), 0);
        }
    }
}
