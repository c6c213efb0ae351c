//! Reading files, for the page cache or past it.

use std::{ops::Range, rc::Rc};

use baton_client::{Claim, Contact, Handle};
use baton_fuse_coherence::{IN_THE_WAY, Inode};
use baton_fuse_proto::{
    abi::{self, flag},
    request::Request,
};
use baton_wire::{Errno, Ino};
use bytes::Bytes;

use super::{Filesystem, Result};

/// How often a read starts again because the file grew or shrank under it.
const READ_TRIES: usize = 64;
/// Copying a reply of this size takes longer than handing it to another thread.
const COPIED_APART: usize = 256 * 1024;
/// The same while [`MANY_READS`] are unanswered, when a copier is usually awake already.
const COPIED_APART_WHEN_BUSY: usize = 32 * 1024;
const MANY_READS: usize = 4;
/// Fewer tiles than this are served as quickly without a copier, for a quarter less of our CPU
/// (journal/measurements/what-a-byte-costs.md).
const MANY_TILES: usize = 9;
const TILE_MAX: usize = 64 * 1024;

impl Filesystem {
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
            self.guard_buffer(request, self.read_unless_locked(request, args)).await?
        };
        let len = parts.iter().map(Bytes::len).sum::<usize>();
        self.activity.borrow_mut().bytes_read += len as u64;
        // That, and a short read into the page cache, must land before anything else happens here.
        let may_lag = if is_paged { len == args.size as usize } else { !may_fill_mapping };
        let is_busy =
            self.page_reads.count() >= if len > TILE_MAX { MANY_READS } else { MANY_TILES };
        let is_large = len >= if is_busy { COPIED_APART_WHEN_BUSY } else { COPIED_APART };
        // The read is no longer held, so nobody would wait for a sleeper that has a tail behind it.
        let may_follow_tail =
            || is_paged && self.caches.may_rise_over_tail(request.ino, args.offset + 1);
        if may_lag && is_large && !may_follow_tail() {
            let unique = request.unique;
            self.copiers.run(move |device| device.reply_in_parts(unique, &parts)).await;
        } else {
            self.caches.device.reply_in_parts(request.unique, &parts);
        }
        Ok(())
    }

    pub(super) async fn read_direct(
        &self,
        request: &Request,
        args: &abi::IoIn,
    ) -> Result<Vec<Bytes>> {
        let ino = request.ino;
        self.save_earlier_stores(ino, args).await;
        let parts = self.client.read(Handle(args.handle), args.offset, args.size).await?;
        self.check_reader(Some(ino), request.pid).await?;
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
            let (mut claim, mut _filling) = (None, None);
            if self.caches.needs_twins(ino) {
                _filling = Some(Box::pin(self.cover_pages(ino, &pages)).await?);
                claim = Box::pin(self.claim_pages(ino, &pages, restarts)).await?;
            }
            // It may have to wait for another node's write token.
            let held = self.caches.hold_read(ino, pages.clone());
            let read = self.client.read(Handle(args.handle), args.offset, args.size);
            let parts = self.caches.transfer(ino, read).await?;
            self.clear_for_pages(request).await?;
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
            self.check_stores_can_be_saved(ino)?;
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
                    self.note_mapper(request);
                }
                self.caches.filling_pages(ino, pages, &parts);
                self.note_debt(ino);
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
}
