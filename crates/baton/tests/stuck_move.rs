//! A move that the kernel cannot follow for a long time.

mod common;

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use common::{Cluster, jam::Listing};
use rustix::fs::{AtFlags, statat};

/// Longer than a caller that may hold a lock is kept waiting, in both of its tries.
const STUCK_FOR: Duration = Duration::from_secs(16);

/// A rename that is stuck while a node has failed keeps the mount's lock on moves. The old parent's lock, which the
/// kernel needs too, is never free unless walks are held back.
#[test]
fn a_walk_in_a_moved_directory_outwaits_a_stuck_rename_while_a_node_has_failed() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    for dir in ["wip/shot", "final", "listed/entry", "from/other"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    let shot = File::open(here.join("wip/shot")).unwrap();
    let jam = Listing::with_rename(here.join("from/other"), &here.join("listed"));
    cluster.dev("pause", &["4"]);
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();

    let is_over = AtomicBool::new(false);
    let (has_waited, found) = thread::scope(|scope| {
        for name in ["wip/a", "wip/b", "wip/c", "wip/d"] {
            let (path, is_over) = (here.join(name), &is_over);
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    fs::create_dir(&path).and_then(|()| fs::remove_dir(&path)).unwrap();
                }
            });
        }
        let walker = scope.spawn(|| {
            let found = statat(&shot, "..", AtFlags::empty());
            is_over.store(true, SeqCst);
            found
        });
        thread::sleep(STUCK_FOR);
        let has_waited = !walker.is_finished();
        cluster.dev("resume", &["4"]);
        drop(jam);
        (has_waited, walker.join().unwrap())
    });
    assert_eq!(found.map(|it| it.st_ino), Ok(fs::metadata(there.join("final")).unwrap().ino()));
    assert!(has_waited, "the kernel was not kept from moving the directory");
}
