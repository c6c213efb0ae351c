//! The old versions of records, which snapshots still need.
//!
//! A record belongs to the snapshots whose numbers exceed its birth. The present stays in place: when
//! an entry replaces or deletes a record that some snapshot has, the old value moves here. So a record
//! is copied at most once for each snapshot, and what comes and goes between two costs nothing.

use baton_wire::{
    ChunkId, Ino,
    fs::{ChunkRef, Data, Extent, Piece},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    extents::{Count, chunk_key},
    inode::Inode,
    records::{Key, Records, Space},
};

/// The spaces that snapshots have. Each key is an inode's number, and perhaps one more.
const VERSIONED: [Space; 5] =
    [Space::Inode, Space::Entry, Space::Xattrs, Space::Extent, Space::Cut];

/// What each write looks at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// The latest snapshot's number, or 0.
    pub latest: u64,
    /// The size of all old versions, and of the chunks that only they name.
    pub bytes: u64,
}

/// It belongs to the snapshots after `birth`, up to the one in its key. No two of a record overlap.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    birth: u64,
    /// As it was stored.
    pub(super) value: Bytes,
}

/// A versioned record's space and the two numbers of its key, of which the second may be made up.
#[derive(Clone, Copy)]
pub struct Slot(pub [u64; 3]);

impl Slot {
    pub fn of(key: Key) -> Option<Self> {
        let space = VERSIONED.into_iter().find(|space| space.contains(key))?;
        Some(Self([space as u64, key.number(0), key.number(1)]))
    }

    fn of_inode(ino: Ino) -> Self {
        Self([Space::Inode as u64, ino.0, 0])
    }

    fn behind(self, prefix: Key) -> Key {
        self.0.into_iter().fold(prefix, Key::and)
    }

    fn versions(self) -> Key {
        self.behind(Space::Version.key())
    }

    fn lifespan(self, birth: u64, last: u64) -> Key {
        self.behind(Space::Lifespan.key().and(last).and(birth))
    }
}

impl Records<'_> {
    pub fn keeping(self) -> Keeping {
        self.get(Space::Keeping.key()).unwrap_or_default()
    }

    /// Whether an old version names the chunk.
    pub fn is_pinned(self, chunk: ChunkId) -> bool {
        self.has(chunk_key(Space::Pin, chunk))
    }

    /// Whether replacing or deleting this record would add a version.
    pub fn is_shared(self, key: Key) -> bool {
        Slot::of(key).is_some() && self.shared_version(key).is_some()
    }

    /// Whether the inode has changed since some snapshot, which may still share its extents.
    pub fn has_past(self, ino: Ino) -> bool {
        !self.under::<Version>(Slot::of_inode(ino).versions(), 1).is_empty()
    }

    /// The last snapshot after `birth` in which the inode can be reached, and the inode as it has it.
    ///
    /// Nobody can reach an orphan in a snapshot, so that does not pin its chunks. But a claimed one
    /// may be a clone that a late commit will name.
    pub(super) fn last_reached(self, ino: Ino, birth: u64) -> Option<(u64, Inode)> {
        let reached = |snapshot| {
            let inode = self.at(snapshot).inode(ino).filter(|it| it.attr.nlink > 0 || it.claimed);
            Some((snapshot, inode?))
        };
        let mut snapshot = Some(self.keeping().latest).filter(|it| birth < *it)?;
        let versions = Slot::of_inode(ino).versions();
        loop {
            if let Some(found) = reached(snapshot) {
                return Some(found);
            }
            // Going back, the inode can differ only where one of its versions ends.
            let (key, _) = self.last::<Version>(versions, versions.and(snapshot))?;
            let kept = self.snapshots();
            snapshot = *kept[..kept.partition_point(|it| *it <= key.number(3))].last()?;
            if snapshot <= birth {
                return None;
            }
        }
    }

    pub fn count_pinned_bytes(self, change: i64) {
        let keeping = self.keeping();
        let bytes = keeping.bytes.saturating_add_signed(change);
        self.put(Space::Keeping.key(), &Keeping { bytes, ..keeping });
    }

    /// The stored value that a snapshot has for this key.
    pub(super) fn value_in(self, snapshot: u64, key: Key, slot: Slot) -> Option<Bytes> {
        let present = self.table.get(key.as_slice()).filter(|it| self.is_born_by(snapshot, it));
        present.or_else(|| self.version_in(snapshot, slot).map(|(_, version)| version.value))
    }

    /// An inode's records as a snapshot has them, from the number `from` on, and where to go on.
    /// It looks at only `limit` records and as many versions, which may all be of other times.
    pub fn page_in<T: DeserializeOwned>(
        self,
        snapshot: u64,
        (space, ino): (Space, Ino),
        from: u64,
        limit: usize,
    ) -> (Vec<(u64, T)>, Option<u64>) {
        let (live, old) = (space.of(ino), Space::Version.key().and(space as u64).and(ino.0));
        let present = self.table.range(live.and(from).as_slice(), live.end().as_slice(), limit);
        let present = present.into_iter().map(|(key, value)| (Key::stored(&key).number(1), value));
        let (present, past) =
            (Vec::from_iter(present), self.scan::<Version>(old.and(from), old.end(), limit));
        // Up to here both lists are whole, except that more versions of this very record may follow.
        let ends =
            [present.get(limit - 1).map(|it| it.0), past.get(limit - 1).map(|it| it.0.number(2))];
        let end = ends.into_iter().flatten().min();

        let present = present.into_iter().filter(|(_, value)| self.is_born_by(snapshot, value));
        let past =
            past.into_iter().filter(|(key, it)| it.birth < snapshot && snapshot <= key.number(3));
        let mut found =
            Vec::from_iter(present.chain(past.map(|(key, it)| (key.number(2), it.value))));
        found.retain(|(number, _)| end.is_none_or(|end| *number < end));
        found.sort_unstable_by_key(|(number, _)| *number);
        let found = found.into_iter().filter_map(|(number, it)| Some((number, self.decode(&it)?)));
        let last = end.and_then(|end| Some((end, self.at(snapshot).get(live.and(end))?)));
        (found.chain(last).collect(), end.and_then(|end| end.checked_add(1)))
    }

    /// The files' data in the first `limit` versions behind this key, and the last key if more may follow.
    pub fn past_data(self, after: Key, limit: usize) -> (Vec<(Ino, Data)>, Option<Key>) {
        let (all, extents) = (Space::Version.key(), Space::Extent as u64);
        let from = if after.number(0) < extents { all.and(extents) } else { after.next() };
        let found = self.scan::<Version>(from, all.end(), limit);
        let data =
            |(key, it): &(Key, _)| Some((Ino(key.number(1)), self.data_of(key.number(0), it)?));
        (found.iter().filter_map(data).collect(), found.get(limit - 1).map(|(key, _)| *key))
    }

    /// Comes before a record is replaced or deleted.
    pub(super) fn preserve(self, key: Key, slot: Slot) {
        let Some(version) = self.shared_version(key) else { return };
        if let Some((last, _)) = self.last_reached(Ino(key.number(0)), version.birth) {
            self.add_version(slot, last, &version);
        }
    }

    /// Stores an inode. Tokens and promises come and go as a file is read, and programs see none of
    /// that. So unless the attributes differ, the snapshots go on sharing the record.
    pub fn put_inode(self, inode: &Inode) {
        let key = Space::Inode.of(inode.attr.ino);
        let looks_the_same = || self.inode(inode.attr.ino).is_some_and(|it| it.attr == inode.attr);
        match self.snapshot {
            Some(_) if looks_the_same() => {}
            Some(_) => self.put(key, inode),
            None => match self.shared_version(key) {
                Some(old) if looks_the_same() => {
                    self.store(key, self.encode_born(old.birth, inode))
                }
                Some(_) => self.put(key, inode),
                None => self.store(key, self.encode(inode)),
            },
        }
    }

    /// Changes a record in one snapshot alone. The present must have stopped sharing it.
    pub(super) fn revise(self, snapshot: u64, slot: Slot, value: Option<Bytes>) {
        if let Some((last, old)) = self.version_in(snapshot, slot) {
            self.remove_version(slot, last);
            let kept = self.snapshots();
            for (birth, last) in [(old.birth, snapshot - 1), (snapshot, last)] {
                if let Some(&last) = kept.iter().rfind(|it| birth < **it && **it <= last) {
                    self.add_version(slot, last, &Version { birth, ..old.clone() });
                }
            }
        }
        if let Some(value) = value {
            self.add_version(slot, snapshot, &Version { birth: snapshot - 1, value });
        }
    }

    /// Gives its size, and the chunk that it was the last thing to name, if any.
    pub(super) fn remove_version(self, slot: Slot, last: u64) -> (usize, Option<ChunkRef>) {
        let key = slot.versions().and(last);
        let Some(version) = self.get::<Version>(key) else { return (0, None) };
        self.delete(key);
        self.delete(slot.lifespan(version.birth, last));
        let chunk = self.tally(slot, &version, -1).filter(|chunk| !self.is_named(chunk.id));
        (version.value.len(), chunk)
    }

    fn add_version(self, slot: Slot, last: u64, version: &Version) {
        self.put(slot.versions().and(last), version);
        self.put(slot.lifespan(version.birth, last), &());
        self.tally(slot, version, 1);
    }

    /// Counts a version in or out. Gives the chunk that it names, if any.
    fn tally(self, Slot([space, ..]): Slot, version: &Version, sign: i64) -> Option<ChunkRef> {
        self.count_pinned_bytes(sign * version.value.len() as i64);
        let Data::Chunk { chunk, .. } = self.data_of(space, version)? else { return None };
        let key = chunk_key(Space::Pin, chunk.id);
        let before = self.get::<Count>(key).map_or(0, |(count, ..)| count);
        let after = before.saturating_add_signed(sign);
        match after {
            0 => self.delete(key),
            _ => self.put(key, &(after, chunk.trio, chunk.len)),
        }
        if before.min(after) == 0 && self.named(chunk.id).is_none() {
            self.count_pinned_bytes(sign * i64::from(chunk.len));
        }
        Some(chunk)
    }

    fn data_of(self, space: u64, version: &Version) -> Option<Data> {
        match space {
            _ if space == Space::Extent as u64 => self.decode(&version.value),
            _ if space == Space::Cut as u64 => match self.decode(&version.value)? {
                Piece::Data(Extent { data, .. }) => Some(data),
                Piece::Hole(..) => None,
            },
            _ => None,
        }
    }

    /// The present value, if some snapshot has it too.
    fn shared_version(self, key: Key) -> Option<Version> {
        let latest = Some(self.keeping().latest).filter(|it| *it > 0)?;
        let value = self.table.get(key.as_slice())?;
        let birth = self.birth_of(&value).filter(|birth| *birth < latest)?;
        Some(Version { birth, value })
    }

    /// With the last snapshot that it belongs to.
    fn version_in(self, snapshot: u64, slot: Slot) -> Option<(u64, Version)> {
        let versions = slot.versions();
        let (key, version) =
            self.scan::<Version>(versions.and(snapshot), versions.end(), 1).pop()?;
        (version.birth < snapshot).then(|| (key.number(3), version))
    }

    fn is_born_by(self, snapshot: u64, value: &[u8]) -> bool {
        self.birth_of(value).is_some_and(|birth| birth < snapshot)
    }
}
