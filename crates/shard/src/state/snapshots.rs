//! Which snapshots a shard keeps, and giving back what only dropped ones needed (I7).

use baton_wire::Level;
use bytes::Bytes;

use super::{
    extents::WEIGHED_LEVEL,
    feed,
    past::{Keeping, Slot},
    reclaim,
    records::{Key, Records, Space},
};

/// The most versions that one entry looks at, so that it holds up other changes briefly.
const PRUNE_MAX: usize = 256;
/// It stops sooner once it has removed this many bytes of them.
const PRUNE_BYTES_MAX: usize = 1 << 20;

impl Records<'_> {
    /// Their numbers, in order.
    pub fn snapshots(self) -> Vec<u64> {
        self.get(Space::Snapshots.key()).unwrap_or_default()
    }

    /// What those become with a map that has this list and this expiry number.
    ///
    /// The map may be older than an earlier leader's. So it says nothing of later snapshots, and
    /// cannot bring back one that has been dropped.
    pub fn snapshots_after(self, listed: &[u64], through: u64) -> Vec<u64> {
        let (mut kept, fenced) = (self.snapshots(), self.expiries().fenced);
        kept.retain(|it| *it > through || listed.binary_search(it).is_ok());
        kept.extend(listed.iter().filter(|it| fenced < **it && **it <= through));
        kept
    }

    /// Snapshots after this number came with the latest fence, and no later one shows that it was committed.
    ///
    /// A recovery also applies what a deposed leader had appended, which may put a snapshot in another place than the
    /// shard has shown. But a leader draws each fence up only once it has applied the one before.
    pub fn fence_in_doubt(self) -> Option<u64> {
        self.get(Space::FenceInDoubt.key())
    }

    /// Up to this number, every log that has a snapshot has it in the same place.
    pub fn committed_fence(self) -> u64 {
        self.fence_in_doubt().unwrap_or_else(|| self.expiries().fenced)
    }

    pub fn has_had_snapshots(self) -> bool {
        self.has(Space::Snapshots.key())
    }

    pub fn needs_pruning(self) -> bool {
        !self.under::<Bytes>(Space::Dropped.key(), 1).is_empty()
    }
}

/// Comes just before the fence is raised to `through`.
pub fn follow(records: Records, listed: &[u64], through: u64) {
    let (before, after) = (records.snapshots(), records.snapshots_after(listed, through));
    if records.table.level() >= Level(10) && after.last() > before.last() {
        records.put(Space::FenceInDoubt.key(), &records.expiries().fenced);
        feed::close_page(records);
    } else if records.fence_in_doubt().is_some() {
        records.delete(Space::FenceInDoubt.key());
    }
    if before == after {
        return;
    }
    for dropped in before.iter().filter(|it| after.binary_search(it).is_err()) {
        records.put(Space::Dropped.key().and(*dropped), &Bytes::new());
    }
    let latest = after.last().copied().unwrap_or(0);
    records.put(Space::Keeping.key(), &Keeping { latest, ..records.keeping() });
    records.put(Space::Snapshots.key(), &after);
}

/// Removes some of the versions that a dropped snapshot had, and that neither of its neighbours has.
pub fn prune(records: Records, index: u64) {
    let Some((mark, reached)) = records.under::<Bytes>(Space::Dropped.key(), 1).pop() else {
        return;
    };
    let (dropped, kept, lifespans) = (mark.number(0), records.snapshots(), Space::Lifespan.key());
    let earlier = kept.iter().copied().rfind(|it| *it < dropped).unwrap_or(0);
    let end =
        kept.iter().find(|it| **it > dropped).map_or(lifespans.end(), |it| lifespans.and(*it));
    let mut from = if reached.is_empty() { lifespans.and(dropped) } else { Key::stored(&reached) };
    let mut bytes = 0;
    for _ in 0..PRUNE_MAX {
        if bytes >= PRUNE_BYTES_MAX && records.table.level() >= WEIGHED_LEVEL {
            break;
        }
        let Some((key, ())) = records.scan(from, end, 1).pop() else { return records.delete(mark) };
        let [last, birth, slot @ ..] = [0, 1, 2, 3, 4].map(|position| key.number(position));
        if birth < earlier {
            from = lifespans.and(last).and(earlier);
            continue;
        }
        let (size, chunk) = records.remove_version(Slot(slot), last);
        bytes += size;
        if let Some(chunk) = chunk {
            reclaim::enqueue_garbage(records, index, chunk.id, chunk.trio);
        }
        from = key;
    }
    records.put(mark, &Bytes::copy_from_slice(from.as_slice()));
}
