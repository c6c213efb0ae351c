//! Watching the files that programs hold by a path descriptor alone.
//!
//! `statx` can be told to give the kernel's size without asking, and such a descriptor has no name to look up
//! again. No request tells of it either. So the kernel is asked whenever a leader is about to lose track of a file.

use std::rc::Rc;

use baton_wire::{Ino, timing::WINDOW, token::Token};

use crate::{Client, files::File};

/// Recalls queue behind a look at this many files.
const LOOK_BATCH: usize = 256;

pub(crate) fn inodes_of<'a>(tokens: impl IntoIterator<Item = &'a Token>) -> Vec<Ino> {
    tokens.into_iter().filter(|it| matches!(it, Token::Inode(_))).map(Token::ino).collect()
}

impl Client {
    /// Those of these files that are held so. They count as open for as long as the result is kept.
    pub(crate) async fn held_by_path(&self, mut inos: Vec<Ino>) -> Vec<Rc<File>> {
        inos.retain(|ino| self.file_if_open(*ino).is_none_or(|file| file.handles.get() == 0));
        let mut files = Vec::new();
        for batch in inos.chunks(LOOK_BATCH) {
            let held = self.0.kernel.held_by_path(batch.to_vec()).await;
            files.extend(held.into_iter().map(|ino| self.file(ino)));
        }
        files.iter().for_each(|file| file.is_held_by_path.set(true));
        files
    }

    /// If so, a refresh must give the kernel the file's size although there is no handle.
    pub fn is_held_by_path(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| file.is_held_by_path.get())
    }

    /// These files' tokens have ended with no recall. A refresh brings a new one, or a watch.
    pub(crate) async fn watch_paths(self, mut inos: Vec<Ino>) {
        loop {
            for file in self.held_by_path(std::mem::take(&mut inos)).await {
                inos.extend(self.0.kernel.refresh(file.ino).await.is_err().then_some(file.ino));
            }
            if inos.is_empty() {
                return;
            }
            self.0.host.sleep(WINDOW).await;
        }
    }
}
