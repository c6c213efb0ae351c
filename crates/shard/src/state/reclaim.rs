//! Giving space back: orphans, replaced chunks, and chunks that were never committed (I7).
//!
//! Both queues are ordered by log index. The leader alone knows how long ago an index was, so no
//! clock is stored, and a new leader starts every wait afresh.

use baton_wire::{ChunkId, Errno, Ino, NodeId, TrioId};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    extents, locks,
    records::{Key, Records, Space},
    sessions::Floors,
};

/// The most inodes and extents that one entry reclaims, so that it holds up other changes briefly.
pub const REAP_MAX: usize = 256;

/// A chunk that nothing has named since the log reached `index`.
#[derive(Clone, Copy, Debug)]
pub struct Garbage {
    pub index: u64,
    pub chunk: ChunkId,
    pub trio: TrioId,
}

/// What a mount had in use when it fell silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absence {
    /// When it is taken for dead, in seconds of the wall clock. Only releases below level 10 read it.
    pub until: i64,
    pub inos: Vec<Ino>,
    /// How much longer it was to be awaited when this was logged.
    #[serde(with = "baton_wire::Since::<10>")]
    pub left: Option<std::time::Duration>,
}

impl Records<'_> {
    pub fn absences(self) -> impl Iterator<Item = (NodeId, Absence)> {
        let all = self.under(Space::Absence.key(), usize::MAX).into_iter();
        all.map(|(key, absence)| (NodeId(key.number(0) as _), absence))
    }

    pub fn set_absence(self, node: NodeId, absence: Option<Absence>) {
        let key = Space::Absence.key().and(node.0.into());
        match absence {
            Some(absence) => self.put(key, &absence),
            None => self.delete(key),
        }
    }

    /// The first `limit` orphans behind `after` that have waited since the index `through`, or
    /// longer. Each comes with the index at which it began to.
    pub fn orphans(self, after: (u64, Ino), through: u64, limit: usize) -> Vec<(u64, Ino)> {
        let (from, to) = (orphan_key(after.0, after.1).next(), Space::Orphan.key().and(through));
        let orphans = self.scan::<()>(from, to.end(), limit);
        orphans.into_iter().map(|(key, ())| (key.number(0), Ino(key.number(1)))).collect()
    }

    pub fn is_queued(self, (index, ino): (u64, Ino)) -> bool {
        self.has(orphan_key(index, ino))
    }

    /// The first `limit` chunks that have been garbage since the index `through`, or longer.
    pub fn garbage(self, through: u64, limit: usize) -> Vec<Garbage> {
        let queue = Space::Garbage.key();
        let garbage = self.scan(queue, queue.and(through).end(), limit).into_iter();
        garbage.map(|(key, (chunk, trio))| Garbage { index: key.number(0), chunk, trio }).collect()
    }

    pub fn trio_floor(self, trio: TrioId) -> u64 {
        self.get(Space::TrioFloor.key().and(trio.0.into())).unwrap_or(0)
    }

    pub fn raise_trio_floor(self, trio: TrioId, floor: u64) {
        self.put(Space::TrioFloor.key().and(trio.0.into()), &floor.max(self.trio_floor(trio)));
    }

    /// No extent names the chunk, and none ever can.
    pub fn is_condemned(self, chunk: ChunkId) -> bool {
        !self.is_named(chunk)
            && (self.is_fenced(chunk.session) || chunk.seq < self.floors(chunk.session).chunk)
    }
}

/// Starts, or restarts, the grace period of an inode without links.
pub fn enqueue_orphan(draft: &mut Draft, ino: Ino) -> Result<(), Errno> {
    let index = draft.index;
    dequeue_orphan(draft, ino)?;
    draft.amend(ino)?.orphaned = index;
    draft.put(orphan_key(index, ino), &());
    Ok(())
}

pub fn dequeue_orphan(draft: &mut Draft, ino: Ino) -> Result<(), Errno> {
    let before = std::mem::take(&mut draft.amend(ino)?.orphaned);
    if before != 0 {
        draft.delete(orphan_key(before, ino));
    }
    Ok(())
}

pub fn spare(draft: &mut Draft, inos: &[Ino]) {
    for &ino in inos {
        if draft.load(ino).is_ok_and(|inode| inode.attr.nlink == 0) {
            let _was_just_loaded = enqueue_orphan(draft, ino);
        }
    }
}

pub fn discard(draft: &mut Draft, inos: &[Ino]) {
    for &ino in inos {
        let Some(inode) = draft.records.inode(ino).filter(|inode| inode.attr.nlink == 0) else {
            continue;
        };
        remove(draft, ino);
        draft.delete(orphan_key(inode.orphaned, ino));
        if inode.parts > 0 {
            draft.put(orphan_key(0, ino), &());
        }
    }
}

pub fn reap(draft: &mut Draft, through: u64) {
    let orphans = draft.records.orphans((0, Ino(0)), through, REAP_MAX);
    reap_some(draft, &orphans);
}

pub fn reap_some(draft: &mut Draft, orphans: &[(u64, Ino)]) {
    let (records, mut budget) = (draft.records, REAP_MAX);
    for &(index, ino) in orphans.iter().filter(|orphan| records.is_queued(**orphan)) {
        budget -= reclaim(draft, index, ino, budget);
        if budget == 0 {
            return;
        }
    }
}

/// Reclaims one orphan, or as much of it as the budget allows. Gives what that cost.
fn reclaim(draft: &mut Draft, queued_at: u64, ino: Ino, budget: usize) -> usize {
    // Another shard may have decided to give it a name.
    if draft.load(ino).is_ok_and(|inode| inode.claimed && inode.attr.is_unnamed_clone()) {
        let _was_just_loaded = enqueue_orphan(draft, ino);
        return 1;
    }
    // The inode goes first, so that a reader gets `ESTALE` and never a file with new holes.
    let shed = extents::shed(draft.records, draft.index, ino, budget);
    remove(draft, ino);
    if shed == budget {
        return budget;
    }
    draft.delete(orphan_key(queued_at, ino));
    shed + 1
}

fn remove(draft: &mut Draft, ino: Ino) {
    draft.remove(ino);
    locks::clear(draft, ino);
    draft.outcome.freed.push(ino);
}

pub fn enqueue_garbage(records: Records, index: u64, chunk: ChunkId, trio: TrioId) {
    records.put(garbage_key(index, chunk), &(chunk, trio));
}

pub fn collected(records: Records, index: u64, chunk: ChunkId) {
    records.clear(Space::Garbage.key(), garbage_key(index, chunk).next());
}

pub fn condemn(records: Records, chunks: &[ChunkId]) {
    for chunk in chunks {
        if !records.is_named(*chunk) && !records.is_condemned(*chunk) {
            let floors = records.floors(chunk.session);
            let floor = chunk.seq.saturating_add(1);
            records.set_floors(chunk.session, Floors { chunk: floor, ..floors });
        }
    }
}

fn orphan_key(index: u64, ino: Ino) -> Key {
    Space::Orphan.key().and(index).and(ino.0)
}

fn garbage_key(index: u64, chunk: ChunkId) -> Key {
    Space::Garbage.key().and(index).and(chunk.ino.0).and_session(chunk.session).and(chunk.seq)
}
