//! An `open` with `O_CREAT` that finds its name taken is checked by the daemon alone. The caller may have
//! fewer rights than its user id, or its thread's entry in `/proc`, suggests.

use std::{
    ffi::CString,
    fs::{self, File},
    io,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use crate::{Cluster, rings::Ring};

const NOBODY: u32 = 65534;
const FLAGS: i32 = libc::O_CREAT | libc::O_RDWR | libc::O_CLOEXEC;

/// Runs `caller` on a thread of its own, with a name that another mount keeps giving to a private file.
fn race(caller: impl FnOnce(&Path) + Send) {
    let cluster = Cluster::up();
    cluster.sh(
        "cd mnt/1 && mkdir -m 777 show && echo secret >key && chown 500:500 key && chmod 600 key",
    );
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("show/log"));
    thread::scope(|scope| {
        let caller = scope.spawn(|| caller(&here));
        while !caller.is_finished() {
            let _ = fs::hard_link(cluster.mount(1).join("key"), &there);
            let _ = fs::remove_file(&there);
        }
    });
}

/// The files that the caller makes itself stay empty.
fn require_no_secret(open: impl Fn() -> io::Result<File>) {
    let end = Instant::now() + Duration::from_secs(8);
    while Instant::now() < end {
        let len = open().and_then(|file| file.read_at(&mut [0; 8], 0));
        assert_eq!(len.unwrap_or(0), 0, "it has read another user's private file");
    }
}

#[test]
fn a_ring_does_not_open_a_private_file_with_its_workers_rights() {
    race(|path| {
        let ring = match Ring::holding(&File::open("/dev/null").unwrap()) {
            Ok(ring) => ring,
            Err(error) => return eprintln!("skipped, since there is no io_uring here: {error}"),
        };
        // This starts the worker, as root.
        ring.open(c"/dev/null", FLAGS).unwrap();
        // SAFETY: it changes only this thread's identity.
        unsafe { libc::setfsuid(NOBODY) };
        let path = CString::new(path.as_os_str().as_bytes()).unwrap();
        require_no_secret(|| ring.open(&path, FLAGS));
    });
}

#[test]
fn root_without_capabilities_does_not_open_a_private_file() {
    race(|path| {
        const VERSION_3: u32 = 0x2008_0522;
        let (mut header, none) = ([VERSION_3, 0], [0u32; 6]);
        // SAFETY: both arrays are as long as the kernel takes them to be. Only this thread is changed.
        assert_eq!(
            unsafe { libc::syscall(libc::SYS_capset, header.as_mut_ptr(), none.as_ptr()) },
            0
        );
        require_no_secret(|| File::options().read(true).append(true).create(true).open(path));
    });
}
