//! A move that the kernel cannot follow.

mod common;

use std::fs::{self, File};

use common::{Cluster, jam::Listing};
use rustix::fs::{AtFlags, statat};

/// `ESTALE` would say that the directory has been removed.
#[test]
fn a_walk_that_cannot_follow_a_move_in_time_does_not_call_its_directory_stale() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    for dir in ["wip/shot/sub", "listed/entry", "other"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    let shot = File::open(here.join("wip/shot")).unwrap();
    let _jam = Listing::with_rename(here.join("other"), &here.join("listed"));
    cluster.dev("pause", &["4"]);
    let moved = fs::rename(there.join("wip/shot"), there.join("shot"));
    let found = moved.map(|()| statat(&shot, "sub", AtFlags::empty()).map(drop));
    cluster.dev("resume", &["4"]);
    assert_ne!(found.unwrap(), Err(rustix::io::Errno::STALE));
}
