//! A cluster map with its latest changes, from which others' copies are brought up to date.

use std::{cell::OnceCell, collections::VecDeque};

use baton_wire::map::{ClusterMap, MapChange, MapUpdate, News};
use bytes::Bytes;

pub struct History {
    map: ClusterMap,
    /// Encoded.
    recent: VecDeque<Bytes>,
    /// How many changes are kept with a map. A copy that is further behind gets the whole of it.
    depth: fn(&ClusterMap) -> usize,
    /// A recent version, encoded. It is dropped long before the changes since then are.
    whole: OnceCell<MapUpdate>,
}

impl History {
    pub fn new(map: ClusterMap, depth: fn(&ClusterMap) -> usize) -> Self {
        Self { map, recent: VecDeque::new(), depth, whole: OnceCell::new() }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn apply(&mut self, change: MapChange) {
        let depth = (self.depth)(&self.map);
        self.recent.drain(..(self.recent.len() + 1).saturating_sub(depth));
        self.recent.push_back(self.map.level.written().encode(&change).into());
        self.map.apply(change);
        if self.whole.get().is_some_and(|it| self.map.version - it.after > depth as u64 / 8) {
            self.whole.take();
        }
    }

    pub fn take(&mut self, News { base, changes }: News) {
        if let Some(base) = base {
            *self = Self::new(base, self.depth);
        }
        changes.into_iter().for_each(|change| self.apply(change));
    }

    /// What takes a copy at version `have` to this map.
    pub fn since(&self, have: u64) -> MapUpdate {
        let after = have.min(self.map.version);
        if have > 0
            && let Some(changes) = self.changes_after(after)
        {
            return MapUpdate { base: None, after, changes };
        }
        let whole = self.whole.get_or_init(|| MapUpdate::whole(&self.map));
        MapUpdate { changes: self.changes_after(whole.after).unwrap_or_default(), ..whole.clone() }
    }

    /// What takes a copy at version `have` to exactly the end of `rest`, which this map may fall short of or go beyond.
    /// There is nothing if the two do not meet.
    pub fn leading_into(&self, have: u64, rest: &MapUpdate) -> Option<MapUpdate> {
        let mut update = match (have >= rest.after, &rest.base) {
            (true, _) => {
                MapUpdate { base: None, after: have.min(rest.version()), changes: Vec::new() }
            }
            (false, Some(_)) => return Some(rest.clone()),
            (false, None) => self.since(have),
        };
        let seam = update.after.max(rest.after);
        (seam <= update.version()).then_some(())?;
        update.changes.truncate((seam - update.after) as usize);
        update.changes.extend_from_slice(rest.changes.get((seam - rest.after) as usize..)?);
        Some(update)
    }

    fn changes_after(&self, version: u64) -> Option<Vec<Bytes>> {
        let known = (self.recent.len() as u64).checked_sub(self.map.version - version)?;
        Some(self.recent.range(known as usize..).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_age_catches_up() {
        let mut history = History::new(ClusterMap::default(), |_| 16);
        let mut copies = vec![history.map().clone()];
        for number in 1..=40 {
            history.apply(MapChange::ExpirySettled(number));
            copies.push(history.map().clone());
            for mut copy in copies.clone() {
                let update = history.since(copy.version);
                assert_eq!(update.base.is_some(), copy.version == 0 || copy.version + 16 < number);
                copy.update(update);
                assert_eq!(&copy, history.map());
            }
        }
    }

    #[test]
    fn a_seat_brings_a_copy_to_exactly_the_leaders_version_whether_it_is_behind_or_ahead() {
        let at = |version| {
            let mut history = History::new(ClusterMap::default(), |_| 8);
            (1..=version).for_each(|number| history.apply(MapChange::ExpirySettled(number)));
            history
        };
        let leader = at(20);
        for (asked, now) in (0..=20).flat_map(|asked| (asked..24).map(move |now| (asked, now))) {
            for have in 0..=20 {
                let Some(update) = at(now).leading_into(have, &leader.since(asked)) else {
                    // The seat's whole map is too new.
                    assert!(now > 20 && (have == 0 || have + 8 < now));
                    continue;
                };
                let mut copy = at(have).map().clone();
                copy.update(update);
                assert_eq!(&copy, leader.map());
            }
        }
    }
}
