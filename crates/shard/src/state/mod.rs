//! The replicated state machine: everything about a shard that outlives its leader.
//!
//! Nothing here reads a clock or talks to anyone. The leader runs the same code twice: once as a
//! rehearsal, to learn what a change needs and whose tokens it touches, and once from the log,
//! where it takes effect only if those needs were met (I2).

pub mod acl;
mod attributes;
mod backlog;
pub mod change;
pub mod clones;
mod content;
mod cuts;
pub mod draft;
mod eras;
pub mod events;
pub mod extents;
pub mod feed;
pub mod fixes;
mod forfeits;
mod forgetting;
mod growth;
pub mod inode;
pub mod intents;
pub mod links;
pub mod locks;
mod namespace;
pub mod owners;
mod past;
pub mod projects;
pub mod promises;
mod reading_past;
pub mod reclaim;
pub mod records;
pub mod sessions;
mod snapshots;
pub mod steps;
#[cfg(test)]
mod tests;
mod work;

use baton_consensus::{Key, Machine, Table};
use baton_wire::{
    ChunkId, Ino, NodeId, ProjectId, SessionId, ShardId, Since, TrioId,
    fs::{Caller, Kind, Timestamp},
    token::WriteToken,
};
use serde::{Deserialize, Serialize};

use self::{
    change::{Order, Receipt},
    draft::Draft,
    fixes::Mending,
    inode::Inode,
    intents::{Prepare, TxnId},
    owners::Owner,
    records::Records,
    sessions::Expired,
};

/// One entry of a shard's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Makes the root directory, unless it exists.
    MakeRoot { now: Timestamp },
    /// A mount's change. If it crosses shards, this entry is also the transaction's decision.
    Change(Box<Order>),
    /// Promises this shard's part of another shard's transaction.
    Prepare(Box<Prepare>),
    /// Ends a prepared transaction. It commits only if it was prepared at the index `commit`.
    Finish {
        txn: TxnId,
        commit: Option<u64>,
        /// As in the [message](crate::peer::Finish).
        #[serde(with = "Since::<6>")]
        expiry: u64,
    },
    /// Every participant has finished these transactions.
    Forget { txns: Vec<TxnId> },
    /// Refuses all further changes by the sessions that expired up to the number `through`.
    Fence {
        through: u64,
        sessions: Vec<Expired>,
        /// The numbers of all the snapshots in the map that has reached `through`, in order.
        #[serde(with = "Since::<6>")]
        snapshots: Vec<u64>,
        /// That map's floor under forgotten nodes.
        #[serde(with = "Since::<6>")]
        forgotten_through: Option<NodeId>,
        #[serde(with = "Since::<7>")]
        outstayers: forgetting::Outstayers,
    },
    /// Passes on the tokens and locks of the sessions that expired up to the number `through`.
    Settle { through: u64 },
    /// Takes a write token from a holder that makes no progress.
    Seize { token: WriteToken },
    /// Lets a waiter pass the others in a lock's queue.
    Overtake { ino: Ino, ticket: u64 },
    /// Restarts the grace period of these orphans.
    Spare { inos: Vec<Ino> },
    /// Removes orphans that no mount has open. Their extents go at the next `Reap`.
    Discard { inos: Vec<Ino> },
    /// Reclaims some of the orphans that have waited since the index `through`, or longer.
    Reap { through: u64 },
    /// The stores have been told of the garbage up to and including this.
    Collected { index: u64, chunk: ChunkId },
    /// Makes sure that none of these chunks can be committed, unless it already is.
    Condemn { chunks: Vec<ChunkId> },
    /// Lets the next leader show at once whatever has not changed since the index `through`.
    Calm { through: u64 },
    /// Ends the promises that withhold these inodes from a mount, and perhaps others.
    Lift { inos: Vec<Ino> },
    /// Removes up to `limit` more of the extents that a large change of this file has left.
    Cut { ino: Ino, limit: usize },
    /// Makes sure that no chunk of this trio with a lower `seq` can be committed, unless it already is.
    RaiseTrioFloor { trio: TrioId, floor: u64 },
    /// Gives a file's pages to a session. Their last owner has `yielded` them all, or has been released.
    Own { ino: Ino, session: SessionId, number: u64, yielded: Option<Owner> },
    /// The session has no pages left of its claims up to this number.
    Disown { ino: Ino, session: SessionId, number: u64 },
    /// An operator's repair of a name or a link count.
    Mend(Box<Mending>),
    /// Promises to withhold a file from a mount that has closed it.
    Withhold { ino: Ino, promise: promises::Promise },
    /// Removes some of the versions that only dropped snapshots had.
    Prune,
    /// Makes or goes on filling a clone of an inode of a snapshot.
    Clone(clones::Cloning),
    /// Gives a clone a name. If that crosses shards, this entry is also the transaction's decision.
    Graft(Box<clones::Grafting>),
    /// As `Reap`, for these places in the queue.
    ReapSome { orphans: Vec<(u64, Ino)> },
    /// Follows the map's quotas.
    SetTops(projects::Tops),
    /// Hands a directory's project down to more of what it names, up to the cookie `through`.
    Recount { dir: Ino, recount: projects::Recount, through: u64 },
    /// Does that for a directory of another shard.
    Transfer(projects::Transfer),
    /// Tells later leaders what to keep for an absent mount. It is used from level 8.
    NoteAbsence { node: NodeId, absence: Option<reclaim::Absence> },
    /// Follows the map, from level 9.
    BarAcls(acl::Bar),
    /// From level 9: drops up to this many of the feed's oldest pages, until it has no more than `bytes`.
    TrimFeed { bytes: u64, pages: usize },
}

impl Command {
    /// The session whose fence would stop it.
    pub fn author(&self) -> Option<SessionId> {
        match self {
            Self::Change(order) => Some(order.session),
            Self::Prepare(prepare) => Some(prepare.session),
            Self::Own { session, .. } => Some(*session),
            _ => None,
        }
    }
}

#[cfg(test)]
impl Command {
    pub fn fence(through: u64, sessions: Vec<Expired>, snapshots: Vec<u64>) -> Self {
        Self::Fence {
            through,
            sessions,
            snapshots,
            forgotten_through: None,
            outstayers: Default::default(),
        }
    }
}

/// What the leader learns from an applied command.
#[derive(Debug, Default)]
pub struct Outcome {
    /// None if the change has not taken effect, because something moved since its rehearsal.
    pub receipt: Option<Receipt>,
    /// Inodes that lost a writer, a claim or a cut.
    pub freed: Vec<Ino>,
    pub left_cut: bool,
    /// Something that quotas go by has changed.
    pub recharged: bool,
    /// Recounts of these directories have begun, each from one project to another.
    pub shifts: Vec<(Ino, (ProjectId, ProjectId))>,
    /// Tickets that left a lock's queue.
    pub served: Vec<u64>,
}

/// The state machine of one shard.
pub struct ShardMachine(pub ShardId);

impl Machine for ShardMachine {
    type Command = Command;
    type Outcome = Outcome;

    fn apply(&self, table: &Table, index: u64, command: Command) -> Outcome {
        let mut draft = Draft::new(Records::of(table), self.0, index);
        match command {
            Command::MakeRoot { now } => make_root(&mut draft, now),
            Command::Change(order) => change::apply(&mut draft, &order),
            Command::Prepare(prepare) => intents::prepare(&mut draft, *prepare),
            Command::Finish { txn, commit, expiry } => {
                return intents::finish(draft, txn, commit, expiry);
            }
            Command::Forget { txns } => intents::forget(draft.records, &txns),
            Command::Fence { through, sessions, snapshots, forgotten_through, outstayers } => {
                snapshots::follow(draft.records, &snapshots, through);
                sessions::fence(&draft, through, &sessions);
                if let Some(floor) = forgotten_through {
                    forgetting::forget(&mut draft, floor, &outstayers);
                }
            }
            Command::Settle { through } => sessions::settle(&mut draft, through),
            Command::Seize { token } => content::seize(&mut draft, token),
            Command::Overtake { ino, ticket } => locks::overtake(&mut draft, ino, ticket),
            Command::Spare { inos } => reclaim::spare(&mut draft, &inos),
            Command::Discard { inos } => reclaim::discard(&mut draft, &inos),
            Command::Reap { through } => reclaim::reap(&mut draft, through),
            Command::ReapSome { orphans } => reclaim::reap_some(&mut draft, &orphans),
            Command::Collected { index, chunk } => reclaim::collected(draft.records, index, chunk),
            Command::Condemn { chunks } => reclaim::condemn(draft.records, &chunks),
            Command::RaiseTrioFloor { trio, floor } => draft.records.raise_trio_floor(trio, floor),
            Command::Calm { through } => draft.records.set_calm_through(through),
            Command::Lift { inos } => promises::lift(&mut draft, &inos),
            Command::Withhold { ino, promise } => promises::withhold(&mut draft, ino, promise),
            Command::Own { ino, session, number, yielded } => {
                owners::own(&mut draft, ino, session, number, yielded)
            }
            Command::Disown { ino, session, number } => {
                owners::disown(&mut draft, ino, session, number)
            }
            Command::Mend(mending) => fixes::apply(&mut draft, &mending),
            Command::Cut { ino, limit } => cuts::go_on(&mut draft, ino, limit),
            Command::Clone(cloning) => clones::make(&mut draft, cloning),
            Command::Graft(grafting) => clones::apply_graft(&mut draft, &grafting),
            Command::SetTops(tops) => projects::set_tops(&mut draft, &tops),
            Command::Recount { dir, recount, through } => {
                projects::recount(&mut draft, dir, recount, through)
            }
            Command::Transfer(transfer) => projects::transfer(&mut draft, transfer),
            Command::NoteAbsence { node, absence } => draft.records.set_absence(node, absence),
            Command::BarAcls(bar) => draft.records.advance_acl_bar(bar),
            Command::TrimFeed { bytes, pages } => feed::trim(draft.records, bytes, pages),
            Command::Prune => snapshots::prune(draft.records, index),
        }
        draft.commit()
    }

    fn refound(&self, table: &Table, index: u64, from: &[u8]) -> Option<Key> {
        eras::begin(Records::of(table), index, from).map(|next| Key::from_slice(next.as_slice()))
    }
}

fn make_root(draft: &mut Draft, now: Timestamp) {
    if draft.shard == Ino::ROOT.shard() && draft.records.inode(Ino::ROOT).is_none() {
        let root = Inode::new(Ino::ROOT, Kind::Dir, 0o755, Caller::default(), now);
        draft.add(Inode { attr: eras::reborn(draft, root.attr), ..root });
    }
}
