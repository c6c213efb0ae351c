//! Where a write goes, so that one call appends one whole record.
//!
//! A `WRITE` says too little. It has the descriptor's flags and not the call's, so `RWF_APPEND` looks
//! like a write at the offset where the kernel takes the file to end. And it may be only one of the
//! pieces into which the kernel has cut a call. `/proc` often shows the rest, and eBPF the flags. Where
//! neither does, we do what is right for every call that could have sent the request, or else refuse.

use std::{
    rc::Rc,
    sync::{LazyLock, OnceLock},
};

use baton_client::{Handle, Piece};
use baton_fuse_coherence::{Ends, Need, OpenFlags};
use baton_fuse_proto::{
    abi::{self, flag},
    request::{Node, Op, Request, UNKNOWN_THREAD},
};
use baton_fuse_sys::{
    buffer::{Batch, Submitted},
    call::{Call, Length, Write},
    caller,
    device::Device,
    init::{MAX_PAGES_PER_REQUEST, MAX_WRITE},
    look::Subject,
    pool::Pool,
    witness::Appends,
};
use baton_host::Host;
use baton_wire::{Errno, Ino};
use bytes::Bytes;

use super::long_appends::Rest;
use crate::ops::{Filesystem, Result};

/// The kernel cuts a call once it has this many parts of pages. An admin can lower the number.
static PARTS_MAX: LazyLock<u64> = LazyLock::new(|| {
    let limit = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok();
    let limit = limit.and_then(|text| text.trim().parse().ok());
    limit.unwrap_or(u64::MAX).min(MAX_PAGES_PER_REQUEST.into())
});

/// How the next piece would look, after one that may not have been its call's last.
#[derive(Clone, Copy)]
pub struct Sequel {
    handle: u64,
    thread: u32,
    /// The offset that the kernel would give it, and the one that it must get.
    offset: u64,
    pub(in crate::ops) at: u64,
    /// How much the call has sent, if it is known where it began.
    sent: Option<u64>,
    /// The call is known to have more.
    is_sure: bool,
    /// The length of the piece before it.
    after: u64,
    /// How many writes its thread had returned from, unless that piece was a small plain write.
    writes: Option<u64>,
}

impl Sequel {
    /// Whether the thread's present call, which has this length and goes past the page cache, can have been cut there.
    pub(in crate::ops) fn may_be_of(self, length: Length) -> bool {
        let writes = || caller::finished_writes(Subject::waiting(self.thread));
        may_be_cut_at(self.after, Some(length))
            && self.writes.is_none_or(|old| writes().is_none_or(|new| new == old))
    }
}

/// Where the caller wants its bytes.
pub enum Intent {
    Offset,
    End,
    Either,
    /// The descriptor appends, and the call is hidden.
    ProbablyEnd,
}

impl Filesystem {
    /// Makes a write that does not come from a mapping. If it may have been an append, this gives
    /// the offset that it got.
    pub(in crate::ops) async fn place(
        self: &Rc<Self>,
        (request, args): (&Request, &abi::IoIn),
        (data, rest): (Bytes, Option<Rest>),
        ends: Ends,
        is_direct: bool,
    ) -> Result<Option<u64>> {
        let (ino, handle) = (request.ino, Handle(args.handle));
        let by_descriptor = args.flags as i32 & libc::O_APPEND != 0;
        let sequel = self.sequel_for(request, args);
        self.sequels.borrow_mut().remove(&ino);
        let expect_sequel = |offset: u64| {
            let (thread, len) = (request.pid, u64::from(args.size));
            let (offset, at) = (args.offset + len, offset + len);
            let earlier = sequel.map_or(Some(0), |it| it.sent.filter(|_| it.is_sure));
            let (handle, sent) = (args.handle, earlier.map(|earlier| earlier + len));
            let is_counted = by_descriptor
                || self.caches.has_appender(ino)
                || may_be_cut_at(len, Some(Length::Bytes(len)));
            let writes =
                is_counted.then(|| caller::finished_writes(Subject::waiting(thread))).flatten();
            let sequel =
                Sequel { handle, thread, offset, at, sent, is_sure: false, after: len, writes };
            self.sequels.borrow_mut().insert(ino, sequel);
        };
        if let Some(Sequel { at, .. }) = sequel {
            if let Some(has_sequel) = self.confirm_piece(request, at + u64::from(args.size)).await?
            {
                if has_sequel {
                    expect_sequel(at);
                }
                return Ok(Some(at));
            }
        } else {
            self.end_call(ino);
        }
        // A trial node with no gate holds nothing back, and would refuse appends at every reload.
        let has_slipped = self.gatekeeper.is_some()
            && self.caches.may_have_slipped_through(ino, args.offset)
            || self.client.may_have_missed_end(ino, args.offset).await?;
        // A refusal only guards the position, and costs a shell or `stdio` its record.
        let has_slipped = has_slipped && !Box::pin(self.can_correct_position(request, args)).await;
        let at_offset = async || {
            self.client.end_call(ino);
            self.client.write(handle, args.offset, data.clone()).await.map(|()| None)
        };
        let at_end = async |at, length| -> Result<Option<u64>> {
            let is_last = is_last(args, length, is_direct);
            let offset = self.client.append_piece(handle, data.clone(), Piece { at, is_last });
            let Some(offset) = offset.await? else { return Ok(None) };
            if !is_last {
                expect_sequel(offset);
            }
            Ok(Some(offset))
        };

        if !by_descriptor && sequel.is_none() && ends.are_beyond(args.offset) {
            return at_offset().await;
        }
        if let Some(rest) = rest {
            self.caches.note_use(ino, true);
            let at = has_slipped.then_some(args.offset);
            let placed = Box::pin(self.append_record((ino, handle), (data, rest), at)).await?;
            let Some(offset) = placed else {
                return Box::pin(self.refuse(ino, true, Errno::INTR)).await;
            };
            if has_slipped {
                self.client.note_end_known(ino);
            }
            expect_sequel(offset);
            return Ok(placed);
        }
        // The usual case needs no look: the offset is the file's end, so all calls mean the same.
        if self.client.is_buffering_at(handle, args.offset)
            && sequel.is_none_or(|sequel| sequel.at == args.offset)
            && at_end(Some(args.offset), None).await?.is_some()
        {
            return Ok(None);
        }
        let (intent, length) =
            intent(self.host(), &self.lookers, request, args.offset, by_descriptor).await;
        self.caches.note_use(ino, matches!(intent, Intent::End));
        let is_whole = length == Some(Length::Bytes(args.size.into()));
        let follows = sequel.filter(|_| !is_whole).map(|sequel| sequel.at);
        let may_be_append = sequel.is_some() || ends.include(args.offset);
        let placed = match intent {
            Intent::Offset => return at_offset().await,
            Intent::Either if !may_be_append => return at_offset().await,
            // Only at the file's true end are both served.
            Intent::Either => at_end(Some(args.offset), None).await?,
            // Probably `RWF_NOAPPEND`, but that is too little on which to overwrite bytes.
            // It would fare no better next time, and runtimes would repeat it for ever after `EINTR`.
            Intent::ProbablyEnd if !may_be_append => {
                return Box::pin(self.refuse(ino, is_direct, Errno::STALE)).await;
            }
            // Anywhere else it would leave the descriptor at a wrong position.
            _ if follows.is_none() && has_slipped => {
                let placed = at_end(Some(args.offset), length).await?;
                placed.inspect(|_| self.client.note_end_known(ino))
            }
            _ if follows.is_none() && is_last(args, length, is_direct) => {
                self.client.end_call(ino);
                Some(self.client.append(handle, data.clone()).await?)
            }
            _ => at_end(follows, length).await?,
        };
        if placed.is_none() {
            return Box::pin(self.refuse(ino, is_direct, Errno::INTR)).await;
        }
        Ok(placed)
    }

    /// Whether another piece is sure to follow the one that has just been placed. If none can, the call's
    /// hold on the token ends, since other nodes' refreshes may need that.
    pub(in crate::ops) async fn is_sure_of_sequel(
        &self,
        request: &Request,
        args: &abi::IoIn,
    ) -> bool {
        let (ino, thread) = (request.ino, request.pid);
        let Some(Sequel { sent, .. }) = self.sequels.borrow().get(&ino).copied() else {
            return false;
        };
        if self.has_unconfirmed_record(ino) {
            return true;
        }
        let Some(call) = Call::of(self.host(), thread).await else { return false };
        let Some((write, source)) = call.as_write().zip(call.source()) else { return false };
        if write.appends(args.flags as i32 & libc::O_APPEND != 0) {
            let total = self.lookers.run(move |_| source.size(thread)).await.flatten();
            let Some(total) = total else { return false };
            if sent.is_some_and(|sent| sent < total) {
                self.sequels.borrow_mut().entry(ino).and_modify(|it| it.is_sure = true);
                return true;
            }
            if sent != Some(total) && u64::from(args.size) != total {
                return false;
            }
        }
        self.end_call(ino);
        false
    }

    pub(in crate::ops) fn sequel_for(&self, request: &Request, args: &abi::IoIn) -> Option<Sequel> {
        let sequel = *self.sequels.borrow().get(&request.ino)?;
        let Sequel { handle, thread, offset, .. } = sequel;
        ((handle, thread, offset) == (args.handle, request.pid, args.offset)).then_some(sequel)
    }

    pub(in crate::ops) fn end_call(&self, ino: Ino) {
        self.sequels.borrow_mut().remove(&ino);
        self.forget_record(ino);
        self.client.end_call(ino);
    }

    /// Tells the kernel where the file ends now, so that the same call will work next time. Most
    /// runtimes make it again by themselves after `EINTR`.
    async fn refuse<T>(self: &Rc<Self>, ino: Ino, is_direct: bool, error: Errno) -> Result<T> {
        tracing::warn!(
            %ino,
            %error,
            "cannot tell where a write belongs: another node has moved the file's end, or \
             the call has flags that /proc does not show"
        );
        // A write through the page cache may hold the lock of a page that would have to go.
        if is_direct {
            self.catch_up_before_unlocking(ino).await;
            self.tell_end(ino).await?;
        }
        Err(error)
    }

    async fn tell_end(&self, ino: Ino) -> Result {
        let since = self.caches.now();
        self.tellable(self.client.stat(ino).await?, since, Need::End).await?;
        self.lock_ends(ino);
        self.client.note_end_known(ino);
        Ok(())
    }

    /// A file has been opened for writing. If the kernel's size for it is in doubt, a write that we
    /// cannot see into could be taken for an append, and refused. Failing here risks only that.
    pub(in crate::ops) async fn settle_end(&self, handle: u64, ino: Ino, flags: OpenFlags) {
        let is_sure = || self.caches.with_inode(ino, |inode| inode.ends.is_one()) != Some(false);
        if !flags.writes() || flags.has(libc::O_APPEND) {
            return;
        }
        let since = self.caches.now();
        if !is_sure()
            && let Ok(attr) = Box::pin(self.client.stat(ino)).await
        {
            let _ = self.tellable(attr, since, Need::End).await;
        }
        if self.client.is_only_writer(Handle(handle)) {
            self.caches.with_inode(ino, |inode| inode.ends.forget_former());
        }
    }

    /// Notes a request that cannot come between the pieces of a call.
    pub(in crate::ops) fn end_call_before(&self, request: &Request, op: &Op) {
        let Some(sequel) = self.sequels.borrow().get(&request.ino).copied() else { return };
        let has_ended = match op {
            // These hold the file's lock, as the call does throughout.
            Op::SetAttr(_) | Op::SetXattr { .. } | Op::Fallocate(_) | Op::Fsync { .. } => {
                request.node == Node::from(request.ino)
            }
            Op::Flush(_) | Op::Lock { .. } | Op::GetAttr(_) | Op::Open(_) => {
                request.pid == sequel.thread && request.pid != UNKNOWN_THREAD
            }
            Op::Release { handle } => *handle == sequel.handle,
            _ => false,
        };
        if has_ended {
            self.end_call(request.ino);
        }
    }

    /// Whether a write token may be being kept until this request has been served.
    pub fn may_continue_a_call(&self, request: &Request, args: &abi::IoIn) -> bool {
        let sequel = self.sequels.borrow().get(&Ino(request.node.0)).copied();
        args.io_flags & flag::WRITE_CACHE == 0
            && sequel.is_some_and(|it| (it.handle, it.offset) == (args.handle, args.offset))
    }
}

/// Also gives the call's length, if that shows.
pub async fn intent(
    host: &Host,
    lookers: &Pool,
    request: &Request,
    offset: u64,
    by_descriptor: bool,
) -> (Intent, Option<Length>) {
    let (thread, ino) = (request.pid, request.ino);
    let call = Call::of(host, thread).await;
    if let Some(write) = call.and_then(Call::as_write) {
        let intent = if write.appends(by_descriptor) { Intent::End } else { Intent::Offset };
        return (intent, Some(write.length));
    }
    let unique = request.unique;
    if let Some(Some(appends)) = lookers.run(move |it| is_append(it, unique)).await {
        return (if appends { Intent::End } else { Intent::Offset }, None);
    }
    let look = |batch| move |_: &_| intent_of(batch, thread, (ino, offset), by_descriptor);
    if let Some(batch) = call.and_then(Call::as_batch)
        && let Some(intent) = lookers.run(look(batch)).await.flatten()
    {
        return (intent, None);
    }
    (if by_descriptor { Intent::ProbablyEnd } else { Intent::Either }, None)
}

/// `None` if eBPF cannot tell.
fn is_append(device: &Device, unique: u64) -> Option<bool> {
    static PROGRAM: OnceLock<Appends> = OnceLock::new();
    loaded(&PROGRAM, Appends::load)?.is_append(device, unique).ok()?
}

/// Loads eBPF programs when they are first needed.
pub(super) fn loaded<T>(programs: &OnceLock<T>, load: fn() -> std::io::Result<T>) -> Option<&T> {
    // Only a trial node has no right to them. Any other failure may pass.
    if programs.get().is_none() && rustix::process::geteuid().is_root() {
        let _another_was_first = programs.set(load().ok()?);
    }
    programs.get()
}

/// Nothing says which write of a batch a request is for, so all that could have sent it must agree.
fn intent_of(
    batch: Batch,
    thread: u32,
    (ino, offset): (Ino, u64),
    by_descriptor: bool,
) -> Option<Intent> {
    let appends =
        |it: &Submitted| Write { flags: it.flags, length: Length::Unknown }.appends(by_descriptor);
    let writes = batch.calls(thread)?.into_iter().filter(|call| call.is_write);
    let (mut at_end, mut in_place): (Vec<_>, Vec<_>) = writes.partition(appends);
    in_place.retain(|write| !write.parts_for(offset, 1).is_empty());
    if !at_end.is_empty() && !in_place.is_empty() {
        at_end.retain(|write| write.may_be_for(ino));
        in_place.retain(|write| write.may_be_for(ino));
    }
    match (at_end.is_empty(), in_place.is_empty()) {
        (true, true) => None,
        (true, false) => Some(Intent::Offset),
        (false, true) => Some(Intent::End),
        (false, false) => Some(Intent::Either),
    }
}

/// Whether no other piece can follow this one from the same call.
fn is_last(args: &abi::IoIn, length: Option<Length>, is_direct: bool) -> bool {
    let (len, page) = (u64::from(args.size), rustix::param::page_size() as u64);
    // A write through the page cache can be cut at the end of any page.
    let may_be_cut_early = !is_direct && (args.offset + len).is_multiple_of(page);
    length == Some(Length::Bytes(len)) || !may_be_cut_at(len, length) && !may_be_cut_early
}

/// Whether a piece of this length may have been all that a request could take.
pub(in crate::ops) fn may_be_cut_at(len: u64, length: Option<Length>) -> bool {
    let page = rustix::param::page_size() as u64;
    // Each buffer adds at most two parts of pages to the whole ones.
    let parts_max = match length {
        Some(Length::Bytes(_)) => len / page + 2,
        Some(Length::Buffers(buffers)) => len / page + buffers.saturating_mul(2).min(len),
        Some(Length::Unknown) | None => len,
    };
    parts_max >= *PARTS_MAX || len >= MAX_WRITE as u64
}
