//! What `baton fsck`, `du`, `explain` and `top` ask of shards. Nothing here changes anything or grants a token.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Ino, SessionId, ShardId, Since, TrioId, call,
    fs::{Attr, ChunkRef, Entry, Lock, Name},
    quota::Amount,
    shard::Refusal,
};

/// Asks a shard's leader for the next page of all that it holds: inodes by number, then names, then
/// chunks, then snapshots' chunks, then transactions. Each page is read at one moment, but the shard goes on changing between pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub shard: ShardId,
    /// Empty at first, and then the previous page's `next`.
    pub from: Bytes,
}
call!(420, Shard, Scan => Result<Scanned, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scanned {
    pub records: Vec<Record>,
    /// `None` after the last page.
    pub next: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// An orphan has an `nlink` of 0.
    Inode(Attr),
    Name {
        dir: Ino,
        name: Name,
        entry: Entry,
    },
    /// An extent of this file names `len` bytes of this chunk, from `skip` on.
    Chunk {
        ino: Ino,
        chunk: ChunkRef,
        skip: u32,
        len: u32,
    },
    /// A transaction that is prepared here may yet change this inode, or a name of it. Or the inode is
    /// gone, and its extents are being reclaimed.
    Pending(Ino),
    /// As `Chunk`, for an extent that only snapshots have.
    Pinned {
        ino: Ino,
        chunk: ChunkRef,
        skip: u32,
        len: u32,
    },
}

/// Asks any replica for the index that it has applied, and a hash of its state at that index.
/// The reply is `None` if the node runs no replica of the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    pub shard: ShardId,
}
call!(421, Shard, Digest => Option<(u64, u64)>);

/// Has a node check a stretch of its shards' state file on the device, from this page on. A digest may
/// be made from caches, which hide rot. The reply is where to go on, or `None` at the end. A node that
/// finds damage stops, and may not reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyMetadata {
    pub from: u64,
}
call!(424, Shard, VerifyMetadata => Result<Option<u64>, Refusal>);

/// Asks a shard's leader who is using an inode. The reply is `None` if there is no such inode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explain {
    pub ino: Ino,
}
call!(205, Shard, Explain => Result<Option<Explanation>, Refusal>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    pub attr: Attr,
    /// Who may be buffering writes.
    pub writer: Option<SessionId>,
    /// How long others have been waiting for the writer.
    pub writer_awaited: Option<Duration>,
    /// Who may have pages that programs can store into, and whether another mount is waiting for them.
    pub owner: Option<SessionId>,
    pub is_owner_awaited: bool,
    /// Who may be caching it.
    pub readers: Vec<SessionId>,
    /// Those of the readers that a change is waiting for.
    pub recalled: Vec<SessionId>,
    /// It changes too often for tokens to pay, so every use goes to the leader.
    pub contended: bool,
    /// A transaction between shards is changing it.
    pub in_transaction: bool,
    pub locks: Vec<(SessionId, Lock)>,
    /// In the order in which they will be served, each with how long it has waited.
    pub waiters: Vec<(SessionId, Lock, Duration)>,
    /// The bytes that are stored in the shard itself.
    pub inline: u64,
    /// The bytes in each trio. Of a file with very many extents, only the first are counted.
    pub trios: Vec<(TrioId, u64)>,
}

/// Asks where an inode was last given a name, and for the name at a cookie within it. Repeated up
/// to the root, this gives a path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate {
    pub ino: Ino,
    pub cookie: Option<u64>,
}
call!(206, Shard, Locate => Result<Located, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Located {
    /// A directory and a cookie. It is a hint: that name may have been removed since.
    pub place: Option<(Ino, u64)>,
    pub child: Option<(Name, Entry)>,
    #[serde(with = "Since::<7>")]
    pub permissions: Option<Permissions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permissions {
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
    /// The access control list as Linux presents it, if it says more than the mode.
    pub acl: Option<Bytes>,
}

/// The most inodes that one request adds up, so that it holds up others briefly.
pub const SUM_MAX: usize = 1024;

/// From level 7: adds up what the next names after this cookie mean.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SumDirectory {
    pub dir: Ino,
    pub after: u64,
}
call!(282, Shard, SumDirectory => Result<Summed, Refusal>);

/// Adds up files that were [`elsewhere`](Summed::elsewhere).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumFiles {
    pub shard: ShardId,
    pub inos: Vec<Ino>,
}
call!(283, Shard, SumFiles => Result<Summed, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summed {
    /// On the first page, the directory's own.
    pub owner: Option<u32>,
    /// What each user's files take, apart from those in the lists below.
    pub owners: BTreeMap<u32, Amount>,
    /// The files with several names, and their owners.
    pub linked: Vec<(Ino, u32, Amount)>,
    pub directories: Vec<(Name, Ino)>,
    /// The files of other shards.
    pub elsewhere: Vec<Ino>,
    pub next: Option<u64>,
}

/// Asks a shard's leader what it is busy with. It counts only while it is being asked, so the first
/// second's replies are empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBusy {
    pub shard: ShardId,
}
call!(207, Shard, GetBusy => Result<Busy, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Busy {
    pub over: Duration,
    pub total: Tally,
    /// The busiest, first.
    pub inodes: Vec<(Ino, Tally)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub queries: u64,
    pub changes: u64,
    pub recalls: u64,
}

impl Tally {
    pub fn sum(&self) -> u64 {
        self.queries + self.changes + self.recalls
    }
}
