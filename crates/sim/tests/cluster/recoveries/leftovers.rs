//! What other shards were halfway through when a refounded one forgot its part.

use baton_wire::restore::{MakeClone, MakeGraft};

use super::*;
use crate::snapshots::FINISH_AND_RESOLVE;

/// Makes `./far` on a shard that can lose three nodes while the root's does not. Gives those, and its other two.
pub async fn make_far(cluster: &Cluster, mount: &Mount) -> (Ino, Vec<NodeId>, Vec<NodeId>) {
    let map = cluster.map().await;
    let lost = nodes_of_a_shard(&map, 3);
    let (&shard, info) = map.shards.iter().rfind(|it| nodes_of(&it.1.seats)[..3] == lost).unwrap();
    loop {
        match mount.make(ROOT, &name("far"), Kind::Dir, 0).await.unwrap() {
            far if far.shard() == shard => return (far, lost, nodes_of(&info.seats)[3..].to_vec()),
            _ => mount.remove(ROOT, &name("far"), true).await.unwrap(),
        }
    }
}

pub async fn destroy_and_repair(cluster: &Cluster, lost: &[NodeId]) -> Vec<Problem> {
    destroy(cluster, lost);
    cluster.world.sleep(SECOND).await;
    cluster.world.clear_filter();
    recover(cluster, lost).await;
    let affected = cluster.repair().await.unwrap();
    assert!(!cluster.map().await.awaits_repair(), "{affected:?}");
    cluster.heal_and_check(3 * MINUTE).await.unwrap();
    affected
}

#[test]
fn files_are_kept_in_a_new_directory_whose_parent_has_forgotten_it() {
    tell(0, 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let (far, lost, behind) = make_far(cluster, &mount).await;
        cluster.world.sleep(SECOND).await;
        cluster.world.set_filter(move |it| {
            let is_late = FINISH_AND_RESOLVE.contains(&it.method()) || behind.contains(&it.to.node);
            if it.to.role == Role::Shard && is_late { Verdict::Drop } else { Verdict::Pass }
        });
        let (mut tasks, mut dir) = (0.., far);
        while dir.shard() != ROOT.shard() {
            let task = name(&tasks.next().unwrap().to_string());
            dir = mount.make(far, &task, Kind::Dir, 0).await.unwrap();
        }
        let frame = mount.put(dir, &name("frame"), 0, "saved".into()).await.unwrap();

        destroy_and_repair(cluster, &lost).await;
        assert_eq!(walk(&mount).await[&format!("./lost+found/{dir}/frame")].2, frame);
        assert_eq!(mount.get(frame).await.unwrap(), "saved".as_bytes());
    });
}

#[test]
fn a_restored_file_whose_shard_has_forgotten_half_of_it_is_listed_as_lost() {
    tell(0, 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let (far, lost, behind) = make_far(cluster, &mount).await;
        let (ino, handle) = mount.create(far, &name("f"), 0).await.unwrap();
        for piece in 0..1000 {
            mount.write(ino, handle, 3 * piece, vec![1; 2].into()).await.unwrap();
        }
        mount.close(handle).await.unwrap();
        let reader = cluster.snapshots().await;
        let (snapshot, pages) = (reader.take("before").await.unwrap(), Cell::new(0));
        cluster.world.set_filter(move |it| {
            pages.set(pages.get() + u32::from(it.method() == MakeClone::METHOD));
            let is_late = pages.get() > 8 && behind.contains(&it.to.node);
            if it.to.role == Role::Shard && is_late { Verdict::Drop } else { Verdict::Pass }
        });
        reader.restore(snapshot, &["far", "f"].map(name), &[name("g")]).await.unwrap();
        let ino = mount.lookup(ROOT, &name("g")).await.unwrap().unwrap();

        let loss = Problem::LostInode { path: "./g".into(), ino, is_directory: false };
        assert_eq!(destroy_and_repair(cluster, &lost).await, [loss]);
    });
}

#[test]
fn a_restored_file_whose_shard_has_forgotten_only_its_name_is_kept_and_takes_appends() {
    tell(0, 12, async |cluster| {
        let mount = cluster.mount(cluster.add(None));
        let (far, lost, behind) = make_far(cluster, &mount).await;
        mount.put(far, &name("f"), 0, vec![1; 1 << 20].into()).await.unwrap();
        let reader = cluster.snapshots().await;
        let (snapshot, is_late) = (reader.take("before").await.unwrap(), Cell::new(false));
        cluster.world.set_filter(move |it| {
            is_late.set(is_late.get() || it.method() == MakeGraft::METHOD);
            let is_late = is_late.get() && behind.contains(&it.to.node);
            if it.to.role == Role::Shard && is_late { Verdict::Drop } else { Verdict::Pass }
        });
        reader.restore(snapshot, &["far", "f"].map(name), &[name("g")]).await.unwrap();
        let ino = mount.lookup(ROOT, &name("g")).await.unwrap().unwrap();

        let kept = Problem::Recounted { path: "./g".into(), ino };
        assert_eq!(destroy_and_repair(cluster, &lost).await, [kept]);
        let handle = mount.open(ino, true).await.unwrap();
        mount.append(ino, handle, vec![1].into()).await.unwrap();
        mount.close(handle).await.unwrap();
        assert!(mount.get(ino).await.unwrap() == vec![1; (1 << 20) + 1]);
    });
}
