//! Directories that other mounts move while this mount's kernel cannot get the locks to follow, or its daemon is slow to.

use std::{
    env,
    fs::{self, File},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    ptr,
    sync::{Barrier, mpsc},
    thread,
    time::{Duration, Instant},
};

use baton_wire::timing::PUSH_LIMIT;
use rustix::{
    fs::{AtFlags, CWD, Mode, RenameFlags, mkdirat, renameat_with, unlinkat},
    mount::{MountFlags, UnmountFlags, mount, unmount},
};

use crate::{
    common::{
        Cluster,
        jam::{Listing, path_of, stuck_in},
        signals::signal,
        within,
    },
    names::directory,
    places::{Program, enter_alone},
    while_checking,
};

/// The kernel forgets the directory while the first move is held up, and finds it anew after the second.
#[test]
fn a_move_that_was_held_up_does_not_undo_a_later_one() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    for dir in ["wip/shot/frame", "review", "final"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    assert!(here.join("wip/shot").exists());
    let jam = Listing::with_queue(&here.join("review"));
    fs::rename(there.join("wip/shot"), there.join("review/shot")).unwrap();
    assert!(!here.join("wip/shot").exists());
    fs::rename(there.join("review/shot"), there.join("final/shot")).unwrap();
    let shot = File::open(here.join("final/shot")).unwrap();

    // This queues behind the daemon's lookup. The kernel could not move the directory out again.
    let _next = Listing::with_queue(&here.join("review"));
    drop(jam);
    thread::sleep(Duration::from_millis(200));
    assert!(here.join("final/shot/frame").try_exists().unwrap());
    assert_eq!(path_of(&shot), here.join("final/shot"));
}

/// Has another mount move `wip/shot` to `final/shot` while a rename here keeps the kernel's lock on moves.
fn move_during_a_stuck_rename(here: &Path, there: &Path) -> Listing {
    ["listed", "from/other", "final"]
        .iter()
        .for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let jam = Listing::with_rename(here.join("from/other"), &here.join("listed"));
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
    jam
}

#[test]
fn a_directory_that_is_looked_up_and_entered_while_its_move_is_held_up_has_one_path_for_all() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot/sub")).unwrap();
    let found = File::open(here.join("wip/shot")).unwrap();
    fs::create_dir(there.join("final")).unwrap();
    let jam = Listing::of(&here.join("wip"));
    let (from, to) = (there.join("wip/shot"), there.join("final/shot"));
    let mover = thread::spawn(|| fs::rename(from, to).unwrap());
    let sub = here.join("final/shot/sub");
    while !sub.try_exists().unwrap() {}

    let (began, has_begun) = mpsc::channel();
    let newcomer = thread::spawn(move || {
        began.send(()).unwrap();
        enter_alone(&sub);
        mover.join().unwrap();
        fs::rename(there.join("final/shot"), there.join("take")).unwrap();
        let path = env::current_dir();
        env::set_current_dir("/").unwrap();
        path.unwrap()
    });
    has_begun.recv().unwrap();
    thread::sleep(Duration::from_millis(20));
    drop(jam);
    assert_eq!(newcomer.join().unwrap(), here.join("take/sub"));
    assert_eq!(path_of(&found), here.join("take"));
}

#[test]
fn a_move_is_followed_as_soon_as_the_kernel_lets_go_of_its_lock_however_late() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot")).unwrap();
    let found = File::open(here.join("wip/shot")).unwrap();
    let jam = move_during_a_stuck_rename(&here, &there);
    assert!(here.join("final/shot").try_exists().unwrap());
    drop(jam);
    within(Duration::from_secs(20), || (path_of(&found) == here.join("final/shot")).then_some(()));
}

/// A departure: the kernel moves no directory to another parent during such a rename.
#[test]
fn a_working_directory_follows_a_move_while_a_rename_on_its_own_mount_is_stuck() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir_all(there.join("wip/shot")).unwrap();
    let idler = Program::within(&here.join("wip/shot"));
    let _jam = move_during_a_stuck_rename(&here, &there);
    assert_eq!(idler.path(&here), Path::new("final/shot"));
}

/// Has another mount move `wip/shot` to `final/shot`, and makes two calls here between the commit and our
/// kernel's move. The first may wait for that.
fn during_a_move<T: Send>(
    cluster: &Cluster,
    call: impl FnOnce() -> T + Send,
    meanwhile: impl FnOnce(),
) -> T {
    let [here, there, aside] = [0, 1, 2].map(|node| cluster.mount(node));
    fs::create_dir(there.join("final")).unwrap();
    thread::scope(|scope| {
        let jam = Listing::of(&here.join("wip"));
        scope.spawn(|| fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap());
        within(Duration::from_secs(60), || aside.join("final/shot").exists().then_some(()));
        let call = scope.spawn(call);
        thread::sleep(Duration::from_millis(50));
        meanwhile();
        drop(jam);
        call.join().unwrap()
    })
}

#[test]
fn a_working_directory_has_a_path_while_its_old_name_is_looked_up_during_a_move() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::create_dir_all(there.join("wip/draft")).unwrap();
    let idler = Program::within(&here.join("wip/draft"));
    // After this the name gets no lifetime, whose eviction would hold the lookup back by itself.
    fs::rename(there.join("wip/draft"), there.join("wip/shot")).unwrap();
    let has_a_path = || assert_eq!(idler.path(&here), Path::new("wip/shot"));
    assert!(!during_a_move(&cluster, || here.join("wip/shot").try_exists().unwrap(), has_a_path));
    assert_eq!(idler.path(&here), Path::new("final/shot"));
}

#[test]
fn a_path_descriptor_that_is_opened_by_the_new_name_during_a_move_follows_the_next_one() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::create_dir_all(here.join("wip/shot")).unwrap();
    let _idler = Program::within(&here.join("wip/shot"));
    let open =
        || File::options().read(true).custom_flags(libc::O_PATH).open(here.join("final/shot"));
    let found = during_a_move(&cluster, open, || ()).unwrap();
    fs::rename(there.join("final/shot"), there.join("take")).unwrap();
    assert_eq!(path_of(&found), here.join("take"));
}

/// No survey looks at a descriptor. The mover is stopped a little later in each round, so that some rounds
/// catch it between its commit and its push.
#[test]
fn a_move_is_followed_though_its_mover_stops_in_the_middle_of_the_rename() {
    let cluster = Cluster::up();
    let [here, aside, there] = [0, 1, 4].map(|node| cluster.mount(node));
    fs::create_dir(there.join("0")).unwrap();
    let found = File::open(here.join("0")).unwrap();
    let rename = |from: u32| {
        fs::rename(there.join(from.to_string()), there.join((from + 1).to_string())).unwrap();
    };
    let began = Instant::now();
    rename(0);
    let takes = began.elapsed();
    for round in 1..8 {
        thread::scope(|scope| {
            scope.spawn(|| rename(round));
            thread::sleep(takes * round / 8);
            signal(cluster.pid(4), libc::SIGSTOP);
            let check = scope.spawn(|| {
                thread::sleep(takes);
                let to = (round + 1).to_string();
                if aside.join(&to).try_exists().unwrap() {
                    let has_followed = || (path_of(&found) == here.join(&to)).then_some(());
                    within(Duration::from_secs(20), has_followed);
                }
            });
            let checked = check.join();
            signal(cluster.pid(4), libc::SIGCONT);
            checked.unwrap();
        });
    }
}

/// Each kernel keeps its lock on moves until its own rename is answered, so they must take turns. Each
/// mover's thread first calls `prepare` with the new name.
fn move_each_others_working_directories(prepare: impl Fn(&Path) + Sync) {
    let cluster = Cluster::up();
    for round in 0..5 {
        let (tops, start) = (directory(&cluster, round), Barrier::new(2));
        let shown_after_move = |side: usize| {
            let (from, to) = (format!("wip{side}/shot"), format!("shot{side}"));
            fs::create_dir_all(tops[side].join(&from)).unwrap();
            let idler = Program::within(&tops[1 - side].join(&from));
            prepare(&tops[side].join(&to));
            start.wait();
            fs::rename(tops[side].join(from), tops[side].join(to)).unwrap();
            idler.path(&tops[1 - side])
        };
        let shown = thread::scope(|scope| {
            let other = scope.spawn(|| shown_after_move(1));
            [shown_after_move(0), other.join().unwrap()]
        });
        assert_eq!(shown, ["shot0", "shot1"].map(PathBuf::from));
    }
}

#[test]
fn two_mounts_that_move_each_others_working_directories_at_once_have_both_followed() {
    move_each_others_working_directories(|_| ());
}

#[test]
fn two_mounts_that_move_each_others_working_directories_over_empty_ones_have_both_followed() {
    move_each_others_working_directories(|to| fs::create_dir(to).unwrap());
}

/// The `rmdir` is sent back, since its thread last saw another directory under that name.
#[test]
fn two_mounts_that_move_each_others_working_directories_after_a_lost_race_have_both_followed() {
    move_each_others_working_directories(|to| {
        fs::create_dir(to.with_extension("tmp")).unwrap();
        let quiet = File::open(to.with_extension("tmp")).unwrap();
        let make = || mkdirat(&quiet, "d", Mode::RWXU).unwrap();
        let remove = || unlinkat(&quiet, "d", AtFlags::REMOVEDIR).unwrap();
        make();
        thread::scope(|scope| drop(scope.spawn(|| (remove(), make()))));
        remove();
    });
}

/// Each of its two tries waits for a lock in the kernel, and then meets another mount's move.
#[test]
fn a_renames_second_try_goes_ahead_though_it_has_outlasted_its_claim() {
    const PAST_CLAIM: Duration = Duration::from_secs(26);
    let cluster = Cluster::up();
    let [here, there, aside] = [0, 1, 2].map(|node| cluster.mount(node));
    for dir in ["from/shot", "to", "other", "listed", "wip/0", "wip/1", "final"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    let _idlers = ["wip/0", "wip/1"].map(|it| Program::within(&here.join(it)));
    let release_during_move = |jam: Listing, name: &str| {
        let (from, to) = (there.join("wip").join(name), Path::new("final").join(name));
        thread::scope(|scope| {
            scope.spawn(|| fs::rename(from, there.join(&to)).unwrap());
            within(Duration::from_secs(60), || aside.join(&to).exists().then_some(()));
            drop(jam);
        });
    };
    let start = |from: &str, to: &str| {
        let (from, to) = (here.join(from), here.join(to));
        stuck_in("rename", || fs::rename(from, to))
    };

    fs::write(here.join("other/note"), "").unwrap();
    let [first_jam, second_jam] = ["to", "listed"].map(|it| Listing::of(&here.join(it)));
    let rename = start("from/shot", "to/shot");
    // This takes the kernel's lock on moves between the two tries.
    let blocker = start("other/note", "listed/note");
    release_during_move(first_jam, "0");
    thread::sleep(PAST_CLAIM);
    release_during_move(second_jam, "1");
    [blocker, rename].into_iter().for_each(|it| it.join().unwrap().unwrap());
    assert!(there.join("to/shot").is_dir());
}

/// A lookup that brought one directory would drop the other's name.
fn exchange_working_directories(names: [&str; 2], meanwhile: impl Fn(&Path) + Sync) {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    names.iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let idlers = names.map(|it| Program::within(&here.join(it)));
    let check = || {
        for shown in idlers.iter().map(|it| it.path(&here)) {
            assert!(names.iter().any(|it| shown == Path::new(it)), "{shown:?}");
        }
    };
    let [a, b] = names.map(|it| there.join(it));
    let first = fs::metadata(&a).unwrap().ino();
    while_checking(&[&check, &|| names.iter().for_each(|it| meanwhile(&here.join(it)))], || {
        for turn in 1..=30 {
            renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
            assert_eq!(idlers[0].path(&here), Path::new(names[turn % 2]));
            if turn % 5 == 0 {
                let ino = |top: &PathBuf| fs::metadata(top.join(names[turn % 2])).unwrap().ino();
                assert_eq!([&here, &there].map(ino), [first; 2]);
            }
        }
    });
}

#[test]
fn working_directories_keep_their_paths_while_another_mount_exchanges_them() {
    exchange_working_directories(["blue", "green"], |_| thread::yield_now());
}

#[test]
fn working_directories_keep_their_paths_while_they_are_looked_up_and_exchanged_between_parents() {
    exchange_working_directories(["wip/shot", "final/take"], |it| assert!(it.is_dir()));
}

#[test]
fn a_mount_on_a_directory_stays_there_while_another_node_exchanges_that() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    ["blue", "green"].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
    let found = ["blue", "green"].map(|it| File::open(here.join(it)).unwrap());
    for name in ["blue", "green"] {
        mount("tmpfs", here.join(name), "tmpfs", MountFlags::empty(), None).unwrap();
        fs::write(here.join(name).join("was"), name).unwrap();
    }
    renameat_with(CWD, there.join("blue"), CWD, there.join("green"), RenameFlags::EXCHANGE)
        .unwrap();
    for (dir, [old, new]) in found.iter().zip([["blue", "green"], ["green", "blue"]]) {
        assert_eq!(path_of(dir), here.join(new));
        assert_eq!(fs::read_to_string(here.join(new).join("was")).unwrap(), old);
        unmount(here.join(new), UnmountFlags::DETACH).unwrap();
    }
}

/// Whoever is sent back finds other directories under its names. A mount that fell two exchanges behind
/// would have three in a ring, and must drop one's name.
#[test]
fn working_directories_that_several_mounts_exchange_at_once_always_have_a_path() {
    let cluster = Cluster::up();
    let (tops, names) = ([0, 1, 2, 3].map(|node| cluster.mount(node)), ["blue", "green", "red"]);
    names.iter().for_each(|it| fs::create_dir(tops[0].join(it)).unwrap());
    let _idlers = tops.each_ref().map(|top| names.map(|it| Program::within(&top.join(it))));
    let found = tops.each_ref().map(|top| names.map(|it| File::open(top.join(it)).unwrap()));
    let check = || {
        for shown in found.as_flattened().iter().map(path_of) {
            assert!(names.iter().any(|it| shown.ends_with(it)), "{shown:?}");
        }
    };
    let exchange = &|node: usize| {
        let [a, b] = [node, (node + 1) % 3].map(|it| tops[node].join(names[it]));
        (0..15).for_each(|_| renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap());
    };
    while_checking(&[&check], || {
        thread::scope(|scope| (0..3).for_each(|node| drop(scope.spawn(move || exchange(node)))));
    });
    for dir in found.as_flattened() {
        assert_eq!(fs::metadata(path_of(dir)).unwrap().ino(), dir.metadata().unwrap().ino());
    }
}

/// A lookup that was past the parent at the commit is answered while the kernel still has the old names.
#[test]
fn a_working_directory_keeps_its_path_while_its_own_mount_renames_it_and_looks_it_up() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let names = ["blue", "green"];
    fs::create_dir(there.join(names[0])).unwrap();
    let idler = Program::within(&here.join(names[0]));
    let check = || {
        let shown = idler.path(&here);
        assert!(names.iter().any(|it| shown == Path::new(it)), "{shown:?}");
    };
    let look = || names.iter().for_each(|it| _ = here.join(it).try_exists().unwrap());
    while_checking(&[&check, &look], || {
        for turn in 0..100 {
            fs::rename(here.join(names[turn % 2]), here.join(names[1 - turn % 2])).unwrap();
        }
    });
}

/// Stops the thread once it is idle, so that it has none of the daemon's locks. It goes on when the calling thread ends.
fn stop_when_idle(thread: i32) {
    // SAFETY: none of these requests takes an address.
    let trace = |request| unsafe { libc::ptrace(request, thread, 0_usize, 0_usize) } == 0;
    let is_idle = |call: String| call.starts_with(&format!("{} ", libc::SYS_futex));
    trace(libc::PTRACE_SEIZE);
    while trace(libc::PTRACE_INTERRUPT) {
        // SAFETY: it asks for no status.
        unsafe { libc::waitpid(thread, ptr::null_mut(), libc::__WALL) };
        if fs::read_to_string(format!("/proc/{thread}/syscall")).is_ok_and(is_idle) {
            return;
        }
        trace(libc::PTRACE_CONT);
        thread::sleep(Duration::from_millis(1));
    }
    // Only a thread that is ending cannot be traced.
    within(Duration::from_secs(20), || fs::metadata(format!("/proc/{thread}")).err());
}

/// Makes the call while the daemon's threads of this name get no processor, for longer than a mover waits for a lock.
pub fn while_starving<T>(daemon: u32, name: &str, call: impl FnOnce() -> T) -> T {
    let (stopped, have_stopped) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || {
            for task in fs::read_dir(format!("/proc/{daemon}/task")).unwrap().flatten() {
                if fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == name) {
                    stop_when_idle(task.file_name().to_str().unwrap().parse().unwrap());
                }
            }
            stopped.send(()).unwrap();
            thread::sleep(PUSH_LIMIT * 3 / 2);
        });
        have_stopped.recv().unwrap();
        call()
    })
}

/// The first move starts the threads that follow such moves.
fn move_beside_starved_threads(threads: &str, how: RenameFlags) {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::create_dir(there.join("blue")).unwrap();
    if how == RenameFlags::EXCHANGE {
        fs::create_dir(there.join("green")).unwrap();
    }
    let (idler, _other) = (Program::within(&here.join("blue")), File::open(here.join("green")));
    let path_after = |from, to| {
        renameat_with(CWD, there.join(from), CWD, there.join(to), how).unwrap();
        idler.path(&here)
    };
    assert_eq!(path_after("blue", "green"), Path::new("green"));
    let path = while_starving(cluster.pid(0), threads, || path_after("green", "blue"));
    assert_eq!(path, Path::new("blue"));
}

#[test]
fn a_rename_waits_for_a_mount_that_gets_no_processor_to_follow_it() {
    move_beside_starved_threads("fuse-walk", RenameFlags::empty());
}

#[test]
fn an_exchange_waits_for_a_mount_that_gets_no_processor_to_follow_it() {
    move_beside_starved_threads("baton-exchange", RenameFlags::EXCHANGE);
}
