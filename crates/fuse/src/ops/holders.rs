//! Telling the programs that have lost a lock from all the others.
//!
//! A lock on one file may guard any other, and most changes name no handle. All that a request says
//! is which thread makes it. The lock's own pid is no use, since `flock 9` has long exited. So a
//! caller has lost a lock if it, or an ancestor, has a descriptor through which a lost lock was
//! taken. `/proc` is asked only while some such descriptor exists.
//!
//! It may hide a process from us, as it hides `init` from a daemon that is not root. A hidden caller
//! is refused. So are the descendants of a hidden process that took one of the locks.

use std::{
    cell::RefCell,
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, mpsc},
    thread,
};

use baton_client::{Client, Handle};
use baton_host::Set;
use baton_wire::{Errno, Ino, timing::PATIENCE};
use futures::{FutureExt, channel::oneshot, future::LocalBoxFuture};

use super::{Filesystem, Result};
use crate::{
    dead_mounts::{Claim, DeadLocks, DeadMount, Estate},
    kernel::{
        convert,
        device::Device,
        pool::Pool,
        processes::{self, Descriptor},
        request::{Op, Request},
    },
};

const CLEARED_MAX: usize = 4096;

pub struct Holders {
    connection: u32,
    pub estate: Estate,
    /// What the estate has on record.
    noted: RefCell<Set<Claim>>,
    /// The locks of this node's dead mounts, for as long as anyone may believe in them.
    dead: RefCell<Vec<DeadLocks>>,
    /// It gives the mounts of those that nobody does.
    search: RefCell<Option<LocalBoxFuture<'static, Option<Vec<DeadMount>>>>>,
    /// Threads that have been found blameless with a handle. The next loss fences that handle.
    cleared: RefCell<Set<(Handle, u32)>>,
    inspectors: Pool,
    searchers: Pool,
}

impl Holders {
    /// `stack` has the connections at the mount point, from this mount's down.
    pub fn new(stack: &[u32], owner: u64, device: Arc<Device>) -> Self {
        let (connection, (search, cleared)) =
            (stack.first().map_or(0, |it| *it), Default::default());
        let estate = Estate::of(connection);
        Self {
            connection,
            noted: estate.claims().unwrap_or_default().into(),
            estate,
            dead: DeadLocks::all(stack, owner).into(),
            search,
            cleared,
            inspectors: Pool::new("fuse-inspect", device.clone()),
            searchers: Pool::at_most(1, "fuse-search", device),
        }
    }

    /// Call it before the program is told that it has a lock.
    pub(super) fn note_lock(&self, request: &Request) -> Result {
        let claim = Claim { ino: request.ino, hidden: processes::hidden_process(request.pid) };
        if !self.noted.borrow().contains(&claim) {
            self.estate.note(claim).map_err(|error| {
                tracing::error!(%error, "EIO: cannot record a lock under /run");
                Errno::IO
            })?;
            self.noted.borrow_mut().insert(claim);
        }
        Ok(())
    }

    /// Call it regularly, to forget the locks that nobody believes in any more.
    pub(super) fn review(&self, client: &Client) {
        self.forget_ended_locks(client);
        let (mut search, mut dead) = (self.search.borrow_mut(), self.dead.borrow_mut());
        if let Some(forsaken) = search.as_mut().and_then(FutureExt::now_or_never) {
            dead.retain(|locks| !forsaken.iter().flatten().any(|it| *it == locks.mount));
            *search = None;
        }
        if search.is_none() && !dead.is_empty() {
            let dead = dead.clone();
            *search = Some(Box::pin(self.searchers.run(move |_| {
                let forsaken = dead.iter().filter(|it| !it.are_believed_in()).map(|it| it.mount);
                forsaken.inspect(|mount| mount.forget()).collect()
            })));
        }
    }

    fn forget_ended_locks(&self, client: &Client) {
        self.noted.borrow_mut().retain(|claim| {
            let is_kept = client.may_seem_locked(claim.ino);
            if !is_kept {
                self.estate.forget(*claim);
            }
            is_kept
        });
    }

    /// Whether any program may believe that it has a lock, on this mount or on a dead one.
    pub fn are_any(&self, client: &Client) -> bool {
        self.forget_ended_locks(client);
        !self.noted.borrow().is_empty() || !self.dead.borrow().is_empty()
    }

    /// Whether a thread of ours may have a file of the mount open.
    pub fn is_inspecting(&self) -> bool {
        self.inspectors.is_busy()
    }
}

impl Filesystem {
    /// Fails if the caller has lost a lock, or if that cannot be told. `handle` has passed its check.
    pub(super) async fn check_caller(&self, request: &Request, handle: Option<Handle>) -> Result {
        let Holders { dead, cleared, .. } = &self.holders;
        let writer = handle.map(|handle| (handle, request.pid));
        if self.client.lost_locks().is_empty() && dead.borrow().is_empty()
            || writer.is_some_and(|writer| cleared.borrow().contains(&writer))
        {
            return Ok(());
        }
        Box::pin(self.inspect(request.pid)).await?;
        let mut cleared = cleared.borrow_mut();
        if cleared.len() >= CLEARED_MAX {
            cleared.clear();
        }
        cleared.extend(writer);
        Ok(())
    }

    async fn inspect(&self, caller: u32) -> Result {
        let files: Set<_> = self.client.lost_locks().values().copied().collect();
        let dead = self.holders.dead.borrow().clone();
        let mut hidden_takers: Set<_> = dead.iter().flat_map(DeadLocks::hidden_takers).collect();
        hidden_takers.extend(
            (self.holders.noted.borrow().iter())
                .filter_map(|claim| claim.hidden.filter(|_| files.contains(&claim.ino))),
        );
        let connection = self.holders.connection;
        let inspection = Inspection { connection, files, dead, hidden_takers };
        let (sender, verdict) = oneshot::channel();
        drop(self.holders.inspectors.run(move |_| {
            // Waking a task takes one of our descriptors, so that is left to this thread.
            let (found, finding) = mpsc::channel();
            let thread =
                thread::Builder::new().spawn(move || inspection.run(caller, found)).ok()?;
            let _ = sender.send(finding.recv().ok()?);
            thread.join().ok()
        }));
        let why = match self.host().timeout(PATIENCE, verdict).await {
            Ok(Ok(Ok(None))) => return Ok(()),
            Ok(Ok(Ok(Some(process)))) => {
                format!("process {process} has lost a lock, and not closed its file")
            }
            Ok(Ok(Err(error))) => {
                format!("cannot tell whether the caller has lost a lock: {error}")
            }
            _ => "cannot tell whether the caller has lost a lock".into(),
        };
        tracing::warn!(pid = caller, "EIO: {why}");
        Err(Errno::IO)
    }

    /// Serves what an [`Inspection`] does with its copy of a descriptor. `None` for any other request.
    pub(super) fn answer_inspection(&self, request: &Request, op: &Op) -> Option<Result> {
        let is_ours =
            || self.holders.is_inspecting() && request.is_from_process(std::process::id());
        match op {
            Op::TestLock(args) if is_ours() => {
                Some(match self.client.lost_locks().contains_key(&Handle(args.handle)) {
                    true => Err(Errno(libc::ENOLCK)),
                    false => self.answer(request, &convert::lock_out(None)),
                })
            }
            // It must not count as the `close` that reports a loss.
            Op::Flush(_) if is_ours() => Some(self.done(request)),
            _ => None,
        }
    }
}

struct Inspection {
    connection: u32,
    /// The files of this mount whose locks were lost.
    files: Set<Ino>,
    dead: Vec<DeadLocks>,
    hidden_takers: Set<u32>,
}

impl Inspection {
    /// Sends the process that has lost a lock, among the caller's and its ancestors. It needs a
    /// thread of its own, which it leaves with no descriptors.
    fn run(&self, caller: u32, verdict: mpsc::Sender<io::Result<Option<u32>>>) {
        // Closing a copy waits for the mount. So no child of ours may inherit one, and a dying
        // daemon's thread must not keep the connection open as it does.
        // SAFETY: the thread has used no descriptor.
        let is_apart = unsafe { processes::forget_descriptors() };
        // They are closed last, for that can need a lock that the caller has in the kernel.
        let mut copies = Vec::new();
        let mut has_lost_lock = |descriptor: &Descriptor| {
            let file = descriptor.file;
            if file.connection != self.connection || !self.files.contains(&file.ino) {
                return self.dead.iter().any(|locks| locks.include(descriptor));
            }
            // The file may have been opened since. Only a request on the descriptor names its handle.
            match is_apart.then(|| descriptor.duplicate()) {
                Some(Ok(Some(copy))) => {
                    let is_lost = is_lost(&copy);
                    copies.push(copy);
                    is_lost
                }
                Some(Ok(None)) => false,
                _ => true,
            }
        };
        let mut find = || {
            for (generation, process) in processes::lineage(caller)?.into_iter().enumerate() {
                let may_be_hidden = generation > 0 && !self.hidden_takers.contains(&process);
                let descriptors = match processes::descriptors(process) {
                    Err(error) if may_be_hidden && processes::is_refusal(&error) => continue,
                    descriptors => descriptors?,
                };
                if descriptors.iter().any(&mut has_lost_lock) {
                    return Ok(Some(process));
                }
            }
            Ok(None)
        };
        let _ = verdict.send(find());
    }
}

fn is_lost(file: &OwnedFd) -> bool {
    let l_type = libc::F_RDLCK as libc::c_short;
    let mut query = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the call only fills in the `flock`.
    let has_failed = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &mut query) } != 0;
    // An `O_PATH` descriptor can hold no lock.
    has_failed && io::Error::last_os_error().raw_os_error() != Some(libc::EBADF)
}
