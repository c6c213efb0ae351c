//! What a mount asks of a shard's leader.
//!
//! Until the notice of its term has settled, a leader changes nothing, and shows only inodes that
//! its predecessor had logged as calm: their last change was applied there and was in its sender's
//! caches. So a mount that is inside its window and has heard of no later term knows that no later
//! leader has shown anyone anything newer, and can believe an answer that no quorum confirmed.
//! The exception is what the log promises to withhold from that very mount. No leader answers it
//! about those things without a quorum's recent word, so a new one need not wait for it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ChunkId, Errno, Ino, NodeId, SessionId, ShardId, TrioId, call, cast,
    fs::{
        Attr, Caller, ChunkRef, Data, Entry, Extent, Layout, Lock, Name, NewInode, RenameMode,
        SetAttr, Strip, Times, Timestamp, XattrMode,
    },
    times::Written,
    token::{Lasting, Stamp, Token, WriteToken},
};

/// The most entries in one [`Page`].
pub const PAGE_ENTRIES: usize = 512;
/// A lookup in a directory with at most this many entries may be answered with all of them.
pub const SMALL_DIRECTORY: usize = 128;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub session: SessionId,
    pub shard: ShardId,
    /// The highest expiry number that the sender knows. The shard logs those fences first (I3).
    pub expiry: u64,
    /// The session's changes to this shard below this number are answered or abandoned. The shard
    /// forgets their outcomes, and refuses any that arrives late (I6).
    pub done_below: u64,
    /// Those below this number are refused as well, unless they are
    /// [buffered](Change::is_buffered): the sender never gives up on those.
    pub abandoned_below: u64,
    /// The sender's caches, the kernel's included, reflect its own changes below this number.
    ///
    /// A mount keeps its tokens through its own changes. From the moment that such a change is
    /// proposed until this number passes it, the leader recalls those tokens before it shows the
    /// same things to another session (I4).
    pub seen_below: u64,
}

/// Asks without changing anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub header: Header,
    /// The sender is outside its window: confirm leadership with a quorum, and grant nothing.
    pub confirm: bool,
    pub query: Query,
}
call!(200, Shard, Ask => Result<Answer, Refusal>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Gives [`Facts::names`] for this name, and the inode's view if it is on this shard. With
    /// `whole`, a small quiet directory also gives its [`Facts::page`].
    Lookup { dir: Ino, name: Name, whole: bool },
    /// Gives the inode's view as committed. It never waits for a writer.
    Stat { ino: Ino },
    /// The same from a mount that keeps passing through a directory without changing it. It gets
    /// [`Token::Inode`] however busy the directory is, unless a change is under way.
    Frequent { dir: Ino },
    /// `Stat` of a directory that a walk is about to go through. A small quiet one also gives its
    /// [`Facts::page`], which spares the lookup that would come next.
    Enter { dir: Ino },
    /// Recalls another session's write token, then gives a view whose layout starts at `offset`
    /// and covers at least one byte. The leader bounds how far beyond `len` it reaches.
    Read { ino: Ino, offset: u64, len: u64 },
    /// `Read` from the file's start, or with no `len` `Stat`, for a handle that can be mapped.
    Open { ino: Ino, len: Option<u64> },
    /// Gives the [`Facts::page`] of entries whose cookies exceed `after`. Unless it is to have
    /// `names_only`, their tokens and views come too.
    List { dir: Ino, after: u64, names_only: bool },
    /// Gives the inode's view and [`Detail::Xattrs`].
    Xattrs { ino: Ino },
    /// Gives [`Detail::Conflict`], once the tickets in `after` have left the queue.
    TestLock { ino: Ino, lock: Lock, after: Vec<u64> },
    /// Succeeds once the session's queued lock with this ticket is no longer waiting, or before that
    /// with [`Detail::GrantedEarly`]. The inode's view comes too if it is granted.
    AwaitLock { ino: Ino, ticket: u64 },
    /// Restarts the grace period of those that are orphans, and gives them.
    KeepAlive { inos: Vec<Ino> },
    /// Names the sender's open files to a leader that has not heard of them, or has revoked it.
    Watch { inos: Vec<Ino> },
    /// Succeeds once no other mount's kernel can show less than this version of the file's content.
    Settle { ino: Ino, version: u64 },
    /// Gives back read tokens that were granted at or before their stamps. With none, it just
    /// delivers the header.
    Return { tokens: Vec<(Token, Stamp)> },
    /// Sends a [`Push`](crate::token::Push) to the other mounts that have had the inode lately, and
    /// succeeds once those that answer have done it.
    Push { ino: Ino, what: Lasting },
    /// Succeeds once the log names the sender as the file's owner: the only mount that may have pages
    /// of it that programs can store into. That lasts until another claims it, or the session ends.
    Claim { ino: Ino, number: u64 },
    /// Ends that, unless the sender has made a claim with a higher number.
    Disown { ino: Ino, number: u64 },
}

/// Changes something, at most once. A retry repeats `seq`, which counts from 1 per session and
/// shard, and gets the first outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub header: Header,
    pub seq: u64,
    pub change: Change,
}
call!(201, Shard, Submit => Result<Answer, Refusal>);

/// A change goes to the shard of its first inode. Its answer has a view of every inode, and the
/// meaning of every name, that it changed *on that shard*. The sender's tokens on other shards
/// are recalled like anyone else's if they are for inodes; for names, see [`Change::Rename`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Gives [`Detail::Made`]; `EEXIST` if the name is taken. `write` asks for the write token,
    /// whose number also [reserves an inode number](Ino::reserved_at). A file is given the `reserved`
    /// one, if any. The sender must never offer a number twice.
    Create { dir: Ino, name: Name, inode: NewInode, write: bool, reserved: Option<Ino> },
    /// Gives [`Detail::Made`].
    Link { dir: Ino, name: Name, ino: Ino },
    /// Unlink, or rmdir if `directory`. If a `victim` is given, it is `ESTALE` to remove anything
    /// else: the sender's kernel will take that directory for dead.
    Remove { dir: Ino, name: Name, directory: bool, victim: Option<Ino>, caller: Caller },
    /// Gives [`Detail::Renamed`]. The sender's kernel holds both directories locked and cannot
    /// drop names from them, so when `to_dir` is on another shard the sender first asks that shard
    /// to keep its tokens: `to_seq` is a number drawn from its sequence there, which that shard
    /// treats as the sender's own change for [`Header::seen_below`].
    Rename {
        dir: Ino,
        name: Name,
        to_dir: Ino,
        to_name: Name,
        to_seq: u64,
        mode: RenameMode,
        /// As in [`Change::Remove`]: what must be replaced, if anything is to happen.
        victim: Option<Ino>,
        /// What the two names must mean, if the sender's kernel will move that meaning to the other
        /// name with a lifetime still running. Otherwise the rename gives `ESTALE`.
        cached: [Option<Ino>; 2],
        caller: Caller,
    },
    /// Setting the size, the mtime or a set-id bit recalls another session's write token.
    SetAttr { ino: Ino, set: SetAttr },
    /// No `value` removes the attribute. `owner` is as in [`SetAttr`]. Giving capabilities recalls
    /// another session's write token.
    SetXattr { ino: Ino, name: Bytes, value: Option<Bytes>, mode: XattrMode, owner: Option<u32> },
    /// Gives [`Detail::Acquired`], after recalling all other sessions' tokens for the file.
    Acquire { ino: Ino },
    /// The same, but it is granted even if the file has rival writers.
    Demand { ino: Ino },
    /// Gives write tokens back. Numbers that are not the current ones are ignored.
    Release { tokens: Vec<WriteToken> },
    /// Lays extents over the file, in order, and grows it to cover them.
    ///
    /// They are written through, after recalling any other holder. Mounts now send no `token`, `release`
    /// or `times`. Those mean what they do in [`Change::Flush`], and remain for the logs of disk format 4.
    Write {
        ino: Ino,
        extents: Vec<Extent>,
        mtime: Timestamp,
        times: Option<Times>,
        token: Option<u64>,
        release: bool,
        strip: Strip,
    },
    /// Writes at the end of the file, after recalling any other holder. Gives [`Detail::Appended`].
    Append { ino: Ino, data: Data, strip: Strip },
    /// Makes `from..to` a hole, keeping the size. Recalls like a write.
    Punch { ino: Ino, from: u64, to: u64, strip: Strip },
    /// Grows the file to `size` if it is smaller. Recalls like a write.
    Grow { ino: Ino, size: u64, strip: Strip },
    /// Stores the same bytes in fewer extents. `EAGAIN` if anything but an append has happened
    /// since `content_version`. No version changes and nothing is recalled.
    Compact { ino: Ino, content_version: u64, extent: Extent },
    /// Takes, converts or releases a lock. On a conflict: `EAGAIN`, or with `wait`
    /// [`Detail::Queued`]. Waiters are served in order, by the entry that frees their range.
    Lock { ino: Ino, lock: Lock, wait: bool, handoff: Handoff },
    /// Leaves the queue. Gives [`Detail::Cancelled`], or nothing if the lock was granted first.
    CancelLock { ino: Ino, ticket: u64 },
    /// Lays the extents of `count` buffered writes over the file, and gives it the times that their mount
    /// has shown. Both versions advance by `count`, which tells that mount whether a view has them.
    ///
    /// `EIO` unless the session still holds `token`, and `release` gives it back; `EAGAIN` if a chunk has
    /// been condemned, and must be stored anew. `times` are set afterwards, as by `tar` and `cp -p`, which
    /// saves them a commit.
    Flush {
        ino: Ino,
        extents: Vec<Extent>,
        count: u32,
        written: Written,
        times: Option<Times>,
        token: u64,
        release: bool,
        strip: Strip,
    },
}

/// What lets a waiter have a lock before the unlock that frees it has been logged. See
/// `journal/passing-a-lock-early.md`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    /// The unlock is *final*: its owner has no other request under way for the file, and makes none
    /// until this one or a repeat of it has succeeded. The number is the latest term that the sender
    /// knows, since an earlier leader may not have seen all of the owner's earlier requests.
    pub final_in: Option<u64>,
    /// The sender's tickets that were granted early. The request waits until they have left the queue.
    pub after: Vec<u64>,
}

impl Change {
    /// The file whose bytes or size it may change.
    pub fn rewrites(&self) -> Option<Ino> {
        match self {
            Self::Write { ino, .. }
            | Self::Flush { ino, .. }
            | Self::Append { ino, .. }
            | Self::Punch { ino, .. }
            | Self::Grow { ino, .. } => Some(*ino),
            Self::SetAttr { ino, set } => set.size.map(|_| *ino),
            _ => None,
        }
    }

    /// Whether it commits writes whose calls have returned. Its write token orders it against
    /// everything else, so it may land however late.
    pub fn is_buffered(&self) -> bool {
        matches!(self, Self::Flush { .. } | Self::Write { token: Some(_), .. })
    }
}

/// The ticket that a session's change gets if it is a lock that has to wait. Its sender can work
/// that out, and so cancel a request that was never answered.
pub fn ticket(session: SessionId, seq: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&crate::encode(&(session, seq)))
}

/// Why there is no answer. None of these says whether an earlier attempt took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Try there, or wherever the map says.
    NotLeader(Option<NodeId>),
    /// The leader has held the request for `timing::HOLD` and is still at it. Ask again at once.
    Working,
    /// The leader cannot make progress: it is new, or cut off. Ask again shortly.
    Unavailable,
    /// The session has expired.
    Fenced,
    /// As `Working`, and a change that takes many entries has gone further meanwhile. Such a change
    /// always ends, so this counts as progress however often it is said.
    Advancing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub stamp: Stamp,
    /// The highest expiry number that the shard has logged.
    pub expiry: u64,
    /// The leader's clock.
    pub now: Timestamp,
    /// An inode that no longer exists gives `ESTALE`.
    pub outcome: Result<Detail, Errno>,
    pub facts: Facts,
}

/// The state at the answer's stamp. For a repeated change that is the state now, not then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    pub views: Vec<View>,
    pub names: Vec<Binding>,
    pub page: Option<Page>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub attr: Attr,
    /// Always there for [`Query::Read`] and for a symlink that was asked about. Otherwise it is
    /// there if it is whole and small, and no other session has the write token.
    pub layout: Option<Layout>,
    /// [`Token::Inode`] comes with it. Never while another session has the write token.
    pub granted: bool,
    /// [`Token::Access`] comes with it, as it does for a directory that is too busy for the other.
    pub grants_access: bool,
    /// The file's write tokens with lower numbers have ended. Their holders may not know that, and
    /// must not lay what they still have buffered over this view: others may have written since.
    pub write_floor: u64,
    /// In the answer to a change: another mount may have the file open. See [`Query::Settle`].
    pub is_watched: bool,
    /// Another mount owns the file's pages, so a change may have to wait for it.
    pub is_mapped: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    pub dir: Ino,
    pub name: Name,
    pub entry: Option<Entry>,
    /// [`Token::Name`] comes with it.
    pub granted: bool,
}

/// Part of a directory, in cookie order. The directory's own view is among [`Facts::views`], and
/// so are those of the entries on this shard that could be granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub dir: Ino,
    pub after: u64,
    pub entries: Vec<Listed>,
    /// No entry follows these.
    pub last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub name: Name,
    pub entry: Entry,
    /// [`Token::Name`] comes with it.
    pub granted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    Done,
    /// The inode as the change left it, whichever shard it is on.
    Made {
        attr: Attr,
        write: Option<WriteToken>,
    },
    /// `moved` now has the new name. `other` had it before.
    Renamed {
        moved: Entry,
        other: Option<Entry>,
    },
    /// `None`: the file has rival writers, so write through.
    Acquired(Option<WriteToken>),
    /// `compact` asks this one appender to move that inline range of the file into a chunk.
    Appended {
        offset: u64,
        compact: Option<(u64, u64)>,
    },
    Xattrs(Vec<(Bytes, Bytes)>),
    /// A lock that stands in the way, and its holder. Its pid is 0 if that is another node.
    Conflict(Option<(SessionId, Lock)>),
    Queued {
        ticket: u64,
    },
    Cancelled,
    /// The lock's holder has let go for good, and whatever happens the log will give it to this
    /// waiter next. See [`Handoff::after`].
    GrantedEarly,
    /// Those files of a keep-alive that have no name.
    Orphans(Vec<Ino>),
}

/// A store asks which of these long-stored chunks are garbage. Before it names one, the shard
/// logs that the chunk's session can never commit it or any earlier new chunk (I7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Condemn {
    pub shard: ShardId,
    pub chunks: Vec<ChunkId>,
}
call!(202, Shard, Condemn => Result<Vec<ChunkId>, Refusal>);

/// A store asks for the next page of the trio's chunks that this shard's files name. The shard has
/// no index by trio, so it reads through all its chunks, and most pages are empty.
///
/// First it logs that it takes no new chunk of the trio that was begun with an older map than the
/// store's. Any other needs the store's own acknowledgement, so no later commit can add to the list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNamed {
    pub shard: ShardId,
    pub trio: TrioId,
    /// The store is a member of the trio in this version of the map.
    pub map_version: u64,
    pub after: Option<ChunkId>,
}
call!(423, Shard, ListNamed => Result<Named, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Named {
    pub chunks: Vec<ChunkRef>,
    /// What to go on after. `None` on the last page.
    pub next: Option<ChunkId>,
}

/// A mount that cannot reach a leader sends this to another member of the shard, which passes it
/// on. The leader's recalls then take a detour too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detour {
    pub leader: NodeId,
    pub request: Request,
}
call!(203, Shard, Detour => Result<Answer, Refusal>);

/// A mount tells a shard's members that the leader is late with an answer. They call it themselves,
/// so that a silent death is noticed before an election timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub shard: ShardId,
}
cast!(204, Doubt);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Ask(Ask),
    Submit(Submit),
}

impl Request {
    pub fn header(&self) -> &Header {
        match self {
            Self::Ask(ask) => &ask.header,
            Self::Submit(submit) => &submit.header,
        }
    }
}

impl From<Ask> for Request {
    fn from(ask: Ask) -> Self {
        Self::Ask(ask)
    }
}

impl From<Submit> for Request {
    fn from(submit: Submit) -> Self {
        Self::Submit(submit)
    }
}

/// A node that is about to stop tells its own shard role to hand over the shards that it leads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ResignShards;
call!(209, Shard, ResignShards => ());
