//! A local file system keeps nearly every promise, so the recorder and the checkers must find no other fault with it.

use std::thread;

use baton_check::content::Record;
use baton_check::history::{Call, History};
use baton_check::op::{Answer, Op, Stage};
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
    let mut history = History::load(&[history]).unwrap();
    leave_out_half_done_writes(&mut history);
    // Linux takes two threads' waits for POSIX locks for one process's, and may see a deadlock. BatonFS looks for none.
    history.calls.retain(|call| call.errno() != Some(libc::EDEADLK));
    let mut verdict = judge(&history);
    // That one is more than POSIX asks, and more than tmpfs gives.
    verdict.findings.retain(|finding| finding.promise != LISTINGS);
    assert!(verdict.kept(), "{verdict}");
}

/// A file on tmpfs grows page by page, so `read` and `stat` can show part of a write. The checkers allow BatonFS no such thing.
///
/// Only a look that shows this flaw, and overlaps a write to its file, is left out. Of a log, only the last record is.
fn leave_out_half_done_writes(history: &mut History) {
    let writes_to_its_file = |write: &Call, look: &Call| match (&write.op, &look.op) {
        (Op::Append { log, .. }, Op::ReadLog { log: seen, .. }) => log == seen,
        (Op::Advance(guest, _), Op::Meet { guest: seen, .. }) => guest == seen,
        _ => false,
    };
    let calls = history.calls.clone();
    let is_beside_a_write = |look: &Call| {
        let overlaps = |write: &&Call| write.start <= look.end && look.start <= write.end;
        calls.iter().filter(overlaps).any(|write| writes_to_its_file(write, look))
    };
    history.calls.retain_mut(|look| {
        let is_flawed = match look.answer() {
            Some(Answer::Records(records)) => matches!(records.last(), Some(Record::Torn(_))),
            Some(Answer::Stage(stage)) => *stage == Stage::Damaged,
            _ => false,
        };
        if !(is_flawed && is_beside_a_write(look)) {
            return true;
        }
        println!("half done: {look:?}");
        let Some(Ok(Answer::Records(records))) = &mut look.outcome else { return false };
        records.pop();
        true
    });
}

#[test]
fn tmpfs_keeps_every_promise() {
    record_and_judge(None);
}

#[test]
fn tmpfs_keeps_every_promise_by_inexact_clocks() {
    record_and_judge(Some(5));
}
