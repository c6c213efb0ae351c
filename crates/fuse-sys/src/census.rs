//! Finding the threads that are in the middle of a read through the page cache, or of a step of a walk.
//!
//! Neither need send a request, so any thread of the machine is a [`Suspect`] until it has been seen
//! elsewhere. Looking can wait for an `execve`, which may be waiting for us, so it is for helper threads.

use std::{io, thread, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{
    call::Call,
    caller::{self, State, TICKS_OUTSIDE},
    look::Subject,
    processes::{self, FileId},
    stack::{self, Progress},
};

/// The kernel calls the first through a table, but may leave it by a jump.
const READS: [&str; 3] = [" fuse_file_read_iter+", " filemap_read+", " filemap_splice_read+"];
/// Where a read can sleep with pages in hand, before it has looked at the size.
const WAITS_FOR_PAGES: [&str; 4] =
    [" filemap_get_pages", " folio_wait_bit", " fuse_read_folio+", " page_cache_"];
/// Where a read has no such pages: it is copying them, or it goes past the cache.
const SETTLED: [&str; 4] =
    [" copy_page_to_iter", " _copy_to_iter", " fuse_direct_", " filemap_write_and_wait"];
/// A thread that has been on a CPU at this many looks is put off it for the next.
const LOOKS_BEFORE_VISIT: u32 = 30;
const LOOK_EVERY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    /// Any read that it was in at the first look has settled on its length. Or the thread is hidden from us.
    Cleared,
    /// It may be in such a read, of any file, and needs only a CPU.
    Awake,
    /// It is waiting for a page of the file.
    Asleep,
    /// The look has failed, perhaps for lack of descriptors.
    Unknown,
}

#[derive(Clone, Copy)]
pub struct Suspect {
    pub thread: u32,
    /// Its finished reads and its clock ticks outside the kernel, when it was first found awake.
    counts: Option<(Option<u64>, u64)>,
    looks_on_cpu: u32,
    unseen_since: Option<Duration>,
}

/// Only a thread that waits for a request of its own can be in a read and seem idle.
pub fn suspects(with_idle: bool) -> io::Result<Vec<Suspect>> {
    let mut threads = Vec::new();
    if unless_beyond_sight(caller::try_read(std::process::id(), "stack"))?.is_some() {
        for process in processes::all()? {
            let listed = processes::numbers_in(&format!("/proc/{process}/task"));
            threads.extend(processes::unless_gone(listed)?.unwrap_or_default());
        }
    }
    threads.retain(|it| with_idle || caller::state(*it) != Some(State::Idle));
    Ok(threads.into_iter().map(Suspect::new).collect())
}

/// Those that may have passed a check of permissions unasked, and have yet to take that step.
pub fn still_in_step(mut suspects: Vec<Suspect>) -> Vec<Suspect> {
    suspects.retain_mut(|it| {
        let progress = Progress::at_worst(stack::progress_of_unseen_step(Subject(it.thread)));
        progress.is_unfinished(&mut it.unseen_since)
    });
    if !suspects.is_empty() {
        thread::sleep(LOOK_EVERY);
    }
    suspects
}

impl Suspect {
    pub fn new(thread: u32) -> Self {
        Self { thread, counts: None, looks_on_cpu: 0, unseen_since: None }
    }

    pub fn look(&mut self, file: FileId) -> Sight {
        unless_beyond_sight(self.try_look(file))
            .map_or(Sight::Unknown, |sight| sight.unwrap_or(Sight::Cleared))
    }

    fn try_look(&mut self, file: FileId) -> io::Result<Sight> {
        let thread = self.thread;
        let _visit = (self.looks_on_cpu >= LOOKS_BEFORE_VISIT).then(|| Visit::to_cpu_of(thread));
        // A thread on a CPU shows no stack. One that begins to run shows a part, and not the same part twice.
        let (stack, state) = (caller::try_read(thread, "stack")?, caller::try_state(thread)?);
        let is_in = |functions: &[&str]| functions.iter().any(|it| stack.contains(it));
        if stack.is_empty() && matches!(stack::state(thread), Some('Z' | 'X')) {
            return Ok(Sight::Cleared);
        } else if stack.is_empty() || caller::try_read(thread, "stack")? != stack {
            self.looks_on_cpu += 1;
        } else if !is_in(&READS) || is_in(&SETTLED) {
            return Ok(Sight::Cleared);
        } else if state != State::Runnable {
            let may_have_pages = is_in(&WAITS_FOR_PAGES) && may_be_reading(thread, file);
            return Ok(if may_have_pages { Sight::Asleep } else { Sight::Cleared });
        }
        let Ok(ticks) = caller::user_time(Subject(thread)) else { return Ok(Sight::Unknown) };
        let reads = caller::finished_reads(Subject(thread));
        let (reads_at_first, ticks_at_first) = *self.counts.get_or_insert((reads, ticks));
        let has_returned = reads.zip(reads_at_first).is_some_and(|(now, first)| now != first)
            || ticks >= ticks_at_first + TICKS_OUTSIDE;
        Ok(if has_returned { Sight::Cleared } else { Sight::Awake })
    }
}

/// `None` if the thread has ended or is hidden, so that no later look could do better.
fn unless_beyond_sight<T>(look: io::Result<T>) -> io::Result<Option<T>> {
    match look {
        Err(error) if processes::is_refusal(&error) => Ok(None),
        look => processes::unless_gone(look),
    }
}

/// While it lives, the calling thread runs on another's CPU, which makes that one show its stack.
struct Visit(CpuSet);

impl Visit {
    fn to_cpu_of(thread: u32) -> Option<Self> {
        const CPU_FIELD: usize = 36;
        let stat = caller::read(thread, "stat")?;
        let number = stat.rsplit_once(") ")?.1.split(' ').nth(CPU_FIELD)?.parse().ok();
        let (mut cpu, home) = (CpuSet::new(), sched_getaffinity(None).ok()?);
        cpu.set(number.filter(|it| *it < CpuSet::MAX_CPU)?);
        sched_setaffinity(None, &cpu).ok().map(|()| Self(home))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let _stays_where_it_is = sched_setaffinity(None, &self.0);
    }
}

/// False if the sleeping thread's call surely reads another file, or the same through another mount.
fn may_be_reading(thread: u32, file: FileId) -> bool {
    let Some(fd) = Call::if_asleep(thread).and_then(Call::read_descriptor) else { return true };
    !processes::file_at(thread, fd).is_ok_and(|read| read != Some(file))
}
