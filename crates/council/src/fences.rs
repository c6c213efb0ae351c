//! Which expiries no shard can outrun any more. Until then nothing of their sessions passes on.
//!
//! A shard's leader proposes a session's change only while its map shows the session live, and is no older than
//! [`CUT_OFF`](baton_wire::timing::CUT_OFF). So a shard is done with an expiry once either holds:
//!
//! - A leader of it has said that it has fenced the session. That binds its successors too.
//! - Every map without the expiry that its announced leader can have is [`FENCE_WAIT`] old. Earlier leaders can commit
//!   nothing, and later ones learn of the expiry as they announce themselves.
//!
//! How the session ended plays no part. This is a pure state machine, none of it is logged, and `crates/models` checks it.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use baton_host::{Map, Time};
use baton_wire::{
    Life, NodeId, ShardId,
    council::Fenced,
    map::{ClusterMap, ShardInfo},
    timing::FENCE_WAIT,
};

/// When this seat had applied the expiries that have yet to settle. Clones are the same record.
///
/// Any leader answers a report with all that was committed when it arrived, so a change of leader restarts no wait.
#[derive(Clone, Default)]
pub struct ExpiryDates(Rc<RefCell<VecDeque<Dated>>>);

struct Dated {
    expiry: u64,
    /// A map of this version has it.
    version: u64,
    at: Time,
}

impl ExpiryDates {
    pub fn note(&self, map: &ClusterMap, now: Time) {
        let mut dates = self.0.borrow_mut();
        while dates.pop_front_if(|it| it.expiry <= map.expiry_settled).is_some() {}
        if map.expiry > dates.back().map_or(map.expiry_settled, |it| it.expiry) {
            dates.push_back(Dated { expiry: map.expiry, version: map.version, at: now });
        }
    }

    fn last(&self, is_meant: impl Fn(&Dated) -> bool) -> u64 {
        self.0.borrow().iter().take_while(|it| is_meant(it)).last().map_or(0, |it| it.expiry)
    }
}

/// What one council leader knows of the shards' fences.
pub struct Fences {
    dates: ExpiryDates,
    /// Earlier leaders may have answered anybody until then.
    took_office: Time,
    /// When each agent's last report arrived, and the version of its map.
    reports: Map<NodeId, (Time, u64)>,
    fenced: Map<ShardId, u64>,
}

impl Fences {
    pub fn new(dates: ExpiryDates, now: Time) -> Self {
        Self { dates, took_office: now, reports: Map::default(), fenced: Map::default() }
    }

    /// Call it for every report that may be answered.
    pub fn hear(&mut self, node: NodeId, have: u64, fenced: &[Fenced], now: Time) {
        self.reports.insert(node, (now, have));
        for &Fenced { shard, expiry } in fenced {
            let known = self.fenced.entry(shard).or_default();
            *known = expiry.max(*known);
        }
    }

    /// The highest expiry number with which every shard is done.
    pub fn through(&self, map: &ClusterMap, now: Time) -> u64 {
        let shards = map.shards.iter().map(|(shard, info)| self.of_shard(*shard, info, map, now));
        let waited_out = self.dates.last(|it| it.at + FENCE_WAIT <= now);
        shards.fold(map.expiry, u64::min).max(waited_out)
    }

    fn of_shard(&self, shard: ShardId, info: &ShardInfo, map: &ClusterMap, now: Time) -> u64 {
        let fenced = self.fenced.get(&shard).copied().unwrap_or(0);
        let Some(leader) = info.leader else {
            // After a recovery the map may lack a leader that is serving.
            let was_never_led = info.term == 0 && map.life == Life::default();
            return if was_never_led { map.expiry } else { fenced };
        };
        let (heard, have) = self.reports.get(&leader).copied().unwrap_or((self.took_office, 0));
        if heard + FENCE_WAIT <= now {
            map.expiry
        } else if map.level < Fenced::LEVEL {
            // Older releases' shards say nothing, and their agents' word is the nearest thing.
            self.dates.last(|it| it.version <= have)
        } else {
            fenced
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_wire::Level;

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    /// Each of two nodes leads the shard of its number, and a third shard has never had a leader. Sessions have
    /// expired at 20 and 24 s.
    fn two_expiries(level: Level) -> (ClusterMap, ExpiryDates) {
        let (mut map, dates) = (ClusterMap { level, ..Default::default() }, ExpiryDates::default());
        for id in 0..2 {
            let info = ShardInfo { term: 1, leader: Some(NodeId(id)), ..Default::default() };
            map.shards.insert(ShardId(id), info);
        }
        map.shards.insert(ShardId(2), ShardInfo::default());
        for (expiry, time) in [(1, 20), (2, 24)] {
            (map.expiry, map.version) = (expiry, 10 * expiry);
            dates.note(&map, at(time));
        }
        (map, dates)
    }

    fn report(fences: &mut Fences, id: u32, expiry: u64, time: u64) {
        fences.hear(NodeId(id), 20, &[Fenced { shard: ShardId(id), expiry }], at(time));
    }

    #[test]
    fn an_expiry_waits_for_the_last_shard_or_else_for_its_own_time_under_any_leader() {
        let (map, dates) = two_expiries(Fenced::LEVEL);
        let mut fences = Fences::new(dates, at(27));
        report(&mut fences, 0, 2, 27);
        report(&mut fences, 1, 0, 27);
        assert_eq!([28, 29, 32, 33].map(|time| fences.through(&map, at(time))), [0, 1, 1, 2]);
        report(&mut fences, 1, 2, 28);
        assert_eq!(fences.through(&map, at(28)), 2);
    }

    #[test]
    fn a_leader_that_has_long_been_silent_holds_nothing_up() {
        let (map, dates) = two_expiries(Fenced::LEVEL);
        let mut fences = Fences::new(dates, at(17));
        report(&mut fences, 0, 2, 24);
        assert_eq!([25, 26].map(|time| fences.through(&map, at(time))), [0, 2]);
    }

    #[test]
    fn below_level_10_a_shard_counts_as_done_once_its_leaders_agent_has_the_map() {
        let (map, dates) = two_expiries(Level(9));
        let mut fences = Fences::new(dates, at(24));
        fences.hear(NodeId(0), 20, &[], at(24));
        let through = [9, 10, 20].map(|have| {
            fences.hear(NodeId(1), have, &[], at(24));
            fences.through(&map, at(24))
        });
        assert_eq!(through, [0, 1, 2]);
    }
}
