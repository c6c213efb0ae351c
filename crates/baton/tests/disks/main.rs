//! Real nodes that start on the wrong disk, or without their peers.

#[path = "../common/mod.rs"]
mod common;

use common::Cluster;

#[test]
fn another_clusters_disk_is_left_untouched_and_holds_nobody_up() {
    let (other, cluster) = (Cluster::up(), Cluster::up());
    other.dev("down", &[]);
    cluster.sh(&format!(
        "echo saved > mnt/1/frame
        baton dev kill . 0 1 2 3 4
        baton dev wipe . 0
        cp -a {theirs}/. data/0/
        baton dev restart . 0 1 2 3 4
        grep -q 'belongs to another cluster' log/0.log
        head -c 1M /dev/urandom > mnt/1/large
        cmp mnt/0/large mnt/1/large
        grep -q saved mnt/0/frame
        baton dev kill . 0
        diff -r {theirs} data/0",
        theirs = other.dir().join("data/0").display()
    ));
}

#[test]
fn a_reload_refuses_another_data_directory() {
    let cluster = Cluster::up();
    let complaint = cluster.sh("sed -i 's|/data/|/dtaa/|' conf/4/node.toml
        if baton reload -c conf/4/node.toml 2>&1; then exit 1; fi
        test ! -e dtaa");
    assert!(complaint.contains("the data directory would change"), "{complaint}");
}
