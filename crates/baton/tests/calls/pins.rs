//! Reads into a shared mapping whose buffer the daemon cannot see.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    ptr, thread,
    time::Duration,
};

use rustix::{
    mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap},
    process::{Pid, Signal, kill_process},
};

use crate::{Blind, Cluster, rings::Ring};

const PAGE: usize = 4096;
const WORD: usize = 8;

/// Reads a word into a mapping on node 1, whose page is purged while the read waits.
fn read_across_a_purge(
    cluster: &Cluster,
    read: impl Fn(&File, &mut [u8]) -> io::Result<usize> + Sync,
) {
    let path = |node, name: &str| cluster.mount(node).join(name);
    let open = |node, name| File::options().read(true).write(true).open(path(node, name)).unwrap();
    ["source", "target"].iter().for_each(|name| fs::write(path(1, name), [0; PAGE]).unwrap());
    let (source, target) = (open(1, "source"), open(1, "target"));
    let both = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, and lasts until the end of this function.
    let (page, buffer) = unsafe {
        let page = mmap(ptr::null_mut(), PAGE, both, MapFlags::SHARED, &target, 0).unwrap();
        (page, std::slice::from_raw_parts_mut(page.cast::<u8>(), WORD))
    };
    // SAFETY: as above.
    let save = || unsafe { msync(page, PAGE, MsyncFlags::SYNC).unwrap() };
    buffer.fill(2);
    save();

    // The read waits for the node that has buffered this.
    let (holder, daemon) = (open(4, "source"), Pid::from_raw(cluster.pid(4) as i32).unwrap());
    holder.write_all_at(&[1; PAGE], 0).unwrap();
    kill_process(daemon, Signal::STOP).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            while let Err(error) = read(&source, buffer) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted);
            }
        });
        thread::sleep(Duration::from_millis(200));
        // This purges the page.
        target.write_all_at(&[1], 2 * WORD as u64).unwrap();
        kill_process(daemon, Signal::CONT).unwrap();
    });
    save();
    assert_eq!(fs::read(path(2, "target")).unwrap()[..WORD], [1; WORD]);
    // SAFETY: nothing refers to it any more.
    unsafe { munmap(page, PAGE).unwrap() };
}

#[test]
fn a_rings_read_into_a_mapping_outlasts_a_purge() {
    let ring = std::sync::OnceLock::new();
    read_across_a_purge(&Cluster::up(), |file, buffer| {
        match ring.get_or_init(|| Ring::holding(file)) {
            Ok(ring) => ring.read(buffer, 0),
            Err(_) => file.read_at(buffer, 0),
        }
    });
}

#[test]
fn so_does_that_of_a_caller_whom_the_daemon_cannot_see() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    read_across_a_purge(&cluster, |file, buffer| file.read_at(buffer, 0));
}

/// An open bug: the kernel turns our refusal of a later piece into a short count.
#[test]
fn such_a_read_into_ordinary_memory_is_not_cut_short() {
    const LEN: usize = 32 << 20;
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let path = |name: &str| cluster.mount(1).join(name);
    let open = |name| File::options().read(true).write(true).open(path(name)).unwrap();
    fs::write(path("source"), vec![1; LEN]).unwrap();
    fs::write(path("other"), [0; PAGE]).unwrap();
    let (source, other) = (open("source"), open("other"));
    let both = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, and lasts until the end of this function.
    let page = unsafe { mmap(ptr::null_mut(), PAGE, both, MapFlags::SHARED, &other, 0).unwrap() };
    let counts = thread::scope(|scope| {
        let read = |_| source.read_at(&mut vec![0; LEN], 0).ok();
        let reader = scope.spawn(move || Vec::from_iter((0..50).filter_map(read)));
        while !reader.is_finished() {
            // SAFETY: as above.
            unsafe { page.cast::<u8>().write_volatile(1) };
            other.write_all_at(&[1], WORD as u64).unwrap();
            thread::sleep(Duration::from_millis(10));
        }
        reader.join().unwrap()
    });
    // SAFETY: nothing refers to it any more.
    unsafe { munmap(page, PAGE).unwrap() };
    assert!(counts.iter().all(|count| *count == LEN), "{counts:?}");
}
