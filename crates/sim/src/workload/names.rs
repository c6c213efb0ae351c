//! Creates, links, unlinks, renames and listings that race over a few names, on several shards.

use std::cell::RefCell;

use baton_wire::{
    Errno, Ino,
    fs::{Entry, Kind, Name, RenameMode, SetAttr},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, failure};
use crate::{
    model::names::{NameOp, Place, STRANGER},
    name,
};

/// How many of the latest directories and files are in play.
const RECENT: usize = 4;
/// A directory has at most this many names, which are numbers from 0.
pub const NAMES_MAX: u8 = 4;

pub struct Races {
    roots: Vec<Ino>,
    names: u8,
    /// The programs are an ordinary user's, and root keeps changing the modes of the roots.
    has_users: bool,
    dirs: RefCell<Vec<Ino>>,
    files: RefCell<Vec<Ino>>,
    /// The places that have just been changed or found occupied.
    hot: RefCell<Vec<Place>>,
}

fn spell(number: u8) -> Name {
    name(&number.to_string())
}

fn number_of(name: &Name) -> u8 {
    str::from_utf8(&name.0).ok().and_then(|text| text.parse().ok()).unwrap_or(u8::MAX)
}

fn recent<T: Copy>(pool: &RefCell<Vec<T>>, program: &mut Program) -> Option<T> {
    let pool = pool.borrow();
    let latest = &pool[pool.len().saturating_sub(RECENT)..];
    (!latest.is_empty()).then(|| program.rng.pick(latest))
}

fn touch<T: PartialEq>(pool: &RefCell<Vec<T>>, item: T) {
    pool.borrow_mut().retain(|other| *other != item);
    pool.borrow_mut().push(item);
}

impl Races {
    pub async fn new(program: &mut Program, dir: Ino, has_users: bool) -> Result<Self, Errno> {
        let mut roots = Vec::new();
        for root in 0..program.rng.within(1..4) {
            roots.push(program.make(dir, &format!("root-{root}"), Kind::Dir).await?);
        }
        program.cluster.history.roots.replace(roots.clone());
        let (dirs, files, hot) = Default::default();
        Ok(Self {
            roots,
            has_users,
            names: program.rng.within(2..u64::from(NAMES_MAX) + 1) as u8,
            dirs,
            files,
            hot,
        })
    }

    fn any_dir(&self, program: &mut Program) -> Ino {
        let dir = recent(&self.dirs, program).filter(|_| program.rng.chance(0.4));
        dir.unwrap_or_else(|| program.rng.pick(&self.roots))
    }

    fn any_place(&self, program: &mut Program) -> Place {
        (self.any_dir(program), program.rng.below(self.names.into()) as u8)
    }

    fn hot_place(&self, program: &mut Program) -> Place {
        let hot = recent(&self.hot, program).filter(|_| program.rng.chance(0.7));
        hot.unwrap_or_else(|| self.any_place(program))
    }

    fn choose(&self, program: &mut Program) -> NameOp {
        let (hot, any) = (self.hot_place(program), self.any_place(program));
        let file = recent(&self.files, program);
        let modes =
            [RenameMode::Replace, RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
        let stat = |ino| NameOp::Stat { ino, links: 0, parent: None };
        let roll = program.rng.below(100);
        let is_change = (20..70).contains(&roll);
        match (if is_change && program.only_watches { 70 } else { roll }, file) {
            (0..10, _) => NameOp::List { dir: hot.0, found: Vec::new() },
            (10..15, Some(ino)) => stat(ino),
            (15..20, _) => stat(any.0),
            (20..34, _) => {
                let kind = program.rng.pick(&[Kind::File, Kind::Dir]);
                NameOp::Make { at: any, kind, tag: program.number(), ino: STRANGER }
            }
            (34..39, Some(ino)) => NameOp::Link { at: any, ino },
            (39..50, _) => NameOp::Remove { at: hot, directory: program.rng.chance(0.5) },
            (50..70, _) => {
                NameOp::Rename { from: hot, to: any, mode: program.rng.pick(&modes), moved: None }
            }
            (85.., _) if self.has_users && !program.only_watches => NameOp::Chmod {
                dir: program.rng.pick(&self.roots),
                is_writable: program.rng.chance(0.6),
            },
            _ => NameOp::Lookup { at: hot, found: None },
        }
    }

    async fn perform(&self, program: &Program, mut op: NameOp) -> Result<(), Errno> {
        let start = program.now();
        let outcome = self.call(program, &mut op).await;
        program.cluster.history.names.borrow_mut().push(program.event(start, op, &outcome));
        failure(outcome)
    }

    /// Makes the call, and writes its answer into `op`.
    async fn call(&self, Program { mount, .. }: &Program, op: &mut NameOp) -> Result<(), Errno> {
        let mount = if self.has_users { &mount.as_user() } else { mount };
        match op {
            NameOp::Lookup { at, found } => *found = mount.lookup(at.0, &spell(at.1)).await?,
            NameOp::List { dir, found } => {
                let entries = mount.list(*dir).await?;
                found.extend(entries.iter().map(|(name, entry)| (number_of(name), entry.ino)));
            }
            NameOp::Stat { ino, links, parent } => {
                let attr = mount.stat(*ino).await?;
                *links = attr.nlink;
                *parent =
                    (attr.kind == Kind::Dir && !self.roots.contains(ino)).then_some(attr.parent);
            }
            NameOp::Make { at, kind, tag, ino } => {
                *ino = mount.make(at.0, &spell(at.1), *kind, *tag).await?;
                touch(if *kind == Kind::Dir { &self.dirs } else { &self.files }, *ino);
                touch(&self.hot, *at);
            }
            NameOp::Link { at, ino } => {
                mount.link(*ino, at.0, &spell(at.1)).await?;
                touch(&self.hot, *at);
            }
            NameOp::Remove { at, directory } => {
                mount.remove(at.0, &spell(at.1), *directory).await?
            }
            NameOp::Rename { from, to, mode, moved } => {
                let (Entry { ino, .. }, other) =
                    mount.rename((from.0, &spell(from.1)), (to.0, &spell(to.1)), *mode).await?;
                *moved = Some((ino, other.map(|other| other.ino)));
                touch(&self.hot, *to);
            }
            NameOp::Chmod { dir, is_writable } => {
                let mode = Some(if *is_writable { 0o777 } else { 0o755 });
                mount.set_attr(*dir, SetAttr { mode, ..SetAttr::default() }).await?
            }
            NameOp::Refused(..) => {}
        }
        Ok(())
    }
}

impl Workload for Races {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let op = self.choose(program);
        Box::pin(self.perform(program, op))
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let dirs = [self.roots.clone(), self.dirs.borrow().clone()].concat();
        let inodes = [dirs.clone(), self.files.borrow().clone()].concat();
        let lists = dirs.into_iter().map(|dir| NameOp::List { dir, found: Vec::new() });
        let stats = inodes.into_iter().map(|ino| NameOp::Stat { ino, links: 0, parent: None });
        Box::pin(async move {
            for op in lists.chain(stats) {
                self.perform(program, op).await?;
            }
            Ok(())
        })
    }
}
