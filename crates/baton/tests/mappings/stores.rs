//! Stores into shared mappings: all of them are saved, and nothing else is.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread,
    time::{Duration, UNIX_EPOCH},
};

use rustix::{
    fs::FallocateFlags,
    io::{pread, preadv, retry_on_intr},
};

use crate::{
    Mapping, PATIENT,
    common::{Cluster, SHARD_REQUESTS, http_get, rise_of, within},
    signal, truncate, updater, word_at, writer,
};

const PAGE: usize = 4096;

/// An open-file-description lock, or its end, for one word.
fn lock_word(file: &File, offset: usize, kind: i32) {
    // SAFETY: the structure is valid when zeroed, and outlives the call.
    let outcome = unsafe {
        let (l_type, l_start) = (kind as _, offset as _);
        let lock = libc::flock { l_type, l_start, l_len: 8, ..std::mem::zeroed() };
        libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLKW, &lock)
    };
    assert_eq!(outcome, 0, "{}", io::Error::last_os_error());
}

#[test]
fn an_fsync_saves_the_stores_of_a_node_that_the_files_leader_cannot_reach() {
    const MAPPER: usize = 5;
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; PAGE]).unwrap();
    let file = updater(&path(MAPPER));
    let mapping = Mapping::to_write(&file, PAGE);
    mapping.store(0, 7);
    cluster.sh(&format!(
        r"leader=$(baton explain mnt/0/table | grep -Po '(led by|leader)\D*\K\d+')
        baton dev cut . --from $leader --to {MAPPER}"
    ));
    let other = File::open(path(0)).unwrap();
    crate::finishes(move || other.sync_all().unwrap());
    assert_eq!(word_at(&path(1), 0), 7);
}

/// Two nodes each add one to a word, over and over, under a lock on that word.
fn count(offsets: [usize; 2], syncs: bool) {
    const ROUNDS: u64 = 100;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("counters");
    fs::write(path(2), [0; PAGE]).unwrap();
    thread::scope(|scope| {
        for (node, offset) in offsets.into_iter().enumerate() {
            let file = updater(&path(node));
            scope.spawn(move || {
                let mapping = Mapping::to_write(&file, PAGE);
                for _ in 0..ROUNDS {
                    lock_word(&file, offset, libc::F_WRLCK);
                    mapping.store(offset, mapping.load(offset) + 1);
                    syncs.then(|| mapping.sync());
                    lock_word(&file, offset, libc::F_UNLCK);
                }
                mapping.sync();
            });
        }
    });
    let counters = if offsets[0] == offsets[1] { 2 } else { 1 };
    assert_eq!(offsets.map(|offset| word_at(&path(2), offset)), [ROUNDS * counters; 2]);
}

#[test]
fn two_nodes_that_store_into_one_page_keep_each_others_bytes() {
    count([0, 104], true);
}

/// `tar --sparse` does not read a file that has no blocks.
#[test]
fn unsaved_stores_into_a_hole_count_among_the_files_blocks() {
    let cluster = Cluster::up();
    let path = cluster.mount(0).join("image");
    File::create(&path).unwrap().set_len(1 << 30).unwrap();
    let file = updater(&path);
    let mapping = Mapping::to_write(&file, 1 << 30);
    (0..4).for_each(|page| mapping.store(page * PAGE, 1));
    let allocated = fs::metadata(&path).unwrap().blocks() * 512;
    assert!((4 * PAGE as u64..1 << 29).contains(&allocated), "{allocated}");
}

#[test]
fn a_time_that_is_set_after_a_store_outlasts_its_write_back() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("image");
    fs::write(path(0), [0; PAGE]).unwrap();
    let (file, time) = (updater(&path(0)), std::time::UNIX_EPOCH + Duration::from_secs(1 << 30));
    let mapping = Mapping::to_write(&file, PAGE);
    mapping.store(0, 1);
    file.set_modified(time).unwrap();
    drop((mapping, file));
    assert_eq!(word_at(&path(1), 0), 1);
    assert_eq!(fs::metadata(path(1)).unwrap().modified().unwrap(), time);
}

#[test]
fn an_unlock_saves_what_was_stored() {
    count([0, 0], false);
}

/// Has a store written back by this call, while its program has a write lease on the file. Gives whether the
/// page is still cached afterwards.
fn save_under_a_lease(call: impl Fn(&File, &Path)) -> bool {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("leased");
    fs::write(path(1), [0; PAGE]).unwrap();
    let file = updater(&path(0));
    // SAFETY: these take only numbers.
    let control = |command, number: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, number) };
    // The signal for a broken lease would end the tests. This one is ignored.
    const SET_SIGNAL: i32 = 10;
    assert_eq!(control(SET_SIGNAL, libc::SIGURG), 0);
    assert_eq!(control(libc::F_SETLEASE, libc::F_WRLCK), 0);
    let mapping = Mapping::to_write(&file, PAGE);
    mapping.store(0, 7);
    call(&file, &path(1));
    assert_eq!(control(libc::F_GETLEASE, 0), libc::F_WRLCK);
    let mut is_resident = 0;
    // SAFETY: it fills in one byte, for the mapping's one page.
    unsafe { libc::mincore(mapping.word(0).cast(), 1, &mut is_resident) };
    assert_eq!(word_at(&path(2), 0), 7);
    is_resident & 1 == 1
}

/// Before Linux 6.16 a write-back cannot be waited for, and so takes a purge.
fn is_kept_if_possible(is_cached: bool) -> bool {
    is_cached || crate::common::is_linux_before([6, 16])
}

#[test]
fn an_unlock_saves_a_store_and_leaves_its_page_and_its_programs_lease() {
    let unlock = |file: &File, _: &Path| {
        [libc::F_WRLCK, libc::F_UNLCK].into_iter().for_each(|kind| lock_word(file, 0, kind))
    };
    assert!(is_kept_if_possible(save_under_a_lease(unlock)));
}

#[test]
fn setting_a_time_saves_a_store_and_leaves_its_page_and_its_programs_lease() {
    let set_time = |file: &File, _: &Path| file.set_modified(UNIX_EPOCH).unwrap();
    assert!(is_kept_if_possible(save_under_a_lease(set_time)));
}

#[test]
fn syncfs_saves_a_store_and_leaves_its_page_and_its_programs_lease() {
    assert!(is_kept_if_possible(save_under_a_lease(|file, _| rustix::fs::syncfs(file).unwrap())));
}

#[test]
fn saving_the_stores_of_a_closed_file_shows_no_open() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; 8 * PAGE]).unwrap();
    let mapping = Mapping::to_write(&updater(&path(0)), 8 * PAGE);
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, path(0), WatchFlags::OPEN).unwrap();
    for (value, place) in [(7, 0), (8, 5 * PAGE)] {
        mapping.store(place, value);
        File::open(path(1)).unwrap().sync_all().unwrap();
        assert_eq!(fs::read(path(2)).unwrap()[place], value as u8);
    }
    assert_eq!(rustix::io::read(&watcher, &mut [0; 256]), Err(rustix::io::Errno::AGAIN));
}

#[test]
fn saving_one_store_of_a_closed_file_leaves_the_holes_that_were_only_read() {
    const LEN: usize = 16 << 20;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    File::create(path(0)).unwrap().set_len(LEN as u64).unwrap();
    let mapping = Mapping::to_write(&updater(&path(0)), LEN);
    assert!((0..LEN).step_by(PAGE).all(|place| mapping.load(place) == 0));
    mapping.store(0, 7);
    File::open(path(1)).unwrap().sync_all().unwrap();
    assert_eq!(word_at(&path(2), 0), 7);
    drop(mapping);
    let taken = fs::metadata(path(2)).unwrap().blocks() * 512;
    assert!(taken < LEN as u64 / 4, "{taken} bytes");
}

#[test]
fn saving_the_stores_of_a_closed_file_takes_no_commit_for_each_page() {
    const PAGES: usize = 4096;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), vec![1; PAGES * PAGE]).unwrap();
    let mapping = Mapping::to_write(&updater(&path(0)), PAGES * PAGE);
    (0..PAGES * PAGE).step_by(8).for_each(|place| mapping.store(place, u64::MAX));
    let save = || File::open(path(1)).unwrap().sync_all().unwrap();
    let requests = rise_of(&cluster, SHARD_REQUESTS, save);
    assert!(fs::read(path(2)).unwrap() == vec![0xff; PAGES * PAGE]);
    assert!(requests < PAGES as u64 / 4, "{requests} requests");
}

#[test]
fn another_nodes_write_takes_a_stored_page_without_breaking_its_programs_lease() {
    assert!(!save_under_a_lease(|_, elsewhere| writer(elsewhere).write_all_at(b"x", 8).unwrap()));
}

#[test]
fn a_write_back_leaves_the_writes_and_holes_around_its_stores() {
    const LEN: usize = 4 * PAGE;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0xff; LEN]).unwrap();
    let (file, other) = (updater(&path(0)), writer(&path(1)));
    let mapping = Mapping::to_write(&file, LEN);
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        // So many runs of bytes that they are laid over the file's own.
        scope.spawn(|| {
            for value in (0..).take_while(|_| !is_done.load(SeqCst)) {
                (0..LEN).step_by(32).for_each(|offset| mapping.store(offset, value));
                mapping.sync();
            }
        });
        let undone = (1..300_u64).find(|round| {
            let (file, offset) = ([&file, &other][*round as usize % 2], *round * 32 + 8);
            let value = if round % 3 == 0 { 0 } else { *round };
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            match value {
                0 => rustix::fs::fallocate(file, punch, offset, 8).unwrap(),
                _ => file.write_all_at(&value.to_le_bytes(), offset).unwrap(),
            }
            file.sync_data().unwrap();
            mapping.sync();
            word_at(&path(2), offset as usize) != value
        });
        is_done.store(true, SeqCst);
        assert_eq!(undone, None);
    });
}

#[test]
fn a_dirty_page_does_not_undo_another_nodes_truncation() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [1; 2 * PAGE]).unwrap();
    let file = updater(&path(0));
    let mapping = Mapping::to_write(&file, 2 * PAGE);
    [0, PAGE].into_iter().for_each(|offset| mapping.store(offset, 7));
    writer(&path(1)).set_len(8).unwrap();
    mapping.sync();
    assert_eq!(fs::read(path(2)).unwrap(), 7_u64.to_le_bytes());
}

#[test]
fn stores_are_saved_through_a_reload() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; PAGE]).unwrap();
    let file = updater(&path(0));
    let mapping = Mapping::to_write(&file, PAGE);
    thread::scope(|scope| {
        let reloads = scope.spawn(|| (0..2).for_each(|_| _ = cluster.dev("reload", &["0"])));
        while !reloads.is_finished() {
            mapping.store(0, mapping.load(0) + 1);
            mapping.store(8, mapping.load(8) + 1);
            thread::sleep(Duration::from_micros(100));
        }
    });
    let count = mapping.load(0);
    mapping.sync();
    assert_eq!([0, 8].map(|offset| word_at(&path(1), offset)), [count; 2]);
}

#[test]
fn two_nodes_with_dirty_pages_do_not_wait_for_each_other_to_be_revoked() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    let mut took: Vec<_> = (1..=5)
        .map(|round| {
            let path = |node| path(node).with_extension(round.to_string());
            fs::write(path(2), [0; 2 * PAGE]).unwrap();
            let mappings = [0, 1].map(|node| Mapping::to_write(&updater(&path(node)), 2 * PAGE));
            (0..2).for_each(|node| mappings[node].store(node * PAGE, round));
            let began = std::time::Instant::now();
            mappings.iter().for_each(Mapping::sync);
            assert_eq!([0, PAGE].map(|offset| word_at(&path(2), offset)), [round; 2]);
            began.elapsed()
        })
        .collect();
    // A recall is given three seconds. A busy machine may be slow, but not most of the time.
    took.sort();
    assert!(took[2] < Duration::from_secs(3), "{took:?}");
}

/// Copies a file into a mapping of another with `read`, while `meddle` is called over and over.
fn read_into_a_mapping(
    read: impl Fn(&File, &mut [u8], u64) -> rustix::io::Result<usize> + Sync,
    meddle: impl Fn(&File, &File) + Sync,
) {
    read_into_a_mapping_from(0, read, meddle);
}

fn read_into_a_mapping_from(
    source_node: usize,
    read: impl Fn(&File, &mut [u8], u64) -> rustix::io::Result<usize> + Sync,
    meddle: impl Fn(&File, &File) + Sync,
) {
    const MEDDLINGS: usize = 30;
    const PIECE: usize = 1 << 20;
    const LEN: usize = 16 * PIECE;
    // Other tests' children must not get the file. Their `close` or exit would write its pages back,
    // which is the subject of a test of its own.
    // SAFETY: it closes only this thread's own copies, and the thread has used none of them.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    let cluster = Cluster::up();
    let bytes: Vec<_> = (0..LEN).map(|offset| (offset % 251) as u8 + 1).collect();
    fs::write(cluster.mount(0).join("source"), &bytes).unwrap();
    let source = updater(&cluster.mount(source_node).join("source"));
    for round in 0..5 {
        let path = |node| cluster.mount(node).join(round.to_string());
        File::create(path(0)).unwrap().set_len((LEN + PAGE) as u64).unwrap();
        let (target, elsewhere) = (updater(&path(0)), updater(&path(1)));
        let mapping = Mapping::to_write(&target, LEN);
        // SAFETY: it changes nothing in this process.
        unsafe { libc::madvise(mapping.address as _, LEN, libc::MADV_DONTFORK) };
        let copy = || {
            let mut offset = 0;
            while offset < LEN {
                let (start, len) = ((mapping.address + offset) as *mut u8, LEN - offset);
                // SAFETY: the piece is within the mapping, and nothing else refers to it.
                let piece = unsafe { std::slice::from_raw_parts_mut(start, len.min(2 * PIECE)) };
                offset += retry_on_intr(|| read(&source, piece, offset as u64)).unwrap();
                (offset / PIECE).is_multiple_of(4).then(|| mapping.sync());
            }
        };
        thread::scope(|scope| {
            let copier = scope.spawn(copy);
            for _ in (0..MEDDLINGS).take_while(|_| !copier.is_finished()) {
                meddle(&target, &elsewhere);
                thread::sleep(Duration::from_millis(3));
            }
        });
        mapping.sync();
        assert!(fs::read(path(2)).unwrap()[..LEN] == bytes, "round {round}");
    }
}

fn read_vector(file: &File, buffer: &mut [u8], offset: u64) -> rustix::io::Result<usize> {
    preadv(file, &mut [io::IoSliceMut::new(buffer)], offset)
}

/// One read through Linux AIO.
fn read_submitted(
    context: usize,
    file: &File,
    buffer: &mut [u8],
    offset: u64,
) -> rustix::io::Result<usize> {
    let (kind, place) = ((file.as_raw_fd() as u64) << 32, buffer.as_mut_ptr() as u64);
    // `struct iocb` and `struct io_event`, on a little-endian machine.
    let (block, mut event) = ([0, 0, kind, place, buffer.len() as u64, offset, 0, 0], [0i64; 4]);
    // SAFETY: the kernel is done with the buffer once it has given the event.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1usize, &block.as_ptr()), 1);
        let event = event.as_mut_ptr();
        assert_eq!(
            libc::syscall(libc::SYS_io_getevents, context, 1usize, 1usize, event, 0usize),
            1
        );
    }
    usize::try_from(event[2]).map_err(|_| rustix::io::Errno::from_raw_os_error(-event[2] as i32))
}

fn write_footer(_: &File, elsewhere: &File) {
    elsewhere.write_all_at(b"footer", 16 << 20).unwrap();
    elsewhere.sync_data().unwrap();
}

#[test]
fn a_read_into_a_mapping_outlasts_looks_at_the_file() {
    read_into_a_mapping(read_vector, |here, elsewhere| {
        here.metadata().unwrap();
        elsewhere.read_at(&mut [0], 0).unwrap();
    });
}

#[test]
fn a_read_into_a_mapping_outlasts_another_nodes_write_to_other_bytes() {
    read_into_a_mapping(|file, buffer, offset| pread(file, buffer, offset), write_footer);
}

/// Each `close` has the kernel write the file's pages back, pinned or not.
#[test]
fn a_read_into_a_mapping_outlasts_a_write_while_a_thread_keeps_closing_the_file() {
    read_into_a_mapping(read_vector, |here, elsewhere| {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    drop(here.try_clone());
                }
            });
            thread::sleep(Duration::from_millis(10));
            write_footer(here, elsewhere);
            is_over.store(true, SeqCst);
        });
    });
}

#[test]
fn a_vectored_read_into_a_mapping_outlasts_another_nodes_write() {
    read_into_a_mapping(read_vector, write_footer);
}

#[test]
fn an_asynchronous_read_into_a_mapping_outlasts_another_nodes_write() {
    let mut context = 0usize;
    // SAFETY: it only sets the number.
    assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 1usize, &raw mut context) }, 0);
    read_into_a_mapping(
        |file, buffer, offset| read_submitted(context, file, buffer, offset),
        write_footer,
    );
}

/// The source's mount is another file system, to the kernel.
#[test]
fn a_read_from_another_file_system_into_a_mapping_outlasts_another_nodes_write() {
    read_into_a_mapping_from(3, |file, buffer, offset| pread(file, buffer, offset), write_footer);
}

#[test]
fn a_slow_read_whose_page_another_thread_maps_again_outlasts_another_nodes_write() {
    let cluster = Cluster::up();
    let path = |node, name: &str| cluster.mount(node).join(name);
    ["source", "target"].iter().for_each(|name| fs::write(path(0, name), [1; PAGE]).unwrap());
    let (source, target) = (updater(&path(0, "source")), updater(&path(0, "target")));
    let mapping = Mapping::to_write(&target, PAGE);
    mapping.store(0, 0);
    // The read waits for the node that has buffered this.
    let holder = writer(&path(4, "source"));
    holder.write_all_at(&[1; PAGE], 0).unwrap();
    signal(cluster.pid(4), libc::SIGSTOP);
    thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: it is within the mapping, and the other thread loads from beyond it.
            let buffer = unsafe { std::slice::from_raw_parts_mut(mapping.address as *mut u8, 8) };
            retry_on_intr(|| pread(&source, &mut *buffer, 0)).unwrap();
        });
        thread::sleep(Duration::from_millis(200));
        // This purges the page.
        target.write_all_at(&[1], 16).unwrap();
        mapping.load(16);
        signal(cluster.pid(4), libc::SIGCONT);
    });
    mapping.sync();
    assert_eq!(word_at(&path(2, "target"), 0), u64::from_le_bytes([1; 8]));
}

#[test]
fn the_time_of_a_mapped_file_moves_with_its_stores() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; PAGE]).unwrap();
    let file = updater(&path(0));
    let mapping = Mapping::to_write(&file, PAGE);
    for value in 1..4 {
        mapping.store(0, value);
        mapping.sync();
        let [here, there] =
            [0, 1].map(|node| fs::metadata(path(node)).unwrap().modified().unwrap());
        assert_eq!(here, there);
    }
}

/// One node changes a word. Then another, whose page has `old`, stores a word with the same lower half.
fn store_half_the_same(change: impl Fn(&File, &Mapping, u64)) {
    let [old, between, new] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("word");
    fs::write(path(0), old.to_le_bytes()).unwrap();
    let files = [0, 1].map(|node| updater(&path(node)));
    let [here, there] = [0, 1].map(|node| Mapping::to_write(&files[node], 8));
    assert_eq!(here.load(0), old);
    change(&files[1], &there, between);
    here.store(0, new);
    there.sync();
    here.sync();
    assert!([between, new].contains(&word_at(&path(2), 0)));
}

#[test]
fn a_store_after_another_nodes_unsynced_write_is_saved_whole() {
    store_half_the_same(|file, _, word| file.write_all_at(&word.to_le_bytes(), 0).unwrap());
}

#[test]
fn two_nodes_unsynced_stores_to_one_word_are_not_mixed() {
    store_half_the_same(|_, mapping, word| mapping.store(0, word));
}

/// A whole word is stored while another node writes it. Half of the store changes nothing in the old page.
#[test]
fn a_store_that_races_another_nodes_write_is_not_mixed_with_it() {
    let [old, written, stored] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    for round in 0..60 {
        let path = |node| cluster.mount(node).join(round.to_string());
        fs::write(path(2), old.to_le_bytes()).unwrap();
        let (file, other) = (updater(&path(0)), writer(&path(1)));
        let mapping = Mapping::to_write(&file, 8);
        thread::scope(|scope| {
            scope.spawn(|| other.write_all_at(&written.to_le_bytes(), 0).unwrap());
            thread::sleep(Duration::from_micros(round % 10 * 100));
            mapping.store(0, stored);
        });
        other.sync_data().unwrap();
        mapping.sync();
        let word = word_at(&path(2), 0);
        assert!([written, stored].contains(&word), "round {round}: {word:x}");
    }
}

/// The new leader has to hear who has the pages, also from a process that has only inherited them.
#[test]
fn stores_on_either_side_of_a_reload_of_every_node_are_not_mixed() {
    let [old, first, second] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("word");
    fs::write(path(0), old.to_le_bytes()).unwrap();
    let [here, there] = [0, 1].map(|node| Mapping::to_write(&updater(&path(node)), 8));
    assert_eq!(here.load(0), old);
    (0..5).for_each(|node| _ = cluster.dev("reload", &[&node.to_string()]));
    assert_eq!(here.load(0), old);
    there.store(0, first);
    here.store(0, second);
    there.sync();
    here.sync();
    assert_eq!(word_at(&path(2), 0), second);
}

/// The claimant's node leads the file's shard, so the next leader knows of the claim only from the log.
#[test]
fn stores_are_not_mixed_after_a_claimant_has_slept_through_a_change_of_leader() {
    let [old, first, second] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    let status = cluster.status();
    let leads_root =
        |node: &usize| status["nodes"][node]["shards_led"].as_array().unwrap().contains(&0.into());
    let sleeper = (0..5).find(leads_root).unwrap_or(0);
    let path = |node| cluster.mount((sleeper + node) % 5).join("word");
    fs::write(path(2), old.to_le_bytes()).unwrap();
    let [here, there] = [0, 1].map(|node| Mapping::to_write(&updater(&path(node)), 8));
    assert_eq!(here.load(0), old);
    signal(cluster.pid(sleeper), libc::SIGSTOP);
    thread::scope(|scope| {
        // This waits for the sleeper, which wakes well within its lease.
        scope.spawn(|| there.load(0));
        thread::sleep(Duration::from_secs(5));
        signal(cluster.pid(sleeper), libc::SIGCONT);
    });
    // The shard goes back to its former leader, if that is to happen soon.
    thread::sleep(Duration::from_secs(3));
    there.store(0, first);
    here.store(0, second);
    here.sync();
    there.sync();
    assert_eq!(word_at(&path(2), 0), second);
}

/// The kernel writes no page back during a truncation, so the other node has to wait for its end.
#[test]
fn a_store_that_a_waiting_truncation_holds_back_is_not_mixed() {
    let [old, written, stored] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    for stopped in [3, 4] {
        let path = |node| cluster.mount(node).join(stopped.to_string());
        fs::write(path(0), old.to_le_bytes()).unwrap();
        let (_watcher, other) = (File::open(path(stopped)).unwrap(), writer(&path(1)));
        let mapping = Mapping::to_write(&updater(&path(0)), 8);
        other.set_len(9).unwrap();
        other.sync_all().unwrap();
        mapping.store(0, stored);
        signal(cluster.pid(stopped), libc::SIGSTOP);
        thread::scope(|scope| {
            scope.spawn(|| truncate(&path(0), 16).unwrap());
            while other.metadata().unwrap().len() < 16 {
                thread::sleep(Duration::from_millis(1));
            }
            other.write_all_at(&written.to_le_bytes(), 0).unwrap();
        });
        signal(cluster.pid(stopped), libc::SIGCONT);
        mapping.sync();
        assert!([written, stored].contains(&word_at(&path(2), 0)));
    }
}

/// Another node writes a word that has an unsaved store on a node which is stopped, for that long or
/// until the write has been saved. Gives whether `msync` succeeded afterwards.
fn write_over_a_sleepers_store(pause: Option<Duration>, leads: bool) -> bool {
    let [old, written, stored] = [*b"AAAAAAAA", *b"bbbbbbbb", *b"AAAAZZZZ"].map(u64::from_le_bytes);
    let cluster = Cluster::up();
    let status = cluster.status();
    let leads_root =
        |node: &usize| status["nodes"][node]["shards_led"].as_array().unwrap().contains(&0.into());
    let sleeper = (0..5).find(|node| leads_root(node) == leads).unwrap_or(0);
    let path = |node| cluster.mount((sleeper + node) % 5).join("word");
    fs::write(path(2), old.to_le_bytes()).unwrap();
    let (file, other) = (updater(&path(0)), writer(&path(1)));
    let mapping = Mapping::to_write(&file, 8);
    thread::sleep(Duration::from_secs(1));
    mapping.store(0, stored);
    signal(cluster.pid(sleeper), libc::SIGSTOP);
    let saved = thread::scope(|scope| {
        if let Some(pause) = pause {
            let pid = cluster.pid(sleeper);
            scope.spawn(move || (thread::sleep(pause), signal(pid, libc::SIGCONT)));
        }
        other.write_all_at(&written.to_le_bytes(), 0).and_then(|()| other.sync_data())
    });
    signal(cluster.pid(sleeper), libc::SIGCONT);
    saved.unwrap();
    // SAFETY: it is the whole of the mapping.
    let is_synced = unsafe { libc::msync(mapping.address as _, 8, libc::MS_SYNC) } == 0;
    assert_eq!(word_at(&path(2), 0), written);
    is_synced
}

#[test]
fn a_store_on_a_node_that_is_out_of_touch_is_not_mixed() {
    for leads in [false, true] {
        assert!(write_over_a_sleepers_store(Some(Duration::from_secs(5)), leads));
    }
}

#[test]
fn a_store_that_outlasts_its_lease_is_refused() {
    for leads in [false, true] {
        assert!(!write_over_a_sleepers_store(None, leads));
    }
}

/// One instruction needs both pages at once, and each node keeps taking them from the other.
#[test]
fn stores_that_straddle_two_pages_get_their_turn() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    fs::write(path(0), [0; 4 * PAGE]).unwrap();
    let (finished, offset) = (AtomicUsize::new(0), |node: usize| (2 * node + 1) * PAGE - 4);
    let work = |node| {
        let mapping = Mapping::to_write(&updater(&path(node)), 4 * PAGE);
        // SAFETY: it only turns read-ahead off.
        unsafe { libc::madvise(mapping.address as *mut _, 4 * PAGE, libc::MADV_RANDOM) };
        for round in (1..).take_while(|_| finished.load(SeqCst) < 2) {
            let word = (mapping.address + offset(node)) as *mut u64;
            // SAFETY: it is within the mapping, and no other thread uses it.
            unsafe { word.write_unaligned(u64::from_le_bytes([round.min(20) as u8; 8])) };
            mapping.sync();
            finished.fetch_add(usize::from(round == 20), SeqCst);
        }
    };
    thread::scope(|scope| (0..2).for_each(|node| _ = scope.spawn(move || work(node))));
    let saved = fs::read(path(2)).unwrap();
    (0..2).for_each(|node| assert_eq!(saved[offset(node)..][..8], [20; 8]));
}

/// Each fault that comes during a yield can stop a purge, and with it one of the daemon's threads.
#[test]
fn hundreds_of_threads_that_fault_during_a_yield_do_not_hang_it() {
    const THREADS: usize = 200;
    const DIRTY: usize = 2048;
    const LEN: usize = (DIRTY + THREADS) * PAGE;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    File::create(path(0)).unwrap().set_len(LEN as u64).unwrap();
    let [here, there] = [0, 1].map(|node| Mapping::to_write(&updater(&path(node)), LEN));
    (0..DIRTY).for_each(|page| here.store(page * PAGE, 1));
    // SAFETY: it only turns read-ahead off.
    unsafe { libc::madvise(here.address as *mut _, LEN, libc::MADV_RANDOM) };
    thread::scope(|scope| {
        scope.spawn(|| there.store(8, 2));
        for page in DIRTY..DIRTY + THREADS {
            let here = &here;
            scope.spawn(move || {
                thread::sleep(Duration::from_millis(2) * (page - DIRTY) as u32);
                here.store(page * PAGE, 1);
            });
        }
    });
    here.sync();
    there.sync();
    let saved = fs::read(path(2)).unwrap();
    assert!(saved.chunks(PAGE).all(|page| page[0] == 1) && saved[8] == 2);
}

/// The other node waits meanwhile, and a commit takes milliseconds.
#[test]
fn a_yield_of_many_pages_makes_no_commit_for_each() {
    const PAGES: usize = 2048;
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("table");
    File::create(path(0)).unwrap().set_len((PAGES * PAGE) as u64).unwrap();
    let [here, there] = [0, 1].map(|node| Mapping::to_write(&updater(&path(node)), PAGES * PAGE));
    let requests = || -> usize {
        let metrics = http_get(&cluster.web_address(0), "/metrics");
        let count =
            metrics.lines().find_map(|it| it.strip_prefix("baton_mount_shard_requests_total"));
        count.unwrap().trim().parse().unwrap()
    };
    (0..PAGES).for_each(|page| here.store(page * PAGE, 1));
    let before = requests();
    assert_eq!(there.load(0), 1);
    let made = requests() - before;
    assert!(made < PAGES / 2, "{made} requests");
    assert!(fs::read(path(2)).unwrap().chunks(PAGE).all(|page| page[0] == 1));
}

#[test]
fn a_store_after_another_nodes_unsynced_hole_is_saved_whole() {
    store_half_the_same(|file, _, _| {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(file, punch, 0, 8).unwrap();
    });
}

/// The storing node may have been shown only the first size. If that were 0, the store would raise `SIGBUS`.
#[test]
fn a_store_after_another_nodes_unsynced_truncation_is_saved_whole() {
    store_half_the_same(|file, _, _| [1, 8].iter().for_each(|len| file.set_len(*len).unwrap()));
}

/// Each node writes its own records, and keeps storing into its own word of the header.
fn write_records_below_a_header(rounds: usize, prepare: impl Fn(&File, u64, u64) + Sync) {
    const NODES: usize = 3;
    const HEADER: usize = 64;
    const RECORD: [u8; 16] = [b'x'; 16];
    const RECORDS: usize = 240;
    let cluster = Cluster::up();
    for round in 0..rounds {
        let path = |node| cluster.mount(node).join(round.to_string());
        fs::write(path(0), [1; HEADER]).unwrap();
        let work = |node: usize| {
            let file = updater(&path(node));
            let mapping = Mapping::to_write(&file, PAGE);
            thread::scope(|scope| {
                let writing = scope.spawn(|| {
                    for record in (node..RECORDS).step_by(NODES) {
                        let offset = (HEADER + record * RECORD.len()) as u64;
                        prepare(&file, offset, RECORD.len() as u64);
                        file.write_all_at(&RECORD, offset).unwrap();
                    }
                });
                for count in (0..).take_while(|_| !writing.is_finished()) {
                    mapping.store(node * 8, count);
                    thread::sleep(Duration::from_micros(200));
                }
            });
            file.sync_all().unwrap();
        };
        thread::scope(|scope| (0..NODES).for_each(|node| _ = scope.spawn(move || work(node))));
        let saved = fs::read(path(NODES)).unwrap();
        let whole = saved[HEADER..].chunks(RECORD.len()).filter(|it| *it == RECORD).count();
        assert_eq!(whole, RECORDS, "round {round}");
    }
}

#[test]
fn records_outlast_fallocates_while_their_page_is_stored_into() {
    write_records_below_a_header(3, |file, offset, len| {
        rustix::fs::fallocate(file, FallocateFlags::empty(), offset, len).unwrap()
    });
}

/// A round takes seconds, so on a busy machine all thirty would outlast one cluster's lifetime.
#[test]
fn records_outlast_writes_that_lengthen_the_file_while_their_page_is_stored_into() {
    let ten_rounds = || write_records_below_a_header(10, |_, _, _| {});
    thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(ten_rounds)));
}

/// Each write lengthens the file, while a thread keeps reading its last page in and dirtying it.
#[test]
fn zeros_that_are_stored_over_a_write_that_has_just_lengthened_the_file_are_saved() {
    const WORDS: usize = 60;
    let cluster = Cluster::up();
    for round in 0..6 {
        let path = |node| cluster.mount(node).join(round.to_string());
        fs::write(path(0), [1; 8]).unwrap();
        let (file, writers) = (updater(&path(0)), [0, 1].map(|node| writer(&path(node))));
        let mapping = Mapping::to_write(&file, PAGE);
        mapping.load(0);
        thread::scope(|scope| {
            let erasing = scope.spawn(|| {
                for word in 1..=WORDS {
                    let (writer, offset) = (&writers[word % 2], word as u64 * 8);
                    if word % 3 == 0 {
                        rustix::fs::fallocate(&file, FallocateFlags::empty(), offset, 4).unwrap();
                    }
                    writer.write_all_at(&[0xff; 8], offset).unwrap();
                    assert_eq!(mapping.load(word * 8), u64::MAX, "round {round}, word {word}");
                    mapping.store(word * 8, 0);
                }
            });
            for count in (0..).take_while(|_| !erasing.is_finished()) {
                mapping.store(0, count);
                thread::sleep(Duration::from_micros(20));
            }
        });
        file.sync_all().unwrap();
        assert_eq!(fs::read(path(2)).unwrap()[8..], [0; WORDS * 8], "round {round}");
    }
}

#[test]
fn zeros_that_are_stored_just_after_lengthening_a_file_are_saved() {
    let cluster = Cluster::up();
    for round in 0..200 {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&here, [1; 96]).unwrap();
        let file = updater(&here);
        let mapping = Mapping::to_write(&file, PAGE);
        match round % 2 {
            0 => file.set_len(200).unwrap(),
            _ => rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 200).unwrap(),
        }
        if round % 4 < 2 {
            mapping.store(152, u64::MAX);
            mapping.sync();
        } else {
            file.write_all_at(&[0xff; 8], 152).unwrap();
        }
        mapping.store(152, 0);
        file.sync_all().unwrap();
        assert_eq!(fs::read(&there).unwrap()[152..160], [0; 8], "round {round}");
    }
}

/// An open bug: Linux tries the read again for ever.
#[test]
fn populating_a_mapping_through_a_failed_descriptor_returns() {
    let cluster = Cluster::up();
    fs::write(cluster.mount(1).join("table"), [1; PAGE]).unwrap();
    let file = updater(&cluster.mount(4).join("table"));
    file.lock().unwrap();
    file.write_all_at(b"lost", 0).unwrap();
    signal(cluster.pid(4), libc::SIGKILL);
    within(PATIENT, || file.read_at(&mut [0], 0).err());
    let mapping = Mapping::to_read(&file, PAGE);
    // Only a signal ends that loop, so it needs a process of its own.
    // SAFETY: the child makes only system calls.
    let status = unsafe {
        let (child, mut status) = (libc::fork(), 0);
        if child == 0 {
            libc::alarm(2);
            libc::mlock(mapping.word(0).cast(), PAGE);
            libc::_exit(0);
        }
        libc::waitpid(child, &mut status, 0);
        status
    };
    assert_eq!(status, 0, "the call had to be killed");
}

/// An open bug: the daemon dates a store when it hears of it, which is at its write-back.
#[test]
fn saving_a_store_leaves_the_time_that_its_node_has_shown() {
    let cluster = Cluster::up();
    let path = cluster.mount(0).join("output");
    fs::write(&path, [0; PAGE]).unwrap();
    let file = updater(&path);
    let (mapping, modified) =
        (Mapping::to_write(&file, PAGE), || file.metadata().unwrap().modified().unwrap());
    mapping.store(0, 1);
    let shown = modified();
    mapping.sync();
    assert_eq!(modified(), shown);
}

#[test]
fn saving_a_store_leaves_a_time_that_another_node_has_set_since() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("output"));
    fs::write(&here, [0; PAGE]).unwrap();
    let file = updater(&here);
    let mapping = Mapping::to_write(&file, PAGE);
    mapping.store(0, 1);
    File::open(&there).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    mapping.sync();
    assert_eq!(fs::metadata(&there).unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    assert_eq!(fs::read(&there).unwrap()[0], 1);
}
