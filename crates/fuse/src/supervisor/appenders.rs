//! Making appends wait while the kernel's size of their file may be old.
//!
//! An append takes that size for its offset without asking, and passes no gate. Its bytes would land at
//! the true end all the same, but no reply can correct the descriptor's position. It takes the file's lock
//! first, though. So a thread of ours takes that lock with a call which the daemon answers only once it
//! has refreshed the file. That is done for other files that are open for writing too, since `RWF_APPEND` makes an
//! append of any write.
//!
//! Only a sleeping thread can keep that lock, so each file takes one. We [record](baton_fuse_coherence::shared::holders) when
//! each is seen there. Where none was in time, the daemon refuses an append whose offset is not the true end.

use std::{
    collections::VecDeque,
    fs,
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
    path::Path,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use baton_fuse_coherence::shared::{holders::THREAD_NAME, now, table::Table};
use baton_fuse_sys::processes;
use baton_host::{Map, Time};
use baton_wire::Ino;
use rustix::thread::UnshareFlags;

/// The call is the removal of this attribute, which no file has.
pub const HOLD_APPENDS: &str = "system.baton.hold-appends";
/// How many files are held besides those that are known to be appended to. It spares a first `RWF_APPEND`
/// its refusal, and is about what can be started within [`LEAD`](super::LEAD).
const OTHERS_MAX: usize = 1024;
const STACK: usize = 64 * 1024;
/// A stack and one for signals, each with its guard.
const MAPPINGS_PER_THREAD: usize = 4;
/// Holders take one in so many of the threads that there can be. The purge and the next daemon need some too.
const SHARE: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(1);

pub struct Appenders {
    holders: Map<Ino, JoinHandle<()>>,
    holders_max: usize,
    /// The slots and files whose holders have not been seen at the lock.
    unseen: VecDeque<(u32, Ino)>,
}

impl Default for Appenders {
    fn default() -> Self {
        let (holders, unseen) = Default::default();
        Self { holders, holders_max: threads_max() / SHARE, unseen }
    }
}

impl Appenders {
    /// It starts no holder after `until`.
    pub fn hold(&mut self, door: BorrowedFd, table: &'static Table, until: Option<Time>) {
        self.holders.retain(|_, holder| !holder.is_finished());
        let (entered, have_entered) = mpsc::channel::<()>();
        for (slot, ino) in table.appended_files().chain(table.written_files().take(OTHERS_MAX)) {
            if self.holders.len() >= self.holders_max || until.is_some_and(|it| it <= now()) {
                break;
            }
            if self.holders.contains_key(&ino) {
                continue;
            }
            let (door, entered) = (door.as_raw_fd(), entered.clone());
            let hold = move || {
                // SAFETY: the door is borrowed until `entered` has been dropped.
                let is_inside = enter(unsafe { BorrowedFd::borrow_raw(door) });
                drop(entered);
                let Some(file) = is_inside.and_then(|()| open(ino)) else { return };
                let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
                table.with_holder((slot, ino), || {
                    let _always_fails = rustix::fs::removexattr(path, HOLD_APPENDS);
                });
            };
            match thread::Builder::new().name(THREAD_NAME.into()).stack_size(STACK).spawn(hold) {
                Ok(holder) => self.holders.insert(ino, holder),
                Err(_) => break,
            };
            self.unseen.push_back((slot, ino));
            // At real-time priority it would not get this processor until the last had been started.
            thread::yield_now();
            while self.look_at_next(table) {}
        }
        drop(entered);
        let _all_have_been_dropped = have_entered.recv();
    }

    /// Waits until every holder has been seen at its lock, or it is too late for that.
    pub fn await_holders(&mut self, table: &Table, until: Time) {
        while !self.unseen.is_empty() && now() < until {
            if !self.look_at_next(table) {
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    /// True if that leaves one fewer to look at.
    fn look_at_next(&mut self, table: &Table) -> bool {
        let Some((slot, ino)) = self.unseen.pop_front() else { return false };
        let is_done = table.look_at_holder(slot)
            || self.holders.get(&ino).is_none_or(JoinHandle::is_finished);
        if !is_done {
            self.unseen.push_back((slot, ino));
        }
        is_done
    }

    /// A call that no daemon has read would end with this process, and let its file's appends go.
    pub fn outwait(&self, limit: Duration) {
        let give_up = now() + limit;
        while self.holders.values().any(|holder| !holder.is_finished()) && now() < give_up {
            thread::sleep(LOOK_EVERY);
        }
    }
}

/// The lowest of the machine's limits, and those of our control groups.
fn threads_max() -> usize {
    let read = |path: &Path| fs::read_to_string(path).ok()?.trim().parse::<usize>().ok();
    let setting = |name| read(&Path::new("/proc/sys").join(name));
    let by_mappings = setting("vm/max_map_count").map(|it| it / MAPPINGS_PER_THREAD);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = Path::new(groups.lines().find_map(|it| it.strip_prefix("0::/")).unwrap_or(""));
    let of_group = |group| read(&Path::new("/sys/fs/cgroup").join(group).join("pids.max"));
    let limits = [by_mappings, setting("kernel/pid_max"), setting("kernel/threads-max")];
    limits.into_iter().chain(group.ancestors().map(of_group)).flatten().min().unwrap_or(usize::MAX)
}

/// Makes the door this thread's working directory, and leaves it no descriptor. If it had the connection,
/// and the daemon died with its call in hand, each would keep the other for ever.
fn enter(door: BorrowedFd) -> Option<()> {
    // SAFETY: no descriptor is unshared here, and the thread uses none of the process's afterwards.
    unsafe {
        rustix::thread::unshare_unsafe(UnshareFlags::FS).ok()?;
        rustix::process::fchdir(door).ok()?;
        processes::forget_descriptors().then_some(())
    }
}

fn open(ino: Ino) -> Option<OwnedFd> {
    /// Linux's `FILEID_INO64_GEN`: an id in two halves, and a generation.
    const KIND: u32 = 0x81;
    let handle = [12, KIND, (ino.0 >> 32) as u32, ino.0 as u32, 0];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // The kernel has the inode, so this asks the daemon nothing.
    // SAFETY: the handle begins with the length of its rest, and outlives the call.
    unsafe {
        let fd = libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, &handle, flags);
        (fd >= 0).then(|| OwnedFd::from_raw_fd(fd as i32))
    }
}
