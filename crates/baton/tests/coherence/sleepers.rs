//! The kernel acts on a reply only when its caller wakes. These races lie in between, so their
//! callers are made slow to wake.

use std::{
    fs::{self, File, OpenOptions, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, linkat, statx},
    mm::{MapFlags, ProtFlags, mmap, munmap},
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};

use crate::{
    Progress,
    attributes::LOOKS,
    common::{
        Cluster,
        jam::{Listing, stuck_in},
        rise_of,
        starved::{Starved, restart_with_mock_proc},
        within,
    },
    jams::while_starving,
    latecomers::while_asleep,
    names::{as_nobody, directory},
    pages::{checked_length, pattern, write_durably, writer},
    places::Program,
    rounds, while_checking,
};

/// How long the rival of a sleeper keeps their CPU at a time.
const RIVALS_TURN: Duration = Duration::from_millis(3);

/// Runs the action on a thread that gets its CPU only when a busy rival pauses.
fn sleepily<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    let (mut cpu, done) = (CpuSet::new(), AtomicBool::new(false));
    cpu.set(sched_getcpu());
    thread::scope(|scope| {
        scope.spawn(|| {
            sched_setaffinity(None, &cpu).unwrap();
            while !done.load(SeqCst) {
                let began = Instant::now();
                while began.elapsed() < RIVALS_TURN {}
                thread::sleep(Duration::from_micros(20));
            }
        });
        let sleeper = scope.spawn(|| {
            sched_setaffinity(None, &cpu).unwrap();
            // SAFETY: it changes only this thread's scheduling. Waking no longer takes the CPU.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
            action()
        });
        let outcome = sleeper.join();
        done.store(true, SeqCst);
        outcome.unwrap()
    })
}

fn handle(path: &Path) -> File {
    rustix::fs::open(path, OFlags::PATH, Mode::empty()).unwrap().into()
}

#[test]
fn an_inode_that_is_recalled_while_the_kernel_builds_it_is_not_left_blank() {
    const FILES: u64 = 100;
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let made: Vec<_> =
            (0..FILES).map(|n| File::create(there.join(n.to_string())).unwrap()).collect();
        let inos: Vec<_> = made.into_iter().map(|file| file.metadata().unwrap().ino()).collect();
        for (n, ino) in inos.into_iter().enumerate() {
            let [here, there] = [&here, &there].map(|dir| dir.join(n.to_string()));
            let changed = File::open(there).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| rustix::fs::fchmod(&changed, Mode::RWXU).unwrap());
                let flags = AtFlags::STATX_DONT_SYNC;
                assert_eq!(statx(CWD, &here, flags, StatxFlags::INO).unwrap().stx_ino, ino);
            });
        }
    });
}

#[test]
fn a_file_can_be_linked_while_it_loses_another_name() {
    let cluster = Cluster::up();
    let apart = directory(&cluster, u64::MAX);
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::write(there.join("a"), "plate").unwrap();
        fs::write(there.join("other"), "").unwrap();
        let file = handle(&here.join("a"));
        let second_name = || fs::hard_link(there.join("a"), there.join("b")).is_ok();
        let lose_a = || match round % 2 {
            0 => fs::remove_file(here.join("a")).unwrap(),
            _ => fs::rename(here.join("other"), here.join("a")).unwrap(),
        };
        let link =
            |n| linkat(&file, "", CWD, apart[0].join(format!("{round}.{n}")), AtFlags::EMPTY_PATH);
        let count = || assert!(file.metadata().unwrap().nlink() <= 3);
        // The second name comes beforehand, or so late that the kernel has not counted it.
        let is_early = round % 4 < 2 && second_name();
        let outcome = thread::scope(|scope| {
            scope.spawn(|| while_checking(&[&count], || sleepily(lose_a)));
            thread::sleep(Duration::from_micros(round * 397 % 8000));
            (is_early || second_name()).then(|| {
                thread::sleep(Duration::from_micros(round * 101 % 3000));
                link(0)
            })
        });
        // A late second name may have gone to the file that replaced this one.
        if fs::metadata(there.join("b")).is_ok_and(|b| b.len() > 0) {
            assert_eq!(outcome, Some(Ok(())), "round {round}");
            assert_eq!(file.metadata().unwrap().nlink(), 2);
        }
    });
}

#[test]
fn a_file_that_is_emptied_and_written_again_is_never_padded() {
    let cluster = Cluster::up();
    rounds(|round| {
        // The writes come from the readers' mount, and the truncations from there or elsewhere.
        let nodes = [0, round as usize % 2];
        let [here, there] = nodes.map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&here, pattern(0, 3976)).unwrap();
        let (reader, cutter) = (File::open(&here).unwrap(), writer(&there));
        let mut appender = OpenOptions::new().append(true).open(&here).unwrap();
        let read = || assert!(checked_length(&reader) < 64 << 10);
        while_checking(&[&read], || {
            for change in 0..6 {
                cutter.set_len(0).unwrap();
                let ends = [0, 100 + change, 2000 + round % 3000, 9000];
                sleepily(|| {
                    for piece in ends.windows(2) {
                        appender.write_all(&pattern(piece[0], piece[1])).unwrap();
                    }
                });
            }
        });
    });
}

#[test]
fn a_write_that_wakes_after_a_truncation_does_not_pad_the_file() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&here, [1; 100]).unwrap();
        let (reader, cutter) = (File::open(&here).unwrap(), writer(&there));
        let mut appender = OpenOptions::new().append(true).open(&here).unwrap();
        let read = || {
            let mut bytes = [0; 32 << 10];
            let len = std::os::unix::fs::FileExt::read_at(&reader, &mut bytes, 0).unwrap();
            assert!(!bytes[..len].contains(&0), "a zero among {len} bytes");
        };
        let cut = || cutter.set_len(100).unwrap();
        while_checking(&[&read, &cut], || {
            sleepily(|| (0..20).for_each(|_| appender.write_all(&[1; 1500]).unwrap()));
        });
    });
}

#[test]
fn a_chmod_that_wakes_late_does_not_bring_an_old_size_back() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, pattern(0, 6000)).unwrap();
        let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
        let (changes, size_after) = (Progress::at(0), |n: u64| [6000, 4096][n as usize % 2]);
        let read = || {
            let before = changes.done.load(SeqCst);
            let len = checked_length(&reader);
            assert!(
                changes.begun.load(SeqCst) > before || len == size_after(before),
                "{len} bytes"
            );
        };
        let chmod = || sleepily(|| rustix::fs::fchmod(&reader, Mode::RWXU).unwrap());
        while_checking(&[&read, &chmod], || {
            for change in 1..=12 {
                changes.step(change, || match size_after(change) {
                    4096 => writer.set_len(4096).unwrap(),
                    size => write_durably(&writer, 4096, &pattern(4096, size)),
                });
                thread::sleep(RIVALS_TURN);
            }
        });
    });
}

#[test]
fn an_old_reply_that_lands_late_does_not_undo_a_chmod() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::write(there.join("plate"), "").unwrap();
        let changed = [there.clone(), there.join("plate")][round as usize % 2].clone();
        let (watched, plate) =
            (handle(&here.join(["", "plate"][round as usize % 2])), here.join("plate"));
        let stat = || sleepily(|| (0..20).for_each(|_| drop(watched.metadata())));
        while_checking(&[&stat], || {
            for mode in [0o755, 0o700].repeat(20) {
                fs::set_permissions(&changed, Permissions::from_mode(mode)).unwrap();
                assert_eq!(as_nobody(|| File::open(&plate)).is_ok(), mode == 0o755, "{mode:o}");
            }
        });
    });
}

/// The kernel is made to discard a mapped file's attributes, so only a thread of the daemon's brings it the mode.
#[test]
fn a_chmod_binds_a_mount_whose_threads_are_slow_to_tell_the_kernel() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&there, "secret").unwrap();
    let file = File::options().read(true).write(true).open(&here).unwrap();
    let how = MapFlags::SHARED | MapFlags::POPULATE;
    // SAFETY: a new mapping, which is never read.
    let map = unsafe { mmap(std::ptr::null_mut(), 1, ProtFlags::READ, how, &file, 0) }.unwrap();
    fs::set_permissions(&there, Permissions::from_mode(0o600)).unwrap();
    let opened = while_starving(cluster.pid(0), "fuse-door", || as_nobody(|| File::open(&here)));
    // SAFETY: nothing refers to it.
    unsafe { munmap(map, 1) }.unwrap();
    assert_eq!(opened.unwrap_err().raw_os_error(), Some(libc::EACCES));
}

#[test]
fn a_move_does_not_wait_long_for_a_starved_walker() {
    let cluster = Cluster::up();
    for round in 0..4 {
        let [here, there] = directory(&cluster, round);
        fs::create_dir(there.join("blue")).unwrap();
        let (dir, _idler) = (handle(&here), Program::within(&here.join("blue")));
        let look = || _ = rustix::fs::statat(&dir, "absent", AtFlags::empty());
        let waited = while_asleep(look, || {
            let began = Instant::now();
            fs::rename(there.join("blue"), there.join("green")).unwrap();
            began.elapsed()
        });
        assert!(waited < Duration::from_secs(4), "{waited:?}");
    }
}

/// Such a thread shows no stack. A hypervisor can keep its processor for any time.
#[test]
fn a_move_waits_for_a_walker_that_is_on_a_processor_and_does_not_get_on() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    fs::create_dir(there.join("blue")).unwrap();
    let _idler = Program::within(&here.join("blue"));
    let stalled = Starved::on_its_processor(&cluster);
    assert!(!here.join("absent").exists());
    let mover = thread::spawn(move || fs::rename(there.join("blue"), there.join("green")).unwrap());
    thread::sleep(Duration::from_secs(1));
    assert!(!mover.is_finished());
    drop(stalled);
    mover.join().unwrap();
}

#[test]
fn the_children_of_a_thread_that_is_lent_a_processor_keep_its_low_priority() {
    fork_during_loans(libc::SCHED_OTHER, 19);
}

#[test]
fn the_children_of_a_thread_that_is_lent_a_processor_keep_its_idle_policy() {
    fork_during_loans(libc::SCHED_IDLE, 0);
}

/// The daemon is shown a thread that seems starved, and so keeps lending it a processor while it forks.
fn fork_during_loans(own_policy: libc::c_int, nicer_by: i32) {
    if !std::process::Command::new("chrt").args(["--fifo", "2", "true"]).status().unwrap().success()
    {
        return eprintln!("NOT TESTED: nothing may be real-time here");
    }
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    fs::create_dir(there.join("blue")).unwrap();
    let _idler = Program::within(&here.join("blue"));
    let (asked, has_asked) = std::sync::mpsc::channel();
    let job = || {
        let niceness = rustix::process::nice(nicer_by).unwrap();
        let parameters = libc::sched_param { sched_priority: 0 };
        // SAFETY: the parameters outlive the call.
        assert_eq!(unsafe { libc::sched_setscheduler(0, own_policy, &raw const parameters) }, 0);
        let _starved = Starved::on_its_processor(&cluster);
        assert!(!here.join("absent").exists());
        asked.send(()).unwrap();
        // SAFETY: the call takes no address.
        let policy = || unsafe { libc::sched_getscheduler(0) };
        let priority = move || (policy(), rustix::process::getpriority_process(None));
        let is_real_time = || {
            const PRIORITY_FIELD: usize = 15;
            let stat = fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit(") ")
                .next()
                .unwrap()
                .split(' ')
                .nth(PRIORITY_FIELD)
                .unwrap()
                .starts_with('-')
        };
        let began = Instant::now();
        for _ in 0..20 {
            while !is_real_time() {
                assert!(began.elapsed() < Duration::from_secs(60), "it has had too few loans");
            }
            assert_eq!(thread::spawn(priority).join().unwrap(), (own_policy, Ok(niceness)));
        }
    };
    thread::scope(|scope| {
        scope.spawn(job);
        has_asked.recv().unwrap();
        fs::rename(there.join("blue"), there.join("green")).unwrap();
    });
}

#[test]
fn an_unlink_of_a_file_that_keeps_a_name_waits_for_the_helper_that_raises_its_count() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    fs::write(here.join("first"), "").unwrap();
    fs::hard_link(there.join("first"), there.join("second")).unwrap();
    let (file, slow) = (File::open(here.join("first")).unwrap(), cluster.dir().join("slow-door"));
    fs::write(&slow, "").unwrap();
    thread::scope(|scope| {
        let remover = scope.spawn(|| fs::remove_file(here.join("first")).unwrap());
        thread::sleep(Duration::from_secs(3));
        let has_gone_on = remover.is_finished();
        fs::remove_file(slow).unwrap();
        assert!(!has_gone_on, "the kernel has lowered a count that had not been raised");
    });
    linkat(&file, "", CWD, here.join("third"), AtFlags::EMPTY_PATH).unwrap();
}

/// The renamer last found that file under the target's name, so its count is raised too.
#[test]
fn a_rename_succeeds_while_the_kernel_finds_again_a_file_that_has_left_the_targets_name() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    for dir in ["from", "to"] {
        fs::create_dir(there.join(dir)).unwrap();
    }
    fs::write(here.join("from/source"), "new").unwrap();
    fs::write(there.join("from/target"), "old").unwrap();
    fs::metadata(here.join("from/target")).unwrap();
    fs::rename(there.join("from/target"), there.join("to/moved")).unwrap();
    // For the kernel to forget it.
    thread::sleep(Duration::from_secs(1));
    let slow = cluster.dir().join("slow-door");
    fs::write(&slow, "").unwrap();
    let _moved = thread::scope(|scope| {
        let finder = scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            let moved = rustix::fs::open(here.join("to/moved"), OFlags::PATH, Mode::empty());
            fs::remove_file(&slow).unwrap();
            moved.unwrap()
        });
        fs::rename(here.join("from/source"), here.join("from/target")).unwrap();
        finder.join().unwrap()
    });
    assert_eq!(fs::read(there.join("from/target")).unwrap(), b"new");
    assert_eq!(fs::metadata(here.join("to/moved")).unwrap().nlink(), 1);
}

#[test]
fn a_file_can_be_linked_after_an_unlink_that_has_given_up_on_that_helper() {
    link_after_giving_up("vfs_unlink", |first, _| fs::remove_file(first), [None, Some("other")]);
}

#[test]
fn a_file_can_be_linked_after_a_rename_that_has_given_up_on_that_helper() {
    link_after_giving_up(
        "vfs_rename",
        |first, other| fs::rename(other, first),
        [Some("other"), None],
    );
}

/// The file gets its second name while the change waits for its lock, so the kernel has counted only one.
/// `left` is what the names "first" and "other" hold afterwards.
fn link_after_giving_up(
    function: &str,
    change: fn(PathBuf, PathBuf) -> io::Result<()>,
    left: [Option<&str>; 2],
) {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    let names = ["first", "other"].map(|name| {
        fs::write(there.join(name), name).unwrap();
        here.join(name)
    });
    // Or with `fs.protected_hardlinks` a link would check its permissions, and so learn the count.
    fs::set_permissions(there.join("first"), Permissions::from_mode(0o4644)).unwrap();
    let ([first, other], slow) = (names.clone(), cluster.dir().join("slow-door"));
    let (file, jam) = (handle(&first), Listing::of_file(&first));
    let changer = stuck_in(function, move || change(first, other));
    fs::hard_link(there.join("first"), cluster.mount(1).join("second")).unwrap();
    fs::write(&slow, "").unwrap();
    drop(jam);
    let changed = changer.join().unwrap();
    let linked = linkat(&file, "", CWD, cluster.mount(0).join("third"), AtFlags::EMPTY_PATH);
    let are_there = names.each_ref().map(|it| rustix::fs::open(it, OFlags::PATH, Mode::empty()));
    fs::remove_file(slow).unwrap();
    assert_eq!(linked, Ok(()));
    assert_eq!(changed.unwrap_err().raw_os_error(), Some(libc::EIO));
    assert_eq!(are_there.map(|it| it.is_ok()), left.map(|it| it.is_some()));
    assert_eq!(names.map(|it| fs::read_to_string(it).ok()), left.map(|it| it.map(String::from)));
    assert_eq!(file.metadata().unwrap().nlink(), 2);
}

/// The parent's attributes have had a lifetime, so such a thread may have been let in with no request.
#[test]
fn a_move_waits_for_a_stranger_that_is_on_a_processor_and_does_not_get_on() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    fs::create_dir(there.join("blue")).unwrap();
    let (dir, _idler) = (File::open(&here).unwrap(), Program::within(&here.join("blue")));
    let asks = || rise_of(&cluster, LOOKS, || (0..100).for_each(|_| drop(dir.metadata())));
    within(Duration::from_secs(60), || (asks() < 50).then_some(()));
    let stall = || {
        let stalled = Starved::on_its_processor(&cluster);
        let mover = thread::spawn(move || fs::rename(there.join("blue"), there.join("green")));
        thread::sleep(Duration::from_secs(1));
        assert!(!mover.is_finished());
        drop(stalled);
        mover.join().unwrap().unwrap();
    };
    thread::scope(|scope| drop(scope.spawn(stall)));
}
