//! What `baton fsck` asks of shards. Nothing here changes anything or grants a token.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Ino, ShardId, call,
    fs::{Attr, ChunkRef, Entry, Name},
    shard::Refusal,
};

/// Asks a shard's leader for the next page of all that it holds, in any fixed order. Each page is
/// read at one moment, but the shard goes on changing between pages.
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
    /// An extent of this file names this chunk.
    Chunk {
        ino: Ino,
        chunk: ChunkRef,
    },
}

/// Asks any replica for the index that it has applied, and a hash of its state at that index.
/// The reply is `None` if the node runs no replica of the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    pub shard: ShardId,
}
call!(421, Shard, Digest => Option<(u64, u64)>);
