//! Keeping readers from the padding over which a writer raises the size by itself.
//!
//! Once answered, a writer drops its pages and at once takes the kernel's size to its own end, so we cannot
//! wait for readers in between. So **no read is padded below that end until the writer has raised the size.**
//! Such a read is held. If the writer is waiting for its page, it must [give way](Caches::give_way), which its
//! program may see as an error. The rest of this file makes that rare.
//!
//! The write token is held from before the write is placed until the writer has woken, so the file stays long
//! enough. That leaves an append that took its offset from a size which another node had cut already, and a write
//! that let go of the token to wait for other nodes. If those *overshoot* the file's end, we raise the size
//! ahead of the writer, so that most kernels have it wait for no page until its own raise is behind it. For the
//! others every `read` is held at its attributes, and those under way are let finish.

use std::{collections::VecDeque, ops::Range, rc::Rc};

use baton_client::Hold;
use baton_fuse_sys::{
    aside::set_policy,
    caller,
    census::Suspect,
    look::{self, Subject, Unseen},
    stack,
};
use baton_wire::{Errno, Ino};

use super::readers::Sleepers;
use crate::{Caches, Inode, STEP_LIMIT, inode::Late, pages::KNOCK_PATIENCE};

/// What a read ends with if it must give way. The kernel is never told this number.
pub const IN_THE_WAY: Errno = Errno::AGAIN;

/// How many rounds the reads under way get. Faults and `sendfile` cannot be held, and could go on for ever.
const DRAIN_TRIES: usize = 8;
/// How many of a file's readers are let finish. Any others may have to give way.
const READERS_MAX: usize = 64;

/// What an inode records for this.
#[derive(Clone, Debug, Default)]
pub struct Overshoots {
    /// Writers that are about to take the kernel's size beyond the file's.
    writers: u32,
    /// The end of a call that is dropping padding before it is answered.
    padding_barred_below: u64,
    /// The threads that have begun a cached `read`.
    pub(crate) readers: VecDeque<u32>,
    /// The last writer that the file may be too short for, and how many writes its thread had returned from.
    counted: Option<Box<(Late, u64)>>,
}

/// Keep it until the writer has woken.
pub struct Shield {
    caches: Rc<Caches>,
    ino: Ino,
    _hold: Hold,
    pub overshoots: bool,
}

impl Shield {
    fn keep_for_writer(self) {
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
            self.caches.with_overshoots(self.ino, |it| it.writers = it.writers.saturating_sub(1));
            self.caches.progress.notify();
        }
    }
}

/// While it lives, no read is padded below a call's end. That call has the file's lock, so there is one at most.
pub(crate) struct PaddingBar<'a>(&'a Caches, Ino);

impl Drop for PaddingBar<'_> {
    fn drop(&mut self) {
        self.0.with_overshoots(self.1, |it| it.padding_barred_below = 0);
        self.0.progress.notify();
    }
}

impl Caches {
    pub fn needs_shield(&self, ino: Ino) -> bool {
        let is_read =
            |it: &mut Inode| it.readers > it.storers && (it.is_paged || it.has_cached_handle);
        self.with_inode(ino, is_read) == Some(true)
    }

    pub fn shield(self: &Rc<Self>, ino: Ino, hold: Hold, overshoots: bool) -> Shield {
        if overshoots {
            self.with_overshoots(ino, |it| it.writers += 1);
            self.device.drop_attr(ino.into());
        }
        Shield { caches: self.clone(), ino, _hold: hold, overshoots }
    }

    pub fn may_rise_under_pages(&self, ino: Ino, end: u64) -> bool {
        let may_rise =
            |it: &mut Inode| (it.is_paged || it.has_cached_handle) && it.least_size() < end;
        self.with_inode(ino, may_rise) == Some(true)
    }

    /// Call it last before a write is answered that may overshoot. A size that is too high does no harm: whoever
    /// goes beyond the true end sends a read, and is held.
    pub async fn raise_ahead_of_writer(self: &Rc<Self>, ino: Ino, end: u64) {
        let _bar = self.keep_padding_out(ino, None, end).await;
        let now = self.tick();
        self.with_inode(ino, |inode| inode.grow(end, now));
        self.raise_size(ino).await;
    }

    /// Records a write of these bytes. Await nothing between its purge, this and its reply.
    pub fn answering_write(
        &self,
        ino: Ino,
        bytes: Range<u64>,
        thread: u32,
        shield: Option<Shield>,
    ) {
        let now = self.tick();
        self.with_inode(ino, |inode| {
            inode.wrote(bytes, thread, now);
            if shield.as_ref().map_or(inode.is_paged, |shield| shield.overshoots) {
                inode.overshoots.counted = inode
                    .late()
                    .zip(caller::finished_writes(Subject::waiting(thread)))
                    .map(Box::new);
            }
        });
        if let Some(shield) = shield {
            shield.keep_for_writer();
        }
    }

    /// Call it before a write is failed that may be the next piece of this one's call. The kernel then raises the
    /// size for the pieces that it has had, though the file may have been cut since.
    pub async fn failing_write_after(self: &Rc<Self>, ino: Ino, piece: Late) {
        let end = piece.drops().end;
        if self.with_inode(ino, |inode| inode.largest_size() < end) == Some(true) {
            self.purge_padding(ino, end).await;
            self.with_inode(ino, |inode| inode.ends.told(end));
        }
        let now = self.tick();
        self.with_inode(ino, |inode| inode.may_have_written(piece.drops(), piece.thread(), now));
    }

    /// Whether this writer, which is held up, has surely raised the size already.
    pub(crate) async fn has_raised(&self, ino: Ino, late: Late) -> bool {
        let counted = self.with_overshoots(ino, |it| it.counted.as_deref().copied()).flatten();
        let before = counted.filter(|(writer, _)| *writer == late).map(|(_, writes)| writes);
        let has_size = self.door.peek(ino).await.is_some_and(|it| it.size >= late.drops().end);
        let look = look::at(&self.host, late.thread(), move |writer| {
            Ok(before.is_some() && caller::finished_writes(writer) > before
                || has_size && stack::waits_at_end_of_write(writer)?)
        });
        matches!(look.await, Ok(true) | Err(Unseen::Gone))
    }

    /// Fails a read so that whoever waits for its pages can go on, and drops them at once.
    ///
    /// A page's first read is nearly always read-ahead, whose failure no program sees. The reader then starts
    /// afresh if the page has gone. If it locks the page first, it sends a read whose failure it does see.
    pub async fn give_way(self: &Rc<Self>, ino: Ino, pages: Range<u64>, unique: u64) {
        tracing::warn!(%ino, "a read may fail: the file is being truncated and written at once");
        let job = self.bypass_threads.run(move |device| {
            // Or the reader that the reply wakes could take this CPU.
            set_policy(0, libc::SCHED_FIFO, 1);
            device.fail(unique, Errno::IO);
            device.drop_pages(ino, pages.start, pages.end - pages.start);
            set_policy(0, libc::SCHED_OTHER, 0);
        });
        job.await;
    }

    pub(crate) fn bar_padding(&self, ino: Ino, end: u64) -> PaddingBar<'_> {
        self.with_overshoots(ino, |it| it.padding_barred_below = end);
        PaddingBar(self, ino)
    }

    pub fn may_pad_from(&self, ino: Ino, end: u64) -> bool {
        self.with_overshoots(ino, |it| end < it.padding_barred_below) != Some(true)
    }

    /// Holds a read of these pages, which ends at `end`, until no bar is in its way. The call that has set the
    /// bar may be waiting for a reader that sleeps behind this read.
    pub async fn outwait_bar(&self, ino: Ino, pages: Range<u64>, end: u64) -> Result<(), Errno> {
        let _held = self.hold_read(ino, pages);
        let lifted = self.progress.until(|| self.may_pad_from(ino, end));
        self.host.timeout(STEP_LIMIT, lifted).await.map_err(|_| IN_THE_WAY)
    }

    pub fn is_overshot(&self, ino: Ino) -> bool {
        self.with_overshoots(ino, |it| it.writers > 0) == Some(true)
    }

    pub async fn outwait_overshoot(&self, ino: Ino) {
        self.progress.until(|| !self.is_overshot(ino)).await;
    }

    /// Call it as a cached `read` is given its attributes.
    pub fn note_reader(&self, ino: Ino, thread: u32) {
        self.with_overshoots(ino, |Overshoots { readers, .. }| {
            if !readers.contains(&thread) {
                readers.truncate(READERS_MAX - 1);
                readers.push_front(thread);
            }
        });
    }

    pub async fn drain_reads(&self, ino: Ino) {
        if self.has_unseen_users(ino) {
            // This decides no answer, so it need not outlast a stranger that gets no CPU.
            let census = self.take_census(ino, None, Sleepers::Ignored);
            let _ = self.host.timeout(STEP_LIMIT, census).await;
            self.clear_unseen_users(ino);
        }
        let count = || self.with_inode(ino, |inode| inode.page_reads);
        let readers = self.with_overshoots(ino, |it| std::mem::take(&mut it.readers));
        let suspects = Vec::from_iter(readers.into_iter().flatten().map(Suspect::new));
        for _ in 0..DRAIN_TRIES {
            let (was_calm, before) = (self.last_held_read(ino).is_none(), count());
            self.follow_readers(ino, suspects.clone()).await;
            self.door.pass_queue().await;
            if was_calm && count() == before {
                return;
            }
        }
    }

    fn with_overshoots<T>(&self, ino: Ino, action: impl FnOnce(&mut Overshoots) -> T) -> Option<T> {
        self.with_inode(ino, |inode| action(&mut inode.overshoots))
    }
}
