//! A move that the kernel cannot follow for a long time. It is a suite of its own, since its child would
//! hold other tests' files open.

mod common;

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    ptr::null_mut,
    sync::{
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

use common::{Cluster, within};
use rustix::fs::{AtFlags, statat};

/// Longer than a caller that may hold a lock is kept waiting, in both of its tries.
const STUCK_FOR: Duration = Duration::from_secs(16);

/// Waits until the thread sleeps at such a place in the kernel.
fn await_stack(thread: i32, is_there: impl Fn(&str) -> bool) {
    let read = |file| fs::read_to_string(format!("/proc/{thread}/{file}")).unwrap();
    let is_stuck = || read("status").contains("State:\tD") && is_there(&read("stack"));
    within(Duration::from_secs(60), || is_stuck().then_some(()));
}

/// A rename that waits for a failed node has the mount's lock on moves. The old parent's lock, which the
/// kernel needs too, is never free unless walks are held back.
#[test]
fn a_walk_in_a_moved_directory_outwaits_a_rename_that_waits_for_a_failed_node() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    for dir in ["wip/shot", "final", "listed/entry", "from/other"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    fs::write(there.join("page"), [0; 4096]).unwrap();
    let [shot, listed] = ["wip/shot", "listed"].map(|dir| File::open(here.join(dir)).unwrap());
    let page = File::open(cluster.mount(4).join("page")).unwrap();
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: a new mapping, which only the kernel touches.
    let buffer =
        unsafe { libc::mmap(null_mut(), 4096, access, libc::MAP_PRIVATE, page.as_raw_fd(), 0) };
    // Or each child of ours would wait for that node as it closed the file.
    drop(page);
    cluster.dev("pause", &["4"]);

    // The listing keeps its directory locked until that page can be read, and the rename waits for it.
    // It is another process's, since the fault also keeps that from starting threads.
    // SAFETY: the child makes one system call, whose buffer is that long.
    let lister = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::syscall(libc::SYS_getdents64, listed.as_raw_fd(), buffer, 4096);
            libc::_exit(0);
        }
        child
    };
    await_stack(lister, |stack| stack.contains("getdents") && stack.contains("fault"));
    let (from, to, (began, has_begun)) =
        (here.join("from/other"), here.join("listed/other"), mpsc::channel());
    let renamer = thread::spawn(move || {
        began.send(rustix::thread::gettid().as_raw_nonzero().get()).unwrap();
        fs::rename(from, to)
    });
    let is_locking = |stack: &str| stack.contains("rename") && !stack.contains("fuse_");
    await_stack(has_begun.recv().unwrap(), is_locking);
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();

    let is_over = AtomicBool::new(false);
    let (has_waited, found) = thread::scope(|scope| {
        for name in ["wip/a", "wip/b", "wip/c", "wip/d"] {
            let (path, is_over) = (here.join(name), &is_over);
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    fs::create_dir(&path).and_then(|()| fs::remove_dir(&path)).unwrap();
                }
            });
        }
        let walker = scope.spawn(|| {
            let found = statat(&shot, "..", AtFlags::empty());
            is_over.store(true, SeqCst);
            found
        });
        thread::sleep(STUCK_FOR);
        let has_waited = !walker.is_finished();
        cluster.dev("resume", &["4"]);
        (has_waited, walker.join().unwrap())
    });
    renamer.join().unwrap().unwrap();
    // SAFETY: the child is ours, and nothing here uses the mapping.
    unsafe {
        libc::waitpid(lister, null_mut(), 0);
        libc::munmap(buffer, 4096);
    }
    assert_eq!(found.map(|it| it.st_ino), Ok(fs::metadata(there.join("final")).unwrap().ino()));
    assert!(has_waited, "the kernel was not kept from moving the directory");
}
