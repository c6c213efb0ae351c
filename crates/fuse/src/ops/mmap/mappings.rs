//! Serving the calls that use the kernel's pages and size without asking: mappings and `sendfile`.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_client::{Claim, Handle, Stake};
use baton_fuse_coherence::{Freeze, Inode, Need, Tick, size_refused};
use baton_fuse_proto::{
    abi,
    request::{Op, Request},
};
use baton_fuse_sys::{
    borrow,
    call::Call,
    caller,
    processes::{Descriptor, FileId},
};
use baton_host::race;
use baton_wire::{Errno, Ino, fs::Attr, timing::PATIENCE};
use bytes::Bytes;
use futures::{FutureExt, channel::oneshot};

use crate::barrier::Filling;
use crate::ops::{Filesystem, Result};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// How long a refresh waits for reads, before it goes round them.
const READS_PATIENCE: Duration = Duration::from_millis(20);
/// How long it waits for a knock or a truncation that has lowered the size, and is behind such a read.
const CUTS_PATIENCE: Duration = Duration::from_millis(100);

impl Filesystem {
    /// Saves what has been stored into some dirty pages. A purge may be waiting for this.
    pub(in crate::ops) async fn write_back(
        &self,
        request: &Request,
        args: &abi::IoIn,
        data: Bytes,
    ) -> Result {
        let ino = request.ino;
        self.caches.with_inode(ino, |inode| inode.was_written_back = true);
        self.note_held_pages(request, args);
        self.await_cached_write(ino, args).await;
        let Some(mut twins) = self.caches.writing_pages(ino, (args.offset, &data), true) else {
            tracing::warn!(%ino, "EIO: a crash has lost track of what was stored into a mapped page");
            return Err(Errno::IO);
        };
        self.amend_cached_write(ino, args.offset, &mut twins, &data);
        let is_after_loss = self.caches.at_loss(ino).is_some() && twins != data;
        // A retrieval brings clean pages too, whose holes must stay. And its caller commits them all at once.
        let is_retrieval = self.is_retrieval(request);
        if is_retrieval && twins == data {
            return self.answer(request, &abi::SizeOut { size: args.size, padding: 0 });
        }
        let patch = self.client.patch(Handle(args.handle), args.offset, &twins, data);
        self.caches.with_inode(ino, |inode| inode.write_backs += 1);
        let saved = self.caches.transfer(ino, patch).await;
        self.caches.with_inode(ino, |it| it.write_backs = it.write_backs.saturating_sub(1));
        saved?;
        let is_purged = self.caches.with_inode(ino, |inode| inode.purging > 0) == Some(true);
        self.purged_stores.update(|count| count + u64::from(is_purged || self.is_in_last_yield()));
        if self.is_in_last_yield() {
            self.hasten_purge(ino);
        }
        self.caches.raise_stake(ino, Stake::Writes);
        self.note_debt(ino);
        if is_after_loss {
            Box::pin(self.clear_for_stores(ino)).await;
        }
        if !is_retrieval
            && !self.client.has_kept_stores(ino)
            && self.caches.with_inode(ino, |inode| inode.has_closed_storer) == Some(true)
        {
            // A write-back is all that `munmap` waits for. But the supervisor's purge may be waiting too.
            Box::pin(race(self.until(|| !self.client.is_renewing()), self.publish(ino))).await;
        }
        self.answer(request, &abi::SizeOut { size: args.size, padding: 0 })
    }

    /// They are saved whatever comes of this. It gives way to the supervisor's purge.
    async fn clear_for_stores(&self, ino: Ino) {
        race(self.until(|| !self.client.is_renewing()), self.clear_for_later_bytes(ino)).await;
    }

    /// Saves the stores that have been written back, and has other nodes' mappings show them. A whole refresh
    /// could be waiting for this very write-back, and is not needed: stores change no size.
    async fn publish(&self, ino: Ino) {
        self.hasten_purge(ino);
        self.client.commit_writes(ino).await;
        if let Err(cause) = self.client.purge_others(ino).await {
            tracing::warn!(%ino, %cause, "other nodes' mappings may be late to show some stores");
        }
    }

    /// Call it when a descriptor that can store has been flushed. Its mappings may outlive it.
    pub(in crate::ops) async fn note_closed_storer(&self, ino: Ino, flushed: Result) -> Result {
        // An exclusive claim is dear, and most such files are never mapped. A later mapping takes
        // another descriptor, and so has a `close` to come.
        if self.caches.is_surely_unmapped(ino).await {
            return flushed;
        }
        self.caches.with_inode(ino, |inode| inode.has_closed_storer = true);
        if !self.caches.hides_stores(ino) {
            return flushed;
        }
        let excluded = self.client.exclude_readers(ino);
        flushed?;
        excluded.await
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        while !holds() {
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Has the kernel write back whatever has been stored into mappings of the request's file.
    pub(in crate::ops) async fn save_stores(&self, request: &Request) {
        let keeps_pages = self.caches.features.waits_for_write_backs();
        let write_back = async { keeps_pages && self.write_back_for(request).await };
        self.write_back_or_purge(request.ino, write_back).await;
    }

    /// The same for a call that has no descriptor of the file on this node.
    pub async fn fetch_stores(&self, ino: Ino) {
        let caches = &self.caches;
        let can_outwait =
            caches.features.waits_for_write_backs() || caches.write_backs.get().is_some();
        let write_back = async { can_outwait && self.collect_stores(ino).await };
        self.write_back_or_purge(ino, write_back).await;
        self.save_held_pages(ino).await;
    }

    /// `write_back` keeps the pages, and gives false if it could not be done.
    async fn write_back_or_purge(&self, ino: Ino, write_back: impl Future<Output = bool>) {
        let caches = &self.caches;
        if caches.with_inode(ino, |inode| inode.spares_pages()) == Some(true) && !write_back.await {
            caches.start_purge(ino);
        }
        if caches.needs_twins(ino) {
            caches.purged(ino).await;
            if caches.write_backs.get().is_some() && caches.storable_bytes(ino) > 0 {
                caches.outwait_write_backs(ino).await;
            }
        }
    }

    /// Does that through the caller's own descriptor, so that the pages stay. False if it has none that we see.
    async fn write_back_for(&self, request: &Request) -> bool {
        let Some(fd) = Call::of(self.host(), request.pid).await.and_then(Call::descriptor) else {
            return false;
        };
        let file = FileId { connection: self.holders.connection, ino: request.ino };
        let (descriptor, (sender, is_saved)) =
            (Descriptor::new(request.pid, fd, file), oneshot::channel());
        drop(
            self.caches
                .borrowers
                .run(move |_| borrow::write_back(descriptor, || _ = sender.send(()))),
        );
        is_saved.await.is_ok()
    }

    /// Serves the `close` of that descriptor's copy. It is no program's, and so reports no loss and ends no lock.
    pub(in crate::ops) fn answer_borrower(&self, request: &Request, op: &Op) -> Option<Result> {
        let is_ours = || {
            self.caches.borrowers.is_busy() && caller::is_from_process(request, std::process::id())
        };
        (matches!(op, Op::Flush(_)) && is_ours()).then(|| self.done(request))
    }

    pub(in crate::ops) async fn cover_pages(
        &self,
        ino: Ino,
        pages: &Range<u64>,
    ) -> Result<Filling> {
        let _waiting = self.caches.hold_read(ino, pages.clone());
        self.barriers.cover_pages().await
    }

    /// Gives leave to fill these pages, if programs may store into them.
    pub(in crate::ops) async fn claim_pages(
        &self,
        ino: Ino,
        pages: &Range<u64>,
        restarts: usize,
    ) -> Result<Option<Claim>> {
        let _waiting = self.caches.hold_read(ino, pages.clone());
        // The size could not rise over pages that may be padded.
        self.caches.clone().purge_unowned(ino).await;
        if !self.caches.needs_twins(ino) {
            return Ok(None);
        }
        self.caches.transfer(ino, self.client.claim_pages(ino, restarts)).await
    }

    /// A read is about to fill pages that programs may store into, up to `end`. The kernel would clear
    /// whatever lies beyond its size, and save no store there. So the size rises first.
    pub(in crate::ops) async fn cover_fill(&self, ino: Ino, end: u64) -> Result {
        let is = |test: &dyn Fn(&Inode) -> bool| {
            self.caches.with_inode(ino, |it| test(it)) == Some(true)
        };
        let give_up = self.host().now() + PATIENCE;
        while is(&|it| it.owns_pages() && it.least_size() < end) {
            if self.host().now() > give_up {
                return Err(size_refused(ino));
            }
            if is(&|it| it.told().size < end) {
                // If the file has been cut since it was read, that was done here, and will drop these pages.
                if self.caches.tell_if_owned(ino).await?.size < end {
                    break;
                }
            } else if is(&Inode::may_be_set_back) {
                // Whoever has lowered the size may be waiting for these pages, and will drop them.
                if !self.caches.await_set_back(ino).await {
                    self.caches.check_truncator(ino).await?;
                    break;
                }
            } else if !self.caches.raise_size(ino).await {
                return Err(size_refused(ino));
            }
        }
        Ok(())
    }

    /// Gives the kernel an open file's current size, and takes its pages if they may be old. One pass
    /// is enough, since whatever is read afterwards is at least as new.
    pub async fn refresh(self: &Rc<Self>, ino: Ino) -> Result {
        self.refresh_with(ino, None).await
    }

    /// The same with attributes that are as good as those of a `Stat` sent now, unless the kernel's size is in doubt.
    pub fn refresh_to(self: Rc<Self>, attr: Attr) -> impl Future<Output = Result> {
        // It would stand in for a refresh that is under way, and that of a lock needs newer ones.
        let will_do = !self.caches.is_in_doubt(attr.ino) && !self.caches.is_refresh_due(attr.ino);
        let known = will_do.then(|| (attr, self.caches.now()));
        async move { self.refresh_with(attr.ino, known).await }
    }

    async fn refresh_with(self: &Rc<Self>, ino: Ino, known: Option<(Attr, Tick)>) -> Result {
        let (began, stood_in) = self.caches.want_refresh(ino);
        let filesystem = self.clone();
        let in_person = async move {
            let attr = match known {
                Some((attr, since)) => Some(filesystem.bring(attr, since, Need::Pages).await?),
                None => filesystem.bring_up_to_date(ino, Need::Pages).await?,
            };
            // That has kept the end of any write that it overlapped.
            filesystem.lower_end(ino).await?;
            attr.inspect(|attr| filesystem.caches.refreshed(attr, began));
            Ok(())
        };
        // A read may be waiting for the very node that is waiting for us.
        let around_reads = async {
            let (overdue_at, mut known) = (self.host().now() + CUTS_PATIENCE, known);
            loop {
                self.host().sleep(READS_PATIENCE).await;
                let is_overdue = self.host().now() > overdue_at;
                let since = self.caches.now();
                let fetch = async || self.client.stat(ino).await.ok().map(|attr| (attr, since));
                if self.caches.may_hold_refresh_up(ino)
                    && let Some((attr, since)) = match known.take() {
                        None => fetch().await,
                        known => known,
                    }
                    && self.caches.refresh_around_reads(&attr, since, is_overdue).await
                {
                    self.caches.refreshed(&attr, began);
                    return;
                }
            }
        };
        // That goes on in any case, since only it can lower the size.
        let (sender, outcome) = oneshot::channel();
        self.host().spawn(in_person.map(|outcome| _ = sender.send(outcome)));
        let otherwise = race(stood_in, Box::pin(around_reads)).map(|_| Ok(Ok(())));
        race(outcome, otherwise).await.into_inner().unwrap_or(Err(Errno::IO))?;
        self.announce_changes(ino).await?;
        if self.caches.may_be_behind(ino) {
            // The push of a new owner may have been missed too.
            self.host().spawn(self.caches.clone().push_new_permissions(ino, PATIENCE));
        }
        self.caches.vouch_for_size(ino, began);
        Ok(())
    }

    /// With no reader, all that the kernel uses of a file is its size, to place an append. Raising that needs no
    /// newer attributes. Lowering it would, since these may be from before a write here.
    pub async fn raise_for_writers(self: Rc<Self>, attr: Attr) -> bool {
        let (ino, since) = (attr.ino, self.caches.now());
        // Each walk to a busy log holds it by its path for a while.
        let is_held = self.client.is_held_by_path(ino);
        let only_rises = |it: &mut Inode| {
            (it.handles > 0 || is_held)
                && it.readers == 0
                && it.largest_size() <= attr.size
                && !it.supersedes(&attr, since)
        };
        if self.caches.with_inode(ino, only_rises) != Some(true) || self.caches.may_be_behind(ino) {
            return false;
        }
        let (filesystem, (sender, outcome)) = (self.clone(), oneshot::channel());
        self.host().spawn(async move {
            _ = sender.send(filesystem.tellable(attr, since, Need::End).await)
        });
        // A call that has frozen the size may be waiting for the node that waits for us. A refresh gets round that.
        let is_raised = matches!(self.host().timeout(READS_PATIENCE, outcome).await, Ok(Ok(Ok(_))));
        if is_raised {
            // Only a reader can have had a read lease.
            self.caches.note_announced(ino, attr.content_version);
        }
        is_raised
    }

    /// Waits for other nodes' refreshes, on behalf of a call that has frozen the file.
    pub(in crate::ops) async fn settle_frozen(
        self: &Rc<Self>,
        (ino, freeze): (Ino, &Freeze<'_>),
        others: impl Future<Output = Result>,
    ) -> Result {
        let settled = freeze.settle(others, async || self.client.stat(ino).await).await;
        // The kernel's size may have been left too high, and a call that fails brings it none.
        if settled.is_err() || freeze.has_stood_in() {
            let filesystem = self.clone();
            self.host().spawn(async move { _ = filesystem.bring_up_to_date(ino, Need::End).await });
        }
        settled
    }

    /// A truncation holds dirty pages back, and so an exclusive claim's token. Another node's size may be
    /// unable to rise before a read there has had that token, and only the truncation's end lets it go.
    pub(in crate::ops) async fn unless_in_way_of_yield(
        &self,
        ino: Ino,
        settled: impl Future<Output = Result>,
    ) -> Result {
        let stuck = self.client.until_yield_is_stuck(ino).map(|()| {
            tracing::warn!(%ino, "EIO: another node cannot show a truncation while that holds stores back");
            Err(Errno::IO)
        });
        Box::pin(race(settled, stuck)).await.into_inner()
    }

    /// An append that landed elsewhere than the kernel thinks has left it with the wrong size. No
    /// leader tells us of our own changes.
    pub(in crate::ops) async fn refresh_after_appends(&self, ino: Ino) -> Result {
        let is_due = self.caches.with_inode(ino, |it| it.readers > 0 && it.has_stray_appends);
        if is_due != Some(true) {
            return self.lower_end(ino).await;
        }
        let mark = |is_stray| self.caches.with_inode(ino, |it| it.has_stray_appends = is_stray);
        mark(false);
        self.bring_up_to_date(ino, Need::End).await.map(drop).inspect_err(|_| _ = mark(true))
    }

    /// The reply to a write raises the kernel's size to where that supposed it to end, though another node may have cut
    /// the file meanwhile. A reader would ask for the size again, but an append takes its position from it.
    pub(in crate::ops) fn is_end_too_high(&self, ino: Ino) -> bool {
        let kernels = self.caches.with_inode(ino, |it| it.largest_size());
        self.caches.has_appender(ino)
            && self.client.size_after_own_writes(ino).is_some_and(|size| Some(size) < kernels)
    }

    pub(in crate::ops) async fn lower_end(&self, ino: Ino) -> Result {
        if self.is_end_too_high(ino) {
            Box::pin(self.bring_up_to_date(ino, Need::End)).await?;
        }
        Ok(())
    }

    /// A `read` is about to show bytes up to `end`, so the program may go on to store into them. The kernel
    /// cuts a write-back at its own size, and a read past the page cache does not raise that.
    pub(in crate::ops) async fn make_storable(&self, ino: Ino, end: u64) -> Result {
        if self.caches.with_inode(ino, |it| it.storers > 0 && it.least_size() < end) == Some(true) {
            Box::pin(self.bring_up_to_date(ino, Need::End)).await?;
        }
        Ok(())
    }

    /// Gives the attributes that the kernel now has, unless it has none.
    async fn bring_up_to_date(&self, ino: Ino, need: Need) -> Result<Option<Attr>> {
        if self.caches.with_inode(ino, |_| ()).is_none() {
            return Ok(None);
        }
        let since = self.caches.now();
        match self.client.stat(ino).await {
            Ok(attr) => self.bring(attr, since, need).await.map(Some),
            // The file has gone, and cannot change any more.
            Err(Errno::STALE) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn bring(&self, attr: Attr, since: Tick, need: Need) -> Result<Attr> {
        // An open that is under way will do the rest, once it finds its own attributes superseded.
        let need = match self.caches.with_inode(attr.ino, |inode| inode.handles) {
            Some(1..) => need,
            Some(0) if self.client.is_held_by_path(attr.ino) => need,
            _ => Need::Reply,
        };
        self.tellable(attr, since, need).await
    }
}
