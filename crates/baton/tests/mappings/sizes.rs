//! Reads that hold pages locked while the file's size changes.

use std::{
    fs::{self, File},
    io::Write,
    num::NonZero,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::epoll,
    fs::{Advice, FallocateFlags},
    thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity},
    time::{
        ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
        timerfd_create, timerfd_settime,
    },
};

use crate::{
    Mapping, PATIENT,
    common::{Cluster, is_linux_before, within},
    finishes, sent, signal, truncate, updater, writer,
};

#[test]
fn read_ahead_through_a_handle_that_cannot_read_does_not_hang_the_mount() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    finishes(move || {
        for name in (0..10).map(|number| number.to_string()) {
            fs::write(there.join(&name), vec![1; 4 << 20]).unwrap();
            let file = writer(&here.join(&name));
            rustix::fs::fadvise(&file, 0, NonZero::new(2 << 20), Advice::WillNeed).unwrap();
            file.write_all_at(b"x", 3 << 20).unwrap();
        }
    });
}

/// One node reads a file through its page cache and changes it, while another truncates it.
fn resize_under_readers(change: fn(&File, u64)) {
    const LASTS: Duration = Duration::from_secs(8);
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, [1; 60_000]).unwrap();
    let (reader, near, far) = (File::open(&here).unwrap(), writer(&here), writer(&there));
    let read = |_| assert!(reader.read_at(&mut [0; 1 << 16], 0).unwrap() <= 60_000);
    read(0);
    let calls: [&(dyn Fn(u64) + Sync); 4] =
        [&read, &read, &|size| change(&near, size), &|size| far.set_len(16_001 - size).unwrap()];
    let end = Instant::now() + LASTS;
    thread::scope(|scope| {
        for call in calls {
            let rounds = (0..).take_while(move |_| Instant::now() < end);
            scope.spawn(move || rounds.for_each(|round: u64| call(1 + round * 7919 % 16_000)));
        }
    });
    // The kernel may hide the error, by reading again, but not before our patience has run out.
    assert!(!cluster.log(0).contains("cannot set the kernel's size"));
}

#[test]
fn a_file_that_is_read_and_written_while_another_node_truncates_it_does_not_stall() {
    resize_under_readers(|file, size| {
        file.write_all_at(&vec![2; size as usize], 0).unwrap();
        file.sync_data().unwrap();
    });
}

#[test]
fn a_file_that_is_read_while_two_nodes_truncate_it_does_not_stall() {
    resize_under_readers(|file, size| file.set_len(size).unwrap());
}

#[test]
fn sendfile_does_not_fail_while_two_nodes_rewrite_and_truncate_the_file() {
    let cluster = Cluster::up();
    let paths = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&paths[1], [1; 16_000]).unwrap();
    let (reader, null) = (File::open(&paths[0]).unwrap(), writer("/dev/null".as_ref()));
    let send = |_| _ = rustix::fs::sendfile(&null, &reader, Some(&mut 0), 1 << 14).unwrap();
    let rewrite = |node: usize, size| {
        let mut file = writer(&paths[node]);
        file.write_all(&vec![1; size as usize]).and_then(|()| file.set_len(size)).unwrap();
    };
    repeat(&[&send, &send, &|size| rewrite(0, size), &|size| rewrite(1, 1 + size / 4)]);
    assert!(!cluster.log(0).contains("truncated and written"));
}

/// Many of these appends take their offset from a size that has been cut already.
#[test]
fn no_reader_fails_while_its_node_appends_and_another_truncates() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, [1; 100]).unwrap();
    let (reader, far) = (File::open(&here).unwrap(), writer(&there));
    let appender = File::options().append(true).open(&here).unwrap();
    let read = |_| {
        let mut bytes = [0; 4096];
        let len = reader.read_at(&mut bytes, 0).unwrap();
        assert!(len >= 100 && !bytes[..len].contains(&0));
    };
    let append = |_| (&appender).write_all(&[1; 300]).unwrap();
    let cut = |_| far.set_len(100).unwrap();
    // An open bug: some of those have a writer wait for a page before it raises the size, and that page's read fails.
    if is_linux_before([7, 3]) {
        return repeat(&[&read, &append, &cut]);
    }
    let mapping = Mapping::to_read(&reader, 4096);
    let load = |_| assert_eq!(mapping.load(0), u64::from_ne_bytes([1; 8]));
    let send = |_| assert!(!sent(&reader, 0, 4096).unwrap().contains(&0));
    repeat(&[&read, &load, &send, &append, &cut]);
}

#[test]
fn a_file_that_is_read_and_lengthened_while_another_node_truncates_it_does_not_stall() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, [1; 60_000]).unwrap();
    let (reader, near, far) = (File::open(&here).unwrap(), writer(&here), writer(&there));
    // A read may fail in this race, but at once.
    let read = |size| _ = sent(&reader, size, 1 << 16);
    let allocate = |size| rustix::fs::fallocate(&near, FallocateFlags::empty(), 0, size).unwrap();
    let cut = |size| far.set_len(60_000 - size * 3).unwrap();
    repeat(&[&read, &read, &allocate, &cut]);
    assert!(!cluster.log(0).contains("cannot set the kernel's size"));
}

#[test]
fn a_truncation_saves_dirty_pages_while_another_node_wants_the_file() {
    let cluster = Cluster::up();
    fs::write(cluster.mount(0).join("file"), [0; 8192]).unwrap();
    let files = [0, 1].map(|node| updater(&cluster.mount(node).join("file")));
    let change = |node: usize, size| {
        let mapping = Mapping::to_write(&files[node], 4096);
        mapping.store(node * 8, size);
        files[node].set_len(8192 + size).unwrap();
        assert_eq!(mapping.load(node * 8), size);
    };
    repeat(&[&|size| change(0, size), &|size| change(1, size)]);
    assert!((0..5).all(|node| !cluster.log(node).contains("a write token")));
}

/// Makes each call again and again for some seconds, in a thread of its own, with varying sizes.
fn repeat(calls: &[&(dyn Fn(u64) + Sync)]) {
    let end = Instant::now() + Duration::from_secs(4);
    thread::scope(|scope| {
        for call in calls {
            let rounds = (0..).take_while(move |_| Instant::now() < end);
            scope.spawn(move || rounds.for_each(|round: u64| call(1 + round * 7919 % 16_000)));
        }
    });
}

#[test]
fn an_appender_that_gets_no_cpu_for_seconds_uncovers_no_zeros() {
    const STARVED_FOR: Duration = Duration::from_secs(3);
    const DAEMON_WAITS: Duration = Duration::from_secs(15);
    let cluster = Cluster::up();
    let (mut cpu, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    let chosen = sched_getcpu();
    cpu.set(chosen);
    if others.count() > 1 {
        others.unset(chosen);
    }
    sched_setaffinity(None, &others).unwrap();
    for round in 0..6 {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, [1; 9000]).unwrap();
        let reader = File::open(&here).unwrap();
        let mut appender = File::options().append(true).open(&here).unwrap();
        let began = Instant::now();
        let (is_done, fed_at) = (AtomicBool::new(false), began + STARVED_FOR);
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    sched_setaffinity(None, &cpu).unwrap();
                    while !is_done.load(SeqCst) && Instant::now() < fed_at {
                        std::hint::spin_loop();
                    }
                });
            }
            scope.spawn(|| {
                sched_setaffinity(None, &cpu).unwrap();
                // SAFETY: it changes only this thread's scheduling.
                unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
                // It uses up its share first, as a renderer does.
                let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
                let until = used() + Duration::from_millis(1);
                while used() < until {
                    std::hint::spin_loop();
                }
                appender.write_all(&[2; 100]).unwrap();
                is_done.store(true, SeqCst);
            });
            scope.spawn(|| {
                within(PATIENT, || (fs::metadata(&there).unwrap().len() > 9000).then_some(()));
                writer(&there).set_len(100).unwrap();
            });
            let look = || {
                let was_appending = !is_done.load(SeqCst);
                match sent(&reader, 0, 1 << 14) {
                    Ok(bytes) => assert!(!bytes.contains(&0)),
                    // On a busy machine the appender may outlast the daemon's patience.
                    Err(error) if was_appending && began.elapsed() >= DAEMON_WAITS => {
                        assert_eq!(error.raw_os_error(), Some(libc::EIO));
                    }
                    Err(error) => panic!("{error}, after {:?}", began.elapsed()),
                }
            };
            while !is_done.load(SeqCst) && Instant::now() < fed_at + PATIENT {
                look();
            }
            (0..100).for_each(|_| look());
        });
        assert_eq!(sent(&reader, 0, 1 << 14).unwrap(), [1; 100]);
    }
}

/// Stops the calling thread at an arbitrary instruction, as preemption would, on any kernel. It is a timer
/// with so many watchers that its interrupt takes milliseconds.
struct Stall {
    timer: OwnedFd,
    _watchers: Vec<OwnedFd>,
}

impl Stall {
    fn new() -> Self {
        const SIDE: usize = 100;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).unwrap();
        let copies: Vec<_> = (0..SIDE).map(|_| timer.try_clone().unwrap()).collect();
        let watcher = |_| {
            let watcher = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
            let (data, flags) = (epoll::EventData::new_u64(0), epoll::EventFlags::IN);
            copies.iter().for_each(|copy| epoll::add(&watcher, copy, data, flags).unwrap());
            watcher
        };
        Self { _watchers: (0..SIDE).map(watcher).collect(), timer }
    }

    fn after(&self, delay: Duration) {
        let when =
            Itimerspec { it_interval: Default::default(), it_value: delay.try_into().unwrap() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &when).unwrap();
    }
}

/// An open bug, where the kernel takes a page and then the file's size, with no lock. Few stalls
/// fall between the two.
#[test]
fn a_reader_that_is_preempted_while_the_file_grows_gets_no_zeros() {
    const DELAY: Duration = Duration::from_millis(1);
    const LASTS: Duration = Duration::from_secs(10);
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, [1]).unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&here));
    let (stall, end) = (Stall::new(), Instant::now() + LASTS);
    for size in (1..1000).take_while(|_| Instant::now() < end) {
        let read = || {
            let mut bytes = [1; 2];
            reader.read_at(&mut bytes, size - 1).unwrap();
            assert_eq!(bytes, [1; 2], "at {size}");
        };
        // After this, the reads find the page cached.
        writer.sync_data().unwrap();
        read();
        thread::scope(|scope| {
            let (armed, is_armed) = mpsc::channel();
            let writer = &writer;
            let grower = scope.spawn(move || {
                is_armed.recv().unwrap();
                thread::sleep(DELAY);
                writer.write_all_at(&[1], size).unwrap();
            });
            stall.after(DELAY);
            armed.send(()).unwrap();
            while !grower.is_finished() {
                read();
            }
        });
    }
}

/// The kernel clears its last page from its own size on, which another node's bytes have outgrown.
#[test]
fn lengthening_a_mapped_file_saves_no_zeros_over_another_nodes_bytes() {
    let cluster = Cluster::up();
    for round in 0..6 {
        let path = |node| cluster.mount(node).join(round.to_string());
        fs::write(path(0), [1; 8]).unwrap();
        let (near, far) = (updater(&path(1)), writer(&path(0)));
        let mapping = Mapping::to_write(&near, 4096);
        far.write_all_at(&[2; 4088], 8).unwrap();
        mapping.store(0, 3);
        match round % 2 {
            0 => near.set_len(9000).unwrap(),
            _ => rustix::fs::fallocate(&near, FallocateFlags::empty(), 0, 9000).unwrap(),
        }
        mapping.sync();
        drop(far);
        let bytes = fs::read(path(2)).unwrap();
        assert!(bytes[0] == 3 && bytes[8..4096] == [2; 4088], "round {round}");
    }
}

/// Each kernel writes its dirty page back only once its own truncation has been answered.
#[test]
fn two_nodes_with_unsaved_stores_can_both_truncate_a_file_by_name() {
    let cluster = Cluster::up();
    let paths = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&paths[0], [0; 8192]).unwrap();
    let mappings = paths.each_ref().map(|path| Mapping::to_write(&updater(path), 4096));
    for round in 1..=50 {
        let start = Barrier::new(2);
        let change = |node: usize| {
            mappings[node].store(node * 8, round);
            start.wait();
            truncate(&paths[node], 8192 + round).unwrap();
        };
        thread::scope(|scope| (0..2).for_each(|node| _ = scope.spawn(move || change(node))));
    }
}

/// The node with the dirty page must be refreshed without a purge, and the others while they wait for it.
#[test]
fn three_nodes_whose_other_threads_go_on_storing_can_truncate_a_file() {
    const LASTS: Duration = Duration::from_secs(20);
    let cluster = Cluster::up();
    let paths = [0, 1, 2].map(|node| cluster.mount(node).join("file"));
    fs::write(&paths[0], [0; 8192]).unwrap();
    let (end, has_failed) = (Instant::now() + LASTS, AtomicBool::new(false));
    let rounds = || (1..).take_while(|_| Instant::now() < end && !has_failed.load(SeqCst));
    let store = |node: usize| {
        let mapping = Mapping::to_write(&updater(&paths[node]), 4096);
        for round in rounds() {
            mapping.store(node * 8, round);
            thread::sleep(Duration::from_millis(1));
        }
    };
    let cut = |node: usize| {
        for round in rounds() {
            let size = 4096 + (round + node as u64) * 7919 % 16_000;
            has_failed.fetch_or(truncate(&paths[node], size).is_err(), SeqCst);
        }
    };
    thread::scope(|scope| {
        for node in 0..paths.len() {
            scope.spawn(move || store(node));
            scope.spawn(move || cut(node));
        }
    });
    assert!(!has_failed.load(SeqCst));
}

/// The kernel takes no size during an `fallocate`, so a read that ends early must not be in its way.
fn allocate_under_readers(open_flags: i32, mode: FallocateFlags, scale: u64) {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, [1; 60_000]).unwrap();
    let near = File::options().write(true).custom_flags(open_flags).open(&here).unwrap();
    let (reader, far) = (File::open(&here).unwrap(), writer(&there));
    let read = |size| _ = sent(&reader, size, 1 << 16).unwrap();
    let allocate = |size| rustix::fs::fallocate(&near, mode, 0, size * scale).unwrap();
    let cut = |size| far.set_len(60_000 - size * 3).unwrap();
    repeat(&[&read, &read, &allocate, &cut]);
    // The kernel hides most failures, by reading once more.
    assert!(!cluster.log(0).contains("a read fails"));
}

#[test]
fn sendfile_does_not_fail_while_a_file_is_lengthened_here_and_truncated_elsewhere() {
    allocate_under_readers(0, FallocateFlags::empty(), 1);
}

#[test]
fn sendfile_does_not_fail_beside_truncations_if_most_calls_raise_the_size() {
    allocate_under_readers(0, FallocateFlags::empty(), 5);
}

#[test]
fn sendfile_does_not_fail_while_synchronous_growth_races_a_truncation() {
    allocate_under_readers(libc::O_DSYNC, FallocateFlags::empty(), 5);
}

/// An open bug: the kernel waits for every page in the range before it takes another size.
#[test]
fn sendfile_does_not_fail_while_zeroing_a_range_races_a_truncation() {
    allocate_under_readers(0, FallocateFlags::ZERO_RANGE, 1);
}

/// While one node's truncation waits for a watcher that is stopped, another lengthens the file. The first
/// has a thread that keeps bringing the page in, and dirties it once the new bytes show.
#[test]
fn a_truncation_does_not_fail_for_a_store_that_meets_another_nodes_write() {
    const FILES: usize = 24;
    let cluster = Cluster::up();
    let path = |node, name: usize| cluster.mount(node).join(name.to_string());
    let open = |name| {
        fs::write(path(1, name), [1; 64]).unwrap();
        let mapping = Mapping::to_write(&updater(&path(0, name)), 4096);
        (name, mapping, writer(&path(1, name)), File::open(path(4, name)).unwrap())
    };
    let files: Vec<_> = (0..FILES).map(open).collect();
    let meet = |(name, mapping, far, _): &(usize, Mapping, File, File)| {
        let outcome = thread::scope(|scope| {
            let truncation = scope.spawn(|| truncate(&path(0, *name), 32));
            within(PATIENT, || (far.metadata().unwrap().len() == 32).then_some(()));
            // Nobody is told of this write, so the page is read with bytes beyond the kernel's size.
            far.write_all_at(&[2; 8], 64).unwrap();
            mapping.load(0);
            scope.spawn(|| far.write_all_at(&[2; 8], 40).unwrap());
            while !truncation.is_finished() && mapping.load(40) != u64::from_le_bytes([2; 8]) {
                thread::sleep(Duration::from_micros(20));
            }
            mapping.store(0, 0);
            truncation.join().unwrap()
        });
        mapping.sync();
        (outcome.is_ok(), fs::read(path(2, *name)).unwrap())
    };
    // This takes the watcher's tokens, which the truncations would wait for before they commit.
    files.iter().for_each(|(_, _, far, _)| far.write_all_at(&[1; 8], 0).unwrap());
    signal(cluster.pid(4), libc::SIGSTOP);
    let outcomes: Vec<_> = thread::scope(|scope| {
        let meetings: Vec<_> = files.iter().map(|file| scope.spawn(|| meet(file))).collect();
        meetings.into_iter().map(|meeting| meeting.join().ok()).collect()
    });
    signal(cluster.pid(4), libc::SIGCONT);
    let bytes = [0, 1, 1, 1, 0, 2, 0, 0, 2].map(|byte| [byte; 8]).concat();
    outcomes.into_iter().for_each(|outcome| assert_eq!(outcome, Some((true, bytes.clone()))));
}
