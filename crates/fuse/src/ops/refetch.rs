//! Fetching a file again after another node has changed it, if programs here keep opening it. This affects speed, never answers.
//!
//! Otherwise the next task pays for the token, the name, a lifetime and each tile, one after another.
//! See journal/decisions/speed/fetching-a-changed-file-again.md.

use std::{rc::Rc, time::Duration};

use baton_fuse_proto::request::Node;
use baton_wire::{Ino, token::Token};

use super::Filesystem;

/// A leader grants no token until a writer has paused for nearly this long. Each further try waits twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(220);
/// So that mounts do not all come together.
const JITTER: Duration = Duration::from_millis(100);
const TRIES: u32 = 3;

impl Filesystem {
    /// Call it before the kernel forgets these tokens.
    pub fn refetch_popular(self: &Rc<Self>, tokens: &[Token]) {
        for token in tokens {
            if let Token::Inode(ino) = *token
                && let Some(dir) = self.caches.take_popularity(ino)
            {
                let filesystem = self.clone();
                self.refetching.borrow_mut().insert(ino);
                self.host().spawn(async move {
                    filesystem.refetch(ino, dir).await;
                    filesystem.refetching.borrow_mut().remove(&ino);
                });
            }
        }
    }

    /// A reader that comes before that would miss the file's tiles one after another.
    pub(super) fn hasten_refetch(&self, ino: Ino) {
        if self.refetching.borrow().contains(&ino) && self.client.fetch_file_now(ino) {
            self.refetching.borrow_mut().remove(&ino);
        }
    }

    async fn refetch(&self, ino: Ino, dir: Node) {
        let pause = FIRST_PAUSE + JITTER * (self.host().random() % 256) as u32 / 256;
        for doublings in 0..TRIES {
            self.host().sleep(pause * (1 << doublings)).await;
            let Ok(granted) = self.client.try_for_token(ino).await else { return };
            if let Some(attr) = granted {
                self.caches.fetch_lifetime_again(&attr).await;
                self.caches.renew_out_of_turn(dir);
                self.list_at_once(dir, self.caches.ino_of(dir));
                return self.client.suggest_file(ino);
            }
        }
    }
}
