//! The programs that still use a mount which has ended, once the node has mounted afresh.
//!
//! Their calls fail by themselves. But mappings would show old pages for ever, and a program
//! that had a lock would go on through the new mount as if it still did. The pages are ended. For the
//! locks the dead mount stays beneath the new one, which tells every later daemon about it, and
//! keeps its device number from passing to another. One that has been unmounted is found in the estates.

mod claim;
mod estate;

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use baton_fuse_sys::{
    device::Device,
    init::Features,
    mount,
    processes::{self, FileId},
    restrictions::Restrictions,
};
use baton_host::Set;
pub use claim::Claim;
pub use estate::{Estate, create_estates, estates};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{Advice, Mode, OFlags, fadvise},
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::descent;

/// How long a new mount waits for `/proc`, where a process can be stuck on any file system.
const SEARCH_LIMIT: Duration = Duration::from_secs(2);
/// How long to wait for a process that has been killed.
const EXIT_LIMIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const SEARCHERS_MAX: usize = 16;
/// How often a search starts again for the sake of processes that were born during it.
const SEARCHES_MAX: usize = 8;

/// Names a node, of any cluster, at one mount point, since the machine last started. It has only one live
/// mount there. Either name will do: a node can get a new certificate, or start in a new container.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Owner([u64; 2]);

impl Owner {
    /// Only one node runs with a certificate, or with a data directory.
    pub fn new(certificate: u64, data_dir: &Path, mountpoint: &Path) -> Self {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let place = [&boot, mountpoint.as_os_str().as_encoded_bytes()].concat();
        let home = fs::metadata("/proc/self/ns/mnt").map_or(certificate, |namespace| {
            xxh3_64_with_seed(data_dir.as_os_str().as_encoded_bytes(), namespace.ino())
        });
        Self([certificate, home].map(|node| xxh3_64_with_seed(&place, node)))
    }

    /// Names that no node of another cluster can have.
    pub fn within(self, cluster: u64) -> [u64; 2] {
        self.0.map(|name| xxh3_64_with_seed(&name.to_le_bytes(), cluster))
    }
}

/// Fails every call on the mount at this path, if there is one, and ends its pages.
pub fn end(path: &Path) -> io::Result<()> {
    // A search that is held up outlasts the mount. Until it ends, the number must stay that mount's.
    let pin = Arc::new(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    let Some(dead) = mount::connection_at(path)? else { return Ok(()) };
    mount::abort(path)?;
    end_pages(DeadMount::attached(dead), pin)
}

/// Mounts in place of the dead mounts at this path, or on top of those that must stay.
pub fn replace(
    path: &Path,
    owner: Owner,
    restrictions: Restrictions,
) -> io::Result<(Device, Features)> {
    end(path)?;
    for dead in DeadMount::detached(&mount::connections_at(path)?, owner) {
        end_pages(dead, ())?;
        if !DeadLocks::of(dead).may_be_believed_in() {
            dead.forget();
        }
    }
    let signed = Estate::signed_by(owner);
    let mounted = mount::mount(path, restrictions, |dead| {
        let locks = DeadLocks::of(DeadMount::attached(dead));
        // Only the end of the file system shows that an unseen holder has gone, so it must not stay.
        if locks.has_unseen_holder() && signed.iter().any(|it| it.0 == dead) {
            return false;
        }
        let must_stay = locks.may_be_believed_in();
        for (_, id) in signed.iter().filter(|it| it.0 == dead && !must_stay) {
            Estate::of(dead).unsign(owner, *id);
        }
        must_stay
    })?;
    mount::connection_at(path)?.inspect(|connection| Estate::of(*connection).begin());
    Ok(mounted)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DeadMount {
    connection: u32,
    /// Its node and its incarnation, if it has been unmounted. Its number then passes to any other
    /// file system as soon as nothing uses it.
    detached: Option<(Owner, u64)>,
}

impl DeadMount {
    fn attached(connection: u32) -> Self {
        Self { connection, detached: None }
    }

    /// The node's mounts that are on record, and not among those at its mount point.
    fn detached(stack: &[u32], owner: Owner) -> impl Iterator<Item = Self> {
        let signed = Estate::signed_by(owner).into_iter().filter(|it| !stack.contains(&it.0));
        signed.map(move |(connection, id)| Self { connection, detached: Some((owner, id)) })
    }

    /// Call it once nobody believes in its locks.
    pub fn forget(self) {
        self.detached.inspect(|(owner, id)| Estate::of(self.connection).unsign(*owner, *id));
    }

    /// If so, whatever has been seen with its number before this call belongs to it.
    fn exists(self) -> bool {
        self.detached.is_none_or(|(_, id)| mount::incarnation(self.connection) == Some(id))
    }

    fn has(self, file: FileId) -> bool {
        file.connection == self.connection && self.exists()
    }
}

/// The locks that were held when a mount ended.
#[derive(Clone)]
pub struct DeadLocks {
    pub mount: DeadMount,
    pub claims: Set<Claim>,
    /// If not, any file may have been locked.
    is_complete: bool,
}

impl DeadLocks {
    /// `stack` has the connections at the node's mount point, from the live one down. That one can
    /// be there twice, if it has been bound to itself.
    pub fn all(stack: &[u32], owner: Owner) -> Vec<Self> {
        let beneath = stack.iter().filter(|it| **it != stack[0]).map(|it| DeadMount::attached(*it));
        // Before Linux 6.5 the last dead mount stays even if it had no locks.
        let beneath = beneath.map(Self::of).filter(|it| !it.are_none());
        beneath.chain(DeadMount::detached(stack, owner).map(Self::of)).collect()
    }

    fn of(mount: DeadMount) -> Self {
        let (claims, is_complete) = Estate::of(mount.connection).claims();
        Self { mount, claims, is_complete }
    }

    pub fn include(&self, file: FileId) -> bool {
        file.connection == self.mount.connection
            && (!self.is_complete || self.claims.iter().any(|it| it.ino == file.ino))
            && self.mount.has(file)
    }

    /// Just the locks of that claim's job.
    pub fn of_job(&self, claim: &Claim) -> Self {
        let claims = self.claims.iter().copied().filter(|it| it.job == claim.job).collect();
        Self { mount: self.mount, claims, is_complete: true }
    }

    fn may_be_believed_in(self) -> bool {
        within_limit(move || {
            descent::catch_up();
            self.are_believed_in()
        }) != Some(false)
    }

    fn are_none(&self) -> bool {
        self.is_complete && self.claims.is_empty()
    }

    fn has_unseen_holder(&self) -> bool {
        self.claims.iter().any(|claim| claim.job.is_none())
    }

    /// Whether any process still has one of the files open. Nothing can open them again.
    pub fn are_believed_in(&self) -> bool {
        if self.are_none() || !self.mount.exists() {
            return false;
        }
        if self.has_unseen_holder() {
            return true;
        }
        let jobs = Claim::one_for_each_job(&self.claims);
        let holds = |process| match processes::descriptors(process) {
            Ok(descriptors) => {
                descriptors.iter().any(|it| self.include(it.file))
                    || Claim::mapped_by(&self.claims, process)
                        .into_iter()
                        .any(|it| self.include(it))
            }
            Err(error) if processes::is_refusal(&error) => {
                jobs.iter().any(|claim| claim.may_be_kept_by(process))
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

/// `None` if the search could not be started, or is still going on.
fn within_limit(search: impl FnOnce() -> bool + Send + 'static) -> Option<bool> {
    let (sender, answer) = mpsc::channel();
    thread::Builder::new().spawn(move || sender.send(search())).ok()?;
    answer.recv_timeout(SEARCH_LIMIT).ok()
}

/// Linux keeps a dead mount's pages. Those of a file that is only open can be dropped, but only the
/// lost connection could take them from a mapping. So those who map them are killed, since they
/// could catch a `SIGBUS` and read on. `pin` is kept for as long as anyone may be killed.
fn end_pages(dead: DeadMount, pin: impl Clone + Send + 'static) -> io::Result<()> {
    if Estate::of(dead.connection).is_purged() || !dead.exists() {
        return Ok(());
    }
    let searchers = baton_os::Pool::new("fuse-mappers".into(), SEARCHERS_MAX);
    let give_up = Instant::now() + SEARCH_LIMIT;
    let time_left = || give_up.saturating_duration_since(Instant::now());
    for search in 0..SEARCHES_MAX {
        let (sender, ended) = mpsc::channel();
        for process in processes::all()? {
            let (sender, pin) = (sender.clone(), pin.clone());
            searchers.run(Box::new(move || {
                let _ = sender.send(end_if_mapper(process, dead).is_some());
                drop(pin);
            }));
        }
        drop(sender);
        let next = || ended.recv_timeout(time_left()).ok();
        let has_ended_any = std::iter::from_fn(next).filter(|was_ended| *was_ended).count() > 0;
        if search > 0 && !has_ended_any {
            break;
        }
        // One that has been ended may have forked just before, and one with a descriptor may have
        // mapped its file since the search.
        if within_limit(move || drop_unmapped_pages(dead)) == Some(false) && !has_ended_any {
            break;
        }
    }
    Ok(())
}

fn end_if_mapper(process: u32, dead: DeadMount) -> Option<()> {
    // Opened first, so that the signal cannot reach another that has taken the number.
    let target = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
    // If `/proc` is another pid namespace's, the number means another process there.
    processes::process_of(process).ok()?;
    processes::mapped_files(process).into_iter().any(|file| dead.has(file)).then_some(())?;
    tracing::warn!(pid = process, "killing a program that would read old pages of the dead mount");
    pidfd_send_signal(&target, Signal::KILL).ok()?;
    // Its pages cannot be dropped while it maps them.
    let _ = poll(&mut [PollFd::new(&target, PollFlags::IN)], Some(&EXIT_LIMIT));
    Some(())
}

/// A descriptor can still be mapped, or given to `sendfile`. False if there is none. This needs a
/// thread of its own, which it leaves with no descriptors.
fn drop_unmapped_pages(dead: DeadMount) -> bool {
    // A supervisor may still keep an unmounted connection, and closing a copy then waits for it. So
    // no child of ours may inherit one.
    // SAFETY: the thread has used no descriptor.
    unsafe { processes::forget_descriptors() };
    let all = processes::all().into_iter().flatten().flat_map(processes::descriptors).flatten();
    let mut are_any = false;
    for copy in all.filter(|it| dead.has(it.file)).filter_map(|it| it.duplicate().ok()?) {
        // A dirty page goes only at the second attempt, once its write-back has failed.
        let _ = [(); 2].map(|()| fadvise(&copy, 0, None, Advice::DontNeed));
        are_any = true;
    }
    are_any
}
