//! A move that the kernel cannot follow. It is a suite of its own, since its child would hold other
//! tests' files open.

mod common;

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::process::CommandExt},
    process::Command,
    thread,
    time::Duration,
};

use common::Cluster;
use rustix::fs::{AtFlags, statat};

/// `ESTALE` would say that the directory has been removed.
#[test]
fn a_walk_that_cannot_follow_a_move_in_time_does_not_call_its_directory_stale() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    for dir in ["wip/shot/sub", "listed/entry", "other"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    fs::write(there.join("page"), [0; 4096]).unwrap();
    let [shot, listed] = ["wip/shot", "listed"].map(|dir| File::open(here.join(dir)).unwrap());
    let page = File::open(cluster.mount(4).join("page")).unwrap();
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: a new mapping, which only the kernel touches.
    let buffer = unsafe {
        libc::mmap(std::ptr::null_mut(), 4096, access, libc::MAP_PRIVATE, page.as_raw_fd(), 0)
    } as usize;
    // Or each child of ours would wait for that node as it closed the file.
    drop(page);
    cluster.dev("pause", &["4"]);
    let found = thread::scope(|scope| {
        // The listing keeps its directory locked until that page can be read. The rename waits for it
        // with the mount's lock on moves, so the kernel can move no directory.
        // It is another process's, since the fault also keeps that from starting threads.
        let (mut lister, dir) = (Command::new("true"), listed.as_raw_fd());
        // SAFETY: one system call, whose buffer is that long.
        unsafe {
            lister.pre_exec(move || {
                libc::syscall(libc::SYS_getdents64, dir, buffer, 4096);
                Ok(())
            })
        };
        scope.spawn(move || lister.status());
        thread::sleep(Duration::from_secs(3));
        scope.spawn(|| fs::rename(here.join("other"), here.join("listed/other")));
        thread::sleep(Duration::from_secs(1));
        let moved = fs::rename(there.join("wip/shot"), there.join("shot"));
        let found = moved.map(|()| statat(&shot, "sub", AtFlags::empty()).map(drop));
        cluster.dev("resume", &["4"]);
        found
    });
    // SAFETY: the listing has ended.
    unsafe { libc::munmap(buffer as *mut _, 4096) };
    assert_ne!(found.unwrap(), Err(rustix::io::Errno::STALE));
}
