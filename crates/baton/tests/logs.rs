//! What a node's log and its metrics say, and what they never say.

mod common;

use std::{collections::BTreeSet, fs::File, io::Write, time::Duration};

use common::{Cluster, http_get, within};

const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn the_log_is_quiet_when_all_is_well() {
    let cluster = Cluster::up();
    let lengths = || (0..5).map(|node| cluster.log(node).len()).collect::<Vec<_>>();
    let before = lengths();
    cluster.sh("
        for i in $(seq 50); do
            mkdir mnt/$((i % 5))/$i; head -c 100K /dev/urandom >mnt/0/$i/a
            mv mnt/1/$i/a mnt/1/$i.b; cat mnt/2/$i.b >>mnt/3/all; flock mnt/4/all rm -r mnt/4/$i
        done");
    for (node, from) in before.into_iter().enumerate() {
        let log = cluster.log(node);
        assert!(log[from..].lines().all(|line| line.contains("INFO")), "{log}");
        assert!(log[from..].lines().count() < 10, "{log}");
    }
}

#[test]
fn the_log_gives_the_cause_of_an_eio_and_status_names_the_missing_seats() {
    let cluster = Cluster::up();
    let mut file = File::create(cluster.mount(1).join("frame")).unwrap();
    file.write_all(b"half").unwrap();
    cluster.sh("baton evict 1");
    let error = within(PATIENCE, || file.write_all(b"more").and_then(|()| file.sync_all()).err());
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    within(PATIENCE, || cluster.log(1).contains("a program was given EIO pid=").then_some(()));
    assert!(cluster.log(1).contains("the lease ran out"));

    cluster.dev("kill", &["2", "3", "4"]);
    cluster.sh("
        baton status 2>diagnosis & if mkdir mnt/0/shot 2>complaint || wait $!; then exit 1; fi
        grep 'Input/output error' complaint
        test $(sed -n 's/.*seat \\(.\\), .*does NOT answer.*/\\1/p' diagnosis | sort | tr -d '\\n') = 234");
    within(PATIENCE, || cluster.log(0).contains("a program was given EIO pid=").then_some(()));
    assert!(cluster.log(0).contains("EIO: gave up waiting for"));
}

#[test]
fn keys_are_private_and_not_even_the_fullest_log_has_them() {
    Cluster::empty().sh(r#"
        umask 0
        BATON_LOG=trace baton dev up . >>said 2>&1
        echo hello >mnt/0/a; cat mnt/1/a
        BATON_LOG=trace baton status >>said 2>&1 || test $? = 3
        baton dev down .
        grep -q DEBUG log/0.log
        test $(find conf -name '*.key' | wc -l) = 7
        test -z "$(find conf -name '*.key' -perm /077)"
        # Their lines of PEM, and their secret numbers as the usual kinds of dump would show them.
        for key in conf/*/*.key; do
            grep -v -e ----- $key
            secret() { grep -v -e ----- $key | base64 -d | od -An -j36 -N12 "$@"; }
            secret -tx1 | tr -d ' '
            secret -tu1 | xargs | sed 's/ /, /g'
        done >secrets
        if grep -iFf secrets log/*.log said; then exit 1; fi"#);
}

#[test]
fn a_node_in_maintenance_is_healthy() {
    let cluster = Cluster::up();
    cluster.sh("baton maintenance 2");
    assert!(http_get(&cluster.web_address(2), "/health").starts_with("HTTP/1.1 200"));
}

#[test]
fn the_dashboard_and_the_alerts_ask_only_for_metrics_that_exist() {
    fn names(text: &str) -> BTreeSet<&str> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("baton_") || word.starts_with("process_")).collect()
    }
    let cluster = Cluster::up();
    // Only a mirror has a lag.
    cluster.sh("baton mirror / copy");
    let address = cluster.web_address(0);
    let served = http_get(&address, "/metrics") + &http_get(&address, "/metrics/cluster");
    let dashboard = include_str!("../../../packaging/monitoring/grafana.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    for asker in [dashboard, include_str!("../../../packaging/monitoring/alerts.yml")] {
        assert!(names(asker).len() >= 5);
        assert_eq!(names(asker).difference(&names(&served)).next(), None);
    }
}
