//! Restarting, replacing and stopping the daemon under programs that have files open.

mod busy;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod crashes;
mod deposits;
mod failures;
mod farm;
mod frame;
mod sentry;
mod signals;
mod slow;
mod turns;
mod versions;

use std::{
    fs::{self, File},
    io::Write,
    os::unix::thread::JoinHandleExt,
    thread,
    time::{Duration, Instant},
};

use common::{within, write_once};
use farm::Farm;
use frame::{Frame, lock, open};

const SOON: Duration = Duration::from_secs(20);
/// A node that stopped without a word would keep its locks for this long.
const LEASE: Duration = baton_wire::timing::LEASE;

#[test]
fn everything_that_is_open_survives_each_kind_of_restart() {
    let farm = Farm::up();
    let mut frame = Frame::begin(&farm, 0);
    farm.run("baton dev reload . 0");
    frame.go_on();

    // As `systemctl restart` does.
    farm.end(0, "USR2");
    farm.run("baton dev restart . 0; ! grep 'standing in' log/0.log");
    frame.go_on();

    // Nor does it matter if the supervisor has been killed.
    farm.run(
        "pid=$(cat pid/supervisor-0.pid); kill -KILL $pid
        while grep -qs 'State:.[^Z]' /proc/$pid/status; do sleep 0.01; done
        baton dev reload . 0",
    );
    frame.go_on();

    // As a package upgrade does, on all machines at once.
    farm.run(
        "cp $(which baton) upgraded
        for n in 0 1 2 3 4; do baton dev reload . $n --binary upgraded & jobs+=($!); done
        for job in ${jobs[@]}; do wait $job; done
        [ /proc/$(cat pid/node-0.pid)/exe -ef upgraded ]",
    );
    frame.go_on();
    frame.finish();
}

#[test]
fn lock_waiters_keep_their_places_and_can_still_be_interrupted() {
    extern "C" fn ignore(_: libc::c_int) {}
    let farm = Farm::up();
    let path = |node| farm.mount(node).join("queue");
    let holder = open(&path(1));
    lock(&holder, libc::F_OFD_SETLK).unwrap();
    let mut queued = 0;
    let [first, impatient, last] = [0, 0, 2].map(|node| {
        let file = File::options().append(true).open(path(node)).unwrap();
        let waiter = thread::spawn(move || {
            lock(&file, libc::F_OFD_SETLKW)
                .and_then(|()| write_once(&file, node.to_string().as_bytes()))
        });
        queued += 1;
        within(SOON, || {
            let report = farm.run("baton explain mnt/3/queue --json");
            (report.matches("\"seconds\"").count() == queued).then_some(())
        });
        waiter
    });

    farm.run("baton dev reload . 0 1");
    // SAFETY: the handler does nothing, and without `SA_RESTART` it ends the thread's call.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = ignore as extern "C" fn(libc::c_int) as usize;
        libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut());
        libc::pthread_kill(impatient.as_pthread_t(), libc::SIGUSR1);
    }
    assert_eq!(impatient.join().unwrap().unwrap_err().raw_os_error(), Some(libc::EINTR));
    assert!(!first.is_finished() && !last.is_finished());
    drop(holder);
    [first, last].into_iter().for_each(|waiter| waiter.join().unwrap().unwrap());
    assert_eq!(fs::read_to_string(path(3)).unwrap(), "02");
}

#[test]
fn a_render_notices_nothing_of_a_rolling_restart() {
    let farm = Farm::up();
    let mut frames: Vec<_> = (0..5).map(|node| Frame::begin(&farm, node)).collect();
    // The bench fails if any call does.
    farm.run(
        "baton bench render mnt/* --quick --threads 2 --seconds 600 --while-exists going &
        until [ -e going ]; do kill -0 $!; sleep 0.1; done
        baton dev reload . 0 1 2 3 4
        rm going; wait $!",
    );
    frames.iter_mut().for_each(Frame::go_on);
    frames.into_iter().for_each(Frame::finish);
}

#[test]
fn a_stop_saves_buffered_writes_and_frees_locks_at_once() {
    let farm = Farm::up();
    let path = |node, name| farm.mount(node).join(name);
    let (locked, mut unsynced) = (open(&path(0, "locked")), open(&path(0, "unsynced")));
    lock(&locked, libc::F_OFD_SETLK).unwrap();
    unsynced.write_all(b"pixels").unwrap();

    farm.end(0, "TERM");
    let stopped = Instant::now();
    assert_eq!(fs::read(path(1, "unsynced")).unwrap(), b"pixels");
    lock(&open(&path(1, "locked")), libc::F_OFD_SETLKW).unwrap();
    assert_eq!(farm.times_logged("expiring a session"), 0);
    assert!(stopped.elapsed() < LEASE * 8 / 10, "{:?}", stopped.elapsed());
    assert!(unsynced.write_all(b"more").is_err());
}

#[test]
fn all_that_was_warmed_is_on_the_disk_and_outlives_a_restart() {
    let farm = Farm::up();
    farm.run(
        "baton dev add . --workstations; mkdir mnt/0/textures
        for n in $(seq 16); do head -c 8M /dev/urandom > mnt/0/textures/$n; done
        baton warm mnt/5/textures; waited=0
        until [ $(du -sm --apparent-size data/5/cache | cut -f1) -ge 128 ]; do
            [ $((waited += 1)) -lt 100 ]; sleep 0.1
        done
        baton dev reload . 5; [ $(du -sm --apparent-size data/5/cache | cut -f1) -ge 128 ]",
    );
}

#[test]
fn a_listing_that_is_under_way_stays_one_instant_or_fails() {
    let farm = Farm::up();
    // The names are long enough to take several calls.
    farm.run(&format!("{}; mkdir mnt/1/d; cd mnt/1/d; touch $(seq -f %0250g 200)", crashes::START));
    let begin = || {
        let mut listing = fs::read_dir(farm.mount(0).join("d")).unwrap();
        listing.next().unwrap().unwrap();
        listing
    };
    let (through_reload, through_crash) = (begin(), begin());
    farm.run("baton dev reload . 0; rm mnt/1/d/*[0-4]");
    assert_eq!(through_reload.map(Result::unwrap).count(), 199);

    farm.end(0, "KILL");
    farm.run(crashes::START);
    assert!(crashes::is_eio(through_crash.collect::<std::io::Result<Vec<_>>>()));
    assert_eq!(begin().count(), 99);
}

/// An open bug: blocks that are found in memory are not offered to the disk.
#[test]
fn warming_fills_a_disk_cache_whose_files_have_been_deleted() {
    let farm = Farm::up();
    let await_cached = || {
        let size = || farm.run("du -sm --apparent-size data/5/cache | cut -f1");
        within(SOON, || size().trim().parse().ok().filter(|mib: &u32| *mib >= 8))
    };
    farm.run(
        "baton dev add . --workstations; head -c 8M /dev/urandom > mnt/0/texture
        baton warm mnt/5/texture",
    );
    await_cached();
    farm.run("sleep 2; find data/5/cache -type f -delete; baton warm mnt/5/texture");
    eprintln!("warmed again");
    await_cached();
}
