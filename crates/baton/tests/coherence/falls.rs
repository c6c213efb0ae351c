//! A file that has grown again by the time the kernel is told of its truncation (K23).

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr, slice,
    sync::{
        atomic::{AtomicU8, Ordering::SeqCst},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::Duration,
};

use crate::{
    aliases::{stuck_in, trap},
    common::{Cluster, within},
    pages::{checked_length, pattern, write_durably, writer},
};

const PAGE: usize = 4096;
/// The kernel takes fewer pages than these at a time, and looks at the size anew for each batch.
const SIZE: usize = 40 * PAGE;
const CUT: u64 = (SIZE - PAGE + 100) as u64;

/// Stops the daemon's thread that next purges a file, as it returns from the kernel. The receiver hears of
/// that, and the thread goes on once the sender is dropped.
fn stop_after_purge(daemon: u32) -> (Receiver<()>, Sender<()>) {
    let ((report, reports), (release, released)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        let show = |thread: i32, file| fs::read_to_string(format!("/proc/{thread}/{file}"));
        let trace = |request, thread: i32| {
            // SAFETY: none of these requests takes an address.
            let outcome = unsafe { libc::ptrace(request, thread, 0_usize, 0_usize) };
            assert_eq!(outcome, 0, "ptrace: {}", io::Error::last_os_error());
        };
        for task in fs::read_dir(format!("/proc/{daemon}/task")).unwrap() {
            let thread = task.unwrap().file_name().to_str().unwrap().parse().unwrap();
            if show(thread, "comm").is_ok_and(|name| name == "fuse-pages\n") {
                trace(libc::PTRACE_SEIZE, thread);
                trace(libc::PTRACE_INTERRUPT, thread);
            }
        }
        report.send(()).unwrap();
        let (notification, mut purger) = (format!("{} ", libc::SYS_writev), None);
        loop {
            // SAFETY: it asks for no status.
            let thread =
                unsafe { libc::waitpid(-1, ptr::null_mut(), libc::__WALL | libc::__WNOTHREAD) };
            // A thread stops on its way into a call, and again on its way out.
            if show(thread, "syscall").unwrap().starts_with(&notification)
                && purger.replace(thread) == Some(thread)
            {
                break;
            }
            trace(libc::PTRACE_SYSCALL, thread);
        }
        report.send(()).unwrap();
        // The end of this thread ends its tracing.
        let _dropped = released.recv();
    });
    reports.recv().unwrap();
    (reports, release)
}

#[test]
fn a_read_gets_no_zeros_from_a_truncation_that_reaches_its_kernel_after_the_file_has_regrown() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    let content = pattern(0, SIZE as u64);
    fs::write(&there, &content).unwrap();
    // Only a file that has been quiet is opened through the page cache.
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    checked_length(&reader);
    // This has the daemon start a thread for purges.
    write_durably(&writer, 0, &content[..1]);

    let [(first, release_first), (last, release_last)] = [trap(), trap()];
    let middle = Vec::from_iter((2 * PAGE..SIZE).map(|_| AtomicU8::new(0)));
    thread::scope(|scope| {
        let (release_first, _release_last) = (release_first, release_last);
        stuck_in(scope, "handle_userfault", || {
            let parts = [(first, PAGE), (middle.as_ptr() as usize, middle.len()), (last, PAGE)];
            let vector = parts.map(|(at, iov_len)| libc::iovec { iov_base: at as _, iov_len });
            // SAFETY: each part outlives this thread, and only the call writes to it.
            let (len, bytes) = unsafe {
                let len = libc::preadv(reader.as_raw_fd(), vector.as_ptr(), 3, 0);
                (len, parts.map(|(at, len)| slice::from_raw_parts(at as *const u8, len)).concat())
            };
            assert!([CUT as isize, SIZE as isize].contains(&len), "the read gave {len}");
            let wrong = (0..len as usize).find(|at| bytes[*at] != content[*at]);
            assert_eq!(wrong, None, "a wrong byte among {len}");
        });
        let (purged, release_purger) = stop_after_purge(cluster.pid(0));
        writer.set_len(CUT).unwrap();
        let told = scope.spawn(|| reader.metadata().unwrap());
        purged.recv().unwrap();
        writer.write_all_at(&content[CUT as usize..], CUT).unwrap();
        drop(release_first);
        // The reader has come to its last page, and has seen the old size.
        let has_come = || (middle[middle.len() - 1].load(SeqCst) != 0).then_some(());
        within(Duration::from_secs(60), has_come);
        drop(release_purger);
        told.join().unwrap();
    });
}
