//! Who has taken a lock.

use baton_fuse_sys::processes::{self, FileId, Process};
use baton_host::{Map, Set};
use baton_wire::Ino;
use rustix::process::geteuid;

use crate::descent::{Group, Pedigree};

/// A job has locked a file through a handle.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Claim {
    pub ino: Ino,
    pub handle: u64,
    /// The oldest of the taker's ancestors that has, or may have, the descriptor. `None` for one
    /// outside our pid namespace, from which any process may descend.
    pub job: Option<Process>,
    /// The job's, where the kernel does not say who has made a process.
    pub group: Group,
}

impl Claim {
    /// Whether the process may be one of the job's.
    pub fn may_cover(&self, process: u32) -> bool {
        let Some(job) = self.job else { return true };
        Pedigree::of(process)
            .map_or(true, |it| it.is_some_and(|it| it.may_lead_to(job, self.group)))
    }

    /// Whether a process whose descriptors are hidden may have the job's. A node that is not root
    /// is in doubt about all that other users start, and would never see the end of a lock.
    pub fn may_be_kept_by(&self, process: u32) -> bool {
        let us = geteuid();
        if us.is_root() || processes::user_of(process).is_ok_and(|it| it == us.as_raw()) {
            return self.may_cover(process);
        }
        let Some(job) = self.job else { return true };
        Pedigree::of(process).map_or(true, |it| it.is_some_and(|it| it.leads_to(job)))
    }

    /// The files that the process has mapped, and that its job may have locked. A mapping keeps an
    /// `flock` after the descriptor has been closed.
    pub fn mapped_by<'a>(claims: impl IntoIterator<Item = &'a Self>, process: u32) -> Vec<FileId> {
        let mut mapped = processes::mapped_files(process);
        let inos = Set::from_iter(mapped.iter().map(|file| file.ino));
        let mut jobs = Map::default();
        let own = claims.into_iter().filter(|it| {
            inos.contains(&it.ino)
                && *jobs.entry((it.job, it.group)).or_insert_with(|| it.may_cover(process))
        });
        let locked = Set::from_iter(own.map(|it| it.ino));
        mapped.retain(|file| locked.contains(&file.ino));
        mapped
    }

    /// One of each job's. Whether a process belongs to a job takes several reads of `/proc`.
    pub fn one_for_each_job<'a>(claims: impl IntoIterator<Item = &'a Self>) -> Vec<Self> {
        let mut jobs = Set::default();
        claims.into_iter().copied().filter(|it| jobs.insert((it.job, it.group))).collect()
    }

    /// Whether a process may descend from the job, though its lineage no longer leads there.
    pub fn has_stray(&self, pedigree: &Pedigree, lineage: &[u32]) -> bool {
        self.job.is_none_or(|job| {
            !(lineage.contains(&job.pid) && job.is_alive()) && pedigree.may_lead_to(job, self.group)
        })
    }

    pub(super) fn name(self) -> String {
        let Process { pid, start } = self.job.unwrap_or_default();
        let numbers = [self.ino.0, self.handle, pid.into(), start, self.group.0];
        let len = numbers.iter().rposition(|it| *it != 0).map_or(0, |last| last + 1).max(3);
        numbers.map(|it| it.to_string())[..len].join("-")
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (&[ino, handle, pid], rest) = numbers.split_first_chunk()?;
        // What is left out is not known, and so clears nobody.
        let [start, group] = [0, 1].map(|at| rest.get(at).copied().unwrap_or(0));
        let job = (pid != 0).then_some(Process { pid: pid as u32, start });
        Some(Self { ino: Ino(ino), handle, job, group: Group(group) })
    }
}
