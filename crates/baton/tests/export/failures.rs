//! What a gateway's open files and locks come through.

use std::{thread, time::Duration};

use super::*;
use crate::common::{signals::signal, within};

const LIMIT: Duration = Duration::from_secs(60);

/// Two files that are open on the gateway and have been written to. The first is locked.
fn open_two(cluster: &Cluster) -> [File; 2] {
    let files = ["locked", "plain"].map(|name| open_to_write(&cluster.mount(GATEWAY).join(name)));
    files.iter().for_each(|file| file.write_all_at(b"old", 0).unwrap());
    assert!(try_lock(&files[0]));
    files
}

/// The gateway has lost its session, and the farm has taken the lock.
fn check_loss(cluster: &Cluster, [locked, plain]: [File; 2], rival: File) {
    rival.write_all_at(b"new", 0).and_then(|()| rival.sync_all()).unwrap();
    assert!(locked.write_all_at(b"bad", 0).is_err_and(|it| has(it, libc::EIO)));
    assert!(start_of(&locked).is_err_and(|it| has(it, libc::EIO)));
    assert_eq!(start_of(&rival).unwrap(), "new");

    // Nothing was synced or closed.
    assert_eq!(cluster.sh("cat mnt/0/plain"), "old");
    plain.write_all_at(b"er", 3).unwrap();
    assert_eq!(cluster.sh("cat mnt/0/plain"), "older");
    drop(rival);
    let again = open_to_write(&cluster.mount(GATEWAY).join("locked"));
    assert!(try_lock(&again));
    assert_eq!(start_of(&again).unwrap(), "new");
}

fn take_lock(cluster: &Cluster) -> File {
    let rival = open_to_write(&cluster.mount(FARM).join("locked"));
    flock(&rival, FlockOperation::LockExclusive).unwrap();
    rival
}

#[test]
fn a_reload_keeps_open_files_locks_and_waiters() {
    let cluster = cluster_exporting(&["/", "/"]);
    let [locked, plain] = open_two(&cluster);
    let rivals = [FARM, SECOND].map(|it| open_to_write(&cluster.mount(it).join("locked")));
    thread::scope(|scope| {
        let waiter = scope.spawn(|| flock(&rivals[1], FlockOperation::LockExclusive));
        let writer = scope.spawn(|| (0..300).try_for_each(|at| plain.write_all_at(b"x", at)));
        cluster.dev("reload", &["5", "6"]);
        while !writer.is_finished() {
            cluster.dev("reload", &["5", "6"]);
        }
        writer.join().unwrap().unwrap();
        assert!(!try_lock(&rivals[0]) && !waiter.is_finished());
        locked.write_all_at(b"new", 0).unwrap();
        drop(locked);
        waiter.join().unwrap().unwrap();
    });
    assert_eq!(start_of(&rivals[1]).unwrap(), "new");
    assert_eq!(cluster.sh("cat mnt/0/plain"), "x".repeat(300));
}

#[test]
fn a_lost_lease_costs_only_the_files_that_were_locked() {
    let cluster = cluster_exporting(&["/"]);
    let files = open_two(&cluster);
    // A command that was started meanwhile would wait to close its copies of the files.
    signal(cluster.pid(GATEWAY), libc::SIGSTOP);
    let rival = take_lock(&cluster);
    signal(cluster.pid(GATEWAY), libc::SIGCONT);
    check_loss(&cluster, files, rival);
}

#[test]
fn a_crash_costs_only_the_files_that_were_locked() {
    let cluster = cluster_exporting(&["/"]);
    let crash = || {
        let pid = cluster.pid(GATEWAY);
        cluster.sh(&format!(
            "kill -KILL {pid}; tail --pid {pid} --sleep-interval 0.05 -f /dev/null
             BATON_SURVIVE_CRASHES=true baton dev restart . 5"
        ));
    };
    // This daemon was not told to survive, so its mount ends.
    let lost = File::open(cluster.mount(GATEWAY)).unwrap();
    crash();
    assert!(lost.metadata().is_err());

    let files = open_two(&cluster);
    // This call is in the daemon's hands as it dies.
    let barrier = open_to_write(&cluster.mount(FARM).join("barrier"));
    assert!(try_lock(&barrier));
    let waiting = open_to_write(&cluster.mount(GATEWAY).join("barrier"));
    let waiter = thread::spawn(move || flock(&waiting, FlockOperation::LockExclusive));
    within(LIMIT, || {
        cluster.sh("baton explain mnt/0/barrier --json").contains("\"waiters\": [\n").then_some(())
    });
    crash();
    assert_eq!(waiter.join().unwrap(), Err(rustix::io::Errno::TIMEDOUT));
    check_loss(&cluster, files, take_lock(&cluster));
}

#[test]
fn a_keeper_that_is_killed_is_replaced() {
    let cluster = cluster_exporting(&["/"]);
    let [locked, _] = open_two(&cluster);
    let keeper = || cluster.sh("cat pid/supervisor-5.pid");
    let first = keeper();
    cluster.sh(&format!("kill -KILL {first}"));
    within(LIMIT, || (keeper() != first).then_some(()));
    cluster.dev("reload", &["5"]);
    locked.write_all_at(b"new", 0).unwrap();
    assert_eq!(start_of(&locked).unwrap(), "new");
}

#[test]
fn the_checker_finds_no_wrong_data_through_gateways_that_fail() {
    let cluster = cluster_exporting(&["/", "/"]);
    let report = cluster.sh(
        r#"export BATON_SURVIVE_CRASHES=true
           baton dev restart . 5 6
           mkdir history mnt/0/check
           record() {
             local mounts=(0 5 6)
             for node in 0 1 2; do
               baton check record mnt/${mounts[node]}/check --history history --nodes 3 --node $node "$@" &
             done
           }
           record --seconds 20
           sleep 5; baton dev reload . 5 6
           sleep 5; pid=$(<pid/node-5.pid)
           kill -KILL $pid; tail --pid $pid --sleep-interval 0.05 -f /dev/null; baton dev restart . 5
           wait
           record --job audit
           wait
           baton check verify history || true"#,
    );
    // A gateway refuses shared mappings, and some calls that race with the move of a directory. Nor has the checker
    // been told of the crash.
    let is_promised =
        |it: &&str| !it.contains("no call on a healthy") && !it.contains("names are atomic");
    let verdicts = report.lines().filter(|it| it.starts_with("kept") || it.starts_with("BROKEN"));
    let verdicts = Vec::from_iter(verdicts.filter(is_promised));
    assert!(verdicts.len() >= 7 && verdicts.iter().all(|it| it.starts_with("kept")), "{report}");
}
