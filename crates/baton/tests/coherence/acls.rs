//! The tree's first access control list, beside kernels that have cached that there is none.

use std::{fs::File, path::PathBuf, thread, time::Duration};

use rustix::{
    fs::{AtFlags, fgetxattr, statat},
    io::Errno,
};

use crate::{
    attributes::{LIST, beside_frozen_node, plate, try_to_shut_nobody_out, until_cached},
    common::{Cluster, within},
    ids::handle,
    names::as_nobody,
};

const SOON: Duration = Duration::from_secs(30);

fn state(cluster: &Cluster) -> String {
    cluster.sh("(baton status --json || true) | python3 -c 'import json, sys; print(json.load(sys.stdin)[\"acls\"][\"state\"], end=\"\")'")
}

fn has_list(inode: &File) -> bool {
    let outcome = fgetxattr(inode, LIST, &mut [0; 64]);
    assert!(matches!(outcome, Ok(_) | Err(Errno::NODATA)), "{outcome:?}");
    outcome.is_ok()
}

#[test]
fn another_user_walks_with_no_request_and_is_shut_out_by_the_first_list_at_once() {
    let cluster = Cluster::up();
    let [here, there] = plate(&cluster);
    let start = handle(here.parent().unwrap());
    let look = || as_nobody(|| statat(&start, "plate", AtFlags::empty()).is_ok());
    until_cached(&cluster, || assert!(look()));
    try_to_shut_nobody_out(there.parent().unwrap()).unwrap();
    assert!(!look());
}

/// Only the mount's sweep reaches these inodes: they have no lifetime, so no recall drops their answers.
#[test]
fn fgetxattr_shows_the_first_list_at_once_also_after_a_reload() {
    let cluster = Cluster::up();
    let [here, there] = plate(&cluster);
    for before in ["true", "baton dev reload . 0"] {
        let inodes = [here.parent().unwrap(), &here].map(|path| File::open(path).unwrap());
        cluster.sh(before);
        within(SOON, || (state(&cluster) == "none").then_some(()));
        assert_eq!(inodes.each_ref().map(has_list), [false; 2]);
        there.ancestors().take(2).for_each(|path| try_to_shut_nobody_out(path).unwrap());
        assert_eq!(inodes.each_ref().map(has_list), [true; 2]);
        assert_eq!(state(&cluster), "present");
        assert!(cluster.sh("setfacl -Rb mnt/1/0; baton acls survey").contains("lists: none"));
    }
}

#[test]
fn mv_brings_the_first_list_in_while_a_node_is_dead() {
    Cluster::up().sh(
        "echo secret >plate; setfacl -m u:nobody:--- plate; getfacl -c plate >expected
        baton dev kill . 4
        mv plate mnt/0/plate
        getfacl -c mnt/1/plate | diff expected -",
    );
}

/// The first mount's directory, whose kernel has cached that it has no list, and its path on the second.
/// A file would be flushed by each child of ours, which would wait for a stopped node.
fn directory_with_no_list(cluster: &Cluster) -> (File, PathBuf) {
    let [here, there] = plate(cluster).map(|path| path.parent().unwrap().to_owned());
    let dir = File::open(here).unwrap();
    assert!(!has_list(&dir));
    (dir, there)
}

#[test]
fn a_node_that_is_cut_off_does_not_deny_the_first_list() {
    let cluster = Cluster::up();
    let (dir, there) = directory_with_no_list(&cluster);
    cluster.dev("isolate", &["0"]);
    try_to_shut_nobody_out(&there).unwrap();
    assert_ne!(fgetxattr(&dir, LIST, &mut [0; 64]), Err(Errno::NODATA));
    cluster.dev("heal", &[]);
    within(SOON, || fgetxattr(&dir, LIST, &mut [0; 64]).ok());
}

#[test]
fn nor_does_one_whose_daemon_is_stopped() {
    let cluster = Cluster::up();
    let (dir, there) = directory_with_no_list(&cluster);
    cluster.dev("pause", &["0"]);
    try_to_shut_nobody_out(&there).unwrap();
    thread::scope(|scope| {
        let seen = scope.spawn(|| fgetxattr(&dir, LIST, &mut [0; 64]));
        thread::sleep(Duration::from_millis(300));
        cluster.dev("resume", &["0"]);
        assert_ne!(seen.join().unwrap(), Err(Errno::NODATA));
    });
    within(SOON, || fgetxattr(&dir, LIST, &mut [0; 64]).ok());
}

#[test]
fn the_first_list_binds_a_node_whose_processes_are_all_frozen() {
    let cluster = Cluster::up();
    let (dir, there) = directory_with_no_list(&cluster);
    let change = || try_to_shut_nobody_out(&there).unwrap();
    let permitted = || as_nobody(|| File::open(cluster.mount(0).join("0/plate")).is_ok());
    assert!(!beside_frozen_node(&cluster, change, permitted));
    within(SOON, || has_list(&dir).then_some(()));
}

#[test]
fn fgetxattr_shows_the_first_list_on_a_node_whose_processes_are_all_frozen() {
    let cluster = Cluster::up();
    let (dir, there) = directory_with_no_list(&cluster);
    let change = || try_to_shut_nobody_out(&there).unwrap();
    let seen = beside_frozen_node(&cluster, change, || fgetxattr(&dir, LIST, &mut [0; 64]));
    assert_ne!(seen, Err(Errno::NODATA));
}

#[test]
fn copies_bring_a_list_into_the_tree_only_if_their_source_has_one() {
    let cluster = Cluster::up();
    let copy = |round: &str| {
        cluster.sh(&format!(
            "cp -a source mnt/0/cp{round}; rsync -aA source/ mnt/1/rsync{round}
             mkdir mnt/2/tar{round}; tar --acls -C source -c . | tar --acls -C mnt/2/tar{round} -xp
             baton import source mnt/3/import{round}
             for copy in mnt/4/*{round}; do diff <(cd source; getfacl -p dir dir/file) <(cd $copy; getfacl -p dir dir/file); done"
        ))
    };
    cluster.sh("mkdir -p source/dir; echo 1 >source/dir/file; setfacl -d -m o::- source/dir");
    assert!(!copy("1").contains("came with access control lists"));
    assert_eq!(state(&cluster), "none");
    cluster.sh("setfacl -R -m u:1234:rx source/dir");
    assert!(copy("2").contains("2 files and directories came with access control lists"));
    assert!(cluster.sh("baton status").contains("`cache_acls = true`"));
}
