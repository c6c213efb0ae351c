//! Keeping stores out of the way of a thread that has lowered the kernel's size.
//!
//! A knock, or the caller of a truncation, sets the size and only then *clears* what lies beyond it. It
//! zeroes the rest of the last page and discards the later ones, dirty or not, however late it gets to them.
//! So no byte beyond that size may come within reach of a store before it has finished.
//!
//! Other nodes cannot lengthen the file meanwhile: a knock has the claim, and a truncation the write token.
//! This node's calls wait for a truncation at the file's lock, and for a knock here. The times below only
//! choose between waiting longer and giving an error.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_fuse_sys::{
    caller,
    look::{self, Subject, Unseen},
    stack,
};
use baton_wire::{Errno, Ino, timing::PATIENCE};

use crate::{Caches, Inode, STEP_LIMIT, pages::KNOCK_PATIENCE};

impl Caches {
    /// Call it before the kernel's size rises to `end`. If a knock cannot be waited for, the pages in its way
    /// stay out of reach of stores until it has passed. The call itself drops the last page.
    pub async fn may_grow(self: &Rc<Self>, ino: Ino, end: u64) {
        // Only with the claim does a knock wait for no other node.
        let patience = if self.needs_twins(ino) { PATIENCE } else { STEP_LIMIT };
        if self.outwait_clearing(ino, end, patience).await {
            return;
        }
        tracing::warn!(%ino, "a file grows while the kernel is still clearing its old end");
        if let Some(size) = self.with_inode(ino, Inode::bar_pages_from_knocks).flatten() {
            let beyond = size.next_multiple_of(rustix::param::page_size() as u64);
            Box::pin(self.purge_around_reads(ino, beyond..u64::MAX, STEP_LIMIT)).await;
        }
    }

    /// Call it before a truncation to `size` is made. False if a knock seems to be waiting for the last page's
    /// write-back, which the kernel holds back until that call is answered.
    pub async fn may_truncate(&self, ino: Ino, size: u64) -> bool {
        !self.needs_twins(ino) || self.outwait_clearing(ino, size, STEP_LIMIT).await
    }

    /// Waits until no knock is to clear bytes below `end`. False if one has slept this long with no cause
    /// that we know of.
    async fn outwait_clearing(&self, ino: Ino, end: u64, patience: Duration) -> bool {
        let may_grow = || self.with_inode(ino, |inode| inode.may_grow_to(end)) != Some(false);
        let (mut busy_at, give_up) = (self.host.now(), self.host.now() + PATIENCE);
        while !may_grow()
            && self.host.timeout(KNOCK_PATIENCE, self.progress.until(may_grow)).await.is_err()
        {
            let (knockers, now) = (self.clearing_knockers(ino), self.host.now());
            if knockers.is_empty() {
                break;
            }
            if knockers.into_iter().any(|thread| caller::is_held_up(thread) == Some(false))
                || self.with_inode(ino, |it| it.storers > 0 && it.transfers > 0) == Some(true)
            {
                busy_at = now;
            }
            if now - busy_at > patience || now > give_up {
                return false;
            }
        }
        true
    }

    /// The threads of the file's knocks that have yet to finish clearing.
    fn clearing_knockers(&self, ino: Ino) -> Vec<u32> {
        let mut knockers = self.door.knockers(ino);
        // They go on to wait for dirty pages, which a truncation may be holding back.
        knockers.retain(|thread| stack::is_past_clearing(Subject::ours(*thread)) != Ok(true));
        if knockers.is_empty() {
            self.with_inode(ino, Inode::knocks_have_cleared);
            self.progress.notify();
        }
        knockers
    }

    /// Whether a knock that has been overtaken could wipe out a store into these pages.
    pub fn is_in_way_of_knock(&self, ino: Ino, pages: &Range<u64>) -> bool {
        self.with_inode(ino, |it| it.barred_from()).flatten().is_some_and(|from| from < pages.end)
    }

    /// Holds a read until that is no longer so. If the knock comes to wait for its pages, the read fails: a
    /// fault that got them could store before the knock has woken.
    pub async fn let_knocks_pass(&self, ino: Ino, pages: &Range<u64>) -> Result<(), Errno> {
        let (_held, give_up) = (self.hold_read(ino, pages.clone()), self.host.now() + PATIENCE);
        while self.is_in_way_of_knock(ino, pages) {
            let waits = |thread| stack::waits_to_clear(Subject::ours(thread)) == Ok(true);
            if self.clearing_knockers(ino).into_iter().any(waits) || self.host.now() > give_up {
                return Err(in_the_way(ino));
            }
            self.transfer(ino, self.host.sleep(KNOCK_PATIENCE)).await;
        }
        Ok(())
    }

    /// Fails a read with bytes beyond the size that a truncation's caller is setting. The file can have those only if
    /// the write token has been taken from that truncation, or a reload has given it up.
    pub async fn check_truncator(&self, ino: Ino) -> Result<(), Errno> {
        let truncator =
            |it: &mut Inode| it.late().filter(|late| late.is_truncation() && it.is_late_short());
        let give_up = self.host.now() + STEP_LIMIT;
        while let Some(late) = self.with_inode(ino, truncator).flatten() {
            match look::at(&self.host, late.thread(), stack::is_setting_attributes).await {
                Ok(false) | Err(Unseen::Gone) => break,
                Err(_) if self.host.now() < give_up => self.host.sleep(KNOCK_PATIENCE).await,
                Ok(true) | Err(_) => return Err(in_the_way(ino)),
            }
        }
        Ok(())
    }

    /// Call it before the end of an `open` that can read, once its handle is counted. A truncation that was
    /// answered while there was no such handle has no write token.
    pub async fn outwait_unheld_truncation(self: &Rc<Self>, ino: Ino) -> Result<(), Errno> {
        let is_unheld = |it: &mut Inode| it.late().filter(|late| late.is_unheld());
        if let Some(late) = self.with_inode(ino, is_unheld).flatten() {
            if stack::is_idle_or_gone(late.thread()) {
                self.with_inode(ino, |inode| inode.landed(late));
            } else if !Box::pin(self.outwait(ino, late)).await {
                tracing::warn!(%ino, thread = late.thread(), "EIO: that thread has yet to finish truncating the file");
                return Err(Errno::IO);
            }
        }
        Ok(())
    }
}

fn in_the_way(ino: Ino) -> Errno {
    tracing::warn!(%ino, "a read fails: the kernel is waiting to clear its pages");
    Errno::IO
}
