//! What a real cluster does by itself, given its shipped timers. These take minutes, mostly of
//! waiting.

mod common;

use std::{thread::sleep, time::Duration};

use common::{
    Cluster,
    load::{status, under_load},
    small::Small,
    within,
};
use serde_json::Value;

const SECOND: Duration = Duration::from_secs(1);

/// Waits until the status passes the test.
#[track_caller]
fn expect(cluster: &Cluster, seconds: u32, test: impl Fn(&Value) -> bool) {
    within(seconds * SECOND, || {
        sleep(SECOND / 4);
        test(&status(cluster)).then_some(())
    });
}

fn figures(status: &Value, name: &str) -> Vec<f64> {
    let nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["stores"] == true);
    nodes.map(|node| node[name].as_f64().unwrap()).collect()
}

fn is_even(figures: &[f64]) -> bool {
    let mean = figures.iter().sum::<f64>() / figures.len() as f64;
    figures.iter().all(|figure| (figure - mean).abs() <= mean / 10.0)
}

fn is_well(status: &Value) -> bool {
    status["safety"] == "safe" && status["steady"] == true
}

fn holds_nothing(node: &Value) -> bool {
    node["trios"] == 0 && node["shard_replicas"] == 0 && node["on_council"] == false
}

fn is_copying(status: &Value) -> bool {
    status["rebuild"]["bytes_left"] != 0
}

fn council_leader(cluster: &Cluster) -> usize {
    status(cluster)["council_leader"].as_u64().unwrap() as usize
}

/// Writes this many files of 256 KiB through each of the first five mounts.
fn fill(cluster: &Cluster, files: usize) {
    cluster.sh(&format!(
        "head -c 256K /dev/urandom > filler && mkdir mnt/0/fill
        for ((i = 0; i < 5 * {files}; i++)); do cp filler mnt/$((i % 5))/fill/$i; done"
    ));
}

#[test]
fn a_dead_seat_is_replaced_unasked_although_the_next_leader_dies_in_the_middle() {
    let cluster = Cluster::up_with(&["--nodes", "8", "--mounts", "10"]);
    fill(&cluster, 200);
    cluster.sh("baton rebuild-cap 1");
    under_load(&cluster, 8, 9, || {
        let first = council_leader(&cluster);
        cluster.dev("kill", &[&first.to_string()]);
        expect(&cluster, 90, is_copying);
        sleep(3 * SECOND);
        let (second, left) = (council_leader(&cluster), status(&cluster)["rebuild"].clone());
        assert_ne!(left["bytes_left"], 0);
        cluster.dev("kill", &[&second.to_string()]);
        expect(&cluster, 180, |status| {
            is_well(status) && [first, second].iter().all(|it| holds_nothing(&status["nodes"][it]))
        });
    });
    cluster.sh("baton fsck --wait 30");
}

#[test]
fn last_copies_are_repaired_at_once_and_a_node_that_is_back_within_a_minute_costs_nothing() {
    let cluster = Cluster::up_with(&["--nodes", "7", "--mounts", "9"]);
    fill(&cluster, 40);
    under_load(&cluster, 7, 8, || {
        let trios = figures(&status(&cluster), "trios");
        cluster.dev("kill", &["1"]);
        sleep(45 * SECOND);
        cluster.dev("restart", &["1"]);
        expect(&cluster, 20, is_well);
        assert_eq!(figures(&status(&cluster), "trios"), trios);

        cluster.dev("kill", &["2", "3"]);
        expect(&cluster, 10, |status| status["trios_by_copies"][1] != 0);
        expect(&cluster, 20, |status| status["trios_by_copies"][1] == 0);
        cluster.dev("restart", &["2", "3"]);
    });
    cluster.sh("baton fsck --wait 60");
}

#[test]
fn the_scrubs_find_rot_that_nobody_reads_in_chunks_and_in_metadata() {
    let cluster = Cluster::up();
    fill(&cluster, 4);
    cluster.sh(r#"rot() { printf 'rot!' | dd of=$1 bs=1 seek=$2 conv=notrunc status=none; }
        rot data/0/store/segments/00000000.v1 20000
        for at in $(seq 8200 4096 $(stat -c %s data/1/shard/state)); do rot data/1/shard/state $at; done
        timeout 150 bash -c "until grep -q 'chunk is damaged' log/0.log && test -d data/1/damaged
            do sleep 1; done""#);
    expect(&cluster, 30, is_well);
    // A copy that was still bad would be reported.
    cluster.sh("baton fsck");
}

#[test]
fn a_node_in_maintenance_reboots_slowly_with_no_copying() {
    let cluster = Cluster::up_with(&["--nodes", "6"]);
    under_load(&cluster, 0, 1, || {
        let trios = figures(&status(&cluster), "trios");
        cluster.sh("baton maintenance 4");
        cluster.dev("kill", &["4"]);
        sleep(75 * SECOND);
        assert_eq!(figures(&status(&cluster), "trios"), trios);
        cluster.dev("restart", &["4"]);
        cluster.sh("baton maintenance 4 --end");
        expect(&cluster, 30, |status| is_well(status) && status["nodes"][4]["shards_led"] == 1);
    });
    cluster.sh("baton fsck");
}

#[test]
fn five_nodes_grow_to_forty_under_load_and_even_out() {
    let cluster = Cluster::up_with(&["--racks", "5"]);
    fill(&cluster, 400);
    under_load(&cluster, 0, 1, || {
        cluster.dev("add", &["--nodes", "35"]);
        expect(&cluster, 60, |status| status["shards"] == 40);
    });
    let names = ["stored_bytes", "shard_replicas", "shards_led"];
    expect(&cluster, 300, |it| is_well(it) && names.iter().all(|name| is_even(&figures(it, name))));
    cluster.sh("baton fsck --wait 30");
}

#[test]
fn disks_of_different_sizes_fill_evenly() {
    let cluster = Small::up(&[256, 256, 256, 256, 512, 512, 512, 512]);
    fill(&cluster, 160);
    expect(&cluster, 240, |status| {
        let sizes = figures(status, "capacity_bytes").into_iter();
        let fills = figures(status, "stored_bytes").into_iter().zip(sizes).map(|(a, b)| a / b);
        is_well(status) && is_even(&fills.collect::<Vec<_>>())
    });
    cluster.sh("baton fsck");
}

/// Kills the three nodes that hold one of the files, such that every Raft group keeps its quorum.
fn kill_a_trio(cluster: &Cluster, mount: usize) {
    for file in 0..20 {
        // An earlier try moves trios, and former members may still have the older chunks.
        cluster.sh(&format!("cp filler mnt/{}/fill/{file}", file % 5));
        let about = cluster.sh(&format!("baton explain --json mnt/{mount}/fill/{file}"));
        let about: Value = serde_json::from_str(&about).unwrap();
        let copies = about["data"][0]["copies"].as_array().unwrap();
        let nodes: Vec<_> = copies.iter().map(|copy| copy["node"].to_string()).collect();
        let nodes: Vec<_> = nodes.iter().map(String::as_str).collect();
        cluster.dev("kill", &nodes);
        sleep(5 * SECOND);
        let voters = status(cluster)["groups_by_voters"].clone();
        if (0..3).all(|count| voters[count] == 0) {
            return;
        }
        cluster.dev("restart", &nodes);
        expect(cluster, 60, is_well);
    }
    panic!("every trio that was tried is the majority of some group");
}

#[test]
fn when_a_trio_dies_for_good_only_its_files_fail_and_fsck_lists_them() {
    let cluster = Cluster::up_with(&["--nodes", "20", "--mounts", "21"]);
    fill(&cluster, 40);
    kill_a_trio(&cluster, 20);
    expect(&cluster, 90, |status| !status["stranded_trios"].as_array().unwrap().is_empty());
    cluster.sh("baton write-off --yes");
    expect(&cluster, 90, |status| {
        let is_whole = |counts: &str, full| (0..full).all(|short| status[counts][short] == 0);
        status["steady"] == true
            && is_whole("trios_by_copies", 3)
            && is_whole("groups_by_voters", 5)
    });
    cluster.sh("baton status && exit 1; test $? = 4");
    cluster.sh(r#"for i in $(seq 0 199); do
            if cat mnt/20/fill/$i > copy 2> error; then
                cmp copy filler
            else
                grep -q 'Input/output error' error
                echo ./fill/$i
            fi
        done > failed
        baton fsck --lost > listed && exit 1
        test -s failed && test $(wc -l < failed) -lt 20
        diff <(sort failed) <(sort listed)"#);

    // The dead still have those files, so they are removed only by one who has been told that.
    let status = status(&cluster);
    let mut rows = status["nodes"].as_array().unwrap().iter();
    let dead = &rows
        .find(|row| row["may_have_last_copies"] == true && row["silent_seconds"].is_u64())
        .unwrap()["node"];
    cluster.sh(&format!(
        "[[ $(baton status) = *'may have the last copies'* ]]
        if baton drain {dead} 2>said; then exit 1; fi
        grep 'has not been removed' said
        baton drain {dead} --give-up"
    ));
}
