//! `ETXTBSY`: no file is both run and written on one node.
//!
//! Linux would see to that itself, but from 6.14 on not for a file under a permission mark such as the
//! [gate](baton_fuse_sys::gate). A program's file stays open, through the handle of its `execve`, for as
//! long as it runs.

use std::cell::RefCell;

use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::request::Request;
use baton_host::Map;
use baton_wire::{Errno, Ino};

use super::{Filesystem, Result};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Use {
    Run,
    Write,
}

impl Use {
    pub fn of(flags: OpenFlags) -> Option<Self> {
        if flags.runs() { Some(Self::Run) } else { flags.writes().then_some(Self::Write) }
    }
}

/// The handles of each file that have each use.
#[derive(Default)]
pub struct Uses(RefCell<Map<(Ino, Use), Vec<u64>>>);

impl Uses {
    pub fn add(&self, ino: Ino, handle: u64, flags: OpenFlags) {
        if let Some(what) = Use::of(flags) {
            self.0.borrow_mut().entry((ino, what)).or_default().push(handle);
        }
    }

    pub fn remove(&self, ino: Ino, handle: u64, flags: OpenFlags) {
        let mut uses = self.0.borrow_mut();
        if let Some(what) = Use::of(flags)
            && let Some(handles) = uses.get_mut(&(ino, what))
        {
            handles.retain(|it| *it != handle);
            if handles.is_empty() {
                uses.remove(&(ino, what));
            }
        }
    }

    pub fn handles(&self, ino: Ino, what: Use) -> Vec<u64> {
        self.0.borrow().get(&(ino, what)).cloned().unwrap_or_default()
    }

    /// Fails if the file has the other use. Await nothing between this and counting a new handle.
    pub fn check(&self, ino: Ino, what: Option<Use>) -> Result {
        self.against(ino, what).map_or(Ok(()), |_| Err(Errno(libc::ETXTBSY)))
    }

    fn against(&self, ino: Ino, what: Option<Use>) -> Option<Vec<u64>> {
        let other = if what? == Use::Run { Use::Write } else { Use::Run };
        self.0.borrow().get(&(ino, other)).cloned()
    }
}

impl Filesystem {
    /// Lets the handles go that have the other use, and have been closed already. The kernel sends a
    /// release in the background, and only after the handle's read-ahead.
    pub(super) async fn await_releases(&self, request: &Request, ino: Ino, what: Option<Use>) {
        let Some(handles) = self.uses.against(ino, what) else { return };
        for handle in handles {
            self.page_reads.await_earlier(handle, request).await;
        }
        Box::pin(self.caches.door.pass_queue()).await;
    }

    pub(super) async fn check_not_running(&self, request: &Request, ino: Ino) -> Result {
        self.await_releases(request, ino, Some(Use::Write)).await;
        self.uses.check(ino, Some(Use::Write))
    }
}
