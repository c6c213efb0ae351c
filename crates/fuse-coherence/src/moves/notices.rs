//! The directories that other mounts are about to move.
//!
//! If a lookup that confirms a name is told that it has gone, the kernel drops the directory's name, and
//! `getcwd` fails there. The old id is a right answer too, but only for a call that began before the move.
//!
//! So a mover gives *notice* before it commits. From then on each walk through the old parent is checked:
//! it goes on if the directory is still in its place, and otherwise waits until the kernel has moved it.
//! Whoever finds the old name in the kernel has then begun before the move, and that name is *vouched* for.
//! A notice alone vouches for nothing: the kernel's name may have been false before it. The cluster must show it true afterwards.
//!
//! The check is made in the parent's `GETATTR`, so its attributes must have no lifetime meanwhile.

use std::{pin::pin, rc::Rc};

use baton_fuse_proto::request::{Node, Request};
use baton_host::Time;
use baton_wire::{
    Ino,
    fs::{Attr, Name},
    timing::PUSH_LIMIT,
    token::RANK_SHIFT,
};

use crate::{Caches, node_id::nodes::Place};

pub struct Notice {
    ino: Ino,
    to: Ino,
    since: Time,
    /// A walk has gone on unchecked, so there is no use in holding up others.
    is_waived: bool,
    /// It is of a rename on this mount.
    is_own: bool,
}

impl Notice {
    /// A mover that takes long may have failed, and is not waited for.
    fn is_rivals(&self, now: Time) -> bool {
        !self.is_own && now - self.since < PUSH_LIMIT
    }
}

/// While it lives, this mount has notice of a move of its own.
pub struct OwnNotice<'a> {
    caches: &'a Rc<Caches>,
    pub notice: u64,
    pub ino: Ino,
    from: Place,
    /// Not if we had lost track of the directory's parent.
    checks_walks: bool,
}

impl OwnNotice<'_> {
    /// It has been recorded that `left` has left the name. Ends once the walks that began before have been answered.
    pub async fn drain(&self, left: Option<Ino>) {
        let Self { caches, notice, ino, from: (parent, name), checks_walks } = self;
        if caches.places.borrow().notices.get(notice).is_none_or(|it| it.is_waived) {
            return;
        }
        if *checks_walks && left == Some(*ino) {
            let dir = caches.own_node(*ino);
            caches.nodes.borrow_mut().vouch(dir, (*parent, name));
        }
        let mut drained = pin!(caches.drain_walks(*ino, *parent));
        // To open the door may take a lock that this rename has.
        while caches.host.timeout(PUSH_LIMIT, &mut drained).await.is_err() && caches.door.is_held()
        {
        }
        caches.nodes.borrow_mut().unvouch_name((*parent, name));
    }
}

impl Drop for OwnNotice<'_> {
    fn drop(&mut self) {
        self.caches.end_notice(self.notice);
    }
}

impl Caches {
    /// `None` unless the thread's rename has found a directory under this name.
    pub fn add_own_notice(
        self: &Rc<Self>,
        thread: u32,
        from: (Node, &Name),
    ) -> Option<OwnNotice<'_>> {
        let ino = self.directory_at(thread, from).filter(|ino| self.keeps_id(*ino))?;
        let (notice, checks_walks) = (self.host.random(), self.was_in(ino, from.0));
        self.add_notice(notice, ino, Ino::default());
        self.places.borrow_mut().notices.entry(notice).and_modify(|it| it.is_own = true);
        Some(OwnNotice { caches: self, notice, ino, from: (from.0, from.1.clone()), checks_walks })
    }

    /// False if it was known already.
    pub fn add_notice(&self, notice: u64, ino: Ino, to: Ino) -> bool {
        let notices = &mut self.places.borrow_mut().notices;
        let is_new = !notices.contains_key(&notice);
        notices.entry(notice).or_insert(Notice {
            ino,
            to,
            since: self.host.now(),
            is_waived: false,
            is_own: false,
        });
        is_new
    }

    /// The first in rank of the notices for such directories.
    pub fn first_rival(&self, such: impl Fn(Ino) -> bool) -> Option<u64> {
        let is_rival = |it: &Notice| it.is_rivals(self.host.now()) && such(it.ino);
        self.places
            .borrow()
            .notices
            .iter()
            .filter(|it| is_rival(it.1))
            .map(|it| it.0 >> RANK_SHIFT)
            .min()
    }

    /// The number, the directory and the new parent of each.
    pub fn rivals_notices(&self) -> Vec<(u64, Ino, Ino)> {
        let places = self.places.borrow();
        let rivals = places.notices.iter().filter(|(_, it)| it.is_rivals(self.host.now()));
        rivals.map(|(notice, it)| (*notice, it.ino, it.to)).collect()
    }

    pub fn has_old_notice(&self, ino: Ino) -> bool {
        let is_old = |it: &Notice| it.ino == ino && self.host.now() - it.since >= PUSH_LIMIT;
        self.places.borrow().notices.values().any(is_old)
    }

    pub fn has_notice(&self, notice: u64) -> bool {
        self.places.borrow().notices.contains_key(&notice)
    }

    pub fn end_notice(&self, notice: u64) {
        let notices = &mut self.places.borrow_mut().notices;
        if let Some(Notice { ino, .. }) = notices.remove(&notice)
            && notices.values().all(|it| it.ino != ino || it.is_waived)
        {
            self.nodes.borrow_mut().unvouch(ino);
        }
    }

    pub fn waive_notices(&self, ino: Ino) {
        let notices = &mut self.places.borrow_mut().notices;
        notices.values_mut().filter(|it| it.ino == ino).for_each(|it| it.is_waived = true);
        self.nodes.borrow_mut().unvouch(ino);
    }

    /// The notices for which a walk through this directory must be checked, and what each is to move.
    pub fn notices_at(&self, dir: Node) -> Vec<(u64, Ino)> {
        let places = self.places.borrow();
        let is_parent = |it: &Notice| self.own_node(it.to) == dir || self.was_in(it.ino, dir);
        let notices = places.notices.iter().filter(|(_, it)| !it.is_waived && is_parent(it));
        notices.map(|(notice, it)| (*notice, it.ino)).collect()
    }

    /// Whether this is the last parent under which the kernel is known to have had the directory.
    pub fn was_in(&self, ino: Ino, parent: Node) -> bool {
        self.nodes.borrow().last_parent_of(self.own_node(ino)) == Some(parent)
    }

    /// A question that was asked under this notice has shown its directory in that place.
    pub fn vouch(&self, notice: u64, place: &Place) {
        let (places, mut nodes) = (self.places.borrow(), self.nodes.borrow_mut());
        let Some(it) = places.notices.get(&notice).filter(|it| !it.is_waived) else { return };
        let dir = nodes.own(it.ino);
        if nodes.place_of(dir) == Some(place) {
            nodes.vouch(dir, (place.0, &place.1));
        }
    }

    /// The id with which a checked walk may have this name confirmed.
    pub fn vouched_at(&self, place: (Node, &Name)) -> Option<Node> {
        let dir = self.nodes.borrow().vouched_at(place)?;
        // If we have lost track of its parent, walks through that are not checked.
        let is_tracked = self.place_of(dir).is_some() || self.was_in(self.ino_of(dir), place.0);
        (is_tracked && !self.is_spare(dir) && self.keeps_id(self.ino_of(dir))).then_some(dir)
    }

    /// A descriptor is to keep the id that this lookup was given. `getcwd` would fail in a spare one.
    pub fn forbid_entry(&self, request: &Request, name: &Name) {
        let mut nodes = self.nodes.borrow_mut();
        let spare = nodes.given(request.pid, (request.node, name)).filter(|it| nodes.is_spare(*it));
        nodes.pathless.extend(spare);
    }

    pub fn is_entry_forbidden(&self, dir: Node) -> bool {
        self.nodes.borrow().pathless.contains(&dir)
    }

    /// What to confirm the name with. It counts the reference.
    pub fn show_vouched(&self, request: &Request, name: &Name) -> Option<(Node, Attr)> {
        self.show_id(request, name, self.vouched_at((request.node, name))?)
    }

    /// The same for this id, which the kernel only compares with the one that it has.
    pub fn show_id(&self, request: &Request, name: &Name, dir: Node) -> Option<(Node, Attr)> {
        let place = (request.node, name);
        let attr = self.with_inode(self.ino_of(dir), |inode| *inode.told())?;
        self.looked_up(dir, &attr);
        self.nodes.borrow_mut().give(request.pid, place, dir, self.host.now());
        Some((dir, attr))
    }
}
