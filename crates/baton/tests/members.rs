//! Nodes come and go under real mounts, by the operator's commands.

mod common;

use std::time::Duration;

use common::{
    Cluster,
    load::{status, under_load},
    within,
};
use serde_json::Value;

#[test]
fn maintenance_does_not_undo_a_drain() {
    let cluster = Cluster::up_with(&["--nodes", "6"]);
    within(Duration::from_secs(30), || (status(&cluster)["safety"] == "safe").then_some(()));
    cluster.sh("baton drain 5 --keep; baton maintenance 5; baton maintenance 5 --end");
    let nodes = status(&cluster)["nodes"].to_string();
    assert!(nodes.contains("drain"), "{nodes}");
}

#[test]
fn a_node_is_replaced_by_a_new_one_without_an_error() {
    let cluster = Cluster::up();
    within(Duration::from_secs(30), || (status(&cluster)["safety"] == "safe").then_some(()));
    under_load(&cluster, 0, 5, || {
        assert!(
            cluster.sh("baton status").starts_with("The data is safe: any two nodes may fail.")
        );
        assert!(cluster.sh("! baton drain 4 2>&1").contains("fewer than five"));
        cluster.dev("add", &[]);
        assert!(cluster.sh("baton drain 4").contains("has been removed"));
        cluster.dev("kill", &["4"]);
    });
    let status = status(&cluster);
    assert_eq!((&status["safety"], status["nodes"].as_array().unwrap().len()), (&"safe".into(), 5));
}

#[test]
fn a_lost_rack_stops_nothing_and_is_drained_while_dead() {
    let cluster = Cluster::up_with(&["--nodes", "10", "--racks", "5", "--mounts", "3"]);
    under_load(&cluster, 0, 2, || {
        cluster.dev("kill", &["1", "6"]);
        within(Duration::from_secs(30), || (status(&cluster)["safety"] != "safe").then_some(()));
        cluster.sh("baton drain 1 && baton drain 6 && baton status");
    });
    cluster.sh("baton fsck --wait 60");
}

#[test]
fn maintenance_eviction_and_the_cap_show_in_the_status() {
    let cluster = Cluster::up();
    cluster.sh("baton maintenance 2 && baton rebuild-cap 50");
    let marked = status(&cluster);
    assert_eq!(marked["nodes"][2]["standing"], "maintenance");
    assert_eq!(marked["nodes"][2]["shards_led"], 0);
    assert_eq!(marked["rebuild"]["cap_bytes_per_second"], 50 << 20);
    cluster.sh("baton maintenance 2 --end && baton rebuild-cap --off");
    assert_eq!(status(&cluster)["advice"], Value::Array(Vec::new()));
    cluster.sh("
        exec 3> mnt/1/locked && flock 3
        if flock --nonblock mnt/0/locked true; then exit 1; fi
        baton evict 1
        flock --timeout 5 mnt/0/locked true");
}

#[test]
fn parked_nodes_are_stopped_together_and_brought_back() {
    let cluster = Cluster::up_with(&["--nodes", "8", "--mounts", "2"]);
    within(Duration::from_secs(30), || (status(&cluster)["safety"] == "safe").then_some(()));
    cluster.sh("head -c 20M /dev/urandom > original && cp original mnt/0/scene");
    assert!(cluster.sh("! baton park 4 2>&1").contains("fewer than five"));
    assert!(cluster.sh("! baton park 2 --among 7 2>&1").contains("only 1 of those"));
    assert!(cluster.sh("! baton park 1 --among 70 2>&1").contains("no node 70"));
    assert!(cluster.sh("baton park 2 --dry-run").contains("with no data copied"));
    assert_eq!(status(&cluster)["nodes"].to_string().matches("\"parked\":true").count(), 0);

    let said = cluster.sh("baton park 2 --among '6, 7' --survive 1");
    assert!(said.contains("any one more node may fail"), "{said}");
    cluster.dev("kill", &["6", "7"]);
    cluster.sh("cmp original mnt/1/scene && cp original mnt/1/frame");
    let is_settled = |it: &Value| {
        it["safety"] == "degraded"
            && (6..8).all(|node| !it["nodes"][node]["silent_seconds"].is_null())
    };
    within(Duration::from_secs(30), || is_settled(&status(&cluster)).then_some(()));

    cluster.dev("restart", &["6"]);
    within(Duration::from_secs(30), || {
        status(&cluster)["nodes"][6]["silent_seconds"].is_null().then_some(())
    });
    assert!(cluster.sh("! baton park --end 2>&1").contains("still parked: 7."));
    cluster.dev("restart", &["7"]);
    within(Duration::from_secs(30), || {
        status(&cluster)["nodes"][7]["silent_seconds"].is_null().then_some(())
    });
    assert!(cluster.sh("baton park --end").contains("Back in service: 7."));
    cluster.sh("baton fsck --wait 60 && cmp original mnt/0/frame");
}

/// An open bug: it knows only the seeds that it was given when it joined.
#[test]
fn a_workstation_mounts_again_after_all_the_nodes_of_its_first_day_have_been_retired() {
    let cluster = Cluster::up_with(&["--nodes", "5", "--mounts", "6"]);
    cluster.sh("baton dev add . --nodes 5
        for node in 0 1 2 3 4; do baton drain $node -c conf/6/node.toml; baton dev kill . $node; done
        echo saved > mnt/5/frame
        kill $(<pid/node-5.pid); sleep 12
        timeout --verbose 10 baton dev restart . 5
        grep saved mnt/5/frame");
}
