//! Sends a whole table to a replica that the log can no longer catch up.
//!
//! The leader reads pieces from a fixed view and sends one at a time. The receiver writes them to
//! a new table beside its old one, and only tells raft-rs of the snapshot when all of it is
//! durable. Neither side holds more than a piece in memory.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_host::{Either, Map, Signal, Time, race};
use baton_wire::ReplicaId;
use bytes::Bytes;

use crate::{
    Machine,
    engine::Engine,
    log::Applied,
    message::{Batch, Body, Piece},
    replica::Replica,
    store::{Arriving, Unstored},
    view::Base,
};

const RESEND_AFTER: Duration = Duration::from_millis(500);
const SENDS_MAX: u32 = 40;
/// By then the sender has given up.
const ABANDON_AFTER: Duration = RESEND_AFTER.saturating_mul(SENDS_MAX * 2);
/// After a snapshot that did not fit, the next is taken only after this long, and some multiple of the
/// time that was wasted. Only trying can tell whether enough has been deleted.
const REST_MIN: Duration = Duration::from_secs(3);
const REST_PER_WASTE: u32 = 3;

/// The snapshots that one replica is sending and receiving.
#[derive(Default)]
pub(crate) struct Transfers {
    attempts: Cell<u64>,
    outgoing: RefCell<Map<ReplicaId, Outgoing>>,
    receipt_came: Signal,
    incoming: RefCell<Option<Incoming>>,
    resting_until: Cell<Time>,
}

#[derive(Clone, Copy)]
struct Outgoing {
    attempt: u64,
    /// How many pieces the receiver has, or `None` if it has lost them.
    received: Option<u64>,
}

struct Incoming {
    /// The leader's term and its attempt, which order snapshots.
    id: (u64, u64),
    next: u64,
    /// Away while a piece is being written, and once the last has been.
    table: Option<Arriving>,
    began: Time,
    heard: Time,
}

impl Transfers {
    pub fn abandon(&self) {
        self.incoming.take();
    }

    pub fn expire(&self, now: Time) {
        self.incoming.borrow_mut().take_if(|incoming| now - incoming.heard > ABANDON_AFTER);
    }

    /// Whether a snapshot would be welcome, and none is on its way.
    pub fn is_ready(&self, now: Time) -> bool {
        let is_quiet = |incoming: &Incoming| now - incoming.heard > RESEND_AFTER * 2;
        now >= self.resting_until.get() && self.incoming.borrow().as_ref().is_none_or(is_quiet)
    }

    pub fn note_receipt(&self, from: ReplicaId, attempt: u64, next: u64) {
        if let Some(outgoing) = self.outgoing.borrow_mut().get_mut(&from)
            && outgoing.attempt == attempt
        {
            outgoing.received = outgoing.received.filter(|_| next > 0).map(|had| had.max(next));
            self.receipt_came.notify();
        }
    }

    /// `None` once the attempt has failed or been superseded.
    fn received(&self, by: ReplicaId, attempt: u64) -> Option<u64> {
        self.outgoing.borrow().get(&by).filter(|outgoing| outgoing.attempt == attempt)?.received
    }
}

/// Sending.
impl<M: Machine> Engine<M> {
    pub async fn ship(self: Rc<Self>, replica: Rc<Replica<M>>, to: ReplicaId) {
        let transfers = &replica.transfers;
        let term = replica.node.borrow().term();
        let attempt = transfers.attempts.get() + 1;
        transfers.attempts.set(attempt);
        transfers.outgoing.borrow_mut().insert(to, Outgoing { attempt, received: Some(0) });

        let sending = self.send_pieces(&replica, to, term, attempt);
        let outcome = race(sending, self.store.until_a_view_costs_too_much()).await;
        let arrived = matches!(outcome, Either::Left(Some(())));
        tracing::debug!(group = replica.stored.group, ?to, arrived, "sent a snapshot");
        let mut outgoing = transfers.outgoing.borrow_mut();
        if outgoing.get(&to).is_some_and(|outgoing| outgoing.attempt == attempt) {
            outgoing.remove(&to);
            replica.node.borrow_mut().end_of_snapshot(to, arrived);
            if replica.node.borrow().is_shipping_to(to, term) {
                replica.node.borrow_mut().shipped(to, arrived);
            }
        }
    }

    async fn send_pieces(
        &self,
        replica: &Replica<M>,
        to: ReplicaId,
        term: u64,
        attempt: u64,
    ) -> Option<()> {
        let view = Arc::new(replica.stored.table.view());
        let applied = replica.stored.log.borrow().applied.clone();
        replica.node.borrow_mut().begin_catch_up(to, applied.last.index);
        let mut after: Option<Bytes> = None;
        for number in 0.. {
            let (view, bytes) = (view.clone(), self.store.config.piece_bytes);
            let reading = self.host().blocking(move || view.piece(after.as_deref(), bytes));
            let (pairs, is_last) = self.store.health.check(reading.await)?;
            after = pairs.last().map(|(key, _)| key.clone());
            let size = pairs.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
            let completes = is_last.then(|| applied.clone());
            self.send_piece(replica, to, term, Piece { attempt, number, pairs, completes }).await?;
            replica.node.borrow_mut().note_piece_sent(to, size);
            if is_last {
                break;
            }
        }
        Some(())
    }

    async fn send_piece(
        &self,
        replica: &Replica<M>,
        to: ReplicaId,
        term: u64,
        piece: Piece,
    ) -> Option<()> {
        let (transfers, attempt, number) = (&replica.transfers, piece.attempt, piece.number);
        let batch =
            Batch(vec![replica.node.borrow().envelope(to, term, Body::Piece(piece.into()))]);
        let is_answered = || transfers.received(to, attempt).is_none_or(|count| count > number);
        for _ in 0..SENDS_MAX {
            if !replica.is_running() || !replica.node.borrow().is_shipping_to(to, term) {
                break;
            }
            batch.send(&self.rpc, to.node);
            let answer = transfers.receipt_came.until(is_answered);
            if self.host().timeout(RESEND_AFTER, answer).await.is_ok() {
                return transfers.received(to, attempt).map(drop);
            }
        }
        None
    }
}

/// Receiving.
impl<M: Machine> Engine<M> {
    pub fn receive_piece(
        self: &Rc<Self>,
        replica: &Rc<Replica<M>>,
        from: ReplicaId,
        term: u64,
        piece: Piece,
    ) {
        if term < replica.node.borrow().term() || replica.node.borrow().is_mute() {
            return;
        }
        let (id, heard) = ((term, piece.attempt), self.host().now());
        if heard < replica.transfers.resting_until.get() {
            return;
        }
        let mut incoming = replica.transfers.incoming.borrow_mut();
        if piece.number == 0 && incoming.as_ref().is_none_or(|incoming| incoming.id < id) {
            let table = Some(self.store.begin_arrival());
            *incoming = Some(Incoming { id, next: 0, table, began: heard, heard });
        }
        let Some(incoming) = incoming.as_mut().filter(|incoming| incoming.id == id) else {
            return self.send_receipt(replica, from, id, 0);
        };
        incoming.heard = heard;
        if piece.number < incoming.next {
            self.send_receipt(replica, from, id, incoming.next);
        } else if let Some(table) = incoming.table.take_if(|_| piece.number == incoming.next) {
            self.host().spawn(self.clone().store_piece(replica.clone(), from, term, table, piece));
        }
    }

    async fn store_piece(
        self: Rc<Self>,
        replica: Rc<Replica<M>>,
        from: ReplicaId,
        term: u64,
        table: Arriving,
        piece: Piece,
    ) {
        let (id, next) = ((term, piece.attempt), piece.number + 1);
        let stored = table.extend(piece.pairs).await;
        let mut slot = replica.transfers.incoming.borrow_mut();
        // A table that is back in the slot belongs to a fresh start after this one expired.
        let is_ours = |it: &&mut Incoming| it.id == id && it.next + 1 == next && it.table.is_none();
        let Some(incoming) = slot.as_mut().filter(is_ours) else { return };
        let base = match stored {
            Ok(base) => base,
            Err(Unstored::DiskFailed) => return,
            Err(Unstored::NoRoom) => {
                let (now, began) = (self.host().now(), incoming.began);
                replica
                    .transfers
                    .resting_until
                    .set(now + REST_MIN + (now - began) * REST_PER_WASTE);
                *slot = None;
                return replica.node.borrow_mut().shed();
            }
        };
        incoming.next = next;
        match piece.completes {
            None => incoming.table = Some(table),
            Some(applied) => {
                drop(slot);
                self.install(&replica, from, term, &table, base, applied);
            }
        }
        self.send_receipt(&replica, from, id, next);
    }

    fn install(
        self: &Rc<Self>,
        replica: &Replica<M>,
        from: ReplicaId,
        term: u64,
        table: &Arriving,
        base: Base,
        applied: Applied,
    ) {
        if replica.is_running() && replica.node.borrow_mut().accepts_snapshot(from, term, &applied)
        {
            replica.observe();
            self.store.restore(&replica.stored, table, base, applied);
            replica.machine.restored(&replica.stored.table);
            replica.changed.notify();
        }
        // At once, so that the leader's term is synced together with the snapshot.
        self.flush();
    }

    fn send_receipt(&self, replica: &Replica<M>, to: ReplicaId, id: (u64, u64), next: u64) {
        let (term, attempt) = id;
        let envelope = replica.node.borrow().envelope(to, term, Body::Receipt { attempt, next });
        Batch(vec![envelope]).send(&self.rpc, to.node);
    }
}
