//! `ETXTBSY` across mounts, and what it costs a leader when all of them ask at once.

use std::{cell::Cell, rc::Rc};

use baton_sim::Mount;
use baton_wire::{
    Errno, Ino,
    fs::SetAttr,
    token::{InUse, Use},
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::script::*;

const MOUNTS: usize = 60;

async fn program(stage: &Stage) -> Ino {
    let file = stage.quiet_file("tool", text("#!")).await;
    stage.c.set_attr(file, SetAttr { mode: Some(0o755), ..SetAttr::default() }).await.unwrap();
    file
}

async fn crowd(stage: &Stage) -> Vec<Mount> {
    let mounts = (0..MOUNTS).map(|_| stage.mount(stage.add(None))).collect();
    stage.world.sleep(5 * SECOND).await;
    mounts
}

fn count_questions(stage: &Stage) -> Rc<Cell<usize>> {
    let questions = Rc::new(Cell::new(0));
    let count = questions.clone();
    stage.world.set_filter(move |packet| {
        count.update(|it| it + usize::from(packet.request::<InUse>().is_some()));
        Verdict::Pass
    });
    questions
}

#[test]
fn a_crowd_that_appends_to_an_executable_file_is_asked_once() {
    play(async |stage| {
        let (file, mounts) = (program(stage).await, crowd(stage).await);
        let questions = count_questions(stage);
        let append = async |mount: &Mount| {
            for _ in 0..3 {
                let handle = mount.open_for(file, Use::Write).await.unwrap();
                mount.append(file, handle, text("x")).await.unwrap();
                mount.close_for(file, Use::Write, handle).await.unwrap();
            }
        };
        join_all(mounts.iter().map(append)).await;
        assert!(questions.get() <= MOUNTS + 3, "{questions:?}");
        assert_eq!(stage.a.stat(file).await.unwrap().size, 2 + 3 * MOUNTS as u64);
    });
}

#[test]
fn a_crowd_that_is_refused_shares_its_questions() {
    for what in [Use::Run, Use::Write] {
        play(async |stage| {
            let (file, mounts) = (program(stage).await, crowd(stage).await);
            let (users, refused) = mounts.split_at(MOUNTS / 2);
            let opened = join_all(users.iter().map(|it| it.open_for(file, what))).await;
            assert!(opened.iter().all(Result::is_ok));
            let questions = count_questions(stage);
            let opened = join_all(refused.iter().map(|it| it.open_for(file, what.other()))).await;
            assert!(opened.iter().all(|it| *it == Err(Errno::TXTBSY)));
            assert!(questions.get() <= 3 * MOUNTS, "{questions:?}");
        });
    }
}

#[test]
fn a_mount_that_has_said_no_is_found_once_it_has_the_use() {
    for what in [Use::Run, Use::Write] {
        play(async |stage| {
            let (file, other) = (program(stage).await, what.other());
            stage.a.open(file, false).await.unwrap();
            for _ in 0..3 {
                let handle = stage.b.open_for(file, other).await.unwrap();
                assert_eq!(stage.a.open_for(file, what).await, Err(Errno::TXTBSY));
                stage.b.close_for(file, other, handle).await.unwrap();
                let handle = stage.a.open_for(file, what).await.unwrap();
                assert_eq!(stage.b.open_for(file, other).await, Err(Errno::TXTBSY));
                stage.a.close_for(file, what, handle).await.unwrap();
            }
        });
    }
}

#[test]
fn of_two_that_race_at_most_one_succeeds() {
    play(async |stage| {
        let file = program(stage).await;
        for round in 0..200 {
            let open = async |mount: &Mount, what, turn: u32| {
                stage.world.sleep(MILLI * (turn % 10) / 10).await;
                mount.open_for(file, what).await.ok()
            };
            let racers =
                join(open(&stage.a, Use::Run, round), open(&stage.b, Use::Write, round / 10));
            match racers.await {
                (Some(_), Some(_)) => panic!("the file is both run and written in round {round}"),
                (Some(handle), None) => stage.a.close_for(file, Use::Run, handle).await.unwrap(),
                (None, Some(handle)) => stage.b.close_for(file, Use::Write, handle).await.unwrap(),
                (None, None) => {}
            }
        }
    });
}

#[test]
fn a_user_is_found_again_after_its_pause_and_by_a_new_leader() {
    for what in [Use::Run, Use::Write] {
        play(async |stage| {
            let (file, other) = (program(stage).await, what.other());
            stage.a.open_for(file, what).await.unwrap();
            stage.world.pause(A);
            let handle = stage.b.open_for(file, other).await.unwrap();
            stage.b.close_for(file, other, handle).await.unwrap();
            stage.world.resume(A);
            stage.world.sleep(2 * SECOND).await;
            assert_eq!(stage.b.open_for(file, other).await, Err(Errno::TXTBSY));
            stage.resign(stage.leader_of(file).await).await;
            stage.world.sleep(2 * SECOND).await;
            assert_eq!(stage.b.open_for(file, other).await, Err(Errno::TXTBSY));
        });
    }
}
