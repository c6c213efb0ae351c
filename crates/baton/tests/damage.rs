//! Stored chunks are damaged under a real cluster. Programs get right bytes or an error, the copies
//! are mended, and `baton fsck` tells the truth throughout.

mod common;

use common::Cluster;

/// Files of several sizes, written through every mount. Only chunks matter here, so none is small
/// enough to be kept in a shard.
const FILL: &str = r#"
    mkdir source mnt/0/tree
    for i in $(seq 0 29); do
        head -c $(( 20000 + i * i * 7001 )) /dev/urandom > source/$i
        cp source/$i mnt/$((i % 5))/tree/$i
    done
    baton fsck"#;

const FLIP: &str = r#"flip() {
    for at in $(seq 20000 300000 $(stat -c %s "$1")); do
        printf 'rot!' | dd of="$1" bs=1 seek=$at conv=notrunc status=none
    done
}"#;

fn filled() -> Cluster {
    let cluster = Cluster::up();
    cluster.sh(FILL);
    cluster
}

/// The report of a check that must find something wrong.
fn problems(cluster: &Cluster) -> Vec<serde_json::Value> {
    let report = cluster.sh("status=0; baton fsck --json || status=$?; test $status = 1");
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    report["problems"].as_array().unwrap().clone()
}

#[test]
fn two_damaged_disks_cost_no_read_and_are_mended() {
    let cluster = filled();
    cluster.sh(&format!(
        r#"{FLIP}
        for file in data/0/store/segments/*; do flip $file; done
        for file in data/1/store/segments/*; do truncate -s 100000 $file; done
        diff -r source mnt/0/tree
        baton fsck --wait 60"#
    ));
    // Some chunks now have only the mended copies left.
    cluster.dev("kill", &["2", "3"]);
    cluster.sh("diff -r source mnt/1/tree");
}

#[test]
fn fsck_reports_files_deleted_from_a_running_and_a_stopped_node_and_they_come_back() {
    let cluster = filled();
    cluster.dev("kill", &["1"]);
    cluster.sh("rm data/[01]/store/segments/*");
    cluster.dev("restart", &["1"]);
    let found = problems(&cluster);
    assert!(found.iter().all(|problem| problem["problem"] != "lost_data"), "{found:?}");
    cluster.sh("baton fsck --wait 60");
    cluster.dev("kill", &["2", "3"]);
    cluster.sh("diff -r source mnt/4/tree");
}

#[test]
fn only_files_that_lost_all_three_copies_fail_and_fsck_lists_them() {
    let cluster = filled();
    cluster.sh(r#"truncate -s 0 data/[012]/store/segments/* data/3/store/segments/*
        for i in $(seq 0 29); do
            if cat mnt/3/tree/$i > copy.$i 2> error.$i; then
                cmp copy.$i source/$i
            else
                grep -q 'Input/output error' error.$i
                echo ./tree/$i
            fi &
            readers="${readers:-} $!"
        done > failed
        for reader in $readers; do wait $reader; done
        baton fsck --lost > listed && exit 1
        test -s failed && test $(wc -l < failed) -lt 30
        diff <(sort failed) <(sort listed)"#);
}

#[test]
fn fsck_finds_nothing_wrong_with_a_tree_that_is_being_changed() {
    filled().sh(r#"churn() {
            cd mnt/$1 && mkdir w$1
            while ! test -e ../../stop; do
                mkdir w$1/d && cp ../../source/3 w$1/d/f && ln w$1/d/f tree/l$1
                mv w$1/d tree/d$1 && mv tree/l$1 w$1/l && cp ../../source/4 w$1/l
                rm -r tree/d$1 w$1/l
            done
        }
        trap 'touch stop; wait' EXIT
        for node in 0 1 2 3; do churn $node & done
        for round in 1 2 3 4 5; do baton fsck; done"#);
}

#[test]
fn a_second_death_in_the_middle_of_a_rebuild_loses_nothing() {
    let cluster = Cluster::up_with(&["--nodes", "7"]);
    cluster.sh(FILL);
    cluster.sh(r#"baton rebuild-cap 1
        baton dev kill . 4
        baton drain 4 > /dev/null & first=$!
        until [[ $(baton status) = *Copying:* ]]; do sleep 0.1; done
        sleep 1
        baton dev kill . 3
        diff -r source mnt/5/tree
        cp -r source mnt/6/more
        baton rebuild-cap --off
        baton drain 3
        wait $first
        baton fsck --wait 60"#);
    cluster.dev("kill", &["0", "1"]);
    cluster.sh("diff -r source mnt/2/tree && diff -r source mnt/2/more");
}

#[test]
fn nodes_whose_metadata_is_damaged_rebuild_it_by_themselves() {
    let cluster = filled();
    cluster.dev("kill", &["0", "1"]);
    cluster.sh("truncate -s 10000 data/0/shard/state
        head -c 60000 /dev/urandom | dd of=data/1/council/log/log conv=notrunc status=none");
    cluster.dev("restart", &["0", "1"]);
    cluster.sh("diff -r source mnt/0/tree && baton fsck --wait 60 && ls data/[01]/damaged");
    cluster.dev("kill", &["2", "3"]);
    cluster.sh("rm data/4/shard/log && baton dev restart . 2 3 4 && baton fsck --wait 60");
    cluster.sh("diff -r source mnt/1/tree");
}
