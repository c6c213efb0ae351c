//! Changes that keep their kernel's locks until other mounts have followed them.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use baton_wire::timing::PUSH_LIMIT;
use rustix::fs::{AtFlags, CWD, RenameFlags, StatxFlags, renameat_with, statx};

use crate::{
    common::{
        Cluster,
        jam::Listing,
        starved::{Starved, restart_with_mock_proc},
    },
    names::directory,
    places::Program,
    rounds,
};

/// Far less than the 75 s after which a caller gives up on its shard.
const LIMIT: Duration = Duration::from_secs(40);

/// The other mount is behind a lock, so it looks who works there. That takes longer than one attempt at a push.
#[test]
fn a_removal_returns_though_another_mount_is_slow_to_follow_it() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    let [here, there] = directory(&cluster, 0);
    ["wip/shot", "final"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let _found = File::open(here.join("wip/shot")).unwrap();
    let _jam = Listing::of(&here.join("wip"));
    fs::rename(there.join("wip/shot"), there.join("final/shot")).unwrap();
    fs::write(cluster.dir().join("busy"), "").unwrap();
    let began = Instant::now();
    fs::remove_dir(there.join("final/shot")).unwrap();
    assert!(began.elapsed() < LIMIT);
}

#[test]
fn an_open_files_rename_returns_though_the_other_mount_keeps_the_directorys_lock() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let _file = File::create(here.join("old")).unwrap();
    let _jam = Listing::of(&here);
    let began = Instant::now();
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert!(began.elapsed() < LIMIT);
}

#[test]
fn two_mounts_that_rename_over_empty_directories_do_not_wait_for_each_other() {
    const ROUNDS: usize = 10;
    let cluster = Cluster::up();
    let (tops, start) = (directory(&cluster, 0), Barrier::new(2));
    let publish = |side: usize, round| {
        let name = format!("{side}-{round}");
        let (draft, empty) = (tops[side].join(format!("{name}.tmp")), tops[side].join(&name));
        [&draft, &empty].iter().for_each(|it| fs::create_dir(it).unwrap());
        let _seen = File::open(tops[1 - side].join(&name)).unwrap();
        start.wait();
        let began = Instant::now();
        fs::rename(draft, empty).unwrap();
        began.elapsed()
    };
    let is_quick = |round: &usize| {
        thread::scope(|scope| {
            let other = scope.spawn(|| publish(1, *round));
            publish(0, *round).max(other.join().unwrap()) < PUSH_LIMIT * 3 / 4
        })
    };
    let quick = (0..ROUNDS).filter(is_quick).count();
    assert!(quick > ROUNDS * 2 / 3, "{quick} were");
}

/// The kernel checks the moved directory's permissions while it has both parents' locks.
#[test]
fn a_move_that_loses_to_a_chmod_and_a_removal_finds_nothing() {
    let cluster = Cluster::up();
    cluster.sh("mkdir mnt/0/{todo,done}");
    rounds(|round| {
        let at = |node: usize, dir| cluster.mount(node).join(format!("{dir}/{round}"));
        fs::create_dir(at(0, "todo")).unwrap();
        fs::set_permissions(at(1, "todo"), Permissions::from_mode(0o700)).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| fs::remove_dir(at(1, "todo")));
            thread::sleep(Duration::from_micros(round % 8 * 100));
            let error =
                fs::rename(at(0, "todo"), at(0, "done")).err().and_then(|it| it.raw_os_error());
            assert!(matches!(error, None | Some(libc::ENOENT)), "error {error:?}");
        });
    });
}

/// The first move keeps its kernel's locks while it waits for a starved walker on a third mount.
#[test]
fn a_move_that_meets_a_slow_one_is_followed() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 2);
    cluster.sh("mkdir -p mnt/0/{wip/shot,final,draft/take,done}");
    let [slow, other, third] = [0, 1, 2].map(|node| cluster.mount(node));
    let _idlers = [&other, &third].map(|it| Program::within(&it.join("wip/shot")));
    let idler = Program::within(&slow.join("draft/take"));
    thread::scope(|scope| {
        let stalled = Starved::on_its_processor(&cluster);
        statx(CWD, third.join("wip"), AtFlags::STATX_FORCE_SYNC, StatxFlags::MODE).unwrap();
        scope.spawn(|| fs::rename(slow.join("wip/shot"), slow.join("final/shot")).unwrap());
        thread::sleep(PUSH_LIMIT * 3 / 2);
        scope.spawn(|| {
            fs::rename(other.join("draft/take"), other.join("done/take")).unwrap();
            assert_eq!(idler.path(&slow), Path::new("done/take"));
        });
        thread::sleep(PUSH_LIMIT * 2);
        drop(stalled);
    });
}

#[test]
fn a_program_with_the_name_of_the_daemons_exchanger_can_exchange_names() {
    let cluster = Cluster::up();
    cluster.sh("echo -n a >mnt/0/a; echo -n b >mnt/0/b");
    let [a, b] = ["a", "b"].map(|it| cluster.mount(0).join(it));
    let exchange = move || renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE);
    let program = thread::Builder::new().name("baton-exchange".into()).spawn(exchange).unwrap();
    assert_eq!(program.join().unwrap(), Ok(()));
    assert_eq!(fs::read(cluster.mount(1).join("a")).unwrap(), b"b");
}

/// A new daemon that knew of no move under way would close a ring of three.
#[test]
fn working_directories_that_mounts_move_for_each_other_keep_up_through_reloads() {
    let cluster = Cluster::up();
    fs::create_dir(cluster.mount(0).join("sub")).unwrap();
    let end = Instant::now() + Duration::from_secs(25);
    let work = |node: usize| {
        let [here, there] = [node, (node + 1) % 3].map(|it| cluster.mount(it));
        let names = ["a", "b", "sub/c"].map(|it| format!("{it}{node}"));
        fs::create_dir(here.join(&names[0])).unwrap();
        let idler = Program::within(&here.join(&names[0]));
        for step in (0..).take_while(|_| Instant::now() < end) {
            let [from, to] = [step, step + 1].map(|it| &names[it % 3]);
            if step % 4 == 3 {
                fs::create_dir(there.join(to)).unwrap();
                let how = RenameFlags::EXCHANGE;
                renameat_with(CWD, there.join(from), CWD, there.join(to), how).unwrap();
            } else {
                fs::rename(there.join(from), there.join(to)).unwrap();
            }
            assert_eq!(idler.path(&here), std::path::Path::new(to));
            let _unless_moved = fs::remove_dir(here.join(from));
            thread::sleep(Duration::from_millis(50));
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|node| _ = scope.spawn(move || work(node)));
        for node in (0..3).cycle().take_while(|_| Instant::now() < end) {
            thread::sleep(Duration::from_millis(700));
            cluster.dev("reload", &[&node.to_string()]);
        }
    });
}
