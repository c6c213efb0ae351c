//! Appending a long record at its first piece, by taking the rest from its caller's memory.
//!
//! The kernel fetches each further piece only once the last has been answered, and that can take any time: the
//! caller may get no CPU, or its buffer may be a mapping of a file that another node has. No token can be kept
//! that long. So we fetch the rest before we take the token, and only confirm the pieces that follow.

use std::{cell::RefCell, ops::Range, sync::OnceLock};

use baton_client::{Handle, Piece};
use baton_fuse_coherence::{Caches, STEP_LIMIT};
use baton_fuse_proto::{abi::IoIn, request::Request};
use baton_fuse_sys::{
    buffer,
    call::Call,
    caller,
    init::MAX_WRITE,
    look::Subject,
    pool::Pool,
    witness::{RingWrite, Submissions},
};
use baton_host::{Gate, Map, Permit, Task};
use baton_wire::{Errno, Ino};
use bytes::Bytes;

use super::appends::{loaded, may_be_cut_at};
use crate::ops::{Filesystem, Result};

/// The most memory that the copies may take. A record that finds no room keeps the token between its pieces.
const COPIES_MAX: u64 = 256 << 20;
/// Only a call with hundreds of buffers is cut sooner than this.
const FIRST_PIECE_MIN: usize = MAX_WRITE / 2;

pub(in crate::ops) struct LongAppends {
    memory: Gate,
    /// The memory bounds their number.
    fetchers: Pool,
    /// The caller has its file's lock, so each file has one at most.
    unconfirmed: RefCell<Map<Ino, Unconfirmed>>,
}

/// What tells a call's further pieces from its thread's next call.
#[derive(Clone, Copy)]
enum Identity {
    /// With how many calls that write its thread had returned from, and which `struct iocb` of a batch it is.
    Call {
        call: Call,
        writes: Option<u64>,
        block: Option<u64>,
    },
    Ring(RingWrite),
}

/// A call of this length that has sent just its first piece, and where to find the others.
struct Source {
    call: Identity,
    total: u64,
    parts: Vec<Range<u64>>,
    /// Which of the bytes in those parts they are.
    rest: Range<u64>,
}

/// What a call has yet to send.
pub(in crate::ops) struct Rest {
    call: Identity,
    pieces: Vec<Vec<u8>>,
    _memory: Permit,
}

/// A record of which the file has more than its caller has sent.
struct Unconfirmed {
    call: Identity,
    /// Where it ends in the file, and why if that is too soon.
    end: u64,
    failure: Option<Errno>,
    _follower: Task,
}

impl LongAppends {
    pub fn new(caches: &Caches) -> Self {
        let fetchers = Pool::at_most(usize::MAX, "fuse-fetch", caches.device.clone());
        Self { memory: Gate::new(COPIES_MAX), fetchers, unconfirmed: RefCell::default() }
    }
}

impl Filesystem {
    /// `None` unless this is surely the first of several pieces of an append, and the others can be had.
    pub(in crate::ops) async fn rest_of_record(
        &self,
        (request, args): (&Request, &IoIn),
        first: &Bytes,
    ) -> Option<Rest> {
        let (ino, thread, len) = (request.ino, request.pid, first.len() as u64);
        // Small plain writes are spared the look, unless `place` would look anyway to tell them from appends.
        let may_be_first_append = || {
            !self.client.is_buffering_at(Handle(args.handle), args.offset)
                && self.caches.with_inode(ino, |it| it.ends.include(args.offset)) == Some(true)
        };
        if !may_be_cut_at(len, None)
            || !self.files.borrow().get(&args.handle)?.direct
            || self.has_unconfirmed_record(ino)
            || first.len() < FIRST_PIECE_MIN
                && args.flags as i32 & libc::O_APPEND == 0
                && !self.caches.has_appender(ino)
                && !may_be_first_append()
        {
            return None;
        }
        let writes = |call: &Call| call.as_write().is_some() || call.as_batch().is_some();
        let Source { call, total, parts, rest } =
            match Call::of(self.host(), thread).await.filter(writes) {
                Some(call) => self.source_of_call(request, args, call).await?,
                None => self.source_of_ring_write(request, args).await?,
            };
        // The kernel would end the call at that limit.
        if !(len + 1..=COPIES_MAX).contains(&total)
            || args.offset + total > caller::file_size_limit(thread)?
        {
            return None;
        }
        let LongAppends { memory, fetchers, .. } = &self.long_appends;
        let _memory = self.host().timeout(STEP_LIMIT, memory.enter(total)).await.ok()?;
        let pieces = fetchers.run(move |_| buffer::fetch(thread, &parts, rest)).await??;
        Some(Rest { call, pieces, _memory })
    }

    async fn source_of_call(&self, request: &Request, args: &IoIn, call: Call) -> Option<Source> {
        let (thread, len) = (request.pid, u64::from(args.size));
        let block = self.block_of(request, call).await;
        let (write, source) = match call.as_batch() {
            Some(batch) => self.lookers.run(move |_| batch.write_at(thread, block)).await??,
            None => (call.as_write()?, call.source()?),
        };
        let sequel = self.sequel_for(request, args);
        if !write.appends(args.flags as i32 & libc::O_APPEND != 0)
            || sequel.is_some_and(|it| it.may_be_of(write.length))
        {
            return None;
        }
        self.end_call(request.ino);
        if !may_be_cut_at(len, Some(write.length)) {
            return None;
        }
        let look = move |_: &_| source.size(thread).zip(buffer::parts_of(thread, source));
        let (total, parts) = self.lookers.run(look).await??;
        let writes = caller::finished_writes(Subject::waiting(thread));
        Some(Source {
            call: Identity::Call { call, writes, block },
            total,
            parts,
            rest: len..total,
        })
    }

    /// Which call of a batch has sent the request. One that is alone needs no eBPF to say so.
    async fn block_of(&self, request: &Request, call: Call) -> Option<u64> {
        let (_, unique) = (call.as_batch().filter(|it| it.count > 1)?, request.unique);
        self.lookers.run(move |device| submissions()?.aio_block(device, unique)).await?
    }

    async fn source_of_ring_write(&self, request: &Request, args: &IoIn) -> Option<Source> {
        let (unique, thread) = (request.unique, request.pid);
        let (offset, len) = (args.offset, u64::from(args.size));
        let look = move |device: &_| {
            let write = submissions()?.ring_write(device, unique, thread)?;
            let is_first_of_several = write.appends && write.start == offset && len < write.total;
            Some((write, is_first_of_several.then(|| submissions()?.rest_of(write, len))??))
        };
        let (write, parts) = self.lookers.run(look).await??;
        self.end_call(request.ino);
        let (call, total) = (Identity::Ring(write), write.total);
        Some(Source { call, total, parts, rest: 0..total - len })
    }

    /// Whether a request that looks like a further piece is seen to be of another call.
    async fn is_another_call(&self, request: &Request, first: Identity) -> bool {
        let (unique, thread) = (request.unique, request.pid);
        match first {
            Identity::Call { call, writes, block } => {
                let differ = |old: Option<u64>, new| old.zip(new).is_some_and(|(a, b)| a != b);
                Call::of(self.host(), thread).await.is_some_and(|it| it != call)
                    || differ(writes, caller::finished_writes(Subject::waiting(thread)))
                    || differ(block, self.block_of(request, call).await)
            }
            Identity::Ring(write) => {
                let look = move |device: &_| Some(submissions()?.continues(device, unique, write));
                self.lookers.run(look).await == Some(Some(false))
            }
        }
    }

    /// Gives the offset that the record got, or `None` if the file does not end where it must.
    pub(in crate::ops) async fn append_record(
        &self,
        (ino, handle): (Ino, Handle),
        (first, rest): (Bytes, Rest),
        at: Option<u64>,
    ) -> Result<Option<u64>> {
        let len = first.len() as u64;
        let placed = self.client.append_piece(handle, first, Piece { at, is_last: false }).await?;
        let Some(offset) = placed else { return Ok(None) };
        // A successor would append the other pieces again.
        self.caches.keep_at_stake(ino, true);
        let (mut end, mut failure) = (offset + len, None);
        for piece in rest.pieces {
            let (len, place) = (piece.len() as u64, Piece { at: Some(end), is_last: false });
            match self.client.append_piece(handle, piece.into(), place).await {
                Ok(Some(_)) => end += len,
                outcome => {
                    failure = outcome.err().or(Some(Errno::IO));
                    break;
                }
            }
        }
        self.client.end_call(ino);
        // A caller that is killed sends nothing more. Our own request then shows that its call has ended.
        let caches = self.caches.clone();
        let _follower = self.host().spawn_owned(async move {
            loop {
                caches.host.sleep(STEP_LIMIT).await;
                if let Some(seen) = caches.door.peek(ino).await {
                    caches.door.pass_lock(seen).await;
                }
            }
        });
        let record = Unconfirmed { call: rest.call, end, failure, _follower };
        self.long_appends.unconfirmed.borrow_mut().insert(ino, record);
        Ok(placed)
    }

    /// How much of a piece to count. The kernel's pieces are not ours, so a record that has failed can end inside one.
    pub(in crate::ops) fn part_in_file(&self, request: &Request, args: &IoIn) -> u32 {
        if let Some(record) = self.long_appends.unconfirmed.borrow_mut().get_mut(&request.ino)
            && let Some(sequel) = self.sequel_for(request, args)
            && (sequel.at + 1..sequel.at + u64::from(args.size)).contains(&record.end)
            // A short count ends the call, so no piece is to get the error.
            && record.failure.take().is_some()
        {
            return (record.end - sequel.at) as u32;
        }
        args.size
    }

    /// Whether a thread of ours may be waiting for a page of a caller's buffer.
    pub fn is_fetching_record(&self) -> bool {
        self.long_appends.fetchers.is_busy()
    }

    /// Serves a piece that would end at `end`, if the file has it already. `Some(true)` if another is to follow.
    pub(in crate::ops) async fn confirm_piece(
        &self,
        request: &Request,
        end: u64,
    ) -> Result<Option<bool>> {
        let (ino, record) = (request.ino, |it: &Unconfirmed| (it.call, it.end, it.failure));
        let record = self.long_appends.unconfirmed.borrow().get(&ino).map(record);
        let Some((call, last, failure)) = record else { return Ok(None) };
        let is_another = self.is_another_call(request, call).await;
        let has_sequel = !is_another && (end < last || end == last && failure.is_some());
        if !has_sequel {
            self.forget_record(ino);
        }
        if is_another || end > last {
            tracing::warn!(%ino, "an append was cut short, and the file may have more than it counted");
            return Err(failure.unwrap_or(Errno::IO));
        }
        Ok(Some(has_sequel))
    }

    pub(in crate::ops) fn forget_record(&self, ino: Ino) {
        if self.long_appends.unconfirmed.borrow_mut().remove(&ino).is_some() {
            self.caches.keep_at_stake(ino, false);
        }
    }

    pub(in crate::ops) fn has_unconfirmed_record(&self, ino: Ino) -> bool {
        self.long_appends.unconfirmed.borrow().contains_key(&ino)
    }

    pub fn has_unconfirmed_records(&self) -> bool {
        !self.long_appends.unconfirmed.borrow().is_empty()
    }
}

fn submissions() -> Option<&'static Submissions> {
    static PROGRAMS: OnceLock<Submissions> = OnceLock::new();
    loaded(&PROGRAMS, Submissions::load)
}
