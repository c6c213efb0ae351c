//! The open files whose sizes the kernel may have wrong, because other nodes have gone on without us.
//!
//! They may do that once a window ends that has no successor, or in which we have not caught up with a
//! notice. So each open file is then *doubted* until it has been refreshed. The supervisor knows when the
//! oldest doubt falls due, and has the [gate](crate::kernel::gate) shut from then until the last has gone.

use std::ops::Range;

use baton_host::{Map, Set, Time};
use baton_wire::Ino;

use super::{Caches, Tick};

#[derive(Default)]
pub struct Doubts {
    files: Map<Ino, Doubt>,
    /// When other nodes stop waiting for us. It stands until no file is doubted.
    due: Option<Time>,
    /// The open files for which a refresh has replaced a doubted size by another. The range has the bytes
    /// that the latest lapse has hidden.
    moved: Map<Ino, Range<u64>>,
    /// The open files to which a program here appends.
    appended: Set<Ino>,
}

struct Doubt {
    since: Tick,
    /// The least and the most that the kernel's size may be.
    sizes: (u64, u64),
}

impl Caches {
    /// The council has counted a window that ends then.
    pub(super) fn heard(&self, until: Time) {
        if !self.is_in_touch() {
            self.doubt_open_files(|_| true);
        }
        self.watch.borrow().renewed(until);
    }

    /// No leader may be refreshing these files any more. It goes on without us when the present window
    /// ends, however many renewals follow.
    pub(super) fn doubt_open_files(&self, concerns: impl Fn(Ino) -> bool) {
        let (since, watch, mut doubts) =
            (self.tick(), self.watch.borrow(), self.doubts.borrow_mut());
        for (ino, inode) in self.inodes.borrow().iter() {
            if inode.handles > 0 && concerns(*ino) {
                let sizes = (inode.least_size(), inode.largest_size());
                doubts.files.entry(*ino).or_insert(Doubt { since, sizes }).since = since;
                watch.doubt_from(Some(*doubts.due.get_or_insert(watch.heard_until())));
            }
        }
        self.doubts_changed.notify();
    }

    /// A refresh that began then has succeeded.
    pub fn vouch_for_size(&self, ino: Ino, began: Tick) {
        let Some(&Doubt { since, sizes }) = self.doubts.borrow().files.get(&ino) else { return };
        if began <= since {
            return;
        }
        let size = self.with_inode(ino, |inode| inode.told().size).unwrap_or_default();
        let mut doubts = self.doubts.borrow_mut();
        if sizes != (size, size) || doubts.moved.contains_key(&ino) {
            doubts.moved.insert(ino, sizes.0..size);
        }
        self.end_doubt(&mut doubts, ino);
    }

    /// The file's last handle has gone. The next `open` gives the kernel its size.
    pub(super) fn forget_doubt(&self, ino: Ino) {
        let mut doubts = self.doubts.borrow_mut();
        doubts.moved.remove(&ino);
        doubts.appended.remove(&ino);
        self.end_doubt(&mut doubts, ino);
    }

    fn end_doubt(&self, doubts: &mut Doubts, ino: Ino) {
        if doubts.files.remove(&ino).is_some() {
            if doubts.files.is_empty() {
                doubts.due = None;
                self.watch.borrow().doubt_from(None);
            }
            self.doubts_changed.notify();
        }
    }

    /// Call it for each handle, and each append. The supervisor holds appends back only if the file is
    /// open for reading too, so that a mere log goes on for as long as it can be saved.
    pub fn note_use(&self, ino: Ino, appends: bool) {
        let appended = &mut self.doubts.borrow_mut().appended;
        if appends {
            appended.insert(ino);
        }
        if appended.contains(&ino)
            && let Some(slot) = self.with_inode(ino, |inode| inode.watch_slot).flatten()
        {
            self.watch.borrow().note_appender(slot);
        }
    }

    pub fn is_in_touch(&self) -> bool {
        self.host.now() < self.watch.borrow().heard_until()
    }

    pub fn doubts_due(&self) -> Option<Time> {
        self.doubts.borrow().due
    }

    pub fn doubted_files(&self) -> Vec<Ino> {
        self.doubts.borrow().files.keys().copied().collect()
    }

    /// Whether another node may have changed the file's size, and returned, without the kernel's knowing.
    pub fn may_be_behind(&self, ino: Ino) -> bool {
        let doubts = self.doubts.borrow();
        !self.is_in_touch()
            || doubts.files.contains_key(&ino)
                && doubts.due.is_some_and(|due| due <= self.host.now())
    }

    /// `Some` if that has happened since the file was opened. A call takes the kernel's size before we
    /// hear of it, and we cannot tell how long before.
    pub fn hidden_bytes(&self, ino: Ino) -> Option<Range<u64>> {
        self.doubts.borrow().moved.get(&ino).cloned()
    }
}
