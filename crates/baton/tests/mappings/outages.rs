//! What becomes of a healthy node's mapped writes, and of its `msync`, when other nodes fail.

use std::{
    fs::{self, File},
    thread,
    time::Duration,
};

use crate::{
    Mapping, PATIENT,
    common::{Cluster, within},
    lapses::NODE,
    signal, updater, word_at,
};

/// Longer than a call waits.
const OUTAGE: Duration = Duration::from_secs(19);

/// Makes a store, and has three other nodes stand still for the outage. Gives a reader on another node.
fn store_before_an_outage(cluster: &Cluster) -> (Mapping, File) {
    let [here, there] = [NODE, 3].map(|node| cluster.mount(node).join("file"));
    fs::write(&here, [0xff; 4096]).unwrap();
    let (mapping, reader) = (Mapping::to_write(&updater(&here), 4096), File::open(there).unwrap());
    let daemons = [0, 1, 2].map(|node| cluster.pid(node));
    mapping.load(0);
    daemons.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
    mapping.store(0, 1);
    thread::sleep(OUTAGE);
    daemons.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
    within(PATIENT, || fs::write(cluster.mount(NODE).join("back"), "").ok());
    (mapping, reader)
}

#[test]
fn a_store_outlasts_an_outage_that_its_session_does() {
    let cluster = Cluster::up();
    drop(store_before_an_outage(&cluster));
    let word = word_at(&cluster.mount(NODE).join("file"), 0);
    assert_eq!(word, 1, "the outage dropped a store");
}

#[test]
fn another_nodes_fsync_does_not_succeed_with_such_a_store_dropped() {
    let cluster = Cluster::up();
    let (_mapping, reader) = store_before_an_outage(&cluster);
    let is_synced = reader.sync_all().is_ok();
    let is_saved = word_at(&cluster.mount(3).join("file"), 0) == 1;
    assert!(is_saved || !is_synced, "fsync succeeded without the store");
}

#[test]
fn an_msync_fails_in_an_outage_and_succeeds_after_it() {
    let cluster = Cluster::up();
    let here = cluster.mount(NODE).join("file");
    fs::write(&here, [0xff; 65536]).unwrap();
    let (file, daemons) = (updater(&here), [0, 1, 2].map(|node| cluster.pid(node)));
    let mapping = Mapping::to_write(&file, 65536);
    (0..65536).step_by(8).for_each(|offset| mapping.store(offset, 1));
    daemons.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
    let during = file.sync_all();
    daemons.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
    assert_eq!(during.unwrap_err().raw_os_error(), Some(libc::EIO));
    within(PATIENT, || fs::write(cluster.mount(NODE).join("back"), "").ok());
    mapping.sync();
    assert_eq!(fs::read(cluster.mount(3).join("file")).unwrap(), 1_u64.to_ne_bytes().repeat(8192));
}

#[test]
fn a_pause_that_is_long_over_does_not_make_another_mappers_death_an_error() {
    let cluster = Cluster::up_with(&["--mounts", "7"]);
    let [here, there] = [5, 6].map(|node| cluster.mount(node).join("file"));
    fs::write(&here, [0xff; 4096]).unwrap();
    let (file, daemons) = (updater(&here), [5, 6].map(|node| cluster.pid(node)));
    let [ours, theirs] = [&file, &updater(&there)].map(|it| Mapping::to_write(it, 4096));
    let save = |mapping: &Mapping, offset| (mapping.store(offset, 1), mapping.sync());
    save(&theirs, 8);
    save(&ours, 0);
    // The node is revoked only if it has a token that the other needs.
    assert_eq!(fs::read_dir(cluster.mount(5)).unwrap().count(), 1);
    signal(daemons[0], libc::SIGSTOP);
    fs::create_dir(cluster.mount(6).join("other")).unwrap();
    thread::sleep(Duration::from_secs(3));
    signal(daemons[0], libc::SIGCONT);
    thread::sleep(Duration::from_secs(3));
    save(&theirs, 16);
    crate::crash(daemons[1]);
    thread::sleep(Duration::from_secs(12));
    ours.store(24, 1);
    assert!(file.sync_all().is_ok(), "fsync failed, though no store was lost");
}
