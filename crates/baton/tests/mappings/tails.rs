//! Bytes that another node's append has put beyond the end that this node's kernel knows.

use std::{
    fs::{File, Permissions},
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt},
    path::PathBuf,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use crate::{Mapping, common::Cluster, sent, updater, word_at};

const PAGE: usize = 4096;
const ROUNDS: usize = 20;
const PENDING: [u8; 8] = *b"pending\n";
const DONE: u64 = u64::from_le_bytes(*b"done...\n");

/// Each round has a new file of one record, and is given its path on any node.
fn for_new_files(round: impl Fn(&dyn Fn(usize) -> PathBuf)) {
    let cluster = Cluster::up();
    for number in 0..ROUNDS {
        let path = |node| cluster.mount(node).join(format!("records-{number}"));
        std::fs::write(path(0), PENDING).unwrap();
        round(&path);
    }
}

/// Appends a record on node 1. It is not synced until the file that this gives is dropped.
fn append_elsewhere(path: &dyn Fn(usize) -> PathBuf) -> File {
    let mut file = File::options().append(true).open(path(1)).unwrap();
    file.write_all(&PENDING).unwrap();
    file
}

fn mark_done(mapping: &Mapping, offset: usize, path: &dyn Fn(usize) -> PathBuf) {
    assert_eq!(mapping.load(offset), u64::from_le_bytes(PENDING));
    mapping.store(offset, DONE);
    mapping.sync();
    assert_eq!(word_at(&path(2), offset), DONE);
}

#[test]
fn a_store_into_a_record_that_was_appended_behind_another_nodes_is_saved() {
    for_new_files(|path| {
        let mut file = File::options().read(true).append(true).open(path(0)).unwrap();
        let (mapping, _other) = (Mapping::to_write(&file, PAGE), append_elsewhere(path));
        file.write_all(&PENDING).unwrap();
        mark_done(&mapping, 16, path);
    });
}

#[test]
fn sendfile_reaches_such_a_record() {
    for_new_files(|path| {
        let mut file = File::options().append(true).open(path(0)).unwrap();
        let (reader, _other) = (File::open(path(0)).unwrap(), append_elsewhere(path));
        file.write_all(&PENDING).unwrap();
        assert_eq!(sent(&reader, 16, PAGE).unwrap(), PENDING);
    });
}

#[test]
fn a_store_into_another_nodes_record_that_a_read_has_shown_is_saved() {
    for_new_files(|path| {
        let file = updater(&path(0));
        let (mapping, _other) = (Mapping::to_write(&file, PAGE), append_elsewhere(path));
        file.read_exact_at(&mut [0; 8], 8).unwrap();
        mark_done(&mapping, 8, path);
    });
}

#[test]
fn a_store_into_another_nodes_record_that_only_the_mapping_has_shown_is_saved() {
    for_new_files(|path| {
        let file = updater(&path(0));
        let (mapping, _other) = (Mapping::to_write(&file, PAGE), append_elsewhere(path));
        mark_done(&mapping, 8, path);
    });
}

/// The race showed in one file of a hundred or so.
/// Node 0's kernel is given the shorter size while a fault there waits for node 1, which then appends. The
/// kernel clears the page from that size on once the fault has been answered.
#[test]
fn a_store_into_a_record_that_was_appended_just_after_a_truncation_is_saved() {
    let cluster = Cluster::up();
    let mut rng = fastrand::Rng::with_seed(baton_testkit::seed("pauses"));
    let end = Instant::now() + Duration::from_secs(10);
    let race = |name: String, rng: &mut fastrand::Rng| {
        let path = |node| cluster.mount(node).join(&name);
        std::fs::write(path(1), [1; 24]).unwrap();
        let (here, there) = (updater(&path(0)), updater(&path(1)));
        let (mapping, rival) = (Mapping::to_write(&here, PAGE), Mapping::to_read(&there, PAGE));
        // In the first round node 0 has yet to hear that the file is mapped.
        for round in 2..5 {
            rival.load(0);
            let [fault, append] = [300, 1500].map(|most| Duration::from_micros(rng.u64(..most)));
            let is_by_name = rng.bool();
            there.set_len(8).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| {
                    if is_by_name { path(0).metadata() } else { here.metadata() }.unwrap()
                });
                scope.spawn(|| {
                    thread::sleep(append);
                    there.write_all_at(&[round, round].map(u64::to_le_bytes).concat(), 8).unwrap();
                });
                thread::sleep(fault);
                while mapping.load(8) != round {
                    thread::yield_now();
                }
                mapping.store(16, DONE);
            });
            mapping.sync();
            assert_eq!(word_at(&path(2), 16), DONE, "{name}, round {round}");
        }
    };
    let rounds = |worker: usize, mut rng| {
        let numbers = (0..).take_while(|_| Instant::now() < end);
        numbers.for_each(|number| race(format!("records-{worker}-{number}"), &mut rng));
    };
    thread::scope(|scope| {
        for (number, rng) in (0..4).map(|number| (number, rng.fork())) {
            scope.spawn(move || rounds(number, rng));
        }
    });
}

#[test]
fn a_change_of_mode_that_races_the_first_fault_zeroes_no_record() {
    let cluster = Cluster::up();
    for number in 0..450 {
        let path = |node| cluster.mount(node).join(format!("records-{number}"));
        let mut log = File::options()
            .append(true)
            .create(true)
            .custom_flags(libc::O_DSYNC)
            .open(path(1))
            .unwrap();
        log.write_all(&PENDING).unwrap();
        let (file, is_over) = (updater(&path(0)), AtomicBool::new(false));
        let mapping = Mapping::to_write(&file, PAGE);
        thread::scope(|scope| {
            scope.spawn(|| {
                rustix::process::nice(19).unwrap();
                while !is_over.load(SeqCst) {
                    file.set_permissions(Permissions::from_mode(0o644)).unwrap();
                }
            });
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    log.write_all(&PENDING).unwrap();
                }
            });
            thread::sleep(Duration::from_micros(2000 + number % 150 * 100));
            mapping.store(0, DONE);
            let began = Instant::now();
            while began.elapsed() < Duration::from_millis(10) {
                mapping.store(0, DONE);
            }
            is_over.store(true, SeqCst);
        });
        mapping.sync();
        assert!(!std::fs::read(path(2)).unwrap().contains(&0), "file {number}");
    }
}

#[test]
fn sendfile_gives_no_zeros_for_new_records_while_its_node_stores_into_the_last() {
    let cluster = Cluster::up();
    let end = Instant::now() + Duration::from_secs(15);
    let race = |number: usize| {
        let path = |node| cluster.mount(node).join(format!("records-{number}"));
        std::fs::write(path(0), PENDING).unwrap();
        let (file, reader) = (updater(&path(0)), File::open(path(0)).unwrap());
        let (mapping, last) = (Mapping::to_write(&file, 1 << 24), AtomicU64::new(0));
        let repeat = |step: &dyn Fn()| {
            while Instant::now() < end {
                step();
            }
        };
        thread::scope(|scope| {
            for path in [path(1), path(2)] {
                let log =
                    File::options().append(true).custom_flags(libc::O_DSYNC).open(path).unwrap();
                scope.spawn(move || repeat(&|| (&log).write_all(&PENDING).unwrap()));
            }
            scope.spawn(|| {
                repeat(&|| {
                    last.store(file.metadata().unwrap().len() - 8, SeqCst);
                    mapping.store(last.load(SeqCst) as usize, DONE);
                })
            });
            repeat(&|| assert!(!sent(&reader, last.load(SeqCst), 2 * PAGE).unwrap().contains(&0)));
        });
    };
    thread::scope(|scope| (0..12).for_each(|number| _ = scope.spawn(move || race(number))));
}
