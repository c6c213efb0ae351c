//! Fences expired sessions (I3), in the log where that is needed and otherwise by the leader's word.
//!
//! An *author* is a session that has had an entry in this shard's log. It may hold something there, or have a change
//! in flight, so its expiry is logged at once, and again when it has settled.
//!
//! Any other expiry the leader *vouches* for, and an idle shard then logs nothing. No write can follow it:
//!
//! - The leader puts the fence into the log ahead of its next entry, whatever that is.
//! - It vouches only from a map that shows no later term. So a successor announces itself after the expiry, and
//!   learns of it from the answer before it takes any change.
//!
//! Either way the leader tells the council, which lets nothing of the session pass on until every shard has, or must
//! be cut off. `crates/models` checks these rules.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use baton_consensus::NotLeader;
use baton_host::{Set, Signal, race};
use baton_wire::{
    Address, Role, SessionId, council::Fenced, map::ClusterMap, shard::Refusal, timing::WINDOW,
    transient::QUIET_LEVEL,
};
use futures::{FutureExt, future::LocalBoxFuture};

use super::Leader;
use crate::state::{Command, Outcome, sessions::Expired};

#[derive(Default)]
pub struct Expiries {
    /// Until they are released.
    authors: RefCell<Set<SessionId>>,
    vouched: Cell<u64>,
    /// The log lacks a fence that has been vouched for, and none is on its way.
    is_owed: Cell<bool>,
    /// A fence is drawn up from the table, so there is only one entry at a time.
    entry: Cell<Option<LocalBoxFuture<'static, Result<Outcome, NotLeader>>>>,
    news: Signal,
}

impl Leader {
    /// Call it before the term's first proposal.
    pub(super) fn load_authors(&self) {
        self.expiries.authors.borrow_mut().extend(self.records().authors());
    }

    /// The highest expiry number after which no session that it covers can change anything here.
    pub(super) fn known_expiry(&self) -> u64 {
        self.expiries.vouched.get().max(self.records().expiries().fenced)
    }

    /// Waits until the sessions that expired up to this number can change nothing here (I3).
    pub(super) async fn know_expiry(&self, expiry: u64) {
        let is_known = || expiry <= self.expiries.vouched.get() || expiry <= self.known_expiry();
        if !is_known() {
            self.map.fetch_until(|map| map.expiry >= expiry).await;
            self.fenced.until(is_known).await;
        }
    }

    /// For those who go by the table's fences: waits until it has all that the map shows.
    pub(super) async fn log_fences(&self) {
        let expiry = self.map.get().expiry;
        self.know_expiry(expiry).await;
        self.enter_owed_fence();
        self.fenced.until(|| self.records().expiries().fenced >= expiry).await;
    }

    /// The council lets a session's locks pass on without a word from a leader that must by now fail this. So call
    /// it last before proposing for the session: it yields only if it fails.
    pub(super) async fn check_author(&self, session: SessionId) -> Result<(), Refusal> {
        if self.map.is_cut_off() {
            return Err(Refusal::Unavailable);
        }
        if self.has_heard_of_expiry(session) {
            Box::pin(self.log_fences()).await;
            return Err(Refusal::Fenced);
        }
        Ok(())
    }

    fn has_heard_of_expiry(&self, session: SessionId) -> bool {
        self.map.get().has_expired(session) && !cfg!(sabotage = "fence")
    }

    /// A word that is lost costs only time, and is repeated.
    pub(super) async fn report_fences(self: Rc<Self>) {
        self.host().level().reached(Fenced::LEVEL).await;
        let agent = Address { node: self.host().node(), role: Role::Council };
        loop {
            self.fenced.until(|| self.known_expiry() > self.map.get().expiry_settled).await;
            let expiry = self.known_expiry();
            self.rpc.cast(agent, &Fenced { shard: self.shard, expiry });
            let _either_way = self
                .host()
                .timeout(WINDOW, self.fenced.until(|| self.known_expiry() > expiry))
                .await;
        }
    }

    /// Whether the session can no longer use any read token.
    pub(super) fn has_gone(&self, session: SessionId) -> bool {
        let map = self.map.get();
        map.expiry <= self.expiries.vouched.get() && map.has_settled_expiry(session)
            || self.records().is_released(session)
    }

    pub(super) async fn await_release(&self, session: SessionId) {
        // A claim that was made below level 9 has left no mark of its author.
        if self.expiries.authors.borrow_mut().insert(session) {
            self.expiries.news.notify();
        }
        let waiting = self.revocations.voided.join(session);
        waiting.signal.until(|| self.records().is_released(session)).await;
    }

    /// Call it just before the command enters the log, without yielding.
    pub(super) fn precede(&self, command: &Command) {
        debug_assert!(
            !command.author().is_some_and(|it| self.has_heard_of_expiry(it)),
            "{command:?}"
        );
        self.enter_owed_fence();
        self.expiries.authors.borrow_mut().extend(command.author());
    }

    fn enter_owed_fence(&self) {
        if self.expiries.is_owed.get() {
            self.enter_expiry_command();
            self.expiries.news.notify();
        }
    }

    fn enter_expiry_command(&self) {
        self.expiries.is_owed.set(false);
        if let Some(command) = self.next_expiry_command() {
            self.remember_files_of_the_expired();
            self.proposing.notify();
            self.expiries.entry.set(Some(self.group.propose(self.term, &command).boxed_local()));
        }
    }

    pub(super) async fn follow_expiries(self: Rc<Self>) -> Result<(), Refusal> {
        let (expiries, mut seen) = (&self.expiries, None);
        loop {
            if let Some(entry) = expiries.entry.take() {
                let date = self.quotas.answered.get();
                self.note_outcome(&entry.await.map_err(|_| self.deposed())?, date);
                self.drop_the_departed();
                self.inode_waits.notify_all();
                self.ticket_waits.notify_all();
                continue;
            }
            let changed = race(self.map.changed().wait(), expiries.news.wait());
            if !self.may_vouch() && self.next_expiry_command().is_some() {
                self.enter_expiry_command();
                continue;
            }
            let (expiry, settled) = (self.map.get().expiry, self.map.get().expiry_settled);
            if self.map.get().level >= QUIET_LEVEL
                && seen.replace((expiry, settled)) != Some((expiry, settled))
            {
                if expiries.vouched.replace(expiry) < expiry {
                    self.remember_files_of_the_expired();
                }
                expiries.is_owed.set(expiry > self.records().expiries().fenced);
                self.drop_the_departed();
            }
            changed.await;
        }
    }

    fn may_vouch(&self) -> bool {
        let map = self.map.get();
        let is_due = |it: &SessionId| map.has_expired(*it) && !self.records().is_released(*it);
        map.level >= QUIET_LEVEL
            && map.shards.get(&self.shard).is_some_and(|info| info.term <= self.term)
            && !map.is_recovering()
            && !self.lacks_snapshots_of(&map)
            && !self.expiries.authors.borrow().iter().any(is_due)
    }

    /// A new snapshot takes two fences: the second shows a recovery that the first was committed.
    fn lacks_snapshots_of(&self, map: &ClusterMap) -> bool {
        let records = self.records();
        records.fence_in_doubt().is_some()
            || records.snapshots_after(&self.snapshots_to_keep(map), map.expiry)
                != records.snapshots()
    }

    /// Snapshots ride along with a fence, and so do the nodes that have been forgotten since the last.
    fn next_expiry_command(&self) -> Option<Command> {
        let (map, records) = (self.map.get(), self.records());
        let logged = records.expiries();
        if map.expiry > logged.fenced || self.lacks_snapshots_of(&map) {
            let unlogged = map.sessions.iter().filter(|(_, info)| info.expiry > logged.fenced);
            let sessions = unlogged.map(|(&node, info)| Expired {
                session: SessionId { node, incarnation: info.expired_through },
                number: info.expiry,
            });
            return Some(Command::Fence {
                through: map.expiry,
                sessions: sessions.collect(),
                snapshots: self.snapshots_to_keep(&map),
                forgotten_through: map.forgotten_through,
                outstayers: records.outstayers_in(&map),
            });
        }
        let through = map.expiry_settled.min(logged.fenced);
        (through > logged.released).then_some(Command::Settle { through })
    }

    fn remember_files_of_the_expired(&self) {
        self.remember_open_files(|session| {
            self.map.get().has_expired(session) && !self.records().is_fenced(session)
        });
    }

    fn drop_the_departed(&self) {
        let is_released = |it| self.map.get().has_expired(it) && self.records().is_released(it);
        self.expiries.authors.borrow_mut().retain(|author| !is_released(*author));
        let has_gone = |it| self.map.get().has_expired(it) && self.has_gone(it);
        self.tokens.borrow_mut().drop_sessions(has_gone);
        self.outboxes.forget(&self.map.get());
        self.routes.forget();
        self.fenced.notify();
        self.revocations.voided.notify_all();
        self.recalls.progress.notify_all();
    }
}
