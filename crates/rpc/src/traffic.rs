//! Telling a slow link from a store that does not answer.
//!
//! On a slow link a request is late because of the bytes ahead of it. Repeating it, here or
//! elsewhere, only adds to those. So while a backlog with a store is moving, time does not count.

use std::{pin::pin, time::Duration};

use baton_host::{Elapsed, Host, Time};
use baton_wire::{NodeId, Role};

/// A backlog that has stood still for this long is not moving.
const STILL_AFTER: Duration = Duration::from_secs(1);
/// A slow store that is alone in having had a backlog for this long is to blame, and not our link.
const ALONE_AFTER: Duration = Duration::from_secs(10);
/// Other requests' bytes excuse a wait for this long at most. It is enough for all that can be in
/// flight to cross a link of 1 Mbit/s.
pub const EXCUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Traffic(pub Host);

impl Traffic {
    /// When a backlog with one of these stores last moved.
    pub fn moved_at(&self, stores: &[NodeId]) -> Option<Time> {
        self.backlogs().filter(|(node, _)| stores.contains(node)).map(|(_, moved)| moved).max()
    }

    pub fn is_moving(&self, store: NodeId) -> bool {
        self.moved_at(&[store]).is_some_and(|moved| self.0.now() - moved < STILL_AFTER)
    }

    /// Whether the store is late only because this node's own link is slow.
    pub fn excuses(&self, store: NodeId) -> bool {
        let is_other = |(node, moved)| node != store && self.0.now() - moved < ALONE_AFTER;
        self.is_moving(store) && self.backlogs().any(is_other)
    }

    /// A timeout that counts from when a backlog with the store last moved.
    pub async fn timeout<T>(
        &self,
        store: NodeId,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let (began, mut work, mut left) = (self.0.now(), pin!(work), limit);
        while !left.is_zero() {
            if let Ok(outcome) = self.0.timeout(left, &mut work).await {
                return Ok(outcome);
            }
            let from = self.moved_at(&[store]).ok_or(Elapsed)?.min(began + EXCUSE_MAX);
            left = from + limit - self.0.now();
        }
        Err(Elapsed)
    }

    fn backlogs(&self) -> impl Iterator<Item = (NodeId, Time)> {
        let backlogs = self.0.backlogs().into_iter().filter(|(peer, _)| peer.role == Role::Store);
        backlogs.map(|(peer, moved)| (peer.node, moved))
    }
}
