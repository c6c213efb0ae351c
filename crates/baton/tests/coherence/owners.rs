//! What an ordinary user may do with files and listings.

use std::{
    fs::{self, Permissions},
    mem::MaybeUninit,
    os::unix::fs::{PermissionsExt, chown},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    fs::{CWD, FileType, Mode, OFlags, RawDir, mknodat},
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

use crate::{
    common::{Cluster, signals::signal},
    names::{NOBODY, as_nobody, directory},
};

#[test]
fn a_new_owner_can_change_the_mode_on_a_mount_that_knew_the_old_one() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("frame"));
    fs::write(&there, "").unwrap();
    fs::metadata(&here).unwrap();
    chown(&there, Some(NOBODY), None).unwrap();
    as_nobody(|| fs::set_permissions(&here, Permissions::from_mode(0o600))).unwrap();
}

#[test]
fn a_new_owner_can_change_the_mode_through_a_descriptor_from_before() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("frame"));
    fs::write(&there, "").unwrap();
    let file = fs::OpenOptions::new().write(true).open(here).unwrap();
    chown(&there, Some(NOBODY), None).unwrap();
    as_nobody(|| file.set_permissions(Permissions::from_mode(0o600))).unwrap();
}

/// The watch keeps an inode whose name the kernel lets go of at the rename. Each wait for that would be of about 2 s.
#[test]
fn a_watched_directory_holds_up_neither_a_rename_above_it_nor_its_new_owner() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let (cluster, watcher) = (Cluster::up(), inotify::init(CreateFlags::CLOEXEC).unwrap());
    let is_slow = |round: &_| {
        let [here, there] = directory(&cluster, *round);
        fs::create_dir_all(there.join("old/shot")).unwrap();
        for path in ["", "old", "old/shot"] {
            fs::read_dir(here.join(path)).unwrap().for_each(|it| _ = it.unwrap().metadata());
            inotify::add_watch(&watcher, here.join(path), WatchFlags::CREATE).unwrap();
        }
        let began = Instant::now();
        fs::rename(there.join("old"), there.join("new")).unwrap();
        chown(there.join("new/shot"), Some(NOBODY), None).unwrap();
        let took = began.elapsed();
        let mode = Permissions::from_mode(0o700);
        as_nobody(|| fs::set_permissions(here.join("new/shot"), mode)).unwrap();
        took > Duration::from_millis(1500)
    };
    assert_ne!((0..6).filter(is_slow).count(), 6, "every round waited for the watcher's mount");
}

#[test]
fn the_new_owner_of_a_directory_or_of_an_older_hard_link_can_change_the_mode() {
    let cluster = Cluster::up();
    for round in 0..8 {
        let [here, there] = directory(&cluster, round);
        fs::write(there.join("frame"), "").unwrap();
        fs::hard_link(there.join("frame"), there.join("link")).unwrap();
        for path in ["frame", ""] {
            fs::metadata(here.join(path)).unwrap();
            chown(there.join(path), Some(NOBODY), None).unwrap();
            let mode = Permissions::from_mode(0o700);
            as_nobody(|| fs::set_permissions(here.join(path), mode)).unwrap();
        }
    }
}

fn change_mode_while_stopped(writes: bool) {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("frame"));
    fs::write(&there, "").unwrap();
    let file = fs::OpenOptions::new().read(!writes).write(writes).open(here).unwrap();
    signal(cluster.pid(0), libc::SIGSTOP);
    let given = chown(&there, Some(NOBODY), None);
    let changed = thread::scope(|scope| {
        let chmod = || file.set_permissions(Permissions::from_mode(0o600));
        let changed = scope.spawn(move || as_nobody(chmod));
        thread::sleep(Duration::from_millis(300));
        signal(cluster.pid(0), libc::SIGCONT);
        changed.join().unwrap()
    });
    given.and(changed).unwrap();
}

#[test]
fn a_new_owner_whose_daemon_was_stopped_during_the_chown_can_change_the_mode() {
    change_mode_while_stopped(true);
}

/// An open bug: the kernel refuses without asking, and nothing holds the lock of a file that is only read.
#[test]
fn a_new_owner_whose_daemon_is_stopped_can_change_the_mode_of_a_file_that_is_only_read() {
    change_mode_while_stopped(false);
}

#[test]
fn one_users_unfinished_listings_are_bounded_and_hinder_no_other_user() {
    const TRIES: usize = 900;
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = Cluster::up();
    let [here, _] = directory(&cluster, 0);
    for number in 0..500 {
        let path = here.join(format!("{number:0255}"));
        mknodat(CWD, path, FileType::RegularFile, Mode::empty(), 0).unwrap();
    }
    let begin = || {
        let dir = rustix::fs::open(&here, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        RawDir::new(&dir, &mut [MaybeUninit::uninit(); 512]).next().transpose()?;
        Ok::<_, Errno>(dir)
    };
    let begun: Vec<_> = as_nobody(|| (0..TRIES).map_while(|_| begin().ok()).collect());
    assert_eq!(as_nobody(begin).err(), Some(Errno::NOMEM), "after {}", begun.len());
    begin().unwrap();
    drop(begun);
    crate::common::within(Duration::from_secs(30), || as_nobody(begin).ok());
}
