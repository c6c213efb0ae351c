//! The directories as one survey saw them, with the files that it watched, and the rules that they
//! should obey.

use std::collections::BTreeSet;

use baton_host::{Map, Set};
use baton_wire::{
    Ino,
    audit::Record,
    fs::{Attr, Entry, Kind, Name},
    printable,
};

use crate::{Problem, Report};

struct Inode {
    kind: Kind,
    nlink: u32,
    parent: Ino,
    version: u64,
    /// A refounding leaves only a half-filled clone so. With a name, the rest would read as zeros.
    is_unnamed_clone: bool,
}

pub struct Link {
    pub dir: Ino,
    pub name: Name,
    pub kind: Kind,
}

#[derive(Default)]
pub struct Namespace {
    /// Other files are only counted.
    watched: Set<Ino>,
    census: Report,
    inodes: Map<Ino, Inode>,
    /// By the inode that they name.
    links: Map<Ino, Vec<Link>>,
    subdirectories: Map<Ino, u32>,
    with_extents: Set<Ino>,
    /// The inodes that have been seen in a transaction, by this survey or an earlier one.
    pub pending: Set<Ino>,
}

/// A broken rule. Two are equal only if no inode that it rests on has changed between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    DanglingName {
        dir: Ino,
        name: Name,
        ino: Ino,
    },
    LinkCount {
        ino: Ino,
        version: u64,
        recorded: u32,
        counted: u32,
    },
    /// If it is its own ancestor, `cycle` has every member's version: they were read at different times.
    Detached {
        ino: Ino,
        version: u64,
        cycle: Vec<(Ino, u64)>,
    },
    StrayExtents {
        ino: Ino,
    },
}

impl Flaw {
    pub fn ino(&self) -> Ino {
        let (Self::DanglingName { ino, .. }
        | Self::LinkCount { ino, .. }
        | Self::Detached { ino, .. }
        | Self::StrayExtents { ino }) = self;
        *ino
    }

    pub fn rests_on_any(&self, inos: &Set<Ino>) -> bool {
        inos.contains(&self.ino())
            || matches!(self, Self::Detached { cycle, .. } if cycle.iter().any(|it| inos.contains(&it.0)))
    }
}

impl Namespace {
    pub fn watching(watched: Set<Ino>) -> Self {
        Self { watched, ..Self::default() }
    }

    pub fn add(&mut self, record: Record) {
        match record {
            Record::Inode(attr @ Attr { ino, kind, nlink, parent, version, .. }) => {
                match (nlink, kind) {
                    (0, _) => self.census.orphans += 1,
                    (_, Kind::Dir) => self.census.directories += 1,
                    _ => self.census.files += 1,
                }
                if self.keeps(ino, kind) {
                    let is_unnamed_clone = attr.is_unnamed_clone();
                    self.inodes
                        .insert(ino, Inode { kind, nlink, parent, version, is_unnamed_clone });
                }
            }
            Record::Name { dir, name, entry: Entry { ino, kind } } if self.keeps(ino, kind) => {
                if kind == Kind::Dir {
                    *self.subdirectories.entry(dir).or_default() += 1;
                }
                let links = self.links.entry(ino).or_insert_with(|| Vec::with_capacity(1));
                links.push(Link { dir, name, kind });
            }
            Record::Chunk { ino, .. } if self.watched.contains(&ino) => {
                self.with_extents.insert(ino);
            }
            Record::Pending(ino) => drop(self.pending.insert(ino)),
            _ => {}
        }
    }

    pub fn watches(&self, ino: Ino) -> bool {
        self.watched.contains(&ino)
    }

    fn keeps(&self, ino: Ino, kind: Kind) -> bool {
        kind == Kind::Dir || self.watched.contains(&ino)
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
                flaws.insert(Flaw::Detached { ino, version, cycle: self.cycle(ino) });
            } else if recorded != counted {
                flaws.insert(Flaw::LinkCount { ino, version, recorded, counted });
            }
        }
        let gone = self
            .with_extents
            .iter()
            .filter(|ino| !self.inodes.contains_key(ino) && !self.pending.contains(ino));
        flaws.extend(gone.map(|&ino| Flaw::StrayExtents { ino }));
        flaws
    }

    pub fn is_sound(&self, ino: Ino, link: &Link) -> bool {
        self.inodes
            .get(&ino)
            .is_some_and(|inode| inode.kind == link.kind && !inode.is_unnamed_clone)
            && self.is_live_directory(link.dir)
    }

    pub fn is_live_directory(&self, ino: Ino) -> bool {
        self.inodes.get(&ino).is_some_and(|dir| dir.kind == Kind::Dir && dir.nlink > 0)
    }

    pub fn kind_and_parent(&self, ino: Ino) -> Option<(Kind, Ino)> {
        self.inodes.get(&ino).map(|inode| (inode.kind, inode.parent))
    }

    pub fn subdirectories(&self, dir: Ino) -> u32 {
        self.subdirectories.get(&dir).copied().unwrap_or(0)
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.links.values().flatten()
    }

    pub fn links_to(&self, ino: Ino) -> &[Link] {
        self.links.get(&ino).map_or(&[], Vec::as_slice)
    }

    /// What the link count should be. A directory also has its `.` and each subdirectory's `..`.
    fn count(&self, ino: Ino, inode: &Inode) -> u32 {
        let names = self.links_to(ino).len() as u32 + u32::from(ino == Ino::ROOT);
        match inode.kind {
            _ if inode.is_unnamed_clone => 0,
            Kind::Dir if names > 0 => names + 1 + self.subdirectories(ino),
            _ => names,
        }
    }

    /// Only the top of a detached subtree, or the members of a cycle, are to blame.
    fn is_detached(&self, ino: Ino, inode: &Inode) -> bool {
        ino != Ino::ROOT
            && (!matches!(self.links_to(ino), [link] if link.dir == inode.parent)
                || self.is_in_cycle(ino))
    }

    fn is_in_cycle(&self, dir: Ino) -> bool {
        self.ancestors(dir).any(|it| it == dir)
    }

    fn cycle(&self, dir: Ino) -> Vec<(Ino, u64)> {
        let members = self.is_in_cycle(dir).then(|| self.ancestors(dir)).into_iter().flatten();
        members.map(|ino| (ino, self.inodes[&ino].version)).collect()
    }

    /// Whether the directory is its own ancestor, and has the lowest number in that cycle.
    pub fn heads_cycle(&self, dir: Ino) -> bool {
        self.ancestors(dir).min() == Some(dir)
    }

    fn ancestors(&self, dir: Ino) -> impl Iterator<Item = Ino> {
        let parent = |dir: &Ino| {
            self.inodes
                .get(dir)
                .filter(|it| it.kind == Kind::Dir && *dir != Ino::ROOT)
                .map(|it| it.parent)
        };
        let mut seen = Set::default();
        std::iter::successors(parent(&dir), parent).take_while(move |dir| seen.insert(*dir))
    }

    /// One of the inode's paths.
    pub fn path(&self, mut ino: Ino) -> String {
        let (mut parts, mut seen) = (Vec::new(), Set::default());
        while let Some(link) = self.links_to(ino).first().filter(|_| seen.insert(ino)) {
            parts.push(printable(&link.name.0));
            ino = link.dir;
        }
        parts.push(if ino == Ino::ROOT { ".".into() } else { format!("<inode {ino}>") });
        parts.reverse();
        parts.join("/")
    }

    /// One for each of its names, or else the one that stands for its number.
    pub fn paths(&self, ino: Ino) -> Vec<String> {
        match self.links_to(ino) {
            [] => vec![self.path(ino)],
            links => links.iter().map(|link| self.path_in(link.dir, &link.name)).collect(),
        }
    }

    pub fn path_in(&self, dir: Ino, name: &Name) -> String {
        format!("{}/{}", self.path(dir), printable(&name.0))
    }

    pub fn describe(&self, flaw: &Flaw) -> Problem {
        match *flaw {
            Flaw::DanglingName { dir, ref name, ino } => {
                Problem::DanglingName { path: self.path_in(dir, name), ino }
            }
            Flaw::LinkCount { ino, recorded, counted, .. } => {
                Problem::LinkCount { path: self.path(ino), ino, recorded, counted }
            }
            Flaw::Detached { ino, .. } => Problem::Detached { path: self.path(ino), ino },
            Flaw::StrayExtents { ino } => Problem::StrayExtents { ino },
        }
    }

    /// A report with only the counts of inodes filled in.
    pub fn census(&self) -> Report {
        self.census.clone()
    }
}
