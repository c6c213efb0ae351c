//! Promise 3: changes to names are atomic and linearizable, and nobody sees one half done.
//!
//! The model is a tiny tree. It tells files apart by inode number, so those must not be reused.

use std::collections::BTreeMap;

use libc::{EEXIST, EINVAL, ENOENT, ENOTEMPTY};

use super::{Finding, grouped};
use crate::history::{Call, History};
use crate::linearize::{Model, Timed};
use crate::op::{Answer, Dir, NameOp, Op, Place, RenameMode};

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("names are atomic and linearizable");
    let arenas =
        grouped(history, |call| if let Op::Name(arena, _) = call.op { Some(arena) } else { None });
    for arena in arenas.values() {
        let (calls, timed): (Vec<_>, Vec<_>) =
            arena.iter().filter_map(|&call| Some((call, timed(call)?))).unzip();
        finding.search(history, &Names, &calls, &timed);
    }
    finding
}

struct Step {
    op: NameOp,
    reply: Reply,
    /// Stands for what it creates, until someone sees its inode number.
    birthmark: Inode,
}

enum Reply {
    Answered(Answer),
    Refused(i32),
    Lost,
}

fn timed(call: &Call) -> Option<Timed<Step>> {
    let Op::Name(_, op) = call.op else { return None };
    let reply = match (call.answer(), call.errno().and_then(|errno| op.refusal(errno))) {
        (Some(answer), _) => Reply::Answered(answer.clone()),
        (_, Some(errno)) => Reply::Refused(errno),
        _ if matches!(op, NameOp::Lookup(_) | NameOp::List(_)) => return None,
        _ => Reply::Lost,
    };
    let end = (!matches!(reply, Reply::Lost)).then_some(call.end);
    let birthmark = Inode::Unseen { node: call.node, start: call.start };
    Some(Timed { start: call.start, end, op: Step { op, reply, birthmark } })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Inode {
    Known(u64),
    Unseen { node: u32, start: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Tree(BTreeMap<Place, Inode>);

struct Names;

impl Model for Names {
    type State = Tree;
    type Op = Step;

    fn step(&self, tree: &Tree, step: &Step) -> Vec<Tree> {
        let next = match (step.op, &step.reply) {
            (op, Reply::Refused(errno)) => tree.justifies(op, *errno).then(|| tree.clone()),
            (NameOp::Lookup(at), Reply::Answered(Answer::Inode(inode))) => {
                tree.clone().seeing(at, *inode)
            }
            (NameOp::List(dir), Reply::Answered(Answer::Listing(entries))) => {
                tree.listing(dir, entries)
            }
            (op, Reply::Answered(Answer::Inode(inode))) => tree.after(op, Inode::Known(*inode)),
            (op, _) => tree.after(op, step.birthmark),
        };
        next.into_iter().collect()
    }

    fn only_observes(&self, step: &Step) -> bool {
        matches!(step.reply, Reply::Refused(_))
            || matches!(step.op, NameOp::Lookup(_) | NameOp::List(_))
    }
}

impl Tree {
    fn has(&self, place: Place) -> bool {
        self.0.contains_key(&place)
    }

    fn place_of(&self, inode: u64) -> Option<Place> {
        self.0.iter().find(|entry| *entry.1 == Inode::Known(inode)).map(|entry| *entry.0)
    }

    fn exists(&self, dir: Dir) -> bool {
        if let Dir::Inode(inode) = dir { self.place_of(inode).is_some() } else { true }
    }

    fn vacant(&self, place: Place) -> bool {
        self.exists(place.0) && !self.has(place)
    }

    fn has_children(&self, place: Place) -> bool {
        self.0.keys().any(|child| self.is(child.0, place))
    }

    /// Whether `dir` is the directory at `place`.
    fn is(&self, dir: Dir, place: Place) -> bool {
        matches!(dir, Dir::Inode(inode) if self.0.get(&place) == Some(&Inode::Known(inode)))
    }

    /// Whether `dir` is the directory at `place`, or below it.
    fn is_within(&self, dir: Dir, place: Place) -> bool {
        let parent = if let Dir::Inode(inode) = dir { self.place_of(inode) } else { None };
        self.is(dir, place) || parent.is_some_and(|parent| self.is_within(parent.0, place))
    }

    /// The kernel refuses some calls itself, after looking up one name at a time. So a refusal needs
    /// only its own reason to hold, and not the absence of every other.
    fn justifies(&self, op: NameOp, errno: i32) -> bool {
        use NameOp::{Create, Link, List, Lookup, Remove, Rename};
        use RenameMode::{Exchange, NoReplace, Replace};
        match (op, errno) {
            (Create(at) | Link { to: at, .. } | Rename { to: at, mode: NoReplace, .. }, EEXIST) => {
                self.has(at)
            }
            (Create(Place(dir, _)) | List(dir), ENOENT) => !self.exists(dir),
            (Remove(at) | Lookup(at), ENOENT) => !self.has(at),
            (Link { inode, to }, ENOENT) => self.place_of(inode).is_none() || !self.exists(to.0),
            (Rename { from, to, mode }, ENOENT) => {
                !self.has(from) || !self.exists(to.0) || (mode == Exchange && !self.has(to))
            }
            (Remove(at), ENOTEMPTY) => self.has_children(at),
            // The kernel judges ancestry by where it last saw a directory that is held open.
            (Rename { from: Place(Dir::Inode(_), _), to, mode: Replace }, ENOTEMPTY) => {
                to.1 == Place::SUBDIR && self.has(to)
            }
            (Rename { to, mode: Replace, .. }, ENOTEMPTY) => self.has_children(to),
            (Rename { from, to, .. }, EINVAL) => {
                from.1 == Place::SUBDIR
                    && [from.0, to.0].iter().any(|dir| matches!(dir, Dir::Inode(_)))
            }
            _ => false,
        }
    }

    /// The tree once `inode` has been seen at `place`, if it can have been.
    fn seeing(mut self, place: Place, inode: u64) -> Option<Self> {
        match *self.0.get(&place)? {
            Inode::Known(known) => (known == inode).then_some(self),
            Inode::Unseen { .. } if self.place_of(inode).is_some() => None,
            Inode::Unseen { .. } => self.0.insert(place, Inode::Known(inode)).map(|_| self),
        }
    }

    fn listing(&self, dir: Dir, entries: &[(char, u64)]) -> Option<Self> {
        let names = self.0.keys().filter(|place| place.0 == dir).map(|place| place.1);
        names.eq(entries.iter().map(|entry| entry.0)).then_some(())?;
        entries
            .iter()
            .try_fold(self.clone(), |tree, &(name, inode)| tree.seeing(Place(dir, name), inode))
    }

    /// The tree after a change, if that change can succeed.
    fn after(&self, op: NameOp, born: Inode) -> Option<Self> {
        let mut next = self.clone();
        match op {
            NameOp::Create(at) if self.vacant(at) => next.0.insert(at, born),
            NameOp::Remove(at) if self.has(at) && !self.has_children(at) => next.0.remove(&at),
            NameOp::Link { inode, to } if self.vacant(to) && self.place_of(inode).is_some() => {
                next.0.insert(to, Inode::Known(inode))
            }
            NameOp::Rename { from, to, mode } => return self.renamed(from, to, mode),
            _ => return None,
        };
        Some(next)
    }

    fn renamed(&self, from: Place, to: Place, mode: RenameMode) -> Option<Self> {
        let (moved, displaced) = (*self.0.get(&from)?, self.0.get(&to).copied());
        if !self.exists(to.0) || self.is_within(to.0, from) {
            return None;
        }
        let mut next = self.clone();
        match (mode, displaced) {
            (RenameMode::NoReplace, Some(_)) | (RenameMode::Exchange, None) => return None,
            (_, Some(same)) if same == moved => return Some(next),
            (RenameMode::Exchange, Some(_)) if self.is_within(from.0, to) => return None,
            (RenameMode::Exchange, Some(displaced)) => next.0.insert(from, displaced),
            _ if self.has_children(to) => return None,
            _ => next.0.remove(&from),
        };
        next.0.insert(to, moved);
        Some(next)
    }
}
