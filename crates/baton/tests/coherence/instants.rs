//! Answers that the kernel gives while it, or a caller, is halfway through taking in a change.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    process::{Command, Stdio},
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{AtFlags, statat, unlinkat};

use crate::{
    common::{BATON, Cluster, within},
    ids::handle,
    latecomers::while_asleep,
    names::directory,
    places::Program,
};

/// The kernel marks new attributes valid just before it stores them. So many threads
/// examine each changed file, at moments that are spread over the first one's request.
#[test]
fn a_stat_gives_no_old_size_while_another_threads_reply_is_being_stored() {
    const FILES: usize = 500;
    const THREADS: usize = 8;
    let cluster = Cluster::up();
    let give_up = Instant::now() + Duration::from_secs(30);
    for round in (0..).take_while(|_| Instant::now() < give_up) {
        let [here, there] = directory(&cluster, round);
        let made = (0..FILES).map(|n| File::create(there.join(n.to_string())).unwrap());
        made.for_each(drop);
        let files: Vec<_> = (0..FILES).map(|n| handle(&here.join(n.to_string()))).collect();
        for n in 0..FILES {
            fs::write(there.join(n.to_string()), "1").unwrap();
        }
        let (arrived, old) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let examine = || {
            for (n, file) in files.iter().enumerate() {
                let turn = arrived.fetch_add(1, SeqCst) % THREADS;
                while arrived.load(SeqCst) < (n + 1) * THREADS {
                    thread::yield_now();
                }
                let (began, delay) = (Instant::now(), fastrand::u64(..=turn as u64 * 100_000));
                while began.elapsed() < Duration::from_nanos(delay) {}
                old.fetch_add(usize::from(file.metadata().unwrap().len() == 0), SeqCst);
            }
        };
        thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(examine))));
        assert_eq!(old.into_inner(), 0, "in round {round}");
    }
}

/// One mount's remover is slow to wake. Once `look` shows on another that it has been, so must the first.
fn assert_gone_once_shown<T: PartialEq>(pause: Duration, [first, look]: [fn(&File) -> T; 2]) {
    let cluster = Cluster::up();
    for round in 0..3 {
        let [here, there] = directory(&cluster, round);
        fs::write(here.join("claim"), "").unwrap();
        let [dir, other] = [&here, &there].map(|dir| handle(dir));
        let exists = || statat(&dir, "claim", AtFlags::empty()).is_ok();
        let (before, _) = (first(&other), exists());
        let remove = || unlinkat(&dir, "claim", AtFlags::empty()).unwrap();
        let has_shown = || {
            thread::sleep(pause);
            look(&other) != before
        };
        thread::scope(|scope| {
            // It may rightly wait for the remover, so the remover must not wait for it.
            let found = while_asleep(remove, || {
                let found = has_shown().then(|| scope.spawn(exists));
                thread::sleep(Duration::from_millis(50));
                found
            });
            assert!(!found.is_some_and(|found| found.join().unwrap()), "in round {round}");
        });
    }
}

#[test]
fn a_name_has_gone_on_its_removers_mount_once_another_has_seen_its_directory_change() {
    let time = |dir: &File| dir.metadata().map(|it| (it.mtime(), it.mtime_nsec())).unwrap();
    assert_gone_once_shown(Duration::ZERO, [time; 2]);
}

#[test]
fn a_name_that_another_mount_has_missed_is_gone_however_late_its_remover_wakes() {
    let exists = |dir: &File| statat(dir, "claim", AtFlags::empty()).is_ok();
    // An earlier look from there would leave the name with no lifetime here.
    assert_gone_once_shown(Duration::from_millis(400), [|_| true, exists]);
}

/// The daemon is in a container. Only a program in there is given a lifetime, which then serves all.
#[test]
fn a_name_that_another_mount_has_missed_is_gone_though_its_remover_is_hidden() {
    let _copies = crate::MOUNTS.read();
    let cluster = Cluster::up();
    fs::write(cluster.mount(1).join("mark"), "").unwrap();
    cluster.dev("kill", &["0"]);
    let mut node = Command::new("unshare");
    node.args(["--pid", "--kill-child", "--mount-proc", BATON, "node", "--config"]);
    node.arg(cluster.dir().join("conf/0/node.toml")).stdout(Stdio::null()).stderr(Stdio::null());
    let node = Program(node.env("BATON_TRIAL", "1").spawn().unwrap());
    let process = format!("/proc/{}", node.0.id());
    let top = PathBuf::from(format!("{process}/root{}", cluster.mount(0).display()));
    within(Duration::from_secs(60), || File::open(top.join("mark")).ok());
    for round in ["0", "1", "2"] {
        let [here, there] = [&top, &cluster.mount(1)].map(|top| top.join(round));
        fs::create_dir(&here).unwrap();
        fs::write(here.join("claim"), "").unwrap();
        let [dir, other] = [&here, &there].map(|dir| handle(dir));
        let claim = here.join("claim");
        let look = format!("stat {}", claim.display());
        cluster.sh(&format!("nsenter --pid={process}/ns/pid_for_children sh -c '{look}; {look}'"));
        let exists = |dir: &File| statat(dir, "claim", AtFlags::empty()).is_ok();
        let remove = || unlinkat(&dir, "claim", AtFlags::empty()).unwrap();
        thread::scope(|scope| {
            let found = while_asleep(remove, || {
                thread::sleep(Duration::from_millis(400));
                let found = (!exists(&other)).then(|| scope.spawn(|| exists(&dir)));
                thread::sleep(Duration::from_millis(50));
                found
            });
            assert!(!found.is_some_and(|found| found.join().unwrap()), "in round {round}");
        });
    }
}
