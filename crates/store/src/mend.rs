//! Getting a good copy of one chunk from the other holders of its trio.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use baton_host::Signal;
use baton_rpc::{CallError, EXCUSE_MAX, Traffic};
use baton_wire::{
    NodeId, TrioId,
    block::Blocks,
    fs::ChunkRef,
    store::{Condition, Purpose, ReadBlocks, ReadRefusal},
};
use bytes::Bytes;

use crate::{
    Store, holders,
    pace::Urgency,
    shelf::{Caching, Origin},
};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The most chunks that wait to be mended. The scrub finds again any that do not fit.
const SUSPECTS_MAX: usize = 1024;

/// Chunks that a request found damaged or absent.
#[derive(Default)]
pub struct Suspects {
    chunks: RefCell<Vec<ChunkRef>>,
    added: Signal,
}

/// The bytes that each source has been asked for, and has yet to send.
#[derive(Default)]
pub struct Orders(RefCell<BTreeMap<NodeId, usize>>);

struct Order<'a> {
    orders: &'a Orders,
    source: NodeId,
    bytes: usize,
}

impl Orders {
    fn from(&self, source: NodeId) -> usize {
        self.0.borrow().get(&source).copied().unwrap_or(0)
    }

    fn place(&self, source: NodeId, bytes: usize) -> Order<'_> {
        *self.0.borrow_mut().entry(source).or_default() += bytes;
        Order { orders: self, source, bytes }
    }
}

impl Drop for Order<'_> {
    fn drop(&mut self) {
        *self.orders.0.borrow_mut().entry(self.source).or_default() -= self.bytes;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mended {
    /// A good copy is here, or the chunk has been deleted, or a complete holder has not got it.
    Done,
    /// Some block is bad on every holder that is not silent.
    Ruined,
    /// A holder did not answer, or this disk would not take it. Try again later.
    NotYet,
}

/// What the holders said, when none had good blocks to give.
#[derive(Default)]
struct Refusals {
    denied: bool,
    damaged: bool,
    unheard: bool,
}

impl Store {
    /// Has the chunk checked and mended soon, if this store ought to have it.
    pub fn suspect(&self, chunk: ChunkRef) {
        let mut chunks = self.suspects.chunks.borrow_mut();
        // An incomplete member lacks many chunks, and the rebuild will bring them at its own pace.
        let is_owed = self.shelf.has(chunk) || self.is_complete(chunk.trio);
        if is_owed && chunks.len() < SUSPECTS_MAX && !chunks.contains(&chunk) {
            chunks.push(chunk);
            self.suspects.added.notify();
        }
    }

    pub async fn mend_suspects(self: Rc<Self>) {
        let Suspects { chunks, added } = &self.suspects;
        loop {
            added.until(|| !chunks.borrow().is_empty()).await;
            let chunk = chunks.borrow_mut().remove(0);
            self.mend(chunk, self.creditor(chunk), Urgency::LastCopy).await;
        }
    }

    /// Sees to it that there is a good copy of the chunk here.
    ///
    /// A `source` has said that it has the chunk. It is asked even if it is silent or no holder, so
    /// that the others' "not here" is not taken for a deletion while it may have the last copy.
    pub async fn mend(&self, chunk: ChunkRef, source: Option<NodeId>, urgency: Urgency) -> Mended {
        let is_settled = || self.shelf.has_verified(chunk) || self.shelf.is_buried(chunk);
        if is_settled() || !Blocks::all(chunk).is_valid() {
            return Mended::Done;
        }
        let _turn = self.pacer.turn(urgency, chunk.len.into()).await;
        if is_settled() {
            return Mended::Done;
        }
        match self.shelf.verify(chunk).await {
            Condition::Good => return Mended::Done,
            Condition::Unknown => return Mended::NotYet,
            Condition::Damaged | Condition::Absent => {}
        }
        // Chosen at random, a slow source would come to have all the orders, and the others none.
        let mut sources = self.fellows_by(chunk.trio, |node| self.orders.from(node));
        sources.extend(source.filter(|source| !sources.contains(source)));
        let image = match self.fetch(Blocks::all(chunk), sources.clone()).await {
            Err(refusals) if refusals.damaged => self.piece_together(chunk, &sources).await,
            fetched => fetched,
        };
        match image {
            Ok(image) => self
                .shelf
                .put(chunk, image, Origin::Repair, Caching::Drop, false)
                .await
                .map_or(Mended::NotYet, |()| Mended::Done),
            Err(_) if self.shelf.is_buried(chunk) => Mended::Done,
            Err(Refusals { unheard: true, .. }) => Mended::NotYet,
            Err(refusals) if refusals.damaged || self.shelf.has(chunk) => Mended::Ruined,
            Err(Refusals { denied: true, .. }) => Mended::Done,
            Err(_) => Mended::NotYet,
        }
    }

    /// How urgent the trio's repair is: whether one more death would lose its chunks.
    pub fn urgency(&self, trio: TrioId) -> Urgency {
        let is_sound = |(node, complete): &(NodeId, bool)| *complete && !self.is_silent(*node);
        match self.trio(trio, |info| holders(info).filter(is_sound).count()) {
            0 | 1 => Urgency::LastCopy,
            _ => Urgency::Routine,
        }
    }

    /// Copies that are each damaged, this store's included, are seldom damaged in the same block.
    async fn piece_together(&self, chunk: ChunkRef, others: &[NodeId]) -> Result<Bytes, Refusals> {
        let mut image = Vec::new();
        for first in 0..Blocks::all(chunk).end {
            let sources = [self.host().node()].into_iter().chain(others.iter().copied());
            let block = Blocks { chunk, first, end: first + 1 };
            image.extend_from_slice(&self.fetch(block, sources.collect()).await?);
        }
        Ok(image.into())
    }

    /// The blocks' image from the first of these stores that has it. The shelf will verify it.
    async fn fetch(&self, blocks: Blocks, sources: Vec<NodeId>) -> Result<Bytes, Refusals> {
        let (request, mut refusals) =
            (ReadBlocks { blocks, purpose: Purpose::Repair }, Refusals::default());
        let our_epoch = self.trio(blocks.chunk.trio, |info| info.epoch);
        for node in sources {
            // Many chunks are asked for at once, and on a slow link each waits for those before it.
            let _order = self.orders.place(node, blocks.span().len());
            let call = self.rpc.call_with(node, &request, Bytes::new(), EXCUSE_MAX);
            let reply = Traffic(self.host().clone()).timeout(node, READ_TIMEOUT, call).await;
            match reply.unwrap_or(Err(CallError::TimedOut)) {
                Ok((Ok(served), image)) => {
                    if served.in_use {
                        self.pacer.note_source_in_use();
                    }
                    return Ok(image);
                }
                Ok((Err(ReadRefusal::Absent { epoch, complete }), _)) => {
                    refusals.denied |= complete && epoch >= our_epoch;
                }
                Ok((Err(ReadRefusal::Damaged), _)) => refusals.damaged = true,
                Ok((Err(ReadRefusal::Busy | ReadRefusal::AskPeer(_)), _)) | Err(_) => {
                    refusals.unheard = true
                }
            }
        }
        Err(refusals)
    }
}
