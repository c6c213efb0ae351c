//! The tree as one survey saw it, and the rules that it should obey.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::{Map, Set};
use baton_wire::{
    ChunkId, Ino,
    audit::Record,
    fs::{ChunkRef, Entry, Kind, Name},
};

use crate::{Problem, Report};

struct Inode {
    kind: Kind,
    nlink: u32,
    parent: Ino,
    version: u64,
}

struct Link {
    dir: Ino,
    name: Name,
    kind: Kind,
}

#[derive(Default)]
pub struct Namespace {
    inodes: Map<Ino, Inode>,
    /// By the inode that they name.
    links: Map<Ino, Vec<Link>>,
    subdirectories: Map<Ino, u32>,
    /// With the file that has each.
    pub chunks: BTreeMap<ChunkId, (ChunkRef, Ino)>,
}

/// A broken rule. Two are equal only if the inode has not changed between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    DanglingName { dir: Ino, name: Name, ino: Ino },
    LinkCount { ino: Ino, version: u64, recorded: u32, counted: u32 },
    Detached { ino: Ino, version: u64 },
    StrayExtents { ino: Ino },
}

impl Namespace {
    pub fn add(&mut self, record: Record) {
        match record {
            Record::Inode(attr) => {
                let (kind, nlink, parent, version) =
                    (attr.kind, attr.nlink, attr.parent, attr.version);
                self.inodes.insert(attr.ino, Inode { kind, nlink, parent, version });
            }
            Record::Name { dir, name, entry: Entry { ino, kind } } => {
                if kind == Kind::Dir {
                    *self.subdirectories.entry(dir).or_default() += 1;
                }
                let links = self.links.entry(ino).or_insert_with(|| Vec::with_capacity(1));
                links.push(Link { dir, name, kind });
            }
            Record::Chunk { ino, chunk } => drop(self.chunks.insert(chunk.id, (chunk, ino))),
        }
    }

    pub fn flaws(&self) -> BTreeSet<Flaw> {
        let mut flaws = BTreeSet::new();
        for (&ino, links) in &self.links {
            let dangling = links.iter().filter(|link| !self.is_sound(ino, link));
            flaws.extend(dangling.map(|l| Flaw::DanglingName {
                dir: l.dir,
                name: l.name.clone(),
                ino,
            }));
        }
        for (&ino, inode) in &self.inodes {
            let (version, recorded, counted) = (inode.version, inode.nlink, self.count(ino, inode));
            if inode.kind == Kind::Dir && recorded > 0 && self.is_detached(ino, inode) {
                flaws.insert(Flaw::Detached { ino, version });
            } else if recorded != counted {
                flaws.insert(Flaw::LinkCount { ino, version, recorded, counted });
            }
        }
        let owners = self.chunks.values().map(|(_, ino)| *ino);
        let gone = owners.filter(|ino| !self.inodes.contains_key(ino));
        flaws.extend(gone.map(|ino| Flaw::StrayExtents { ino }));
        flaws
    }

    fn is_sound(&self, ino: Ino, link: &Link) -> bool {
        self.inodes.get(&ino).is_some_and(|inode| inode.kind == link.kind)
            && self.inodes.get(&link.dir).is_some_and(|dir| dir.kind == Kind::Dir && dir.nlink > 0)
    }

    fn links_to(&self, ino: Ino) -> &[Link] {
        self.links.get(&ino).map_or(&[], Vec::as_slice)
    }

    /// What the link count should be. A directory also has its `.` and each subdirectory's `..`.
    fn count(&self, ino: Ino, inode: &Inode) -> u32 {
        let names = self.links_to(ino).len() as u32 + u32::from(ino == Ino::ROOT);
        match inode.kind {
            Kind::Dir if names > 0 => names + 1 + self.subdirectories.get(&ino).unwrap_or(&0),
            _ => names,
        }
    }

    /// Only the top of a detached subtree, or the members of a cycle, are to blame.
    fn is_detached(&self, ino: Ino, inode: &Inode) -> bool {
        if ino == Ino::ROOT {
            return false;
        }
        let parent =
            |dir: &Ino| self.inodes.get(dir).map(|d| d.parent).filter(|_| *dir != Ino::ROOT);
        let mut seen = Set::default();
        let ancestors = std::iter::successors(Some(inode.parent), parent);
        !matches!(self.links_to(ino), [link] if link.dir == inode.parent)
            || ancestors.take_while(|dir| seen.insert(*dir)).any(|dir| dir == ino)
    }

    /// One of the inode's paths.
    pub fn path(&self, mut ino: Ino) -> String {
        let (mut parts, mut seen) = (Vec::new(), Set::default());
        while let Some(link) = self.links_to(ino).first().filter(|_| seen.insert(ino)) {
            parts.push(String::from_utf8_lossy(&link.name.0).into_owned());
            ino = link.dir;
        }
        parts.push(if ino == Ino::ROOT { ".".into() } else { format!("<inode {ino}>") });
        parts.reverse();
        parts.join("/")
    }

    pub fn describe(&self, flaw: &Flaw) -> Problem {
        match *flaw {
            Flaw::DanglingName { dir, ref name, ino } => {
                let path = format!("{}/{}", self.path(dir), String::from_utf8_lossy(&name.0));
                Problem::DanglingName { path, ino }
            }
            Flaw::LinkCount { ino, recorded, counted, .. } => {
                Problem::LinkCount { path: self.path(ino), ino, recorded, counted }
            }
            Flaw::Detached { ino, .. } => Problem::Detached { path: self.path(ino), ino },
            Flaw::StrayExtents { ino } => Problem::StrayExtents { ino },
        }
    }

    /// A report with only the counts filled in.
    pub fn census(&self) -> Report {
        let mut report = Report { chunks: self.chunks.len() as u64, ..Report::default() };
        report.chunk_bytes = self.chunks.values().map(|(chunk, _)| u64::from(chunk.len)).sum();
        for inode in self.inodes.values() {
            match inode {
                Inode { nlink: 0, .. } => report.orphans += 1,
                Inode { kind: Kind::Dir, .. } => report.directories += 1,
                _ => report.files += 1,
            }
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Inodes are `(number, kind, nlink, parent)`, and names are `(directory, name, number, kind)`.
    fn problems(inodes: &[(u64, Kind, u32, u64)], names: &[(u64, &str, u64, Kind)]) -> Vec<String> {
        let mut namespace = Namespace::default();
        for &(ino, kind, nlink, parent) in inodes {
            namespace
                .inodes
                .insert(Ino(ino), Inode { kind, nlink, parent: Ino(parent), version: 1 });
        }
        for &(dir, name, ino, kind) in names {
            let (name, entry) =
                (Name::new(name.as_bytes()).unwrap(), Entry { ino: Ino(ino), kind });
            namespace.add(Record::Name { dir: Ino(dir), name, entry });
        }
        namespace.flaws().iter().map(|flaw| namespace.describe(flaw).to_string()).collect()
    }

    const D: Kind = Kind::Dir;
    const F: Kind = Kind::File;

    #[test]
    fn hard_links_and_orphans_are_in_order() {
        let inodes = [(1, D, 3, 1), (2, D, 2, 1), (3, F, 2, 3), (4, F, 0, 4), (5, D, 0, 1)];
        assert_eq!(problems(&inodes, &[(1, "d", 2, D), (1, "f", 3, F), (2, "g", 3, F)]), [""; 0]);
    }

    #[test]
    fn names_and_inodes_must_match() {
        assert_eq!(
            problems(
                &[(1, D, 2, 1), (3, F, 2, 3), (4, F, 1, 4)],
                &[(1, "f", 3, F), (1, "g", 9, F)]
            ),
            [
                "./g: names inode 9, wrongly",
                "./f: its link count is 2, but should be 1",
                "<inode 4>: its link count is 1, but should be 0",
            ]
        );
    }

    #[test]
    fn two_directories_inside_each_other_are_detached() {
        let inodes = [(1, D, 2, 1), (2, D, 3, 3), (3, D, 4, 2), (4, D, 2, 3)];
        assert_eq!(
            problems(&inodes, &[(2, "b", 3, D), (3, "a", 2, D), (3, "c", 4, D)]),
            [
                "<inode 2>/b/a: is detached from the tree",
                "<inode 3>/a/b: is detached from the tree"
            ]
        );
    }
}
