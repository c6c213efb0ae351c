//! The verbs of `baton dev`, whose forms and layout outside scripts depend on.

mod common;

use std::{
    fs,
    process::Command,
    time::{Duration, Instant},
};

use common::{BATON, Cluster, http_get, process_figure, within};

/// The promised time for a dead node's files to be available again.
const TAKEOVER: Duration = Duration::from_secs(30);

fn write(cluster: &Cluster, node: usize, name: &str, text: &str) {
    fs::write(cluster.mount(node).join(name), text).unwrap();
}

fn read(cluster: &Cluster, node: usize, name: &str) -> String {
    fs::read_to_string(cluster.mount(node).join(name)).unwrap()
}

fn mounts(cluster: &Cluster) -> usize {
    fs::read_to_string("/proc/mounts").unwrap().matches(cluster.dir().to_str().unwrap()).count()
}

#[test]
fn up_lays_out_five_nodes_and_down_keeps_their_data() {
    let cluster = Cluster::up();
    cluster.sh("for i in 0 1 2 3 4; do
        mountpoint -q mnt/$i; test -d data/$i; test -f log/$i.log; kill -0 $(cat pid/node-$i.pid)
    done");
    let status = cluster.status();
    assert_eq!(status["ready"], true);
    let shards_led = |node: usize| status["nodes"][node]["shards_led"].as_array().unwrap().len();
    assert_eq!([0, 1, 2, 3, 4].map(shards_led), [1; 5], "a hand-over is still to come");
    let frame = "pixels ".repeat(100_000);
    write(&cluster, 0, "frame", &frame);
    assert!(read(&cluster, 4, "frame") == frame);

    let pid = cluster.pid(0);
    cluster.dev("up", &[]);
    assert_eq!(cluster.pid(0), pid, "up leaves running nodes alone");

    cluster.dev("down", &[]);
    assert_eq!((mounts(&cluster), cluster.sh("ls pid").as_str()), (0, ""));
    cluster.dev("up", &[]);
    assert!(read(&cluster, 2, "frame") == frame);
}

#[test]
fn a_crowd_without_kernels_leaves_files_that_a_real_mount_sees() {
    let cluster = Cluster::up();
    let crowd = "baton bench crowd";
    let small = ". --mounts 6 --warmup 0 --seconds 2 --size 100";
    let said = cluster.sh(&format!("{crowd} create {small} --rename --entries 7 --listers 1"));
    assert!(said.contains(" tasks/s") && said.contains("slowest listing"), "{said}");
    let left = "cd mnt/0/crowd.*; ls old.* | wc -l; stat -c %s [0-9]* | sort -u; ls | grep -c tmp";
    assert_eq!(cluster.sh(&format!("{left} || true")), "7\n100\n0\n");

    // The same workstations join again.
    cluster.sh(&format!("{crowd} hold {small} --active 2"));
    let writers = "cat mnt/1/crowd.*/manifest | od -An -v -w1 -tu1 | sort -u | tr -d ' '";
    assert_eq!(cluster.sh(writers), "0\n1\n");

    let said = cluster.sh(&format!("! {crowd} hold {small} --active 6 --listers 1 2>&1"));
    assert!(said.contains("need --mounts 7"), "{said}");
    cluster.dev("down", &[]);
    assert!(cluster.sh(&format!("! {crowd} hold . 2>&1")).contains("no node is running"));
}

#[test]
fn a_round_trip_slows_each_commit_and_leaves_nothing_behind() {
    let cluster = Cluster::up_with(&["--round-trip-ms", " 20 "]);
    let began = Instant::now();
    (0..10).for_each(|name| fs::create_dir(cluster.mount(0).join(name.to_string())).unwrap());
    assert!(began.elapsed() >= Duration::from_millis(200), "{:?}", began.elapsed());

    let rules_and_queues = || {
        cluster.sh(r#"port=$(sed -n 's/.*"port": \([0-9]*\).*/\1/p' cluster.json)
            iptables -t mangle -S | grep -cw "num $port" || true
            grep -c "^ *$port " /proc/net/netfilter/nfnetlink_queue || true"#)
    };
    cluster.dev("delay", &["--round-trip-ms=0.5"]);
    assert_eq!(rules_and_queues(), "1\n1\n");
    cluster.dev("down", &[]);
    assert_eq!(rules_and_queues(), "0\n0\n");
    for bad in ["-1", "2x", "2s", "nan", "1e9"] {
        let said = cluster.sh(&format!("! baton dev up . --round-trip-ms={bad} 2>&1"));
        assert!(said.contains("invalid value"), "{said}");
    }
}

#[test]
fn an_ordinary_user_can_run_a_cluster_and_owns_its_tree() {
    // The private /dev/fuse has the mode that udev gives it, even in a container without udev.
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private; install -d -o nobody home
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
            user="setpriv --reuid nobody --regid nogroup --clear-groups"
            trap "$user ./baton dev down home" EXIT
            $user ./baton dev up home; echo mine | $user tee home/mnt/0/file
            $user ./baton dev restart home 1; $user grep mine home/mnt/1/file
            $user ./baton dev down home
            ! grep $PWD/home /proc/mounts'
    "#);
}

/// A node that was started by hand removes its mount as it stops. Here the helper plays that rival.
#[test]
fn down_succeeds_if_somebody_else_removes_a_mount_just_before_it() {
    Cluster::empty().sh(r#"
        install $(command -v baton) baton; mkdir private rival; install -d -o nobody home
        helper=$(command -v fusermount3)
        printf '#!/bin/sh\n%s "$@"\n%s "$@"\n' $helper $helper | install /dev/stdin rival/fusermount3
        unshare --mount bash -euc '
            mount -t tmpfs none private; mknod -m 666 private/fuse c 10 229
            mount --bind private/fuse /dev/fuse
            mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
            user="setpriv --reuid nobody --regid nogroup --clear-groups"
            trap "$user ./baton dev down home" EXIT
            $user mkdir -p home/mnt/0; $user ./baton dev up home; $user ./baton dev kill home 0
            PATH=$PWD/rival:$PATH $user ./baton dev down home
            ! grep $PWD/home /proc/mounts'
    "#);
}

#[test]
fn mistakes_are_refused_clearly() {
    let cluster = Cluster::empty();
    assert!(cluster.dev_fails("up", &["--nodes", "4"]).contains("at least five"));
    assert!(cluster.dev_fails("kill", &["0"]).contains("no cluster in"));
    cluster.dev("up", &["--mounts", "0"]);
    assert!(cluster.dev_fails("kill", &["5"]).contains("no node 5"));
    assert!(cluster.dev_fails("wipe", &["1"]).contains("kill it first"));

    let config = cluster.dir().join("conf/1/node.toml");
    let twin = Command::new(BATON).args(["node", "--config"]).arg(config).output().unwrap();
    assert!(String::from_utf8_lossy(&twin.stderr).contains("another node is using it"));

    cluster.sh("sed -i 's/^rack =/rak =/' conf/1/node.toml");
    let complaint = cluster.dev_fails("restart", &["1"]);
    assert!(complaint.contains("unknown field `rak`") && complaint.contains("line"), "{complaint}");
}

#[test]
fn a_node_starts_again_after_both_of_its_processes_were_killed_in_a_call_on_its_own_mount() {
    start_again_after_a_kill_in_a_call_and("true");
}

#[test]
fn a_node_starts_again_even_if_that_mount_has_been_detached() {
    start_again_after_a_kill_in_a_call_and(
        "umount --lazy --no-canonicalize --internal-only $PWD/mnt/4",
    );
}

fn start_again_after_a_kill_in_a_call_and(command: &str) {
    let cluster = Cluster::up();
    // The first open makes the daemon walk through the root, and that waits for the paused nodes.
    cluster.sh("
        mkdir mnt/0/sub; echo v1 > mnt/0/sub/scene
        (cd mnt/4/sub; sleep 3; stat scene; chmod 775 $OLDPWD/mnt/1
         kill -STOP $(cat $OLDPWD/pid/*-[0-3].pid); timeout -s KILL 5 cat scene) >/dev/null 2>&1 &
        until grep -q ') T' /proc/$(cat pid/node-3.pid)/stat; do sleep 0.05; done; sleep 0.5
        kill -KILL $(cat pid/supervisor-4.pid) $(cat pid/*-4.pid) || true
        kill -CONT $(cat pid/*-[0-3].pid); sleep 0.5");
    cluster.sh(command);
    let config = cluster.dir().join("conf/4/node.toml");
    let mut node = Command::new(BATON).args(["node", "--config"]).arg(config).spawn().unwrap();
    cluster.sh("timeout -s KILL 30 sh -c 'until grep -qs v1 mnt/4/sub/scene; do sleep 0.2; done'");
    node.kill().unwrap();
    cluster.sh("umount --force --lazy mnt/4");
    node.wait().unwrap();
}

#[test]
fn restart_mounts_again_while_a_program_pins_the_old_mount() {
    let cluster = Cluster::up();
    write(&cluster, 1, "scene", "v1");
    let _pin = fs::File::open(cluster.mount(1).join("scene")).unwrap();
    cluster.dev("kill", &["1"]);
    assert_eq!(cluster.status()["nodes"][1]["state"], "stopped");
    let refusal = fs::write(cluster.mount(1).join("stray"), "").unwrap_err();
    assert_eq!(refusal.raw_os_error(), Some(libc::ENOTCONN));

    write(&cluster, 0, "scene", "v2");
    cluster.dev("restart", &["1", "2"]);
    assert_eq!([1, 2].map(|node| read(&cluster, node, "scene")), ["v2", "v2"]);
    assert_eq!(mounts(&cluster), 5);
}

#[test]
fn a_recycled_pid_is_never_signalled() {
    let cluster = Cluster::up_with(&["--mounts", "0"]);
    cluster.dev("kill", &["3"]);
    let mut bystander = Command::new("sleep").arg("600").spawn().unwrap();
    let pid = bystander.id();
    cluster.sh(&format!("echo {pid} >pid/node-3.pid; sed -i 's/^[0-9]*/{pid}/' conf/3/process"));
    cluster.dev("kill", &["3"]);
    cluster.dev("down", &[]);
    assert_eq!(bystander.try_wait().unwrap(), None);
    bystander.kill().unwrap();
    bystander.wait().unwrap();
}

#[test]
fn a_paused_node_misses_nothing() {
    let cluster = Cluster::up();
    write(&cluster, 0, "scene", "v1");
    assert_eq!(read(&cluster, 3, "scene"), "v1");
    cluster.dev("pause", &["3"]);
    assert_eq!(cluster.status()["nodes"][3]["state"], "paused");
    write(&cluster, 0, "scene", "v2");
    cluster.dev("resume", &["3"]);
    assert_eq!(read(&cluster, 3, "scene"), "v2");
}

#[test]
fn a_wiped_node_comes_back_empty_and_catches_up() {
    let cluster = Cluster::up();
    let frame = "pixels ".repeat(100_000);
    write(&cluster, 0, "frame", &frame);
    cluster.dev("kill", &["0"]);
    cluster.dev("wipe", &["0"]);
    assert_eq!(cluster.sh("ls -A data/0"), "");
    cluster.dev("restart", &["0"]);
    assert!(read(&cluster, 0, "frame") == frame);
}

#[test]
fn a_ruined_disk_is_taken_out_of_service_while_its_mount_goes_on() {
    let cluster = Cluster::up();
    write(&cluster, 2, "scene", "v1");
    cluster.dev("kill", &["2"]);
    cluster.sh("find data/2/shard -type f -exec shred --iterations 1 --exact {} +");
    cluster.dev("restart", &["2"]);
    let log = || fs::read_to_string(cluster.dir().join("log/2.log")).unwrap();
    within(TAKEOVER, || log().contains("taking this disk out of service").then_some(()));
    let frame = "pixels ".repeat(100_000);
    write(&cluster, 2, "frame", &frame);
    assert!(read(&cluster, 2, "scene") == "v1" && read(&cluster, 0, "frame") == frame);

    // It needs no operator, but emptying the disk as the runbook says must work too.
    cluster.sh("baton fsck --wait 120 && test -s data/2/damaged/shard/state");
    cluster
        .sh("baton dev kill . 2; baton dev wipe . 2; baton dev restart . 2; baton fsck --wait 120");
}

#[test]
fn isolated_nodes_are_cut_off_until_healed_and_down_removes_the_rules() {
    let cluster = Cluster::up();
    cluster.dev("isolate", &["0", "1"]);
    write(&cluster, 2, "majority", "yes");
    assert!(fs::write(cluster.mount(0).join("minority"), "no").is_err());
    cluster.dev("heal", &["0", "1"]);
    let healed = within(TAKEOVER, || fs::read_to_string(cluster.mount(0).join("majority")).ok());
    assert_eq!(healed, "yes");

    let endpoint = cluster.status()["nodes"][4]["endpoint"].as_str().unwrap().to_owned();
    let has_rules = || cluster.sh("nft list ruleset").contains(endpoint.split(':').next().unwrap());
    cluster.dev("isolate", &["4"]);
    assert!(has_rules());
    cluster.dev("down", &[]);
    assert!(!has_rules());
}

#[test]
fn workstations_and_added_nodes_see_the_same_tree() {
    let cluster = Cluster::up_with(&["--nodes", "5", "--mounts", "6"]);
    assert_eq!(cluster.status()["nodes"][5]["stores"], false);
    write(&cluster, 5, "note", "from a workstation");
    assert_eq!(cluster.dev("add", &[]), "6\n");
    assert_eq!(read(&cluster, 6, "note"), "from a workstation");
    write(&cluster, 6, "note", "from a new node");
    assert_eq!(read(&cluster, 5, "note"), "from a new node");
}

#[test]
fn a_removed_node_can_no_longer_administer_and_does_not_hold_up_a_start() {
    let cluster = Cluster::up_with(&["--nodes", "6"]);
    cluster.sh("baton status -c conf/0 >/dev/null || test $? = 3; baton drain 0");
    cluster.dev("down", &[]);
    cluster.dev("up", &[]);
    cluster
        .sh("baton status -c conf/0 2>complaint || test $? = 1; grep 'did not answer' complaint");
    cluster.sh("grep -h 'has been removed from the cluster' log/1.log; ! mountpoint -q mnt/0");
}

#[test]
fn an_idle_node_is_small_and_unmounts_on_sigterm() {
    let cluster = Cluster::up();
    write(&cluster, 0, "frame", "pixels");
    let pid = cluster.pid(0);
    within(TAKEOVER, || (process_figure(pid, "Threads") <= 16).then_some(()));
    assert!(process_figure(pid, "RssAnon") <= 64 * 1024);

    cluster.sh("{ sleep 0.2; baton status 2>complaint || true; } | true; [ ! -s complaint ]");
    cluster.sh("kill -TERM $(cat pid/node-0.pid)");
    within(TAKEOVER, || (mounts(&cluster) == 4).then_some(()));
}

#[test]
fn each_node_serves_its_health_and_metrics() {
    let cluster = Cluster::up();
    let address = cluster.web_address(1);
    let get = |path| http_get(&address, path);
    write(&cluster, 1, "frame", "pixels");
    assert!(get("/health").starts_with("HTTP/1.1 200"));
    assert!(get("/metrics").contains("\nbaton_mount_written_bytes_total 6\n"));
    assert!(get("/metrics/cluster").contains("\nbaton_storage_nodes 5\n"));
    assert!(get("/overview.json").contains(r#""written":6"#));
    assert!(get("/../node.key").starts_with("HTTP/1.1 404"));

    cluster.dev("isolate", &["1"]);
    within(TAKEOVER, || get("/health").starts_with("HTTP/1.1 503").then_some(()));
}

#[test]
fn a_mount_that_has_seen_many_files_keeps_only_as_many_as_it_may() {
    let cluster = Cluster::up();
    cluster.sh("sed -i 's/^# cached_files.*/cached_files = 200/' conf/1/node.toml");
    cluster.dev("restart", &["1"]);
    let name = |file: usize| format!("frame{file}");
    (0..600).for_each(|file| write(&cluster, 1, &name(file), "old"));
    let held_open = fs::File::open(cluster.mount(1).join(name(0))).unwrap();
    let inodes = || {
        let metrics = http_get(&cluster.web_address(1), "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix("baton_mount_inodes ")?.parse().ok())
    };
    // The figure is brought up to date once a second.
    std::thread::sleep(Duration::from_millis(1100));
    within(TAKEOVER, || inodes().filter(|count: &usize| *count <= 200));

    (0..600).step_by(50).for_each(|file| write(&cluster, 2, &name(file), "new"));
    assert_eq!(std::io::read_to_string(held_open).unwrap(), "new");
    for file in 0..600 {
        let text = read(&cluster, 1, &name(file));
        assert_eq!(text, if file % 50 == 0 { "new" } else { "old" });
    }
}
