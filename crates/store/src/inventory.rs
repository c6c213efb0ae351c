//! Going through the chunks of a trio, here or on another store, a page at a time.

use std::time::Duration;

use baton_wire::{
    ChunkId, Ino, NodeId, SessionId, TrioId,
    store::{Coverage, INVENTORY_MAX, Inventory, ListChunks, Stored},
};

use crate::Store;

const LIST_TIMEOUT: Duration = Duration::from_secs(3);
/// No chunk comes after this one.
const LAST: ChunkId = ChunkId {
    session: SessionId { node: NodeId(u32::MAX), incarnation: u32::MAX },
    seq: u64::MAX,
    ino: Ino(u64::MAX),
};

/// A walk over another store's chunks.
pub struct Listing {
    node: NodeId,
    request: ListChunks,
    is_over: bool,
    coverage: Coverage,
}

impl Listing {
    /// With an epoch, the other store is sealed at it first.
    pub fn new(node: NodeId, trio: TrioId, epoch: Option<u64>) -> Self {
        let request = ListChunks { trio, epoch, after: None };
        Self { node, request, is_over: false, coverage: Coverage::Compared }
    }

    pub async fn next_page(&mut self, store: &Store) -> Option<Vec<Stored>> {
        if self.is_over {
            return None;
        }
        let reply = store.rpc.call(self.node, &self.request, LIST_TIMEOUT).await;
        let failed = Inventory { chunks: Vec::new(), last: true, coverage: Coverage::Some };
        let Inventory { chunks, last, coverage } = reply.ok().flatten().unwrap_or(failed);
        self.request.after = chunks.last().map(|stored| stored.chunk.id);
        self.is_over = last || chunks.is_empty();
        self.coverage = self.coverage.min(coverage);
        Some(chunks)
    }

    /// How much of the trio the pages so far have shown.
    pub fn coverage(&self) -> Coverage {
        if self.is_over { self.coverage } else { Coverage::Some }
    }
}

impl Store {
    /// What another store's list would be worth, for the price of an empty page.
    pub async fn probe(&self, node: NodeId, trio: TrioId, patience: Duration) -> Option<Coverage> {
        let request = ListChunks { trio, epoch: None, after: Some(LAST) };
        Some(self.rpc.call(node, &request, patience.min(LIST_TIMEOUT)).await.ok()??.coverage)
    }

    /// This store's own chunks of a trio. Each page is read only when it is asked for.
    pub fn pages(&self, trio: TrioId) -> impl Iterator<Item = Vec<Stored>> {
        self.pages_after(trio, None)
    }

    pub fn pages_after(
        &self,
        trio: TrioId,
        mut after: Option<ChunkId>,
    ) -> impl Iterator<Item = Vec<Stored>> {
        std::iter::from_fn(move || {
            let page = self.shelf.list(trio, after, INVENTORY_MAX);
            after = Some(page.last()?.chunk.id);
            Some(page)
        })
    }
}
