//! The promises of quotas: one case at a time, and then among random changes and faults.

use std::cell::{Cell, RefCell};

use baton_sim::{Mount, name};
use baton_snapshot::NotRestored;
use baton_usage::Standing;
use baton_wire::{
    Call, Errno, Ino, NodeId,
    fs::{Kind, RenameMode},
    quota::{Amount, ShareAccounts},
};
use baton_world::{Rng, Verdict};
use futures::future::{join_all, join3};

use crate::{
    script::{MILLI, MINUTE, ROOT, SECOND, Stage, big, play, play_once},
    snapshots::FINISH_AND_RESOLVE,
};

/// The length of [`big`].
pub const BIG: u64 = 40_000;

impl Stage {
    pub async fn mkdir(&self, dir: Ino, label: &str) -> Ino {
        self.c.make(dir, &name(label), Kind::Dir, 0).await.unwrap()
    }

    pub async fn mkdir_elsewhere(&self, dir: Ino, label: &str) -> Ino {
        self.directory_away_from(dir, label, &[self.leader_of(dir).await]).await
    }

    pub async fn save(&self, dir: Ino, label: &str) -> Result<Ino, Errno> {
        self.a.put(dir, &name(label), 0, big(1)).await
    }

    pub async fn shift(&self, from: Ino, label: &str, to: Ino) -> Result<(), Errno> {
        self.b.rename((from, &name(label)), (to, &name(label)), RenameMode::Replace).await.map(drop)
    }

    pub async fn limit(&self, top: Ino, bytes: Option<u64>, files: Option<u64>) {
        self.accountant().set(top, |it| (it.bytes, it.files) = (bytes, files)).await.unwrap();
        self.accountant().settle(|_| ()).await.unwrap();
    }

    pub async fn walk_below(&self, top: Ino) -> Amount {
        let (mut walked, mut dirs, mut seen) = (Amount::default(), vec![top], Vec::new());
        while let Some(dir) = dirs.pop() {
            for (_, entry) in self.c.list(dir).await.unwrap() {
                if !seen.contains(&entry.ino) {
                    seen.push(entry.ino);
                    walked = walked + Amount::of(&self.c.stat(entry.ino).await.unwrap());
                    dirs.extend((entry.kind == Kind::Dir).then_some(entry.ino));
                }
            }
        }
        walked
    }

    /// Checks each quota's count, and `du`, against a walk through a mount.
    pub async fn check_counts(&self) {
        for Standing { quota, used } in self.accountant().settle(|_| ()).await.unwrap().quotas {
            let walked = self.walk_below(quota.top).await;
            let sums = self
                .accountant()
                .add_up(quota.top, baton_usage::Detail { depth: 0, count_max: 1 }, async |_| true)
                .await
                .unwrap();
            assert_eq!([used, sums.directories[0].total], [walked; 2], "{quota:?}");
        }
        self.heal_and_check(MINUTE).await.unwrap();
    }
}

#[test]
fn a_quota_on_a_full_tree_refuses_only_what_would_make_that_tree_larger() {
    play(async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        let far = stage.mkdir_elsewhere(top, "far").await;
        let (kept, _) =
            (stage.save(top, "kept").await.unwrap(), stage.save(far, "old").await.unwrap());
        for number in 0..600 {
            stage.a.make(far, &name(&number.to_string()), Kind::Fifo, 0).await.unwrap();
        }
        stage.limit(top, Some(2 * BIG - 1), None).await;
        assert_eq!(stage.save(top, "new").await, Err(Errno::DQUOT));
        assert_eq!(stage.b.make(top, &name("far"), Kind::Dir, 0).await, Err(Errno::EXIST));
        assert_eq!(stage.b.make(top, &name("dir"), Kind::Dir, 0).await, Err(Errno::DQUOT));
        stage.save(ROOT, "bystander").await.unwrap();

        let handle = stage.b.open(kept, true).await.unwrap();
        stage.b.write(kept, handle, 0, big(2)).await.unwrap();
        assert_eq!(stage.b.write(kept, handle, 1, big(3)).await, Err(Errno::DQUOT));
        assert_eq!(stage.b.append(kept, handle, "x".into()).await, Err(Errno::DQUOT));
        stage.a.remove(far, &name("old"), false).await.unwrap();
        stage.b.append(kept, handle, "x".into()).await.unwrap();
        stage.b.close(handle).await.unwrap();
        assert!(stage.c.get(kept).await.unwrap() == [&big(2)[..], b"x"].concat());
        stage.check_counts().await;

        stage.accountant().remove(top).await.unwrap();
        stage.check_counts().await;
        stage.save(top, "new").await.unwrap();
    });
}

#[test]
fn a_quota_counts_only_the_bytes_of_a_write_that_fill_holes() {
    play_once(0, async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        stage.limit(top, Some(BIG + 10), None).await;
        let ino = stage.save(top, "sparse").await.unwrap();
        stage.a.truncate(ino, 100 * BIG).await.unwrap();
        let handle = stage.a.open(ino, true).await.unwrap();
        assert_eq!(stage.a.write(ino, handle, 11, big(2)).await, Err(Errno::DQUOT));
        stage.a.write(ino, handle, 10, big(2)).await.unwrap();
        stage.check_counts().await;
    });
}

#[test]
fn an_outer_quota_covers_an_inner_one_for_as_long_as_that_is_inside_it() {
    play(async |stage| {
        let outer = stage.mkdir(ROOT, "outer").await;
        let inner = stage.mkdir_elsewhere(outer, "inner").await;
        stage.limit(inner, None, Some(3)).await;
        stage.limit(outer, None, Some(3)).await;
        stage.save(inner, "a").await.unwrap();
        stage.save(outer, "b").await.unwrap();
        stage.check_counts().await;
        assert_eq!(stage.save(inner, "c").await, Err(Errno::DQUOT));
        stage.shift(outer, "b", inner).await.expect("it stays in the quota that is full");

        stage.shift(outer, "inner", ROOT).await.unwrap();
        stage.save(inner, "c").await.unwrap();
        stage.save(outer, "c").await.unwrap();
        stage.check_counts().await;
        assert_eq!(stage.save(inner, "d").await, Err(Errno::DQUOT));

        stage.a.remove(outer, &name("c"), false).await.unwrap();
        stage.a.remove(ROOT, &name("outer"), true).await.unwrap();
        stage.world.sleep(2 * SECOND).await;
        assert_eq!(Vec::from_iter(stage.map().await.quotas.values().map(|it| it.top)), [inner]);
    });
}

#[test]
fn renames_links_and_restores_across_the_edge_of_a_quota_are_counted_or_refused() {
    play(async |stage| {
        let (top, tree) =
            (stage.mkdir_elsewhere(ROOT, "top").await, stage.mkdir(ROOT, "tree").await);
        stage.save(stage.mkdir_elsewhere(tree, "deep").await, "f").await.unwrap();
        let (a, b) = (stage.save(ROOT, "a").await.unwrap(), stage.save(ROOT, "b").await.unwrap());
        let snapshot = stage.take("before").await;
        stage.limit(top, Some(2 * BIG + 1), None).await;

        stage.shift(ROOT, "a", top).await.unwrap();
        stage.restore(snapshot, "tree", "top/copy").await.unwrap();
        stage.check_counts().await;
        assert_eq!(stage.shift(ROOT, "b", top).await, Err(Errno::DQUOT));
        assert_eq!(
            stage.restore(snapshot, "b", "top/b").await,
            Err(NotRestored::Failed(Errno::DQUOT))
        );
        assert_eq!(stage.a.link(b, top, &name("b")).await, Err(Errno::XDEV));
        assert_eq!(stage.a.link(a, ROOT, &name("a")).await, Err(Errno::XDEV));
        stage.b.rename((ROOT, &name("b")), (top, &name("a")), RenameMode::Exchange).await.unwrap();
        stage.a.link(b, top, &name("twin")).await.unwrap();

        assert_eq!(stage.shift(ROOT, "tree", top).await, Err(Errno::DQUOT));
        stage.mkdir(top, "tree").await;
        let (from, to) = ((ROOT, &name("tree")), (top, &name("tree")));
        stage.b.rename(from, to, RenameMode::Exchange).await.unwrap();
        stage.check_counts().await;
        assert_eq!(stage.a.make(tree, &name("g"), Kind::Fifo, 0).await, Err(Errno::DQUOT));
        for label in ["tree", "copy"] {
            stage.shift(top, label, ROOT).await.unwrap();
        }
        stage.save(tree, "g").await.unwrap();
        stage.check_counts().await;
        stage.save(top, "g").await.unwrap();
    });
}

#[test]
fn a_quota_that_is_set_amid_a_rename_into_it_counts_that_file() {
    play(async |stage| {
        let top = stage.mkdir_elsewhere(ROOT, "top").await;
        stage.save(ROOT, "f").await.unwrap();
        stage.intercept(Verdict::Drop, |it| FINISH_AND_RESOLVE.contains(&it.method()));
        let setting = async {
            stage.world.sleep(SECOND / 2).await;
            stage.limit(top, Some(BIG), None).await;
        };
        let releasing = async {
            stage.world.sleep(2 * SECOND).await;
            stage.release();
        };
        join3(stage.shift(ROOT, "f", top), setting, releasing).await.0.unwrap();
        assert_eq!(stage.save(top, "g").await, Err(Errno::DQUOT));
        stage.check_counts().await;
    });
}

#[test]
fn a_quota_holds_through_the_death_of_any_node_and_a_blackout() {
    play_once(0, async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        stage.save(stage.mkdir_elsewhere(top, "far").await, "f").await.unwrap();
        stage.limit(top, Some(BIG), None).await;
        for nodes in [0..1, 1..2, 2..3, 3..4, 4..5, 0..5] {
            nodes.clone().for_each(|node| stage.world.power_cut(NodeId(node)));
            if nodes.len() == 1 {
                assert_eq!(stage.save(top, "g").await, Err(Errno::DQUOT), "without {nodes:?}");
            }
            nodes.for_each(|node| stage.start(NodeId(node)));
            stage.heal_and_check(2 * MINUTE).await.unwrap();
            assert_eq!(stage.save(top, "g").await, Err(Errno::DQUOT));
        }
    });
}

#[test]
fn a_cluster_without_quotas_shares_no_accounts() {
    play_once(0, async |stage| {
        let top = stage.mkdir(ROOT, "top").await;
        stage.limit(top, Some(BIG), None).await;
        stage.accountant().remove(top).await.unwrap();
        stage.world.sleep(2 * SECOND).await;
        stage.intercept(Verdict::Pass, |it| {
            assert_ne!(it.method(), ShareAccounts::METHOD);
            true
        });
        stage.save(top, "f").await.unwrap();
        stage.world.sleep(10 * SECOND).await;
    });
}

/// One random change among these directories. Most ways in which it can fail are expected.
async fn stir(mount: &Mount, dirs: &RefCell<Vec<Ino>>, rng: &mut Rng) -> Result<(), Errno> {
    let [dir, to] = [(); 2].map(|()| rng.pick(&dirs.borrow()));
    let (new, names) = (name(&rng.below(6).to_string()), mount.list(dir).await?);
    match (rng.below(10), (!names.is_empty()).then(|| rng.pick(&names))) {
        (0, _) => mount.make(dir, &new, Kind::Dir, 0).await.map(|it| dirs.borrow_mut().push(it)),
        (1, Some((old, entry))) if entry.kind != Kind::Dir => mount.remove(dir, &old, false).await,
        (2, Some((_, entry))) => mount.truncate(entry.ino, rng.below(100)).await,
        (3..8, Some((old, _))) => {
            let mode =
                rng.pick(&[RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange]);
            mount.rename((dir, &old), (to, &new), mode).await.map(drop)
        }
        _ => mount.put(dir, &new, 0, big(1).slice(rng.below(BIG) as usize..)).await.map(drop),
    }
}

#[test]
fn quotas_count_exactly_after_random_moves_and_faults() {
    for seed in 0..6 {
        play_once(seed, async |stage| {
            let (world, dirs, is_over) = (&stage.world, RefCell::new(vec![ROOT]), Cell::new(false));
            for label in ["a", "b", "c"] {
                let dir = stage.mkdir(ROOT, label).await;
                stage.limit(dir, Some(20 * BIG), None).await;
                dirs.borrow_mut().push(dir);
            }
            let work = async |mount| {
                let mut rng = world.rng();
                while !is_over.get() {
                    let _may_fail = stir(mount, &dirs, &mut rng).await;
                    world.sleep(rng.duration(MILLI..50 * MILLI)).await;
                }
            };
            let operate = async {
                let (mut rng, accountant) = (world.rng(), stage.accountant());
                while !is_over.get() {
                    let (top, bytes) = (rng.pick(&dirs.borrow()), rng.within(1..60 * BIG));
                    let _may_fail = match accountant.remove(top).await {
                        Err(_) => accountant.set(top, |it| it.bytes = Some(bytes)).await,
                        removed => removed,
                    };
                    world.sleep(rng.duration(MILLI..2 * SECOND)).await;
                }
            };
            let disturb = async {
                let mut rng = world.rng();
                for _ in 0..5 {
                    let (node, pause) =
                        (NodeId(rng.below(5) as u32), rng.duration(SECOND..4 * SECOND));
                    world.sleep(pause).await;
                    if rng.chance(0.5) {
                        world.power_cut(node);
                        world.sleep(pause).await;
                        stage.start(node);
                    } else {
                        world.pause(node);
                        world.sleep(pause).await;
                        world.resume(node);
                    }
                }
                is_over.set(true);
            };
            join3(join_all([&stage.a, &stage.b, &stage.c].map(work)), operate, disturb).await;
            world.sleep(20 * SECOND).await;
            assert!(!stage.map().await.quotas.is_empty());
            stage.check_counts().await;
        });
    }
}
