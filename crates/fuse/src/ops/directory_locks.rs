//! `flock` on a directory, which the kernel grants without asking.
//!
//! Of the mounts that have a directory open, only one has the *turn*: a lock on it in the log. Each of
//! the others keeps a *stand-in*, an `flock` of the daemon's own, until a program waits for that.

use std::{
    cell::{Cell, RefCell},
    fs,
    future::pending,
    os::fd::OwnedFd,
    rc::Rc,
    time::Duration,
};

use baton_client::Handle;
use baton_fuse_coherence::OpenFlags;
use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::caller;
use baton_host::{Gate, Map};
use baton_wire::{
    Ino,
    fs::{Lock, LockFamily, LockMode},
};
use rustix::fs::{FlockOperation, Mode, OFlags};

use super::{Filesystem, Result};

/// A program has this long to lock a directory that it has opened, before the turn may pass on.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const TURN: Lock = Lock {
    family: LockFamily::Flock,
    owner: 1,
    pid: 0,
    mode: LockMode::Exclusive,
    start: 0,
    end: u64::MAX,
};
const NO_TURN: Lock = Lock { mode: LockMode::Unlock, ..TURN };
/// Shows the mount with the turn that another has the directory open.
const INTEREST: Lock = Lock { family: LockFamily::Range, mode: LockMode::Shared, ..TURN };

#[derive(Default)]
pub(super) struct DirectoryLocks {
    handles: RefCell<Map<u64, Ino>>,
    directories: RefCell<Map<Ino, Rc<Directory>>>,
}

struct Directory {
    openers: Cell<usize>,
    is_tended: Cell<bool>,
    changing: Gate,
}

impl Filesystem {
    pub(super) async fn guard_directory(self: &Rc<Self>, request: &Request, opened: u64) -> Result {
        if caller::is_from_process(request, std::process::id()) {
            return Ok(());
        }
        let (ino, node) = (request.ino, request.node);
        let new = || {
            Directory { openers: 0.into(), is_tended: false.into(), changing: Gate::new(1) }.into()
        };
        let dir =
            self.directory_locks.directories.borrow_mut().entry(ino).or_insert_with(new).clone();
        let _changing = dir.changing.enter(1).await;
        if !dir.is_tended.get() {
            let (_, handle) = self.client.open_unread(ino, OpenFlags::new(0, 0).access()).await?;
            let mut stand_in = None;
            if self.client.lock(handle, TURN, false, pending()).await.is_err() {
                self.client.lock(handle, INTEREST, false, pending()).await?;
                // A mount that only lists the directory passes the turn on meanwhile.
                if self
                    .client
                    .lock(handle, TURN, true, self.host().sleep(3 * LOOK_EVERY))
                    .await
                    .is_err()
                {
                    stand_in = self.stand_in_at(node).await;
                }
            }
            dir.is_tended.set(true);
            self.host().spawn(self.clone().tend_directory(dir.clone(), node, handle, stand_in));
        }
        dir.openers.update(|it| it + 1);
        self.directory_locks.handles.borrow_mut().insert(opened, ino);
        Ok(())
    }

    pub(super) fn leave_directory(&self, opened: u64) {
        if let Some(ino) = self.directory_locks.handles.borrow_mut().remove(&opened) {
            self.directory_locks.directories.borrow()[&ino].openers.update(|it| it - 1);
        }
    }

    async fn tend_directory(
        self: Rc<Self>,
        dir: Rc<Directory>,
        node: Node,
        handle: Handle,
        mut stand_in: Option<OwnedFd>,
    ) {
        let file = format!(" 00:{:02x}:{} ", self.holders.connection, self.caches.ino_of(node).0);
        let is_awaited = || {
            let locks = fs::read_to_string("/proc/locks").unwrap_or_default();
            locks.lines().any(|lock| lock.contains("->") && lock.contains(&file))
        };
        loop {
            self.host().sleep(LOOK_EVERY).await;
            let _changing = dir.changing.enter(1).await;
            if dir.openers.get() == 0 {
                self.lookers.run(move |_| drop(stand_in)).await;
                self.client.release(handle).await;
                return dir.is_tended.set(false);
            }
            let rival =
                self.client.test_lock(handle, Lock { mode: LockMode::Exclusive, ..INTEREST }).await;
            if stand_in.is_none() && rival != Ok(None) {
                stand_in = self.stand_in_at(node).await;
                if stand_in.is_some()
                    && self.client.lock(handle, INTEREST, false, pending()).await.is_ok()
                {
                    let _ = self.client.lock(handle, NO_TURN, false, pending()).await;
                }
            } else if stand_in.is_some()
                && (rival == Ok(None) || is_awaited())
                && self.client.lock(handle, TURN, false, pending()).await.is_ok()
            {
                let stand_in = stand_in.take();
                self.lookers.run(move |_| drop(stand_in)).await;
            }
        }
    }

    /// `None` if a program here has the lock.
    async fn stand_in_at(&self, node: Node) -> Option<OwnedFd> {
        let seen = self.caches.door.visit_id(node).await?;
        let lock = move || {
            let dir = rustix::fs::openat(&seen.file, ".", OFlags::CLOEXEC, Mode::empty())?;
            rustix::fs::flock(&dir, FlockOperation::NonBlockingLockExclusive).map(|()| dir)
        };
        self.lookers.run(move |_| lock().ok()).await?
    }
}
