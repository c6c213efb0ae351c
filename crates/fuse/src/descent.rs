//! Which process descends from which, whatever has become of those between them.
//!
//! Linux overwrites an orphan's parent, and does not show that it has. So the daemon notes each birth
//! on the machine as the kernel reports it, and leaves the record to its successor. A birth that no
//! daemon has witnessed proves less: the parent that `/proc` shows may have adopted the process.
//! Nor can every kernel say who has made a sibling with `CLONE_PARENT`. There a birth leaves the same
//! doubt, but only within the ancestor's control group, or else no later job could run.
//! Whoever cannot be proved clear of an ancestor counts as its descendant.
//!
//! All but [`watch`] and [`keep_in`] can wait for any process, and so is for helper threads.

mod group;
mod record;

use std::{
    io, iter,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::Duration,
};

use baton_fuse_sys::{
    forks::Forks,
    processes::{self, Process},
};
use rustix::event::{PollFd, PollFlags, poll};

pub use self::group::Group;
use self::record::{Birth, Record, Witness};

/// A burst of births is read in one go. A crash loses at most the last such batch.
const BATCH_EVERY: Duration = Duration::from_millis(50);
/// How often a walk starts again because a process on the way has ended.
const WALK_TRIES: usize = 16;

static FORKS: OnceLock<Forks> = OnceLock::new();
static RECORD: LazyLock<Mutex<Record>> = LazyLock::new(Mutex::default);
/// Where the record is to move. The mount's thread must not wait for the record itself.
static NEW_PLACE: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Begins to note births, after those that an earlier daemon has left in this file.
pub fn watch(earlier: Option<&Path>) {
    if FORKS.get().is_some() {
        return;
    }
    *lock(&RECORD) = earlier.map(Record::load).unwrap_or_default();
    let watching = Forks::subscribe().and_then(|forks| {
        let forks = FORKS.get_or_init(|| forks);
        thread::Builder::new().name("fuse-births".into()).spawn(move || {
            loop {
                catch_up();
                thread::sleep(BATCH_EVERY);
                let _ = poll(&mut [PollFd::new(forks, PollFlags::IN)], None);
            }
        })
    });
    if let Err(error) = watching {
        tracing::info!(
            %error,
            "cannot follow new processes; while a program keeps a lock that it has lost, younger ones may be refused too"
        );
    }
}

/// From the next [`catch_up`] on, the record is also written to this file.
pub fn keep_in(path: PathBuf) {
    *lock(&NEW_PLACE) = Some(path);
}

/// Notes the births so far. The calling thread must have the daemon's descriptors.
pub fn catch_up() {
    if let Some(forks) = FORKS.get() {
        let mut record = lock(&RECORD);
        let place = lock(&NEW_PLACE).take();
        record.catch_up(forks, place);
    }
}

/// Whether the births that are to come will name the process that made the call.
pub fn knows_creators() -> bool {
    FORKS.get().is_some_and(Forks::knows_creators)
}

/// A process and its forebears, living or dead, as far as they are known.
pub struct Pedigree(Arc<Birth>);

impl Pedigree {
    /// `None` if the process has ended.
    pub fn of(process: u32) -> io::Result<Option<Self>> {
        for _ in 0..WALK_TRIES {
            let Some(first) = processes::unless_gone(Process::and_parent(process))? else {
                return Ok(None);
            };
            if let Some(birth) = processes::unless_gone(trace(first))? {
                return Ok(birth.map(Self));
            }
        }
        Err(io::Error::other("the caller's ancestors keep changing"))
    }

    /// The forebears that are still there.
    pub fn living_forebears(&self) -> io::Result<Vec<u32>> {
        let mut living = Vec::new();
        for birth in self.line().skip(1) {
            let now = processes::unless_gone(Process::find(birth.pid))?;
            living.extend(now.filter(|it| birth.is_of(*it)).map(|it| it.pid));
        }
        Ok(living)
    }

    /// Whether this is that process, or is known to descend from it.
    pub fn leads_to(&self, ancestor: Process) -> bool {
        self.line().any(|birth| birth.is_of(ancestor))
    }

    /// Whether this is that process, or may descend from it. `group` is one that the ancestor has
    /// been in.
    pub fn may_lead_to(&self, ancestor: Process, group: Group) -> bool {
        // An orphan passes to one of its forebears, or to the first process of its pid namespace.
        let above = Self::of(ancestor.pid).ok().flatten();
        let is_whole = |it: &Self| it.line().last().is_some_and(|it| it.pid == 1);
        let above = above.filter(|it| is_whole(it) && ancestor.is_alive());
        let is_above = |birth: &Birth| {
            above.as_ref().map(|it| it.line().any(|it| (it.pid, it.at) == (birth.pid, birth.at)))
        };
        let may_adopt = |birth: &Birth| {
            is_above(birth) != Some(false) || processes::is_first(birth.pid).unwrap_or(true)
        };
        let is_in_its_group = || {
            group.may_have(self.0.pid)
                || ancestor.is_alive() && Group::of(ancestor.pid).may_have(self.0.pid)
        };
        for birth in self.line() {
            if birth.is_of(ancestor) {
                return true;
            }
            if birth.at < ancestor.start || is_above(birth) == Some(true) {
                return false;
            }
            // The ancestor's siblings, and those of its orphans, have a parent that could adopt them.
            let is_in_doubt = || match birth.witness {
                Witness::Creator => false,
                Witness::Parent => is_in_its_group(),
                Witness::None => true,
            };
            if is_in_doubt() && birth.parent.as_deref().is_some_and(may_adopt) {
                return true;
            }
        }
        true
    }

    /// The same for a process that cannot be looked at, and so with more doubt. It waits for nobody.
    pub fn may_lead_to_stuck(&self, ancestor: u32) -> bool {
        let above = iter::successors(Some(ancestor), |it| processes::parent_of(*it).ok());
        let known = above.take(WALK_TRIES).find_map(|it| lock(&RECORD).childless_until(it));
        let is_in_doubt = |birth: &Birth| match birth.witness {
            Witness::Creator => birth.parent.is_none(),
            Witness::Parent => birth.parent.is_none() || Group::of(ancestor).may_have(self.0.pid),
            Witness::None => true,
        };
        self.line().any(|it| it.pid == ancestor || it.at >= known.unwrap_or(0) && is_in_doubt(it))
    }

    fn line(&self) -> impl Iterator<Item = &Birth> {
        iter::successors(Some(&*self.0), |birth| birth.parent.as_deref())
    }
}

/// Follows `/proc` up to a process that is on record.
fn trace(first: (Process, u32)) -> io::Result<Option<Arc<Birth>>> {
    let (mut unrecorded, mut next) = (Vec::new(), first);
    let recorded = loop {
        let (process, parent) = next;
        if let Some(birth) = lock(&RECORD).birth_of(process) {
            break Some(birth);
        }
        unrecorded.push(process);
        if parent == 0 || unrecorded.len() >= record::GENERATIONS_MAX {
            break None;
        }
        next = Process::and_parent(parent)?;
    };
    let beget = |parent, it: Process| Some(Birth::new(it.pid, it.start, parent, Witness::None));
    Ok(unrecorded.into_iter().rev().fold(recorded, beget))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
