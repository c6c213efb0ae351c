//! Keeping the kernel's pages, and its idea of each open file's size, in step with the attributes.
//!
//! Two rules make a cached read right. A newer version is told only after the older pages are
//! gone, because the kernel's own invalidation lets a second reader through while it runs. And a
//! read that ends early is answered only once the kernel's size is no larger, because the kernel
//! pads the page with zeros and would take them for data.
//!
//! Such a read has its pages locked, so it must never wait for anything that may be waiting for a
//! page. Storing a size takes no page's lock, and nor does a peek at it. The calls that do wait for
//! pages are not waited for: see [`Caches::shrink`].

pub mod claims;
pub mod file_leases;
pub mod twins;

use std::{ops::Range, pin::pin, rc::Rc, time::Duration};

use baton_fuse_sys::{
    caller,
    device::Device,
    look::{self, Unseen},
    stack::{self, Changer},
};
use baton_host::{Either, Permit, race};
use baton_wire::{Errno, Ino, activity::Cause, fs::Attr, timing::PATIENCE};
use bytes::Bytes;
use futures::{StreamExt, channel::oneshot, stream::FuturesUnordered};

use crate::{
    Caches, IN_THE_WAY, Inode, Need, OpenFlags, STEP_LIMIT, Tick, WAKE_MARGIN,
    inode::Late,
    size::{overshoots::PaddingBar, probe::Seen},
};

/// A closed file up to this size is purged on the spot, in under a millisecond.
const INLINE_PURGE_MAX: u64 = 4 << 20;
/// Half of the threads that there are for purges.
pub(crate) const STUCK_PURGES_MAX: u64 = 32;
/// How long a knock may take before we peek at what it has done. This doubles each time.
pub(crate) const KNOCK_PATIENCE: Duration = Duration::from_millis(1);

/// What to do about a writer that has been answered, and has yet to raise the kernel's size.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    Awaited,
    HeldUp,
}

/// The right to bring one inode up to date.
pub struct Turn<'a>(&'a Caches, Ino);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.with_inode(self.1, Inode::settled);
        self.0.progress.notify();
    }
}

impl Caches {
    /// Records the attributes as told, unless they need [`Self::settle`] first.
    pub fn try_tell(&self, attr: &Attr, since: Tick, need: Need) -> bool {
        if self.twins.borrow().cropped_below(attr.ino, attr.size).is_some()
            || self.is_open_out_of_touch(attr.ino)
            || self.clashes_with_lifetime(attr)
            || self.is_unmeasured(attr.ino)
        {
            return false;
        }
        let told = self.with_inode(attr.ino, |inode| {
            inode.admits(attr, since, need).then(|| inode.tell(attr, since)).is_some()
        });
        if told == Some(true) && need == Need::Reply {
            self.withhold_size(attr.ino);
        }
        told.unwrap_or(true)
    }

    /// If so, no size may be told, and no `open` may end that brings the file's pages or size within reach. The
    /// kernel would go on using either, and nobody waits for this node.
    pub fn is_open_out_of_touch(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.handles > 0) == Some(true) && !self.is_in_touch()
    }

    pub async fn turn(&self, ino: Ino) -> Turn<'_> {
        let take = |inode: &mut Inode| !std::mem::replace(&mut inode.settling, true);
        self.progress.until(|| self.with_inode(ino, take).unwrap_or(true)).await;
        Turn(self, ino)
    }

    /// Makes it safe to tell these attributes. False if newer ones must be fetched instead.
    pub async fn settle(
        self: &Rc<Self>,
        _: &Turn<'_>,
        attr: &Attr,
        since: Tick,
        need: Need,
    ) -> Result<bool, Errno> {
        let ino = attr.ino;
        self.measure_after_crash(ino).await;
        let superseded = || self.with_inode(ino, |i| i.supersedes(attr, since)) == Some(true);
        if superseded() {
            return Ok(false);
        }
        let has_old_pages = self.with_inode(ino, |inode| {
            inode.expect(attr);
            inode.must_purge_for(attr)
        });
        if has_old_pages == Some(true) {
            self.start_purge(ino);
        }
        self.purged(ino).await;
        self.outwait_readers(ino, attr.size).await;
        if superseded() {
            return Ok(false);
        }
        let needs_size = self.with_inode(ino, |inode| {
            inode.tell(attr, since);
            inode.needs_size(need)
        });
        if needs_size == Some(true) && !self.push_size(ino, attr.size, Writer::Awaited).await {
            return Err(size_refused(ino));
        }
        self.purge_cropped(ino, attr.size).await;
        if needs_size == Some(false) {
            self.withhold_size(ino);
        }
        Ok(!superseded())
    }

    /// A read of these pages has ended early, at `end`, and the file has these attributes. True if
    /// it may be answered now.
    pub async fn shrink(
        self: &Rc<Self>,
        attr: &Attr,
        pages: Range<u64>,
        end: u64,
    ) -> Result<bool, Errno> {
        let (ino, now) = (attr.ino, self.tick());
        self.with_inode(ino, |inode| inode.cut(attr, now));
        let is = |test: &dyn Fn(&Inode) -> bool| self.with_inode(ino, |i| test(i)) == Some(true);
        // Any size will do that is no larger: a larger one may be waiting for this very read.
        let mut pushing = pin!(self.push_size(ino, 0, Writer::Awaited));
        let began = self.host.now();
        let has_had_time = || self.host.now() - began > WAKE_MARGIN;
        let is_held_up = |thread| caller::is_held_up(thread).unwrap_or_else(has_had_time);
        let is_pushed = loop {
            if let Ok(is_pushed) = self.host.timeout(KNOCK_PATIENCE, &mut pushing).await {
                break is_pushed;
            }
            if !is(&|inode| inode.may_reach_past(end)) {
                return Ok(true);
            }
            // The file has grown again, perhaps by a call here that is waiting for these pages.
            if is(&|inode| inode.told().version > attr.version && inode.told().size > end) {
                return Ok(false);
            }
            // This node's truncation holds the write token, so the file is seldom shorter than that
            // left it. If it is, no size can land before the truncation has had these pages.
            let truncator = self.with_inode(ino, |inode| inode.truncator_beyond(end)).flatten();
            if truncator.is_some_and(is_held_up) {
                tracing::warn!(%ino, "a read fails: two nodes are truncating the file at once");
                return Err(Errno::IO);
            }
            // The same goes for an `fallocate`. If that holds the file at a size which the kernel's does
            // not exceed, this read either began too early or needs no other size.
            let held_size = self.with_inode(ino, |inode| inode.held_size()).flatten();
            if held_size.is_some_and(|size| size > end) {
                return Ok(false);
            }
            if held_size.is_none()
                && (is(&|inode| inode.is_allocating) && has_had_time()
                    || self.allocator_waits(ino).await)
            {
                tracing::warn!(%ino, "a read fails: the file is being truncated and lengthened at once");
                return Err(Errno::IO);
            }
            // A caller whose size is small enough need not be waited for, and its next call may be
            // waiting for us.
            if is(&|inode| inode.is_late_within(end))
                && self.push_size(ino, 0, Writer::HeldUp).await
            {
                return Ok(!is(&|inode| inode.may_reach_past(end)));
            }
            // A writer may be waiting for this read, and raise the size as soon as it has dropped the pages.
            // Whoever has sent the read, any other reader could have the padding in hand by then.
            let writer = || self.with_inode(ino, |inode| inode.writer_of(&pages)).flatten();
            if let Some(late) = writer().filter(|late| is_held_up(late.thread())) {
                if self.has_raised(ino, late).await {
                    self.with_inode(ino, |inode| inode.landed(late));
                } else if writer() == Some(late)
                    && is_held_up(late.thread())
                    && (late.drops().start < pages.end || has_had_time())
                {
                    return Err(IN_THE_WAY);
                }
            }
        };
        if is_pushed {
            return Ok(!is(&|inode| inode.may_reach_past(end)));
        }
        Err(size_refused(ino))
    }

    /// False also if we cannot tell, which only makes the caller wait on.
    async fn allocator_waits(&self, ino: Ino) -> bool {
        let Some(thread) = self.with_inode(ino, |it| it.allocator).flatten() else { return false };
        look::at(&self.host, thread, stack::allocation_waits_for_page).await == Ok(true)
    }

    /// Knocks until the kernel shows the size that it should have.
    ///
    /// A knock that has set the size then waits for the file's reads, one of which may be waiting
    /// for us. So may any further knock. A peek does not.
    async fn push_size(self: &Rc<Self>, ino: Ino, size: u64, writer: Writer) -> bool {
        let give_up = self.host.now() + PATIENCE;
        let (mut looks, mut patience, mut voided) = (FuturesUnordered::new(), KNOCK_PATIENCE, None);
        // A knock brings the new time as well, for which the kernel purges. It may not be needed.
        let (mut peeks, peekers) = (self.needs_twins(ino), Rc::new(()));
        while self.host.now() < give_up {
            self.may_grow(ino, size).await;
            let unsure = self.with_inode(ino, |i| (!i.reaches(size)).then(|| i.size_check()));
            let Some(check) = unsure.flatten() else { return true };
            // No size can land for now, and only `shrink` can let go of the page that is in the way.
            let is_allocating = || self.with_inode(ino, |it| it.is_allocating) == Some(true);
            if writer == Writer::HeldUp && (is_allocating() || self.allocator_waits(ino).await) {
                break;
            }
            let awaited = self.with_inode(ino, |inode| inode.awaited(size)).flatten();
            if let Some(late) = awaited.filter(|_| writer == Writer::Awaited) {
                if self.outwait(ino, late).await {
                    continue;
                }
                break;
            }
            if voided.replace(check.resizes) != Some(check.resizes) {
                // No reply with an earlier size can land after this.
                self.device.drop_attr(ino.into());
            }
            // A knock that raised the size would wait for every page and drop it, and no other size could
            // land meanwhile.
            let is_short = |it: &mut Inode| {
                (it.is_paged || it.storers > 0) && it.is_short() && it.least_size() < size
            };
            if self.with_inode(ino, is_short) == Some(true) && self.raise_size(ino).await {
                peeks = true;
            }
            // Until the thaw no knock can land, and each would claim the pages from another node in vain.
            let is_idle_storer = |it: &mut Inode| it.storers > 0 && !it.is_paged;
            peeks |= self.is_frozen(ino) && self.with_inode(ino, is_idle_storer) == Some(true);
            let peeking = peeks.then(|| peekers.clone());
            let look = async move {
                let _peeking = peeking;
                let seen = if peeks { self.door.peek(ino).await } else { self.knock(ino).await }?;
                self.with_inode(ino, |it| {
                    (it.confirm_size(check, seen.size), seen.size > it.told().size)
                })
            };
            // A peek waits only for its turn, so a second would just lengthen the queue.
            // So would a knock beside one that waits for its claim, and each would then fetch the attributes.
            let awaits_claim = |it: &mut Inode| it.claimed_knocks > 0 && !it.has_knocks();
            let is_of_use = match peeks {
                true => Rc::strong_count(&peekers) == 2,
                false => looks.is_empty() || self.with_inode(ino, awaits_claim) != Some(true),
            };
            looks.extend(is_of_use.then_some(look));
            peeks = match race(looks.next(), self.host.sleep(patience)).await {
                Either::Left(Some(Some((true, _)))) if writer == Writer::HeldUp => return true,
                Either::Left(Some(Some((_, is_too_high)))) => {
                    self.await_thaw(ino, size).await;
                    !is_too_high && self.needs_twins(ino)
                }
                Either::Left(_) => break,
                Either::Right(()) => {
                    patience *= 2;
                    true
                }
            };
        }
        // The kernel may have forgotten the file meanwhile, and then has no size for it.
        self.with_inode(ino, |_| ()).is_none()
    }

    /// Ends when the caller of the change that has just been answered has acted on the reply.
    pub fn await_caller(self: &Rc<Self>, ino: Ino) -> impl Future<Output = ()> + 'static {
        let (caches, late) = (self.clone(), self.with_inode(ino, |inode| inode.late()).flatten());
        async move {
            if let Some(late) = late {
                caches.outwait(ino, late).await;
            }
        }
    }

    /// Waits until the caller of a change has woken and let go of the file. False if it has not
    /// within our patience, or we cannot find out.
    pub(crate) async fn outwait(self: &Rc<Self>, ino: Ino, late: Late) -> bool {
        let is = |test: &dyn Fn(&Inode) -> bool| self.with_inode(ino, |i| test(i)) == Some(true);
        let is_late = || is(&|inode| inode.late() == Some(late));
        if self.with_inode(ino, |inode| inode.followed.replace(late) != Some(late)) == Some(true) {
            self.host.spawn(self.clone().follow(ino, late));
        }
        let _waiting = self.waits.begin(Cause::Changer(late.thread()), Some(ino));
        let (began, mut first_seen) = (self.host.now(), None);
        let mut busy_at = began;
        while is_late() {
            if !is(&|inode| inode.followed == Some(late)) || self.host.now() - began > PATIENCE {
                return false;
            }
            let _ = self.host.timeout(KNOCK_PATIENCE, self.progress.wait()).await;
            if self.host.now() - began < STEP_LIMIT / 2 {
                continue;
            }
            // The lock may have passed to a call that is waiting for us.
            let look =
                |it| Ok((caller::user_time(it)?, stack::changer(it), stack::waits_to_clear(it)));
            let (ticks, changer, clears) = match look::at(&self.host, late.thread(), look).await {
                Ok(seen) if !stack::is_idle_or_gone(late.thread()) => seen,
                Ok(_) | Err(Unseen::Gone) => (0, Ok(Changer::Done), Ok(false)),
                Err(Unseen::Hidden | Unseen::CannotTell) => continue,
            };
            // Only its next call can be behind a held read of pages that this one does not drop. A daemon
            // that is not root sees no more than that the caller sleeps.
            let may_be_in_next_call = match changer {
                Ok(Changer::WaitsForPage) => self.last_held_read(ino).is_some(),
                Err(Unseen::Hidden) => caller::is_held_up(late.thread()) == Some(true),
                _ => false,
            };
            if !may_be_in_next_call
                || is(&|inode| inode.transfers > 0)
                || self.has_held_read(ino, late.may_drop())
                || late.is_truncation() && clears == Ok(true)
            {
                busy_at = self.host.now();
            }
            if changer == Ok(Changer::Done)
                || self.host.now() - busy_at > STEP_LIMIT
                || ticks >= *first_seen.get_or_insert(ticks) + caller::TICKS_OUTSIDE
            {
                self.with_inode(ino, |inode| inode.landed(late));
            }
        }
        true
    }

    /// Runs a read or a write for which the kernel keeps pages of the file locked.
    pub async fn transfer<T>(&self, ino: Ino, work: impl Future<Output = T>) -> T {
        self.with_inode(ino, |inode| inode.transfers += 1);
        let outcome = work.await;
        self.with_inode(ino, |inode| inode.transfers = inode.transfers.saturating_sub(1));
        outcome
    }

    /// Whoever gets the file's lock after a caller knows that it has finished.
    async fn follow(self: Rc<Self>, ino: Ino, late: Late) {
        let passed = async { self.door.pass_lock(self.door.peek(ino).await?).await }.await;
        self.with_inode(ino, |inode| {
            passed.inspect(|()| inode.landed(late));
            inode.followed.take_if(|followed| *followed == late);
        });
        self.progress.notify();
    }

    /// Gives the kernel the attributes that were told last. The knock is counted until it returns, whether
    /// or not anyone still waits for it.
    pub(crate) async fn knock(self: &Rc<Self>, ino: Ino) -> Option<Seen> {
        let fall = self.prepare_fall(ino).await;
        let cut = self.claim_for_knock(ino).await.ok()?;
        let (caches, (sender, seen)) = (self.clone(), oneshot::channel());
        self.with_inode(ino, Inode::begin_knock);
        let knock = self.door.knock(ino);
        self.host.spawn(async move {
            let _ = sender.send(knock.await);
            drop((cut, fall));
            caches.with_inode(ino, Inode::end_knock);
            caches.progress.notify();
        });
        seen.await.ok()?
    }

    /// Starts dropping all of a file's pages, if it has any.
    pub fn start_purge(self: &Rc<Self>, ino: Ino) {
        let begun = self.with_inode(ino, |inode| {
            let has_pages = inode.take_pages();
            inode.purging += u32::from(has_pages);
            has_pages
        });
        if begun != Some(true) {
            return;
        }
        let (caches, began) = (self.clone(), self.tick());
        let drop_all = move |device: &Device| device.drop_pages(ino, 0, 0);
        let purge = self.last_held_read(ino).is_none().then(|| self.page_threads.run(drop_all));
        self.host.spawn(async move {
            match purge {
                Some(purge) => purge.await,
                None => {
                    let _leave = caches.leave_to_stick(ino).await;
                    caches.page_threads.run(drop_all).await
                }
            };
            caches.with_inode(ino, |inode| {
                inode.purging = inode.purging.saturating_sub(1);
                inode.has_unclaimed_pages &= inode.purging > 0;
                if let (0, Some(slot)) = (inode.purging, inode.watch_slot) {
                    caches.watch.borrow().end_purge(slot);
                }
            });
            caches.progress.notify();
            caches.forget_twins(ino, 0..u64::MAX, began).await;
        });
    }

    /// A purge sticks at the page of a held read, which may be waiting for a dead node's lease. Only so many may,
    /// or they would take the threads of all other files. The rest wait here until the present reads have ended.
    async fn leave_to_stick(&self, ino: Ino) -> Either<Permit, ()> {
        race(self.stuck_purges.enter(1), self.outwait_held_reads(ino)).await
    }

    pub async fn purged(&self, ino: Ino) {
        let is_purging = || self.with_inode(ino, |inode| inode.purging > 0) == Some(true);
        self.progress.until(|| !is_purging()).await;
    }

    /// Drops the pages that a write past the page cache has made wrong. `len` 0 means all the rest.
    pub async fn purge_written(self: &Rc<Self>, ino: Ino, offset: u64, len: u64) {
        self.purge_if_closed(ino, |_| true);
        if self.with_inode(ino, |inode| inode.has_pages()) == Some(true) {
            self.page_threads.run(move |device| device.drop_pages(ino, offset, len)).await;
        }
    }

    /// As [`Self::purge_written`], for a call that takes the kernel's size to `end` as it wakes.
    ///
    /// That need not be the file's size. It may have been truncated since, and the kernel's offset
    /// for an append may be too high. So no padded page may be left below `end`. Record the new
    /// size with no await after this, which holds back further reads that end early.
    pub async fn purge_for_growth(self: &Rc<Self>, ino: Ino, (offset, len): (u64, u64), end: u64) {
        let padding = || self.with_inode(ino, |inode| inode.take_padding_below(end)).flatten();
        let (offset, len) = padding().map_or((offset, len), |from| (from.min(offset), 0));
        self.purge_written(ino, offset, len).await;
        self.purge_padding(ino, end).await;
    }

    /// The same for a write past the page cache, whose bytes must not be left in a cropped page either.
    /// Nor may they lie beyond the kernel's size, as those of an append do that has landed further on
    /// than the kernel supposes: `sendfile` would stop short of them, and a write-back too.
    pub async fn purge_for_write(
        self: &Rc<Self>,
        ino: Ino,
        wrong: (u64, u64),
        (supposed_end, true_end): (u64, u64),
        needs_end: bool,
    ) -> Result<(), Errno> {
        // A reader's open gives the size, and after a crash the next refresh does.
        let is_used =
            |it: &mut Inode| (needs_end || it.readers > 0) && it.largest_size() < u64::MAX;
        let falls_short = supposed_end < true_end && self.with_inode(ino, is_used) == Some(true);
        let end = if falls_short { true_end } else { supposed_end };
        self.purge_for_growth(ino, wrong, end).await;
        if !falls_short && self.twins.borrow().cropped_below(ino, end).is_none() {
            return Ok(());
        }
        // The size cannot be left to the writer, or the page could be read and cropped again.
        let now = self.tick();
        self.with_inode(ino, |inode| inode.grow(end, now));
        if !self.push_size(ino, end, Writer::Awaited).await {
            return Err(size_refused(ino));
        }
        self.purge_cropped(ino, end).await;
        self.purge_padding(ino, end).await;
        Ok(())
    }

    pub(crate) async fn purge_padding(self: &Rc<Self>, ino: Ino, end: u64) {
        if let padded @ Some(_) = self.padding_left(ino, end).await {
            Box::pin(self.keep_padding_out(ino, padded, end)).await;
        }
    }

    /// Where the caller must purge from. `None` if no page is padded below `end`, even in a reader's hand.
    async fn padding_left(self: &Rc<Self>, ino: Ino, end: u64) -> Option<u64> {
        let padding = || self.with_inode(ino, |inode| inode.take_padding_below(end)).flatten();
        self.may_grow(ino, end).await;
        if let padded @ Some(_) = padding() {
            return padded;
        }
        self.outwait_readers(ino, end).await;
        padding()
    }

    /// Leaves no padding below `end` for as long as the result is kept.
    pub(crate) async fn keep_padding_out(
        self: &Rc<Self>,
        ino: Ino,
        mut padded: Option<u64>,
        end: u64,
    ) -> (PaddingBar<'_>, Option<Turn<'_>>) {
        // New reads now stop at their attributes. They do so too if another task has the turn, and
        // that may be waiting for an `fallocate` to let a size land.
        let is_awaited = self.with_inode(ino, |it| it.is_allocating && it.settling) == Some(true);
        let turn = if is_awaited { None } else { Some(self.turn(ino).await) };
        // A knock would wait for the reads that are barred.
        self.may_grow(ino, end).await;
        // Faults and `sendfile` ask for no attributes, and could bring the padding back for ever.
        let bar = self.bar_padding(ino, end);
        loop {
            if let Some(from) = padded {
                self.purge_around_reads(ino, from..u64::MAX, Duration::MAX).await;
            }
            padded = self.padding_left(ino, end).await;
            if padded.is_none() {
                return (bar, turn);
            }
        }
    }

    /// With no handle, no page is locked by a request, so this cannot wait for us.
    pub(crate) fn purge_if_closed(&self, ino: Ino, wanted: impl FnOnce(&Inode) -> bool) {
        self.with_inode(ino, |inode| {
            let is_quick = inode.handles == 0 && inode.largest_size() <= INLINE_PURGE_MAX;
            if is_quick && wanted(inode) && inode.take_pages() {
                self.device.drop_pages(ino, 0, 0);
            }
        });
    }

    /// Puts bytes of a closed file into the page cache, so that reading them will need no request.
    ///
    /// They are recorded as a read's are, and nothing is awaited between the test and the store. So
    /// the next open, or a write here, drops them if they have become old.
    pub fn preload(&self, attr: &Attr, offset: u64, parts: &[Bytes]) -> bool {
        let end = offset + parts.iter().map(Bytes::len).sum::<usize>() as u64;
        let is_wanted = self.with_inode(attr.ino, |inode| {
            (end <= attr.size && inode.takes_pages_of(attr)).then(|| inode.preloaded(end)).is_some()
        });
        is_wanted == Some(true) && self.device.store_pages(attr.ino, offset, parts)
    }

    /// Counts a handle. Settle the attributes before using it.
    pub fn add_handle(self: &Rc<Self>, attr: &Attr, flags: OpenFlags) {
        // The pages that are there already have no twins.
        let is_first_storer = |inode: &mut Inode| flags.may_store() && inode.storers == 0;
        let is_first_storer = self.with_inode(attr.ino, is_first_storer) == Some(true);
        self.purge_if_closed(attr.ino, |inode| is_first_storer || inode.has_pages_older_than(attr));
        if is_first_storer {
            self.start_purge(attr.ino);
        }
        self.with_inode(attr.ino, |inode| {
            inode.has_unclaimed_pages |= is_first_storer && inode.purging > 0;
            inode.storers += u32::from(flags.may_store());
            inode.handles += 1;
            inode.popularity.opened(flags.writes(), self.host.now());
            inode.readers += u32::from(flags.reads());
            // It can use the pages that are there with no request.
            inode.is_paged |= flags.reads() && !flags.may_store() && inode.has_pages();
        });
        self.note_use(attr.ino, flags.has(libc::O_APPEND));
        // Beside writers alone there was no read lease, and so no refresh to announce their rivals' changes.
        let may_lease_first =
            |it: &mut Inode| it.handles == 1 || !flags.writes() && it.readers == it.storers + 1;
        if self.with_inode(attr.ino, may_lease_first) == Some(true) {
            self.note_announced(attr.ino, attr.content_version);
        }
    }

    pub fn remove_handle(&self, ino: Ino, flags: OpenFlags) {
        self.with_inode(ino, |inode| {
            inode.handles = inode.handles.saturating_sub(1);
            inode.readers = inode.readers.saturating_sub(flags.reads().into());
            inode.storers = inode.storers.saturating_sub(flags.may_store().into());
            if inode.storers == 0 {
                self.twins.borrow_mut().remove(ino);
                (inode.has_closed_storer, inode.was_written_back) = (false, false);
            }
            if inode.readers == 0 {
                (inode.is_paged, inode.has_cached_handle) = (false, false);
                inode.falls.purged_for = None;
                inode.overshoots.readers = Default::default();
            }
        });
        self.note_use(ino, false);
        if self.with_inode(ino, |inode| inode.handles > 0) != Some(true) {
            self.forget_doubt(ino);
            self.forget_leases(ino);
            self.erase_forfeits(ino);
        }
    }
}

pub fn size_refused(ino: Ino) -> Errno {
    tracing::error!(%ino, "EIO: cannot set the kernel's size for a file; has the mount been moved?");
    Errno::IO
}
