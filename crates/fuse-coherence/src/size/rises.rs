//! Raising the kernel's size for a file by a store of its last byte, which is made to fail.
//!
//! Unlike a knock, such a *rise* clears no bytes and drops no page. It sets the size before it waits for
//! any, and even during a truncation. So reads and refreshes may wait for it.

use std::{
    pin::pin,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
};

use baton_fuse_sys::caller::{self, State};
use baton_host::race;
use baton_wire::{Ino, fs::Attr, timing::PATIENCE};
use futures::channel::oneshot;

use super::probe::this_thread;
use crate::{Caches, Inode, pages::KNOCK_PATIENCE};

/// A rise keeps its thread for as long as the last page is being read. Beyond this many, rises queue.
pub(crate) const RISERS_MAX: usize = 1024;

/// What stands for a rise's thread before it has one, and once it is to get none.
const QUEUED: u32 = 0;
const CALLED_OFF: u32 = u32::MAX;

impl Caches {
    /// A rise must not land after the reply to a truncation.
    pub async fn outwait_rises(&self, ino: Ino) {
        self.progress.until(|| self.with_inode(ino, |it| it.has_rises()) != Some(true)).await;
    }

    /// Raises the kernel's size to the one that was told last. No page may be left that is padded where the
    /// file has bytes. False if it has failed, or a reply that is on its way may set the size back.
    pub async fn raise_size(self: &Rc<Self>, ino: Ino) -> bool {
        self.with_inode(ino, |it| it.may_be_set_back()) == Some(false) && self.start_rise(ino).await
    }

    /// The same, even behind a knock or a truncation that has set the size with no claim, and is waiting for
    /// a held read. That will then clear the page from there on, so the page counts as cropped until it has.
    /// It takes a lease that has ended, or a write token that has been lost.
    pub(crate) async fn raise_size_past_cuts(self: &Rc<Self>, ino: Ino) -> bool {
        let late = self.with_inode(ino, |it| it.late().filter(|_| it.is_late_short())).flatten();
        if self.client.is_cutting(ino)
            || late.is_some_and(|late| caller::is_held_up(late.thread()) == Some(false))
        {
            return false;
        }
        if let Some(size) = self.with_inode(ino, Inode::overtake_knocks).flatten() {
            let (caches, crop) = (self.clone(), self.crop_twin(ino, size));
            self.host.spawn(async move {
                let is_over = || caches.with_inode(ino, |it| it.has_knocks()) != Some(true);
                caches.progress.until(is_over).await;
                drop(crop);
            });
        }
        self.start_rise(ino).await
    }

    /// Waits until the reply that [`Inode::may_be_set_back`] tells of has landed. False if whoever is to
    /// act on it may be waiting for a page.
    pub async fn await_set_back(self: &Rc<Self>, ino: Ino) -> bool {
        let look = |it: &mut Inode| it.late().filter(|_| it.may_grow_to(it.told().size));
        let Some(late) = self.with_inode(ino, look).flatten() else { return false };
        // The reply has woken its caller, which sets the size before it can sleep again. So this need not
        // wait for the file's lock, which may have passed to a call that is waiting for us.
        let has_slept = async {
            loop {
                match caller::state(late.thread()) {
                    Some(State::HeldUp) | None if late.is_truncation() => return false,
                    Some(State::HeldUp | State::Idle) => {
                        self.with_inode(ino, |inode| inode.landed(late));
                        return true;
                    }
                    Some(State::Runnable) | None => self.host.sleep(KNOCK_PATIENCE).await,
                }
            }
        };
        race(has_slept, self.outwait(ino, late)).await.into_inner()
    }

    async fn start_rise(self: &Rc<Self>, ino: Ino) -> bool {
        let look = |it: &mut Inode| (*it.told(), it.size_check());
        let Some((told @ Attr { size: size @ 1.., .. }, check)) = self.with_inode(ino, look) else {
            return false;
        };
        // A truncation that waits for this rise may be answered before our caller hears that it has landed.
        self.show(&told);
        self.with_inode(ino, |inode| inode.begin_rise(size));
        // It is counted until it has landed, whether or not anyone still waits for it.
        let (caches, (sender, has_risen)) = (self.clone(), oneshot::channel());
        self.host.spawn(async move {
            let seen = caches.store_size(ino, size).await;
            caches.with_inode(ino, |inode| inode.end_rise(check, seen));
            caches.progress.notify();
            let _ = sender.send(seen >= size);
        });
        has_risen.await == Ok(true)
    }

    /// Makes the store if it is needed, and gives the kernel's size once it can land no later.
    pub(crate) async fn store_size(&self, ino: Ino, size: u64) -> u64 {
        let peek = async || self.door.peek(ino).await.map_or(0, |seen| seen.size);
        let (seen, give_up) = (peek().await, self.host.now() + PATIENCE);
        if seen >= size {
            return seen;
        }
        let riser = Arc::new(AtomicU32::new(QUEUED));
        let leave_queue =
            |riser: &AtomicU32, to| riser.compare_exchange(QUEUED, to, SeqCst, SeqCst);
        let slot = riser.clone();
        let mut storing = pin!(self.rise_threads.run(move |device| {
            if leave_queue(&slot, this_thread()).is_ok() {
                device.raise_size(ino, size);
            }
        }));
        while self.host.timeout(KNOCK_PATIENCE, &mut storing).await.is_err() {
            let is_overdue = self.host.now() > give_up;
            // The size alone proves nothing: a writer may have raised it, while the thread waits for a CPU.
            // But the first thing for which a store sleeps is the last page, and by then it has landed.
            let is_settled = match riser.load(SeqCst) {
                QUEUED => is_overdue && leave_queue(&riser, CALLED_OFF).is_ok(),
                thread if caller::state(thread) == Some(State::Runnable) => false,
                _ => is_overdue || peek().await >= size,
            };
            if is_settled {
                break;
            }
        }
        peek().await
    }
}
