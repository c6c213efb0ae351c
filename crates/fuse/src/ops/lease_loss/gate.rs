//! The daemon's part at the [gate](baton_fuse_sys::gate): it puts that up, and answers the calls that wait
//! there. Each goes on once the mount is in touch and its own file has been refreshed.

mod copies;
mod exemptions;

use std::{
    cell::Cell,
    io,
    os::fd::AsFd,
    process,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use baton_fuse_coherence::{Caches, shared::kept};
use baton_fuse_proto::{
    abi::FlushIn,
    request::{Op, Request, UNKNOWN_THREAD},
};
use baton_fuse_sys::{
    caller,
    gate::{self, Gate, Waiter},
    mount,
    pool::Pool,
};
use baton_host::{Signal, race};
use baton_wire::{
    Errno, Ino,
    timing::{PATIENCE, RENEW_EVERY},
};
use futures::FutureExt;
use tokio::io::{Interest, unix::AsyncFd};

use crate::ops::{Filesystem, Result};

const LOOK_EVERY: Duration = Duration::from_millis(1);

pub struct Gatekeeper {
    gate: AsyncFd<Arc<Gate>>,
    /// Takes calls from the queue, and waits for us meanwhile.
    taker: Pool,
    /// Its thread while it does, or else 0.
    taking: Arc<AtomicU32>,
    is_up: Cell<bool>,
    /// How many calls have been taken and not answered. An attempt to take some counts as one.
    in_hand: Cell<usize>,
    /// How often calls may yet be taken, if the mount is being wound down.
    rounds: Cell<Option<usize>>,
    /// The mount is about to end.
    is_ending: Cell<bool>,
    ending: Signal,
    changed: Signal,
    exemptions: exemptions::Exemptions,
}

impl Gatekeeper {
    /// The gate that the last daemon kept is taken rather than the `new` one, since the open files know only that.
    pub fn start(caches: &Caches, new: Option<Gate>) -> io::Result<Option<Self>> {
        let mut watch = caches.watch.borrow_mut();
        let gate = match (watch.kept(kept::GATE), new) {
            (Some(inherited), _) => Gate::of(inherited)?,
            (None, Some(new)) => {
                watch.keep(kept::GATE, Some(new.as_fd().try_clone_to_owned()?));
                new
            }
            (None, None) => return Ok(None),
        };
        let is_up = watch.kept(kept::DOOR).is_some();
        // SAFETY: the gate owns its descriptor, and never replaces it.
        let gate = unsafe { AsyncFd::register_with_interest(Arc::new(gate), Interest::READABLE)? };
        let (taking, in_hand, rounds, is_ending, ending, changed) = Default::default();
        let taker = Pool::at_most(1, "fuse-gate", caches.device.clone());
        Ok(Some(Self {
            gate,
            taker,
            taking,
            is_up: is_up.into(),
            in_hand,
            rounds,
            is_ending,
            ending,
            changed,
            exemptions: Default::default(),
        }))
    }

    /// Leaves further calls in the queue, where a successor finds them, but for so many rounds.
    pub fn take_only(&self, rounds: Option<usize>) {
        self.rounds.set(rounds);
        self.changed.notify();
    }

    pub fn is_up(&self) -> bool {
        self.is_up.get()
    }

    pub fn has_waiters(&self) -> bool {
        self.gate.get_ref().has_waiters()
    }

    pub fn is_idle(&self) -> bool {
        self.in_hand.get() == 0
    }

    async fn next_waiters(&self, caches: &Caches) -> io::Result<Vec<Waiter>> {
        let room = || Gate::capacity().saturating_sub(self.in_hand.get());
        let mut ready = self.gate.readable().await?;
        self.changed.until(|| room() > 0 && self.rounds.get() != Some(0)).await;
        self.rounds.update(|rounds| rounds.map(|rounds| rounds - 1));
        self.count(caches, self.in_hand.get() + 1);
        let (gate, taking, room) = (self.gate.get_ref().clone(), self.taking.clone(), room());
        let taken = self.taker.run(move |_| {
            taking.store(rustix::thread::gettid().as_raw_nonzero().get() as u32, SeqCst);
            let taken = gate.take(room);
            taking.store(0, SeqCst);
            taken
        });
        let taken = taken.await.unwrap_or_default();
        self.count(caches, self.in_hand.get() + taken.len() - 1);
        if taken.is_empty() {
            ready.clear_ready();
        }
        Ok(taken)
    }

    async fn answer(&self, caches: &Caches, waiter: Waiter, verdict: Result) {
        self.gate.get_ref().answer(&waiter, verdict);
        // The thread that serves requests must make no call on the mount.
        self.taker.run(move |_| drop(waiter)).await;
        self.count(caches, self.in_hand.get() - 1);
    }

    fn count(&self, caches: &Caches, in_hand: usize) {
        self.in_hand.set(in_hand);
        caches.watch.borrow().has_waiters_in_hand(in_hand > 0);
        self.changed.notify();
    }

    fn is_taker(&self, thread: u32) -> bool {
        thread != UNKNOWN_THREAD && thread == self.taking.load(SeqCst)
    }
}

impl Filesystem {
    /// It returns only if the mount cannot go on.
    pub async fn keep_gate(self: Rc<Self>) -> io::Result<()> {
        let Some(keeper) = &self.gatekeeper else { return std::future::pending().await };
        if !keeper.is_up.get() {
            self.put_up_gate(keeper).await?;
        }
        let _watch = self.host().spawn_owned(self.caches.clone().put_off_suspends());
        loop {
            for waiter in keeper.next_waiters(&self.caches).await? {
                let filesystem = self.clone();
                self.host().spawn(async move {
                    let Some(keeper) = &filesystem.gatekeeper else { return };
                    let ended = keeper.ending.until(|| keeper.is_ending.get());
                    let judged = filesystem.judge(waiter.ino, waiter.thread);
                    let verdict = race(ended.map(|()| Err(Errno::IO)), judged).await.into_inner();
                    keeper.answer(&filesystem.caches, waiter, verdict).await;
                });
            }
        }
    }

    /// Fails the calls at the gate. Once the connection has ended none can be taken, and the kernel gives each
    /// `EPERM`. So the gate is opened first if every file `is_poisoned`, which makes later calls fail by themselves.
    pub async fn empty_gate(&self, is_poisoned: bool) {
        let Some(keeper) = &self.gatekeeper else { return };
        let gate = keeper.gate.get_ref();
        if is_poisoned
            && let Some(door) = self.caches.watch.borrow().kept(kept::DOOR)
            && let Err(error) = gate.open(door)
        {
            tracing::warn!(%error, "cannot open the gate");
        }
        keeper.is_ending.set(true);
        keeper.ending.notify();
        keeper.take_only(None);
        while gate.has_waiters() || !keeper.is_idle() {
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    async fn put_up_gate(&self, keeper: &Gatekeeper) -> io::Result<()> {
        let door = loop {
            let gate = keeper.gate.get_ref().clone();
            let put_up = self.caches.door.lend(move |door| {
                gate.put_up(door)?;
                door.try_clone_to_owned()
            });
            match put_up.await {
                Some(door) => break door?,
                // The way to the door leads through the root, whose shard may be out of reach.
                None => self.host().sleep(RENEW_EVERY).await,
            }
        };
        self.caches.watch.borrow_mut().keep(kept::DOOR, Some(door));
        keeper.is_up.set(true);
        keeper.changed.notify();
        Ok(())
    }

    /// No file may be opened before the gate is up. Every way to one begins with the root's
    /// permissions, which get no lifetime until then.
    pub(in crate::ops) async fn await_gate(&self, request: &Request, op: &Op) -> Result {
        match &self.gatekeeper {
            Some(keeper) if !keeper.is_up.get() && matches!(op, Op::GetAttr(_)) => {
                let may_pass =
                    || keeper.is_up.get() || caller::is_from_process(request, process::id());
                let mut patience = PATIENCE;
                while Box::pin(self.host().timeout(patience, keeper.changed.until(may_pass)))
                    .await
                    .is_err()
                {
                    patience = PATIENCE.saturating_sub(self.client.since_start_advanced());
                    if patience.is_zero() {
                        tracing::warn!(
                            "EIO: the tree's root has been out of reach since it was mounted"
                        );
                        return Err(Errno::IO);
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Serves the `open` and `close` that go with taking a call, which must wait for nothing.
    pub fn answer_taker(&self, request: &Request, op: &Op) -> bool {
        match op {
            Op::Open(_) if self.gatekeeper.iter().any(|it| it.is_taker(request.pid)) => {
                Gate::answer_open(&self.caches.device, request.unique);
            }
            Op::Flush(FlushIn { handle: gate::HANDLE, .. })
            | Op::Release { handle: gate::HANDLE } => self.caches.device.reply(request.unique, &[]),
            _ => return false,
        }
        true
    }

    /// The door keeps the file system alive, so a mount that has been detached must do without it. Its
    /// gate then stays shut, and each later read there waits for its turn.
    pub(in crate::ops) fn let_go_of_gate_if_detached(&self) {
        let (Some(keeper), mut watch) = (&self.gatekeeper, self.caches.watch.borrow_mut()) else {
            return;
        };
        if let Some(door) = watch.kept(kept::DOOR)
            && !mount::is_attached(0, watch.connection())
            && keeper.gate.get_ref().shut(door).is_ok()
        {
            watch.keep(kept::DOOR, None);
        }
    }

    /// Refuses a job that has lost a lock. A file that such a job has fenced has no pages for anyone, so
    /// `copy_file_range` gets the error after which `cp` goes on with `read`.
    async fn check_holder(&self, ino: Ino, thread: u32) -> Result {
        self.check_reader(Some(ino), thread).await?;
        match self.has_fenced_pages(ino) && self.copy_by(thread).await.is_some() {
            true => Err(Errno::PERM),
            false => Ok(()),
        }
    }

    async fn judge(self: &Rc<Self>, ino: Ino, thread: u32) -> Result {
        let caught_up = async {
            while self.caches.may_be_behind(ino) {
                self.client.await_contact().await?;
                self.catch_up_with(ino).await?;
            }
            Result::Ok(())
        };
        let verdict = match caught_up.await {
            Ok(()) => self.check_holder(ino, thread).await.and(self.check_copy(ino, thread).await),
            Err(_) => Err(Errno::IO),
        };
        if verdict == Err(Errno::IO) {
            tracing::warn!(pid = thread, %ino, "a program was given EIO at the gate");
            self.activity.borrow_mut().failures += 1;
        }
        self.caches.note_caller(ino, thread);
        verdict
    }
}
