//! `syncfs` beside a job that stores into a mapping under a memory limit of cgroup v1.

use std::{
    fs::{self, File},
    io::{Read, Write},
    process::{Child, Stdio},
    thread,
    time::Duration,
};

use crate::{
    Cluster,
    common::{cgroup::Cgroup, signals::signal},
    syncfs::syncfs_and_kill,
};

/// For each line of input it stores into all of 16 MiB, and takes that many MiB of memory.
const PROGRAM: &str = "
import mmap, os, sys
MIB, heap = 1 << 20, []
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 16 * MIB)
canvas = mmap.mmap(file, 0)
for round, line in enumerate(sys.stdin, 1):
    for at in range(0, 16 * MIB, 4096): canvas[at] = round
    heap += [b'x' * MIB for _ in range(int(line))]
    os.write(1, b'!')";

struct Job {
    program: Child,
    _group: Cgroup,
}

impl Job {
    /// It runs on node 1, and has made its first stores.
    fn start(cluster: &Cluster, limit_mib: u64) -> Option<Self> {
        if Cgroup::may_limit_memory() {
            eprintln!("NOT TESTED: a limit over the tests themselves may be near");
            return None;
        }
        let group = Cgroup::new("memory", &["memory.limit_in_bytes"], limit_mib << 20)?;
        let mut python = group.command("python3");
        python.args(["-c", PROGRAM]).arg(cluster.mount(1).join("canvas"));
        let program = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut job = Self { program, _group: group };
        job.store_and_take(0);
        job.await_round();
        Some(job)
    }

    fn store_and_take(&mut self, mib: u64) {
        writeln!(self.program.stdin.as_mut().unwrap(), "{mib}").unwrap();
    }

    fn await_round(&mut self) {
        self.program.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("it has been killed");
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.program.kill().and_then(|()| self.program.wait());
    }
}

fn syncfs_saves_the_stores_under(limit_mib: u64) {
    let cluster = Cluster::up();
    let (daemon, root) = (cluster.pid(1), File::open(cluster.mount(1)).unwrap());
    let Some(_job) = Job::start(&cluster, limit_mib) else { return };
    syncfs_and_kill(&root, daemon).unwrap();
    let canvas = fs::read(cluster.mount(2).join("canvas")).unwrap();
    assert_eq!(canvas.iter().step_by(4096).filter(|it| **it == 1).count(), 4096);
}

#[test]
fn syncfs_saves_the_stores_of_a_job_that_is_far_from_its_limit() {
    syncfs_saves_the_stores_under(1024);
}

/// An open bug: a barrier could get that job killed.
#[test]
fn syncfs_saves_the_stores_of_a_job_that_is_near_its_limit() {
    syncfs_saves_the_stores_under(32);
}

/// The flusher waits for the barrier meanwhile, and the job's last MiB are those of its dirty pages.
#[test]
fn a_job_can_grow_to_its_limit_while_a_syncfs_waits_for_other_nodes() {
    let cluster = Cluster::up();
    let others = [0, 2, 3, 4].map(|node| cluster.pid(node));
    let root = File::open(cluster.mount(1)).unwrap();
    let Some(mut job) = Job::start(&cluster, 100) else { return };
    rustix::fs::syncfs(&root).unwrap();
    let mut log = File::create(cluster.mount(1).join("log")).unwrap();
    log.write_all(b"a line\n").unwrap();
    others.into_iter().for_each(|it| signal(it, libc::SIGSTOP));
    thread::scope(|scope| {
        scope.spawn(|| rustix::fs::syncfs(&root));
        thread::sleep(Duration::from_millis(300));
        job.store_and_take(85);
        thread::sleep(Duration::from_secs(5));
        others.into_iter().for_each(|it| signal(it, libc::SIGCONT));
    });
    job.await_round();
}
