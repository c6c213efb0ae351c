//! A hidden directory through which we set, and read back, the size that the kernel has for a file.
//!
//! No notification sets a size, and a reply that carries one may be discarded without our knowing.
//! But a thread of ours can look the file up under a second name and ask what the kernel then
//! believes. The directory is in no listing, has a random name, and admits only our own user.
//!
//! The way to it leads through the mount point, which may be moved or covered, and through the root,
//! whose shard may be out of reach. So it is held open for good. That makes the mount busy, so if it is
//! to be unmounted, or has been detached, the door is held only while some file is open.

use std::{
    cell::Cell,
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use baton_host::{Host, Set};
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Name},
};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags};

use super::inode::{Permissions, blank};
use crate::kernel::{convert, device::Device, mount, pool::Pool, request::Node};

/// No shard has a number this high.
pub const DOOR: Ino = Ino(u64::MAX - 1);
const PEEK: &str = ".peek";
const HANDLE: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub struct Door {
    number: u64,
    name: String,
    path: PathBuf,
    threads: Pool,
    way: Arc<Mutex<Way>>,
    /// It has been asked for since it was last let go of, and again since the last look at that.
    is_wanted: Cell<bool>,
    is_in_use: Cell<bool>,
}

#[derive(Default)]
struct Way {
    /// The threads that are walking to the door, or to a directory.
    visitors: Set<u32>,
    held: Option<Arc<OwnedFd>>,
}

/// What the kernel believes of a file.
pub struct Seen {
    pub ino: Ino,
    pub permissions: Permissions,
    pub size: u64,
    pub links: u32,
    file: OwnedFd,
}

impl Door {
    pub fn new(host: &Host, mountpoint: &Path, device: Arc<Device>) -> Self {
        let number = host.random();
        let name = name_of(number);
        let (threads, path) = (Pool::new("fuse-door", device), mountpoint.join(&name));
        let (way, is_wanted, is_in_use) = Default::default();
        Self { path, name, number, threads, way, is_wanted, is_in_use }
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

    /// Whether the door is held, on a mount that is still attached somewhere.
    pub fn is_attached(&self) -> bool {
        let Some(door) = lock(&self.way).held.clone() else { return false };
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        rustix::fs::statx(&*door, "", flags, StatxFlags::empty())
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
        self.path.set_file_name(&self.name);
    }

    pub fn is_busy(&self) -> bool {
        self.threads.is_busy()
    }

    pub fn is_named(&self, dir: Ino, name: &Name) -> bool {
        dir == Ino::ROOT && name.0 == self.name.as_bytes()
    }

    pub fn attr() -> Attr {
        Attr { mode: 0o100, uid: rustix::process::geteuid().as_raw(), ..blank(DOOR, Kind::Dir) }
    }

    /// The file that a name behind the door stands for.
    pub fn file_named(name: &Name) -> Option<Ino> {
        str::from_utf8(&name.0).ok()?.split_once('.')?.0.parse().ok().map(Ino)
    }

    /// Has the kernel fetch the file's attributes, and gives what it believes afterwards. It waits
    /// for the file's reads if the size changes.
    pub fn knock(&self, ino: Ino) -> impl Future<Output = Option<Seen>> + 'static {
        self.look_up(ino, "")
    }

    /// Gives what the kernel believes, and never waits: we make it discard our reply.
    pub fn peek(&self, ino: Ino) -> impl Future<Output = Option<Seen>> + 'static {
        self.look_up(ino, PEEK)
    }

    pub fn is_peek(name: &Name) -> bool {
        name.0.ends_with(PEEK.as_bytes())
    }

    fn look_up(&self, ino: Ino, how: &'static str) -> impl Future<Output = Option<Seen>> + 'static {
        let (path, way) = (self.path.clone(), self.way.clone());
        let seen = self.threads.run(move |_| {
            let (door, thread) = (reach(&way, &path)?, this_thread());
            // Lookups of one name would wait for each other, so each thread has its own.
            let file =
                rustix::fs::openat(door, format!("{ino}.{thread}{how}"), HANDLE, Mode::empty());
            Seen::of(file.ok()?)
        });
        async move { seen.await? }
    }

    /// The same for a directory, which can have no second name, and so is visited under its own.
    pub fn visit(&self, path: PathBuf) -> impl Future<Output = Option<Seen>> + 'static {
        let way = self.way.clone();
        let seen = self.threads.run(move |_| {
            let fetch = || {
                let resolve = ResolveFlags::NO_SYMLINKS;
                let dir = rustix::fs::openat2(CWD, path, HANDLE, Mode::empty(), resolve).ok()?;
                let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
                rustix::fs::statx(&dir, "", flags, StatxFlags::BASIC_STATS).ok().map(|_| dir)
            };
            Seen::of(as_visitor(&way, fetch)?)
        });
        async move { seen.await? }
    }

    /// Looks a directory up under a hidden name in `parent`, and then again. True if the first found it.
    pub fn bring(&self, dir: Node, parent: PathBuf) -> impl Future<Output = bool> + 'static {
        let (way, name) = (self.way.clone(), format!("{}.{}", self.name, dir.0));
        let found = self.threads.run(move |_| {
            as_visitor(&way, || {
                // The whole path may be longer than one call takes.
                let root = rustix::fs::open("/", HANDLE, Mode::empty())?;
                let parent = parent.iter().try_fold(root, |dir, step| {
                    rustix::fs::openat2(dir, step, HANDLE, Mode::empty(), ResolveFlags::NO_SYMLINKS)
                })?;
                let look_up = || rustix::fs::openat(&parent, &name, HANDLE, Mode::empty());
                look_up().map(|_| drop(look_up()))
            })
        });
        async move { found.await == Some(Ok(())) }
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

fn reach(way: &Mutex<Way>, path: &Path) -> Option<Arc<OwnedFd>> {
    if let Some(door) = &lock(way).held {
        return Some(door.clone());
    }
    as_visitor(way, || {
        let door = rustix::fs::open(path, HANDLE, Mode::empty()).ok()?;
        Some(lock(way).held.insert(Arc::new(door)).clone())
    })
}

fn as_visitor<T>(way: &Mutex<Way>, walk: impl FnOnce() -> T) -> T {
    lock(way).visitors.insert(this_thread());
    let outcome = walk();
    lock(way).visitors.remove(&this_thread());
    outcome
}

fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get() as u32
}

fn lock(way: &Mutex<Way>) -> MutexGuard<'_, Way> {
    way.lock().unwrap_or_else(PoisonError::into_inner)
}

fn name_of(number: u64) -> String {
    format!(".baton-{number:016x}")
}
