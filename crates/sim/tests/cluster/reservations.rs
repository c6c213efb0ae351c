//! Nothing is refused while there is room, and what is let in fits.

use std::cell::{Cell, RefCell};

use baton_sim::{Mount, name};
use baton_snapshot::NotRestored;
use baton_wire::{
    Call, Errno, Ino, NodeId,
    fs::RenameMode,
    quota::{Reserve, ShareAccounts},
};
use baton_world::Verdict;
use futures::future::{join, join_all, join3};

use crate::{
    quotas::BIG,
    script::{MILLI, ROOT, SECOND, Stage, big, play, play_once},
    snapshots::FINISH_AND_RESOLVE,
};

impl Stage {
    /// A full quota's directory, and one on another shard that has its only file, `old`.
    async fn full_quota(&self) -> (Ino, Ino) {
        let council = self.status().await.council_leader;
        let top = self.directory_away_from(ROOT, "top", &[council]).await;
        let far = self.directory_away_from(top, "far", &[council, self.leader_of(top).await]).await;
        self.save(far, "old").await.unwrap();
        self.limit(top, Some(BIG), None).await;
        assert_eq!(self.save(top, "new").await, Err(Errno::DQUOT));
        (top, far)
    }
}

#[test]
fn deleting_makes_room_while_the_council_has_no_leader() {
    play(async |stage| {
        let (top, far) = stage.full_quota().await;
        stage.world.pause(stage.status().await.council_leader);
        stage.a.remove(far, &name("old"), false).await.unwrap();
        stage.save(top, "new").await.unwrap();
    });
}

#[test]
fn deleting_makes_room_though_its_shard_is_late_to_report() {
    play(async |stage| {
        let (top, far) = stage.full_quota().await;
        let late = stage.leader_of(far).await;
        stage.intercept(Verdict::Drop, move |it| {
            it.from.node == late
                && it.from.role == baton_wire::Role::Shard
                && [ShareAccounts::METHOD, baton_wire::council::Relay::METHOD]
                    .contains(&it.method())
        });
        stage.a.remove(far, &name("old"), false).await.unwrap();
        let releasing = async {
            stage.world.sleep(3 * SECOND).await;
            stage.release();
        };
        join(stage.save(top, "new"), releasing).await.0.unwrap();
    });
}

#[test]
fn a_restore_of_many_files_stops_at_the_quota() {
    play(async |stage| {
        let (top, tree) = (stage.mkdir(ROOT, "top").await, stage.mkdir(ROOT, "tree").await);
        for number in 0..12 {
            stage.save(tree, &number.to_string()).await.unwrap();
        }
        let snapshot = stage.take("before").await;
        stage.limit(top, Some(3 * BIG + 1), None).await;
        let outcome = stage.restore(snapshot, "tree", "top/copy").await;
        assert!(matches!(outcome, Err(NotRestored::Unfinished(Errno::DQUOT, _))), "{outcome:?}");
        stage.world.sleep(SECOND).await;
        assert_eq!(stage.accountant().list().await.unwrap().quotas[0].used.bytes, 3 * BIG);
    });
}

/// Each of several programs has one file, which it keeps bringing under a quota and taking out again.
struct Contest<'a> {
    stage: &'a Stage,
    fitting: usize,
    /// How many files are surely under the quota.
    inside: Cell<usize>,
    /// For each program, how often it has begun to bring its file in, or has been sure that it is out.
    turns: RefCell<Vec<u64>>,
    refusals: Cell<usize>,
    is_over: Cell<bool>,
}

impl Contest<'_> {
    async fn compete(
        &self,
        program: usize,
        mount: &Mount,
        [outer, inner]: [Ino; 2],
        writers: usize,
    ) {
        let (world, file, mut rng) = (&self.stage.world, name("f"), self.stage.world.rng());
        let shift = async |from, to| {
            mount.rename((from, &file), (to, &file), RenameMode::Replace).await.map(drop)
        };
        while !self.is_over.get() {
            self.turns.borrow_mut()[program] += 1;
            let before = self.turns.borrow().clone();
            let outcome = match program < writers {
                true => mount.put(inner, &file, 0, big(1)).await.map(drop),
                false => shift(outer, inner).await,
            };
            if outcome.is_ok() {
                self.inside.update(|it| it + 1);
                // Only writes are judged by figures that may be old.
                assert!(self.inside.get() <= self.fitting + writers, "the tree has overshot");
                world.sleep(rng.duration(MILLI..SECOND)).await;
                self.inside.update(|it| it - 1);
            } else {
                assert_eq!(outcome, Err(Errno::DQUOT));
                let now = self.turns.borrow();
                let rivals =
                    before.iter().zip(&*now).filter(|(old, new)| *old % 2 == 1 || old < new);
                assert!(rivals.count() > self.fitting, "there was room throughout the call");
                self.refusals.update(|it| it + 1);
            }
            if mount.lookup(inner, &file).await.unwrap().is_some() {
                shift(inner, outer).await.unwrap();
            }
            self.turns.borrow_mut()[program] += 1;
            world.sleep(rng.duration(MILLI..2 * SECOND)).await;
        }
    }
}

#[test]
fn amid_faults_a_quota_bounds_its_tree_and_refuses_nothing_that_fits() {
    const PROGRAMS: usize = 6;
    for seed in 0..8 {
        play_once(seed, async |stage| {
            let (world, top, mut places) =
                (&stage.world, stage.mkdir(ROOT, "top").await, Vec::new());
            for label in (0..PROGRAMS).map(|it| it.to_string()) {
                let place = [stage.mkdir(ROOT, &label).await, stage.mkdir(top, &label).await];
                stage.save(ROOT, "f").await.unwrap();
                stage.shift(ROOT, "f", place[0]).await.unwrap();
                places.push(place);
            }
            let (inside, refusals, is_over) = Default::default();
            let turns = RefCell::new(vec![0; PROGRAMS]);
            let contest = Contest { stage, fitting: 2, inside, turns, refusals, is_over };
            stage.limit(top, Some(contest.fitting as u64 * BIG + 1), None).await;
            let programs = places.into_iter().enumerate().map(|(program, place)| {
                let mount = [&stage.a, &stage.b, &stage.c][program % 3];
                contest.compete(program, mount, place, seed as usize % 2)
            });
            let disturb = async {
                for node in (0..5).map(NodeId) {
                    world.sleep(6 * SECOND).await;
                    world.pause(node);
                    world.sleep(world.rng().duration(SECOND..4 * SECOND)).await;
                    world.resume(node);
                }
                contest.is_over.set(true);
            };
            join(join_all(programs), disturb).await;
            assert!(contest.refusals.get() > 0);
            stage.check_counts().await;
        });
    }
}

#[test]
fn a_file_is_judged_even_if_its_last_move_has_yet_to_reach_its_directory() {
    play(async |stage| {
        let (top, via) = (stage.mkdir(ROOT, "top").await, stage.mkdir_elsewhere(ROOT, "via").await);
        stage.save(ROOT, "f").await.unwrap();
        stage.limit(top, Some(BIG - 1), None).await;
        stage.intercept(Verdict::Drop, |it| FINISH_AND_RESOLVE.contains(&it.method()));
        let moving = async {
            stage.world.sleep(SECOND / 2).await;
            let file = name("f");
            stage.a.rename((via, &file), (top, &file), RenameMode::Replace).await.map(drop)
        };
        let releasing = async {
            stage.world.sleep(SECOND).await;
            stage.release();
        };
        let outcomes = join3(stage.shift(ROOT, "f", via), moving, releasing).await;
        assert_eq!(outcomes, (Ok(()), Err(Errno::DQUOT), ()));
    });
}

const MIB: u64 = 1 << 20;

#[test]
fn files_that_were_opened_together_and_are_written_in_turn_stay_within_a_quota() {
    play_once(0, async |stage| {
        let (top, mut files) = (stage.mkdir(ROOT, "top").await, Vec::new());
        stage.limit(top, Some(10 * MIB), None).await;
        for label in ["a", "b", "c"] {
            files.push(stage.a.create(top, &name(label), 0).await.unwrap());
        }
        let mut accepted = 0;
        for (ino, handle) in files {
            for offset in (0..5).map(|it| it * MIB) {
                let outcome =
                    stage.a.write(ino, handle, offset, vec![1; MIB as usize].into()).await;
                accepted += u64::from(outcome.is_ok());
            }
            stage.a.close(handle).await.unwrap();
        }
        assert_eq!(accepted, 10);
    });
}

#[test]
fn a_file_that_is_moved_before_its_close_is_weighed_with_its_buffered_writes() {
    play(async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        stage.limit(top, Some(BIG - 1), None).await;
        let (ino, handle) = stage.b.create(ROOT, &name("f"), 0).await.unwrap();
        stage.b.write(ino, handle, 0, big(1)).await.unwrap();
        assert_eq!(stage.shift(ROOT, "f", top).await, Err(Errno::DQUOT));
        stage.b.close(handle).await.unwrap();
    });
}

#[test]
fn shards_that_hear_nothing_of_each_other_share_what_was_left() {
    play(async |stage| {
        let (top, mut dirs, mut leaders) = (stage.mkdir(ROOT, "top").await, Vec::new(), Vec::new());
        for label in ["a", "b", "c"] {
            dirs.push(stage.directory_away_from(top, label, &leaders).await);
            leaders.push(stage.leader_of(dirs[dirs.len() - 1]).await);
        }
        stage.limit(top, Some(10 * BIG + 1), None).await;
        let methods = [ShareAccounts::METHOD, Reserve::METHOD, baton_wire::council::Relay::METHOD];
        stage.world.sleep(SECOND).await;
        stage.intercept(Verdict::Drop, move |it| methods.contains(&it.method()));
        stage.world.sleep(2 * SECOND).await;
        let saved = Cell::new(0);
        let fill = async |dir| {
            while stage.save(dir, &saved.get().to_string()).await != Err(Errno::DQUOT) {
                saved.update(|it| it + 1);
            }
        };
        let releasing = async {
            stage.world.sleep(4 * SECOND).await;
            assert!((3..=10).contains(&saved.get()), "{} files were let in", saved.get());
            stage.release();
        };
        join(join_all(dirs.into_iter().map(fill)), releasing).await;
        assert!(stage.walk_below(top).await.bytes >= 10 * BIG);
    });
}

#[test]
fn a_directory_that_is_moved_in_does_not_leave_its_tree_over_the_quota() {
    play_once(0, async |stage| {
        let (top, tree) = (stage.mkdir(ROOT, "top").await, stage.mkdir(ROOT, "tree").await);
        stage.save(tree, "f").await.unwrap();
        stage.limit(top, Some(BIG - 1), None).await;
        assert_eq!(stage.shift(ROOT, "tree", top).await, Err(Errno::DQUOT));
    });
}
