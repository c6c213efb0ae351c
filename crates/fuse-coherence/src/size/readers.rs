//! Keeping a file's size from rising under a reader that has a padded page in hand.
//!
//! `read`, `sendfile` and `splice` take a page, then look at the size, and then copy, with no lock and no
//! request. A purge does not take the page away from them, so if the size rose they would get the padding.
//!
//! So **between a purge and a rise, each [`Tail`] must have been let go of.** Its count of references nearly
//! always shows that at once. But a pipe or a socket can keep a page for good, having settled on its length
//! long ago. So a [`census`] of threads runs meanwhile, and the wait also ends once that has cleared them all.
//! It clears at once each thread whose stack has none of the tails, whatever that thread is stuck in.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use baton_fuse_sys::{
    caller::{self, State},
    census::{self, Sight, Suspect},
    nudge::nudge,
    processes::FileId,
    tails::{self, StackSearch, Tail, Tails},
};
use baton_host::{Map, race};
use baton_wire::{Errno, Ino, activity::Cause};
use futures::future::join_all;

use crate::{Caches, Tick, ttl::in_flight::NUDGE_AFTER};

const LOOK_EVERY: Duration = Duration::from_millis(1);
const DRAIN_PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Readers {
    is_wanted: bool,
    /// Without it, every rise takes a census.
    tails: Option<Tails>,
    missed: u64,
    is_lifting_doubts: bool,
    /// The tails that may be in use, and when we learnt of each. `None` stands for any that went unlisted.
    lent: Map<Ino, Vec<(Option<Tail>, Tick)>>,
}

/// Which of the threads that are waiting for a page of the file a census waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sleepers {
    /// None, since their read may be waiting for the caller.
    Ignored,
    /// Those behind a read that begins beyond this, the kernel's size. A reader takes its pages upwards,
    /// so only they can have a tail. That takes a read which began before a truncation. If it is waiting for a
    /// node that waits for this rise, it ends in an error or a broken hold.
    Beyond(u64),
    /// None: any of them fails the census.
    Refused,
}

/// The tails that a census is about, and the means to find them.
type Sought = (Arc<StackSearch>, Arc<[Tail]>);

struct Inquiry {
    ino: Ino,
    sought: Option<Sought>,
    sleepers: Sleepers,
    /// Whether a thread that seems idle may be waiting for a held read.
    with_idle: bool,
}

impl Caches {
    /// Call it when a page is read.
    pub fn watch_tails(self: &Rc<Self>) {
        if std::mem::replace(&mut self.readers.borrow_mut().is_wanted, true) {
            return;
        }
        let (caches, device) = (Rc::downgrade(self), self.watch.borrow().connection());
        let watched = self.survey_threads.run(move |_| Tails::watch(device));
        self.host.spawn(async move {
            match (watched.await, caches.upgrade()) {
                (Some(Ok(tails)), Some(caches)) => {
                    caches.readers.borrow_mut().tails = Some(tails);
                    caches.doubt_all_tails(&mut caches.readers.borrow_mut().lent);
                    caches.lift_doubts().await;
                }
                (Some(Err(error)), _) => {
                    tracing::info!(%error, "no eBPF, so files will be slow to grow while they are read");
                }
                _ => {}
            }
        });
    }

    /// Call it once no page is left that is padded below `size`, and before the kernel gets that size.
    pub(crate) async fn outwait_readers(&self, ino: Ino, size: u64) {
        if !self.may_rise_over_tail(ino, size) {
            return;
        }
        Box::pin(self.outwait_tails(ino, async {
            self.door.peek(ino).await.map_or(Sleepers::Ignored, |seen| Sleepers::Beyond(seen.size))
        }))
        .await;
    }

    /// The same for a read from `offset` to `end` that raises the size before it is answered.
    pub async fn outwait_other_readers(
        &self,
        ino: Ino,
        offset: u64,
        end: u64,
    ) -> Result<(), Errno> {
        let sleepers = async {
            match self.door.peek(ino).await {
                Some(seen) if seen.size <= offset => Sleepers::Refused,
                Some(seen) => Sleepers::Beyond(seen.size),
                None => Sleepers::Ignored,
            }
        };
        if self.may_rise_over_tail(ino, end) && !self.outwait_tails(ino, sleepers).await {
            tracing::warn!(%ino, "a read fails: the file is being truncated and lengthened at once");
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Call it regularly.
    pub(crate) fn forget_unused_tails(self: &Rc<Self>) {
        self.list_tails();
        self.host.spawn(self.clone().lift_doubts());
        let files = Vec::from_iter(self.readers.borrow().lent.keys().copied());
        for ino in files {
            if !self.is_paged(ino) || !self.has_lent_tail(ino, self.now()) {
                self.readers.borrow_mut().lent.remove(&ino);
            }
        }
    }

    /// No stack can be searched for a tail that went unlisted, so a census for it waits for strangers too. Only
    /// reads that were under way then can have it, and this sees them out before any rise has to.
    async fn lift_doubts(self: Rc<Self>) {
        let is_doubted =
            |lent: &[(Option<Tail>, Tick)]| lent.iter().any(|(tail, _)| tail.is_none());
        let mut files = Vec::from_iter(
            self.readers.borrow().lent.iter().filter(|it| is_doubted(it.1)).map(|it| *it.0),
        );
        if files.is_empty()
            || std::mem::replace(&mut self.readers.borrow_mut().is_lifting_doubts, true)
        {
            return;
        }
        let began = self.tick();
        self.door.pass_queue().await;
        // A sleeper can have a tail only while a read of that file is held.
        files.retain(|ino| self.last_held_read(*ino).is_none());
        if let Some(&any) = files.first() {
            self.take_census(any, None, Sleepers::Ignored).await;
        }
        let readers = &mut *self.readers.borrow_mut();
        readers.is_lifting_doubts = false;
        for ino in files {
            if let Some(lent) = readers.lent.get_mut(&ino) {
                lent.retain(|(tail, listed)| tail.is_some() || *listed > began);
            }
        }
    }

    pub fn may_rise_over_tail(&self, ino: Ino, size: u64) -> bool {
        if self.with_inode(ino, |it| it.is_paged && it.least_size() < size) != Some(true) {
            return false;
        }
        self.list_tails();
        self.has_lent_tail(ino, self.now())
    }

    /// False if the census has failed.
    async fn outwait_tails(&self, ino: Ino, sleepers: impl Future<Output = Sleepers>) -> bool {
        let began = self.tick();
        let let_go = async {
            while self.has_lent_tail(ino, began) {
                self.host.sleep(LOOK_EVERY).await;
            }
            true
        };
        let cleared = async {
            // A reader that has a CPU lets go in microseconds.
            self.host.sleep(LOOK_EVERY / 4).await;
            if self.has_lent_tail(ino, began) {
                self.drain_batches().await;
            }
            if !self.has_lent_tail(ino, began) {
                return true;
            }
            // Any read behind which a sleeper has a tail is now held.
            self.door.pass_queue().await;
            self.take_census(ino, self.tails_to_seek(ino), sleepers.await).await
        };
        let is_safe = race(let_go, cleared).await.into_inner();
        if is_safe && let Some(lent) = self.readers.borrow_mut().lent.get_mut(&ino) {
            lent.retain(|(_, listed)| *listed > began);
        }
        is_safe
    }

    /// This only saves a census, so it does not wait long for a CPU that is kept busy.
    async fn drain_batches(&self) {
        let drained = async {
            while self.drain_thread.is_busy() {
                self.host.sleep(LOOK_EVERY).await;
            }
            self.drain_thread.run(|_| tails::drain_batches()).await
        };
        let _ = self.host.timeout(DRAIN_PATIENCE, drained).await;
    }

    /// Ends once every cached read that is under way has settled on its length, but for sleepers.
    pub(crate) async fn take_census(
        &self,
        ino: Ino,
        sought: Option<Sought>,
        sleepers: Sleepers,
    ) -> bool {
        let with_idle = sleepers == Sleepers::Refused || self.is_read_beyond(ino, sleepers);
        let suspects = self.suspects(with_idle).await;
        self.follow_suspects(&Inquiry { ino, sought, sleepers, with_idle }, suspects).await
    }

    /// The same for the reads of these threads alone.
    pub(crate) async fn follow_readers(&self, ino: Ino, readers: Vec<Suspect>) {
        let inquiry = Inquiry { ino, sought: None, sleepers: Sleepers::Ignored, with_idle: false };
        self.follow_suspects(&inquiry, readers).await;
    }

    pub(crate) async fn suspects(&self, with_idle: bool) -> Vec<Suspect> {
        loop {
            match self.survey_threads.run(move |_| census::suspects(with_idle)).await {
                Some(Ok(suspects)) => return suspects,
                // It is short of memory or of descriptors.
                _ => self.host.sleep(LOOK_EVERY).await,
            }
        }
    }

    async fn follow_suspects(&self, inquiry: &Inquiry, suspects: Vec<Suspect>) -> bool {
        let &Inquiry { ino, sleepers, .. } = inquiry;
        let has_failed = &Cell::new(false);
        let follow = async |mut suspect: Suspect| {
            let _waiting = self.waits.begin(Cause::Reader(suspect.thread), Some(ino));
            let lend_from = self.host.now() + NUDGE_AFTER;
            while !has_failed.get() {
                // If that read is answered during the look, its sleeper is awake with the tail.
                let was_read_beyond = self.is_read_beyond(ino, sleepers);
                match self.look_at(inquiry, &mut suspect).await {
                    Sight::Cleared => return,
                    Sight::Asleep if sleepers == Sleepers::Refused => has_failed.set(true),
                    Sight::Asleep if !was_read_beyond && !self.is_read_beyond(ino, sleepers) => {
                        return;
                    }
                    Sight::Awake if self.host.now() > lend_from => {
                        nudge(vec![suspect.thread]).await;
                        self.host.sleep(LOOK_EVERY).await
                    }
                    Sight::Asleep | Sight::Awake | Sight::Unknown => {
                        self.host.sleep(LOOK_EVERY).await
                    }
                }
            }
        };
        join_all(suspects.into_iter().map(follow)).await;
        !has_failed.get()
    }

    async fn look_at(&self, inquiry: &Inquiry, suspect: &mut Suspect) -> Sight {
        let &Inquiry { ino, with_idle, .. } = inquiry;
        let (mut copy, thread, sought) = (*suspect, suspect.thread, inquiry.sought.clone());
        let file = FileId { connection: self.watch.borrow().connection(), ino };
        let look = self.survey_threads.run(move |_| match sought {
            Some((search, tails)) if search.lacks(thread, &tails) => (Sight::Cleared, copy),
            _ => (copy.look(file), copy),
        });
        // The look may be behind the thread's `execve`, and that be waiting for us.
        let has_gone_idle = async {
            loop {
                self.host.sleep(10 * LOOK_EVERY).await;
                let may_wait_for_read = with_idle && self.last_held_read(ino).is_some();
                if !may_wait_for_read && caller::state(thread) == Some(State::Idle) {
                    return None;
                }
            }
        };
        let Some((sight, seen)) = race(look, has_gone_idle).await.into_inner() else {
            return Sight::Cleared;
        };
        *suspect = seen;
        sight
    }

    /// `None` if a tail may have gone unlisted.
    fn tails_to_seek(&self, ino: Ino) -> Option<Sought> {
        let Readers { tails, lent, .. } = &*self.readers.borrow();
        let listed: Option<_> =
            lent.get(&ino).into_iter().flatten().map(|(tail, _)| *tail).collect();
        Some((tails.as_ref()?.search.clone(), listed?))
    }

    fn is_read_beyond(&self, ino: Ino, sleepers: Sleepers) -> bool {
        matches!(sleepers, Sleepers::Beyond(size) if self.last_held_read(ino) >= Some(size))
    }

    fn is_paged(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.is_paged) == Some(true)
    }

    /// Whether a tail that we knew of at that time may still be in use.
    fn has_lent_tail(&self, ino: Ino, known_at: Tick) -> bool {
        let Readers { tails, lent, .. } = &mut *self.readers.borrow_mut();
        let Some(tails) = tails else { return true };
        let Some(lent) = lent.get_mut(&ino) else { return false };
        lent.retain(|(tail, _)| tail.is_none_or(|tail| tails.may_be_in_use(tail)));
        lent.iter().any(|(tail, listed)| tail.is_none() || *listed <= known_at)
    }

    fn list_tails(&self) {
        let Readers { tails, missed, lent, .. } = &mut *self.readers.borrow_mut();
        let Some(tails) = tails else { return };
        for tail in tails.take().filter(|tail| self.is_paged(tail.ino())) {
            lent.entry(tail.ino()).or_default().push((Some(tail), self.tick()));
        }
        if std::mem::replace(missed, tails.missed()) != *missed {
            self.doubt_all_tails(lent);
        }
    }

    fn doubt_all_tails(&self, lent: &mut Map<Ino, Vec<(Option<Tail>, Tick)>>) {
        for (ino, _) in self.inodes.borrow().iter().filter(|(_, inode)| inode.is_paged) {
            lent.insert(*ino, vec![(None, self.tick())]);
        }
    }
}
