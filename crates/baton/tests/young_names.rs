//! How soon the kernel keeps names in a directory that has only just been added to.
//!
//! Over a thousand requests must fit into a few seconds. So this is a suite of its own, away from the
//! tests that keep every core busy on purpose.

mod common;

use std::{fs, path::PathBuf, time::Duration};

use common::{Cluster, SHARD_REQUESTS, rise_of, within};

const LOOKS: &str = "baton_mount_request_seconds_count{work=\"look\"}";
const REPEATS: u64 = 300;
/// Less than the five seconds for which a recall is remembered.
const SOON: Duration = Duration::from_secs(4);

/// One that the second mount has made, as the first two see it.
fn directory(cluster: &Cluster) -> [PathBuf; 2] {
    let paths = [0, 1].map(|node| cluster.mount(node).join("0"));
    fs::create_dir(&paths[1]).unwrap();
    paths
}

/// Whether `look` asks the shards for nothing, and the daemon for no name. The kernel keeps no
/// attributes, so each directory on the way costs one request, and so does each file that is found.
fn is_cached(cluster: &Cluster, attributes: u64, look: impl Fn()) -> bool {
    let mut looks = 0;
    let repeat = || looks = rise_of(cluster, LOOKS, || (0..REPEATS).for_each(|_| look()));
    rise_of(cluster, SHARD_REQUESTS, repeat) < REPEATS / 2
        && looks < attributes * REPEATS + REPEATS / 2
}

#[test]
fn young_names_and_absences_are_cached_soon_after_a_recall_and_still_go_at_once() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster);
    assert_eq!(fs::read_dir(&here).unwrap().count(), 0);
    fs::write(there.join("module"), "").unwrap();
    let look = || ["module", "override"].map(|name| here.join(name).try_exists().unwrap());
    within(SOON, || is_cached(&cluster, 5, || assert_eq!(look(), [true, false])).then_some(()));
    fs::rename(there.join("module"), there.join("override")).unwrap();
    assert_eq!(look(), [false, true]);
}

#[test]
fn a_name_that_another_mount_looks_at_as_soon_as_it_is_made_is_cached_by_its_maker() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster);
    fs::write(here.join("module"), "").unwrap();
    assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
    within(SOON, || is_cached(&cluster, 3, || assert!(here.join("module").exists())).then_some(()));
    fs::remove_file(there.join("module")).unwrap();
    assert!(!here.join("module").exists());
}
