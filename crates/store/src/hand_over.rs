//! Dropping this store's copies of the trios that have moved elsewhere.
//!
//! The map's "complete" is only a belief: a member may have been filled from a disk that was old or
//! damaged, while this store was away with the last good copy. So a copy is dropped only once all
//! three members have just read theirs from the device, or one knows that the chunk is garbage.
//!
//! Two stores never drop a chunk on each other's word. A member answers only at the epoch that it is
//! asked about, and the asker drops only while its map is still at that epoch. Maps only move
//! forward, so whoever drops relies on stores that can themselves drop only at a later epoch.
//!
//! Until the trio has three complete members nothing can be dropped, but the chunks are offered all the
//! same: what keeps the members from being complete may be a chunk that only this store has whole.

use std::{rc::Rc, time::Duration};

use baton_wire::{
    NodeId, TrioId,
    fs::ChunkRef,
    store::{COPIES, Condition, Custody, HandOver},
};
use futures::{StreamExt, future::join_all, stream};

use crate::{Store, holders};

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// An offer that drops nothing has the same chunks read again each time. So the rest after a round of
/// those is this many times as long as the round.
const REST_FACTOR: u32 = 4;
const TRIOS_AT_ONCE: usize = 4;
/// How many chunks a member is asked to read at once, and how long that may take.
pub const BATCH: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(20);

impl Store {
    pub async fn hand_over_former_trios(self: Rc<Self>) {
        let mut help_at = self.host().now();
        loop {
            self.host().sleep(LOOK_EVERY).await;
            let hand_over = async |trio| _ = self.hand_over(trio).await;
            stream::iter(self.shelf.trios()).for_each_concurrent(TRIOS_AT_ONCE, hand_over).await;
            let began = self.host().now();
            if began >= help_at {
                self.help_unsettled_trios().await;
                help_at = self.host().now() + (self.host().now() - began) * REST_FACTOR;
            }
        }
    }

    async fn help_unsettled_trios(&self) {
        for trio in self.shelf.trios() {
            let nodes: Vec<_> = self.trio(trio, |info| holders(info).map(|it| it.0).collect());
            for holder in nodes {
                self.help(trio, holder).await;
            }
        }
    }

    /// Has a complete holder fetch what it lacks from here. The incomplete members then copy from it.
    async fn help(&self, trio: TrioId, holder: NodeId) -> Option<()> {
        let epoch = || {
            self.trio(trio, |info| {
                let is_wanted = holders(info).any(|it| it == (holder, true))
                    && !self.is_silent(holder)
                    && holders(info).all(|(node, _)| node != self.host().node())
                    && self.successors(trio).is_none();
                is_wanted.then_some(info.epoch)
            })
        };
        epoch()?;
        for page in self.pages(trio) {
            for batch in page.chunks(BATCH) {
                let chunks = batch.iter().map(|stored| stored.chunk).collect();
                self.offer(holder, &HandOver { trio, epoch: epoch()?, chunks }).await?;
            }
        }
        Some(())
    }

    /// `None` if the trio's members cannot answer for it now.
    async fn hand_over(&self, trio: TrioId) -> Option<()> {
        let successors = self.successors(trio)?;
        let (epoch, members) = &successors;
        for page in self.pages(trio) {
            for batch in page.chunks(BATCH) {
                let chunks = batch.iter().map(|stored| stored.chunk).collect();
                let request = HandOver { trio, epoch: *epoch, chunks };
                let answers = join_all(members.iter().map(|it| self.offer(*it, &request))).await;
                let answers: Vec<_> = answers.into_iter().collect::<Option<_>>()?;
                // There is no await between this check and the evictions.
                self.successors(trio).filter(|latest| *latest == successors)?;
                for (place, chunk) in request.chunks.iter().enumerate() {
                    if answers.iter().any(|it| it[place] == Custody::Garbage) {
                        self.shelf.delete(trio, chunk.id);
                    } else if answers.iter().all(|it| it[place] == Custody::Verified) {
                        self.shelf.evict(*chunk);
                    }
                }
            }
        }
        Some(())
    }

    pub async fn offer(&self, member: NodeId, request: &HandOver) -> Option<Vec<Custody>> {
        if cfg!(sabotage = "hand-over") {
            return Some(vec![Custody::Verified; request.chunks.len()]);
        }
        let answer = self.rpc.call(member, request, TIMEOUT).await.ok()??;
        (answer.len() == request.chunks.len()).then_some(answer)
    }

    /// The trio's epoch and members, if those are three others that should have all its chunks.
    fn successors(&self, trio: TrioId) -> Option<(u64, Vec<NodeId>)> {
        let is_sound = |node: NodeId| node != self.host().node() && !self.is_silent(node);
        self.trio(trio, |info| {
            let has_moved_on = info.members.len() >= COPIES
                && holders(info).all(|(node, complete)| complete && is_sound(node));
            has_moved_on.then(|| (info.epoch, info.members.iter().map(|it| it.node).collect()))
        })
    }

    /// The side of a member, or of a holder that is leaving.
    pub async fn take_over(self: Rc<Self>, from: NodeId, offer: HandOver) -> Option<Vec<Custody>> {
        let HandOver { trio, epoch, chunks } = offer;
        let may_answer = || {
            let is_current = self.trio(trio, |info| info.epoch == epoch);
            let is_holder = self.is_member(trio) || self.is_complete(trio);
            (is_current && is_holder && !self.shelf.has_failed()).then_some(())
        };
        may_answer()?;
        if self.is_complete(trio) {
            self.skip_garbage(trio, chunks.iter().copied()).await;
        }
        let mut answers = Vec::new();
        for chunk in chunks {
            answers.push(self.custody(chunk, from).await);
        }
        may_answer().map(|()| answers)
    }

    async fn custody(&self, chunk: ChunkRef, former: NodeId) -> Custody {
        match self.shelf.verify(chunk).await {
            _ if self.shelf.is_buried(chunk) => Custody::Garbage,
            Condition::Good => Custody::Verified,
            Condition::Unknown => Custody::Lacking,
            Condition::Damaged | Condition::Absent => {
                self.owe(chunk, former);
                Custody::Lacking
            }
        }
    }
}
