//! Disks that another program fills, and disks that hang.

use std::{fs, path::PathBuf, process::Command};

use crate::{
    PATIENCE, assert_works, await_safe, await_status,
    common::{Cluster, small::Small, within},
};

/// Saves small files, which live in the metadata, until the condition holds. Gives how many.
fn save_until(cluster: &Cluster, node: usize, condition: impl Fn() -> bool) -> usize {
    let mut saved = 0;
    within(PATIENCE, || {
        for _ in 0..20 {
            fs::write(cluster.mount(node).join(saved.to_string()), [saved as u8; 15_000]).unwrap();
            saved += 1;
        }
        condition().then_some(saved)
    })
}

#[test]
fn a_node_whose_disk_was_full_comes_back_by_itself() {
    let cluster = Small::up(&[256; 5]);
    cluster.sh("cat /dev/zero >data/0/spill 2>&1 || true");
    let saved = save_until(&cluster, 1, || cluster.log(0).contains("No space left on device"));
    await_status(&cluster, |status| status["safety"] == "degraded");
    cluster.sh("rm data/0/spill");
    await_safe(&cluster);

    cluster.dev("kill", &["3", "4"]);
    for number in 0..saved {
        let found = fs::read(cluster.mount(0).join(number.to_string())).unwrap();
        assert!(found == [number as u8; 15_000], "file {number} is wrong");
    }
}

/// So it is where blocks are allocated late, as on a thin volume.
#[test]
fn a_node_whose_syncs_lacked_room_comes_back_by_itself() {
    let cluster = Cluster::up();
    let mut injector = Command::new("strace")
        .args(["-f", "-qq", "-o/dev/null", "--trace=fdatasync", "--inject=fdatasync:error=ENOSPC"])
        .arg(format!("--attach={}", cluster.pid(0)))
        .spawn()
        .unwrap();
    let saved = save_until(&cluster, 1, || cluster.log(0).contains("a sync failed"));
    await_status(&cluster, |status| status["safety"] == "degraded");
    // The first attempt to come back fails too.
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.sh(&format!("kill {}", injector.id()));
    injector.wait().unwrap();
    await_safe(&cluster);

    cluster.dev("kill", &["3", "4"]);
    assert_works(&cluster, 0, 1, "frame");
    for number in 0..saved {
        let found = fs::read(cluster.mount(0).join(number.to_string())).unwrap();
        assert!(found == [number as u8; 15_000], "file {number} is wrong");
    }
}

#[test]
fn a_disk_with_no_inodes_counts_as_full_until_it_has_some() {
    let cluster = Small::up(&[256; 5]);
    cluster.sh("mount -o remount,nr_inodes=$(($(df --output=iused data/0 | tail -1))) data/0");
    (0..40).for_each(|round| assert_works(&cluster, round % 5, 2, &format!("frame-{round}")));
    await_status(&cluster, |status| status["nodes"][0]["full"] == true);
    cluster.sh("mount -o remount,nr_inodes=10000 data/0");
    await_status(&cluster, |status| status["nodes"][0]["full"] == false);
}

/// A mounted file system that can be frozen. It is thawed and unmounted when dropped.
struct Freezable(PathBuf);

impl Freezable {
    fn for_node_1(cluster: &Cluster) -> Self {
        cluster.dev("down", &[]);
        let disk = Freezable(cluster.dir().join("data/1"));
        cluster.sh("mv data/1 founded; mkdir data/1
            truncate -s 256M image; mkfs.ext4 -q image; mount -o loop image data/1
            cp -a founded/. data/1");
        cluster.dev("up", &[]);
        disk
    }
}

impl Drop for Freezable {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(&self.0).output();
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

#[test]
fn a_mount_outlasts_a_restart_on_a_hung_disk() {
    let cluster = Cluster::up();
    let _disk = Freezable::for_node_1(&cluster);
    cluster.sh("fsfreeze --freeze data/1");
    await_status(&cluster, |status| status["safety"] == "degraded");
    cluster.sh("mkfifo lines; cat lines >mnt/1/frame & exec 7>lines; echo first >&7
        old=$(<pid/node-1.pid); kill -USR2 $old
        timeout 30 sh -c \"until grep -q 'State:.Z' /proc/$old/status; do sleep 0.05; done\"
        (baton node -c conf/1/node.toml 7>&- >>log/1.log 2>&1 & echo $! >next)
        echo last >&7; exec 7>&-; wait $!; [ $(wc -l <mnt/0/frame) = 2 ]");
    assert_works(&cluster, 1, 0, "after");
    cluster.sh("fsfreeze --unfreeze data/1; kill $(<next)
        while grep -qs 'State:.[^Z]' /proc/$(<next)/task/*/status; do sleep 0.01; done
        baton dev restart . 1");
    await_safe(&cluster);
}

#[test]
fn a_hung_disk_shows_in_the_status_and_its_node_refuses_a_reload() {
    let cluster = Cluster::up();
    let _disk = Freezable::for_node_1(&cluster);
    cluster.sh("fsfreeze --freeze data/1");
    await_status(&cluster, |status| status["safety"] == "degraded");
    cluster.sh("timeout 60 baton reload -c conf/1/node.toml 2>complaint && exit 1
        grep 'the disk does not answer' complaint");
    assert_works(&cluster, 1, 0, "frame");
    cluster.sh("fsfreeze --unfreeze data/1");
    await_safe(&cluster);
}

#[test]
fn a_reload_is_refused_if_the_disk_hangs_while_the_new_binary_is_tried() {
    let cluster = Cluster::up();
    let _disk = Freezable::for_node_1(&cluster);
    cluster.sh(r#"printf '#!/bin/sh\nfsfreeze --freeze %s && sleep 2\nexec %s "$@"\n' \
            $PWD/data/1 $(command -v baton) >next; chmod +x next
        timeout 60 baton reload -c conf/1/node.toml --binary ./next 2>complaint && exit 1
        grep 'the disk does not answer' complaint"#);
    assert_works(&cluster, 1, 0, "frame");
}

/// Writes may be refused, but only for want of room.
#[test]
fn three_disks_that_another_program_fills_at_once_stop_no_read() {
    let cluster = Small::up(&[256; 5]);
    assert_works(&cluster, 3, 3, "scene");
    read_while_three_disks_are_filled(&cluster);
}

/// The other program takes whatever a daemon gives back as it ends.
#[test]
fn three_full_disks_stop_no_read_after_their_nodes_have_restarted() {
    let cluster = Small::up(&[256; 5]);
    assert_works(&cluster, 3, 3, "scene");
    await_safe(&cluster);
    for node in ["0", "1", "2"] {
        cluster.dev("kill", &[node]);
        cluster.sh(&format!("cat /dev/zero >data/{node}/spill 2>&1 || true"));
    }
    cluster.dev("restart", &["0", "1", "2"]);
    read_while_three_disks_are_filled(&cluster);
}

/// A ballast lasts many minutes, so this test keeps taking it away instead.
#[test]
fn three_full_disks_stop_no_read_once_their_ballast_is_used_up() {
    let cluster = Small::up(&[256; 5]);
    assert_works(&cluster, 3, 3, "scene");
    let use_up = "timeout 12 sh -c 'while :; do truncate -s 0 data/[012]/.ballast; sleep 0.05; done' || true";
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.sh(use_up));
        read_while_three_disks_are_filled(&cluster);
    });
}

fn read_while_three_disks_are_filled(cluster: &Cluster) {
    let filler = "for node in 0 1 2; do
            timeout 12 sh -c \"while :; do cat /dev/zero >>data/$node/spill; sleep 0.05; done\" 2>/dev/null &
        done; wait";
    let errors = std::thread::scope(|scope| {
        let (filling, mut errors) = (scope.spawn(|| cluster.sh(filler)), Vec::new());
        while !filling.is_finished() {
            let path = cluster.mount(3).join(format!("frame-{}", errors.len() % 50));
            errors.push(fs::write(path, [1; 15_000]).err().map(|error| error.kind()));
        }
        errors
    });
    let read = fs::read(cluster.mount(4).join("scene")).map(drop);
    cluster.sh("rm data/[012]/spill");
    read.unwrap();
    assert!(errors.into_iter().flatten().all(|kind| kind == std::io::ErrorKind::StorageFull));
}

/// An open bug: the successor cannot lock the data directory, and exits.
#[test]
fn a_mount_outlasts_a_reload_on_a_disk_that_has_failed() {
    let cluster = Cluster::up();
    let _disk = Freezable::for_node_1(&cluster);
    // `FS_IOC_SHUTDOWN`, with no flush of the journal. It must reach no file system but that one.
    cluster.sh(r#"mountpoint data/1; python3 -c 'import fcntl, os, struct
fcntl.ioctl(os.open("data/1", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))'"#);
    assert_works(&cluster, 1, 0, "before");
    await_status(&cluster, |status| status["safety"] == "degraded");
    cluster.sh("mkfifo lines; cat lines >mnt/1/frame & exec 7>lines; echo first >&7
        baton reload -c conf/1/node.toml 7>&- 2>said && exit 1
        grep 'has restarted, but does not store' said
        timeout --verbose -s KILL 10 mkdir mnt/1/after
        echo last >&7; exec 7>&-; wait $!; [ $(wc -l <mnt/0/frame) = 2 ]");
}
