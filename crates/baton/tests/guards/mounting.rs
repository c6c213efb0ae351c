//! A node's mount point before and after the tree is there, its options, and who may mount.

use crate::{common::Cluster, run};

/// Node 5 is a workstation. `mount_baton` is run as `mount` would.
const WORKSTATION: &str = concat!(
    "helper=",
    env!("CARGO_MANIFEST_DIR"),
    r#"/../../packaging/mount.baton
    mkdir bin; printf '#!/bin/sh\nexec cat >>%s/log/5.log\n' $PWD | install /dev/stdin bin/logger
    printf '#!/bin/sh\necho $$ >%s/$1.pid; exec %s "$@"\n' $PWD $(which baton) | install /dev/stdin bin/baton
    mount_baton() { PATH=$PWD/bin:$PATH $helper $PWD/conf/5/node.toml $PWD/mnt/5 "$@"; }
    has_ended() { ! grep -qs ') [^Z]' /proc/$1/task/*/stat; }
    stop() { kill $1; await has_ended $1; }
    trap 'test ! -e node.pid || stop $(<node.pid) || true' EXIT
    echo master >mnt/0/plate; cp /bin/true mnt/0/tool; stop $(<pid/node-5.pid)
    is_restricted() {
        grep master mnt/5/plate
        fails 'Read-only' rm mnt/5/plate; fails 'Permission denied' mnt/5/tool
    }
"#
);

/// Stands in for systemd: what a node tells it goes to the file `told`.
const MANAGER: &str = r#"
    python3 -c "import socket
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); manager.bind('manager')
while True: print(manager.recv(4096).decode(), flush=True)" >told &
    trap 'kill $(jobs -p); wait' EXIT
    await test -S manager
    start() { NOTIFY_SOCKET=$PWD/manager baton node --config conf/$1/node.toml 2>out & node=$!; }
"#;

#[test]
fn nothing_can_be_written_beneath_the_mount_and_a_node_is_ready_only_once_it_has_mounted() {
    let script = r#"
        is_sealed() { ! mkdir mnt/0/logs && ! touch mnt/0/frame && ! rmdir mnt/0; }
        echo saved >mnt/0/frame; baton dev down .
        start 0; await grep starting out; is_sealed
        kill -KILL $node; wait $node || true; is_sealed
        start 0; await grep starting out; sleep 1; test $(grep -c READY=1 told) = 0
        baton dev restart . 1 2 3 4; await grep READY=1 told; grep saved mnt/0/frame
        kill $node; wait $node; is_sealed
        baton dev down .; rmdir mnt/0"#;
    run(&Cluster::up(), &format!("{MANAGER}{script}"));
}

#[test]
fn a_node_that_only_stores_is_ready_without_its_cluster() {
    let script = "baton dev down .; start 0; await grep READY=1 told";
    run(&Cluster::up_with(&["--mounts", "0"]), &format!("{MANAGER}{script}"));
}

#[test]
fn files_that_already_lie_beneath_the_mount_are_kept_and_cannot_be_written_to() {
    let script = r#"
        baton dev down .; mkdir mnt/0/logs; echo stray >mnt/0/logs/old
        baton dev up .; grep 'has files on the local disk' log/0.log; mkdir mnt/0/logs
        kill $(<pid/node-0.pid); await sh -c '! findmnt -t fuse.baton $PWD/mnt/0'
        fails 'not connected' touch mnt/0/logs/new; fails 'not connected' touch mnt/0/logs/old
        baton dev restart . 0; touch mnt/0/logs/new
        baton dev down .; test "$(ls mnt/0/logs)" = old; grep stray mnt/0/logs/old"#;
    run(&Cluster::up(), script);
}

/// As at boot, on a root file system that is new each time and has no immutable flag.
#[test]
fn a_mount_point_that_cannot_be_made_immutable_is_sealed_too() {
    let script = r#"
        baton dev down .; mount -t ramfs none mnt; trap 'umount -l mnt' EXIT
        for _ in 1 2; do baton seal --config conf/0/node.toml; done
        fails 'not connected' mkdir mnt/0/logs; test $(grep -c " $PWD/mnt/0 " /proc/mounts) = 1"#;
    run(&Cluster::up(), script);
}

#[test]
fn the_mount_points_in_fstab_are_sealed_at_boot() {
    let script = r#"
        mkdir 'my farm'; trap "chattr -i 'my farm'" EXIT
        printf '%s\n' " #old $PWD/old baton" "/dev/sda $PWD/disk ext4" "bad $PWD/fstab baton" \
            " conf/0/node.toml $PWD/my\040farm baton _netdev 0 0" >fstab
        fails "$PWD/fstab" baton seal --config conf/0/node.toml --fstab fstab
        fails 'not permitted' touch 'my farm/frame'; test ! -e old -a ! -e disk"#;
    run(&Cluster::up(), script);
}

/// systemd runs no helper for a path that has anything mounted on it, so this is left to a service.
#[test]
fn a_tree_in_fstab_is_mounted_at_boot_although_its_mount_point_is_covered() {
    let script = r#"
        unit=${helper%/*}/baton-fstab.service; command_of() { sed -n "s/^$1=//p" $unit; }
        chattr -i mnt/5; touch mnt/5/stray; baton seal --config conf/5/node.toml
        echo "$PWD/conf/5/node.toml $PWD/mnt/5 baton ro,noexec,_netdev,nofail 0 0" >fstab
        mkdir sbin; printf '#!/bin/sh\nPATH=%s exec %s "$@"\n' "$PWD/bin:$PATH" $helper |
            install /dev/stdin sbin/mount.baton
        export -f is_restricted fails
        unshare --mount bash -ec "mount --bind sbin /sbin; $(command_of ExecStart) --fstab fstab; is_restricted""#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn the_runbooks_rescue_of_files_beneath_the_mount_loses_none_and_leaves_the_tree_alone() {
    let section = include_str!("../../../../docs/runbook.md").split("## Files beneath").nth(1);
    let lines = section.unwrap().lines().take_while(|line| !line.starts_with("## "));
    let commands = lines.filter_map(|line| line.strip_prefix("    ")?.split("      ").next());
    let rescue = commands.collect::<Vec<_>>().join("\n");
    // A shell that they are pasted into goes on after a failure.
    let rescue = rescue.replace("/tmp/bare", "$PWD/bare").replace("/mnt", "$PWD/mnt");
    let script = format!(
        r#"
        rescue() ( set +e; {rescue}; rmdir bare )
        mkdir -m 1777 mnt/0/logs; baton dev down .
        for node in 0 1; do mkdir mnt/$node/logs; echo stray | tee mnt/$node/{{logs/old,.hidden}}; done
        baton dev up .; baton dev kill . 1
        for node in 0 1; do
            rescue; test $(cat mnt/$node.rescued/{{logs/old,.hidden}} | grep -c stray) = 2
        done
        test $(stat -c %a mnt/2/logs) = 1777
        baton dev down .; rmdir mnt/0 mnt/1"#,
        rescue = rescue.replace("farm", "$node")
    );
    run(&Cluster::up(), &script);
}

#[test]
fn the_mount_helper_succeeds_only_once_the_tree_is_there() {
    let script = r#"
        mount -t tmpfs placeholder mnt/5; trap 'stop $(<node.pid); umount mnt/5' EXIT
        mount_baton -o rw,_netdev,nofail; grep master mnt/5/plate"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

/// At boot both the mount's unit and `baton-fstab.service` may run the helper.
#[test]
fn two_mount_helpers_at_once_both_wait_for_a_late_cluster() {
    let script = r#"
        baton dev pause . 0 1 2 3 4
        for _ in 1 2; do (mount_baton -o rw; grep master mnt/5/plate) & helpers+=($!); done
        sleep 5; baton dev resume . 0 1 2 3 4
        for pid in ${helpers[@]}; do wait $pid; done"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn a_mount_helper_waits_for_the_node_that_an_earlier_one_has_left_waiting() {
    let script = r#"
        baton dev pause . 0 1 2 3 4
        fails 'will be mounted' mount_baton -o rw
        first=$(<node.pid); trap 'stop $first' EXIT
        mount_baton -o rw & second=$!
        sleep 5; baton dev resume . 0 1 2 3 4
        wait $second; grep master mnt/5/plate"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn the_options_in_fstab_are_honoured_through_reloads_and_crashes_or_refused() {
    let script = r#"
        fails '"suid": ' mount_baton -o rw,suid; fails '"uid=7": ' mount_baton -o uid=7
        test ! -e node.pid
        mount_baton -n -o ro,noexec,_netdev,nofail; is_restricted
        mount_baton -o noexec,ro; fails 'already mounted ro' mount_baton -o rw
        baton reload -c conf/5/node.toml; is_restricted
        kill -KILL $(cat /proc/$(<node.pid)/task/*/children node.pid); await has_ended $(<node.pid)
        mount_baton -o ro,noexec; is_restricted"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn a_read_only_node_refuses_changes_through_a_bind_mount_that_lacks_the_flag() {
    let script = r#"
        mount_baton -o ro; mkdir bound; mount --bind mnt/5 bound; mount -o remount,bind,rw bound
        fails Read-only tee -a bound/plate </dev/null; fails Read-only chmod 0 bound/plate
        fails Read-only touch bound/new; fails Read-only mkdir bound/new
        fails Read-only ln bound/plate bound/new; fails Read-only mv bound/plate bound/new
        fails Read-only rm bound/plate; grep master bound/plate; umount bound"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn mount_options_that_are_added_to_the_settings_bind_the_mount_that_a_restart_takes_over() {
    let script = r#"
        baton dev restart . 5; exec 7<mnt/5/plate
        sed -i 's/^# mount_options/mount_options/' conf/5/node.toml
        fails 'mount options would change' baton dev reload . 5
        kill -USR2 $(<pid/node-5.pid); await has_ended $(<pid/node-5.pid)
        # This returns early if a stand-in has come first.
        baton dev restart . 5; await grep " $PWD/mnt/5 fuse.baton ro," /proc/mounts
        is_restricted; grep master <&7"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn a_mount_that_an_open_writer_keeps_from_becoming_read_only_ends_with_its_writes_saved() {
    let script = r#"
        baton dev restart . 5; mkfifo go
        (exec >mnt/5/log; echo early; : >written; read <go; echo late) & writer=$!
        trap 'kill $writer || true' EXIT; await test -e written
        sed -i 's/^# mount_options/mount_options/' conf/5/node.toml
        kill -USR2 $(<pid/node-5.pid); await has_ended $(<pid/node-5.pid)
        baton dev restart . 5 || true; await grep 'cannot apply ro' log/5.log
        baton dev restart . 5; is_restricted; echo >go; if wait $writer; then exit 1; fi
        test $(<mnt/0/log) = early"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{WORKSTATION}{script}"));
}

#[test]
fn only_root_on_the_host_may_mount_unless_baton_dev_starts_the_node() {
    let script = r#"
        unset BATON_TRIAL; baton dev kill . 0; install $(which baton) baton
        node='timeout 60 baton node --config conf/0/node.toml'
        fails "not in the host's pid namespace" unshare --pid --fork --mount-proc $node
        fails 'cannot mount the tree' setpriv --bounding-set -sys_ptrace $node
        install -d -o $user home; init='./baton init 127.0.0.1 --minutes 0 -c home/conf/node.toml --data-dir home/data'
        fails 'is not root' as_user $init --mount home/mnt; test -z "$(ls home)"

        setpriv --bounding-set -sys_ptrace baton dev up . 2>said
        grep 'will do for a trial' said log/0.log; touch mnt/0/frame"#;
    run(&Cluster::up(), script);
}

#[test]
fn init_refuses_a_mount_point_that_has_files_in_it() {
    let script = r#"
        mkdir shows; touch shows/plate
        fails 'would hide its files' baton init 127.0.0.1 --minutes 0 -c new/node.toml --data-dir data --mount shows
        fails 'not a directory' baton init 127.0.0.1 --minutes 0 -c new/node.toml --data-dir data --mount shows/plate"#;
    run(&Cluster::empty(), script);
}

/// The settings are covered in the node's own mount namespace, so the machine's stay as they are.
#[test]
fn a_node_does_not_mount_while_linux_would_time_its_requests_out() {
    let cluster = Cluster::up();
    cluster.sh("baton dev kill . 1; umount -l mnt/1");
    for (default, max, remedy) in [
        (60, 0, "`sysctl fs.fuse.default_request_timeout=0`"),
        (0, 60, "`sysctl fs.fuse.max_request_timeout=0`"),
    ] {
        let complaint = cluster.sh(&format!(
            r#"unset BATON_TRIAL
            unshare --mount --propagation private sh -ec '
                mount -t tmpfs none /proc/sys/fs; mkdir /proc/sys/fs/fuse
                echo {default} >/proc/sys/fs/fuse/default_request_timeout
                echo {max} >/proc/sys/fs/fuse/max_request_timeout
                if timeout 60 baton node --config conf/1/node.toml 2>&1; then exit 1; fi
                if grep " $PWD/mnt/1 .* fuse.baton " /proc/self/mountinfo; then exit 1; fi'"#
        ));
        assert!(complaint.contains("a long wait for a lock"), "{complaint}");
        assert!(complaint.contains(remedy), "{complaint}");
    }
}
