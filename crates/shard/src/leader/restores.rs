//! Logs the clones and grafts of `baton restore`. A graft recalls what it touches like any change (I4).

use std::rc::Rc;

use baton_wire::{
    Errno, Ino, NodeId, SessionId,
    restore::{Cloned, Graft, MakeClone, MakeGraft},
    shard::{Change, Detail, Refusal},
    timing::PATIENCE,
};

use super::{
    Leader,
    coordinator::Coordinator,
    tokens::{Keeps, Sender},
    waits::Flights,
};
use crate::state::{
    Command,
    change::Order,
    clones::{self, Cloning, Grafting},
    draft::{Stall, verdict},
};

/// What a graft's transaction goes by. No node has this number, so it holds nothing and is never fenced.
const NOBODY: SessionId = SessionId { node: NodeId(u32::MAX), incarnation: 1 };

#[derive(Default)]
pub struct Restores {
    clones: Flights<u64, Result<Cloned, Errno>>,
    /// By directory, cookie and inode.
    grafts: Flights<(Ino, u64, Ino), Result<(), Errno>>,
}

impl Leader {
    pub async fn make_clone(
        self: Rc<Self>,
        ask: MakeClone,
    ) -> Result<Result<Cloned, Errno>, Refusal> {
        self.know_snapshot(ask.snapshot).await?;
        self.restores.clones.join_or_start(&self, ask.nonce, self.clone().log_clone(ask)).await
    }

    pub async fn make_graft(
        self: Rc<Self>,
        MakeGraft(graft): MakeGraft,
    ) -> Result<Result<(), Errno>, Refusal> {
        let key = (graft.dir, graft.name.cookie(), graft.entry.ino);
        self.restores
            .grafts
            .join_or_start(&self, key, Box::pin(self.clone().log_graft(graft)))
            .await
    }

    async fn log_clone(self: Rc<Self>, ask: MakeClone) -> Result<Result<Cloned, Errno>, Refusal> {
        let MakeClone { snapshot, original, clone, .. } = ask;
        let cost = self.records().cost_of_cloning(snapshot, original);
        let _booking = loop {
            if !self.fitness.room.may_grow(self.shard) {
                return Ok(Err(Errno::NOSPC));
            }
            match self.book_in_turn(cost, None) {
                Some(booking) => break booking,
                None => self.await_bookings().await,
            }
        };
        let (now, cut_max) = (self.host().wall_clock(), self.cut_limit(None));
        let outcome = self
            .propose(Command::Clone(Cloning { snapshot, original, clone, now, cut_max }))
            .await?;
        Ok(match outcome.receipt.map(|receipt| receipt.outcome) {
            Some(Ok(Detail::Made { attr, .. })) => {
                let is_whole = self.records().inode(attr.ino).is_some_and(|it| !it.lacks_extents());
                Ok(Cloned { ino: attr.ino, is_whole })
            }
            other => Err(other.and_then(Result::err).unwrap_or(Errno::IO)),
        })
    }

    async fn log_graft(self: Rc<Self>, graft: Graft) -> Result<Result<(), Errno>, Refusal> {
        let sender = Sender { session: NOBODY, keeps: Keeps::Nothing, searches: None };
        let (mut pins, mut coordinator) = (self.pins(), Coordinator::new(&self));
        let (mut order, deadline) = (as_link(&graft), self.host().now() + PATIENCE);
        let ruling = self.judge_graft(&graft).await?;
        while !self.map.is_cut_off() && self.host().now() < deadline {
            self.check()?;
            let mut draft = self.rehearsal();
            let stall = match verdict(clones::run_graft(&mut draft, &graft, &order.evidence)) {
                Ok(outcome) if outcome.is_err() || draft.footprint.changed.is_empty() => {
                    return self.confirm().await.map(|()| outcome);
                }
                Ok(_) | Err(Stall::Prepare(_)) if !ruling.lacking.is_empty() => {
                    return self.confirm().await.map(|()| Err(Errno::DQUOT));
                }
                rehearsed => rehearsed.err(),
            };
            if matches!(stall, None | Some(Stall::Prepare(_)))
                && !self.clear(sender, &draft.footprint, &mut pins).await.is_empty()
            {
                continue;
            }
            if let Some(stall) = stall {
                coordinator.overcome(stall, &mut order).await?;
                continue;
            }
            let (now, evidence) = (self.host().wall_clock(), order.evidence.clone());
            let grafting =
                Grafting { graft: graft.clone(), now, evidence, cleared: draft.footprint };
            if self.propose(Command::Graft(Box::new(grafting))).await?.receipt.is_some() {
                return Ok(Ok(()));
            }
        }
        Err(Refusal::Unavailable)
    }
}

/// To a coordinator, a graft is as a link. This order is never logged.
fn as_link(Graft { dir, name, entry, .. }: &Graft) -> Order {
    let change = Change::Link { dir: *dir, name: name.clone(), ino: entry.ino };
    let (seq, done_below, abandoned_below, now, evidence, cleared, calm, promises) =
        Default::default();
    Order {
        premises: Vec::new(),
        user: None,
        session: NOBODY,
        seq,
        done_below,
        abandoned_below,
        now,
        change,
        evidence,
        cleared,
        calm,
        promises,
    }
}
