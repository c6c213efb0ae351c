//! Taking names, attributes and pages back from the kernel when their tokens go (I4).
//!
//! Work starts at the call and is recorded in the tables. The futures only wait on that record, so
//! a repeated recall waits for what the first one began.

use std::rc::Rc;

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_wire::{
    Ino, ShardId,
    fs::{Entry, Kind},
    token::Token,
};

use crate::{Caches, dentry::invalidation::Batch};

impl Caches {
    /// The kernel changes a name only when the caller wakes. A reply that is held back has closed
    /// its directories.
    pub async fn acted(self: &Rc<Self>) {
        self.progress.until(|| !self.names.borrow().has_closures()).await;
        self.all_landed().await;
        self.unseen_changes_ended().await;
    }

    pub fn track_directory(&self, node: Node) {
        self.names.borrow_mut().directories.entry(node).or_default();
    }

    pub fn forget(self: Rc<Self>, tokens: Vec<Token>) -> impl Future<Output = ()> {
        self.allow_for_late_callers();
        let now = self.host.now();
        let (mut inos, mut batches) = (Vec::new(), Map::<Node, Batch>::default());
        for token in tokens {
            match token {
                Token::Name(dir, name) => {
                    let dir = self.own_node(dir);
                    inos.extend(self.lifetimes_below((dir, &name)));
                    let lease = self.names.borrow_mut().recalled_name(dir, &name, now);
                    batches.entry(dir).or_default().extend(lease.map(|lease| (name, lease)));
                }
                // Attributes that only this vouches for get no lifetime.
                Token::Access(_) => {}
                Token::Inode(ino) => {
                    inos.push(ino);
                    let kind = self.with_inode(ino, |inode| {
                        inode.recalled_at = Some(now);
                        inode.told().kind
                    });
                    if kind == Some(Kind::Dir) {
                        let mut names = self.names.borrow_mut();
                        let absent = names.recalled(self.own_node(ino), now).take_absences(now);
                        batches.entry(self.own_node(ino)).or_default().extend(absent);
                    }
                    // Only a lookup brings new attributes for `AT_STATX_DONT_SYNC`. And the next
                    // write here may have to wait for whoever wants the token, which an unlink must not.
                    if let Some((dir, batch)) = self.take_lease_of(ino) {
                        batches.entry(dir).or_default().extend(batch);
                    }
                }
            }
        }
        self.take_back(inos, batches)
    }

    pub fn forget_all(self: Rc<Self>, shard: Option<ShardId>) -> impl Future<Output = ()> {
        self.allow_for_late_callers();
        let concerns = |ino: Ino| shard.is_none_or(|shard| ino.shard() == shard);
        let inos = self.lifetimes_of(concerns);
        let batches = (self.names.borrow_mut().directories.iter_mut())
            .map(|(dir, directory)| {
                let all = concerns(self.ino_of(*dir));
                let is_file = |it: Entry| it.kind != Kind::Dir && concerns(it.ino);
                let taken =
                    directory.leases.extract_if(|_, it| all || it.entry.is_some_and(is_file));
                (all, *dir, taken.collect::<Batch>())
            })
            .filter(|(all, _, batch)| *all || !batch.is_empty())
            .map(|(_, dir, batch)| (dir, batch))
            .collect();
        self.doubt_open_files(concerns);
        // A closed file's pages can wait for its next open, and are kept if it is unchanged.
        // Owned pages rest on the log and not on a token, and direct I/O may be filling them.
        let open = self.purge_open_files(|ino, inode| concerns(ino) && !inode.owns_pages());
        open.iter().for_each(|ino| self.have_purge_watched(*ino));
        let taken_back = self.clone().take_back(inos, batches);
        async move {
            taken_back.await;
            for ino in open {
                self.purged(ino).await;
            }
        }
    }

    fn take_back(
        self: Rc<Self>,
        inos: Vec<Ino>,
        batches: Map<Node, Batch>,
    ) -> impl Future<Output = ()> {
        inos.iter().for_each(|ino| _ = self.start_ending(*ino));
        let dirs: Vec<_> = batches.keys().copied().collect();
        batches.into_iter().for_each(|(dir, batch)| self.evict(dir, batch));
        async move {
            for dir in dirs {
                self.evicted_or_barred(dir).await;
            }
            for ino in inos {
                self.lifetime_ended(ino).await;
            }
        }
    }
}
