//! A lock ends with the `close` that should end it: no sooner, and no later.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    thread,
    time::Duration,
};

use baton_wire::timing::CUT_OFF;
use rustix::fs::{Advice, fadvise};

use crate::{
    SOON,
    common::within,
    farm::Farm,
    rig::{await_service, close, lock, open},
};

const ROUNDS: u64 = 12;
const STRETCH: u64 = 8 << 20;
const READ_AHEAD: u64 = 128 << 10;

/// Locks the file, and closes it while the kernel is reading ahead in a part that nobody has read.
fn close_while_reading_ahead(file: File, round: u64) {
    file.lock().unwrap();
    for at in (round * STRETCH..).step_by(READ_AHEAD as usize).take((STRETCH / READ_AHEAD) as usize)
    {
        fadvise(&file, at, READ_AHEAD.try_into().ok(), Advice::WillNeed).unwrap();
    }
}

fn farm_with_texture() -> Farm {
    let farm = Farm::up();
    farm.run(&format!("head -c {} /dev/urandom > mnt/1/texture; sleep 6", ROUNDS * STRETCH));
    farm
}

#[test]
fn a_late_release_does_not_end_the_next_descriptors_lock() {
    let farm = farm_with_texture();
    let open = |node: usize| File::open(farm.mount(node).join("texture")).unwrap();
    let (rival, mut piece) = (open(2), vec![0; 64 << 10]);
    for (round, at) in (0..ROUNDS * STRETCH).step_by(1 << 20).enumerate() {
        let first = open(0);
        first.lock().unwrap();
        for index in 0..3 {
            first.read_exact_at(&mut piece, at + (index << 16)).unwrap();
        }
        drop(first);
        // The kernel names a lock's owner after the open file's address, which it uses again.
        let next = open(0);
        next.lock().unwrap();
        thread::sleep(Duration::from_millis(20));
        assert!(rival.try_lock().is_err(), "two holders in round {round}");
    }
}

#[test]
fn a_lock_is_free_once_close_has_returned_though_the_kernel_was_reading_ahead() {
    let farm = farm_with_texture();
    let open = || File::open(farm.mount(0).join("texture")).unwrap();
    for round in 0..ROUNDS {
        let rival = open();
        close_while_reading_ahead(open(), round);
        assert!(rival.try_lock().is_ok(), "refused in round {round}");
    }
}

#[test]
fn a_close_that_fails_in_an_outage_still_ends_its_owners_lock() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("queue"));
    fs::write(&here, "").unwrap();
    // As a parent's would, this descriptor keeps the kernel from releasing the file.
    let shared = open(&here);
    let owner = shared.try_clone().unwrap();
    lock(&owner, libc::F_SETLK, libc::F_WRLCK).unwrap();
    farm.run("baton dev pause . 2 3 4");
    // Then the unlock is not even sent.
    thread::sleep(CUT_OFF);
    assert!(close(owner).is_err());
    farm.run("baton dev resume . 2 3 4");
    await_service(&farm);

    let rival = within(SOON, || File::options().write(true).open(&there).ok());
    within(SOON / 2, || lock(&rival, libc::F_OFD_SETLK, libc::F_WRLCK).ok());
}
