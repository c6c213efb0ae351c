//! A walk does not say that it is a rename's. These are the open bugs of callers whose stacks cannot be seen.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{Blind, Cluster};

#[test]
fn a_hidden_callers_second_try_goes_ahead_though_its_path_has_been_exchanged() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    for name in ["a/d", "b/d", "0", "1", "2", "3"] {
        fs::create_dir_all(cluster.mount(0).join(name)).unwrap();
    }
    let end = Instant::now() + Duration::from_secs(10);
    thread::scope(|scope| {
        for node in 0..4 {
            let [own, shared] =
                [&format!("{node}/new"), "a/d"].map(|name| cluster.mount(node).join(name));
            scope.spawn(move || {
                while Instant::now() < end {
                    fs::create_dir(&own).unwrap();
                    fs::rename(&own, &shared).unwrap();
                }
            });
        }
        let [a, b] = ["a", "b"].map(|name| cluster.mount(4).join(name));
        while Instant::now() < end {
            renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
            thread::sleep(Duration::from_millis(20));
        }
    });
}

#[test]
fn a_hidden_caller_can_move_a_former_ancestor_into_an_open_directory() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    fs::create_dir_all(there.join("wip/seq/shot")).unwrap();
    let shot = fs::File::open(here.join("wip/seq/shot")).unwrap();
    fs::rename(there.join("wip/seq"), there.join("seq")).unwrap();
    rustix::fs::renameat(CWD, here.join("wip"), &shot, "wip").unwrap();
}
