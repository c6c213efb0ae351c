//! Letting one mount at a time have pages of a file that programs may store into.
//!
//! A store of the byte that a page has already cannot be seen, so a page must not outlive another
//! mount's change. A mount *claims* the file before it reads such pages. It is made to *yield* them,
//! which saves their stores, before another mount claims the file, changes it or gets its write token.
//!
//! Claims and changes take turns at that. The owner of the turn waits only for yields, and for changes
//! that are under way. Neither of those waits for the turn: the changes of a mount that is yielding go
//! straight through, and a change that must wait for the write token steps aside.

use std::{cell::RefCell, rc::Rc};

use baton_host::{Either, Gate, Map, Permit, Set, race};
use baton_wire::{
    Ino, SessionId,
    shard::{Change, Detail, Refusal},
    token::{Progress, YieldPages},
};

use super::{
    Leader, Phase,
    recall::RETRY,
    waits::{Flights, Waiting, Waits},
};

#[derive(Default)]
pub struct Pages {
    turns: RefCell<Map<Ino, Rc<Gate>>>,
    /// A claim keeps its place in the queue while it is being asked for again.
    claims: Flights<(Ino, SessionId, u64), ()>,
    yielding: RefCell<Set<(Ino, SessionId)>>,
    changing: Waits<Ino>,
    /// A change has ended, or a yield has begun.
    progress: Waits<Ino>,
}

/// The right to take a file's pages from a mount.
struct Turn<'a>(&'a Pages, Ino, Rc<Gate>, Option<Permit>);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if Rc::strong_count(&self.2) == 2 {
            self.0.turns.borrow_mut().remove(&self.1);
        }
    }
}

/// No other mount's claim is granted while this lives.
pub struct Changing<'a>(&'a Pages, Ino, #[expect(dead_code)] Waiting<'a, Ino>);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.0.progress.notify(&self.1);
    }
}

impl Pages {
    async fn turn(&self, ino: Ino) -> Turn<'_> {
        let gate =
            self.turns.borrow_mut().entry(ino).or_insert_with(|| Gate::new(1).into()).clone();
        let mut turn = Turn(self, ino, gate, None);
        turn.3 = Some(turn.2.enter(1).await);
        turn
    }
}

/// The file whose bytes this changes, or lets its sender change without asking.
pub fn file_at_stake(change: &Change) -> Option<Ino> {
    match change {
        Change::Acquire { ino } | Change::Demand { ino } => Some(*ino),
        change => change.rewrites(),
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
        if !self.claims_on(ino).contains(&(asker, number)) {
            let work = Box::pin(self.clone().grant_claim(asker, ino, number));
            self.pages.claims.join_or_start(self, (ino, asker, number), work).await?;
        }
        Ok(Detail::Done)
    }

    async fn grant_claim(
        self: Rc<Self>,
        asker: SessionId,
        ino: Ino,
        number: u64,
    ) -> Result<(), Refusal> {
        // An earlier leader's claims come with the names of the open files.
        let may_go_on = || self.knows_watchers(ino) || self.phase.get() == Phase::Ended;
        self.phase_changed.until(may_go_on).await;
        self.check()?;
        let _turn = self.pages.turn(ino).await;
        self.take_pages(ino, asker).await;
        let waiting = self.pages.progress.join(ino);
        waiting.signal.until(|| !self.pages.changing.has(&ino)).await;
        self.watch(asker, &[ino], &[ino], &[]);
        self.set_claim(ino, asker, Some(number));
        Ok(())
    }

    /// Keep the result until the change has been applied, but not while waiting for a write token: its
    /// holder may be waiting for a page.
    pub(super) async fn make_way(self: &Rc<Self>, author: SessionId, ino: Ino) -> Changing<'_> {
        let pages = &self.pages;
        // Nobody else can have read a page since the write token was granted.
        let has_token = || {
            let writer = self.records().inode(ino).and_then(|inode| inode.writer);
            writer.is_some_and(|it| it.session == author)
        };
        let is_yielding = || pages.yielding.borrow().contains(&(ino, author));
        let is_contested = pages.turns.borrow().contains_key(&ino)
            || self.claims_on(ino).iter().any(|(session, _)| *session != author);
        if is_contested && !has_token() {
            let waiting = pages.progress.join(ino);
            let way = race(waiting.signal.until(is_yielding), pages.turn(ino)).await;
            if let Either::Right(_turn) = way {
                self.take_pages(ino, author).await;
            }
        }
        Changing(pages, ino, pages.changing.join(ino))
    }

    async fn take_pages(self: &Rc<Self>, ino: Ino, taker: SessionId) {
        while let Some((session, claim)) = self.claims_on(ino).into_iter().find(|it| it.0 != taker)
        {
            let serial = self.tokens.borrow_mut().next_serial();
            let voided = self.recalls.voided.until(|| self.is_void(session, serial));
            let request = YieldPages { session, ino, claim };
            self.pages.yielding.borrow_mut().insert((ino, session));
            self.pages.progress.notify(&ino);
            race(voided, self.ask_to_yield(&request, serial)).await;
            self.pages.yielding.borrow_mut().remove(&(ino, session));
            self.set_claim(ino, session, None);
        }
    }

    /// As with a refresh, a mount that is at work is waited for, and a silent one is revoked.
    async fn ask_to_yield(self: &Rc<Self>, request: &YieldPages, serial: u64) {
        let mut written_back = 0;
        loop {
            let pause = self.host().now() + RETRY;
            match self.call_or_revoke(request.session, serial, request).await {
                Some(Progress::Done { .. } | Progress::Watching { .. }) => return,
                Some(Progress::Working(count)) => {
                    // There may be a great many dirty pages, and those who wait must not give up.
                    if std::mem::replace(&mut written_back, count) < count {
                        self.advanced_at.set(Some(self.host().now()));
                    }
                }
                Some(Progress::NotMine) | None => self.revoke(request.session, serial),
            }
            self.host().sleep_until(pause).await;
        }
    }
}
