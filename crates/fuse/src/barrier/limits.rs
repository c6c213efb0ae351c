//! Whether pages that programs can store into count against a memory limit of cgroup v1 that is near.
//!
//! A flusher that sleeps on a barrier starts no other write-back. That makes most programs wait at worst.
//! But reclaim under such a limit waits only for pages that are being written back, and kills a job whose
//! memory is full of any others. A page counts against the group of the thread that had it read.
//!
//! A limit is *near* once those pages, and whatever else cannot be reclaimed, take half of it. The other half is for
//! what the job may take while the daemon is stopped, and so can neither lift a barrier nor do the flusher's work.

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

    /// Whether [`Self::may_be_near`] last found one, or a group that it could not read.
    pub fn was_found(&self) -> bool {
        self.was_found.get()
    }

    /// True also if we cannot tell.
    pub async fn may_be_near(&self, host: &Host, storable: usize) -> bool {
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
            let has_room = |group: &Path| has_room(Path::new(HIERARCHY), group, storable as u64);
            groups.iter().any(|it| it.as_deref().and_then(has_room) != Some(true))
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

/// Whether no limit is near, of the group's own or of its ancestors'. `None` if we cannot tell.
fn has_room(top: &Path, group: &Path, storable: u64) -> Option<bool> {
    let read = |file| fs::read_to_string(group.join(file)).ok();
    let number = |file| read(file)?.trim().parse::<u64>().ok();
    let counts = read("memory.stat")?;
    let count = |name| {
        counts.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' ')?.parse::<u64>().ok())
    };
    // The least of its own and its ancestors'.
    let limit = count("hierarchical_memory_limit")?;
    if limit >= NO_LIMIT {
        return Some(true);
    }
    let cache = count("total_inactive_file")? + count("total_active_file")?;
    let taken =
        number("memory.usage_in_bytes")?.saturating_sub(cache) + count("total_swap").unwrap_or(0);
    if taken + storable > limit / 2 {
        Some(false)
    } else if group == top {
        // In a container the limit may be that of an ancestor whose other members we cannot see.
        (number("memory.limit_in_bytes")? == limit).then_some(true)
    } else {
        has_room(top, group.parent()?, storable)
    }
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

    #[test]
    fn a_limit_is_near_by_what_all_its_members_cannot_give_back() {
        let top = tempfile::tempdir().unwrap();
        let (top, job) = (top.path(), top.path().join("job"));
        let show = |group: &Path, own_limit: u64, usage: u64, cache: u64| {
            let counts = format!(
                "hierarchical_memory_limit 1000\ntotal_inactive_file {cache}\ntotal_active_file 0\n"
            );
            fs::create_dir_all(group).unwrap();
            fs::write(group.join("memory.stat"), counts).unwrap();
            fs::write(group.join("memory.limit_in_bytes"), format!("{own_limit}\n")).unwrap();
            fs::write(group.join("memory.usage_in_bytes"), format!("{usage}\n")).unwrap();
        };
        show(&job, NO_LIMIT, 900, 800);
        show(top, 1000, 1000, 800);
        let answers = [300, 301, 401].map(|storable| has_room(top, &job, storable));
        assert_eq!(answers, [Some(true), Some(false), Some(false)]);
        show(top, NO_LIMIT, 1000, 800);
        assert_eq!(has_room(top, &job, 300), None);
    }
}
