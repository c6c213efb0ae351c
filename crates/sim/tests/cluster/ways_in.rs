//! Files enter and leave a quota in every way for which it reserves room, while nodes lose power.

use std::cell::{Cell, RefCell};

use baton_sim::name;
use baton_snapshot::NotRestored;
use baton_wire::{Errno, NodeId};
use futures::future::{join, join_all};

use crate::{
    quotas::BIG,
    script::{MILLI, ROOT, SECOND, play_once},
};

const FITTING: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Move,
    /// The file keeps another name outside.
    Link,
    Restore,
    /// The file leaves inside its directory.
    Directory,
}

#[test]
fn amid_power_cuts_nothing_overshoots_a_quota_and_each_refusal_has_a_cause() {
    for seed in 0..4 {
        play_once(seed, async |stage| {
            let (world, top, mut places) =
                (&stage.world, stage.mkdir(ROOT, "top").await, Vec::new());
            let ways = [Way::Move, Way::Link, Way::Restore, Way::Directory].repeat(2);
            for (program, way) in ways.iter().enumerate() {
                let label = program.to_string();
                let (outer, inner) =
                    (stage.mkdir(ROOT, &label).await, stage.mkdir(top, &label).await);
                let deep =
                    stage.mkdir_elsewhere(stage.mkdir_elsewhere(inner, "a").await, "b").await;
                let file = stage.save(outer, "f").await.unwrap();
                if *way == Way::Link {
                    stage.a.link(file, outer, &name("twin")).await.unwrap();
                }
                places.push([outer, inner, deep]);
            }
            let snapshot = stage.take("before").await;
            stage.limit(top, Some(FITTING as u64 * BIG + 1), None).await;
            let (inside, refusals, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
            // A program's count is odd while its file may be under the quota.
            let turns = RefCell::new(vec![0; ways.len()]);
            let enter = async |program: usize| {
                let [outer, _, deep] = places[program];
                if ways[program] != Way::Restore {
                    return stage.shift(outer, "f", deep).await;
                }
                let (from, to) = (format!("{program}/f"), format!("top/{program}/a/b/f"));
                stage.restore(snapshot, &from, &to).await.map(drop).map_err(|it| match it {
                    NotRestored::Failed(errno) => errno,
                    other => panic!("{other:?}"),
                })
            };
            let compete = async |program: usize| {
                let ([outer, inner, deep], mut rng) = (places[program], world.rng());
                while !is_over.get() {
                    turns.borrow_mut()[program] += 1;
                    let before = turns.borrow().clone();
                    if let Err(errno) = enter(program).await {
                        assert_eq!(errno, Errno::DQUOT);
                        let now = turns.borrow().clone();
                        let rivals =
                            before.iter().zip(&now).filter(|(old, new)| *old % 2 == 1 || old < new);
                        assert!(rivals.count() > FITTING, "there was room throughout the call");
                        refusals.update(|it| it + 1);
                        turns.borrow_mut()[program] += 1;
                    } else {
                        inside.update(|it| it + 1);
                        assert!(inside.get() <= FITTING, "the tree has overshot");
                        world.sleep(rng.duration(MILLI..SECOND)).await;
                        inside.update(|it| it - 1);
                        if ways[program] == Way::Directory {
                            stage.shift(inner, "a", outer).await.unwrap();
                            turns.borrow_mut()[program] += 1;
                            stage.shift(deep, "f", outer).await.unwrap();
                            stage.shift(outer, "a", inner).await.unwrap();
                        } else {
                            stage.shift(deep, "f", outer).await.unwrap();
                            turns.borrow_mut()[program] += 1;
                        }
                    }
                    world.sleep(rng.duration(MILLI..3 * SECOND)).await;
                }
            };
            let disturb = async {
                for node in (0..5).map(NodeId) {
                    world.sleep(6 * SECOND).await;
                    world.power_cut(node);
                    world.sleep(world.rng().duration(SECOND..4 * SECOND)).await;
                    stage.start(node);
                }
                is_over.set(true);
            };
            join(join_all((0..ways.len()).map(compete)), disturb).await;
            assert!(refusals.get() > 0);
            stage.check_counts().await;
        });
    }
}
