//! Keeping the kernel's own count of a file's names above zero for as long as the file has any.
//!
//! After an unlink, or a rename over a name, the kernel subtracts one from whatever count it has at
//! that moment, and at zero it refuses `link` without asking. But that count may lack another
//! node's link, or may already show the removal, or belong to a file that has since been moved
//! away. So from before the reply until the kernel has subtracted, it is told one name too many.
//! Those replies have no lifetime, so no `stat` shows them, and `GETATTR`, which one would, waits.
//!
//! If the kernel cannot be told in time, the call gives `EIO`, for which it subtracts nothing.

use std::rc::Rc;

use baton_fuse_proto::request::{Node, Request};
use baton_host::race;
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Name},
    timing::PATIENCE,
};

use crate::{Caches, STEP_LIMIT};

/// While it lives, no walk passes through these directories.
pub struct Closure<'a>(&'a Caches, Vec<Node>);

impl Drop for Closure<'_> {
    fn drop(&mut self) {
        self.1.iter().for_each(|dir| self.0.names.borrow_mut().reopen(*dir));
        self.0.progress.notify();
    }
}

impl Caches {
    /// The files that the kernel may have under a name that the caller is about to remove.
    pub fn files_at(&self, request: &Request, place: (Node, &Name)) -> Vec<Ino> {
        let found = self.nodes.borrow().found_by(request.pid, place);
        let cached = self.names.borrow().cached_meaning(place).filter(|e| e.kind != Kind::Dir);
        let mut files: Vec<_> = found.into_iter().chain(cached.map(|entry| entry.ino)).collect();
        files.dedup();
        files
    }

    /// For a change that has been made, and whose reply must wait. Other nodes will soon see it,
    /// and the kernel must not go on serving the old names meanwhile.
    pub fn close(&self, dirs: &[Node]) -> Closure<'_> {
        for dir in dirs {
            self.names.borrow_mut().close(*dir);
        }
        Closure(self, dirs.to_vec())
    }

    /// Raises the kernel's count for a file that has `links` names left, if that is known, and
    /// keeps it so until [`Self::end_overcounts`]. If false, the kernel must not be made to subtract.
    #[must_use]
    pub async fn overcount(self: &Rc<Self>, ino: Ino, links: Option<u32>) -> bool {
        self.with_inode(ino, |inode| links.inspect(|links| inode.set_links(*links)));
        self.overcounts.borrow_mut().push(ino);
        // A knock that lands makes void every reply that was on its way.
        let raise = async { while self.knock(ino).await.is_some_and(|seen| seen.links < 2) {} };
        // The knock may wait for a read that waits for the caller's locks.
        self.host.timeout(PATIENCE, raise).await.is_ok()
    }

    /// For a name that has been changed, though the kernel is to be given an error. No walk uses it afterwards.
    pub async fn withdraw_name(self: &Rc<Self>, (dir, name): (Node, &Name)) {
        let lease = self.names.borrow_mut().recalled_name(dir, name, self.host.now());
        self.evict(dir, Vec::from_iter(lease.map(|lease| (name.clone(), lease))));
        self.evicted_or_barred(dir).await;
    }

    /// Call it with the reply. The kernel has subtracted once the caller has moved on, or has let go of `dir`.
    pub fn end_overcounts(self: &Rc<Self>, files: Vec<Ino>, thread: u32, dir: Node) {
        if files.is_empty() {
            return;
        }
        let (caches, ticket) = (self.clone(), self.in_hand.borrow().ticket_of(thread));
        self.host.spawn(async move {
            // The lock may have passed to a call that is waiting for the true count.
            let moved_on = async {
                match ticket {
                    Some(ticket) => caches.landed(vec![ticket]).await,
                    None => caches.host.sleep(STEP_LIMIT).await,
                }
            };
            race(caches.pass_lock(dir), moved_on).await;
            for ino in files {
                let mut overcounts = caches.overcounts.borrow_mut();
                if let Some(at) = overcounts.iter().position(|it| *it == ino) {
                    overcounts.swap_remove(at);
                }
            }
            caches.progress.notify();
        });
    }

    pub fn is_overcounted(&self, ino: Ino) -> bool {
        self.overcounts.borrow().contains(&ino)
    }

    /// What to put into a reply to a lookup.
    pub fn as_counted(&self, attr: &Attr) -> Attr {
        let attr = self.with_newest_permissions(*attr);
        match self.is_overcounted(attr.ino) {
            true => Attr { nlink: attr.nlink.max(1).saturating_add(1), ..attr },
            false => attr,
        }
    }

    pub async fn counted_truly(&self, ino: Ino) {
        self.progress.until(|| !self.is_overcounted(ino)).await;
    }
}
