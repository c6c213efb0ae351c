//! Bytes that another node's unsynced append has put beyond the end that this node's kernel knows.

use std::{fs::File, io::Write, os::unix::fs::FileExt, path::PathBuf};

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
fn so_is_it_if_only_the_mapping_has_shown_that_record() {
    for_new_files(|path| {
        let file = updater(&path(0));
        let (mapping, _other) = (Mapping::to_write(&file, PAGE), append_elsewhere(path));
        mark_done(&mapping, 8, path);
    });
}
