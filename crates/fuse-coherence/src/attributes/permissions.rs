//! Making sure that the kernel checks a call against the mode and owner that we answer with.
//!
//! It checks against the inode, not the reply, and discards the reply if another one has landed
//! since it asked. That other one may be from before a `chmod` that had returned when the call began.
//! So once we know of new permissions no reply carries the old ones, and `GETATTR` waits until a
//! thread of ours has seen the new ones in the kernel.

use std::{rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request};
use baton_wire::{
    Ino,
    fs::{Attr, Kind},
};
use futures::future::OptionFuture;

use crate::{Caches, Inode, inode::Permissions};

const RETRY_AFTER: Duration = Duration::from_millis(1);

impl Caches {
    /// What to put into a reply, instead of attributes that newer ones may have overtaken.
    pub fn with_newest_permissions(&self, attr: Attr) -> Attr {
        match self.with_inode(attr.ino, |inode| *inode.told()) {
            Some(Attr { mode, uid, gid, version, .. }) if version > attr.version => {
                Attr { mode, uid, gid, ..attr }
            }
            _ => attr,
        }
    }

    /// Whether the kernel is known to have this mode and these owners.
    pub fn has_permissions_of(&self, attr: &Attr) -> bool {
        let has = |it: &mut Inode| {
            !it.has_new_permissions && Permissions::of(it.told()) == Permissions::of(attr)
        };
        self.with_inode(attr.ino, has) == Some(true)
    }

    /// Whether the change that has the directory locked may have been checked by older permissions than the
    /// kernel has now. The next to get that lock is checked afresh.
    pub fn take_outdated_check(&self, dir: Ino) -> bool {
        self.with_inode(dir, |it| std::mem::take(&mut it.may_have_outdated_check)) == Some(true)
    }

    /// Nothing is recorded of what the kernel has under a spare id.
    pub fn must_push_permissions(&self, request: &Request) -> bool {
        let is_new = self.with_inode(request.ino, |inode| inode.has_new_permissions) == Some(true);
        (is_new || self.is_spare(request.node) && self.door.can_open_inodes())
            && !self.door.is_thread(request.pid)
            && self.door.errand(request.pid).is_none()
    }

    pub async fn push_new_permissions(self: Rc<Self>, ino: Ino, limit: Duration) {
        if self.with_inode(ino, |inode| inode.has_new_permissions) == Some(true) {
            self.push_permissions(ino.into(), limit).await;
        }
    }

    /// False if the kernel may still have older permissions under this id when the time is up.
    pub async fn push_permissions(self: &Rc<Self>, node: Node, limit: Duration) -> bool {
        let ino = self.ino_of(node);
        let told = || self.with_inode(ino, |inode| *inode.told());
        let push = async {
            while let Some(attr) = told() {
                match self.fetch_permissions(node, &attr).await {
                    // A trial node reaches a directory only by its path, which it may have lost.
                    None if !self.door.can_open_inodes() => break,
                    seen if seen == told().as_ref().map(Permissions::of) => break,
                    _ => self.host.sleep(RETRY_AFTER).await,
                }
            }
            if !self.is_spare(node) {
                self.with_inode(ino, |inode| inode.has_new_permissions = false);
            }
        };
        self.host.timeout(limit, push).await.is_ok()
    }

    /// Has the kernel ask for the attributes, and gives what it has afterwards.
    async fn fetch_permissions(self: &Rc<Self>, node: Node, attr: &Attr) -> Option<Permissions> {
        let seen = if attr.kind != Kind::Dir && !self.is_spare(node) {
            self.knock(attr.ino).await
        } else if self.door.can_open_inodes() {
            // A walk could need a lock that the caller has.
            self.door.visit_id(node).await
        } else {
            let visit = self.path_of(node).map(|path| self.door.visit(path));
            let seen = OptionFuture::from(visit).await.flatten();
            seen.filter(|it| it.ino == attr.ino && self.following(attr.ino).is_none())
        };
        Some(seen?.permissions)
    }
}
