//! A lookup does not say whether it is for an `open` or for a `rename`.

use std::{
    fs,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};

use crate::{Blind, Cluster};

/// A spare id, such as a rename's target must get, could not be opened.
#[test]
fn a_hidden_caller_can_reopen_a_file_that_it_has_found_under_two_names() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    fs::write(there.join("a"), "plate").unwrap();
    fs::hard_link(there.join("a"), there.join("b")).unwrap();
    fs::metadata(here.join("a")).unwrap();
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let handle = rustix::fs::open(here.join("b"), flags, Mode::empty()).unwrap();
    assert_eq!(fs::read(format!("/proc/self/fd/{}", handle.as_raw_fd())).unwrap(), b"plate");
}

/// All hidden callers have one id, so others' lookups hide that one has found a file twice.
#[test]
fn a_hidden_callers_exchange_is_made_although_another_mount_makes_one_too() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    for dir in ["shots", "other"] {
        fs::create_dir(there.join(dir)).unwrap();
        for name in ["a", "b", "c"] {
            fs::write(there.join(dir).join(name), name).unwrap();
        }
    }
    let ino = |path: PathBuf| fs::metadata(path).unwrap().ino();
    let exchange = |top: &PathBuf| {
        let [a, b] = ["shots/a", "shots/b"].map(|name| top.join(name));
        renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE).unwrap();
        thread::sleep(Duration::from_micros(fastrand::u64(..4000)));
    };
    let (first, end) = (ino(there.join("shots/a")), Instant::now() + Duration::from_secs(20));
    while Instant::now() < end {
        thread::scope(|scope| {
            let both =
                [&here, &there].map(|top| scope.spawn(|| (0..10).for_each(|_| exchange(top))));
            while !both.iter().all(|it| it.is_finished()) {
                _ = ["a", "b", "c"].map(|name| ino(here.join("other").join(name)));
            }
        });
        assert_eq!(ino(there.join("shots/a")), first, "an exchange did nothing");
    }
}

/// With `O_CREAT` a lookup has the directory to itself, as a rename's does.
#[test]
fn hidden_callers_can_open_a_files_two_names_at_once_and_with_o_creat() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    fs::write(there.join("a"), "plate").unwrap();
    fs::hard_link(there.join("a"), there.join("b")).unwrap();
    let (here, names) = (&here, ["a", "b"]);
    thread::scope(|scope| {
        for name in names {
            scope.spawn(move || (0..100).for_each(|_| drop(fs::read(here.join(name)).unwrap())));
        }
    });
    for name in names.repeat(10) {
        fs::File::options().append(true).create(true).open(here.join(name)).unwrap();
    }
}
