//! Keeping `sendfile` from reporting an old end of file once the window has ended.
//!
//! It compares its offset with the kernel's size, and asks nothing if that is the end. Other nodes
//! may soon lengthen the file without our hearing of it. So we give the kernel a size far beyond any
//! end. It must then send a read, which waits until we know the true size again.
//!
//! That would misplace appends, so files that are open for writing are left alone.

use std::rc::Rc;

use baton_wire::Ino;

use super::{Caches, Inode};

const FAR: u64 = 1 << 62;
/// No page is larger.
const PAGE_MAX: u64 = 64 << 10;

impl Caches {
    pub(super) fn inflate_sizes(self: &Rc<Self>) {
        // A program can still be reading at an earlier such size, and has that page locked. So each is
        // in a page beyond the last, and the clock takes it beyond those of earlier daemons too.
        let far = (FAR + self.host.now().0).max(self.farthest.get() + PAGE_MAX);
        self.farthest.set(far);
        let inodes = self.inodes.borrow();
        for (ino, _) in inodes.iter().filter(|(_, inode)| inode.is_only_read()) {
            if self.inflated.borrow_mut().insert(*ino) {
                self.host.spawn(self.clone().inflate(*ino, far));
            }
        }
    }

    /// The files that need a refresh, now that there is a window again.
    pub(super) fn take_inflated(&self) -> Vec<Ino> {
        self.inflated.borrow_mut().drain().collect()
    }

    async fn inflate(self: Rc<Self>, ino: Ino, far: u64) {
        // From here on no read ends early before the size has been confirmed anew. So unless that
        // has happened, no page has zeros that the larger size would uncover.
        let Some((doubt, padded_from)) = self.with_inode(ino, Inode::doubt_size) else { return };
        if let Some(from) = padded_from {
            self.purge_written(ino, from, 0).await;
        }
        let is_due = self.inflated.borrow().contains(&ino)
            && self.with_inode(ino, |inode| inode.may_inflate(doubt, far + 1)) == Some(true);
        if is_due {
            // Reads stop at the kernel's size, so none has that page locked, and this cannot wait for us.
            self.device.store_pages(ino, far, &[[0]]);
        }
    }
}
