//! Keeping the kernel from showing an old access control list (K11).
//!
//! It keeps one until it next gets or drops the attributes. A check of permissions makes sure of those first, but
//! `getxattr` does not, so a list outlasts the window if nothing of ours can run. The kernel does not keep a list
//! that it was made to forget while asking for it. So it is made to, before each reply.

use std::{os::fd::OwnedFd, rc::Rc, sync::Arc, time::Duration};

use baton_fuse_proto::request::{Node, Request};
use rustix::process::{Resource, getrlimit};

use crate::Caches;

/// The share of our descriptors that may be pinned.
const PINNED_ONE_IN: u64 = 16;
/// How long a reply waits for a thread of ours, to save the lifetime of the attributes.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Lists {
    /// A list may stay beside a lifetime, and is dropped with that, or when the window ends.
    may_be_cached: bool,
    /// Its clones count what is pinned.
    pins: Rc<()>,
}

impl Lists {
    fn has_room(&self) -> bool {
        let limit = getrlimit(Resource::Nofile).current;
        limit.is_none_or(|limit| (Rc::strong_count(&self.pins) as u64) < limit / PINNED_ONE_IN)
    }
}

/// A directory that is held until its lifetime ends, since each opening by id expires its name.
pub(super) struct Pinned {
    inode: Arc<OwnedFd>,
    _count: Rc<()>,
}

impl Caches {
    pub fn allow_cached_lists(&self, may_be_cached: bool) {
        self.attributes.borrow_mut().lists.may_be_cached = may_be_cached;
    }

    /// Keeps the kernel from caching the list that it is asking for, and leaves a directory its lifetime.
    /// If false, that is left to [`Self::telling_list`].
    pub async fn forget_lists(&self, request: &Request) -> bool {
        let Some(inode) = self.pin(request) else { return false };
        matches!(self.host.timeout(PATIENCE, self.door.forget_lists(inode)).await, Ok(true))
    }

    /// Not a file, whose eviction would have to wait.
    fn pin(&self, request: &Request) -> Option<OwnedFd> {
        let is_worth_it = self.renewer.keeps_open && self.has_lifetime(request.ino);
        let attributes = &mut *self.attributes.borrow_mut();
        let (lifetime, lists) = (attributes.lifetimes.get_mut(&request.ino)?, &attributes.lists);
        if lists.may_be_cached
            || !is_worth_it
            || !lifetime.is_directory
            || lifetime.node != request.node
        {
            return None;
        }
        if lifetime.pinned.is_none() && lists.has_room() {
            let inode = self.door.open_inode(request.node)?;
            lifetime.pinned = Some(Pinned { inode, _count: lists.pins.clone() });
        }
        lifetime.pinned.as_ref()?.inode.try_clone().ok()
    }

    /// Call it before a reply that carries a list, or says that there is none. Dropping the attributes drops
    /// the lists too, but masks any lifetime.
    pub fn telling_list(&self, request: &Request, has_token: bool) {
        let may_be_cached = self.attributes.borrow().lists.may_be_cached;
        if may_be_cached
            && !self.renewer.is_thread(request.pid)
            && !self.door.is_thread(request.pid)
        {
            self.with_inode(request.ino, |inode| inode.demand.is_list_used = true);
        }
        if !may_be_cached
            || !has_token
            || !self.has_lifetime(request.ino)
            || self.is_spare(request.node)
        {
            self.device.drop_attr(request.node);
        }
    }

    pub(crate) fn is_list_used(&self, node: Node) -> bool {
        self.with_inode(self.ino_of(node), |inode| inode.demand.is_list_used) == Some(true)
    }
}
