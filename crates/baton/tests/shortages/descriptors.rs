//! Daemons can open no more files.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::{
    PATIENCE, assert_works, await_safe,
    common::{Cluster, within},
};

#[test]
fn a_majority_that_runs_out_of_descriptors_carries_on_afterwards() {
    let cluster = Cluster::up();
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit_to = |current| {
        for node in 0..3 {
            let pid = Pid::from_raw(cluster.pid(node) as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current, maximum }).unwrap();
        }
    };
    limit_to(Some(3));
    let has_met_it = |node| cluster.log(node).contains("Too many open files");
    within(PATIENCE, || (0..3).all(has_met_it).then_some(()));
    // By now each agent has had to look at its disk.
    std::thread::sleep(std::time::Duration::from_secs(3));
    limit_to(maximum);
    await_safe(&cluster);
    assert_works(&cluster, 0, 1, "frame");
    assert!((0..3).all(|node| !cluster.log(node).contains("stopped storing")));
}

#[test]
fn calls_on_a_mount_that_has_no_descriptors_wait_and_are_right() {
    let cluster = Cluster::up();
    cluster.sh(&format!(
        r#"python3 - {} <<'END'
import fcntl, mmap, os, resource, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

daemon, here, there = int(sys.argv[1]), Path("mnt/4").resolve(), Path("mnt/1").resolve()
(there / "old").mkdir()
for name in "grown", "locked", "mapped":
    (there / name).write_bytes(b"old")
grown = os.open(here / "grown", os.O_RDONLY)
assert os.pread(grown, 9, 0) == b"old"
locked, mapped = (os.open(here / name, os.O_RDWR) for name in ("locked", "mapped"))
os.chdir(here / "old")

def move():
    os.rename(there / "old", there / "new")
    assert os.getcwd() == str(here / "new")

def grow():
    with open(there / "grown", "ab") as file:
        file.write(b"new")
    assert os.pread(grown, 9, 0) == b"oldnew"

def lock():
    fcntl.lockf(locked, fcntl.LOCK_EX)

def store():
    # By a call, since a fault would keep the interpreter's lock.
    source, sink = os.pipe()
    os.write(sink, b"new")
    os.readv(source, [mapping])
    os.fsync(mapped)
    assert (there / "mapped").read_bytes() == b"new"

mapping, limit = mmap.mmap(mapped, 0), resource.prlimit(daemon, resource.RLIMIT_NOFILE)
with ThreadPoolExecutor(4) as threads:
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, (3, limit[1]))
    calls = [(call.__name__, threads.submit(call)) for call in (move, grow, lock, store)]
    time.sleep(4)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, limit)
failures = [(name, call.exception()) for name, call in calls if call.exception()]
assert not failures, failures
END"#,
        cluster.pid(4)
    ));
}
