//! Whether a write is sure of room, so that it may be buffered. [`baton_wire::room`] has the rule.

use std::{cell::Cell, time::Duration};

use baton_host::Time;
use baton_wire::{
    Ino,
    fs::INLINE_MAX,
    map::{ClusterMap, NodeInfo, Standing},
    room::{self, Allowance},
    shard::Answer,
    store::COPIES,
};

use crate::{Client, Result, files::File, request::view_of};

/// Others use up a quota too. After this long a write goes through, and its answer brings a new allowance.
const BELIEVE_FOR: Duration = Duration::from_secs(1);
/// More than a store keeps in reserve, and takes in before the mounts hear of it.
const UNSURE_PER_STORE: u64 = 16 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// A write at this offset, or an append. It can still be failed.
    Call(Option<u64>),
    Mapping,
}

/// What the leader last said of a file's room.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    allowance: Allowance,
    allocated: u64,
    at: Time,
}

/// What a version of the map says of the room for buffers, in bytes of one copy.
#[derive(Clone, Copy, Default)]
pub(crate) struct Survey {
    map_version: u64,
    overdraft: u64,
    unsure: u64,
    mounts: u64,
}

impl Survey {
    fn of(map: &ClusterMap) -> Self {
        // A silent store counts: too few of them is an outage, which buffered writes wait out.
        let has_room = |it: &&NodeInfo| it.stores && it.standing != Standing::Removed && !it.full;
        let stores = map.nodes.values().filter(has_room);
        let overdrafts = Vec::from_iter(stores.map(|it| room::overdraft(it.capacity)));
        let mounts = map.sessions.values().filter(|it| it.incarnation > it.expired_through);
        Self {
            map_version: map.version,
            unsure: overdrafts.len() as u64 * UNSURE_PER_STORE / COPIES as u64,
            overdraft: storable(overdrafts),
            mounts: mounts.count() as u64,
        }
    }

    fn current(kept: &Cell<Self>, map: &ClusterMap) -> Self {
        if kept.get().map_version != map.version {
            kept.set(Self::of(map));
        }
        kept.get()
    }
}

/// How much is sure to fit into these spaces, wherever its chunks are put. Too few of them for a trio may
/// be left unused, and the others each with a gap that is too small.
fn storable(mut spaces: Vec<u64>) -> u64 {
    spaces.sort_unstable();
    spaces.iter().rev().skip(COPIES - 1).sum::<u64>() / (COPIES as u64 + 1)
}

impl Client {
    /// How much this mount may buffer in all. Nothing if the stores are full.
    pub(crate) fn share_of_stores(&self) -> u64 {
        let Survey { overdraft, unsure, mounts, .. } =
            Survey::current(&self.0.survey, &self.0.map.get());
        if overdraft == 0 || self.0.chunks.has_run_out() {
            return 0;
        }
        overdraft.saturating_add(self.usage().free.saturating_sub(unsure)) / mounts.max(1)
    }

    pub(crate) fn is_within_allowance(&self, file: &File, len: usize, source: Source) -> bool {
        let slot = file.buffer.borrow();
        let Some((buffer, heard)) = slot.as_ref().and_then(|it| Some((it, it.heard?))) else {
            return false;
        };
        match (heard.allowance, source) {
            (Allowance::Nothing, _) => false,
            (Allowance::Bytes(allowed), Source::Call(offset)) => {
                let size = buffer.size.max(offset.unwrap_or(buffer.size) + len as u64);
                let growth = size.saturating_sub(heard.allocated).min(buffer.bytes() + len as u64);
                growth == 0 || growth <= allowed && self.0.host.now() < heard.at + BELIEVE_FOR
            }
            _ => true,
        }
    }

    /// `answer` is to the latest of this mount's changes to the file.
    pub(crate) fn hear_allowance(&self, file: &File, answer: &Answer) {
        if let (Some(buffer), Ok(view)) =
            (&mut *file.buffer.borrow_mut(), view_of(answer, file.ino))
        {
            let (allowance, allocated) = (view.allowance, view.attr.allocated);
            buffer.heard = Some(Heard { allowance, allocated, at: self.0.host.now() });
        }
    }

    /// Whether even a small write, or an append, must go to the stores. When those are full nothing is
    /// buffered, so a large file would otherwise go into the shards' reserve a few bytes at a time.
    pub(crate) async fn needs_chunk(
        &self,
        ino: Ino,
        offset: Option<u64>,
        len: usize,
    ) -> Result<bool> {
        if len > INLINE_MAX || self.share_of_stores() > 0 {
            return Ok(len > INLINE_MAX);
        }
        let attr = self.stat(ino).await?;
        let end = offset.unwrap_or(attr.size).saturating_add(len as u64);
        let may_grow = end > attr.size || attr.allocated < attr.size;
        Ok(may_grow && attr.allocated + len as u64 > INLINE_MAX as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_large_spaces_make_no_room_for_three_copies() {
        assert!((1..=30).contains(&storable(vec![900, 10, 900, 20])));
        assert_eq!(storable(vec![900, 900]), 0);
    }
}
