//! Getting all the chunks of a trio: as its new member, and after each start.
//!
//! The council only raises the trio's epoch and calls this store an incomplete member. The store
//! seals the complete holders at that epoch, copies what it lacks of their lists, and reports.
//! A write at an earlier epoch needed a holder's acknowledgement, so it is on the list; a write
//! at this epoch needs ours.
//!
//! But "complete" is only the council's belief. A disk may have lost files, or be older than it
//! seems, so at each start a store copies what it lacks in the same way. It has *compared* a trio
//! once it has all that is on the list of a holder that has itself compared, or on the lists of all
//! the complete holders. Until then it does not vouch for the trio, and says so with its own lists.
//!
//! A new member's completion takes the silent holders out of the map, and after that nobody waits
//! for their lists. So it too must have compared first. If only silent holders' lists are lacking,
//! it compares with what the files name instead (`named`): a repair must go on when two have died.
//! A complete holder does the same when a fellow is back with an empty disk, since the council gives
//! up on the old disk only once some holder vouches for the trio.
//!
//! No timer ends a wait for a list, and a chunk that cannot be copied never counts as copied. The
//! ways out are a holder's return, the deletion of the file, and `baton write-off`.
//!
//! The chunks already here are the only record of progress. So a rebuild resumes after any
//! interruption, and a disk that was rolled back keeps all that passes its checksums.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::{Either, Host, Signal, Time, race};
use baton_wire::{
    NodeId, TrioId,
    council::ReportComplete,
    fs::ChunkRef,
    map::{ClusterMap, DiskState},
    store::{COPIES, Coverage, Stored},
};
use futures::{StreamExt, stream};

use crate::{
    Store, holders, inventory::Listing, mend::Mended, named::Inquiry, pace::Urgency,
    sweep::ARRIVED_BY,
};

/// How many chunks of one trio may wait for the pacer, which decides how many are copied at once.
const CHUNKS_AHEAD: usize = 32;
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(5);
/// A store that is still opening leaves calls unanswered. So the wait for its first answer starts
/// short, and grows with the pause between rounds.
const PATIENCE_PER_PAUSE: u32 = 4;
/// A list that was not enough is copied again as soon as it is worth more, or else after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// How far this store has got with each trio since it started.
pub struct Progress {
    /// The trios that were made later were empty when this store first heard of them.
    trios_at_start: usize,
    proofs: RefCell<BTreeMap<TrioId, Proof>>,
    pub changed: Signal,
}

/// What the lists that have been copied show, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Proof {
    Nothing,
    /// A holder has given its list and knows of no loss. Only silent ones could contradict it.
    Unopposed,
    /// The same, but a file names a chunk that was on none of the lists.
    Refuted,
    Compared,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// This store is an incomplete member at that epoch.
    Incomplete(u64),
    Uncompared,
}

/// The complete holders whose lists have been copied, and when.
type Heard = BTreeMap<NodeId, (Coverage, Time)>;

/// What the shards have said of a trio. It lasts from round to round, so that they are read once.
#[derive(Default)]
struct Asked {
    inquiry: Option<Rc<Inquiry>>,
    missing: Option<Vec<ChunkRef>>,
}

/// The pause between rounds of asking the other holders.
pub struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Self {
        Self(RETRY_MIN)
    }

    /// How long to wait for a store's first answer.
    pub fn patience(&self) -> Duration {
        self.0 * PATIENCE_PER_PAUSE
    }

    /// News is worth several quick rounds, since the fellows may hear it a moment later.
    pub async fn rest(&mut self, host: &Host, news: impl Future<Output = ()>) {
        let is_news = host.timeout(self.0, news).await.is_ok();
        self.0 = if is_news { RETRY_MIN } else { RETRY_MAX.min(self.0 * 2) };
    }
}

impl Progress {
    pub fn new(map: &ClusterMap) -> Self {
        let (proofs, changed) = Default::default();
        Self { trios_at_start: map.trios.len(), proofs, changed }
    }

    fn proof(&self, trio: TrioId) -> Proof {
        self.proofs.borrow().get(&trio).copied().unwrap_or(Proof::Nothing)
    }

    fn set(&self, trio: TrioId, proof: Proof) {
        if self.proofs.borrow_mut().insert(trio, proof) != Some(proof) {
            self.changed.notify();
        }
    }
}

impl Store {
    /// Keeps one task running for each trio of which this store may lack chunks.
    pub async fn rebuild_as_needed(self: Rc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let needed = self.lacking_trios();
            tasks.retain(|key, _| needed.contains(key));
            // The map may be too old to name all our trios until the council has been heard from.
            let is_made_good = |(trio, _): &(TrioId, _)| self.coverage(*trio) >= Coverage::All;
            if needed.iter().all(is_made_good) && !self.map.is_cut_off() {
                self.shelf.note_made_good();
            }
            if !needed.is_empty() {
                self.pacer.count_copiers(self.goal_rate(&needed));
            }
            for (trio, reason) in needed {
                tasks.entry((trio, reason)).or_insert_with(|| {
                    if reason != Reason::Uncompared {
                        self.progress.set(trio, Proof::Nothing);
                    }
                    self.host().spawn_owned(self.clone().rebuild(trio, reason))
                });
            }
            race(self.map.changed().wait(), self.progress.changed.wait()).await;
        }
    }

    /// The bytes a second that would copy a trio in time, if it is like those that are here. A trio
    /// that is only being moved has its three copies, and can wait.
    fn goal_rate(&self, needed: &[(TrioId, Reason)]) -> u64 {
        let is_short = |(trio, reason): &(TrioId, Reason)| {
            let in_touch = self.roll_call(*trio).into_iter().filter(|(_, silent)| !silent);
            *reason != Reason::Uncompared && in_touch.count() < COPIES
        };
        let bytes = if needed.iter().any(is_short) { self.shelf.mean_trio_bytes() } else { 0 };
        (bytes as f64 / self.config.rebuild_goal.as_secs_f64()) as u64
    }

    /// How many of the trio's chunks this store has.
    pub fn coverage(&self, trio: TrioId) -> Coverage {
        match self.progress.proof(trio) {
            _ if !self.is_complete(trio) => Coverage::Some,
            Proof::Nothing if !self.shelf.is_intact() => Coverage::AllButLost,
            Proof::Compared if !self.owes(trio) => Coverage::Compared,
            _ => Coverage::All,
        }
    }

    pub fn has_compared(&self, trio: TrioId) -> bool {
        self.progress.proof(trio) == Proof::Compared
    }

    /// Whether this store cannot become complete for want of a chunk that no holder in reach has.
    pub fn is_left_short(&self, trio: TrioId) -> bool {
        self.progress.proof(trio) == Proof::Refuted && !self.is_complete(trio)
    }

    /// Also forgets what was proved of the trios that this store has left.
    fn lacking_trios(&self) -> Vec<(TrioId, Reason)> {
        let (map, mut held, mut lacking) = (self.map.get(), BTreeSet::new(), Vec::new());
        for (&trio, info) in &map.trios {
            let Some((_, complete)) = holders(info).find(|it| it.0 == self.host().node()) else {
                continue;
            };
            held.insert(trio);
            if trio.0 as usize >= self.progress.trios_at_start && info.epoch == 1 {
                self.progress.set(trio, Proof::Compared);
            }
            if !complete {
                lacking.push((trio, Reason::Incomplete(info.epoch)));
            } else if !self.has_compared(trio) {
                lacking.push((trio, Reason::Uncompared));
            }
        }
        self.progress.proofs.borrow_mut().retain(|trio, _| held.contains(trio));
        lacking
    }

    async fn rebuild(self: Rc<Self>, trio: TrioId, reason: Reason) {
        let started = self.host().now();
        self.copy_from_all(trio, reason).await;
        tracing::debug!(%trio, took = ?(self.host().now() - started), "has all of a trio");
        // The map that records this ends the task.
        while let Reason::Incomplete(epoch) = reason
            && !self.shelf.has_failed()
        {
            self.map.council().call(&ReportComplete { trio, epoch }).await;
            self.host().sleep(RETRY_MAX).await;
        }
    }

    async fn copy_from_all(&self, trio: TrioId, reason: Reason) {
        let (mut heard, mut asked, mut backoff) = (Heard::new(), Asked::default(), Backoff::new());
        if reason == Reason::Uncompared {
            heard.insert(self.host().node(), (Coverage::AllButLost, self.host().now()));
        }
        loop {
            let roll_call = self.roll_call(trio);
            for source in self.fellows(trio) {
                let is_stale = |at| self.host().now() - at >= ASK_AGAIN_AFTER;
                if self.weigh(trio, &heard) < Proof::Compared
                    && let Some(worth) = self.probe(source, trio, backoff.patience()).await
                    && heard.get(&source).is_none_or(|(had, at)| worth > *had || is_stale(*at))
                    && let coverage = self.copy_from(source, trio, reason).await
                    && coverage > Coverage::Some
                {
                    heard.insert(source, (coverage, self.host().now()));
                }
            }
            let news = || self.map.changed().until(|| self.roll_call(trio) != roll_call);
            let mut proof = self.weigh(trio, &heard);
            let asks_files = match reason {
                Reason::Incomplete(_) => proof == Proof::Unopposed,
                Reason::Uncompared => {
                    proof < Proof::Compared && self.awaits_lost_disk(trio, &heard)
                }
            };
            if asks_files
                && let Either::Left(tested) = race(self.ask_files(trio, &mut asked), news()).await
                // A complete holder that falls short just stays in doubt.
                && (tested == Proof::Compared || reason != Reason::Uncompared)
            {
                proof = tested;
            }
            self.progress.set(trio, proof.max(self.progress.proof(trio)));
            if self.has_compared(trio) {
                return;
            }
            backoff.rest(self.host(), news()).await;
        }
    }

    async fn ask_files(&self, trio: TrioId, Asked { inquiry, missing }: &mut Asked) -> Proof {
        let inquiry = inquiry.get_or_insert_with(|| self.inquire(trio));
        let is_first = missing.is_none();
        let missing = match missing {
            Some(missing) => missing,
            None => missing.insert(self.find_missing(inquiry).await),
        };
        self.review_missing(trio, missing).await;
        let Some(chunk) = missing.first() else { return Proof::Compared };
        if is_first {
            tracing::error!(?chunk, "a file names a chunk that only silent nodes can have");
        }
        Proof::Refuted
    }

    /// The trio's complete holders, and whether each is silent.
    pub fn roll_call(&self, trio: TrioId) -> Vec<(NodeId, bool)> {
        self.trio(trio, |info| {
            let complete = holders(info).filter(|(_, complete)| *complete);
            complete.map(|(node, _)| (node, self.is_silent(node))).collect()
        })
    }

    /// Whether only silent holders' lists are lacking, and one of those nodes is back without its disk.
    fn awaits_lost_disk(&self, trio: TrioId, heard: &Heard) -> bool {
        let (map, mut unheard) = (self.map.get(), self.roll_call(trio));
        unheard.retain(|(node, _)| !heard.contains_key(node));
        let lacks_disk = |node| map.nodes.get(node).is_some_and(|it| it.disk == DiskState::Missing);
        unheard.iter().all(|(_, silent)| *silent)
            && unheard.iter().any(|(node, _)| lacks_disk(node))
    }

    /// Only a complete holder's list shows what was written at earlier epochs.
    fn weigh(&self, trio: TrioId, heard: &Heard) -> Proof {
        let mut unheard = self.roll_call(trio);
        unheard.retain(|(node, _)| !heard.contains_key(node));
        match heard.values().map(|(coverage, _)| *coverage).max() {
            Some(Coverage::Compared) => Proof::Compared,
            Some(_) if unheard.is_empty() => Proof::Compared,
            Some(Coverage::All) if unheard.iter().all(|(_, silent)| *silent) => Proof::Unopposed,
            _ => Proof::Nothing,
        }
    }

    /// Copies what the source lists, and gives how much of the trio that has brought here.
    async fn copy_from(&self, source: NodeId, trio: TrioId, reason: Reason) -> Coverage {
        let epoch = match reason {
            Reason::Incomplete(epoch) => Some(epoch),
            Reason::Uncompared => None,
        };
        // A disk that was rolled back is verified throughout. Otherwise the scrub sees to that.
        let is_wanted = |it: &Stored| epoch.is_some() || !self.shelf.seems_to_have(it.chunk);
        let (mut listing, mut has_all) = (Listing::new(source, trio, epoch), true);
        while let Some(page) = listing.next_page(self).await {
            // A new member leaves the youngest chunks alone, since their commits may be on their way.
            // The source has asked about the old ones itself.
            let may_be_garbage = |it: &&Stored| match reason {
                Reason::Incomplete(_) => self.awaits_sweep(it),
                Reason::Uncompared => it.age >= ARRIVED_BY,
            };
            if self.urgency(trio) == Urgency::Routine {
                self.skip_garbage(trio, page.iter().filter(may_be_garbage).map(|it| it.chunk))
                    .await;
            }
            let wanted = stream::iter(page.into_iter().filter(is_wanted));
            let copies = wanted.map(async |Stored { chunk, .. }| {
                (chunk, self.mend(chunk, Some(source), self.urgency(trio)).await)
            });
            let (mut outcomes, mut denied) = (copies.buffer_unordered(CHUNKS_AHEAD), Vec::new());
            while let Some((chunk, outcome)) = outcomes.next().await {
                has_all &= outcome == Mended::Done;
                denied.extend((outcome == Mended::Done && self.lacks(chunk)).then_some(chunk));
            }
            // "Not here" mostly means deleted. But the source may have restarted on an older disk since
            // it gave its list, which then no longer shows what it is worth. Only a shard can tell.
            self.review_missing(trio, &mut denied).await;
            has_all &= denied.is_empty();
        }
        if has_all { listing.coverage() } else { Coverage::Some }
    }
}
