//! A renderer uses up the memory. One limit over it and its node stands in for a full machine.

use std::{
    fs::{self, File},
    process::Command,
    time::Duration,
};

use crate::{
    common::{BATON, Cluster, cgroup::Cgroup, process_figure, within},
    daemon::Daemon,
};

const LIMIT_MIB: u64 = 400;
/// It grows by a MiB at each step, and writes a frame buffer in the way that it is told to. It is
/// the one to be killed, as it is under the shipped service.
const RENDERER: &str = "
import mmap, os, sys, time
open('/proc/self/oom_score_adj', 'w').write('1000')
file, heap, MIB = open('mnt/0/frame-buffer', 'w+b'), [], 1 << 20
file.truncate(200 * MIB)
mapping = mmap.mmap(file.fileno(), 0)
for step in range(2 * int(sys.argv[1])):
    heap.append(b'x' * MIB)
    at = step % 200 * MIB
    exec(sys.argv[2])
    time.sleep(0.02)";

/// It has a write buffered for as long as the command that it is given runs.
const BYSTANDER: &str = "
import os, sys
go, told = os.pipe()
if not os.fork():
    os.close(told), os.read(go, 1), os.execvp(sys.argv[1], sys.argv[1:])
file = os.open('mnt/0/unsaved', os.O_WRONLY | os.O_CREAT)
os.write(file, b'pixels'), os.close(told), os.wait(), os.fsync(file)";

fn outlives_a_renderer(writing: &str, limit: Duration) {
    let cluster = Cluster::up();
    let limits = ["memory.limit_in_bytes", "memory.max"];
    let Some(machine) = Cgroup::new("memory", &limits, LIMIT_MIB << 20) else { return };
    // A copy, so that the node's code is counted under the limit, and can be evicted for it.
    let binary = cluster.dir().join("baton");
    let mut copy = machine.command("strip");
    assert!(copy.arg("-o").arg(&binary).arg(BATON).status().unwrap().success());
    File::open(&binary).unwrap().sync_all().unwrap();
    let log = File::options().append(true).open(cluster.dir().join("log/0.log")).unwrap();
    let daemon = Daemon::start(&cluster, machine.command(&binary).stderr(log));
    if cluster.log(0).contains("CAP_IPC_LOCK") {
        return eprintln!("NOT TESTED: memory cannot be locked here");
    }

    // This process opens nothing on that mount: if it stuck, so would every child that had inherited
    // the descriptor, and with them the other tests.
    let mut python = Command::new("python3");
    let renderer = machine.command("python3");
    python.args(["-c", BYSTANDER]).arg(renderer.get_program()).args(renderer.get_args());
    python.args(["-c", RENDERER, &LIMIT_MIB.to_string(), writing]).current_dir(cluster.dir());
    let mut bystander = python.spawn().unwrap();
    assert!(within(limit, || bystander.try_wait().unwrap()).success(), "the lease was lost");
    assert_eq!(fs::read(cluster.mount(1).join("unsaved")).unwrap(), b"pixels");
    let figure = |name| process_figure(daemon.pid(), name);
    assert!(figure("RssFile") + figure("RssShmem") >= figure("VmExe"), "code has been evicted");
}

#[test]
fn a_mount_outlives_a_renderer_that_uses_up_the_memory() {
    outlives_a_renderer(
        "os.pwrite(file.fileno(), b'y' * (MIB // 4), at)",
        Duration::from_secs(120),
    );
}

/// This needs `CAP_SYS_RESOURCE`, or version 2 of control groups. Without, it fails now and then.
#[test]
fn a_mount_outlives_a_renderer_that_uses_up_the_memory_through_a_mapping() {
    outlives_a_renderer("mapping[at:at + MIB] = b'y' * MIB", Duration::from_secs(45));
}
