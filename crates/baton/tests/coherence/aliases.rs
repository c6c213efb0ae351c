//! The kernel compares a rename's two names by itself, and does nothing if it finds one inode there.

use std::{
    fs::{self, File},
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    ptr,
    sync::mpsc,
    thread::{self, Scope, ScopedJoinHandle},
    time::Duration,
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    common::{Cluster, within},
    evictions::{LIFETIME, while_starved},
    names::directory,
    rounds, while_checking,
};

const PAGE: usize = 4096;

fn exchange(one: &Path, other: &Path) {
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}

fn ino(path: &Path) -> u64 {
    fs::metadata(path).unwrap().ino()
}

fn create(path: &Path) -> u64 {
    File::create_new(path).unwrap().metadata().unwrap().ino()
}

/// The address of a page. Whoever touches it waits until the descriptor is closed.
pub fn trap() -> (usize, OwnedFd) {
    const API: libc::Ioctl = 0xc018_aa3f;
    const REGISTER: libc::Ioctl = 0xc020_aa00;
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the page and the descriptor are new, and each array is as large as its `ioctl` takes.
    unsafe {
        let page = libc::mmap(ptr::null_mut(), PAGE, access, kind, -1, 0) as usize;
        let fd = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC) as i32;
        assert_eq!(libc::ioctl(fd, API, [0xaa_u64, 0, 0].as_mut_ptr()), 0);
        assert_eq!(libc::ioctl(fd, REGISTER, [page as u64, PAGE as u64, 1, 0].as_mut_ptr()), 0);
        (page, OwnedFd::from_raw_fd(fd))
    }
}

/// Starts a call, and returns once it waits in a kernel function with this in its name, and not for a reply.
pub fn stuck_in<'scope>(
    scope: &'scope Scope<'scope, '_>,
    function: &str,
    call: impl FnOnce() + Send + 'scope,
) -> ScopedJoinHandle<'scope, ()> {
    let (tell, told) = mpsc::channel();
    let caller = scope.spawn(move || {
        tell.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
        call();
    });
    let stack = format!("/proc/self/task/{}/stack", told.recv().unwrap());
    let is_there = |stack: &String| stack.contains(function) && !stack.contains("request");
    within(Duration::from_secs(60), || fs::read_to_string(&stack).ok().filter(is_there));
    caller
}

/// Locks the parent of `gate`, which is not empty, until the descriptor is closed.
fn lock_parent<'scope>(scope: &'scope Scope<'scope, '_>, gate: &'scope Path) -> OwnedFd {
    let (page, release) = trap();
    stuck_in(scope, "handle_userfault", move || {
        let gate = File::open(gate).unwrap();
        // SAFETY: nothing else uses the page.
        unsafe { libc::syscall(libc::SYS_getdents64, gate.as_raw_fd(), page, PAGE) };
    });
    stuck_in(scope, "vfs_rmdir", move || assert!(fs::remove_dir(gate).is_err()));
    release
}

#[test]
fn an_exchange_that_waits_for_a_lock_is_made_although_another_mount_has_moved_the_file() {
    let cluster = Cluster::up();
    for round in 0..3 {
        let [[from_here, from], [to_here, to]] = [0, 1].map(|n| directory(&cluster, 2 * round + n));
        let (gate, names) = (from_here.join("gate"), [from_here.join("a"), to_here.join("b")]);
        fs::create_dir_all(from.join("gate/post")).unwrap();
        let [moved, _] = [from.join("a"), to.join("b")].map(|name| create(&name));
        let created = thread::scope(|scope| {
            let _lock = {
                assert_eq!(ino(&names[0]), moved);
                fs::metadata(&gate).unwrap();
                lock_parent(scope, &gate)
            };
            stuck_in(scope, "renam", || exchange(&names[0], &names[1]));
            fs::rename(from.join("a"), to.join("b")).unwrap();
            let created = create(&from.join("a"));
            assert_eq!(ino(&names[1]), moved);
            created
        });
        assert_eq!([from.join("a"), to.join("b")].map(|name| ino(&name)), [moved, created]);
    }
}

#[test]
fn an_exchange_that_wakes_late_is_made_although_the_file_has_gone_back_to_its_old_name() {
    exchange_late(|_| {});
}

#[test]
fn an_exchange_that_wakes_late_is_made_with_a_name_from_before_a_reload() {
    exchange_late(|cluster| _ = cluster.dev("reload", &["0"]));
}

fn exchange_late(once_named: impl FnOnce(&Cluster)) {
    let cluster = Cluster::up();
    let shot = |round: u64| {
        let [[from_here, from], [to_here, to]] = [0, 1].map(|n| directory(&cluster, 2 * round + n));
        let file = create(&to.join("b"));
        create(&from.join("decoy"));
        assert_eq!(ino(&to_here.join("b")), file);
        (file, [from_here, from, to_here, to])
    };
    let shots: Vec<_> = (0..8).map(shot).collect();
    once_named(&cluster);
    // The kernel keeps the old name, and no recall has a lifetime to take from it.
    thread::sleep(2 * LIFETIME);
    for (file, [from_here, from, to_here, to]) in shots {
        // Where a name has just been lost, no other gets a lifetime.
        ino(&from_here.join("decoy"));
        fs::remove_file(from.join("decoy")).unwrap();
        fs::rename(to.join("b"), from.join("a")).unwrap();
        let other = create(&to.join("b"));
        let dirs = [&from_here, &to_here].map(|dir| File::open(dir).unwrap());
        // A directory that has just changed may get no token.
        thread::sleep(Duration::from_millis(300));
        dirs.iter().for_each(|dir| drop(dir.metadata()));
        let call = || renameat_with(&dirs[0], "a", &dirs[1], "b", RenameFlags::EXCHANGE).unwrap();
        while_starved(call, || {
            exchange(&from.join("a"), &to.join("b"));
            ino(&to_here.join("b"));
        });
        assert_eq!([from.join("a"), to.join("b")].map(|name| ino(&name)), [file, other]);
    }
}

#[test]
fn a_name_that_is_replaced_while_it_is_exchanged_with_itself_can_be_recalled_again() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round).map(|dir| dir.join("a"));
        let [second, third] = ["second", "third"].map(|name| there.with_extension(name));
        let [_, last] = [&second, &third].map(|name| create(name));
        create(&here);
        thread::scope(|scope| {
            let replacing = scope.spawn(|| fs::rename(&second, &there).unwrap());
            while !replacing.is_finished() {
                exchange(&here, &here);
            }
        });
        fs::rename(&third, &there).unwrap();
        assert_eq!(ino(&here), last, "round {round}");
    });
}

/// The reply waits while the file's names are counted, and the target may be recalled meanwhile.
#[test]
fn a_rename_between_two_links_leaves_the_target_recallable_while_another_mount_watches_it() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        create(&there.join("a"));
        fs::hard_link(there.join("a"), there.join("b")).unwrap();
        while_checking(&[&|| _ = ino(&there.join("b"))], || {
            assert_eq!(ino(&here.join("a")), ino(&here.join("b")));
            fs::rename(here.join("a"), here.join("b")).unwrap();
        });
        fs::remove_file(there.join("b")).unwrap();
        assert!(!here.join("b").exists(), "round {round}");
    });
}
