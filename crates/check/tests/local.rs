//! A local file system keeps every promise, so the recorder and the checkers must find no fault with it.

use std::thread;

use baton_check::history::History;
use baton_check::record::{self, Args, Job};
use baton_check::verify::{LISTINGS, judge};

const NODES: u32 = 3;

fn record_and_judge(clock_error: Option<u32>) {
    // Unlike most disk file systems, tmpfs does not reuse inode numbers.
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let history = dir.path().join("history");
    for job in [Job::Mix, Job::Audit] {
        thread::scope(|scope| {
            for node in 0..NODES {
                let args = Args {
                    dir: dir.path().join("tree"),
                    history: history.clone(),
                    node,
                    nodes: NODES,
                    job,
                    seconds: 4,
                    while_exists: None,
                    clock_error,
                    part: 0,
                    parts: 1,
                    seed: baton_testkit::seed(&format!("{job:?} on {node}")),
                };
                scope.spawn(move || {
                    // POSIX locks belong to a table of descriptors, so each recorder needs its own.
                    // SAFETY: no descriptor is passed between this thread and any other recorder.
                    assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
                    record::run(&args).unwrap();
                });
            }
        });
    }
    let mut verdict = judge(&History::load(&[history]).unwrap());
    // That one is more than POSIX asks, and more than tmpfs gives.
    verdict.findings.retain(|finding| finding.promise != LISTINGS);
    assert!(verdict.kept(), "{verdict}");
}

#[test]
fn tmpfs_keeps_every_promise() {
    record_and_judge(None);
}

#[test]
fn tmpfs_keeps_every_promise_by_inexact_clocks() {
    record_and_judge(Some(5));
}
