//! The names of a mirror's snapshots, which are all that the cluster knows of it.

use std::collections::BTreeMap;

use baton_wire::{fs::Timestamp, map::ClusterMap};

const PREFIX: &str = "mirror-";

/// Whose a snapshot is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The number that the mirror drew when it was made.
    pub id: u32,
    /// A hash of its host and path.
    pub place: u32,
}

impl Owner {
    pub fn of(name: &str) -> Option<Self> {
        let parts = Vec::from_iter(name.strip_prefix(PREFIX)?.split('-'));
        let number = |part: &str| u32::from_str_radix(part, 16).ok().filter(|_| part.len() == 8);
        let [id, place, serial] = parts[..] else { return None };
        number(serial).and(Some(Self { id: number(id)?, place: number(place)? }))
    }

    pub fn name(self, serial: u32) -> String {
        format!("{PREFIX}{:08x}-{:08x}-{serial:08x}", self.id, self.place)
    }
}

/// For each mirror, the time up to which it has everything, or at which its first pass began.
/// A mirror deletes its earlier snapshots only after a pass that has copied every file.
pub fn lags(map: &ClusterMap) -> BTreeMap<String, Timestamp> {
    let newest_first = map.snapshots.values().rev();
    newest_first
        .filter_map(|it| Some((format!("{:08x}", Owner::of(&it.name)?.id), it.taken)))
        .collect()
}
