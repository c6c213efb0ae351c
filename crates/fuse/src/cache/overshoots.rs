//! Keeping readers from the padding over which a writer raises the size by itself.
//!
//! Once answered, a writer drops its pages and at once takes the kernel's size to its own end, so we cannot
//! wait for readers in between. If the file were shorter by then, a read of one of those pages would have
//! to be given padding, since the writer waits for it. So the write token is held until the writer has woken.
//!
//! That leaves an append that took its offset from a size which another node had cut already. It *overshoots*
//! the file's end whatever we do. Every `read` is therefore made to ask for attributes and is held there,
//! and those under way are let finish.

use std::rc::Rc;

use baton_client::Hold;
use baton_wire::Ino;

use super::{Caches, Inode, pages::KNOCK_PATIENCE, readers::Sleepers};

/// How many rounds the reads under way get. Faults and `sendfile` cannot be held, and could go on for ever.
const DRAIN_TRIES: usize = 8;

/// Keep it until the writer has woken.
pub struct Shield {
    caches: Rc<Caches>,
    ino: Ino,
    _hold: Option<Hold>,
    overshoots: bool,
}

impl Shield {
    /// Call it once the write has been recorded as late.
    pub fn keep_for_writer(self) {
        let (caches, ino) = (self.caches.clone(), self.ino);
        let late = caches.with_inode(ino, |inode| inode.late()).flatten();
        self.caches.host.clone().spawn(async move {
            // By then its next request has usually shown that it has woken, at no cost.
            caches.host.sleep(KNOCK_PATIENCE).await;
            if caches.with_inode(ino, |inode| inode.late()) == Some(late) {
                caches.await_caller(ino).await;
            }
            drop(self);
        });
    }
}

impl Drop for Shield {
    fn drop(&mut self) {
        if self.overshoots {
            self.caches.with_inode(self.ino, |it| it.overshoots = it.overshoots.saturating_sub(1));
            self.caches.progress.notify();
        }
    }
}

impl Caches {
    pub fn needs_shield(&self, ino: Ino) -> bool {
        let is_read =
            |it: &mut Inode| it.readers > it.storers && (it.is_paged || it.has_cached_handle);
        self.with_inode(ino, is_read) == Some(true)
    }

    /// Call it before the purge for a write that the kernel takes to end at `end`.
    pub async fn shield_readers(self: &Rc<Self>, ino: Ino, end: u64) -> Shield {
        let hold = self.client.hold(ino).await.ok();
        let overshoots =
            hold.is_none() || !self.client.stat(ino).await.is_ok_and(|attr| attr.size >= end);
        let shield = Shield { caches: self.clone(), ino, _hold: hold, overshoots };
        if overshoots {
            self.with_inode(ino, |inode| inode.overshoots += 1);
            self.device.drop_attr(ino.into());
            self.drain_reads(ino).await;
        }
        shield
    }

    pub fn is_overshot(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.overshoots > 0) == Some(true)
    }

    pub async fn outwait_overshoot(&self, ino: Ino) {
        self.progress.until(|| !self.is_overshot(ino)).await;
    }

    async fn drain_reads(&self, ino: Ino) {
        let count = || self.with_inode(ino, |inode| inode.page_reads);
        for _ in 0..DRAIN_TRIES {
            let (was_calm, before) = (self.last_held_read(ino).is_none(), count());
            self.take_census(ino, Sleepers::Unheld).await;
            self.door.pass_queue().await;
            if was_calm && count() == before {
                return;
            }
        }
    }
}
