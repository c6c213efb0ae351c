//! Bounds the number of inodes that the kernel keeps.
//!
//! It keeps every file that it has seen until it runs short of memory, and we must remember each
//! one too. So beyond a limit we ask it to let go of those that have been idle longest. It treats
//! that as it would a shortage, and keeps whatever is in use, so no answer depends on this.

use baton_wire::fs::Kind;

use super::Caches;
use crate::kernel::request::Node;

/// Pruning goes this far below the limit, so that it is not needed again at once.
const SLACK_DIVISOR: usize = 8;
/// The most inodes in one message, each of which the kernel answers with a `FORGET`.
const BATCH_MAX: usize = 32_768;

impl Caches {
    pub fn inodes(&self) -> usize {
        self.inodes.borrow().len()
    }

    /// Kernels before 6.18 cannot be asked. This does not wait: dropping an inode waits for its reads, which we may have yet to answer.
    pub fn prune(&self, limit: usize) {
        if self.inodes() <= limit || self.prune_threads.is_busy() || !self.device.prune(&[]) {
            return;
        }
        let excess = (self.inodes() - (limit - limit / SLACK_DIVISOR)).min(BATCH_MAX);
        let (mut inodes, now) = (self.inodes.borrow_mut(), self.host.now());
        let unused = inodes.iter().filter(|(_, inode)| {
            inode.readers == 0 && inode.told().kind != Kind::Dir && inode.attr_until < now
        });
        let mut idle: Vec<_> = unused.map(|(ino, inode)| (inode.attr_until, *ino)).collect();
        if idle.len() > excess {
            idle.select_nth_unstable(excess);
            idle.truncate(excess);
        }
        for (_, ino) in &idle {
            // The inode may go some time before we hear of it.
            inodes.entry(*ino).and_modify(|inode| inode.is_built = false);
        }
        let nodes: Vec<Node> = idle.into_iter().map(|(_, ino)| ino.into()).collect();
        drop(self.prune_threads.run(move |device| device.prune(&nodes)));
    }
}
