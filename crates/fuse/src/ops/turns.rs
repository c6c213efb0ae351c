//! Keeping two mounts from each waiting, with its kernel's locks, for the other to follow a move.
//!
//! A mover gives notice, and then looks whether it has any. The last in a ring sees one, and is sent back.
//! Its second walk waits, with no lock, until it can give notice and has none. The longest waiter is first.
//!
//! That wait is in the first `GETATTR` of a directory that the walk sends.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Name, RenameMode},
    timing::PUSH_LIMIT,
    token::RANK_SHIFT,
};

use super::{Filesystem, notices::Given};
use crate::kernel::{
    request::{Node, Request},
    stack,
};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A second try can end in the kernel, of which we hear nothing. So its thread is looked at.
const WATCH_EVERY: Duration = Duration::from_millis(20);

/// A directory, and its new parent.
pub(super) type Move = (Ino, Ino);

/// The renames that have been sent back, by their threads.
#[derive(Clone, Default)]
pub(super) struct Turns(Rc<RefCell<Map<u32, Turn>>>);

struct Turn {
    source: (Ino, Name),
    moves: Vec<Move>,
    rank: u64,
    given: Option<Given>,
}

impl Turns {
    /// A second try ends if its source has gone.
    pub fn found_absent(&self, request: &Request, name: &Name) {
        let mut turns = self.0.borrow_mut();
        if turns
            .get(&request.pid)
            .is_some_and(|it| (it.source.0, &it.source.1) == (request.ino, name))
        {
            turns.remove(&request.pid);
        }
    }
}

impl Filesystem {
    /// Each directory that a rename between these names would move, and its new parent.
    pub(super) fn moves(
        &self,
        request: &Request,
        [from, to]: [(Node, &Name); 2],
        mode: RenameMode,
    ) -> Vec<Move> {
        let moves = [Some((from, to)), (mode == RenameMode::Exchange).then_some((to, from))];
        let moves = moves.into_iter().flatten();
        moves
            .filter_map(|(from, to)| {
                Some((self.caches.directory_at(request.pid, from)?, self.caches.ino_of(to.0)))
            })
            .collect()
    }

    /// Only who goes first depends on the clocks.
    fn rank(&self) -> u64 {
        let date = self.host().wall_clock();
        (date.secs as u64 * 1_000_000 + u64::from(date.nanos / 1000)) & u64::MAX >> RANK_SHIFT
    }

    /// Gives notice of a rename, unless its second walk has. False if it is to be sent back.
    pub(super) async fn try_turn(
        &self,
        request: &Request,
        moves: &[Move],
        replaces_directory: bool,
    ) -> (Given, bool) {
        let turn = self.turns.0.borrow_mut().remove(&request.pid);
        if let Some(given) = turn.filter(|it| it.moves == moves).and_then(|it| it.given) {
            return (given, true);
        }
        let given = self.give_notices(moves, self.rank()).await;
        let must_wait = !moves.is_empty()
            && self.caches.first_rival().is_some()
            // A second try takes that directory's name from it, even if the rename then fails.
            && !replaces_directory
            && !self.refusals.may_be_last_try(request.pid)
            && !self.caches.retries.borrow().expects(request.pid)
            && self.stack_of(request).await.is_some_and(|it| it.renames_path());
        (given, !must_wait)
    }

    /// Call it before a rename is sent back, for whatever reason.
    pub(super) fn queue_for_turn(&self, request: &Request, name: &Name, moves: Vec<Move>) {
        if moves.is_empty() {
            return;
        }
        let (turns, host) = (self.turns.clone(), self.host().clone());
        let (thread, rank) = (request.pid, self.rank());
        let turn = Turn { source: (request.ino, name.clone()), moves, rank, given: None };
        turns.0.borrow_mut().insert(thread, turn);
        self.host().spawn(async move {
            let is_there = || turns.0.borrow().get(&thread).is_some_and(|it| it.rank == rank);
            // A thread that is on a processor shows no stack.
            let (end, mut misses) = (host.now() + 2 * PUSH_LIMIT, 0);
            while is_there() && misses < 3 && host.now() < end {
                host.sleep(WATCH_EVERY).await;
                misses = if stack::is_renaming(thread) { 0 } else { misses + 1 };
            }
            if is_there() {
                turns.0.borrow_mut().remove(&thread);
            }
        });
    }

    /// Wait for this before telling the kernel a directory's attributes.
    pub(super) async fn await_turn(&self, request: &Request) {
        let wanted = |it: &Turn| it.given.is_none().then(|| (it.moves.clone(), it.rank));
        let Some((moves, rank)) = self.turns.0.borrow().get(&request.pid).and_then(wanted) else {
            return;
        };
        if !self
            .stack_of(request)
            .await
            .is_some_and(|it| it.is_in_rename() && it.walks_without_locks())
        {
            return;
        }
        let given = Box::pin(self.outwait_rivals(&moves, rank)).await;
        let mut turns = self.turns.0.borrow_mut();
        if let Some(turn) = turns.remove(&request.pid).filter(|_| given.is_some()) {
            turns.insert(request.pid, Turn { given, ..turn });
        }
    }

    /// Our notices stand only while every rival ranks after us, so no ring of waits can form.
    async fn outwait_rivals(&self, moves: &[Move], rank: u64) -> Option<Given> {
        let (end, mut given) = (self.host().now() + PUSH_LIMIT, None);
        while self.host().now() < end {
            match self.caches.first_rival() {
                Some(rival) if rival <= rank => given = None,
                _ if given.is_none() => {
                    given = Some(self.give_notices(moves, rank).await);
                    continue;
                }
                Some(_) => {}
                None => break,
            }
            self.host().sleep(LOOK_EVERY).await;
        }
        given
    }
}
