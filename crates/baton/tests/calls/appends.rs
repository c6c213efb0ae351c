//! One call appends one whole record, whatever its flags, size or number of pieces.

use std::{
    fs::{self, File},
    io::{self, IoSlice, Seek, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    sync::Barrier,
    thread,
    time::Duration,
};

use baton_wire::timing::WINDOW;
use rustix::{
    fs::{MemfdFlags, OFlags, memfd_create},
    io::ReadWriteFlags,
};

use crate::{
    Blind, Cluster, aio_write, appender,
    common::{SHARD_REQUESTS, rise_of, signals::signal, within, write_once},
    rings::Ring,
    save,
};

const RECORDS: usize = 8;
const LARGE: usize = 5 << 19;

fn pwritev2(file: &File, buffers: &[IoSlice], flags: i32) -> io::Result<usize> {
    let (fd, count) = (file.as_raw_fd(), buffers.len() as i32);
    // SAFETY: an `IoSlice` is an `iovec`.
    let written = unsafe { libc::pwritev2(fd, buffers.as_ptr().cast(), count, 0, flags) };
    usize::try_from(written).map_err(|_| io::Error::last_os_error())
}

fn in_pieces(record: &[u8]) -> Vec<IoSlice<'_>> {
    record.chunks(10).map(IoSlice::new).collect()
}

/// Two nodes append records of this length at once, through descriptors that have these flags.
/// None may fail, be lost or be torn.
fn race(
    cluster: &Cluster,
    (name, len, flags): (&str, usize, i32),
    append: impl Fn(&File, &[u8]) -> io::Result<usize> + Sync,
) {
    fs::write(cluster.mount(0).join(name), "").unwrap();
    let open = |node| {
        let path = cluster.mount(node).join(name);
        File::options().write(true).custom_flags(flags).open(path).unwrap()
    };
    let (start, append) = (&Barrier::new(2), &append);
    thread::scope(|scope| {
        for (letter, file) in [(b'a', open(1)), (b'b', open(2))] {
            scope.spawn(move || {
                let record = vec![letter; len];
                start.wait();
                for _ in 0..RECORDS {
                    assert_eq!(append(&file, &record).unwrap(), len, "{name}");
                }
                file.sync_all().unwrap();
            });
        }
    });
    let log = fs::read(cluster.mount(0).join(name)).unwrap();
    let whole = |letter| log.chunks(len).filter(|it| *it == vec![letter; len]).count();
    assert_eq!(
        [whole(b'a'), whole(b'b'), log.len()],
        [RECORDS, RECORDS, 2 * RECORDS * len],
        "{name}"
    );
}

fn race_with_large_records(cluster: &Cluster) {
    const APPEND: i32 = libc::O_APPEND;
    race(cluster, ("large", LARGE, APPEND), |mut file, record| file.write(record));
    race(cluster, ("even", 2 << 20, APPEND), |mut file, record| file.write(record));
    race(cluster, ("synced", LARGE, APPEND | libc::O_DSYNC), |mut file, record| file.write(record));
    race(cluster, ("pieces", 6000, APPEND), |mut file, it| file.write_vectored(&in_pieces(it)));
    race(cluster, ("aio", LARGE, APPEND), |file, record| aio_write(file, record, 0, 0));
}

#[test]
fn records_that_the_kernel_cuts_up_stay_whole() {
    race_with_large_records(&Cluster::up());
}

#[test]
fn a_hidden_callers_records_stay_whole_though_the_kernel_cuts_them_up() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    race_with_large_records(&cluster);
}

/// How many bytes `sendfile` finds from this offset on. It goes by the kernel's size and pages.
fn sendable(file: &File, from: u64) -> u64 {
    let (sink, mut offset) = (memfd_create("sink", MemfdFlags::CLOEXEC).unwrap(), from);
    while rustix::fs::sendfile(&sink, file, Some(&mut offset), LARGE).unwrap() > 0 {}
    offset - from
}

/// No request shows that these calls have ended: each one's last piece is full, or in many buffers.
fn synchronous_appends_show_at_once(cluster: &Cluster) {
    let room = vec![b'a'; 3 << 20];
    let aligned = &room[room.as_ptr().align_offset(rustix::param::page_size())..];
    let whole = |len| vec![IoSlice::new(&aligned[..len])];
    let records =
        [whole(1 << 20), whole(2 << 20), in_pieces(&room[..2000]), in_pieces(&room[..5000])];
    for (name, record) in records.iter().enumerate() {
        let [here, there] = [1, 2].map(|node| cluster.mount(node).join(name.to_string()));
        save(&here, b"");
        let reader = File::open(there).unwrap();
        let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(here).unwrap();
        let len: u64 = record.iter().map(|buffer| buffer.len() as u64).sum();
        for round in 0..3 {
            assert_eq!(log.write_vectored(record).unwrap() as u64, len);
            assert_eq!(sendable(&reader, round * len), len, "record {name}, round {round}");
        }
    }
}

#[test]
fn a_synchronous_append_shows_elsewhere_once_it_returns_however_it_was_cut() {
    synchronous_appends_show_at_once(&Cluster::up());
}

#[test]
fn a_hidden_callers_synchronous_append_shows_elsewhere_once_it_returns() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    synchronous_appends_show_at_once(&cluster);
}

/// Runs the calls while node 0 keeps reading the file's pages, and so keeps asking for its token.
fn while_pages_are_read(cluster: &Cluster, name: &str, calls: impl FnOnce(&File) + Send) {
    save(&cluster.mount(0).join(name), b"");
    let reader = File::open(cluster.mount(0).join(name)).unwrap();
    thread::scope(|scope| {
        let calls = scope.spawn(|| calls(&reader));
        while !calls.is_finished() {
            sendable(&reader, 0);
        }
    });
}

#[test]
fn synchronous_records_stay_whole_while_a_refresh_waits_for_their_token() {
    const LEN: usize = 4000;
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let append = |node: usize| {
        let path = cluster.mount(node).join("log");
        let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(path).unwrap();
        for _ in 0..2 {
            assert_eq!(log.write_vectored(&in_pieces(&[node as u8; LEN])).unwrap(), LEN);
        }
    };
    while_pages_are_read(&cluster, "log", |_| {
        thread::scope(|scope| {
            scope.spawn(|| append(1));
            append(2);
        })
    });
    let log = fs::read(cluster.mount(0).join("log")).unwrap();
    assert_eq!(log.chunks(LEN).filter(|it| *it == [it[0]; LEN]).count(), 4);
}

/// Forty pieces, each of which waited a second.
#[test]
fn a_long_one_waits_for_such_a_refresh_only_once() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    while_pages_are_read(&cluster, "log", |_| {
        let path = cluster.mount(1).join("log");
        let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(path).unwrap();
        log.write_all(&vec![b'a'; 8 << 20]).unwrap();
        let began = std::time::Instant::now();
        log.write_all(&vec![b'a'; 40 << 20]).unwrap();
        assert!(began.elapsed() < Duration::from_secs(25), "{:?}", began.elapsed());
    });
}

/// The call keeps the token in case it has another piece, and a read there is waiting for that.
#[test]
fn a_hidden_synchronous_append_shows_at_once_where_pages_are_being_read() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    while_pages_are_read(&cluster, "log", |reader| {
        let path = cluster.mount(1).join("log");
        let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(path).unwrap();
        for round in 0..10 {
            log.write_all(&vec![b'a'; 2 << 20]).unwrap();
            assert_eq!(sendable(reader, round << 21), 2 << 20);
        }
    });
}

/// That node's size cannot rise while the knock that lowered it waits for such a read.
#[test]
fn a_hidden_synchronous_append_shows_at_once_after_a_truncation_where_pages_are_being_read() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    while_pages_are_read(&cluster, "log", |reader| {
        let path = cluster.mount(1).join("log");
        let cutter = File::options().write(true).open(&path).unwrap();
        let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(path).unwrap();
        let end = std::time::Instant::now() + Duration::from_secs(4);
        for round in (0..200).take_while(|_| std::time::Instant::now() < end) {
            cutter.set_len(100).unwrap();
            thread::sleep(Duration::from_micros(round * 10));
            assert_eq!(log.write_vectored(&in_pieces(&[b'a'; 2000])).unwrap(), 2000);
            assert_eq!(sendable(reader, 100), 2000, "round {round}");
        }
    });
}

#[test]
fn a_flag_of_one_call_appends_like_that_of_a_descriptor() {
    let cluster = Cluster::up();
    let whole = |file: &File, it: &[u8]| pwritev2(file, &[IoSlice::new(it)], libc::RWF_APPEND);
    race(&cluster, ("small", 7, 0), whole);
    race(&cluster, ("large", LARGE, 0), whole);
    race(&cluster, ("pieces", 6000, 0), |file, it| {
        pwritev2(file, &in_pieces(it), libc::RWF_APPEND)
    });
}

#[test]
fn a_call_can_decline_to_append() {
    let cluster = Cluster::up();
    let path = cluster.mount(1).join("f");
    save(&path, b"head\n");
    match pwritev2(&appender(&path), &[IoSlice::new(b"HEAD")], libc::RWF_NOAPPEND) {
        // Linux knows the flag from 6.9 on.
        Err(error) => assert_eq!(error.raw_os_error(), Some(libc::EOPNOTSUPP)),
        Ok(_) => assert_eq!(fs::read(&path).unwrap(), b"HEAD\n"),
    }
}

#[test]
fn a_hidden_flag_never_overwrites_a_record() {
    let cluster = Cluster::up();
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("f"));
    let file = File::create(&here).unwrap();
    // An append, or its close, would bring the new size here.
    let mut other = plain_writer(&there);
    other.write_all(b"theirs\n").unwrap();
    let append = || aio_write(&file, b"mine\n", 0, libc::RWF_APPEND);
    append().or_else(|_| append()).unwrap();
    assert_eq!(fs::read(&there).unwrap(), b"theirs\nmine\n");
}

/// An error would do as well.
fn decline_to_append(write: impl Fn(&File, &[u8], i32) -> io::Result<usize>) {
    let cluster = Cluster::up();
    let [mine, mut theirs] = [1, 2].map(|node| appender(&cluster.mount(node).join("f")));
    theirs.write_all(b"theirs\n").unwrap();
    if write(&mine, b"MINE", libc::RWF_NOAPPEND).is_ok() {
        assert_eq!(fs::read_to_string(cluster.mount(0).join("f")).unwrap(), "MINErs\n");
    }
}

#[test]
fn an_asynchronous_call_that_declines_to_append_lands_at_its_offset() {
    decline_to_append(|file, bytes, flags| aio_write(file, bytes, 0, flags));
}

/// This is the very request of an ordinary append.
#[test]
fn a_hidden_call_that_declines_to_append_lands_at_its_offset() {
    decline_to_append(|file, bytes, flags| Ring::holding(file)?.write(bytes, 0, flags));
}

#[test]
fn an_asynchronous_write_at_the_old_end_is_not_refused() {
    let cluster = Cluster::up();
    for (flags, expected) in [(0, "MINErs\n"), (libc::RWF_APPEND, "theirs\nMINE")] {
        let [here, there] = [1, 2].map(|node| cluster.mount(node).join(flags.to_string()));
        let (file, mut other) = (File::create(&here).unwrap(), plain_writer(&there));
        other.write_all(b"theirs\n").unwrap();
        aio_write(&file, b"MINE", 0, flags).unwrap();
        assert_eq!(fs::read_to_string(&there).unwrap(), expected);
    }
}

#[test]
fn a_rings_flag_never_overwrites_a_record() {
    let cluster = Cluster::up();
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("f"));
    let (file, mut other) = (File::create(&here).unwrap(), plain_writer(&there));
    let Ok(ring) = Ring::holding(&file) else { return };
    other.write_all(b"theirs\n").unwrap();
    let append = || ring.write(b"mine\n", 0, libc::RWF_APPEND);
    append().or_else(|_| append()).unwrap();
    assert_eq!(fs::read(&there).unwrap(), b"theirs\nmine\n");
}

#[test]
fn hidden_writes_are_not_refused_for_changes_from_before_the_open() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("f"));
    for _ in 0..4 {
        save(&there, &[0; 1000]);
        fs::metadata(&here).unwrap();
    }
    let file = File::options().write(true).open(&here).unwrap();
    (0..100).for_each(|at| assert_eq!(file.write_at(&[1; 500], at * 500).unwrap(), 500));
    file.sync_all().unwrap();
    assert!(fs::read(&there).unwrap() == [1; 50_000]);
}

#[test]
fn a_hidden_append_that_begins_during_a_lapse_need_not_be_made_again() {
    let cluster = Cluster::up();
    let blind = Blind::restart(&cluster, 1);
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", blind.0.id()));
    let daemon = children.unwrap().trim().parse().unwrap();
    let path = cluster.mount(1).join("f");
    let log = File::options().read(true).append(true).create(true).open(path).unwrap();
    signal(daemon, libc::SIGSTOP);
    thread::sleep(WINDOW + Duration::from_millis(500));
    let written = thread::scope(|scope| {
        let append = scope.spawn(|| (&log).write(b"new"));
        thread::sleep(Duration::from_millis(500));
        signal(daemon, libc::SIGCONT);
        append.join().unwrap()
    });
    assert_eq!(written.unwrap(), 3);
}

/// An open bug: the kernel adds the length to its own offset, and a `WRITE`'s reply has no other.
#[test]
fn appends_that_overlap_in_time_leave_different_positions() {
    let cluster = Cluster::up();
    let logs = [1, 2].map(|node| appender(&cluster.mount(node).join("f")));
    let append =
        |mut log: &File| write_once(log, b"x").and_then(|()| log.stream_position()).unwrap();
    let mut positions = thread::scope(|scope| {
        let run = |log| scope.spawn(move || Vec::from_iter((0..200).map(|_| append(log))));
        logs.each_ref().map(run).map(|it| it.join().unwrap()).concat()
    });
    positions.sort();
    assert!(positions.into_iter().eq(1..=400));
}

#[test]
fn an_append_just_after_overlapping_ones_gets_its_true_position() {
    let cluster = Cluster::up();
    let logs = [0, 1, 2].map(|node| appender(&cluster.mount(node).join("f")));
    let mut end = 0;
    for round in 0..120 {
        let (racers, start) = (&logs[..2 + round % 2], &Barrier::new(2 + round % 2));
        thread::scope(|scope| {
            for log in racers {
                scope.spawn(move || {
                    start.wait();
                    (0..2).for_each(|_| write_once(log, b"x").unwrap());
                });
            }
        });
        end += 2 * racers.len() as u64 + 1;
        let mut log = &logs[round % 3];
        write_once(log, b"y").unwrap();
        assert_eq!(log.stream_position().unwrap(), end, "round {round}");
    }
}

fn take_turns(open: fn(&Path) -> File, flags: i32) {
    let cluster = Cluster::up();
    let (mut logs, mut end) = (Vec::new(), 0);
    for node in 0..3 {
        logs.push(open(&cluster.mount(node).join("f")));
        // Long runs are buffered.
        for (mut log, _) in logs.iter().flat_map(|log| (0..30).map(move |it| (log, it))) {
            let (record, flags) =
                ([IoSlice::new(&[b'x'; 300])], ReadWriteFlags::from_bits_retain(flags as u32));
            assert_eq!(rustix::io::pwritev2(log, &record, u64::MAX, flags), Ok(300));
            end += 300;
            assert_eq!(log.stream_position().unwrap(), end);
        }
    }
}

fn plain_writer(path: &Path) -> File {
    File::options().write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn nodes_that_take_turns_at_a_log_get_true_positions_with_no_sync() {
    take_turns(appender, 0);
}

#[test]
fn nodes_that_take_turns_get_true_positions_if_they_set_the_flag_after_the_open() {
    let open = |path: &Path| {
        let log = plain_writer(path);
        rustix::fs::fcntl_setfl(&log, OFlags::APPEND).unwrap();
        log
    };
    take_turns(open, 0);
}

#[test]
fn nodes_that_take_turns_get_true_positions_if_each_call_has_the_flag() {
    take_turns(plain_writer, libc::RWF_APPEND);
}

#[test]
fn the_position_after_an_append_is_the_end_of_its_record() {
    let cluster = Cluster::up();
    let [mut mine, mut theirs] = [1, 2].map(|node| appender(&cluster.mount(node).join("f")));
    theirs.write_all(b"theirs\n").unwrap();
    write_once(&mine, b"mine\n").unwrap();
    let position = mine.stream_position().unwrap();
    assert_eq!(fs::read(cluster.mount(0).join("f")).unwrap(), b"theirs\nmine\n");
    assert_eq!(position, 12);
}

#[test]
fn a_node_that_only_appends_learns_each_new_end_without_asking_and_each_lower_one_too() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("log"));
    let (mut mine, mut fewest) = (appender(&here), u64::MAX);
    for _ in 0..20 {
        let mut position_after_append =
            || write_once(&mine, b"m").and_then(|()| mine.stream_position()).unwrap();
        appender(&there).set_len(1).unwrap();
        assert_eq!(position_after_append(), 2);
        save(&there, b"abc");
        fewest = fewest.min(rise_of(&cluster, SHARD_REQUESTS, || save(&there, b"def")));
        assert_eq!(position_after_append(), 9);
    }
    assert_eq!(fewest, 0);
}

/// Neither call may keep its target's token while it waits for the other's.
#[test]
fn large_appends_from_mappings_of_each_others_targets_are_whole() {
    Cluster::up().sh(r#"timeout --verbose 45 python3 -c 'import mmap, multiprocessing, os, time
SIZE = 3 << 20
def append(node, source, target, when):
    out = os.open(f"mnt/{node}/{target}", os.O_WRONLY | os.O_APPEND)
    record = mmap.mmap(os.open(f"mnt/{node}/{source}", os.O_RDWR), SIZE) if source else b"line"
    time.sleep(max(0, when - time.time()))
    count = os.write(out, record)
    os.close(out)
    assert count == len(record), f"{count} of {len(record)} bytes were appended"
with multiprocessing.get_context("fork").Pool(4) as pool:
    for a, b in "ab", "cd":
        for name in a, b:
            with open(f"mnt/2/{name}", "wb") as file: file.write(b"x" * SIZE)
        go = time.time() + 1
        pool.starmap(append, [(0, a, b, go), (1, b, a, go), (2, "", a, go + .5), (2, "", b, go + .5)], 1)
        for name in a, b:
            assert open(f"mnt/3/{name}", "rb").read().index(b"line") % SIZE == 0'"#);
}

#[test]
fn a_large_append_that_ends_early_leaves_just_what_it_counts() {
    Cluster::up().sh(r#"timeout --verbose 45 python3 -c 'import ctypes, mmap, os, resource
MIB = 1 << 20
out, log = os.open("mnt/0/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), b""
def append(buffers, record, least, most):
    global log
    count = os.writev(out, buffers)
    assert least <= count <= most, count
    log += record[:count]
    assert os.lseek(out, 0, os.SEEK_CUR) == len(log)
    assert open("mnt/1/log", "rb").read() == log
record = os.urandom(4 * MIB)
append([record[:7], record[7:MIB + 9], record[MIB + 9:]], record, 4 * MIB, 4 * MIB)
guarded = mmap.mmap(-1, 4 * MIB)
guarded[:] = record
guard = ctypes.byref(ctypes.c_char.from_buffer(guarded, 3 * MIB))
assert ctypes.CDLL(None).mprotect(guard, MIB, 0) == 0
append([guarded], record, MIB, 3 * MIB)
resource.setrlimit(resource.RLIMIT_FSIZE, (len(log) + 2 * MIB + 5, -1))
append([record], record, 2 * MIB + 5, 2 * MIB + 5)'"#);
}

#[test]
fn a_rings_write_at_the_old_end_is_not_refused() {
    let cluster = Cluster::up();
    for (flags, expected) in [(0, "MINErs\n"), (libc::RWF_APPEND, "theirs\nMINE")] {
        let [here, there] = [1, 2].map(|node| cluster.mount(node).join(flags.to_string()));
        let (file, mut other) = (File::create(&here).unwrap(), plain_writer(&there));
        let Ok(ring) = Ring::holding(&file) else { return };
        other.write_all(b"theirs\n").unwrap();
        ring.write(b"MINE", 0, flags).unwrap();
        assert_eq!(fs::read_to_string(&there).unwrap(), expected);
    }
}

#[test]
fn a_lone_append_finds_the_end_after_the_last_one_raced_a_truncation() {
    append_after_a_race(File::sync_all);
}

#[test]
fn an_append_finds_the_end_straight_after_one_that_raced_a_truncation() {
    append_after_a_race(|_| Ok(()));
}

fn append_after_a_race(between: fn(&File) -> std::io::Result<()>) {
    let cluster = Cluster::up();
    let [here, there] = [2, 1].map(|node| cluster.mount(node).join("log"));
    fs::write(&here, "").unwrap();
    let mut log = File::options().append(true).open(&here).unwrap();
    for round in 0..300 {
        log.write_all(&[b'x'; 5000]).and_then(|()| log.sync_all()).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| File::create(&there).unwrap().sync_all().unwrap());
            // Each round has the append meet another part of the truncation.
            thread::sleep(Duration::from_micros(round % 50 * 80));
            log.write_all(b"racing\n").unwrap();
        });
        between(&log).and_then(|()| log.write_all(b"alone\n")).unwrap();
        let position = log.stream_position().unwrap();
        log.sync_all().unwrap();
        assert_eq!(position, fs::metadata(&there).unwrap().len(), "a lone append's position");
    }
}

#[test]
fn another_node_knows_the_end_of_an_append_that_a_quota_has_cut_short() {
    let cluster = Cluster::up();
    cluster.sh("mkdir mnt/0/show; baton quota set mnt/0/show --bytes 1200K");
    let path = |node| cluster.mount(node).join("show/log");
    let [mut first, mut second] = [1, 2].map(|node| appender(&path(node)));
    let (record, mut short) = (vec![b'x'; 1_500_000], 0);
    for _ in 0..10 {
        File::create(path(0)).unwrap().sync_all().unwrap();
        // The quota gives its room back a little later.
        let count = within(Duration::from_secs(30), || first.write(&record).ok());
        if second.write_all(b"alone\n").is_ok() {
            assert_eq!(second.stream_position().unwrap(), count as u64 + 6);
            short += usize::from(count < record.len());
        }
    }
    assert!(short > 0, "no append was cut short");
}
