//! Keeps a large cluster's mounts from swamping one shard's leader.
//!
//! A new term voids the shard's tokens. If it holds a directory that all paths go through, every thread of every
//! mount asks for that at once, where one thread of each would do.
//!
//! So a mount does as TCP does. After a new term or a timeout it has few queries in flight, and one more for each
//! prompt reply. Those that wait mostly find what they wanted in the cache. Only time depends on any of this
//! (journal/decisions/failover/slow-start-at-a-new-leader.md).

use std::{cell::Cell, pin::pin, time::Duration};

use baton_host::{Gate, Host, Permit, Time};
use baton_rpc::CallError;
use baton_wire::{
    ShardId,
    shard::{Query, Refusal},
    timing::HOLD,
};

use crate::{Client, Result, detour::Reply, patience::Patience, request::Channel};

/// Up to so many mounts make a queue that drains by itself, so they do not start slowly.
const FEW_MOUNTS: u64 = 48;
/// How many queries all mounts together may begin with, but each has one at least.
const SHARED_LIMIT: u64 = 512;
/// A limit that has risen to this is lifted.
const LIFTED_AT: u64 = 32;
/// For this long only prompt replies raise the limit. Beyond that it would favour changes over lookups.
const STRICT_FOR: Duration = Duration::from_secs(4);
const PROMPT_WITHIN: Duration = Duration::from_millis(100);

/// For one shard.
pub(crate) struct SlowStart {
    limit: Cell<u64>,
    turns: Gate,
    strict_until: Cell<Time>,
    /// How often the leader has answered, or said that it is working.
    replies: Cell<u64>,
}

impl Default for SlowStart {
    fn default() -> Self {
        Self {
            limit: Cell::new(LIFTED_AT),
            turns: Gate::new(u64::MAX),
            strict_until: Cell::default(),
            replies: Cell::new(0),
        }
    }
}

impl SlowStart {
    /// Only the steps of a path are limited, since those are what all threads have in common.
    pub(crate) fn limits(&self, query: &Query) -> bool {
        self.limit.get() < LIFTED_AT
            && matches!(query, Query::Lookup { .. } | Query::Stat { .. } | Query::Enter { .. })
    }

    pub(crate) fn has_just_begun(&self, now: Time) -> bool {
        now < self.strict_until.get()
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
            let outcome = host.timeout(HOLD, &mut turn).await;
            if self.replies.get() != replies {
                patience.restart();
            }
            match outcome {
                Ok(turn) => return Ok(turn),
                Err(_) => patience.check("a shard's leader")?,
            }
        }
    }

    fn set_limit(&self, limit: u64) {
        self.limit.set(limit);
        self.turns.resize(if limit < LIFTED_AT { limit } else { u64::MAX });
    }
}

impl Client {
    pub(crate) fn start_slowly(&self, shard: ShardId) {
        let mounts = self.0.map.get().sessions.len() as u64;
        if let Some(channel) = self.0.channels.borrow().get(&shard).filter(|_| mounts > FEW_MOUNTS)
        {
            channel.slow_start.set_limit((SHARED_LIMIT / mounts).max(1));
            channel.slow_start.strict_until.set(self.0.host.now() + STRICT_FOR);
        }
    }

    /// Takes note of how an attempt that was `sent` then has ended.
    pub(crate) fn note_reply(&self, channel: &Channel, reply: &Reply, sent: Time) {
        let pace = &channel.slow_start;
        let held = match reply {
            Ok(Ok(_)) => Duration::ZERO,
            Ok(Err(Refusal::Working | Refusal::Advancing)) => HOLD,
            Err(CallError::TimedOut) => return self.start_slowly(channel.shard),
            _ => return,
        };
        pace.replies.update(|count| count + 1);
        let now = self.0.host.now();
        let may_rise = now - sent < held + PROMPT_WITHIN || !pace.has_just_begun(now);
        if may_rise && pace.limit.get() < LIFTED_AT {
            pace.set_limit(pace.limit.get() + 1);
        }
    }
}
