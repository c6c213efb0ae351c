//! A directory that has been moved is judged by its new place, though its files have yet to be counted there.

use baton_sim::name;
use baton_wire::{Errno, Ino};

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
    play(async |stage| {
        let (top, bottom) = (stage.mkdir(ROOT, "top").await, deep_tree(stage, ROOT).await);
        stage.limit(top, Some(BIG - 1), None).await;
        stage.shift(ROOT, "seq", top).await.unwrap();
        stage.shift(bottom, "f", top).await.unwrap();
        stage.check_counts().await;
    });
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
