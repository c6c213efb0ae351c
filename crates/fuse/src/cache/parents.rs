//! Keeping `..` right in a directory that another node has moved.
//!
//! The kernel answers `..` from its own tree. But every step of a walk first checks the permissions of
//! the directory that it is in. So if a directory is *astray*, under a parent that is no longer its own,
//! the walk's `GETATTR` waits until the kernel has moved it.
//!
//! The kernel moves a directory when a lookup finds its id elsewhere, and fails that lookup if it cannot get
//! the locks at once. So a thread of ours makes the lookup, under a hidden name, which it then has refused.
//! The real name is left alone, since it may have been given another id by now.
//!
//! Those locks are the old parent's and the one for all renames between directories. On a busy mount
//! they are never free, so once a lookup has failed, walks wait outside the directories concerned.

use std::{path::PathBuf, rc::Rc, time::Duration};

use baton_host::Set;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name},
};

use super::{
    Caches,
    nodes::{self, Place},
};
use crate::kernel::{
    request::{Node, Request},
    stack,
};

/// How long other calls may be held up to get the locks for one move.
const HUSH_LIMIT: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_millis(1);

/// A directory that the kernel is being made to move.
pub struct Move {
    ino: Ino,
    to: Ino,
    /// The id of that parent under which the kernel has been shown it.
    shown_in: Option<Node>,
    /// While it is waiting for locks: the directories that are barred for its sake.
    hushed: Option<Set<Node>>,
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

    pub fn parent_of(&self, dir: Node) -> Option<Node> {
        self.nodes.borrow().parent_of(dir)
    }

    pub fn renaming(&self, places: [(Node, &Name); 2]) -> Renaming<'_> {
        if places[0].0 != places[1].0 {
            for hushed in self.moves.borrow_mut().values_mut().filter_map(|it| it.hushed.as_mut()) {
                hushed.insert(places[0].0);
            }
        }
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
            .insert(dir, Move { ino: attr.ino, to: attr.parent, shown_in: None, hushed: None });
        let caches = self.clone();
        self.host.spawn(async move {
            // A lookup that has found it in the old place would move it back on waking.
            if let Some(from) = from {
                caches.pass_lock(from).await;
            }
            let is_moved =
                caches.door.bring(dir, path.clone()).await || caches.insist(dir, from, path).await;
            let shown_in = caches.moves.borrow_mut().remove(&dir).and_then(|it| it.shown_in);
            if let Some(parent) = shown_in.filter(|_| is_moved) {
                caches.nodes.borrow_mut().lodge(dir, parent);
            }
            caches.progress.notify();
        });
    }

    /// Whether walks through this directory must wait, for an eviction or a move.
    pub(super) fn is_barred(&self, dir: Node) -> bool {
        let bars = |it: &Move| it.hushed.as_ref().is_some_and(|hushed| hushed.contains(&dir));
        self.names.borrow().is_barred(dir) || self.moves.borrow().values().any(bars)
    }

    /// Tries again for as long as the kernel is shown the directory and does not move it.
    async fn insist(self: &Rc<Self>, dir: Node, from: Option<Node>, parent: PathBuf) -> bool {
        let must_retry = || {
            let mut moves = self.moves.borrow_mut();
            moves
                .get_mut(&dir)
                .is_some_and(|it| it.shown_in.take().is_some() && it.hushed.is_some())
        };
        // Without stacks a bar would also stop the changes that have the locks.
        if !stack::is_visible() {
            return false;
        }
        self.hush(dir, Some(from.into_iter().collect()));
        // An overlay walks with a lock held, so the bars must end even if our lookup is stuck.
        let caches = self.clone();
        let _limit = self.host.spawn_owned(async move {
            caches.host.sleep(HUSH_LIMIT).await;
            caches.hush(dir, None);
        });
        while must_retry() {
            self.host.sleep(RETRY_AFTER).await;
            if self.door.bring(dir, parent.clone()).await {
                return true;
            }
        }
        false
    }

    fn hush(&self, dir: Node, hushed: Option<Set<Node>>) {
        self.moves.borrow_mut().entry(dir).and_modify(|it| it.hushed = hushed);
        self.progress.notify();
    }

    /// What to answer our own thread's lookup of this directory's hidden name with. It is found once.
    pub fn show_moved(&self, request: &Request, dir: Node) -> Result<Attr, Errno> {
        let mut moves = self.moves.borrow_mut();
        let it = moves.get_mut(&dir).ok_or(Errno::NOENT)?;
        if it.to != request.ino || it.shown_in.is_some() || self.ino_of(dir) != it.ino {
            return Err(Errno::NOENT);
        }
        // The kernel may have forgotten the directory since the move began, and found it again elsewhere.
        if !self.nodes.borrow().is_homeless(dir) {
            return Err(Errno::NOENT);
        }
        let attr = self.with_inode(it.ino, |inode| *inode.told()).ok_or(Errno::NOENT)?;
        it.shown_in = Some(request.node);
        self.looked_up(dir, &attr);
        Ok(attr)
    }
}
