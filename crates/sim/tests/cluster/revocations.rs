//! When a leader has a silent mount revoked, and when it takes the silence for its own lateness.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_sim::{Mount, name};
use baton_wire::{
    Call, Ino, NodeId, Role,
    council::BeginRevoke,
    fs::SetAttr,
    token::{Recall, Refresh},
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::script::*;

/// A file, and the mounts that hold its token.
async fn holders(stage: &Stage, count: usize) -> (Ino, Vec<Mount>) {
    let mounts = Vec::from_iter((0..count).map(|_| stage.mount(stage.add(None))));
    let file = stage.quiet_file("scene", text("old")).await;
    stage.world.sleep(5 * SECOND).await;
    join_all(mounts.iter().map(async |it| it.stat(file).await.unwrap())).await;
    (file, mounts)
}

/// Holds every recall back until the stage is released. Gives the time of the first request for a revocation.
fn hold_recalls(stage: &Stage) -> Rc<Cell<Option<Duration>>> {
    let (revoked_at, world) = (Rc::new(Cell::new(None)), stage.world.clone());
    let first = revoked_at.clone();
    stage.world.set_filter(move |packet| {
        if packet.method() == BeginRevoke::METHOD {
            first.update(|first| first.or(Some(world.now())));
        }
        if packet.request::<Recall>().is_some() { Verdict::Hold } else { Verdict::Pass }
    });
    revoked_at
}

async fn chmod(stage: &Stage, file: Ino) {
    stage.b.set_attr(file, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.unwrap();
}

/// As in a long turn, the recalls are queued before the stall and written after it.
#[test]
fn a_leader_that_stalls_revokes_nobody() {
    play(async |stage| {
        let (file, _mounts) = holders(stage, 2).await;
        let revoked_at = hold_recalls(stage);
        let stall = async {
            stage.world.sleep(20 * MILLI).await;
            (0..5).for_each(|node| stage.world.pause_role(NodeId(node), Role::Shard));
            stage.world.sleep(700 * MILLI).await;
            (0..5).for_each(|node| stage.world.resume_role(NodeId(node), Role::Shard));
            stage.world.sleep(50 * MILLI).await;
            stage.release();
        };
        join(chmod(stage, file), stall).await;
        assert_eq!(revoked_at.get(), None);
    });
}

#[test]
fn a_crowd_that_is_late_together_is_not_revoked() {
    play(async |stage| {
        let (file, _mounts) = holders(stage, 12).await;
        let revoked_at = hold_recalls(stage);
        let delay = async {
            stage.world.sleep(1500 * MILLI).await;
            stage.release();
        };
        join(chmod(stage, file), delay).await;
        assert_eq!(revoked_at.get(), None);
    });
}

#[test]
fn a_few_silent_mounts_are_revoked_at_once_and_a_crowd_after_a_window() {
    for (count, limit) in [(2, 650 * MILLI), (12, 2100 * MILLI)] {
        play(async |stage| {
            let (file, mounts) = holders(stage, count).await;
            let (revoked_at, began) = (hold_recalls(stage), stage.world.now());
            chmod(stage, file).await;
            assert!(revoked_at.get().unwrap() - began < limit);
            for mount in mounts {
                assert_eq!(mount.stat(file).await.unwrap().mode, 0o600);
            }
            stage.release();
        });
    }
}

#[test]
fn a_mount_has_few_questions_to_answer_at_once() {
    play_once(0, async |stage| {
        let mut files = Vec::new();
        for number in 0..200 {
            let file =
                stage.c.put(ROOT, &name(&format!("log{number}")), 0, text("old")).await.unwrap();
            let writer = stage.b.open(file, true).await.unwrap();
            files.push((file, stage.a.open(file, false).await.unwrap(), writer));
        }
        let leader = stage.leader_of(files[0].0).await;
        stage.intercept(Verdict::Hold, move |packet| {
            let is_urgent = |it: Refresh| it.files.iter().any(|(_, version)| *version > 0);
            (packet.from.node, packet.to.node) == (leader, A)
                && packet.request().is_some_and(is_urgent)
        });
        let saves = join_all(files.iter().map(async |(file, _, writer)| {
            stage.b.write(*file, *writer, 0, text("new")).await.unwrap();
            stage.b.close(*writer).await.unwrap();
        }));
        let count = async {
            stage.world.sleep(250 * MILLI).await;
            let held = stage.world.held().len();
            assert!((1..=64).contains(&held), "{held} questions at once");
            stage.release();
        };
        join(saves, count).await;
        for (file, reader, _) in files {
            assert_eq!(stage.a.read(reader, 0, 9).await.unwrap(), b"new", "{file}");
        }
    });
}
