//! One file used from several nodes at once: locks, appends, and handles that outlive a name.

mod common;

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Read, Write},
    os::{
        fd::AsRawFd,
        unix::{fs::FileExt, thread::JoinHandleExt},
    },
    path::Path,
    thread,
    time::Duration,
};

use common::{Cluster, within};
use libc::{
    F_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK, c_int,
};

const PATIENT: Duration = Duration::from_secs(30);

fn open(mount: &Path) -> File {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).truncate(false).open(mount.join("file")).unwrap()
}

fn fcntl(
    file: &File,
    command: c_int,
    kind: c_int,
    start: i64,
    len: i64,
) -> io::Result<libc::flock> {
    let mut lock =
        libc::flock { l_type: kind as _, l_whence: 0, l_start: start, l_len: len, l_pid: 0 };
    // SAFETY: these commands take a pointer to a `flock`, which outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Waits until the file's leader has this many requests in its queue for locks.
#[track_caller]
fn await_waiters(cluster: &Cluster, count: usize) {
    within(PATIENT, || {
        let report = cluster.sh("baton explain mnt/0/file --json");
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        (report["waiters"].as_array().unwrap().len() == count).then_some(())
    });
}

fn is_busy(result: io::Result<libc::flock>) -> bool {
    result.is_err_and(|error| error.raw_os_error() == Some(libc::EAGAIN))
}

#[test]
fn range_locks_exclude_other_nodes_and_end_at_close() {
    let cluster = Cluster::up();
    let [first, second] = [0, 1].map(|node| open(&cluster.mount(node)));
    fcntl(&first, F_SETLK, F_WRLCK, 10, 10).unwrap();
    fcntl(&first, F_SETLK, F_RDLCK, 30, 10).unwrap();
    assert!(is_busy(fcntl(&second, F_SETLK, F_RDLCK, 19, 2)));
    assert!(is_busy(fcntl(&second, F_OFD_SETLK, F_WRLCK, 35, 0)));
    fcntl(&second, F_SETLK, F_RDLCK, 20, 20).unwrap();
    let holder = fcntl(&second, F_GETLK, F_RDLCK, 0, 0).unwrap();
    assert_eq!((c_int::from(holder.l_type), holder.l_start, holder.l_len), (F_WRLCK, 10, 10));

    let waiter = thread::spawn(move || fcntl(&second, F_SETLKW, F_WRLCK, 0, 0).map(drop));
    await_waiters(&cluster, 1);
    assert!(!waiter.is_finished());
    drop(first);
    waiter.join().unwrap().unwrap();
}

#[test]
fn a_counter_under_a_lock_loses_no_increment() {
    let cluster = Cluster::up();
    open(&cluster.mount(0)).write_all(&0u64.to_le_bytes()).unwrap();
    let increment = |file: &File| {
        let mut counter = [0; 8];
        fcntl(file, F_OFD_SETLKW, F_WRLCK, 0, 8).unwrap();
        file.read_exact_at(&mut counter, 0).unwrap();
        file.write_all_at(&(u64::from_le_bytes(counter) + 1).to_le_bytes(), 0).unwrap();
        fcntl(file, F_OFD_SETLK, F_UNLCK, 0, 8).unwrap();
    };
    thread::scope(|scope| {
        for file in (0..10).map(|worker| open(&cluster.mount(worker % 5))) {
            scope.spawn(move || (0..30).for_each(|_| increment(&file)));
        }
    });
    assert_eq!(fs::read(cluster.mount(3).join("file")).unwrap(), 300u64.to_le_bytes());
}

#[test]
fn flock_waiters_on_other_nodes_are_served_in_turn() {
    let cluster = Cluster::up();
    let holder = open(&cluster.mount(0));
    holder.lock().unwrap();
    assert!(matches!(open(&cluster.mount(1)).try_lock_shared(), Err(TryLockError::WouldBlock)));
    let (served, order) = std::sync::mpsc::channel();
    for (place, node) in [3, 1, 4, 2].into_iter().enumerate() {
        let (file, served) = (open(&cluster.mount(node)), served.clone());
        thread::spawn(move || {
            file.lock().unwrap();
            served.send(node).unwrap();
        });
        await_waiters(&cluster, place + 1);
    }
    drop(holder);
    assert_eq!([(); 4].map(|()| order.recv_timeout(PATIENT).unwrap()), [3, 1, 4, 2]);
}

#[test]
fn a_lock_is_free_on_every_node_as_soon_as_its_last_close_returns() {
    let cluster = Cluster::up();
    let take_turns = || {
        // A program that another test starts would keep a shared descriptor open for a moment.
        // SAFETY: this thread uses only descriptors that it opens from here on.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
        let mut file = open(&cluster.mount(0));
        for turn in 1..300 {
            let next = open(&cluster.mount(turn % 5));
            file.try_lock().unwrap();
            fcntl(&file, F_OFD_SETLK, F_WRLCK, 0, 0).unwrap();
            file = next;
            let in_the_way = (turn % 2 == 0).then(|| fcntl(&file, F_GETLK, F_WRLCK, 0, 0).unwrap());
            assert!(in_the_way.is_none_or(|lock| c_int::from(lock.l_type) == F_UNLCK));
        }
    };
    thread::scope(|scope| drop(scope.spawn(take_turns)));
}

#[test]
fn a_signal_ends_a_wait_for_a_lock_and_leaves_nothing_queued() {
    extern "C" fn ignore(_: c_int) {}
    // SAFETY: all zeros is a valid `sigaction`, and the handler does nothing.
    unsafe {
        let sa_sigaction = ignore as extern "C" fn(c_int) as usize;
        let action = libc::sigaction { sa_sigaction, ..std::mem::zeroed() };
        libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut());
    }
    let cluster = Cluster::up();
    let [holder, waiting, late] = [0, 1, 2].map(|node| open(&cluster.mount(node)));
    fcntl(&holder, F_OFD_SETLK, F_WRLCK, 0, 0).unwrap();
    let waiter = thread::spawn(move || (fcntl(&waiting, F_OFD_SETLKW, F_WRLCK, 0, 0), waiting));
    await_waiters(&cluster, 1);
    within(PATIENT, || {
        // SAFETY: the thread has not been joined, so its id is still valid.
        unsafe { libc::pthread_kill(waiter.as_pthread_t(), libc::SIGUSR1) };
        waiter.is_finished().then_some(())
    });
    let (result, _still_open) = waiter.join().unwrap();
    assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::Interrupted));
    fcntl(&holder, F_OFD_SETLK, F_UNLCK, 0, 0).unwrap();
    fcntl(&late, F_OFD_SETLK, F_WRLCK, 0, 0).unwrap();

    late.lock().unwrap();
    cluster.sh("timeout --signal KILL 1 flock mnt/3/file true || test $? = 137");
}

#[test]
fn appends_from_every_node_are_whole_and_in_order() {
    const RECORDS: usize = 60;
    let record = |writer: usize, number: usize| {
        format!("{writer} {number} {}\n", "x".repeat([10, 6_000, 70_000][number % 7 % 3]))
    };
    let cluster = Cluster::up();
    thread::scope(|scope| {
        for writer in 0..10 {
            let path = cluster.mount(writer % 5).join("manifest");
            scope.spawn(move || {
                let mut file = OpenOptions::new().append(true).create(true).open(path).unwrap();
                for record in (0..RECORDS).map(|number| record(writer, number)) {
                    assert_eq!(file.write(record.as_bytes()).unwrap(), record.len());
                }
            });
        }
    });
    let mut next = [0; 10];
    let manifest = fs::read_to_string(cluster.mount(2).join("manifest")).unwrap();
    for line in manifest.split_inclusive('\n') {
        let writer: usize = line[..1].parse().unwrap();
        assert!(line == record(writer, next[writer]), "record {} of {writer}", next[writer]);
        next[writer] += 1;
    }
    assert_eq!(next, [RECORDS; 10]);
}

#[test]
fn an_open_file_outlives_being_unlinked_or_replaced_elsewhere() {
    let cluster = Cluster::up();
    let contents: Vec<u8> = (0..6_000_000u32).map(|i| (i % 251) as u8).collect();
    let handles = ["unlinked", "replaced"].map(|name| {
        fs::write(cluster.mount(0).join(name), &contents).unwrap();
        File::open(cluster.mount(1).join(name)).unwrap()
    });
    cluster.sh("rm mnt/2/unlinked; echo new >mnt/3/draft; mv mnt/3/draft mnt/3/replaced");
    assert_eq!(cluster.sh("ls mnt/1; cat mnt/1/replaced"), "replaced\nnew\n");
    for mut handle in handles {
        let mut read = Vec::new();
        handle.read_to_end(&mut read).unwrap();
        assert!(read == contents);
    }
}
