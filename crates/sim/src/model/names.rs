//! A namespace of directories and hard links, with the errors that POSIX allows.

use std::collections::{BTreeMap, BTreeSet};

use baton_wire::{
    Errno, Ino,
    fs::{Kind, RenameMode},
};

use super::Model;

/// A directory, and the number of a name in it.
pub type Place = (Ino, u8);

/// Stands for an inode that was seen in a directory, but whose creator nobody found out.
pub const STRANGER: Ino = Ino(0);
/// Inodes from here up stand for those that were made, if at all, without anyone learning where.
const UNSEEN: u64 = 1 << 63;
/// What a call gives for a directory or file that no longer exists.
const GONE: [Errno; 2] = [Errno::NOENT, Errno::STALE];

pub fn unseen(tag: u32) -> Ino {
    Ino(UNSEEN + u64::from(tag))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Names {
    entries: BTreeMap<Place, Ino>,
    /// Every directory that exists, and its parent. A root is its own.
    parents: BTreeMap<Ino, Ino>,
    /// The directories whose mode lets no ordinary user change them. Only such users make changes then.
    read_only: BTreeSet<Ino>,
}

#[derive(Clone, Debug)]
pub enum NameOp {
    Lookup {
        at: Place,
        found: Option<Ino>,
    },
    List {
        dir: Ino,
        found: Vec<(u8, Ino)>,
    },
    /// `parent` is `None` for a file or a root.
    Stat {
        ino: Ino,
        links: u32,
        parent: Option<Ino>,
    },
    Make {
        at: Place,
        kind: Kind,
        tag: u32,
        ino: Ino,
    },
    Link {
        at: Place,
        ino: Ino,
    },
    Remove {
        at: Place,
        directory: bool,
    },
    /// `moved` is what had the two names before, if the call returned.
    Rename {
        from: Place,
        to: Place,
        mode: RenameMode,
        moved: Option<(Ino, Option<Ino>)>,
    },
    /// By root.
    Chmod {
        dir: Ino,
        is_writable: bool,
    },
    /// The operation gave this error.
    Refused(Box<NameOp>, Errno),
}

fn same(model: Option<Ino>, seen: Option<Ino>) -> bool {
    model == seen || (seen == Some(STRANGER) && model.is_some_and(|ino| ino.0 >= UNSEEN))
}

impl Names {
    pub fn new(roots: &[Ino]) -> Self {
        Self {
            entries: BTreeMap::new(),
            read_only: BTreeSet::new(),
            parents: roots.iter().map(|root| (*root, *root)).collect(),
        }
    }

    fn get(&self, at: Place) -> Option<Ino> {
        self.entries.get(&at).copied()
    }

    fn is_dir(&self, ino: Ino) -> bool {
        self.parents.contains_key(&ino)
    }

    fn children(&self, dir: Ino) -> impl Iterator<Item = (u8, Ino)> {
        self.entries.range((dir, 0)..=(dir, u8::MAX)).map(|((_, name), ino)| (*name, *ino))
    }

    fn links(&self, ino: Ino) -> usize {
        match self.is_dir(ino) {
            true => 2 + self.children(ino).filter(|(_, child)| self.is_dir(*child)).count(),
            false => self.entries.values().filter(|named| **named == ino).count(),
        }
    }

    fn is_within(&self, dir: Ino, ancestor: Ino) -> bool {
        let up = |dir: &Ino| self.parents.get(dir).copied().filter(|parent| parent != dir);
        std::iter::successors(Some(dir), up).any(|dir| dir == ancestor)
    }

    /// Every error that the operation may give here. If there is one, a change must fail.
    fn errors(&self, op: &NameOp) -> Vec<Errno> {
        let is_shut = |(dir, _): &Place| self.read_only.contains(dir);
        let is_forbidden = match op {
            NameOp::Make { at, .. } | NameOp::Link { at, .. } | NameOp::Remove { at, .. } => {
                is_shut(at)
            }
            NameOp::Rename { from, to, .. } => is_shut(from) || is_shut(to),
            _ => false,
        };
        self.roots_errors(op).into_iter().chain(is_forbidden.then_some(Errno::ACCES)).collect()
    }

    fn roots_errors(&self, op: &NameOp) -> Vec<Errno> {
        let gone = |is_gone: bool| GONE.into_iter().filter(move |_| is_gone);
        let adding = |at: Place| gone(!self.is_dir(at.0)).chain(self.get(at).map(|_| Errno::EXIST));
        match *op {
            NameOp::Lookup { at: (dir, _), .. } | NameOp::List { dir, .. } => {
                gone(!self.is_dir(dir)).collect()
            }
            NameOp::Stat { ino, .. } => gone(self.links(ino) == 0).collect(),
            NameOp::Make { at, .. } => adding(at).collect(),
            NameOp::Link { at, ino } => adding(at).chain(gone(self.links(ino) == 0)).collect(),
            NameOp::Remove { at, directory } => match self.get(at) {
                Some(victim) => self.removal_error(victim, directory).into_iter().collect(),
                None => gone(!self.is_dir(at.0)).chain([Errno::NOENT]).collect(),
            },
            NameOp::Rename { from, to, mode, .. } => {
                gone(!self.is_dir(from.0) || !self.is_dir(to.0))
                    .chain(self.rename_errors(from, to, mode))
                    .collect()
            }
            NameOp::Chmod { .. } | NameOp::Refused(..) => Vec::new(),
        }
    }

    fn removal_error(&self, victim: Ino, directory: bool) -> Option<Errno> {
        match (self.is_dir(victim), directory) {
            (true, false) => Some(Errno::ISDIR),
            (false, true) => Some(Errno::NOTDIR),
            _ => self.children(victim).next().map(|_| Errno::NOTEMPTY),
        }
    }

    fn rename_errors(&self, from: Place, to: Place, mode: RenameMode) -> Vec<Errno> {
        let Some(moved) = self.get(from) else { return vec![Errno::NOENT] };
        let into_itself = self.is_within(to.0, moved).then_some(Errno::INVAL);
        let target = match (self.get(to), mode) {
            (None, RenameMode::Exchange) => Some(Errno::NOENT),
            (None, _) => None,
            (Some(_), RenameMode::NoReplace) => Some(Errno::EXIST),
            (Some(other), _) if other == moved => None,
            (Some(other), RenameMode::Exchange) => {
                self.is_within(from.0, other).then_some(Errno::INVAL)
            }
            (Some(other), RenameMode::Replace) => self.removal_error(other, self.is_dir(moved)),
        };
        let over_ancestor = self.get(to).is_some_and(|other| self.is_within(from.0, other));
        let not_empty = (over_ancestor && mode == RenameMode::Replace).then_some(Errno::NOTEMPTY);
        [into_itself, target, not_empty].into_iter().flatten().collect()
    }

    /// Whether the operation's answer is right here.
    fn agrees(&self, op: &NameOp) -> bool {
        match op {
            NameOp::Lookup { at, found } => same(self.get(*at), *found),
            NameOp::List { dir, found } => {
                self.children(*dir).count() == found.len()
                    && found.iter().all(|(name, ino)| same(self.get((*dir, *name)), Some(*ino)))
            }
            NameOp::Stat { ino, links, parent } => {
                let model_parent = self.parents.get(ino).copied();
                self.links(*ino) == *links as usize
                    && (parent.is_none() || *links == 0 || same(model_parent, *parent))
            }
            NameOp::Rename { from, to, moved: Some((moved, other)), .. } => {
                let is_no_op = self.get(*from) == self.get(*to);
                same(self.get(*from), Some(*moved)) && (is_no_op || same(self.get(*to), *other))
            }
            NameOp::Refused(op, error) => self.errors(op).contains(error),
            _ => true,
        }
    }

    fn put(&mut self, at: Place, ino: Ino) {
        self.entries.insert(at, ino);
        self.parents.entry(ino).and_modify(|parent| *parent = at.0);
    }

    fn remove(&mut self, at: Place) {
        self.entries.remove(&at).and_then(|victim| self.parents.remove(&victim));
    }

    fn apply(&mut self, op: &NameOp) {
        match *op {
            NameOp::Make { at, kind, ino, .. } => {
                self.parents.extend((kind == Kind::Dir).then_some((ino, at.0)));
                self.put(at, ino);
            }
            NameOp::Link { at, ino } => self.put(at, ino),
            NameOp::Chmod { dir, is_writable: true } => _ = self.read_only.remove(&dir),
            NameOp::Chmod { dir, .. } => _ = self.read_only.insert(dir),
            NameOp::Remove { at, .. } => self.remove(at),
            NameOp::Rename { from, to, mode, .. } => match (self.get(from), self.get(to)) {
                (Some(moved), Some(other)) if moved == other => {}
                (Some(moved), Some(other)) if mode == RenameMode::Exchange => {
                    self.put(to, moved);
                    self.put(from, other);
                }
                (Some(moved), _) => {
                    self.remove(to);
                    self.entries.remove(&from);
                    self.put(to, moved);
                }
                (None, _) => {}
            },
            _ => {}
        }
    }
}

impl Model for Names {
    type Op = NameOp;

    fn step(&self, op: &NameOp) -> Option<Self> {
        // Linux checks no rights for a rename between two names of one inode.
        let is_no_op =
            matches!(op, NameOp::Rename { from, to, .. } if self.get(*from) == self.get(*to));
        let errors = || if is_no_op { self.roots_errors(op) } else { self.errors(op) };
        let allowed = self.agrees(op) && (Self::only_observes(op) || errors().is_empty());
        allowed.then(|| {
            let mut next = self.clone();
            next.apply(op);
            next
        })
    }

    fn only_observes(op: &NameOp) -> bool {
        use NameOp::{List, Lookup, Refused, Stat};
        matches!(op, Lookup { .. } | List { .. } | Stat { .. } | Refused(..))
    }
}
