//! Refusing a `read` whose bytes would vanish, where there is no witness to show its pins.
//!
//! A read past the page cache pins its buffer before we hear of it. If that is a shared mapping of
//! one of our files, a purge may since have dropped its pages, and our reply would fill orphans. The
//! purge has also unmapped them, which `/proc` shows, unless another thread has had them read anew,
//! which their twins show. Once we have replied they are dirty, so a later purge saves them.
//!
//! If the buffer cannot be seen, it may be any shared mapping that the caller may have. A pin dirties
//! its page, so that page cannot be purged without being written back first. Both must have happened
//! since the caller's last read was answered, or else the buffer is whole.

use std::{cell::RefCell, time::Duration};

use baton_host::Map;
use baton_wire::{Errno, Ino};

use crate::{
    cache::Tick,
    kernel::{
        abi,
        buffer::{Buffer, Piece, Reach, Target, uptime},
        call::Call,
        request::Request,
    },
    ops::{Filesystem, Result},
};

/// How often, and how many times, to look again while pages are being purged.
const LOOK_EVERY: Duration = Duration::from_millis(1);
const LOOKS_MAX: usize = 1000;

#[derive(Default)]
pub(super) struct Guesses {
    /// The threads whose `read` has more pieces to come.
    unfinished: RefCell<Map<u32, Progress>>,
    /// When each file that can be stored into was last written back, by our clock and by that of `/proc`.
    written_back: RefCell<Map<Ino, (Tick, Duration)>>,
    /// By handle.
    unseen: RefCell<Map<u64, Unseen>>,
}

/// Times before which the next read through a handle cannot have pinned its buffer.
#[derive(Default)]
struct Unseen {
    opened: Moment,
    /// By thread and lock owner. Outside our pid namespace a process's threads count as one.
    answered: Map<(u32, u64), Moment>,
}

#[derive(Clone, Copy)]
struct Progress {
    call: Call,
    next_offset: u64,
    filled: u64,
}

#[derive(Clone, Copy, Default)]
struct Moment {
    at: Tick,
    calm: Option<u64>,
}

/// How things stood before a request's buffer was pinned, and when the request came.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    before: Moment,
    came: Moment,
}

impl Filesystem {
    fn moment(&self) -> Moment {
        Moment { at: self.caches.now(), calm: self.caches.calm_since() }
    }

    pub(super) fn arrival(&self, request: &Request, args: &abi::IoIn) -> Arrival {
        let before = self.orphans.guesses.unseen.borrow().get(&args.handle).map(|unseen| {
            *unseen.answered.get(&(request.pid, args.lock_owner)).unwrap_or(&unseen.opened)
        });
        Arrival { before: before.unwrap_or_default(), came: self.moment() }
    }

    pub(in crate::ops) fn note_open(&self, handle: u64) {
        let unseen = Unseen { opened: self.moment(), answered: Map::default() };
        self.orphans.guesses.unseen.borrow_mut().insert(handle, unseen);
    }

    pub(in crate::ops) fn note_close(&self, ino: Ino, handle: u64) {
        self.orphans.guesses.unseen.borrow_mut().remove(&handle);
        if !self.caches.needs_twins(ino) {
            self.orphans.guesses.written_back.borrow_mut().remove(&ino);
        }
    }

    pub(in crate::ops) fn note_write_back(&self, ino: Ino) {
        self.orphans.guesses.written_back.borrow_mut().insert(ino, (self.caches.tick(), uptime()));
    }

    /// Call it before answering with `len` bytes, and await nothing between this and the reply.
    pub(super) async fn guess_at_buffer(
        &self,
        request: &Request,
        args: &abi::IoIn,
        arrival: Arrival,
        len: u64,
    ) -> Result {
        let earlier = self.orphans.guesses.unfinished.borrow_mut().remove(&request.pid);
        let call = Call::of(self.host(), request.pid).await;
        let Some((call, target)) = call.and_then(|call| Some((call, call.as_read()?))) else {
            return self.check_unseen(request, args, arrival.before).await;
        };
        let earlier = earlier.filter(|it| (it.call, it.next_offset) == (call, args.offset));
        let (thread, filled) = (request.pid, earlier.map_or(0, |earlier| earlier.filled));
        let piece = Piece { ino: request.ino, offset: args.offset, len, filled };
        let Some(has_sequel) = self.check_pins(thread, target, piece, arrival.came).await? else {
            return self.check_unseen(request, args, arrival.before).await;
        };
        if len == u64::from(args.size) && has_sequel {
            let progress = Progress { call, next_offset: args.offset + len, filled: filled + len };
            self.orphans.guesses.unfinished.borrow_mut().insert(request.pid, progress);
        }
        Ok(())
    }

    async fn check_unseen(&self, request: &Request, args: &abi::IoIn, before: Moment) -> Result {
        let is_calm = before.calm.is_some() && before.calm == self.caches.calm_since();
        let is_at_risk = !is_calm && self.may_have_lost_pages(request.pid, before.at).await;
        let mut unseen = self.orphans.guesses.unseen.borrow_mut();
        let answered = &mut unseen.entry(args.handle).or_default().answered;
        answered.insert((request.pid, args.lock_owner), self.moment());
        if is_at_risk {
            tracing::debug!(request.pid, "EINTR: a hidden read may be into a purged mapping");
            return Err(Errno::INTR);
        }
        Ok(())
    }

    async fn may_have_lost_pages(&self, thread: u32, since: Tick) -> bool {
        let reach = self.lookers.run(move |_| Reach::of(thread)).await.flatten();
        let has_twins = |ino: &Ino| self.caches.needs_twins(*ino);
        if reach.as_ref().is_some_and(|it| !it.files.iter().any(has_twins)) {
            return false;
        }
        // Once a purge has ended, its write-backs have all been noted.
        for _ in 0..LOOKS_MAX {
            if self.caches.calm_since().is_some() {
                return self.orphans.guesses.written_back.borrow().iter().any(
                    |(ino, &(tick, time))| {
                        tick > since
                            && reach
                                .as_ref()
                                .is_none_or(|it| it.files.contains(ino) && it.since <= time)
                    },
                );
            }
            self.host().sleep(LOOK_EVERY).await;
        }
        true
    }

    /// Gives whether the call has room for another piece, or `None` if its buffer cannot be seen.
    async fn check_pins(
        &self,
        thread: u32,
        target: Target,
        piece: Piece,
        arrival: Moment,
    ) -> Result<Option<bool>> {
        for _ in 0..LOOKS_MAX {
            let calm = self.caches.calm_since();
            // The usual case needs no list of mappings, which is slow to make.
            let survey = self.lookers.run(move |_| {
                let buffer = Buffer::of(thread, target, piece)?;
                let is_mapped = buffer.is_mapped()?;
                let is_usual = is_mapped && calm.is_some() && calm == arrival.calm;
                Some((
                    is_mapped,
                    if is_usual { None } else { Some(buffer.places()?) },
                    buffer.has_sequel,
                ))
            });
            let Some((is_mapped, places, has_sequel)) = survey.await.flatten() else {
                return Ok(None);
            };
            if places
                .as_ref()
                .is_some_and(|it| !it.iter().any(|(ino, _)| self.caches.needs_twins(*ino)))
            {
                return Ok(Some(has_sequel));
            }
            let is_new =
                |(ino, bytes): &(_, _)| self.caches.has_filled_since(*ino, bytes, arrival.at);
            if !is_mapped || places.iter().flatten().any(is_new) {
                break;
            }
            match calm {
                Some(_) if calm == self.caches.calm_since() => return Ok(Some(has_sequel)),
                Some(_) => {}
                None => self.host().sleep(LOOK_EVERY).await,
            }
        }
        tracing::debug!(thread, "EINTR: the mapping that a read would fill has been purged");
        Err(Errno::INTR)
    }
}
