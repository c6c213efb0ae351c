//! Letting readers go on while a change waits for slow holders.
//!
//! A token is not granted while it is being recalled, which takes as long as its slowest holder. If each `stat` of a
//! popular file came to the leader meanwhile, a farm would swamp it, and so delay the recall further. But the old value
//! is true until the change is made. So an answer gets a *short lease*, which needs no recall, and which a slow reader
//! therefore cannot prolong. The change waits it out.
//!
//! Two rules make that safe (I4). A token's first lease begins only while every request that pins it is waiting in
//! [`Leader::clear`], and none leaves that while a lease runs. A third ends the wait: leases are extended only while
//! all of those requests still wait for holders, and by no more than half of what they have waited.
//!
//! Unlike the answer to a recall, the end of a lease does not tell the leader which expiries its reader knows of. So a
//! mount stops using a lease when it hears of one that the answer lacks (I3).

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Map, Set, Signal, Time, race};
use baton_wire::{Ino, Level, SessionId, fs::Kind, token::Token};

use super::{Leader, Phase};
use crate::state::inode::Inode;

/// A shorter one would be over before its answer had arrived.
const SHORTEST: Duration = Duration::from_millis(4);
/// The most that leases add to a change.
const LONGEST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ShortLeases {
    /// For each token, how many of the changes to it are waiting for holders, and since when.
    stalled: RefCell<Map<Token, (usize, Time)>>,
    running: RefCell<Map<Token, Running>>,
    /// Notified when a token's first lease begins, and when its last ends.
    changed: Signal,
}

struct Running {
    until: Time,
    /// Those that may open the file without a word.
    readers: Set<SessionId>,
}

/// A change counts as waiting for holders until this is dropped.
pub struct Stalled<'a>(&'a ShortLeases, Set<&'a Token>);

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        let mut stalled = self.0.stalled.borrow_mut();
        for token in &self.1 {
            match stalled.get_mut(*token) {
                Some((count @ 2.., _)) => *count -= 1,
                _ => drop(stalled.remove(*token)),
            }
        }
    }
}

impl ShortLeases {
    /// The change must have pinned these tokens, and must look for leases before it goes on.
    pub fn stall<'a>(&'a self, changed: &'a [Token], since: Time) -> Stalled<'a> {
        let (tokens, mut stalled) = (Set::from_iter(changed), self.stalled.borrow_mut());
        for token in &tokens {
            let (count, latest) = stalled.entry((*token).clone()).or_insert((0, since));
            (*count, *latest) = (*count + 1, since.max(*latest));
        }
        Stalled(self, tokens)
    }

    pub fn is_running(&self, token: &Token) -> bool {
        self.running.borrow().contains_key(token)
    }

    pub async fn ended(&self, token: &Token) {
        self.changed.until(|| !self.is_running(token)).await;
    }
}

impl Leader {
    /// Call it if the token has been refused. `inode` is its own, or its directory. Gives the length by the mount's clock.
    pub(super) fn grant_short_lease(
        &self,
        (token, inode): (&Token, &Inode),
        session: SessionId,
        now: Time,
    ) -> Option<Duration> {
        let (leases, ino) = (&self.short_leases, inode.attr.ino);
        let stalled = leases.stalled.borrow().get(token).copied();
        let running = leases.running.borrow().get(token).map(|it| it.until);
        stalled.map(drop).or(running.map(drop))?;
        let table = self.tokens.borrow();
        let until = stalled
            .filter(|(count, _)| *count == table.pins(token))
            .map(|(_, since)| now + ((now - since) / 2).min(LONGEST))
            .max(running)?;
        // The leader's own mount has no round trips to save, and things may be withheld from it. Rivals would each pay the wait.
        let is_due = until >= now + SHORTEST
            && self.host().level().get() >= Level(9)
            && self.phase.get() == Phase::Serving
            && session.node != self.host().node()
            && !self.heat.borrow().has_rivals(ino, now)
            && !self.withholds(inode, session.node)
            && !inode.is_in_doubt()
            && inode.attr.nlink > 0
            && inode.owner.is_none()
            && self.records().writer(inode).is_none()
            && table.shows_nothing_ahead(token, session);
        if !is_due {
            return None;
        }
        let mut all = leases.running.borrow_mut();
        let lease = all.entry(token.clone()).or_insert(Running { until, readers: Set::default() });
        lease.until = until;
        if matches!(token, Token::Inode(_)) && inode.attr.kind == Kind::File {
            lease.readers.insert(session);
        }
        if running.is_none() {
            leases.changed.notify();
        }
        // Clocks may run at different rates.
        Some((until - now) * 15 / 16)
    }

    /// The sessions that may have opened the file without a word: under its token, or under a lease.
    pub(super) fn silent_openers(&self, ino: Ino) -> Vec<SessionId> {
        let (token, running) = (Token::Inode(ino), self.short_leases.running.borrow());
        let readers = running.get(&token).into_iter().flat_map(|it| &it.readers).copied();
        self.tokens.borrow().holders_of(&token).chain(readers).collect()
    }

    /// As a lease ends its readers become watchers, like a holder that has the file open at its recall.
    pub(super) async fn end_short_leases(self: Rc<Self>) {
        let leases = &self.short_leases;
        loop {
            let changed = leases.changed.wait();
            let first = leases.running.borrow().values().map(|it| it.until).min();
            match first {
                Some(first) => _ = race(changed, self.host().sleep_until(first)).await,
                None => changed.await,
            }
            let now = self.host().now();
            let over =
                Vec::from_iter(leases.running.borrow_mut().extract_if(|_, it| it.until <= now));
            for (token, Running { readers, .. }) in &over {
                let serial = self.tokens.borrow_mut().next_serial();
                for reader in readers {
                    self.add_opener(token.ino(), *reader, serial, Default::default());
                }
            }
            if !over.is_empty() {
                leases.changed.notify();
            }
        }
    }
}
