//! Refusing a `read` whose bytes would vanish.
//!
//! A read past the page cache pins its buffer before we hear of it. If that is a shared mapping of
//! one of our files, a purge may since have dropped its pages, and our reply would fill orphans. The
//! purge has also unmapped them, which `/proc` shows. Once we have replied they are dirty, so a later
//! purge saves them.

use std::{cell::RefCell, time::Duration};

use baton_host::Map;
use baton_wire::Errno;

use super::{Filesystem, Result};
use crate::kernel::{abi, buffer::Buffer, call::Call, pool::Pool, request::Request};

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

impl Orphans {
    pub(super) fn new(threads: Pool) -> Self {
        Self { threads, unfinished: RefCell::default() }
    }
}

impl Filesystem {
    /// Call it before answering with `len` bytes, and await nothing between this and the reply. A
    /// refusal is `EINTR`: nothing has been read, and the same call will work.
    pub(super) async fn check_buffer(
        &self,
        request: &Request,
        args: &abi::IoIn,
        len: u64,
    ) -> Result {
        let earlier = self.orphans.unfinished.borrow_mut().remove(&request.pid);
        let call = Call::of(self.host(), request.pid).await;
        let Some((call, (address, count))) = call.and_then(|call| Some((call, call.as_read()?)))
        else {
            return Ok(());
        };
        let earlier = earlier.filter(|it| (it.call, it.next_offset) == (call, args.offset));
        let filled = earlier.map_or(0, |earlier| earlier.filled);
        self.check_pins(Buffer { thread: request.pid, address: address + filled, len }).await?;
        if len == u64::from(args.size) && filled + len < count {
            let progress = Progress { call, next_offset: args.offset + len, filled: filled + len };
            self.orphans.unfinished.borrow_mut().insert(request.pid, progress);
        }
        Ok(())
    }

    async fn check_pins(&self, buffer: Buffer) -> Result {
        for look in 0..LOOKS_MAX {
            let calm = self.caches.calm_since();
            // The usual case needs no list of mappings, which is slow to make.
            let survey = self.orphans.threads.run(move |_| {
                let is_mapped = buffer.is_mapped()?;
                let is_usual = is_mapped && calm.is_some() && look == 0;
                Some((is_mapped, if is_usual { None } else { Some(buffer.files()?) }))
            });
            let Some((is_mapped, files)) = survey.await.flatten() else { return Ok(()) };
            if files.is_some_and(|files| !files.into_iter().any(|it| self.caches.needs_twins(it))) {
                return Ok(());
            }
            if !is_mapped {
                break;
            }
            match calm {
                Some(_) if calm == self.caches.calm_since() => return Ok(()),
                Some(_) => {}
                None => self.host().sleep(LOOK_EVERY).await,
            }
        }
        tracing::debug!(buffer.thread, "EINTR: the mapping that a read would fill has been purged");
        Err(Errno::INTR)
    }
}
