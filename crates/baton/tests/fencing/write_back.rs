//! Stores into a mapping that cannot be saved.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::Path,
    thread,
    time::Duration,
};

use baton_wire::timing::WINDOW;

use crate::{
    SOON,
    common::within,
    farm::Farm,
    rig::{Mapping, SURVIVE_CRASHES, await_service, close, lock, open},
};

/// The file is left to settle first, or a recall would have the page saved at once.
fn dirty_page(path: &Path) -> (File, Mapping) {
    fs::write(path, "old").unwrap();
    let file = open(path);
    let mapping = Mapping::writable(&file);
    mapping.load().unwrap();
    thread::sleep(WINDOW);
    mapping.store(b"new").unwrap();
    (file, mapping)
}

#[test]
fn a_page_that_an_outage_kept_from_being_saved_is_reported_and_not_served() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    let (file, mapping) = dirty_page(&here);
    farm.run("baton dev pause . 2 3 4");
    // It fails, unless a busy machine has had the page saved already.
    let is_synced = mapping.sync().is_ok();
    farm.run("baton dev resume . 2 3 4");
    await_service(&farm);

    // The kernel gives a failure to one `close`, whoever's it is.
    let seen = within(SOON, || fs::read(&here).ok());
    let (is_confirmed, saved) =
        (file.sync_all().is_ok() || is_synced, within(SOON, || fs::read(&there).ok()));
    assert!(saved == b"new" || (!is_confirmed && close(file).is_err() && seen == saved));
}

#[test]
fn a_close_that_is_given_such_a_failure_still_ends_its_callers_locks() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    fs::write(&here, "old").unwrap();
    let _keeps_the_inode =
        rustix::fs::open(&here, rustix::fs::OFlags::PATH, rustix::fs::Mode::empty()).unwrap();
    let mapping = Mapping::writable(&open(&here));
    mapping.load().unwrap();
    thread::sleep(WINDOW);
    mapping.store(b"new").unwrap();
    farm.run("baton dev pause . 2 3 4");
    drop(mapping);
    farm.run("baton dev resume . 2 3 4");
    await_service(&farm);

    let holder = within(SOON, || File::options().write(true).open(&here).ok());
    lock(&holder, libc::F_SETLK, libc::F_WRLCK).unwrap();
    let _reports_the_failure = close(File::open(&here).unwrap());
    lock(&open(&there), libc::F_SETLK, libc::F_WRLCK).unwrap();
}

/// Gives a store whose write-back will be refused, since the file's lock has gone with the lease.
fn doomed_page(farm: &Farm, path: &Path) -> (File, Mapping) {
    let (file, mapping) = dirty_page(path);
    lock(&file, libc::F_OFD_SETLK, libc::F_WRLCK).unwrap();
    mapping.store(b"bad").unwrap();
    farm.run("baton dev isolate . 0; baton evict 0 -c conf/1; baton dev heal .");
    within(SOON, || farm.log(0).contains("the lease ran out").then_some(()));
    await_service(farm);
    (file, mapping)
}

#[test]
fn sync_file_range_reports_a_store_that_has_been_lost() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    let (file, _mapping) = doomed_page(&farm, &here);
    let all = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes only numbers.
    let is_written = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, all) } == 0;
    assert!(!is_written || within(SOON, || fs::read(&there).ok()) == b"bad");
}

#[test]
fn a_page_that_was_being_saved_in_a_crash_is_reported() {
    let farm = Farm::up();
    farm.run(SURVIVE_CRASHES);
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    let (file, _mapping) = dirty_page(&here);
    // The write-back begins as the mount's window ends.
    farm.run("baton dev pause . 2 3 4");
    thread::sleep(2 * WINDOW);
    farm.end(0, "KILL");
    farm.run(&format!("baton dev resume . 2 3 4; {SURVIVE_CRASHES}"));
    await_service(&farm);

    within(SOON, || fs::read(&here).ok());
    assert!(close(file).is_err() || within(SOON, || fs::read(&there).ok()) == b"new");
}

#[test]
fn a_write_that_went_with_the_lease_is_not_read_from_a_closed_files_pages() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    let file = open(&here);
    file.write_all_at(b"old", 0).and_then(|()| file.sync_all()).unwrap();
    file.metadata().unwrap();
    let mapping = Mapping::writable(&file);
    drop(file);
    assert_eq!(&mapping.load().unwrap(), b"old");
    farm.run("baton dev isolate . 0");
    let _may_be_too_late = mapping.store(b"new");
    drop(mapping);
    farm.run("baton evict 0 -c conf/1; baton dev heal .");
    within(SOON, || farm.log(0).contains("the lease ran out").then_some(()));
    await_service(&farm);
    // Only a file that has been quiet is read through the page cache.
    thread::sleep(Duration::from_secs(6));
    assert_eq!(fs::read(&here).unwrap(), fs::read(&there).unwrap());
}
