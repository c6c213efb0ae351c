//! Which files a miss brings with it.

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
fn prefetch_leaves_a_file_that_is_being_written_alone() {
    play_once(0, async |s| {
        let files = tree(s, 3, 200 << 10).await;
        let writer = s.a.open(files[2], true).await.unwrap();
        s.a.write(files[2], writer, 0, big(1)).await.unwrap();
        assert_eq!(prefetched_after(s, files[0]).await, 1);
    });
}
