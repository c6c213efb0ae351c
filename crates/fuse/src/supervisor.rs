//! A second process that drops mapped pages when the daemon cannot.
//!
//! The kernel never checks a lifetime before it serves a mapping or a splice, so a stopped or
//! cut-off daemon would leave old bytes readable for ever. The daemon therefore publishes, in
//! shared memory, the end of its window and the files that are open for reading. Once the window
//! has ended the supervisor drops their pages, and the next touch waits for the daemon. If the
//! daemon dies, it does the same and then aborts the connection.

use std::{
    ffi::OsString,
    fs, io, mem,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    process::{Child, Command},
    ptr::{self, NonNull},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use baton_host::{Set, Time};
use baton_wire::Ino;
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    fs::MemfdFlags,
    mm::{MapFlags, ProtFlags},
    process::Signal,
    time::{ClockId, clock_gettime},
};

use crate::kernel::{device::Device, mount, pool::Pool};

/// The most open files that are watched. Slots that were never used take no memory.
const SLOTS: usize = 1 << 20;
/// How often pages are dropped again while the daemon stays outside its window.
const REPEAT_EVERY: Duration = Duration::from_millis(500);
/// How long a dead daemon's callers wait for the last purge before they get their error.
const LAST_PURGE_LIMIT: Duration = Duration::from_millis(200);
const MOUNTPOINT_VARIABLE: &str = "BATON_SUPERVISED_MOUNT";

/// How to start the supervisor: a program that calls [`supervise`].
#[derive(Clone, Debug)]
pub struct Supervisor {
    pub program: PathBuf,
    pub args: Vec<OsString>,
    /// Where to record its process id.
    pub pid_file: Option<PathBuf>,
}

/// The memory that both processes share.
#[repr(C)]
struct Table {
    daemon: AtomicU64,
    connection: AtomicU64,
    window_end: AtomicU64,
    slots_used: AtomicU64,
    /// Inode numbers, or 0.
    slots: [AtomicU64; SLOTS],
}

struct Mapping(NonNull<Table>);

impl Mapping {
    fn new(memory: impl AsFd) -> io::Result<Self> {
        if rustix::fs::fstat(&memory)?.st_size != size_of::<Table>() as i64 {
            return Err(io::Error::other("only a BatonFS node can start its supervisor"));
        }
        let (len, access) = (size_of::<Table>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel picks the address, so nothing is overlaid.
        let address =
            unsafe { rustix::mm::mmap(ptr::null_mut(), len, access, MapFlags::SHARED, memory, 0)? };
        NonNull::new(address.cast()).map(Self).ok_or_else(|| io::ErrorKind::OutOfMemory.into())
    }

    fn table(&self) -> &Table {
        // SAFETY: the mapping is aligned and large enough, and atomics may hold any bits.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of::<Table>()) };
    }
}

/// The daemon's end. Using it takes no system call.
pub struct Watch {
    mapping: Mapping,
    free: Vec<u32>,
    process: Option<Child>,
}

impl Watch {
    pub fn start(how: Option<&Supervisor>, device: &Device, mountpoint: &Path) -> io::Result<Self> {
        let memory = rustix::fs::memfd_create("baton-watch", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&memory, size_of::<Table>() as u64)?;
        let mapping = Mapping::new(&memory)?;
        let connection = mount::connection_at(mountpoint)?.unwrap_or(0);
        mapping.table().connection.store(connection.into(), SeqCst);
        mapping.table().daemon.store(std::process::id().into(), SeqCst);
        let process = how.map(|how| spawn(how, memory, device, mountpoint)).transpose()?;
        Ok(Self { mapping, free: Vec::new(), process })
    }

    pub fn window_moved(&self, until: Time) {
        self.mapping.table().window_end.store(until.0, SeqCst);
    }

    /// Gives the slot to pass to [`Self::remove`], unless all are taken.
    pub fn add(&mut self, ino: Ino) -> Option<u32> {
        let table = self.mapping.table();
        let slot = self.free.pop().map_or(table.slots_used.load(SeqCst), u64::from);
        table.slots.get(slot as usize)?.store(ino.0, SeqCst);
        table.slots_used.fetch_max(slot + 1, SeqCst);
        Some(slot as u32)
    }

    pub fn remove(&mut self, slot: u32) {
        self.mapping.table().slots[slot as usize].store(0, SeqCst);
        self.free.push(slot);
    }

    /// Says so, once, if the supervisor has ended.
    pub fn check(&mut self) {
        if let Some(Ok(Some(status))) = self.process.as_mut().map(Child::try_wait) {
            tracing::warn!(%status, "the mount's supervisor has ended; restart the node for another");
            self.process = None;
        }
    }
}

fn spawn(how: &Supervisor, memory: OwnedFd, device: &Device, path: &Path) -> io::Result<Child> {
    let mut command = Command::new(&how.program);
    command.args(&how.args).env(MOUNTPOINT_VARIABLE, path).current_dir("/");
    let child = command.stdin(memory).stdout(device.as_fd().try_clone_to_owned()?).spawn();
    let child = child.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot start the mount's supervisor: {error}"))
    })?;
    if let Some(pid_file) = &how.pid_file {
        fs::write(pid_file, format!("{}\n", child.id()))?;
    }
    Ok(child)
}

/// The body of the supervisor process. Call it before starting any thread.
pub fn supervise() -> io::Result<()> {
    let mapping = Mapping::new(io::stdin())?;
    let table = mapping.table();
    let mountpoint = PathBuf::from(std::env::var_os(MOUNTPOINT_VARIABLE).unwrap_or_default());
    let device = Arc::new(Device::new(io::stdout().as_fd().try_clone_to_owned()?));
    let purger = Purger { pool: Pool::new("purge", device.clone()), busy: Arc::default() };

    let death = Death::watch(table.daemon.load(SeqCst))?;
    let mut pause = Duration::ZERO;
    while !death.happens_within(pause) {
        pause = Time(table.window_end.load(SeqCst)) - now();
        if pause.is_zero() {
            purger.purge(table);
            pause = REPEAT_EVERY;
        }
    }

    purger.purge(table);
    purger.wait(LAST_PURGE_LIMIT);
    // While we hold a live connection, its number cannot have passed to another mount.
    if is_connected(&device) {
        mount::abort_connection(&mountpoint, table.connection.load(SeqCst) as u32)?;
    }
    Ok(())
}

/// Purges each file on a thread of its own, since one sticks at a page that is being read.
struct Purger {
    pool: Pool,
    busy: Arc<Mutex<Set<u64>>>,
}

impl Purger {
    fn purge(&self, table: &Table) {
        let used = table.slots.iter().take(table.slots_used.load(SeqCst) as usize);
        for ino in used.map(|slot| slot.load(SeqCst)).filter(|&ino| ino != 0) {
            if self.busy.lock().unwrap_or_else(PoisonError::into_inner).insert(ino) {
                let busy = self.busy.clone();
                drop(self.pool.run(move |device| {
                    device.drop_pages(Ino(ino), 0, 0);
                    busy.lock().unwrap_or_else(PoisonError::into_inner).remove(&ino);
                }));
            }
        }
    }

    fn wait(&self, limit: Duration) {
        let end = now() + limit;
        while self.busy.lock().is_ok_and(|busy| !busy.is_empty()) && now() < end {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The end of the daemon's mount thread. That thread exits even when others, stuck in the kernel
/// behind requests that it will never answer, keep the process and its descriptors alive.
struct Death {
    signals: libc::sigset_t,
    already: bool,
}

impl Death {
    fn watch(daemon: u64) -> io::Result<Self> {
        // SAFETY: a signal set is valid when zeroed, and the calls only touch it.
        let signals = unsafe {
            let mut signals = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGUSR1);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
            signals
        };
        rustix::process::set_parent_process_death_signal(Some(Signal::USR1))?;
        Ok(Self { signals, already: u64::from(std::os::unix::process::parent_id()) != daemon })
    }

    fn happens_within(&self, limit: Duration) -> bool {
        let limit =
            libc::timespec { tv_sec: limit.as_secs() as _, tv_nsec: limit.subsec_nanos().into() };
        // SAFETY: both pointers are valid for the call.
        self.already || unsafe { libc::sigtimedwait(&self.signals, ptr::null_mut(), &limit) } > 0
    }
}

fn is_connected(device: &Device) -> bool {
    let mut watched = [PollFd::new(device, PollFlags::empty())];
    rustix::event::poll(&mut watched, Some(&Timespec::default())).is_ok()
        && !watched[0].revents().contains(PollFlags::ERR)
}

fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
