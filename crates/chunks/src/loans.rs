//! The large pieces that this mount is borrowing from others, and breaking circles of such loans.
//!
//! A lender that is itself still borrowing keeps its borrowers waiting, which is what makes a crowd a
//! tree. But each store builds its own tree, and names readers that have since dropped the piece or
//! been sent elsewhere, so mounts can be sent to each other. A loan that is late therefore follows its
//! chain of lenders once. The loan that closed a circle finds all of it, and is given up.

use std::{cell::RefCell, collections::BTreeMap, future::pending, rc::Rc, time::Duration};

use baton_rpc::Rpc;
use baton_wire::{ChunkId, NodeId, block::Blocks, store::TraceLoan, timing::HOLD};

const BULK_LOAN_TIME: Duration = Duration::from_secs(2);
/// Most loans are over by then, and cost no further message.
const TRACE_AFTER: Duration = Duration::from_millis(20);
/// The longest circle that is found. A longer one ends when its loans time out.
const HOPS_MAX: u8 = 24;

/// A lender may be waiting for a lender of its own, on links that the whole crowd is filling. If its
/// borrowers gave up on bulk as soon as on a small piece, they would all fall on the stores.
pub fn loan_time(blocks: Blocks) -> Duration {
    if blocks.is_bulk() { BULK_LOAN_TIME } else { HOLD }
}

pub struct Loans {
    rpc: Rpc,
    /// By chunk and first block. A run has one such loan at a time, and runs never overlap.
    lenders: RefCell<BTreeMap<(ChunkId, u32), (Blocks, NodeId)>>,
}

/// The loan lasts until this is dropped.
pub struct Loan<'a> {
    loans: &'a Loans,
    blocks: Blocks,
}

impl Loans {
    pub fn new(rpc: Rpc) -> Rc<Self> {
        let loans = Rc::new(Self { rpc: rpc.clone(), lenders: RefCell::default() });
        let tracer = loans.clone();
        rpc.serve(move |_, trace: TraceLoan| {
            let tracer = tracer.clone();
            async move { tracer.trace(trace).await }
        });
        loans
    }

    /// From whom the first of these blocks is being borrowed.
    pub fn lender_of(&self, Blocks { chunk, first, .. }: Blocks) -> Option<NodeId> {
        let lenders = self.lenders.borrow();
        let (_, (run, lender)) = lenders.range((chunk.id, 0)..=(chunk.id, first)).next_back()?;
        (first < run.end).then_some(*lender)
    }

    pub fn begin(&self, blocks: Blocks, lender: NodeId) -> Loan<'_> {
        self.lenders.borrow_mut().insert((blocks.chunk.id, blocks.first), (blocks, lender));
        Loan { loans: self, blocks }
    }

    async fn trace(&self, trace: TraceLoan) -> bool {
        let Some(lender) = self.lender_of(trace.blocks) else { return false };
        let onward = TraceLoan { hops: trace.hops.saturating_add(1), ..trace };
        lender == trace.borrower
            || trace.hops < HOPS_MAX
                && self.rpc.call(lender, &onward, BULK_LOAN_TIME).await == Ok(true)
    }
}

impl Loan<'_> {
    /// Finishes only if the lender is waiting for this very mount.
    pub async fn circular(&self) {
        let host = self.loans.rpc.host();
        host.sleep(TRACE_AFTER).await;
        if !self
            .loans
            .trace(TraceLoan { blocks: self.blocks, borrower: host.node(), hops: 0 })
            .await
        {
            pending().await
        }
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.loans.lenders.borrow_mut().remove(&(self.blocks.chunk.id, self.blocks.first));
    }
}
