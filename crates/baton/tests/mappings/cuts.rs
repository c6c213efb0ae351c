//! A thread that has lowered the kernel's size goes on to clear whatever lies beyond it, whenever it next runs.
//! These tests keep it from its CPU while the file grows again, and a program stores into the new part (K15).
//!
//! The pauses only bring the race about. Every order of the calls must save the store.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{Path, PathBuf},
    sync::mpsc::{self, TryRecvError},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity},
};

use crate::{
    Mapping, PATIENT,
    circles::kernels_size,
    common::{Cluster, within},
    signal, truncate, updater, word_at, writer,
};

const PAGE: usize = 4096;
const STEP: Duration = Duration::from_millis(30);
const RECORD: u64 = u64::from_le_bytes(*b"pending\n");
const DONE: u64 = u64::from_le_bytes(*b"done...\n");

/// A cluster, one of its nodes that does not lead the root, and a CPU that the cluster does not use.
struct Stage {
    cluster: Cluster,
    node: usize,
    cpu: CpuSet,
}

/// Keeps ordinary threads off the stage's CPU, until it is dropped or half a second has passed.
type Hog = mpsc::Sender<()>;

impl Stage {
    fn new() -> Self {
        let (mut cpu, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
        let chosen = sched_getcpu();
        cpu.set(chosen);
        if others.count() > 1 {
            others.unset(chosen);
        }
        sched_setaffinity(None, &others).unwrap();
        let cluster = Cluster::up();
        let led = cluster.status()["nodes"][0]["shards_led"].clone();
        Self { node: led.as_array().unwrap().contains(&0.into()).into(), cluster, cpu }
    }

    /// The file on the stage's node, and on two others.
    fn paths(&self, round: usize) -> [PathBuf; 3] {
        [self.node, 2, 3].map(|node| self.cluster.mount(node).join(round.to_string()))
    }

    fn hog(&self) -> Hog {
        self.hog_after(|| ())
    }

    /// The hog itself watches for its cue, since no other thread is sure to be quick enough.
    fn hog_after(&self, wait: impl FnOnce() + Send + 'static) -> Hog {
        let ([(hog, orders), (began, has_begun)], cpu) =
            ([(); 2].map(|()| mpsc::channel()), self.cpu);
        thread::spawn(move || {
            sched_setaffinity(None, &cpu).unwrap();
            let priority = libc::sched_param { sched_priority: 1 };
            // SAFETY: it changes only this thread's scheduling.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &priority) };
            wait();
            began.send(()).unwrap();
            let end = Instant::now() + Duration::from_millis(500);
            while orders.try_recv() == Err(TryRecvError::Empty) && Instant::now() < end {}
        });
        has_begun.recv_timeout(PATIENT).unwrap();
        hog
    }

    /// Lets the threads on the stage's CPU run until they wait for the daemon, and no further.
    fn advance(&self, begin: impl FnOnce()) -> Hog {
        let daemon = self.cluster.pid(self.node);
        signal(daemon, libc::SIGSTOP);
        thread::sleep(STEP / 3);
        begin();
        thread::sleep(STEP);
        let hog = self.hog();
        signal(daemon, libc::SIGCONT);
        thread::sleep(STEP);
        hog
    }

    /// Moves the daemon's threads of this name to the stage's CPU.
    fn pin(&self, name: &[u8]) {
        let threads = fs::read_dir(format!("/proc/{}/task", self.cluster.pid(self.node))).unwrap();
        for thread in threads.flatten() {
            if fs::read(thread.path().join("comm")).is_ok_and(|it| it.starts_with(name)) {
                let id = thread.file_name().to_str().unwrap().parse().unwrap();
                let _it_may_have_ended = sched_setaffinity(Pid::from_raw(id), &self.cpu);
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opened {
    BeforeTheCall,
    AfterTheReply,
}

fn first_fault_behind_a_starved_truncator(opened: Opened) {
    let stage = Stage::new();
    for round in 0..2 {
        let [here, there, elsewhere] = stage.paths(round);
        fs::write(&here, [1; 24]).unwrap();
        let mut appender = File::options().append(true).open(&there).unwrap();
        let (cutter, early) =
            (writer(&here), (opened == Opened::BeforeTheCall).then(|| updater(&here)));
        // After this a truncation is a single request.
        cutter.set_len(24).unwrap();
        thread::scope(|scope| {
            let cut = || {
                sched_setaffinity(None, &stage.cpu).unwrap();
                cutter.set_len(8).unwrap();
            };
            let hog = stage.advance(|| _ = scope.spawn(cut));
            let file = early.unwrap_or_else(|| updater(&here));
            append_after_the_cut(&mut appender);
            scope.spawn(move || mark_done(&file));
            thread::sleep(STEP);
            stage.advance(|| drop(hog));
        });
        assert_eq!(word_at(&elsewhere, 8), DONE, "round {round}");
    }
}

fn append_after_the_cut(appender: &mut File) {
    within(PATIENT, || (appender.metadata().unwrap().len() == 8).then_some(()));
    appender.write_all(&RECORD.to_le_bytes()).unwrap();
}

fn mark_done(file: &File) {
    let mapping = Mapping::to_write(file, PAGE);
    assert_eq!(mapping.load(8), RECORD);
    mapping.store(8, DONE);
    thread::sleep(2 * STEP);
    mapping.sync();
}

#[test]
fn a_store_by_a_first_fault_within_a_truncation_is_saved() {
    first_fault_behind_a_starved_truncator(Opened::BeforeTheCall);
}

#[test]
fn a_store_into_a_file_that_is_first_opened_within_a_truncation_is_saved() {
    first_fault_behind_a_starved_truncator(Opened::AfterTheReply);
}

/// It gives the write token up while it waits for a third node, and the append lands then.
#[test]
fn a_store_into_a_record_that_was_appended_during_a_truncation_by_name_is_saved() {
    let stage = Stage::new();
    // One of these may lead the file, and then holds everything up.
    for (round, bystander) in [3, 4].into_iter().enumerate() {
        let [here, there, elsewhere] = stage.paths(round);
        fs::write(&here, [1; 24]).unwrap();
        let _watcher = File::open(stage.cluster.mount(bystander).join(round.to_string())).unwrap();
        let mut appender = File::options().append(true).open(&there).unwrap();
        let file = updater(&here);
        // This takes the bystander's token.
        file.set_len(16).unwrap();
        let bystander = stage.cluster.pid(bystander);
        thread::scope(|scope| {
            signal(bystander, libc::SIGSTOP);
            scope.spawn(|| {
                sched_setaffinity(None, &stage.cpu).unwrap();
                truncate(&here, 8).unwrap();
            });
            let append = scope.spawn(|| append_after_the_cut(&mut appender));
            thread::sleep(3 * STEP);
            let hog = stage.hog();
            signal(bystander, libc::SIGCONT);
            append.join().unwrap();
            thread::sleep(STEP);
            scope.spawn(|| mark_done(&file));
            thread::sleep(STEP);
            let _hog = stage.advance(|| drop(hog));
        });
        assert_eq!(word_at(&elsewhere, 8), DONE, "round {round}");
    }
}

/// The knock waits for the last page, that for its write-back, and that for the truncation's reply.
fn lengthen_ahead_of_a_starved_knock(lengthen: fn(&File, &Path, u64)) {
    let stage = Stage::new();
    for (round, offset) in [PAGE, 16].into_iter().enumerate() {
        let [here, there, elsewhere] = stage.paths(round);
        fs::write(&here, [1; 2 * PAGE]).unwrap();
        let (file, cutter) = (updater(&here), writer(&there));
        let mapping = Mapping::to_write(&file, 2 * PAGE);
        mapping.load(0);
        stage.pin(b"fuse-door");
        // Closing any other kind of descriptor would write the page back.
        let handle = File::options().read(true).custom_flags(libc::O_PATH).open(&here).unwrap();
        let await_knock = move || {
            let pause = || thread::sleep(Duration::from_micros(100));
            while kernels_size(&handle) > 8 {
                pause();
            }
            pause();
        };
        thread::scope(|scope| {
            let fault = scope.spawn(|| {
                thread::sleep(STEP);
                cutter.set_len(8).unwrap();
                mapping.store(0, RECORD);
            });
            let mut hog = stage.hog_after(await_knock);
            fault.join().unwrap();
            let store = scope.spawn(|| {
                lengthen(&file, &here, 2 * PAGE as u64);
                mapping.store(offset, DONE);
            });
            thread::sleep(STEP / 3);
            // A store has its page locked while it waits for a write-back.
            scope.spawn(|| {
                // SAFETY: the call takes only numbers.
                unsafe {
                    libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE)
                };
                mapping.store(0, RECORD);
            });
            thread::sleep(STEP / 3);
            // The daemon's patience runs out at whole seconds.
            while !store.is_finished() {
                drop(hog);
                thread::sleep(Duration::from_millis(700));
                hog = stage.hog();
                thread::sleep(Duration::from_millis(400));
            }
        });
        thread::sleep(STEP);
        mapping.sync();
        assert_eq!([0, offset].map(|at| word_at(&elsewhere, at)), [RECORD, DONE], "at {offset}");
    }
}

/// `set_len` makes the call again after `EINTR`.
#[test]
fn a_store_into_a_file_that_was_lengthened_ahead_of_a_starved_knock_is_saved() {
    lengthen_ahead_of_a_starved_knock(|file, _, size| file.set_len(size).unwrap());
}

#[test]
fn a_truncation_by_name_that_holds_a_knock_back_succeeds_and_loses_no_store() {
    lengthen_ahead_of_a_starved_knock(|_, path, size| truncate(path, size).unwrap());
}

/// An open bug: only a reply lets the knock go on.
#[test]
fn an_ftruncate_that_holds_a_knock_back_need_not_be_made_again() {
    lengthen_ahead_of_a_starved_knock(|file, _, size| rustix::fs::ftruncate(file, size).unwrap());
}

/// The truncation's caller clears the page in place, unless our purge has got to it first.
#[test]
fn a_truncation_puts_no_zeros_into_a_pipe_while_the_daemons_purge_gets_no_cpu() {
    let stage = Stage::new();
    // The first round starts that thread.
    for round in 0..3 {
        let [here, ..] = stage.paths(round);
        fs::write(&here, [1; PAGE]).unwrap();
        let (source, file) = (File::open(&here).unwrap(), updater(&here));
        let (mapping, (mut outlet, inlet)) =
            (Mapping::to_write(&file, PAGE), std::io::pipe().unwrap());
        mapping.store(0, RECORD);
        assert_eq!(rustix::fs::sendfile(&inlet, &source, None, PAGE), Ok(PAGE));
        stage.pin(b"fuse-bypass");
        let (hog, mut sent) = (stage.hog(), [0; PAGE]);
        file.set_len(100).unwrap();
        drop(hog);
        outlet.read_exact(&mut sent).unwrap();
        assert!(!sent.contains(&0), "round {round}");
    }
}
