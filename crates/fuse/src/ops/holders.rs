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
//! A lock guards reads too, so such a caller may not open a file for reading either. But there a mere
//! doubt about descent is no bar: on some nodes that is every new program, and none could read at all.

use std::{
    cell::RefCell,
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, Mutex, PoisonError, mpsc},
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
    processes::{self, Descriptor, FileId, Process},
};
use baton_host::{Map, Set};
use baton_wire::{Errno, Ino, timing::PATIENCE};
use futures::{FutureExt, channel::oneshot, future::LocalBoxFuture};
use rustix::process::geteuid;

use super::{Filesystem, Result};
use crate::{
    dead_mounts::{Claim, DeadLocks, DeadMount, Estate, Owner},
    descent::{self, Group, Pedigree},
};

const CLEARED_MAX: usize = 4096;

/// The processes that had the files of the lost locks open, once somebody has looked.
type Sharers = Arc<Mutex<Option<Vec<Process>>>>;

pub struct Holders {
    pub(super) connection: u32,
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
    /// With the handles of the lost locks that they stand for.
    sharers: RefCell<(Set<Handle>, Sharers)>,
    inspectors: Pool,
    searchers: Pool,
}

impl Holders {
    /// `stack` has the connections at the mount point, from this mount's down.
    pub fn new(stack: &[u32], owner: Owner, device: Arc<Device>) -> Self {
        let (connection, (search, cleared, jobs, sharers)) =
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
            sharers,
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
    pub(super) fn note(&self, claim: Claim) -> Result {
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

    /// Call it regularly, to forget the locks that nobody believes in any more.
    pub(super) fn review(&self, client: &Client, is_open: impl Fn(u64) -> bool) {
        let _a_lock_will_report_it = self.sign();
        self.forget_ended_locks(client, is_open);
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

    fn forget_ended_locks(&self, client: &Client, is_open: impl Fn(u64) -> bool) {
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
    pub(super) async fn stake_claim(&self, request: &Request, handle: u64) -> Result<Claim> {
        let (ino, Holders { connection, jobs, inspectors, .. }) = (request.ino, &self.holders);
        let opener = self.files.borrow().get(&handle).ok_or(Errno::BADF)?.opener;
        if !processes::is_visible(request.pid) {
            return Ok(Claim { ino, handle, job: None, group: Group::default() });
        }
        let unknown = |error: io::Error| {
            tracing::warn!(%error, pid = request.pid, "EIO: cannot tell whose lock this would be");
            Errno::IO
        };
        let find = async || processes::process_of(request.pid).and_then(Process::find);
        let taker =
            baton_fuse_sys::shortage::outwait_as_task(self.host(), find).await.map_err(unknown)?;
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

    /// Fails if the caller has lost a lock, or if that cannot be told. `handle` has passed its check.
    pub(super) async fn check_caller(&self, request: &Request, handle: Option<Handle>) -> Result {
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

    /// The same for an open for reading. A caller outside our pid namespace is kept only from the files
    /// whose locks were lost.
    pub(super) async fn check_reader(&self, request: &Request) -> Result {
        let was_locked = || {
            let dead = self.holders.dead.borrow();
            self.client.lost_locks().values().any(|ino| *ino == request.ino)
                || dead.iter().flat_map(|it| &it.claims).any(|claim| claim.ino == request.ino)
        };
        if self.has_lost_locks() && was_locked() {
            Box::pin(self.inspect(request.pid, Purpose::ReadLocked)).await?;
        } else if self.has_lost_locks() && processes::is_visible(request.pid) {
            Box::pin(self.inspect(request.pid, Purpose::ReadOther)).await?;
        }
        Ok(())
    }

    fn has_lost_locks(&self) -> bool {
        !self.client.lost_locks().is_empty() || !self.holders.dead.borrow().is_empty()
    }

    async fn inspect(&self, caller: u32, purpose: Purpose) -> Result {
        let files: Set<_> = self.client.lost_locks().values().copied().collect();
        let dead = self.holders.dead.borrow().clone();
        let mut claims = Vec::new();
        // A process's lock passes to whichever handle it last used, which may have no claim of its own.
        for handle in files.iter().flat_map(|ino| self.client.fenced_handles(*ino)) {
            claims.extend(self.holders.noted.borrow().get(&handle.0).into_iter().flatten());
        }
        let (connection, sharers) = (self.holders.connection, self.sharers());
        let inspection = Inspection { connection, files, dead, claims, sharers, purpose };
        let (sender, verdict) = oneshot::channel();
        drop(self.holders.inspectors.run(move |_| {
            descent::catch_up();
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

    /// Finding them means a look at every process, so that is done once for each loss.
    fn sharers(&self) -> Sharers {
        let (mut known, lost) = (self.holders.sharers.borrow_mut(), self.client.lost_locks());
        if !lost.keys().all(|handle| known.0.contains(handle)) {
            *known = (lost.keys().copied().collect(), Sharers::default());
        }
        known.1.clone()
    }

    /// Serves what an [`Inspection`] does with its copy of a descriptor. `None` for any other request.
    pub(super) fn answer_inspection(&self, request: &Request, op: &Op) -> Option<Result> {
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

struct Inspection {
    connection: u32,
    /// The files of this mount whose locks were lost.
    files: Set<Ino>,
    dead: Vec<DeadLocks>,
    /// The jobs that took the lost locks of this mount.
    claims: Vec<Claim>,
    sharers: Sharers,
    purpose: Purpose,
}

/// How much doubt is enough to refuse the caller.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Change,
    /// To read a file whose lock was lost. The caller counts as a job's orphan only if it is known to be one.
    ReadLocked,
    /// Nor does a hidden process count, unless the caller is known to descend from a job.
    ReadOther,
}

impl Inspection {
    fn sharers(&self, is_locked: impl Fn(FileId) -> bool) -> io::Result<Vec<Process>> {
        let mut known = self.sharers.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(sharers) = &*known {
            return Ok(sharers.clone());
        }
        let mut sharers = Vec::new();
        // Our own threads have copies.
        for process in processes::all()?.into_iter().filter(|it| *it != std::process::id()) {
            if visible_descriptors(process).iter().any(|it| is_locked(it.file)) {
                sharers.extend(processes::unless_gone(Process::find(process))?);
            }
        }
        Ok(known.insert(sharers).clone())
    }

    fn all_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.iter().chain(self.dead.iter().flat_map(|locks| &locks.claims))
    }

    /// Sends the process that has lost a lock, among the caller's and its ancestors. It needs a
    /// thread of its own, which it leaves with no descriptors.
    fn run(&self, caller: u32, verdict: mpsc::Sender<io::Result<Option<u32>>>) {
        // Closing a copy waits for the mount. So no child of ours may inherit one, and a dying
        // daemon's thread must not keep the connection open as it does.
        // SAFETY: the thread has used no descriptor.
        let is_apart = unsafe { processes::forget_descriptors() };
        // They are closed last, for that can need a lock that the caller has in the kernel.
        let mut copies = Vec::new();
        let is_live =
            |file: FileId| file.connection == self.connection && self.files.contains(&file.ino);
        let is_dead = |file| self.dead.iter().any(|locks| locks.include(file));
        let mut has_lost_lock = |descriptor: &Descriptor| {
            if !is_live(descriptor.file) {
                return is_dead(descriptor.file);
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
            let lineage = processes::lineage(caller)?;
            // We too may have been started by a job.
            if lineage[0] == std::process::id() {
                return Ok(None);
            }
            let pedigree = Pedigree::of(lineage[0])?.ok_or(io::ErrorKind::NotFound)?;
            let mut estranged = pedigree.living_forebears()?;
            estranged.retain(|it| !lineage.contains(it));
            let is_sure_enough = |forebear: Option<Process>| {
                self.purpose == Purpose::Change || forebear.is_some_and(|it| pedigree.leads_to(it))
            };
            for (generation, process) in lineage.iter().copied().chain(estranged).enumerate() {
                let is_bystander = || {
                    self.purpose == Purpose::ReadOther
                        && !self.all_claims().any(|it| is_sure_enough(it.job))
                        || generation > 0 && !self.all_claims().any(|it| it.may_cover(process))
                };
                let descriptors = match processes::descriptors(process) {
                    Err(error) if processes::is_refusal(&error) && is_bystander() => continue,
                    descriptors => descriptors?,
                };
                let mapped = || Claim::mapped_by(self.all_claims(), process).into_iter();
                if descriptors.iter().any(&mut has_lost_lock)
                    || mapped().any(|file| is_live(file) || is_dead(file))
                {
                    return Ok(Some(process));
                }
            }
            for sharer in self.sharers(|file| is_live(file) || is_dead(file))? {
                if sharer.is_alive()
                    && is_sure_enough(Some(sharer))
                    && pedigree.may_lead_to(sharer, Group::of(sharer.pid))
                    && visible_descriptors(sharer.pid).iter().any(&mut has_lost_lock)
                {
                    return Ok(Some(sharer.pid));
                }
            }
            let has_stray =
                |claim: &&Claim| is_sure_enough(claim.job) && claim.has_stray(&pedigree, &lineage);
            let of_dead = self.dead.iter().flat_map(|locks| {
                locks
                    .claims
                    .iter()
                    .filter(has_stray)
                    .filter(|it| locks.only(**it).are_believed_in())
            });
            let Some(claim) = self.claims.iter().filter(has_stray).chain(of_dead).next() else {
                return Ok(None);
            };
            let job = claim.job.ok_or(io::Error::other("a holder is in another pid namespace"))?;
            Ok(Some(job.pid))
        };
        let _ = verdict.send(find());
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

/// There seem to be none if they cannot be read. A stranger's file on a broken file system must not bar everybody.
fn visible_descriptors(process: u32) -> Vec<Descriptor> {
    processes::descriptors(process).unwrap_or_default()
}

fn is_lost(file: &OwnedFd) -> bool {
    let l_type = libc::F_RDLCK as libc::c_short;
    let mut query = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the call only fills in the `flock`.
    let has_failed = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &mut query) } != 0;
    // An `O_PATH` descriptor can hold no lock.
    has_failed && io::Error::last_os_error().raw_os_error() != Some(libc::EBADF)
}
