//! What the kernel keeps in a directory that has only just been added to, and in a huge one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use crate::{
    Progress,
    common::{Cluster, http_get, within},
    names::directory,
    rounds, while_checking,
};

const LOOKS: &str = "baton_mount_request_seconds_count{work=\"look\"}";
const SHARD_REQUESTS: &str = "baton_mount_shard_requests_total";
const REPEATS: u64 = 300;
/// Less than the five seconds for which a recall is remembered.
const SOON: Duration = Duration::from_secs(4);

/// How far one of the first mount's counters rises during `work`.
fn rise_of(cluster: &Cluster, counter: &str, work: impl FnOnce()) -> u64 {
    let read = || {
        let metrics = http_get(&cluster.web_address(0), "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix(counter)?.trim().parse::<u64>().ok())
    };
    let before = read().unwrap();
    work();
    read().unwrap() - before
}

/// Whether `look` asks the shards for nothing, and the daemon for no name. The kernel keeps no
/// attributes, so each directory on the way costs one request, and so does each file that is found.
fn is_cached(cluster: &Cluster, attributes: u64, look: impl Fn()) -> bool {
    let mut looks = 0;
    let repeat = || looks = rise_of(cluster, LOOKS, || (0..REPEATS).for_each(|_| look()));
    rise_of(cluster, SHARD_REQUESTS, repeat) < REPEATS / 2
        && looks < attributes * REPEATS + REPEATS / 2
}

#[test]
fn young_names_and_absences_are_cached_soon_after_a_recall_and_still_go_at_once() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    assert_eq!(fs::read_dir(&here).unwrap().count(), 0);
    fs::write(there.join("module"), "").unwrap();
    let look = || ["module", "override"].map(|name| here.join(name).try_exists().unwrap());
    within(SOON, || is_cached(&cluster, 5, || assert_eq!(look(), [true, false])).then_some(()));
    fs::rename(there.join("module"), there.join("override")).unwrap();
    assert_eq!(look(), [false, true]);
}

#[test]
fn a_name_that_another_mount_looks_at_as_soon_as_it_is_made_is_cached_by_its_maker() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::write(here.join("module"), "").unwrap();
    assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
    within(SOON, || is_cached(&cluster, 3, || assert!(here.join("module").exists())).then_some(()));
    fs::remove_file(there.join("module")).unwrap();
    assert!(!here.join("module").exists());
}

#[test]
fn a_young_name_is_replaced_while_both_mounts_add_to_its_directory() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let (progress, made) = (Progress::at(0), AtomicU64::new(0));
        let add = |dir: &Path| drop(File::create(dir.join(made.fetch_add(1, SeqCst).to_string())));
        let replace = |len| {
            fs::write(there.join("next"), vec![1; len as usize]).unwrap();
            fs::rename(there.join("next"), there.join("scene")).unwrap();
        };
        add(&here);
        assert_eq!(fs::read_dir(&here).unwrap().count(), 1);
        replace(0);
        let stat = || progress.check("stat", || fs::metadata(here.join("scene")).unwrap().len());
        while_checking(&[&stat, &|| add(&here), &|| add(&there)], || {
            (1..=3).for_each(|len| progress.step(len, || replace(len)));
        });
    });
}

#[test]
fn a_directory_too_large_to_fetch_in_full_is_listed_exactly_and_examined_in_bulk() {
    const FILES: u64 = 2400;
    const WRITERS: u64 = 4;
    let cluster = Cluster::up();
    cluster.sh("sed -i 's/^# cached_files.*/cached_files = 3000/' conf/0/node.toml");
    cluster.dev("restart", &["0"]);
    let [here, there] = directory(&cluster, 0);
    thread::scope(|scope| {
        for writer in 1..=WRITERS {
            let dir = cluster.mount(writer as usize).join("0");
            let link = move |n: u64| std::os::unix::fs::symlink("x", dir.join(n.to_string()));
            scope.spawn(move || (writer..=FILES).step_by(WRITERS as usize).try_for_each(link));
        }
    });
    let examine = |dir: &Path| -> BTreeMap<_, _> {
        let entries: Vec<_> = fs::read_dir(dir).unwrap().map(Result::unwrap).collect();
        entries.iter().map(|it| (it.file_name(), it.metadata().unwrap().len())).collect()
    };
    let requests =
        rise_of(&cluster, SHARD_REQUESTS, || assert_eq!(examine(&here).len() as u64, FILES));
    assert!(requests < FILES / 4, "{requests} requests");
    for number in (1..=FILES).step_by(200) {
        fs::write(there.join("next"), "longer").unwrap();
        fs::rename(there.join("next"), there.join(number.to_string())).unwrap();
    }
    assert_eq!(examine(&here), examine(&there));
}
