//! Programs run into a quota, or fill the cluster. What they were told must agree with what is there.

mod bystanders;
#[path = "../common/mod.rs"]
mod common;
mod stores;

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    thread,
    time::Duration,
};

use common::{Cluster, REFUSED, load::status, signals::signal, small::Small, within};

const MIB: usize = 1 << 20;
const NODES: usize = 5;
const PATIENCE: Duration = Duration::from_secs(90);

fn with_quota(mib: usize) -> Cluster {
    let cluster = Cluster::up();
    cluster.sh(&format!("mkdir mnt/0/show; baton quota set mnt/0/show --bytes {mib}M"));
    cluster
}

/// About 60 MiB can be stored in it.
fn nearly_full() -> Small {
    let cluster = Small::with_room(40);
    cluster.sh("mkdir mnt/0/show");
    cluster
}

/// Writes until a `write` is refused, and checks that all the others are saved. Gives their bytes.
fn write_until_refused(cluster: &Cluster, node: usize, appends: bool, refusal: ErrorKind) -> usize {
    let name = format!("show/{node}");
    let mut options = File::options();
    options.create_new(true).write(true).append(appends);
    let mut file = options.open(cluster.mount(node).join(&name)).unwrap();
    // An append of this size comes in several pieces.
    let (record, mut accepted) = (vec![7; if appends { 3 * MIB } else { 100_000 }], 0);
    let error = loop {
        match file.write(&record) {
            Ok(count) => accepted += count,
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind(), refusal, "{error}");
    file.sync_all().expect("writes that were accepted have been refused");
    let found = fs::read(cluster.mount((node + 1) % NODES).join(&name)).unwrap();
    assert!(found == vec![7; accepted], "{accepted} were accepted, and {} are there", found.len());
    accepted
}

#[test]
fn one_writer_keeps_every_accepted_write_and_stays_within_its_quota() {
    let cluster = with_quota(41);
    for appends in [false, true] {
        let accepted = write_until_refused(&cluster, 1, appends, ErrorKind::QuotaExceeded);
        assert!((40 * MIB..=41 * MIB).contains(&accepted), "{accepted}");
        cluster.sh("rm mnt/1/show/1");
    }
}

#[test]
fn writers_that_fill_the_cluster_keep_every_accepted_write() {
    let cluster = &nearly_full();
    thread::scope(|scope| {
        for node in 0..NODES {
            scope.spawn(move || {
                write_until_refused(cluster, node, node > 2, ErrorKind::StorageFull)
            });
        }
    });
}

/// With `synchronous=off`, SQLite deletes its journal once every `write` has succeeded.
fn overload_a_database(cluster: &Cluster, rows: usize) {
    let said = cluster.sh(&format!(
        "sqlite3 mnt/0/show/db 'create table assets (name primary key, value)'
        loads=0
        while sqlite3 -bail mnt/0/show/db 'pragma synchronous=off;
            insert into assets select randomblob(16), randomblob(900) from generate_series(1, {rows})'
        do loads=$((loads + 1)); done
        test $loads -gt 0
        sqlite3 mnt/1/show/db \"pragma integrity_check; select count(*) - $loads * {rows} from assets\""
    ));
    assert_eq!(said, "ok\n0\n");
}

#[test]
fn sqlite_rolls_back_the_load_that_passes_a_quota() {
    overload_a_database(&with_quota(12), 6000);
}

#[test]
fn sqlite_rolls_back_the_load_that_fills_the_cluster() {
    let cluster = nearly_full();
    overload_a_database(&cluster, 15_000);
    cluster.sh("echo 'names and small files have a reserve' > mnt/0/note; test -s mnt/1/note");
}

#[test]
fn a_script_that_appends_to_an_open_log_is_told_of_a_full_quota() {
    with_quota(10).sh(&format!(
        "{REFUSED}
        python3 -c 'import os, time
log = os.open(\"mnt/0/show/log\", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for _ in range(20): os.write(log, b\"line\\n\")
time.sleep(60)' &
        trap \"kill $!\" EXIT
        until [ \"$(stat -c %s mnt/1/show/log)\" = 100 ]; do sleep 0.1; done
        dd if=/dev/zero of=mnt/1/show/frames bs=$(((10 << 20) - 100)) count=1
        sleep 2
        refused 'quota exceeded' bash -c 'echo done >> mnt/0/show/log'
        test $(wc -l < mnt/1/show/log) = 20"
    ));
}

#[test]
fn stores_into_a_mapping_are_saved_beyond_a_quota() {
    let cluster = with_quota(8);
    cluster.sh("truncate -s 20M mnt/0/show/frame
        python3 -c 'import mmap
with open(\"mnt/0/show/frame\", \"r+b\") as file, mmap.mmap(file.fileno(), 0) as pages:
    pages[:] = b\"A\" * len(pages)'");
    assert!(fs::read(cluster.mount(1).join("show/frame")).unwrap() == vec![b'A'; 20 * MIB]);
}

#[test]
fn two_large_disks_let_nobody_buffer_more_than_three_small_ones_hold() {
    let cluster = Small::up(&[256, 256, 256, 200 << 10, 200 << 10]);
    cluster.sh("mkdir mnt/0/show; for disk in data/[012]; do fallocate -l 180M $disk/filler; done");
    write_until_refused(&cluster, 0, false, ErrorKind::StorageFull);
}

/// Only nodes 2, 3 and 4 have room, so each chunk needs them all.
fn with_two_full_stores() -> Small {
    let cluster = Small::up(&[256, 256, 200 << 10, 200 << 10, 200 << 10]);
    cluster.sh("for disk in data/[01]; do
            fallocate -l $(($(df -m --output=avail $disk | tail -1) - 15))M $disk/filler
        done");
    await_two_full_stores(&cluster);
    cluster
}

fn await_two_full_stores(cluster: &Cluster) {
    let is_full = |node: usize| status(cluster)["nodes"][node]["full"] == true;
    within(PATIENCE, || (0..2).all(is_full).then_some(()));
}

/// The wait outlasts two tries to store a chunk. Starting a program later would flush the open file.
fn restart_later(cluster: &Cluster, node: usize) {
    cluster.sh(&format!("(sleep 35; baton dev restart . {node}; touch restarted) &>/dev/null &"));
}

fn await_restart(cluster: &Cluster) {
    within(PATIENCE, || cluster.dir().join("restarted").exists().then_some(()));
}

#[test]
fn buffered_writes_wait_for_a_dead_store_that_has_room() {
    let cluster = with_two_full_stores();
    // The next test kills the council's leader.
    let dead = if status(&cluster)["council_leader"] == 4 { 3 } else { 4 };
    restart_later(&cluster, dead);
    let mut file = File::create(cluster.mount(0).join("frame")).unwrap();
    signal(cluster.pid(dead), libc::SIGKILL);
    let written = file.write_all(&vec![7; 20 * MIB]);
    await_restart(&cluster);
    written.unwrap();
    file.sync_all().unwrap();
    assert!(fs::read(cluster.mount(1).join("frame")).unwrap() == vec![7; 20 * MIB]);
}

/// The new leader cannot know of the dead store's room, so the mount may refuse to buffer more.
#[test]
fn accepted_writes_wait_for_a_dead_store_that_led_the_council() {
    let cluster = with_two_full_stores();
    let leader_with_room = || status(&cluster)["council_leader"].as_u64().filter(|it| *it >= 2);
    let dead = within(PATIENCE, || {
        leader_with_room().or_else(|| {
            cluster.dev("kill", &["0", "1"]);
            within(PATIENCE, leader_with_room);
            cluster.dev("restart", &["0", "1"]);
            await_two_full_stores(&cluster);
            None
        })
    }) as usize;
    restart_later(&cluster, dead);
    let mut file = File::create(cluster.mount(0).join("frame")).unwrap();
    let frame = Vec::from_iter((0..5 * MIB as u32).flat_map(u32::to_le_bytes));
    // This much is accepted however soon the news comes.
    let mut accepted = file.write(&frame[..100_000]).unwrap();
    signal(cluster.pid(dead), libc::SIGKILL);
    while accepted < frame.len() {
        match file.write(&frame[accepted..]) {
            Ok(count) => accepted += count,
            Err(error) if error.raw_os_error() == Some(libc::EIO) => break,
            Err(error) => panic!("{error}"),
        }
    }
    await_restart(&cluster);
    file.sync_all().expect("writes that were accepted have been lost");
    let found = fs::read(cluster.mount(1).join("frame")).unwrap();
    // The write that failed may have landed too.
    let is_kept = found.len() >= accepted && frame.starts_with(&found);
    assert!(is_kept, "{accepted} were accepted, and {} are there", found.len());
}

/// An open bug. Only `SIGBUS` would refuse them.
#[test]
fn stores_in_a_full_cluster_are_saved_or_refused() {
    Small::with_room(8).sh(r#"ulimit -c 0; head -c 1M /dev/urandom >expected
        truncate -s 1M mnt/0/frame
        dd if=/dev/urandom of=mnt/0/filler bs=64K || true
        if python3 -c 'import mmap, os
mmap.mmap(os.open("mnt/0/frame", os.O_RDWR), 0)[:] = open("expected", "rb").read()'
        then cmp expected mnt/1/frame; fi"#);
}

#[test]
fn a_full_cluster_lets_a_hole_be_loaded_from() {
    Small::with_room(8).sh(r#"ulimit -c 0; truncate -s 1M mnt/0/frame
        dd if=/dev/urandom of=mnt/0/filler bs=64K || true
        python3 -c 'import mmap, os
assert mmap.mmap(os.open("mnt/0/frame", os.O_RDWR), 0)[0] == 0'"#);
}
