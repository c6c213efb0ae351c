//! A stalled holder's many files hold up no others, on its own node or elsewhere.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    thread,
    time::Instant,
};

use baton_wire::timing::{LEASE, WINDOW};
use rustix::fs::{Advice, fadvise};

use crate::{
    PATIENT,
    common::{Cluster, SHARD_REQUESTS, rise_of, within},
    sent, signal, writer,
};

/// More than there are threads for purges.
const FILES: usize = 200;
/// It stores nothing, so its pause starts no election.
const HOLDER: usize = 5;

#[test]
fn a_node_that_comes_back_does_not_refresh_the_files_that_it_can_no_longer_write() {
    let cluster = Cluster::up();
    let path = |node, number: usize| cluster.mount(node).join(number.to_string());
    let held = Vec::from_iter((0..FILES).map(|it| File::create(path(0, it)).unwrap()));
    fs::write(path(1, FILES), "other").unwrap();
    let other = File::open(path(0, FILES)).unwrap();
    let requests = rise_of(&cluster, SHARD_REQUESTS, || {
        signal(cluster.pid(0), libc::SIGSTOP);
        thread::sleep(LEASE + 2 * WINDOW);
        fs::write(path(1, 0), "new").unwrap();
        signal(cluster.pid(0), libc::SIGCONT);
        within(3 * LEASE, || held[0].write_at(b"old", 0).err());
        assert_eq!(sent(&other, 0, 100).unwrap(), b"other");
        thread::sleep(WINDOW);
    });
    assert!(requests < FILES as u64, "{requests} requests");
    let reopened = File::open(path(0, 0)).unwrap();
    assert_eq!(sent(&reopened, 0, 100).unwrap(), b"new");
    fs::write(path(1, 0), "newer").unwrap();
    assert_eq!(sent(&reopened, 0, 100).unwrap(), b"newer");
}

/// Each such thread makes a request at every lapse. A thousand of those can bring a starved node its next lapse.
#[test]
fn a_later_lapse_starts_no_thread_for_the_files_that_a_node_can_no_longer_write() {
    let cluster = Cluster::up_with(&["--nodes", "5", "--mounts", "6"]);
    let path = |number: usize| cluster.mount(HOLDER).join(number.to_string());
    let supervisor = fs::read_to_string(cluster.dir().join(format!("pid/supervisor-{HOLDER}.pid")));
    let tasks = format!("/proc/{}/task", supervisor.unwrap().trim());
    let threads = || {
        let name = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
        let names = fs::read_dir(&tasks).unwrap().flatten().filter_map(name);
        names.filter(|it| it.trim() == "hold-appends").count()
    };
    let create = |number| {
        let mut options = File::options();
        options.read(number % 2 == 1).write(true).create_new(true).open(path(number)).unwrap()
    };
    let held = Vec::from_iter((0..FILES).map(create));
    signal(cluster.pid(HOLDER), libc::SIGSTOP);
    within(PATIENT, || (threads() == FILES).then_some(()));
    thread::sleep(LEASE + WINDOW);
    signal(cluster.pid(HOLDER), libc::SIGCONT);
    within(PATIENT, || held[0].write_at(b"old", 0).err());
    let _reopened = writer(&path(0));
    within(PATIENT, || (threads() == 0).then_some(()));

    signal(cluster.pid(HOLDER), libc::SIGSTOP);
    within(PATIENT, || (threads() > 0).then_some(()));
    thread::sleep(WINDOW);
    let started = threads();
    signal(cluster.pid(HOLDER), libc::SIGCONT);
    assert_eq!(started, 1);
}

#[test]
fn purges_that_wait_for_a_stalled_holder_leave_threads_for_other_files() {
    let cluster = Cluster::up_with(&["--nodes", "5", "--mounts", "6"]);
    let path = |node, number: usize| cluster.mount(node).join(number.to_string());
    (0..=FILES).for_each(|number| fs::write(path(0, number), "old").unwrap());
    let open = Vec::from_iter((0..=FILES).map(|it| File::open(path(1, it)).unwrap()));
    assert_eq!(sent(&open[FILES], 0, 100).unwrap(), b"old");
    let held = Vec::from_iter((0..FILES).map(|number| writer(&path(HOLDER, number))));
    let end = Instant::now() + 2 * WINDOW;
    while Instant::now() < end {
        held.iter().for_each(|file| file.write_all_at(b"new", 0).unwrap());
    }
    signal(cluster.pid(HOLDER), libc::SIGSTOP);
    open[..FILES].iter().for_each(|file| fadvise(file, 0, None, Advice::WillNeed).unwrap());
    thread::sleep(WINDOW / 4);
    thread::scope(|scope| {
        // Each learns of the holder's last commit, and has its file purged.
        for file in &open[..FILES] {
            scope.spawn(|| file.metadata());
        }
        thread::sleep(WINDOW / 2);
        let began = Instant::now();
        fs::write(path(2, FILES), "new").unwrap();
        let (seen, took) = (sent(&open[FILES], 0, 100), began.elapsed());
        signal(cluster.pid(HOLDER), libc::SIGCONT);
        assert_eq!(seen.unwrap(), b"new");
        assert!(took < 3 * WINDOW, "{took:?}");
    });
}
