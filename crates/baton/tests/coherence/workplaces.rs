//! Calls that race another mount's move of a directory, and must leave those who work there with a path.

use std::{
    env, fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use baton_wire::timing::WINDOW;
use rustix::fs::{AtFlags, CWD, RenameFlags, renameat_with};

use crate::{
    common::{
        Cluster, is_linux_before,
        jam::{Listing, path_of, stuck_in},
        within,
    },
    ids::handle,
    names::directory,
    places::{Program, enter_alone},
    while_checking,
};

/// Long enough for a call that has been let go to do its harm. A slower one only makes a test pass.
const HEAD_START: Duration = Duration::from_millis(100);

/// Makes `wip/shot` and `final`, and has a program here work in the first.
fn workplace([here, there]: &[PathBuf; 2], has_lifetime: bool) -> Program {
    let first = if has_lifetime { "wip/shot" } else { "wip/draft" };
    [first, "final"].iter().for_each(|dir| fs::create_dir_all(there.join(dir)).unwrap());
    let idler = Program::within(&here.join(first));
    fs::rename(there.join(first), there.join("wip/shot")).unwrap();
    idler
}

/// Starts moving `wip/shot` to `final/shot`, and waits until a third mount sees that.
fn commit_move(cluster: &Cluster, there: &Path) -> JoinHandle<()> {
    let (from, to) = (there.join("wip/shot"), there.join("final/shot"));
    let aside = cluster.mount(2).join(there.file_name().unwrap()).join("final/shot");
    let mover = thread::spawn(|| fs::rename(from, to).unwrap());
    within(Duration::from_secs(60), || aside.exists().then_some(()));
    mover
}

#[track_caller]
fn assert_has_path(idler: &Program, here: &Path) {
    let shown = idler.path(here);
    assert!(!shown.to_str().unwrap().ends_with("(deleted)"), "{shown:?}");
}

#[test]
fn a_working_directory_keeps_its_path_when_a_change_of_its_old_name_loses_to_a_move() {
    let cluster = Cluster::up();
    let changes: [fn(PathBuf) -> io::Result<()>; 2] =
        [fs::remove_dir, |old| fs::rename(&old, old.with_file_name("take"))];
    for round in 0..4 {
        let tops @ [here, there] = &directory(&cluster, round as u64);
        let idler = workplace(tops, round < 2);
        let (change, old) = (changes[round % 2], here.join("wip/shot"));
        let new_parent = Listing::with_queue(&here.join("final"));
        let old_parent = Listing::of(&here.join("wip"));
        let loser = stuck_in(["rmdir", "rename"][round % 2], move || change(old));
        let mover = commit_move(&cluster, there);
        drop(old_parent);
        thread::sleep(HEAD_START);
        assert_has_path(&idler, here);
        drop(new_parent);
        assert_eq!(loser.join().unwrap().unwrap_err().kind(), io::ErrorKind::NotFound);
        mover.join().unwrap();
        assert_eq!(idler.path(here), Path::new("final/shot"));
    }
}

/// The kernel drops both names of a rename that finds nothing to move.
#[test]
fn a_working_directory_keeps_its_path_when_a_rename_over_it_loses_its_source() {
    let cluster = Cluster::up();
    let tops @ [here, there] = &directory(&cluster, 0);
    let idler = workplace(tops, true);
    fs::create_dir(there.join("wip/take")).unwrap();
    let (from, to) = (here.join("wip/take"), here.join("wip/shot"));
    let target = Listing::of(&to);
    let loser = stuck_in("rename", || fs::rename(from, to));
    fs::remove_dir(there.join("wip/take")).unwrap();
    drop(target);
    assert_eq!(loser.join().unwrap().unwrap_err().kind(), io::ErrorKind::NotFound);
    assert_eq!(idler.path(here), Path::new("wip/shot"));
}

#[test]
fn a_working_directory_keeps_its_path_when_an_exchange_puts_it_in_the_way_of_a_removal() {
    let cluster = Cluster::up();
    let tops @ [here, there] = &directory(&cluster, 0);
    let idler = workplace(tops, true);
    ["wip/take", "wip/shot/frame"].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
    let take = here.join("wip/take");
    let victim = Listing::of(&take);
    let loser = stuck_in("rmdir", || fs::remove_dir(take));
    let [a, b] = ["wip/shot", "wip/take"].map(|it| there.join(it));
    let mover = thread::spawn(move || renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE));
    let aside = cluster.mount(2).join(there.file_name().unwrap()).join("wip/take/frame");
    within(Duration::from_secs(60), || aside.exists().then_some(()));
    while_checking(&[&|| assert_has_path(&idler, here)], || {
        drop(victim);
        assert_eq!(loser.join().unwrap().unwrap_err().kind(), io::ErrorKind::DirectoryNotEmpty);
        mover.join().unwrap().unwrap();
    });
    assert_eq!(idler.path(here), Path::new("wip/take"));
}

#[test]
fn a_working_directory_keeps_its_path_when_an_overlay_looks_up_its_old_name() {
    let cluster = Cluster::up();
    let tops @ [here, there] = &directory(&cluster, 0);
    let idler = workplace(tops, false);
    let [overlay, empty] = ["overlay", "empty"].map(|it| cluster.dir().join(it));
    [&overlay, &empty].iter().for_each(|it| fs::create_dir(it).unwrap());
    let layers = format!("lowerdir={}:{}", here.display(), empty.display());
    let run = |command: &mut Command| assert!(command.arg(&overlay).status().unwrap().success());
    run(Command::new("mount").args(["-t", "overlay", "overlay", "-o", &layers]));
    let old_parent = Listing::of(&here.join("wip"));
    let mover = commit_move(&cluster, there);
    let (shown, tries) = old_parent.outlast_lookup(overlay.join("wip/shot"), || idler.path(here));
    mover.join().unwrap();
    run(&mut Command::new("umount"));
    assert_eq!([shown, idler.path(here)], ["wip/shot", "final/shot"].map(PathBuf::from));
    assert_eq!(tries, 1);
}

#[test]
fn a_working_directorys_old_name_is_absent_as_soon_as_its_node_is_back_in_touch() {
    let cluster = Cluster::up();
    for round in 0..3 {
        let tops @ [here, there] = &directory(&cluster, round);
        let (idler, parent) = (workplace(tops, true), handle(&here.join("wip")));
        cluster.dev("isolate", &["0"]);
        fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
        // By then the pushes have been given up.
        thread::sleep(2 * WINDOW);
        let looker = thread::spawn(|| rustix::fs::statat(parent, "shot", AtFlags::empty()).err());
        thread::sleep(HEAD_START);
        while_checking(&[&|| assert_has_path(&idler, here)], || {
            cluster.dev("heal", &[]);
            assert_eq!(looker.join().unwrap(), Some(rustix::io::Errno::NOENT));
        });
    }
}

#[test]
fn a_working_directory_keeps_its_path_when_a_listing_shows_a_link_under_its_old_name() {
    let cluster = Cluster::up();
    let tops @ [here, there] = &directory(&cluster, 0);
    let idler = workplace(tops, true);
    let new_parent = Listing::with_queue(&here.join("final"));
    let mover = commit_move(&cluster, there);
    std::os::unix::fs::symlink("../final/shot", cluster.mount(2).join("0/wip/shot")).unwrap();
    for _ in 0..4 {
        thread::sleep(HEAD_START);
        assert_eq!(fs::read_dir(here.join("wip")).unwrap().count(), 1);
        assert_has_path(&idler, here);
    }
    drop(new_parent);
    mover.join().unwrap();
}

/// Has a thread walk to two new names. Each time it passes the new parent before a move is committed, and
/// finds the name before the kernel has followed. The first is sent back, so the next may be a last try.
fn after_last_try<T: 'static>(
    cluster: &Cluster,
    tops: &[[PathBuf; 2]; 2],
    walk: impl FnOnce(&Path, &Path) -> T + Send + 'static,
    check: impl FnOnce(T, PathBuf) + Send + 'static,
) {
    let jams = tops.each_ref().map(|[here, there]| {
        (there, Listing::of(&here.join("wip")), Listing::with_queue(&here.join("final")))
    });
    let [first, second] = tops.each_ref().map(|[here, _]| here.join("final/shot"));
    let (moved, has_moved) = mpsc::channel();
    let caller = stuck_in(" path_lookupat", move || {
        let found = walk(&first, &second);
        has_moved.recv().unwrap();
        check(found, second);
    });
    for (there, old_parent, new_parent) in jams {
        thread::sleep(HEAD_START);
        let mover = commit_move(cluster, there);
        drop(new_parent);
        thread::sleep(HEAD_START);
        drop(old_parent);
        mover.join().unwrap();
    }
    moved.send(()).unwrap();
    caller.join().unwrap();
}

fn assert_path_after_last_try<T: 'static>(
    cluster: &Cluster,
    round: u64,
    call: fn(&Path) -> T,
    path: fn(T) -> PathBuf,
) {
    let tops = [0, 1].map(|it| directory(cluster, 2 * round + it));
    let _idlers = tops.each_ref().map(|it| workplace(it, true));
    let walk = move |first: &Path, second: &Path| {
        handle(first);
        call(second)
    };
    after_last_try(cluster, &tops, walk, move |found, new| assert_eq!(path(found), new));
}

#[test]
fn a_last_try_to_open_a_moving_directory_where_nobody_works_succeeds_and_strands_nobody() {
    enter_after_last_try_to_open(|error| assert_eq!(error, rustix::io::Errno::STALE));
}

/// An open bug: the descriptor has a spare id, in which `getcwd` would fail.
#[test]
fn a_moving_directory_that_a_last_try_has_opened_can_be_entered() {
    enter_after_last_try_to_open(|error| panic!("{error}"));
}

fn enter_after_last_try_to_open(judge: fn(rustix::io::Errno)) {
    let cluster = Cluster::up();
    let tops = [0, 1].map(|it| directory(&cluster, it));
    let _found = tops.each_ref().map(|it| (workplace(it, true), handle(&it[0].join("wip/shot"))).1);
    let mount = cluster.mount(0);
    let through_both = move |first: &Path, second: &Path| {
        handle(&first.join("../../..").join(second.strip_prefix(mount).unwrap()))
    };
    after_last_try(&cluster, &tops, through_both, move |found, new| {
        assert_eq!(found.metadata().unwrap().ino(), fs::metadata(&new).unwrap().ino());
        enter_alone(Path::new("/"));
        match rustix::process::fchdir(&found) {
            Ok(()) => assert_eq!(env::current_dir().unwrap(), new),
            Err(error) => judge(error),
        }
    });
}

#[test]
fn what_may_be_a_last_try_to_enter_or_open_a_directory_during_its_move_gets_a_path() {
    let cluster = Cluster::up();
    assert_path_after_last_try(&cluster, 0, enter_alone, |()| env::current_dir().unwrap());
    assert_path_after_last_try(&cluster, 1, |new| fs::File::open(new).unwrap(), |it| path_of(&it));
    assert_path_after_last_try(&cluster, 2, handle, |it| path_of(&it));
}

/// Older kernels drop a name whose lookup gives `EIO`.
#[test]
fn a_working_directory_keeps_its_path_when_a_cut_off_node_fails_to_look_it_up() {
    let expected = if is_linux_before([7, 3]) { libc::ENOMEM } else { libc::EIO };
    assert_eq!(fail_a_lookup_and_keep_the_path(), Some(expected));
}

#[test]
fn a_cut_off_nodes_lookup_of_a_working_directory_gives_eio() {
    assert_eq!(fail_a_lookup_and_keep_the_path(), Some(libc::EIO));
}

fn fail_a_lookup_and_keep_the_path() -> Option<i32> {
    let cluster = Cluster::up();
    let tops @ [here, _] = &[4, 1].map(|node| cluster.mount(node));
    let idler = workplace(tops, false);
    let parent = Listing::of(&here.join("wip"));
    let name = here.join("wip/shot");
    let caller = stuck_in("filename_create", || fs::create_dir(name));
    cluster.dev("isolate", &["4"]);
    thread::sleep(2 * WINDOW);
    drop(parent);
    let (error, shown) = (caller.join().unwrap().unwrap_err(), idler.path(here));
    cluster.dev("heal", &[]);
    assert_eq!(shown, Path::new("wip/shot"));
    error.raw_os_error()
}

/// The kernel drops the old name and forgets its id, while the daemon still waits for a lock to move that.
#[test]
fn entering_a_directory_whose_old_id_is_forgotten_during_its_move_does_not_stall_the_mount() {
    let cluster = Cluster::up();
    let tops @ [here, there] = &directory(&cluster, 0);
    let old = (workplace(tops, false), handle(&here.join("wip/shot"))).1;
    ["listed", "from/other"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let _renames = Listing::with_rename(here.join("from/other"), &here.join("listed"));
    commit_move(&cluster, there).join().unwrap();
    thread::sleep(HEAD_START);
    let new = handle(&here.join("final/shot"));
    let _new_parent = Listing::with_queue(&here.join("final"));
    within(Duration::from_secs(60), || here.join("wip/shot").try_exists().ok().filter(|it| !it));
    thread::sleep(2 * HEAD_START);
    drop(old);
    thread::sleep(HEAD_START);
    let newcomer = thread::spawn(move || {
        enter_alone(Path::new("/"));
        let _may_be_refused = rustix::process::fchdir(new);
    });
    within(Duration::from_secs(20), || newcomer.is_finished().then_some(()));
}
