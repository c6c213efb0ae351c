//! Leases, windows and the settling of notices, as one council leader sees them.
//!
//! This is a pure state machine, and none of it is logged. Two clocks drive it. Windows run on the
//! real one, because mounts stop trusting their caches whether or not the leader is awake. Silence
//! is counted only while the leader is listening, so that its own stall expires nobody.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    NodeId, SessionId,
    council::Fenced,
    map::{ClusterMap, NodeInfo},
    timing::{DRIFT_MARGIN, FENCE_WAIT, LEASE, RENEW_EVERY, WINDOW},
};

/// How long after a renewal's arrival its sender may still trust its caches.
const TRUST: Duration = WINDOW.saturating_add(DRIFT_MARGIN);

/// A session whose last renewal is older than this has missed one.
const MISSED_AFTER: Duration = RENEW_EVERY.saturating_mul(2);

/// The map names only a node's latest expiry, but a node can start twice within one window. So to a
/// new leader this incarnation, which no session has, stands for all those before the latest.
const EARLIER: u32 = 0;

/// A session that has been silent for this long is made known to the other seats...
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// ...up to this many.
const OVERDUE_MAX: usize = 64;
/// A new leader listens this long at least before it expires anyone: the session may have come back
/// since the last word of it, and has yet to find the new leader.
const SECOND_CHANCE: Duration = Duration::from_secs(3);
/// But the chances do not add up, or leaders that each last for less would never expire anyone.
const SILENCE_MAX: Duration = LEASE.saturating_add(SECOND_CHANCE);
// Promise 5 holds even beside a shard that never says that it has fenced the dead node.
const _: () =
    assert!(SILENCE_MAX.as_millis() + TRUST.as_millis() + FENCE_WAIT.as_millis() < 30_000);

/// The lease of an evicted session, which leaves time for a wait for the shards to follow. Below level 10 no shard
/// confirms its fence, so the session has a whole lease, and has stopped sending before it expires.
const EVICTED_LEASE: Duration = Duration::from_secs(5);

/// Beyond so many in one window, a version is dated by a later one.
const COMMITS_MAX: usize = 32;

/// Sessions, and how long each has been silent.
pub type Overdue = Vec<(SessionId, Duration)>;

pub struct Leases {
    /// The sessions that are live, or that have ended with a window still open.
    sessions: BTreeMap<SessionId, Lease>,
    /// The latest map version that each node's mount may have been shown.
    shown: BTreeMap<NodeId, u64>,
    /// The map version when this leader took office. Its predecessors may have shown anyone that.
    inherited: u64,
    /// The nodes that are about to be removed: each one's last session to be renewed, and when the bar lapses.
    barred: BTreeMap<NodeId, (SessionId, Time)>,
}

#[derive(Default)]
struct Lease {
    silence: Duration,
    /// The silence that this leader allows, if that is more than a lease.
    reprieve: Duration,
    expiring: bool,
    is_evicted: bool,
    acknowledged: u64,
    /// In order of version.
    windows: VecDeque<Window>,
}

/// The last renewal to be answered with one version of the map.
#[derive(Clone, Copy)]
struct Window {
    version: u64,
    closes: Time,
}

/// When this seat had applied the latest versions of the map.
///
/// Any leader answers a renewal with all that was committed when it arrived. So a window that was opened
/// without one of these versions closes within [`TRUST`] of that time, whoever opened it.
#[derive(Default)]
pub struct Commits(VecDeque<(u64, Time)>);

impl Commits {
    pub fn note(&mut self, version: u64, now: Time) {
        while self.0.get(1).is_some_and(|(_, at)| *at + TRUST <= now) {
            self.0.pop_front();
        }
        self.0.truncate(COMMITS_MAX - 1);
        self.0.push_back((version, now));
    }

    fn worst_windows(&self, now: Time) -> VecDeque<Window> {
        let versions = [0].into_iter().chain(self.0.iter().map(|it| it.0));
        let outdated = self.0.iter().map(|it| it.1).chain([now]);
        versions.zip(outdated).map(|(version, at)| Window { version, closes: at + TRUST }).collect()
    }
}

impl Leases {
    /// Assumes the worst of earlier leaders: that they have just renewed everyone, with as old a
    /// map as they could. That includes a replaced session, until its expiry has settled.
    pub fn new(map: &ClusterMap, commits: &Commits, now: Time) -> Self {
        let mut sessions = BTreeMap::new();
        for (&node, info) in &map.sessions {
            let live = (info.incarnation > info.expired_through).then_some(info.incarnation);
            let ended = (info.expiry > map.expiry_settled).then_some(info.expired_through);
            let earlier = ended.filter(|&latest| latest > 1).map(|_| EARLIER);
            for incarnation in live.into_iter().chain(ended).chain(earlier) {
                let windows = commits.worst_windows(now);
                sessions
                    .insert(SessionId { node, incarnation }, Lease { windows, ..Lease::default() });
            }
        }
        Self { sessions, shown: BTreeMap::new(), inherited: map.version, barred: BTreeMap::new() }
    }

    pub fn overdue(&self) -> Overdue {
        let silences = self.sessions.iter().map(|(&session, lease)| (session, lease.silence));
        silences.filter(|(_, silence)| *silence >= OVERDUE_AFTER).take(OVERDUE_MAX).collect()
    }

    /// Goes on counting where the last leader left off. Only time depends on this: however early an expiry
    /// comes, it settles only after the session's windows and the shards' [fences](crate::fences).
    pub fn inherit(&mut self, overdue: &Overdue) {
        for (session, silence) in overdue {
            if let Some(lease) = self.sessions.get_mut(session) {
                lease.silence = (*silence).min(SILENCE_MAX);
                lease.reprieve = (lease.silence + SECOND_CHANCE).min(SILENCE_MAX);
            }
        }
    }

    /// Notes a sign of life. It counts even if the renewal cannot be answered.
    pub fn hear(&mut self, session: SessionId, acknowledged: u64) {
        if let Some(lease) = self.sessions.get_mut(&session) {
            if !lease.is_evicted {
                (lease.silence, lease.reprieve) = (Duration::ZERO, Duration::ZERO);
            }
            lease.acknowledged = lease.acknowledged.max(acknowledged);
        }
    }

    /// Notes that a renewal is about to be answered with this map. If it returns false, the answer
    /// must wait until the map shows the session's expiry.
    #[must_use]
    pub fn renew(&mut self, session: SessionId, arrived: Time, map: &ClusterMap) -> bool {
        let is_barred = self.barred.contains_key(&session.node);
        let is_ending = |lease: &Lease| lease.expiring || lease.is_evicted || is_barred;
        if !map.has_expired(session) && is_ending(self.sessions.entry(session).or_default()) {
            return false;
        }
        if gets_windows(map, session.node) {
            self.open_window(session, arrived, map);
        }
        self.show(session.node, map.version);
        true
    }

    /// Notes that this renewal opens a window, whatever the node's standing.
    pub fn open_window(&mut self, session: SessionId, arrived: Time, map: &ClusterMap) {
        if !map.has_expired(session) {
            let (lease, closes) = (self.sessions.entry(session).or_default(), arrived + TRUST);
            match lease.windows.back_mut() {
                Some(last) if last.version == map.version => last.closes = last.closes.max(closes),
                _ => lease.windows.push_back(Window { version: map.version, closes }),
            }
        }
    }

    pub fn show(&mut self, node: NodeId, version: u64) {
        self.shown.insert(node, version.max(self.shown(node)));
    }

    pub fn shown(&self, node: NodeId) -> u64 {
        self.shown.get(&node).copied().unwrap_or(self.inherited)
    }

    /// Stops renewing a session, because its expiry is about to be proposed.
    pub fn condemn(&mut self, session: SessionId) {
        self.sessions.entry(session).or_default().expiring = true;
    }

    /// Stops renewing a session. Unless its mount gives it up and joins again, it expires after [`EVICTED_LEASE`].
    pub fn evict(&mut self, session: SessionId) {
        self.sessions.entry(session).or_default().is_evicted = true;
    }

    /// Renews no later session of this one's node, unless a lease passes with no further call. Gives the
    /// last that may be in use.
    pub fn bar(&mut self, live: SessionId, now: Time) -> SessionId {
        let (last, until) = self.barred.entry(live.node).or_insert((live, now));
        *until = now + LEASE;
        *last
    }

    /// Counts time spent listening. Condemns the sessions whose leases ran out in it, and gives them.
    pub fn tick(&mut self, map: &ClusterMap, now: Time, listened: Duration) -> Vec<SessionId> {
        let mut lapsed = Vec::new();
        self.barred.retain(|_, (_, until)| *until > now);
        for session in live_sessions(map) {
            self.sessions.entry(session).or_default();
        }
        self.sessions.retain(|&session, lease| {
            lease.windows.retain(|window| window.closes > now);
            if map.has_expired(session) {
                return !lease.windows.is_empty();
            }
            lease.silence += listened;
            let is_shortened = lease.is_evicted && map.level >= Fenced::LEVEL;
            let allowed = if is_shortened { EVICTED_LEASE } else { LEASE.max(lease.reprieve) };
            if !lease.expiring && lease.silence >= allowed {
                lease.expiring = true;
                lapsed.push(session);
            }
            true
        });
        lapsed
    }

    /// The sessions whose expiry is yet to be logged.
    pub fn condemned(&self, map: &ClusterMap) -> Vec<SessionId> {
        let expiring = self.sessions.iter().filter(|(_, lease)| lease.expiring);
        expiring.map(|(&session, _)| session).filter(|&it| !map.has_expired(it)).collect()
    }

    pub fn forget(&mut self, map: &ClusterMap) {
        self.shown.retain(|node, _| !map.has_forgotten(*node));
    }

    pub fn silence(&self, session: SessionId) -> Duration {
        self.sessions.get(&session).map_or(Duration::ZERO, |lease| lease.silence)
    }

    pub fn longest_silence_of_a_store(&self, map: &ClusterMap) -> Duration {
        let stores = |node| map.nodes.get(&node).is_some_and(|info| info.stores);
        let leases = self.sessions.iter().filter(|(session, _)| stores(session.node));
        leases.map(|(_, lease)| lease.silence).max().unwrap_or_default()
    }

    /// Whether some mount has stopped renewing and may still trust its caches, so that changes wait.
    pub fn is_any_window_running_out(&self, now: Time) -> bool {
        let unpurged = self.sessions.values().filter(|lease| lease.acknowledged != u64::MAX);
        let mut ends = unpurged.filter_map(|lease| Some(lease.windows.back()?.closes));
        ends.any(|closes| now < closes && closes + MISSED_AFTER < now + TRUST)
    }

    /// A node that is slow or in maintenance has no window even while it is in touch, so its silence counts too.
    pub fn is_out_of_touch(&self, node: NodeId, now: Time) -> bool {
        let [first, last] = [0, u32::MAX].map(|incarnation| SessionId { node, incarnation });
        self.sessions.range(first..=last).all(|(_, lease)| {
            lease.silence >= WINDOW && lease.windows.iter().all(|window| window.closes <= now)
        })
    }

    /// Whether a notice that the map already shows has settled for this session.
    pub fn has_settled_for(&self, session: SessionId, version: u64, now: Time) -> bool {
        let earlier = || self.sessions.get(&SessionId { incarnation: EARLIER, ..session });
        let lease = self.sessions.get(&session).or_else(earlier);
        lease.is_none_or(|lease| version <= lease.settled_through(now))
    }

    pub fn holdouts(&self, now: Time) -> Holdouts {
        let all = self.sessions.iter().map(|(id, lease)| (lease.settled_through(now), *id));
        let first = all.clone().min();
        let others = all.filter(|(_, id)| Some(id.node) != first.map(|it| it.1.node));
        Holdouts([first, others.min()])
    }

    /// While this holds, no other session's progress settles anything, so there is no need to look at them all.
    pub fn are_unmoved(&self, holdouts: &Holdouts, now: Time) -> bool {
        holdouts.0.iter().flatten().all(|(version, id)| {
            self.sessions.get(id).is_some_and(|lease| lease.settled_through(now) == *version)
        })
    }
}

/// The session for which the fewest notices have settled, and the same among those of other nodes. Each comes
/// with the version up to which they have.
pub struct Holdouts([Option<(u64, SessionId)>; 2]);

impl Holdouts {
    /// The latest version whose notices have settled for every session.
    pub fn settled_through(&self, map: &ClusterMap) -> u64 {
        self.0[0].map_or(map.version, |(version, _)| version.min(map.version))
    }

    /// The node that holds that version back most, and what it would be without that node.
    pub fn settled_but_for_one(&self, map: &ClusterMap) -> Option<(NodeId, u64)> {
        let rest = self.0[1].map_or(map.version, |(version, _)| version.min(map.version));
        Some((self.0[0]?.1.node, rest))
    }
}

impl Lease {
    /// A window opened with an older map than the notice is the only thing that can hold it up:
    /// a mount that has seen the notice gives its kernel nothing that the notice forbids.
    fn settled_through(&self, now: Time) -> u64 {
        let oldest_open = self.windows.iter().find(|window| window.closes > now);
        oldest_open.map_or(u64::MAX, |window| window.version.max(self.acknowledged))
    }
}

pub fn gets_windows(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(NodeInfo::may_cache)
}

pub fn live_sessions(map: &ClusterMap) -> impl Iterator<Item = SessionId> {
    let latest = map.sessions.iter();
    let live = latest.filter(|(_, info)| info.incarnation > info.expired_through);
    live.map(|(&node, info)| SessionId { node, incarnation: info.incarnation })
}

#[cfg(test)]
mod tests;
