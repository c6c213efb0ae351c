//! Bringing files back from a snapshot.
//!
//! Each is first made as a *clone*: a new inode on the original's shard, which shares its chunks and has no
//! name. It is an orphan until it is grafted into the tree, so a restore that is cut short leaks nothing.
//! Both requests may be repeated, and need no session.

use serde::{Deserialize, Serialize};

use crate::{
    Errno, Ino, call,
    fs::{Attr, Entry, Name, Timestamp},
    shard::Refusal,
};

/// A clone has this version until it is given a name.
pub const FIRST_VERSION: u64 = 1;

impl Attr {
    /// Any other orphan has had a name, and so has a later version.
    pub fn is_unnamed_clone(&self) -> bool {
        (self.nlink, self.version) == (0, FIRST_VERSION)
    }
}

/// Makes a clone, or gives the `clone` of an earlier reply more of its extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeClone {
    /// Copies of one request have the same.
    pub nonce: u64,
    pub snapshot: u64,
    pub original: Ino,
    pub clone: Option<Ino>,
}
call!(272, Shard, MakeClone => Result<Result<Cloned, Errno>, Refusal>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cloned {
    pub ino: Ino,
    pub is_whole: bool,
}

/// It succeeds if the name then means that inode, and gives `EEXIST` if it means another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeGraft(pub Graft);
call!(273, Shard, MakeGraft => Result<Result<(), Errno>, Refusal>);

/// A new name for a whole clone. A shard logs it as it was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Graft {
    pub dir: Ino,
    pub name: Name,
    pub entry: Entry,
    pub source: Source,
    /// For a directory that is being restored itself, the mtime to leave it with. If it has another,
    /// somebody else has changed it, which gives `ESTALE`.
    pub dir_mtime: Option<Timestamp>,
}

/// Either way a late copy of the request finds that this is no longer so, and does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// The clone has been given this many names, and has not been changed otherwise.
    Links(u32),
    /// It has this name in the same directory, and loses that.
    Name(Name),
}
