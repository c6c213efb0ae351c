//! Changes that keep their kernel's locks until other mounts have followed them.

use std::{
    fs::{self, File},
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use baton_wire::timing::PUSH_LIMIT;

use crate::{
    common::{Cluster, jam::Listing, starved::restart_with_mock_proc},
    names::directory,
};

/// Far less than the 75 s after which a caller gives up on its shard.
const LIMIT: Duration = Duration::from_secs(40);

/// The other mount is behind a lock, so it looks who works there. That takes longer than one attempt at a push.
#[test]
fn a_removal_returns_though_another_mount_is_slow_to_follow_it() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    ["wip/shot", "final"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let _found = File::open(here.join("wip/shot")).unwrap();
    let _jam = Listing::of(&here.join("wip"));
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
    fs::write(cluster.dir().join("busy"), "").unwrap();
    let began = Instant::now();
    fs::remove_dir(there.join("final/shot")).unwrap();
    assert!(began.elapsed() < LIMIT);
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

#[test]
fn two_mounts_that_rename_over_empty_directories_do_not_wait_for_each_other() {
    const ROUNDS: usize = 10;
    let cluster = Cluster::up();
    let (tops, start) = (directory(&cluster, 0), Barrier::new(2));
    let publish = |side: usize, round| {
        let name = format!("{side}-{round}");
        let (draft, empty) = (tops[side].join(format!("{name}.tmp")), tops[side].join(&name));
        [&draft, &empty].iter().for_each(|it| fs::create_dir(it).unwrap());
        let _seen = File::open(tops[1 - side].join(&name)).unwrap();
        start.wait();
        let began = Instant::now();
        fs::rename(draft, empty).unwrap();
        began.elapsed()
    };
    let is_quick = |round: &usize| {
        thread::scope(|scope| {
            let other = scope.spawn(|| publish(1, *round));
            publish(0, *round).max(other.join().unwrap()) < PUSH_LIMIT * 3 / 4
        })
    };
    let quick = (0..ROUNDS).filter(is_quick).count();
    assert!(quick > ROUNDS * 2 / 3, "{quick} were");
}
