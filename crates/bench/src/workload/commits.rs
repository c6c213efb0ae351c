//! `append`, `locks` and `commit`: the smallest changes, where the cost of a commit is all there is.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use super::frames::Frames;
use super::{PerThread, Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const COUNTER: &str = "counter";

pub struct Append(pub Frames);

impl Workload for Append {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        self.0.append(farm, worker)
    }

    fn audit(&self, farm: &Farm) {
        self.0.audit(farm);
    }
}

pub struct Locks {
    files: PerThread<File>,
    /// The counter must lie between these two counts of increments.
    acknowledged: AtomicU64,
    begun: AtomicU64,
}

/// The lock belongs to the descriptor, so the threads exclude each other.
pub fn set_lock(file: &File, kind: i32, (l_start, l_len): (i64, i64)) -> io::Result<()> {
    let range = libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: the call only reads `range`.
    let set = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLKW, &range) } == 0;
    if set { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl Locks {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.write_new(&farm.path(0, COUNTER), &[0; 8])?;
        Ok(Self { files: PerThread::new(farm), acknowledged: 0.into(), begun: 0.into() })
    }

    fn read(&self, file: &File, path: &Path) -> Checked<u64> {
        let (least, mut bytes) = (self.acknowledged.load(SeqCst), [0; 8]);
        file.read_exact_at(&mut bytes, 0).during("read", path)?;
        let count = u64::from_le_bytes(bytes);
        require((least..=self.begun.load(SeqCst)).contains(&count), "wrong count", path)?;
        Ok(count)
    }
}

impl Workload for Locks {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let path = farm.path(worker.mount, COUNTER);
        let open = || File::options().read(true).write(true).open(&path).during("open", &path);
        self.files.with(worker.id, open, |file| {
            set_lock(file, libc::F_WRLCK, (0, 8)).during("lock", &path)?;
            let next = self.read(file, &path)? + 1;
            self.begun.fetch_add(1, SeqCst);
            file.write_all_at(&next.to_le_bytes(), 0).during("write", &path)?;
            farm.sync(file, &path)?;
            set_lock(file, libc::F_UNLCK, (0, 8)).during("unlock", &path)?;
            self.acknowledged.fetch_add(1, SeqCst);
            Ok(())
        })
    }

    fn audit(&self, farm: &Farm) {
        let path = farm.path(farm.first_survivor(), COUNTER);
        let read = File::open(&path).during("open", &path).and_then(|file| self.read(&file, &path));
        read.map(drop).unwrap_or_else(|flaw| farm.note_own(flaw));
    }
}

pub struct Commit {
    files: PerThread<File>,
    /// The last time that each thread has given its file, in seconds.
    times: Vec<AtomicU64>,
}

fn time_of(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

impl Commit {
    pub fn new(farm: &Farm) -> Self {
        Self { files: PerThread::new(farm), times: (0..farm.workers()).map(|_| 0.into()).collect() }
    }
}

impl Workload for Commit {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (path, time) = (farm.path(worker.mount, worker.id.to_string()), worker.task + 1);
        // Zero stands for not known.
        self.times[worker.id].store(0, SeqCst);
        let create = || File::create(&path).during("create", &path);
        let change = |file: &mut File| file.set_modified(time_of(time)).during("futimens", &path);
        self.files.with(worker.id, create, change)?;
        self.times[worker.id].store(time, SeqCst);
        Ok(())
    }

    fn audit(&self, farm: &Farm) {
        let times = self.times.iter().map(|time| time.load(SeqCst)).enumerate();
        farm.check_elsewhere(times.filter(|&(_, time)| time > 0), |mount, worker, time| {
            let path = farm.path(mount, worker.to_string());
            let seen = fs::metadata(&path).and_then(|it| it.modified()).during("stat", &path)?;
            require(seen == time_of(time), "stale time", &path)
        });
    }
}
