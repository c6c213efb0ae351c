//! Letting one mount at a time have pages of a file that programs may store into.
//!
//! A store of the byte that a page has already cannot be seen, so a page must not outlive another
//! mount's change. A mount *claims* the file before it reads such pages, and the log then names it as the
//! owner. It is made to *yield* them, which saves their stores: all of them before another mount claims the
//! file, truncates it or gets its write token, and before any other change just those that it touches.
//!
//! Claims and changes take turns at that. The owner of the turn waits only for yields, and for changes
//! that are under way. Neither of those waits for the turn: the changes of a mount that is yielding go
//! straight through, and a change that must wait for the write token steps aside.

use std::{cell::RefCell, ops::Range, rc::Rc};

use baton_host::{Either, Set, race};
use baton_wire::{
    Errno, Ino, SessionId,
    shard::{Detail, Refusal},
    token::{Progress, SaveStores, Saving, Stamp, Token, YieldPages},
};
use futures::FutureExt;

use super::{
    Leader,
    recall::RETRY,
    tokens::Sender,
    waits::{Flights, Turn, Turns, Waiting, Waits},
};
use crate::state::{
    Command,
    change::Order,
    draft::Footprint,
    owners::{ALL, Owner, Yielded, bytes_at_stake},
};

#[derive(Default)]
pub struct Pages {
    /// Each is the right to take a file's pages from a mount.
    pub turns: Turns<Ino>,
    /// A claim keeps its place in the queue while it is being asked for again.
    claims: Flights<(Ino, SessionId, u64), ()>,
    saves: Flights<(SessionId, u64), Result<(), Errno>>,
    yielding: RefCell<Set<(Ino, SessionId)>>,
    changing: Waits<Ino>,
    /// A change has ended, or a yield has begun.
    progress: Waits<Ino>,
}

/// No other mount's claim is granted while this lives.
pub struct Changing<'a>(&'a Pages, Ino, #[expect(dead_code)] Waiting<'a, Ino>);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.0.progress.notify(&self.1);
    }
}

impl Pages {
    pub fn is_yielding(&self, ino: Ino, session: SessionId) -> bool {
        self.yielding.borrow().contains(&(ino, session))
    }

    /// Takes a turn, unless the session is made to yield first: whoever has the turn may be waiting for that.
    pub async fn turn_unless_yielding<'a>(
        &self,
        turns: &'a Turns<Ino>,
        (ino, session): (Ino, SessionId),
    ) -> Option<Turn<'a, Ino>> {
        let waiting = self.progress.join(ino);
        match race(waiting.signal.until(|| self.is_yielding(ino, session)), turns.take(ino)).await {
            Either::Left(()) => None,
            Either::Right(turn) => Some(turn),
        }
    }
}

impl Leader {
    pub(super) async fn claim(
        self: &Rc<Self>,
        asker: SessionId,
        ino: Ino,
        number: u64,
    ) -> Result<Detail, Refusal> {
        // If the answer was lost, whoever has the turn may be waiting for the asker to get it.
        if !self.is_granted(asker, ino, number) {
            let work = Box::pin(self.clone().grant_claim(asker, ino, number));
            self.pages.claims.join_or_start(self, (ino, asker, number), work).await?;
        }
        Ok(Detail::Done)
    }

    fn is_granted(&self, session: SessionId, ino: Ino, number: u64) -> bool {
        self.records().owner(ino).is_some_and(|it| it.session == session && it.number >= number)
    }

    async fn grant_claim(
        self: Rc<Self>,
        asker: SessionId,
        ino: Ino,
        number: u64,
    ) -> Result<(), Refusal> {
        self.nearly_ready().await?;
        let writer = || self.records().other_writer(&self.records().inode(ino)?, asker);
        // The asker could read nothing yet, and the token's holder may be waiting for a page of its own.
        let mut yielded = None;
        let _turn = loop {
            let turn = self.pages.turns.take(ino).await;
            if writer().is_none() {
                yielded = self.take_pages(ino, asker, ALL).await.map(|it| it.owner);
                let waiting = self.pages.progress.join(ino);
                waiting.signal.until(|| !self.pages.changing.has(&ino)).await;
            }
            let Some(writer) = writer() else { break turn };
            drop(turn);
            self.await_writer(ino, writer).await;
            self.check()?;
        };
        self.watch_for_owner(ino, asker);
        // Other mounts' views say who a change would wait for.
        let mut pins = self.pins();
        if self.records().owner(ino).is_none_or(|it| it.session != asker) {
            let views = Footprint { changed: vec![Token::Inode(ino)], ..Footprint::default() };
            self.clear(Sender::keeping_all(asker), &views, &mut pins).await;
        }
        self.check_author(asker).await?;
        // Even if it is the owner already: a leader that has been deposed must grant nothing.
        self.propose(Command::Own { ino, session: asker, number, yielded }).await?;
        if self.is_granted(asker, ino, number) || self.records().inode(ino).is_none() {
            return Ok(());
        }
        self.check_session(asker)?;
        Err(Refusal::Unavailable)
    }

    pub(super) async fn disown(
        &self,
        session: SessionId,
        ino: Ino,
        number: u64,
    ) -> Result<Detail, Refusal> {
        self.nearly_ready().await?;
        // Its sender may have given up on a claim that is still in the queue.
        self.pages.claims.landed((ino, session, number)).await;
        if self.records().owner(ino).is_some_and(|it| it.session == session) {
            self.propose(Command::Disown { ino, session, number }).await?;
        }
        Ok(Detail::Done)
    }

    /// Waits until a change would not have to wait for a silent owner. It takes no page.
    pub(super) async fn await_owner(&self, asker: SessionId, ino: Ino) -> Detail {
        if let Some(owner) = self.records().other_owner(ino, asker) {
            self.await_yield(ino, owner, 0..0).await;
        }
        Detail::Done
    }

    /// For an `fsync`. It takes no page, and so needs no turn.
    pub(super) async fn save_stores(
        self: &Rc<Self>,
        asker: SessionId,
        ino: Ino,
        nonce: u64,
    ) -> Result<Result<Detail, Errno>, Refusal> {
        let leader = self.clone();
        let work = Box::pin(async move {
            leader.nearly_ready().await?;
            let Some(Owner { session, .. }) = leader.records().other_owner(ino, asker) else {
                return Ok(Ok(()));
            };
            let released = leader.await_release(session);
            Ok(race(released.map(Ok), leader.ask_to_save(session, ino)).await.into_inner())
        });
        let saved = self.pages.saves.join_or_start(self, (asker, nonce), work).await?;
        Ok(saved.map(|()| Detail::Done))
    }

    async fn ask_to_save(&self, session: SessionId, ino: Ino) -> Result<(), Errno> {
        let stamp = Stamp { term: self.term, serial: self.tokens.borrow_mut().next_serial() };
        let mut written_back = 0;
        loop {
            let pause = self.host().now() + RETRY;
            match self.routes.call(session.node, &SaveStores { session, ino, stamp }).await {
                Some(Saving::Done(outcome)) => return outcome,
                Some(Saving::Working(count)) => self.note_write_backs(&mut written_back, count),
                Some(Saving::NotMine) | None => {}
            }
            self.host().sleep_until(pause).await;
        }
    }

    /// There may be a great many dirty pages, and those who wait must not give up.
    fn note_write_backs(&self, so_far: &mut u64, count: u64) {
        if std::mem::replace(so_far, count) < count {
            self.advanced_at.set(Some(self.host().now()));
        }
    }

    /// Keep the result until the change has been applied, but not while waiting for a write token: its
    /// holder may be waiting for a page.
    pub(super) async fn make_way(&self, ino: Ino, order: &mut Order) -> Changing<'_> {
        let (pages, author) = (&self.pages, order.session);
        // Nobody else can have read a page since the write token was granted.
        let has_token = || {
            let writer = self.records().inode(ino).and_then(|inode| inode.writer);
            writer.is_some_and(|it| it.session == author)
        };
        let is_contested =
            pages.turns.is_taken(ino) || self.records().other_owner(ino, author).is_some();
        if is_contested
            && !has_token()
            && let Some(_turn) = pages.turn_unless_yielding(&pages.turns, (ino, author)).await
        {
            let size = self.records().inode(ino).map_or(0, |inode| inode.attr.size);
            let bytes = bytes_at_stake(&order.change, size);
            order.evidence.yielded = self.take_pages(ino, author, bytes).await;
        }
        Changing(pages, ino, pages.changing.join(ino))
    }

    /// Call it with the turn.
    async fn take_pages(&self, ino: Ino, taker: SessionId, bytes: Range<u64>) -> Option<Yielded> {
        let owner = self.records().other_owner(ino, taker)?;
        self.pages.yielding.borrow_mut().insert((ino, owner.session));
        self.pages.progress.notify(&ino);
        self.await_yield(ino, owner, bytes.clone()).await;
        self.pages.yielding.borrow_mut().remove(&(ino, owner.session));
        Some(Yielded { owner, bytes })
    }

    /// A silent owner is waited for until its session has been released, and its stores can no longer be saved.
    async fn await_yield(&self, ino: Ino, Owner { session, number, .. }: Owner, bytes: Range<u64>) {
        let released = self.await_release(session);
        race(released, self.ask_to_yield(&YieldPages { session, ino, claim: number, bytes })).await;
    }

    async fn ask_to_yield(&self, request: &YieldPages) {
        let mut written_back = 0;
        loop {
            let pause = self.host().now() + RETRY;
            match self.routes.call(request.session.node, request).await {
                Some(Progress::Done { .. } | Progress::Watching { .. }) => return,
                Some(Progress::Working(count)) => self.note_write_backs(&mut written_back, count),
                Some(Progress::NotMine) | None => {}
            }
            self.host().sleep_until(pause).await;
        }
    }
}
