//! Directories that other mounts move while this mount's kernel cannot get the locks to follow.

use std::{
    env,
    fs::{self, File},
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    path::{Path, PathBuf},
    ptr::null_mut,
    sync::{Barrier, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use crate::{
    common::{Cluster, within},
    names::directory,
    places::{Program, enter_alone},
};

const PAGE: usize = 4096;
const UFFD_API: u64 = 0xaa;
const UFFDIO_API: libc::Ioctl = 0xc018_aa3f;
const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00;
const UFFDIO_REGISTER_MODE_MISSING: u64 = 1;

/// Starts a call, and waits until it sleeps in such a function of the kernel, and not for a reply.
fn stuck_in<T: Send + 'static>(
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
        || Some(read("stack")).is_some_and(|it| it.contains(function) && !it.contains("_request"));
    let is_stuck = || !read("status").contains("State:\tR") && is_there();
    within(Duration::from_secs(60), || is_stuck().then_some(()));
    caller
}

/// While it lives, a listing shares the directory's lock, since its buffer has no page.
struct Listing {
    faults: Option<OwnedFd>,
    threads: Vec<JoinHandle<()>>,
}

impl Listing {
    fn of(dir: &Path) -> Self {
        let dir = File::open(dir).unwrap();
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
        // SAFETY: the buffer is that long, and nothing else uses it.
        let list = move || unsafe {
            libc::syscall(libc::SYS_getdents64, dir.as_raw_fd(), buffer, PAGE);
            libc::munmap(buffer as *mut _, PAGE);
        };
        Self { faults: Some(faults), threads: vec![stuck_in("getdents", list)] }
    }

    /// With a `mkdir` queued behind it, nobody else gets even a share of the lock.
    fn with_queue(dir: &Path) -> Self {
        let (mut listing, queued) = (Self::of(dir), dir.join("queued"));
        listing.threads.push(stuck_in("filename_create", || fs::create_dir_all(queued).unwrap()));
        listing
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.faults = None;
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

/// What `getcwd` would give there.
fn path_of(dir: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).unwrap()
}

/// The kernel forgets the directory while the first move is held up, and finds it anew after the second.
#[test]
fn a_move_that_was_held_up_does_not_undo_a_later_one() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    for dir in ["wip/shot/frame", "review", "final"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    assert!(here.join("wip/shot").exists());
    let jam = Listing::with_queue(&here.join("review"));
    fs::rename(there.join("wip/shot"), there.join("review/shot")).unwrap();
    assert!(!here.join("wip/shot").exists());
    fs::rename(there.join("review/shot"), there.join("final/shot")).unwrap();
    let shot = File::open(here.join("final/shot")).unwrap();

    // This queues behind the daemon's lookup. The kernel could not move the directory out again.
    let _next = Listing::with_queue(&here.join("review"));
    drop(jam);
    thread::sleep(Duration::from_millis(200));
    assert!(here.join("final/shot/frame").try_exists().unwrap());
    assert_eq!(path_of(&shot), here.join("final/shot"));
}

/// Has another mount move `wip/shot` to `final/shot` while a rename here keeps the kernel's lock on moves.
fn move_during_a_stuck_rename(here: &Path, there: &Path) -> Listing {
    ["listed", "from/other", "final"]
        .iter()
        .for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let mut jam = Listing::of(&here.join("listed"));
    let (from, to) = (here.join("from/other"), here.join("listed/other"));
    jam.threads.push(stuck_in("rename", || fs::rename(from, to).unwrap()));
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
    jam
}

#[test]
fn a_directory_that_is_looked_up_and_entered_while_its_move_is_held_up_has_one_path_for_all() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot/sub")).unwrap();
    let found = File::open(here.join("wip/shot")).unwrap();
    fs::create_dir(there.join("final")).unwrap();
    let jam = Listing::of(&here.join("wip"));
    let (from, to) = (there.join("wip/shot"), there.join("final/shot"));
    let mover = thread::spawn(|| fs::rename(from, to).unwrap());
    let sub = here.join("final/shot/sub");
    while !sub.try_exists().unwrap() {}

    let (began, has_begun) = mpsc::channel();
    let newcomer = thread::spawn(move || {
        began.send(()).unwrap();
        enter_alone(&sub);
        mover.join().unwrap();
        fs::rename(there.join("final/shot"), there.join("take")).unwrap();
        let path = env::current_dir();
        env::set_current_dir("/").unwrap();
        path.unwrap()
    });
    has_begun.recv().unwrap();
    thread::sleep(Duration::from_millis(20));
    drop(jam);
    assert_eq!(newcomer.join().unwrap(), here.join("take/sub"));
    assert_eq!(path_of(&found), here.join("take"));
}

#[test]
fn a_move_is_followed_as_soon_as_the_kernel_lets_go_of_its_lock_however_late() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot")).unwrap();
    let found = File::open(here.join("wip/shot")).unwrap();
    let jam = move_during_a_stuck_rename(&here, &there);
    assert!(here.join("final/shot").try_exists().unwrap());
    drop(jam);
    within(Duration::from_secs(20), || (path_of(&found) == here.join("final/shot")).then_some(()));
}

/// A departure: the kernel moves no directory to another parent during such a rename.
#[test]
fn a_working_directory_follows_a_move_while_a_rename_on_its_own_mount_is_stuck() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot")).unwrap();
    let idler = Program::within(&here.join("wip/shot"));
    let _jam = move_during_a_stuck_rename(&here, &there);
    assert_eq!(idler.path(&here), Path::new("final/shot"));
}

/// An open bug: the lookup makes the kernel drop the old name before it has the new one.
#[test]
fn a_working_directory_has_a_path_while_its_old_name_is_looked_up_during_a_move() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot")).unwrap();
    let idler = Program::within(&here.join("wip/shot"));
    let shown = thread::scope(|scope| {
        let _jam = Listing::of(&here.join("wip"));
        scope.spawn(|| fs::rename(there.join("wip/shot"), there.join("shot")).unwrap());
        scope.spawn(|| while here.join("wip/shot").exists() {});
        let has_changed = || Some(idler.path(&here)).filter(|it| it != Path::new("wip/shot"));
        within(Duration::from_secs(20), has_changed)
    });
    assert_eq!(shown, Path::new("shot"));
}

/// An open bug: each kernel keeps its lock on moves until its own rename returns, so one returns first.
#[test]
fn two_mounts_that_move_each_others_working_directories_at_once_have_both_followed() {
    let cluster = Cluster::up();
    for round in 0..5 {
        let (tops, start) = (directory(&cluster, round), Barrier::new(2));
        let shown_after_move = |side: usize| {
            let (from, to) = (format!("wip{side}/shot"), format!("shot{side}"));
            fs::create_dir_all(tops[side].join(&from)).unwrap();
            let idler = Program::within(&tops[1 - side].join(&from));
            start.wait();
            fs::rename(tops[side].join(from), tops[side].join(to)).unwrap();
            idler.path(&tops[1 - side])
        };
        let shown = thread::scope(|scope| {
            let other = scope.spawn(|| shown_after_move(1));
            [shown_after_move(0), other.join().unwrap()]
        });
        assert_eq!(shown, ["shot0", "shot1"].map(PathBuf::from));
    }
}
