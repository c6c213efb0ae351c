//! The kernel repeats a call once after `ESTALE`. No program may ever see the second.

use std::{
    collections::VecDeque,
    fs, io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    common::{
        Cluster,
        jam::{Listing, stuck_in},
    },
    names::directory,
    rounds,
};

fn change(mount: &Path, choice: u64) -> io::Result<()> {
    let [from, to] = [choice % 2, 1 - choice % 2].map(|side| mount.join(format!("{side}/d")));
    match choice / 2 % 8 {
        0..3 => fs::create_dir(to),
        3 => fs::remove_dir(to),
        4..6 => fs::rename(from, to),
        _ => Ok(renameat_with(CWD, from, CWD, to, RenameFlags::EXCHANGE)?),
    }
}

fn require_lawful(outcome: io::Result<()>) {
    if let Err(error) = outcome {
        let lawful = [io::ErrorKind::NotFound, io::ErrorKind::AlreadyExists];
        assert!(lawful.contains(&error.kind()), "{error}");
    }
}

#[test]
fn threads_on_every_mount_fight_over_two_names_and_never_see_a_stale_handle() {
    let cluster = Cluster::up();
    for side in ["0", "1"] {
        fs::create_dir(cluster.mount(0).join(side)).unwrap();
    }
    thread::scope(|scope| {
        for worker in 0..12 {
            let mount = cluster.mount(worker % 4);
            scope.spawn(move || {
                rounds(|round| {
                    let choice = (round << 8 | worker as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                    require_lawful(change(&mount, choice >> 40));
                });
            });
        }
    });
}

/// A `stat` confirms a name without the parent's lock, so it can be told of a directory that a
/// rename's second try has already found to be gone.
#[test]
fn fights_over_names_that_other_threads_keep_looking_at_give_no_stale_handle() {
    let (cluster, start) = (Cluster::up(), Instant::now());
    thread::scope(|scope| {
        for worker in 0..24 {
            let mount = cluster.mount(worker % 4);
            let mut arena = None;
            scope.spawn(move || {
                rounds(|round| {
                    // New parents bring other shards together.
                    let now = mount.join(start.elapsed().as_secs().to_string());
                    if arena.replace(now.clone()).as_ref() != Some(&now) {
                        for side in ["0", "1"] {
                            fs::create_dir_all(now.join(side)).unwrap();
                        }
                    }
                    let choice = (round << 8 | worker as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                    let name = now.join(format!("{}/d", choice >> 63));
                    require_lawful(match (worker, round % 4) {
                        (0..8, 0) => fs::remove_dir(name),
                        (0..8, _) => change(&now, choice >> 40),
                        _ => fs::metadata(name).map(|_| thread::sleep(Duration::from_millis(1))),
                    });
                });
            });
        }
    });
}

/// An open directory keeps its place in the kernel. If we believed that a rename had moved it when the
/// kernel had moved another, no later rename could look it up.
#[test]
fn exchanges_of_open_directories_on_every_mount_give_no_stale_handle() {
    let cluster = Cluster::up();
    for name in ["0/d", "1/d"] {
        fs::create_dir_all(cluster.mount(0).join(name)).unwrap();
    }
    thread::scope(|scope| {
        for worker in 0..6 {
            let [a, b] = ["0/d", "1/d"].map(|name| cluster.mount(worker % 3).join(name));
            let mut held = VecDeque::new();
            scope.spawn(move || {
                rounds(|round| {
                    held.truncate(8);
                    held.push_front(fs::File::open([&a, &b][round as usize % 2]).unwrap());
                    renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
                });
            });
        }
    });
}

/// The second try then finds its name in another directory than the first did.
#[test]
fn fights_over_names_give_no_stale_handle_while_their_path_is_exchanged() {
    let cluster = Cluster::up();
    for name in ["a/d", "b/d", "0", "1", "2", "3"] {
        fs::create_dir_all(cluster.mount(0).join(name)).unwrap();
    }
    thread::scope(|scope| {
        for node in 0..4 {
            let own = format!("{node}/{}", ["d", "new"][node % 2]);
            let [own, shared] = [&own, "a/d"].map(|name| cluster.mount(node).join(name));
            scope.spawn(move || {
                rounds(|_| {
                    fs::create_dir(&own).unwrap();
                    fs::rename(&own, &shared).unwrap();
                });
            });
        }
        let [a, b] = ["a", "b"].map(|name| cluster.mount(4).join(name));
        rounds(|_| {
            renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
            thread::sleep(Duration::from_millis(20));
        });
    });
}

/// Each try waits for a listing after its lookups: first for the target's, and then for the source's.
#[test]
fn a_rename_goes_ahead_though_its_target_is_replaced_during_one_try_and_removed_during_the_next() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    ["wip/shot", "final/shot"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let (from, to) = (here.join("wip/shot"), here.join("final/shot"));
    let first_try = Listing::of(&to);
    let mover = stuck_in("vfs_rename", || fs::rename(from, to));
    let second_try = Listing::of(&here.join("wip/shot"));
    fs::remove_dir(there.join("final/shot")).unwrap();
    fs::create_dir_all(there.join("final/shot/frame")).unwrap();
    drop(first_try);
    // A slower second try only makes the test pass.
    thread::sleep(Duration::from_millis(300));
    fs::remove_dir_all(there.join("final/shot")).unwrap();
    drop(second_try);
    mover.join().unwrap().unwrap();
    assert!(there.join("final/shot").is_dir());
}

/// The shard changes nothing, but the kernel moves the cached name with its lifetime all the same.
#[test]
fn a_rename_onto_another_name_of_the_same_file_leaves_that_name_recallable() {
    let cluster = Cluster::up();
    rounds(|round| {
        let at = |node, name: &str| cluster.mount(node).join(format!("{round}-{name}"));
        ["calm", "busy"].into_iter().for_each(|dir| fs::create_dir(at(1, dir)).unwrap());
        fs::write(at(1, "calm/a"), "").unwrap();
        // A name that keeps changing hands gets no token.
        for node in [1, 2, 1, 2] {
            let _ = fs::remove_file(at(node, "busy/b"));
            fs::hard_link(at(node, "calm/a"), at(node, "busy/b")).unwrap();
            fs::metadata(at(3, "busy/b")).unwrap();
        }
        let flags = [RenameFlags::EXCHANGE, RenameFlags::empty()][round as usize % 2];
        renameat_with(CWD, at(0, "calm/a"), CWD, at(0, "busy/b"), flags).unwrap();
        fs::remove_file(at(1, "busy/b")).unwrap();
        assert!(!at(0, "busy/b").exists(), "round {round}");
    });
}
