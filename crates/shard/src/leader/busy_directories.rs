//! Showing a directory that hundreds of mounts are changing.
//!
//! Its times show each of their changes, so whatever they have kept through those must be recalled before anybody sees
//! them. If each request saw to that by itself, a crowd of them would cost the square of its size. So one task does.
//!
//! A query is answered from the state at its arrival, and the answer is held until a *round* has recalled what was kept
//! by then. To its mount that is a slow network, and changes go on meanwhile.
//!
//! But a request is held for only so long, and its retry needs a round of its own. So if rounds keep being slow, and for
//! the answers to changes, the task waits for an instant at which nothing is kept. Answers to changes then wait too, or
//! new changes could come faster than they are recalled.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{Ino, shard::Refusal, timing::HOLD, token::Token};

use super::{
    Leader,
    recall::{RECOUNT_MAX, RETRY},
    waits::Flights,
};

/// Beside fewer changes than this, a request recalls only what it must.
const CHANGES_MIN: usize = 8;
/// A round leaves few changes to count, so a directory counts as busy for this long after one.
const BUSY_FOR: Duration = Duration::from_secs(1);
/// A query may have to wait for two rounds.
const SLOW: Duration = Duration::from_millis(120);
const _: () = assert!(2 * SLOW.as_millis() < HOLD.as_millis());
const SLOW_ROUNDS_MAX: u32 = 3;

#[derive(Default)]
pub struct Rounds {
    under_way: Flights<Ino, ()>,
    /// When each directory's last one ended, and how many in a row have been slow.
    latest: RefCell<Map<Ino, (Time, u32)>>,
}

impl Rounds {
    /// Call it regularly.
    pub fn tidy(&self, now: Time) {
        let is_recent =
            |dir: &Ino, at: Time| now - at < BUSY_FOR || self.under_way.is_under_way(dir);
        self.latest.borrow_mut().retain(|dir, (at, _)| is_recent(dir, *at));
    }
}

impl Leader {
    /// Whether a query that shows the directory's times should [wait for a round](Self::await_earlier_changes).
    pub(super) fn is_shown_in_rounds(&self, dir: Ino) -> bool {
        let changes = self.tokens.borrow().changes_in(dir).len();
        match self.rounds.latest.borrow().get(&dir) {
            Some((_, slow)) => changes > 0 && *slow < SLOW_ROUNDS_MAX,
            None => changes >= CHANGES_MIN,
        }
    }

    /// Waits until no mount is ahead through any change that has been proposed in the directory so far.
    pub(super) async fn await_earlier_changes(self: &Rc<Self>, dir: Ino) -> Result<(), Refusal> {
        // One that has begun may lack the latest changes.
        self.rounds.under_way.landed(dir).await;
        self.rounds.under_way.join_or_start(self, dir, self.clone().run_round(dir)).await
    }

    async fn run_round(self: Rc<Self>, dir: Ino) -> Result<(), Refusal> {
        let (began, mut pins) = (self.host().now(), self.pins());
        let changes = self.tokens.borrow().changes_in(dir).to_vec();
        loop {
            let kept = self.tokens.borrow_mut().kept_in(dir, &changes);
            if kept.is_empty() {
                break;
            }
            pins.add(kept.iter().map(|(_, token)| token));
            self.recall_and_await_last(kept).await;
        }
        let (now, mut latest) = (self.host().now(), self.rounds.latest.borrow_mut());
        let (at, slow) = latest.entry(dir).or_default();
        (*at, *slow) = (now, if now - began < SLOW { 0 } else { *slow + 1 });
        Ok(())
    }

    /// Whether a request that shows the directory's times must first [join the others](Self::recall_in_common).
    pub(super) fn is_crowded(&self, dir: Ino) -> bool {
        let changes = self.tokens.borrow().changes_in(dir).len();
        changes > RECOUNT_MAX
            || changes > 0
                && (self.recalls.in_common.is_under_way(&dir)
                    || self.recalls.viewers.count(&dir) > RECOUNT_MAX)
    }

    /// Waits for an instant at which no mount is ahead in the directory. It always yields.
    pub(super) async fn recall_in_common(self: &Rc<Self>, dir: Ino) {
        let work = self.clone().recall_all_kept_in(dir);
        if self.recalls.in_common.join_or_start(self, dir, work).await.is_err() {
            self.host().sleep(RETRY).await;
        }
    }

    /// Holds back the answer to a change of these, while others are waiting to see its directories.
    pub(super) async fn await_recalls_in_common(&self, subjects: &[Token]) {
        for name in subjects.iter().filter(|token| matches!(token, Token::Name(..))) {
            self.recalls.in_common.landed(name.ino()).await;
        }
    }

    async fn recall_all_kept_in(self: Rc<Self>, dir: Ino) -> Result<(), Refusal> {
        let mut pins = self.pins();
        loop {
            let changes = self.tokens.borrow().changes_in(dir).to_vec();
            let kept = self.tokens.borrow_mut().kept_in(dir, &changes);
            if kept.is_empty() {
                self.rounds.latest.borrow_mut().insert(dir, (self.host().now(), 0));
                return Ok(());
            }
            pins.add(kept.iter().map(|(_, token)| token));
            self.recall_and_await_last(kept).await;
        }
    }
}
