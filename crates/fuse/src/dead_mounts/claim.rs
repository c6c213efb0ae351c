//! Who has taken a lock, in a form that still finds its descendants when their parents have gone.

use std::io;

use baton_wire::Ino;

use crate::kernel::{
    marks,
    processes::{self, FileId, Origin},
    request::UNKNOWN_THREAD,
};

/// A job has locked a file through a handle.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Claim {
    pub ino: Ino,
    pub handle: u64,
    /// The oldest of the taker's ancestors that has, or may have, the descriptor. It is
    /// [`UNKNOWN_THREAD`] for one outside our pid namespace.
    pub job: u32,
    /// The job's user and the time of the lock, if one of its processes could not be marked.
    pub unmarked: Option<Origin>,
}

impl Claim {
    /// Marks the `members`: the process that takes the lock, and its ancestors within the job.
    pub fn stake(ino: Ino, handle: u64, job: u32, members: &[u32]) -> Self {
        let unmarked: Vec<_> = members.iter().filter(|it| marks::put(**it, job).is_err()).collect();
        let unmarked = unmarked.into_iter().find_map(|it| Origin::of_children(*it));
        Self { ino, handle, job, unmarked }
    }

    /// For a job that could not be looked at. Any of the user's processes may belong to it.
    pub fn blanket(ino: Ino, handle: u64, taker: u32) -> Self {
        let unmarked = Origin::of_children(taker).map(|origin| Origin { since: 0, ..origin });
        Self { ino, handle, job: taker, unmarked }
    }

    /// Whether the process may be one of the job's. Ask it of those whose descriptors are hidden.
    pub fn may_cover(&self, process: u32) -> io::Result<bool> {
        Ok(process == self.job
            || marks::is_on(process, self.job)?
            || self.may_have_started(process)?)
    }

    /// The files that the process has mapped, and that its job may have locked. A mapping keeps an
    /// `flock` after the descriptor has been closed.
    pub fn mapped_by<'a>(claims: impl IntoIterator<Item = &'a Self>, process: u32) -> Vec<FileId> {
        let own = claims.into_iter().filter(|it| it.may_cover(process).unwrap_or(true));
        let locked: Vec<_> = own.map(|it| it.ino).collect();
        let mapped = if locked.is_empty() { Vec::new() } else { processes::mapped_files(process) };
        mapped.into_iter().filter(|file| locked.contains(&file.ino)).collect()
    }

    /// Whether the first process of this lineage descends from the job, though the lineage no longer
    /// leads there. Where there is no mark to go by, each of the user's younger processes that may
    /// have been adopted counts.
    pub fn has_stray_in(&self, lineage: &[u32]) -> io::Result<bool> {
        if self.job == UNKNOWN_THREAD || lineage.contains(&self.job) {
            return Ok(false);
        }
        for pair in lineage.windows(2) {
            if marks::is_on(pair[0], self.job)?
                || self.may_have_started(pair[0])? && processes::may_have_adopted(pair[1], pair[0])?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_have_started(&self, process: u32) -> io::Result<bool> {
        self.unmarked.map_or(Ok(false), |origin| origin.fits(process))
    }

    pub(super) fn name(self) -> String {
        let origin = self.unmarked.map(|it| format!("-{}-{}", it.user, it.since));
        format!("{}-{}-{}{}", self.ino.0, self.handle, self.job, origin.unwrap_or_default())
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (&[ino, handle, job], rest) = numbers.split_first_chunk()?;
        let unmarked = rest.first_chunk().map(|&[user, since]| Origin { user: user as u32, since });
        Some(Self { ino: Ino(ino), handle, job: job as u32, unmarked })
    }
}
