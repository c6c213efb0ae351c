//! What the kernel keeps in a directory that has only just been added to, and in a huge one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use crate::{
    Progress,
    common::{Cluster, SHARD_REQUESTS, rise_of, within},
    listings::make,
    names::directory,
    rounds, while_checking,
};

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

#[test]
fn files_that_are_looked_at_once_are_given_back_and_their_changes_are_seen() {
    const FILES: usize = 1200;
    let cluster = Cluster::up();
    cluster.sh("sed -i 's/^# cached_files.*/cached_files = 3000/' conf/0/node.toml");
    cluster.dev("restart", &["0"]);
    let [here, there] = directory(&cluster, 0);
    make(&there, 0..FILES);
    let mode_of = |file: usize| fs::metadata(here.join(file.to_string())).unwrap().permissions();
    (0..FILES).for_each(|file| assert_eq!(mode_of(file).mode() & 0o777, 0));
    // Each look counts as a use, so each is at another file.
    let mut files = 0..FILES;
    let returned = within(Duration::from_secs(60), || {
        let file = files.next().expect("each was still cached");
        (rise_of(&cluster, SHARD_REQUESTS, || _ = mode_of(file)) > 0).then_some(file)
    });
    for file in (returned..FILES).take(20) {
        fs::set_permissions(there.join(file.to_string()), PermissionsExt::from_mode(0o644))
            .unwrap();
        assert_eq!(mode_of(file).mode() & 0o777, 0o644);
    }
}
