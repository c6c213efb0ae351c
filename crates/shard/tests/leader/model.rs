//! Compares the namespace, spread over real shards, with a small model under generated operations.

use std::collections::BTreeMap;

use baton_wire::{
    Errno, Ino,
    fs::{Entry, Kind, RenameMode},
    shard::Change,
};
use proptest::prelude::*;

use crate::farm::*;

const NAMES: [&str; 3] = ["a", "b", "c"];

/// A directory, chosen among all that there ever were, and a name in it.
type Spot = (usize, usize);
type Place = (Ino, &'static str);

#[derive(Clone, Debug)]
enum Op {
    Make(Spot, Kind),
    Link(usize, Spot),
    Remove(Spot, bool),
    Rename(Spot, Spot, RenameMode),
}

fn op() -> impl Strategy<Value = Op> {
    let spot = || (0..64usize, 0..NAMES.len());
    let kind = prop_oneof![Just(Kind::File), Just(Kind::Dir)];
    let modes = vec![RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
    prop_oneof![
        3 => (spot(), kind).prop_map(|(spot, kind)| Op::Make(spot, kind)),
        1 => (0..64usize, spot()).prop_map(|(inode, spot)| Op::Link(inode, spot)),
        1 => (spot(), any::<bool>()).prop_map(|(spot, dir)| Op::Remove(spot, dir)),
        5 => (spot(), spot(), prop::sample::select(modes)).prop_map(|(a, b, m)| Op::Rename(a, b, m)),
    ]
}

/// Link counts and parents are derived from the names, so they cannot share a mistake.
struct Model {
    inodes: Vec<Entry>,
    names: BTreeMap<Place, Entry>,
}

impl Model {
    fn place(&self, (dir, name): Spot) -> Place {
        let dirs: Vec<_> = self.inodes.iter().filter(|inode| inode.kind == Kind::Dir).collect();
        (dirs[dir % dirs.len()].ino, NAMES[name])
    }

    fn children(&self, dir: Ino) -> impl Iterator<Item = (&'static str, Entry)> {
        self.names.range((dir, "")..(dir, "~")).map(|((_, name), entry)| (*name, *entry))
    }

    fn parent(&self, ino: Ino) -> Option<Ino> {
        self.names.iter().find(|(_, entry)| entry.ino == ino).map(|((dir, _), _)| *dir)
    }

    fn is_linked(&self, ino: Ino) -> bool {
        ino == ROOT || self.parent(ino).is_some()
    }

    fn is_within(&self, dir: Ino, ancestor: Ino) -> bool {
        std::iter::successors(Some(dir), |dir| self.parent(*dir)).any(|dir| dir == ancestor)
    }

    fn nlink(&self, Entry { ino, kind }: Entry) -> usize {
        match kind {
            Kind::Dir if self.is_linked(ino) => {
                2 + self.children(ino).filter(|(_, child)| child.kind == Kind::Dir).count()
            }
            _ => self.names.values().filter(|entry| entry.ino == ino).count(),
        }
    }

    fn vacant(&self, place: Place) -> Result<(), Errno> {
        refuse(self.names.contains_key(&place), Errno::EXIST)?;
        refuse(!self.is_linked(place.0), Errno::NOENT)
    }

    fn removable(&self, entry: Entry, directory: bool) -> Result<(), Errno> {
        refuse(entry.kind == Kind::Dir && !directory, Errno::ISDIR)?;
        refuse(entry.kind != Kind::Dir && directory, Errno::NOTDIR)?;
        refuse(self.children(entry.ino).next().is_some(), Errno::NOTEMPTY)
    }

    fn link(&mut self, entry: Entry, place: Place) -> Result<(), Errno> {
        self.vacant(place)?;
        refuse(entry.kind == Kind::Dir, Errno::PERM)?;
        refuse(!self.is_linked(entry.ino), Errno::NOENT)?;
        self.names.insert(place, entry);
        Ok(())
    }

    fn remove(&mut self, place: Place, directory: bool) -> Result<(), Errno> {
        self.removable(*self.names.get(&place).ok_or(Errno::NOENT)?, directory)?;
        self.names.remove(&place);
        Ok(())
    }

    fn rename(&mut self, from: Place, to: Place, mode: RenameMode) -> Result<(), Errno> {
        let moved = *self.names.get(&from).ok_or(Errno::NOENT)?;
        let (other, exchange) = (self.names.get(&to).copied(), mode == RenameMode::Exchange);
        refuse(!self.is_linked(to.0) || exchange && other.is_none(), Errno::NOENT)?;
        refuse(mode == RenameMode::NoReplace && other.is_some(), Errno::EXIST)?;
        refuse(self.is_within(to.0, moved.ino), Errno::INVAL)?;
        match other {
            Some(other) if other == moved => return Ok(()),
            Some(other) if exchange => refuse(self.is_within(from.0, other.ino), Errno::INVAL)?,
            Some(other) if moved.kind == Kind::Dir || other.kind != Kind::Dir => {
                self.removable(other, moved.kind == Kind::Dir)?;
            }
            Some(_) => return Err(Errno::ISDIR),
            None => {}
        }
        self.names.remove(&from);
        self.names.insert(to, moved);
        self.names.extend(other.filter(|_| exchange).map(|other| (from, other)));
        Ok(())
    }

    /// Gives what the cluster and the model each made of the operation.
    async fn step(&mut self, mount: &Mount, op: &Op) -> (Result<(), Errno>, Result<(), Errno>) {
        match *op {
            Op::Make(spot, kind) => {
                let (place, expected) = (self.place(spot), self.vacant(self.place(spot)));
                let made = mount.make(place.0, place.1, kind).await.map(|ino| {
                    self.inodes.push(Entry { ino, kind });
                    self.names.insert(place, Entry { ino, kind });
                });
                (made, expected)
            }
            Op::Link(inode, spot) => {
                let (entry, place) = (self.inodes[inode % self.inodes.len()], self.place(spot));
                let link = Change::Link { dir: place.0, name: name(place.1), ino: entry.ino };
                (mount.submit(place.0, link).await.map(drop), self.link(entry, place))
            }
            Op::Remove(spot, directory) => {
                let place = self.place(spot);
                (mount.remove(place.0, place.1, directory).await, self.remove(place, directory))
            }
            Op::Rename(from, to, mode) => {
                let (from, to) = (self.place(from), self.place(to));
                (mount.rename(from, to, mode).await, self.rename(from, to, mode))
            }
        }
    }

    async fn compare(&self, mount: &Mount) {
        for &entry in &self.inodes {
            let attr = mount.stat(entry.ino).await.unwrap();
            assert_eq!(attr.nlink as usize, self.nlink(entry), "{attr:?}");
            if entry.kind == Kind::Dir {
                let children = self.children(entry.ino).map(|(label, child)| (name(label), child));
                assert_eq!(mount.list(entry.ino).await, children.collect());
                assert_eq!(attr.parent, self.parent(entry.ino).unwrap_or(attr.parent));
            }
        }
    }
}

fn refuse(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Err(errno) } else { Ok(()) }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, max_shrink_iters: 200, ..Default::default() })]

    #[test]
    fn the_namespace_matches_the_model(ops in prop::collection::vec(op(), 1..300)) {
        script(async |farm| {
            let mounts = [farm.mount().await, farm.mount().await];
            let root = Entry { ino: ROOT, kind: Kind::Dir };
            let mut model = Model { inodes: vec![root], names: BTreeMap::new() };
            for (n, op) in ops.iter().enumerate() {
                let (actual, expected) = model.step(&mounts[n % 2], op).await;
                assert_eq!(actual, expected, "operation {n}: {op:?}");
                if n % 50 == 49 || n + 1 == ops.len() {
                    model.compare(&mounts[(n + 1) % 2]).await;
                }
            }
        });
    }
}
