//! Keeping `..` right in a directory that another node has moved.
//!
//! The kernel answers `..` from its own tree. But every step of a walk first checks the permissions of
//! the directory that it is in. So if a directory is *astray*, under a parent that is no longer its own,
//! the walk's `GETATTR` waits until the kernel has moved it.
//!
//! The kernel moves a directory when a lookup finds its id elsewhere, and fails that lookup if it cannot get
//! the locks at once. So a thread of ours makes the lookup. For a directory's own id, that is of its real
//! name: see `places`. Any other id is found under a hidden name, which the thread then has refused.
//!
//! Those locks are the old parent's and the one for all renames between directories. On a busy mount
//! they are never free, so once a lookup has failed, walks wait outside the directories concerned.

use std::{path::PathBuf, pin::pin, rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::stack;
use baton_host::Set;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Entry, Kind, Name},
    timing::PUSH_LIMIT,
};

use crate::{
    Caches, WAKE_MARGIN,
    dentry::names::Lease,
    node_id::nodes::{self, Place},
};

/// How long other calls may be held up to get the locks for one move.
const HUSH_LIMIT: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_millis(1);

/// A directory that the kernel is being made to move.
pub struct Move {
    ino: Ino,
    to: Ino,
    /// The name that it is to have there, unless that is the hidden one.
    name: Option<Name>,
    /// The id of that parent under which the kernel has been shown it.
    shown_in: Option<Node>,
    /// While it is waiting for locks: the directories that are barred for its sake.
    hushed: Option<Set<Node>>,
}

impl Move {
    fn is_shown_at(&self, (dir, name): (Node, &Name)) -> bool {
        self.shown_in == Some(dir) && self.name.as_ref() == Some(name)
    }
}

/// How an attempt to move a directory has ended.
pub enum Outcome {
    Moved,
    /// The kernel could not get its locks.
    Refused,
    /// The path no longer leads there.
    Unreached,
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
            // After a crash we would move them all under hidden names, which detaches the mounts below them.
            && (!self.nodes.borrow().is_lost(node) || self.keeps_id(attr.ino))
    }

    pub fn place_of(&self, dir: Node) -> Option<Place> {
        self.nodes.borrow().place_of(dir).cloned()
    }

    pub fn parent_of(&self, dir: Node) -> Option<Node> {
        self.nodes.borrow().parent_of(dir)
    }

    pub fn last_parent_of(&self, dir: Node) -> Option<Node> {
        self.nodes.borrow().last_parent_of(dir)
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

    pub fn is_renaming(&self, place: (Node, &Name)) -> bool {
        self.renames.borrow().as_flattened().contains(&nodes::hash(place))
    }

    /// Whether the kernel is not about to move the directory already.
    pub fn is_at_rest(&self, dir: Node) -> bool {
        !self.moves.borrow().contains_key(&dir)
            && !self.place_of(dir).is_some_and(|(parent, name)| self.is_renaming((parent, &name)))
    }

    pub async fn at_rest(&self, dir: Node) {
        self.progress.until(|| self.is_at_rest(dir)).await;
    }

    /// Begins one attempt to move a directory that is at rest into its parent, which is at `path`.
    /// The future must be run to its end.
    pub fn make_move(
        self: &Rc<Self>,
        dir: Node,
        attr: &Attr,
        path: PathBuf,
        name: Option<Name>,
    ) -> impl Future<Output = Outcome> + use<> {
        let (caches, ino, to) = (self.clone(), attr.ino, attr.parent);
        let is_lost = self.nodes.borrow().is_lost(dir);
        let from = self.nodes.borrow_mut().uproot(dir, to);
        self.enter_homes();
        let it = Move { ino, to, name: name.clone(), shown_in: None, hushed: None };
        self.moves.borrow_mut().insert(dir, it);
        async move {
            // A lookup that has found it in the old place would move it back on waking.
            if let Some(from) = from {
                let passed = caches.name_threads.run_watched(move |it| it.pass_lock(from));
                if caches.watch_thread(&[ino], passed).await != Some(true) {
                    caches.host.sleep(WAKE_MARGIN).await;
                }
            } else if is_lost {
                caches.pass_every_lock(ino).await;
            }
            let attempt = || caches.look_for(dir, path.clone(), name.as_ref());
            let mut outcome =
                caches.between_walks(ino, from.filter(|_| name.is_some()), attempt()).await;
            // Without stacks a bar would also stop the changes that have the locks.
            if matches!(outcome, Outcome::Refused)
                && stack::is_visible()
                && (name.is_none() || caches.is_urgent(ino))
            {
                outcome = caches.insist(dir, from, attempt).await;
            }
            // The name may have a lifetime, in which the kernel does not ask.
            if let (Outcome::Unreached, Some(name)) = (&outcome, name) {
                caches.clone().notify(caches.own_node(to), vec![(name, Lease::default())]).await;
            }
            caches.moves.borrow_mut().remove(&dir);
            caches.progress.notify();
            outcome
        }
    }

    /// After a crash any directory may be the old parent. Once is enough for the last daemon's replies.
    async fn pass_every_lock(&self, ino: Ino) {
        if self.places.borrow().is_past_crash {
            return;
        }
        self.watch_thread(&[ino], self.pass_all_locks()).await;
        self.places.borrow_mut().is_past_crash = true;
    }

    /// Makes an attempt while no walk is in the old parent, unless the kernel keeps a lock from it.
    async fn between_walks(
        self: &Rc<Self>,
        ino: Ino,
        parent: Option<Node>,
        attempt: impl Future<Output = Outcome>,
    ) -> Outcome {
        let mut attempt = pin!(attempt);
        if let Some(parent) = parent {
            let _closure = self.close(&[parent]);
            self.drain_walks(ino, parent).await;
            let mut left = PUSH_LIMIT;
            while !left.is_zero() {
                if let Ok(outcome) = self.host.timeout(left.max(RETRY_AFTER), &mut attempt).await {
                    return outcome;
                }
                let held = self.following(ino).map(|it| it.held_for(self.host.now()));
                left = PUSH_LIMIT.saturating_sub(held.unwrap_or(PUSH_LIMIT));
            }
        }
        attempt.await
    }

    /// Makes the lookup, and records what the kernel has made of it.
    async fn look_for(&self, dir: Node, parent: PathBuf, name: Option<&Name>) -> Outcome {
        let brought = self.door.bring(dir, parent, name.cloned());
        let is_found = self.watch_thread(&[self.ino_of(dir)], brought).await;
        let shown_in = self.moves.borrow_mut().get_mut(&dir).and_then(|it| it.shown_in.take());
        let Some(parent) = shown_in else { return Outcome::Unreached };
        match name {
            _ if !is_found => return Outcome::Refused,
            Some(name) => self.nodes.borrow_mut().rehome(dir, (parent, name.clone())),
            None => self.nodes.borrow_mut().lodge(dir, parent),
        }
        self.enter_homes();
        Outcome::Moved
    }

    /// Whether walks through this directory must wait, for an eviction or a move.
    pub(crate) fn is_barred(&self, dir: Node) -> bool {
        let bars = |it: &Move| it.hushed.as_ref().is_some_and(|hushed| hushed.contains(&dir));
        self.names.borrow().is_barred(dir) || self.moves.borrow().values().any(bars)
    }

    /// Tries again for as long as the kernel is shown the directory and does not move it.
    async fn insist<F: Future<Output = Outcome>>(
        self: &Rc<Self>,
        dir: Node,
        from: Option<Node>,
        attempt: impl Fn() -> F,
    ) -> Outcome {
        self.hush(dir, Some(from.into_iter().collect()));
        from.inspect(|from| _ = self.start_ending(self.ino_of(*from)));
        // An overlay walks with a lock held, so the bars must end even if our lookup is stuck.
        let caches = self.clone();
        let _limit = self.host.spawn_owned(async move {
            caches.host.sleep(HUSH_LIMIT).await;
            caches.hush(dir, None);
        });
        while self.moves.borrow().get(&dir).is_some_and(|it| it.hushed.is_some()) {
            self.host.sleep(RETRY_AFTER).await;
            match attempt().await {
                Outcome::Refused => {}
                outcome => return outcome,
            }
        }
        Outcome::Refused
    }

    fn hush(&self, dir: Node, hushed: Option<Set<Node>>) {
        self.moves.borrow_mut().entry(dir).and_modify(|it| it.hushed = hushed);
        self.progress.notify();
    }

    /// Whether this is our own thread's lookup for a move of that id. It is found once.
    fn is_bringing(&self, dir: Node, request: &Request, name: Option<&Name>) -> bool {
        let is_meant = |it: &Move| {
            (it.ino, it.to, it.name.as_ref(), it.shown_in)
                == (self.ino_of(dir), request.ino, name, None)
        };
        self.moves.borrow().get(&dir).is_some_and(is_meant)
            && self.door.is_bringing(request.pid, dir)
            // The kernel may have forgotten the directory since the move began, and found it again elsewhere.
            && self.nodes.borrow().is_homeless(dir)
    }

    /// The same for the directory's own id, and its real name.
    pub fn awaits_lookup(&self, ino: Ino, request: &Request, name: &Name) -> bool {
        self.is_bringing(self.own_node(ino), request, Some(name))
            && self.is_displaced(ino, (request.node, name))
    }

    /// What to answer our own thread's lookup of this directory with.
    pub fn show_moved(
        &self,
        request: &Request,
        dir: Node,
        name: Option<&Name>,
    ) -> Result<Attr, Errno> {
        let attr = self.with_inode(self.ino_of(dir), |inode| *inode.told());
        let attr = attr.filter(|_| self.is_bringing(dir, request, name)).ok_or(Errno::NOENT)?;
        self.moves.borrow_mut().entry(dir).and_modify(|it| it.shown_in = Some(request.node));
        self.looked_up(dir, &attr);
        if let Some(name) = name {
            let (place, Attr { ino, kind, .. }) = ((request.node, name), attr);
            self.nodes.borrow_mut().unvouch_name(place);
            self.names.borrow_mut().supersede(place, Entry { ino, kind });
            self.victims.borrow_mut().told(place, Some((ino, kind)));
        }
        Ok(attr)
    }

    /// Whether the kernel may have moved the directory to this name, and our thread has yet to tell.
    pub fn is_arriving(&self, ino: Ino, place: (Node, &Name)) -> bool {
        self.moves.borrow().get(&self.own_node(ino)).is_some_and(|it| it.is_shown_at(place))
    }

    /// Our own rename changes this name, so what our thread has yet to tell of it is out of date.
    pub(crate) fn overtake_arrivals(&self, place: (Node, &Name)) {
        let mut moves = self.moves.borrow_mut();
        moves.values_mut().filter(|it| it.is_shown_at(place)).for_each(|it| it.shown_in = None);
    }

    /// Whether this lookup is our thread's second try, which the kernel makes if it could not move the directory.
    pub fn was_refused(&self, request: &Request) -> bool {
        let moves = self.moves.borrow();
        moves
            .iter()
            .any(|(dir, it)| it.shown_in.is_some() && self.door.is_bringing(request.pid, *dir))
    }
}
