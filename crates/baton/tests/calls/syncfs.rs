//! An open bug: Linux does not pass `syncfs` on to a plain FUSE mount.

use std::{
    fs::{self, File},
    io::Write,
};

use rustix::process::{Pid, Signal, kill_process};

use crate::Cluster;

#[test]
fn what_syncfs_has_returned_for_is_saved() {
    let cluster = Cluster::up();
    let daemon = Pid::from_raw(cluster.pid(1) as i32).unwrap();
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    file.write_all(&[1; 100_000]).unwrap();
    rustix::fs::syncfs(&file).unwrap();
    // Not with `baton dev`: starting a program closes a copy of the descriptor, which saves the file.
    kill_process(daemon, Signal::KILL).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("log")).unwrap().len(), 100_000);
}
