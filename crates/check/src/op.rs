//! The calls that test programs make, the files that they make them on, and the answers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::content::{Record, Seen, Version};

/// The most names that are promised to be listed as they were at one instant.
pub const SEATS: u16 = 512;
/// The length of a locked range. Neighbours share pages, and one straddles two.
pub const RANGE: usize = 1496;
/// A hoard spans many directories, and so every shard.
pub const HOARDED_PER_DIR: u32 = 500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Makes sure that some directories or empty files exist.
    Prepare,
    /// Opens a descriptor that later calls will use.
    Open(Holder),
    Name(Arena, NameOp),

    /// Renames one seat's file from this generation to the next.
    Succeed(Seat),
    /// Lists all the seats.
    Roster,

    /// Writes and closes a file that has been open and locked since the program began.
    Sentry,
    Lock(Range),
    Unlock(Range),
    ReadRange(Range),
    /// Writes `new` under an exclusive lock, having read `old` under the same lock.
    WriteRange {
        range: Range,
        old: Version,
        new: Version,
    },

    /// Makes the whole file `size` bytes of `version`.
    Write {
        file: File,
        version: Version,
        size: u64,
    },
    /// The `close` or `fsync` after that write.
    Seal {
        file: File,
        version: Version,
        syncs: bool,
    },
    Stat(File),
    Read(File),
    /// Opens the file, and reads it through a new mapping.
    Map(File),
    /// Reads again through a descriptor that gave `before`. The file has perhaps been replaced since.
    Reread {
        file: File,
        before: Seen,
    },

    /// `chmod` or `utimensat`.
    Set(Attribute, u64),
    Get(Attribute),
    /// The modification time of the directory in which one node saves files.
    DirTime {
        node: u32,
    },

    /// Adds one record, then calls `close` or `fsync`, or unlocks.
    Append {
        log: Log,
        record: Version,
        syncs: bool,
    },
    /// Reads from record number `from` to the end.
    ReadLog {
        log: Log,
        from: usize,
    },

    /// Creates a file that nobody will change, writes it, and calls `close` or `fsync`.
    Save(Saved),
    Load(Saved),
    /// Lists the files that one node has saved.
    Inventory {
        node: u32,
    },

    /// Creates, lengthens or unlinks a file in a hall, and closes it.
    Advance(Guest, Stage),
    /// Finds its stage, with `stat` or by reading it.
    Meet {
        guest: Guest,
        reads: bool,
    },
    /// Lists a hall.
    Census {
        hall: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Inode(u64),
    /// Names in order, with their inode numbers.
    Listing(Vec<(char, u64)>),
    Roster(Vec<Seat>),
    Size(u64),
    Value(u64),
    Data(Seen),
    Records(Vec<Record>),
    Inventory(Vec<Saved>),
    Stage(Stage),
    Census(Vec<Version>),
}

/// An answer, or an errno.
pub type Outcome = Result<Answer, i32>;

/// Who may be writing, or have locked, what a call needs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Holder {
    Nobody,
    Node(u32),
    Anyone,
}

impl Op {
    pub fn holder(&self) -> Holder {
        match self {
            Self::Prepare | Self::Name(..) | Self::Inventory { .. } | Self::Reread { .. } => {
                Holder::Nobody
            }
            Self::Set(..) | Self::Get(_) | Self::DirTime { .. } => Holder::Nobody,
            Self::Succeed(_) | Self::Roster | Self::Sentry => Holder::Nobody,
            Self::Advance(..) | Self::Census { .. } | Self::Meet { reads: false, .. } => {
                Holder::Nobody
            }
            Self::Meet { reads: true, .. } => Holder::Anyone,
            Self::Open(holder) => *holder,
            Self::Lock(_) | Self::Unlock(_) | Self::ReadRange(_) | Self::WriteRange { .. } => {
                Holder::Anyone
            }
            Self::Append { .. } | Self::ReadLog { .. } => Holder::Anyone,
            Self::Write { file, .. }
            | Self::Seal { file, .. }
            | Self::Stat(file)
            | Self::Read(file)
            | Self::Map(file) => file.holder(),
            Self::Save(saved) | Self::Load(saved) => Holder::Node(saved.node),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attribute {
    FileMode,
    FileTime,
    DirMode,
}

/// One of a fixed number of files in a directory, and how often it has been renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat(pub u16, pub u32);

/// A file to which every node adds records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Log {
    Contended,
    /// It passes from node to node with its write token.
    Quiet,
    /// Its records are as long as an atomic append may be, and all nodes add theirs at once.
    Huge,
    /// Without `O_APPEND`: a writer takes a lock, asks for the size, writes there and unlocks.
    Locked,
}

impl Log {
    pub const ALL: [Self; 4] = [Self::Contended, Self::Quiet, Self::Huge, Self::Locked];

    pub fn record_len(self) -> usize {
        if self == Self::Huge { (1 << 20) - 4096 } else { 104 }
    }
}

/// A file that is rewritten over and over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum File {
    /// Written by one node, at a new size each time.
    Own(u32, Style),
    /// Overwritten in place by every node, always at one size.
    Shared(u8),
    /// One node's part of a file that all write at once, without locks. Neighbours share pages.
    Stripe(u32),
    /// One of the many that a stalled holder has open. Always one size.
    Hoarded(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Style {
    /// Overwritten and cut to size through a descriptor that stays open, then synced.
    Synced,
    /// Opened, overwritten, cut to size and closed.
    Closed,
    /// Opened with `O_TRUNC`, written and closed.
    Truncated,
    /// Written under another name, closed and renamed.
    Replaced,
    /// Overwritten and cut to size through an `O_DSYNC` descriptor that stays open.
    WrittenThrough,
    /// Overwritten through a shared mapping, always at one size, and synced with `msync`.
    Mapped,
}

impl Style {
    pub const ALL: [Self; 6] = [
        Self::Synced,
        Self::Closed,
        Self::Truncated,
        Self::Replaced,
        Self::WrittenThrough,
        Self::Mapped,
    ];

    /// Whether [`Op::Write`] does it all, and no seal follows.
    pub fn seals_itself(self) -> bool {
        matches!(self, Self::Replaced | Self::WrittenThrough | Self::Mapped)
    }
}

impl File {
    pub fn path(self) -> String {
        match self {
            Self::Own(node, style) => format!("files/{node}-{style:?}"),
            Self::Shared(index) => format!("files/shared-{index}"),
            Self::Stripe(_) => "files/striped".into(),
            Self::Hoarded(index) => format!("hoard/{}/{index}", index / HOARDED_PER_DIR),
        }
    }

    pub fn style(self) -> Style {
        if let Self::Own(_, style) = self { style } else { Style::Closed }
    }

    pub fn holder(self) -> Holder {
        if let Self::Own(node, _) = self { Holder::Node(node) } else { Holder::Anyone }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Range(pub LockFile, pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockFile {
    Ofd,
    Posix,
    Flock,
    /// One range that every node wants again as soon as it has let go, so that there is always a queue.
    Thronged,
    /// This node holds an OFD lock here nearly all the time, and the next node waits for it.
    Squatted(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Saved {
    pub node: u32,
    pub version: Version,
    pub size: u64,
}

/// A file in a hall: a directory to which all nodes add hundreds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guest {
    pub hall: u64,
    /// Its name, and its content.
    pub version: Version,
}

/// What a guest goes through, in order. None is ever made `Damaged`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Unborn,
    Empty,
    Short,
    Long,
    Gone,
    Damaged,
}

/// Two directories and a few names, in use for a short time. Each is searched on its own, which
/// bounds the number of unanswered calls that a search must try.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arena {
    /// A hot arena changes too fast to be cached. A cool one is cached between changes.
    pub hot: bool,
    pub lane: u32,
    pub period: u64,
}

impl fmt::Debug for Arena {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", if self.hot { "hot" } else { "cool" }, self.lane, self.period)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dir {
    /// One of the arena's two, reached by path.
    Fixed(u8),
    /// A directory that comes and goes, reached through a descriptor.
    Inode(u64),
}

/// A name in a directory. [`Place::SUBDIR`] is always a directory, and the others never are.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place(pub Dir, pub char);

impl Place {
    pub const SUBDIR: char = 'd';
    pub const FILES: [char; 2] = ['a', 'b'];
}

impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Dir::Fixed(dir) => write!(f, "{dir}/{}", self.1),
            Dir::Inode(inode) => write!(f, "#{inode}/{}", self.1),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum NameOp {
    /// `open` with `O_EXCL`, or `mkdir`.
    Create(Place),
    /// `unlink` or `rmdir`.
    Remove(Place),
    Link {
        inode: u64,
        to: Place,
    },
    Rename {
        from: Place,
        to: Place,
        mode: RenameMode,
    },
    Lookup(Place),
    /// POSIX does not make a listing atomic, but `docs/semantics.md` does for small directories.
    List(Dir),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

impl NameOp {
    /// The errno as an answer about names, or `None` if it means that the call failed.
    pub fn refusal(self, errno: i32) -> Option<i32> {
        let by_descriptor = |dir| matches!(dir, Dir::Inode(_));
        let uses_descriptor = match self {
            Self::Create(at) | Self::Remove(at) | Self::Lookup(at) => by_descriptor(at.0),
            Self::Rename { from, to, .. } => by_descriptor(from.0) || by_descriptor(to.0),
            Self::List(dir) => by_descriptor(dir),
            Self::Link { .. } => true,
        };
        match errno {
            libc::ENOENT | libc::EEXIST | libc::ENOTEMPTY | libc::EINVAL => Some(errno),
            // As on NFS: what the descriptor named has been removed by another node.
            libc::ESTALE if uses_descriptor => Some(libc::ENOENT),
            _ => None,
        }
    }
}
