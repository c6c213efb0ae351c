//! Finding where another node has moved a directory that a walk is in, for `cache::parents`.

use std::{
    ffi::OsStr,
    iter::successors,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Duration,
};

use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::{caller, stack::Stack};
use baton_host::Set;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Entry, Name},
};
use futures::FutureExt;

use crate::ops::{Filesystem, Result};

/// The kernel moves nothing while any rename between directories is under way on this mount.
const MOVE_LIMIT: Duration = Duration::from_secs(5);
/// Such a rename, or our own questions on the way, may be waiting for a node that has failed. That
/// takes up to 30 s. It is less than the time for which a call's second try is expected.
const WALK_LIMIT: Duration = Duration::from_secs(45);
pub(in crate::ops) const RETRY_AFTER: Duration = Duration::from_millis(1);
/// Each step of a walk looks at no more ancestors than this, so that a deep walk takes linear time.
const GLANCE_MAX: usize = 32;
/// How often the same move is tried. An attempt waits for locks by itself, so one that keeps
/// failing cannot reach the new parent.
pub(in crate::ops) const SAME_MOVE_TRIES: usize = 3;
/// No path can name more directories than this.
pub(in crate::ops) const DEPTH_MAX: usize = libc::PATH_MAX as usize / 2;

impl Filesystem {
    /// Ends once `..` leads to the directory's parent, if the caller may be about to take it.
    pub(in crate::ops) async fn follow_move(&self, request: &Request) -> Result {
        let stack = Stack::of_caller(self.host(), request.pid).await;
        let is_walking = stack.as_ref().is_none_or(Stack::is_walking);
        if self.caches.door.is_thread(request.pid) || !is_walking {
            return Ok(());
        }
        let follow = async {
            while !self.try_to_follow(request, request.node, |_| true).await? {
                self.host().sleep(RETRY_AFTER).await;
            }
            Ok(())
        };
        // A caller with a lock may itself be what keeps the kernel from moving anything. `ESTALE` makes it
        // let go and try once more, but a second would tell the program that its directory has been removed.
        // Any other caller just waits, and keeps that one try for a race that it may yet lose.
        let limit = if stack.is_some_and(|it| it.walks_without_locks()) {
            WALK_LIMIT
        } else if self.refusals.may_be_last_try(request.pid) {
            2 * MOVE_LIMIT
        } else {
            return self.host().timeout(MOVE_LIMIT, follow).await.unwrap_or(Err(Errno::STALE));
        };
        self.host().timeout(limit, follow).await.unwrap_or_else(|_| {
            tracing::warn!(ino = %request.ino, "EIO: could not follow a directory's move in time");
            Err(Errno::IO)
        })
    }

    /// Whether another node may have moved a directory that the kernel has above this one.
    pub(in crate::ops) fn doubts_ancestors(&self, dir: Node) -> bool {
        let ancestors = successors(self.caches.parent_of(dir), |it| self.caches.parent_of(*it));
        ancestors.enumerate().any(|(step, it)| step == GLANCE_MAX || !self.is_vouched_for(it))
    }

    /// The kernel refuses by itself to move a directory below itself, or over one of its ancestors. It goes
    /// by its own tree, also above the directory where the walk began. So a rename has that put right.
    ///
    /// If that takes long or fails, the rename goes on, and is given spare ids for the ancestors that may be false.
    pub(in crate::ops) async fn follow_ancestors(&self, request: &Request) {
        let stack = Stack::of_caller(self.host(), request.pid).await;
        if !stack.is_some_and(|it| it.is_in_rename() && it.walks_without_locks()) {
            return;
        }
        let follow = async {
            let mut tried = Vec::new();
            while !self.try_to_follow_ancestors(request, &mut tried).await? {
                self.host().sleep(RETRY_AFTER).await;
            }
            Result::Ok(())
        };
        let outcome = self.host().timeout(MOVE_LIMIT, follow).await;
        if outcome.is_err() {
            tracing::warn!(ino = %request.ino, "a rename goes on before an ancestor's move is followed");
        }
        // For a chrooted caller no retired id is moved.
        if outcome.is_err()
            || outcome.is_ok_and(|it| it == Err(Errno::STALE)) && caller::is_chrooted(request.pid)
        {
            self.strays.borrow_mut().insert(request.node);
            self.expire_ancestors(request.node);
        }
    }

    /// Whether this is such a rename's lookup of a former ancestor, which the kernel must not know again.
    pub(in crate::ops) async fn is_false_ancestor(
        &self,
        request: &Request,
        found: Ino,
    ) -> Result<bool> {
        let is_above =
            |dir: &Node| self.ancestors(*dir).any(|it| it == self.caches.own_node(found));
        let Some(dir) = self.strays.borrow().iter().copied().find(is_above) else {
            return Ok(false);
        };
        if !self
            .stack_of(request)
            .await
            .is_some_and(|it| it.is_in_rename() && it.looks_up_name_to_change())
        {
            return Ok(false);
        }
        let steps = match self.steps_to(self.caches.ino_of(dir)).await {
            // It has been removed, which is no reason to refuse a rename above it.
            Err(Errno::STALE) => None,
            steps => steps?,
        };
        Ok(steps.is_some_and(|steps| steps.iter().all(|(it, _)| it.ino != found)))
    }

    /// To open a directory by its id ends its name's lifetime, with no lock.
    fn expire_ancestors(&self, dir: Node) {
        self.ancestors(dir).for_each(|it| drop(self.caches.door.open_inode(it)));
    }

    /// The directories under which the kernel last had this one.
    fn ancestors(&self, dir: Node) -> impl Iterator<Item = Node> {
        successors(Some(dir), |it| self.caches.last_parent_of(*it)).skip(1).take(DEPTH_MAX)
    }

    pub(in crate::ops) fn forget_followed_strays(&self) {
        let may_be_astray = |dir| {
            self.caches.is_spare(dir) || self.caches.following(self.caches.ino_of(dir)).is_some()
        };
        self.strays.borrow_mut().retain(|dir| self.ancestors(*dir).any(may_be_astray));
    }

    /// True if nothing is left to do. Each attempt starts from the caller's directory: the kernel
    /// forgets an ancestor from which that has been moved away meanwhile, and could never move it.
    async fn try_to_follow_ancestors(
        &self,
        request: &Request,
        tried: &mut Vec<(Node, PathBuf)>,
    ) -> Result<bool> {
        // Records of different ages may form a ring.
        let (mut dir, mut seen) = (request.node, Set::default());
        while let Some(parent) = self.caches.parent_of(dir).filter(|it| seen.insert(*it)) {
            dir = parent;
            // An id that the kernel has forgotten stands for no inode, and no shard would answer for it.
            if self.caches.with_inode(self.caches.ino_of(dir), |_| ()).is_none() {
                break;
            }
            let is_worth_trying = |path: &Path| {
                let attempt = (dir, path.to_owned());
                let failures = tried.iter().filter(|it| **it == attempt).count();
                tried.push(attempt);
                failures < SAME_MOVE_TRIES
            };
            if !self.is_vouched_for(dir)
                && !self.try_to_follow(request, dir, is_worth_trying).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a token shows that the kernel has the directory in its true parent.
    fn is_vouched_for(&self, dir: Node) -> bool {
        let ino = self.caches.ino_of(dir);
        let has_name = |(parent, name)| {
            self.client.trust_name(self.caches.ino_of(parent), &name, Some(ino)).is_some()
        };
        ino == Ino::ROOT
            || self.caches.place_of(dir).is_some_and(has_name)
            || self.client.cached_attr(ino).is_some_and(|it| !self.caches.is_astray(dir, &it))
    }

    /// True if nothing is left to do, or a move into the parent at that path is not worth trying.
    async fn try_to_follow(
        &self,
        request: &Request,
        dir: Node,
        is_worth_trying: impl FnOnce(&Path) -> bool,
    ) -> Result<bool> {
        // Before any wait, in which the kernel may forget an ancestor's id.
        let ino = self.caches.ino_of(dir);
        self.caches.at_rest(dir).await;
        let place = self.caches.place_of(dir);
        let attr = self.client.stat(ino).await?;
        if !self.caches.is_astray(dir, &attr) {
            return Ok(true);
        }
        if !self.caches.is_spare(dir) && self.caches.keeps_id(ino) {
            self.caches.follow_for_walk(ino);
            return Ok(false);
        }
        let path = match self.steps_to(attr.parent).await {
            // It has been moved on, and that parent removed.
            Err(Errno::STALE) => None,
            steps => steps?.map(|steps| path_along(&steps)),
        };
        // Otherwise a rename of our own may be the reason.
        let is_unchanged = self.caches.is_at_rest(dir) && self.caches.place_of(dir) == place;
        if let Some(path) = path.filter(|_| is_unchanged && self.caches.is_astray(dir, &attr)) {
            // The path may lead to another id for its root, at which `..` would not stop.
            if caller::is_chrooted(request.pid) {
                return Err(Errno::STALE);
            }
            if !is_worth_trying(&path) {
                return Ok(true);
            }
            self.host().spawn(self.caches.make_move(dir, &attr, path, None).map(drop));
        }
        Ok(false)
    }

    /// Each directory on the way down from the root to this one, with its name. `None` if that has changed
    /// meanwhile, and `ESTALE` if the directory has been removed, or lies too deep for any path.
    pub(in crate::ops) async fn steps_to(&self, mut dir: Ino) -> Result<Option<Vec<(Attr, Name)>>> {
        let mut steps = Vec::new();
        while dir != Ino::ROOT {
            let attr = match self.client.stat(dir).await {
                Ok(Attr { nlink: 0, .. }) | Err(Errno::STALE) if !steps.is_empty() => {
                    return Ok(None);
                }
                Ok(Attr { nlink: 0, .. }) => return Err(Errno::STALE),
                attr => attr?,
            };
            match self.name_of(&attr).await {
                Ok(Some(name)) if steps.len() < DEPTH_MAX => steps.push((attr, name)),
                Ok(Some(_)) => return Err(Errno::STALE),
                Ok(None) | Err(Errno::STALE) => return Ok(None),
                Err(error) => return Err(error),
            }
            dir = attr.parent;
        }
        steps.reverse();
        Ok(Some(steps))
    }

    /// Not by a lookup, which would wait if the name now meant a file that a dead node was writing.
    pub(in crate::ops) async fn has_name(
        &self,
        parent: Ino,
        name: &Name,
        dir: Ino,
    ) -> Result<bool> {
        if self.client.knows_name(parent, name) {
            return Ok(self.client.trust_name(parent, name, Some(dir)).is_some());
        }
        Ok(self.entry_at(parent, name).await?.is_some_and(|it| it.ino == dir))
    }

    pub(in crate::ops) async fn entry_at(&self, parent: Ino, name: &Name) -> Result<Option<Entry>> {
        let listing = self.client.list(parent, name.cookie() - 1).await?;
        Ok(listing.entries.iter().find(|(it, _)| it == name).map(|(_, entry)| *entry))
    }

    async fn name_of(&self, dir: &Attr) -> Result<Option<Name>> {
        if let Some((_, name)) = self.caches.place_of(self.caches.own_node(dir.ino))
            && self.has_name(dir.parent, &name, dir.ino).await?
        {
            return Ok(Some(name));
        }
        let mut after = 0;
        loop {
            let listing = self.client.list(dir.parent, after).await?;
            let found = listing.entries.iter().find(|(_, entry)| entry.ino == dir.ino);
            match listing.entries.last() {
                Some((name, _)) if found.is_none() && !listing.last => after = name.cookie(),
                _ => return Ok(found.map(|(name, _)| name.clone())),
            }
        }
    }

    /// The directory's parent, if a token shows that it still has the name by which the kernel knows it.
    pub(in crate::ops) fn vouched_parent(&self, request: &Request) -> Option<Ino> {
        if request.ino == Ino::ROOT {
            return Some(Ino::ROOT);
        }
        let (parent, name) = self.caches.place_of(request.node)?;
        let parent = self.caches.ino_of(parent);
        if !self.client.knows_name(parent, &name) {
            // Nothing else would ask for that token, if this is a working directory.
            let client = self.client.clone();
            self.host().spawn(async move { _ = client.lookup(parent, &name).await });
            return None;
        }
        self.client.trust_name(parent, &name, Some(request.ino)).map(|_| parent)
    }
}

pub(in crate::ops) fn path_along(steps: &[(Attr, Name)]) -> PathBuf {
    steps.iter().map(|(_, name)| OsStr::from_bytes(&name.0)).collect()
}
