//! Mapped pages that a `write` has filled, which it does with no read before Linux 6.6 (K2).

use std::{fs, os::unix::fs::FileExt, thread};

use crate::{Mapping, common::Cluster, updater, word_at, writer};

const PAGE: usize = 4096;

#[test]
fn a_store_into_a_page_that_write_has_filled_is_not_mixed_with_another_nodes_write() {
    let [written, stored] = [*b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("plate");
    fs::write(path(2), []).unwrap();
    let (file, other) = (updater(&path(0)), writer(&path(1)));
    file.write_all_at(&[b'A'; PAGE], 0).and_then(|()| file.sync_data()).unwrap();
    let mapping = Mapping::to_write(&file, PAGE);
    mapping.store(0, stored);
    other.write_all_at(&written.to_le_bytes(), 0).and_then(|()| other.sync_data()).unwrap();
    mapping.sync();
    assert_eq!(fs::read(path(2)).unwrap()[..8].escape_ascii().to_string(), "bbbbbbbb");
    assert_eq!(mapping.load(0), written);
}

/// The mapping can show a write before the daemon has heard of it, and another node keeps taking the pages.
#[test]
fn a_store_that_answers_a_write_before_it_has_returned_is_kept() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("mailbox");
    fs::write(path(2), [0; 3 * PAGE]).unwrap();
    let (file, other) = (updater(&path(0)), updater(&path(1)));
    let [mapping, rival] = [&file, &other].map(|it| Mapping::to_write(it, 3 * PAGE));
    let exchange = |round: u64| {
        // Whole pages, parts of pages, and both.
        let len = [PAGE, PAGE + 16, 16][round as usize % 3];
        thread::scope(|scope| {
            let write = || file.write_all_at(&round.to_le_bytes().repeat(len / 8), 0).unwrap();
            let writing = scope.spawn(write);
            while !writing.is_finished() && mapping.load(len - 8) != round {
                thread::yield_now();
            }
            mapping.store(0, !round);
        });
        assert_eq!([0, len - 8].map(|at| mapping.load(at)), [!round, round]);
        mapping.sync();
        assert_eq!([0, len - 8].map(|at| word_at(&path(2), at)), [!round, round]);
    };
    thread::scope(|scope| {
        let exchanges = scope.spawn(|| (1..=60).for_each(exchange));
        while !exchanges.is_finished() {
            rival.load(2 * PAGE);
            thread::yield_now();
        }
    });
}
