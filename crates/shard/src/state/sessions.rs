//! What a shard remembers of sessions: fences, and the outcomes that a retry must get again.
//!
//! An expiry costs at most two small entries however much the session held. The fence stops its changes at
//! once. When the notice has settled the session is *released*, and from then on its write tokens
//! and locks are ignored wherever they are found.

use baton_wire::{NodeId, SessionId, transient::QUIET_LEVEL};
use serde::{Deserialize, Serialize};

use super::{
    change::Receipt,
    draft::Draft,
    inode::{Inode, Writer},
    locks,
    records::{Key, Records, Space},
};

/// A session has expired, and so have its node's earlier ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Expired {
    pub session: SessionId,
    pub number: u64,
}

/// The expiry numbers up to which sessions are fenced, and released.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Expiries {
    pub fenced: u64,
    pub released: u64,
}

/// The incarnations up to which one node's sessions are fenced, and released.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fence {
    fenced: u32,
    released: u32,
    /// The number of the latest expiry.
    number: u64,
    /// Where the latest fence is in the log.
    index: u64,
    /// The earliest expiry that is not released. A node that keeps restarting always has a later
    /// one before this has settled.
    earliest: Option<Expired>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Floors {
    /// Changes below this number are refused.
    pub change: u64,
    /// So are those below this one, unless they are buffered. It is never the lower of the two.
    pub unbuffered: u64,
    /// New chunks below this number are refused.
    pub chunk: u64,
}

impl Records<'_> {
    pub fn expiries(self) -> Expiries {
        self.get(Space::Expiries.key()).unwrap_or_default()
    }

    pub fn is_fenced(self, session: SessionId) -> bool {
        !cfg!(sabotage = "fence")
            && (session.incarnation <= self.fence(session.node).fenced
                || self.has_forgotten(session.node))
    }

    pub fn is_released(self, session: SessionId) -> bool {
        session.incarnation <= self.fence(session.node).released || self.has_forgotten(session.node)
    }

    /// The index at which the node's latest expiry was logged.
    pub fn fenced_at(self, node: NodeId) -> u64 {
        self.fence(node).index
    }

    /// Who has the write token.
    pub fn writer(self, inode: &Inode) -> Option<Writer> {
        inode.writer.filter(|writer| !self.is_released(writer.session))
    }

    pub fn other_writer(self, inode: &Inode, session: SessionId) -> Option<Writer> {
        inode.writer.filter(|writer| writer.session != session).and_then(|_| self.writer(inode))
    }

    pub fn floors(self, session: SessionId) -> Floors {
        self.get(Space::Session.key().and_session(session)).unwrap_or_default()
    }

    pub fn set_floors(self, session: SessionId, floors: Floors) {
        self.put(Space::Session.key().and_session(session), &floors);
    }

    /// The sessions that may hold something here. A change leaves a receipt until it leaves floors.
    pub fn authors(self) -> Vec<SessionId> {
        let floors = self.under::<Floors>(Space::Session.key(), usize::MAX);
        let receipts = self.under::<Receipt>(Space::Receipt.key(), usize::MAX);
        let keys = floors.iter().map(|it| it.0).chain(receipts.iter().map(|it| it.0));
        keys.map(|key| key.session(0)).collect()
    }

    /// For an entry that gives the session something, and is not a change.
    pub fn mark_author(self, session: SessionId) {
        if self.table.level() >= QUIET_LEVEL && !self.has(Space::Session.key().and_session(session))
        {
            self.set_floors(session, Floors::default());
        }
    }

    pub fn receipt(self, session: SessionId, seq: u64) -> Option<Receipt> {
        if cfg!(sabotage = "duplicates") {
            return None;
        }
        self.get(receipt_key(session, seq))
    }

    fn fence(self, node: NodeId) -> Fence {
        self.get(fence_key(node)).unwrap_or_default()
    }
}

pub fn receipt_key(session: SessionId, seq: u64) -> Key {
    Space::Receipt.key().and_session(session).and(seq)
}

fn fence_key(node: NodeId) -> Key {
    Space::Fence.key().and(node.0.into())
}

/// Forgets the outcomes of the session's changes below `done_below`, and refuses those from now on.
pub fn retire(records: Records, session: SessionId, done_below: u64, abandoned_below: u64) {
    /// Up to this many keys are deleted blindly, which is cheaper than looking which exist.
    const FEW: u64 = 8;

    let floors = records.floors(session);
    let done_below = done_below.max(floors.change);
    let unbuffered = floors.unbuffered.max(done_below).max(abandoned_below);
    if (done_below, unbuffered) == (floors.change, floors.unbuffered) {
        return;
    }
    if done_below - floors.change <= FEW {
        (floors.change..done_below).for_each(|seq| records.delete(receipt_key(session, seq)));
    } else {
        records.clear(receipt_key(session, floors.change), receipt_key(session, done_below));
    }
    records.set_floors(session, Floors { change: done_below, unbuffered, ..floors });
}

pub fn fence(draft: &Draft, through: u64, sessions: &[Expired]) {
    let (records, index) = (draft.records, draft.index);
    for &expired @ Expired { session, number } in sessions {
        let fence = records.fence(session.node);
        if session.incarnation > fence.fenced {
            let earliest = fence.earliest.or(Some(expired));
            let fence = Fence { fenced: session.incarnation, number, index, earliest, ..fence };
            records.put(fence_key(session.node), &fence);
        }
    }
    let expiries = records.expiries();
    let fenced = expiries.fenced.max(through);
    records.put(Space::Expiries.key(), &Expiries { fenced, ..expiries });
}

pub fn settle(draft: &mut Draft, through: u64) {
    let records = draft.records;
    let expiries = records.expiries();
    let released = through.min(expiries.fenced).max(expiries.released);
    records.put(Space::Expiries.key(), &Expiries { released, ..expiries });
    for (key, fence) in records.under::<Fence>(Space::Fence.key(), usize::MAX) {
        let Some(earliest) = fence.earliest.filter(|it| it.number <= released) else { continue };
        let session = SessionId { incarnation: fence.fenced, ..earliest.session };
        let (last, earliest) = match fence.number <= released {
            true => (session, None),
            false => (earliest.session, Some(Expired { session, number: fence.number })),
        };
        records.put(key, &Fence { released: last.incarnation, earliest, ..fence });
        let first = SessionId { incarnation: 0, ..last };
        for space in [Space::Session.key(), Space::Receipt.key()] {
            records.clear(space.and_session(first), space.and_session(last).end());
        }
    }
    locks::serve_all(draft);
}
