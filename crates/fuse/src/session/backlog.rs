//! The requests that have been read and not begun, and whose turn is next.
//!
//! The kernel's queue is first in, first out, so there a job's share is its number of threads. Here jobs take
//! turns, and so do the processes of each. While jobs compete, each has a bounded number of requests under way,
//! since those wait in the mount's tasks and at the shards, where nobody takes turns.
//!
//! A caller could have been held up just before it sent its request, so no answer depends on the order of different
//! threads' calls. Two orders are kept: a thread's own, and that of lookups before a [mark](Backlog::push_mark).

use std::{
    cell::Cell,
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    time::Duration,
};

use baton_host::{Map, Signal, Time};

use super::{
    jobs::{Job, Origin},
    turns::{Queue, Turns},
};

/// While it has rivals, a job has at most this many requests under way...
const UNDER_WAY_MAX: u32 = 64;
/// ...not counting those from before a period of this length. They may be waiting for a dead node, or for a request
/// that is queued here.
const PERIOD: Duration = Duration::from_millis(100);
/// Jobs are rivals for this long after a request of one has followed another's.
const RIVALS_FOR: Duration = Duration::from_secs(1);

pub struct Backlog<T> {
    jobs: Turns<Job, Turns<u32, VecDeque<Entry<T>>>>,
    /// Where each thread's requests are, and how many.
    threads: Map<u32, (Origin, usize)>,
    arrivals: u64,
    lookups: BTreeSet<u64>,
    marks: VecDeque<(u64, T)>,
    last_job: Option<Job>,
    rivals_until: Time,
    /// For those that began in this period.
    under_way: Map<Job, Rc<Cell<u32>>>,
    period_ends: Time,
    /// Notified when a job that had used its share may go on.
    pub room: Signal,
}

struct Entry<T> {
    number: u64,
    thread: u32,
    request: T,
}

/// A request counts as under way until this is dropped.
pub struct Slot(Rc<Cell<u32>>, Signal);

impl Drop for Slot {
    fn drop(&mut self) {
        if self.0.replace(self.0.get() - 1) == UNDER_WAY_MAX {
            self.1.notify();
        }
    }
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        let (jobs, threads, arrivals, lookups, marks, last_job, rivals_until) = Default::default();
        let (under_way, period_ends, room) = Default::default();
        Self {
            jobs,
            threads,
            arrivals,
            lookups,
            marks,
            last_job,
            rivals_until,
            under_way,
            period_ends,
            room,
        }
    }
}

impl<T> Backlog<T> {
    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.marks.is_empty()
    }

    pub fn has_rivals(&self, now: Time) -> bool {
        now < self.rivals_until
    }

    /// Every job may go on by then.
    pub fn period_ends(&self) -> Time {
        self.period_ends
    }

    pub fn push(&mut self, origin: Origin, thread: u32, is_lookup: bool, request: T, now: Time) {
        let differs = self.last_job.as_ref().map(|last| last.surely_differs(&origin.job));
        if differs == Some(true) {
            self.rivals_until = now + RIVALS_FOR;
        }
        if differs != Some(false) || origin.job.group.is_some() {
            self.last_job = Some(origin.job.clone());
        }
        self.arrivals += 1;
        let number = self.arrivals;
        self.lookups.extend(is_lookup.then_some(number));
        let (Origin { job, process }, count) = self.threads.entry(thread).or_insert((origin, 0));
        *count += 1;
        let queue = self.jobs.queue_of(job.clone()).queue_of(*process);
        queue.push_back(Entry { number, thread, request });
    }

    /// For the request with which the daemon finds the end of the kernel's queue. It goes before all others,
    /// once the lookups that are here now have gone.
    pub fn push_mark(&mut self, request: T) {
        self.marks.push_back((self.arrivals, request));
    }

    /// `None` if there is none, or if all have used their shares.
    pub fn pop(&mut self, now: Time) -> Option<(T, Option<Slot>)> {
        if !self.has_rivals(now) {
            return self.pop_regardless().map(|request| (request, None));
        }
        if let Some(mark) = self.pop_mark() {
            return Some((mark, None));
        }
        if now >= self.period_ends {
            self.under_way.clear();
            self.period_ends = now + PERIOD;
        }
        let (entry, under_way) = self.jobs.take(|job, processes| {
            let under_way = self.under_way.entry(job.clone()).or_default();
            let under_way = (under_way.get() < UNDER_WAY_MAX).then(|| under_way.clone())?;
            Some((processes.take(|_, queue| queue.pop_front())?, under_way))
        })?;
        under_way.update(|count| count + 1);
        Some((self.forget(entry), Some(Slot(under_way, self.room.clone()))))
    }

    /// The next in turn, whatever its job has under way.
    pub fn pop_regardless(&mut self) -> Option<T> {
        self.pop_mark().or_else(|| {
            let entry = self.jobs.take(|_, processes| processes.take(|_, it| it.pop_front()))?;
            Some(self.forget(entry))
        })
    }

    fn pop_mark(&mut self) -> Option<T> {
        let oldest = self.lookups.first().copied().unwrap_or(u64::MAX);
        self.marks.pop_front_if(|(after, _)| *after < oldest).map(|(_, mark)| mark)
    }

    fn forget(&mut self, Entry { number, thread, request }: Entry<T>) -> T {
        self.lookups.remove(&number);
        match self.threads.get_mut(&thread) {
            Some((_, count @ 2..)) => *count -= 1,
            _ => drop(self.threads.remove(&thread)),
        }
        request
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(1);

    fn origin(user: u32, group: &str, process: u32) -> Origin {
        Origin {
            job: Job { user, group: Some(group.into()).filter(|_| !group.is_empty()) },
            process,
        }
    }

    /// Each of these threads makes a request, which is known by its id.
    fn fill(backlog: &mut Backlog<u32>, origin: &Origin, threads: std::ops::Range<u32>) {
        threads.for_each(|it| backlog.push(origin.clone(), it, false, it, NOW));
    }

    fn next(backlog: &mut Backlog<u32>, count: usize) -> Vec<u32> {
        std::iter::from_fn(|| Some(backlog.pop(NOW)?.0)).take(count).collect()
    }

    #[test]
    fn jobs_take_turns_and_so_do_their_processes() {
        let mut backlog = Backlog::default();
        fill(&mut backlog, &origin(1, "a", 1), 1000..2000);
        fill(&mut backlog, &origin(1, "a", 2), 2000..3000);
        fill(&mut backlog, &origin(1, "b", 3), 30..32);
        fill(&mut backlog, &origin(2, "a", 4), 40..41);
        assert_eq!(next(&mut backlog, 7), [1000, 30, 40, 2000, 31, 1001, 2001]);
        assert_eq!(next(&mut backlog, usize::MAX).len(), 1996);
        assert!(backlog.is_empty() && backlog.threads.is_empty());
    }

    #[test]
    fn only_a_job_with_rivals_is_held_to_its_share_and_only_for_a_period() {
        let mut backlog = Backlog::default();
        let begin_all = |backlog: &mut Backlog<u32>, now| {
            Vec::from_iter(std::iter::from_fn(|| backlog.pop(now)))
        };
        fill(&mut backlog, &origin(1, "", 0), 0..100);
        fill(&mut backlog, &origin(1, "a", 1), 100..200);
        assert_eq!(begin_all(&mut backlog, NOW).len(), 200);

        fill(&mut backlog, &origin(1, "a", 1), 0..200);
        fill(&mut backlog, &origin(1, "b", 2), 200..201);
        let mut begun = begin_all(&mut backlog, NOW);
        assert_eq!(begun.len(), 65);
        begun.pop();
        begun.extend(begin_all(&mut backlog, NOW));
        assert_eq!(begun.len(), 65);
        assert_eq!(begin_all(&mut backlog, NOW + PERIOD).len(), 64);
    }

    #[test]
    fn a_thread_that_is_found_out_does_not_overtake_itself() {
        let mut backlog = Backlog::default();
        fill(&mut backlog, &origin(1, "", 0), 0..3);
        backlog.push(origin(1, "a", 1), 2, false, 22, NOW);
        assert_eq!(next(&mut backlog, 9), [0, 1, 2, 22]);
    }

    #[test]
    fn a_mark_waits_for_earlier_lookups_and_nothing_else() {
        let (mut backlog, job) = (Backlog::default(), origin(1, "a", 1));
        for (thread, is_lookup) in [(1, false), (2, true), (3, false)] {
            backlog.push(job.clone(), thread, is_lookup, thread, NOW);
        }
        backlog.push_mark(0);
        backlog.push(job, 4, true, 4, NOW);
        assert_eq!(next(&mut backlog, 9), [1, 2, 0, 3, 4]);
    }
}
