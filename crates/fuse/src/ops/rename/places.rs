//! Keeping `getcwd` right when another node moves a directory, for `cache::places`.
//!
//! The kernel renames a directory when a lookup finds its id under another name. So a thread of ours
//! looks the new path up, until that has happened. The mover's rename waits for it.
//!
//! That takes locks which any rename here keeps until we answer it, and which other calls can keep for as
//! long as they like. So following never gives up on a lock, but whoever waits for it does. Nobody gives up
//! on a following that only lacks a processor, or an answer from the cluster.

use std::{iter::successors, rc::Rc, time::Duration};

use baton_fuse_coherence::Outcome;
use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::stack::Stack;
use baton_host::{Task, race};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name},
    timing::{PUSH_LIMIT, RENEW_EVERY, SURVEY_EVERY},
};
use futures::{StreamExt, future::join_all, stream};

use super::parents::{DEPTH_MAX, RETRY_AFTER, SAME_MOVE_TRIES, path_along};
use crate::ops::{Filesystem, Result};

const RETRY_MAX: Duration = Duration::from_millis(100);
/// A starved daemon rests for this many times as long as a survey took.
const STARVED_REST: u32 = 9;
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The number and version of each directory on a path. While they stay the same, none has moved.
type Route = Vec<(Ino, u64)>;

impl Filesystem {
    pub fn start_placing(self: &Rc<Self>) -> Task {
        let this = self.clone();
        self.host().spawn_owned(async move {
            let inos = stream::repeat(()).then(|()| this.caches.next_to_follow());
            race(inos.for_each_concurrent(None, |ino| this.follow(ino)), this.survey()).await;
        })
    }

    /// Makes up for the pushes that never came.
    async fn survey(&self) {
        loop {
            let began = self.host().now();
            // Also those that we believe in place. A lookup that failed has made the kernel drop the name.
            self.caches
                .workplaces()
                .await
                .into_iter()
                .for_each(|ino| self.caches.start_following(ino));
            let rested = self.host().now() + (self.host().now() - began) * STARVED_REST;
            race(self.caches.workplaces_doubted(), self.host().sleep(SURVEY_EVERY)).await;
            // Each late renewal asks for another survey, which would make the next one later still.
            while self.client.is_starved() && self.host().now() < rested {
                self.host().sleep(RENEW_EVERY).await;
            }
        }
    }

    /// Has other mounts follow our own move or removal of these directories, while the kernel holds its locks for that.
    pub(in crate::ops) async fn announce_move(&self, dirs: &[Ino]) {
        self.announcing(join_all(dirs.iter().map(|dir| self.client.push_place(*dir)))).await;
    }

    /// Another mount has moved or removed this directory. A push that takes long is repeated, and must not start afresh.
    pub async fn push_place(&self, ino: Ino) {
        self.caches.set_abandoned(ino, false);
        self.caches.let_go_of_directory(ino).await;
        if self.caches.keeps_id(ino) {
            match self.stat_pushed(ino).await {
                Err(Errno::STALE) | Ok(Attr { nlink: 0, .. }) => {
                    return self.push_removal(ino).await;
                }
                Ok(dir) if self.is_at_home(&dir).await => {}
                _ => self.caches.follow_anew(ino),
            }
        }
        self.followed(ino, |_| false).await;
    }

    async fn is_at_home(&self, dir: &Attr) -> bool {
        let Some((parent, name)) = self.caches.place_of(self.caches.own_node(dir.ino)) else {
            return false;
        };
        dir.parent == self.caches.ino_of(parent)
            && self.has_name(dir.parent, &name, dir.ino).await == Ok(true)
    }

    /// Waits until the directory is in its place. False if the kernel's locks are not to be had.
    pub(in crate::ops) async fn followed(
        &self,
        ino: Ino,
        gives_way: impl Fn(Duration) -> bool,
    ) -> bool {
        // The round that is under way may have begun before the news.
        let enough = self.caches.following(ino).map_or(0, |it| it.placings + 2);
        // Once the kernel has forgotten it, a lookup may be waiting for the mover, with a lock.
        while let Some(it) = self.caches.following(ino).filter(|it| it.placings < enough)
            && self.caches.keeps_id(ino)
        {
            let held_for = it.held_for(self.host().now());
            if held_for >= PUSH_LIMIT || gives_way(held_for) {
                return false;
            }
            race(self.caches.place_changed(), self.host().sleep(LOOK_EVERY)).await;
        }
        true
    }

    async fn follow(&self, ino: Ino) {
        let (mut pause, mut dead_ends) = (RETRY_AFTER, Vec::new());
        loop {
            self.caches.begin_round(ino);
            match self.try_to_place(ino, &mut dead_ends).await {
                Ok(false) => {
                    self.host().sleep(pause).await;
                    pause = RETRY_MAX.min(pause * 2);
                    continue;
                }
                Ok(true) => pause = RETRY_AFTER,
                Err(Errno::STALE) => {
                    let is_done = Box::pin(self.unname_if_removed(ino)).await;
                    self.caches.set_abandoned(ino, is_done);
                }
                // The cluster is out of reach. The next survey or lookup starts again.
                Err(_) => {}
            }
            if self.caches.finish_following(ino) {
                return;
            }
        }
    }

    /// True if nothing is left to do, and `ESTALE` if the directory has no place that we can reach.
    async fn try_to_place(&self, ino: Ino, dead_ends: &mut Vec<Route>) -> Result<bool> {
        let (caches, dir) = (&self.caches, self.caches.own_node(ino));
        if !caches.is_at_rest(dir) {
            caches.set_held(ino, true);
            caches.at_rest(dir).await;
            caches.set_held(ino, false);
        }
        if !caches.keeps_id(ino) {
            return Ok(true);
        }
        let home = caches.place_of(dir);
        // Our thread will need the root's permissions, and a wait for those is none for the kernel.
        caches.unheld(ino, self.client.stat(Ino::ROOT)).await?;
        let Some(steps) = caches.unheld(ino, self.steps_to(ino)).await? else { return Ok(false) };
        let Some((last @ (attr, name), above)) = steps.split_last() else { return Ok(true) };
        // Otherwise a rename of our own may have overtaken the answers.
        let is_unchanged = || {
            caches.is_at_rest(dir) && caches.place_of(dir) == home && caches.own_node(ino) == dir
        };
        if !is_unchanged() {
            return Ok(false);
        }
        caches.set_held(ino, true);
        steps.iter().for_each(|(attr, name)| caches.recognise(attr, name));
        if let Some((ancestor, _)) = above.iter().find(|it| self.must_move(it)) {
            caches.hold_behind(ino, ancestor.ino);
            return Ok(false);
        }
        if self.must_move(last) {
            let route: Route = steps.iter().map(|(it, _)| (it.ino, it.version)).collect();
            dead_ends.retain(|it| *it == route);
            // The kernel refuses to exchange a mount point.
            let may_exchange = dead_ends.len() < SAME_MOVE_TRIES;
            let outcome = match if may_exchange { self.spare_occupant(last).await? } else { None } {
                Some(outcome) => outcome,
                None if !is_unchanged() => Outcome::Refused,
                None => caches.make_move(dir, attr, path_along(above), Some(name.clone())).await,
            };
            match outcome {
                Outcome::Moved => {}
                Outcome::Refused => return Ok(false),
                Outcome::Unreached => {
                    dead_ends.push(route);
                    return (dead_ends.len() < 2 * SAME_MOVE_TRIES)
                        .then_some(false)
                        .ok_or(Errno::STALE);
                }
            }
        }
        // A lookup that was to confirm the old name makes the kernel drop whatever name the directory
        // has by then. `getcwd` fails until that is looked up again.
        if !caches.lookups_landed(ino).await {
            return Ok(false);
        }
        let is_found = caches.watch_thread(&[ino], caches.door.look_up(path_along(&steps))).await;
        Ok(is_found || !steps.iter().any(|step| self.is_in_motion(step)))
    }

    /// Whether the kernel may be behind on this name, so that a lookup would take it from a directory.
    pub(in crate::ops) fn is_in_motion(&self, step @ (dir, name): &(Attr, Name)) -> bool {
        self.must_move(step) || self.caches.is_renaming((self.caches.own_node(dir.parent), name))
    }

    pub(in crate::ops) fn must_move(&self, (dir, name): &(Attr, Name)) -> bool {
        self.caches.is_displaced(dir.ino, (self.caches.own_node(dir.parent), name))
            && self.caches.keeps_id(dir.ino)
    }

    /// The directories that have been moved away from a name since this lookup set out to confirm it.
    pub(in crate::ops) async fn overtaken_by(&self, request: &Request, name: &Name) -> Vec<Ino> {
        let leavers = self.caches.leavers((request.node, name));
        // Our own lookups of two names that were exchanged would set each other off.
        if leavers.is_empty() || self.caches.door.is_thread(request.pid) {
            return Vec::new();
        }
        if self.looks_up_anew(request).await { Vec::new() } else { leavers }
    }

    /// Whether this is our own thread's lookup, by which the kernel is to move what it has found.
    pub(in crate::ops) async fn is_to_move(
        &self,
        request: &Request,
        name: &Name,
        found: &Attr,
    ) -> bool {
        found.kind == Kind::Dir
            && self.caches.awaits_lookup(found.ino, request, name)
            && self.looks_up_anew(request).await
            && self.caches.awaits_lookup(found.ino, request, name)
    }

    pub(in crate::ops) async fn looks_up_anew(&self, request: &Request) -> bool {
        self.stack_of(request).await.is_some_and(|it| it.looks_up_anew())
    }

    pub(in crate::ops) async fn stack_of(&self, request: &Request) -> Option<Stack> {
        Box::pin(Stack::of_caller(self.host(), request.pid)).await
    }

    /// Call it before a directory is opened, or its permissions are checked.
    ///
    /// A spare id serves a walk, but loses its name at the next lookup. So a caller that would stay there
    /// waits for the move, now that it holds no lock, and is sent to walk its path again.
    pub(in crate::ops) async fn keep_out_of_spares(
        &self,
        request: &Request,
        opens: bool,
    ) -> Result {
        let is_spare = self.caches.is_spare(request.node);
        let is_last_try = self.refusals.may_be_last_try(request.pid);
        if !is_spare && !is_last_try {
            return Ok(());
        }
        let stack = self.stack_of(request).await;
        if stack.as_ref().is_some_and(Stack::enters_directory)
            && self.spares_from(request.node).any(|it| self.caches.is_entry_forbidden(it))
        {
            return Err(Errno::STALE);
        }
        if !stack.is_some_and(|it| if opens { it.opens_path() } else { it.enters_path() }) {
            return Ok(());
        }
        if is_last_try {
            self.refusals.end_call(request.pid);
            return Ok(());
        }
        Box::pin(self.await_own_ids(request)).await;
        Err(Errno::STALE)
    }

    /// This id and its ancestors, for as long as they are spares.
    fn spares_from(&self, dir: Node) -> impl Iterator<Item = Node> {
        let dirs = successors(Some(dir), |it| self.caches.parent_of(*it)).take(DEPTH_MAX);
        dirs.take_while(|it| self.caches.is_spare(*it))
    }

    /// Ends once a walk to this spare id would find the directory's own, if that can be had.
    async fn await_own_ids(&self, request: &Request) {
        let spares = self.spares_from(request.node);
        for ino in Vec::from_iter(spares.map(|it| self.caches.ino_of(it))) {
            // Only one id can have the name. If nobody is seen in the old one, the newcomer gets it.
            if !self.followed(ino, |_| false).await
                && !self.caches.workplaces().await.contains(&ino)
            {
                self.caches.set_abandoned(ino, self.caches.following(ino).is_some());
            }
        }
    }
}
