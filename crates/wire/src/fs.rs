//! What a file system is made of: names, attributes, extents and locks.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ChunkId, Errno, Ino, TrioId};

pub const NAME_MAX: usize = 255;
pub const FILE_SIZE_MAX: u64 = i64::MAX as u64;
/// A run of written bytes up to this size is kept in the shard rather than in a chunk.
pub const INLINE_MAX: usize = 16 * 1024;
pub const CHUNK_MAX: usize = 4 * 1024 * 1024;

/// One component of a path.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(pub Bytes);

impl Name {
    pub fn new(bytes: &[u8]) -> Result<Self, Errno> {
        let name = Self(Bytes::copy_from_slice(bytes));
        name.check().map(|()| name)
    }

    /// Decoding does not validate, so a shard calls this on every name that it is asked to store.
    pub fn check(&self) -> Result<(), Errno> {
        match &self.0[..] {
            bytes if bytes.len() > NAME_MAX => Err(Errno::NAMETOOLONG),
            b"" | b"." | b".." => Err(Errno::INVAL),
            bytes if bytes.contains(&b'/') || bytes.contains(&0) => Err(Errno::INVAL),
            _ => Ok(()),
        }
    }

    /// The name's place in a listing, from 3 up: 1 and 2 are `.` and `..`. It depends on nothing
    /// else in the directory, so a listing can resume rightly whatever has changed meanwhile.
    pub fn cookie(&self) -> u64 {
        (xxhash_rust::xxh3::xxh3_64(&self.0) >> 1).max(3)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}

/// Wall-clock time. It is shown to programs and decides nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp {
    pub secs: i64,
    pub nanos: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Dir,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attr {
    pub ino: Ino,
    pub kind: Kind,
    /// Permission, set-id and sticky bits.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub nlink: u32,
    pub rdev: u32,
    pub size: u64,
    /// Bytes that extents cover: less than `size` in a sparse file.
    pub allocated: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// A directory's parent. The root, and anything that is not a directory, names itself.
    pub parent: Ino,
    /// False spares a request for extended attributes.
    pub has_xattrs: bool,
    /// Rises with every change to the inode.
    pub version: u64,
    /// Rises by exactly one with each applied change to a file's bytes or size, or to a
    /// directory's names. A mount that sees the next number knows that it has missed nothing.
    pub content_version: u64,
}

/// What a name means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub ino: Ino,
    pub kind: Kind,
}

/// Where a chunk is, and how long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkRef {
    pub id: ChunkId,
    pub trio: TrioId,
    pub len: u32,
}

/// A run of a file's bytes. What no extent covers is a hole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub data: Data,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Data {
    Inline(Bytes),
    /// `len` bytes of the chunk, from `skip` on.
    Chunk {
        chunk: ChunkRef,
        skip: u32,
        len: u32,
    },
}

/// Something to lay over a file's extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    Data(Extent),
    Hole(u64, u64),
}

impl Data {
    pub fn whole(chunk: ChunkRef) -> Self {
        Self::Chunk { chunk, skip: 0, len: chunk.len }
    }

    pub fn inline_size(&self) -> u64 {
        if matches!(self, Self::Inline(_)) { self.size() } else { 0 }
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Chunk { len, .. } => u64::from(*len),
        }
    }
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.data.size())
    }

    /// The part that lies within `from..to` of the file, if any.
    pub fn clip(&self, from: u64, to: u64) -> Option<Self> {
        let (from, to) = (from.max(self.offset), to.min(self.end()));
        if from >= to {
            return None;
        }
        let (cut, len) = ((from - self.offset) as usize, (to - from) as usize);
        let data = match &self.data {
            Data::Inline(bytes) => Data::Inline(bytes.slice(cut..cut + len)),
            Data::Chunk { chunk, skip, .. } => Data::Chunk {
                chunk: *chunk,
                skip: skip.saturating_add(cut as u32),
                len: len as u32,
            },
        };
        Some(Self { offset: from, data })
    }
}

/// Every extent within `from..to` of a file, in order and clipped to that range. `to` is
/// `u64::MAX` if none follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub from: u64,
    pub to: u64,
    pub extents: Vec<Extent>,
}

/// Who makes a change. Their mount has [checked their permissions](crate::premise).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
}

/// An inode to be made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInode {
    pub kind: Kind,
    pub mode: u16,
    /// Bits to clear from `mode`, unless the directory has a default ACL.
    pub umask: u16,
    pub rdev: u32,
    /// A symlink's target. It is stored as the inode's only extent.
    pub target: Bytes,
    pub caller: Caller,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAttr {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// Also sets the mtime, unless `mtime` is given.
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    /// Clear set-user-id, and set-group-id if the group may execute.
    pub drop_privileges: bool,
    /// Clear set-group-id in any case, because the caller is not in the group.
    pub drop_set_group: bool,
    /// `EPERM` unless the inode has this owner beforehand.
    pub owner: Option<u32>,
}

/// What a change to a file's bytes takes away from it. The shard does it, since only it knows what
/// the file has at that moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strip {
    /// As on a local file system, when the bytes come from a mapping.
    #[default]
    Nothing,
    Capabilities,
    /// Also what [`SetAttr::drop_privileges`] clears, because the writer is not privileged.
    Privileges,
}

/// The extended attribute that holds a file's capabilities.
pub const CAPABILITIES: &[u8] = b"security.capability";

/// New times of access and of modification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times(pub Option<SetTime>, pub SetTime);

impl SetAttr {
    /// Whether it sets set-user-id or set-group-id.
    pub fn gives_privileges(&self) -> bool {
        self.mode.is_some_and(|mode| mode & 0o6000 != 0)
    }

    /// Its times, if it sets the mtime and nothing but times, and cannot be refused for them.
    pub fn as_times(&self) -> Option<Times> {
        let times = Times(self.atime, self.mtime?);
        let is_valid = |time| !matches!(time, SetTime::To(time) if time.nanos >= 1_000_000_000);
        (*self == times.into() && times.0.is_none_or(is_valid) && is_valid(times.1))
            .then_some(times)
    }
}

impl From<Times> for SetAttr {
    fn from(Times(atime, mtime): Times) -> Self {
        Self { atime, mtime: Some(mtime), ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    Any,
    Create,
    Replace,
}

/// Locks of different families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockFamily {
    /// `fcntl` locks, classic and open-file-description.
    Range,
    Flock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlock,
}

/// A lock on `start..=end`. `owner` means something only within its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub family: LockFamily,
    pub owner: u64,
    pub pid: u32,
    pub mode: LockMode,
    pub start: u64,
    pub end: u64,
}

/// A lock, apart from whose it is.
pub type LockShape = (LockFamily, LockMode, u64, u64);

impl Lock {
    /// From this level each waiter has a numbered place in its queue.
    pub const PLACES_LEVEL: crate::Level = crate::Level(8);

    /// From this level a mount may hold a [lock token](Self::token).
    pub const TOKENS_LEVEL: crate::Level = crate::Level(9);

    /// A shared lock on a whole file that belongs to no program. Its mount grants shared locks under it without
    /// asking, until it is [recalled](crate::token::RecallLockToken). It refuses nobody: a rival waits for that.
    pub fn token(family: LockFamily) -> Self {
        Self { family, owner: u64::MAX, pid: 0, mode: LockMode::Shared, start: 0, end: u64::MAX }
    }

    pub fn is_token(&self) -> bool {
        *self == Self::token(self.family)
    }

    pub fn shape(&self) -> LockShape {
        (self.family, self.mode, self.start, self.end)
    }
}
