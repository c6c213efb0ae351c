//! Finding in `/proc` whether a caller belongs to a job that has lost a lock.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, Mutex, PoisonError, mpsc},
};

use baton_fuse_sys::{
    processes::{self, Descriptor, FileId, Process},
    shortage,
    survey::{Survey, survey},
};
use baton_host::Set;
use baton_wire::Ino;

use crate::{
    dead_mounts::{Claim, DeadLocks},
    descent::{Group, Pedigree},
};

/// Which processes had the files of the lost locks open, once somebody has looked.
pub type Sharers = Arc<Mutex<Option<Survey<Option<Process>>>>>;

/// The lost locks that somebody may still believe in.
pub struct LostLocks {
    connection: u32,
    /// The files of this mount whose locks were lost.
    files: Set<Ino>,
    /// The jobs that took those.
    claims: Vec<Claim>,
    dead: Vec<DeadLocks>,
    /// One claim for each job, with the index of its mount if that is dead.
    jobs: Vec<(Claim, Option<usize>)>,
    /// The files of all those mounts.
    locked: Set<Ino>,
    pub sharers: Sharers,
}

/// How much doubt is enough to refuse the caller.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Purpose {
    Change,
    /// To read a file whose lock was lost. The caller counts as a job's orphan only if it is known to be one.
    ReadLocked,
    /// Nor does a hidden process count, unless the caller is known to descend from a job.
    ReadOther,
}

impl LostLocks {
    pub fn new(
        connection: u32,
        files: Set<Ino>,
        claims: Vec<Claim>,
        dead: Vec<DeadLocks>,
        sharers: Sharers,
    ) -> Self {
        let mut jobs =
            Vec::from_iter(Claim::one_for_each_job(&claims).into_iter().map(|it| (it, None)));
        let mut locked = files.clone();
        for (index, DeadLocks { claims, .. }) in dead.iter().enumerate() {
            jobs.extend(Claim::one_for_each_job(claims).into_iter().map(|it| (it, Some(index))));
            locked.extend(claims.iter().map(|it| it.ino));
        }
        Self { connection, files, claims, dead, jobs, locked, sharers }
    }

    pub fn purpose_of_reading(&self, file: Option<Ino>) -> Purpose {
        if file.is_some_and(|ino| self.locked.contains(&ino)) {
            Purpose::ReadLocked
        } else {
            Purpose::ReadOther
        }
    }

    fn is_live(&self, file: FileId) -> bool {
        file.connection == self.connection && self.files.contains(&file.ino)
    }

    fn include(&self, file: FileId) -> bool {
        self.is_live(file) || self.dead.iter().any(|locks| locks.include(file))
    }

    fn sharers(self: &Arc<Self>) -> io::Result<Survey<Option<Process>>> {
        let mut known = self.sharers.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(sharers) = &*known {
            return Ok(sharers.clone());
        }
        let locks = self.clone();
        let look = move |process| {
            // Our own threads have copies.
            let shares = process != std::process::id()
                && visible_descriptors(process).iter().any(|it| locks.include(it.file));
            shares.then(|| shortage::outwait(|| Process::find(process)).ok()).flatten()
        };
        Ok(known.insert(survey(processes::all()?, look)?).clone())
    }

    fn jobs(&self) -> impl Iterator<Item = &Claim> {
        self.jobs.iter().map(|(claim, _)| claim)
    }

    fn all_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.iter().chain(self.dead.iter().flat_map(|locks| &locks.claims))
    }

    /// Sends the process that has lost a lock, among the caller's and its ancestors. It needs a
    /// thread of its own, which it leaves with no descriptors.
    pub fn inspect(
        self: &Arc<Self>,
        caller: u32,
        purpose: Purpose,
        verdict: mpsc::Sender<io::Result<Option<u32>>>,
    ) {
        // Closing a copy waits for the mount. So no child of ours may inherit one, and a dying
        // daemon's thread must not keep the connection open as it does.
        // SAFETY: the thread has used no descriptor.
        let is_apart = unsafe { processes::forget_descriptors() };
        // They are closed last, for that can need a lock that the caller has in the kernel.
        let mut copies = Vec::new();
        let mut has_lost_lock = |descriptor: &Descriptor| {
            if !self.is_live(descriptor.file) {
                return self.include(descriptor.file);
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
            // We too may have been started by a job, and so may our supervisor.
            if lineage.iter().take(2).any(|it| *it == std::process::id()) {
                return Ok(None);
            }
            let pedigree = Pedigree::of(lineage[0])?.ok_or(io::ErrorKind::NotFound)?;
            let mut estranged = pedigree.living_forebears()?;
            estranged.retain(|it| !lineage.contains(it));
            let is_sure_enough = |forebear: Option<Process>| {
                purpose == Purpose::Change || forebear.is_some_and(|it| pedigree.leads_to(it))
            };
            for (generation, process) in lineage.iter().copied().chain(estranged).enumerate() {
                let is_bystander = || {
                    purpose == Purpose::ReadOther && !self.jobs().any(|it| is_sure_enough(it.job))
                        || generation > 0 && !self.jobs().any(|it| it.may_cover(process))
                };
                let descriptors = match processes::descriptors(process) {
                    Err(error) if processes::is_refusal(&error) && is_bystander() => continue,
                    descriptors => descriptors?,
                };
                let mapped = || Claim::mapped_by(self.all_claims(), process).into_iter();
                if descriptors.iter().any(&mut has_lost_lock)
                    || mapped().any(|file| self.include(file))
                {
                    return Ok(Some(process));
                }
            }
            // Known forebears have been looked at, so this can bring only doubt.
            let sharers = (purpose == Purpose::Change).then(|| self.sharers()).transpose()?;
            for (process, sharer) in sharers.iter().flat_map(|it| it.iter()) {
                if (sharer.get().is_some() || pedigree.may_lead_to_stuck(*process))
                    && let Some(sharer) = *sharer.wait()
                    && sharer.is_alive()
                    && pedigree.may_lead_to(sharer, Group::of(sharer.pid))
                    && visible_descriptors(sharer.pid).iter().any(&mut has_lost_lock)
                {
                    return Ok(Some(sharer.pid));
                }
            }
            let has_stray = |(claim, dead): &&(Claim, Option<usize>)| {
                is_sure_enough(claim.job)
                    && claim.has_stray(&pedigree, &lineage)
                    && dead.is_none_or(|it| self.dead[it].of_job(claim).are_believed_in())
            };
            let Some((claim, _)) = self.jobs.iter().find(has_stray) else { return Ok(None) };
            let job = claim.job.ok_or(io::Error::other("a holder is in another pid namespace"))?;
            Ok(Some(job.pid))
        };
        let _ = verdict.send(find());
    }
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
