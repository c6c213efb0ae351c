//! The names whose lifetimes may be running in the kernel. This is bookkeeping alone, with no I/O.
//!
//! Dropping a name needs its directory's lock, which a local change holds while it waits for the
//! shard. So names that are likely to be recalled get no lifetime in the first place.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::fs::{Entry, Name};

use super::{AFTERLIFE, nodes};
use crate::kernel::request::Node;

/// How long after a recall a directory's names go without lifetimes.
const COOL_DOWN: Duration = Duration::from_secs(5);
/// How many missed names are remembered, at most.
const MISSES: usize = 1 << 16;

#[derive(Clone, Copy, Debug, Default)]
pub struct Lease {
    pub until: Time,
    /// The end of the last lifetime that was given to the name's absence.
    pub absent_until: Time,
    /// What the name was last said to mean, unless that was nothing, and when.
    pub entry: Option<Entry>,
    pub told_at: Time,
}

impl Lease {
    pub fn merge(&mut self, other: Self) {
        self.until = self.until.max(other.until);
        self.absent_until = self.absent_until.max(other.absent_until);
        self.entry = other.entry.or(self.entry);
        self.told_at = self.told_at.max(other.told_at);
    }
}

#[derive(Default)]
pub struct Directory {
    pub leases: Map<Name, Lease>,
    hot_until: Time,
    /// Batches of names that the kernel has been told to drop, and may still have.
    pub evictions: u32,
    /// When the lifetimes in those batches end.
    pub evicted_until: Time,
    /// When the batches should be done, if nothing holds them up.
    pub evictions_due: Time,
    /// No walk may pass through the directory until the evictions are over.
    pub barred: bool,
}

pub struct Names {
    pub directories: Map<Node, Directory>,
    /// Fingerprints of names that were looked up and absent.
    misses: Box<[u32]>,
}

impl Default for Names {
    fn default() -> Self {
        Self { directories: Map::default(), misses: vec![0; MISSES].into() }
    }
}

impl Names {
    pub fn is_hot(&self, dir: Node, now: Time) -> bool {
        self.directories.get(&dir).is_some_and(|directory| directory.hot_until > now)
    }

    pub fn is_barred(&self, dir: Node) -> bool {
        self.directories.get(&dir).is_some_and(|directory| directory.barred)
    }

    pub fn recalled(&mut self, dir: Node, now: Time) -> &mut Directory {
        let directory = self.directories.entry(dir).or_default();
        directory.hot_until = now + COOL_DOWN;
        directory
    }

    /// Notes a miss. A name that is missed only once is most likely about to be created.
    pub fn missed_before(&mut self, dir: Node, name: &Name) -> bool {
        let hash = nodes::hash((dir, name));
        let fingerprint = (hash >> 8) as u32 | 1;
        let slot = &mut self.misses[(hash >> 40) as usize % MISSES];
        std::mem::replace(slot, fingerprint) == fingerprint
    }

    pub fn record(&mut self, dir: Node, name: &Name, lease: Lease) {
        let leases = &mut self.directories.entry(dir).or_default().leases;
        match leases.get_mut(name) {
            Some(known) => known.merge(lease),
            None => drop(leases.insert(name.clone(), lease)),
        }
    }

    /// Forgets the lifetimes that are long over.
    pub fn sweep(&mut self, now: Time) {
        self.directories.retain(|_, directory| {
            directory.leases.retain(|_, lease| lease.until + AFTERLIFE > now);
            !directory.leases.is_empty() || directory.evictions > 0 || directory.hot_until > now
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_miss_in_the_same_directory_counts() {
        let (mut names, name) = (Names::default(), Name::new(b"texture.tx").unwrap());
        assert!(!names.missed_before(Node(2), &name));
        assert!(!names.missed_before(Node(3), &name));
        assert!(names.missed_before(Node(2), &name));
    }

    #[test]
    fn a_directory_is_forgotten_once_it_has_cooled_and_its_lifetimes_are_over() {
        let (mut names, start) = (Names::default(), Time(0));
        let lease = Lease { until: start + COOL_DOWN, ..Lease::default() };
        names.record(Node(2), &Name::new(b"a").unwrap(), lease);
        names.recalled(Node(2), start);
        assert!(names.is_hot(Node(2), start));
        names.sweep(start + COOL_DOWN);
        assert!(!names.is_hot(Node(2), start + COOL_DOWN) && !names.directories.is_empty());
        names.sweep(start + COOL_DOWN + AFTERLIFE);
        assert!(names.directories.is_empty());
    }
}
