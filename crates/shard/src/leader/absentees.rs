//! The mounts that may have files open, and cannot say so.
//!
//! Read-only handles outlive an expiry, so the silence of a mount that is cut off or asleep shows nothing.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::{
    NodeId, SessionId,
    map::{ClusterMap, Standing},
    timing::KEEP_ALIVE_EVERY,
};

use crate::state::records::Records;

/// A mount that has been away for longer is taken for dead.
const ABSENCE_MAX: Duration = Duration::from_secs(3 * 24 * 3600);
/// One that is back has this long to send its keep-alives.
const RETURN_GRACE: Duration = KEEP_ALIVE_EVERY.saturating_mul(2);

#[derive(Default)]
pub struct Absentees(Map<NodeId, Absence>);

struct Absence {
    fenced_at: u64,
    first_seen: Time,
    last_seen: Time,
}

impl Absentees {
    /// Gives the index before which inodes may be open on one of them.
    pub fn review(&mut self, map: &ClusterMap, records: Records, now: Time) -> u64 {
        let is_listed =
            |node: &NodeId| map.nodes.get(node).is_some_and(|it| it.standing != Standing::Removed);
        for (&node, info) in map.sessions.iter().filter(|(_, info)| !info.has_left) {
            let session = SessionId { node, incarnation: info.incarnation };
            if info.expired_through >= info.incarnation && records.is_fenced(session) {
                let fenced_at = records.fenced_at(node);
                let same = self.0.get(&node).filter(|it| it.fenced_at == fenced_at);
                let first_seen = same.map_or(now, |it| it.first_seen);
                self.0.insert(node, Absence { fenced_at, first_seen, last_seen: now });
            }
        }
        self.0.retain(|node, it| is_listed(node) && now - it.last_seen < RETURN_GRACE);
        let awaited = self.0.values().filter(|it| it.last_seen - it.first_seen < ABSENCE_MAX);
        awaited.map(|it| it.fenced_at).max().unwrap_or(0)
    }
}
