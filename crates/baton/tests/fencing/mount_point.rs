//! What programs can reach while a dead mount is replaced, and afterwards.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::{fs::FileExt, process::ExitStatusExt},
    path::Path,
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use crate::{
    SOON,
    common::{Cluster, within},
    farm::Farm,
};

#[test]
fn no_call_finds_the_bare_mount_point_and_no_dead_mount_is_left() {
    let farm = Farm::up();
    let (saved, is_over) = (farm.mount(0).join("saved"), AtomicBool::new(false));
    fs::write(&saved, "pixels").unwrap();
    let watch = || {
        let looks = std::iter::repeat_with(|| fs::exists(&saved));
        looks.take_while(|_| !is_over.load(SeqCst)).filter(|it| matches!(it, Ok(false))).count()
    };
    let absences = thread::scope(|scope| {
        let watchers = [(); 2].map(|()| scope.spawn(watch));
        let restarts = scope.spawn(|| farm.run("for _ in 1 2 3 4; do baton dev restart . 0; done"));
        let restarted = restarts.join();
        is_over.store(true, SeqCst);
        restarted.unwrap();
        watchers.map(|watcher| watcher.join().unwrap())
    });
    assert_eq!(absences, [0, 0]);
    farm.run(
        "[ $(grep -c \" $PWD/mnt/0 .*nosuid,nodev,noatime.* fuse.baton baton \" /proc/self/mountinfo) = 1 ]
        baton dev down .; [ $(grep -c \" $PWD/\" /proc/self/mountinfo) = 0 ]",
    );
}

#[test]
fn a_node_that_is_not_root_leaves_its_dead_mount_to_its_owner_and_remembers_its_locks() {
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private; install -d -o nobody home
        cat >job <<'END'
            await() { for _ in $(seq 600); do "$@" && return; sleep 0.1; done; false; }
            trap 'kill $(jobs -p) || true; ./baton dev down home; wait' EXIT
            mkdir -p home/mnt/0; ./baton dev up home; echo saved >home/mnt/0/list; mkfifo home/go
            bash -c 'exec 9<home/mnt/0/list; flock 9; : >home/locked; read <home/go; rm home/mnt/0/list' &
            holder=$!; await test -e home/locked
            ./baton dev restart home 0 2>home/out || true; grep 'fusermount3 -uz' home/out
            [[ $(LC_ALL=C touch home/mnt/0/frame 2>&1) = *'not connected'* ]]
            fusermount3 -uz home/mnt/0; ./baton dev restart home 0; grep saved home/mnt/0/list
            echo >home/go; wait $holder || true
            grep saved home/mnt/1/list; touch home/mnt/0/frame
END
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
            setpriv --reuid nobody --regid nogroup --clear-groups bash -eux job'
    "#);
}

#[test]
fn no_call_finds_the_bare_mount_point_of_a_node_that_is_not_root() {
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private; install -d -o nobody home
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
            user="setpriv --reuid nobody --regid nogroup --clear-groups"
            trap "rm -f watching; $user ./baton dev down home; wait" EXIT
            $user ./baton dev up home; $user touch home/mnt/0/saved; touch watching
            LC_ALL=C $user bash -c "while [ -e watching ]; do true < home/mnt/0/saved; done" 2>errors &
            for _ in 1 2 3; do $user ./baton dev restart home 0; done
            ! grep -m 1 "No such file" errors'
    "#);
}

#[test]
fn a_node_that_is_not_root_remembers_its_locks_as_it_replaces_a_dead_mount() {
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private; install -d -o nobody home
        cat >job <<'END'
            trap 'kill $(jobs -p) || true; ./baton dev down home; wait' EXIT
            ./baton dev up home; echo saved >home/mnt/0/list; mkfifo home/locked home/go
            bash -c 'exec 9<home/mnt/0/list; flock 9; : >home/locked; read <home/go; rm home/mnt/0/list' &
            holder=$!; : <home/locked
            ./baton dev restart home 0; ./baton dev restart home 0
            echo >home/go; wait $holder || true
            grep saved home/mnt/0/list; touch home/mnt/0/frame
            [ $(grep -c $PWD/home /proc/self/mounts) = 5 ]
            ./baton dev down home; [ $(grep -c $PWD/home /proc/self/mounts) = 0 ]
            [[ $(LC_ALL=C touch home/mnt/0/frame 2>&1) = *denied* ]]
            ./baton dev up home; test -e home/mnt/0/frame
END
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
            setpriv --reuid nobody --regid nogroup --clear-groups bash -eux job'
    "#);
}

/// Only FUSE's control file system lets another user than root abort a connection.
#[test]
fn a_killed_node_that_is_not_root_ends_though_there_is_no_control_file_system() {
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private; install -d -o nobody home
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            control=/sys/fs/fuse/connections; mount -t tmpfs none $control
            user="setpriv --reuid nobody --regid nogroup --clear-groups"
            trap "rm -f making; mount -t fusectl none $control
                $user ./baton dev kill home 0 || true; $user ./baton dev down home; wait" EXIT
            $user ./baton dev up home; touch making
            $user bash -c "while [ -e making ]; do echo >home/mnt/0/\$((++i)); done" &>/dev/null &
            while ((SECONDS < 15)); do
                timeout 5 $user ./baton dev kill home 0; $user ./baton dev restart home 0
            done'
    "#);
}

/// Runs a copy of `cat` from a node's mount, and gives a test of whether its first page can still be read.
fn run_from_the_mount(farm: &Farm, node: usize) -> (Child, impl Fn() -> bool + use<>) {
    run_from(farm, &farm.mount(node).join(node.to_string()))
}

fn run_from(farm: &Farm, dir: &Path) -> (Child, impl Fn() -> bool + use<>) {
    farm.run(&format!("mkdir {0}; cp /bin/cat {0}", dir.display()));
    let path = dir.join("cat");
    let mut cat = Command::new(&path);
    let mut cat =
        cat.current_dir(farm.dir()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    cat.stdin.as_ref().unwrap().write_all(b".").unwrap();
    cat.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let maps = fs::read_to_string(format!("/proc/{}/maps", cat.id())).unwrap();
    let first = maps.lines().find(|line| line.ends_with(path.to_str().unwrap())).unwrap();
    let address = u64::from_str_radix(first.split_once('-').unwrap().0, 16).unwrap();
    let memory = File::open(format!("/proc/{}/mem", cat.id())).unwrap();
    let has_page = move || memory.read_exact_at(&mut [0], address).is_ok();
    assert!(has_page());
    (cat, has_page)
}

/// Leaves the pages to the next daemon. One that is paused starts no other sentry.
fn kill_sentry(farm: &Farm) {
    farm.run("baton dev pause . 0; kill -9 $(<pid/supervisor-0.mount-sentry)");
}

#[test]
fn no_page_of_a_dead_mount_is_read_once_the_node_is_back() {
    let farm = Farm::up();
    let (mut cat, has_page) = run_from_the_mount(&farm, 0);
    kill_sentry(&farm);
    farm.run("baton dev restart . 0");
    within(SOON / 4, || (!has_page()).then_some(()));
    cat.wait().unwrap();
}

#[test]
fn no_page_of_an_unmounted_dead_mount_is_read_and_no_other_program_is_harmed() {
    let farm = Farm::up();
    let (mut cat, has_page) = run_from_the_mount(&farm, 0);
    let (mut bystander, _) = run_from_the_mount(&farm, 1);
    kill_sentry(&farm);
    farm.run("baton dev kill . 0; umount -il mnt/0; baton dev restart . 0");
    within(SOON / 4, || (!has_page()).then_some(()));
    cat.wait().unwrap();
    assert_ne!(bystander.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn no_page_of_a_dead_mount_is_read_through_a_bind_mount() {
    let farm = Farm::up();
    farm.run("mkdir alias; mount --bind mnt/0 alias");
    let (mut cat, has_page) = run_from(&farm, &farm.dir().join("alias/bin"));
    farm.run("umount -il alias");
    kill_sentry(&farm);
    farm.run("baton dev kill . 0; umount -il mnt/0; baton dev restart . 0");
    within(SOON / 4, || (!has_page()).then_some(()));
    cat.wait().unwrap();
}

#[test]
fn no_page_of_a_dead_mount_is_read_through_a_descriptor_that_has_no_mapping() {
    let farm = Farm::up();
    farm.run("echo old > mnt/1/frame");
    let frame = File::open(farm.mount(0).join("frame")).unwrap();
    let send = || {
        let (_reader, pipe) = std::io::pipe().unwrap();
        rustix::fs::sendfile(&pipe, &frame, Some(&mut 0), 3)
    };
    assert_eq!(send(), Ok(3));
    kill_sentry(&farm);
    farm.run("baton dev restart . 0; echo new > mnt/1/frame");
    within(SOON / 4, || send().err());
}

#[test]
fn a_program_whose_pages_the_supervisor_has_dropped_is_left_alone() {
    let farm = Farm::up();
    let survives = |node| {
        let (mut cat, has_page) = run_from_the_mount(&farm, node);
        farm.end(node, "KILL");
        within(SOON, || fs::read_dir(farm.mount(node)).err());
        farm.run(&format!("baton dev restart . {node}"));
        within(SOON / 4, || (!has_page()).then_some(()));
        cat.wait().unwrap().signal() != Some(libc::SIGKILL)
    };
    // On a busy machine, a supervisor may give up on its purge.
    assert!((0..5).any(survives));
}
