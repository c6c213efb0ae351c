//! When every mount makes one call at once, their requests grow only as the mounts do.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use baton_wire::timing::HOLD;
use rustix::fs::{FlockOperation, flock};

use crate::{
    appender,
    common::{Cluster, SHARD_REQUESTS, http_get, within, write_once},
};

const FEW: usize = 3;
const MANY: usize = 12;
/// Twice the mounts may cost 2.5 times as much, and so four times the mounts this.
const GROWTH_MAX: f64 = 6.25;

/// One mount's part.
struct Task {
    dir: PathBuf,
    number: usize,
    count: usize,
}

impl Task {
    fn shared(&self) -> PathBuf {
        self.dir.join("shared")
    }

    fn of(&self, number: usize) -> PathBuf {
        self.dir.join(format!("task{number}"))
    }

    fn own(&self) -> PathBuf {
        self.of(self.number)
    }

    fn all(&self) -> impl Iterator<Item = PathBuf> {
        (0..self.count).map(|number| self.of(number))
    }

    fn read(&self) -> File {
        let file = File::open(self.shared()).unwrap();
        file.read_exact_at(&mut [0; 9], 0).map(|()| file).unwrap()
    }

    fn update(&self) -> File {
        let file = File::options().read(true).write(true).open(self.shared()).unwrap();
        file.read_exact_at(&mut [0; 9], 0).map(|()| file).unwrap()
    }
}

fn requests(cluster: &Cluster) -> u64 {
    let of = |node| {
        let metrics = http_get(&cluster.web_address(node), "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix(SHARD_REQUESTS)?.trim().parse().ok())
    };
    (0..MANY).map(|node| within::<u64>(Duration::from_secs(30), || of(node))).sum()
}

/// `make` makes each task's own entry. Then all `prepare`, and then all `call`, which alone is counted.
fn assert_linear<T: Sync>(make: fn(&Path), prepare: fn(&Task) -> T, call: fn(&Task, &T)) {
    let cluster = Cluster::up_with(&["--mounts", &MANY.to_string()]);
    let cost = |count: usize| {
        let task =
            |number| Task { dir: cluster.mount(number).join(count.to_string()), number, count };
        fs::create_dir(task(0).dir).unwrap();
        fs::write(task(0).shared(), [0; 4096]).unwrap();
        (0..count).for_each(|number| make(&task(number).own()));
        let tasks = Vec::from_iter((0..count).map(task));
        let prepared = Vec::from_iter(tasks.iter().map(prepare));
        let (before, start) = (requests(&cluster), &Barrier::new(count));
        // A request that waits its turn is repeated after each `HOLD`, so those depend on the machine's speed.
        let repeats: u64 = thread::scope(|scope| {
            let spawn = |(task, prepared)| {
                scope.spawn(move || {
                    start.wait();
                    let began = Instant::now();
                    call(task, prepared);
                    began.elapsed().div_duration_f64(HOLD) as u64
                })
            };
            let callers = Vec::from_iter(tasks.iter().zip(&prepared).map(spawn));
            callers.into_iter().map(|it| it.join().unwrap()).sum()
        });
        // Not all of that time was spent on one request, so the few keep theirs. And slowness must not excuse a square.
        let total = requests(&cluster) - before;
        if count == FEW { total } else { total - repeats.min(total / 4) }
    };
    let (few, many) = (cost(FEW), cost(MANY));
    println!("from {few} requests to {many}");
    assert!(many as f64 <= few as f64 * GROWTH_MAX, "requests grew from {few} to {many}");
}

fn directory(path: &Path) {
    fs::create_dir(path).unwrap();
}

fn file(path: &Path) {
    fs::write(path, "x").unwrap();
}

fn look_at_all(task: &Task) {
    task.all().for_each(|path| _ = fs::metadata(path).unwrap());
}

fn rename_own<T>(task: &Task, _: &T) {
    fs::rename(task.own(), task.own().with_extension("done")).unwrap();
}

#[test]
fn each_renames_its_directory_which_all_have_seen() {
    assert_linear(directory, look_at_all, rename_own);
}

#[test]
fn each_renames_its_directory_whose_contents_all_have_seen() {
    let make = |path: &Path| {
        fs::create_dir_all(path.join("frames")).unwrap();
        file(&path.join("frames/1"));
    };
    let look = |task: &Task| {
        for path in task.all() {
            for dir in [&path, &path.join("frames")] {
                assert_eq!(fs::read_dir(dir).unwrap().count(), 1);
            }
            fs::metadata(path.join("frames/1")).unwrap();
        }
    };
    assert_linear(make, look, rename_own);
}

/// Every mount has to follow every move, one at a time, so the work cannot be linear.
#[test]
fn each_renames_its_directory_which_all_have_open_and_all_paths_follow() {
    const COUNT: usize = 6;
    let cluster = Cluster::up_with(&["--mounts", &COUNT.to_string()]);
    let task = |number| Task { dir: cluster.mount(number), number, count: COUNT };
    let tasks = Vec::from_iter((0..COUNT).map(task));
    tasks.iter().for_each(|task| directory(&task.own()));
    let open_all = |task: &Task| Vec::from_iter(task.all().map(|it| File::open(it).unwrap()));
    let (open, start) = (&Vec::from_iter(tasks.iter().map(open_all)), &Barrier::new(COUNT));
    thread::scope(|scope| {
        for task in &tasks {
            scope.spawn(move || {
                start.wait();
                rename_own(task, &());
                for dirs in open {
                    let link = format!("/proc/self/fd/{}", dirs[task.number].as_raw_fd());
                    assert_eq!(fs::read_link(link).unwrap().extension(), Some("done".as_ref()));
                }
            });
        }
    });
}

#[test]
fn each_removes_its_directory_which_all_have_seen() {
    assert_linear(directory, look_at_all, |task, ()| fs::remove_dir(task.own()).unwrap());
}

#[test]
fn each_renames_its_file_which_all_have_open() {
    let open_all = |task: &Task| Vec::from_iter(task.all().map(|it| File::open(it).unwrap()));
    assert_linear(file, open_all, rename_own);
}

#[test]
fn each_appends_to_a_file_that_all_have_open_for_reading() {
    let append = |task: &Task, _: &File| write_once(&appender(&task.shared()), b"x").unwrap();
    assert_linear(file, Task::read, append);
}

#[test]
fn each_writes_its_record_in_a_file_that_all_have_open_for_reading() {
    assert_linear(file, Task::read, |task, _| {
        let file = File::options().write(true).open(task.shared()).unwrap();
        file.write_all_at(b"x", 99 * task.number as u64).unwrap();
    });
}

#[test]
fn each_rewrites_a_file_that_all_have_open_for_reading() {
    assert_linear(file, Task::read, |task, _| fs::write(task.shared(), "x").unwrap());
}

/// With sizes that differ, the order of the calls would decide how many mounts must lower their kernel's.
#[test]
fn each_lengthens_a_file_that_all_have_open() {
    assert_linear(file, Task::update, |_, file| file.set_len(8192).unwrap());
}

#[test]
fn each_shortens_a_file_that_all_have_open() {
    assert_linear(file, Task::update, |_, file| file.set_len(100).unwrap());
}

#[test]
fn each_stores_into_a_mapping_of_a_file_that_all_have_open() {
    use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};
    // SAFETY: the mapping is ours alone, within the file, and not used after it has gone.
    assert_linear(file, Task::update, |task, file| unsafe {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let page = mmap(std::ptr::null_mut(), 4096, access, MapFlags::SHARED, file, 0).unwrap();
        page.cast::<u8>().add(task.number).write_volatile(1);
        msync(page, 4096, MsyncFlags::SYNC).and(munmap(page, 4096)).unwrap();
    });
}

#[test]
fn each_raises_a_counter_under_flock() {
    assert_linear(file, Task::update, |_, file| {
        let mut counter = [0];
        flock(file, FlockOperation::LockExclusive).unwrap();
        file.read_exact_at(&mut counter, 0).unwrap();
        file.write_all_at(&[counter[0] + 1], 0).and_then(|()| file.sync_all()).unwrap();
        flock(file, FlockOperation::Unlock).unwrap();
    });
}
