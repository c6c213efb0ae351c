//! Which files a miss brings with it.

use baton_client::Access;
use baton_sim::name;
use baton_wire::{Call, Ino, fs::Kind, shard::Ask, store::ReadBlocks};
use baton_world::Verdict;

use crate::script::*;

/// Makes directories with one file each, and lists them on `b`.
async fn tree(s: &Stage, directories: usize, file_len: usize) -> Vec<Ino> {
    let (top, mut made) = (s.a.make(ROOT, &name("top"), Kind::Dir, 0).await.unwrap(), Vec::new());
    for number in 0..directories {
        let dir = s.a.make(top, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
        made.push((dir, s.a.put(dir, &name("f"), 0, vec![7; file_len].into()).await.unwrap()));
    }
    s.world.sleep(10 * SECOND).await;
    s.b.list(top).await.unwrap();
    for (dir, _) in &made {
        s.b.lookup(*dir, &name("f")).await.unwrap();
    }
    made.into_iter().map(|(_, file)| file).collect()
}

fn store_reads(s: &Stage) -> u64 {
    s.world.counters().requests.get(&ReadBlocks::METHOD).copied().unwrap_or(0)
}

/// How many pieces are fetched in the pause after this file is read. Only `a` may ask a shard.
async fn prefetched_after(s: &Stage, file: Ino) -> u64 {
    s.b.get(file).await.unwrap();
    s.world.reset_counters();
    s.world.set_filter(|packet| {
        assert!(packet.from.node == A || packet.request::<Ask>().is_none());
        Verdict::Pass
    });
    s.world.sleep(SECOND).await;
    s.world.set_filter(|_| Verdict::Pass);
    store_reads(s)
}

#[test]
fn a_tree_is_prefetched_only_once_enough_of_its_branches_have_been_missed_in() {
    play_once(0, async |s| {
        let files = tree(s, 14, 900 << 10).await;
        assert_eq!(prefetched_after(s, files[0]).await, 0);
        assert!(prefetched_after(s, files[1]).await > 0);
        s.world.reset_counters();
        for file in &files[2..] {
            assert!(s.b.get(*file).await.unwrap() == vec![7; 900 << 10]);
        }
        assert_eq!(store_reads(s), 0);
    });
}

#[test]
fn directories_that_one_miss_does_not_reach_all_of_speak_for_each_other() {
    play_once(0, async |s| {
        let (top, mut files) =
            (s.a.make(ROOT, &name("top"), Kind::Dir, 0).await.unwrap(), Vec::new());
        for dir in ["a", "b"] {
            let dir = s.a.make(top, &name(dir), Kind::Dir, 0).await.unwrap();
            for file in ["0", "1", "2", "3"] {
                let file = s.a.put(dir, &name(file), 0, vec![7; 3 << 20].into()).await.unwrap();
                files.push((dir, file));
            }
        }
        s.world.sleep(10 * SECOND).await;
        for dir in [top, files[0].0, files[4].0] {
            s.b.list(dir).await.unwrap();
        }
        assert_eq!(prefetched_after(s, files[0].1).await, 0);
        assert!(prefetched_after(s, files[4].1).await > 60);
    });
}

#[test]
fn prefetch_leaves_a_file_that_is_being_written_alone() {
    play_once(0, async |s| {
        let files = tree(s, 3, 200 << 10).await;
        let writer = s.a.open(files[2], true).await.unwrap();
        s.a.write(files[2], writer, 0, big(1)).await.unwrap();
        assert_eq!(prefetched_after(s, files[0]).await, 1);
    });
}

#[test]
fn a_file_that_this_mount_has_written_brings_its_neighbours_too() {
    play_once(0, async |s| {
        let (dir, mut files) =
            (s.b.make(ROOT, &name("dir"), Kind::Dir, 0).await.unwrap(), Vec::new());
        s.b.list(dir).await.unwrap();
        for number in 0..6 {
            let data = vec![7; 200 << 10].into();
            files.push(s.b.put(dir, &name(&number.to_string()), 0, data).await.unwrap());
        }
        s.world.sleep(10 * SECOND).await;
        assert_eq!(prefetched_after(s, files[0]).await, 5);
    });
}

/// How many reads have to wait, if `b` reads a page of each of a directory's files in turn.
async fn waits_for_pages(s: &Stage, offset: u64) -> usize {
    let (dir, mut files) = (s.a.make(ROOT, &name("dir"), Kind::Dir, 0).await.unwrap(), Vec::new());
    for number in 0..20 {
        let data = vec![number; 900 << 10].into();
        files.push(s.a.put(dir, &name(&number.to_string()), 0, data).await.unwrap());
    }
    s.world.sleep(10 * SECOND).await;
    s.b.list(dir).await.unwrap();
    let (client, mut waits) = (s.b.client(), 0);
    for (number, file) in (0..).zip(files) {
        let (_, handle) =
            client.open(file, Access { read: true, ..Access::default() }).await.unwrap();
        let began = s.world.now();
        assert_eq!(client.read(handle, offset, 4096).await.unwrap().concat(), [number; 4096]);
        waits += usize::from(s.world.now() > began);
        client.release(handle).await;
        // The program is at work, so there is no pause to prefetch in.
        for _ in 0..5 {
            client.note_use();
            s.world.sleep(MILLI).await;
        }
    }
    waits
}

#[test]
fn a_scan_of_headers_waits_only_for_the_first_few_and_tiles_bring_no_others() {
    play_once(0, async |s| assert_eq!(waits_for_pages(s, 0).await, 3));
    play_once(0, async |s| assert!(waits_for_pages(s, 512 << 10).await > 10));
}

/// Makes a directory of files that have extended attributes, and has `b` look in it.
async fn files_with_xattrs(s: &Stage) -> Vec<Ino> {
    let (dir, mut files) = (s.a.make(ROOT, &name("dir"), Kind::Dir, 0).await.unwrap(), Vec::new());
    for number in 0..6 {
        let data = vec![7; 200 << 10].into();
        let file = s.a.put(dir, &name(&number.to_string()), 0, data).await.unwrap();
        s.a.set_xattr(file, "list".into()).await.unwrap();
        files.push(file);
    }
    s.world.sleep(10 * SECOND).await;
    s.b.lookup(dir, &name("0")).await.unwrap();
    files
}

#[test]
fn a_file_whose_extended_attributes_were_fetched_still_brings_its_neighbours() {
    play_once(0, async |s| {
        let files = files_with_xattrs(s).await;
        s.b.xattrs(files[0]).await.unwrap();
        assert!(prefetched_after(s, files[0]).await > 0);
    });
}
