//! Telling the programs that have lost a lock from all the others.
//!
//! A lock on one file may guard any other, and most changes name no handle. All that a request says
//! is which thread makes it. The lock's own pid is no use, since `flock 9` has long exited. So a
//! caller has lost a lock if it, or an ancestor, has a descriptor through which a lost lock was
//! taken. `/proc` is asked only while some such descriptor exists.
//!
//! An orphan has lost its ancestors, so each lock is noted with the job that takes it. An orphan that
//! may descend from that job (see `descent`) is refused for as long as the job's descriptor is open.
//! So is one that may descend from any other process that had the descriptor when the lock was lost.
//!
//! `/proc` may hide a process from us, as it hides `init` from a daemon that is not root. A hidden
//! caller is refused. So are the descendants of a hidden process that may belong to such a job.
//!
//! A lock guards reads too, so such a caller may not read, list or examine any file either. But there a mere
//! doubt about descent is no bar: on some nodes that is every new program, and none could read at all.

mod inspection;
mod mappers;

use std::{
    cell::RefCell,
    io,
    sync::{Arc, mpsc},
    thread,
};

use baton_client::{Client, Handle};
use baton_fuse_proto::{
    convert,
    request::{Op, Request},
};
use baton_fuse_sys::{
    caller,
    device::Device,
    mount,
    pool::Pool,
    processes::{self, FileId, Process},
};
use baton_host::{Map, Set};
use baton_wire::{Errno, Ino, timing::PATIENCE};
use futures::{FutureExt, channel::oneshot, future::LocalBoxFuture};
use rustix::process::geteuid;

use self::inspection::{LostLocks, Purpose};
use crate::ops::{Filesystem, Result};
use crate::{
    dead_mounts::{Claim, DeadLocks, DeadMount, Estate, Owner},
    descent::{self, Group},
};

const CLEARED_MAX: usize = 4096;

/// How many sessions have ended, how many handles have lost a lock, and how many dead mounts have any.
/// Only the first makes the others grow.
type Edition = (u64, usize, usize);

pub struct Holders {
    pub(in crate::ops) connection: u32,
    pub estate: Estate,
    /// The node and this mount's incarnation, by which the estate is found once it is unmounted.
    signature: Option<(Owner, u64)>,
    /// What the estate has on record, by handle.
    noted: RefCell<Map<u64, Vec<Claim>>>,
    /// The locks of this node's dead mounts, for as long as anyone may believe in them.
    dead: RefCell<Vec<DeadLocks>>,
    /// It gives the mounts of those that nobody does.
    search: RefCell<Option<LocalBoxFuture<'static, Option<Vec<DeadMount>>>>>,
    /// Threads that have been found blameless with a handle. The next loss fences that handle.
    cleared: RefCell<Set<(Handle, u32)>>,
    /// The jobs of the processes that have locked through a handle which they did not open.
    jobs: RefCell<Map<(u64, Process), Process>>,
    /// The processes of the threads that have asked for locks, by each one's number and identity.
    takers: RefCell<Map<(u32, u64), Process>>,
    lost: RefCell<Option<(Edition, Arc<LostLocks>)>>,
    /// Threads that have been found free to read, each with its identity and the number of sessions that had ended.
    readers: RefCell<Set<(u32, u64, Purpose, u64)>>,
    inspectors: Pool,
    searchers: Pool,
}

impl Holders {
    /// `stack` has the connections at the mount point, from this mount's down.
    pub fn new(stack: &[u32], owner: Owner, device: Arc<Device>) -> Self {
        let (connection, (search, cleared, jobs, lost, readers)) =
            (stack.first().map_or(0, |it| *it), Default::default());
        let estate = Estate::of(connection);
        let mut noted = Map::<_, Vec<_>>::default();
        estate.claims().0.into_iter().for_each(|it| noted.entry(it.handle).or_default().push(it));
        let holders = Self {
            connection,
            signature: mount::incarnation(connection).map(|id| (owner, id)),
            noted: noted.into(),
            estate,
            dead: DeadLocks::all(stack, owner).into(),
            search,
            cleared,
            jobs,
            takers: RefCell::default(),
            lost,
            readers,
            inspectors: Pool::new("fuse-inspect", device.clone()),
            searchers: Pool::at_most(1, "fuse-search", device),
        };
        let _a_lock_will_report_it = holders.sign();
        holders.estate.births().into_iter().for_each(descent::keep_in);
        drop(holders.save_births());
        holders
    }

    pub fn save_births(&self) -> impl Future {
        self.searchers.run(|_| descent::catch_up())
    }

    fn sign(&self) -> io::Result<()> {
        let (owner, id) = self.signature.ok_or(io::Error::other("/sys is not mounted"))?;
        self.estate.sign(owner, id)
    }

    /// The group is noted now, since the job's first process may end before its workers.
    fn claim(&self, ino: Ino, handle: u64, job: Process) -> Claim {
        let noted = self.noted.borrow();
        let earlier = noted.get(&handle).into_iter().flatten().find(|it| it.job == Some(job));
        earlier.copied().unwrap_or_else(|| {
            let group =
                if descent::knows_creators() { Group::default() } else { Group::of(job.pid) };
            Claim { ino, handle, job: Some(job), group }
        })
    }

    /// Call it before the program is told that it has a lock.
    pub(in crate::ops) fn note(&self, claim: Claim) -> Result {
        let mut noted = self.noted.borrow_mut();
        let claims = noted.entry(claim.handle).or_default();
        if claims.contains(&claim) {
            return Ok(());
        }
        // Root's dead mount stays in place, and so is found even with no record.
        let is_findable = || if geteuid().is_root() { Ok(()) } else { self.sign() };
        self.estate.note(claim).and_then(|()| is_findable()).map_err(|error| {
            tracing::error!(%error, "EIO: cannot record a lock");
            Errno::IO
        })?;
        claims.push(claim);
        Ok(())
    }

    /// Call it regularly, to forget the dead mounts' locks that nobody believes in any more.
    pub(in crate::ops) fn review(&self) {
        let _a_lock_will_report_it = self.sign();
        let (mut search, mut dead) = (self.search.borrow_mut(), self.dead.borrow_mut());
        if let Some(forsaken) = search.as_mut().and_then(FutureExt::now_or_never) {
            dead.retain(|locks| !forsaken.iter().flatten().any(|it| *it == locks.mount));
            *search = None;
            if dead.is_empty() {
                tracing::info!("nobody believes in a dead mount's locks any more");
            }
        }
        if search.is_none() && !dead.is_empty() {
            let dead = dead.clone();
            *search = Some(Box::pin(self.searchers.run(move |_| {
                descent::catch_up();
                let forsaken = dead.iter().filter(|it| !it.are_believed_in()).map(|it| it.mount);
                forsaken.inspect(|mount| mount.forget()).collect()
            })));
        }
    }

    pub(in crate::ops) fn forget_ended_locks(
        &self,
        client: &Client,
        is_open: impl Fn(u64) -> bool,
    ) {
        self.noted.borrow_mut().retain(|handle, claims| {
            let is_kept =
                is_open(*handle) && claims.iter().any(|it| client.may_seem_locked(it.ino));
            if !is_kept {
                claims.iter().for_each(|claim| self.estate.forget(*claim));
            }
            is_kept
        });
    }

    /// Whether any program may believe that it has a lock, on this mount or on a dead one.
    pub fn are_any(&self, client: &Client) -> bool {
        self.forget_ended_locks(client, |_| true);
        !self.noted.borrow().is_empty() || !self.dead.borrow().is_empty()
    }

    /// Whether a thread of ours may have a file of the mount open.
    pub fn is_inspecting(&self) -> bool {
        self.inspectors.is_busy()
    }
}

impl Filesystem {
    /// Finds the job that asks for a lock. That comes first, so that the lock is never held without
    /// a claim.
    pub(in crate::ops) async fn stake_claim(
        &self,
        request: &Request,
        handle: u64,
    ) -> Result<Claim> {
        let (ino, Holders { connection, jobs, inspectors, .. }) = (request.ino, &self.holders);
        let opener = self.files.borrow().get(&handle).ok_or(Errno::BADF)?.opener;
        if !processes::is_visible(request.pid) {
            return Ok(Claim { ino, handle, job: None, group: Group::default() });
        }
        let unknown = |error: io::Error| {
            tracing::warn!(%error, pid = request.pid, "EIO: cannot tell whose lock this would be");
            Errno::IO
        };
        let taker = self.taker(request.pid).await.map_err(unknown)?;
        if opener == request.pid || processes::has_thread(taker.pid, opener) {
            return Ok(self.holders.claim(ino, handle, taker));
        }
        if let Some(job) = jobs.borrow().get(&(handle, taker)) {
            return Ok(self.holders.claim(ino, handle, *job));
        }
        // Only the taker is sure to be waiting for us. A look at any other process can block.
        let file = FileId { connection: *connection, ino };
        let search = inspectors.run(move |_| find_job(taker, opener, file));
        let job = self.host().timeout(PATIENCE, search).await.ok().flatten();
        let job = job.ok_or(io::ErrorKind::TimedOut.into()).map_err(unknown)?;
        let mut jobs = jobs.borrow_mut();
        if jobs.len() >= CLEARED_MAX {
            jobs.clear();
        }
        jobs.insert((handle, taker), job);
        Ok(self.holders.claim(ino, handle, job))
    }

    /// The process of a thread that asks for a lock. Finding it costs more than a lock under a token does.
    async fn taker(&self, thread: u32) -> io::Result<Process> {
        let key = processes::identity_of(thread).map(|identity| (thread, identity));
        if let Some(taker) = key.and_then(|key| self.holders.takers.borrow().get(&key).copied()) {
            return Ok(taker);
        }
        let find = async || processes::process_of(thread).and_then(Process::find);
        let taker = baton_fuse_sys::shortage::outwait_as_task(self.host(), find).await?;
        let mut takers = self.holders.takers.borrow_mut();
        if takers.len() >= CLEARED_MAX {
            takers.clear();
        }
        takers.extend(key.map(|key| (key, taker)));
        Ok(taker)
    }

    /// Fails if the caller has lost a lock, or if that cannot be told. `handle` has passed its check.
    pub(in crate::ops) async fn check_caller(
        &self,
        request: &Request,
        handle: Option<Handle>,
    ) -> Result {
        let cleared = &self.holders.cleared;
        let writer = handle.map(|handle| (handle, request.pid));
        if !self.has_lost_locks() || writer.is_some_and(|writer| cleared.borrow().contains(&writer))
        {
            return Ok(());
        }
        Box::pin(self.inspect(request.pid, Purpose::Change)).await?;
        let mut cleared = cleared.borrow_mut();
        if cleared.len() >= CLEARED_MAX {
            cleared.clear();
        }
        cleared.extend(writer);
        Ok(())
    }

    /// The same for a look at a file's bytes, or else at names and attributes. Call it after the mount has learnt of any
    /// change to those, since by then it knows of the locks that were lost before. A caller outside our pid
    /// namespace is kept only from the files whose locks were lost.
    pub(in crate::ops) async fn check_reader(&self, file: Option<Ino>, thread: u32) -> Result {
        while self.has_lost_locks() && !processes::has_thread(std::process::id(), thread) {
            let (purpose, ended) =
                (self.lost_locks().purpose_of_reading(file), self.client.sessions_ended());
            let is_visible = processes::is_visible(thread);
            let reader = is_visible.then(|| processes::identity_of(thread)).flatten();
            let (reader, cleared) =
                (reader.map(|it| (thread, it, purpose, ended)), &self.holders.readers);
            if !is_visible && purpose == Purpose::ReadOther
                || reader.is_some_and(|it| cleared.borrow().contains(&it))
            {
                break;
            }
            Box::pin(self.inspect(thread, purpose)).await?;
            let mut cleared = cleared.borrow_mut();
            if cleared.len() >= CLEARED_MAX {
                cleared.clear();
            }
            cleared.extend(reader);
            if self.client.sessions_ended() == ended {
                break;
            }
        }
        Ok(())
    }

    pub(in crate::ops) fn has_lost_locks(&self) -> bool {
        !self.client.lost_locks().is_empty() || !self.holders.dead.borrow().is_empty()
    }

    fn lost_locks(&self) -> Arc<LostLocks> {
        let Holders { connection, noted, dead, lost, .. } = &self.holders;
        let (handles, mut known) = (self.client.lost_locks(), lost.borrow_mut());
        let edition = (self.client.sessions_ended(), handles.len(), dead.borrow().len());
        let sharers = match &*known {
            Some((same, locks)) if *same == edition => return locks.clone(),
            // Finding them means a look at every process, so that is done once for each loss.
            Some(((ended, ..), locks)) if *ended == edition.0 => locks.sharers.clone(),
            _ => Default::default(),
        };
        let (files, noted) = (Set::from_iter(handles.values().copied()), noted.borrow());
        // A process's lock passes to whichever handle it last used, which may have no claim of its own.
        let fenced = files.iter().flat_map(|ino| self.client.fenced_handles(*ino));
        let claims = fenced.filter_map(|handle| noted.get(&handle.0)).flatten().copied().collect();
        let locks = LostLocks::new(*connection, files, claims, dead.borrow().clone(), sharers);
        known.insert((edition, locks.into())).1.clone()
    }

    /// The process through which the caller has lost a lock, if it has.
    async fn find_holder(&self, caller: u32, purpose: Purpose) -> io::Result<Option<u32>> {
        let locks = self.lost_locks();
        let (sender, verdict) = oneshot::channel();
        drop(self.holders.inspectors.run(move |_| {
            descent::catch_up();
            // Waking a task takes one of our descriptors, so that is left to this thread.
            let (found, finding) = mpsc::channel();
            let thread =
                thread::Builder::new().spawn(move || locks.inspect(caller, purpose, found)).ok()?;
            let _ = sender.send(finding.recv().ok()?);
            thread.join().ok()
        }));
        let verdict = self.host().timeout(PATIENCE, verdict).await;
        verdict.ok().and_then(|it| it.ok()).ok_or(io::ErrorKind::TimedOut)?
    }

    async fn inspect(&self, caller: u32, purpose: Purpose) -> Result {
        let why = match self.find_holder(caller, purpose).await {
            Ok(None) => return Ok(()),
            Ok(Some(process)) => {
                format!("process {process} has lost a lock, and not closed its file")
            }
            Err(error) => format!("cannot tell whether the caller has lost a lock: {error}"),
        };
        tracing::warn!(pid = caller, "EIO: {why}");
        Err(Errno::IO)
    }

    /// Serves what an inspection does with its copy of a descriptor. `None` for any other request.
    pub(in crate::ops) fn answer_inspection(&self, request: &Request, op: &Op) -> Option<Result> {
        let is_ours =
            || self.holders.is_inspecting() && caller::is_from_process(request, std::process::id());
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

/// The first process of the taker's job. It is not simply the oldest ancestor, which can be a
/// service that starts everybody's jobs.
fn find_job(taker: Process, opener: u32, file: FileId) -> Process {
    // `None` if the process is hidden.
    let has_file = |process: &u32| {
        Some(processes::descriptors(*process).ok()?.iter().any(|it| it.file == file))
    };
    // An ancestor that is hidden altogether makes every inspection of this job fail.
    let line = processes::lineage(taker.pid).unwrap_or(vec![taker.pid]);
    let last = match line.iter().position(|it| processes::has_thread(*it, opener)) {
        // The opener may have passed the file on and closed it.
        Some(at) => line[..=at].iter().rposition(|it| has_file(it) != Some(false)).unwrap_or(0),
        // A hidden parent may have the file, unless it is `init`.
        None if line.get(1).is_some_and(|it| *it != 1 && has_file(it).is_none()) => 1,
        None => line[1..].iter().take_while(|it| has_file(it) == Some(true)).count(),
    };
    // One of them may have ended meanwhile, and its number have passed to a younger process.
    let ancestors = line[..=last].iter().rev().flat_map(|it| Process::find(*it));
    ancestors.into_iter().find(|it| it.start <= taker.start).unwrap_or(taker)
}
