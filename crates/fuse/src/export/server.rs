//! Beginning each of a gateway's requests, and deciding which errors an NFS client is to wait out.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    pin::pin,
    rc::Rc,
    sync::Arc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use baton_client::Client;
use baton_fuse_coherence::{Waits, shared::kept::Kept};
use baton_fuse_proto::{
    convert,
    request::{self, Node, Op, Request},
};
use baton_fuse_sys::{connection::Connection, device::Device, nfsd, pool::Pool, stack::Stack};
use baton_host::Host;
use baton_wire::{
    Errno, Ino, SessionId,
    activity::{Activity, Cause},
};
use bytes::Bytes;
use zerocopy::{Immutable, IntoBytes};

use super::{
    fence::Fence,
    files::Files,
    keeper::Keeper,
    ledger::{Ledger, Pending},
    names::Names,
    pages::Pages,
    scope::Scope,
};
use crate::{
    ops::{
        Result, attrs, meter,
        owner::OwnersRights,
        rights::{Act, Finding, Rights},
    },
    session::TURN,
};

/// The NFS server tells its client to try again. Any other error, while it looks a handle up, makes that stale.
pub const LATER: Errno = Errno(libc::ETIMEDOUT);
const TEND_EVERY: Duration = Duration::from_millis(500);
/// The ledger is told of one request in so many.
const NOTE_EVERY: u64 = 256;
/// The request that a daemon had in hand as it crashed has a number this close to that one's.
const SWEEP: u64 = 32 * NOTE_EVERY;

/// What becomes of a request that is cut short.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// It can be dropped, and made again.
    Look,
    /// It can be made again, but must not overtake a later change.
    Write,
    /// A second attempt could be refused because of the first.
    Change,
    /// It changes locks or handles, and nothing in the tree.
    State,
}

fn kind_of(op: &Op) -> Kind {
    match op {
        Op::Write(io, _) if io.flags as i32 & libc::O_APPEND != 0 => Kind::Change,
        Op::Write(..) | Op::Fallocate(_) | Op::SetAttr(_) => Kind::Write,
        Op::Symlink { .. }
        | Op::Mknod(..)
        | Op::Link(..)
        | Op::Remove { .. }
        | Op::Rename(..)
        | Op::Create(..)
        | Op::SetXattr { .. } => Kind::Change,
        Op::Fsync { .. } | Op::Flush(_) | Op::Release { .. } | Op::Lock { .. } => Kind::State,
        Op::Init { .. }
        | Op::Lookup(_)
        | Op::Forget(_)
        | Op::GetAttr(_)
        | Op::ReadLink
        | Op::Open(_)
        | Op::Read(_)
        | Op::Seek(_)
        | Op::OpenDir
        | Op::ReadDir { .. }
        | Op::ReleaseDir { .. }
        | Op::GetXattr { .. }
        | Op::ListXattr { .. }
        | Op::TestLock(_)
        | Op::Interrupt { .. }
        | Op::Statfs
        | Op::SyncAll
        | Op::Nothing
        | Op::Refused(_) => Kind::Look,
    }
}

pub struct Server {
    pub client: Client,
    pub device: Arc<Device>,
    pub scope: Scope,
    pub ledger: Ledger,
    pub keeper: Keeper,
    pub files: Files,
    pub names: Names,
    pub pages: Pages,
    pub lookers: Pool,
    pub fence: Fence,
    /// By their places in the ledger. Those that a successor can take on have their messages.
    unfinished: RefCell<BTreeMap<u64, (Kind, Option<Bytes>)>>,
    begun: Cell<u64>,
    waits: Waits,
    activity: Rc<RefCell<Activity>>,
}

impl Server {
    pub fn new(
        client: Client,
        device: Arc<Device>,
        scope: Scope,
        ledger: Ledger,
        keeper: Keeper,
    ) -> Rc<Self> {
        let waits = Waits::new(client.rpc().host());
        Rc::new(Self {
            activity: meter::publish(&client, waits.clone()),
            waits,
            client,
            lookers: Pool::new("fuse-look", device.clone()),
            device,
            scope,
            ledger,
            keeper,
            files: Files::default(),
            names: Names::default(),
            pages: Pages::default(),
            fence: Fence::default(),
            unfinished: RefCell::default(),
            begun: Cell::default(),
        })
    }

    pub fn host(&self) -> &Host {
        self.client.rpc().host()
    }

    /// Call it before any task of the client has run.
    pub fn take_over(self: &Rc<Self>) -> io::Result<()> {
        let (handover, pending) = (self.ledger.take_handover()?, self.ledger.requests.all());
        self.inherit_files(handover.is_some());
        if let Some((level, handover)) = handover {
            self.host().level().learn(level);
            self.client.take_over(handover.client);
            self.fence.session.set(handover.session);
            handover.requests.iter().for_each(|message| self.begin(message));
        } else {
            tracing::warn!("the last daemon has crashed: files that were locked now give EIO");
            pending.iter().for_each(|(_, it)| self.device.fail(it.unique, Errno(it.errno as i32)));
            // The kernel ignores a number that it has not given to a daemon. Only even ones are requests.
            let recent = self.ledger.mount.get(0).map_or(0, |it| it.recent) & !1;
            let near = recent.saturating_sub(SWEEP).max(2)..recent + SWEEP;
            near.step_by(2).for_each(|unique| self.device.fail(unique, LATER));
        }
        pending.iter().for_each(|(at, _)| _ = self.ledger.requests.remove(*at));
        Ok(())
    }

    pub async fn tend(self: Rc<Self>, kept: Kept) {
        loop {
            self.host().sleep(TEND_EVERY).await;
            if self.device.is_connected()
                && let Err(error) = self.keeper.keep(&kept)
            {
                tracing::error!(%error, "cannot start the export's keeper");
            }
        }
    }

    /// Whether all that is under way can be left to a successor.
    pub fn is_at_rest(&self) -> bool {
        let unfinished = self.unfinished.borrow();
        let locks = self.client.lock_waiters() + self.files.granted_locks.get();
        unfinished.values().filter(|it| it.0 != Kind::Look).count() == locks
    }

    pub fn unanswered(&self) -> Vec<Bytes> {
        self.unfinished.borrow().values().filter_map(|it| it.1.clone()).collect()
    }

    /// Returns once the file system has been unmounted. It may be dropped and called again.
    pub async fn run(self: &Rc<Self>, connection: &mut Connection) -> io::Result<()> {
        let mut turn_began = Instant::now();
        while let Some((message, has_waited)) = connection.next().await? {
            if has_waited {
                turn_began = Instant::now();
            }
            self.begin(message);
            if turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
        Ok(())
    }

    fn begin(self: &Rc<Self>, message: &[u8]) {
        let Some((mut request, op)) = request::decode(message) else { return };
        request.ino = self.scope.ino_of(request.node);
        if !matches!(op, Op::Interrupt { .. })
            && self.begun.replace(self.begun.get() + 1).is_multiple_of(NOTE_EVERY)
        {
            self.ledger.mount.update(0, |it| it.recent = request.unique);
        }
        let kind = kind_of(&op);
        let can_be_left = kind == Kind::Look || matches!(op, Op::Lock { .. });
        let mut serving = Box::pin(self.clone().serve(request, op, kind));
        // A task is polled again when it starts, and so learns its real waker.
        let mut begin = || serving.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        // Anything else may take effect, so the ledger must have it first.
        if kind == Kind::Look && begin().is_ready() {
            return;
        }
        let errno = if kind == Kind::Change { Errno::IO } else { LATER }.0.into();
        let Ok(at) = self.ledger.requests.add(Pending { unique: request.unique, errno }) else {
            return self.device.fail(request.unique, Errno::NOMEM);
        };
        if kind != Kind::Look && begin().is_ready() {
            self.ledger.requests.remove(at);
            return;
        }
        let message = can_be_left.then(|| Bytes::copy_from_slice(message));
        self.unfinished.borrow_mut().insert(at, (kind, message));
        let server = self.clone();
        self.host().spawn(async move {
            serving.await;
            server.unfinished.borrow_mut().remove(&at);
            server.ledger.requests.remove(at);
        });
    }

    async fn serve(self: Rc<Self>, request: Request, op: Op, kind: Kind) {
        let (work, began) = (meter::work(&op), self.host().now());
        let cause = Cause::Answer(request.pid);
        let _waiting = work.map(|_| self.waits.begin_at(cause, Some(request.ino), began));
        let details = meter::details(&request, &op, false);
        let span = self.waits.ring.begin(meter::kind(&op), details, began);
        let sessions_ended = self.client.sessions_ended();
        // The NFS server makes these only once, even as it stops.
        let is_parting = matches!(
            op,
            Op::Flush(_)
                | Op::Release { .. }
                | Op::ReleaseDir { .. }
                | Op::Forget(_)
                | Op::Interrupt { .. }
        );
        let needs_only_shards = matches!(op, Op::Lookup(_) | Op::GetAttr(_) | Op::ReadDir { .. });
        let serving = pin!(self.dispatch(&request, op));
        let outcome = match kind {
            _ if is_parting => serving.await,
            Kind::Look | Kind::State => match self.check_fence(&request) {
                Ok(()) => serving.await,
                refused => refused,
            },
            Kind::Write | Kind::Change => match self.admit(&request).await {
                Ok(session) => {
                    let serving = pin!(self.client.on_behalf_of(Some(request.caller.uid), serving));
                    self.client.only_in(session, serving).await
                }
                Err(error) => Err(error),
            },
        };
        if let Err(mut error) = outcome {
            let is_outage = needs_only_shards
                || !self.client.is_renewing()
                || self.is_fenced()
                || self.client.sessions_ended() != sessions_ended;
            if error == Errno::IO && kind != Kind::Change && is_outage {
                error = later_or(&request, error);
            }
            self.activity.borrow_mut().failures += u64::from(error == Errno::IO);
            self.device.fail(request.unique, error);
        }
        self.client.note_use();
        let ended = self.host().now();
        span.end(outcome.err(), ended);
        if let Some(work) = work {
            self.activity.borrow_mut().times[work as usize].record(ended - began);
        }
    }

    /// Gives the session in which a change may be made.
    async fn admit(&self, request: &Request) -> Result<SessionId> {
        let session = self.client.session().await.map_err(|error| later_or(request, error))?;
        self.check_fence(request).map(|()| session)
    }

    /// The futures of the rarer requests are boxed, to keep the common ones small.
    async fn dispatch(&self, request: &Request, op: Op) -> Result {
        let (client, ino) = (&self.client, request.ino);
        match op {
            Op::Forget(list) => {
                list.iter().for_each(|it| self.forget(Ino(it.node)));
                Ok(())
            }
            Op::Interrupt { unique } => self.interrupt(unique),
            Op::Lookup(name) => self.lookup(request, &name).await,
            Op::GetAttr(args) => match self.get_attr(request, &args).await {
                Err(Errno::STALE) if self.is_keepers_anchor(request) => self.stand_in(request),
                outcome => outcome,
            },
            Op::SetAttr(args) => Box::pin(self.set_attr(request, &args)).await,
            Op::ReadLink => self.answer(request, &Box::pin(client.readlink(ino)).await?[..]),
            Op::Symlink { name, target } => {
                let inode = convert::new_symlink(request, target)?;
                Box::pin(self.make(request, &name, inode)).await
            }
            Op::Mknod(args, name) => {
                Box::pin(self.make(request, &name, convert::new_node(request, &args)?)).await
            }
            Op::Link(Node(file), name) => Box::pin(self.link(request, Ino(file), &name)).await,
            Op::Remove { name, directory } => {
                Box::pin(self.remove(request, &name, directory)).await
            }
            Op::Rename(args, from, to) => Box::pin(self.rename(request, &args, &from, &to)).await,
            Op::Create(args, name) => Box::pin(self.create(request, &args, &name)).await,
            Op::Open(args) => Box::pin(self.open(request, &args)).await,
            Op::Read(io) => Box::pin(self.read(request, &io)).await,
            Op::Write(io, data) => Box::pin(self.write(request, &io, data)).await,
            Op::Fallocate(args) => Box::pin(self.fallocate(request, &args)).await,
            Op::Seek(args) => Box::pin(self.seek(request, &args)).await,
            Op::Fsync { handle } => Box::pin(self.fsync(request, handle)).await,
            Op::Flush(args) => Box::pin(self.flush(request, &args)).await,
            Op::Release { handle } => Box::pin(self.release(request, handle)).await,
            Op::OpenDir => self.open_dir(request),
            Op::ReadDir { io, .. } => Box::pin(self.read_dir(request, &io)).await,
            Op::ReleaseDir { handle } => self.release_dir(request, handle),
            Op::SetXattr { name, value, args } => {
                Box::pin(self.scope.check_ino(ino)).await?;
                Box::pin(self.set_xattr_for(request, name, value, &args)).await?;
                self.answer(request, &())
            }
            Op::GetXattr { name, .. } if attrs::is_foreign(&name) => Err(Errno::NOTSUP),
            Op::GetXattr { name, room } => {
                // The kernel then goes by root's capabilities, and keeps no list.
                if self.is_keepers_anchor(request) {
                    return Err(Errno::ACCES);
                }
                Box::pin(self.scope.check_ino(ino)).await?;
                let xattrs = Box::pin(client.xattrs(ino)).await?;
                // The kernel keeps an access control list until it next fetches attributes. Dropping those here would
                // have it discard the replies that other callers await, and judge them by an old mode.
                self.answer(request, &convert::xattr(&xattrs, &name, room)?[..])
            }
            Op::ListXattr { room } => {
                Box::pin(self.scope.check_ino(ino)).await?;
                let xattrs = Box::pin(client.xattrs(ino)).await?;
                let names = convert::xattr_names(&xattrs, request.caller);
                self.answer(request, &convert::within(names, room)?[..])
            }
            Op::TestLock(args) => Box::pin(self.test_lock(request, &args)).await,
            Op::Lock { args, wait } => Box::pin(self.lock(request, &args, wait)).await,
            Op::Statfs => self.answer(request, &Box::pin(attrs::statfs(client, ino)).await),
            Op::SyncAll | Op::Nothing => self.answer(request, &()),
            Op::Init { .. } => Err(Errno::INVAL),
            Op::Refused(error) => Err(error),
        }
    }

    pub fn answer<T: IntoBytes + Immutable + ?Sized>(&self, request: &Request, body: &T) -> Result {
        self.device.reply(request.unique, body.as_bytes());
        Ok(())
    }
}

/// [`LATER`] for the NFS server. A program on the gateway would not try again.
pub fn later_or(request: &Request, error: Errno) -> Errno {
    if nfsd::may_be_thread(request.pid) { LATER } else { error }
}

impl Rights for Server {
    fn client(&self) -> &Client {
        &self.client
    }

    /// With no lifetimes, the kernel has just checked against permissions that it fetched during this call. Only it
    /// knows an NFS client's groups, and that the server lets an owner write whatever the mode.
    fn weigh(&self, request: &Request, act: Act<'_>, found: &Finding, is_first: bool) -> Result {
        let uid = request.caller.uid;
        let is_exempt = uid == 0 || matches!(act, Act::Write(_)) && uid == found.attr.uid;
        match found.verdict {
            _ if found.is_allowed || is_exempt => Ok(()),
            None if is_first => Ok(()),
            None => Err(later_or(request, Errno::STALE)),
            Some(_) => Err(Errno::ACCES),
        }
    }

    async fn is_in_chown(&self, request: &Request) -> bool {
        Box::pin(Stack::of_caller(self.host(), request.pid))
            .await
            .is_some_and(|it| it.is_in_chown())
    }
}
