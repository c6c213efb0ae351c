//! One replica's Raft log and vote, in memory. The store makes them durable.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use baton_wire::ReplicaId;
use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

use crate::{Error, membership::Membership};

/// No honest index or term gets here, and below it no sum overflows.
pub(crate) const NUMBER_MAX: u64 = 1 << 62;
/// What an entry costs in memory beside its data. A stored log has the sum, so it can never change.
const ENTRY_OVERHEAD: u64 = 48;

/// A place in a log. Of two logs, the one that ends at the greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// A new leader's first entry.
    Blank,
    Command(Bytes),
    /// An encoded [`Membership`].
    Membership(Bytes),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// What a table's contents stand for: the entries up to `last`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Applied {
    pub last: Point,
    /// A CRC of all those entries, by which replicas notice that they have come to differ.
    pub checksum: u32,
    pub membership: Membership,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Log {
    pub replica: ReplicaId,
    pub hard: HardState,
    pub applied: Applied,
    /// The entry just before `entries`. It is never after `applied`.
    trimmed: Point,
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl Entry {
    pub fn size(&self) -> u64 {
        self.data().len() as u64 + ENTRY_OVERHEAD
    }

    pub fn data(&self) -> &[u8] {
        match &self.content {
            Content::Blank => &[],
            Content::Command(data) | Content::Membership(data) => data,
        }
    }

    pub fn from_raft(entry: eraftpb::Entry) -> Self {
        let content = match (entry.entry_type, entry.context.is_empty()) {
            (eraftpb::EntryType::EntryNormal, true) => Content::Blank,
            (eraftpb::EntryType::EntryNormal, false) => Content::Command(entry.data),
            _ => Content::Membership(entry.data),
        };
        Self { term: entry.term, content }
    }

    /// raft-rs needs to know which entries change the membership, but it only parses those that
    /// are proposed through it. Ours are appended directly, so they can be in our own encoding.
    pub fn into_raft(self, index: u64) -> eraftpb::Entry {
        let mut entry = eraftpb::Entry { term: self.term, index, ..Default::default() };
        match self.content {
            Content::Blank => {}
            // The mark tells a command that encodes to nothing from a blank.
            Content::Command(data) => {
                (entry.data, entry.context) = (data, Bytes::from_static(b"c"))
            }
            Content::Membership(data) => {
                (entry.data, entry.entry_type) = (data, eraftpb::EntryType::EntryConfChangeV2);
            }
        }
        entry
    }
}

impl Log {
    /// Founders start as if from a snapshot at index 1. So every later replica, whose log is
    /// empty, is sent a snapshot, and learns the membership from that.
    pub fn new(replica: ReplicaId, founders: &[ReplicaId]) -> Self {
        let (hard, applied, trimmed, entries) = Default::default();
        let mut log = Self { replica, hard, applied, trimmed, entries, bytes: 0 };
        if founders.contains(&replica) {
            let last = Point { index: 1, term: 1 };
            log.hard.term = last.term;
            log.restore(Applied { last, checksum: 0, membership: Membership::founding(founders) });
        }
        log
    }

    /// The other methods rely on this, so it is checked on whatever comes from a disk.
    pub fn check(&self) -> Result<(), Error> {
        let is_sound = self.trimmed.index < NUMBER_MAX
            && (self.trimmed.index..=self.last_index()).contains(&self.applied.last.index)
            && self.hard.commit <= self.last_index()
            && self.bytes == self.entries.iter().map(Entry::size).sum::<u64>();
        is_sound.then_some(()).ok_or_else(|| Error::corrupt("a replica's log contradicts itself"))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn last_index(&self) -> u64 {
        self.trimmed.index + self.entries.len() as u64
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(usize::try_from(index.checked_sub(self.trimmed.index + 1)?).ok()?)
    }

    pub fn term(&self, index: u64) -> Option<u64> {
        let trimmed = (index == self.trimmed.index).then_some(self.trimmed.term);
        self.get(index).map(|entry| entry.term).or(trimmed)
    }

    /// Replaces everything from index `first` on, unless there are no entries.
    pub fn append(&mut self, hard: HardState, first: u64, entries: &[Entry]) -> Result<(), Error> {
        if !entries.is_empty() {
            if first <= self.applied.last.index || first > self.last_index() + 1 {
                return Err(Error::corrupt(format!("entry {first} does not continue the log")));
            }
            let kept = (first - self.trimmed.index - 1) as usize;
            self.bytes -= self.entries.drain(kept..).map(|entry| entry.size()).sum::<u64>();
            self.bytes += entries.iter().map(Entry::size).sum::<u64>();
            self.entries.extend(entries.iter().cloned());
        }
        if !(self.applied.last.index..=self.last_index()).contains(&hard.commit) {
            return Err(Error::corrupt(format!("commit index {} is not in the log", hard.commit)));
        }
        self.hard = hard;
        Ok(())
    }

    pub fn restore(&mut self, applied: Applied) {
        self.entries.clear();
        (self.trimmed, self.hard.commit, self.bytes) = (applied.last, applied.last.index, 0);
        self.applied = applied;
    }

    /// For a replica that will never run again, whose table has been given even its uncommitted entries.
    pub fn mark_all_applied(&mut self) {
        if let Some(entry) = self.entries.back() {
            self.applied.last = Point { term: entry.term, index: self.last_index() };
            self.hard.commit = self.last_index();
        }
    }

    /// Forgets applied entries, up to index `through`, until only `keep_bytes` are left.
    pub fn trim(&mut self, through: u64, keep_bytes: u64) {
        while self.bytes > keep_bytes
            && self.trimmed.index < through.min(self.applied.last.index)
            && let Some(entry) = self.entries.pop_front()
        {
            self.bytes -= entry.size();
            self.trimmed = Point { index: self.trimmed.index + 1, term: entry.term };
        }
    }

    /// A copy without the applied entries, to be saved beside the table.
    pub fn unapplied(&self) -> Self {
        let skip = (self.applied.last.index - self.trimmed.index) as usize;
        let entries: VecDeque<_> = self.entries.range(skip..).cloned().collect();
        let bytes = entries.iter().map(Entry::size).sum();
        let (applied, trimmed) = (self.applied.clone(), self.applied.last);
        Self { replica: self.replica, hard: self.hard, applied, trimmed, entries, bytes }
    }
}

impl Applied {
    /// A snapshot as raft-rs sees it. The table itself travels separately.
    pub fn to_raft(&self) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (self.last.index, self.last.term);
        metadata.set_conf_state(self.membership.to_raft());
        snapshot
    }
}

/// How raft-rs reads a log.
pub(crate) struct RaftStorage(pub Rc<RefCell<Log>>);

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let log = self.0.borrow();
        let HardState { term, vote, commit } = log.hard;
        let hard = eraftpb::HardState { term, vote, commit, ..Default::default() };
        Ok(RaftState::new(hard, log.applied.membership.to_raft()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let log = self.0.borrow();
        let (mut entries, mut room) = (Vec::new(), max_size.into().unwrap_or(u64::MAX));
        for index in low..high {
            let entry = log.get(index).ok_or(StorageError::Compacted)?;
            if entry.size() > room && !entries.is_empty() {
                break;
            }
            room = room.saturating_sub(entry.size());
            entries.push(entry.clone().into_raft(index));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.0.borrow().term(index).ok_or(StorageError::Compacted)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.0.borrow().trimmed.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.0.borrow().last_index())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(self.0.borrow().applied.to_raft())
    }
}
