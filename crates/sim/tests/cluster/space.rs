//! Disk use over a long time, with the shipped limits and grace periods.

use std::collections::BTreeMap;

use baton_sim::name;
use baton_wire::{
    Errno, Ino, NodeId,
    fs::{Kind, RenameMode},
    snapshot::DropSnapshot,
};
use baton_world::DiskFaults;
use bytes::Bytes;

use crate::{
    feed::catch_up,
    script::{MINUTE, ROOT, SECOND, Stage, play_once},
};

const NAMES: usize = 41;
/// Both those that are kept in a shard and those that need a chunk.
const SIZES: [usize; 4] = [500, 6000, 40_000, 300_000];
/// What a disk may keep beyond what it began with. Logs and tables keep some room to grow into.
const KEPT_MAX: u64 = 3 << 20;

/// And for each event that the feed has, whose bound is tested with it.
const EVENT_MAX: u64 = 80;

fn used(stage: &Stage) -> [u64; 5] {
    [0, 1, 2, 3, 4].map(|node| {
        let space = stage.world.disk(NodeId(node)).space().unwrap();
        space.total - space.free
    })
}

#[test]
fn after_an_hour_of_churn_and_deleting_everything_disk_use_is_near_its_start() {
    play_once(0, async |stage| {
        let (start, end) = (used(stage), stage.world.now() + 60 * MINUTE);
        let (mut files, mut written) = (BTreeMap::new(), 0);
        for step in (0..).take_while(|_| stage.world.now() < end) {
            let mount = [&stage.a, &stage.b, &stage.c][step % 3];
            let file = name(&format!("file-{}", step % NAMES));
            let data = Bytes::from(vec![step as u8; SIZES[step % SIZES.len()]]);
            match (files.get(&file).copied(), step % 5) {
                (None, _) => {
                    files.insert(
                        file.clone(),
                        mount.put(ROOT, &file, 0, data.clone()).await.unwrap(),
                    );
                }
                (Some(_), 0) => {
                    mount.remove(ROOT, &file, false).await.unwrap();
                    files.remove(&file);
                    continue;
                }
                (Some(ino), turn) => {
                    let handle = mount.open(ino, true).await.unwrap();
                    match turn {
                        1 => drop(mount.append(ino, handle, data.clone()).await.unwrap()),
                        _ => mount.write(ino, handle, 1000, data.clone()).await.unwrap(),
                    }
                    mount.close(handle).await.unwrap();
                }
            }
            written += data.len() as u64;
            stage.world.sleep(SECOND / 2).await;
        }
        let before = used(stage);
        for file in files.keys() {
            stage.a.remove(ROOT, file, false).await.unwrap();
        }
        for snapshot in stage.map().await.snapshots.into_keys() {
            stage.ask(DropSnapshot(snapshot)).await;
        }
        stage.world.sleep(3 * MINUTE).await;
        let after = used(stage);
        println!("wrote {written}; used {start:?}, then {before:?}, then {after:?}");
        assert!(written > 100 * KEPT_MAX, "too little was written to show a leak");
        let (events, _) = catch_up(stage, Default::default(), &mut Default::default()).await;
        let kept_max = KEPT_MAX + EVENT_MAX * events.len() as u64;
        println!("{} events", events.len());
        assert!(start.iter().zip(after).all(|(start, after)| after < start + kept_max));
        stage.heal_and_check(MINUTE).await.unwrap();
    });
}

/// This is about real time, which the world does not count: a shard's thread was once busy for so
/// long that every program on that shard got `EIO`.
#[test]
fn truncating_a_file_in_many_pieces_costs_about_as_much_as_writing_it() {
    play_once(0, async |stage| {
        let began = std::time::Instant::now();
        let (ino, handle) = stage.a.create(ROOT, &name("f"), 0).await.unwrap();
        for piece in 0..30_000 {
            stage.a.write(ino, handle, 2 * piece, "x".into()).await.unwrap();
        }
        stage.a.close(handle).await.unwrap();
        // Only keys that are in a checkpoint leave a mark when they are deleted.
        stage.world.sleep(2 * MINUTE).await;
        let writing = began.elapsed();
        stage.a.truncate(ino, 0).await.unwrap();
        let truncating = began.elapsed() - writing;
        assert!(truncating < 5 * writing, "{truncating:?} against {writing:?}");
    });
}

#[test]
fn a_full_shard_is_given_no_directory_or_name_by_other_shards() {
    crate::disk_changes::tell(0, 12, async |cluster| {
        let (map, mount) = (cluster.map().await, cluster.mount(cluster.add(None)));
        let nodes_of = |ino: Ino| map.shards[&ino.shard()].seats.members.iter().map(|it| it.node);
        let mkdir = async |label: &str| mount.make(ROOT, &name(label), Kind::Dir, 0).await.unwrap();
        let (far, full) = loop {
            let dir = mkdir("far").await;
            match Vec::from_iter(nodes_of(dir).filter(|node| nodes_of(ROOT).all(|it| it != *node)))
            {
                apart if apart.len() >= 3 => break (dir, apart),
                _ => mount.remove(ROOT, &name("far"), true).await.unwrap(),
            }
        };
        for &node in &full[..3] {
            let disk = cluster.world.disk(node);
            disk.open("filler", true).unwrap().write_at(&vec![1; 80 << 20], 0).unwrap();
            let space = disk.space().unwrap();
            let capacity = space.total - space.free + (1800 << 10);
            cluster.world.set_disk_faults(node, DiskFaults { capacity, ..DiskFaults::default() });
        }
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(mount.make(far, &name("f"), Kind::File, 0).await, Err(Errno::NOSPC));

        for number in 0..60 {
            let dir = mkdir(&number.to_string()).await;
            mount.make(dir, &name("f"), Kind::File, 0).await.unwrap();
        }
        let moved =
            mount.rename((ROOT, &name("0")), (far, &name("0")), RenameMode::NoReplace).await;
        assert_eq!(moved, Err(Errno::NOSPC));
        mount.remove(ROOT, &name("far"), true).await.unwrap();
        assert_eq!(mount.list(ROOT).await.unwrap().len(), 60);
    });
}
