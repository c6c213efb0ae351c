//! Readers of the feed that are slow, or that start at a bad time.

use crate::{TOOLS, common::Cluster, feed::TREE};

/// Nobody reads their output, as with `| less`.
#[test]
fn one_users_audits_of_a_deep_directory_do_not_fill_the_daemon() {
    const LIMIT_MIB: u64 = 300;
    let script = r#"
        python3 -c 'import os
os.chdir("mnt/0/show")
for _ in range(250): os.mkdir("d"); os.chdir("d")
for dir in range(20):
    os.mkdir(str(dir))
    for file in range(100): os.mknod(f"{dir}/{file}")'
        resident() { awk '/^VmRSS/ { print int($2 / 1024) }' /proc/$(<pid/node-0.pid)/status; }
        before=$(resident); mkfifo unread; exec {unread}<>unread
        for _ in {1..64}; do exec_users_baton audit -c conf/0 mnt/0/show &>unread & done
        for _ in {1..75}; do
            sleep .2; growth=$(($(resident) - before)); [ $growth -le $limit ] || break
        done
        kill -KILL $(jobs -p) || true; echo $((growth > 0 ? growth : 0))"#;
    let cluster = Cluster::up_with(&["--mounts", "1"]);
    let growth = cluster.sh(&format!("{TOOLS}{TREE}limit={LIMIT_MIB}{script}"));
    let growth: u64 = growth.trim().parse().unwrap();
    assert!(growth <= LIMIT_MIB, "the audits keep {growth} MiB in the daemon");
}

#[test]
fn a_resumed_watch_that_starts_on_a_dead_mount_waits_for_it() {
    let script = r#"
        baton audit /show --cursor-file home/cursor >&2
        baton dev kill . 5; : >mnt/0/show/meanwhile
        baton watch -c conf/5 mnt/5/show --cursor-file home/cursor &>said &
        await test -s said; baton dev restart . 5 >&2
        is_over() { grep -q show/meanwhile said || ! kill -0 $!; }
        await is_over; cat said"#;
    let said = Cluster::up_with(&["--mounts", "6"]).sh(&format!("{TOOLS}{TREE}{script}"));
    assert!(said.contains("show/meanwhile"), "the watch did not wait: {said}");
}
