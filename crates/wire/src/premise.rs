//! The permissions by which a mount has allowed a change.
//!
//! On one machine a directory's lock joins the check to the change. Across machines only the log entry can.
//! The shard cannot see a caller's groups and capabilities, so the mount judges, and says by what.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Errno, Ino, Level, fs::Attr};

pub const LEVEL: Level = Level(8);
/// The outcome of a change whose premise no longer holds. Its sender judges it again, and tells no program.
pub const OUTDATED: Errno = Errno(libc::EKEYEXPIRED);
pub const ACCESS_LIST: &[u8] = b"system.posix_acl_access";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premise {
    pub ino: Ino,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// The [`digest`] of the access control list, if that had a say.
    pub list: Option<u64>,
    /// In a sticky directory, whose inode alone may lose its name.
    pub victims_owner: Option<u32>,
}

impl Premise {
    pub fn of(&Attr { ino, mode, uid, gid, .. }: &Attr) -> Self {
        Self { ino, mode, uid, gid, list: None, victims_owner: None }
    }

    pub fn holds_for(&self, attr: &Attr, xattrs: impl FnOnce() -> Vec<(Bytes, Bytes)>) -> bool {
        (self.mode, self.uid, self.gid) == (attr.mode, attr.uid, attr.gid)
            && self.list.is_none_or(|list| list == digest(access_list(&xattrs())))
    }
}

pub fn access_list(xattrs: &[(Bytes, Bytes)]) -> Option<&Bytes> {
    xattrs.iter().find(|(name, _)| name == ACCESS_LIST).map(|(_, list)| list)
}

pub fn digest(list: Option<&Bytes>) -> u64 {
    xxhash_rust::xxh3::xxh3_64(list.map_or(&[], |it| it))
}
