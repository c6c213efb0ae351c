//! A light load for a cluster whose members change.

use serde_json::Value;

use super::{Cluster, note_seen};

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

pub fn status(cluster: &Cluster) -> Value {
    let status = serde_json::from_str(&cluster.sh("baton status --json || true")).unwrap();
    note_seen(outline(&status));
    status
}

/// The state of the cluster, and the least and the most that any node has of each load.
fn outline(status: &Value) -> String {
    let whole = ["safety", "steady", "shards", "trios_by_copies", "groups_by_voters"];
    let whole = whole.map(|name| format!("{name} {}", status[name]));
    let loads = ["stored_bytes", "trios", "shard_replicas", "shards_led"].map(|name| {
        let figures = status["nodes"].as_array().into_iter().flatten();
        let figures = figures.filter(|it| it["stores"] == true).filter_map(|it| it[name].as_u64());
        let (least, most) = (figures.clone().min(), figures.max());
        format!("{name} {} to {}", least.unwrap_or(0), most.unwrap_or(0))
    });
    [whole.as_slice(), &loads].concat().join(", ")
}

/// No write may fail during the events, and afterwards the reader must see them all.
pub fn under_load(cluster: &Cluster, writer: usize, reader: usize, events: impl FnOnce()) {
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
