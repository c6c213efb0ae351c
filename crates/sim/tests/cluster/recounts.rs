//! A directory that has been moved is judged by its new place, though its files have yet to be counted there.

use baton_sim::name;
use baton_wire::{Errno, Ino, NodeId, fs::RenameMode};
use baton_world::DiskFaults;

use crate::{
    quotas::BIG,
    script::{ROOT, SECOND, Stage, big, play},
};

/// Each level is counted after the one above it.
const DEPTH: usize = 200;

/// Makes `seq` in this directory, with one file, `f`, at its bottom. Gives that file's directory.
async fn deep_tree(stage: &Stage, mut dir: Ino) -> Ino {
    for level in 0..DEPTH {
        dir = match level % 20 {
            0 => stage.mkdir_elsewhere(dir, "seq").await,
            _ => stage.mkdir(dir, "seq").await,
        };
    }
    stage.save(dir, "f").await.unwrap();
    dir
}

/// The recount of a deep tree then takes several seconds.
fn slow_down(stage: &Stage, millis: u32) {
    let latency = SECOND / 1000 * millis..SECOND / 1000 * (millis + 1);
    for node in (0..5).map(NodeId) {
        let faults = DiskFaults { latency: latency.clone(), ..Default::default() };
        stage.world.set_disk_faults(node, faults);
    }
}

#[test]
fn a_write_waits_for_the_whole_recount_of_a_directory_that_has_been_moved_out() {
    for millis in [25, 120] {
        play(async |stage| {
            let top = stage.mkdir(ROOT, "top").await;
            deep_tree(stage, top).await;
            stage.limit(top, Some(BIG), None).await;
            slow_down(stage, millis);
            stage.shift(top, "seq", ROOT).await.unwrap();
            let began = stage.world.now();
            stage.save(top, "new").await.unwrap();
            assert!(stage.world.now() - began > SECOND / 7 * millis, "the recount was short");
            stage.check_counts().await;
        });
    }
}

#[test]
fn a_directory_that_is_moved_out_leaves_room_and_its_quota_at_once() {
    for writes_inside in [false, true] {
        play(async |stage| {
            let top = stage.mkdir(ROOT, "top").await;
            let bottom = deep_tree(stage, top).await;
            stage.limit(top, Some(BIG), None).await;
            stage.shift(top, "seq", ROOT).await.unwrap();
            let (dir, size) = if writes_inside { (bottom, 2) } else { (top, 1) };
            stage.a.put(dir, &name("new"), 0, big(1).repeat(size).into()).await.unwrap();
            stage.check_counts().await;
        });
    }
}

#[test]
fn the_files_of_a_directory_that_is_moved_in_can_at_once_be_moved_within_the_quota() {
    // Only an exchange can leave the tree over its quota.
    for (limit, mode) in [(BIG - 1, RenameMode::Exchange), (BIG, RenameMode::Replace)] {
        play(async |stage| {
            let (top, bottom) = (stage.mkdir(ROOT, "top").await, deep_tree(stage, ROOT).await);
            stage.mkdir(top, "seq").await;
            stage.limit(top, Some(limit), None).await;
            stage.a.rename((ROOT, &name("seq")), (top, &name("seq")), mode).await.unwrap();
            stage.shift(bottom, "f", top).await.unwrap();
            stage.check_counts().await;
        });
    }
}

#[test]
fn a_refusal_waits_for_no_recount_of_another_tree() {
    play(async |stage| {
        let (top, other) = (stage.mkdir(ROOT, "top").await, stage.mkdir(ROOT, "other").await);
        deep_tree(stage, other).await;
        stage.save(ROOT, "f").await.unwrap();
        stage.limit(top, Some(BIG - 1), None).await;
        stage.limit(other, Some(BIG), None).await;
        assert_eq!(stage.shift(ROOT, "f", top).await, Err(Errno::DQUOT));
        stage.shift(other, "seq", ROOT).await.unwrap();
        assert_eq!(stage.shift(ROOT, "f", top).await, Err(Errno::DQUOT));
        let listing = stage.accountant().list().await.unwrap();
        assert!(listing.quotas.iter().any(|it| it.used.bytes == BIG), "the recount has ended");
    });
}

#[test]
fn directories_that_keep_leaving_a_quota_do_not_hold_a_refusal_up_for_ever() {
    play(async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        stage.mkdir(stage.mkdir(top, "job").await, "empty").await;
        stage.limit(top, Some(BIG - 1), None).await;
        let moving = async {
            loop {
                stage.shift(top, "job", ROOT).await.unwrap();
                stage.shift(ROOT, "job", top).await.unwrap();
            }
        };
        let writing = async { assert_eq!(stage.save(top, "f").await, Err(Errno::DQUOT)) };
        let _ = stage.within(3 * SECOND, baton_host::race(moving, writing)).await;
    });
}

#[test]
fn a_recount_lets_no_link_across_an_edge_and_refuses_none_within_one() {
    play(async |stage| {
        let (top, bottom) = (stage.mkdir(ROOT, "top").await, deep_tree(stage, ROOT).await);
        let outsider = stage.save(ROOT, "outsider").await.unwrap();
        let insider = stage.save(top, "insider").await.unwrap();
        let newcomer = stage.save(bottom, "newcomer").await.unwrap();
        stage.limit(top, Some(100 * BIG), None).await;
        stage.shift(ROOT, "seq", top).await.unwrap();
        let link = async |ino, dir, to| stage.a.link(ino, dir, &name(to)).await.map(drop);
        let outcomes = futures::future::join3(
            link(outsider, top, "in"),
            link(insider, ROOT, "out"),
            link(newcomer, top, "within"),
        )
        .await;
        assert_eq!(outcomes, (Err(Errno::XDEV), Err(Errno::XDEV), Ok(())));
        stage.check_counts().await;
    });
}

#[test]
fn a_recount_lets_no_link_across_an_edge_though_the_files_last_name_cannot_tell() {
    for keeps_last_name in [true, false] {
        play(async |stage| {
            let (top, bottom) = (stage.mkdir(ROOT, "top").await, deep_tree(stage, ROOT).await);
            let link = async |ino, dir, to| stage.a.link(ino, dir, &name(to)).await.map(drop);
            let outsider = stage.save(ROOT, "outsider").await.unwrap();
            let newcomer = stage.save(bottom, "newcomer").await.unwrap();
            for (ino, last) in [(outsider, "outsider-2"), (newcomer, "newcomer-2")] {
                link(ino, ROOT, last).await.unwrap();
                if !keeps_last_name {
                    stage.a.remove(ROOT, &name(last), false).await.unwrap();
                }
            }
            stage.limit(top, Some(100 * BIG), None).await;
            stage.shift(ROOT, "seq", top).await.unwrap();
            let links = (link(outsider, top, "in"), link(newcomer, top, "within"));
            assert_eq!(futures::future::join(links.0, links.1).await, (Err(Errno::XDEV), Ok(())));
            stage.check_counts().await;
        });
    }
}

#[test]
fn directories_are_moved_in_only_while_they_fit_though_their_recounts_go_on() {
    play(async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        for label in ["one", "two", "three"] {
            deep_tree(stage, stage.mkdir(ROOT, label).await).await;
        }
        stage.limit(top, Some(3 * BIG - 1), None).await;
        stage.shift(ROOT, "one", top).await.unwrap();
        stage.shift(ROOT, "two", top).await.unwrap();
        assert_eq!(stage.shift(ROOT, "three", top).await, Err(Errno::DQUOT));
        stage.shift(top, "one", ROOT).await.unwrap();
        stage.shift(ROOT, "three", top).await.unwrap();
        stage.check_counts().await;
    });
}
