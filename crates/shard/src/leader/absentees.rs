//! What mounts had in use when they were last heard.
//!
//! Read-only handles outlive an expiry, so the silence of a mount that is cut off or asleep shows nothing.

use std::time::Duration;

use baton_host::{Map, Set, Time};
use baton_wire::{
    Ino, NodeId,
    map::{ClusterMap, Standing},
    timing::KEEP_ALIVE_EVERY,
};

/// A mount that has been away for longer is taken for dead.
const ABSENCE_MAX: Duration = Duration::from_secs(3 * 24 * 3600);
/// A mount that is in touch names all that it has in this time, with a margin.
const PERIOD: Duration = KEEP_ALIVE_EVERY.saturating_add(Duration::from_secs(30));
/// The most inodes that are noted for one mount in a period.
const NOTED_MAX: usize = 8192;

#[derive(Default)]
pub struct Absentees(Map<NodeId, Mount>);

#[derive(Default)]
struct Mount {
    /// What it has named in this period, and in the one before. No period ends while it is away.
    in_use: [Set<Ino>; 2],
    period_began: Time,
    away_since: Option<Time>,
}

impl Absentees {
    pub fn note_in_use(&mut self, node: NodeId, inos: &[Ino]) {
        let [noted, _] = &mut self.0.entry(node).or_default().in_use;
        noted.extend(inos.iter().take(NOTED_MAX - noted.len()));
    }

    pub fn may_have(&self, ino: Ino) -> bool {
        self.0.values().flat_map(|mount| &mount.in_use).any(|inos| inos.contains(&ino))
    }

    /// Says whether the grace period alone could end too soon for something that a mount has named.
    pub fn review(&mut self, map: &ClusterMap, now: Time) -> bool {
        self.0.retain(|node, mount| {
            let is_listed = map.nodes.get(node).is_some_and(|it| it.standing != Standing::Removed);
            let Some(info) = map.sessions.get(node).filter(|_| is_listed) else { return false };
            if info.expired_through >= info.incarnation {
                mount.period_began = now;
                return !info.has_left && now - *mount.away_since.get_or_insert(now) < ABSENCE_MAX;
            }
            if now - mount.period_began >= PERIOD {
                mount.in_use[1] = std::mem::take(&mut mount.in_use[0]);
                (mount.period_began, mount.away_since) = (now, None);
            }
            true
        });
        self.0.values().any(|mount| mount.away_since.is_some())
    }
}
