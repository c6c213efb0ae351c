//! Opening, reading, writing and closing files.
//!
//! Only a quiet file that is opened just for reading uses the page cache. Every other handle goes
//! past it, so that each call reaches the client whole and at once. Any handle can be mapped.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_client::{Claim, Contact, Handle, Hold, Stake};
use baton_fuse_coherence::{IN_THE_WAY, Inode, Need, OpenFile, OpenFlags, Shield};
use baton_fuse_proto::{
    abi::{self, flag},
    request::Request,
};
use baton_fuse_sys::caller;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, CAPABILITIES, SetAttr, Strip, XattrMode},
};
use bytes::Bytes;
use futures::FutureExt;

use super::{Filesystem, Result, programs::Use};

/// How long after a recall or a truncation a file is opened past the page cache.
const COOL_DOWN: Duration = Duration::from_secs(5);
/// How often a read starts again because the file grew or shrank under it.
const READ_TRIES: usize = 64;
/// Copying a reply of this size takes longer than handing it to another thread.
const COPIED_APART: usize = 256 * 1024;
/// The same while [`MANY_READS`] are unanswered, when a copier is usually awake already.
const COPIED_APART_WHEN_BUSY: usize = 32 * 1024;
const MANY_READS: usize = 4;
impl Filesystem {
    pub(super) async fn open(&self, request: &Request, args: &abi::OpenIn) -> Result {
        let flags = OpenFlags::new(args.flags, args.open_flags);
        let (_, opened) = self.open_file(request, self.own_file(request)?, flags).await?;
        // This is the last that we are sure to hear of a reader. The open has had an answer or a token of
        // some session, so the locks of any earlier one are known to be lost. Checking first, as for a
        // change, would tie the open to one session, and so fail it for other programs too.
        if !flags.writes()
            && let Err(error) = self.check_reader(request).await
        {
            self.close(request.ino, opened.handle).await;
            return Err(error);
        }
        self.settle_end(opened.handle, request.ino, flags).await;
        self.answer(request, &opened)
    }

    /// A file's pages and size are kept under its own id alone.
    pub(super) fn own_file(&self, request: &Request) -> Result<Ino> {
        if self.caches.is_spare(request.node) {
            self.caches.send_back(request, request.ino);
            return Err(Errno::STALE);
        }
        Ok(request.ino)
    }

    pub(super) async fn open_file(
        &self,
        request: &Request,
        ino: Ino,
        flags: OpenFlags,
    ) -> Result<(Attr, abi::OpenOut)> {
        let _change = match flags.writes() || flags.has(libc::O_TRUNC) {
            true => Some(self.caches.begin_change(vec![ino]).await),
            false => None,
        };
        // Only `CREATE` carries this flag.
        if flags.has(libc::O_TRUNC) {
            self.check_not_running(request, ino).await?;
            let drop_privileges = flags.unprivileged;
            let set = SetAttr { size: Some(0), drop_privileges, ..Default::default() };
            let (_, unsettled) = self.truncate(ino, set).await?;
            if !flags.settles_at_close() || !self.barriers.cover_committed(ino).await {
                unsettled.settle().await?;
            }
        }
        let since = self.caches.now();
        // For `CREATE` the kernel has the directory locked, and for `OPEN` nothing.
        let (attr, handle) = match flags.has(libc::O_CREAT) {
            true => self.client.open(ino, flags.access()).await?,
            false => self.client.open_after_writer(ino, flags.access()).await?,
        };
        self.await_releases(request, ino, Use::of(flags)).await;
        if flags.may_store() {
            self.caches.outwait_unclaimed_knocks(ino).await;
        }
        if let Err(error) = self.uses.check(ino, Use::of(flags)) {
            self.client.release(handle).await;
            return Err(error);
        }
        let opened = self.adopt(request, &attr, handle, flags);
        if flags.reads() {
            self.caches.outwait_unheld_truncation(ino).await;
        }
        // Nothing stands between a mapping and the pages or the size, so both must be right before
        // the open ends. The reply to `CREATE` has a size that the kernel cannot discard.
        let need = if flags.has(libc::O_CREAT) { Need::Reply } else { Need::End };
        match self.tellable(attr, since, need).await {
            Ok(attr) => Ok((attr, opened)),
            Err(error) => {
                self.close(ino, opened.handle).await;
                Err(error)
            }
        }
    }

    /// Takes charge of a handle that the client has opened.
    pub(super) fn adopt(
        &self,
        request: &Request,
        attr: &Attr,
        handle: Handle,
        flags: OpenFlags,
    ) -> abi::OpenOut {
        let direct = self.goes_direct(attr, flags);
        self.caches.door.hold();
        let file = OpenFile {
            flags,
            direct,
            has_written: false,
            has_locked: false,
            opener: request.pid,
            awaits_flush: false,
        };
        self.files.borrow_mut().insert(handle.0, file);
        self.caches.enter_handle(handle.0, attr.ino, file, true);
        self.caches.add_handle(attr, flags);
        if !direct {
            self.caches.watch_tails();
            self.caches.with_inode(attr.ino, |inode| inode.has_cached_handle = true);
        }
        self.uses.add(attr.ino, handle.0, flags);
        // We drop old pages ourselves: the kernel would let a second opener at them meanwhile.
        let flags = flag::OPENED_KEEP_CACHE | if direct { flag::OPENED_DIRECT_IO } else { 0 };
        abi::OpenOut { handle: handle.0, flags, padding: 0 }
    }

    fn goes_direct(&self, attr: &Attr, flags: OpenFlags) -> bool {
        if !flags.reads() || flags.has(libc::O_APPEND) || self.has_fenced_pages(attr.ino) {
            return true;
        }
        if !self.caches.features.map_direct_files || flags.runs() {
            return false;
        }
        let recalled_at = self.caches.with_inode(attr.ino, |inode| inode.recalled_at).flatten();
        let is_hot = recalled_at.is_some_and(|time| self.host().now() - time < COOL_DOWN);
        // A cached read would have the pages purged after each of a mapping's write-backs.
        let is_mapped = self.caches.with_inode(attr.ino, |it| it.spares_pages()) == Some(true);
        flags.writes() || is_hot || is_mapped || self.client.trust_attr(attr).is_none()
    }

    pub(super) async fn read(self: &Rc<Self>, request: &Request, args: &abi::IoIn) -> Result {
        // Only a read that goes past the page cache names a lock owner.
        let is_paged = args.io_flags & flag::READ_LOCK_OWNER == 0;
        let _reading = is_paged.then(|| self.page_reads.begin(args.handle, request));
        let (parts, may_fill_mapping) = if is_paged {
            let read = async || self.read_pages(request, args).await;
            match self.watch_pages(request.ino, read).await {
                Err(IN_THE_WAY) => {
                    let pages = args.offset..args.offset + u64::from(args.size);
                    Box::pin(self.caches.give_way(request.ino, pages, request.unique)).await;
                    return Ok(());
                }
                parts => (parts?, false),
            }
        } else {
            self.guard_buffer(request, self.read_direct(request.ino, args)).await?
        };
        let len = parts.iter().map(Bytes::len).sum::<usize>();
        self.activity.borrow_mut().bytes_read += len as u64;
        // That, and a short read into the page cache, must land before anything else happens here.
        let may_lag = if is_paged { len == args.size as usize } else { !may_fill_mapping };
        let is_busy = self.page_reads.count() >= MANY_READS;
        if may_lag && len >= if is_busy { COPIED_APART_WHEN_BUSY } else { COPIED_APART } {
            let unique = request.unique;
            self.copiers.run(move |device| device.reply_in_parts(unique, &parts)).await;
        } else {
            self.caches.device.reply_in_parts(request.unique, &parts);
        }
        Ok(())
    }

    async fn read_direct(&self, ino: Ino, args: &abi::IoIn) -> Result<Vec<Bytes>> {
        let parts = self.client.read(Handle(args.handle), args.offset, args.size).await?;
        let len = parts.iter().map(Bytes::len).sum::<usize>();
        if len > 0 {
            self.make_storable(ino, args.offset + len as u64).await?;
        }
        Ok(parts)
    }

    async fn read_pages(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::IoIn,
    ) -> Result<Vec<Bytes>> {
        let ino = request.ino;
        self.caches.with_inode(ino, Inode::read_pages);
        self.caches.watch_tails();
        let pages = args.offset..args.offset + u64::from(args.size);
        for restarts in 0..READ_TRIES {
            if self.caches.is_in_way_of_knock(ino, &pages) {
                Box::pin(self.caches.let_knocks_pass(ino, &pages)).await?;
            }
            let contact = self.contact_for(ino, &pages).await?;
            self.catch_up_for_pages(ino, &pages).await;
            let mut claim = None;
            if self.caches.needs_twins(ino) {
                claim = Box::pin(self.claim_pages(ino, &pages, restarts)).await?;
            }
            // It may have to wait for another node's write token.
            let held = self.caches.hold_read(ino, pages.clone());
            let read = self.client.read(Handle(args.handle), args.offset, args.size);
            let parts = self.caches.transfer(ino, read).await?;
            let len = parts.iter().map(Bytes::len).sum::<usize>() as u64;
            let (bytes, mut fallen) = (args.offset..args.offset + len, None);
            if self.caches.fall_within(ino, &bytes).is_some() {
                fallen = Box::pin(self.caches.await_fall(ino, &bytes)).await?;
            }
            let mut held_up = None;
            if self.caches.needs_twins(ino) {
                Box::pin(self.make_known(ino)).await?;
                if len > 0 {
                    Box::pin(self.caches.outwait_other_readers(ino, bytes.start, bytes.end))
                        .await?;
                    Box::pin(self.cover_fill(ino, args.offset + len)).await?;
                }
                let measure = Box::pin(self.caches.measure_for_twins(ino, args.offset + len));
                held_up = self.caches.transfer(ino, measure).await?;
            }
            self.check_pages(ino)?;
            if (len == u64::from(args.size)
                || Box::pin(self.may_end_at(request, args, args.offset + len)).await?)
                && self
                    .caches
                    .writer_below(ino, args.offset + len)
                    .is_none_or(|it| Some(it) == held_up)
                && claim.as_ref().map_or(!self.caches.needs_twins(ino), Claim::lasts)
                && !held.was_spared()
                && !self.caches.is_in_way_of_knock(ino, &pages)
                && self.caches.fall_within(ino, &bytes).is_none_or(|size| Some(size) == fallen)
                && self.client.has_lasted(contact)
            {
                if len < u64::from(args.size) {
                    self.caches.with_inode(ino, |inode| inode.padded(args.offset + len));
                }
                self.caches.bringing_bytes(ino, &bytes);
                if self.caches.needs_twins(ino) {
                    self.barriers.filling_pages(request.pid);
                }
                self.caches.filling_pages(ino, pages, &parts);
                return Ok(parts);
            }
        }
        tracing::error!(%ino, "EIO: the file's size changed during every attempt to read its end");
        Err(Errno::IO)
    }

    /// Nobody waits for a node that is out of touch, so a page that it filled could be old at once.
    async fn contact_for(&self, ino: Ino, pages: &Range<u64>) -> Result<Contact> {
        if let Some(contact) = self.client.contact() {
            return Ok(contact);
        }
        let _waiting = self.caches.hold_read(ino, pages.clone());
        self.caches.transfer(ino, Box::pin(self.client.await_contact())).await
    }

    /// After a crash the door has no attributes to answer with.
    async fn make_known(&self, ino: Ino) -> Result {
        if self.caches.with_inode(ino, |inode| inode.is_known()) == Some(false) {
            let since = self.caches.now();
            let attr = self.client.stat(ino).await?;
            self.caches.with_inode(ino, |it| (!it.is_known()).then(|| it.tell(&attr, since)));
        }
        Ok(())
    }

    /// Makes sure that the kernel will not read on past `end`. False if it must be read again.
    async fn may_end_at(&self, request: &Request, args: &abi::IoIn, end: u64) -> Result<bool> {
        let ino = request.ino;
        let overruns = || self.caches.with_inode(ino, |i| i.may_reach_past(end)) == Some(true);
        let pages = args.offset..args.offset + u64::from(args.size);
        if !self.caches.may_pad_from(ino, end) {
            return self.caches.outwait_bar(ino, pages, end).await.map(|()| false);
        }
        if !overruns() {
            return Ok(true);
        }
        let since = self.caches.now();
        let attr = self.client.stat(ino).await?;
        let held = self.caches.hold_read(ino, pages.clone());
        let is_that_short = |inode: &mut Inode| {
            !inode.supersedes(&attr, since) && inode.size_for(&attr, since) <= end
        };
        let may_end = match self.caches.with_inode(ino, is_that_short) {
            Some(true) => self.caches.shrink(&attr, pages, end).await?,
            _ => !overruns(),
        };
        Ok(may_end && !held.was_spared() && self.caches.may_pad_from(ino, end))
    }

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
        let outcome = self.write_piece(request, args, data).await;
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
        let place = async |data| self.place((request, args), data, ends, file.direct).await;
        let mut hold = None;
        let will_settle = || asks_for_sync || self.client.is_mapped_elsewhere(ino);
        let appended = match file.direct {
            true if self.caches.needs_shield(ino) && !will_settle() => {
                let hold = hold.insert(Box::pin(self.client.hold(ino)).await?);
                Box::pin(hold.lend_to(place(data))).await?
            }
            true => place(data).await?,
            false => Box::pin(self.write_cached(request, args, data, place)).await?,
        };
        let (wrong_from, wrong_len) =
            appended.map_or((args.offset, len), |offset| (offset.min(args.offset), 0));
        self.caches.raise_stake(ino, Stake::Writes);
        if appended.is_some_and(|offset| offset != args.offset) {
            self.caches.with_inode(ino, |inode| inode.has_stray_appends = true);
            self.client.doubt_kernel(ino);
        }
        let mut synced = Ok(());
        let is_saved = goes_through && self.client.is_saved(handle);
        let is_synchronous = asks_for_sync
            || !self.will_be_flushed(request, args)
            || !is_saved && !self.barriers.cover().await
            || is_saved
                && !(file.direct && will_settle())
                && !self.barriers.cover_committed(ino).await;
        if (is_synchronous || self.client.is_mapped_elsewhere(ino)) && file.direct {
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
            self.caches.purge_for_write(ino, (wrong_from, wrong_len), ends).await?;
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

    /// Whether a `FLUSH` is sure to follow this write. An `io_uring` can have a file open with no
    /// descriptor, and closing that sends only a `RELEASE`, for which nobody waits.
    fn will_be_flushed(&self, request: &Request, args: &abi::IoIn) -> bool {
        // With both of these, a ring writes from the program's own thread.
        const INLINE: i32 = libc::O_NONBLOCK | libc::O_DIRECT;
        let mut files = self.files.borrow_mut();
        let Some(file) = files.get_mut(&args.handle) else { return false };
        file.awaits_flush = file.awaits_flush
            || args.flags as i32 & INLINE != INLINE && caller::is_programs_own(request.pid);
        file.awaits_flush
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
        let erases = match args.mode as i32 & !libc::FALLOC_FL_KEEP_SIZE {
            0 => false,
            libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE => true,
            _ => return Err(Errno::NOTSUP),
        };
        let grows = args.mode as i32 & libc::FALLOC_FL_KEEP_SIZE == 0;
        let ino = request.ino;
        // Refreshes must not wait for this call, since it may wait for a yield, and that for a refresh.
        let freeze = grows.then(|| self.caches.freeze(ino));
        // The kernel leaves this to us, but does not say whether the caller is privileged.
        let file = self.drop_privileges(request, args.handle, request.caller.uid != 0).await?;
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
            self.client.grow(handle, end).await?;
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

    pub(super) async fn fsync(self: &Rc<Self>, request: &Request, handle: u64) -> Result {
        // The caller has the file's lock.
        self.caches.with_inode(request.ino, Inode::locked_again);
        self.settle_orphans(request.ino).await;
        self.client.sync(Handle(handle)).await?;
        self.refresh_after_appends(request.ino).await?;
        self.catch_up_before_unlocking(request.ino).await;
        self.done(request)
    }

    /// `close` waits for this, and not for the release.
    pub(super) async fn flush(&self, request: &Request, args: &abi::FlushIn) -> Result {
        self.files.borrow_mut().entry(args.handle).and_modify(|file| file.awaits_flush = false);
        if self.files.borrow().get(&args.handle).is_some_and(|file| file.flags.writes()) {
            self.settle_orphans(request.ino).await;
        }
        let flushed = self.client.flush(Handle(args.handle), args.lock_owner).await;
        if self.files.borrow().get(&args.handle).is_some_and(|file| file.flags.may_store()) {
            Box::pin(self.note_closed_storer(request.ino, flushed)).await?;
        }
        flushed?;
        if self.files.borrow().get(&args.handle).is_some_and(|file| file.flags.writes()) {
            self.refresh_after_appends(request.ino).await?;
        }
        // Then the release is in the queue when `close` returns, where a rival's request finds it.
        if self.client.has_locked_through(Handle(args.handle)) {
            self.page_reads.await_earlier(args.handle, request).await;
        }
        self.done(request)
    }

    pub(super) async fn release(&self, request: &Request, handle: u64) -> Result {
        self.close(request.ino, handle).await;
        self.done(request)
    }

    async fn close(&self, ino: Ino, handle: u64) {
        if let Some(file) = self.files.borrow_mut().remove(&handle) {
            self.caches.enter_handle(handle, ino, file, false);
            self.caches.remove_handle(ino, file.flags);
            self.uses.remove(ino, handle, file.flags);
            if file.flags.may_store() && !self.caches.needs_twins(ino) {
                self.client.disown(ino);
            }
        }
        self.client.release(Handle(handle)).await;
    }
}
