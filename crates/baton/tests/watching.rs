//! `baton explain` and `baton top`, on real mounts.

mod common;

use std::{
    fs::{self, File, OpenOptions},
    io::Write,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use common::{
    BATON, Cluster,
    starved::{Starved, restart_with_mock_proc},
    within,
};
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(30);

/// Gives `Null` if the command fails.
fn ask(cluster: &Cluster, args: &[&str]) -> Value {
    let mut command = Command::new(BATON);
    let output = command.args(args).arg("--json").env("BATON_CLUSTER", cluster.dir()).output();
    serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
}

#[test]
fn explain_names_a_file_s_copies_its_lock_holder_and_who_waits() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("scene");
    fs::write(path(0), vec![1; 100_000]).unwrap();
    thread::scope(|scope| {
        let holder = File::open(path(1)).unwrap();
        holder.lock().unwrap();
        let waiter = File::open(path(2)).unwrap();
        scope.spawn(move || waiter.lock().unwrap());
        let found = within(PATIENCE, || {
            let found = ask(&cluster, &["explain", path(3).to_str().unwrap()]);
            (found["waiters"][0]["node"] == 2).then_some(found)
        });
        assert_eq!(found["locks"][0]["node"], 1);
        assert_eq!(found["data"][0]["bytes"], 100_000);
        assert_eq!(found["data"][0]["copies"].as_array().map(Vec::len), Some(3));
    });
}

#[test]
fn top_finds_the_busy_file_and_the_busy_node() {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }

    let (cluster, stopped) = (Cluster::up(), AtomicBool::new(false));
    fs::create_dir(cluster.mount(0).join("out")).unwrap();
    let mut options = OpenOptions::new();
    let mut log = options
        .create(true)
        .append(true)
        .open(cluster.mount(4).join("out/director's log"))
        .unwrap();
    thread::scope(|scope| {
        let _stop = Stop(&stopped);
        scope.spawn(|| {
            while !stopped.load(SeqCst) {
                log.write_all(b"line\n").and_then(|()| log.sync_all()).unwrap();
            }
        });
        within(PATIENCE, || {
            let top = ask(&cluster, &["top"]);
            let busiest = json!([top["files"][0]["name"], top["nodes"][0]["node"]]);
            let job = ["node", "user", "pid"].map(|key| &top["jobs"][0][key]);
            let names_job = json!(job) == json!([4, "root", std::process::id()])
                && top["jobs"][0]["control_group"].as_str().is_some_and(|it| it.starts_with('/'));
            (busiest == json!(["/out/director's log", 4]) && names_job).then_some(())
        });
    });
}

#[test]
fn a_workstations_metrics_have_its_mounts_counters() {
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    let has_counters =
        || common::http_get(&cluster.web_address(5), "/metrics").contains(common::SHARD_REQUESTS);
    within(PATIENCE, || has_counters().then_some(()));
}

/// Waits until `status`, `explain` of this path and the node's log all tell of a wait with these words.
fn await_report(cluster: &Cluster, node: usize, path: &str, words: &str) {
    let tells = |text: String, subject: &str| {
        let opening = format!("{subject} has waited");
        text.lines().any(|line| line.contains(&opening) && line.contains(words)).then_some(())
    };
    for command in ["status", &format!("explain {path}")] {
        let report = || cluster.sh(&format!("baton {command} || true"));
        within(PATIENCE, || tells(report(), &format!("Node {node}")));
    }
    within(PATIENCE, || tells(cluster.log(node), "the mount"));
}

#[test]
fn status_explain_and_the_log_name_a_starved_thread_while_its_mount_waits_for_it() {
    let cluster = Cluster::up();
    restart_with_mock_proc(&cluster, 0);
    cluster.sh("touch mnt/1/old");
    let starved = Starved::this_thread(&cluster);
    fs::remove_file(cluster.mount(0).join("old")).unwrap();
    let culprit = rustix::thread::gettid().as_raw_nonzero();
    await_report(&cluster, 0, "mnt/2", &format!("for thread {culprit} "));
    drop(starved);
    let has_ended = || !cluster.sh("baton status || true").contains("has waited");
    within(PATIENCE, || has_ended().then_some(()));
}
