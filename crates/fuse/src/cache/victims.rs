//! Which directory the kernel will take for dead when an `rmdir` or a `rename` succeeds.
//!
//! It kills the one that it looked up, even if another node has since put another in its place. A
//! fresh id helps later walks, but whoever is already inside would find it empty for good. So the
//! shard is told whom the kernel expects, and refuses with `ESTALE` to remove another.
//!
//! The kernel then looks again, but only once: a second `ESTALE` reaches the program. That is worth
//! it only for a directory that is known to be open, so otherwise the second try is not guarded.

use baton_host::{Map, Set};
use baton_wire::{
    Ino,
    fs::{Kind, Name},
};

use super::nodes::{Nodes, hash};
use crate::kernel::request::Node;

const RETRYING_MAX: usize = 1024;

#[derive(Default)]
pub struct Victims {
    /// By the hash of a name, the directory that the kernel last heard it to mean.
    believed: Map<u64, Ino>,
    /// The threads whose next try is their second.
    retrying: Set<u32>,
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

    pub fn to_guard(
        &self,
        thread: u32,
        place: (Node, &Name),
        is_open: impl Fn(Ino) -> bool,
    ) -> Option<Ino> {
        let victim = self.believed.get(&hash(place)).copied();
        victim.filter(|dir| !self.retrying.contains(&thread) || is_open(*dir))
    }

    pub fn answered(&mut self, thread: u32, is_stale: bool) {
        if !self.retrying.remove(&thread) && is_stale {
            self.retrying.insert(thread);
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
    fn a_second_try_is_guarded_only_for_an_open_directory() {
        let (mut victims, name) = (Victims::default(), Name::new(b"d").unwrap());
        let place = (Node(1), &name);
        victims.told(place, Some((Ino(7), Kind::Dir)));
        assert_eq!(victims.to_guard(1, place, |_| false), Some(Ino(7)));
        victims.answered(1, true);
        assert_eq!(victims.to_guard(1, place, |_| false), None);
        assert_eq!(victims.to_guard(1, place, |_| true), Some(Ino(7)));
        victims.told(place, Some((Ino(8), Kind::File)));
        assert_eq!(victims.to_guard(2, place, |_| true), None);
    }
}
