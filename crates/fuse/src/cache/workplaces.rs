//! The directories that programs work in, and those above them.
//!
//! `getcwd` reads the kernel's own tree, and sends no request. A directory that another node has moved
//! normally gets a fresh id, which leaves its old one behind under the old name. So a *workplace* keeps
//! its id instead, and the kernel is made to move that. Nothing tells us of a `chdir`, so any directory
//! that the kernel has is a workplace while its move is pushed to us. Between pushes, we look in `/proc`.

use std::{rc::Rc, time::Duration};

use baton_host::{Set, Time};
use baton_wire::{Ino, fs::Name};

use super::{Caches, nodes};
use crate::kernel::{processes, request::Node, stack};

#[derive(Default)]
pub struct Workplaces {
    inos: Set<Ino>,
    /// When the survey that found them began.
    as_of: Time,
    /// Those whose moves are being followed, once for each push.
    claimed: Vec<Ino>,
    /// This mount has been out of touch, and so may have missed a move.
    is_in_doubt: bool,
}

/// While it lives, the directory is a workplace whatever a survey finds.
pub struct Claim(Rc<Caches>, Ino);

impl Drop for Claim {
    fn drop(&mut self) {
        let claimed = &mut self.0.workplaces.borrow_mut().claimed;
        claimed.iter().position(|ino| *ino == self.1).map(|at| claimed.swap_remove(at));
    }
}

impl Caches {
    /// Finds the workplaces anew, unless that was begun less than `max_age` ago.
    pub async fn survey(&self, max_age: Duration) {
        let (began, connection) = (self.host.now(), self.watch.borrow().connection());
        let is_recent = began - self.workplaces.borrow().as_of < max_age;
        if is_recent || !self.nodes.borrow().has_directories() || !stack::is_visible() {
            return;
        }
        let inos = self.at_or_above(processes::working_directories, connection).await;
        let mut known = self.workplaces.borrow_mut();
        if known.as_of <= began {
            (known.inos, known.as_of) = (inos, began);
        }
    }

    /// The directories that `find` gives, with all that the kernel has between them and the root.
    async fn at_or_above(&self, find: fn(u32) -> Vec<Ino>, connection: u32) -> Set<Ino> {
        let found = self.survey_threads.run(move |_| find(connection)).await.unwrap_or_default();
        let (nodes, mut inos) = (self.nodes.borrow(), Set::default());
        for ino in found {
            let mut dir = Some(nodes.own(ino));
            while let Some(at) = dir.filter(|at| inos.insert(nodes.ino(*at))) {
                dir = nodes.parent_of(at);
            }
        }
        inos.remove(&Ino::ROOT);
        inos
    }

    /// Makes a moved directory a workplace if the kernel has it, since a `chdir` may be about to end there.
    ///
    /// A chrooted program's is left to the survey. Its new path may lead to another id for the program's
    /// root, at which `..` would not stop.
    pub async fn claim_workplace(self: &Rc<Self>, ino: Ino) -> Option<Claim> {
        if self.with_inode(ino, |_| ()).is_none() || !stack::is_visible() {
            return None;
        }
        let connection = self.watch.borrow().connection();
        let confined = self.at_or_above(processes::chrooted_working_directories, connection).await;
        if confined.contains(&ino) {
            self.survey(Duration::ZERO).await;
            if !self.workplaces.borrow().inos.contains(&ino) {
                return None;
            }
        }
        self.workplaces.borrow_mut().claimed.push(ino);
        Some(Claim(self.clone(), ino))
    }

    pub(super) fn doubt_workplaces(&self) {
        self.workplaces.borrow_mut().is_in_doubt = true;
        self.progress.notify();
    }

    /// Ends once the workplaces must be checked out of turn.
    pub async fn workplaces_doubted(&self) {
        self.progress.until(|| self.workplaces.borrow().is_in_doubt).await;
        self.workplaces.borrow_mut().is_in_doubt = false;
    }

    pub fn workplaces(&self) -> Vec<Ino> {
        self.workplaces.borrow().inos.iter().copied().collect()
    }

    pub fn is_workplace(&self, ino: Ino) -> bool {
        let known = self.workplaces.borrow();
        known.inos.contains(&ino) || known.claimed.contains(&ino)
    }

    /// Until the next survey it may get a fresh id, which works but for `getcwd`.
    pub fn give_up_workplace(&self, ino: Ino) {
        self.workplaces.borrow_mut().inos.remove(&ino);
    }

    /// Whether the kernel has the directory's own id somewhere other than this place, which could be its home.
    pub fn is_displaced(&self, ino: Ino, place: (Node, &Name)) -> bool {
        self.nodes.borrow().home(ino).is_some_and(|(_, at)| at != Some(nodes::hash(place)))
            && self.with_inode(ino, |inode| inode.own_lookups > 0) == Some(true)
            && !self.is_spare(place.0)
    }

    /// Whether the kernel has the directory's own id in this parent, and is not about to move it.
    pub fn rests_in(&self, ino: Ino, parent: Node) -> bool {
        let dir = self.own_node(ino);
        self.nodes.borrow().parent_of(dir) == Some(parent) && self.is_at_rest(dir)
    }

    /// Has lookups of this name give the directory's own id, so that the kernel renames it. Within one
    /// parent that takes no lock, and so cannot fail.
    pub fn rehome(&self, ino: Ino, (parent, name): (Node, &Name)) {
        if self.is_displaced(ino, (parent, name)) && self.rests_in(ino, parent) {
            self.nodes.borrow_mut().rehome(ino, (parent, name.clone()));
        }
    }
}
