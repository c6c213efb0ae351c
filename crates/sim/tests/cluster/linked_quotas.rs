//! A file with several names counts under a quota for as long as one of them is there.

use baton_sim::name;
use baton_wire::{
    Errno,
    fs::{Kind, RenameMode},
};
use futures::future::join_all;

use crate::{
    quotas::BIG,
    script::{MILLI, ROOT, play, play_once},
};

#[test]
fn a_version_that_is_moved_to_the_trash_leaves_its_links_counted_and_linkable() {
    play(async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        let (v1, v2) = (stage.mkdir(top, "v1").await, stage.mkdir_elsewhere(top, "v2").await);
        stage.limit(top, Some(BIG + 1), None).await;
        let file = stage.save(v1, "f").await.unwrap();
        stage.a.link(file, v2, &name("f")).await.unwrap();
        stage.shift(top, "v1", ROOT).await.unwrap();
        stage.check_counts().await;
        for dir in [v1, v2] {
            stage.a.link(file, dir, &name("beside")).await.unwrap();
        }
        stage.shift(v1, "beside", top).await.expect("it is counted there already");
        stage.a.remove(v1, &name("f"), false).await.unwrap();
        stage.check_counts().await;
        stage.a.link(file, v2, &name("next")).await.unwrap();
        assert_eq!(stage.a.link(file, v1, &name("f")).await, Err(Errno::XDEV));

        stage.save(ROOT, "f").await.unwrap();
        assert_eq!(stage.shift(ROOT, "f", v2).await, Err(Errno::DQUOT), "it replaces only a name");
    });
}

#[test]
fn a_quota_counts_exactly_after_random_links_moves_and_removals() {
    for seed in 0..6 {
        play_once(seed, async |stage| {
            let (world, top) = (&stage.world, stage.mkdir(ROOT, "top").await);
            let mut dirs = vec![ROOT, top];
            for label in ["a", "b", "c"] {
                dirs.push(stage.mkdir(ROOT, label).await);
            }
            let stir = async |mount: &baton_sim::Mount| {
                let mut rng = world.rng();
                for _ in 0..30 {
                    let (dir, to, new) =
                        (rng.pick(&dirs), rng.pick(&dirs), name(&rng.below(5).to_string()));
                    let mut names = mount.list(dir).await.unwrap();
                    names.retain(|(_, entry)| entry.ino != top);
                    let _may_fail =
                        match (rng.below(10), (!names.is_empty()).then(|| rng.pick(&names))) {
                            (0, _) | (_, None) => {
                                mount.make(dir, &new, Kind::Fifo, 0).await.map(drop)
                            }
                            (_, Some((old, entry))) if entry.kind == Kind::Dir => mount
                                .rename((dir, &old), (to, &old), RenameMode::NoReplace)
                                .await
                                .map(drop),
                            (1..3, Some((old, _))) => mount.remove(dir, &old, false).await,
                            (3..6, Some((_, entry))) => mount.link(entry.ino, to, &new).await,
                            (_, Some((old, _))) => {
                                let mode = rng.pick(&[RenameMode::Replace, RenameMode::Exchange]);
                                mount.rename((dir, &old), (to, &new), mode).await.map(drop)
                            }
                        };
                    world.sleep(rng.duration(MILLI..5 * MILLI)).await;
                }
            };
            for round in 0..12 {
                match round % 4 {
                    0 => stage.accountant().set(top, |it| it.files = Some(1000)).await.unwrap(),
                    3 => stage.accountant().remove(top).await.unwrap(),
                    _ => {}
                }
                join_all([&stage.a, &stage.b, &stage.c].map(stir)).await;
                for standing in stage.accountant().settle(|_| ()).await.unwrap().quotas {
                    assert_eq!(standing.used, stage.walk_below(top).await, "round {round}");
                }
            }
        });
    }
}
