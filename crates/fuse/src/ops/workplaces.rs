//! Keeping `getcwd` right when another node moves a directory that a program works in.
//!
//! The kernel renames a directory when a lookup finds its id under another name. So a thread of ours
//! looks the new path up, and whichever lookup gets there first is given the old id. If the parent
//! has changed, the directory is first moved there under a hidden name, since that step can fail.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, rc::Rc, time::Duration};

use baton_host::{Task, race};
use baton_wire::{
    Ino,
    fs::{Attr, Name},
    timing::SURVEY_EVERY,
    token::Lasting,
};
use futures::{channel::oneshot, future::join_all};

use super::{
    Filesystem, Result,
    parents::{MOVE_LIMIT, RETRY_AFTER},
};
use crate::kernel::{request::Request, stack::Stack};

/// A walk through many moved directories makes do with one survey for this long.
const SURVEY_LASTS: Duration = Duration::from_millis(100);
/// How long a lookup may be held up. It shares its directory's lock, which the move may be waiting for.
const LOOKUP_LIMIT: Duration = Duration::from_secs(1);
const REVISIT_AFTER: Duration = Duration::from_millis(100);
const STALEMATE_AFTER: Duration = Duration::from_millis(100);

impl Filesystem {
    /// This makes up for pushes that were missed, and has the leaders remember to send the next.
    pub fn start_surveys(self: &Rc<Self>) -> Task {
        let filesystem = self.clone();
        self.host().spawn_owned(async move {
            loop {
                let doubted = filesystem.caches.workplaces_doubted();
                race(doubted, filesystem.host().sleep(SURVEY_EVERY)).await;
                filesystem.caches.survey(Duration::ZERO).await;
                filesystem.caches.survey_each_thread().await;
                let inos = filesystem.caches.workplaces();
                join_all(inos.into_iter().map(|ino| filesystem.follow(ino))).await;
            }
        })
    }

    /// Has other mounts follow our own move of this directory, while the kernel holds its locks for that.
    pub(super) async fn announce_move(&self, ino: Ino) {
        self.announcing.borrow_mut().insert(ino, self.host().now());
        self.client.push(ino, Lasting::Place).await;
        self.announcing.borrow_mut().remove(&ino);
    }

    /// Ends once following this directory seems to need the locks of a move of ours that is itself
    /// waiting for other mounts. In any ring of such waits, one is for a lower number than the waiter's
    /// own. So only that one is given up, and the other working directories are still moved in time.
    async fn stalemate(&self, ino: Ino) {
        loop {
            let began = self.host().now();
            self.host().sleep(STALEMATE_AFTER).await;
            if self.announcing.borrow().iter().any(|(own, since)| ino < *own && *since <= began) {
                return;
            }
        }
    }

    /// Ends once a move of ours is waiting for other mounts. Most directories that the kernel has are merely
    /// cached, and a stalemate over each would slow every mount that moves directories at the same time.
    async fn own_move_announced(&self) {
        while self.announcing.borrow().is_empty() {
            self.host().sleep(RETRY_AFTER).await;
        }
    }

    /// Another mount has moved this directory.
    pub async fn push_place(self: &Rc<Self>, ino: Ino) {
        if self.caches.with_inode(ino, |_| ()).is_none() {
            return;
        }
        self.caches.survey(Duration::ZERO).await;
        // Even if nobody works there yet: a `chdir` may have found it under its old name.
        let Some(claim) = self.caches.claim(ino) else { return };
        let (filesystem, (done, is_done)) = (self.clone(), oneshot::channel());
        self.host().spawn(async move {
            filesystem.follow(ino).await;
            let _ = done.send(());
            filesystem.host().sleep(REVISIT_AFTER).await;
            filesystem.follow(ino).await;
            drop(claim);
        });
        if self.caches.is_workplace(ino) {
            race(is_done, self.stalemate(ino)).await;
        } else {
            race(is_done, self.own_move_announced()).await;
        }
    }

    /// A lookup has found a directory that the kernel has elsewhere. Gives what to answer it with.
    pub(super) async fn look_up_displaced(
        &self,
        request: &Request,
        name: &Name,
        dir: Attr,
    ) -> Result<Option<Attr>> {
        let keeps_id = || self.caches.keeps_id(dir.ino, Some(request.pid));
        if !(keeps_id() && self.caches.door.is_thread(request.pid)) {
            let _ = self.host().timeout(LOOKUP_LIMIT, self.caches.survey(SURVEY_LASTS)).await;
        }
        // Any other lookup gets a spare id. If it was to confirm a name, a fresh one follows.
        if !keeps_id()
            || !Stack::of_caller(self.host(), request.pid)
                .await
                .is_some_and(|it| it.looks_up_afresh())
        {
            return Ok(Some(dir));
        }
        let prepare = async {
            self.move_to_parent(dir.ino).await?;
            // A late reply for the old name would move it back, or give the new name an unrecorded lifetime.
            self.caches.all_landed().await;
            Result::Ok(())
        };
        let is_prepared = self.host().timeout(LOOKUP_LIMIT, prepare).await == Ok(Ok(()));
        let found = self.client.lookup(request.ino, name).await?;
        if is_prepared && found.is_some_and(|it| it.ino == dir.ino) {
            self.caches.rehome(dir.ino, (request.node, name));
        }
        Ok(found)
    }

    async fn follow(&self, ino: Ino) {
        let follow = async {
            while !self.try_to_place(ino).await? {
                self.host().sleep(RETRY_AFTER).await;
            }
            Result::Ok(())
        };
        if self.host().timeout(MOVE_LIMIT, follow).await != Ok(Ok(())) {
            self.caches.give_up_workplace(ino);
        }
    }

    /// True if nothing is left to do.
    async fn try_to_place(&self, ino: Ino) -> Result<bool> {
        self.caches.at_rest(self.caches.own_node(ino)).await;
        let attr = self.client.stat(ino).await?;
        if attr.nlink == 0 {
            return Ok(true);
        }
        let Some(name) = self.name_of(&attr).await? else { return Ok(false) };
        let is_displaced =
            || self.caches.is_displaced(ino, (self.caches.own_node(attr.parent), &name));
        if is_displaced() {
            self.move_to_parent(ino).await?;
        }
        // Even if it is in its place. A lookup of the old name that ends just after the move makes the
        // kernel drop the new one, and `getcwd` then fails until that is looked up again.
        if let Some(path) = self.path_to(attr.parent).await? {
            self.caches.door.visit(path.join(OsStr::from_bytes(&name.0))).await;
        }
        Ok(!is_displaced())
    }

    /// Ends once the kernel has the directory somewhere in its parent.
    async fn move_to_parent(&self, ino: Ino) -> Result {
        loop {
            let dir = self.caches.own_node(ino);
            self.caches.at_rest(dir).await;
            let place = self.caches.place_of(dir);
            let attr = self.client.stat(ino).await?;
            let is_there = || self.caches.rests_in(ino, self.caches.own_node(attr.parent));
            let is_held = self.caches.with_inode(ino, |inode| inode.own_lookups > 0) == Some(true);
            if is_there() || !is_held || attr.nlink == 0 {
                return Ok(());
            }
            let path = self.path_to(attr.parent).await?;
            // Otherwise a rename of our own may be the reason.
            let is_unchanged = self.caches.is_at_rest(dir) && self.caches.place_of(dir) == place;
            if let Some(path) = path.filter(|_| is_unchanged && !is_there()) {
                self.caches.start_move(dir, &attr, path);
            }
            self.host().sleep(RETRY_AFTER).await;
        }
    }
}
