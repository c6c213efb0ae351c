//! `SEEK_DATA` and `SEEK_HOLE`.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
};

use rustix::{
    fs::{FallocateFlags, SeekFrom, fallocate, seek},
    io::Errno,
};

use crate::{
    Mapping, PATIENT,
    common::{Cluster, within},
    updater,
};

const MIB: u64 = 1 << 20;
const TIB: u64 = 1 << 40;

/// Where each run of data starts and ends.
fn data_in(file: &File) -> Vec<(u64, u64)> {
    let (mut runs, mut end) = (Vec::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return runs,
            found => found.unwrap(),
        };
        end = seek(file, SeekFrom::Hole(start)).unwrap();
        assert!(start < end);
        runs.push((start, end));
    }
}

fn punch(file: &File, offset: u64, len: u64) {
    fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len).unwrap();
}

#[test]
fn seeks_find_the_holes_between_saved_and_unsaved_writes_on_every_node() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("sparse");
    let file = File::create(path(0)).unwrap();
    let other = File::open(path(1)).unwrap();
    let check = |runs: &[(u64, u64)]| assert_eq!([&file, &other].map(data_in), [runs; 2]);
    check(&[]);
    file.write_all_at(&vec![1; 9 * MIB as usize], 0).unwrap();
    check(&[(0, 9 * MIB)]);
    file.set_len(TIB).unwrap();
    punch(&file, 10, MIB - 10);
    file.sync_all().unwrap();
    check(&[(0, 10), (MIB, 9 * MIB)]);
    for file in [&file, &other] {
        assert_eq!(seek(file, SeekFrom::Data(5)), Ok(5));
        assert_eq!(seek(file, SeekFrom::Hole(TIB - 1)), Ok(TIB - 1));
        for beyond in [TIB, i64::MAX as u64, u64::MAX] {
            assert_eq!(seek(file, SeekFrom::Hole(beyond)), Err(Errno::NXIO));
            assert_eq!(seek(file, SeekFrom::Data(beyond)), Err(Errno::NXIO));
        }
    }
    for offset in [10, TIB / 2, TIB] {
        file.write_all_at(b"new", offset).unwrap();
    }
    check(&[(0, 13), (MIB, 9 * MIB), (TIB / 2, TIB / 2 + 3), (TIB, TIB + 3)]);
    file.set_len(2 * MIB).unwrap();
    check(&[(0, 13), (MIB, 2 * MIB)]);
}

#[test]
fn seeks_find_each_hole_of_a_file_with_thousands() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("sieve");
    let runs = Vec::from_iter((1..5000).map(|n| (n * n * 3, n * n * 3 + 5)));
    let file = File::create(path(0)).unwrap();
    runs.iter().for_each(|(start, _)| file.write_all_at(b"bytes", *start).unwrap());
    assert_eq!(data_in(&file), runs);
    assert_eq!(data_in(&File::open(path(1)).unwrap()), runs);
}

#[test]
fn a_store_into_a_mapping_is_never_in_a_hole_on_any_node() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("sparse");
    fs::write(path(0), "").unwrap();
    let file = updater(&path(0));
    file.set_len(64 * MIB).unwrap();
    let readers = [0, 1].map(|node| File::open(path(node)).unwrap());
    readers.iter().for_each(|reader| assert_eq!(data_in(reader), []));
    let mapping = Mapping::to_write(&file, 64 * MIB as usize);
    mapping.store(32 * MIB as usize, u64::MAX);
    let has_store = |file| {
        seek(file, SeekFrom::Data(0)).unwrap() <= 32 * MIB
            && seek(file, SeekFrom::Hole(32 * MIB)).unwrap() >= 32 * MIB + 8
    };
    assert!(readers.iter().all(has_store));
    drop((mapping, file));
    for reader in &readers {
        within(PATIENT, || {
            assert!(has_store(reader));
            (seek(reader, SeekFrom::Hole(0)) == Ok(0)).then_some(())
        });
    }
}
