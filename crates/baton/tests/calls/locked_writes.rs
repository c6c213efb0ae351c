//! A write under a lock must outlive the lock's holder, and shared locks must keep writers out.

use std::{fs, os::unix::fs::FileExt};

use rustix::{
    fs::{FlockOperation, fcntl_lock, flock},
    process::{Pid, Signal, kill_process},
};

use crate::{
    Cluster,
    common::{SHARD_REQUESTS, rise_of},
};

#[test]
fn a_write_under_flock_is_saved_when_it_returns() {
    let cluster = Cluster::up();
    let daemon = Pid::from_raw(cluster.pid(1) as i32).unwrap();
    let file = fs::File::create(cluster.mount(1).join("counter")).unwrap();
    flock(&file, FlockOperation::LockExclusive).unwrap();
    file.write_all_at(b"1", 0).unwrap();
    // Not with `baton dev`: starting a program closes a copy of the descriptor, which saves the file.
    kill_process(daemon, Signal::KILL).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("counter")).unwrap(), b"1");
}

#[test]
fn a_long_run_of_writes_under_either_lock_outlives_its_node_with_no_unlock() {
    let cluster = Cluster::up();
    let daemon = Pid::from_raw(cluster.pid(0) as i32).unwrap();
    let [ranged, flocked] =
        ["ranged", "flocked"].map(|it| fs::File::create(cluster.mount(0).join(it)).unwrap());
    let fill = |file: &fs::File| (0..200).for_each(|at| file.write_all_at(b"1", at).unwrap());
    fcntl_lock(&ranged, FlockOperation::LockExclusive).unwrap();
    flock(&flocked, FlockOperation::LockExclusive).unwrap();
    fill(&ranged);
    fill(&flocked);
    kill_process(daemon, Signal::KILL).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("ranged")).unwrap(), [b'1'; 200]);
    assert_eq!(fs::read(cluster.mount(2).join("flocked")).unwrap(), [b'1'; 200]);
}

#[test]
fn shared_locks_soon_cost_no_request_and_still_keep_a_writer_out() {
    let cluster = Cluster::up();
    fs::write(cluster.mount(1).join("db"), "old").unwrap();
    let reader = fs::File::open(cluster.mount(0).join("db")).unwrap();
    let writer = fs::File::options().write(true).open(cluster.mount(1).join("db")).unwrap();
    let query = || {
        let mut data = [0; 3];
        fcntl_lock(&reader, FlockOperation::NonBlockingLockShared).unwrap();
        reader.read_exact_at(&mut data, 0).unwrap();
        fcntl_lock(&reader, FlockOperation::Unlock).unwrap();
        data
    };
    let requests = |_| rise_of(&cluster, SHARD_REQUESTS, || (0..20).for_each(|_| _ = query()));
    assert!((0..10).map(requests).min() < Some(10));
    fcntl_lock(&reader, FlockOperation::LockShared).unwrap();
    let lock = || fcntl_lock(&writer, FlockOperation::NonBlockingLockExclusive);
    assert_eq!(lock(), Err(rustix::io::Errno::AGAIN));
    fcntl_lock(&reader, FlockOperation::Unlock).unwrap();
    lock().and_then(|()| rustix::io::pwrite(&writer, b"new", 0)).unwrap();
    fcntl_lock(&writer, FlockOperation::Unlock).unwrap();
    assert_eq!(&query(), b"new");
}
