//! Making `syncfs` wait for buffered writes and for stores into mappings, although the kernel does not pass it on.
//!
//! `syncfs` waits for the mount's flusher, and the flusher for the answer to the `SETATTR` by which it saves a dirty
//! inode. A *barrier* is two hidden files that the [holder] has dirtied: the *tripwire*, such an inode, and the
//! *verdict*, a page. Failing that page's write-back makes `syncfs` fail, and so does the end of the mount.
//!
//! A write returns only while a barrier is up and open, or else once it has been committed. A barrier is closed when it is
//! tripped, or after a while, and lifted when all that was buffered by then has been committed. We hear of no
//! store, so while there are pages that can be stored into, one stays open until it is tripped.
//!
//! Like `fsync`, it also waits for the changes to be settled, which breaks other nodes' read leases. So a change that
//! has been committed needs a barrier too, if another mount may have its file open.

mod arming;
mod files;
pub mod holder;
mod limits;

use std::{
    cell::{Cell, OnceCell, RefCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_client::Client;
use baton_fuse_coherence::Caches;
use baton_fuse_proto::request::UNKNOWN_THREAD;
use baton_fuse_sys::witness::FlushState;
use baton_host::{Signal, race};
use baton_wire::{Errno, Ino};

use self::{
    files::{Barrier, NUMBERS, Reply},
    holder::Holder,
    limits::Limits,
};

/// How long a barrier takes new writes.
const OPEN_FOR: Duration = Duration::from_millis(250);
/// While the machine has too many dirty pages, the flusher trips each barrier as soon as it is up.
const STANDS_AT_LEAST: Duration = Duration::from_millis(25);
/// Writes do not wait for a barrier that takes longer than this to go up.
const WRITES_PATIENCE: Duration = Duration::from_secs(1);
/// And after this the holder is replaced.
const HOLDER_PATIENCE: Duration = Duration::from_secs(10);
/// A fault does wait, for this many times [`OPEN_FOR`], which gives a second holder its turn. A pause of ours counts once.
const FAULTS_TRIES: usize = 60;
/// A holder that takes this long may be waiting until there are fewer dirty pages.
const THROTTLED_AFTER: Duration = Duration::from_millis(20);
/// No barrier goes up while programs could dirty more pages than this, and one of their [`limits`] is near.
const STRANDED_MAX: usize = 4 << 20;

pub struct Barriers {
    client: Client,
    caches: Rc<Caches>,
    holder: Arc<Holder>,
    limits: Limits,
    /// We are doing the work of the flusher, which is waiting for us.
    is_standing_in: Cell<bool>,
    /// Only a trial node lacks it.
    pub flush_state: OnceCell<Arc<FlushState>>,
    /// The outcome of the holder's trial. If false, no barrier goes up, and so no write is buffered.
    does_trip: Cell<Option<bool>>,
    /// A write has needed the latest barrier.
    was_needed: Cell<bool>,
    /// So has the latest change that was committed at once.
    was_needed_to_settle: Cell<bool>,
    /// Each [`Filling`] has a clone.
    fillings: Rc<()>,
    first_number: u64,
    issued: Cell<u64>,
    open: RefCell<Option<Barrier>>,
    closed: RefCell<Option<Barrier>>,
    /// A tripwire stops the flusher until it has been closed.
    open_files: Cell<usize>,
    /// How many of the client's losses a barrier has reported.
    losses_told: Cell<u64>,
    is_crash_told: Cell<bool>,
    /// A loss has come with the mount, and its barrier is yet to go up.
    bars_opens: Cell<bool>,
    changed: Signal,
}

/// Keeps a barrier open for pages that are about to be filled.
pub struct Filling(#[expect(dead_code)] Rc<()>);

impl Barriers {
    pub fn new(client: Client, caches: Rc<Caches>) -> Rc<Self> {
        let limits = Limits::new(caches.device.clone());
        if caches.may_dirty_over(0) {
            // A predecessor has filled them.
            limits.charge(UNKNOWN_THREAD, true);
        }
        Rc::new(Self {
            // A predecessor's barrier may still be in the kernel.
            first_number: caches.host.random() % NUMBERS,
            client,
            caches,
            limits,
            is_standing_in: Cell::default(),
            holder: Arc::default(),
            flush_state: OnceCell::new(),
            does_trip: Cell::default(),
            was_needed: Cell::default(),
            was_needed_to_settle: Cell::default(),
            fillings: Rc::default(),
            issued: Cell::default(),
            open: RefCell::default(),
            closed: RefCell::default(),
            open_files: Cell::default(),
            losses_told: Cell::default(),
            is_crash_told: Cell::default(),
            bars_opens: Cell::default(),
            changed: Signal::default(),
        })
    }

    /// Has `syncfs` wait for all that is buffered when this returns. If false, that must be committed instead.
    pub async fn cover(self: &Rc<Self>) -> bool {
        let is_up = !self.may_strand_pages().await && self.put_up().await;
        self.was_needed.set(is_up);
        is_up
    }

    /// The same for a change that has been committed. If false, that must be settled instead.
    pub async fn cover_committed(self: &Rc<Self>, ino: Ino) -> bool {
        let is_unsettled = self.client.is_unsettled(ino);
        self.was_needed_to_settle.set(is_unsettled);
        !is_unsettled || Box::pin(self.cover()).await
    }

    /// The same for whatever will be stored into the pages that are filled while the result lives. A store cannot be
    /// committed instead, so with no barrier they must not be filled.
    pub async fn cover_pages(self: &Rc<Self>) -> Result<Filling, Errno> {
        let filling = Filling(self.fillings.clone());
        if self.may_strand_pages().await && self.limits.was_found() {
            // One that waits for a stuck file must not slow every fault down.
            if self.open.borrow().is_some() && self.closed.borrow().is_none() {
                let have_gone = self.changed.until(|| self.open_files.get() == 0);
                let _ = self.caches.host.timeout(WRITES_PATIENCE, have_gone).await;
            }
            return Ok(filling);
        }
        for _ in 0..FAULTS_TRIES {
            if self.put_up().await || self.does_trip.get() == Some(false) {
                return Ok(filling);
            }
            let is_up = self.changed.until(|| self.is_open_one(|it| it.is_up));
            let _ = self.caches.host.timeout(OPEN_FOR, is_up).await;
        }
        tracing::warn!("EIO: no barrier goes up, so `syncfs` would miss a store into this page");
        Err(Errno::IO)
    }

    /// Call it regularly, for pages that were filled when no barrier could go up.
    pub fn review(self: &Rc<Self>) {
        if self.must_stand() {
            self.ensure_begun();
        } else if self.limits.was_found() {
            // The job may have given memory back, which the next review will see.
            let barriers = self.clone();
            self.caches.host.spawn(async move { _ = barriers.may_strand_pages().await });
        }
    }

    /// Starts putting a barrier up for the writes that usually follow a create, while that is committed.
    pub fn anticipate(self: &Rc<Self>) {
        self.begin_if(self.was_needed.get());
    }

    /// The same for [`Self::cover_committed`], while the change is committed.
    pub fn anticipate_commit(self: &Rc<Self>) {
        self.begin_if(self.was_needed_to_settle.get());
    }

    fn begin_if(self: &Rc<Self>, is_likely_needed: bool) {
        if is_likely_needed && !self.caches.may_dirty_over(STRANDED_MAX) {
            self.ensure_begun();
        }
    }

    /// Call it before pages that can be stored into are counted as filled for this thread.
    pub fn filling_pages(&self, thread: u32) {
        self.limits.charge(thread, !self.caches.may_dirty_over(0));
    }

    /// Has `syncfs` report a loss that the kernel will not hear of otherwise.
    pub async fn tell_loss(self: &Rc<Self>) {
        self.put_up().await;
    }

    /// The same on a new mount. No program can call `syncfs` on that before it has [opened](Self::admit_open) something.
    pub fn tell_inherited_loss(self: &Rc<Self>) {
        self.bars_opens.set(true);
        self.ensure_begun();
    }

    pub async fn admit_open(&self) {
        self.changed.until(|| !self.bars_opens.get()).await;
    }

    /// Whether the kernel has been given every loss, to report to `syncfs`.
    pub fn has_told_losses(&self) -> bool {
        self.losses_told.get() == self.client.losses().0
    }

    /// Whether pages must be cleaned, and not just saved: for a holder that has taken long, or for a job near its limit.
    pub fn is_throttled(&self) -> bool {
        self.is_standing_in.get()
            || self.is_open_one(|it| {
                !it.is_up && self.caches.host.now() - it.begun > WRITES_PATIENCE / 2
            })
    }

    /// For a wind-down that has left no page to store into. True once there is neither a barrier nor a holder.
    pub fn dismiss(&self) -> bool {
        if let Some(open) = self.open.borrow_mut().as_mut() {
            open.is_in_the_way = true;
        }
        self.changed.notify();
        self.open.borrow().is_none() && self.closed.borrow().is_none() && self.holder.end()
    }

    async fn may_strand_pages(&self) -> bool {
        self.caches.may_dirty_over(STRANDED_MAX)
            && Box::pin(
                self.limits.may_be_near(&self.caches.host, self.caches.all_storable_bytes()),
            )
            .await
    }

    fn must_stand(&self) -> bool {
        (Rc::strong_count(&self.fillings) > 1 || self.caches.may_dirty_over(0))
            && !(self.limits.was_found() && self.caches.may_dirty_over(STRANDED_MAX))
    }

    fn has_issued(&self, number: u64) -> bool {
        (number + NUMBERS - self.first_number) % NUMBERS < self.issued.get()
    }

    async fn put_up(self: &Rc<Self>) -> bool {
        self.ensure_begun();
        let rising_since = || self.open.borrow().as_ref().filter(|it| !it.is_up).map(|it| it.begun);
        if let Some(begun) = rising_since() {
            let host = &self.caches.host;
            let is_settled = self.changed.until(|| rising_since().is_none());
            let _ = Box::pin(host.timeout(begun + WRITES_PATIENCE - host.now(), is_settled)).await;
        }
        self.is_open_one(|it| it.is_up)
    }

    fn is_open_one(&self, test: impl Fn(&Barrier) -> bool) -> bool {
        self.open.borrow().as_ref().is_some_and(test)
    }

    fn is_closed_one(&self, test: impl Fn(&Barrier) -> bool) -> bool {
        self.closed.borrow().as_ref().is_some_and(test)
    }

    fn ensure_begun(self: &Rc<Self>) {
        if self.open.borrow().is_none() && self.does_trip.get() != Some(false) {
            self.was_needed.set(false);
            let number = (self.first_number + self.issued.replace(self.issued.get() + 1)) % NUMBERS;
            self.open.replace(Some(Barrier::new(number, self.caches.host.now())));
            self.caches.host.spawn(self.clone().see_through());
        }
    }

    /// The flusher waits on a predecessor's tripwire, whose holder we cannot ask for the verdict.
    async fn adopt_trip(self: Rc<Self>, trip: Reply) {
        self.put_up().await;
        match self.open.borrow_mut().as_mut() {
            Some(open) => {
                open.must_fail = true;
                open.trips.push(trip);
            }
            None => trip.send(&self.caches.device),
        }
        self.changed.notify();
    }

    /// The life of the open barrier.
    async fn see_through(self: Rc<Self>) {
        if !self.raise().await {
            self.holder.end();
            return self.lift(&self.open, Ok(()));
        }
        self.stay_open().await;
        if self.is_open_one(|it| it.is_abandoned) {
            self.holder.end();
        }
        self.changed.until(|| self.closed.borrow().is_none()).await;
        self.closed.swap(&self.open);
        let saved = race(self.await_saves(), self.stand_in_for_flusher()).await.into_inner();
        self.is_standing_in.set(false);
        let (losses, cause) = self.client.losses();
        let has_lost = self.losses_told.get() < losses
            || self.is_closed_one(|it| it.must_fail) && !self.is_crash_told.get();
        let outcome = if has_lost { Err(cause) } else { saved };
        if outcome.is_err() {
            self.closed.borrow_mut().iter_mut().for_each(|it| it.leash = None);
            self.changed.until(|| self.is_closed_one(|it| it.verdict.is_some())).await;
        }
        self.losses_told.set(losses);
        self.lift(&self.closed, outcome);
    }

    async fn raise(&self) -> bool {
        let (holder, with_trial) = (self.holder.clone(), self.does_trip.get().is_none());
        let host = &self.caches.host;
        let copies_pages = !self.caches.features.waits_for_write_backs();
        let raising = async {
            let asked =
                self.caches.door.lend(move |door| holder.ask(door, with_trial, copies_pages)).await;
            let failed = |error: &_| tracing::warn!(%error, "cannot buffer writes for now");
            let leash = asked?.inspect_err(failed).ok()?;
            self.open.borrow_mut().as_mut()?.leash = Some(leash);
            let is_over = || self.is_open_one(|it| it.is_up) || self.does_trip.get() == Some(false);
            while host.timeout(THROTTLED_AFTER, self.changed.until(is_over)).await.is_err() {
                if self.is_open_one(Barrier::is_tripped) || self.is_closed_one(Barrier::is_tripped)
                {
                    // The flusher is waiting for us, so we do its work.
                    race(self.changed.until(is_over), self.client.write_back_all()).await;
                }
            }
            Some(())
        };
        let _ = host.timeout(HOLDER_PATIENCE, raising).await;
        self.bars_opens.set(false);
        self.changed.notify();
        self.is_open_one(|it| it.is_up)
    }

    async fn stay_open(&self) {
        let earliest = self.caches.host.now() + STANDS_AT_LEAST;
        let must_close = || self.is_open_one(|it| it.is_in_the_way || it.is_tripped());
        while self.caches.host.timeout(OPEN_FOR, self.changed.until(must_close)).await.is_err() {
            self.may_strand_pages().await;
            if !self.must_stand() {
                return;
            }
        }
        if self.must_stand() {
            self.caches.host.sleep_until(earliest).await;
        }
    }

    /// It hastens nothing until the closed barrier is tripped. It gives up only for a call that is waiting, since the
    /// kernel would keep the failure for a later one.
    async fn await_saves(self: &Rc<Self>) -> Result<(), Errno> {
        loop {
            // Pages may have been filled until it closed. A `syncfs` that began before the next was up relies on this one.
            let is_relieved = !self.must_stand() || self.put_up().await;
            if self.is_closed_one(Barrier::is_tripped) {
                self.client.write_back_all().await;
            }
            let saved = match self.client.await_commits().await {
                Ok(()) => self.client.settle_all().await,
                failed => failed,
            };
            // What is still buffered or unsettled needs another barrier first, or a later `syncfs` would succeed.
            if is_relieved && (saved.is_ok() || self.is_awaited().await && self.put_up().await) {
                return saved;
            }
            self.caches.host.sleep(OPEN_FOR).await;
        }
    }

    /// A job may come near its limit while the flusher waits for the closed barrier, which an outage can keep up for long.
    async fn stand_in_for_flusher<T>(&self) -> T {
        self.changed.until(|| self.is_closed_one(Barrier::is_tripped)).await;
        loop {
            self.caches.host.sleep(THROTTLED_AFTER).await;
            self.is_standing_in.set(self.may_strand_pages().await && self.limits.was_found());
            if self.is_standing_in.get() {
                self.client.write_back_all().await;
            }
        }
    }

    /// The flusher also runs by itself.
    async fn is_awaited(&self) -> bool {
        let is_tripped = self.is_closed_one(Barrier::is_tripped);
        let Some(state) = self.flush_state.get().filter(|_| is_tripped).cloned() else {
            return is_tripped;
        };
        !matches!(self.caches.door.lend(move |door| state.is_awaited(door)).await, Some(Ok(false)))
    }

    fn lift(&self, barrier: &RefCell<Option<Barrier>>, outcome: Result<(), Errno>) {
        barrier.take().into_iter().for_each(|it| it.lift(&self.caches.device, outcome));
        self.changed.notify();
    }
}
