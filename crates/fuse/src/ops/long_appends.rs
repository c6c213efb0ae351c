//! Appending a long record at its first piece, by taking the rest from its caller's memory.
//!
//! The kernel fetches each further piece only once the last has been answered, and that can take any time: the
//! caller may get no CPU, or its buffer may be a mapping of a file that another node has. No token can be kept
//! that long. So we fetch the rest before we take the token, and only confirm the pieces that follow.

use std::cell::RefCell;

use baton_client::{Handle, Piece};
use baton_fuse_coherence::{Caches, STEP_LIMIT};
use baton_fuse_proto::{abi::IoIn, request::Request};
use baton_fuse_sys::{buffer, call::Call, caller, init::MAX_WRITE, look::Subject, pool::Pool};
use baton_host::{Gate, Map, Permit, Task};
use baton_wire::{Errno, Ino};
use bytes::Bytes;

use super::{Filesystem, Result, appends::may_be_cut_at};

/// The most memory that the copies may take. A record that finds no room keeps the token between its pieces.
const COPIES_MAX: u64 = 256 << 20;
/// Only a call with hundreds of buffers is cut sooner than this.
const FIRST_PIECE_MIN: usize = MAX_WRITE / 2;

pub(super) struct LongAppends {
    memory: Gate,
    /// The memory bounds their number.
    fetchers: Pool,
    /// The caller has its file's lock, so each file has one at most.
    unconfirmed: RefCell<Map<Ino, Unconfirmed>>,
}

/// A call, and how many that write its thread had returned from.
type Identity = (Call, Option<u64>);

/// What a call has yet to send.
pub(super) struct Rest {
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
    pub(super) async fn rest_of_record(
        &self,
        (request, args): (&Request, &IoIn),
        first: &Bytes,
    ) -> Option<Rest> {
        let (thread, by_descriptor) = (request.pid, args.flags as i32 & libc::O_APPEND != 0);
        // A stream of small plain writes is spared the look.
        if !may_be_cut_at(first.len() as u64, None)
            || !self.files.borrow().get(&args.handle)?.direct
            || self.has_unconfirmed_record(request.ino)
            || first.len() < FIRST_PIECE_MIN
                && !by_descriptor
                && !self.caches.has_appender(request.ino)
        {
            return None;
        }
        let call = Call::of(self.host(), thread).await?;
        let (write, source) = match call.as_batch() {
            Some(batch) => self.lookers.run(move |_| batch.only_write(thread)).await??,
            None => (call.as_write()?, call.source()?),
        };
        let sequel = self.sequel_for(request, args);
        if !write.appends(by_descriptor) || sequel.is_some_and(|it| it.may_be_of(write.length)) {
            return None;
        }
        self.end_call(request.ino);
        if !may_be_cut_at(first.len() as u64, Some(write.length)) {
            return None;
        }
        let total = self.lookers.run(move |_| source.size(thread)).await??;
        // The kernel would end the call at that limit.
        if !(first.len() as u64 + 1..=COPIES_MAX).contains(&total)
            || args.offset + total > caller::file_size_limit(thread)?
        {
            return None;
        }
        let LongAppends { memory, fetchers, .. } = &self.long_appends;
        let _memory = self.host().timeout(STEP_LIMIT, memory.enter(total)).await.ok()?;
        let rest = first.len() as u64..total;
        let pieces = fetchers.run(move |_| buffer::fetch(thread, source, rest)).await??;
        Some(Rest {
            call: (call, caller::finished_writes(Subject::waiting(thread))),
            pieces,
            _memory,
        })
    }

    /// Gives the offset that the record got, or `None` if the file does not end where it must.
    pub(super) async fn append_record(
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
    pub(super) fn part_in_file(&self, request: &Request, args: &IoIn) -> u32 {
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
    pub(super) async fn confirm_piece(&self, request: &Request, end: u64) -> Result<Option<bool>> {
        let (ino, thread) = (request.ino, request.pid);
        let record = |it: &Unconfirmed| (it.call, it.end, it.failure);
        let record = self.long_appends.unconfirmed.borrow().get(&ino).map(record);
        let Some(((call, writes), last, failure)) = record else { return Ok(None) };
        let is_another = Call::of(self.host(), thread).await.is_some_and(|it| it != call)
            || writes
                .zip(caller::finished_writes(Subject::waiting(thread)))
                .is_some_and(|(old, new)| old != new);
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

    pub(super) fn forget_record(&self, ino: Ino) {
        if self.long_appends.unconfirmed.borrow_mut().remove(&ino).is_some() {
            self.caches.keep_at_stake(ino, false);
        }
    }

    pub(super) fn has_unconfirmed_record(&self, ino: Ino) -> bool {
        self.long_appends.unconfirmed.borrow().contains_key(&ino)
    }

    pub fn has_unconfirmed_records(&self) -> bool {
        !self.long_appends.unconfirmed.borrow().is_empty()
    }
}
