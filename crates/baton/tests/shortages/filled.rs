//! Programs fill the cluster with small files, which live in the metadata.

use std::{
    fs,
    io::{self, ErrorKind},
    thread,
};

use crate::{
    PATIENCE, await_safe, await_status,
    common::{Cluster, small::Small, within},
};

fn content(number: usize) -> Vec<u8> {
    format!("{number:7}\n").repeat(1500).into_bytes()
}

fn save(cluster: &Cluster, name: &str, content: &[u8]) -> io::Result<()> {
    let mut file = fs::File::create(cluster.mount(4).join(name))?;
    io::Write::write_all(&mut file, content).and_then(|()| file.sync_all())
}

fn name(number: usize) -> String {
    format!("{}/{number}", number % 16)
}

fn make_directories(cluster: &Cluster) {
    (0..16).for_each(|dir| fs::create_dir(cluster.mount(4).join(dir.to_string())).unwrap());
}

/// Any other error than `ENOSPC` fails the test.
fn is_saved(outcome: io::Result<()>) -> bool {
    outcome.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::StorageFull, "{error}")).is_ok()
}

/// Leaves this many MiB free on the node's disk.
fn leave_free(cluster: &Cluster, node: usize, mib: usize) {
    cluster.sh(&format!(
        "free=$(df -m --output=avail data/{node} | tail -1)
        fallocate -l $((free - {mib}))M data/{node}/ballast"
    ));
}

/// Two nodes have room to spare, so there is always a leader that could go on.
#[test]
fn a_cluster_full_of_small_files_gives_enospc_restarts_and_gives_the_space_back() {
    fill_restart_and_empty([80; 3]);
}

/// The shards go on without these two, and leave them far behind.
#[test]
fn a_cluster_whose_files_have_outgrown_its_smallest_disks_gives_the_space_back() {
    fill_restart_and_empty([50, 55, 100]);
}

fn fill_restart_and_empty(free_mib: [usize; 3]) {
    const WRITERS: usize = 4;
    let cluster = Small::up(&[512; 5]);
    make_directories(&cluster);
    (0..3).for_each(|node| leave_free(&cluster, node, free_mib[node]));
    let write_until_refused = |first: usize| {
        let is_saved = |&number: &usize| is_saved(save(&cluster, &name(number), &content(number)));
        (first..).step_by(WRITERS).take_while(is_saved).collect::<Vec<_>>()
    };
    let saved: Vec<_> = thread::scope(|scope| {
        let writers = [0, 1, 2, 3].map(|first| scope.spawn(move || write_until_refused(first)));
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    assert!(saved.len() > 2000, "it was full after only {} files", saved.len());

    cluster.dev("down", &[]);
    cluster.dev("up", &[]);
    let (kept, deleted): (Vec<_>, Vec<_>) = saved.into_iter().partition(|number| number % 5 == 0);
    thread::scope(|scope| {
        for share in deleted.chunks(deleted.len().div_ceil(WRITERS)) {
            let remove = |&number| fs::remove_file(cluster.mount(4).join(name(number))).unwrap();
            scope.spawn(move || share.iter().for_each(remove));
        }
    });
    // Every chunk needs one of the three disks that were full.
    within(PATIENCE, || is_saved(save(&cluster, "large", &[1; 8 << 20])).then_some(()));
    within(PATIENCE, || is_saved(save(&cluster, "small", b"x")).then_some(()));
    for number in kept {
        assert!(fs::read(cluster.mount(3).join(name(number))).unwrap() == content(number));
    }
    await_safe(&cluster);
}

/// Nothing gives this disk room but the node itself, and that takes room.
#[test]
fn a_node_with_no_byte_left_comes_back_once_files_are_deleted() {
    let cluster = Small::up(&[256; 5]);
    make_directories(&cluster);
    let save_all = |numbers: std::ops::Range<usize>| {
        numbers.for_each(|number| save(&cluster, &name(number), &content(number)).unwrap());
    };
    save_all(0..2000);
    cluster.sh("cat /dev/zero >data/0/spill 2>&1 || true");
    save_all(2000..3000);
    await_status(&cluster, |status| status["safety"] == "degraded");
    (100..3000).for_each(|number| fs::remove_file(cluster.mount(4).join(name(number))).unwrap());
    await_safe(&cluster);

    cluster.dev("kill", &["3", "4"]);
    for number in 0..100 {
        assert!(fs::read(cluster.mount(0).join(name(number))).unwrap() == content(number));
    }
}

#[test]
fn one_disk_that_is_down_to_its_reserve_costs_the_others_no_error() {
    let cluster = Small::up(&[512; 5]);
    make_directories(&cluster);
    let mut number = 0;
    let mut save_some = || {
        for _ in 0..16 {
            number += 1;
            save(&cluster, &name(number), b"small").unwrap();
        }
    };
    await_status(&cluster, |status| status["nodes"][0]["shards_led"] != 0);
    leave_free(&cluster, 0, 10);
    within(PATIENCE, || {
        save_some();
        (cluster.log(0).contains("the disk is full")).then_some(())
    });
    (0..30).for_each(|_| save_some());
}
