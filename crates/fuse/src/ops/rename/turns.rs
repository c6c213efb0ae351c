//! Keeping two mounts from each waiting, with its kernel's locks, for the other to follow a move.
//!
//! A mover gives notice, and then looks whether it has any. The last in a ring sees one, and is sent back.
//! Only notices for directories that its kernel has count, so it gets none of the others meanwhile.
//!
//! The kernel hides only one `ESTALE`. So a rename that may have had it first *claims* the turn, with a
//! notice for the root, which reaches every mount. It does that in the first `GETATTR` of its walk, with
//! no lock, and waits there until all other moves are over. The longest waiter is first. Waiters queue at the
//! root's leader before they claim, since every claim and withdrawal costs a message to each mount.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request, UNKNOWN_THREAD};
use baton_fuse_sys::{look, stack};
use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Name, RenameMode},
    timing::PUSH_LIMIT,
    token::RANK_SHIFT,
};

use super::notices::Given;
use crate::ops::Filesystem;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A second try can end in the kernel, of which we hear nothing. So its thread is looked at.
const WATCH_EVERY: Duration = Duration::from_millis(20);
/// How long a first try keeps its locks behind claims, before it is sent back to make one itself.
/// A queue of claims that outlasts this feeds itself, and all moves of the cluster then go one at a time.
const YIELD_LIMIT: Duration = Duration::from_secs(1);
/// How long a walk waits for its turn, after which it goes on as a first try would, and how long it keeps that.
const CLAIM_LIMIT: Duration = Duration::from_secs(20);

/// A directory, and its new parent.
pub(in crate::ops) type Move = (Ino, Ino);

/// The threads that have been given `ESTALE`, and have made no rename since.
#[derive(Clone, Default)]
pub(in crate::ops) struct Turns(Rc<RefCell<Map<u32, Turn>>>);

#[derive(Default)]
struct Turn {
    /// The old name and the new, if that was for a rename.
    names: Option<[(Ino, Name); 2]>,
    /// Its notice, until that has held other mounts up for too long, and its rank.
    claim: Option<(Option<Given>, u64)>,
}

impl Turns {
    pub fn refused(&self, thread: u32) {
        self.0.borrow_mut().entry(thread).or_default();
    }

    pub fn sent_back(&self, thread: u32, names: [(Ino, &Name); 2]) {
        let names = Some(names.map(|(dir, name)| (dir, name.clone())));
        self.0.borrow_mut().insert(thread, Turn { names, claim: None });
    }

    pub fn retain(&self, may_be_last_try: impl Fn(u32) -> bool) {
        self.0.borrow_mut().retain(|thread, it| it.claim.is_some() || may_be_last_try(*thread));
    }

    pub fn end(&self, thread: u32) {
        self.0.borrow_mut().remove(&thread);
    }

    fn is_source(&self, request: &Request, name: &Name) -> bool {
        let turns = self.0.borrow();
        let names = turns.get(&request.pid).and_then(|it| it.names.as_ref());
        // A name that is the target too may have been found already.
        names.is_some_and(|[from, to]| from != to && (from.0, &from.1) == (request.ino, name))
    }

    pub fn is_target_parent(&self, request: &Request) -> bool {
        let turns = self.0.borrow();
        let names = turns.get(&request.pid).and_then(|it| it.names.as_ref());
        names.is_some_and(|[_, (parent, _)]| *parent == request.ino)
    }

    fn withdraw_notice(&self, thread: u32) {
        if let Some(Turn { claim: Some((notice, _)), .. }) = self.0.borrow_mut().get_mut(&thread) {
            *notice = None;
        }
    }

    fn has_claim(&self, thread: u32, rank: u64) -> bool {
        self.0.borrow().get(&thread).and_then(|it| it.claim.as_ref()).is_some_and(|it| it.1 == rank)
    }
}

impl Filesystem {
    /// Each directory that a rename between these names would move, and its new parent.
    pub(in crate::ops) fn moves(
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

    /// Gives notice of a rename, to be kept until that is over. `None` if it is to be sent back.
    pub(in crate::ops) async fn try_turn(
        &self,
        request: &Request,
        places: &[(Node, &Name)],
        moves: &[Move],
    ) -> Option<Given> {
        let claim = self.turns.0.borrow_mut().remove(&request.pid).and_then(|it| it.claim);
        // A reload forgets claims, and a trial node's hidden callers can make none.
        let is_last_try = request.pid == UNKNOWN_THREAD
            || self.caches.retries.borrow().is_second_try(request.pid, places);
        if claim.is_some() || moves.is_empty() || is_last_try {
            let mut given = self.give_notices(moves, self.rank()).await;
            given.claim = claim.and_then(|(notice, _)| notice).map(Box::new);
            return Some(given);
        }
        let (end, mut given) = (self.host().now() + YIELD_LIMIT, None);
        while self.caches.first_rival(|ino| self.caches.keeps_id(ino)).is_none() {
            if self.first_claim().is_some() && stack::is_visible() {
                // Were it sent back at once, one claim would beget the next for as long as anybody moves.
                given = None;
                if self.host().now() >= end {
                    break;
                }
                self.host().sleep(LOOK_EVERY).await;
            } else if given.is_none() {
                given = Some(self.give_notices(moves, self.rank()).await);
            } else {
                return given;
            }
        }
        None
    }

    /// Whether the kernel must not get this directory yet: its mover and ours would wait for each other.
    pub(in crate::ops) fn would_make_rival(&self, dir: Ino) -> bool {
        Rc::strong_count(&self.movers) > 1
            && self.caches.first_rival(|ino| ino == dir).is_some()
            && !self.caches.keeps_id(dir)
            // Its mover may be waiting for this very lookup.
            && !self.caches.has_old_notice(dir)
    }

    pub(in crate::ops) async fn outwait_mover(&self, dir: Ino) {
        while self.would_make_rival(dir) {
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Whether a second try is over if this lookup finds nothing. One that only confirms a name is repeated.
    pub(in crate::ops) async fn may_end_turn(&self, request: &Request, name: &Name) -> bool {
        self.turns.is_source(request, name) && self.looks_up_anew(request).await
    }

    fn first_claim(&self) -> Option<u64> {
        self.caches.first_rival(|ino| ino == Ino::ROOT)
    }

    /// Wait for this before telling the kernel a directory's attributes.
    pub(in crate::ops) async fn await_turn(&self, request: &Request) {
        let thread = request.pid;
        let wanted = |it: &Turn| it.claim.is_none().then(|| it.names.clone());
        let Some(names) = self.turns.0.borrow().get(&thread).and_then(wanted) else { return };
        if self.refusals.may_be_last_try(thread)
            && !self.caches.door.is_thread(thread)
            && let Some(stack) = self.stack_of(request).await
            && stack.is_in_rename()
            && stack.walks_without_locks()
        {
            Box::pin(self.claim_turn(thread, names)).await;
        }
    }

    async fn claim_turn(&self, thread: u32, names: Option<[(Ino, Name); 2]>) {
        let (turns, host, rank) = (self.turns.clone(), self.host().clone(), self.rank());
        turns.end(thread);
        let Ok(claim) = host.timeout(CLAIM_LIMIT, self.outwait_rivals(rank)).await else { return };
        turns.0.borrow_mut().insert(thread, Turn { names, claim: Some((Some(claim), rank)) });
        let caches = self.caches.clone();
        self.host().spawn(async move {
            // A thread that is on a processor shows no stack.
            let (end, mut misses) = (host.now() + CLAIM_LIMIT, 0);
            while turns.has_claim(thread, rank) && misses < 3 {
                // A timer is no proof that the call is over, and it has no third try.
                if host.now() >= end {
                    turns.withdraw_notice(thread);
                }
                host.sleep(WATCH_EVERY).await;
                match look::at(&host, thread, |it| Ok(stack::is_renaming(it) == Ok(true))).await {
                    Ok(true) => misses = 0,
                    // The look itself is late, which says nothing of the thread.
                    Err(look::Unseen::CannotTell) => {}
                    Ok(false) | Err(_) => misses += 1,
                }
            }
            if turns.has_claim(thread, rank) {
                turns.end(thread);
                caches.retries.borrow_mut().note_end_of_rename(thread);
            }
        });
    }

    /// Our claim stands only while every other ranks after it, so no ring of waits can form.
    async fn outwait_rivals(&self, rank: u64) -> Given {
        let (place, mut claim) = (self.client.queue_to_move(rank).await, None);
        loop {
            if self.first_claim().is_some_and(|rival| rival <= rank) {
                claim = None;
            } else if claim.as_ref().is_none_or(|(_, at)| self.host().now() - *at > PUSH_LIMIT / 2)
            {
                // Others take an old one for a failed mount's.
                let mut given = self.give_notices(&[(Ino::ROOT, Ino::default())], rank).await;
                // While it waits it is nobody's rival. A lookup that waited for its sake would hold up a mover.
                given.mover = None;
                claim = Some((given, self.host().now()));
                continue;
            } else if let Some((mut given, _)) =
                claim.take_if(|_| self.caches.first_rival(|_| true).is_none())
            {
                (given.mover, given.place) = (Some(self.movers.clone()), place);
                return given;
            }
            self.host().sleep(LOOK_EVERY).await;
        }
    }
}
