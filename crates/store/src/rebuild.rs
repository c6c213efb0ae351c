//! Getting all the chunks of a trio: as its new member, or after losing some.
//!
//! The council only raises the trio's epoch and calls this store an incomplete member. The store
//! seals the complete holders at that epoch, copies what it lacks of their lists, and reports.
//! A write at an earlier epoch needed a holder's acknowledgement, so it is on the list; a write
//! at this epoch needs ours.
//!
//! But "complete" is only the council's belief. A store that finds at its start that files are gone
//! is *in doubt* about each of its trios, and says so with its lists, until it has copied what it
//! lacks in the same way. Such a list is never enough while another holder might yet answer.
//!
//! The chunks already here are the only record of progress. So a rebuild resumes after any
//! interruption, and a disk that was rolled back keeps all that passes its checksums.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::{Signal, race};
use baton_wire::{
    NodeId, TrioId,
    council::ReportComplete,
    store::{Coverage, Stored},
};
use futures::{StreamExt, stream};

use crate::{Store, holders, inventory::Listing, mend::Mended};

/// How many chunks of one trio may wait for the pacer, which decides how many are copied at once.
const CHUNKS_AHEAD: usize = 32;
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(5);
/// Even with one full list, a holder that the council hears from gets this long to give its own.
const AWAIT_SECOND_OPINION: Duration = Duration::from_secs(20);
/// When only a holder that does not answer can have some chunks, it gets this long to return.
const AWAIT_LAST_HOPE: Duration = Duration::from_secs(600);

/// The trios that have been made good since the shelf found a loss.
#[derive(Default)]
pub struct MadeGood {
    trios: RefCell<BTreeSet<TrioId>>,
    grown: Signal,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// This store is an incomplete member at that epoch.
    Incomplete(u64),
    InDoubt,
}

impl Store {
    /// Keeps one task running for each trio of which this store may lack chunks.
    pub async fn rebuild_as_needed(self: Rc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let needed = self.lacking_trios();
            tasks.retain(|key, _| needed.contains(key));
            // The map may be too old to name all our trios until the council has been heard from.
            if needed.is_empty() && !self.map.is_cut_off() {
                self.shelf.note_made_good();
            }
            if !needed.is_empty() {
                self.pacer.count_copiers();
            }
            for (trio, reason) in needed {
                let start = || self.host().spawn_owned(self.clone().rebuild(trio, reason));
                tasks.entry((trio, reason)).or_insert_with(start);
            }
            race(self.map.changed().wait(), self.made_good.grown.wait()).await;
        }
    }

    /// How many of the trio's chunks this store has.
    pub fn coverage(&self, trio: TrioId) -> Coverage {
        match self.is_complete(trio) {
            false => Coverage::Some,
            true if self.is_in_doubt(trio) => Coverage::AllButLost,
            true => Coverage::All,
        }
    }

    fn is_in_doubt(&self, trio: TrioId) -> bool {
        !self.shelf.is_intact() && !self.made_good.trios.borrow().contains(&trio)
    }

    fn lacking_trios(&self) -> Vec<(TrioId, Reason)> {
        let map = self.map.get();
        let lacking = map.trios.iter().filter_map(|(&trio, info)| {
            match holders(info).find(|(node, _)| *node == self.host().node())? {
                (_, false) => Some((trio, Reason::Incomplete(info.epoch))),
                (_, true) => self.is_in_doubt(trio).then_some((trio, Reason::InDoubt)),
            }
        });
        lacking.collect()
    }

    async fn rebuild(self: Rc<Self>, trio: TrioId, reason: Reason) {
        let started = self.host().now();
        self.copy_from_all(trio, reason).await;
        tracing::debug!(%trio, took = ?(self.host().now() - started), "rebuilt a trio");
        if !self.shelf.is_intact() {
            self.made_good.trios.borrow_mut().insert(trio);
            self.made_good.grown.notify();
        }
        // The map that records this ends the task.
        while let Reason::Incomplete(epoch) = reason
            && !self.shelf.has_failed()
        {
            self.map.council().call(&ReportComplete { trio, epoch }).await;
            self.host().sleep(RETRY_MAX).await;
        }
    }

    async fn copy_from_all(&self, trio: TrioId, reason: Reason) {
        // The complete holders whose lists have been copied.
        let mut heard = BTreeMap::new();
        if reason == Reason::InDoubt {
            heard.insert(self.host().node(), Coverage::AllButLost);
        }
        // Only the pauses count as waiting, since the copying itself may take any time.
        let (mut waited, mut pause) = (Duration::ZERO, RETRY_MIN);
        loop {
            let has_silent = self.trio(trio, |info| holders(info).any(|(n, _)| self.is_silent(n)));
            let has_hope = has_silent && waited < AWAIT_LAST_HOPE;
            for source in self.fellows(trio) {
                if !heard.contains_key(&source)
                    && let coverage = self.copy_from(source, trio, reason, has_hope).await
                    && coverage > Coverage::Some
                {
                    heard.insert(source, coverage);
                }
            }
            if self.patience(trio, &heard).is_some_and(|patience| waited >= patience) {
                return;
            }
            self.host().sleep(pause).await;
            (waited, pause) = (waited + pause, RETRY_MAX.min(pause * 2));
        }
    }

    /// How long the complete holders that have not been heard are worth waiting for. `None` is
    /// for ever: only a complete holder's list shows what was written at earlier epochs.
    fn patience(&self, trio: TrioId, heard: &BTreeMap<NodeId, Coverage>) -> Option<Duration> {
        let best = *heard.values().max()?;
        let worth = |node| match best {
            Coverage::All if self.is_silent(node) => Duration::ZERO,
            Coverage::All => AWAIT_SECOND_OPINION,
            _ => AWAIT_LAST_HOPE,
        };
        self.trio(trio, |info| {
            let unheard = holders(info).filter(|(n, complete)| *complete && !heard.contains_key(n));
            Some(unheard.map(|(node, _)| worth(node)).max().unwrap_or_default())
        })
    }

    /// Copies what the source lists, and gives how much of the trio that has brought here. A chunk
    /// that is beyond saving counts as here once there is no hope of a better copy.
    async fn copy_from(
        &self,
        source: NodeId,
        trio: TrioId,
        reason: Reason,
        has_hope: bool,
    ) -> Coverage {
        let epoch = match reason {
            Reason::Incomplete(epoch) => Some(epoch),
            Reason::InDoubt => None,
        };
        // A disk that was rolled back is verified throughout. After a loss, the scrub sees to that.
        let is_wanted = |it: &Stored| epoch.is_some() || !self.shelf.seems_to_have(it.chunk);
        let (mut listing, mut has_all) = (Listing::new(source, trio, epoch), true);
        while let Some(page) = listing.next_page(self).await {
            let wanted = stream::iter(page.into_iter().filter(is_wanted));
            let copies = wanted.map(|it| self.mend(it.chunk, Some(source), self.urgency(trio)));
            let mut outcomes = copies.buffer_unordered(CHUNKS_AHEAD);
            while let Some(outcome) = outcomes.next().await {
                has_all &= outcome == Mended::Done || (outcome == Mended::Ruined && !has_hope);
            }
        }
        if has_all { listing.coverage() } else { Coverage::Some }
    }
}
