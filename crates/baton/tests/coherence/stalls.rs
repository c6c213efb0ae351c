//! A `read` or `sendfile` that stalls between taking its page and reading the file's size (K22).

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::{
        fd::{FromRawFd, OwnedFd},
        unix::fs::FileExt,
    },
    path::Path,
    ptr,
    sync::{
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::epoll,
    fs::{MemfdFlags, Mode, memfd_create, sendfile},
    mm::{MapFlags, ProtFlags, mmap},
    mount::{MountFlags, UnmountFlags, mount, unmount},
    thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity},
};

use crate::{
    Mapping,
    common::{Cluster, signals::signal, write_once},
    pages::{checked_length, pattern, write_durably, writer},
};

const STEP: Duration = Duration::from_millis(30);

/// The number of the tracepoint that lies just there. Linux has it since 6.12.
fn tracepoint(dir: &Path) -> Option<u64> {
    let place = dir.join("tracing");
    fs::create_dir(&place).unwrap();
    mount("none", &place, "tracefs", MountFlags::empty(), None).ok()?;
    let id = fs::read_to_string(place.join("events/filemap/mm_filemap_get_pages/id"));
    unmount(&place, UnmountFlags::DETACH).unwrap();
    id.ok()?.trim().parse().ok()
}

/// Stalls the calling thread whenever it passes the tracepoint. That is a performance event with so many
/// watchers that its interrupt takes milliseconds. Gives the descriptors, and a word that is 0 until then.
fn stall_at(tracepoint: u64) -> (Vec<OwnedFd>, &'static AtomicU64) {
    const SIDE: usize = 250;
    const DATA_HEAD: usize = 1024;
    const TRACEPOINT: u64 = 2;
    const CLOSE_ON_EXEC: usize = 8;
    // `struct perf_event_attr`, on a little-endian machine. Each event is a sample, and wakes the watchers.
    let attr: [u64; 8] = [TRACEPOINT | 64 << 32, tracepoint, 1, 0, 0, 0, 1, 0];
    // SAFETY: the kernel only reads the attributes, the descriptor is new, and the mapping stays for good.
    let (event, head) = unsafe {
        let fd = libc::syscall(libc::SYS_perf_event_open, &attr, 0, -1, -1, CLOSE_ON_EXEC);
        assert!(fd >= 0, "perf_event_open: {}", io::Error::last_os_error());
        let event = OwnedFd::from_raw_fd(fd as i32);
        let len = 2 * rustix::param::page_size();
        let both = ProtFlags::READ | ProtFlags::WRITE;
        let page = mmap(ptr::null_mut(), len, both, MapFlags::SHARED, &event, 0).unwrap();
        (event, AtomicU64::from_ptr(page.byte_add(DATA_HEAD).cast()))
    };
    let mut all = Vec::from_iter((0..SIDE).map(|_| event.try_clone().unwrap()));
    for _ in 0..SIDE {
        let watcher = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
        let (data, flags) = (epoll::EventData::new_u64(0), epoll::EventFlags::IN);
        all[..SIDE].iter().for_each(|copy| epoll::add(&watcher, copy, data, flags).unwrap());
        all.push(watcher);
    }
    (all, head)
}

/// Keeps every ordinary thread off this CPU for a moment.
fn hog(cpu: &CpuSet, is_over: &AtomicBool) {
    sched_setaffinity(None, cpu).unwrap();
    let priority = libc::sched_param { sched_priority: 1 };
    // SAFETY: it changes only this thread's scheduling.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &priority) };
    let began = Instant::now();
    while !is_over.load(SeqCst) && began.elapsed() < 8 * STEP {}
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    Read,
    Sendfile,
}

impl Call {
    fn first_page(self, file: &File) -> Vec<u8> {
        let sink = File::from(memfd_create("sink", MemfdFlags::CLOEXEC).unwrap());
        if self == Self::Sendfile {
            sendfile(&sink, file, Some(&mut 0), 1600).unwrap();
        }
        let mut bytes = [0; 4096];
        let len = if self == Self::Read { file } else { &sink }.read_at(&mut bytes, 0).unwrap();
        bytes[..len].into()
    }
}

/// The call begins at the old size, and gets its page once the file has been cut. While it stalls, the
/// file is appended to.
fn append_under_a_stalled_reader(
    (here, there, appended): (&Path, &Path, &Path),
    (daemon, call): (u32, Call),
    (cpu, tracepoint): (&CpuSet, u64),
) {
    fs::write(there, [1; 100]).unwrap();
    let (reader, cutter) = (File::open(here).unwrap(), writer(there));
    let appender = File::options().append(true).open(appended).unwrap();
    reader.read_at(&mut [0], 0).unwrap();
    cutter.write_all_at(&[1; 1500], 100).and_then(|()| cutter.sync_data()).unwrap();

    let step = |what| {
        signal(daemon, what);
        thread::sleep(STEP);
    };
    let (is_cut, (armed, is_armed)) = (AtomicBool::new(false), mpsc::channel());
    thread::scope(|scope| {
        let read = scope.spawn(|| {
            sched_setaffinity(None, cpu).unwrap();
            let stall = stall_at(tracepoint);
            signal(daemon, libc::SIGSTOP);
            armed.send(stall).unwrap();
            thread::sleep(STEP / 3);
            // It sends no `GETATTR` at which it could be stopped.
            while call == Call::Sendfile && !is_cut.load(SeqCst) {
                thread::sleep(STEP / 30);
            }
            let bytes = call.first_page(&reader);
            assert!(!bytes.contains(&0), "a zero among {} bytes", bytes.len());
        });
        let (_watchers, samples) = is_armed.recv().unwrap();
        thread::sleep(STEP);
        // The reader has its `GETATTR` answered, and gets no further.
        scope.spawn(|| hog(cpu, &is_cut));
        thread::sleep(STEP);
        step(libc::SIGCONT);
        // This takes the daemon's token, so that the truncation need not wait for it.
        rustix::fs::fchmod(&cutter, Mode::RWXU).unwrap();
        step(libc::SIGSTOP);
        let cut = scope.spawn(|| cutter.set_len(100).unwrap());
        thread::sleep(STEP);
        is_cut.store(true, SeqCst);
        thread::sleep(STEP);
        signal(daemon, libc::SIGCONT);
        while samples.load(SeqCst) == 0 && !read.is_finished() {
            thread::sleep(Duration::from_micros(100));
        }
        cut.join().unwrap();
        write_once(&appender, &[1; 1500]).and_then(|()| appender.sync_data()).unwrap();
        read.join().unwrap();
    });
}

/// Who sends the `READ` of the page that a writer is to wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Filler {
    Sendfile,
    Fault,
}

/// The append takes its offset before the truncation, and wakes once a `sendfile` is waiting for that page.
fn overshoot_under_a_stalled_sendfile(
    (here, there): (&Path, &Path),
    (daemon, filler): (u32, Filler),
    (cpu, tracepoint): (&CpuSet, u64),
) {
    fs::write(there, [1; 1600]).unwrap();
    let (reader, cutter) = (File::open(here).unwrap(), writer(there));
    let appender = File::options().append(true).open(here).unwrap();
    // The first write asks for attributes. The change of mode then takes the daemon's token.
    (&appender).write_all(&[1]).and_then(|()| appender.sync_data()).unwrap();
    rustix::fs::fchmod(&cutter, Mode::RWXU).unwrap();
    let (mapping, may_wake) = (Mapping::new(&reader, 1), AtomicBool::new(false));
    let (armed, is_armed) = mpsc::channel();
    let (start, may_start) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || {
            let _stall = stall_at(tracepoint);
            let (mut outlet, inlet) = io::pipe().unwrap();
            armed.send(()).unwrap();
            may_start.recv().unwrap();
            let sent = sendfile(inlet, &reader, Some(&mut 0), 4096);
            assert!(matches!(sent, Ok(_) | Err(rustix::io::Errno::IO)), "{sent:?}");
            let mut bytes = Vec::new();
            outlet.read_to_end(&mut bytes).unwrap();
            assert!(!bytes.contains(&0), "a zero among {} bytes", bytes.len());
        });
        let start = start;
        is_armed.recv().unwrap();
        signal(daemon, libc::SIGSTOP);
        thread::sleep(STEP);
        scope.spawn(|| {
            sched_setaffinity(None, cpu).unwrap();
            // SAFETY: it changes only this thread's scheduling. Waking no longer takes the CPU.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
            write_once(&appender, &[1; 100]).unwrap();
        });
        thread::sleep(STEP);
        scope.spawn(|| cutter.set_len(100).unwrap());
        thread::sleep(STEP);
        scope.spawn(|| (0..3).for_each(|_| hog(cpu, &may_wake)));
        thread::sleep(STEP);
        signal(daemon, libc::SIGCONT);
        thread::sleep(14 * STEP);
        if filler == Filler::Fault {
            // SAFETY: it only faults the page in. Unlike a load it raises no signal if that fails.
            scope.spawn(|| unsafe {
                libc::madvise(mapping.address as _, 1, libc::MADV_POPULATE_READ)
            });
            thread::sleep(STEP);
        }
        start.send(()).unwrap();
        thread::sleep(STEP);
        may_wake.store(true, SeqCst);
        // A rival for the writer's CPU lets the reader have the page first.
        scope.spawn(|| {
            sched_setaffinity(None, cpu).unwrap();
            let began = Instant::now();
            while began.elapsed() < STEP {}
        });
    });
}

/// The appender is on the reader's node, or on the truncator's.
fn append_under_stalled_readers(call: Call, appends_here: bool) {
    in_rounds(|(here, there), daemon, stall| {
        let appended = if appends_here { here } else { there };
        append_under_a_stalled_reader((here, there, appended), (daemon, call), stall);
    });
}

/// Gives each round a file's paths on two nodes, the first one's daemon, a spare CPU and the tracepoint.
fn in_rounds(race: impl Fn((&Path, &Path), u32, (&CpuSet, u64))) {
    let (mut cpu, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    let chosen = sched_getcpu();
    cpu.set(chosen);
    if others.count() > 1 {
        others.unset(chosen);
    }
    // The cluster inherits this, and so is not stalled with the reader.
    sched_setaffinity(None, &others).unwrap();
    let cluster = Cluster::up();
    let Some(tracepoint) = tracepoint(cluster.dir()) else {
        return eprintln!("skipped, since this kernel has no such tracepoint");
    };
    let status = cluster.status();
    let leads_root =
        |node: &usize| status["nodes"][node]["shards_led"].as_array().unwrap().contains(&0.into());
    let node = (0..2).find(|node| !leads_root(node)).unwrap();
    let daemon = cluster.pid(node);
    for round in 0..4 {
        let [here, there] = [node, 2].map(|node| cluster.mount(node).join(round.to_string()));
        race((&here, &there), daemon, (&cpu, tracepoint));
    }
}

#[test]
fn a_reader_that_stalls_with_the_last_page_gets_no_zeros_from_its_own_nodes_append() {
    append_under_stalled_readers(Call::Read, true);
}

#[test]
fn a_reader_that_stalls_with_the_last_page_gets_no_zeros_from_another_nodes_append() {
    append_under_stalled_readers(Call::Read, false);
}

/// Nothing tells the daemon of this call.
#[test]
fn a_sendfile_that_stalls_with_the_last_page_gets_no_zeros() {
    append_under_stalled_readers(Call::Sendfile, false);
}

#[test]
fn a_pipe_that_keeps_the_last_page_does_not_keep_the_file_from_growing() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("log"));
    fs::write(&there, pattern(0, 100)).unwrap();
    let (reader, (mut outlet, inlet)) = (File::open(&here).unwrap(), io::pipe().unwrap());
    for (size, path) in [(100, &there), (200, &here), (300, &there), (400, &here)] {
        assert_eq!(sendfile(&inlet, &reader, Some(&mut 0), 4096), Ok(size as usize));
        write_durably(&writer(path), size, &pattern(size, size + 100));
        assert_eq!(checked_length(&reader), size + 100);
        let mut piped = vec![0; size as usize];
        outlet.read_exact(&mut piped).unwrap();
        assert_eq!(piped, pattern(0, size));
    }
}

#[test]
fn a_stalled_sendfile_gets_no_zeros_from_an_append_that_overshoots_a_truncation() {
    in_rounds(|paths, daemon, stall| {
        overshoot_under_a_stalled_sendfile(paths, (daemon, Filler::Sendfile), stall);
    });
}

#[test]
fn a_stalled_sendfile_gets_no_zeros_from_a_fault_beside_an_append_that_overshoots() {
    in_rounds(|paths, daemon, stall| {
        overshoot_under_a_stalled_sendfile(paths, (daemon, Filler::Fault), stall);
    });
}
