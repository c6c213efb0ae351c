//! Disk use over a long time, with the shipped limits and grace periods.

use std::collections::BTreeMap;

use baton_sim::name;
use baton_wire::{NodeId, snapshot::DropSnapshot};
use bytes::Bytes;

use crate::script::{MINUTE, ROOT, SECOND, Stage, play_once};

const NAMES: usize = 41;
/// Both those that are kept in a shard and those that need a chunk.
const SIZES: [usize; 4] = [500, 6000, 40_000, 300_000];
/// What a disk may keep beyond what it began with. Logs and tables keep some room to grow into.
const KEPT_MAX: u64 = 3 << 20;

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
        assert!(start.iter().zip(after).all(|(start, after)| after < start + KEPT_MAX));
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
