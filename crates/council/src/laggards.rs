//! Which mounts are so much slower than the rest that they are set aside.
//!
//! A starved daemon still renews its session, so it keeps its lease, and each change to what it has cached
//! waits for it. It is judged against the other mounts, so a cluster that is slow everywhere sets none aside.
//! This is a pure state machine. Only time depends on it, and a new leader starts afresh from the map's marks.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Time;
use baton_wire::{NodeId, council::Lag, map::ClusterMap, timing::LEASE};

/// A mount is slow if its timers are this late...
const SLOW_FROM: Duration = Duration::from_millis(20);
/// ...and this many times as late as those of three in four of the others...
const SLOW_FACTOR: u32 = 8;
/// ...in every report for this long.
const SLOW_FOR: Duration = Duration::from_millis(1100);
/// It is quick again below this part of that threshold...
const QUICK_DIVISOR: u32 = 2;
/// ...in every report for this long, and for twice as long after each relapse. Being set aside takes load off it,
/// so it may only seem to have recovered.
const PROBATION_MIN: Duration = Duration::from_secs(10);
const PROBATION_MAX: Duration = Duration::from_secs(320);
/// After so long in service, slowness is no relapse.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Laggards {
    mounts: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    lag: Lag,
    reported_at: Time,
    /// What the map said at the last review.
    is_marked: bool,
    /// The first of an unbroken run of reports that disagree with that.
    differs_since: Option<Time>,
    returned_at: Option<Time>,
    relapses: u32,
}

impl Laggards {
    pub fn hear(&mut self, node: NodeId, lag: Lag, now: Time) {
        let record = self.mounts.entry(node).or_default();
        (record.lag, record.reported_at) = (lag, now);
    }

    /// The nodes that the map describes wrongly, and whether each is slow.
    pub fn review(&mut self, map: &ClusterMap, now: Time) -> Vec<(NodeId, bool)> {
        // A node that has lost its mount would otherwise stay marked for good.
        for (node, _) in map.nodes.iter().filter(|(_, info)| info.is_slow) {
            if map.sessions.get(node).is_none_or(|it| it.incarnation <= it.expired_through) {
                self.hear(*node, Lag::default(), now);
            }
        }
        self.mounts.retain(|node, it| map.nodes.contains_key(node) && now - it.reported_at < LEASE);
        let mut lags = Vec::from_iter(self.mounts.values().map(|it| it.lag.usual));
        lags.sort_unstable();
        // Whoever is judged slow is above this place in the order, so it is a quartile of the others.
        let others = lags.len().checked_sub(2).map(|last| lags[(last * 3).div_ceil(4)]);
        let threshold =
            others.map_or(Duration::MAX, |it| it.saturating_mul(SLOW_FACTOR).max(SLOW_FROM));
        let wrong = self.mounts.iter_mut().filter_map(|(node, record)| {
            record.note_mark(map.is_slow(*node), now);
            record.is_due_to_change(threshold).then_some((*node, !record.is_marked))
        });
        wrong.collect()
    }
}

impl Record {
    fn note_mark(&mut self, is_marked: bool, now: Time) {
        if std::mem::replace(&mut self.is_marked, is_marked) == is_marked {
            return;
        }
        self.differs_since = None;
        match self.returned_at {
            _ if !is_marked => self.returned_at = Some(now),
            Some(returned) if now - returned < FORGIVEN_AFTER => self.relapses += 1,
            _ => self.relapses = 0,
        }
    }

    /// Time is counted between reports, so that one report and then silence decides nothing.
    fn is_due_to_change(&mut self, threshold: Duration) -> bool {
        let Lag { usual, is_busy } = self.lag;
        let (differs, patience) = match self.is_marked {
            false => (!is_busy && usual >= threshold, SLOW_FOR),
            true => (is_busy || usual < threshold / QUICK_DIVISOR, self.probation()),
        };
        self.differs_since = differs.then(|| self.differs_since.unwrap_or(self.reported_at));
        self.differs_since.is_some_and(|since| self.reported_at - since >= patience)
    }

    fn probation(&self) -> Duration {
        PROBATION_MIN.saturating_mul(2_u32.saturating_pow(self.relapses)).min(PROBATION_MAX)
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::{
        map::{NodeInfo, SessionInfo},
        timing::RENEW_EVERY,
    };

    use super::*;

    #[derive(Default)]
    struct Farm {
        laggards: Laggards,
        map: ClusterMap,
        now: Time,
    }

    impl Farm {
        /// The mounts report these lags, in milliseconds, for so many seconds. Gives those that are then marked.
        fn run(&mut self, lags: &[u64], is_busy: bool, seconds: u64) -> Vec<u32> {
            let end = self.now + Duration::from_secs(seconds);
            while self.now < end {
                self.now = self.now + RENEW_EVERY;
                for (node, lag) in (0..).map(NodeId).zip(lags) {
                    self.map.nodes.entry(node).or_default();
                    let live = SessionInfo { incarnation: 1, ..Default::default() };
                    self.map.sessions.insert(node, live);
                    let lag = Lag { usual: Duration::from_millis(*lag), is_busy };
                    self.laggards.hear(node, lag, self.now);
                }
                for (node, is_slow) in self.laggards.review(&self.map, self.now) {
                    self.map.nodes.insert(node, NodeInfo { is_slow, ..NodeInfo::default() });
                }
            }
            self.map.nodes.keys().filter(|it| self.map.is_slow(**it)).map(|it| it.0).collect()
        }
    }

    #[test]
    fn only_a_few_that_are_starved_and_far_behind_the_rest_are_marked() {
        let marked = |lags: &[u64], is_busy| Farm::default().run(lags, is_busy, 60);
        assert_eq!(marked(&[1, 1, 50], false), [2]);
        assert_eq!(marked(&[1, 90, 1, 2, 1, 60, 1, 1, 2], false), [1, 5]);
        assert_eq!(marked(&[1, 1, 50], true), []);
        assert_eq!(marked(&[0, 0, 15], false), []);
        assert_eq!(marked(&[30, 200, 80, 400, 60], false), []);
        assert_eq!(marked(&[1, 1, 1, 1, 90, 90, 90, 90], false), []);
        assert_eq!(marked(&[900], false), []);
    }

    #[test]
    fn short_spells_mark_nobody_and_each_relapse_doubles_the_probation() {
        let (mut farm, slow, quick) = (Farm::default(), [1, 1, 50], [1, 1, 1]);
        for _ in 0..20 {
            assert_eq!([farm.run(&slow, false, 1), farm.run(&quick, false, 1)], [[], []]);
        }
        for probation in [10, 20, 40] {
            assert_eq!(farm.run(&slow, false, 3), [2]);
            assert_eq!(farm.run(&quick, false, probation - 1), [2]);
            assert_eq!(farm.run(&quick, false, 3), []);
        }
    }

    #[test]
    fn a_mark_ends_once_its_mount_has_gone() {
        let mut farm = Farm::default();
        assert_eq!(farm.run(&[1, 1, 50], false, 3), [2]);
        farm.map.sessions.remove(&NodeId(2));
        assert_eq!(farm.run(&[1, 1], false, 12), []);
    }
}
