//! Nodes come and go under real mounts, by the operator's commands.

mod common;

use std::time::Duration;

use common::{Cluster, within};
use serde_json::Value;

/// Writes files on one mount until told to stop, and leaves their checksums in `sums`.
const WRITER: &str = "
    mkdir -p mnt/$NODE/work
    for ((i = 0; i < 100 || ! $(test -e stop && echo 1 || echo 0); i++)); do
        head -c 200000 /dev/urandom > sample
        mkdir -p mnt/$NODE/work/$((i % 16))
        cp sample mnt/$NODE/work/$((i % 16))/$i
        echo \"$(md5sum < sample | cut -c-32)  $((i % 16))/$i\" >> sums
        ((i < 100)) || sleep 0.1
    done";

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.sh("baton status --json || true")).unwrap()
}

/// No write may fail during the events, and afterwards the reader must see them all.
fn under_load(cluster: &Cluster, writer: usize, reader: usize, events: impl FnOnce()) {
    struct Stop<'a>(&'a Cluster);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            std::fs::write(self.0.dir().join("stop"), "").unwrap();
        }
    }
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.sh(&format!("NODE={writer}\n{WRITER}")));
        let _stop = Stop(cluster);
        cluster.sh("until test -e sums && (($(wc -l < sums) >= 100)); do sleep 0.1; done");
        events();
    });
    cluster.sh(&format!("cd mnt/{reader}/work && md5sum --quiet -c $BATON_CLUSTER/sums"));
}

#[test]
fn a_node_is_replaced_by_a_new_one_without_an_error() {
    let cluster = Cluster::up();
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
