//! Nodes that are sick but not dead: their machine runs short of something, or their disk hangs.

#[path = "../common/mod.rs"]
mod common;
mod daemon;
mod descriptors;
mod disks;
mod filled;
mod logs;
mod memory;
mod threads;

use std::{fs, time::Duration};

use common::{Cluster, within};
use serde_json::Value;

const PATIENCE: Duration = Duration::from_secs(60);

/// The node's daemon, and then its supervisor.
fn family(cluster: &Cluster, node: usize) -> Vec<u32> {
    let daemon = cluster.pid(node);
    let threads = fs::read_dir(format!("/proc/{daemon}/task")).unwrap().flatten();
    let lists = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    let children: String = lists.collect();
    [daemon].into_iter().chain(children.split_whitespace().map(|it| it.parse().unwrap())).collect()
}

fn await_status(cluster: &Cluster, condition: impl Fn(&Value) -> bool) {
    within(PATIENCE, || {
        let status = serde_json::from_str(&cluster.sh("baton status --json 2>&1 || true")).ok();
        status.filter(&condition)
    });
}

fn await_safe(cluster: &Cluster) {
    await_status(cluster, |status| status["safety"] == "safe" && status["ready"] == true);
}

/// Saves a file through one mount, and reads it through another.
#[track_caller]
fn assert_works(cluster: &Cluster, writer: usize, reader: usize, name: &str) {
    let content = name.repeat(20_000);
    fs::write(cluster.mount(writer).join(name), &content).unwrap();
    assert!(fs::read_to_string(cluster.mount(reader).join(name)).unwrap() == content);
}
