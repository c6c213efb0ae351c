//! Which id a rename's lookup gets for a file that the kernel may have under [other names](super::aliases).
//!
//! A spare id makes the kernel drop the name, so a program that has the file open by it sees it as deleted.
//! The file's own id is safe if each other name by which this rename could find the file is true at this instant.
//! Those are the thread's last lookup, and the names that have had a lifetime since the rename took its locks.

use std::rc::Rc;

use baton_fuse_proto::request::{Node, Request};
use baton_host::{Map, Set, Time};
use baton_wire::{Ino, fs::Name, timing::WINDOW};

use crate::{AFTERLIFE, Caches, Inode, node_id::nodes::Place};

#[derive(Default)]
pub struct RenameIds {
    /// The files that the kernel may have under several names, one of them from its cache.
    aliased: Set<Ino>,
    /// The directories for whose locks a thread is waiting.
    passing: Set<Node>,
    /// A rename may have used a lifetime that an earlier daemon gave.
    has_inherited: bool,
    /// When those lifetimes are over.
    inherited_until: Option<Time>,
}

impl RenameIds {
    pub fn after_handover(now: Time) -> Self {
        let inherited_until = Some(now + WINDOW + AFTERLIFE);
        Self { has_inherited: true, inherited_until, ..Self::default() }
    }

    pub fn note_alias(&mut self, ino: Ino) {
        self.aliased.insert(ino);
    }
}

impl Caches {
    /// The other names by which the thread's rename could find the file.
    pub fn rival_names(&self, request: &Request, name: &Name, ino: Ino) -> Vec<Place> {
        let mut names = Vec::from_iter(self.nodes.borrow().last_found(request.pid, ino));
        self.with_inode(ino, |Inode { aliases, .. }| {
            // The kernel has lost such a name under its directory's lock, so it was found by an earlier call.
            names.retain(|(dir, name)| aliases.may_have((*dir, name)));
            names.extend(aliases.cached().cloned());
        });
        names.retain(|(dir, it)| (*dir, it) != (request.node, name));
        names
    }

    /// True if this lookup, which is a rename's, is to get the file's own id. Await nothing before the reply.
    pub fn lend_own_id(self: &Rc<Self>, request: &Request, name: &Name, ino: Ino) -> bool {
        let is_true =
            |dir, name: &Name| self.client.trust_name(self.ino_of(dir), name, Some(ino)).is_some();
        let is_harmless =
            |(dir, rival): &Place| is_true(*dir, rival) && is_true(request.node, name);
        if self.rename_ids.borrow().has_inherited
            || !self.rival_names(request, name, ino).iter().all(is_harmless)
        {
            return false;
        }
        let now = self.tick();
        self.with_inode(ino, |inode| inode.aliases.renames.push(now));
        let (caches, ended) = (self.clone(), self.pass_lock(request.node));
        self.host.spawn(async move {
            ended.await;
            caches.with_inode(ino, |inode| inode.aliases.renames.retain(|it| *it != now));
        });
        true
    }

    /// A name whose lifetime is over stops counting once its directory's lock has been free.
    pub(crate) fn retire_rival_names(self: &Rc<Self>) {
        let (mut ids, as_of) = (self.rename_ids.borrow_mut(), self.tick());
        let mut over = Map::<Node, Vec<(Ino, Name)>>::default();
        ids.aliased.retain(|ino| {
            let cached = self.with_inode(*ino, |it| Vec::from_iter(it.aliases.cached().cloned()));
            let (running, ended): (Vec<_>, Vec<_>) = (cached.into_iter().flatten())
                .partition(|(dir, name)| self.cached_meaning((*dir, name)) == Some(*ino));
            ended
                .into_iter()
                .for_each(|(dir, name)| over.entry(dir).or_default().push((*ino, name)));
            !running.is_empty()
        });
        for (dir, names) in over {
            if !ids.passing.insert(dir) {
                ids.aliased.extend(names.into_iter().map(|(ino, _)| ino));
                continue;
            }
            let (caches, passed) = (self.clone(), self.pass_lock(dir));
            self.host.spawn(async move {
                passed.await;
                caches.rename_ids.borrow_mut().passing.remove(&dir);
                for (ino, name) in names {
                    caches.with_inode(ino, |it| it.aliases.retire((dir, &name), Some(as_of)));
                }
            });
        }
        if ids.inherited_until.take_if(|it| *it <= self.host.now()).is_some() {
            let (caches, (_, passed)) = (self.clone(), self.pass_all_locks());
            self.host.spawn(async move {
                let is_passed = passed.await.is_some();
                caches.rename_ids.borrow_mut().has_inherited = !is_passed;
            });
        }
    }
}
