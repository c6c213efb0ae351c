//! Which directory the kernel will take for dead when an `rmdir` or a `rename` succeeds.
//!
//! It kills the one that it looked up, even if another node has since put another in its place. A
//! fresh id helps later walks, but whoever is already inside would find it empty for good. So the
//! shard is told whom the kernel expects, and refuses with `ESTALE` to remove another.
//!
//! The kernel then looks again, but only once: a second `ESTALE` would reach the program. So on the
//! second try it gets the directory under a spare id, which it may kill without harm to anyone.

use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Kind, Name},
};

use super::nodes::{Nodes, hash};
use crate::kernel::request::Node;

const RETRYING_MAX: usize = 1024;
/// One call may look a name up twice as its source and twice as its target. Any more, and the retry
/// ended without reaching us.
const RETRY_LOOKUPS_MAX: u8 = 4;

#[derive(Default)]
pub struct Victims {
    /// By the hash of a name, the directory that the kernel last heard it to mean.
    believed: Map<u64, Ino>,
    /// The threads whose next try is their second.
    retrying: Map<u32, Retry>,
}

struct Retry {
    /// The hash of the name to be removed.
    place: u64,
    /// How often the thread has looked it up since.
    lookups: u8,
}

impl Victims {
    pub fn told(&mut self, place: (Node, &Name), meaning: Option<(Ino, Kind)>) {
        match meaning {
            Some((dir, Kind::Dir)) => self.believed.insert(hash(place), dir),
            _ => self.believed.remove(&hash(place)),
        };
    }

    /// The kernel moves what it believed to be there, whatever the shard really moved.
    pub fn renamed(&mut self, from: (Node, &Name), to: (Node, &Name), exchanged: bool) {
        let (from, to) = (hash(from), hash(to));
        let [moved, other] = [from, to].map(|place| self.believed.remove(&place));
        self.believed.extend(moved.map(|dir| (to, dir)));
        self.believed.extend(other.filter(|_| exchanged).map(|dir| (from, dir)));
    }

    /// Notes a lookup that found a directory. True if it is a retry's, and must get a spare id.
    pub fn is_retry(&mut self, thread: u32, place: (Node, &Name)) -> bool {
        let retry = self.retrying.get_mut(&thread).filter(|retry| retry.place == hash(place));
        let Some(retry) = retry else { return false };
        retry.lookups += 1;
        let is_retry = retry.lookups <= RETRY_LOOKUPS_MAX;
        if !is_retry {
            self.retrying.remove(&thread);
        }
        is_retry
    }

    pub fn to_guard(&self, thread: u32, place: (Node, &Name)) -> Option<Ino> {
        let retry = self.retrying.get(&thread);
        let is_retry = retry.is_some_and(|retry| retry.place == hash(place));
        self.believed.get(&hash(place)).copied().filter(|_| !is_retry)
    }

    pub fn answered(&mut self, thread: u32, place: (Node, &Name), is_stale: bool) {
        self.retrying.remove(&thread);
        if is_stale {
            self.retrying.insert(thread, Retry { place: hash(place), lookups: 0 });
        }
    }

    /// Forgets the directories that the kernel no longer has there, and retries that never came.
    pub fn sweep(&mut self, nodes: &Nodes) {
        self.believed.retain(|place, dir| {
            nodes.place_of(nodes.own(*dir)).is_some_and(|(at, name)| hash((*at, name)) == *place)
        });
        if self.retrying.len() > RETRYING_MAX {
            self.retrying.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_try_gets_a_spare_instead_of_a_guard() {
        let (mut victims, name) = (Victims::default(), Name::new(b"d").unwrap());
        let place = (Node(1), &name);
        victims.told(place, Some((Ino(7), Kind::Dir)));
        assert_eq!(victims.to_guard(1, place), Some(Ino(7)));
        victims.answered(1, place, true);
        assert!(victims.is_retry(1, place) && !victims.is_retry(2, place));
        assert_eq!([1, 2].map(|thread| victims.to_guard(thread, place)), [None, Some(Ino(7))]);
        victims.told(place, Some((Ino(8), Kind::File)));
        assert_eq!(victims.to_guard(2, place), None);
    }
}
