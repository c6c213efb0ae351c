//! Telling a mount's silence from this leader's own lateness, and having the council void what a silent mount holds.
//!
//! A revocation empties the mount's caches for every shard, and one that comes late costs only time. So silence counts
//! only while the leader listens, only for a question that has been sent, and not at once if a crowd is silent together.

use std::{cell::RefCell, future::pending, rc::Rc, time::Duration};

use baton_host::{Gate, Map, Set, race};
use baton_rpc::relay::ATTEMPT;
use baton_wire::{
    Call, SessionId,
    council::{AwaitRevoke, BeginRevoke, Revoke},
    timing::{HOLD, WINDOW},
    token::Recall,
};

use super::{Leader, waits::Waits};
use crate::relays::Relayable;

/// A node also counts as silent when only its disk is of no use. Its mount answers as soon as ever.
pub(super) const SILENT_MAY_ANSWER_WITHIN: Duration = Duration::from_millis(100);
/// The most questions that one mount has to answer at once. More would queue there, and their wait pass for silence.
const QUESTIONS_MAX: u64 = 64;
/// A healthy mount has answered by then, if only to say that it is working.
const LATE_AFTER: Duration = HOLD.saturating_add(Duration::from_millis(100));
/// If so many mounts are late together, the cause is more likely here, or in the network.
const CROWD_MIN: usize = 8;
/// They are then waited for this long. A revocation of mounts that have just died would settle no sooner.
const CROWD_PATIENCE: Duration = WINDOW;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const _: () = assert!(
    LATE_AFTER.as_millis() < ATTEMPT.as_millis()
        && ATTEMPT.as_millis() < CROWD_PATIENCE.as_millis()
);

#[derive(Default)]
pub struct Revocations {
    /// Notified for a session when its grants have ended all at once.
    pub voided: Waits<SessionId>,
    /// For each session that is being revoked, the serial through which that is needed.
    under_way: RefCell<Map<SessionId, u64>>,
    /// Those that have settled, and whose open files have yet to be noted.
    settled: RefCell<Set<SessionId>>,
    /// The sessions that owe an answer which is late.
    late: Waits<SessionId>,
    turns: RefCell<Map<SessionId, Gate>>,
}

impl Revocations {
    /// Whether the session has left a call unanswered, and its revocation has yet to settle.
    pub fn is_under_way(&self, session: SessionId) -> bool {
        self.under_way.borrow().contains_key(&session)
    }

    /// Call it regularly.
    pub fn tidy(&self) {
        self.turns.borrow_mut().retain(|_, gate| gate.taken() > 0);
    }
}

impl Leader {
    /// Makes one attempt, and starts to revoke the session early if the council finds its node silent.
    pub(super) async fn call_or_revoke<C: Relayable>(
        self: &Rc<Self>,
        session: SessionId,
        serial: u64,
        request: &C,
    ) -> Option<C::Reply> {
        // Recalls go in batches, so they are few, and a change waits for each.
        let turns = (C::METHOD != Recall::METHOD).then(|| {
            let mut turns = self.revocations.turns.borrow_mut();
            turns.entry(session).or_insert_with(|| Gate::new(QUESTIONS_MAX)).clone()
        });
        let _turn = match &turns {
            Some(gate) => Some(gate.enter(1).await),
            None => None,
        };
        let give_up_early = async {
            self.map.changed().until(|| self.is_silent(session)).await;
            if !self.map.get().has_expired(session) {
                self.host().sleep(SILENT_MAY_ANSWER_WITHIN).await;
            }
            self.revoke(session, serial);
            pending().await
        };
        let call = self.routes.call_until(session.node, request, self.bear_silence(session));
        race(call, give_up_early).await.into_inner()
    }

    /// Ends when a question that is sent now has gone unanswered for too long.
    async fn bear_silence(&self, session: SessionId) {
        let (rpc, late) = (&self.rpc, &self.revocations.late);
        rpc.listen_for(LATE_AFTER).await;
        let _late = late.join(session);
        rpc.listen_for(ATTEMPT - LATE_AFTER).await;
        let mut silence = ATTEMPT;
        // Those that answer last were as much part of the crowd as the first.
        let is_in_crowd = late.keys() >= CROWD_MIN;
        while is_in_crowd && silence < CROWD_PATIENCE && !self.is_silent(session) {
            rpc.listen_for(LOOK_EVERY).await;
            silence += LOOK_EVERY;
        }
    }

    /// Whether what the session got up to this serial has ended, without its word.
    pub(super) fn is_void(&self, session: SessionId, serial: u64) -> bool {
        self.tokens.borrow().void_through(session) >= serial || self.has_gone(session)
    }

    pub(super) async fn until_void(&self, session: SessionId, serial: u64) {
        self.revocations.voided.join(session).signal.until(|| self.is_void(session, serial)).await;
    }

    pub(super) fn is_silent(&self, session: SessionId) -> bool {
        let map = self.map.get();
        map.has_expired(session) || map.nodes.get(&session.node).is_some_and(|node| node.silent)
    }

    /// Has the council void all that the session was granted up to `serial`, and maybe more.
    pub(super) fn revoke(self: &Rc<Self>, session: SessionId, serial: u64) {
        let mut under_way = self.revocations.under_way.borrow_mut();
        match under_way.get_mut(&session) {
            Some(needed) => *needed = serial.max(*needed),
            None if self.tokens.borrow().void_through(session) < serial => {
                under_way.insert(session, serial);
                self.spawn(self.clone().keep_revoking(session));
            }
            None => {}
        }
    }

    async fn keep_revoking(self: Rc<Self>, session: SessionId) {
        loop {
            let serial = self.tokens.borrow_mut().next_serial();
            self.revoke_through(session, serial).await;
            let mut under_way = self.revocations.under_way.borrow_mut();
            if under_way.get(&session).is_none_or(|needed| *needed <= serial) {
                under_way.remove(&session);
                return;
            }
        }
    }

    /// The serial must have been drawn already.
    pub(super) async fn revoke_through(self: &Rc<Self>, session: SessionId, serial: u64) {
        tracing::debug!(shard = %self.shard, %session, "revoking the tokens of a silent mount");
        let revoke = Revoke { session, nonce: self.host().random() };
        let (council, life) = (self.map.council(), self.map.get().life);
        let notice = council.call(&BeginRevoke(revoke.clone())).await;
        let expiry = council.call(&AwaitRevoke { revoke, notice, life }).await;
        self.know_expiry(expiry).await;
        // Revocations that settle together share one pass over the watches.
        self.revocations.settled.borrow_mut().insert(session);
        self.host().sleep(Duration::ZERO).await;
        let settled = self.revocations.settled.take();
        if !settled.is_empty() {
            self.remember_open_files(|it| settled.contains(&it));
            self.doubt_handles(|it| settled.contains(&it));
        }
        self.tokens.borrow_mut().void(session, serial);
        self.revocations.voided.notify(&session);
        self.recalls.progress.notify(&session);
    }
}
