//! Telling which recalled files programs will want again.

use std::time::Duration;

use baton_fuse_proto::request::Node;
use baton_host::Time;
use baton_wire::{Ino, fs::CHUNK_MAX};

use crate::{Caches, Inode};

/// A file is popular once it has been opened this often since its last recall, and lately.
const OPENS: u8 = 3;
const LATELY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub struct Popularity {
    opens: u8,
    opened_at: Time,
}

impl Popularity {
    /// Only what other nodes write is fetched again, so a writer here starts the count afresh.
    pub fn opened(&mut self, writes: bool, now: Time) {
        *self =
            Self { opens: if writes { 0 } else { self.opens.saturating_add(1) }, opened_at: now };
    }
}

impl Caches {
    /// The directory of a small, closed and popular file, if its name is being renewed there. Programs must earn each such answer anew.
    pub fn take_popularity(&self, ino: Ino) -> Option<Node> {
        let now = self.host.now();
        let take = |inode: &mut Inode| {
            let Popularity { opens, opened_at } = std::mem::take(&mut inode.popularity);
            let is_popular = opens >= OPENS && now - opened_at < LATELY;
            let is_worth_it =
                is_popular && inode.handles == 0 && inode.told().size <= CHUNK_MAX as u64;
            inode.aliases.leased_in().filter(|_| is_worth_it)
        };
        let dir = self.with_inode(ino, take)??;
        self.names.borrow().directories.get(&dir)?.is_renewed(now).then_some(dir)
    }
}
