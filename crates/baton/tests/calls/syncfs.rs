//! `syncfs`, which Linux does not pass on to a plain FUSE mount.

use std::{
    fs::{self, File},
    io::Write,
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
    sync::{
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use rustix::io::Errno;

use crate::{
    Cluster,
    common::{SHARD_REQUESTS, cgroup::Cgroup, rise_of, signals::signal},
    fsyncs::Word,
};

#[test]
fn what_syncfs_has_returned_for_is_saved() {
    let cluster = Cluster::up();
    let daemon = cluster.pid(1);
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    file.write_all(&[1; 100_000]).unwrap();
    rustix::fs::syncfs(&file).unwrap();
    // Not with `baton dev`: starting a program closes a copy of the descriptor, which saves the file.
    signal(daemon, libc::SIGKILL);
    assert_eq!(fs::read(cluster.mount(2).join("log")).unwrap().len(), 100_000);
}

/// Another node's `stat` shows what has been committed, and does not hasten that. The rival calls
/// send the flusher after each barrier's page while it goes up.
#[test]
fn syncfs_saves_beside_other_calls_of_it_and_after_a_reload() {
    let cluster = Cluster::up();
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    for round in [0, 1] {
        let (root, is_over) = (File::open(cluster.mount(1)).unwrap(), AtomicBool::new(false));
        let sizes = thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) && rustix::fs::syncfs(&root).is_ok() {
                    thread::sleep(Duration::from_micros(50));
                }
            });
            let sizes = [(); 3].map(|()| {
                file.write_all(&[1; 100_000]).ok()?;
                rustix::fs::syncfs(&file).ok()?;
                Some(fs::metadata(cluster.mount(2).join("log")).ok()?.len())
            });
            is_over.store(true, SeqCst);
            sizes
        });
        assert_eq!(sizes, [1, 2, 3].map(|count| Some((3 * round + count) * 100_000)));
        cluster.dev("reload", &["1"]);
    }
}

#[test]
fn syncfs_fails_if_a_crash_has_lost_the_writes() {
    let cluster = Cluster::up();
    let daemon = cluster.pid(1);
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    file.write_all(&[1; 100_000]).unwrap();
    signal(daemon, libc::SIGKILL);
    if rustix::fs::syncfs(&file).is_ok() {
        assert_eq!(fs::read(cluster.mount(2).join("log")).unwrap().len(), 100_000);
    }
}

/// Nothing interrupts that call, so a wait for the heal could last for ever. After that it works again.
#[test]
fn on_a_node_that_is_cut_off_it_fails_each_time() {
    let cluster = Cluster::up();
    let path = cluster.mount(1).join("log");
    let [(begin, has_begun), (cut, is_cut_off)] = [(); 2].map(|()| mpsc::channel());
    let (end, outcomes) = mpsc::channel();
    thread::spawn(move || {
        // Every program that any test starts would close a copy of the descriptor, and wait for that.
        // SAFETY: this thread gets a table of its own, and uses no descriptor from before.
        let unshared =
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
        assert_eq!(unshared, 0);
        let mut file = File::create(path).unwrap();
        let mut is_last = false;
        while file.write_all(b"a line\n").is_ok() && !is_last {
            let _ = begin.send(());
            is_last = is_cut_off.recv_timeout(Duration::from_millis(10))
                != Err(RecvTimeoutError::Timeout);
        }
        end.send([(); 3].map(|()| rustix::fs::syncfs(&file)))
    });
    has_begun.recv().unwrap();
    cluster.dev("isolate", &["1"]);
    let _ = cut.send(());
    let outcomes = outcomes.recv_timeout(Duration::from_secs(120));
    cluster.dev("heal", &[]);
    assert_eq!(outcomes, Ok([Err(Errno::IO); 3]));
    let sync_root = || rustix::fs::syncfs(File::open(cluster.mount(1)).ok()?).ok();
    crate::within(Duration::from_secs(120), sync_root);
}

/// The daemon starts a process for its first barrier.
#[test]
fn writes_that_are_committed_at_once_wait_for_no_barrier() {
    let cluster = Cluster::up();
    let has_holder = || {
        let children = format!("/proc/{}/task/*/children", cluster.pid(1));
        cluster
            .sh(&format!(
                "for child in $(cat {children}); do cat /proc/$child/cmdline || true; done"
            ))
            .contains("hold-barriers")
    };
    // For a moment after an election or a close, the leader cannot rule out a lease on another node.
    let mut rounds = 0..;
    crate::within(Duration::from_secs(60), || {
        let log = format!("log{}", rounds.next()?);
        fs::write(cluster.mount(2).join(&log), "").unwrap();
        cluster.dev("reload", &["1"]);
        cluster.sh(&format!("echo appended >>mnt/1/{log}; (flock 1; echo locked) 1<>mnt/1/{log}"));
        (!has_holder()).then_some(())
    });
    fs::write(cluster.mount(1).join("new"), "buffered").unwrap();
    assert!(has_holder());
}

/// A writable mapping of more pages than a barrier may keep from the flusher under a memory limit.
struct LargeMapping {
    pages: *mut libc::c_void,
    _file: File,
}

impl LargeMapping {
    const LEN: usize = 8 << 20;

    fn on(cluster: &Cluster, node: usize) -> Self {
        File::create(cluster.mount(2).join("big")).unwrap().set_len(Self::LEN as u64).unwrap();
        let file =
            File::options().read(true).write(true).open(cluster.mount(node).join("big")).unwrap();
        let (rights, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the mapping is new, and the file has all of its bytes.
        let pages =
            unsafe { libc::mmap(ptr::null_mut(), Self::LEN, rights, libc::MAP_SHARED, fd, 0) };
        assert_ne!(pages, libc::MAP_FAILED);
        Self { pages, _file: file }
    }

    /// Repeats `work` until all pages have stayed cached during it. A node that is late with a renewal loses them.
    fn while_cached(&self, log: &File, mut work: impl FnMut()) {
        let mut are_cached = vec![0u8; Self::LEN / rustix::param::page_size()];
        while are_cached.iter().any(|it| it & 1 == 0) {
            rustix::fs::syncfs(log).unwrap();
            // SAFETY: the range is the mapping's, and there is a byte for each of its pages.
            unsafe {
                assert_eq!(libc::madvise(self.pages, Self::LEN, libc::MADV_POPULATE_READ), 0);
                work();
                assert_eq!(libc::mincore(self.pages, Self::LEN, are_cached.as_mut_ptr()), 0);
            }
        }
    }
}

impl Drop for LargeMapping {
    fn drop(&mut self) {
        // SAFETY: it is not used again.
        unsafe { libc::munmap(self.pages, Self::LEN) };
    }
}

#[test]
fn beside_a_large_mapping_with_no_memory_limit_writes_are_buffered_and_syncfs_saves_them() {
    const WRITES: u64 = 500;
    let cluster = Cluster::up();
    let mapping = LargeMapping::on(&cluster, 0);
    let log = File::create(cluster.mount(0).join("log")).unwrap();
    let (mut requests, mut size) = (0, 0);
    mapping.while_cached(&log, || {
        let write = || (0..WRITES).for_each(|_| (&log).write_all(b"x").unwrap());
        (requests, size) = (rise_of(&cluster, SHARD_REQUESTS, write), size + WRITES);
    });
    // A limit over the tests themselves may or may not be near.
    assert!(requests < WRITES || Cgroup::may_limit_memory(), "{requests} requests");
    (&log).write_all(b"x").unwrap();
    rustix::fs::syncfs(&log).unwrap();
    assert_eq!(fs::metadata(cluster.mount(2).join("log")).unwrap().len(), size + 1);
}

/// For machines with no cgroup v1. Node 1 is shown one, with every thread in a group that has a memory limit,
/// and does not say how near that is.
fn restart_with_mock_limit(cluster: &Cluster) {
    cluster.sh(r#"cc -shared -fPIC -o limit.so -DTOP="\"$PWD\"" -x c - <<'END'
            #include <fnmatch.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int open64(const char *path, int flags, int mode) {
                const int working_directory = -100;
                if (!fnmatch("/proc/*/cgroup", path, 0)) path = TOP "/cgroup";
                if (!fnmatch("/sys/fs/cgroup/memory/memory.stat", path, 0)) path = TOP "/memory.stat";
                return syscall(SYS_openat, working_directory, path, flags, mode);
            }
END
        printf '1:memory:/\n0::/\n' >cgroup
        echo hierarchical_memory_limit 17179869184 >memory.stat
        baton dev kill . 1; LD_PRELOAD=$PWD/limit.so baton dev restart . 1"#);
}

/// `syncfs` returns only once the flusher has been through all dirty files.
#[test]
fn buffered_writes_do_not_keep_the_flusher_from_a_large_mapping_under_a_memory_limit() {
    let cluster = Cluster::up();
    let job = Cgroup::try_new("memory", &["memory.limit_in_bytes"], 256 << 20);
    match &job {
        Some(job) => job.admit([std::process::id()]),
        None => restart_with_mock_limit(&cluster),
    }
    let _near_the_limit = std::hint::black_box(vec![1u8; 150 << 20]);
    let daemon = cluster.pid(1);
    let mapping = LargeMapping::on(&cluster, 1);
    let log = File::create(cluster.mount(1).join("log")).unwrap();
    mapping.while_cached(&log, || log.write_all_at(&[1; 100_000], 0).unwrap());
    signal(daemon, libc::SIGSTOP);
    let (sender, outcome) = mpsc::channel();
    let call = thread::spawn(move || sender.send(rustix::fs::syncfs(&log)));
    let outcome = outcome.recv_timeout(Duration::from_secs(60));
    signal(daemon, libc::SIGKILL);
    let _ = call.join();
    drop(mapping);
    assert_eq!(outcome, Ok(Ok(())));
    assert_eq!(fs::read(cluster.mount(2).join("log")).unwrap().len(), 100_000);
}

/// A kernel that is built without symbols has no such file.
#[test]
fn syncfs_saves_on_a_node_that_has_no_wchan() {
    let cluster = Cluster::up();
    cluster.sh(r#"cc -shared -fPIC -o hide.so -x c - <<'END'
            #include <string.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int statx(int dir, const char *path, int flags, unsigned mask, void *status) {
                if (path && strstr(path, "/wchan")) path = "/proc/none";
                return syscall(SYS_statx, dir, path, flags, mask, status);
            }
END
        baton dev kill . 1; LD_PRELOAD=$PWD/hide.so baton dev restart . 1"#);
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    for count in 1..=3 {
        file.write_all(&[1; 100_000]).unwrap();
        rustix::fs::syncfs(&file).unwrap();
        assert_eq!(fs::metadata(cluster.mount(2).join("log")).unwrap().len(), count * 100_000);
    }
}

/// The daemon gets to save something first only if the call waits for it.
pub fn syncfs_and_kill(file: &File, daemon: u32) -> Result<(), Errno> {
    signal(daemon, libc::SIGSTOP);
    let synced = thread::scope(|scope| {
        let call = scope.spawn(|| rustix::fs::syncfs(file));
        thread::sleep(Duration::from_secs(1));
        if !call.is_finished() {
            signal(daemon, libc::SIGCONT);
        }
        call.join().unwrap()
    });
    signal(daemon, libc::SIGKILL);
    synced
}

/// The daemon hears of a store only by its write-back, for which the kernel does not wait.
#[test]
fn syncfs_saves_stores_into_a_mapping() {
    let cluster = Cluster::up();
    let daemon = cluster.pid(1);
    fs::write(cluster.mount(2).join("word"), "a").unwrap();
    let file = File::options().read(true).write(true).open(cluster.mount(1).join("word")).unwrap();
    // SAFETY: the mapping is new, and the file has its first byte.
    let page = unsafe {
        let (rights, fd) = (libc::PROT_WRITE, file.as_raw_fd());
        let page = libc::mmap(ptr::null_mut(), 1, rights, libc::MAP_SHARED, fd, 0);
        assert_ne!(page, libc::MAP_FAILED);
        page.cast::<u8>().write_volatile(b'b');
        page
    };
    let synced = syncfs_and_kill(&file, daemon);
    // SAFETY: it is not used again.
    unsafe { libc::munmap(page, 1) };
    synced.unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("word")).unwrap(), b"b");
}

#[test]
fn each_syncfs_saves_the_stores_since_the_last() {
    let cluster = Cluster::up();
    let (root, (word, _other)) = (File::open(cluster.mount(1)).unwrap(), Word::store(&cluster));
    let saved_at = || fs::metadata(cluster.mount(2).join("word")).unwrap().modified().unwrap();
    for byte in b'c'..=b'z' {
        let before = saved_at();
        word.set(byte);
        rustix::fs::syncfs(&root).unwrap();
        assert!(saved_at() > before);
    }
}

/// No lease runs without a council, so the node keeps its buffer. The flusher comes by itself within 35 s.
#[test]
fn an_outage_that_no_syncfs_has_met_fails_none_afterwards() {
    let cluster = Cluster::up();
    let daemons = [0, 2, 3, 4].map(|node| cluster.pid(node));
    let mut file = File::create(cluster.mount(1).join("log")).unwrap();
    file.write_all(b"a line\n").unwrap();
    daemons.into_iter().for_each(|it| signal(it, libc::SIGSTOP));
    thread::sleep(Duration::from_secs(40));
    daemons.into_iter().for_each(|it| signal(it, libc::SIGCONT));
    // Until the node is back in touch, a call gives up at once.
    crate::within(Duration::from_secs(60), || fs::write(cluster.mount(1).join("probe"), "x").ok());
    assert_eq!(file.sync_all().is_ok(), rustix::fs::syncfs(&file).is_ok());
}

/// The holder's exit waits for its barrier, and that for the next holder's.
#[test]
fn syncfs_goes_on_after_the_holder_has_been_killed() {
    let cluster = Cluster::up();
    let (root, (word, _other)) = (File::open(cluster.mount(1)).unwrap(), Word::store(&cluster));
    let daemon = cluster.pid(1);
    cluster.sh(&format!(
        "for child in $(cat /proc/{daemon}/task/*/children); do
            if grep -qs hold-barriers /proc/$child/cmdline; then kill -KILL $child; fi
        done"
    ));
    word.set(b'c');
    let (sender, outcome) = mpsc::channel();
    thread::spawn(move || sender.send(rustix::fs::syncfs(root)));
    let outcome = outcome.recv_timeout(Duration::from_secs(40));
    if outcome.is_err() {
        signal(daemon, libc::SIGKILL);
    }
    assert_eq!(outcome, Ok(Ok(())));
}

/// The store's fault waits until another holder has taken its place.
#[test]
fn syncfs_saves_a_store_that_was_made_while_the_holder_was_stopped() {
    let cluster = Cluster::up();
    let (daemon, root) = (cluster.pid(1), File::open(cluster.mount(1)).unwrap());
    fs::write(cluster.mount(1).join("first"), "starts the holder").unwrap();
    rustix::fs::syncfs(&root).unwrap();
    // It has a further thread for each barrier.
    let idle_holder = format!(
        r#"for child in $(cat /proc/{daemon}/task/*/children); do
            if grep -qs hold-barriers /proc/$child/cmdline && grep -qx 'Threads:.1' /proc/$child/status
            then echo $child; fi
        done"#
    );
    let holder =
        crate::within(Duration::from_secs(60), || cluster.sh(&idle_holder).trim().parse().ok());
    signal(holder, libc::SIGSTOP);
    let _word = Word::store(&cluster);
    syncfs_and_kill(&root, daemon).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("word")).unwrap(), b"b");
}
