//! The tree's first access control list, beside kernels that have cached that there is none.

use std::{fs::File, time::Duration};

use rustix::{
    fs::{AtFlags, fgetxattr, statat},
    io::Errno,
};

use crate::{
    attributes::{LIST, beside_frozen_node, plate, try_to_shut_nobody_out, until_cached},
    common::{Cluster, is_linux_before, within},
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
fn the_first_list_fails_beside_a_frozen_node_which_status_names_with_a_remedy_that_works() {
    let cluster = Cluster::up();
    // A file would be flushed by each child of ours, which would wait for the frozen node.
    let [here, there] = plate(&cluster).map(|path| path.parent().unwrap().to_owned());
    let file = File::open(here).unwrap();
    assert!(!has_list(&file));
    let change = || {
        let refusal = if is_linux_before([6, 2]) { Errno::IO } else { Errno::AGAIN };
        assert_eq!(try_to_shut_nobody_out(&there), Err(refusal));
        let status = cluster.sh("baton status || true; ! baton acls allow 2>&1");
        assert_eq!(status.matches("is none: node 0 at ").count(), 2, "{status}");
        assert!(status.contains("`baton acls allow --without-absent`"), "{status}");
        assert!(!has_list(&File::open(&there).unwrap()));
        cluster.sh("baton acls allow --without-absent");
        try_to_shut_nobody_out(&there).unwrap();
    };
    let permitted = || as_nobody(|| File::open(cluster.mount(0).join("0/plate")).is_ok());
    assert!(!beside_frozen_node(&cluster, change, permitted));
    within(SOON, || has_list(&file).then_some(()));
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
