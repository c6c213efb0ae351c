//! Replies that a starved thread acts on only after its daemon has been stopped, and has lost its window.

use std::{
    fs::{self, File},
    io::{Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx},
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};

use crate::{
    common::{Cluster, signals::signal},
    ids::handle,
};

/// Runs `change` just after a thread has begun `call`. That thread has the lowest priority and owes its
/// CPU several seconds, so it most likely acts on its reply only once `change` has returned.
pub fn while_asleep<T>(call: impl FnOnce() + Send, change: impl FnOnce() -> T) -> T {
    const RIVALS: usize = 32;
    let (mut cpu, done, (calling, called)) =
        (CpuSet::new(), AtomicBool::new(false), mpsc::channel());
    cpu.set(sched_getcpu());
    let give_up = Instant::now() + Duration::from_secs(12);
    thread::scope(|scope| {
        for _ in 0..RIVALS {
            scope.spawn(|| {
                sched_setaffinity(None, &cpu).unwrap();
                while !done.load(SeqCst) && Instant::now() < give_up {
                    std::hint::spin_loop()
                }
            });
        }
        scope.spawn(|| {
            sched_setaffinity(None, &cpu).unwrap();
            // SAFETY: it changes only this thread's scheduling.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
            // This gives it a whole turn, so that it is not put off before the call.
            thread::sleep(Duration::from_millis(10));
            let began = Instant::now();
            while began.elapsed() < Duration::from_micros(500) {}
            calling.send(()).unwrap();
            call();
        });
        called.recv().unwrap();
        thread::sleep(Duration::from_millis(30));
        let outcome = change();
        done.store(true, SeqCst);
        outcome
    })
}

/// While these processes are stopped, another mount lengthens the file that `call` has just examined.
/// `fstat` of the descriptor that it gives must then wait, or show that.
fn assert_no_old_size(cluster: &Cluster, stopped: &[u32], call: impl FnOnce() -> File + Send) {
    let (file, (changed, has_changed)) = (OnceLock::new(), mpsc::channel());
    thread::scope(|scope| {
        scope.spawn(move || {
            has_changed.recv().unwrap();
            thread::sleep(Duration::from_millis(400));
            stopped.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
        });
        let lengthen = || {
            stopped.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
            let there = File::options().write(true).open(cluster.mount(1).join("plate"));
            there.and_then(|there| there.set_len(2)).unwrap();
            changed.send(()).unwrap();
        };
        while_asleep(|| _ = file.set(call()), lengthen);
        assert_eq!(file.wait().metadata().unwrap().len(), 2);
    });
}

/// A cluster with a file that is quiet enough for a token, and that file's path on the last mount.
fn with_plate() -> (Cluster, PathBuf) {
    let cluster = Cluster::up();
    fs::write(cluster.mount(1).join("plate"), "1").unwrap();
    let plate = cluster.mount(4).join("plate");
    (cluster, plate)
}

/// A call that asks for the attributes of a file that the kernel has already.
fn examination(plate: &Path) -> impl FnOnce() -> File + Send {
    let file = handle(plate);
    // A mount's first `statx` takes two requests.
    file.metadata().unwrap();
    thread::sleep(Duration::from_millis(2200));
    move || file.metadata().map(|_| file).unwrap()
}

#[test]
fn a_late_caller_keeps_no_old_size_alive_while_the_daemon_is_stopped() {
    let (cluster, plate) = with_plate();
    assert_no_old_size(&cluster, &[cluster.pid(4)], examination(&plate));
}

#[test]
fn a_late_lookup_that_brings_a_file_into_the_kernel_keeps_no_old_size_alive() {
    let (cluster, _) = with_plate();
    let root = handle(&cluster.mount(4));
    // The lookup must be the call's only request, so the root's attributes are kept fresh until then.
    let (ready, is_ready) = mpsc::channel::<()>();
    let look_up = || {
        let _ready = ready;
        openat(&root, "plate", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap().into()
    };
    thread::scope(|scope| {
        let root = &root;
        scope.spawn(move || {
            let pause = Duration::from_millis(5);
            while is_ready.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
                let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
                let _ = statx(root, "", flags, StatxFlags::MODE);
            }
        });
        assert_no_old_size(&cluster, &[cluster.pid(4)], look_up);
    });
}

#[test]
fn a_late_caller_keeps_nothing_old_alive_while_daemon_and_supervisor_are_stopped() {
    let (cluster, plate) = with_plate();
    let supervisor = fs::read_to_string(cluster.dir().join("pid/supervisor-4.pid")).unwrap();
    let stopped = [cluster.pid(4), supervisor.trim().parse().unwrap()];
    assert_no_old_size(&cluster, &stopped, examination(&plate));
}

/// A seek takes the kernel's size as it wakes, which may be after the node's window has ended.
#[test]
fn a_late_seek_to_the_end_gives_the_true_size_after_a_lapse() {
    let (cluster, plate) = with_plate();
    let (daemon, file, mut end) = (cluster.pid(4), File::open(plate).unwrap(), 0);
    // The attributes expire, so the seek has to ask.
    thread::sleep(Duration::from_millis(2200));
    let (lapsed, has_lapsed) = mpsc::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(move || {
            let _ = has_lapsed.recv();
            thread::sleep(Duration::from_millis(400));
            signal(daemon, libc::SIGCONT);
        });
        let pause = || {
            let _lapsed = lapsed;
            signal(daemon, libc::SIGSTOP);
            crate::common::gate::await_lapse(&cluster, 4);
        };
        while_asleep(|| end = (&file).seek(SeekFrom::End(0)).unwrap(), pause);
    });
    assert_eq!(end, 1);
}

#[test]
fn a_starved_thread_does_not_hold_up_others_in_its_directory() {
    const TARGET: Duration = Duration::from_secs(4);
    let cluster = Cluster::up();
    for round in 0..4 {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        for name in ["latest", "next"] {
            fs::create_dir_all(there.join(name)).unwrap();
        }
        fs::metadata(here.join("latest")).unwrap();
        // The kernel keeps the name, and must ask before it uses it again.
        thread::sleep(Duration::from_millis(2200));
        let shot = File::open(&here).unwrap();
        shot.metadata().unwrap();
        let look = || _ = rustix::fs::statat(&shot, "latest", AtFlags::empty());
        let waited = while_asleep(look, || {
            fs::rename(there.join("next"), there.join("latest")).unwrap();
            let began = Instant::now();
            fs::metadata(here.join("latest")).unwrap();
            began.elapsed()
        });
        assert!(waited < TARGET, "{waited:?}");
    }
}

/// On some kernels a look at a thread waits for its `execve`, and that for the mount. A pipe stands in for that wait.
#[test]
fn a_look_at_a_former_caller_that_does_not_return_holds_up_no_call() {
    Cluster::up().sh(r#"mkfifo stuck
        for round in 1 2 3; do
            mkdir mnt/1/$round; echo text >mnt/1/$round/f
            python3 -c 'import ctypes, os, sys, time
mount, stack = ctypes.CDLL(None).mount, b"/proc/%d/task/%d/stack" % ((os.getpid(),) * 2)
os.stat(sys.argv[1])
assert mount(b"stuck", stack, None, 4096, None) == 0
end = time.time() + 2.5
while time.time() < end: pass' mnt/0/$round
            cat mnt/0/$round/f >seen$round &
            timeout 20 sh -c "until test -s seen$round; do sleep .1; done" || touch hung
            : <>stuck
            wait
            test ! -e hung
        done"#);
}
