//! A file grows at once, whatever threads are doing that do not have its last page.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    process::{Child, Command},
    ptr,
    sync::{
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

use baton_fuse_sys::tails::Tails;
use rustix::{
    fs::sendfile,
    mm::{MapFlags, ProtFlags, mmap},
    thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity},
};

use crate::{
    common::{BATON, Cluster, signals::signal, within},
    pages::{checked_length, pattern, write_durably, writer},
};

/// Far more than the work takes, and far less than its bystander does.
const PATIENCE: Duration = Duration::from_secs(20);
const PAGE_WAIT: &str = " folio_wait_bit";
const BOTH: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// The work is left behind if it hangs.
#[track_caller]
fn assert_ends(work: impl FnOnce() + Send + 'static) {
    let worker = thread::spawn(|| {
        // Or the command that takes the cluster down would hang as it closed the work's files.
        // SAFETY: no descriptor passes between this thread and the others.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
        work();
    });
    within(PATIENCE, || worker.is_finished().then_some(()));
    worker.join().unwrap();
}

/// Two nodes append in turn, while a pipe on the first has the last page.
#[track_caller]
fn assert_grows(cluster: &Cluster) {
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("log"));
    assert_ends(move || {
        fs::write(&there, pattern(0, 100)).unwrap();
        let (reader, (mut outlet, inlet)) = (File::open(&here).unwrap(), io::pipe().unwrap());
        for (size, path) in [(100, &there), (200, &here), (300, &there), (400, &here)] {
            assert_eq!(sendfile(&inlet, &reader, Some(&mut 0), 4096), Ok(size as usize));
            write_durably(&writer(path), size, &pattern(size, size + 100));
            assert_eq!(checked_length(&reader), size + 100);
            outlet.read_exact(&mut vec![0; size as usize]).unwrap();
        }
    });
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A read through Linux AIO. As for `execve` and `io_uring`, `/proc` does not show of which file.
fn read_unseen(file: &File) {
    let (mut context, mut byte) = (0_usize, 0_u8);
    // `struct iocb`, on a little-endian machine.
    let block = [0, 0, (file.as_raw_fd() as u64) << 32, &raw mut byte as u64, 1, 0, 0, 0];
    // SAFETY: the kernel is done with the block and the byte when the context ends.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut context), 0);
        libc::syscall(libc::SYS_io_submit, context, 1_usize, &block.as_ptr());
        libc::syscall(libc::SYS_io_destroy, context);
    }
}

/// A file on another file system, whose server has been stopped. It stands for one on a dead NFS server.
fn stalled_file(cluster: &Cluster) -> (File, Server) {
    cluster.sh("echo plate > mnt/2/plate; baton snapshot create early; mkdir other");
    let other = cluster.dir().join("other");
    let mut command = Command::new(BATON);
    command.args(["snapshot", "mount", "--foreground", "early"]).arg(&other);
    let server = Server(command.env("BATON_CLUSTER", cluster.dir()).spawn().unwrap());
    let plate = within(PATIENCE, || File::open(other.join("plate")).ok());
    signal(server.0.id(), libc::SIGSTOP);
    (plate, server)
}

fn is_within(thread: u32, function: &str) -> bool {
    fs::read_to_string(format!("/proc/{thread}/stack")).unwrap().contains(function)
}

/// Gives the thread that makes the call, once it sleeps in that function of the kernel's.
fn stuck_in(function: &str, call: impl FnOnce() + Send + 'static) -> u32 {
    let (tell, told) = mpsc::channel();
    thread::spawn(move || {
        tell.send(gettid().as_raw_nonzero().get() as u32).unwrap();
        call();
    });
    let thread = told.recv().unwrap();
    within(PATIENCE, || is_within(thread, function).then_some(thread))
}

#[test]
fn a_file_grows_beside_a_program_that_is_stuck_on_another_file_system() {
    let cluster = Cluster::up();
    let (plate, _server) = stalled_file(&cluster);
    let stranger = stuck_in(PAGE_WAIT, move || read_unseen(&plate));
    assert_grows(&cluster);
    assert!(is_within(stranger, PAGE_WAIT));
}

#[test]
fn a_search_of_stacks_tells_a_reader_that_has_a_dropped_page_from_a_stranger() {
    let cluster = Cluster::up();
    let (plate, _server) = stalled_file(&cluster);
    let path = cluster.mount(0).join("log");
    fs::write(cluster.mount(1).join("log"), "line").unwrap();
    let log = File::open(&path).unwrap();
    let tails = Tails::watch(rustix::fs::minor(log.metadata().unwrap().dev())).unwrap();
    // SAFETY: the kernel picks the address, and the mapping stays for good.
    let buffer = unsafe { mmap(ptr::null_mut(), 4096, BOTH, MapFlags::PRIVATE, &plate, 0) };
    let buffer = buffer.unwrap() as usize;
    // SAFETY: only the kernel uses the buffer.
    let read = move || _ = unsafe { libc::read(log.as_raw_fd(), buffer as _, 4) };
    let reader = stuck_in(PAGE_WAIT, read);
    assert!(is_within(reader, " filemap_read+"));
    let stranger = stuck_in(PAGE_WAIT, move || read_unseen(&plate));

    write_durably(&writer(&path), 4, b"more");
    let dropped = Vec::from_iter(tails.take());
    assert!(!dropped.is_empty());
    assert!(tails.search.lacks(stranger, &dropped));
    assert!(!tails.search.lacks(reader, &dropped));
}

/// Stops the threads that watch it, however the test ends.
struct Over<'a>(&'a AtomicBool);

impl Drop for Over<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_file_grows_beside_a_backup_that_gets_no_cpu_in_a_read_of_the_local_disk() {
    // A mount starts to watch pages at its first read.
    grow_beside_a_starved_backup("echo scene > mnt/1/scene; cat mnt/0/scene; sleep 2");
}

/// Nothing shows that it lacks the file's page, so it must get to the end of its call.
#[test]
fn a_file_grows_beside_a_backup_that_was_starved_before_the_mounts_first_read() {
    grow_beside_a_starved_backup("");
}

fn grow_beside_a_starved_backup(prelude: &str) {
    const PIECE: usize = 1 << 20;
    const PIECES: usize = 512;
    let (mut cpu, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    let chosen = sched_getcpu();
    cpu.set(chosen);
    if others.count() > 1 {
        others.unset(chosen);
    }
    sched_setaffinity(None, &others).unwrap();
    let cluster = Cluster::up();
    cluster.sh(prelude);
    let local = tempfile::tempfile_in(cluster.dir()).unwrap();
    local.set_len((PIECES * PIECE) as u64).unwrap();
    let (is_over, (tell, told)) = (AtomicBool::new(false), mpsc::channel());
    thread::scope(|scope| {
        let _over = Over(&is_over);
        scope.spawn(|| {
            sched_setaffinity(None, &cpu).unwrap();
            let mut buffer = vec![0_u8; PIECE];
            let pieces =
                [libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: PIECE }; PIECES];
            // SAFETY: it changes only this thread's scheduling, and each piece is the live buffer.
            unsafe {
                assert_eq!(libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()), 0);
                tell.send(()).unwrap();
                while !is_over.load(SeqCst) {
                    assert!(libc::preadv(local.as_raw_fd(), pieces.as_ptr(), PIECES as i32, 0) > 0);
                }
            }
        });
        told.recv().unwrap();
        thread::sleep(Duration::from_millis(10));
        for _ in 0..8 {
            scope.spawn(|| {
                sched_setaffinity(None, &cpu).unwrap();
                while !is_over.load(SeqCst) {
                    std::hint::spin_loop();
                }
            });
        }
        assert_grows(&cluster);
    });
}

/// The `pread` waits for the page's write-back, and that for the truncation.
#[test]
fn a_file_grows_beside_a_read_that_waits_for_a_store_to_be_written_back() {
    let cluster = Cluster::up();
    let path = cluster.mount(1).join("table");
    fs::write(&path, [1; 6000]).unwrap();
    assert_ends(move || {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        // SAFETY: the kernel picks the address, and the mapping stays for good.
        let page = unsafe { mmap(ptr::null_mut(), 4096, BOTH, MapFlags::SHARED, &file, 0) };
        let (page, is_over) = (page.unwrap() as usize, AtomicBool::new(false));
        let repeat = |step: &dyn Fn()| {
            while !is_over.load(SeqCst) {
                step();
                thread::sleep(Duration::from_micros(200));
            }
        };
        let (source, (mut outlet, inlet)) = (File::open(&path).unwrap(), io::pipe().unwrap());
        thread::scope(|scope| {
            let _over = Over(&is_over);
            // SAFETY: only this thread uses the mapping.
            scope.spawn(|| repeat(&|| unsafe { (page as *mut u8).write_volatile(2) }));
            scope.spawn(|| repeat(&|| file.read_exact_at(&mut [0; 100], 0).unwrap()));
            for size in (6000..6200).step_by(10) {
                assert_eq!(sendfile(&inlet, &source, Some(&mut (size - 10)), 10), Ok(10));
                file.write_all_at(&[3], size - 1).unwrap();
                file.set_len(size + 10).unwrap();
                outlet.read_exact(&mut [0; 10]).unwrap();
            }
        });
        assert_eq!(file.metadata().unwrap().len(), 6200);
    });
}
