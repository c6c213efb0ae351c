//! Making sure that the kernel checks a call against the mode and owner that we answer with.
//!
//! It checks against the inode, not the reply, and discards the reply if another one has landed
//! since it asked. That other one may be from before a `chmod` that had returned when the call began.
//! So once we know of new permissions no reply carries the old ones, and `GETATTR` waits until a
//! thread of ours has seen the new ones in the kernel.

use std::rc::Rc;

use baton_fuse_proto::request::Request;
use baton_wire::{
    Ino,
    fs::{Attr, Kind},
};

use crate::{Caches, STEP_LIMIT, inode::Permissions};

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

    pub fn must_push_permissions(&self, request: &Request) -> bool {
        self.with_inode(request.ino, |inode| inode.has_new_permissions) == Some(true)
            && !self.door.is_thread(request.pid)
    }

    /// It gives up if the inode is out of our reach, as a directory is that has been removed.
    pub async fn push_permissions(self: &Rc<Self>, ino: Ino) {
        let told = || self.with_inode(ino, |inode| *inode.told());
        let push = async {
            loop {
                let seen = match told()?.kind {
                    Kind::Dir => self.door.visit(self.path_of(self.own_node(ino))?).await,
                    _ => self.knock(ino).await,
                };
                let seen = seen.filter(|seen| seen.ino == ino)?;
                if seen.permissions == Permissions::of(&told()?) {
                    return Some(());
                }
            }
        };
        let _ = self.host.timeout(STEP_LIMIT, push).await;
        self.with_inode(ino, |inode| inode.has_new_permissions = false);
    }
}
