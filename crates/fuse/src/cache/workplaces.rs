//! The directories that programs work in, and those above them.
//!
//! `getcwd` reads the kernel's own tree, and sends no request. A directory that another node has moved
//! normally gets a fresh id, which leaves its old one behind under the old name. So a *workplace* keeps
//! its id instead, and the kernel is made to move that. Nothing tells us of a `chdir`, so we look in `/proc`.
//! That misses one which has yet to end, so a pushed move is followed for any directory that the kernel has.

use std::{io, rc::Rc, time::Duration};

use baton_host::{Set, Time};
use baton_wire::{Ino, fs::Name};

use super::{Caches, nodes};
use crate::kernel::{processes, request::Node, stack};

#[derive(Default)]
pub struct Workplaces {
    inos: Set<Ino>,
    /// Those of chrooted processes.
    confined: Set<Ino>,
    /// When the survey that found them began.
    as_of: Time,
    /// Those that only a survey of each thread has found.
    of_threads: Set<Ino>,
    /// Those whose moves are being followed, once for each push.
    claimed: Vec<Ino>,
    /// This mount has been out of touch, and so may have missed a move.
    is_in_doubt: bool,
}

/// While it lives, our own lookups leave the directory its id, whatever a survey finds.
pub struct Claim(Rc<Caches>, Ino);

impl Drop for Claim {
    fn drop(&mut self) {
        let claimed = &mut self.0.workplaces.borrow_mut().claimed;
        claimed.iter().position(|ino| *ino == self.1).map(|at| claimed.swap_remove(at));
    }
}

impl Caches {
    /// Finds the processes' workplaces anew, unless that was begun less than `max_age` ago.
    pub async fn survey(&self, max_age: Duration) {
        let began = self.host.now();
        if began - self.workplaces.borrow().as_of < max_age {
            return;
        }
        let [inos, confined] = self.worked_in(processes::all).await;
        let mut known = self.workplaces.borrow_mut();
        if known.as_of <= began {
            (known.inos, known.confined, known.as_of) = (inos, confined, began);
        }
    }

    /// Finds those of threads with working directories of their own. It takes too long for a call to wait for.
    pub async fn survey_each_thread(&self) {
        let [inos, _] = self.worked_in(processes::all_threads).await;
        let mut known = self.workplaces.borrow_mut();
        known.of_threads = inos.difference(&known.inos).copied().collect();
    }

    /// The directories that these threads work in or below: first those that are not chrooted, then the others.
    async fn worked_in(&self, threads: fn() -> io::Result<Vec<u32>>) -> [Set<Ino>; 2] {
        if !self.nodes.borrow().has_directories() || !stack::is_visible() {
            return Default::default();
        }
        let connection = self.watch.borrow().connection();
        let find =
            move |_: &_| processes::working_directories(threads().unwrap_or_default(), connection);
        let found = self.survey_threads.run(find).await.unwrap_or_default();
        let (nodes, mut sets) = (self.nodes.borrow(), [Set::default(), Set::default()]);
        for it in found {
            let (mut dir, inos) = (Some(nodes.own(it.ino)), &mut sets[usize::from(it.is_chrooted)]);
            while let Some(at) = dir.filter(|at| inos.insert(nodes.ino(*at))) {
                dir = nodes.parent_of(at);
            }
            inos.remove(&Ino::ROOT);
        }
        sets
    }

    /// Lets our own threads move a directory though no survey has found a program there.
    ///
    /// Not if one has found only chrooted programs. Its new path may lead to another id for such a
    /// program's root, at which `..` would not stop.
    pub fn claim(self: &Rc<Self>, ino: Ino) -> Option<Claim> {
        let is_confined = self.workplaces.borrow().confined.contains(&ino);
        (self.is_workplace(ino) || (!is_confined && stack::is_visible())).then(|| {
            self.workplaces.borrow_mut().claimed.push(ino);
            Claim(self.clone(), ino)
        })
    }

    /// Whether the directory must keep its id through this thread's lookup. A claim binds only ours, since
    /// a program's lookup would wait for the move, with a lock that the move may need.
    pub fn keeps_id(&self, ino: Ino, thread: Option<u32>) -> bool {
        self.is_workplace(ino)
            || self.workplaces.borrow().claimed.contains(&ino)
                && thread.is_some_and(|it| self.door.is_thread(it))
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
        let known = self.workplaces.borrow();
        known.inos.union(&known.of_threads).copied().collect()
    }

    pub fn is_workplace(&self, ino: Ino) -> bool {
        let known = self.workplaces.borrow();
        known.inos.contains(&ino) || known.of_threads.contains(&ino)
    }

    /// Until the next survey it may get a fresh id, which works but for `getcwd`.
    pub fn give_up_workplace(&self, ino: Ino) {
        let mut known = self.workplaces.borrow_mut();
        known.inos.remove(&ino);
        known.of_threads.remove(&ino);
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
