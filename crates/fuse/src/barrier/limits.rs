//! Whether pages that programs can store into count against a memory limit of cgroup v1.
//!
//! A flusher that sleeps on a barrier starts no other write-back. That makes most programs wait at worst.
//! But reclaim under such a limit waits only for pages that are being written back, and kills a job whose
//! memory is full of any others. A page counts against the group of the thread that had it read.

use std::{
    cell::{Cell, RefCell},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use baton_fuse_sys::{caller, device::Device, pool::Pool};
use baton_host::{Host, Set, Time};

const HIERARCHY: &str = "/sys/fs/cgroup/memory";
/// A group with no limit shows one of nearly 2^63.
const NO_LIMIT: u64 = 1 << 62;
/// A group can be given a limit at any time, so they are read again this often.
const TRUSTED_FOR: Duration = Duration::from_millis(250);
/// Threads are remembered only so as not to look their groups up for each page.
const THREADS_MAX: usize = 1024;

pub(super) struct Limits {
    /// Reading a thread's group takes a lock whose holder may be waiting for a fault on this mount.
    /// It has one thread, so a survey comes after the lookups that were begun before it.
    looker: Pool,
    threads: RefCell<Set<u32>>,
    /// `None` stands for those that we cannot name.
    groups: Arc<Mutex<Set<Option<PathBuf>>>>,
    verdict: Cell<Option<(Time, bool)>>,
    lookups: Cell<u64>,
    /// What the last survey that ended has found.
    was_found: Cell<bool>,
}

impl Limits {
    pub fn new(device: Arc<Device>) -> Self {
        let (threads, groups, verdict, lookups, was_found) = Default::default();
        Self {
            looker: Pool::at_most(1, "fuse-limits", device),
            threads,
            groups,
            verdict,
            lookups,
            was_found,
        }
    }

    /// Such pages are being read for this thread. If they are the `first`, earlier groups have none left.
    pub fn charge(&self, thread: u32, are_first: bool) {
        let mut threads = self.threads.borrow_mut();
        if are_first || threads.len() >= THREADS_MAX {
            threads.clear();
        }
        if !threads.insert(thread) {
            return;
        }
        self.verdict.take();
        self.lookups.update(|count| count + 1);
        let groups = self.groups.clone();
        drop(self.looker.run(move |_| {
            let mut groups = groups.lock().unwrap_or_else(PoisonError::into_inner);
            if are_first {
                groups.clear();
            }
            let own = || fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
            groups.extend(match caller::control_groups(thread) {
                Some(list) => memory_group(&list).map(Some),
                None => memory_group(&own()).map(|_| None),
            });
        }));
    }

    /// Whether [`Self::may_apply`] last found one, or a group that it could not read.
    pub fn was_found(&self) -> bool {
        self.was_found.get()
    }

    /// True also if we cannot tell.
    pub async fn may_apply(&self, host: &Host) -> bool {
        let (now, lookups) = (host.now(), self.lookups.get());
        if let Some((_, verdict)) = self.verdict.get().filter(|(at, _)| now - *at < TRUSTED_FOR) {
            return verdict;
        }
        // Other writes must not pile surveys up behind this one.
        self.verdict.set(Some((now, true)));
        let groups = self.groups.clone();
        let survey = self.looker.run(move |_| {
            let mut groups = groups.lock().unwrap_or_else(PoisonError::into_inner);
            groups.retain(|group| !group.as_deref().is_some_and(has_gone));
            groups.iter().any(|it| it.as_deref().and_then(limit_of).is_none_or(|it| it < NO_LIMIT))
        });
        let found = host.timeout(TRUSTED_FOR, survey).await.ok().flatten();
        found.inspect(|found| self.was_found.set(*found));
        let is_free = found == Some(false) && self.lookups.get() == lookups;
        if is_free {
            self.verdict.set(Some((now, false)));
        }
        !is_free
    }
}

/// `None` if the memory controller is not that of version 1.
fn memory_group(list: &str) -> Option<PathBuf> {
    let mut lines = list.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    let (_, path) =
        lines.find(|(controllers, _)| controllers.split(',').any(|it| it == "memory"))?;
    Some(format!("{HIERARCHY}{path}").into())
}

/// In a container only a part of the hierarchy is mounted, and that lacks a file which the top has.
fn has_gone(group: &Path) -> bool {
    Path::new(HIERARCHY).join("release_agent").exists()
        && fs::metadata(group).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// The least of its own and its ancestors'.
fn limit_of(group: &Path) -> Option<u64> {
    let counts = fs::read_to_string(group.join("memory.stat")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("hierarchical_memory_limit "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_version_1_names_the_memory_controller() {
        let group = memory_group("5:cpu:/a\n4:pids,memory:/job:1\n0::/b\n");
        assert_eq!(group, Some(Path::new(HIERARCHY).join("job:1")));
        assert_eq!(memory_group("1:name=memory:/a\n0::/memory\n"), None);
    }
}
