//! Keeping a directory's lock in the kernel, with no request that the daemon could answer.

use std::{
    fs::{self, File},
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    path::{Path, PathBuf},
    ptr::null_mut,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use super::within;

const PAGE: usize = 4096;
const UFFD_API: u64 = 0xaa;
const UFFDIO_API: libc::Ioctl = 0xc018_aa3f;
const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00;
const UFFDIO_REGISTER_MODE_MISSING: u64 = 1;

/// Starts a call, and waits until it sleeps in such a function of the kernel, and not for a reply.
pub fn stuck_in<T: Send + 'static>(
    function: &str,
    call: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let (began, has_begun) = mpsc::channel();
    let caller = thread::spawn(move || {
        began.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
        call()
    });
    let thread = has_begun.recv().unwrap();
    let read = |file| fs::read_to_string(format!("/proc/self/task/{thread}/{file}")).unwrap();
    let is_there =
        || Some(read("stack")).is_some_and(|it| it.contains(function) && !it.contains("request"));
    let is_stuck = || !read("status").contains("State:\tR") && is_there();
    within(Duration::from_secs(60), || is_stuck().then_some(()));
    caller
}

/// While it lives, a listing shares the directory's lock, since its buffer has no page.
pub struct Listing {
    faults: Option<OwnedFd>,
    threads: Vec<JoinHandle<()>>,
}

impl Listing {
    pub fn of(dir: &Path) -> Self {
        let dir = File::open(dir).unwrap();
        // SAFETY: the buffer is that long.
        Self::stuck_at_buffer("getdents", move |buffer| unsafe {
            libc::syscall(libc::SYS_getdents64, dir.as_raw_fd(), buffer, PAGE);
        })
    }

    /// The same for a file's lock, which a write of its first byte has.
    pub fn of_file(path: &Path) -> Self {
        let file = File::options().write(true).open(path).unwrap();
        // SAFETY: the buffer is longer than that.
        Self::stuck_at_buffer("userfault", move |buffer| unsafe {
            libc::pwrite(file.as_raw_fd(), buffer as *const _, 1, 0);
        })
    }

    fn stuck_at_buffer(function: &str, call: impl FnOnce(u64) + Send + 'static) -> Self {
        let check = |status: i64| assert!(status >= 0, "{}", io::Error::last_os_error());
        // SAFETY: a new descriptor and a new mapping, and each argument is as long as its request says.
        let (faults, buffer) = unsafe {
            let faults = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC);
            check(faults);
            let (access, kind) =
                (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
            let buffer = libc::mmap(null_mut(), PAGE, access, kind, -1, 0) as u64;
            let mut range = [buffer, PAGE as u64, UFFDIO_REGISTER_MODE_MISSING, 0];
            check(libc::ioctl(faults as i32, UFFDIO_API, &mut [UFFD_API, 0, 0]).into());
            check(libc::ioctl(faults as i32, UFFDIO_REGISTER, &mut range).into());
            (OwnedFd::from_raw_fd(faults as i32), buffer)
        };
        let call = move || {
            call(buffer);
            // SAFETY: nothing else uses the buffer.
            unsafe { libc::munmap(buffer as *mut _, PAGE) };
        };
        Self { faults: Some(faults), threads: vec![stuck_in(function, call)] }
    }

    /// With a `mkdir` queued behind it, nobody else gets even a share of the lock.
    pub fn with_queue(dir: &Path) -> Self {
        let (mut listing, queued) = (Self::of(dir), dir.join("queued"));
        listing.threads.push(stuck_in("filename_create", || fs::create_dir_all(queued).unwrap()));
        listing
    }

    /// With a rename into the directory queued behind it, the kernel can move no directory to another parent.
    pub fn with_rename(from: PathBuf, dir: &Path) -> Self {
        let (mut listing, to) = (Self::of(dir), dir.join(from.file_name().unwrap()));
        listing.threads.push(stuck_in("rename", || fs::rename(from, to).unwrap()));
        listing
    }

    /// Has a thread look for a name that has gone, for as long as it is told to try again. Calls `meanwhile`
    /// once that has had time to do harm, and then lets go of the lock. Also gives the number of tries.
    pub fn outlast_lookup<T>(self, gone: PathBuf, meanwhile: impl FnOnce() -> T) -> (T, usize) {
        let looker = thread::spawn(move || {
            let mut tries = 0;
            within(Duration::from_secs(60), || {
                tries += 1;
                match gone.try_exists() {
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => None,
                    found => Some((found.unwrap(), tries)),
                }
            })
        });
        thread::sleep(Duration::from_millis(100));
        let outcome = meanwhile();
        drop(self);
        let (is_found, tries) = looker.join().unwrap();
        assert!(!is_found);
        (outcome, tries)
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.faults = None;
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

/// What `getcwd` would give there.
pub fn path_of(dir: &File) -> PathBuf {
    fs::read_link(format!("/proc/thread-self/fd/{}", dir.as_raw_fd())).unwrap()
}
