//! A loss is owed to one `syncfs` through a new descriptor, however often the node restarts.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    thread,
    time::{Duration, Instant},
};

use rustix::{fs::syncfs, io::Errno};

use crate::{SOON, common::signals, farm::Farm, faults::Fault, fsyncs::lose_write};

fn sync_tree(farm: &Farm) -> Result<(), Errno> {
    syncfs(File::open(farm.mount(0)).unwrap())
}

fn stop_and_start(farm: &Farm) {
    farm.end(0, "TERM");
    farm.run("baton dev restart . 0");
}

#[test]
fn an_old_loss_is_reported_after_a_stop_only_if_no_syncfs_has_reported_it() {
    let farm = Fault::Death.farm();
    drop(lose_write(&farm, "log", Fault::Death));
    thread::sleep(Duration::from_secs(2));
    stop_and_start(&farm);
    assert_eq!(sync_tree(&farm), Err(Errno::IO));
    for _ in 0..2 {
        stop_and_start(&farm);
        assert_eq!(sync_tree(&farm), Ok(()));
    }
    File::open(farm.mount(0).join("log")).unwrap().sync_all().unwrap_err();
}

#[test]
fn the_very_first_syncfs_of_a_new_mount_reports_what_died_with_the_last() {
    let farm = Fault::Death.farm();
    let (root, daemon) = (farm.mount(0), farm.pid(0));
    let mut log = File::create(root.join("log")).unwrap();
    log.write_all(b"lost").unwrap();
    signals::signal(daemon, libc::SIGSTOP);
    farm.end(0, "KILL");
    drop(log);
    let local_disk = fs::metadata(farm.dir()).unwrap().dev();
    let first = thread::spawn(move || {
        let began = Instant::now();
        let tries = std::iter::repeat_with(|| File::open(&root));
        let is_mounted = |it: &File| it.metadata().is_ok_and(|it| it.dev() != local_disk);
        tries.take_while(|_| began.elapsed() < SOON).flatten().find(is_mounted).map(syncfs)
    });
    farm.run("baton dev restart . 0");
    let outcome = first.join().unwrap();
    let is_saved = fs::read(farm.mount(1).join("log")).unwrap() == b"lost";
    assert!(is_saved || outcome == Some(Err(Errno::IO)), "{outcome:?}");
}
