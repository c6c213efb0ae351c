//! After another node's `close` or `fsync`, an open file has its new size and none of its old pages.

use std::{
    fs::{self, File},
    io::{Seek, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{
        Barrier,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
};

use rustix::fs::FallocateFlags;

use crate::{
    Mapping, PATIENT,
    common::{Cluster, SHARD_REQUESTS, is_linux_before, rise_of, within},
    crash, sent, signal, truncate, updater, word_at, writer,
};

/// Each version is a word longer than the last.
fn version(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(number as usize)
}

fn save(path: &Path, number: u64) {
    let file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
    file.write_all_at(&version(number), 0).unwrap();
    file.sync_data().unwrap();
}

#[track_caller]
fn shows(file: &File, number: u64) {
    assert_eq!(sent(file, 0, 4096).unwrap(), version(number));
}

#[test]
fn a_busy_reader_never_gets_the_version_before() {
    const VERSIONS: u64 = 100;
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    save(&there, 1);
    let (reader, saved) = (File::open(&here).unwrap(), AtomicU64::new(1));
    let mapping = Mapping::to_read(&reader, 8);
    let looks: [&(dyn Fn() -> u64 + Sync); 2] =
        [&|| mapping.load(0), &|| sent(&reader, 0, 4096).unwrap().len() as u64 / 8];
    thread::scope(|scope| {
        let saver = scope.spawn(|| {
            for number in 2..=VERSIONS {
                save(&there, number);
                saved.store(number, SeqCst);
            }
        });
        for look in looks.iter().cycle().take_while(|_| !saver.is_finished()) {
            let oldest = saved.load(SeqCst);
            assert!(look() >= oldest);
        }
    });
}

/// While all its handles can write, a node is not refreshed for a write that keeps the size.
#[test]
fn a_write_in_place_shows_on_a_node_whatever_handles_come_and_go() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    save(&there, 1);
    let (far, mut number) = (updater(&there), 1u64);
    let mut write_and_find = |file: &File, mapping: Option<&Mapping>| {
        for _ in 0..3 {
            number += 1;
            far.write_all_at(&number.to_le_bytes(), 0).and_then(|()| far.sync_all()).unwrap();
            mapping.inspect(|it| assert_eq!(it.load(0), number));
            assert_eq!(sent(file, 0, 4096).unwrap(), number.to_le_bytes());
        }
    };
    let first = updater(&here);
    write_and_find(&first, None);
    write_and_find(&first, Some(&Mapping::to_read(&first, 8)));
    let reader = File::open(&here).unwrap();
    let mapping = Mapping::to_read(&reader, 8);
    mapping.load(0);
    drop(first);
    write_and_find(&reader, Some(&mapping));
    let second = updater(&here);
    drop((mapping, reader));
    write_and_find(&second, Some(&Mapping::to_write(&second, 8)));
    let _writer = writer(&here);
    drop(second);
    write_and_find(&File::open(&here).unwrap(), None);
}

#[test]
fn every_kind_of_handle_has_the_new_end() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("file");
    save(&path(0), 1);
    let (reader, updater) = (File::open(path(1)).unwrap(), updater(&path(2)));
    let mut appender = File::options().append(true).open(path(3)).unwrap();
    let mapping = Mapping::to_write(&updater, 4096);
    assert_eq!(mapping.load(0), 1);
    // This close alone must settle the file.
    writer(&path(0)).write_all(&version(5)).unwrap();
    shows(&reader, 5);
    appender.write_all(b"!").unwrap();
    assert_eq!(appender.stream_position().unwrap(), 41);
    mapping.store(16, 77);
    mapping.sync();
    assert_eq!(word_at(&path(4), 16), 77);
}

#[test]
fn a_synchronous_write_and_a_truncation_by_name_need_no_close() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    save(&there, 1);
    let reader = File::open(&here).unwrap();
    shows(&reader, 1);
    truncate(&there, 16).unwrap();
    assert_eq!(sent(&reader, 0, 4096).unwrap().len(), 16);
    let mut synchronous = File::options();
    let synchronous = synchronous.write(true).custom_flags(libc::O_DSYNC).open(&there).unwrap();
    synchronous.write_all_at(&version(3), 0).unwrap();
    shows(&reader, 3);
    synchronous.set_len(40).unwrap();
    assert_eq!(sent(&reader, 0, 4096).unwrap().len(), 40);
}

#[test]
fn a_synchronous_truncation_needs_no_close_on_a_node_that_has_the_files_pages() {
    let cluster = Cluster::up();
    for round in 0..20 {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        save(&there, 5);
        let readers = [&here, &there].map(|path| File::open(path).unwrap());
        let mut synchronous = File::options();
        let synchronous = synchronous.write(true).custom_flags(libc::O_DSYNC).open(&there).unwrap();
        readers.iter().for_each(|reader| shows(reader, 5));
        synchronous.set_len(16).unwrap();
        assert_eq!(sent(&readers[0], 0, 4096).unwrap().len(), 16);
    }
}

#[test]
fn an_fsync_waits_for_changes_that_were_made_before_its_descriptor_was_opened() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    let sync_anew = || {
        // By then nothing has the file open on that node.
        thread::sleep(std::time::Duration::from_millis(50));
        writer(&there).sync_all().unwrap();
    };
    save(&there, 1);
    let reader = File::open(&here).unwrap();
    for number in 2..8 {
        save(&there, number);
        shows(&reader, number);
        let mapping = Mapping::to_write(&updater(&there), 8);
        mapping.store(0, 77);
        drop(mapping);
        sync_anew();
        assert_eq!(sent(&reader, 0, 1).unwrap(), [77]);

        let neighbour = File::open(&there).unwrap();
        sent(&neighbour, 0, 1).unwrap();
        truncate(&there, 4).unwrap();
        drop(neighbour);
        sync_anew();
        assert_eq!(sent(&reader, 0, 4096).unwrap().len(), 4);
    }
}

#[test]
fn a_write_that_is_never_synced_is_shown_in_the_end() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    save(&there, 1);
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    shows(&reader, 1);
    writer.write_all_at(&version(2), 0).unwrap();
    within(PATIENT, || (sent(&reader, 0, 4096).unwrap() == version(2)).then_some(()));
}

/// Whichever node leads the files' shard, it is among those that are reloaded, and the readers too.
#[test]
fn open_files_are_refreshed_after_reloads_and_changes_of_leader() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("file");
    save(&path(0), 1);
    let readers = [1, 2, 3, 4].map(|node| File::open(path(node)).unwrap());
    for (node, number) in (0..5).zip(2..) {
        cluster.dev("reload", &[&node.to_string()]);
        // The reloaded node has its session back once it has answered this.
        fs::write(cluster.mount(node).join(format!("probe{node}")), "").unwrap();
        save(&path(0), number);
        readers.iter().for_each(|reader| shows(reader, number));
    }
}

#[test]
fn a_watcher_that_was_stopped_holds_no_writer_up_for_good_and_watches_again() {
    let cluster = Cluster::up();
    let [here, there] = [4, 0].map(|node| cluster.mount(node).join("file"));
    save(&there, 1);
    let reader = File::open(&here).unwrap();
    save(&there, 2);
    shows(&reader, 2);
    signal(cluster.pid(4), libc::SIGSTOP);
    save(&there, 3);
    signal(cluster.pid(4), libc::SIGCONT);
    within(PATIENT, || (sent(&reader, 0, 4096).unwrap() == version(3)).then_some(()));
    save(&there, 4);
    shows(&reader, 4);
}

/// Two nodes have a file's page. When `change` has returned on one, the other must show `wanted`.
/// A change that nobody waits for is passed on a moment later, so it gets several tries.
fn shown_on_return(wanted: &[u8], change: impl Fn(&Path) -> Option<File>) {
    let cluster = Cluster::up();
    for round in 0..10 {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, "headtail").unwrap();
        let readers = [&here, &there].map(|path| File::open(path).unwrap());
        readers.iter().for_each(|it| assert_eq!(sent(it, 0, 4096).unwrap(), b"headtail"));
        let _still_open = change(&there);
        assert_eq!(sent(&readers[0], 0, 4096).unwrap(), wanted);
    }
}

#[test]
fn a_truncation_by_name_waits_although_its_node_has_the_file_cached() {
    shown_on_return(b"head", |path| {
        truncate(path, 4).unwrap();
        None
    });
}

#[test]
fn a_hole_through_a_synchronous_descriptor_needs_no_close() {
    shown_on_return(b"head\0\0\0\0", |path| {
        let file = File::options().write(true).custom_flags(libc::O_DSYNC).open(path).unwrap();
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&file, punch, 4, 4).unwrap();
        Some(file)
    });
}

#[test]
fn a_truncation_by_an_open_that_cannot_write_needs_no_close() {
    shown_on_return(b"", |path| {
        Some(File::options().read(true).custom_flags(libc::O_TRUNC).open(path).unwrap())
    });
}

#[test]
fn a_truncation_by_name_is_not_left_to_another_descriptors_close() {
    shown_on_return(b"head", |path| {
        let other = writer(path);
        truncate(path, 4).unwrap();
        Some(other)
    });
}

/// Two nodes resize a file at the same moment, under busy readers. Each kernel takes no size until its
/// own call is answered, and each call waits for the other's kernel.
fn resize_at_once(sizes: fn(u64) -> [u64; 2], resize: fn(&Path, &File, u64)) {
    const ROUNDS: u64 = 60;
    let cluster = Cluster::up();
    let paths = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&paths[0], [1; 10]).unwrap();
    let readers = paths.each_ref().map(|path| File::open(path).unwrap());
    readers.iter().for_each(|reader| assert_eq!(sent(reader, 0, 100).unwrap(), [1; 10]));
    let open = |path| File::options().write(true).custom_flags(libc::O_DSYNC).open(path).unwrap();
    let writers = paths.each_ref().map(open);
    for round in 0..ROUNDS {
        let (sizes, start) = (sizes(round), Barrier::new(2));
        let call = |node: usize| {
            start.wait();
            resize(&paths[node], &writers[node], sizes[node]);
            let len = sent(&readers[1 - node], 0, 1 << 20).unwrap().len() as u64;
            // The other call may land in the middle of this look.
            assert!((sizes[0]..=sizes[1]).contains(&len), "{len} bytes, for sizes {sizes:?}");
        };
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let calls = [0, 1].map(|node| scope.spawn(move || call(node)));
            for reader in &readers {
                scope.spawn(|| {
                    while !is_over.load(SeqCst) {
                        sent(reader, 0, 1 << 20).unwrap();
                    }
                });
            }
            let outcomes = calls.map(|call| call.join());
            is_over.store(true, SeqCst);
            assert!(outcomes.iter().all(Result::is_ok));
        });
    }
}

#[test]
fn two_nodes_that_truncate_at_once_both_wait_for_the_other() {
    let sizes = |round| [0, 4097].map(|more| (round % 3) * 20_000 + round + more);
    resize_at_once(sizes, |path, _, size| truncate(path, size).unwrap());
}

#[test]
fn two_nodes_that_lengthen_a_file_synchronously_both_wait_for_the_other() {
    let sizes = |round| [1, 2].map(|step| (2 * round + step) * 300 + 4096);
    resize_at_once(sizes, |_, file, size| {
        rustix::fs::fallocate(file, FallocateFlags::empty(), 0, size).unwrap()
    });
}

/// The other call has been committed, but its kernel has yet to be answered.
#[test]
fn an_fallocate_that_finds_its_work_done_waits_for_the_kernel_of_the_node_that_did_it() {
    let cluster = Cluster::up();
    let paths = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&paths[0], [1; 10]).unwrap();
    let reader = File::open(&paths[0]).unwrap();
    let open = |path| File::options().write(true).custom_flags(libc::O_DSYNC).open(path).unwrap();
    let [near, far] = paths.each_ref().map(open);
    for round in 0..100 {
        let size = 20 + 10 * round;
        thread::scope(|scope| {
            scope.spawn(|| match round % 2 {
                0 => truncate(&paths[0], size).unwrap(),
                _ => near.write_all_at(&[1; 10], size - 10).unwrap(),
            });
            thread::sleep(std::time::Duration::from_micros(30 * round));
            rustix::fs::fallocate(&far, FallocateFlags::empty(), 0, size).unwrap();
            assert_eq!(sent(&reader, 0, 4096).unwrap().len() as u64, size, "round {round}");
        });
    }
}

/// Node 0 maps a file, closes it, stores and unmaps, over and over. Node 1 loads after each `munmap`.
fn count_old_loads(is_written_meanwhile: bool) -> usize {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; 8192]).unwrap();
    let (watcher, is_over) =
        (Mapping::to_read(&File::open(path(1)).unwrap(), 8), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while is_written_meanwhile && !is_over.load(SeqCst) {
                writer(&path(2)).write_all_at(b"other", 5000).unwrap();
            }
        });
        let is_old = |number: &u64| {
            let mapping = Mapping::to_write(&updater(&path(0)), 8);
            mapping.store(0, *number);
            drop(mapping);
            watcher.load(0) != *number
        };
        let count = (1..200).filter(is_old).count();
        is_over.store(true, SeqCst);
        count
    })
}

#[test]
fn stores_show_in_another_nodes_mapping_once_munmap_has_returned() {
    assert_eq!(count_old_loads(false), 0);
}

#[test]
fn stores_show_elsewhere_after_munmap_while_a_third_node_writes_the_file() {
    assert_eq!(count_old_loads(true), 0);
}

fn fill(mapping: &Mapping, byte: u8) {
    (0..mapping.len).step_by(8).for_each(|at| mapping.store(at, u64::from_le_bytes([byte; 8])));
}

/// Another node's `stat` shows what has been committed, and does not hasten that.
#[test]
fn munmap_after_close_saves_stores_while_its_node_purges_another_file() {
    let cluster = Cluster::up();
    let path = |node, name| cluster.mount(node).join(name);
    ["table", "busy"].into_iter().for_each(|name| fs::write(path(0, name), [0; 8192]).unwrap());
    let (busy, rival) =
        (Mapping::to_write(&updater(&path(0, "busy")), 8), writer(&path(1, "busy")));
    let saved_at = || fs::metadata(path(2, "table")).unwrap().modified().unwrap();
    let is_unsaved = |byte: &u8| {
        // Its last `close` would start a commit.
        let _other = writer(&path(0, "table"));
        let (mapping, before) = (Mapping::to_write(&updater(&path(0, "table")), 8192), saved_at());
        fill(&mapping, *byte);
        drop(mapping);
        saved_at() == before
    };
    let unsaved = thread::scope(|scope| {
        let rounds = scope.spawn(|| (1..=200).filter(is_unsaved).count());
        while !rounds.is_finished() {
            busy.store(0, busy.load(0) + 1);
            rival.write_all_at(&[0], 8).unwrap();
        }
        rounds.join().unwrap()
    });
    assert_eq!(unsaved, 0);
}

#[test]
fn a_purge_of_a_mapping_that_has_outlived_its_descriptor_takes_no_commit_for_each_page() {
    const PAGES: usize = 8192;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    File::create(path(0)).unwrap().set_len(PAGES as u64 * 4096).unwrap();
    let rival = Mapping::to_write(&updater(&path(1)), PAGES * 4096);
    let dirty = Mapping::to_write(&updater(&path(0)), PAGES * 4096);
    fill(&dirty, 0xff);
    let take = || assert_eq!(rival.load(PAGES * 4096 - 8), u64::MAX);
    let requests = rise_of(&cluster, SHARD_REQUESTS, take);
    assert!(requests < PAGES as u64 / 2, "{requests} requests");
}

/// The page is dirty at the `close`, and is stored into again while other nodes keep reading it.
#[test]
fn stores_on_both_sides_of_a_close_show_to_busy_readers_once_munmap_has_returned() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; 8192]).unwrap();
    let (watcher, reader) =
        (Mapping::to_read(&File::open(path(1)).unwrap(), 8), File::open(path(2)).unwrap());
    let read = || {
        let mut word = [0; 8];
        reader.read_exact_at(&mut word, 0).unwrap();
        u64::from_le_bytes(word)
    };
    let looks: [&(dyn Fn() -> u64 + Sync); 3] =
        [&|| watcher.load(0), &read, &|| word_at(&path(3), 0)];
    thread::scope(|scope| {
        let storer = scope.spawn(|| {
            for (number, look) in (1..=30).zip(looks.iter().cycle()) {
                let file = updater(&path(0));
                let mapping = Mapping::to_write(&file, 16);
                mapping.store(8, number);
                drop(file);
                assert_eq!(look(), number - 1);
                mapping.store(0, number);
                drop(mapping);
                assert_eq!(look(), number);
            }
        });
        for look in looks.iter().cycle().take_while(|_| !storer.is_finished()) {
            look();
            thread::sleep(std::time::Duration::from_millis(2));
        }
    });
}

#[test]
fn stores_show_once_munmap_has_returned_though_an_earlier_daemon_saw_the_close() {
    let cluster = Cluster::up();
    let start = || cluster.sh("BATON_SURVIVE_CRASHES=true baton dev restart . 0");
    let check = |event: &str, replace_daemon: &dyn Fn()| {
        let path = |node, number| cluster.mount(node).join(format!("{event}-{number}"));
        let mappings = [1, 2, 3, 4].map(|number| {
            fs::write(path(2, number), [0; 8]).unwrap();
            (number, Mapping::to_write(&updater(&path(0, number)), 8))
        });
        mappings.iter().for_each(|(_, mapping)| assert_eq!(mapping.load(0), 0));
        replace_daemon();
        for (number, mapping) in mappings {
            let watcher = Mapping::to_read(&File::open(path(1, number)).unwrap(), 8);
            assert_eq!(watcher.load(0), 0);
            mapping.store(0, number);
            drop(mapping);
            assert_eq!(watcher.load(0), number, "after a {event}");
        }
    };
    start();
    check("reload", &|| _ = cluster.dev("reload", &["0"]));
    if !is_linux_before([6, 9]) {
        check("crash", &|| {
            crash(cluster.pid(0));
            start();
        });
    }
}

/// The race showed in one file of a hundred or so.
#[test]
fn an_fallocate_that_changes_nothing_is_not_taken_for_another_nodes_write() {
    let cluster = Cluster::up();
    for number in 0..400 {
        let path = |node| cluster.mount(node).join(format!("file-{number}"));
        fs::write(path(1), [0; 65536]).unwrap();
        let (near, far, is_over) = (writer(&path(0)), writer(&path(1)), AtomicBool::new(false));
        let mapping = Mapping::to_read(&File::open(path(0)).unwrap(), 65536);
        near.write_all_at(b"header", 0).and_then(|()| near.sync_all()).unwrap();
        assert_eq!(mapping.load(8192), 0);
        let written = thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    rustix::fs::fallocate(&near, FallocateFlags::empty(), 0, 65536).unwrap();
                }
            });
            thread::sleep(std::time::Duration::from_micros(10_000 + number % 100 * 100));
            let written = far.write_all_at(&version(1), 8192);
            is_over.store(true, SeqCst);
            written
        });
        written.and_then(|()| far.sync_all()).unwrap();
        assert_eq!(mapping.load(8192), 1, "file {number}");
    }
}

/// Direct I/O into the pages that a purge dropped would be lost.
#[test]
fn msync_purges_no_page_after_the_nodes_own_fallocate_through_a_write_only_descriptor() {
    let cluster = Cluster::up();
    let path = cluster.mount(0).join("image");
    fs::write(&path, [1]).unwrap();
    let grower = writer(&path);
    rustix::fs::fallocate(&grower, FallocateFlags::empty(), 0, 1 << 20).unwrap();
    let file = updater(&path);
    let mapping = Mapping::to_write(&file, 1 << 20);
    mapping.load(1 << 19);
    mapping.store(0, 2);
    mapping.sync();
    let mut is_resident = 0;
    // SAFETY: it fills in one byte, for one page of the mapping.
    unsafe { libc::mincore(mapping.word(1 << 19).cast(), 1, &mut is_resident) };
    assert_eq!(is_resident & 1, 1);
}
