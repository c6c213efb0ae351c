//! Restores and diffs, one race or fault at a time.

use baton_sim::name;
use baton_snapshot::{Listing, NotRestored};
use baton_wire::{
    Call, Errno,
    fs::Kind,
    restore::MakeGraft,
    snapshot::{DropSnapshot, ReadPast},
    timing::ORPHAN_GRACE,
};
use baton_world::Verdict;
use futures::future::join;

use crate::{
    script::{MINUTE, ROOT, SECOND, Stage, big, play, play_once},
    snapshots::FINISH_AND_RESOLVE,
};

impl Stage {
    pub async fn restore(&self, snapshot: u64, from: &str, to: &str) -> Result<(), NotRestored> {
        let [from, to] = [from, to].map(|path| Vec::from_iter(path.split('/').map(name)));
        self.snapshots().await.restore(snapshot, &from, &to).await.map(drop)
    }

    async fn diff(&self, old: u64, new: u64) -> Vec<String> {
        let paths = self.snapshots().await.diff(old, new, Listing::Differences).await.unwrap();
        paths.into_iter().map(|path| String::from_utf8(path).unwrap()).collect()
    }
}

#[test]
fn restored_files_share_a_chunk_which_outlives_its_snapshot_and_goes_with_the_last_of_them() {
    play(async |stage| {
        let (snapshot, len) = (stage.deleted_file().await, big(1).len() as u64);
        assert_eq!(stage.b.lookup(ROOT, &name("f")).await, Ok(None));
        stage.restore(snapshot, "f", "f").await.unwrap();
        let ino =
            stage.b.lookup(ROOT, &name("f")).await.unwrap().expect("the absence was recalled");
        stage.restore(snapshot, "f", "g").await.unwrap();
        assert_eq!(stage.restore(snapshot, "f", "g").await, Err(NotRestored::Exists));
        stage.ask(DropSnapshot(snapshot)).await;
        stage.a.remove(ROOT, &name("g"), false).await.unwrap();
        stage.world.sleep(MINUTE).await;
        assert_eq!(stage.chunk_bytes().await, [len, 0, 0]);
        assert_eq!(stage.status().await.snapshots.pinned, 0);
        assert!(stage.b.get(ino).await.unwrap() == big(1));
        stage.a.truncate(ino, 0).await.unwrap();
        stage.world.sleep(10 * SECOND).await;
        assert_eq!(stage.chunk_bytes().await, [0; 3]);
    });
}

#[test]
fn a_file_of_a_thousand_pieces_is_restored_whole() {
    play_once(0, async |stage| {
        let (ino, handle) = stage.a.create(ROOT, &name("f"), 0).await.unwrap();
        for piece in 0..1000 {
            stage.a.write(ino, handle, 3 * piece, vec![piece as u8; 2].into()).await.unwrap();
        }
        stage.a.close(handle).await.unwrap();
        let (bytes, snapshot) = (stage.a.get(ino).await.unwrap(), stage.take("before").await);
        stage.a.truncate(ino, 1500).await.unwrap();
        stage.restore(snapshot, "f", "g").await.unwrap();
        let copy = stage.b.lookup(ROOT, &name("g")).await.unwrap().unwrap();
        assert!(stage.b.get(copy).await.unwrap() == bytes);
    });
}

#[test]
fn a_restore_that_is_cut_short_leaks_nothing() {
    play_once(0, async |stage| {
        let snapshot = stage.deleted_file().await;
        stage.intercept(Verdict::Drop, |it| it.method() == MakeGraft::METHOD);
        assert_eq!(stage.restore(snapshot, "f", "f").await, Err(NotRestored::Failed(Errno::IO)));
        stage.ask(DropSnapshot(snapshot)).await;
        stage.world.sleep(ORPHAN_GRACE + MINUTE).await;
        assert_eq!(stage.chunk_bytes().await, [0; 3]);
    });
}

#[test]
fn a_restore_fails_if_somebody_removes_a_file_from_its_hidden_directory() {
    play_once(0, async |stage| {
        let mut dir = stage.a.make(ROOT, &name("d"), Kind::Dir, 0).await.unwrap();
        stage.a.put(dir, &name("f"), 0, "old".into()).await.unwrap();
        // These keep the restore busy after it has filled the top.
        for _ in 0..50 {
            dir = stage.a.make(dir, &name("below"), Kind::Dir, 0).await.unwrap();
        }
        let to = stage.a.make(ROOT, &name("to"), Kind::Dir, 0).await.unwrap();
        let snapshot = stage.take("before").await;
        let tidy = async {
            loop {
                if let Some((_, hidden)) = stage.b.list(to).await.unwrap().pop()
                    && stage.b.list(hidden.ino).await.unwrap().len() == 2
                {
                    return stage.b.remove(hidden.ino, &name("f"), false).await.unwrap();
                }
                stage.world.sleep(SECOND / 1000).await;
            }
        };
        let (outcome, ()) = join(stage.restore(snapshot, "d", "to/d"), tidy).await;
        assert!(matches!(outcome, Err(NotRestored::Unfinished(Errno::STALE, _))), "{outcome:?}");
        assert_eq!(stage.b.lookup(to, &name("d")).await, Ok(None));
    });
}

#[test]
fn a_clone_whose_shard_hears_late_of_its_name_is_not_reclaimed_and_is_in_the_snapshots_since() {
    play_once(0, async |stage| {
        let far = stage.directory_away_from(ROOT, "far", &[stage.leader_of(ROOT).await]).await;
        let snapshot = stage.deleted_file().await;
        stage.intercept(Verdict::Drop, |it| FINISH_AND_RESOLVE.contains(&it.method()));
        stage.restore(snapshot, "f", "far/f").await.unwrap();
        let later = stage.take("amid").await;
        stage.ask(DropSnapshot(snapshot)).await;
        stage.world.sleep(ORPHAN_GRACE + MINUTE).await;
        stage.release();
        let copy = stage.b.lookup(far, &name("f")).await.unwrap().unwrap();
        assert!(stage.b.get(copy).await.unwrap() == big(1));
        stage.b.truncate(copy, 0).await.unwrap();
        stage.world.sleep(10 * SECOND).await;
        assert!(stage.picture(later).await["/far/f"].bytes == big(1));
    });
}

#[test]
fn a_diff_reads_only_the_way_to_a_change_unless_that_file_has_another_name() {
    play_once(0, async |stage| {
        let mut files = Vec::new();
        for number in 0..50 {
            let dir = stage.a.make(ROOT, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
            files.push((dir, stage.a.put(dir, &name("f"), 0, "old".into()).await.unwrap()));
        }
        stage.a.link(files[1].1, files[2].0, &name("twin")).await.unwrap();
        let first = stage.take("first").await;
        stage.a.truncate(files[7].1, 1).await.unwrap();
        let second = stage.take("second").await;
        stage.a.truncate(files[1].1, 1).await.unwrap();
        let third = stage.take("third").await;
        assert_eq!(stage.diff(second, third).await, ["1/f", "2/twin"]);

        let reads = std::rc::Rc::new(std::cell::Cell::new(0));
        let counter = reads.clone();
        stage.intercept(Verdict::Pass, move |it| {
            counter.update(|count| {
                count + usize::from(it.method() == ReadPast::METHOD && !it.is_reply())
            });
            true
        });
        assert_eq!(stage.diff(first, second).await, ["7/f"]);
        assert!(reads.get() <= 10, "{reads:?}");
    });
}

/// Only damage can do that, such as a shard that a recovery took back to before a move.
#[test]
fn a_directory_that_contains_itself_ends_a_diff_and_a_restore_with_an_error() {
    play_once(0, async |stage| {
        let (before, outer) = (stage.take("before").await, stage.mkdir(ROOT, "outer").await);
        let dir = stage.mkdir(outer, "inner").await;
        let to = Some(baton_wire::fs::Entry { ino: outer, kind: Kind::Dir });
        let fix = baton_wire::recovery::Fix::Bind { dir, name: name("again"), was: None, to };
        let reader = stage.snapshots().await;
        reader.map().ask_leader(dir.shard(), &baton_wire::recovery::Mend(fix)).await.unwrap();
        let looped = stage.take("looped").await;
        let diff = reader.diff(before, looped, Listing::Differences);
        assert_eq!(stage.within(5 * SECOND, diff).await, Err(Errno::LOOP));
        let outcome = stage.within(5 * SECOND, stage.restore(looped, "outer", "copy")).await;
        assert!(matches!(outcome, Err(NotRestored::Unfinished(Errno::LOOP, _))), "{outcome:?}");
    });
}
