//! `ETXTBSY`: no file is both run and written.
//!
//! On one node Linux would see to that itself, but from 6.14 on not for a file under a permission mark such as the
//! [gate](baton_fuse_sys::gate). A program's file stays open, through the handle of its `execve`, for as
//! long as it runs.

use std::cell::RefCell;

use baton_client::Client;
use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::request::Request;
use baton_host::Map;
pub use baton_wire::token::Use;
use baton_wire::{Errno, Ino, fs::Attr};

use crate::ops::{Filesystem, Result};

pub fn use_of(flags: OpenFlags) -> Option<Use> {
    if flags.runs() { Some(Use::Run) } else { flags.writes().then_some(Use::Write) }
}

/// Fails if another node has the other use. Writing a file that nobody may run costs nothing.
pub async fn check_other_nodes(client: &Client, attr: &Attr, what: Option<Use>) -> Result {
    match what {
        // The leader must hear of each runner, even if the mode has changed since the kernel checked it.
        Some(what) if what == Use::Run || attr.mode & 0o111 != 0 => {
            Box::pin(client.check_use(attr.ino, what)).await
        }
        _ => Ok(()),
    }
}

/// The handles of each file that have each use.
#[derive(Default)]
pub struct Uses(RefCell<Map<(Ino, Use), Vec<u64>>>);

impl Uses {
    pub fn add(&self, ino: Ino, handle: u64, flags: OpenFlags) {
        if let Some(what) = use_of(flags) {
            self.0.borrow_mut().entry((ino, what)).or_default().push(handle);
        }
    }

    pub fn remove(&self, ino: Ino, handle: u64, flags: OpenFlags) {
        let mut uses = self.0.borrow_mut();
        if let Some(what) = use_of(flags)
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
        self.against(ino, what).map_or(Ok(()), |_| Err(Errno::TXTBSY))
    }

    fn against(&self, ino: Ino, what: Option<Use>) -> Option<Vec<u64>> {
        self.0.borrow().get(&(ino, what?.other())).cloned()
    }
}

impl Filesystem {
    /// Lets the handles go that have the other use, and have been closed already. The kernel sends a
    /// release in the background, and only after the handle's read-ahead.
    pub(in crate::ops) async fn await_releases(
        &self,
        request: &Request,
        ino: Ino,
        what: Option<Use>,
    ) {
        let Some(handles) = self.uses.against(ino, what) else { return };
        for handle in handles {
            self.page_reads.await_earlier(handle, request).await;
        }
        Box::pin(self.caches.door.pass_queue()).await;
    }

    pub(in crate::ops) async fn check_not_running(&self, request: &Request, ino: Ino) -> Result {
        self.await_releases(request, ino, Some(Use::Write)).await;
        self.uses.check(ino, Some(Use::Write))?;
        if self.uses.handles(ino, Use::Write).is_empty()
            && let Some(attr) = self.caches.with_inode(ino, |inode| *inode.told())
        {
            check_other_nodes(&self.client, &attr, Some(Use::Write)).await?;
        }
        Ok(())
    }

    pub async fn is_in_use(&self, ino: Ino, what: Use) -> bool {
        let handles = self.uses.handles(ino, what);
        if handles.is_empty() {
            return false;
        }
        for handle in handles {
            self.page_reads.await_present(handle).await;
        }
        self.caches.door.pass_queue().await;
        !self.uses.handles(ino, what).is_empty()
    }
}
