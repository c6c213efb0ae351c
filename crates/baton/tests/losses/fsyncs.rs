//! A loss is owed to `fsync` on each descriptor that was open, and to the next on a new one until any has reported it.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    mm::{MapFlags, ProtFlags, mmap, munmap},
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use crate::{
    common::{is_linux_before, signals},
    farm::Farm,
    faults::Fault,
};

const FAILS_ONCE: [Option<i32>; 2] = [Some(libc::EIO), None];
const SUCCEEDS: [Option<i32>; 2] = [None; 2];

fn two_fsyncs(file: &File) -> [Option<i32>; 2] {
    [(); 2].map(|()| file.sync_all().err().map(|error| error.raw_os_error().unwrap()))
}

fn reader(farm: &Farm, name: &str) -> File {
    File::open(farm.mount(0).join(name)).unwrap()
}

fn writer(farm: &Farm, name: &str) -> File {
    File::create(farm.mount(0).join(name)).unwrap()
}

/// Loses a write to a new file, and closes its writer. Gives two readers that were open at the time.
pub fn lose_write(farm: &Farm, name: &str, fault: Fault) -> [File; 2] {
    let mut writer = writer(farm, name);
    let readers = [(); 2].map(|()| reader(farm, name));
    writer.write_all(b"lost").unwrap();
    fault.strike(farm);
    assert_eq!(fs::read(farm.mount(1).join(name)).unwrap(), b"", "the fault came too late");
    readers
}

#[test]
fn a_reload_keeps_what_is_owed_to_each_descriptor_and_adds_nothing() {
    let farm = Fault::Pause.farm();
    let [told, untold] = lose_write(&farm, "log", Fault::Pause);
    assert_eq!(two_fsyncs(&told), FAILS_ONCE);
    let later = reader(&farm, "log");
    farm.run("baton dev reload . 0; baton dev reload . 0");
    let outcomes = [&told, &later, &reader(&farm, "log"), &untold].map(two_fsyncs);
    assert_eq!(outcomes, [SUCCEEDS, SUCCEEDS, SUCCEEDS, FAILS_ONCE]);
}

#[test]
fn a_loss_in_a_crash_is_owed_to_each_descriptor() {
    let farm = Fault::Crash.farm();
    let readers = lose_write(&farm, "log", Fault::Crash);
    assert_eq!(readers.each_ref().map(two_fsyncs), [FAILS_ONCE; 2]);
}

#[test]
fn a_debt_outlasts_synchronous_writes_and_every_kind_of_restart_until_an_fsync_reports_it() {
    let farm = Fault::Pause.farm();
    drop(lose_write(&farm, "log", Fault::Pause));
    let mut options = File::options();
    options.append(true).custom_flags(libc::O_SYNC);
    options.open(farm.mount(0).join("log")).unwrap().write_all(b"saved").unwrap();
    farm.run("baton dev reload . 0");
    for signal in ["USR2", "TERM", "QUIT", "KILL"] {
        farm.end(0, signal);
        farm.run("baton dev restart . 0");
    }
    assert_eq!(two_fsyncs(&reader(&farm, "log")), FAILS_ONCE);
    Fault::Death.strike(&farm);
    assert_eq!(two_fsyncs(&reader(&farm, "log")), SUCCEEDS);
}

#[test]
fn nothing_is_owed_for_a_file_that_was_saved_or_has_been_written_anew() {
    let farm = Fault::Death.farm();
    writer(&farm, "closed").write_all(b"saved").unwrap();
    let mut synced = writer(&farm, "synced");
    synced.write_all(b"saved").and_then(|()| synced.sync_all()).unwrap();
    drop(lose_write(&farm, "frame", Fault::Death));
    let mut again = writer(&farm, "frame");
    again.write_all(b"whole").unwrap();
    let files = [reader(&farm, "closed"), reader(&farm, "synced"), again];
    assert_eq!(files.each_ref().map(two_fsyncs), [SUCCEEDS; 3]);
}

#[test]
fn nothing_is_owed_for_a_file_that_was_saved_just_before_a_crash() {
    let farm = Fault::Crash.farm();
    writer(&farm, "closed").write_all(b"saved").unwrap();
    // The daemon has done with the `close` once it has served another call.
    drop(reader(&farm, "closed"));
    Fault::Crash.strike(&farm);
    assert_eq!(two_fsyncs(&reader(&farm, "closed")), SUCCEEDS);
}

#[test]
fn a_store_that_went_with_its_mount_is_reported_through_the_next() {
    let farm = Fault::Death.farm();
    let path = farm.mount(0).join("canvas");
    fs::write(&path, "old").unwrap();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    // SAFETY: the mapping is new, has the byte, and is not used after it has been unmapped.
    unsafe {
        let page =
            mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, &file, 0).unwrap();
        page.cast::<u8>().write_volatile(b'n');
        // A child would save the page as it dropped its copy of the mapping.
        signals::signal(farm.pid(0), libc::SIGKILL);
        munmap(page, 1).unwrap();
    }
    drop(file);
    farm.run("baton dev restart . 0");
    let is_saved = fs::read(farm.mount(1).join("canvas")).unwrap() == b"nld";
    assert!(is_saved || two_fsyncs(&reader(&farm, "canvas")) == FAILS_ONCE);
}

#[test]
fn a_crash_owes_nothing_for_a_saved_file_whose_writer_had_lost_its_lease() {
    let farm = Fault::Crash.farm();
    let mut log = writer(&farm, "log");
    log.write_all(b"saved").and_then(|()| log.sync_all()).unwrap();
    Fault::Pause.strike(&farm);
    std::thread::sleep(std::time::Duration::from_secs(2));
    Fault::Crash.strike(&farm);
    assert_eq!(two_fsyncs(&reader(&farm, "log")), SUCCEEDS);
    assert_eq!(log.write_all(b"late").unwrap_err().raw_os_error(), Some(libc::EIO));
}

#[test]
fn a_crash_owes_nothing_for_a_closed_file_that_was_being_read_through_a_reload() {
    let farm = Fault::Crash.farm();
    let names = ["a", "b", "c", "d"];
    names.iter().for_each(|name| fs::write(farm.mount(1).join(name), "old").unwrap());
    let _readers = names.map(|name| reader(&farm, name));
    farm.run("baton dev reload . 0");
    names.iter().for_each(|name| fs::write(farm.mount(0).join(name), "saved").unwrap());
    // The daemon has done with the closes once it has served another call.
    assert!(!fs::exists(farm.mount(0).join("absent")).unwrap());
    Fault::Crash.strike(&farm);
    assert_eq!(names.map(|name| two_fsyncs(&reader(&farm, name))), [SUCCEEDS; 4]);
}

#[test]
fn a_crash_just_after_an_unlock_fails_no_writer() {
    let farm = Fault::Crash.farm();
    let (mut log, lock) = (writer(&farm, "log"), writer(&farm, "lock"));
    lock.lock().and_then(|()| lock.unlock()).unwrap();
    // The daemon has done with the unlock once it has served another call.
    drop(reader(&farm, "log"));
    Fault::Crash.strike(&farm);
    log.write_all(b"saved").and_then(|()| log.sync_all()).unwrap();
}

/// Kills node 0's daemon while a file is mapped, and returns once its supervisor has refused the `close`.
fn die_under_a_mapping(farm: &Farm, stores: bool) {
    let path = farm.mount(0).join("db");
    fs::write(&path, "old").unwrap();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    let access = if stores { ProtFlags::WRITE | ProtFlags::READ } else { ProtFlags::READ };
    // SAFETY: the mapping is new, has the byte, and is not used after it has been unmapped.
    unsafe {
        let page = mmap(std::ptr::null_mut(), 1, access, MapFlags::SHARED, &file, 0).unwrap();
        assert_eq!(page.cast::<u8>().read_volatile(), b'o');
        if stores {
            page.cast::<u8>().write_volatile(b'n');
        }
        signals::signal(farm.pid(0), libc::SIGKILL);
        munmap(page, 1).unwrap();
    }
}

#[test]
fn nothing_is_owed_for_a_file_that_was_only_read_through_a_mapping() {
    let farm = Fault::Death.farm();
    die_under_a_mapping(&farm, false);
    farm.run("baton dev restart . 0");
    assert_eq!(two_fsyncs(&reader(&farm, "db")), SUCCEEDS);
}

/// It has seldom finished by then, and must leave the same if it has.
fn restart_after_killing_the_supervisor_as_it_ends_the_mount(stores: bool) -> Farm {
    let farm = Fault::Death.farm();
    let [supervisor, sentry] = ["pid", "mount-sentry"].map(|it| {
        let pid = fs::read_to_string(farm.dir().join(format!("pid/supervisor-0.{it}"))).unwrap();
        pidfd_open(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), PidfdFlags::empty())
            .unwrap()
    });
    die_under_a_mapping(&farm, stores);
    let _gone_already = pidfd_send_signal(&supervisor, Signal::KILL);
    poll(&mut [PollFd::new(&sentry, PollFlags::IN)], None).unwrap();
    farm.run("baton dev restart . 0");
    farm
}

#[test]
fn nor_if_the_supervisor_is_killed_as_it_ends_the_mount() {
    let farm = restart_after_killing_the_supervisor_as_it_ends_the_mount(false);
    // An older kernel's purge shows nothing.
    let is_too_old = is_linux_before([6, 16]);
    assert!(two_fsyncs(&reader(&farm, "db")) == SUCCEEDS || is_too_old);
}

#[test]
fn a_store_that_such_a_supervisor_has_refused_is_owed() {
    let farm = restart_after_killing_the_supervisor_as_it_ends_the_mount(true);
    let is_saved = fs::read(farm.mount(1).join("db")).unwrap() == b"nld";
    assert!(is_saved || two_fsyncs(&reader(&farm, "db")) == FAILS_ONCE);
}

/// The second loss finds the first on record, and that has been reported.
#[test]
fn a_crash_keeps_what_is_owed_for_another_nodes_death() {
    let farm = Fault::Crash.farm();
    farm.run("echo old | tee mnt/1/log mnt/1/told");
    let [log, told] = ["log", "told"].map(|name| reader(&farm, name));
    for names in [&["log", "told"][..], &["log"]] {
        let store = |name| {
            let file =
                File::options().read(true).write(true).open(farm.mount(1).join(name)).unwrap();
            // SAFETY: the mapping is new, and has the byte.
            unsafe {
                let page =
                    mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, &file, 0)
                        .unwrap();
                page.cast::<u8>().write_volatile(b'x');
                (file, page)
            }
        };
        let mappings = Vec::from_iter(names.iter().map(store));
        farm.run("baton dev kill . 1");
        // SAFETY: they are not used again.
        mappings.into_iter().for_each(|(_, page)| unsafe { munmap(page, 1) }.unwrap());
        farm.run("baton dev restart . 1; cat mnt/0/log mnt/0/told");
        // A crash soon after another would end the mount.
        farm.run("baton dev reload . 0");
        Fault::Crash.strike(&farm);
        assert_eq!(two_fsyncs(&log), FAILS_ONCE);
        assert_eq!(two_fsyncs(&told), if names.len() == 2 { FAILS_ONCE } else { SUCCEEDS });
    }
}
