//! The directory beneath the mount stays out of reach while a node restarts.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use crate::farm::Farm;

#[test]
fn no_call_finds_the_bare_mount_point_and_no_dead_mount_is_left() {
    let farm = Farm::up();
    let (saved, is_over) = (farm.mount(0).join("saved"), AtomicBool::new(false));
    fs::write(&saved, "pixels").unwrap();
    let watch = || {
        let looks = std::iter::repeat_with(|| fs::exists(&saved));
        looks.take_while(|_| !is_over.load(SeqCst)).filter(|it| matches!(it, Ok(false))).count()
    };
    let absences = thread::scope(|scope| {
        let watchers = [(); 2].map(|()| scope.spawn(watch));
        let restarts = scope.spawn(|| farm.run("for _ in 1 2 3 4; do baton dev restart . 0; done"));
        let restarted = restarts.join();
        is_over.store(true, SeqCst);
        restarted.unwrap();
        watchers.map(|watcher| watcher.join().unwrap())
    });
    assert_eq!(absences, [0, 0]);
    farm.run(
        "[ $(grep -c \" $PWD/mnt/0 .*nosuid,nodev,noatime.* fuse.baton baton \" /proc/self/mountinfo) = 1 ]
        baton dev down .; [ $(grep -c \" $PWD/\" /proc/self/mountinfo) = 0 ]",
    );
}
