//! A write under a lock must outlive the lock's holder.

use std::{fs, os::unix::fs::FileExt};

use rustix::{
    fs::{FlockOperation, flock},
    process::{Pid, Signal, kill_process},
};

use crate::Cluster;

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
