//! The programs that still use a mount which has ended, once the node has mounted afresh.
//!
//! Their descriptors fail by themselves. But their mappings would show old pages for ever, and one
//! that had a lock would go on through the new mount as if it still did. The first are ended. For the
//! second the dead mount stays beneath the new one, which tells every later daemon about it, and
//! keeps its device number from passing to another.

mod estate;

use std::{
    io,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use baton_host::Set;
pub use estate::{Claim, Estate};
use rustix::{
    fs::{Mode, OFlags},
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use crate::kernel::{
    device::Device,
    mount,
    processes::{self, FileId},
};

/// How long a new mount waits for `/proc`, where a process can be stuck on any file system.
const SEARCH_LIMIT: Duration = Duration::from_secs(2);
const SEARCHERS_MAX: usize = 16;
/// How often a search starts again for the sake of processes that were born during it.
const SEARCHES_MAX: usize = 8;

/// Mounts in place of the dead mounts at this path, or on top of those that must stay.
pub fn replace(path: &Path) -> io::Result<Device> {
    if let Some(dead) = mount::connection_at(path)? {
        mount::abort(path)?;
        if !Estate::of(dead).is_purged() {
            end_mappers(path, dead)?;
        }
    }
    let device = mount::mount(path, |dead| {
        let (locks, (sender, answer)) = (DeadLocks::of(dead), mpsc::channel());
        let search = thread::Builder::new().spawn(move || sender.send(locks.are_believed_in()));
        search.is_err() || answer.recv_timeout(SEARCH_LIMIT) != Ok(false)
    })?;
    mount::connection_at(path)?.inspect(|connection| Estate::of(*connection).begin());
    Ok(device)
}

/// The locks that were held when a mount ended.
#[derive(Clone)]
pub struct DeadLocks {
    pub connection: u32,
    /// `None` if there is no record, so that any file may have been locked.
    claims: Option<Set<Claim>>,
}

impl DeadLocks {
    pub fn of(connection: u32) -> Self {
        Self { connection, claims: Estate::of(connection).claims() }
    }

    pub fn include(&self, file: FileId) -> bool {
        file.connection == self.connection
            && self.claims.as_ref().is_none_or(|claims| claims.iter().any(|it| it.ino == file.ino))
    }

    pub fn hidden_takers(&self) -> impl Iterator<Item = u32> {
        self.claims.iter().flatten().filter_map(|claim| claim.hidden)
    }

    /// Whether any process still has one of the files open. Nothing can open them again.
    pub fn are_believed_in(&self) -> bool {
        if self.claims.as_ref().is_some_and(Set::is_empty) {
            return false;
        }
        let holds = |process| match processes::descriptors(process) {
            Ok(descriptors) => descriptors.iter().any(|descriptor| self.include(descriptor.file)),
            Err(error) if processes::is_refusal(&error) => {
                self.hidden_takers().any(|it| it == process)
            }
            Err(_) => true,
        };
        let mut seen = Set::default();
        // A holder may fork and end between the listing and its turn.
        for _ in 0..SEARCHES_MAX {
            let Ok(mut unseen) = processes::all() else { return true };
            unseen.retain(|process| seen.insert(*process));
            if unseen.is_empty() {
                return false;
            }
            if unseen.into_iter().any(holds) {
                return true;
            }
        }
        true
    }
}

/// Linux keeps a dead mount's pages, and only its lost connection could drop them. Those who map
/// them are killed, since they could catch a `SIGBUS` and read on.
fn end_mappers(path: &Path, dead: u32) -> io::Result<()> {
    // A search that is held up outlasts the mount. Until it ends, the number must stay that mount's.
    let pin = Arc::new(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    let searchers = baton_os::Pool::new("fuse-mappers".into(), SEARCHERS_MAX);
    let give_up = Instant::now() + SEARCH_LIMIT;
    for _ in 0..SEARCHES_MAX {
        let (sender, ended) = mpsc::channel();
        for process in processes::all()? {
            let (sender, pin) = (sender.clone(), pin.clone());
            searchers.run(Box::new(move || {
                let _ = sender.send(end_if_mapper(process, dead).is_some());
                drop(pin);
            }));
        }
        drop(sender);
        let next = || ended.recv_timeout(give_up.saturating_duration_since(Instant::now())).ok();
        // One that has been ended may have forked just before.
        if std::iter::from_fn(next).filter(|was_ended| *was_ended).count() == 0 {
            break;
        }
    }
    Ok(())
}

fn end_if_mapper(process: u32, dead: u32) -> Option<()> {
    // Opened first, so that the signal cannot reach another that has taken the number.
    let target = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
    processes::maps_from(process, dead).then_some(())?;
    tracing::warn!(pid = process, "killing a program that would read old pages of the dead mount");
    pidfd_send_signal(target, Signal::KILL).ok()
}
