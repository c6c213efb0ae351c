//! Keeping a gateway's pages and sizes as new as the attributes that its kernel is given.
//!
//! The NFS server goes through that cache. Past it, its writes would come a page at a time, and from Linux 6.5 its
//! reads would use it all the same. The server reads for a file's owner without asking for attributes, so
//! opens and locks bring the cache up to date too.

use std::cell::{Cell, RefCell};

use baton_fuse_coherence::Ends;
use baton_fuse_proto::request::Request;
use baton_host::Map;
use baton_wire::{Errno, Ino, fs::Attr};

use super::server::{Server, later_or};
use crate::ops::Result;

#[derive(Clone, Copy)]
struct Cached {
    /// No page is older than this version of the content.
    version: u64,
    /// The largest that the kernel may have from us.
    size: u64,
    /// Where the kernel may take the file to end.
    ends: Ends,
    /// The keeper has seen the kernel take the file's size. Until then it may have one from before the first open.
    is_size_sure: bool,
}

#[derive(Default)]
pub struct Pages {
    files: RefCell<Map<Ino, Cached>>,
    /// If not, a file that is not listed has no pages.
    is_inherited: Cell<bool>,
}

impl Pages {
    pub fn inherit(&self, open: impl Iterator<Item = Ino>) {
        self.is_inherited.set(true);
        let unknown = Cached { version: 0, size: 0, ends: Ends::ANYWHERE, is_size_sure: false };
        self.files.replace(open.map(|ino| (ino, unknown)).collect());
    }

    pub fn note_open(&self, attr: &Attr) {
        let version = if self.is_inherited.get() { 0 } else { attr.content_version };
        let (size, ends) = (attr.size, Ends::at(attr.size));
        let cached = Cached { version, size, ends, is_size_sure: false };
        self.files.borrow_mut().entry(attr.ino).or_insert(cached);
    }

    /// A reply is about to carry these attributes.
    pub fn note_size(&self, attr: &Attr) {
        self.update(attr.ino, |it| it.ends.told(attr.size));
    }

    /// The kernel is about to raise its size to this, if that is lower.
    pub fn note_growth(&self, ino: Ino, end: u64) {
        self.update(ino, |it| it.ends.raised(end));
    }

    pub fn may_end_at(&self, ino: Ino, offset: u64) -> bool {
        self.files.borrow().get(&ino).is_none_or(|it| it.ends.include(offset))
    }

    pub fn may_reach_beyond(&self, ino: Ino, end: u64) -> bool {
        self.files.borrow().get(&ino).is_some_and(|it| it.size > end)
    }

    fn update<T>(&self, ino: Ino, change: impl FnOnce(&mut Cached) -> T) -> Option<T> {
        self.files.borrow_mut().get_mut(&ino).map(change)
    }
}

impl Server {
    /// The kernel has given up a reference, which need not be its last.
    pub(super) fn forget(&self, ino: Ino) {
        if self.pages.files.borrow().contains_key(&ino) && !self.device.drop_attr(ino.into()) {
            self.pages.files.borrow_mut().remove(&ino);
        }
    }

    /// For a call after which the kernel may use its pages and its size without asking.
    pub(super) async fn catch_up(&self, request: &Request) -> Result {
        let attr = self.client.stat_for_read(request.ino).await?;
        self.pages.update(attr.ino, |it| it.version = if it.is_size_sure { it.version } else { 0 });
        self.refresh(request, &attr).await
    }

    /// Call it just before answering with these attributes. The kernel's own check goes by the size and mtime, which
    /// a change can leave as they were. And it discards a reply that another has crossed, even an older one.
    pub(super) async fn refresh(&self, request: &Request, attr: &Attr) -> Result {
        let (ino, version, size) = (attr.ino, attr.content_version, attr.size);
        let are_old = self.pages.update(ino, |it| {
            it.size = it.size.max(size);
            it.ends.told(size);
            it.version < version
        });
        if are_old == Some(true) {
            if self.keeper.has_sent(request) {
                return Ok(());
            }
            // Reads that are under way have their pages locked, and any that begin later see this version.
            Box::pin(self.keeper.refresh(&self.scope.entry(attr))).await.map_err(|error| {
                tracing::warn!(%ino, %error, "the export's keeper has not refreshed the file");
                later_or(request, Errno::IO)
            })?;
            self.pages.update(ino, |it| it.is_size_sure = true);
        }
        self.pages.update(ino, |it| match it.version <= version {
            true => (it.version, it.size) = (version, size),
            false => it.size = it.size.max(size),
        });
        Ok(())
    }
}
