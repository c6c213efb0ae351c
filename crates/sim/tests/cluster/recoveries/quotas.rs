//! Quotas after a refounded shard has forgotten that its inodes crossed their edges.

use super::{
    leftovers::{destroy_and_repair, make_far},
    *,
};

#[test]
fn a_repair_counts_a_directory_under_the_quotas_that_it_was_last_moved_to() {
    for (from, to, expected) in [(0, 2, [3, 2]), (2, 1, [3, 0]), (2, 0, [1, 0])] {
        tell(seed_offset(), 12, async |cluster| {
            let (mount, accountant) = (cluster.mount(cluster.add(None)), cluster.accountant());
            let (far, lost, behind) = make_far(cluster, &mount).await;
            mount.put(far, &name("frame"), 0, big(1)).await.unwrap();
            let mut dirs = vec![ROOT];
            while let [.., above] = dirs[..]
                && dirs.len() < 3
            {
                match mount.make(above, &name("show"), Kind::Dir, 0).await.unwrap() {
                    made if made.shard() == ROOT.shard() => dirs.push(made),
                    _ => mount.remove(above, &name("show"), true).await.unwrap(),
                }
            }
            let shift = async |from: usize, to: usize| {
                let [from, to] = [from, to].map(|it| (dirs[it], name("far")));
                mount.rename((from.0, &from.1), (to.0, &to.1), RenameMode::Replace).await.unwrap();
                cluster.world.sleep(5 * SECOND).await;
            };
            let counts = async || {
                let quotas = accountant.settle(|_| ()).await.unwrap().quotas;
                let find = |top| quotas.iter().find(|it| it.quota.top == top).unwrap();
                [dirs[1], dirs[2]].map(find).map(|it| (it.used.files, it.quota.files))
            };
            for top in &dirs[1..] {
                accountant.set(*top, |it| it.files = Some(100)).await.unwrap();
            }
            shift(0, from).await;
            cluster.world.set_filter(move |it| {
                let is_missed = it.to.role == Role::Shard && behind.contains(&it.to.node);
                if is_missed { Verdict::Drop } else { Verdict::Pass }
            });
            shift(from, to).await;
            let expected = expected.map(|it| (it, Some(100)));
            assert_eq!(counts().await, expected);

            destroy_and_repair(cluster, &lost).await;
            assert_eq!(counts().await, expected, "from {from} to {to}");
        });
    }
}
