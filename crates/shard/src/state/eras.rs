//! Keeps inodes' versions rising through a refounding, which may undo changes that mounts have seen.
//!
//! A mount takes a lower version for a late reply, and an equal one for what it has already. So the top
//! bits of both versions are an *era*, which each refounding raises in every inode. To a mount, the
//! undoing is then a change like any other.

use baton_wire::{Level, fs::Attr, recovery::INDEX_LEAP};

use super::{
    draft::Draft,
    inode::Inode,
    records::{Key, Records, Space},
};

/// More than the changes that one inode can have.
const ERA: u64 = 1 << 48;
const STEP_MAX: usize = 256;

/// Takes some inodes, from this key on, into the era of an origin's index. Gives the key to go on from.
pub fn begin(records: Records, index: u64, from: &[u8]) -> Option<Key> {
    let (all, era) = (Space::Inode.key(), index / INDEX_LEAP);
    let from = if from.is_empty() { all } else { Key::stored(from) };
    let mut next = None;
    for (key, mut inode) in records.scan::<Inode>(from, all.end(), STEP_MAX) {
        // Only its version marks a clone as unfinished.
        if !inode.lacks_extents() {
            inode.attr = in_era(inode.attr, era);
            inode.rewritten = inode.attr.content_version;
        }
        // With its birth as it was, snapshots go on sharing the record.
        records.store(key, records.encode_born(records.birth(key)?, &inode));
        next = Some(key.next());
    }
    next
}

/// For the root of a shard that was refounded empty. No other inode has its number again.
pub fn reborn(draft: &Draft, attr: Attr) -> Attr {
    if draft.records.table.level() >= Level(8) {
        in_era(attr, draft.index / INDEX_LEAP)
    } else {
        attr
    }
}

/// As a snapshot shows them, since it never changes.
pub fn timeless(attr: Attr) -> Attr {
    in_era(attr, 0)
}

fn in_era(attr: Attr, era: u64) -> Attr {
    let [version, content_version] =
        [attr.version, attr.content_version].map(|it| era * ERA + it % ERA);
    Attr { version, content_version, ..attr }
}
