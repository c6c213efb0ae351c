//! Answering requests.

use std::{cell::RefCell, future::ready, rc::Rc};

use baton_host::{Set, Signal};
use baton_wire::{
    Address, Call, ChunkId, NodeId, Role, TrioId,
    block::Blocks,
    fs::ChunkRef,
    store::{
        Attest, COPIES, Condition, Coverage, DeleteChunks, HandOver, INVENTORY_MAX, Inventory,
        IsGone, ListChunks, Ping, Purpose, PutChunk, PutProgress, PutRefusal, ReadBlocks,
        ReadRefusal, Receipt, Served, TracePut, VerifyChunks,
    },
    timing::HOLD,
};
use bytes::Bytes;

use crate::{
    Store,
    shelf::{Caching, Origin},
};

/// Beyond this many bytes in hand, a store says that it is busy and the sender keeps its bytes.
pub const WRITES_MAX: u64 = 256 << 20;
pub const READS_MAX: u64 = 128 << 20;
/// What a request counts for at least, which also bounds their number.
const REQUEST_COST: usize = 32 << 10;

/// The chunks that are being written for mounts.
#[derive(Default)]
pub struct Arrivals {
    chunks: RefCell<Set<ChunkId>>,
    finished: Signal,
}

impl Store {
    pub fn serve(self: &Rc<Self>) {
        let store = self.clone();
        self.rpc.serve_with(move |from, request: PutChunk, image| {
            let store = store.clone();
            async move { (store.put(from.node, request, image).await, Bytes::new()) }
        });
        let store = self.clone();
        self.rpc.serve_with(move |from, request: ReadBlocks, _| {
            let store = store.clone();
            async move {
                match store.read(from.node, request).await {
                    Ok(image) => (Ok(Served { in_use: store.pacer.is_in_use() }), image),
                    Err(refusal) => (Err(refusal), Bytes::new()),
                }
            }
        });
        let store = self.clone();
        self.rpc.serve(move |from, request: DeleteChunks| {
            store.delete(from, request);
            async {}
        });
        let store = self.clone();
        self.rpc.serve(move |_, IsGone { chunk }| {
            ready(store.is_complete(chunk.trio) && !store.shelf.has(chunk))
        });
        let store = self.clone();
        self.rpc.serve(move |_, _: Ping| ready(!store.shelf.has_failed()));
        let store = self.clone();
        self.rpc.serve(move |_, TracePut { id }| {
            let is_queued = store.arrivals.chunks.borrow().contains(&id);
            ready(PutProgress { is_queued, is_working: store.shelf.is_working() })
        });
        let store = self.clone();
        self.rpc.serve(move |_, request: ListChunks| store.clone().list(request));
        let store = self.clone();
        self.rpc.serve(move |_, request: VerifyChunks| store.clone().verify(request));
        let store = self.clone();
        self.rpc.serve(move |from, offer: HandOver| store.clone().take_over(from.node, offer));
        let store = self.clone();
        self.rpc.serve(move |_, _: Attest| store.clone().attest());
        self.rpc.restrict(HandOver::METHOD, &[Role::Store]);
        for method in [Attest::METHOD, ListChunks::METHOD, VerifyChunks::METHOD] {
            self.rpc.restrict(method, &[Role::Store, Role::Admin]);
        }
    }

    async fn put(
        &self,
        writer: NodeId,
        request: PutChunk,
        image: Bytes,
    ) -> Result<Receipt, PutRefusal> {
        let PutChunk { chunk, epoch, may_overdraw } = request;
        self.pacer.note_use();
        if !Blocks::all(chunk).is_valid() || chunk.id.session.node != writer {
            return Err(PutRefusal::Garbled);
        }
        let cost = image.len().max(REQUEST_COST) as u64;
        let _permit = self.writes.try_enter(cost).ok_or(PutRefusal::Busy)?;
        self.await_epoch(chunk.trio, epoch).await;
        self.writable_epoch(chunk.trio)?;
        self.put_once(chunk, image, may_overdraw).await?;
        // The epoch is read after the chunk is in the index. So by the time this store's map shows
        // a later one, which is what seals it, the chunk is in every list that the store gives.
        Ok(Receipt { epoch: self.writable_epoch(chunk.trio)?, stored: self.shelf.stored() })
    }

    /// A writer sends an image again when its answer is late, which is just when the disk could
    /// least afford to write it twice.
    async fn put_once(
        &self,
        chunk: ChunkRef,
        image: Bytes,
        may_overdraw: bool,
    ) -> Result<(), PutRefusal> {
        let Arrivals { chunks, finished } = &self.arrivals;
        finished.until(|| !chunks.borrow().contains(&chunk.id)).await;
        if self.shelf.has_verified(chunk) || self.shelf.is_buried(chunk) {
            return Ok(());
        }
        let is_elsewhere = |keeper| keeper != self.host().node();
        let caching = match self.trio(chunk.trio, |info| info.keeper_of(chunk)) {
            Some(keeper) if is_elsewhere(keeper) => Caching::Drop,
            _ => Caching::Keep,
        };
        chunks.borrow_mut().insert(chunk.id);
        let outcome = self.shelf.put(chunk, image, Origin::Writer, caching, may_overdraw).await;
        chunks.borrow_mut().remove(&chunk.id);
        finished.notify();
        outcome
    }

    /// A trio with members that are leaving takes no chunks, since those are trusted to have all.
    fn writable_epoch(&self, trio: TrioId) -> Result<u64, PutRefusal> {
        if self.shelf.has_failed() {
            return Err(PutRefusal::DiskFailed);
        }
        self.trio(trio, |info| {
            let is_open = !info.closed && info.leaving.is_empty() && info.members.len() == COPIES;
            (is_open && self.is_member(trio)).then_some(info.epoch).ok_or(PutRefusal::WrongTrio)
        })
    }

    /// Gives this store's map a moment to catch up with the sender's. False if it does not.
    async fn await_epoch(&self, trio: TrioId, epoch: u64) -> bool {
        let is_known = || self.map.get().trios.get(&trio).is_some_and(|info| info.epoch >= epoch);
        self.host().timeout(HOLD, self.map.changed().until(is_known)).await.is_ok()
    }

    async fn read(&self, reader: NodeId, request: ReadBlocks) -> Result<Bytes, ReadRefusal> {
        let ReadBlocks { blocks, purpose } = request;
        if !blocks.is_valid() {
            return Err(ReadRefusal::Damaged);
        }
        if purpose == Purpose::Program
            && let Some(peer) = self.peer_for(reader, blocks)
        {
            return Err(ReadRefusal::AskPeer(peer));
        }
        // A repair's large reads are not worth holding up this thread for.
        if purpose != Purpose::Repair {
            self.pacer.note_use();
            if let Some(image) = self.shelf.read_cached(blocks) {
                return Ok(image);
            }
        }
        let cost = blocks.span().len().max(REQUEST_COST) as u64;
        let _permit = self.reads.try_enter(cost).ok_or(ReadRefusal::Busy)?;
        let image = match purpose {
            Purpose::Repair => self.shelf.read_once(blocks).await,
            _ => self.shelf.read(blocks).await,
        };
        image.map_err(|condition| {
            let trio = blocks.chunk.trio;
            // Two stores that both lack a chunk must not set each other looking for it for ever.
            if purpose != Purpose::Repair {
                self.suspect(blocks.chunk);
            }
            // A repair takes a complete store's word that a chunk has been deleted.
            let complete = match purpose {
                Purpose::Repair => self.coverage(trio) >= Coverage::All,
                _ => self.is_complete(trio),
            };
            let epoch = self.trio(trio, |info| info.epoch);
            match condition {
                Condition::Absent => ReadRefusal::Absent { epoch, complete },
                Condition::Unknown => ReadRefusal::Busy,
                _ => ReadRefusal::Damaged,
            }
        })
    }

    /// Workstations are left out of crowds: they may be far away, or behind a firewall.
    fn peer_for(&self, reader: NodeId, blocks: Blocks) -> Option<NodeId> {
        let (host, map) = (self.host(), self.map.get());
        let is_near = reader != host.node() && map.nodes.get(&reader)?.stores;
        is_near.then(|| self.crowds.join(blocks, reader, host.now(), map.nodes.len()))?
    }

    /// A mount may take back only what it wrote itself.
    fn delete(&self, from: Address, request: DeleteChunks) {
        for (trio, id) in request.chunks {
            if from.role != Role::Mount || id.session.node == from.node {
                self.shelf.delete(trio, id);
            }
        }
    }

    async fn list(self: Rc<Self>, request: ListChunks) -> Option<Inventory> {
        let ListChunks { trio, epoch, after } = request;
        if let Some(epoch) = epoch {
            self.await_epoch(trio, epoch).await.then_some(())?;
            let version = self.map.get().version;
            // A store that cannot record its seal has failed, and acknowledges nothing at all. But
            // it might after a restart, so its list will not do.
            self.seal.raise(version).await.inspect_err(|error| self.shelf.fail(error)).ok()?;
        }
        let chunks = self.shelf.list(trio, after, INVENTORY_MAX);
        let last = chunks.len() < INVENTORY_MAX;
        Some(Inventory { chunks, last, coverage: self.coverage(trio) })
    }

    async fn verify(self: Rc<Self>, request: VerifyChunks) -> Vec<Condition> {
        let mut conditions = Vec::new();
        for chunk in request.chunks {
            let condition = self.shelf.verify(chunk).await;
            if condition != Condition::Good {
                self.suspect(chunk);
            }
            conditions.push(condition);
        }
        conditions
    }
}
