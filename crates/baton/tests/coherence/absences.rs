//! Absences that the kernel keeps.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rustix::{
    fs::{AtFlags, statat},
    io::Errno,
};

use crate::{
    attributes::LOOKS,
    common::{
        Cluster, is_linux_before,
        jam::Listing,
        rise_of,
        signals::{has_ended, signal},
        within,
    },
    evictions::LIFETIME,
    ids::handle,
    names::directory,
};

const NAMES: usize = 100;
const PATIENT: Duration = Duration::from_secs(90);
/// Time for a search to give a wrong answer, if it is going to.
const HEAD_START: Duration = Duration::from_millis(300);

/// How many of the names exist.
fn search(dir: &File) -> usize {
    let exists = |name: &usize| match statat(dir, name.to_string(), AtFlags::empty()) {
        Err(Errno::NOENT) => false,
        found => found.map(|_| true).unwrap(),
    };
    (0..NAMES).filter(exists).count()
}

/// A directory of whose names the first mount's kernel has absences, and its paths on the first two mounts.
fn searched_directory(cluster: &Cluster) -> (File, [PathBuf; 2]) {
    let paths = directory(cluster, 0);
    let dir = handle(&paths[0]);
    await_absences(cluster, &dir, Duration::ZERO);
    (dir, paths)
}

/// Searches until the kernel answers by itself after such a pause.
fn await_absences(cluster: &Cluster, dir: &File, pause: Duration) {
    within(PATIENT, || {
        assert_eq!(search(dir), 0);
        thread::sleep(pause);
        let requests = rise_of(cluster, LOOKS, || assert_eq!(search(dir), 0));
        (requests < if pause.is_zero() { NAMES as u64 } else { 10 } || is_linux_before([6, 2]))
            .then_some(())
    });
}

/// The same, but the absences outlast the window.
fn long_searched_directory(cluster: &Cluster) -> (File, [PathBuf; 2]) {
    let (dir, paths) = searched_directory(cluster);
    await_absences(cluster, &dir, LIFETIME + HEAD_START);
    (dir, paths)
}

/// One of those two.
type Searched = fn(&Cluster) -> (File, [PathBuf; 2]);

fn make_names(dir: &Path) {
    (0..NAMES).for_each(|name| drop(File::create_new(dir.join(name.to_string())).unwrap()));
}

/// Begins a search while something holds the daemon up, and then calls `release`.
fn assert_all_found(dir: &File, release: impl FnOnce()) {
    thread::scope(|scope| {
        let found = scope.spawn(|| search(dir));
        thread::sleep(HEAD_START);
        release();
        assert_eq!(found.join().unwrap(), NAMES);
    });
}

#[test]
fn a_kept_lock_holds_up_no_walk_through_a_searched_directory_for_long() {
    let cluster = Cluster::up();
    let (dir, [here, there]) = searched_directory(&cluster);
    fs::create_dir(there.join("lib")).unwrap();
    let _known = handle(&here.join("lib"));
    // Absences used to last once their directory had been quiet for 5 s.
    thread::sleep(Duration::from_secs(12));
    (0..2).for_each(|_| assert_eq!(search(&dir), 0));
    let _jam = Listing::of(&here);
    make_names(&there);
    let began = std::time::Instant::now();
    statat(&dir, "lib", AtFlags::empty()).unwrap();
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[test]
fn lasting_absences_are_dropped_from_a_directory_that_stays_locked() {
    assert_dropped_under_a_lock(&Cluster::up(), || {});
}

/// The walk that passes shows that the bar has been lifted, so the search finds no absence only if all were dropped.
fn assert_dropped_under_a_lock(cluster: &Cluster, meanwhile: impl FnOnce()) {
    let (dir, [here, there]) = searched_directory(cluster);
    fs::create_dir(there.join("lib")).unwrap();
    let _known = handle(&here.join("lib"));
    await_absences(cluster, &dir, LIFETIME + HEAD_START);
    let jam = Listing::of(&here);
    meanwhile();
    make_names(&there);
    statat(&dir, "lib", AtFlags::empty()).unwrap();
    thread::scope(|scope| {
        let look = |name: usize| statat(&dir, name.to_string(), AtFlags::empty()).map(drop);
        let looks = Vec::from_iter((0..NAMES).map(|name| scope.spawn(move || look(name))));
        thread::sleep(HEAD_START);
        drop(jam);
        looks.into_iter().for_each(|look| look.join().unwrap().unwrap());
    });
}

#[test]
fn lasting_absences_end_when_either_node_makes_the_names() {
    let cluster = Cluster::up();
    let (dir, paths) = long_searched_directory(&cluster);
    for path in paths {
        await_absences(&cluster, &dir, LIFETIME + HEAD_START);
        make_names(&path);
        assert_eq!(search(&dir), NAMES);
        (0..NAMES).for_each(|name| fs::remove_file(path.join(name.to_string())).unwrap());
    }
}

#[test]
fn a_node_that_is_cut_off_uses_no_lasting_absence() {
    let cluster = Cluster::up();
    let (dir, [_, there]) = long_searched_directory(&cluster);
    cluster.dev("isolate", &["0"]);
    make_names(&there);
    assert_all_found(&dir, || _ = cluster.dev("heal", &["0"]));
}

fn assert_found_after_a_recall(searched: Searched) {
    let cluster = Cluster::up();
    let (dir, [here, there]) = searched(&cluster);
    let jam = Listing::of(&here);
    make_names(&there);
    thread::sleep(LIFETIME);
    assert_all_found(&dir, || drop(jam));
}

#[test]
fn absences_are_not_used_after_a_recall_however_long_their_eviction_is_stuck() {
    assert_found_after_a_recall(searched_directory);
}

#[test]
fn lasting_absences_are_not_used_after_a_recall_however_long_their_eviction_is_stuck() {
    assert_found_after_a_recall(long_searched_directory);
}

fn assert_found_through_a_stop(searched: Searched) {
    let cluster = Cluster::up();
    let (dir, [here, there]) = searched(&cluster);
    // Or the eviction would win the race with the search.
    let jam = Listing::of(&here);
    let supervisor = fs::read_to_string(cluster.dir().join("pid/supervisor-0.pid")).unwrap();
    let stopped = [cluster.pid(0), supervisor.trim().parse().unwrap()];
    stopped.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
    make_names(&there);
    assert_all_found(&dir, || {
        stopped.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
        thread::sleep(HEAD_START);
        drop(jam);
    });
}

#[test]
fn absences_are_not_used_during_or_after_a_stop_of_daemon_and_supervisor() {
    assert_found_through_a_stop(searched_directory);
}

#[test]
fn lasting_absences_are_not_used_during_or_after_a_stop_of_daemon_and_supervisor() {
    assert_found_through_a_stop(long_searched_directory);
}

fn assert_found_after_a_reload(searched: Searched) {
    let cluster = Cluster::up();
    let (dir, [_, there]) = searched(&cluster);
    cluster.dev("reload", &["0"]);
    make_names(&there);
    assert_eq!(search(&dir), NAMES);
}

#[test]
fn absences_do_not_outlive_a_reload() {
    assert_found_after_a_reload(searched_directory);
}

#[test]
fn lasting_absences_do_not_outlive_a_reload() {
    assert_found_after_a_reload(long_searched_directory);
}

fn cluster_that_survives_crashes() -> Option<Cluster> {
    if is_linux_before([6, 9]) {
        eprintln!("no mount survives a crash on this kernel");
        return None;
    }
    let cluster = Cluster::empty();
    cluster.sh("BATON_SURVIVE_CRASHES=true baton dev up .");
    Some(cluster)
}

fn crash_and_restart(cluster: &Cluster) {
    let daemon = cluster.pid(0);
    signal(daemon, libc::SIGKILL);
    within(PATIENT, || has_ended(daemon).then_some(()));
    cluster.sh("BATON_SURVIVE_CRASHES=true baton dev restart . 0");
}

fn assert_found_after_a_crash(searched: Searched) {
    let Some(cluster) = cluster_that_survives_crashes() else { return };
    let (dir, [_, there]) = searched(&cluster);
    crash_and_restart(&cluster);
    make_names(&there);
    assert_eq!(search(&dir), NAMES);
}

#[test]
fn absences_do_not_outlive_a_crash_that_the_mount_survives() {
    assert_found_after_a_crash(searched_directory);
}

#[test]
fn lasting_absences_do_not_outlive_a_crash_that_the_mount_survives() {
    assert_found_after_a_crash(long_searched_directory);
}

#[test]
fn a_successor_drops_lasting_absences_from_a_directory_that_stays_locked() {
    let Some(cluster) = cluster_that_survives_crashes() else { return };
    assert_dropped_under_a_lock(&cluster, || crash_and_restart(&cluster));
}
