//! A simulated disk, and the handles through which one life of a node uses it.

mod content;
mod tree;

use std::{
    io::{self, ErrorKind},
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::{Disk, File, Space};

use content::{PAGE, SECTOR};
pub use tree::Snapshot;
use tree::{Inode, Tree};

use crate::Rng;

/// A disk at least this large never fills, which spares counting its use at each write.
const ROOMY: u64 = 1 << 40;
/// How often `read_cached` finds the bytes in memory.
const CACHED: f64 = 0.7;

/// The default is a healthy, fast and roomy disk.
#[derive(Clone, Debug)]
pub struct DiskFaults {
    /// How long a blocking job takes.
    pub latency: Range<Duration>,
    /// In bytes. A write beyond it fails with `ENOSPC`.
    pub capacity: u64,
    /// The chance that a read fails with `EIO`; likewise for the next two.
    pub read_errors: f64,
    pub write_errors: f64,
    /// A failed sync also loses some of what it should have saved.
    pub sync_errors: f64,
    /// What a failed sync loses stays in the page cache, where the next process finds it.
    pub caches_failed_syncs: bool,
    /// The chance that a sync succeeds and yet loses some or all of what it should have saved. That
    /// shows only once the page cache has forgotten it.
    pub lost_writes: f64,
    /// Syncs fail or lose writes only where the path begins with this.
    pub bad_syncs_in: &'static str,
    /// Every read of a file in this directory fails with `EIO`, though nothing is harmed.
    pub unreadable: Option<&'static str>,
    /// Opening a file fails with `EMFILE`.
    pub out_of_descriptors: bool,
}

impl Default for DiskFaults {
    fn default() -> Self {
        let latency = Duration::from_micros(100)..Duration::from_millis(1);
        Self {
            latency,
            capacity: ROOMY,
            read_errors: 0.0,
            write_errors: 0.0,
            sync_errors: 0.0,
            caches_failed_syncs: false,
            lost_writes: 0.0,
            bad_syncs_in: "",
            unreadable: None,
            out_of_descriptors: false,
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Clone)]
pub(crate) struct Drive(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// The power went in the middle of some work, and the node has yet to be stopped.
    tripped: AtomicBool,
}

struct State {
    tree: Tree,
    rng: Rng,
    faults: DiskFaults,
    life: u64,
    trip_after: Option<u64>,
    syncs: u64,
    /// When it was last made to lose or spoil something, in the world's time.
    disturbed_at: Option<Duration>,
}

impl State {
    fn used(&self) -> u64 {
        self.tree.files().values().map(|inode| lock(inode).allocated()).sum()
    }

    fn fail_read(&mut self, path: &str) -> io::Result<()> {
        let is_unreadable = self.faults.unreadable.is_some_and(|dir| path.starts_with(dir));
        self.fail(|faults| if is_unreadable { 1.0 } else { faults.read_errors })
    }

    fn fail_sync(&mut self, path: &str) -> io::Result<()> {
        self.fail(|it| if path.starts_with(it.bad_syncs_in) { it.sync_errors } else { 0.0 })
    }

    fn fail(&mut self, chance: impl Fn(&DiskFaults) -> f64) -> io::Result<()> {
        match self.rng.chance(chance(&self.faults)) {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(()),
        }
    }
}

impl Drive {
    pub fn new(rng: Rng) -> Self {
        let (tree, faults) = Default::default();
        let state = Mutex::new(State {
            tree,
            rng,
            faults,
            life: 0,
            trip_after: None,
            syncs: 0,
            disturbed_at: None,
        });
        Self(Arc::new(Shared { state, tripped: AtomicBool::new(false) }))
    }

    pub fn for_this_life(&self) -> Arc<dyn Disk> {
        Arc::new(Access { drive: self.clone(), life: Some(self.state().life) })
    }

    pub fn for_all_lives(&self) -> Arc<dyn Disk> {
        Arc::new(Access { drive: self.clone(), life: None })
    }

    pub fn latency(&self) -> Duration {
        let state = &mut *self.state();
        state.rng.duration(state.faults.latency.clone())
    }

    pub fn set_faults(&self, faults: DiskFaults, now: Duration) {
        let earlier = std::mem::replace(&mut self.state().faults, faults);
        if earlier.lost_writes > 0.0 {
            self.disturb(now);
        }
    }

    pub fn disturb(&self, now: Duration) {
        self.state().disturbed_at = Some(now);
    }

    pub fn is_disturbed_since(&self, time: Duration) -> bool {
        let state = self.state();
        let fails_reads = state.faults.read_errors > 0.0 || state.faults.unreadable.is_some();
        fails_reads
            || state.faults.lost_writes > 0.0
            || self.has_tripped()
            || state.disturbed_at.is_some_and(|at| at >= time)
    }

    pub fn trip_after(&self, operations: u64) {
        self.state().trip_after = Some(operations);
    }

    pub fn has_tripped(&self) -> bool {
        self.0.tripped.load(Relaxed)
    }

    pub fn end_life(&self) {
        let mut state = self.state();
        state.life += 1;
        state.trip_after = None;
        self.0.tripped.store(false, Relaxed);
    }

    pub fn lose_power(&self) {
        let state = &mut *self.state();
        state.tree.lose_power(&mut state.rng);
    }

    pub fn evict(&self) {
        self.state().tree.files().values().for_each(|inode| lock(inode).evict());
    }

    pub fn snapshot(&self) -> Snapshot {
        self.state().tree.snapshot()
    }

    pub fn restore(&self, snapshot: &Snapshot) {
        self.state().tree = Tree::restored(snapshot);
    }

    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state();
        state.tree.files().iter().map(|(path, inode)| (path.clone(), lock(inode).size())).collect()
    }

    pub fn flip_byte(&self, path: &str, offset: u64) -> bool {
        self.state().tree.get(path).is_ok_and(|inode| lock(&inode).flip(offset))
    }

    pub fn flip_byte_under_cache(&self, path: &str, offset: u64) -> bool {
        self.state().tree.get(path).map(|inode| lock(&inode).flip_under_cache(offset)).is_ok()
    }

    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    pub fn reset_syncs(&self) {
        self.state().syncs = 0;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.state)
    }
}

/// A way to the drive that closes when `life` ends.
struct Access {
    drive: Drive,
    life: Option<u64>,
}

impl Access {
    fn look(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.drive.state();
        if self.drive.has_tripped() || self.life.is_some_and(|life| life != state.life) {
            return Err(io::Error::other("the life of the node that opened this has ended"));
        }
        Ok(state)
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.look()?;
        match &mut state.trip_after {
            Some(0) => {
                self.drive.0.tripped.store(true, Relaxed);
                return Err(io::Error::other("the simulated power has gone"));
            }
            Some(operations) => *operations -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl Disk for Access {
    fn open(&self, path: &str, create: bool) -> io::Result<Arc<dyn File>> {
        if self.look()?.faults.out_of_descriptors {
            return Err(io::Error::from_raw_os_error(libc::EMFILE));
        }
        let found = self.look()?.tree.get(path);
        let inode = match found {
            Err(_) if create => self.change()?.tree.create(path)?,
            found => found?,
        };
        let access = Access { drive: self.drive.clone(), life: Some(self.look()?.life) };
        Ok(Arc::new(OpenFile { access, inode, path: path.into() }))
    }

    fn read_device(&self, path: &str, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.open(path, false)?;
        let mut state = self.look()?;
        state.fail_read(path)?;
        let inode = state.tree.get(path)?;
        let is_whole = lock(&inode).read_device(buffer, offset);
        is_whole.then_some(()).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn reconcile(&self, path: &str) -> io::Result<()> {
        self.open(path, false)?.sync()?;
        if !cfg!(sabotage = "page-cache") {
            let inode = self.look()?.tree.get(path)?;
            lock(&inode).evict();
        }
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.change()?.tree.remove(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change()?.tree.rename(from, to)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.change().map(|mut state| state.tree.create_dir(path))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.look()?.tree.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.syncs += 1;
        state.fail_sync(dir)?;
        state.tree.sync_dir(dir)
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.look()?;
        let total = state.faults.capacity;
        Ok(Space { total, free: total.saturating_sub(state.used()) })
    }
}

struct OpenFile {
    access: Access,
    inode: Inode,
    path: String,
}

impl File for OpenFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.access.look()?.fail_read(&self.path)?;
        lock(&self.inode).read(buffer, offset).then_some(()).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn read_cached(&self, len: usize, offset: u64) -> Option<Vec<u8>> {
        let is_cached = self.access.look().is_ok_and(|mut state| state.rng.chance(CACHED));
        is_cached.then(|| self.read(len, offset).ok())?
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.access.change()?;
        state.fail(|faults| faults.write_errors)?;
        if state.faults.capacity < ROOMY {
            let growth = lock(&self.inode).growth(offset, bytes.len());
            if growth > 0 && state.used() + growth > state.faults.capacity {
                return Err(io::Error::from_raw_os_error(libc::ENOSPC));
            }
        }
        lock(&self.inode).write(bytes, offset);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.access.look().map(|_| lock(&self.inode).size())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.access.change().map(|_| lock(&self.inode).set_size(size))
    }

    fn punch(&self, offset: u64, len: u64) -> io::Result<()> {
        self.access.change().map(|_| lock(&self.inode).punch(offset, offset.saturating_add(len)))
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.access.change()?;
        state.syncs += 1;
        let outcome = state.fail_sync(&self.path);
        let (State { faults, rng, .. }, mut content) = (&mut *state, lock(&self.inode));
        let is_partial = match outcome {
            Ok(()) if !self.path.starts_with(faults.bad_syncs_in) => false,
            Ok(()) => faults.lost_writes > 0.0 && rng.chance(faults.lost_writes),
            Err(_) => faults.caches_failed_syncs,
        };
        if is_partial {
            let (keep, grain) = (rng.pick(&[0.0, 0.0, 0.5, 0.9]), rng.pick(&[SECTOR, PAGE, PAGE]));
            content.sync_partly(keep, grain, rng);
        }
        match outcome {
            Ok(()) => content.sync(),
            Err(_) => content.fail_sync(rng),
        }
        outcome
    }
}
