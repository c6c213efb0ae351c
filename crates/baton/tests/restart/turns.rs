//! Jobs take turns at a mount that many threads keep busy.

use std::{
    fs::{self, File},
    io::Write,
    sync::{
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread::{self, Scope, ScopedJoinHandle},
};

use crate::{
    SOON,
    common::{signals::signal, within},
    farm::Farm,
};

/// Only this thread's calls on files are that user's.
fn become_user(uid: u32) {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_setfsuid, uid) };
}

/// Has each of so many threads try to lock the file, and returns once all their requests are in the kernel's queue.
fn queue_locks<'a>(
    scope: &'a Scope<'a, '_>,
    files: impl Iterator<Item = &'a File>,
    uid: u32,
) -> Vec<ScopedJoinHandle<'a, bool>> {
    let (begun, threads) = mpsc::channel();
    let start = |file: &'a File| {
        let begun = begun.clone();
        scope.spawn(move || {
            become_user(uid);
            begun.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
            file.try_lock().is_ok()
        })
    };
    let callers = Vec::from_iter(files.map(start));
    for thread in threads.iter().take(callers.len()) {
        let stack = || fs::read_to_string(format!("/proc/self/task/{thread}/stack")).unwrap();
        within(SOON, || stack().contains("fuse_").then_some(()));
    }
    callers
}

#[test]
fn a_users_call_overtakes_those_of_anothers_many_threads() {
    let farm = Farm::up();
    farm.run("cd mnt/0; touch busy prize");
    let open = |name| File::open(farm.mount(0).join(name)).unwrap();
    let (busy, theirs, ours) = (open("busy"), open("prize"), open("prize"));
    signal(farm.pid(0), libc::SIGSTOP);
    thread::scope(|scope| {
        queue_locks(scope, std::iter::repeat_n(&busy, 300), 1001);
        let last_of_crowd = queue_locks(scope, std::iter::once(&theirs), 1001);
        let latecomer = queue_locks(scope, std::iter::once(&ours), 1002);
        signal(farm.pid(0), libc::SIGCONT);
        let has_won = [latecomer, last_of_crowd].map(|mut it| it.remove(0).join().unwrap());
        assert_eq!(has_won, [true, false]);
    });
}

#[test]
fn calls_that_wait_for_their_turn_outlive_reloads() {
    const THREADS: usize = 200;
    let farm = Farm::up();
    farm.run(&format!("cd mnt/0; seq {THREADS} | xargs mkdir -m 777"));
    let (is_over, saved) = (AtomicBool::new(false), AtomicUsize::new(0));
    let save_files = |number: usize| {
        become_user(1001 + (number % 3) as u32);
        let dir = farm.mount(0).join(number.to_string());
        for name in (0..).map(|it: u32| it.to_string()).take_while(|_| !is_over.load(SeqCst)) {
            File::create_new(dir.join(&name))?.write_all(name.as_bytes())?;
            assert_eq!(fs::read_to_string(dir.join(&name))?, name);
            saved.fetch_add(1, SeqCst);
        }
        std::io::Result::Ok(())
    };
    thread::scope(|scope| {
        let savers = Vec::from_iter((1..=THREADS).map(|it| scope.spawn(move || save_files(it))));
        let operator = scope.spawn(|| {
            for _ in 0..2 {
                let goal = saved.load(SeqCst) + THREADS;
                within(3 * SOON, || (saved.load(SeqCst) > goal).then_some(()));
                farm.run("baton dev reload . 0");
            }
        });
        let reloaded = operator.join();
        is_over.store(true, SeqCst);
        savers.into_iter().for_each(|it| it.join().unwrap().unwrap());
        reloaded.unwrap();
    });
    assert_eq!(farm.run("find mnt/1 -type f | wc -l").trim(), saved.into_inner().to_string());
}
