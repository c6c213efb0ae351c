//! A call that the kernel cuts into several requests still takes effect whole, or not at all.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    sync::Barrier,
    thread,
    time::Duration,
};

use crate::{
    Cluster, appender,
    common::{signals::signal, write_once},
    save,
};

const RECORD: usize = 3 << 20;

#[test]
fn two_nodes_large_writes_to_one_place_are_not_mixed() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("frame");
    let (files, start) = ([0, 1].map(|node| File::create(path(node)).unwrap()), &Barrier::new(2));
    for round in 0..20 {
        thread::scope(|scope| {
            for (file, letter) in files.iter().zip(*b"AB") {
                scope.spawn(move || {
                    let frame = vec![letter; 4 << 20];
                    start.wait();
                    assert_eq!(file.write_at(&frame, 0).unwrap(), frame.len());
                    file.sync_all().unwrap();
                });
            }
        });
        let mut letters = fs::read(path(2)).unwrap();
        letters.dedup();
        assert!(letters.len() == 1, "round {round} mixed the writes: {}", letters.escape_ascii());
    }
}

#[test]
fn a_kill_leaves_no_part_of_a_large_append() {
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    let path = |node| cluster.mount(node).join("manifest");
    let (manifest, record) = (appender(&path(5)), vec![b'.'; RECORD]);
    // The kill comes as soon as a part has been saved, if one ever is.
    let shows_a_part = |_| {
        thread::sleep(Duration::from_millis(5));
        !fs::metadata(path(1)).unwrap().len().is_multiple_of(RECORD as u64)
    };
    for _ in 0..20 {
        write_once(&manifest, &record).unwrap();
        if (0..20).any(shows_a_part) {
            break;
        }
    }
    signal(cluster.pid(5), libc::SIGKILL);
    drop(manifest);
    cluster.dev("restart", &["5"]);
    save(&path(2), b"next");
    let rest = (fs::read(path(1)).unwrap().len() - b"next".len()) % RECORD;
    assert!(rest == 0, "{rest} bytes of a record were left");
}

#[test]
fn a_snapshot_has_no_part_of_a_large_append() {
    let sizes = Cluster::up_with(&["--snapshots"]).sh(&format!(
        r#"touch mnt/1/manifest
        python3 -c 'import os, time
manifest = os.open("mnt/1/manifest", os.O_WRONLY | os.O_APPEND)
for _ in range(30): assert os.write(manifest, b"." * {RECORD}) == {RECORD}; time.sleep(.05)' &
        for number in {{1..100}}; do baton snapshot create s$number >&2; kill -0 $! || break; done
        wait $!; stat -c %s snapshots/3/*/manifest"#
    ));
    let is_whole = |size: &str| size.parse::<usize>().unwrap().is_multiple_of(RECORD);
    assert!(sizes.lines().all(is_whole), "a snapshot ends inside a record: {sizes}");
}
