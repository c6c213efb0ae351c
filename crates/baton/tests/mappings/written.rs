//! Stores beside `read` and `write` on one node. Before Linux 6.6 a `write` fills pages with no read (K2),
//! and a call that goes past the page cache does not have its dirty pages written back.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    thread,
};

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

#[test]
fn a_write_is_not_undone_by_an_earlier_store() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("state");
    fs::write(path(0), [0; 2 * PAGE]).unwrap();
    let (file, other) = (updater(&path(0)), writer(&path(0)));
    let mapping = Mapping::to_write(&file, 2 * PAGE);
    let words = [PAGE - 16, PAGE - 8, PAGE, PAGE + 8];
    words.iter().for_each(|at| mapping.store(*at, 1));
    other.write_all_at(&2_u64.to_le_bytes().repeat(2), words[1] as u64).unwrap();
    other.sync_all().unwrap();
    assert_eq!(words.map(|at| word_at(&path(1), at)), [1, 2, 2, 1]);
    assert_eq!(words.map(|at| mapping.load(at)), [1, 2, 2, 1]);
}

#[test]
fn a_read_through_a_descriptor_that_appends_sees_an_earlier_store() {
    let cluster = Cluster::up();
    let path = cluster.mount(0).join("state");
    fs::write(&path, [0; PAGE]).unwrap();
    let (file, log) =
        (updater(&path), File::options().read(true).append(true).open(&path).unwrap());
    let (mapping, mut word) = (Mapping::to_write(&file, PAGE), [0; 8]);
    for number in 1..=3 {
        mapping.store(8, number);
        log.read_exact_at(&mut word, 8).unwrap();
        assert_eq!(u64::from_le_bytes(word), number);
    }
}
