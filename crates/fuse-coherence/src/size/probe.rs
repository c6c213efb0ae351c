//! A hidden directory through which we set, and read back, the size that the kernel has for a file.
//!
//! No notification sets a size, and a reply that carries one may be discarded without our knowing.
//! But a thread of ours can look the file up under a second name and ask what the kernel then
//! believes. The directory is in no listing, has a random name, and admits only our own user.
//!
//! The way to it leads through the mount point, which may be moved or covered, and through the root,
//! whose shard may be out of reach. So it is held open for good, and so is the root. That makes the mount busy, so
//! one that is to be unmounted is held through a copy that is attached nowhere. Where none can be made,
//! or once the mount has been detached, the door is held only while some file is open.

mod errands;

use std::{
    cell::Cell,
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

use baton_fuse_proto::{convert, request::Node};
use baton_fuse_sys::{
    device::Device,
    inodes, mount,
    pool::{Pool, Watched},
    shortage::{duplicate, outwait},
};
use baton_host::{Host, Map, Set};
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Name},
};
use futures::channel::oneshot;
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags, ResolveFlags, StatxFlags};

pub use self::errands::Errand;
use crate::inode::{Permissions, blank};

/// No shard has a number this high.
pub const DOOR: Ino = Ino(u64::MAX - 1);
const PEEK: &str = ".peek";
/// The name of the threads whose renames are for the kernel alone.
const HANDLE: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub struct Door {
    number: u64,
    name: String,
    mountpoint: PathBuf,
    threads: Pool,
    /// Reads wait for peeks, and knocks wait for reads, so a peek must not queue behind knocks.
    peekers: Pool,
    /// Any number of moves may be waiting for one directory's lock, and no knock must queue behind those.
    walkers: Pool,
    exchangers: Pool,
    /// These ask for attributes. Recalls wait for those that end lifetimes, which wait for no lock.
    fetchers: Pool,
    enders: Pool,
    /// These drop absences, and may then wait for the directory's lock. The limit on absences bounds them.
    droppers: Pool,
    way: Arc<Mutex<Way>>,
    /// It has been asked for since it was last let go of, and again since the last look at that.
    is_wanted: Cell<bool>,
    is_in_use: Cell<bool>,
}

#[derive(Default)]
struct Way {
    /// The threads that are walking to the door, or to a directory.
    visitors: Set<u32>,
    /// The threads that are knocking, and for which files.
    knockers: Map<u32, Ino>,
    /// The threads whose lookups are to move directories, and which.
    bringers: Map<u32, Node>,
    /// The threads that walk only to give a directory back its name.
    restorers: Set<u32>,
    /// The threads that are renaming for the kernel alone, and what their first names mean.
    exchangers: Map<u32, Node>,
    /// The threads that are asking for attributes: why, and of which inode.
    errands: Map<u32, (Errand, Arc<OwnedFd>)>,
    held: Option<Arc<Held>>,
    wants_copy: bool,
}

struct Held {
    root: OwnedFd,
    door: OwnedFd,
    /// The door once more, really open, as finding an inode by its id needs.
    anchor: Option<OwnedFd>,
    is_copy: bool,
}

/// What the kernel believes of a file.
pub struct Seen {
    pub ino: Ino,
    pub permissions: Permissions,
    pub size: u64,
    pub links: u32,
    pub file: OwnedFd,
}

impl Door {
    pub fn new(host: &Host, mountpoint: &Path, device: Arc<Device>) -> Self {
        Self::numbered(host.random(), mountpoint, device)
    }

    fn numbered(number: u64, mountpoint: &Path, device: Arc<Device>) -> Self {
        let name = name_of(number);
        let peekers = Pool::new("fuse-peek", device.clone());
        let walkers = Pool::new("fuse-walk", device.clone());
        let exchangers = Pool::new("baton-exchange", device.clone());
        let [fetchers, enders] = ["fuse-fetch", "fuse-end"]
            .map(|name| Pool::at_most(errands::THREADS_MAX, name, device.clone()));
        let droppers = Pool::at_most(usize::MAX, "fuse-absent", device.clone());
        let (threads, mountpoint) = (Pool::new("fuse-door", device), mountpoint.to_owned());
        let (way, is_wanted, is_in_use) = Default::default();
        Self {
            mountpoint,
            name,
            number,
            threads,
            peekers,
            walkers,
            exchangers,
            fetchers,
            enders,
            droppers,
            way,
            is_wanted,
            is_in_use,
        }
    }

    pub fn is_thread(&self, thread: u32) -> bool {
        lock(&self.way).visitors.contains(&thread)
    }

    /// Starts opening the door, unless it is held open already.
    pub fn hold(&self) {
        self.is_in_use.set(true);
        if !self.is_wanted.replace(true) {
            drop(self.knock(Ino::default()));
        }
    }

    /// Call it before the door is first opened.
    pub fn allow_umount(&self) {
        lock(&self.way).wants_copy = true;
    }

    pub fn is_held(&self) -> bool {
        lock(&self.way).held.is_some()
    }

    /// Whether the door is held in a way that does not make the mount busy.
    pub fn is_held_aside(&self) -> bool {
        lock(&self.way).held.as_ref().is_some_and(|held| held.is_copy)
    }

    /// Whether the door is held, on a mount that is still attached somewhere.
    pub fn is_attached(&self) -> bool {
        let Some(held) = lock(&self.way).held.clone() else { return false };
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        rustix::fs::statx(&held.door, "", flags, StatxFlags::empty())
            .is_ok_and(|it| mount::is_attached(it.stx_dev_major, it.stx_dev_minor))
    }

    /// Call it regularly. While the door is held, the mount is busy.
    pub fn let_go_if_idle(&self) {
        let mut way = lock(&self.way);
        if !self.is_in_use.take() {
            way.held = None;
        }
        self.is_wanted.set(way.held.is_some() || !way.visitors.is_empty());
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// The kernel keeps the door for good, under the name that the first daemon gave it.
    pub fn rename(&mut self, number: u64) {
        (self.number, self.name) = (number, name_of(number));
    }

    pub fn is_busy(&self) -> bool {
        [
            &self.threads,
            &self.peekers,
            &self.walkers,
            &self.exchangers,
            &self.fetchers,
            &self.enders,
            &self.droppers,
        ]
        .into_iter()
        .any(Pool::is_busy)
    }

    pub fn is_named(&self, dir: Ino, name: &Name) -> bool {
        dir == Ino::ROOT && name.0 == self.name.as_bytes()
    }

    /// The gate is named by it, which takes the right to read.
    pub fn attr() -> Attr {
        Attr { mode: 0o500, uid: rustix::process::geteuid().as_raw(), ..blank(DOOR, Kind::Dir) }
    }

    /// The file that a name behind the door stands for.
    pub fn file_named(name: &Name) -> Option<Ino> {
        str::from_utf8(&name.0).ok()?.split_once('.')?.0.parse().ok().map(Ino)
    }

    /// Has the kernel fetch the file's attributes, and gives what it believes afterwards. It waits
    /// for the file's reads if the size changes.
    pub fn knock(&self, ino: Ino) -> impl Future<Output = Option<Seen>> + 'static {
        self.run(&self.threads, move |held, way| {
            lock(way).knockers.insert(this_thread(), ino);
            let seen = held.look_up(ino, "");
            lock(way).knockers.remove(&this_thread());
            seen
        })
    }

    /// The threads of the file's knocks that have begun and not ended.
    pub fn knockers(&self, ino: Ino) -> Vec<u32> {
        let way = lock(&self.way);
        way.knockers.iter().filter(|(_, file)| **file == ino).map(|(thread, _)| *thread).collect()
    }

    /// Gives what the kernel believes, and never waits: we make it discard our reply.
    pub fn peek(&self, ino: Ino) -> impl Future<Output = Option<Seen>> + 'static {
        let (sender, seen) = oneshot::channel();
        drop(self.run(&self.peekers, move |held, _| {
            // Most are given up as soon as their knock returns, and those would come faster than they can be made.
            let seen = (!sender.is_canceled()).then(|| held.look_up(ino, PEEK))??;
            sender.send(seen).ok()
        }));
        async move { seen.await.ok() }
    }

    /// Ends once a request of our own has been through the kernel's queue. It waits for no file. All earlier lookups,
    /// releases, reads of pages and write-backs have then been begun. Other calls may still be waiting for their turn.
    pub fn pass_queue(&self) -> impl Future<Output = Option<Seen>> + 'static {
        self.run(&self.peekers, |held, _| held.look_up(Ino::default(), ""))
    }

    /// Runs a job that needs the door's descriptor.
    pub fn lend<T: Send + 'static>(
        &self,
        job: impl FnOnce(BorrowedFd) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + 'static {
        self.run(&self.peekers, move |held, _| Some(job(held.door.as_fd())))
    }

    /// The same for one that needs a file's, which is for its path only.
    pub async fn lend_file<T: Send + 'static>(
        &self,
        ino: Ino,
        job: impl FnOnce(BorrowedFd) -> T + Send + 'static,
    ) -> Option<T> {
        let seen = self.peek(ino).await?;
        self.lend(move |_| job(seen.file.as_fd())).await
    }

    pub fn is_peek(name: &Name) -> bool {
        name.0.ends_with(PEEK.as_bytes())
    }

    /// The same for a directory, which can have no second name, and so is visited under its own.
    pub fn visit(&self, path: PathBuf) -> impl Future<Output = Option<Seen>> + 'static {
        self.run(&self.threads, move |held, way| {
            let fetch = || {
                let dir = held.walk(&path)?;
                let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
                rustix::fs::statx(&dir, "", flags, StatxFlags::BASIC_STATS).ok().map(|_| dir)
            };
            Seen::of(as_visitor(way, fetch)?)
        })
    }

    /// The same for an id to which no path need lead.
    pub fn visit_id(&self, node: Node) -> impl Future<Output = Option<Seen>> + 'static {
        self.run(&self.threads, move |held, way| {
            let inode = inodes::open(held.anchor.as_ref()?.as_fd(), node)?;
            as_visitor(way, || inodes::refetch(inode.as_fd())).ok()?;
            Seen::of(inode)
        })
    }

    /// Walks to a path below the root. True if anything was found there.
    pub fn look_up(&self, path: PathBuf) -> (Watched, impl Future<Output = bool> + 'static) {
        self.run_watched(&self.walkers, move |held, way| {
            lock(way).restorers.insert(this_thread());
            let found = as_visitor(way, || held.walk(&path));
            lock(way).restorers.remove(&this_thread());
            found.map(drop)
        })
    }

    pub fn is_restorer(&self, thread: u32) -> bool {
        lock(&self.way).restorers.contains(&thread)
    }

    /// Looks a directory up in `parent`, and gives whether it was found. Without a name it uses a hidden one,
    /// which a second lookup takes away again.
    pub fn bring(
        &self,
        dir: Node,
        parent: PathBuf,
        name: Option<Name>,
    ) -> (Watched, impl Future<Output = bool> + 'static) {
        let hidden = format!("{}.{}", self.name, dir.0);
        self.run_watched(&self.walkers, move |held, way| {
            as_visitor(way, || {
                let parent = held.walk(&parent)?;
                let look_up = |name| open_at(&parent, name).ok();
                lock(way).bringers.insert(this_thread(), dir);
                let found = look_up(name.as_ref().map_or(hidden.as_bytes(), |it| &it.0));
                lock(way).bringers.remove(&this_thread());
                found.map(|_| drop(name.is_none().then(|| look_up(hidden.as_bytes()))))
            })
        })
    }

    pub fn is_bringer(&self, thread: u32) -> bool {
        lock(&self.way).bringers.contains_key(&thread)
    }

    pub fn is_bringing(&self, thread: u32, dir: Node) -> bool {
        lock(&self.way).bringers.get(&thread) == Some(&dir)
    }

    /// Renames for the kernel alone. Each name is given with its directory's path, and the first means `dir`.
    pub fn rename_alone(
        &self,
        dir: Node,
        [from, to]: [(PathBuf, Name); 2],
        how: RenameFlags,
    ) -> (Watched, impl Future<Output = bool> + 'static) {
        let mountpoint = self.mountpoint.clone();
        self.run_watched(&self.exchangers, move |held, way| {
            let (old, new) = as_visitor(way, || held.walk(&from.0).zip(held.walk(&to.0)))?;
            let exchange = || {
                lock(way).exchangers.insert(this_thread(), dir);
                let outcome = rustix::fs::renameat_with(&old, &*from.1.0, &new, &*to.1.0, how);
                lock(way).exchangers.remove(&this_thread());
                outcome
            };
            match as_visitor(way, exchange) {
                // The kernel renames nothing that is a mount point in the caller's namespace.
                Err(rustix::io::Errno::BUSY) => {
                    mount::without(&mountpoint, || as_visitor(way, exchange))?.ok()
                }
                outcome => outcome.ok(),
            }
        })
    }

    pub fn renamed_by(&self, thread: u32) -> Option<Node> {
        lock(&self.way).exchangers.get(&thread).copied()
    }

    /// Looks for a hidden name in the directory at `path`, which takes a share of its lock. True if that
    /// was `dir`. The thread first leaves its status file in `status`, which shows whether it is held up.
    pub fn share_lock(
        &self,
        dir: Node,
        path: PathBuf,
        status: Arc<OnceLock<File>>,
    ) -> impl Future<Output = bool> + 'static {
        let name = self.name_to_try(dir);
        let outcome = self.run(&self.threads, move |held, way| {
            let _ = File::open("/proc/thread-self/status").map(|file| status.set(file));
            // Lookups of one name wait for each other, which would look like waiting for the lock.
            let name = format!("{name}{}", this_thread());
            as_visitor(way, || open_at(held.walk(&path)?, &name).err().map(|error| error.kind()))
        });
        async move { outcome.await == Some(io::ErrorKind::AlreadyExists) }
    }

    /// Whether this lookup is that of [`Self::share_lock`]. It is to be refused with `EEXIST`.
    pub fn is_trying(&self, dir: Node, name: &Name) -> bool {
        name.0.starts_with(self.name.as_bytes())
            && name.0.starts_with(self.name_to_try(dir).as_bytes())
    }

    fn name_to_try(&self, dir: Node) -> String {
        format!("{}-{}-", self.name, dir.0)
    }

    /// Starts the job on one of these threads, which first opens the door if it is not held.
    fn run<T: Send + 'static>(
        &self,
        threads: &Pool,
        job: impl FnOnce(&Held, &Mutex<Way>) -> Option<T> + Send + 'static,
    ) -> impl Future<Output = Option<T>> + 'static {
        let (way, path) = (self.way.clone(), self.mountpoint.join(&self.name));
        let outcome = threads.run(move |_| job(&*reach(&way, &path)?, &way));
        async move { outcome.await? }
    }

    /// The same for a job that a mover waits for. Gives whether it has succeeded.
    fn run_watched(
        &self,
        threads: &Pool,
        job: impl FnOnce(&Held, &Mutex<Way>) -> Option<()> + Send + 'static,
    ) -> (Watched, impl Future<Output = bool> + 'static) {
        let (way, path) = (self.way.clone(), self.mountpoint.join(&self.name));
        let (watched, outcome) = threads.run_watched(move |_| job(&*reach(&way, &path)?, &way));
        (watched, async move { outcome.await.flatten().is_some() })
    }

    /// The directory that such a name stands for.
    pub fn directory_named(&self, name: &Name) -> Option<Node> {
        let id = name.0.strip_prefix(self.name.as_bytes())?.strip_prefix(b".")?;
        str::from_utf8(id).ok()?.parse().ok().map(Node)
    }

    /// Ends once the call that has the file locked now has let go of it.
    pub fn pass_lock(&self, Seen { file, .. }: Seen) -> impl Future<Output = Option<()>> + 'static {
        // The kernel takes the lock, checks nothing in this namespace, and asks us. We refuse.
        self.threads.run(move |_| {
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let _ = rustix::fs::removexattr(path, "system.baton");
        })
    }
}

impl Seen {
    fn of(file: OwnedFd) -> Option<Self> {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        let status = rustix::fs::statx(&file, "", flags, StatxFlags::BASIC_STATS).ok()?;
        let mode = convert::permissions(status.stx_mode.into());
        let (ino, size, links) = (Ino(status.stx_ino), status.stx_size, status.stx_nlink);
        Some(Self {
            ino,
            permissions: Permissions(mode, status.stx_uid, status.stx_gid),
            size,
            links,
            file,
        })
    }
}

impl Held {
    fn look_up(&self, ino: Ino, how: &str) -> Option<Seen> {
        // Lookups of one name would wait for each other, so each thread has its own.
        let name = format!("{ino}.{}{how}", this_thread());
        Seen::of(open_at(&self.door, &name).ok()?)
    }

    /// Opens a path below the root. The whole of it may be longer than one call takes.
    fn walk(&self, path: &Path) -> Option<OwnedFd> {
        path.iter().try_fold(duplicate(&self.root).ok()?, |dir, name| step(dir.as_fd(), name))
    }
}

fn open_at(dir: impl AsFd, name: impl rustix::path::Arg + Copy) -> io::Result<OwnedFd> {
    outwait(|| rustix::fs::openat(&dir, name, HANDLE, Mode::empty()))
}

fn step(dir: BorrowedFd, name: impl rustix::path::Arg + Copy) -> Option<OwnedFd> {
    outwait(|| rustix::fs::openat2(dir, name, HANDLE, Mode::empty(), ResolveFlags::NO_SYMLINKS))
        .ok()
}

fn reach(way: &Mutex<Way>, door: &Path) -> Option<Arc<Held>> {
    if let Some(held) = &lock(way).held {
        return Some(held.clone());
    }
    as_visitor(way, || {
        let root =
            rustix::fs::open(door.parent()?, HANDLE - OFlags::NOFOLLOW, Mode::empty()).ok()?;
        let wants_copy = lock(way).wants_copy;
        let copy = wants_copy.then(|| mount::detached_copy(&root)).flatten();
        let (is_copy, root) = (copy.is_some(), copy.unwrap_or(root));
        let door = rustix::fs::openat(&root, door.file_name()?, HANDLE, Mode::empty()).ok()?;
        // A copy has no other mounts on it, so a walk reaches the directories that those cover.
        let root = (!is_copy).then(|| mount::detached_copy(&root)).flatten().unwrap_or(root);
        let anchor = errands::anchor(&door);
        Some(lock(way).held.insert(Arc::new(Held { root, door, anchor, is_copy })).clone())
    })
}

fn as_visitor<T>(way: &Mutex<Way>, walk: impl FnOnce() -> T) -> T {
    lock(way).visitors.insert(this_thread());
    let outcome = walk();
    lock(way).visitors.remove(&this_thread());
    outcome
}

pub(crate) fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get() as u32
}

fn lock(way: &Mutex<Way>) -> MutexGuard<'_, Way> {
    way.lock().unwrap_or_else(PoisonError::into_inner)
}

fn name_of(number: u64) -> String {
    format!(".baton-{number:016x}")
}

#[cfg(test)]
mod tests;
