//! What a mirror knows of an inode, and how two versions of a file differ.

use std::ops::Range;

use baton_wire::fs::{Attr, Data, Entry, Extent, Kind, Name, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An inode of the tree. The kind is a part of it, since a cluster that has lost changes may use a number again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub ino: u64,
    /// Its place in [`KINDS`].
    pub kind: u8,
}

const KINDS: [Kind; 7] = [
    Kind::File,
    Kind::Dir,
    Kind::Symlink,
    Kind::Fifo,
    Kind::Socket,
    Kind::CharDevice,
    Kind::BlockDevice,
];

impl Id {
    /// The destination itself, whose one entry is the copy.
    pub const TOP: Self = Self { ino: 0, kind: 1 };

    pub fn new(ino: u64, kind: Kind) -> Self {
        let kind = KINDS.iter().position(|it| *it == kind).expect("all kinds are listed");
        Self { ino, kind: kind as u8 }
    }

    pub fn kind(self) -> Kind {
        KINDS[usize::from(self.kind) % KINDS.len()]
    }

    pub fn is_dir(self) -> bool {
        self.kind() == Kind::Dir
    }
}

impl From<Entry> for Id {
    fn from(entry: Entry) -> Self {
        Self::new(entry.ino.0, entry.kind)
    }
}

/// A directory's entries, in the order of their names.
pub type Listing = Vec<(Name, Id)>;

pub fn find(listing: &Listing, name: &Name) -> Option<Id> {
    listing.binary_search_by(|it| it.0.cmp(name)).ok().map(|at| listing[at].1)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub xattrs: Vec<(Bytes, Bytes)>,
}

/// All of an inode but its names, entries and bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub attributes: Attributes,
    pub rdev: u32,
    /// A symbolic link's.
    pub target: Bytes,
    pub size: u64,
    /// In order. The rest of the file is holes.
    pub runs: Vec<Run>,
}

/// An extent. Where two runs with one origin overlap, they have the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub offset: u64,
    pub len: u32,
    pub origin: u64,
}

impl Run {
    /// Chunks never change, so this reads none.
    pub fn of(extent: &Extent) -> Self {
        let origin = match &extent.data {
            Data::Inline(bytes) => xxh3_64_with_seed(bytes, extent.offset),
            Data::Chunk { chunk, skip, .. } => {
                let start = extent.offset.wrapping_sub((*skip).into());
                xxh3_64_with_seed(&baton_wire::encode(&chunk.id), start)
            }
        };
        Self { offset: extent.offset, len: extent.data.size() as u32, origin }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len.into())
    }
}

pub type Ranges = Vec<Range<u64>>;

impl Record {
    pub fn new(attr: &Attr, xattrs: Vec<(Bytes, Bytes)>) -> Self {
        let Attr { mode, uid, gid, atime, mtime, rdev, .. } = *attr;
        let attributes = Attributes { mode, uid, gid, atime, mtime, xattrs };
        let size = if attr.kind == Kind::File { attr.size } else { 0 };
        Self { attributes, rdev, size, ..Self::default() }
    }

    /// What is no hole.
    pub fn data(&self) -> Ranges {
        joined(self.runs.iter().map(Run::range))
    }

    /// The data that an earlier version has too.
    pub fn shared_with(&self, old: &Self) -> Ranges {
        joined(self.runs.iter().flat_map(|run| {
            let Range { start, end } = run.range();
            let from = old.runs.partition_point(|it| it.range().end <= start);
            let within = old.runs[from..].iter().take_while(move |it| it.offset < end);
            let same = within.filter(|it| it.origin == run.origin);
            same.map(move |it| it.offset.max(start)..it.range().end.min(end))
        }))
    }
}

fn joined(ranges: impl Iterator<Item = Range<u64>>) -> Ranges {
    let mut all = Ranges::new();
    for range in ranges {
        match all.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => all.push(range),
        }
    }
    all
}

/// Both are in order.
pub fn without(ranges: &[Range<u64>], cuts: &[Range<u64>]) -> Ranges {
    let mut rest = Ranges::new();
    for &Range { mut start, end } in ranges {
        let from = cuts.partition_point(|it| it.end <= start);
        for cut in cuts[from..].iter().take_while(|it| it.start < end) {
            rest.push(start..cut.start);
            start = cut.end;
        }
        rest.push(start..end);
    }
    rest.retain(|it| !it.is_empty());
    rest
}

pub fn total(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|it| it.end - it.start).sum()
}

/// Cuts them into pieces of at most this length.
pub fn pieces(ranges: &[Range<u64>], most: usize) -> impl Iterator<Item = Range<u64>> {
    ranges.iter().flat_map(move |range| {
        range.clone().step_by(most).map(move |at| at..range.end.min(at.saturating_add(most as u64)))
    })
}
