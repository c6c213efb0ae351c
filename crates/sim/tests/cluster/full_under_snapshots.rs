//! Changing and deleting what a snapshot has, on disks that are nearly full. That takes room, and frees none.

use baton_sim::name;
use baton_wire::{Errno, Ino, Level, NodeId, fs::Kind, snapshot::DropSnapshot};
use baton_world::DiskFaults;
use bytes::Bytes;
use futures::future::join_all;

use crate::{full_disks::free, script::*};

const CAPACITY: u64 = 128 << 20;
const RESERVE: u64 = CAPACITY / 40;

async fn set_up(s: &Stage) {
    for node in (0..5).map(NodeId) {
        s.world.set_disk_faults(node, DiskFaults { capacity: CAPACITY, ..Default::default() });
    }
    s.a.put(ROOT, &name("kept"), 0, text("kept")).await.unwrap();
    s.world.sleep(5 * SECOND).await;
}

/// A file of extents that are too far apart to merge.
async fn scattered(s: &Stage, file: &str, count: u64, size: usize) -> Ino {
    let (ino, handle) = s.a.create(ROOT, &name(file), 0).await.unwrap();
    for number in 0..count {
        let offset = number * (size as u64 + 8);
        s.a.write(ino, handle, offset, vec![1; size].into()).await.unwrap();
        if size > 8 || number % 512 == 0 {
            s.a.sync(handle).await.unwrap();
        }
    }
    s.a.close(handle).await.unwrap();
    ino
}

/// Takes a snapshot, and leaves each disk with a reserve and three quarters.
async fn snapshot_and_fill(s: &Stage) -> u64 {
    let snapshot = s.take("nightly").await;
    s.world.sleep(2 * MINUTE).await;
    for _ in 0..2 {
        for disk in (0..5).map(|node| s.world.disk(NodeId(node))) {
            let more = disk.space().unwrap().free.saturating_sub(RESERVE * 7 / 4);
            let filler = disk.open("filler", true).unwrap();
            filler.write_at(&vec![1; more as usize], filler.size().unwrap()).unwrap();
        }
        s.world.sleep(30 * SECOND).await;
    }
    snapshot
}

async fn assert_works(s: &Stage) {
    for _ in 0..300 {
        assert!(free(s).iter().all(|it| *it > RESERVE / 8), "{:?}", free(s));
        s.world.sleep(100 * MILLI).await;
    }
    let kept = s.c.lookup(ROOT, &name("kept")).await.unwrap().unwrap();
    assert_eq!(s.c.get(kept).await.unwrap(), b"kept");
}

async fn drop_snapshot(s: &Stage, number: u64) {
    s.ask(DropSnapshot(number)).await;
    s.world.sleep(MINUTE).await;
}

fn at_both_levels(script: impl AsyncFn(&Stage)) {
    play_once(0, &script);
    play_at(Level(9), &script);
    Level::NEWEST.set_release();
}

#[test]
fn a_truncation_that_cannot_fit_is_refused_until_the_snapshot_has_gone() {
    for (count, size) in [(60_000, 8), (600, 16_000)] {
        at_both_levels(async |s| {
            set_up(s).await;
            let ino = scattered(s, "table", count, size).await;
            let snapshot = snapshot_and_fill(s).await;
            assert_eq!(s.a.truncate(ino, 0).await, Err(Errno::NOSPC));
            let handle = s.b.open(ino, true).await.unwrap();
            assert_eq!(s.b.punch(ino, handle, 0, 100).await, Ok(()), "a small change fits");
            assert_eq!(s.b.close(handle).await, Ok(()));
            assert_works(s).await;
            drop_snapshot(s, snapshot).await;
            assert_eq!(s.a.truncate(ino, 0).await, Ok(()));
        });
    }
}

#[test]
fn a_change_that_fits_is_made_though_the_whole_file_would_not() {
    play_once(0, async |s| {
        set_up(s).await;
        let ino = scattered(s, "table", 120_000, 8).await;
        s.take("nightly").await;
        let handle = s.b.open(ino, true).await.unwrap();
        assert_eq!(s.b.punch(ino, handle, 0, 64 << 10).await, Ok(()));
        assert_eq!(s.b.close(handle).await, Ok(()));
        assert_eq!(s.a.truncate(ino, 0).await, Err(Errno::NOSPC));
    });
}

#[test]
fn many_truncations_that_would_each_fit_do_not_fill_the_disks_together() {
    play_once(0, async |s| {
        set_up(s).await;
        let mut files = Vec::new();
        for number in 0..150 {
            files.push(scattered(s, &number.to_string(), 380, 8).await);
        }
        snapshot_and_fill(s).await;
        let outcomes = join_all(files.iter().map(|ino| s.a.truncate(*ino, 0))).await;
        assert!(outcomes.iter().all(|it| matches!(it, Ok(()) | Err(Errno::NOSPC))), "{outcomes:?}");
        assert!(outcomes.contains(&Ok(())));
        assert_works(s).await;
    });
}

#[test]
fn removed_files_wait_for_room_and_give_theirs_back_with_the_snapshot() {
    at_both_levels(async |s| {
        set_up(s).await;
        scattered(s, "0", 60_000, 8).await;
        for number in 1..200 {
            let ino = s.a.make(ROOT, &name(&number.to_string()), Kind::File, 0).await.unwrap();
            s.a.set_xattr(ino, Bytes::from(vec![1; 60_000])).await.unwrap();
        }
        let snapshot = snapshot_and_fill(s).await;
        for number in 0..200 {
            s.a.remove(ROOT, &name(&number.to_string()), false).await.unwrap();
        }
        assert_works(s).await;
        drop_snapshot(s, snapshot).await;
        s.world.sleep(12 * MINUTE).await;
        assert!(free(s).iter().all(|it| *it > 3 * RESERVE), "{:?}", free(s));
    });
}
