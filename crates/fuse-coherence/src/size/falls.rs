//! Keeping the kernel from clearing bytes that a reader has counted on, as a knock lowers a file's size.
//!
//! Such a *fall* clears the rest of the new last page in place. A reader that saw the old size may be copying
//! from that page, or have put it into a pipe. So the page is purged first. But the file may have grown again
//! by then, and a read would bring the bytes back. So that read waits until the size has fallen.

use std::{ops::Range, rc::Rc};

use baton_host::race;
use baton_wire::{Errno, Ino, timing::PATIENCE};

use crate::{
    Caches, Inode,
    pages::{KNOCK_PATIENCE, size_refused},
};

/// What an inode records for this.
#[derive(Clone, Debug, Default)]
pub struct Falls {
    /// The size of each that is under way.
    sizes: Vec<u64>,
    /// The page in which this size ends has been purged, and has had no bytes beyond it since.
    pub(crate) purged_for: Option<u64>,
}

/// Keep it until the knock has returned.
pub(crate) struct Fall(Rc<Caches>, Ino, u64);

impl Drop for Fall {
    fn drop(&mut self) {
        self.0.with_inode(self.1, |Inode { falls, .. }| {
            falls.sizes.iter().position(|size| *size == self.2).map(|at| falls.sizes.remove(at))
        });
    }
}

impl Inode {
    /// The size from which a knock might now clear bytes that are in use. Pages that this mount owns were
    /// yielded to the truncation, and the knock's claim keeps the file from growing.
    fn next_fall(&self) -> Option<u64> {
        let size = self.next_knock();
        let is_within_page = !size.is_multiple_of(rustix::param::page_size() as u64);
        (self.is_paged && !self.owns_pages() && size < self.largest_size() && is_within_page)
            .then_some(size)
    }
}

impl Caches {
    /// Call it before a knock.
    pub(crate) async fn prepare_fall(self: &Rc<Self>, ino: Ino) -> Option<Fall> {
        let begin = |it: &mut Inode| it.next_fall().inspect(|size| it.falls.sizes.push(*size));
        let size = self.with_inode(ino, begin)??;
        let fall = Fall(self.clone(), ino, size);
        if !self.may_knock(ino) {
            // A held read of that page may be waiting for this knock. It has brought no bytes yet.
            let is_held = || self.has_held_read(ino, size..size + 1);
            let held = async {
                while !is_held() {
                    self.host.sleep(KNOCK_PATIENCE).await;
                }
            };
            if !is_held() {
                race(held, self.purge_stretches(ino, vec![(size, 1)]).1).await;
            }
            self.with_inode(ino, |inode| inode.falls.purged_for = Some(size));
        }
        Some(fall)
    }

    /// If not, the kernel must be made to discard the knock's reply.
    pub fn may_knock(&self, ino: Ino) -> bool {
        let is_unprepared =
            |it: &mut Inode| it.next_fall().is_some_and(|size| it.falls.purged_for != Some(size));
        self.with_inode(ino, is_unprepared) != Some(true)
    }

    /// The size of a fall that is under way, and would clear some of these bytes.
    pub fn fall_within(&self, ino: Ino, bytes: &Range<u64>) -> Option<u64> {
        let fall = |it: &mut Inode| it.next_fall().filter(|size| it.falls.sizes.contains(size));
        self.with_inode(ino, fall)?.filter(|size| bytes.contains(size))
    }

    /// Waits until there is none, or gives one whose size the kernel has.
    pub async fn await_fall(&self, ino: Ino, bytes: &Range<u64>) -> Result<Option<u64>, Errno> {
        let give_up = self.host.now() + PATIENCE;
        while let Some(size) = self.fall_within(ino, bytes) {
            match self.door.peek(ino).await {
                Some(seen) if seen.size <= size => return Ok(Some(size)),
                Some(_) if self.host.now() < give_up => self.host.sleep(KNOCK_PATIENCE).await,
                _ => return Err(size_refused(ino)),
            }
        }
        Ok(None)
    }

    /// Call it before a read brings these bytes into the page cache.
    pub fn bringing_bytes(&self, ino: Ino, bytes: &Range<u64>) {
        self.with_inode(ino, |it| it.falls.purged_for.take_if(|size| bytes.contains(size)));
    }
}
