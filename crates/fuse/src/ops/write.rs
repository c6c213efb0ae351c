//! Changing a file's bytes: `write` and `fallocate`.

use std::rc::Rc;

use baton_client::{Handle, Hold, Stake};
use baton_fuse_coherence::{Inode, Need, OpenFile, Shield};
use baton_fuse_proto::{
    abi::{self, flag},
    convert,
    request::Request,
};
use baton_fuse_sys::{call, caller};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, CAPABILITIES, SetAttr, Strip, XattrMode},
};
use bytes::Bytes;
use futures::FutureExt;

use super::{Filesystem, Result};

impl Filesystem {
    pub(super) async fn write(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::IoIn,
        data: Bytes,
    ) -> Result {
        let ino = request.ino;
        self.activity.borrow_mut().bytes_written += u64::from(args.size);
        if args.io_flags & flag::WRITE_CACHE != 0 {
            return self.write_back(request, args, data).await;
        }
        let _writing = self.caches.begin_write(ino);
        let earlier = self.caches.with_inode(ino, |inode| inode.late()).flatten();
        let args = &abi::IoIn { size: self.part_in_file(request, args), ..*args };
        let outcome = self.write_piece(request, args, data.slice(..args.size as usize)).await;
        // Earlier pieces have left their settling to this one, and the call now returns their count.
        if matches!(outcome, Err(Errno::DQUOT | Errno::NOSPC))
            && self.client.is_unsettled(ino)
            && (self.client.has_appender_elsewhere(ino) || self.client.is_mapped_elsewhere(ino))
        {
            let _fails_anyway = Box::pin(self.client.sync_own(Handle(args.handle))).await;
        }
        if outcome.is_err()
            && self.files.borrow().get(&args.handle).is_some_and(|file| file.direct)
            && let Some(piece) = earlier.filter(|it| !it.drops().is_empty())
            && (piece.thread(), piece.drops().end) == (request.pid, args.offset)
        {
            Box::pin(self.caches.failing_write_after(ino, piece)).await;
        }
        outcome
    }

    async fn write_piece(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::IoIn,
        data: Bytes,
    ) -> Result {
        let (ino, handle, len) = (request.ino, Handle(args.handle), u64::from(args.size));
        let written = abi::SizeOut { size: args.size, padding: 0 };
        // This may take long, so it comes before any token is held.
        let rest = self.rest_of_record((request, args), &data).await;
        // `pwritev2` can ask this of a single write. After a cached one, the kernel sends `FSYNC`.
        let asks_for_sync = args.flags as i32 & libc::O_DSYNC != 0;
        let range =
            (args.flags as i32 & libc::O_APPEND == 0).then(|| args.offset..args.offset + len);
        let goes_through = self.client.expects_to_write_through(handle, range);
        if !asks_for_sync && !goes_through {
            // Then the bytes seldom wait for it in the buffer.
            self.barriers.cover().await;
        } else if !asks_for_sync {
            self.barriers.anticipate_commit();
        }
        let ends = self.lock_ends(ino);
        let unprivileged = args.io_flags & flag::WRITE_KILL_SUIDGID != 0;
        let file = self.drop_privileges(request, args.handle, unprivileged).await?;
        // The kernel's offset for an append is only its own idea of the size.
        let place = async |data| self.place((request, args), (data, rest), ends, file.direct).await;
        let (mut hold, mut locked_page) = (None, None);
        let may_append = || {
            args.flags as i32 & libc::O_APPEND != 0
                || self.caches.has_appender(ino) && !ends.are_beyond(args.offset)
        };
        let others_need_it = || {
            self.client.is_mapped_elsewhere(ino)
                || self.client.has_appender_elsewhere(ino) && may_append()
        };
        let will_settle = || asks_for_sync || others_need_it();
        if file.direct {
            self.save_earlier_stores(ino, args).await;
        }
        let needs_hold = || file.direct && self.caches.needs_shield(ino) && !will_settle();
        // Beside other appenders the hold would have to go again, and waiting in line for it costs three commits each.
        if needs_hold() && may_append() && !self.client.has_write_token_unasked(ino) {
            Box::pin(self.client.try_for_write_token(ino)).await?;
        }
        let appended = match file.direct {
            true if needs_hold() => {
                let hold = hold.insert(Box::pin(self.client.hold(ino)).await?);
                Box::pin(hold.lend_to(place(data))).await?
            }
            true => place(data).await?,
            false => {
                Box::pin(self.write_cached(request, args, data, &mut locked_page, place)).await?
            }
        };
        let (wrong_from, wrong_len) =
            appended.map_or((args.offset, len), |offset| (offset.min(args.offset), 0));
        self.caches.raise_stake(ino, Stake::Writes);
        if let Some(offset) = appended.filter(|offset| *offset != args.offset) {
            self.caches.with_inode(ino, |inode| inode.has_stray_appends = true);
            self.client.doubt_kernel(ino);
            self.correct_position(request, args, offset);
        }
        let mut synced = Ok(());
        let is_saved = goes_through && self.client.is_saved(handle);
        let is_synchronous = !self.note_debt(ino)
            || asks_for_sync
            || !self.is_plain_write(request, args).await
            || !is_saved && !self.barriers.cover().await
            || is_saved
                && !(file.direct && will_settle())
                && !self.barriers.cover_committed(ino).await;
        let fsync_follows = asks_for_sync && !file.direct;
        if (is_synchronous || others_need_it()) && !fsync_follows {
            // Other nodes' refreshes may need the token.
            hold = None;
            let has_sequel = Box::pin(self.is_sure_of_sequel(request, args)).await;
            synced = self.client.sync_piece(handle, has_sequel).await;
        }
        // So may whatever the source of a copy is waiting for.
        hold.take_if(|_| self.caches.gate_may_be_shut());
        self.catch_up_with_source(request.pid).await;
        if file.direct {
            self.catch_up_before_unlocking(ino).await;
        }
        // A write through the page cache may hold a page's lock. Whatever it leaves wrong goes
        // with the next `GETATTR`, which the kernel sends before it reads again.
        let mut shield = None;
        if file.direct {
            if synced.is_ok() && self.caches.needs_shield(ino) {
                shield = Box::pin(self.shield_readers(ino, args.offset + len, hold)).await.ok();
            }
            let ends = (args.offset + len, appended.unwrap_or(args.offset) + len);
            // The next append takes its offset from the kernel's size.
            let needs_end = !self.client.is_append_overtaken(ino);
            self.caches.purge_for_write(ino, (wrong_from, wrong_len), ends, needs_end).await?;
            let may_overshoot = match &shield {
                Some(shield) => shield.overshoots,
                None => ends.0 > ends.1 || !self.client.has_write_token_unasked(ino),
            };
            if synced.is_ok() && may_overshoot && self.caches.may_rise_under_pages(ino, ends.0) {
                Box::pin(self.caches.raise_ahead_of_writer(ino, ends.0)).await;
            }
        }
        synced?;
        // Only now may the door tell the larger size: a page padded with zeros could lie within it.
        self.caches.answering_write(ino, args.offset..args.offset + len, request.pid, shield);
        if self.is_end_too_high(ino) {
            let filesystem = self.clone();
            self.host().spawn(async move { _ = filesystem.lower_end(ino).await });
        }
        self.answer(request, &written)
    }

    /// Call it before the purge for a write that the kernel takes to end at `end`. If it fails, reads may too.
    async fn shield_readers(&self, ino: Ino, end: u64, hold: Option<Hold>) -> Result<Shield> {
        let hold = match hold.filter(Hold::lasts) {
            Some(hold) => hold,
            None => self.client.hold(ino).await?,
        };
        let since = self.caches.now();
        let attr = self.client.stat(ino).await?;
        let shield = self.caches.shield(ino, hold, attr.size < end);
        if attr.size < end {
            // The reads that are under way need the true size to finish.
            self.tellable(attr, since, Need::End).await?;
            self.caches.drain_reads(ino).await;
        }
        Ok(shield)
    }

    /// Whether the write surely is no `io_uring`'s, so that a `FLUSH` will follow. A ring can have a file open
    /// with no descriptor, and closing that sends only a `RELEASE`, for which nobody waits.
    async fn is_plain_write(&self, request: &Request, args: &abi::IoIn) -> bool {
        let thread = request.pid;
        // A ring may make such a write from the program's own thread, and leaves any other to a worker.
        if args.flags as i32 & libc::O_DIRECT != 0 {
            return Box::pin(call::is_plain_write(self.host(), thread)).await;
        }
        let mut files = self.files.borrow_mut();
        let Some(file) = files.get_mut(&args.handle) else { return false };
        if file.plain_writer != Some(thread) {
            file.plain_writer = caller::is_programs_own(thread).then_some(thread);
        }
        file.plain_writer.is_some()
    }

    /// Writing takes away a file's capabilities and, unless the writer is privileged, its set-id bits.
    /// Those that we know of go at once, so that this node's programs see it. Another node may have
    /// given more, and those go in the commit of the write.
    async fn drop_privileges(
        &self,
        request: &Request,
        handle: u64,
        unprivileged: bool,
    ) -> Result<OpenFile> {
        let (ino, file) = (request.ino, *self.files.borrow().get(&handle).ok_or(Errno::BADF)?);
        let told = |inode: &mut Inode| inode.is_known().then(|| *inode.told());
        let known = self.client.cached_attr(ino).or_else(|| self.caches.with_inode(ino, told)?);
        let attr = match known {
            Some(attr) => attr,
            None => Box::pin(self.client.stat(ino)).await?,
        };
        let has = |bits: u32| u32::from(attr.mode) & bits == bits;
        let is_member = || {
            request.caller.gid == attr.gid
                || caller::is_writer_in_group(request, attr.gid) == Some(true)
        };
        let drop_set_group =
            unprivileged && has(libc::S_ISGID) && (has(libc::S_IXGRP) || !is_member());
        if drop_set_group || unprivileged && has(libc::S_ISUID) {
            let set = SetAttr { drop_privileges: true, drop_set_group, ..Default::default() };
            let mode = self.client.set_attr(ino, set).await?.mode;
            self.caches.with_inode(ino, |inode| inode.set_mode(mode));
        }
        if attr.has_xattrs && !file.has_written {
            let xattrs = self.client.xattrs(ino).await?;
            if let Some((name, _)) = xattrs.iter().find(|(name, _)| name == CAPABILITIES) {
                match self.client.set_xattr(ino, name.clone(), None, XattrMode::Any).await {
                    Ok(()) | Err(Errno::NODATA) => {}
                    Err(error) => return Err(error),
                }
            }
            self.files.borrow_mut().entry(handle).and_modify(|file| file.has_written = true);
        }
        let strip = if unprivileged { Strip::Privileges } else { Strip::Capabilities };
        self.client.strip_with_writes(Handle(handle), strip)?;
        Ok(file)
    }

    /// Space is not reserved: chunks are never written in place.
    pub(super) async fn fallocate(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::FallocateIn,
    ) -> Result {
        let (handle, end) = (Handle(args.handle), args.offset.saturating_add(args.len));
        self.caches.with_inode(request.ino, Inode::locked_again);
        let (erases, grows) = convert::allocation(args)?;
        let ino = request.ino;
        // Refreshes must not wait for this call, since it may wait for a yield, and that for a refresh.
        let freeze = grows.then(|| self.caches.freeze(ino));
        // The kernel leaves this to us, but does not say whether the caller is privileged.
        let file =
            self.drop_privileges(request, args.handle, !caller::keeps_set_id(request)).await?;
        // Until the caller has finished, the kernel takes no size, and a read that finds the file shorter
        // is held. So if anything is to wait for pages, no other node may cut the file meanwhile.
        let frozen = if grows { self.frozen_size(ino).await } else { None };
        let mut must_rise = grows && frozen.is_none_or(|size| size < end);
        let mut hold = None;
        if frozen.is_some() && (must_rise || erases) {
            hold = Some(Rc::new(self.client.hold(ino).await?));
        }
        if erases {
            self.client.punch(handle, args.offset, end).await?;
        }
        if grows {
            self.client.grow(handle, args.offset, end).await?;
        }
        if let (Some(hold), Some(frozen)) = (&hold, frozen)
            && let Ok(Attr { size, .. }) = self.client.stat(ino).await
            && size >= frozen.max(end)
        {
            self.caches.with_inode(ino, |inode| inode.hold_size(size, hold));
        }
        let may_wait = file.flags.settles_at_close() && self.barriers.cover_committed(ino).await;
        let settled = match (may_wait, freeze) {
            (true, _) => Ok(()),
            (false, None) => self.client.sync_own(handle).await,
            (false, Some(freeze)) => {
                // Other nodes' refreshes need the write token. So we raise the kernel's size while we
                // have it, which leaves the caller no page to wait for.
                if must_rise && hold.is_some() {
                    self.purge_for_allocation(ino, end).await;
                    let now = self.caches.tick();
                    self.caches.with_inode(ino, |inode| inode.grow(end, now));
                    must_rise = freeze.raise(end).await.is_err();
                }
                hold = None;
                self.settle_frozen((ino, &freeze), self.client.sync_own(handle)).await
            }
        };
        if erases {
            // The kernel clears the pages at the hole's ends in place, which would pass for stores.
            self.caches.with_inode(ino, |inode| inode.is_allocating = grows);
            self.caches.purge_written(ino, args.offset, args.len).await;
            self.caches.with_inode(ino, |inode| inode.is_allocating = false);
        }
        settled?;
        if must_rise {
            self.purge_for_allocation(ino, end).await;
            // Or the caller would clear the last page from a size that a fault may be about to raise.
            if self.caches.owns_pages(ino) {
                let now = self.caches.tick();
                self.caches.with_inode(ino, |inode| inode.grow(end, now));
                self.caches.raise_size(ino).await;
            }
        }
        if grows {
            let now = self.caches.tick();
            self.caches.with_inode(ino, |inode| {
                inode.wrote(end..end, request.pid, now);
                inode.allocator = Some(request.pid);
            });
        }
        if hold.is_some() {
            self.host().spawn(self.caches.await_caller(ino).map(|()| drop(hold)));
        }
        self.done(request)
    }

    /// Record the new size with no await after this.
    async fn purge_for_allocation(&self, ino: Ino, end: u64) {
        // The kernel clears the page at its own size, which may be below the file's.
        let old_size = self.caches.size_below(ino, end).await;
        self.caches.with_inode(ino, |inode| inode.is_allocating = true);
        self.caches.purge_for_growth(ino, (old_size.unwrap_or(end), 0), end).await;
        self.caches.with_inode(ino, |inode| inode.is_allocating = false);
    }

    /// The size that the kernel keeps during an `fallocate`, if anyone can read the file's pages.
    async fn frozen_size(&self, ino: Ino) -> Option<u64> {
        self.caches.with_inode(ino, |inode| inode.readers).filter(|readers| *readers > 0)?;
        Some(self.caches.door.peek(ino).await?.size)
    }
}
