//! A walk does not say that it is a rename's. These are the cases in which the daemon cannot act on that.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::symlink,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    Cluster,
    common::{
        jam::{Listing, path_of},
        within,
    },
};

/// Node 1 has `wip/seq/shot` open, and node 2 moves `seq` into a directory that is covered on node 1.
/// Gives how long the rename took, and how many timeouts it waited for.
fn rename_below_a_covered_move(
    rename: impl FnOnce(&Path, &fs::File) -> io::Result<()>,
) -> (Duration, usize) {
    let cluster = Cluster::up();
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    cluster.sh("mkdir -p mnt/1/wip/seq/shot/takes/old mnt/1/final");
    let shot = fs::File::open(here.join("wip/seq/shot")).unwrap();
    cluster.sh("mount -t tmpfs cover mnt/1/final");
    let moved = fs::rename(there.join("wip/seq"), there.join("final/seq"));
    let began = Instant::now();
    let outcome = moved.and_then(|()| rename(&here, &shot));
    let took = began.elapsed();
    cluster.sh("umount -l mnt/1/final || true");
    outcome.unwrap();
    (took, cluster.times_logged("a rename goes on before an ancestor's move is followed"))
}

/// It waited 5 s at each of its four steps.
#[test]
fn a_rename_does_not_wait_for_an_ancestors_move_into_a_covered_directory() {
    let (took, timeouts) = rename_below_a_covered_move(|_, shot| {
        Ok(rustix::fs::renameat(shot, "takes/old", shot, "takes/new")?)
    });
    assert_eq!(timeouts, 0);
    assert!(took < Duration::from_secs(18), "{took:?}");
}

#[test]
fn a_rename_is_not_refused_for_an_ancestor_before_a_move_into_a_covered_directory() {
    rename_below_a_covered_move(|here, shot| {
        Ok(rustix::fs::renameat(CWD, here.join("wip"), shot, "wip")?)
    });
}

/// After 5 s the rename goes on, in the kernel's old tree.
#[test]
fn a_rename_is_not_refused_for_a_former_ancestor_while_the_new_parent_is_locked() {
    let cluster = Cluster::up();
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    cluster.sh("mkdir -p mnt/1/wip/seq/shot mnt/1/final");
    let shot = fs::File::open(here.join("wip/seq/shot")).unwrap();
    let jam = Listing::with_queue(&here.join("final"));
    fs::rename(there.join("wip/seq"), there.join("final/seq")).unwrap();
    rustix::fs::renameat(CWD, here.join("wip"), &shot, "wip").unwrap();
    drop(jam);
    within(Duration::from_secs(20), || {
        (path_of(&shot) == here.join("final/seq/shot")).then_some(())
    });
    assert!(here.join("final/seq/shot/wip").is_dir() && !here.join("wip").exists());
}

/// The move is held until somebody opens the new name. The kernel then keeps the old id where it was.
#[test]
fn a_chrooted_rename_is_not_refused_for_a_former_ancestor_whose_move_was_given_up() {
    let cluster = Cluster::up();
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    cluster.sh("mkdir -p mnt/1/wip/seq/shot mnt/1/final");
    let shot = fs::File::open(here.join("wip/seq/shot")).unwrap();
    let jam = Listing::of(&here.join("wip"));
    fs::rename(there.join("wip/seq"), there.join("final/seq")).unwrap();
    let _newcomer = fs::File::open(here.join("final/seq")).unwrap();
    drop(jam);
    thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: it only gives this thread a root of its own.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_FS) }, 0);
            std::os::unix::fs::chroot(&here).unwrap();
            rustix::fs::renameat(CWD, "/wip", &shot, "wip").unwrap();
        });
    });
    assert!(there.join("final/seq/shot/wip").is_dir() && !there.join("wip").exists());
}

#[test]
fn a_second_try_goes_ahead_though_its_two_directories_have_traded_places() {
    let cluster = Cluster::up();
    let at = |node, name: &str| cluster.mount(node).join(name);
    for (link, dir) in [("a", "blue"), ("b", "green")] {
        fs::create_dir(at(0, dir)).and_then(|()| symlink(dir, at(0, link))).unwrap();
    }
    let end = Instant::now() + Duration::from_secs(15);
    let replace = |node, from: &str, to: &str| {
        let _ = fs::create_dir(at(node, from));
        fs::rename(at(node, from), at(node, to))
    };
    thread::scope(|scope| {
        for node in 1..4 {
            scope.spawn(move || {
                for to in ["blue/d", "green/d"].iter().cycle().take_while(|_| Instant::now() < end)
                {
                    let _ = replace(node, &node.to_string(), to);
                }
            });
        }
        scope.spawn(|| {
            while Instant::now() < end {
                renameat_with(CWD, at(4, "a"), CWD, at(4, "b"), RenameFlags::EXCHANGE).unwrap();
            }
        });
        while Instant::now() < end {
            let error = replace(0, "a/d", "b/d").err().and_then(|it| it.raw_os_error());
            assert_ne!(error, Some(libc::ESTALE));
        }
    });
}

#[test]
fn moving_a_working_directory_into_one_that_another_node_has_removed_gives_enoent() {
    Cluster::up().sh(r#"python3 -c 'import os, time, unittest
here, there = (os.path.abspath(f"mnt/{node}") for node in (0, 1))
os.mkdir(f"{here}/work"), os.mkdir(f"{here}/done")
done = os.open(f"{here}/done", os.O_RDONLY)
os.chdir(f"{here}/work")
os.rmdir(f"{there}/done")
time.sleep(3)
with unittest.TestCase().assertRaises(FileNotFoundError):
    os.rename(f"{here}/work", "work", dst_dir_fd=done)'"#);
}

#[test]
fn an_open_file_with_two_names_has_its_new_path_after_a_rename_on_its_own_node() {
    let cluster = Cluster::up();
    let path = cluster.sh("echo x > mnt/1/old; ln mnt/1/old mnt/1/twin
        test -e mnt/0/twin; exec 3<mnt/0/old
        mv mnt/0/old mnt/0/new; test -e mnt/0/new
        readlink /proc/self/fd/3");
    assert!(path.ends_with("/new\n"), "{path}");
}

#[test]
fn an_open_files_path_follows_a_rename_there_and_then_one_here() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::write(there.join("a"), "").unwrap();
    let file = fs::File::open(here.join("a")).unwrap();
    fs::rename(there.join("a"), there.join("b")).unwrap();
    within(Duration::from_secs(20), || (path_of(&file) == here.join("b")).then_some(()));
    fs::rename(here.join("b"), here.join("c")).unwrap();
    assert_eq!(path_of(&file), here.join("c"));
}

#[test]
fn an_open_file_keeps_its_path_through_a_rename_that_follows_one_by_another_node() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::write(here.join("queued"), "").unwrap();
    fs::rename(there.join("queued"), there.join("ready")).unwrap();
    let job = fs::File::open(here.join("ready")).unwrap();
    // The old name's eviction may still be under way.
    thread::sleep(Duration::from_secs(2));
    fs::rename(here.join("ready"), here.join("taken")).unwrap();
    assert_eq!(path_of(&job), here.join("taken"));
}

#[test]
fn an_open_file_keeps_its_path_through_a_rename_just_after_a_reload() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node));
    fs::write(there.join("old"), "").unwrap();
    let file = fs::File::open(here.join("old")).unwrap();
    cluster.dev("reload", &["0"]);
    fs::rename(here.join("old"), here.join("new")).unwrap();
    assert_eq!(path_of(&file), here.join("new"));
}

/// An open bug.
#[test]
fn a_log_keeps_its_path_through_a_rename_while_another_node_appends_to_it() {
    let cluster = Cluster::up();
    let at = |node, round: usize| cluster.mount(node).join(round.to_string());
    let open = |node| fs::File::options().append(true).create(true).open(at(node, 0)).unwrap();
    let [log, mut twin] = [0, 1].map(open);
    thread::scope(|scope| {
        let rotations = scope.spawn(|| {
            for round in 1..30 {
                thread::sleep(Duration::from_millis(100));
                fs::rename(at(0, round - 1), at(0, round)).unwrap();
                assert_eq!(path_of(&log), at(0, round));
            }
        });
        while !rotations.is_finished() {
            twin.write_all(b"frame done\n").unwrap();
        }
    });
}
