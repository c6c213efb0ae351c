//! Whether a write is sure of room, so that it may be buffered. [`baton_wire::room`] has the rule.

use std::time::Duration;

use baton_host::Time;
use baton_wire::{
    Ino,
    fs::{INLINE_MAX, Name},
    map::{ClusterMap, NodeInfo},
    room::{self, Allowance},
    shard::Answer,
};

use crate::{Client, Result, files::File, request::view_of};

/// Others use up a quota too. After this long a write goes through, and its answer brings a new allowance.
const BELIEVE_FOR: Duration = Duration::from_secs(1);
/// One of these is kept for stores into mappings.
const PARTS_OF_OVERDRAFT: u64 = 4;
/// The least that a chunk takes on a disk.
const FOOTPRINT_MIN: u64 = 8 << 10;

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
    /// What the mount had spent by then, and has since on this file.
    spent: u64,
}

/// What a version of the map says of the room for buffers, in bytes of one copy.
#[derive(Clone, Copy, Default)]
pub(crate) struct Survey {
    map_version: Option<u64>,
    overdraft: u64,
    /// The part that is for stores into mappings. Full stores count, since they alone are drawn on.
    page_overdraft: u64,
    /// What this mount has taken of that, since a map last showed room.
    overdrawn: u64,
    /// At least one.
    mounts: u64,
}

impl Survey {
    fn of(map: &ClusterMap, overdrawn: u64) -> Self {
        let overdraft_of = |counts: fn(&NodeInfo) -> bool| {
            let stores = map.nodes.values().filter(|it| counts(it));
            room::storable(stores.map(|it| room::overdraft(it.capacity)).collect())
        };
        let overdraft = overdraft_of(NodeInfo::has_room_for_chunks);
        let mounts = map.sessions.values().filter(|it| it.incarnation > it.expired_through);
        Self {
            map_version: Some(map.version),
            overdraft: overdraft - overdraft / PARTS_OF_OVERDRAFT,
            page_overdraft: overdraft_of(NodeInfo::takes_chunks) / PARTS_OF_OVERDRAFT,
            overdrawn: if overdraft == 0 { overdrawn } else { 0 },
            mounts: mounts.count().max(1) as u64,
        }
    }
}

impl Client {
    fn survey_of_room(&self) -> Survey {
        let (kept, map) = (&self.0.survey, self.0.map.get());
        if kept.get().map_version != Some(map.version) {
            kept.set(Survey::of(&map, kept.get().overdrawn));
        }
        kept.get()
    }

    /// How much this mount may buffer in all. Nothing if the stores are full.
    pub(crate) fn share_of_stores(&self) -> u64 {
        let Survey { overdraft, mounts, .. } = self.survey_of_room();
        if overdraft == 0 || self.0.chunks.has_run_out() {
            return 0;
        }
        overdraft.saturating_add(self.0.session.borrow().spare) / mounts
    }

    /// Whether this many bytes of stores into a mapping may use the overdraft. Nothing can refuse a store, so
    /// without a bound they would take the room that other mounts' buffers are sure of.
    pub(crate) fn draw_for_stores(&self, bytes: u64) -> bool {
        if self.share_of_stores() > 0 {
            return true;
        }
        let survey = self.survey_of_room();
        let overdrawn = survey.overdrawn + bytes.max(FOOTPRINT_MIN);
        let fits = overdrawn <= survey.page_overdraft / survey.mounts;
        if fits {
            self.0.survey.set(Survey { overdrawn, ..survey });
        }
        fits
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
                // Any other file may be under the same quota.
                let allowed = allowed.saturating_sub(self.0.spent.get() - heard.spent);
                growth == 0 || growth <= allowed && self.0.host.now() < heard.at + BELIEVE_FOR
            }
            _ => true,
        }
    }

    /// Takes a write off the allowances of the mount's other files.
    pub(crate) fn spend(&self, file: &File, len: usize) {
        match file.buffer.borrow_mut().as_mut().and_then(|it| it.heard.as_mut()) {
            Some(Heard { allowance: Allowance::Unlimited, .. }) => return,
            Some(heard) => heard.spent += len as u64,
            None => {}
        }
        self.0.spent.update(|spent| spent + len as u64);
    }

    /// A quota weighs only what has been committed. The file also needs a new allowance afterwards.
    pub(crate) async fn commit_before_move(&self, dir: Ino, name: &Name) -> Result<()> {
        if self.0.map.get().quotas.is_empty() {
            return Ok(());
        }
        let entry = match self.cached_entry(dir, name) {
            Some(entry) => entry,
            None => self.ask_for_name(dir, name).await?.0,
        };
        match entry.and_then(|it| self.file_if_open(it.ino)) {
            Some(file) if file.writers.get() > 0 || file.has_unsaved_writes() => {
                self.give_back(&file);
                self.drain(&file).await
            }
            _ => Ok(()),
        }
    }

    /// `answer` is to the latest of this mount's changes to the file.
    pub(crate) fn hear_allowance(&self, file: &File, answer: &Answer) {
        if let (Some(buffer), Ok(view)) =
            (&mut *file.buffer.borrow_mut(), view_of(answer, file.ino))
        {
            let (allowance, allocated) = (view.allowance, view.attr.allocated);
            buffer.heard = Some(Heard {
                allowance,
                allocated,
                at: self.0.host.now(),
                spent: self.0.spent.get(),
            });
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
