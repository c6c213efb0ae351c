//! Becoming a complete member of a trio.
//!
//! The council only raises the trio's epoch and calls this store an incomplete member. The store
//! seals a complete holder at that epoch, copies what it lacks of that holder's list, and reports.
//! A write at an earlier epoch needed the holder's acknowledgement, so it is on the list; a write
//! at this epoch needs ours.
//!
//! The chunks already here are the only record of progress. So a rebuild resumes after any
//! interruption, and a disk that was rolled back keeps all that passes its checksums.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_wire::{NodeId, TrioId, council::ReportComplete, map::TrioMember};
use futures::{StreamExt, stream};

use crate::{Store, holders, inventory::Listing, mend::Mended};

/// How many chunks of one trio may wait for the pacer, which decides how many are copied at once.
const CHUNKS_AHEAD: usize = 32;
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(5);
/// When a chunk is ruined on every holder but a silent one, that one gets this long to return.
const AWAIT_SILENT: Duration = Duration::from_secs(600);

impl Store {
    /// Keeps one task running for each trio that this store is an incomplete member of.
    pub async fn rebuild_as_needed(self: Rc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let needed = self.incomplete_trios();
            tasks.retain(|key, _| needed.contains(key));
            for (trio, epoch) in needed {
                let start = || self.host().spawn_owned(self.clone().rebuild(trio, epoch));
                tasks.entry((trio, epoch)).or_insert_with(start);
            }
            self.map.changed().wait().await;
        }
    }

    fn incomplete_trios(&self) -> Vec<(TrioId, u64)> {
        let (map, us) = (self.map.get(), TrioMember { node: self.host().node(), complete: false });
        let trios = map.trios.iter().filter(|(_, info)| info.members.contains(&us));
        trios.map(|(trio, info)| (*trio, info.epoch)).collect()
    }

    async fn rebuild(self: Rc<Self>, trio: TrioId, epoch: u64) {
        let (started, mut pause) = (self.host().now(), RETRY_MIN);
        loop {
            let has_silent = self.trio(trio, |info| holders(info).any(|(n, _)| self.is_silent(n)));
            let has_hope = has_silent && self.host().now() - started < AWAIT_SILENT;
            // An incomplete list will not do, but every list is used: a complete holder's disk may
            // have lost a file that another still has.
            let mut is_complete = false;
            for source in self.fellows(trio) {
                is_complete |= self.copy_from(source, trio, epoch, has_hope).await;
            }
            if is_complete {
                break;
            }
            self.host().sleep(pause).await;
            pause = RETRY_MAX.min(pause * 2);
        }
        tracing::debug!(%trio, epoch, took = ?(self.host().now() - started), "rebuilt a trio");
        // The map that records this ends the task.
        while !self.shelf.has_failed() {
            self.map.council().call(&ReportComplete { trio, epoch }).await;
            self.host().sleep(RETRY_MAX).await;
        }
    }

    /// True if the source is complete, and all that it lists is now here or beyond saving.
    async fn copy_from(&self, source: NodeId, trio: TrioId, epoch: u64, has_hope: bool) -> bool {
        let (mut listing, mut has_all) = (Listing::new(source, trio, Some(epoch)), true);
        while let Some(page) = listing.next_page(self).await {
            let copies = stream::iter(page).map(|it| self.mend(it.chunk, self.urgency(trio)));
            let mut outcomes = copies.buffer_unordered(CHUNKS_AHEAD);
            while let Some(outcome) = outcomes.next().await {
                has_all &= outcome == Mended::Done || (outcome == Mended::Ruined && !has_hope);
            }
        }
        has_all && listing.was_complete()
    }
}
