//! The system calls of a simulated mount: the modelled kernel in front of the shipped client.
//!
//! Callers are the world's own tasks, so like real programs they go on running, and being served
//! from the kernel's caches, while the daemon is paused or dead.

mod restart;

use std::{
    cell::{Cell, RefCell},
    fmt::Debug,
    rc::Rc,
    time::Duration,
};

use baton_client::{Access, Client, Handle};
use baton_host::{Gate, Host};
use baton_wire::token::Use;
use baton_wire::{
    Errno, Ino, NodeId, Role,
    fs::{Attr, Caller, Entry, Kind, Lock, Name, NewInode, RenameMode, SetAttr, XattrMode},
    premise::{self, Premise},
};
use baton_world::World;
use bytes::Bytes;

use crate::{
    history::{Actor, History},
    kernel::{KernelCache, Key},
};

/// The daemon is dead.
pub const DISCONNECTED: Errno = Errno(libc::ENOTCONN);
/// How long the kernel takes to answer from its cache.
const CACHE_HIT: Duration = Duration::from_micros(1);

type Outcome<T> = Result<T, Errno>;

/// One life of a node's mount. Clones are the same mount.
#[derive(Clone)]
pub struct Mount {
    world: World,
    actor: Actor,
    kernel: KernelCache,
    daemon: Rc<RefCell<Daemon>>,
    /// Each request holds one unit, and a daemon that is being replaced all of them.
    calls: Gate,
    /// The kernel lets one rename between directories run at a time.
    renaming: Gate,
    /// Changes of names are made by a user who owns nothing and is in no group.
    is_user: bool,
    history: Rc<History>,
}

#[derive(Clone)]
struct Daemon {
    host: Host,
    client: Client,
    kernel: KernelCache,
    mounted: Rc<Cell<bool>>,
}

pub fn name(text: &str) -> Name {
    Name(Bytes::copy_from_slice(text.as_bytes()))
}

/// The checkers tell inodes apart by `tag`, which is stored as the owner.
fn new_inode(kind: Kind, tag: u32) -> NewInode {
    let caller = Caller { uid: tag, gid: 0 };
    NewInode { kind, mode: 0o777, umask: 0, rdev: 0, target: Bytes::new(), caller }
}

impl Daemon {
    fn teach_name(&self, key: Key, ino: Option<Ino>) {
        let until = self.client.trust_name(key.0, &key.1, ino);
        self.kernel.learn_name(key, ino, until);
    }

    /// Judges a change by the directories' modes, and has the shard make it only if those still hold.
    async fn if_allowed<T>(
        &self,
        dirs: &[Ino],
        change: impl AsyncFn() -> Outcome<T>,
    ) -> Outcome<T> {
        let mut is_first = true;
        loop {
            let mut premises = Vec::new();
            for dir in dirs {
                let attr = match self.client.cached_permissions(*dir).filter(|_| is_first) {
                    Some(attr) => attr,
                    None => self.client.stat(*dir).await?,
                };
                if u32::from(attr.mode) & libc::S_IWOTH == 0 {
                    return Err(Errno::ACCES);
                }
                premises.push(Premise::of(&attr));
            }
            match self.client.provided(premises, change()).await {
                Err(premise::OUTDATED) => is_first = false,
                outcome => return outcome,
            }
        }
    }

    fn added(&self, key: Key, attr: &Attr) {
        self.kernel.drop_attr(key.0);
        self.kernel.drop_attr(attr.ino);
        self.teach_name(key, Some(attr.ino));
    }
}

impl Mount {
    pub(crate) fn start(
        world: &World,
        node: NodeId,
        life: u32,
        config: baton_client::Config,
        history: Rc<History>,
    ) -> Self {
        let host = world.host(node, Role::Mount);
        let kernel = KernelCache::new(host.clone());
        let client = Client::start(host.clone(), config, Rc::new(kernel.clone()));
        let daemon = Daemon { host, client, kernel: kernel.clone(), mounted: Rc::default() };
        Self {
            world: world.clone(),
            actor: Actor { node, life },
            kernel,
            daemon: Rc::new(daemon.into()),
            calls: Gate::new(u32::MAX.into()),
            renaming: Gate::new(1),
            is_user: false,
            history,
        }
    }

    pub fn as_user(&self) -> Self {
        Self { is_user: true, ..self.clone() }
    }

    /// Those of these directories in which the caller needs the right to write.
    fn guarded(&self, dirs: &[Ino]) -> Vec<Ino> {
        dirs.iter().copied().filter(|_| self.is_user).collect()
    }

    fn daemon(&self) -> Daemon {
        self.daemon.borrow().clone()
    }

    /// For tasks that call the [`client`](Self::client) directly, and so leave no history.
    pub fn host(&self) -> Host {
        self.daemon().host
    }

    pub fn client(&self) -> Client {
        self.daemon().client
    }

    pub(crate) fn actor(&self) -> Actor {
        self.actor
    }

    /// From now on the kernel finishes no refresh. Gives the count of those that have begun.
    pub fn stall_refreshes(&self) -> Rc<std::cell::Cell<usize>> {
        self.kernel.stall_refreshes()
    }

    /// The kernel keeps the inode from now on, with no handle.
    pub fn hold_by_path(&self, ino: Ino) {
        self.kernel.hold(ino);
    }

    /// Opens a file to run it, or an executable one to write it, with the check for `ETXTBSY`.
    pub async fn open_for(&self, ino: Ino, what: Use) -> Outcome<Handle> {
        let handle = self.open(ino, what == Use::Write).await?;
        self.kernel.set_use(ino, what, true);
        if let Err(errno) = self.client().check_use(ino, what).await {
            self.close_for(ino, what, handle).await?;
            return Err(errno);
        }
        Ok(handle)
    }

    pub async fn close_for(&self, ino: Ino, what: Use, handle: Handle) -> Outcome<()> {
        self.kernel.set_use(ino, what, false);
        self.close(handle).await
    }

    /// From now on the kernel gives back no name or attribute before its lifetime has run out.
    /// From now on it asks for windows even while it is slow, as a real mount does that has a file open.
    pub fn keep_pages(&self) {
        self.kernel.keep_pages();
    }

    pub fn stall_recalls(&self) {
        self.kernel.stall_recalls();
    }

    pub fn delay_pushes(&self, by: Duration) {
        self.kernel.delay_pushes(by);
    }

    pub fn delay_pushes_of(&self, ino: Ino, by: Duration) {
        self.kernel.delay_pushes_of(ino, by);
    }

    pub async fn lookup(&self, dir: Ino, name: &Name) -> Outcome<Option<Ino>> {
        let key = (dir, name.clone());
        if let Some(ino) = self.kernel.name(&key) {
            return self.hit(("lookup", key), ino).await;
        }
        let _lock = self.kernel.lock_shared(dir).await;
        let found = self.request("lookup", key, async |daemon, key| {
            let attr = daemon.client.lookup(key.0, &key.1).await?;
            daemon.teach_name(key, attr.map(|attr| attr.ino));
            Ok(attr)
        });
        Ok(found.await?.map(|attr| self.history.identify(&attr)))
    }

    pub async fn stat(&self, ino: Ino) -> Outcome<Attr> {
        if let Some(attr) = self.kernel.attr(ino) {
            return self.hit(("stat", ino), attr).await;
        }
        let attr = self.request("stat", ino, async |daemon, ino| {
            let attr = daemon.client.stat(ino).await?;
            daemon.kernel.learn_attr(attr, daemon.client.trust_attr(&attr));
            Ok(attr)
        });
        attr.await.inspect(|attr| _ = self.history.identify(attr))
    }

    /// As a walk through a directory sees it: only the mode and owner are current.
    pub async fn permissions(&self, ino: Ino) -> Outcome<Attr> {
        self.request("permissions", ino, async |daemon, ino| {
            let attr = match daemon.client.cached_permissions(ino) {
                Some(attr) => {
                    daemon.client.walked(ino);
                    attr
                }
                None => daemon.client.stat(ino).await?,
            };
            // It is a GETATTR like any other, so its reply replaces what the kernel had.
            daemon.kernel.learn_attr(attr, daemon.client.trust_attr(&attr));
            Ok(attr)
        })
        .await
    }

    pub async fn list(&self, dir: Ino) -> Outcome<Vec<(Name, Entry)>> {
        let _lock = self.kernel.lock_shared(dir).await;
        self.request("list", dir, async |daemon, dir| {
            let mut entries: Vec<(Name, Entry)> = Vec::new();
            loop {
                let after = entries.last().map_or(0, |(name, _)| name.cookie());
                let page = daemon.client.list(dir, after).await?;
                entries.extend(page.entries);
                if page.last {
                    return Ok(entries);
                }
            }
        })
        .await
    }

    pub async fn make(&self, dir: Ino, name: &Name, kind: Kind, tag: u32) -> Outcome<Ino> {
        let _lock = self.kernel.lock(dir).await;
        let dirs = self.guarded(&[dir]);
        let made =
            self.request("make", ((dir, name.clone()), kind), async move |daemon, (key, kind)| {
                let make = async || daemon.client.make(dir, &key.1, new_inode(kind, tag)).await;
                let attr = daemon.if_allowed(&dirs, make).await?;
                daemon.added(key, &attr);
                Ok(attr)
            });
        Ok(self.history.identify(&made.await?))
    }

    /// Makes a file and opens it for writing. Every other time, if it can, the daemon lets the
    /// kernel unlock the directory first, with no lifetime for the name.
    pub async fn create(&self, dir: Ino, name: &Name, tag: u32) -> Outcome<(Ino, Handle)> {
        self.create_without(0, dir, name, tag).await
    }

    /// The same with this umask.
    pub async fn create_without(
        &self,
        umask: u16,
        dir: Ino,
        name: &Name,
        tag: u32,
    ) -> Outcome<(Ino, Handle)> {
        let lock = Rc::new(Cell::new(Some(self.kernel.lock(dir).await)));
        let held = lock.clone();
        let made = self.request("create", (dir, name.clone()), async move |daemon, key| {
            let inode = NewInode { umask, ..new_inode(Kind::File, tag) };
            let access = Access { read: false, write: true, sync: false };
            if tag % 2 == 1
                && let Some(reserved) = daemon.client.reserve_file(dir)
            {
                daemon.kernel.drop_attr(dir);
                daemon.kernel.learn_name(key.clone(), None, None);
                drop(held.take());
                let handle = reserved.handle();
                let attr = daemon.client.create_reserved(reserved, dir, &key.1, inode, access);
                return Ok((attr.await?, handle.0));
            }
            let (attr, handle) = daemon.client.create(dir, &key.1, inode, access).await?;
            daemon.added(key, &attr);
            Ok((attr, handle.0))
        });
        made.await.map(|(attr, handle)| (self.history.identify(&attr), Handle(handle)))
    }

    pub async fn link(&self, ino: Ino, dir: Ino, name: &Name) -> Outcome<()> {
        let _lock = self.kernel.lock(dir).await;
        let dirs = self.guarded(&[dir]);
        self.request("link", (ino, (dir, name.clone())), async move |daemon, (ino, key)| {
            let link = async || daemon.client.link(ino, key.0, &key.1).await;
            let attr = daemon.if_allowed(&dirs, link).await?;
            daemon.added(key, &attr);
            Ok(())
        })
        .await
    }

    pub async fn remove(&self, dir: Ino, name: &Name, directory: bool) -> Outcome<()> {
        let _lock = self.kernel.lock(dir).await;
        let dirs = self.guarded(&[dir]);
        self.request(
            "remove",
            ((dir, name.clone()), directory),
            async move |daemon, (key, directory)| {
                let remove = async || {
                    daemon.client.remove(key.0, &key.1, directory, None, Caller::default()).await
                };
                daemon.if_allowed(&dirs, remove).await?;
                daemon.kernel.drop_attr(key.0);
                daemon.kernel.unlink(&key);
                Ok(())
            },
        )
        .await
    }

    /// Gives what was moved, and what had the new name before.
    pub async fn rename(
        &self,
        from: (Ino, &Name),
        to: (Ino, &Name),
        mode: RenameMode,
    ) -> Outcome<(Entry, Option<Entry>)> {
        let mut locks = Vec::new();
        if from.0 != to.0 {
            locks.push(self.renaming.enter(1).await);
            locks.push(self.kernel.lock(to.0).await);
        }
        locks.push(self.kernel.lock(from.0).await);
        let keys = ((from.0, from.1.clone()), (to.0, to.1.clone()), mode);
        let dirs = self.guarded(&[from.0, to.0]);
        self.request("rename", keys, async move |daemon, (from, to, mode)| {
            let (Daemon { client, kernel, .. }, old, new) =
                (&daemon, (from.0, &from.1), (to.0, &to.1));
            kernel.begin_rename(&from, &to);
            let rename =
                async || client.rename(old, new, mode, Default::default(), Caller::default()).await;
            let outcome = daemon.if_allowed(&dirs, rename).await.map(|it| (it.moved, it.other));
            let moves = outcome.ok().map(|(moved, other)| {
                let other = other.map(|other| other.ino);
                [from.0, to.0, moved.ino]
                    .into_iter()
                    .chain(other)
                    .for_each(|i| kernel.drop_attr(i));
                [other.filter(|_| mode == RenameMode::Exchange), Some(moved.ino)]
            });
            // Linux does nothing for two names of one inode.
            let is_no_op = outcome.is_ok_and(|(moved, other)| Some(moved) == other);
            kernel.end_rename(&from, &to, moves.filter(|_| !is_no_op));
            outcome
        })
        .await
    }

    pub async fn open(&self, ino: Ino, write: bool) -> Outcome<Handle> {
        let opened = self.request("open", (ino, write), async |daemon, (ino, write)| {
            Ok(daemon.client.open(ino, Access { read: !write, write, sync: false }).await?.1.0)
        });
        opened.await.map(Handle)
    }

    pub async fn read(&self, handle: Handle, offset: u64, len: u32) -> Outcome<Vec<u8>> {
        let read = self.request("read", (handle.0, offset, len), async move |daemon, _| {
            Ok(Contents(daemon.client.read(handle, offset, len).await?.concat()))
        });
        Ok(read.await?.0)
    }

    pub async fn write(&self, ino: Ino, handle: Handle, offset: u64, data: Bytes) -> Outcome<()> {
        self.modify("write", ino, (offset, data.len()), async move |client| {
            client.write(handle, offset, data).await
        })
        .await
    }

    /// Gives the offset that the data got.
    pub async fn append(&self, ino: Ino, handle: Handle, data: Bytes) -> Outcome<u64> {
        self.modify("append", ino, data.len(), async move |client| {
            client.append(handle, data).await
        })
        .await
    }

    /// The same as `baton-fuse` serves `O_APPEND`. It also gives the offset that the kernel took, unless the model
    /// does not know its size: before the first such call, and after a refresh that came with none.
    pub async fn append_at_end(
        &self,
        ino: Ino,
        handle: Handle,
        data: Bytes,
    ) -> Outcome<(u64, Option<u64>)> {
        let (kernel, len) = (self.kernel.clone(), data.len() as u64);
        self.modify("append", ino, len, async move |client| {
            let (supposed, refreshes) = (kernel.end(ino), kernel.refreshes());
            let offset = client.append(handle, data).await?;
            if supposed != Some(offset) {
                client.doubt_kernel(ino);
            }
            if client.has_appender_elsewhere(ino) {
                client.sync_own(handle).await?;
            }
            let start = supposed.filter(|_| client.is_append_overtaken(ino)).unwrap_or(offset);
            if kernel.refreshes() == refreshes {
                kernel.raise_end(ino, start + len);
            }
            Ok((offset, supposed))
        })
        .await
    }

    pub async fn punch(&self, ino: Ino, handle: Handle, from: u64, to: u64) -> Outcome<()> {
        self.modify("punch", ino, from..to, async move |client| {
            client.punch(handle, from, to).await
        })
        .await
    }

    /// Keeps the file's write token for good, as a call would that is stuck behind a starved reader.
    pub async fn hold_for_good(&self, ino: Ino) -> Outcome<()> {
        self.request("hold", ino, async |daemon, ino| {
            let hold = daemon.client.hold(ino).await?;
            daemon.host.spawn(async move {
                let _hold = hold;
                std::future::pending::<()>().await
            });
            Ok(())
        })
        .await
    }

    pub async fn truncate(&self, ino: Ino, size: u64) -> Outcome<()> {
        self.set_attr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await
    }

    pub async fn set_attr(&self, ino: Ino, set: SetAttr) -> Outcome<()> {
        self.modify("set attributes", ino, (set.size, set.gid), async move |client| {
            client.set_attr(ino, set).await.map(drop)
        })
        .await
    }

    /// What follows a directory's rename, or a `chown`. The modelled kernel has no use for the news.
    pub async fn announce(&self, ino: Ino, what: baton_wire::token::Lasting) -> Outcome<()> {
        self.modify("announce", ino, (), async move |client| {
            client.push(ino, what).await;
            Ok(())
        })
        .await
    }

    /// Sets the inode's one extended attribute.
    /// As after the write-back of a mapping that has outlived its descriptor.
    pub async fn purge_others(&self, ino: Ino) -> Outcome<()> {
        self.modify("purge", ino, (), async move |client| client.purge_others(ino).await).await
    }

    pub async fn set_xattr(&self, ino: Ino, value: Bytes) -> Outcome<()> {
        self.modify("set xattr", ino, value.clone(), async move |client| {
            client.set_xattr(ino, "user.note".into(), Some(value), XattrMode::Any).await
        })
        .await
    }

    /// Empty if it has never been set.
    pub async fn xattr(&self, ino: Ino) -> Outcome<Bytes> {
        Ok(self.xattrs(ino).await?.first().map_or(Bytes::new(), |all| all.1.clone()))
    }

    pub async fn xattrs(&self, ino: Ino) -> Outcome<Vec<(Bytes, Bytes)>> {
        self.request("xattr", ino, async |daemon, ino| {
            Ok(daemon.client.xattrs(ino).await?.to_vec())
        })
        .await
    }

    pub async fn read_link(&self, ino: Ino) -> Outcome<Bytes> {
        self.request("read link", ino, async |daemon, ino| daemon.client.readlink(ino).await).await
    }

    pub async fn sync(&self, handle: Handle) -> Outcome<()> {
        self.request("sync", handle.0, async move |daemon, _| {
            daemon.client.sync(handle, false).await
        })
        .await
    }

    /// Whether an append is refused if the kernel has taken this for the file's end.
    pub async fn refuses_end(&self, ino: Ino, end: u64) -> Outcome<bool> {
        let asked = self.request("refuses_end", (ino, end), async |daemon, (ino, end)| {
            daemon.client.may_have_missed_end(ino, end).await
        });
        asked.await
    }

    /// The handle stays open.
    pub async fn close_duplicate(&self, handle: Handle) -> Outcome<()> {
        let flushed = self.request("close", handle.0, async move |daemon, owner| {
            daemon.client.flush(handle, owner).await
        });
        flushed.await
    }

    /// Like Linux, it waits for the flush but not for the release. Locks that were taken with the
    /// handle's number as their owner go with it.
    pub async fn close(&self, handle: Handle) -> Outcome<()> {
        let (outcome, call) = (self.close_duplicate(handle).await, self.calls.enter(1).await);
        let Daemon { host, client, .. } = self.daemon();
        host.spawn(async move {
            let _call = call;
            client.release(handle).await;
        });
        outcome
    }

    /// Waits for the lock until a signal comes, after `patience`. With none, it does not queue, and no signal comes.
    pub async fn lock(&self, handle: Handle, lock: Lock, patience: Duration) -> Outcome<()> {
        let wait = !patience.is_zero();
        self.lock_until_signal(handle, lock, wait, wait.then_some(patience)).await
    }

    pub async fn lock_until_signal(
        &self,
        handle: Handle,
        lock: Lock,
        wait: bool,
        signal_after: Option<Duration>,
    ) -> Outcome<()> {
        let timer = signal_after.map(|delay| self.world.sleep(delay));
        let signal = async move {
            match timer {
                Some(timer) => timer.await,
                None => std::future::pending().await,
            }
        };
        self.request("lock", (handle.0, lock.mode, lock.start), async move |daemon, _| {
            daemon.client.lock(handle, lock, wait, signal).await
        })
        .await
    }

    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Outcome<Option<Lock>> {
        self.request("test lock", handle.0, async move |daemon, _| {
            daemon.client.test_lock(handle, lock).await
        })
        .await
    }

    /// Makes a file with this content, durably.
    pub async fn put(&self, dir: Ino, name: &Name, tag: u32, data: Bytes) -> Outcome<Ino> {
        let (ino, handle) = self.create(dir, name, tag).await?;
        let written = self.write(ino, handle, 0, data).await;
        written.and(self.close(handle).await).map(|()| ino)
    }

    /// Opens a file, reads all of it in one call, and closes it.
    pub async fn get(&self, ino: Ino) -> Outcome<Vec<u8>> {
        let handle = self.open(ino, false).await?;
        let data = self.read(handle, 0, u32::MAX).await;
        self.close(handle).await.and(data)
    }

    async fn modify<T: Debug + 'static>(
        &self,
        call: &'static str,
        ino: Ino,
        detail: impl Debug + Clone + 'static,
        work: impl AsyncFnOnce(Client) -> Outcome<T> + 'static,
    ) -> Outcome<T> {
        let _lock = self.kernel.lock(ino).await;
        self.request(call, (ino, detail), async move |daemon, _| {
            let outcome = work(daemon.client).await;
            daemon.kernel.drop_attr(ino);
            outcome
        })
        .await
    }

    async fn hit<T: Debug>(&self, call: impl Debug, value: T) -> Outcome<T> {
        tracing::debug!("{} {call:?} = {value:?}, from the kernel", self.actor);
        self.world.sleep(CACHE_HIT).await;
        Ok(value)
    }

    /// Runs `work` as a task of the daemon, and notes how long it took.
    async fn request<A: Debug + Clone + 'static, T: Debug + 'static>(
        &self,
        call: &'static str,
        arguments: A,
        work: impl AsyncFnOnce(Daemon, A) -> Outcome<T> + 'static,
    ) -> Outcome<T> {
        tracing::debug!("{} {call} {arguments:?} ...", self.actor);
        let (start, passed) = (self.world.now(), arguments.clone());
        let number = self.history.begin(self.actor, call, start);
        let (under_way, daemon) = (self.calls.enter(1).await, self.daemon());
        let outcome = self.world.run_on(&daemon.host.clone(), async move {
            let _under_way = under_way;
            if !daemon.mounted.get() {
                daemon.client.ready().await;
                daemon.mounted.set(true);
            }
            work(daemon, passed).await
        });
        let outcome = outcome.await.unwrap_or(Err(DISCONNECTED));
        tracing::debug!("{} {call} {arguments:?} = {outcome:?}", self.actor);
        self.history.end(number, self.world.now(), outcome.as_ref().err().copied());
        outcome
    }
}

/// Keeps a file's bytes out of the log.
struct Contents(Vec<u8>);

impl Debug for Contents {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}
