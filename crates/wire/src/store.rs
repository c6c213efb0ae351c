//! What mounts, shards and other stores ask of a store.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, NodeId, Since, TrioId, block::Blocks, call, fs::ChunkRef};

/// How many stores hold each chunk.
pub const COPIES: usize = 3;
/// The most chunks in one [`Inventory`].
pub const INVENTORY_MAX: usize = 4096;

/// Nothing names these chunks and nothing ever can (I7): a shard has logged that, or their writer
/// has abandoned them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteChunks {
    pub chunks: Vec<(TrioId, ChunkId)>,
}
call!(400, Store, DeleteChunks => ());

/// Stores the image that rides beside this message. A write counts when all three members'
/// receipts name the same epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutChunk {
    pub chunk: ChunkRef,
    /// A store that knows only an earlier epoch waits a little for this one.
    pub epoch: u64,
    /// It has buffered writes, and no trio has room but for the [overdraft](crate::room::overdraft).
    #[serde(with = "Since::<8>")]
    pub may_overdraw: bool,
}
call!(401, Store, PutChunk => Result<Receipt, PutRefusal>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The trio's epoch as the store knew it once the chunk was synced.
    pub epoch: u64,
    /// The bytes in all of the store's chunks.
    pub stored: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PutRefusal {
    #[error("it has too many writes waiting")]
    Busy,
    #[error("its disk is full")]
    Full,
    #[error("it takes no chunks for that trio")]
    WrongTrio,
    #[error("the bytes were damaged on the way, or the name is not the sender's to give")]
    Garbled,
    #[error("its disk has failed")]
    DiskFailed,
}

/// Asks for some blocks. Their image rides beside the reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlocks {
    pub blocks: Blocks,
    pub purpose: Purpose,
}
call!(402, Store, ReadBlocks => Result<Served, ReadRefusal>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A program is waiting. The store may answer [`ReadRefusal::AskPeer`].
    Program,
    /// A program is waiting, and a peer has let it down.
    Insist,
    Repair,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Served {
    /// Programs are using the store, so a repair should go gently.
    pub in_use: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadRefusal {
    Busy,
    /// This says something about the other copies only if the store is a `complete` member, and
    /// `epoch` is the trio's latest.
    Absent {
        epoch: u64,
        complete: bool,
    },
    /// This copy is bad. The store is repairing it.
    Damaged,
    /// Many nodes want these blocks, and that one asked earlier.
    AskPeer(NodeId),
}

/// Asks another mount for blocks that it has in memory, or is fetching. Their image rides beside
/// the reply, and is empty if it has not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BorrowBlocks {
    pub blocks: Blocks,
}
call!(406, Mount, BorrowBlocks => ());

/// Asks a mount whether it is waiting for the borrower to lend it these blocks, directly or through
/// others. It asks its own lender in turn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TraceLoan {
    pub blocks: Blocks,
    pub borrower: NodeId,
    /// How many mounts have passed this on.
    pub hops: u8,
}
call!(408, Mount, TraceLoan => bool);

/// Asks whether a complete member lacks the chunk, which nearly always means that it was deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsGone {
    pub chunk: ChunkRef,
}
call!(407, Store, IsGone => bool);

/// Asks whether a store is there. The reply is false if its disk has failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;
call!(403, Store, Ping => bool);

/// Asks after a chunk whose receipt is late, which costs the store far less than another copy would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TracePut {
    pub id: ChunkId,
}
call!(411, Store, TracePut => PutProgress);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PutProgress {
    /// The image has arrived, and will be answered.
    pub is_queued: bool,
    /// The disk has writes to do, and is getting them done.
    pub is_working: bool,
}

/// Asks whether a store vouches, at this moment, for every trio that it is a complete holder of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attest;
call!(410, Store, Attest => bool);

/// Lists a store's chunks of the trio in order, after sealing it at `epoch` if one is given.
///
/// Sealed, the store never again acknowledges a write at an earlier epoch, even after a restart.
/// So the list has every chunk that it ever will have acknowledged at one. The reply is `None` if
/// it cannot promise that yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChunks {
    pub trio: TrioId,
    pub epoch: Option<u64>,
    pub after: Option<ChunkId>,
}
call!(404, Store, ListChunks => Option<Inventory>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub chunks: Vec<Stored>,
    /// No chunk follows these.
    pub last: bool,
    pub coverage: Coverage,
}

/// How many of a trio's chunks a store has, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coverage {
    /// By its own map, it is not a complete holder.
    Some,
    /// It is a complete holder, but its disk has lost files that may have been of this trio.
    AllButLost,
    /// It is a complete holder, but its disk may be older than it knows.
    All,
    /// It has also compared lists since it started, so no other holder's can add anything.
    Compared,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub chunk: ChunkRef,
    /// Seconds since it arrived, or since the store started if that is less.
    pub age: u32,
    /// The store knows that this copy is bad.
    pub is_damaged: bool,
}

/// Reads these chunks from the disk and verifies them. The store repairs those that it should have
/// and finds bad or absent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyChunks {
    pub chunks: Vec<ChunkRef>,
}
call!(405, Store, VerifyChunks => Vec<Condition>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Good,
    Damaged,
    Absent,
    /// The store was short of memory or descriptors, which says nothing about the copy.
    Unknown,
}

/// A store that has left a trio asks a member for leave to drop these chunks. The member reads its
/// copies from the device, and soon fetches those that it lacks, from the sender if need be.
///
/// The reply is `None` unless the store is a member at this very epoch once it has read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOver {
    pub trio: TrioId,
    pub epoch: u64,
    pub chunks: Vec<ChunkRef>,
}
call!(409, Store, HandOver => Option<Vec<Custody>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Custody {
    Verified,
    /// It has been deleted, so nothing can name it.
    Garbage,
    Lacking,
}
