//! Keeps a farm's mounts from swamping a shard's new leader.
//!
//! A new term voids the shard's tokens. If it holds a directory that all paths go through, every thread of every
//! mount asks for that at once. A leader with seconds of those in its queue sends no heartbeats, so it is replaced,
//! and its successor gets the same. So a mount begins with few such queries in flight, and has one more for each
//! prompt reply. Those that wait mostly find what they wanted in the cache. Only time depends on any of this.

use std::{cell::Cell, pin::pin, time::Duration};

use baton_host::{Gate, Host, Permit};
use baton_wire::{
    shard::{Query, Refusal},
    timing::HOLD,
};

use crate::{Result, doubt::DOUBT_AFTER, patience::Patience};

/// How many queries all mounts together may begin with, but each has one at least.
const SHARED_LIMIT: u64 = 512;
/// A limit as high as this is lifted. So a cluster of up to 16 mounts never has one.
const LIFTED_AT: u64 = 32;

/// For one shard.
pub(crate) struct SlowStart {
    limit: Cell<u64>,
    turns: Gate,
    /// How often the leader has answered, or said that it is working.
    replies: Cell<u64>,
}

impl Default for SlowStart {
    fn default() -> Self {
        Self { limit: Cell::new(LIFTED_AT), turns: Gate::new(u64::MAX), replies: Cell::new(0) }
    }
}

impl SlowStart {
    pub(crate) fn begin(&self, mounts: usize) {
        self.set_limit((SHARED_LIMIT / mounts.max(1) as u64).max(1));
    }

    /// Only the steps of a path are limited. No recall, lock or notice waits for its turn here.
    pub(crate) fn limits(&self, query: &Query) -> bool {
        self.limit.get() < LIFTED_AT
            && matches!(query, Query::Lookup { .. } | Query::Stat { .. } | Query::Enter { .. })
    }

    /// A turn is for one attempt, so a query that the leader holds keeps no other out for long. The wait
    /// uses patience up only while the shard is of no use to those ahead either.
    pub(crate) async fn await_turn(
        &self,
        host: &Host,
        patience: &mut Patience<'_>,
    ) -> Result<Permit> {
        let mut turn = pin!(self.turns.enter(1));
        loop {
            let replies = self.replies.get();
            if let Ok(turn) = host.timeout(HOLD, &mut turn).await {
                return Ok(turn);
            }
            patience.check("a shard's new leader")?;
            if self.replies.get() != replies {
                patience.restart();
            }
        }
    }

    pub(crate) fn note_reply<T>(&self, reply: &std::result::Result<T, Refusal>, took: Duration) {
        let held = match reply {
            Ok(_) => Duration::ZERO,
            Err(Refusal::Working | Refusal::Advancing) => HOLD,
            Err(_) => return,
        };
        self.replies.update(|count| count + 1);
        if self.limit.get() < LIFTED_AT && took < held + DOUBT_AFTER {
            self.set_limit(self.limit.get() + 1);
        }
    }

    fn set_limit(&self, limit: u64) {
        self.limit.set(limit);
        self.turns.resize(if limit < LIFTED_AT { limit } else { u64::MAX });
    }
}
