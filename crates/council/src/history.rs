//! A cluster map with its latest changes, from which others' copies are brought up to date.

use std::collections::VecDeque;

use baton_wire::map::{ClusterMap, MapChange, MapUpdate};

pub struct History {
    map: ClusterMap,
    recent: VecDeque<MapChange>,
    /// How many changes are kept. A copy that is further behind gets the whole map.
    depth: usize,
}

impl History {
    pub fn new(map: ClusterMap, depth: usize) -> Self {
        Self { map, recent: VecDeque::new(), depth }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn apply(&mut self, change: MapChange) {
        if self.recent.len() >= self.depth {
            self.recent.pop_front();
        }
        self.recent.push_back(change.clone());
        self.map.apply(change);
    }

    /// Like [`ClusterMap::update`].
    pub fn update(&mut self, update: MapUpdate) {
        match update {
            MapUpdate::Whole(map) if map.version > self.map.version => {
                *self = Self::new(*map, self.depth);
            }
            MapUpdate::Changes { after, changes } if after <= self.map.version => {
                let known = (self.map.version - after) as usize;
                changes.into_iter().skip(known).for_each(|change| self.apply(change));
            }
            _ => {}
        }
    }

    /// What takes a copy at version `have` to this map.
    pub fn since(&self, have: u64) -> MapUpdate {
        let behind = self.map.version.saturating_sub(have);
        match (self.recent.len() as u64).checked_sub(behind) {
            Some(known) if have > 0 => MapUpdate::Changes {
                after: self.map.version - behind,
                changes: self.recent.range(known as usize..).cloned().collect(),
            },
            _ => MapUpdate::Whole(Box::new(self.map.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_age_catches_up() {
        let mut history = History::new(ClusterMap::default(), 3);
        let mut copies = vec![history.map().clone()];
        for number in 1..=8 {
            history.apply(MapChange::ExpirySettled(number));
            copies.push(history.map().clone());
        }
        for mut copy in copies {
            let update = history.since(copy.version);
            assert_eq!(matches!(update, MapUpdate::Whole(_)), copy.version < 5);
            copy.update(update);
            assert_eq!(&copy, history.map());
        }
    }
}
