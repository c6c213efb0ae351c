//! The daemon's part in the supervisor's inflation of sizes, which `supervisor/sizes.rs` explains.
//!
//! The kernel makes an append's offset, and then the descriptor's position, from its size. So a file that
//! has a descriptor for appending is left alone.

use std::{future::poll_fn, pin::Pin, task::Poll, time::Duration};

use baton_wire::Ino;

use super::{Caches, Inode, Tick};
use crate::supervisor::Latch;

const RETRY_EVERY: Duration = Duration::from_millis(1);

impl Caches {
    /// Runs the work on a request for the file, so that each step knows whether its size has been inflated.
    ///
    /// A seek to the end takes the kernel's size once its `GETATTR` is answered. So if the request
    /// `may_seek`, nothing is inflated in the middle of a step.
    pub async fn latched<T>(
        &self,
        (ino, may_seek): (Ino, bool),
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        let keep = |is_kept| {
            if may_seek {
                self.with_latch(ino, |_, latch| latch.keep(is_kept));
            }
        };
        loop {
            let step = poll_fn(|context| {
                keep(true);
                let outcome = self.touch_latch(ino).then(|| work.as_mut().poll(context));
                self.publish_floor(ino);
                keep(false);
                outcome.map_or(Poll::Ready(None), |outcome| outcome.map(Some))
            });
            match step.await {
                Some(outcome) => return outcome,
                None => self.host.sleep(RETRY_EVERY).await,
            }
        }
    }

    /// False while the supervisor is inflating the size.
    pub(super) fn touch_latch(&self, ino: Ino) -> bool {
        let Some(slot) = self.with_inode(ino, |inode| inode.watch_slot).flatten() else {
            return true;
        };
        let touched = self.watch.borrow().latch(slot).touch();
        if touched == Some(true) {
            self.with_inode(ino, Inode::doubt_size);
            self.inflated.borrow_mut().insert(ino);
        }
        touched.is_some()
    }

    pub(super) fn publish_floor(&self, ino: Ino) {
        self.with_latch(ino, |inode, latch| {
            latch.set_floor((inode.appenders == 0).then(|| inode.least_size()))
        });
    }

    /// A leader has stopped refreshing our files. It goes on without us when the window from before ends,
    /// however many renewals follow. So each file must be refreshed by then, or else inflated.
    pub(super) fn revoked(&self) {
        let watch = self.watch.borrow();
        self.revoked_at.set(self.tick());
        for slot in self.inodes.borrow().values().filter_map(|inode| inode.watch_slot) {
            watch.latch(slot).set_due(watch.heard_until());
        }
    }

    /// A refresh that began then has succeeded.
    pub fn vouch_for_size(&self, ino: Ino, began: Tick) {
        if began > self.revoked_at.get() {
            self.with_latch(ino, |_, latch| latch.clear_due());
        }
    }

    /// The files that need a refresh, now that the node is in touch again.
    pub(super) fn take_inflated(&self) -> Vec<Ino> {
        if self.watch.borrow().has_inflated() {
            let is_inflated = |slot| self.watch.borrow().latch(slot).is_inflated();
            let inos: Vec<_> = (self.inodes.borrow().iter())
                .filter_map(|(ino, inode)| {
                    inode.watch_slot.is_some_and(is_inflated).then_some(*ino)
                })
                .collect();
            for ino in inos {
                self.touch_latch(ino);
            }
        }
        self.inflated.borrow_mut().drain().collect()
    }

    fn with_latch(&self, ino: Ino, action: impl FnOnce(&Inode, &Latch)) {
        self.with_inode(ino, |inode| {
            if let Some(slot) = inode.watch_slot {
                action(inode, self.watch.borrow().latch(slot));
            }
        });
    }
}
