//! Refusing a `read` whose bytes would vanish.
//!
//! A read past the page cache pins its buffer before we hear of it. If that is a shared mapping of
//! one of our files, a purge may since have dropped its pages, and our reply would fill orphans. The
//! purge has also unmapped them, which `/proc` shows, unless another thread has had them read anew,
//! which their twins show. Once we have replied they are dirty, so a later purge saves them.

use std::{cell::RefCell, time::Duration};

use baton_host::Map;
use baton_wire::Errno;

use super::{Filesystem, Result};
use crate::{
    cache::Tick,
    kernel::{
        abi,
        buffer::{Buffer, Piece, Target},
        call::Call,
        pool::Pool,
        request::Request,
    },
};

/// How often, and how many times, to look again while pages are being purged.
const LOOK_EVERY: Duration = Duration::from_millis(1);
const LOOKS_MAX: usize = 1000;

pub(super) struct Orphans {
    threads: Pool,
    /// The threads whose `read` has more pieces to come.
    unfinished: RefCell<Map<u32, Progress>>,
}

#[derive(Clone, Copy)]
struct Progress {
    call: Call,
    next_offset: u64,
    filled: u64,
}

/// How things stood when a request came, with its buffer pinned.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    at: Tick,
    calm: Option<u64>,
}

impl Orphans {
    pub(super) fn new(threads: Pool) -> Self {
        Self { threads, unfinished: RefCell::default() }
    }
}

impl Filesystem {
    pub(super) fn arrival(&self) -> Arrival {
        Arrival { at: self.caches.now(), calm: self.caches.calm_since() }
    }

    /// Call it before answering with `len` bytes, and await nothing between this and the reply. A
    /// refusal is `EINTR`: nothing has been read, and the same call will work.
    pub(super) async fn check_buffer(
        &self,
        request: &Request,
        args: &abi::IoIn,
        arrival: Arrival,
        len: u64,
    ) -> Result {
        let earlier = self.orphans.unfinished.borrow_mut().remove(&request.pid);
        let call = Call::of(self.host(), request.pid).await;
        let Some((call, target)) = call.and_then(|call| Some((call, call.as_read()?))) else {
            return Ok(());
        };
        let earlier = earlier.filter(|it| (it.call, it.next_offset) == (call, args.offset));
        let (thread, filled) = (request.pid, earlier.map_or(0, |earlier| earlier.filled));
        let piece = Piece { ino: request.ino, offset: args.offset, len, filled };
        let has_sequel = self.check_pins(thread, target, piece, arrival).await?;
        if len == u64::from(args.size) && has_sequel {
            let progress = Progress { call, next_offset: args.offset + len, filled: filled + len };
            self.orphans.unfinished.borrow_mut().insert(request.pid, progress);
        }
        Ok(())
    }

    /// Gives whether the call has room for another piece.
    async fn check_pins(
        &self,
        thread: u32,
        target: Target,
        piece: Piece,
        arrival: Arrival,
    ) -> Result<bool> {
        for _ in 0..LOOKS_MAX {
            let calm = self.caches.calm_since();
            // The usual case needs no list of mappings, which is slow to make.
            let survey = self.orphans.threads.run(move |_| {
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
                return Ok(false);
            };
            if places
                .as_ref()
                .is_some_and(|it| !it.iter().any(|(ino, _)| self.caches.needs_twins(*ino)))
            {
                return Ok(has_sequel);
            }
            let is_new =
                |(ino, bytes): &(_, _)| self.caches.has_filled_since(*ino, bytes, arrival.at);
            if !is_mapped || places.iter().flatten().any(is_new) {
                break;
            }
            match calm {
                Some(_) if calm == self.caches.calm_since() => return Ok(has_sequel),
                Some(_) => {}
                None => self.host().sleep(LOOK_EVERY).await,
            }
        }
        tracing::debug!(thread, "EINTR: the mapping that a read would fill has been purged");
        Err(Errno::INTR)
    }
}
