//! Programs that stay where they are while a directory is moved, or the mount point is covered.

use std::{
    env,
    fs::{self, File},
    iter, mem,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::{
        Barrier, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use baton_wire::timing::{PUSH_LIMIT, SURVEY_EVERY};
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, mkdirat, openat, renameat, renameat_with, statat,
};

use crate::{
    common::{
        Cluster,
        jam::path_of,
        load,
        signals::signal,
        starved::{Starved, restart_with_mock_proc},
        within,
    },
    names::directory,
    rounds, while_checking,
};

#[test]
fn dot_dot_leads_to_the_new_parent_after_each_move_by_another_mount() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let parents = ["wip", "final/lit", "final"];
        for dir in ["wip/shot/sub", "final/lit"] {
            fs::create_dir_all(there.join(dir)).unwrap();
        }
        let [shot, sub] =
            ["wip/shot", "wip/shot/sub"].map(|dir| File::open(here.join(dir)).unwrap());
        let ino = |dir, path| statat(dir, path, AtFlags::empty()).unwrap().st_ino;
        for (from, to) in [(0, 1), (1, 2), (2, 0)].map(|(a, b)| (parents[a], parents[b])) {
            fs::rename(there.join(from).join("shot"), there.join(to).join("shot")).unwrap();
            if round % 2 == 0 {
                fs::metadata(here.join(to).join("shot/sub")).unwrap();
            }
            let parent = fs::metadata(there.join(to)).unwrap().ino();
            let check = || assert_eq!([ino(&sub, "../.."), ino(&shot, "..")], [parent; 2]);
            // These make it a busy directory, whose attributes a walk does without.
            while_checking(&[&check], || {
                for frame in 0..round % 3 * 4 {
                    fs::write(there.join(to).join(format!("shot/{frame}.{from:.1}")), "").unwrap();
                }
            });
        }
    });
}

/// The kernel moves the directory that it has looked up, though the shard may have moved the file.
#[test]
fn dot_dot_is_right_after_a_rename_that_races_an_exchange_with_a_file() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        ["wip/a", "final"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
        fs::write(there.join("wip/b"), "").unwrap();
        let shot = File::open(here.join("wip/a")).unwrap();
        let [a, b] = ["wip/a", "wip/b"].map(|name| there.join(name));
        let swap = || renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE);
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| iter::repeat_with(swap).find(|it| it.is_err() || is_over.load(SeqCst)));
            thread::sleep(Duration::from_micros(round * 997 % 4000));
            let renamed = fs::rename(here.join("wip/a"), here.join("final/a"));
            is_over.store(true, SeqCst);
            renamed.unwrap();
        });
        let parent = if there.join("final/a").is_dir() { "final" } else { "wip" };
        let found = statat(&shot, "..", AtFlags::empty()).unwrap();
        assert_eq!(found.st_ino, fs::metadata(there.join(parent)).unwrap().ino(), "round {round}");
    });
}

/// The kernel refuses by itself to move a directory below itself, or over one of its ancestors.
#[test]
fn a_rename_is_not_refused_for_a_former_ancestor_of_an_open_directory() {
    let cluster = Cluster::up();
    for round in 0..2 {
        let [here, there] = directory(&cluster, round);
        fs::create_dir_all(there.join("wip/seq/shot/take")).unwrap();
        let shot = File::open(here.join("wip/seq/shot")).unwrap();
        fs::rename(there.join("wip/seq"), there.join("seq")).unwrap();
        match round {
            0 => renameat(CWD, here.join("wip"), &shot, "wip").unwrap(),
            _ => renameat(&shot, "take", CWD, here.join("wip")).unwrap(),
        }
    }
}

/// The kernel moves a directory only if it finds its parent's lock free, and that for renames.
#[test]
fn a_directory_that_another_mount_moves_can_be_walked_while_its_own_mount_is_busy() {
    let cluster = Cluster::up();
    for round in 0..2 {
        let [here, there] = directory(&cluster, round);
        for dir in ["wip/shot", "final", "in", "out"] {
            fs::create_dir_all(there.join(dir)).unwrap();
        }
        let shot = File::open(here.join("wip/shot")).unwrap();
        let busy = || {
            let name = format!("{:?}", thread::current().id());
            let [made, moved] = [["wip", "wip"], ["in", "out"]][round as usize]
                .map(|dir| here.join(dir).join(&name));
            fs::create_dir(&made).unwrap();
            fs::rename(&made, &moved).unwrap();
            fs::remove_dir(moved).unwrap();
        };
        while_checking(&[&busy, &busy, &busy], || {
            fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
            let parent = statat(&shot, "..", AtFlags::empty()).unwrap();
            assert_eq!(parent.st_ino, fs::metadata(there.join("final")).unwrap().ino());
        });
    }
}

#[test]
fn a_directory_can_be_walked_after_a_move_to_a_path_too_long_for_one_call() {
    let cluster = Cluster::up();
    fs::create_dir(cluster.mount(1).join("shot")).unwrap();
    let shot = File::open(cluster.mount(0).join("shot")).unwrap();
    let (mut parent, name) = (File::open(cluster.mount(1)).unwrap(), "x".repeat(250));
    for _ in 0..20 {
        mkdirat(&parent, &name, Mode::RWXU).unwrap();
        parent = openat(&parent, &name, OFlags::CLOEXEC, Mode::empty()).unwrap().into();
    }
    renameat(CWD, cluster.mount(1).join("shot"), &parent, "shot").unwrap();
    let found = statat(&shot, "..", AtFlags::empty()).unwrap();
    assert_eq!(found.st_ino, parent.metadata().unwrap().ino());
}

#[test]
fn an_open_directory_keeps_its_path_when_its_own_mount_moves_it_under_walkers() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, _] = directory(&cluster, round);
        ["wip/shot", "final"].iter().for_each(|dir| fs::create_dir_all(here.join(dir)).unwrap());
        let shot = File::open(here.join("wip/shot")).unwrap();
        while_checking(&[&|| _ = statat(&shot, "..", AtFlags::empty()).unwrap()], || {
            fs::rename(here.join("wip/shot"), here.join("final/shot")).unwrap();
        });
        let path = fs::read_link(format!("/proc/self/fd/{}", shot.as_raw_fd())).unwrap();
        assert!(path.ends_with("final/shot"), "{path:?}");
    });
}

#[test]
fn a_working_directorys_path_follows_a_move_by_another_mount() {
    Cluster::up().sh("mkdir -p mnt/1/wip/shot/sub mnt/1/final
         other=$PWD/mnt/1
         cd mnt/0/wip/shot/sub
         mv $other/wip/shot $other/final/shot
         [[ $(readlink /proc/$$/cwd) == */final/shot/sub ]]");
}

#[test]
fn a_working_directory_loses_its_path_when_another_mount_removes_or_replaces_it() {
    let cluster = Cluster::up();
    let removals: [fn(&Path) -> std::io::Result<()>; _] = [
        |dir| fs::remove_dir(dir),
        |dir| fs::remove_dir(dir).and_then(|()| fs::create_dir(dir)),
        |dir| fs::remove_dir_all(dir.parent().unwrap()),
        |dir| fs::rename(dir.with_file_name("new"), dir),
    ];
    for (round, remove) in (0..12).zip(removals.iter().cycle()) {
        let [here, there] = directory(&cluster, round);
        ["wip/shot", "wip/new"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
        let idler = Program::within(&here.join("wip/shot"));
        remove(&there.join("wip/shot")).unwrap();
        assert_eq!(idler.path(&here), Path::new("wip/shot (deleted)"), "round {round}");
    }
}

/// Most are on another shard than their parent. That shows a removal after 0.4 s, unless it is hurried.
#[test]
fn most_removals_of_directories_that_another_mount_has_cached_are_quick() {
    const DIRS: usize = 40;
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let is_quick = |name: &String| {
        fs::create_dir(there.join(name)).and_then(|()| fs::metadata(here.join(name))).unwrap();
        let began = Instant::now();
        fs::remove_dir(there.join(name)).unwrap();
        began.elapsed() < Duration::from_millis(400)
    };
    let quick = (0..DIRS).map(|it| it.to_string()).filter(is_quick).count();
    assert!(quick > DIRS / 2, "{quick} were");
}

#[test]
fn a_mount_that_has_missed_the_removal_of_a_working_directory_catches_up() {
    let cluster = Cluster::up();
    let [here, there] = [4, 1].map(|node| cluster.mount(node));
    let dirs = ["wip/shot", "old/shot"];
    dirs.iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
    let idlers = dirs.map(|dir| Program::within(&here.join(dir)));
    cluster.sh("baton dev isolate . 4; rm -r mnt/1/wip/shot mnt/1/old; sleep 5; baton dev heal .");
    let gone = dirs.map(|dir| PathBuf::from(format!("{dir} (deleted)")));
    within(4 * SURVEY_EVERY, || (idlers.each_ref().map(|it| it.path(&here)) == gone).then_some(()));
}

/// The first move waits for that thread's reply to land, and stops waiting after a time. The second must not
/// take that for its own time.
#[test]
fn a_working_directory_follows_moves_beside_a_starved_caller_in_another_directory() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 4);
    let [here, there] = [4, 1].map(|node| cluster.mount(node));
    cluster.sh("mkdir -p mnt/1/tasks/0 mnt/1/frames; touch mnt/1/frames/old");
    let idler = Program::within(&here.join("tasks/0"));
    let ([(looked, has_looked), (end, has_ended)], cluster) =
        ([(); 2].map(|()| mpsc::channel::<()>()), &cluster);
    thread::scope(|scope| {
        let (frame, _end) = (here.join("frames/old"), end);
        scope.spawn(move || {
            // Its reply is followed until it has landed, whether or not the name had a lifetime.
            fs::remove_file(frame).unwrap();
            let _starved = Starved::this_thread(cluster);
            drop(looked);
            has_ended.recv()
        });
        let _ = has_looked.recv();
        for turn in 1..=4 {
            let [from, to] = [turn - 1, turn].map(|it| PathBuf::from(format!("tasks/{it}")));
            fs::rename(there.join(from), there.join(&to)).unwrap();
            assert_eq!(idler.path(&here), to);
        }
    });
}

#[test]
fn a_working_directory_follows_a_move_into_a_directory_that_another_mount_covers() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    cluster.sh("mkdir -p mnt/1/wip/shot/sub mnt/1/final");
    let idler = Program::within(&here.join("wip/shot"));
    cluster.sh("mount -t tmpfs cover mnt/0/final");
    let moved = fs::rename(there.join("wip/shot"), there.join("final/shot"));
    let shown = idler.path(&here);
    let found = fs::metadata(format!("/proc/{}/cwd/sub", idler.0.id()));
    cluster.sh("umount -l mnt/0/final");
    moved.and(found).unwrap();
    assert_eq!(shown, Path::new("final/shot"));
}

#[test]
fn open_files_paths_follow_moves_exchanges_and_replacements_by_other_mounts() {
    let cluster = Cluster::up();
    for round in 0..8 {
        let [here, there] = directory(&cluster, round);
        ["wip", "final"].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
        let files = ["wip/a", "wip/b"].map(|name| {
            fs::write(there.join(name), name).and_then(|()| File::open(here.join(name))).unwrap()
        });
        for (from, to, how, paths) in [
            ("wip/a", "final/a", RenameFlags::empty(), ["final/a", "wip/b"]),
            ("final/a", "wip/b", RenameFlags::EXCHANGE, ["wip/b", "final/a"]),
            ("wip/b", "final/a", RenameFlags::empty(), ["final/a", "final/a (deleted)"]),
        ] {
            renameat_with(CWD, there.join(from), CWD, there.join(to), how).unwrap();
            assert_eq!(files.each_ref().map(path_of), paths.map(|it| here.join(it)));
            assert_eq!(fs::read_to_string(here.join(paths[0])).unwrap(), "wip/a");
        }
        assert_eq!(fs::read_dir(there.join("wip")).unwrap().count(), 0);
    }
}

/// Each rename has the lock that its own kernel needs to follow the other.
#[test]
fn two_mounts_that_rename_each_others_open_files_at_once_are_both_followed() {
    let cluster = Cluster::up();
    let (tops, start) = (directory(&cluster, 0), Barrier::new(2));
    let rename_often = |side: usize| {
        let at = |top: usize, turn| tops[top].join(format!("{side}-{turn}"));
        fs::write(at(side, 0), "").unwrap();
        let file = File::open(at(1 - side, 0)).unwrap();
        start.wait();
        (0..20).for_each(|turn| fs::rename(at(side, turn), at(side, turn + 1)).unwrap());
        within(Duration::from_secs(20), || (path_of(&file) == at(1 - side, 20)).then_some(()));
    };
    thread::scope(|scope| drop((scope.spawn(|| rename_often(1)), rename_often(0))));
}

#[test]
fn two_mounts_that_remove_each_others_working_directories_do_not_wait_for_each_other() {
    const ROUNDS: usize = 10;
    let cluster = Cluster::up();
    let (tops, start) = (directory(&cluster, 0), Barrier::new(2));
    let remove = |side: usize, round| {
        let name = format!("{side}-{round}");
        fs::create_dir(tops[side].join(&name)).unwrap();
        let idler = Program::within(&tops[1 - side].join(&name));
        start.wait();
        let began = Instant::now();
        fs::remove_dir(tops[side].join(&name)).unwrap();
        assert_eq!(idler.path(&tops[1 - side]), Path::new(&format!("{name} (deleted)")));
        began.elapsed()
    };
    let is_quick = |round: &usize| {
        thread::scope(|scope| {
            let other = scope.spawn(|| remove(1, *round));
            remove(0, *round).max(other.join().unwrap()) < PUSH_LIMIT
        })
    };
    let quick = (0..ROUNDS).filter(is_quick).count();
    assert!(quick > ROUNDS / 2, "{quick} were");
}

#[test]
fn an_open_files_path_follows_a_rename_by_another_mount() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let file = File::create(here.join("old")).unwrap();
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert_eq!(
        fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(),
        here.join("new")
    );
}

/// An open bug: the daemon does not hear of such a descriptor.
#[test]
fn a_path_descriptors_path_follows_a_rename_by_another_mount() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::write(there.join("old"), "").unwrap();
    let file = crate::ids::handle(&here.join("old"));
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert_eq!(path_of(&file), here.join("new"));
}

/// A program that is killed when this is dropped.
pub struct Program(pub Child);

impl Program {
    /// It does nothing in this working directory.
    pub fn within(dir: &Path) -> Self {
        Self(Command::new("sleep").arg("600").current_dir(dir).spawn().unwrap())
    }

    /// What its `getcwd` would give, below this directory.
    pub fn path(&self, top: &Path) -> PathBuf {
        let path = fs::read_link(format!("/proc/{}/cwd", self.0.id())).unwrap();
        path.strip_prefix(top).unwrap().into()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A `chdir` first finds the directory and then enters it, and `/proc` shows nothing in between.
/// A descriptor holds it at that point for as long as the move takes.
#[test]
fn a_directory_that_is_found_before_a_move_and_entered_after_it_has_its_new_path() {
    let cluster = Cluster::up();
    for (round, to) in ["wip/take", "final/shot"].into_iter().enumerate() {
        let [here, there] = directory(&cluster, round as u64);
        ["wip/shot/sub", "final"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
        let found = File::open(here.join("wip/shot/sub")).unwrap();
        fs::rename(there.join("wip/shot"), there.join(to)).unwrap();
        let idler = Program::within(format!("/proc/self/fd/{}", found.as_raw_fd()).as_ref());
        assert_eq!(idler.path(&here), Path::new(to).join("sub"));
    }
}

/// Changes the working directory of the calling thread, and of no other.
pub fn enter_alone(dir: &Path) {
    // SAFETY: the thread gets its own copy of the working directory, and nothing else changes.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_FS) }, 0);
    env::set_current_dir(dir).unwrap();
}

#[test]
fn a_threads_own_working_directory_follows_a_move_by_another_mount() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    ["wip/shot", "final"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
    let work = move || {
        enter_alone(&here.join("wip/shot"));
        fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
        let path = env::current_dir();
        env::set_current_dir("/").unwrap();
        assert_eq!(path.unwrap(), here.join("final/shot"));
    };
    thread::spawn(work).join().unwrap();
}

#[test]
fn a_working_directory_follows_every_move_while_others_look_for_the_names() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    for dir in ["wip/a/sub", "final"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    let idlers = ["wip/a", "wip/a/sub"].map(|dir| Program::within(&here.join(dir)));
    let paths = ["wip/a", "wip/b", "final/b", "final/a", "wip/a"];
    let look = || {
        paths.iter().for_each(|path| _ = fs::metadata(here.join(path).join("sub")));
        fs::read_dir(here.join("final")).unwrap().for_each(drop);
        thread::sleep(Duration::from_millis(1));
    };
    let move_around = || {
        for (from, to) in paths.iter().zip(&paths[1..]).cycle().take(24) {
            fs::rename(there.join(from), there.join(to)).unwrap();
            let shown = || idlers.each_ref().map(|idler| idler.path(&here));
            let right = [to.into(), Path::new(to).join("sub")];
            assert_eq!(shown()[1], right[1]);
            // A lookup of the old name that is sent late can make `getcwd` fail for a moment.
            within(Duration::from_secs(30), || (shown() == right).then_some(()));
        }
    };
    move_around();
    while_checking(&[&look], move_around);
}

#[test]
fn a_working_directory_has_its_old_path_or_its_new_one_all_through_a_move() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    ["wip/shot/sub", "final"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
    let idler = Program::within(&here.join("wip/shot/sub"));
    let paths = ["wip/shot", "final/shot"];
    let check = || {
        let shown = idler.path(&here);
        assert!(paths.iter().any(|it| shown == Path::new(it).join("sub")), "{shown:?}");
    };
    while_checking(&[&check], || {
        for turn in 0..20 {
            fs::rename(there.join(paths[turn % 2]), there.join(paths[1 - turn % 2])).unwrap();
        }
    });
}

/// Some of the lookups are past the parent when the notice comes, and are answered after the commit.
#[test]
fn a_working_directory_never_loses_its_path_to_lookups_that_race_its_moves() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let path = |turn: usize| format!("{}/{turn}", ["wip", "final"][turn / 2 % 2]);
    ["wip/0", "final"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
    let (idler, moves) = (Program::within(&here.join("wip/0")), AtomicUsize::new(0));
    let look = || {
        let turn = moves.load(SeqCst);
        assert!(turn == 0 || !here.join(path(turn - 1)).try_exists().unwrap());
        here.join(path(turn)).try_exists().unwrap();
    };
    let check = || {
        let shown = idler.path(&here);
        assert!(!shown.to_str().unwrap().ends_with("(deleted)"), "{shown:?}");
    };
    while_checking(&[&look, &look, &check], || {
        for turn in 0..40 {
            fs::rename(there.join(path(turn)), there.join(path(turn + 1))).unwrap();
            moves.fetch_add(1, SeqCst);
        }
    });
}

#[test]
fn a_chrooted_programs_working_directory_follows_a_move_and_stays_below_its_root() {
    Cluster::up().sh(r#"mkdir -p mnt/1/jail/{wip/shot,final}
python3 - <<'END'
import os
other = os.open('mnt/1', os.O_PATH)
os.chroot('mnt/0/jail')
os.chdir('/wip/shot')
for move in ('jail/wip/shot', 'jail/final/shot'), ('jail', 'cell'):
    os.rename(*move, src_dir_fd=other, dst_dir_fd=other)
    assert os.getcwd() == '/final/shot', os.getcwd()
    assert os.path.samefile('../../..', '/')
END"#);
}

/// Each kernel makes one move at a time, and needs that turn to follow the other's.
#[test]
fn two_mounts_that_move_each_others_working_directories_do_not_wait_each_other_out() {
    const EACH: usize = 12;
    let cluster = Cluster::up();
    let tops = directory(&cluster, 0);
    let enter = |shot: usize| {
        for dir in [format!("wip{shot}/shot"), format!("final{shot}")] {
            fs::create_dir_all(tops[0].join(dir)).unwrap();
        }
        Program::within(&tops[shot % 2].join(format!("wip{shot}/shot")))
    };
    let idlers: Vec<_> = (0..2 * EACH).map(enter).collect();
    let (start, waited_out) = (Barrier::new(2 * EACH), AtomicUsize::new(0));
    let last_done = [0, 1].map(|_| Mutex::new(Instant::now()));
    thread::scope(|scope| {
        for shot in 0..2 * EACH {
            let (top, last_done) = (&tops[1 - shot % 2], &last_done[shot % 2]);
            let (start, waited_out) = (&start, &waited_out);
            scope.spawn(move || {
                let [from, to] = ["wip", "final"].map(|dir| top.join(format!("{dir}{shot}/shot")));
                start.wait();
                fs::rename(from, to).unwrap();
                let before = mem::replace(&mut *last_done.lock().unwrap(), Instant::now());
                waited_out.fetch_add(usize::from(before.elapsed() > PUSH_LIMIT * 9 / 10), SeqCst);
            });
        }
    });
    let waited_out = waited_out.into_inner();
    assert!(waited_out < EACH / 2, "{waited_out} moves waited for as long as they may");
    for (shot, idler) in idlers.iter().enumerate() {
        let right = PathBuf::from(format!("final{shot}/shot"));
        within(Duration::from_secs(60), || (idler.path(&tops[shot % 2]) == right).then_some(()));
    }
}

/// Has another mount move a working directory while the daemon is stopped, and gives its path just then.
fn move_while_stopped(cluster: &Cluster) -> (Program, PathBuf) {
    let [here, there] = directory(cluster, 0);
    fs::create_dir(there.join("wip")).unwrap();
    let idler = Program::within(&here.join("wip"));
    signal(cluster.pid(0), libc::SIGSTOP);
    let moved = fs::rename(there.join("wip"), there.join("final"));
    let shown = idler.path(&here);
    signal(cluster.pid(0), libc::SIGCONT);
    moved.map(|()| (idler, shown)).unwrap()
}

#[test]
fn a_working_directory_catches_up_with_a_move_that_a_stopped_daemon_has_missed() {
    let cluster = Cluster::up();
    let (idler, _) = move_while_stopped(&cluster);
    let has_followed = || idler.path(&cluster.mount(0)) == Path::new("0/final");
    within(Duration::from_secs(60), || has_followed().then_some(()));
}

/// A new daemon's first regular check is a whole period away. A try that takes longer shows nothing.
#[test]
fn a_working_directory_catches_up_with_a_move_once_its_node_is_back_in_touch() {
    let cluster = Cluster::up();
    let is_prompt = |round: u64| {
        let [_, there] = directory(&cluster, round);
        let here = cluster.mount(4).join(round.to_string());
        fs::create_dir(there.join("wip")).unwrap();
        let next_check = Instant::now() + SURVEY_EVERY;
        cluster.dev("reload", &["4"]);
        let idler = Program::within(&here.join("wip"));
        cluster.dev("isolate", &["4"]);
        // Before that, the news might only be held up in a socket.
        let is_silent = || !load::status(&cluster)["nodes"][4]["silent_seconds"].is_null();
        within(Duration::from_secs(60), || is_silent().then_some(()));
        fs::rename(there.join("wip"), there.join("final")).unwrap();
        cluster.dev("heal", &[]);
        within(Duration::from_secs(60), || (idler.path(&here) == Path::new("final")).then_some(()));
        Instant::now() < next_check
    };
    assert!((0..8).any(is_prompt));
}

#[test]
fn a_threads_own_working_directory_catches_up_with_a_move_that_its_node_was_cut_off_from() {
    let cluster = Cluster::up();
    let [here, there] = [4, 1].map(|node| cluster.mount(node));
    fs::create_dir(there.join("wip")).unwrap();
    let ((entered, has_entered), (_stay, leave)) = (mpsc::channel(), mpsc::channel::<()>());
    let wip = here.join("wip");
    thread::spawn(move || {
        enter_alone(&wip);
        entered.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
        let _ = leave.recv();
    });
    let link = format!("/proc/self/task/{}/cwd", has_entered.recv().unwrap());
    cluster.dev("isolate", &["4"]);
    let is_silent = || !load::status(&cluster)["nodes"][4]["silent_seconds"].is_null();
    within(Duration::from_secs(60), || is_silent().then_some(()));
    fs::rename(there.join("wip"), there.join("final")).unwrap();
    cluster.dev("heal", &[]);
    let has_followed = || fs::read_link(&link).unwrap() == here.join("final");
    within(Duration::from_secs(60), || has_followed().then_some(()));
}

/// An open bug: `getcwd` asks nobody.
#[test]
fn a_working_directorys_path_is_not_old_while_the_daemon_is_stopped() {
    assert_ne!(move_while_stopped(&Cluster::up()).1, Path::new("wip"));
}

#[test]
fn a_file_that_is_opened_below_a_covered_mount_point_follows_another_mounts_size() {
    let cluster = Cluster::up();
    fs::write(cluster.mount(1).join("log"), [1; 100]).unwrap();
    let root = File::open(cluster.mount(0)).unwrap();
    cluster.sh("mount -t tmpfs cover mnt/0");
    // Long enough for an idle mount to let go of whatever it will, and for the file to count as quiet.
    thread::sleep(Duration::from_secs(6));
    let read = || {
        let log = File::open(format!("/proc/self/fd/{}/log", root.as_raw_fd()))?;
        log.read_at(&mut [0; 10], 0)?;
        fs::write(cluster.mount(1).join("log"), [2; 200])?;
        log.read_at(&mut [0; 1000], 0)
    };
    let len = read();
    cluster.sh("umount mnt/0");
    assert_eq!(len.unwrap(), 200);
}

#[test]
fn a_moved_directory_can_be_walked_below_a_covered_mount_point() {
    let cluster = Cluster::up();
    let there = cluster.mount(1);
    fs::create_dir_all(there.join("wip/shot/sub")).unwrap();
    let shot = File::open(cluster.mount(0).join("wip/shot")).unwrap();
    fs::rename(there.join("wip/shot"), there.join("shot")).unwrap();
    cluster.sh("mount -t tmpfs cover mnt/0");
    let found = statat(&shot, "sub", AtFlags::empty());
    cluster.sh("umount -l mnt/0");
    found.unwrap();
}

/// Such a node must not keep its mount busy.
#[test]
fn a_moved_directory_can_be_walked_below_a_covered_mount_point_given_as_a_flag() {
    let _no_copies = crate::MOUNTS.write();
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::create_dir_all(there.join("wip/shot/sub")).unwrap();
    cluster.dev("kill", &["0"]);
    let mut node = Command::new(crate::common::BATON);
    node.args(["node", "--config"]).arg(cluster.dir().join("conf/0/node.toml"));
    let log = File::options().append(true).open(cluster.dir().join("log/0.log")).unwrap();
    let _node = Program(node.arg("--mount").arg(&here).stderr(log).spawn().unwrap());
    let shot = within(Duration::from_secs(40), || File::open(here.join("wip/shot")).ok());
    fs::rename(there.join("wip/shot"), there.join("shot")).unwrap();
    cluster.sh("mount -t tmpfs cover mnt/0");
    thread::sleep(Duration::from_secs(4));
    let found = statat(&shot, "sub", AtFlags::empty());
    cluster.sh("umount -l mnt/0");
    found.unwrap();
    drop(shot);
    let unmount = || Command::new("umount").arg(&here).output().unwrap().status.success();
    within(Duration::from_secs(40), || unmount().then_some(()));
    within(Duration::from_secs(40), || cluster.log(0).contains("was unmounted").then_some(()));
}
