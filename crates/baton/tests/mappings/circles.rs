//! Three healthy nodes use one file in every way that makes them wait for each other. No call may hang.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{AtFlags, FallocateFlags, StatxFlags};

use crate::{Mapping, common::Cluster, finishes, truncate, updater};

const NODES: usize = 3;
const FILES: usize = 6;
/// It ends within a page.
const SIZE: usize = 13_000;
const RUN: Duration = Duration::from_secs(10);

type Step = fn(&Path, &mut fastrand::Rng);

fn pause(micros: u64, rng: &mut fastrand::Rng) {
    thread::sleep(Duration::from_micros(rng.u64(..micros)));
}

fn store(path: &Path, rng: &mut fastrand::Rng) {
    let file = updater(path);
    let mapping = Mapping::to_write(&file, SIZE);
    for _ in 0..3 {
        mapping.store(rng.usize(..SIZE / 8) * 8, rng.u64(..));
        pause(2000, rng);
        mapping.sync();
    }
}

/// Its write-back waits for the other nodes, and is all that the `munmap` waits for.
fn store_after_closing(path: &Path, rng: &mut fastrand::Rng) {
    let mapping = Mapping::to_write(&updater(path), SIZE);
    mapping.store(SIZE - 8, rng.u64(..));
    pause(2000, rng);
}

fn load(path: &Path, rng: &mut fastrand::Rng) {
    let mapping = Mapping::to_read(&File::open(path).unwrap(), SIZE);
    for _ in 0..100 {
        (0..SIZE).step_by(4096).for_each(|offset| _ = mapping.load(offset));
        pause(400, rng);
    }
}

fn write(path: &Path, rng: &mut fastrand::Rng) {
    updater(path).write_all_at(b"x", rng.u64(..SIZE as u64)).unwrap();
}

fn resize(path: &Path, rng: &mut fastrand::Rng) {
    updater(path).set_len(SIZE as u64 + rng.u64(..SIZE as u64)).unwrap();
}

/// It waits for the other nodes, while its own kernel writes no page back.
fn resize_by_name(path: &Path, rng: &mut fastrand::Rng) {
    truncate(path, SIZE as u64 + rng.u64(..3000)).unwrap();
}

fn resize_either_way(path: &Path, rng: &mut fastrand::Rng) {
    let size = SIZE as u64 + rng.u64(..3000);
    if rng.bool() { truncate(path, size) } else { updater(path).set_len(size) }.unwrap();
}

/// Each step has a thread for each file, which repeats it on any node. On the `keepers`, the file stays
/// open for reading and writing throughout.
fn mix(keepers: usize, steps: &'static [Step]) {
    let cluster = Cluster::up();
    let seed = baton_testkit::seed("steps");
    let files: Vec<[PathBuf; NODES]> = (0..FILES)
        .map(|number| {
            std::array::from_fn(|node| cluster.mount(node).join(format!("{number}/file")))
        })
        .collect();
    finishes(move || {
        let (mut rng, mut kept) = (fastrand::Rng::with_seed(seed), Vec::new());
        for paths in &files {
            fs::create_dir(paths[0].parent().unwrap()).unwrap();
            fs::write(&paths[0], [0; SIZE]).unwrap();
            kept.extend(paths[..keepers].iter().map(|path| updater(path)));
        }
        let end = Instant::now() + RUN;
        thread::scope(|scope| {
            for (paths, step) in
                files.iter().flat_map(|it| steps.iter().map(move |step| (it, step)))
            {
                let mut rng = rng.fork();
                scope.spawn(move || {
                    while Instant::now() < end {
                        pause(4000, &mut rng);
                        step(&paths[rng.usize(..NODES)], &mut rng);
                    }
                });
            }
        });
    });
}

#[test]
fn a_file_that_three_nodes_map_store_into_and_close_does_not_hang() {
    mix(0, &[store, store, store, load, load, load, write]);
}

#[test]
fn a_file_that_three_nodes_store_into_while_it_is_resized_does_not_hang() {
    mix(NODES, &[store, store, store_after_closing, load, load, load, write, resize]);
}

#[test]
fn a_file_that_is_resized_by_name_while_its_storers_come_and_go_does_not_hang() {
    mix(1, &[store, store_after_closing, load, load, write, resize_either_way]);
}

/// Has a fault that fails end the tests as a failed assertion would. Only that is excused for an open bug.
fn fail_on_sigbus() {
    extern "C" fn fail(_: i32) {
        const WORDS: &[u8] = b"a fault raised SIGBUS\n";
        // SAFETY: a handler may make both calls.
        unsafe {
            libc::write(libc::STDERR_FILENO, WORDS.as_ptr().cast(), WORDS.len());
            libc::_exit(101);
        }
    }
    // SAFETY: as above.
    unsafe { libc::signal(libc::SIGBUS, fail as *const () as libc::sighandler_t) };
}

/// A node's first fault can fall within its own truncation, after the other has cut the file shorter.
#[test]
fn a_file_that_two_nodes_resize_at_once_while_its_storers_come_and_go_fails_no_fault() {
    fail_on_sigbus();
    mix(1, &[store, store_after_closing, load, load, write, resize, resize_by_name]);
}

/// Each truncation holds back the pages that the other node's load may be waiting for.
#[test]
fn a_closed_file_with_dirty_pages_is_cut_and_lengthened_by_name_beside_another_nodes_loads() {
    const DIRTY: usize = 64 * 4096;
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&here, vec![0; DIRTY + 2000]).unwrap();
    finishes(move || {
        let mapping = Mapping::to_write(&updater(&here), DIRTY);
        let watcher = Mapping::to_read(&File::open(&there).unwrap(), DIRTY + 8);
        thread::scope(|scope| {
            let resizer = scope.spawn(|| {
                for round in 1..=8 {
                    (0..DIRTY).step_by(4096).for_each(|offset| mapping.store(offset, round));
                    for tail in [1000, 2000] {
                        truncate(&here, DIRTY as u64 + tail).unwrap();
                    }
                }
            });
            while !resizer.is_finished() {
                assert_eq!(watcher.load(DIRTY), 0);
                thread::sleep(Duration::from_micros(200));
            }
        });
    });
}

/// Each node's claims compete with the others' write tokens.
#[test]
fn three_nodes_that_lengthen_a_file_and_store_into_its_header_all_get_their_turns() {
    const HEADER: u64 = 64;
    const RECORDS: u64 = 240;
    let cluster = Cluster::up();
    for closes in [false, true] {
        let paths = [0, 1, 2, 3].map(|node| cluster.mount(node).join(closes.to_string()));
        fs::write(&paths[0], [1; HEADER as usize]).unwrap();
        let work = move |node: usize, path: &Path| {
            let (file, is_over) = (updater(path), AtomicBool::new(false));
            let header = Mapping::to_write(&file, HEADER as usize);
            if closes {
                drop(file.try_clone());
            }
            let last_stored = thread::scope(|scope| {
                let storer = scope.spawn(|| {
                    (1..).find(|count| {
                        header.store(node * 8, *count);
                        thread::sleep(Duration::from_micros(200));
                        is_over.load(SeqCst)
                    })
                });
                let written = (node as u64..RECORDS).step_by(NODES).try_for_each(|record| {
                    let offset = HEADER + 16 * record;
                    rustix::fs::fallocate(&file, FallocateFlags::empty(), offset, 16)?;
                    file.write_all_at(&[b'x'; 16], offset)
                });
                is_over.store(true, SeqCst);
                written.map(|()| storer.join().unwrap())
            });
            file.sync_all().unwrap();
            last_stored.unwrap().unwrap()
        };
        finishes(move || {
            let counts: [u64; NODES] = thread::scope(|scope| {
                let paths = &paths;
                let workers = [0, 1, 2].map(|node| scope.spawn(move || work(node, &paths[node])));
                workers.map(|worker| worker.join().unwrap())
            });
            let saved = fs::read(&paths[3]).unwrap();
            assert_eq!(saved[..8 * NODES], counts.map(u64::to_le_bytes).concat());
            assert_eq!(saved[HEADER as usize..], [b'x'; 16 * RECORDS as usize]);
        });
    }
}

pub fn kernels_size(file: &File) -> u64 {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::SIZE).unwrap().stx_size
}

/// The kernel drops every page as its size falls, and writes none back during a truncation.
#[test]
fn lengthening_a_file_does_not_wait_for_the_dirty_pages_that_another_nodes_cut_is_dropping() {
    const KEPT: usize = 4 << 20;
    let cluster = Cluster::up();
    let paths = [0, 1, 2].map(|node| cluster.mount(node).join("file"));
    finishes(move || {
        fs::write(&paths[0], vec![0; 2 * KEPT]).unwrap();
        let (file, cutter) = (updater(&paths[0]), updater(&paths[1]));
        let mapping = Mapping::to_write(&file, KEPT);
        for round in 1..=5_u64 {
            mapping.load(0);
            cutter.set_len(KEPT as u64).unwrap();
            (0..KEPT).step_by(4096).for_each(|offset| mapping.store(offset, round));
            thread::scope(|scope| {
                scope.spawn(|| file.metadata().unwrap());
                while kernels_size(&file) > KEPT as u64 {
                    thread::sleep(Duration::from_millis(1));
                }
                file.set_len(2 * KEPT as u64).unwrap();
            });
            file.sync_all().unwrap();
            let saved = fs::read(&paths[2]).unwrap();
            assert_eq!(saved.len(), 2 * KEPT);
            assert!(saved[..KEPT].chunks(4096).all(|page| page[..8] == round.to_le_bytes()));
        }
    });
    assert_eq!(cluster.times_logged("still clearing its old end"), 0);
}

/// The truncation holds the yield up and waits for a refresh, for which no size can land during the `fallocate`.
#[test]
fn a_truncation_by_name_during_a_yield_to_another_nodes_fallocate_does_not_hang() {
    const DIRTY: usize = 4 << 20;
    let cluster = Cluster::up();
    let mounts = [0, 1, 2].map(|node| cluster.mount(node));
    finishes(move || {
        for cut in [DIRTY, 3 * DIRTY] {
            let paths = mounts.clone().map(|mount| mount.join(cut.to_string()));
            fs::write(&paths[0], vec![0; 2 * DIRTY]).unwrap();
            let file = updater(&paths[0]);
            let allocator = File::options().write(true).open(&paths[1]).unwrap();
            let watcher = Mapping::to_read(&File::open(&paths[1]).unwrap(), DIRTY);
            watcher.load(0);
            let mapping = Mapping::to_write(&file, DIRTY);
            (0..DIRTY).step_by(4096).for_each(|offset| mapping.store(offset, 7));
            thread::scope(|scope| {
                let (mode, end) = (FallocateFlags::empty(), 4 * DIRTY as u64);
                scope.spawn(move || rustix::fs::fallocate(&allocator, mode, 0, end).unwrap());
                thread::sleep(Duration::from_millis(20));
                truncate(&paths[0], cut as u64).unwrap();
            });
            file.sync_all().unwrap();
            let saved = fs::read(&paths[2]).unwrap();
            assert!([cut, 4 * DIRTY].contains(&saved.len()));
            assert!(saved[..DIRTY].chunks(4096).all(|page| page[..8] == 7_u64.to_le_bytes()));
            assert_eq!(watcher.load(0), 7);
        }
    });
}
