//! Who may have pages of a file that programs can store into (I10).
//!
//! Those may hold stores that nobody has heard of. So, like the write token, the right to them is logged,
//! and passes from a silent mount only when its session has been released.

use std::ops::Range;

use baton_wire::{Errno, Ino, SessionId, shard::Change};
use serde::{Deserialize, Serialize};

use super::{
    change::Order,
    draft::{Draft, Halt, Stall},
    records::Records,
};

pub const ALL: Range<u64> = 0..u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub session: SessionId,
    /// The claim since which its node has had the pages, and its latest.
    pub first: u64,
    pub number: u64,
}

/// This owner has no page with any of these bytes, and can get none without a later claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Yielded {
    pub owner: Owner,
    pub bytes: Range<u64>,
}

impl Records<'_> {
    pub fn owner(self, ino: Ino) -> Option<Owner> {
        self.inode(ino)?.owner.filter(|it| !self.is_released(it.session))
    }

    pub fn other_owner(self, ino: Ino, session: SessionId) -> Option<Owner> {
        self.owner(ino).filter(|it| it.session != session)
    }
}

/// The file whose bytes this changes, or lets its sender change without asking.
pub fn file_at_stake(change: &Change) -> Option<Ino> {
    match change {
        Change::Acquire { ino } | Change::Demand { ino } => Some(*ino),
        change => change.rewrites(),
    }
}

/// The bytes that it may change in a file of this size. The last page counts if the end moves.
pub fn bytes_at_stake(change: &Change, size: u64) -> Range<u64> {
    match change {
        Change::Write { extents, .. } => {
            let from = extents.iter().map(|it| it.offset).min().unwrap_or(0);
            from.min(size)..extents.iter().map(|it| it.end()).max().unwrap_or(0)
        }
        Change::Punch { from, to, .. } => *from..*to,
        Change::Append { .. } | Change::Grow { .. } => size..u64::MAX,
        _ => ALL,
    }
}

/// Stalls a change while another mount may have a page that it touches, and refuses the write-back of
/// pages that have passed to another node since they were read (I2).
pub fn check(draft: &mut Draft, order: &Order) -> Result<(), Halt> {
    let (Some(ino), session) = (file_at_stake(&order.change), order.session) else { return Ok(()) };
    let Ok(inode) = draft.load(ino) else { return Ok(()) };
    let (owner, writer, size) = (inode.owner, inode.writer, inode.attr.size);
    if let Change::Write { claim: Some(claim), .. } = order.change
        && !owner.is_some_and(|it| it.session.node == session.node && it.first <= claim)
    {
        return Err(Errno::IO.into());
    }
    let Some(owner) = owner.filter(|it| it.session != session) else { return Ok(()) };
    if draft.records.is_released(owner.session) {
        // The record has stayed for its node's next session, whose pages are now out of date.
        if owner.session.node != session.node {
            draft.amend(ino)?.owner = None;
            draft.forfeit(ino, owner.session);
        }
        return Ok(());
    }
    // The write token took all pages, and no claim has been granted since.
    let has_token = writer.is_some_and(|it| it.session == session);
    let wanted = bytes_at_stake(&order.change, size);
    let covers = |it: &Yielded| {
        it.owner == owner && it.bytes.start <= wanted.start && wanted.end <= it.bytes.end
    };
    match has_token || order.evidence.yielded.as_ref().is_some_and(covers) {
        true => Ok(()),
        false => Err(Stall::Owner.into()),
    }
}

/// It has no effect if the file has got a writer, or an owner other than the one that has `yielded` all.
pub fn own(draft: &mut Draft, ino: Ino, session: SessionId, number: u64, yielded: Option<Owner>) {
    let records = draft.records;
    let Some(inode) = records.inode(ino) else { return };
    if records.is_fenced(session)
        || records.other_writer(&inode, session).is_some()
        || records.other_owner(ino, session).is_some_and(|it| Some(it) != yielded)
        // A stray copy of an earlier claim must not let an earlier `Disown` end a later one.
        || inode.owner.is_some_and(|it| it.session == session && it.number > number)
    {
        return;
    }
    records.mark_author(session);
    let earlier = inode.owner.filter(|it| it.session.node == session.node);
    // The numbers start again when the machine does.
    let first = earlier.map_or(number, |it| it.first.min(number));
    draft.displace(ino, inode.owner.map(|it| it.session));
    if let Ok(inode) = draft.amend(ino) {
        inode.owner = Some(Owner { session, first, number });
    }
}

pub fn disown(draft: &mut Draft, ino: Ino, session: SessionId, number: u64) {
    let ends = |it: Owner| it.session == session && it.number <= number;
    if draft.records.owner(ino).is_some_and(ends)
        && let Ok(inode) = draft.amend(ino)
    {
        inode.owner = None;
    }
}
