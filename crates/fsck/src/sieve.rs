//! Sifts out the few files that may be wrong, so that the rest need not be remembered.
//!
//! A file is in order if it has as many names as its link count says, all of its kind and in live
//! directories. Nearly all its names are on its own shard, so it is forgotten when that has been read.

use baton_host::{Map, Set};
use baton_wire::{Ino, audit::Record, fs::Kind};

use crate::namespace::Namespace;

/// The files of the shard that is being read, in the order of their numbers.
#[derive(Default)]
pub struct Roll(Vec<File>);

struct File {
    ino: Ino,
    kind: Kind,
    names_lacking: i32,
}

#[derive(Default)]
pub struct Sieve {
    /// Files whose names do not add up so far. The rest may be on a shard that is yet to be read.
    names_lacking: Map<(Ino, Kind), i32>,
    misplaced: Set<Ino>,
}

impl Roll {
    fn find(&mut self, ino: Ino) -> Option<&mut File> {
        let place = self.0.binary_search_by_key(&ino, |file| file.ino).ok()?;
        self.0.get_mut(place)
    }
}

impl Sieve {
    /// `namespace` must have this shard's directories by the time that its names come.
    pub fn add(&mut self, record: &Record, roll: &mut Roll, namespace: &Namespace) {
        match *record {
            Record::Inode(ref attr) if attr.kind != Kind::Dir => {
                let names_lacking = attr.nlink.try_into().unwrap_or(i32::MAX);
                roll.0.push(File { ino: attr.ino, kind: attr.kind, names_lacking });
            }
            Record::Name { dir, entry, .. } if entry.kind != Kind::Dir => {
                match roll.find(entry.ino).filter(|file| file.kind == entry.kind) {
                    Some(file) => file.names_lacking = file.names_lacking.saturating_sub(1),
                    None => self.carry(entry.ino, entry.kind, -1),
                }
                if !namespace.is_live_directory(dir) {
                    self.misplaced.insert(entry.ino);
                }
            }
            Record::Chunk { ino, .. } if roll.find(ino).is_none() => {
                self.misplaced.insert(ino);
            }
            _ => {}
        }
    }

    pub fn end_shard(&mut self, roll: Roll) {
        for file in roll.0.into_iter().filter(|file| file.names_lacking != 0) {
            self.carry(file.ino, file.kind, file.names_lacking);
        }
    }

    pub fn suspects(&self) -> Set<Ino> {
        let unbalanced = self.names_lacking.keys().map(|(ino, _)| ino);
        unbalanced.chain(&self.misplaced).copied().collect()
    }

    fn carry(&mut self, ino: Ino, kind: Kind, names: i32) {
        let lacking = self.names_lacking.entry((ino, kind)).or_default();
        *lacking = lacking.saturating_add(names);
        if *lacking == 0 {
            self.names_lacking.remove(&(ino, kind));
        }
    }
}
