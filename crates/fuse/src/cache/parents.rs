//! Keeping `..` right in a directory that another node has moved.
//!
//! The kernel answers `..` from its own tree. But every step of a walk first checks the permissions of
//! the directory that it is in. So a directory that is *astray*, under a parent that is no longer its own,
//! gets no lifetime, and the walk's `GETATTR` waits until the kernel has moved it.
//!
//! The kernel moves a directory when a lookup finds its id elsewhere, and fails that lookup if it cannot get
//! the locks at once. So a thread of ours makes the lookup, under a hidden name, which it then has refused.
//! The real name is left alone, since it may have been given another id by now.

use std::{path::PathBuf, rc::Rc};

use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name},
};

use super::{
    Caches,
    nodes::{self, Place},
};
use crate::kernel::request::{Node, Request};

/// A directory that the kernel is being made to move.
pub struct Move {
    ino: Ino,
    to: Ino,
    /// The id of that parent under which the kernel has been shown it.
    shown_in: Option<Node>,
}

/// While it lives, a rename of ours is under way. The kernel moves those names by itself.
pub struct Renaming<'a>(&'a Caches, [u64; 2]);

impl Drop for Renaming<'_> {
    fn drop(&mut self) {
        let mut renames = self.0.renames.borrow_mut();
        renames.iter().position(|places| *places == self.1).map(|at| renames.swap_remove(at));
        self.0.progress.notify();
    }
}

impl Caches {
    pub fn is_astray(&self, node: Node, attr: &Attr) -> bool {
        attr.kind == Kind::Dir && attr.nlink > 0 && self.nodes.borrow().is_astray(node, attr.parent)
    }

    pub fn place_of(&self, dir: Node) -> Option<Place> {
        self.nodes.borrow().place_of(dir).cloned()
    }

    pub fn renaming(&self, places: [(Node, &Name); 2]) -> Renaming<'_> {
        let places = places.map(nodes::hash);
        self.renames.borrow_mut().push(places);
        Renaming(self, places)
    }

    /// Whether the kernel is not about to move the directory already.
    pub fn is_at_rest(&self, dir: Node) -> bool {
        let place = self.place_of(dir).map(|(parent, name)| nodes::hash((parent, &name)));
        !self.moves.borrow().contains_key(&dir)
            && !place.is_some_and(|place| self.renames.borrow().as_flattened().contains(&place))
    }

    pub async fn at_rest(&self, dir: Node) {
        self.progress.until(|| self.is_at_rest(dir)).await;
    }

    /// Starts one attempt to move a directory that is at rest into its parent, which is at `path`.
    pub fn start_move(self: &Rc<Self>, dir: Node, attr: &Attr, path: PathBuf) {
        let from = self.nodes.borrow_mut().uproot(dir);
        self.enter_homes();
        self.moves
            .borrow_mut()
            .insert(dir, Move { ino: attr.ino, to: attr.parent, shown_in: None });
        let caches = self.clone();
        self.host.spawn(async move {
            // A lookup that has found it in the old place would move it back on waking.
            if let Some(from) = from {
                caches.pass_lock(from).await;
            }
            let is_moved = caches.door.bring(dir, caches.mountpoint.join(path)).await;
            let shown_in = caches.moves.borrow_mut().remove(&dir).and_then(|it| it.shown_in);
            if let Some(parent) = shown_in.filter(|_| is_moved) {
                caches.nodes.borrow_mut().lodge(dir, parent);
            }
            caches.progress.notify();
        });
    }

    /// What to answer our own thread's lookup of this directory's hidden name with. It is found once.
    pub fn show_moved(&self, request: &Request, dir: Node) -> Result<Attr, Errno> {
        let mut moves = self.moves.borrow_mut();
        let it = moves.get_mut(&dir).ok_or(Errno::NOENT)?;
        if it.to != request.ino || it.shown_in.is_some() || self.ino_of(dir) != it.ino {
            return Err(Errno::NOENT);
        }
        let attr = self.with_inode(it.ino, |inode| *inode.told()).ok_or(Errno::NOENT)?;
        it.shown_in = Some(request.node);
        self.looked_up(dir, &attr);
        Ok(attr)
    }
}
