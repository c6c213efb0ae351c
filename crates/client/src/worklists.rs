//! Which of the open files need attention, so that no recurring work has to visit the others.
//!
//! A job may keep tens of thousands of files open, and keep them for hours after they have been fenced. A pass over
//! all of them each second, or for each write of another program, can cost a starved node its lease.

use std::{cell::RefCell, rc::Rc};

use baton_host::Set;
use baton_wire::Ino;

use crate::{Client, files::File};

/// The mount has one, and each of its files refers to that.
#[derive(Default)]
pub(crate) struct Worklists {
    /// `None` until somebody has asked for them, since most users of the client never do.
    to_review: RefCell<Option<Set<Ino>>>,
    /// At least the files whose writes are unsaved or unsettled.
    unfinished: RefCell<Set<Ino>>,
}

impl Worklists {
    pub(crate) fn review_later(&self, ino: Ino) {
        self.to_review.borrow_mut().iter_mut().for_each(|inos| _ = inos.insert(ino));
    }

    pub(crate) fn retain_unfinished(&self, is_kept: impl FnMut(&Ino) -> bool) {
        self.unfinished.borrow_mut().retain(is_kept);
    }
}

impl File {
    /// Call it with any change to the file's stakes, locks, losses or forfeits, other than a commit.
    pub(crate) fn review_later(&self) {
        self.worklists.review_later(self.ino);
    }

    /// Call it when a write becomes unsaved or unsettled.
    pub(crate) fn note_unfinished(&self) {
        self.worklists.unfinished.borrow_mut().insert(self.ino);
    }
}

impl Client {
    pub fn review_later(&self, ino: Ino) {
        self.0.worklists.review_later(ino);
    }

    /// The files whose [stakes](Self::stakes), locked or fenced handles, losses or forfeits may have changed since the
    /// last call. Some may have been closed. The first call gives all.
    pub fn take_files_to_review(&self) -> Set<Ino> {
        let inos = self.0.worklists.to_review.replace(Some(Set::default())).unwrap_or_else(|| {
            let open = self.0.files.borrow().all().into_iter().map(|file| file.ino);
            open.chain(self.untold_losses()).collect()
        });
        // Their commits are still to come.
        inos.iter()
            .filter(|ino| self.has_unsaved_writes(**ino))
            .for_each(|ino| self.review_later(*ino));
        inos
    }

    /// The files whose writes are unsaved or unsettled.
    pub(crate) fn unfinished_files(&self) -> Vec<Rc<File>> {
        let mut files = Vec::new();
        self.0.worklists.retain_unfinished(|ino| {
            let is_unfinished = |it: &Rc<File>| it.has_unsaved_writes() || it.is_unsettled();
            self.file_if_open(*ino).filter(is_unfinished).map(|file| files.push(file)).is_some()
        });
        files
    }
}
