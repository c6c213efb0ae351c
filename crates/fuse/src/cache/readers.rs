//! Keeping a file's size from rising under a cached `read` that has a padded page in hand.
//!
//! The kernel takes a page, then reads the size, and then copies, all with no lock. A purge does not
//! take the page away from such a reader. So if it is slow and the size rises, it gets the padding.
//! But each cached `read` begins with a `GETATTR`, so we know its thread, and `/proc` shows its end.
//!
//! - We raise a size only once each such thread has finished, or is asleep.
//! - A writer raises it by itself as it wakes, and may first wait for a page, which we would have to
//!   give padded if the file had been cut meanwhile. So writers and readers take turns: a write is
//!   answered once the reads have ended, and no read begins until the writer has acted on that.
//!
//! Each wait is bounded, since a reader that is asleep may be waiting for whoever waits for it.

use std::{rc::Rc, time::Duration};

use baton_host::{Map, Set, Time, race};
use baton_wire::Ino;

use super::{Caches, Inode, STEP_LIMIT};
use crate::kernel::{
    request::UNKNOWN_THREAD,
    stack::{self, Reading},
};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How many looks may find a reader asleep in its call, or on a CPU, where it may be anywhere.
const LOOKS_MAX: u32 = 100;
/// Once a write has waited for readers, they stand back for this many times as long. Otherwise a stream
/// of writes would go at the pace of whoever follows it. A shorter wait was only the look at them.
const WRITERS_SHARE: u32 = 16;
const WRITERS_SLICE_MAX: Duration = Duration::from_millis(10);
const WAIT_MIN: Duration = Duration::from_micros(100);
/// Beyond this many threads, those that have ended are forgotten.
const THREADS_KEPT: usize = 4096;

#[derive(Default)]
pub(super) struct Readers {
    /// Those whose last request began a cached read, but for the requests for its pages.
    threads: Map<u32, Reader>,
    /// The files with a write whose turn it is.
    written: Set<Ino>,
    /// Until when readers stand back.
    slices: Map<Ino, Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Reader {
    ino: Ino,
    has_begun: bool,
    /// How many reads the thread had finished before this one, if the file seemed likely to change.
    finished: Option<u64>,
}

/// Keep it until the write has been recorded as late, and answered.
pub struct WritersTurn<'a>(&'a Caches, Ino);

impl Drop for WritersTurn<'_> {
    fn drop(&mut self) {
        self.0.readers.borrow_mut().written.remove(&self.1);
        self.0.turns_changed.notify();
    }
}

impl Caches {
    /// The thread has made a request that no read would make half way.
    pub(super) fn end_read(&self, thread: u32) {
        if self.readers.borrow_mut().threads.remove(&thread).is_some() {
            self.turns_changed.notify();
        }
    }

    /// Call it for the `GETATTR` of a handle that uses the page cache.
    pub async fn begin_read(self: &Rc<Self>, ino: Ino, thread: u32) {
        if thread == UNKNOWN_THREAD {
            return;
        }
        let may_change =
            |it: &mut Inode| it.handles > it.readers || it.storers > 0 || it.recalled_at.is_some();
        let finished = (self.with_inode(ino, may_change) == Some(true))
            .then(|| stack::finished_reads(thread))
            .flatten();
        let reader = Reader { ino, has_begun: false, finished };
        if self.has_writer(ino) {
            let slice_ends = self.readers.borrow().slices.get(&ino).copied();
            if let Some(ends) = slice_ends.filter(|ends| *ends > self.host.now()) {
                self.host.sleep(ends - self.host.now()).await;
            }
            self.readers.borrow_mut().threads.insert(thread, reader);
            let is_let_in = || self.readers.borrow().threads.get(&thread) != Some(&reader);
            Box::pin(race(self.turns_changed.until(is_let_in), self.outwait_writer(ino))).await;
        }
        self.readers.borrow_mut().threads.insert(thread, Reader { has_begun: true, ..reader });
    }

    /// `None` if nobody reads the file through the page cache.
    pub async fn take_turn_to_write(&self, ino: Ino) -> Option<WritersTurn<'_>> {
        self.with_inode(ino, |it| it.readers > it.storers).filter(|is_read| *is_read)?;
        {
            let mut readers = self.readers.borrow_mut();
            readers.written.insert(ino);
            // Those that have waited for the last write go first, or a stream of writes would starve them.
            let waiting = readers.threads.values_mut().filter(|it| it.ino == ino);
            waiting.for_each(|reader| reader.has_begun = true);
        }
        self.turns_changed.notify();
        let (turn, began) = (WritersTurn(self, ino), self.host.now());
        Box::pin(self.outwait_readers(ino, LOOKS_MAX)).await;
        let (mut readers, now) = (self.readers.borrow_mut(), self.host.now());
        readers.threads.retain(|_, it| it.ino != ino || !it.has_begun);
        if now - began > WAIT_MIN {
            readers.slices.insert(ino, now + WRITERS_SLICE_MAX.min((now - began) * WRITERS_SHARE));
        }
        Some(turn)
    }

    /// Call it between a purge and a rise. It waits for no sleeper, and so is part of no circle.
    pub(super) async fn outwait_slow_readers(&self, ino: Ino, size: u64) {
        let is_rising = |it: &mut Inode| it.readers > it.storers && it.least_size() < size;
        if self.with_inode(ino, is_rising) == Some(true) {
            Box::pin(self.outwait_readers(ino, 0)).await;
        }
    }

    /// Call it regularly.
    pub(super) fn forget_ended_readers(&self) {
        let Readers { threads, slices, .. } = &mut *self.readers.borrow_mut();
        slices.retain(|_, ends| *ends > self.host.now());
        if threads.len() > THREADS_KEPT {
            threads.retain(|thread, _| !stack::has_ended(*thread));
        }
    }

    fn has_writer(&self, ino: Ino) -> bool {
        self.readers.borrow().written.contains(&ino)
            || self.with_inode(ino, |it| it.writer_of(&(0..u64::MAX))).flatten().is_some()
    }

    async fn outwait_writer(self: &Rc<Self>, ino: Ino) {
        let is_written = || self.readers.borrow().written.contains(&ino);
        loop {
            self.turns_changed.until(|| !is_written()).await;
            if self.has_writer(ino) {
                self.await_caller(ino).await;
            }
            if !is_written() {
                return;
            }
        }
    }

    async fn outwait_readers(&self, ino: Ino, asleep_looks_max: u32) {
        let is_there = |(thread, reader): &(u32, Reader)| {
            self.readers.borrow().threads.get(thread) == Some(reader)
        };
        let mut awaited = Vec::new();
        for (thread, reader) in &self.readers.borrow().threads {
            awaited.extend((reader.ino == ino && reader.has_begun).then_some((*thread, *reader)));
        }
        let waiting = async {
            let (mut asleep_looks, mut running_looks) = (0, 0);
            while !awaited.is_empty() {
                // Reading these files waits for an `execve`, which may be waiting for us.
                let looks = self.survey_threads.run(move |_| {
                    let look = |it: (u32, Reader)| (it, stack::reading(it.0, it.1.finished));
                    Vec::from_iter(awaited.into_iter().map(look))
                });
                let looks = looks.await.unwrap_or_default();
                let sees = |sight| u32::from(looks.iter().any(|(_, it)| *it == sight));
                asleep_looks += sees(Reading::Asleep);
                running_looks += sees(Reading::Running);
                let is_awaited = |(it, sight): &((u32, Reader), Reading)| match sight {
                    _ if !is_there(it) => false,
                    Reading::Over => {
                        self.end_read(it.0);
                        false
                    }
                    Reading::Preempted => true,
                    Reading::Asleep => asleep_looks <= asleep_looks_max,
                    Reading::Running => running_looks <= LOOKS_MAX,
                };
                awaited = looks.into_iter().filter(is_awaited).map(|(it, _)| it).collect();
                let have_ended = self.turns_changed.until(|| !awaited.iter().any(is_there));
                let _ = self.host.timeout(LOOK_EVERY, have_ended).await;
                awaited.retain(is_there);
            }
        };
        let _ = self.host.timeout(STEP_LIMIT, waiting).await;
    }
}
