//! No thread can be started, as when a job's fork bomb has used up the process table.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
};

use crate::{
    assert_works,
    common::{Cluster, cgroup::Cgroup},
    family,
};

#[test]
fn a_mapping_follows_another_nodes_write_while_no_thread_can_start() {
    const SIZE: usize = 1 << 16;
    let cluster = Cluster::up();
    let Some(cramped) = Cgroup::new("pids", &["pids.max"], 1) else { return };
    cramped.admit(family(&cluster, 1));
    fs::write(cluster.mount(0).join("frame"), [b'A'; SIZE]).unwrap();
    let file = File::open(cluster.mount(1).join("frame")).unwrap();
    // SAFETY: the kernel picks the address.
    let mapping = unsafe {
        libc::mmap(ptr::null_mut(), SIZE, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0)
    };
    assert_ne!(mapping, libc::MAP_FAILED);
    // SAFETY: the file has that byte, and stays mapped until the end.
    let first_byte = || unsafe { mapping.cast::<u8>().read_volatile() };
    assert_eq!(first_byte(), b'A');

    let writer = File::options().write(true).open(cluster.mount(0).join("frame")).unwrap();
    writer.write_all_at(&[b'B'; SIZE], 0).unwrap();
    writer.sync_all().unwrap();
    assert_eq!(first_byte(), b'B');
    assert_works(&cluster, 1, 0, "other");
    // SAFETY: nothing refers into the mapping any more.
    unsafe { libc::munmap(mapping, SIZE) };
}

#[test]
fn a_reload_is_refused_while_no_thread_can_start_and_the_node_goes_on() {
    let cluster = Cluster::up();
    let Some(cramped) = Cgroup::new("pids", &["pids.max"], 1) else { return };
    cramped.admit(family(&cluster, 1));
    let complaint = cluster.sh("! timeout 60 baton reload -c conf/1/node.toml 2>&1");
    assert!(complaint.contains("cannot run"), "{complaint}");
    assert_works(&cluster, 1, 0, "frame");
}
