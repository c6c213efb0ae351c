//! The daemon's part in the supervisor's inflation of sizes, which `supervisor/sizes.rs` explains.

use std::{future::poll_fn, pin::Pin, rc::Rc, task::Poll, time::Duration};

use baton_wire::Ino;

use super::{Caches, Inode, Tick};
use crate::{
    kernel::stack::Stack,
    supervisor::{Latch, Seeker},
};

const RETRY_EVERY: Duration = Duration::from_millis(1);

/// The seeks to a file's end that have been answered, and may have yet to take the kernel's size.
#[derive(Clone, Debug, Default)]
pub struct Seeks {
    thread: Option<u32>,
    /// How many hidden callers have been answered since we last passed the file's lock.
    hidden: u64,
}

/// How far pages may have been filled. By default that is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fills {
    end: Option<u64>,
    count: u64,
}

impl Fills {
    pub const NONE: Self = Self { end: Some(0), count: 0 };

    pub fn add(&mut self, end: u64) {
        let end = end.checked_next_multiple_of(rustix::param::page_size() as u64);
        self.end = self.end.zip(end).map(|(known, end)| known.max(end));
        self.count += 1;
    }

    /// A purge of all pages has ended, which began when this was `before`.
    pub fn purged(&mut self, before: Self) {
        if self.count == before.count {
            self.end = Some(0);
        }
    }
}

impl Caches {
    /// Call it in the step that answers a read of the pages up to `end`. False if the size has been inflated
    /// during this step, so that the read must be made again.
    pub async fn may_fill(&self, ino: Ino, end: u64) -> bool {
        let doubts = || self.with_inode(ino, |inode| inode.size_check().resizes);
        let before = doubts();
        self.with_inode(ino, |inode| inode.fills.add(end));
        self.publish_floor(ino);
        // Any inflation that begins after this touch waits for the pages.
        if self.touch_latch(ino) && doubts() == before {
            return true;
        }
        self.host.sleep(RETRY_EVERY).await;
        false
    }

    /// Whether a `GETATTR` that has a handle may come from a seek to the end, rather than from a read.
    pub async fn as_seeker(&self, thread: u32) -> Option<Seeker> {
        match Stack::of_caller(&self.host, thread).await {
            Some(stack) => stack.is_in_seek().then_some(Seeker::Thread(thread)),
            None => Some(Seeker::Hidden),
        }
    }

    /// Runs the work on a request for the file, so that each step knows whether its size has been inflated.
    ///
    /// A seek to the end takes the kernel's size once its `GETATTR` is answered. So if the request has a
    /// `seeker`, nothing is inflated in the middle of a step, nor after the last until the seek has ended.
    pub async fn latched<T>(
        self: &Rc<Self>,
        (ino, seeker): (Ino, Option<Seeker>),
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        loop {
            let step = poll_fn(|context| {
                if seeker.is_some() {
                    self.with_latch(ino, |_, latch| {
                        latch.keep(true);
                        // In case we die just after the reply.
                        latch.set_seeker(seeker);
                    });
                }
                let outcome = self.touch_latch(ino).then(|| work.as_mut().poll(context));
                if let (Some(seeker), Some(Poll::Ready(_))) = (seeker, &outcome) {
                    self.answered_seeker(ino, seeker);
                }
                self.publish_floor(ino);
                if seeker.is_some() {
                    self.with_latch(ino, |_, latch| latch.keep(false));
                }
                outcome.map_or(Poll::Ready(None), |outcome| outcome.map(Some))
            });
            match step.await {
                Some(outcome) => return outcome,
                None => self.host.sleep(RETRY_EVERY).await,
            }
        }
    }

    fn answered_seeker(self: &Rc<Self>, ino: Ino, seeker: Seeker) {
        let must_follow = self.with_inode(ino, |Inode { seeks, .. }| {
            match seeker {
                Seeker::Thread(thread) => seeks.thread = Some(thread),
                Seeker::Hidden => seeks.hidden += 1,
            }
            seeker == Seeker::Hidden && seeks.hidden == 1
        });
        if must_follow == Some(true) {
            self.host.spawn(self.clone().follow_hidden_seekers(ino));
        }
    }

    /// Whoever gets the file's lock after a seek knows that it has ended.
    async fn follow_hidden_seekers(self: Rc<Self>, ino: Ino) {
        while let Some(count @ 1..) = self.with_inode(ino, |inode| inode.seeks.hidden) {
            if let Some(seen) = self.door.peek(ino).await {
                self.door.pass_lock(seen).await;
            }
            self.with_inode(ino, |it| it.seeks.hidden = it.seeks.hidden.saturating_sub(count));
            self.publish_floor(ino);
        }
    }

    /// False while the supervisor is inflating the size.
    pub(super) fn touch_latch(&self, ino: Ino) -> bool {
        let Some(slot) = self.with_inode(ino, |inode| inode.watch_slot).flatten() else {
            return true;
        };
        let touched = self.watch.borrow().latch(slot).touch();
        if touched == Some(true) {
            let now = self.tick();
            self.with_inode(ino, |inode| inode.inflated(now));
            self.inflated.borrow_mut().insert(ino);
        }
        touched.is_some()
    }

    pub fn publish_floor(&self, ino: Ino) {
        self.with_latch(ino, |inode, latch| {
            let Seeks { thread, hidden } = inode.seeks;
            latch.set_seeker((hidden > 0).then_some(Seeker::Hidden).or(thread.map(Seeker::Thread)));
            latch.set_bare(inode.fills.end.is_some_and(|end| end <= inode.least_size()));
            latch.set_floor(Some(inode.least_size()))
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
