//! Changes that keep their kernel's locks until other mounts have followed them.

use std::{
    fs::{self, File},
    path::Path,
    time::{Duration, Instant},
};

use crate::{
    common::{Cluster, jam::Listing},
    names::directory,
    places::Program,
};

/// Far less than the 75 s after which a caller gives up on its shard.
const LIMIT: Duration = Duration::from_secs(40);

/// Each question that another mount asks then takes longer than one attempt at a push.
#[test]
fn a_removal_returns_though_other_mounts_are_slow_to_follow_it() {
    let cluster = Cluster::up();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    let others = [1, 2].map(|node| cluster.mount(node));
    let idlers = others.each_ref().map(|top| Program::within(&top.join("shot")));
    cluster.dev("delay", &["--round-trip-ms=200"]);
    let began = Instant::now();
    fs::remove_dir(cluster.mount(0).join("shot")).unwrap();
    assert!(began.elapsed() < LIMIT);
    for (idler, top) in idlers.iter().zip(&others) {
        assert_eq!(idler.path(top), Path::new("shot (deleted)"));
    }
}

#[test]
fn an_open_files_rename_returns_though_the_other_mount_keeps_the_directorys_lock() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let _file = File::create(here.join("old")).unwrap();
    let _jam = Listing::of(&here);
    let began = Instant::now();
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert!(began.elapsed() < LIMIT);
}
