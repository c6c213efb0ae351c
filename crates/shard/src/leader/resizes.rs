//! When each watched file last changed its size.
//!
//! A mount whose handles of a file can all write has no read lease, and no page within a program's reach but those that
//! it [owns](super::pages), which it yields before they change. All that can be old in its kernel is the size. So a
//! change that keeps the size costs it no refresh, and hundreds can wait for a lock with the file open.

use std::cell::RefCell;

use baton_host::Map;
use baton_wire::Ino;

use super::{
    Leader,
    waits::{Waiting, Waits},
};
use crate::state::draft::Draft;

#[derive(Default)]
pub struct Resizes {
    /// For each file that has had one in this term, a version of the content that includes the latest.
    versions: RefCell<Map<Ino, u64>>,
    under_way: Waits<Ino>,
}

impl Resizes {
    /// A watcher that has reached this version has the file's size. Unknown while that may be changing.
    pub fn latest(&self, ino: Ino) -> Option<u64> {
        // Any version that a watcher is known to have reached was current in this term.
        let version = self.versions.borrow().get(&ino).copied().unwrap_or(1);
        (!self.under_way.has(&ino)).then_some(version)
    }

    pub fn retain(&self, is_watched: impl Fn(Ino) -> bool) {
        self.versions.borrow_mut().retain(|ino, _| is_watched(*ino));
    }
}

/// Keep it from before the change is proposed until it has been applied, which other tasks may see first.
pub struct Resizing<'a>(&'a Leader, Ino, #[expect(dead_code)] Waiting<'a, Ino>);

impl Drop for Resizing<'_> {
    fn drop(&mut self) {
        let Self(leader, ino, _) = *self;
        leader.resizes.versions.borrow_mut().insert(ino, leader.content_version(ino));
    }
}

impl Leader {
    /// Call it with the rehearsal of a change to the file's content. That can be wrong about the size only if another
    /// resize comes between.
    pub(super) fn begin_resize(&self, ino: Ino, draft: &mut Draft) -> Option<Resizing<'_>> {
        let before = self.records().inode(ino).map(|it| it.attr.size);
        let after = draft.load(ino).ok().map(|it| it.attr.size);
        (before != after || self.resizes.under_way.has(&ino))
            .then(|| Resizing(self, ino, self.resizes.under_way.join(ino)))
    }
}
