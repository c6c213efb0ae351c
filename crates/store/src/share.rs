//! Giving a trio's other holders the chunks that only this store has.
//!
//! A holder that has compared lists has every chunk, unless some were given up for lost. Those may
//! turn up later: on an old disk that is put back, or on a former holder that a repair has made a member
//! again. The others cannot know that they lack them. So a store that comes to a trio with chunks of it
//! does not vouch for the trio until each holder in touch has verified whatever its list lacked.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    NodeId, TrioId,
    fs::ChunkRef,
    store::{Coverage, Custody, HandOver, Stored},
};
use futures::future::join_all;

use crate::{Store, hand_over::BATCH, holders, inventory::Listing, rebuild::Backoff};

/// How far this store has got with each trio that it holds.
#[derive(Default)]
pub struct Shares(RefCell<BTreeMap<TrioId, Share>>);

enum Share {
    /// These complete holders have all that this store brought.
    With(BTreeSet<NodeId>),
    Done,
}

impl Store {
    /// Whether every complete holder in touch has the chunks that this store brought to the trio.
    pub fn has_shared(&self, trio: TrioId) -> bool {
        self.unshared(trio).into_iter().all(|node| self.is_silent(node))
    }

    /// The complete holders that may lack some.
    fn unshared(&self, trio: TrioId) -> Vec<NodeId> {
        let shares = self.shares.0.borrow();
        let lacks = |node: &NodeId| match shares.get(&trio) {
            Some(Share::With(nodes)) => !nodes.contains(node),
            Some(Share::Done) => false,
            None => self.may_have_surplus(trio),
        };
        let complete = self.trio(trio, |info| Vec::from_iter(holders(info).filter(|it| it.1)));
        let others = complete.into_iter().map(|it| it.0).filter(|it| *it != self.host().node());
        others.filter(lacks).collect()
    }

    /// Giving chunks up, or giving up a disk, raises the epoch.
    fn may_have_surplus(&self, trio: TrioId) -> bool {
        self.trio(trio, |info| info.epoch > 1) && !self.shelf.list(trio, None, 1).is_empty()
    }

    /// Runs one task for each trio, from when this store comes to hold it.
    pub async fn share_as_needed(self: Rc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let held = self.held_trios();
            tasks.retain(|trio, _| held.contains(trio));
            self.shares.0.borrow_mut().retain(|trio, _| held.contains(trio));
            for trio in held {
                if self.shares.0.borrow().contains_key(&trio) {
                    continue;
                }
                if self.may_have_surplus(trio) {
                    self.note_share(trio, Share::With(BTreeSet::new()));
                    tasks.insert(trio, self.host().spawn_owned(self.clone().share(trio)));
                } else {
                    self.note_share(trio, Share::Done);
                }
            }
            self.map.changed().wait().await;
        }
    }

    fn note_share(&self, trio: TrioId, share: Share) {
        self.shares.0.borrow_mut().insert(trio, share);
        self.progress.changed.notify();
    }

    /// It is over only once every member is complete, since one that is not may be copying a list
    /// from before the offer.
    async fn share(self: Rc<Self>, trio: TrioId) {
        let (since, mut given, mut backoff) = (self.host().now(), BTreeSet::new(), Backoff::new());
        loop {
            let roll_call = self.roll_call(trio);
            given.retain(|node| roll_call.iter().any(|it| it.0 == *node));
            self.note_share(trio, Share::With(given.clone()));
            let due = self.unshared(trio).into_iter().filter(|node| !self.is_silent(*node));
            let patience = backoff.patience();
            let give = async |node| self.give(trio, node, since, patience).await.map(|()| node);
            given.extend(join_all(due.map(give)).await.into_iter().flatten());
            self.note_share(trio, Share::With(given.clone()));
            let is_awaited = |(node, complete): (_, bool)| !complete && node != self.host().node();
            if self.unshared(trio).is_empty() && !self.trio(trio, |it| holders(it).any(is_awaited))
            {
                return self.note_share(trio, Share::Done);
            }
            backoff
                .rest(self.host(), self.map.changed().until(|| self.roll_call(trio) != roll_call))
                .await;
        }
    }

    /// `None` until the holder has verified every chunk that was not on its list. An offer makes it
    /// fetch those that it lacks.
    async fn give(&self, trio: TrioId, to: NodeId, since: Time, patience: Duration) -> Option<()> {
        self.probe(to, trio, patience).await.filter(|worth| *worth > Coverage::Some)?;
        let mut has_all = true;
        for batch in self.surplus(trio, to, since).await?.chunks(BATCH) {
            let epoch = self.trio(trio, |info| info.epoch);
            let answers = self.offer(to, &HandOver { trio, epoch, chunks: batch.into() }).await?;
            for (chunk, custody) in batch.iter().zip(answers) {
                match custody {
                    Custody::Verified => {}
                    Custody::Garbage => self.shelf.delete(trio, chunk.id),
                    Custody::Lacking => has_all = false,
                }
            }
        }
        has_all.then_some(())
    }

    /// The chunks that were here by then, and are not on the holder's list. Later ones are writes,
    /// which go to every member.
    async fn surplus(&self, trio: TrioId, holder: NodeId, since: Time) -> Option<Vec<ChunkRef>> {
        // Ages are counted in whole seconds.
        let is_brought = |it: &Stored| {
            !it.is_damaged && u64::from(it.age) + 1 >= (self.host().now() - since).as_secs()
        };
        let pages =
            self.pages(trio).map(|page| Vec::from_iter(page.into_iter().filter(is_brought)));
        let mut own = pages.flatten().map(|stored| stored.chunk).peekable();
        let (mut listing, mut surplus) = (Listing::new(holder, trio, None), Vec::new());
        while let Some(page) = listing.next_page(self).await {
            for Stored { chunk: theirs, .. } in page {
                while let Some(chunk) = own.next_if(|chunk| chunk.id <= theirs.id) {
                    surplus.extend((chunk != theirs).then_some(chunk));
                }
            }
        }
        (listing.coverage() > Coverage::Some).then(|| surplus.into_iter().chain(own).collect())
    }
}
