//! Recalling [lock tokens](baton_wire::fs::Lock::token) for a request that they are in the way of.
//!
//! A token is a lock in the log, so a silent holder keeps it until its lease has ended, as it would the locks that it may
//! have granted. Nothing is ever seized.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{Ino, shard::Refusal, token::RecallLockToken};
use futures::future::join_all;

use super::{Leader, recall::RETRY, waits::Flights};
use crate::state::locks::Claim;

/// None is granted for this long after a recall.
const WANTED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LockTokens {
    /// When each file's were last recalled.
    wanted: RefCell<Map<Ino, Time>>,
    rounds: Flights<Ino, ()>,
}

impl LockTokens {
    pub fn are_wanted(&self, ino: Ino) -> bool {
        self.wanted.borrow().contains_key(&ino)
    }

    pub fn tidy(&self, now: Time) {
        self.wanted.borrow_mut().retain(|_, at| now - *at < WANTED_FOR);
    }
}

impl Leader {
    /// Asks every holder once, whether or not the result is awaited. Look at the locks again afterwards.
    pub(super) fn recall_lock_tokens(
        self: &Rc<Self>,
        ino: Ino,
    ) -> impl Future<Output = Result<(), Refusal>> + use<> {
        self.lock_tokens.wanted.borrow_mut().insert(ino, self.host().now());
        self.lock_tokens.rounds.join_or_start(self, ino, self.clone().ask_for_lock_tokens(ino))
    }

    async fn ask_for_lock_tokens(self: Rc<Self>, ino: Ino) -> Result<(), Refusal> {
        let (locks, pause) = (self.records().locks(ino), self.host().now() + RETRY);
        let ask = async |&Claim { session, lock }| {
            let recall = RecallLockToken { session, ino, family: lock.family };
            self.routes.call(session.node, &recall).await
        };
        join_all(locks.tokens().map(ask)).await;
        if self.records().locks(ino).tokens().next().is_some() {
            self.host().sleep_until(pause).await;
        }
        self.check()
    }
}
