//! Which directory the kernel will take for dead when an `rmdir` or a `rename` succeeds.
//!
//! It kills the one that it looked up, even if another node has since put another in its place. A
//! fresh id helps later walks, but whoever is already inside would find it empty for good. So the
//! shard is told whom the kernel expects, and refuses with `ESTALE` to remove another. See
//! `retries` for what happens then.

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_wire::{
    Ino,
    fs::{Kind, Name},
};

use crate::{
    handover::frozen,
    node_id::nodes::{Nodes, hash},
    shared::ledger::Entry,
};

const SEEKERS_MAX: usize = 4096;

#[derive(Clone, Default)]
pub struct Victims {
    /// By the hash of a name, the directory that the kernel last heard it to mean.
    believed: Map<u64, Ino>,
    /// Each thread's last lookup, if it found a directory: the hash of the name, and that directory.
    sought: Map<u32, (u64, Ino)>,
}

impl From<&Victims> for frozen::Victims {
    fn from(live: &Victims) -> Self {
        Self { believed: live.believed.clone(), sought: live.sought.clone() }
    }
}

impl From<frozen::Victims> for Victims {
    fn from(frozen: frozen::Victims) -> Self {
        Self { believed: frozen.believed, sought: frozen.sought }
    }
}

impl Victims {
    pub fn after_crash(entries: &[Entry]) -> Self {
        let home = |entry: &Entry| match *entry {
            Entry::Home { ino, place, .. } => Some((place, ino)),
            _ => None,
        };
        Self { believed: entries.iter().filter_map(home).collect(), ..Self::default() }
    }

    pub fn told(&mut self, place: (Node, &Name), meaning: Option<(Ino, Kind)>) {
        match meaning {
            Some((dir, Kind::Dir)) => self.believed.insert(hash(place), dir),
            _ => self.believed.remove(&hash(place)),
        };
    }

    /// A thread's call keeps what it was told, even if another thread is told something newer.
    pub fn told_thread(&mut self, thread: u32, place: (Node, &Name), meaning: Option<(Ino, Kind)>) {
        self.told(place, meaning);
        match meaning {
            Some((dir, Kind::Dir)) => self.sought.insert(thread, (hash(place), dir)),
            _ => self.sought.remove(&thread),
        };
    }

    pub fn believed(&self, place: (Node, &Name)) -> Option<Ino> {
        self.believed.get(&hash(place)).copied()
    }

    /// The thread is given an id that no other lookup will get, so nobody would miss it.
    pub fn told_thread_alone(&mut self, thread: u32) {
        self.sought.remove(&thread);
    }

    /// The kernel moves what it believed to be there, whatever the shard really moved.
    pub fn renamed(&mut self, from: (Node, &Name), to: (Node, &Name), exchanged: bool) {
        let (from, to) = (hash(from), hash(to));
        let [moved, other] = [from, to].map(|place| self.believed.remove(&place));
        self.believed.extend(moved.map(|dir| (to, dir)));
        self.believed.extend(other.filter(|_| exchanged).map(|dir| (from, dir)));
    }

    /// If the thread's lookup belonged to an earlier call, the cost is one needless retry.
    pub fn take_victim(&mut self, thread: u32, place: (Node, &Name)) -> Option<Ino> {
        let sought = self.sought.remove(&thread).filter(|(at, _)| *at == hash(place));
        sought.map(|(_, dir)| dir).or_else(|| self.believed.get(&hash(place)).copied())
    }

    /// Forgets the directories that the kernel no longer has there, and threads that may have ended.
    pub fn sweep(&mut self, nodes: &Nodes) {
        self.believed.retain(|place, dir| nodes.may_be_at(*dir, *place));
        if self.sought.len() > SEEKERS_MAX {
            self.sought.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_threads_lookup_does_not_change_whom_a_call_will_kill() {
        let (mut victims, name) = (Victims::default(), Name::new(b"d").unwrap());
        let place = (Node(1), &name);
        victims.told_thread(1, place, Some((Ino(7), Kind::Dir)));
        victims.told_thread(2, place, Some((Ino(8), Kind::Dir)));
        assert_eq!(victims.take_victim(1, place), Some(Ino(7)));
        assert_eq!(victims.take_victim(3, place), Some(Ino(8)));
        victims.told_thread(2, place, Some((Ino(9), Kind::File)));
        assert_eq!(victims.take_victim(2, place), None);
    }
}
