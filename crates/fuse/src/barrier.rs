//! Making `syncfs` wait for buffered writes, although the kernel does not tell us of it.
//!
//! `syncfs` waits for the mount's flusher, and the flusher for any dirty inode that another thread
//! is writing back. A *barrier* is a hidden file in that state: the [holder] has dirtied it and is
//! closing it, and we leave its write-back unanswered.
//!
//! A write returns only while a barrier is up and open, or else once it has been committed. A barrier
//! is closed after a while, and lifted when all that was buffered by then has been committed. If any
//! write has been lost, the commits make no progress, or the mount ends, the write-back fails, and the
//! kernel has `syncfs` report that.
//!
//! Like `fsync`, it also waits for the changes to be settled, which breaks other nodes' read leases. So a change that
//! has been committed needs a barrier too, if another mount may have its file open.

pub mod holder;
mod limits;

use std::{
    cell::{Cell, RefCell},
    fs,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_client::Client;
use baton_fuse_coherence::{Caches, DOOR};
use baton_fuse_proto::{
    abi, convert,
    request::{Node, Op, Request, UNKNOWN_THREAD},
};
use baton_host::{Signal, Time};
use baton_wire::{Errno, Ino};
use zerocopy::IntoBytes;

use self::{holder::Holder, limits::Limits};

/// The name behind the door that stands for the open barrier.
const NAME: &str = "barrier";
/// Each barrier has a new id, from this one up to the door's.
const FIRST_ID: u64 = DOOR.0 - IDS;
const IDS: u64 = 1 << 32;
/// How long a barrier takes new writes. `syncfs` may wait this much longer than it must.
const OPEN_FOR: Duration = Duration::from_millis(250);
/// Writes do not wait for a barrier that takes longer than this to go up.
const WRITES_PATIENCE: Duration = Duration::from_secs(1);
/// And after this the holder is replaced.
const HOLDER_PATIENCE: Duration = Duration::from_secs(10);
/// No barrier goes up while programs could dirty more pages than this under one of the [`limits`].
const STRANDED_MAX: usize = 4 << 20;
const ATTR_TTL: Duration = Duration::from_secs(3600);

pub struct Barriers {
    client: Client,
    caches: Rc<Caches>,
    /// Before Linux 6.16 a write-back counts as over once the kernel has copied the page.
    can_work: bool,
    /// If not, no barrier goes up, and so no write is buffered.
    can_see_holder: bool,
    holder: Arc<Holder>,
    limits: Limits,
    /// A write has needed the latest barrier.
    was_needed: Cell<bool>,
    /// So has the latest change that was committed at once.
    was_needed_to_settle: Cell<bool>,
    last_number: Cell<u64>,
    open: RefCell<Option<Barrier>>,
    closed: RefCell<Option<Barrier>>,
    /// How many of the client's losses a barrier has reported.
    losses_told: Cell<u64>,
    changed: Signal,
}

struct Barrier {
    node: Node,
    begun: Time,
    /// The requests that we keep, and their sizes.
    write_backs: Vec<(u64, u32)>,
    /// The holder has said that the flusher cannot pass.
    is_confirmed: bool,
    is_in_the_way: bool,
}

impl Barrier {
    fn is_up(&self) -> bool {
        self.is_confirmed && !self.write_backs.is_empty()
    }
}

impl Barriers {
    pub fn new(client: Client, caches: Rc<Caches>) -> Rc<Self> {
        let can_work = caches.features.waits_for_write_backs();
        let can_see_holder = fs::exists(holder::PLACE_OF_WAIT).unwrap_or(false);
        // A predecessor's barrier may still be in the kernel.
        let last_number = Cell::new(caches.host.random() % IDS);
        let (holder, open, closed, losses_told, changed) = Default::default();
        let limits = Limits::new(caches.device.clone());
        if caches.may_dirty_over(0) {
            // A predecessor has filled them.
            limits.charge(UNKNOWN_THREAD, true);
        }
        Rc::new(Self {
            client,
            caches,
            can_work,
            can_see_holder,
            holder,
            limits,
            was_needed: Cell::new(false),
            was_needed_to_settle: Cell::new(false),
            last_number,
            open,
            closed,
            losses_told,
            changed,
        })
    }

    /// Has `syncfs` wait for all that is buffered when this returns. If false, that must be committed instead.
    pub async fn cover(self: &Rc<Self>) -> bool {
        if !self.can_work {
            return true;
        }
        let may_kill = self.caches.may_dirty_over(STRANDED_MAX)
            && Box::pin(self.limits.may_apply(&self.caches.host)).await;
        let is_up = !may_kill && self.put_up().await;
        self.was_needed.set(is_up);
        is_up
    }

    /// The same for a change that has been committed. If false, that must be settled instead.
    pub async fn cover_committed(self: &Rc<Self>, ino: Ino) -> bool {
        let is_unsettled = self.can_work && self.client.is_unsettled(ino);
        self.was_needed_to_settle.set(is_unsettled);
        !is_unsettled || Box::pin(self.cover()).await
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
        if is_likely_needed && self.can_see_holder && !self.caches.may_dirty_over(STRANDED_MAX) {
            self.open.borrow_mut().get_or_insert_with(|| self.begin());
        }
    }

    /// Call it before pages that can be stored into are counted as filled for this thread.
    pub fn filling_pages(&self, thread: u32) {
        if self.can_work {
            self.limits.charge(thread, !self.caches.may_dirty_over(0));
        }
    }

    /// Has `syncfs` report a loss that the kernel will not hear of otherwise.
    pub async fn tell_loss(self: &Rc<Self>) {
        if self.can_work {
            self.put_up().await;
        }
    }

    async fn put_up(self: &Rc<Self>) -> bool {
        if self.is_up() || !self.can_see_holder {
            return self.is_up();
        }
        let host = &self.caches.host;
        let begun = self.open.borrow_mut().get_or_insert_with(|| self.begin()).begun;
        let is_settled = || self.open.borrow().as_ref().is_none_or(Barrier::is_up);
        let patience = begun + WRITES_PATIENCE - host.now();
        let _ = Box::pin(host.timeout(patience, self.changed.until(is_settled))).await;
        self.is_up()
    }

    /// For a wind-down. True once there is neither a barrier nor a holder.
    pub fn dismiss(&self) -> bool {
        if let Some(open) = self.open.borrow_mut().as_mut() {
            open.is_in_the_way = true;
        }
        self.changed.notify();
        self.open.borrow().is_none() && self.closed.borrow().is_none() && self.holder.end()
    }

    pub fn is_for_us(request: &Request, op: &Op) -> bool {
        match op {
            Op::Lookup(name) => request.ino == DOOR && name.0 == NAME.as_bytes(),
            _ => (FIRST_ID..DOOR.0).contains(&request.node.0),
        }
    }

    /// It never waits, and serves a predecessor's barriers too.
    pub fn serve(&self, request: &Request, op: Op) {
        let (device, mut open) = (&self.caches.device, self.open.borrow_mut());
        let reply = |body: &[u8]| device.reply(request.unique, body);
        match (op, open.as_mut()) {
            (Op::Forget(_), _) => {}
            (Op::Lookup(_), Some(Barrier { node, .. })) => {
                reply(convert::entry_out(node.0, attr(*node), Duration::ZERO, ATTR_TTL).as_bytes())
            }
            (Op::GetAttr(_), _) => {
                reply(convert::attr_out(attr(request.node), ATTR_TTL).as_bytes())
            }
            (Op::Open(_), _) => reply(abi::OpenOut::default().as_bytes()),
            (Op::Read(io), _) => reply(&vec![0; io.size as usize]),
            (Op::Write(io, _), open) => {
                let mut closed = self.closed.borrow_mut();
                match open.into_iter().chain(closed.as_mut()).find(|it| it.node == request.node) {
                    Some(barrier) => barrier.write_backs.push((request.unique, io.size)),
                    None => reply(abi::SizeOut { size: io.size, padding: 0 }.as_bytes()),
                }
            }
            (Op::Statfs, Some(open)) if open.node == request.node => {
                open.is_confirmed = true;
                reply(abi::StatfsOut::default().as_bytes());
            }
            (Op::Flush(_) | Op::Release { .. }, _) => reply(&[]),
            (Op::GetXattr { .. }, _) => device.fail(request.unique, Errno::NODATA),
            _ => device.fail(request.unique, Errno::ACCES),
        }
        self.changed.notify();
    }

    fn is_up(&self) -> bool {
        self.open.borrow().as_ref().is_some_and(Barrier::is_up)
    }

    fn begin(self: &Rc<Self>) -> Barrier {
        self.was_needed.set(false);
        self.last_number.update(|number| (number + 1) % IDS);
        self.caches.host.spawn(self.clone().see_through());
        Barrier {
            node: Node(FIRST_ID + self.last_number.get()),
            begun: self.caches.host.now(),
            write_backs: Vec::new(),
            is_confirmed: false,
            is_in_the_way: false,
        }
    }

    /// The life of the open barrier.
    async fn see_through(self: Rc<Self>) {
        let host = &self.caches.host;
        if !self.raise().await {
            self.holder.end();
            return self.lift(&self.open, Ok(()));
        }
        let is_in_the_way = || self.open.borrow().as_ref().is_some_and(|it| it.is_in_the_way);
        let _ = host.timeout(OPEN_FOR, self.changed.until(is_in_the_way)).await;
        self.changed.until(|| self.closed.borrow().is_none()).await;
        self.closed.swap(&self.open);
        let committed = loop {
            let committed = match self.client.await_commits().await {
                Ok(()) => self.client.settle_all().await,
                failed => failed,
            };
            // What is still buffered or unsettled needs another barrier first, or a later `syncfs` would succeed.
            if committed.is_ok() || self.put_up().await {
                break committed;
            }
            host.sleep(OPEN_FOR).await;
        };
        let (losses, cause) = self.client.losses();
        let has_lost = self.losses_told.replace(losses) < losses;
        self.lift(&self.closed, if has_lost { Err(cause) } else { committed });
    }

    async fn raise(&self) -> bool {
        let holder = self.holder.clone();
        let raised = async {
            let asked = self.caches.door.lend(move |door| holder.ask(door)).await;
            let failed = |error: &_| tracing::warn!(%error, "cannot buffer writes for now");
            asked?.inspect_err(failed).ok()?;
            self.changed.until(|| self.is_up()).await;
            Some(())
        };
        matches!(self.caches.host.timeout(HOLDER_PATIENCE, raised).await, Ok(Some(())))
    }

    fn lift(&self, barrier: &RefCell<Option<Barrier>>, outcome: Result<(), Errno>) {
        let device = &self.caches.device;
        for (unique, size) in barrier.take().into_iter().flat_map(|it| it.write_backs) {
            match outcome {
                Ok(()) => device.reply(unique, abi::SizeOut { size, padding: 0 }.as_bytes()),
                Err(cause) => device.fail(unique, cause),
            }
        }
        self.changed.notify();
    }
}

fn attr(node: Node) -> abi::Attr {
    let (size, uid) = (holder::file_len() as u64, rustix::process::geteuid().as_raw());
    abi::Attr {
        ino: node.0,
        size,
        mode: libc::S_IFREG | 0o600,
        nlink: 1,
        uid,
        ..Default::default()
    }
}
